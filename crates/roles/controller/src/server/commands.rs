//! The one way in which a call that changes something is answered, whether an operator or the directory makes it.
//!
//! It is carried out only by a term whose store has been validated. It is confirmed only once a quorum of witnesses has
//! saved it, so no rollback of the store can undo it unnoticed. Otherwise the caller gets no answer. As after a
//! failover, it then knows neither that the call has taken effect nor that it has not, and asks again.

use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::ready;
use weir_wire::admin::{Outcome, UNSAVED};
use weir_wire::control::{Answer, NotActive};
use weir_wire::rpc::{Call, Responder};

use super::Dispatcher;
use super::leader::Leader;
use crate::state::ControllerState;

/// Every caller has given up by then, or has asked again.
const HOLD_FOR_WITNESSES: Duration = Duration::from_secs(20);
/// A forced call is answered within this time, and so before its caller asks again.
const HOLD_FORCED: Duration = Duration::from_secs(1);

/// Answers the calls of operators and the directory. A call counts as a change unless it is said to be something else.
pub struct Commands<'a>(pub(super) &'a Dispatcher);

impl Commands<'_> {
    /// Answers a call that changes something. `take` runs at once or never, so no call that its caller has given up on
    /// is carried out much later.
    pub fn answer<C, T: 'static, F>(&self, to: Responder<C>, take: impl FnOnce(Rc<Leader>) -> F)
    where
        C: Call<Reply = Outcome<T>>,
        F: Future<Output = Outcome<T>> + 'static,
    {
        self.0.answer(to, |leader| {
            if let Err(stale) = leader.decide(|state| state.check_store()) {
                return leader.confirmed(Err(stale)).boxed_local();
            }
            if !leader.look(ControllerState::takes_commands) {
                return ready(Err(NotActive)).boxed_local();
            }
            let outcome = take(leader.clone());
            async move {
                let outcome = outcome.await?;
                if outcome.is_ok() && !is_saved_within(&leader, HOLD_FOR_WITNESSES).await? {
                    return Err(NotActive);
                }
                Ok(outcome)
            }
            .boxed_local()
        });
    }

    /// Answers a call by which an operator ends a wait for nodes, so that it cannot wait for them itself. If it has
    /// been carried out and could not be saved, the answer says so.
    pub fn force<C, T: 'static, F>(&self, to: Responder<C>, take: impl FnOnce(Rc<Leader>) -> F)
    where
        C: Call<Reply = Outcome<T>>,
        F: Future<Output = Outcome<T>> + 'static,
    {
        self.0.answer(to, |leader| {
            if let Err(stale) = leader.decide(|state| state.check_store()) {
                return leader.confirmed(Err(stale)).boxed_local();
            }
            let outcome = take(leader.clone());
            async move {
                let outcome = outcome.await?;
                if outcome.is_ok() && !is_saved_within(&leader, HOLD_FORCED).await? {
                    return Ok(Err(UNSAVED.into()));
                }
                Ok(outcome)
            }
            .boxed_local()
        });
    }

    /// Answers a call that changes nothing in the store.
    pub fn answer_query<C, T, F>(&self, to: Responder<C>, take: impl FnOnce(Rc<Leader>) -> F)
    where
        C: Call<Reply = Answer<T>>,
        F: Future<Output = Answer<T>> + 'static,
    {
        self.0.answer(to, take);
    }
}

async fn is_saved_within(leader: &Rc<Leader>, limit: Duration) -> Answer<bool> {
    let ticket = leader.decide(ControllerState::ask_to_save);
    let saved = leader.wake.until(|| leader.look(|state| state.nodes().is_saved(ticket)));
    let is_saved = leader.unless_deposed(leader.host.timeout(limit, saved)).await?.is_ok();
    // Otherwise the witnesses may have validated a successor's store first.
    leader.confirmed(is_saved).await
}
