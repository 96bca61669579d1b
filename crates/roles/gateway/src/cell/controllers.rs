//! Lets a shard call a cell's controllers through the main thread.
//!
//! The renewals on the main thread's connections show which controller is active, and whether it is slow or dead. A
//! shard that had connections of its own would have to find that out again, at its clients' expense.

use weir_host::Remote;
use weir_wire::Controllers;
use weir_wire::control::Answer;
use weir_wire::rpc::Call;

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
        match self.0.call_scoped(async move |controllers| controllers.call(&call).await).await {
            Ok(reply) => reply,
            // The main thread ends only with the process.
            Err(_) => std::future::pending().await,
        }
    }
}
