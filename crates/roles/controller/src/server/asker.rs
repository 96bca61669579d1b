//! Hides the type of a call and of its reply, so that the code which holds and saves answers is generated once.
//!
//! Only what encodes the reply is generic. `journal/rooms-of-the-controller.md` has what that saves.

use std::any::Any;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use futures::{FutureExt, TryFutureExt};
use weir_commands::change_log::{Asked, Change};
use weir_core::StoreId;
use weir_rpc::{Call, Replier, Responder, Role};
use weir_wire::control::{Heartbeat, Join, Leave, Ping, Renew};
use weir_wire::types::Answer;

use super::early_calls::may_come_early;
use super::leader::Leader;

/// It has the type that its call's [`Asker`] expects.
pub type Reply = Box<dyn Any>;
pub type Pending = LocalBoxFuture<'static, Answer<Reply>>;
/// Carries a call out at once, and returns its answer, which may wait.
pub type Take<'a> = Box<dyn FnOnce(Rc<Leader>) -> Pending + 'a>;

/// A caller that waits for an answer.
pub struct Asker {
    pub from: Replier,
    pub roles: &'static [Role],
    pub store_meant: Option<StoreId>,
    /// Whether the call carries its caller's metadata version.
    pub shows_version: bool,
    /// To be sent away would cost the leader its term, a node its standing or a gateway its lease. Each process has few such calls under way.
    pub is_vital: bool,
    pub may_come_early: bool,
    call: &'static str,
    send: fn(&Replier, Answer<Reply>, Bytes),
}

impl Asker {
    fn of<C: Call<Reply = Answer<T>>, T: 'static>(to: Responder<C>) -> Self {
        Self {
            from: to.replier(),
            roles: C::CALLERS,
            store_meant: to.store_meant(),
            shows_version: [Join::METHOD, Renew::METHOD].contains(&C::METHOD),
            is_vital: [Ping::METHOD, Heartbeat::METHOD, Join::METHOD, Renew::METHOD, Leave::METHOD]
                .contains(&C::METHOD),
            may_come_early: may_come_early::<C>(),
            call: C::NAME,
            send: |from, answer, payload| {
                let answer = answer.map(|reply| *reply.downcast().expect("a reply has its call's type"));
                from.responder::<C>().reply_with(answer, payload)
            },
        }
    }

    pub fn asked(&self, change: Change) -> Asked {
        change.asked_by(self.call, self.from.clone())
    }

    pub fn reply(self, answer: Answer<Reply>) {
        self.reply_with(answer, Bytes::new());
    }

    pub fn reply_with(self, answer: Answer<Reply>, payload: Bytes) {
        (self.send)(&self.from, answer, payload);
    }
}

/// The signature makes sure that the reply will have the call's type.
pub fn erase<'a, C, T: 'static, F>(
    to: Responder<C>,
    take: impl FnOnce(Rc<Leader>) -> F + 'a,
) -> (Asker, Take<'a>)
where
    C: Call<Reply = Answer<T>>,
    F: Future<Output = Answer<T>> + 'static,
{
    (Asker::of(to), Box::new(|leader| take(leader).map_ok(|reply| Box::new(reply) as Reply).boxed_local()))
}
