//! Runs a request for a caller in another process, who may give it up unnoticed. See [`weir_commands::turns`].

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all, try_join_all};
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
    /// What is asked before each change.
    checks: Vec<(Subjects, TurnStep)>,
}

impl Turn {
    /// Returns one that no later command can end.
    pub fn for_tidying(&self) -> Self {
        Self { keeper: self.keeper.clone(), checks: vec![(Subjects::default(), TurnStep::Show)] }
    }

    pub fn is_kept_by(&self, client: &Client) -> bool {
        std::ptr::eq(&*self.keeper, client)
    }

    /// Fails if a later command has begun. The earliest of the stamps is voided by whatever begins after any check.
    pub fn keep(&self) -> LocalBoxFuture<'_, Result<Stamp>> {
        let keep = async |(subjects, check): &(Subjects, TurnStep)| match self
            .keeper
            .ask_about_turn(subjects, *check)
            .await?
        {
            TurnVerdict::Go(stamp) => Ok(stamp),
            _ => Err(outdated()),
        };
        async move { try_join_all(self.checks.iter().map(&keep)).await?.into_iter().min().ok_or_else(outdated) }.boxed_local()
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
        self.in_turn_with(tag, subjects, BTreeSet::new(), is_wanted, command).await
    }

    /// Does the same for a command that changes `further` volumes, each of which has a turn of its own.
    pub async fn in_turn_with<T>(
        self: &Rc<Self>,
        tag: Stamp,
        subjects: Subjects,
        mut further: BTreeSet<String>,
        is_wanted: impl Fn() -> bool + 'static,
        command: impl Future<Output = Result<T>>,
    ) -> Tagged<T> {
        further.retain(|it| subjects.name.as_ref() != Some(it));
        let further = further.into_iter().map(|it| Subjects { name: Some(it), ..Subjects::default() });
        let mut turns = Vec::new();
        for subjects in [subjects].into_iter().chain(further) {
            let (why, tag) = match self.begin_turn(tag, &subjects, &is_wanted).await {
                Ok(TurnVerdict::Go(turn)) => {
                    turns.push((subjects, turn));
                    continue;
                }
                Ok(TurnVerdict::Outdated(tag)) => (outdated(), Some(tag)),
                Ok(TurnVerdict::Wait) => {
                    (refusal!(Busy, "the request may have been given up: repeat it"), None)
                }
                Err(why) => (why, None),
            };
            self.end_turns(&turns).await;
            return Tagged { outcome: Err(why), tag };
        }
        let checks = turns.iter().map(|(subjects, turn)| (subjects.clone(), TurnStep::Keep(*turn))).collect();
        let outcome = self.on_errand(is_wanted, Some(Turn { keeper: self.clone(), checks }), command).await;
        let outcome = outcome
            .map_err(|why| if why.code == ErrorCode::PreconditionFailed { why.in_part() } else { why });
        let ended = self.end_turns(&turns).await;
        let fresh = ended
            .iter()
            .filter_map(|it| if let Some(TurnVerdict::Outdated(fresh)) = it { Some(*fresh) } else { None })
            .max();
        // A success shows the subjects, perhaps without a later command's change, so its tag must not pass that over.
        let is_last = ended.iter().all(|it| matches!(it, Some(TurnVerdict::Go(_))));
        let own = if is_last { turns.last() } else { turns.first() }.map(|(_, turn)| *turn);
        Tagged { tag: fresh.filter(|_| outcome.is_err()).or(own), outcome }
    }

    async fn end_turns(&self, turns: &[(Subjects, Stamp)]) -> Vec<Option<TurnVerdict>> {
        let end = async |(subjects, turn): &(Subjects, Stamp)| {
            self.host
                .timeout(ENDED_WITHIN, self.ask_about_turn(subjects, TurnStep::End(*turn)))
                .await
                .ok()?
                .ok()
        };
        join_all(turns.iter().map(&end)).await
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
