//! The one way in which a call of an operator or the directory is answered.
//!
//! A change is carried out only by a term whose store has been validated. It is confirmed only once a quorum of nodes has
//! saved it, so no rollback of the store can undo it unnoticed. Otherwise the caller gets no answer. As after a
//! failover, it then knows neither that the call has taken effect nor that it has not, and asks again.
//!
//! Refusals and lists wait for the recorders too, since a caller takes "it exists" or "it is gone" for a confirmation.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::ready;
use futures::{FutureExt, TryFutureExt};
use weir_commands::admin::AdminCall;
use weir_commands::change_log::{Asked, Change};
use weir_commands::turns::Turn;
use weir_core::VolumeId;
use weir_decisions::Output;
use weir_decisions::state::ControllerState;
use weir_rpc::{Call, Responder, Role};
use weir_wire::types::codes::UNSAVED;
use weir_wire::types::{Answer, NotActive, Outcome};
use weir_wire::{AdminError, ErrorCode, refusal};

use super::Dispatcher;
use super::asker::{Asker, Reply, Take, erase};
use super::leader::Leader;

/// Every caller has given up by then, or has asked again.
const HOLD_UNSAVED: Duration = Duration::from_secs(20);
/// A forced call is answered within this time, and so before its caller asks again.
const HOLD_FORCED: Duration = Duration::from_secs(1);
const HOLD_STATUS_IF_ASTRAY: Duration = Duration::from_millis(500);

type RefusalIn = Box<dyn Fn(&Reply) -> Option<&AdminError>>;

/// Answers the calls of operators and the directory. A call counts as a change unless it is said to be something else.
/// The second field is what the log has yet to say of the call.
pub struct Commands<'a>(pub(super) &'a Dispatcher, Cell<Option<Change>>, Rc<Turn>);

impl<'a> Commands<'a> {
    pub(super) fn new(dispatcher: &'a Dispatcher) -> Self {
        Self(dispatcher, Cell::new(None), Rc::default())
    }

    pub(super) fn for_call(dispatcher: &'a Dispatcher, call: &AdminCall, payload: &[u8]) -> Self {
        let describe = |state: &ControllerState| {
            let name_of =
                |id| state.volumes().get(id).map_or(id.to_string(), |it| it.record.info.name.clone());
            // These calls change volumes that they do not name.
            let volumes = match call {
                AdminCall::ChangeMirror(it, _) => state.heads_of_mirror(it.mirror),
                AdminCall::CancelShipment(it, _) => Vec::from_iter(state.volume_filled_by(it.id)),
                _ => Vec::new(),
            };
            Some(
                volumes.into_iter().fold(call.change(name_of)?, |change, id| change.also_about(&name_of(id))),
            )
        };
        let change = dispatcher.leader.borrow().as_ref().and_then(|leader| leader.look(describe));
        let turn = Turn::new(payload, change.as_ref().map(Change::subjects), call.names_looked_up());
        Self(dispatcher, Cell::new(change), Rc::new(turn))
    }

    pub fn turn(&self) -> Rc<Turn> {
        self.2.clone()
    }

    /// Every change that an operator could ask for is logged. The directory logs those that it passes on.
    fn to_log(&self, to: &Asker) -> Option<Asked> {
        let change = self.1.take().or_else(|| to.roles.contains(&Role::Operator).then(Change::default));
        change.map(|change| to.asked(change))
    }

