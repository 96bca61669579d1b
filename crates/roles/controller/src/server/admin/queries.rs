//! The ways to answer a call that changes nothing, by what its answer must be sure of.

use std::rc::Rc;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use weir_commands::scope::Scope;
use weir_commands::turns::AskAboutTurn;
use weir_decisions::Output;
use weir_decisions::state::ControllerState;
use weir_rpc::{Call, Responder};
use weir_wire::AdminError;
use weir_wire::types::{Answer, NotActive, Outcome};

use crate::server::commands::{Commands, unless_denied_blindly};
use crate::server::leader::Leader;

/// Answers a call that asks which volumes or snapshots there are, which only a validated store can say.
pub fn list<C, T: 'static>(
    dispatcher: &Commands,
    to: Responder<C>,
    look: impl FnOnce(&mut ControllerState) -> T,
) where
    C: Call<Reply = Answer<T>>,
{
    dispatcher.answer_query(to, |leader| if_validated(leader, look));
}

/// Does the same for a call whose answer depends on who asks.
pub fn list_in_scope<C: Call<Reply = Answer<T>>, T: 'static>(
    dispatcher: &Commands,
    to: Responder<C>,
    look: impl FnOnce(&mut ControllerState, Scope) -> T,
) {
    let scope = Scope::of(to.caller());
    look_up(dispatcher, to, |state| look(state, scope));
}

/// Does the same for a call that names some.
pub fn find<C: Call<Reply = Outcome<T>>, T: 'static>(
    dispatcher: &Commands,
    to: Responder<C>,
    look: impl FnOnce(&mut ControllerState) -> Result<T, AdminError>,
) {
    dispatcher.answer_query(to, |leader| {
        if_validated(leader.clone(), look).map(move |it| unless_denied_blindly(&leader, it))
    });
}

/// Does the same for a call whose answer says what does not exist. A store that may be an erased one gives none.
pub fn look_up<C: Call<Reply = Answer<T>>, T: 'static>(
    dispatcher: &Commands,
    to: Responder<C>,
    look: impl FnOnce(&mut ControllerState) -> T,
) {
    dispatcher.answer_query(to, |leader| leader.confirmed(if_sure_of_names(&leader, look)).map(|it| it?));
}

/// The leader of a wrong store must give no turn, since it would not hear of the later commands.
pub fn answer_about_turn(dispatcher: &Commands, call: AskAboutTurn, to: Responder<AskAboutTurn>) {
    let caller = to.caller().cloned();
    dispatcher.answer_query(to, |leader| {
        if_validated(leader.clone(), |_| leader.turns.answer(caller.as_ref(), &call))
    });
}

/// Takes a look only if the store has been validated, and cannot be an erased one.
pub fn if_sure_of_names<T>(leader: &Rc<Leader>, look: impl FnOnce(&mut ControllerState) -> T) -> Answer<T> {
    leader
        .decide(|state| (state.speaks_for_cell() && state.knows_all_names()).then(|| look(state)))
        .ok_or(NotActive)
}

fn if_validated<T: 'static>(
    leader: Rc<Leader>,
    look: impl FnOnce(&mut ControllerState) -> T,
) -> LocalBoxFuture<'static, Answer<T>> {
    let listed = leader.decide(|state| state.speaks_for_cell().then(|| look(state)));
    leader.confirmed(listed).map(|listed| listed?.ok_or(NotActive)).boxed_local()
}

/// Answers a call that changes nothing in the store.
pub fn query<C, T: 'static>(
    dispatcher: &Commands,
    to: Responder<C>,
    step: impl FnOnce(&mut ControllerState) -> T,
) where
    C: Call<Reply = Answer<T>>,
{
    dispatcher.answer_query(to, |leader| leader.confirmed(leader.decide(step)));
}

/// Does the same, but waits for the recorders only if the `output` must.
pub fn query_as<C: Call<Reply = Answer<T>>, T: 'static>(
    output: Output,
    dispatcher: &Commands,
    to: Responder<C>,
    step: impl FnOnce(&mut ControllerState) -> T,
) {
    dispatcher.answer_as(output, to, |leader| leader.confirmed(leader.decide(step)));
}
