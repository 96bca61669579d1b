//! Runs a request for a caller in another process, who may give it up unnoticed. See [`weir_commands::turns`].

use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use weir_commands::turns::{AskAboutTurn, Stamp, Subjects, TurnStep, TurnVerdict};
use weir_core::compat::Gate;
use weir_host::Backoff;
use weir_wire::{AdminError, ErrorCode, refusal};

use super::Client;
use crate::Result;

const BETWEEN_ASKS: Backoff = Backoff { first: Duration::from_millis(2), longest: Duration::from_millis(20) };
/// A turn that is not ended only makes the next request wait for a moment.
const ENDED_WITHIN: Duration = Duration::from_secs(1);

/// The outcome of a request, with the tag for the caller's next one.
pub struct Tagged<T> {
    pub outcome: Result<T>,
    pub tag: Option<Stamp>,
}

pub struct Turn {
    keeper: Rc<Client>,
    subjects: Subjects,
    /// What is asked before each change.
    check: TurnStep,
}

impl Turn {
    /// Returns one that no later command can end.
    pub fn for_tidying(&self) -> Self {
        Self { keeper: self.keeper.clone(), subjects: Subjects::default(), check: TurnStep::Show }
    }

    pub fn is_kept_by(&self, client: &Client) -> bool {
        std::ptr::eq(&*self.keeper, client)
    }

    /// Fails if a later command has begun.
    pub fn keep(&self) -> LocalBoxFuture<'_, Result<Stamp>> {
        let keep = async {
            match self.keeper.ask_about_turn(&self.subjects, self.check).await? {
                TurnVerdict::Go(stamp) => Ok(stamp),
                _ => Err(outdated()),
            }
        };
        keep.boxed_local()
    }
}

fn outdated() -> AdminError {
    refusal!(
        PreconditionFailed,
        "another change of the same thing has begun since the request's tag was given, or another controller leads"
    )
}

impl Client {
    async fn ask_about_turn(&self, subjects: &Subjects, step: TurnStep) -> Result<TurnVerdict> {
        Ok(self.call(&AskAboutTurn { gate: Gate::early(), subjects: subjects.clone(), step }, None).await?.0)
    }

    /// Returns a tag for a later change. Ask for it before looking at the `subjects`.
    pub async fn tag(&self, subjects: &Subjects) -> Result<Stamp> {
        match self.ask_about_turn(subjects, TurnStep::Show).await? {
            TurnVerdict::Go(tag) | TurnVerdict::Outdated(tag) => Ok(tag),
            TurnVerdict::Wait => Err(refusal!(Busy, "the leader gives no tag just now")),
        }
    }

    /// Runs a changing command, unless another about the same `subjects` has begun since the caller got its `tag`. Any
    /// that begins later stops it, and so does the end of `is_wanted`.
    pub async fn in_turn<T>(
        self: &Rc<Self>,
        tag: Stamp,
        subjects: Subjects,
        is_wanted: impl Fn() -> bool + 'static,
        command: impl Future<Output = Result<T>>,
    ) -> Tagged<T> {
        let turn = match self.begin_turn(tag, &subjects, &is_wanted).await {
            Ok(TurnVerdict::Go(turn)) => turn,
            Ok(TurnVerdict::Outdated(tag)) => return Tagged { outcome: Err(outdated()), tag: Some(tag) },
            Ok(TurnVerdict::Wait) => {
                let why = refusal!(Busy, "the request may have been given up: repeat it");
                return Tagged { outcome: Err(why), tag: None };
            }
            Err(why) => return Tagged { outcome: Err(why), tag: None },
        };
        let held = Turn { keeper: self.clone(), subjects: subjects.clone(), check: TurnStep::Keep(turn) };
        let outcome = self.on_errand(is_wanted, Some(held), command).await;
        let outcome = outcome
            .map_err(|why| if why.code == ErrorCode::PreconditionFailed { why.in_part() } else { why });
        let ended =
            self.host.timeout(ENDED_WITHIN, self.ask_about_turn(&subjects, TurnStep::End(turn))).await;
        // A success shows the subjects, perhaps without a later command's change, so its tag must not pass that over.
        let tag = match (&outcome, ended) {
            (Err(_), Ok(Ok(TurnVerdict::Outdated(fresh)))) => fresh,
            _ => turn,
        };
        Tagged { outcome, tag: Some(tag) }
    }

    /// The wait is short, since the tag is outdated as soon as another request gets the turn.
    async fn begin_turn(
        &self,
        tag: Stamp,
        subjects: &Subjects,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<TurnVerdict> {
        for asks in (0..).take_while(|_| is_wanted()) {
            match self.ask_about_turn(subjects, TurnStep::Begin(tag)).await? {
                TurnVerdict::Wait => self.host.sleep(BETWEEN_ASKS.after(asks)).await,
                verdict => return Ok(verdict),
            }
        }
        Ok(TurnVerdict::Wait)
    }
}
