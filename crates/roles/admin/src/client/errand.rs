//! What all the calls of one changing command have in common. See [`weir_commands::turns`].

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;

use weir_core::compat;
use weir_rpc::Call;

use super::Client;

pub struct Errand {
    is_wanted: Box<dyn Fn() -> bool>,
    /// The questions that it has asked, each with the address of one of those whom it has asked.
    asked: RefCell<BTreeSet<Vec<u8>>>,
}

impl Client {
    /// Runs a command of this client that may change something. No earlier command that has been given up can change
    /// the same things afterwards, even if this one finds nothing to do. It sends no change unless it still `is_wanted`.
    pub async fn changing<T>(
        &self,
        is_wanted: impl Fn() -> bool + 'static,
        command: impl Future<Output = T>,
    ) -> T {
        let errand = Rc::new(Errand { is_wanted: Box::new(is_wanted), asked: RefCell::default() });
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

    pub(crate) fn is_wanted(&self) -> bool {
        self.errand.borrow().as_ref().is_none_or(|errand| (errand.is_wanted)())
    }

    /// A command that asks again is watching a long job, and must not hold up other commands meanwhile.
    pub(super) fn is_first_look_before_change<C: Call>(&self, call: &C) -> bool {
        let question = || compat::encode(&(self.controllers[0].address(), C::METHOD, call));
        self.errand.borrow().as_ref().is_some_and(|errand| errand.asked.borrow_mut().insert(question()))
    }
}