    /// Refuses a call of any kind.
    pub fn refuse<C: Call<Reply = Outcome<T>>, T: 'static>(&self, to: Responder<C>, why: AdminError) {
        let asked = self.1.take().map(|change| change.asked_in(&to));
        self.answer_query(to, |leader| {
            asked.map(Asked::log).into_iter().for_each(|logged| logged.note_refusal(&why));
            leader.confirmed(Err(why))
        });
    }

    /// Whether this controller leads a store that knows no node, or whose nodes obey another, while nodes greet it as one of
    /// several. It has then probably been given the wrong store, and must not answer in place of the right one's leader.
    fn is_astray(&self) -> bool {
        let leads_no_node =
            |leader: &Rc<Leader>| leader.look(|state| !state.has_nodes() || state.is_led_elsewhere());
        self.0.leader.borrow().as_ref().is_some_and(leads_no_node)
            && self.0.callers.borrow_mut().reach(self.0.host.now()).direct > 0
    }

    /// Whether the store may be an erased one that had some of these volumes.
    pub fn may_have_lost(&self, volumes: &[VolumeId]) -> bool {
        let is_blind = |leader: &Rc<Leader>| !leader.look(ControllerState::knows_all_names);
        !volumes.is_empty() && self.0.leader.borrow().as_ref().is_some_and(is_blind)
    }

    /// Status is how an operator learns that every controller has the wrong store. So it is answered even then, but
    /// late enough for any other leader to be first.
    pub fn answer_on_any_store<C: Call<Reply = Answer<T>>, T: 'static>(
        &self,
        to: Responder<C>,
        step: impl FnOnce(&Rc<Leader>) -> T + 'static,
    ) {
        let (is_astray, asked) = (self.is_astray(), self.1.take().map(|change| change.asked_in(&to)));
        let step = |leader: &Rc<Leader>| {
            asked.map(Asked::log);
            step(leader)
        };
        self.0.answer(to, |leader| match is_astray {
            false => leader.confirmed(step(&leader)).left_future(),
            true => async move {
                leader.host.sleep(HOLD_STATUS_IF_ASTRAY).await;
                leader.confirmed(step(&leader)).await
            }
            .right_future(),
        });
    }

    /// Answers a call that changes something. `take` runs at once or never, so no call that its caller has given up on
    /// is carried out much later.
    pub fn answer<C, T: 'static, F>(&self, to: Responder<C>, take: impl FnOnce(Rc<Leader>) -> F)
    where
        C: Call<Reply = Outcome<T>>,
        F: Future<Output = Outcome<T>> + 'static,
    {
        self.answer_when_saved(
            to,
            |outcome| outcome.as_ref().err(),
            |leader| take(leader.clone()).map(move |it| unless_denied_blindly(&leader, it)),
        );
    }

    /// Answers with any kind of reply, in which `refusal_in` finds the refusal if there is nothing to save.
    pub fn answer_when_saved<C, T: 'static, F>(
        &self,
        to: Responder<C>,
        refusal_in: fn(&T) -> Option<&AdminError>,
        take: impl FnOnce(Rc<Leader>) -> F,
    ) where
        C: Call<Reply = Answer<T>>,
        F: Future<Output = Answer<T>> + 'static,
    {
        let (to, take) = erase(to, take);
        self.change(to, Box::new(move |reply| refusal_in(reply.downcast_ref()?)), take);
    }

    fn change(&self, to: Asker, refusal_in: RefusalIn, take: Take) {
        let (asked, is_directory) = (self.to_log(&to), to.roles == [Role::Controller]);
        let take = |leader: Rc<Leader>| {
            // A refusal would be untrue if the right store had carried out an earlier try.
            if !leader.decide(|state| state.takes_commands()) {
                return ready(Err(NotActive)).boxed_local();
            }
            // A cell without nodes has no volume to lose, and the directory gives out no name until every cell has answered.
            let needs_save = !is_directory || leader.look(ControllerState::has_nodes);
            let logged = asked.map(Asked::log);
            let outcome = take(leader.clone());
            async move {
                let outcome = outcome.await?;
                logged.zip(refusal_in(&outcome)).into_iter().for_each(|(it, why)| it.note_refusal(why));
                if needs_save
                    && refusal_in(&outcome).is_none()
                    && !is_saved_within(&leader, HOLD_UNSAVED).await?
                {
                    return Err(NotActive);
                }
                Ok(outcome)
            }
            .boxed_local()
        };
        self.hold(Output::Confirmation, to, Box::new(take));
    }

    /// Answers a call by which an operator ends a wait for nodes, so that it cannot wait for them itself. If it has
    /// been carried out and could not be saved, the answer says so.
    pub fn force<C, T: 'static, F>(&self, to: Responder<C>, take: impl FnOnce(Rc<Leader>) -> F)
    where
        C: Call<Reply = Outcome<T>>,
        F: Future<Output = Outcome<T>> + 'static,
    {
        let (to, take) = erase(to, take);
        let refusal_in =
            |reply: &Reply| reply.downcast_ref::<Result<T, AdminError>>()?.as_ref().err().cloned();
        self.end_wait(to, refusal_in, |why| Box::new(Err::<T, _>(why)), take);
    }

    fn end_wait(
        &self,
        to: Asker,
        refusal_in: fn(&Reply) -> Option<AdminError>,
        refuse: fn(AdminError) -> Reply,
        take: Take,
    ) {
        let asked = self.to_log(&to);
        let take = |leader: Rc<Leader>| {
            if let Err(stale) = leader.decide(|state| state.check_store()) {
                return leader.confirmed(refuse(stale)).boxed_local();
            }
            let logged = asked.map(Asked::log);
            let outcome = take(leader.clone());
            async move {
                let outcome = outcome.await?;
                let refusal = refusal_in(&outcome);
                logged.zip(refusal.as_ref()).into_iter().for_each(|(it, why)| it.note_refusal(why));
                if refusal.is_none() && !is_saved_within(&leader, HOLD_FORCED).await? {
                    return Ok(refuse(refusal!(Unconfirmed, "{UNSAVED}")));
                }
                Ok(outcome)
            }
            .boxed_local()
        };
        self.hold(Output::EndOfWait, to, Box::new(take));
    }

    /// Answers a call that changes nothing in the store, or one that the methods above have dealt with. The answer leaves
    /// once all that it can rest on has been saved.
    pub fn answer_query<C, T: 'static, F>(&self, to: Responder<C>, take: impl FnOnce(Rc<Leader>) -> F)
    where
        C: Call<Reply = Answer<T>>,
        F: Future<Output = Answer<T>> + 'static,
    {
        self.answer_as(Output::Confirmation, to, take);
    }

    /// Waits for the recorders, unless the `output` may run ahead.
    pub fn answer_as<C, T: 'static, F>(
        &self,
        output: Output,
        to: Responder<C>,
        take: impl FnOnce(Rc<Leader>) -> F,
    ) where
        C: Call<Reply = Answer<T>>,
        F: Future<Output = Answer<T>> + 'static,
    {
        let (to, take) = erase(to, take);
        self.hold(output, to, take);
    }

    fn hold(&self, output: Output, to: Asker, take: Take) {
        if output.may_run_ahead() {
            return self.admit(to, take);
        }
        let take = |leader: Rc<Leader>| {
            take(leader.clone()).and_then(|answer| once_saved(leader, answer)).boxed_local()
        };
        self.admit(to, Box::new(take));
    }

    /// Leaves it to `take` to wait for the recorders.
    pub fn answer_ahead<C, T: 'static, F>(&self, to: Responder<C>, take: impl FnOnce(Rc<Leader>) -> F)
    where
        C: Call<Reply = Answer<T>>,
        F: Future<Output = Answer<T>> + 'static,
    {
        let (to, take) = erase(to, take);
        self.admit(to, take);
    }

    fn admit(&self, to: Asker, take: Take) {
        let asked = self.1.take().map(|change| to.asked(change));
        let take = |leader| {
            asked.map(Asked::log);
            take(leader)
        };
        let Some(leader) = self.0.leader_for(&to).filter(|_| !self.is_astray()) else {
            return to.reply(Err(NotActive));
        };
        match self.2.go_ahead(&leader.turns, to.from.caller()) {
            Ok(()) => self.0.dispatch(to, Box::new(take)),
            Err(stamp) => to.reply_with(Err(NotActive), stamp),
        }
    }
}

