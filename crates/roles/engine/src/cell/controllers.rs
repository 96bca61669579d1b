//! Lets a shard call a cell's controllers through the main thread.
//!
//! The renewals on the main thread's connections show which controller is active, and whether it is slow or dead. A
//! shard that had connections of its own would have to find that out again, at its clients' expense.

use std::rc::Rc;

use weir_host::Remote;
use weir_rpc::Call;
use weir_wire::Controllers;
use weir_wire::types::Answer;

#[derive(Clone)]
pub struct ControllerProxy(pub Remote<Controllers>);

impl ControllerProxy {
    /// Asks until a controller answers, or until this is dropped. The call may take effect more than once.
    pub async fn call<C, T>(&self, call: &C) -> T
    where
        C: Call<Reply = Answer<T>> + Clone + Send,
        T: Send + 'static,
    {
        let call = call.clone();
        self.run(async move |controllers| controllers.call(&call).await).await
    }

    /// Returns `None` if the leader's release lacks the call.
    pub async fn call_if_known<C: Call<Reply = Answer<T>> + Send, T: Send + 'static>(
        &self,
        call: C,
    ) -> Option<T> {
        self.run(async move |controllers| controllers.call_if_known(&call).await).await
    }

    async fn run<T: Send + 'static, F: Future<Output = T> + 'static>(
        &self,
        ask: impl FnOnce(Rc<Controllers>) -> F + Send + 'static,
    ) -> T {
        match self.0.call_scoped(ask).await {
            Ok(reply) => reply,
            // The main thread ends only with the process.
            Err(_) => std::future::pending().await,
        }
    }
}
