//! What all the calls of one changing command have in common. See [`weir_commands::turns`].

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;

use weir_commands::turns::Stamp;
use weir_core::compat;
use weir_rpc::Call;
use weir_wire::refusal;

use super::Client;
use super::turn::Turn;
use crate::Result;

pub struct Errand {
    is_wanted: Box<dyn Fn() -> bool>,
    /// Only a request that is passed on for another caller has one.
    turn: Option<Turn>,
    has_lost_turn: Cell<bool>,
    /// The questions that it has asked, each with the address of one of those whom it has asked.
    asked: RefCell<BTreeSet<Vec<u8>>>,
}

impl Client {
    /// Runs a command of this process's own that may change something. No earlier command that has been given up can
    /// change the same things afterwards, even if this one finds nothing to do. To give it up, drop it.
    pub async fn changing<T>(&self, command: impl Future<Output = T>) -> T {
        self.on_errand(|| true, None, command).await
    }

    /// Lets a command clear away what it has made for itself, even if it has been given up.
    pub(crate) async fn tidying<T>(&self, step: impl Future<Output = T>) -> T {
        let turn = self.errand().and_then(|errand| errand.turn.as_ref().map(Turn::for_tidying));
        self.on_errand(|| true, turn, step).await
    }

    pub(super) async fn on_errand<T>(
        &self,
        is_wanted: impl Fn() -> bool + 'static,
        turn: Option<Turn>,
        command: impl Future<Output = T>,
    ) -> T {
        let (has_lost_turn, asked) = Default::default();
        let errand = Rc::new(Errand { is_wanted: Box::new(is_wanted), turn, has_lost_turn, asked });
        let mut command = pin!(command);
        // Many commands share a client, so each one's errand is there only while it runs.
        poll_fn(|cx| {
            let outer = self.errand.replace(Some(errand.clone()));
            let progress = command.as_mut().poll(cx);
            self.errand.replace(outer);
            progress
        })
        .await
    }

    fn errand(&self) -> Option<Rc<Errand>> {
        self.errand.borrow().clone()
    }

    pub(crate) fn is_wanted(&self) -> bool {
        self.errand().is_none_or(|errand| !errand.has_lost_turn.get() && (errand.is_wanted)())
    }

    /// Whether the running command has a turn from this client's peer, which has voided all earlier stamps there.
    fn is_keeper_of_turn(&self) -> bool {
        self.errand().is_some_and(|errand| errand.turn.as_ref().is_some_and(|turn| turn.is_kept_by(self)))
    }

    /// Returns the stamp for the first try of a change. Without one, that try would end the command's own turn.
    pub(super) async fn first_stamp(&self) -> Result<Option<Stamp>> {
        if self.is_keeper_of_turn() { self.check_is_wanted().await } else { Ok(None) }
    }

    /// Fails if the command has been given up, or may have been. Call this after the stamp of a change has been given,
    /// and before the change is sent with it. A command that has a turn gets a stamp of its keeper's.
    pub(super) async fn check_is_wanted(&self) -> Result<Option<Stamp>> {
        let Some(errand) = self.errand() else { return Ok(None) };
        let stamp = match &errand.turn {
            Some(turn) => Some(turn.keep().await.inspect_err(|_| errand.has_lost_turn.set(true))?),
            None => None,
        };
        match (errand.is_wanted)() {
            true => Ok(stamp),
            false => Err(refusal!(Busy, "the request may have been given up: repeat it")),
        }
    }

    /// A command that asks again is watching a long job, and must not hold up other commands meanwhile.
    pub(super) fn is_first_look_before_change<C: Call>(&self, call: &C) -> bool {
        let question = || compat::encode(&(self.controllers[0].address(), C::METHOD, call));
        !self.is_keeper_of_turn() && self.errand().is_some_and(|it| it.asked.borrow_mut().insert(question()))
    }
}