/// A store that names few nodes may be an erased one whose own are away, and must not deny that something exists.
pub fn unless_denied_blindly<T>(leader: &Leader, outcome: Outcome<T>) -> Outcome<T> {
    use ErrorCode::{NoSuchDeletedVolume, NoSuchSnapshot, NoSuchVolume, VolumeChanged};
    let is_denial = |why: &AdminError| {
        matches!(why.code, NoSuchVolume | NoSuchSnapshot | NoSuchDeletedVolume | VolumeChanged)
    };
    match outcome {
        Ok(Err(why)) if is_denial(&why) && !leader.look(ControllerState::knows_all_names) => Err(NotActive),
        outcome => outcome,
    }
}

pub async fn once_saved<T>(leader: Rc<Leader>, answer: T) -> Answer<T> {
    leader.host.timeout(HOLD_UNSAVED, leader.saved(answer)).await.or(Err(NotActive))?
}

async fn is_saved_within(leader: &Rc<Leader>, limit: Duration) -> Answer<bool> {
    let ticket = leader.decide(ControllerState::ask_to_save);
    let saved = leader.wake.until(|| leader.look(|state| state.nodes().is_saved(ticket)));
    let is_saved = leader.unless_deposed(leader.host.timeout(limit, saved)).await?.is_ok();
    // Otherwise the recorders may have validated a successor's store first.
    leader.confirmed(is_saved).await
}
