//! Runs the controller's jobs: a bounded number at once, and only for as long as their caller is there.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use tokio::sync::Semaphore;
use weir_host::Host;
use weir_rpc::{Call, Responder};
use weir_wire::node::NodeError;

const MAX_RUNNING: usize = 32;
const MAX_ADMITTED: usize = 1024;
const CALLER_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub struct JobQueue {
    host: Host,
    running: Semaphore,
    admitted: Cell<usize>,
}

impl JobQueue {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), running: Semaphore::new(MAX_RUNNING), admitted: Cell::new(0) }
    }

    pub async fn run<C, T, E>(&self, responder: Responder<C>, job: impl Future<Output = C::Reply>)
    where
        C: Call<Reply = Result<T, E>>,
        E: From<NodeError>,
    {
        if self.admitted.get() >= MAX_ADMITTED {
            return responder.reply(Err(NodeError::Busy.into()));
        }
        self.admitted.update(|count| count + 1);
        let outcome = {
            let job = async {
                let _guard = self.running.acquire().await;
                job.await
            };
            let abandoned = async {
                while !responder.caller_is_gone() {
                    self.host.sleep(CALLER_CHECK_INTERVAL).await;
                }
            };
            match select(pin!(job), pin!(abandoned)).await {
                Either::Left((outcome, _)) => Some(outcome),
                Either::Right(_) => None,
            }
        };
        self.admitted.update(|count| count - 1);
        if let Some(outcome) = outcome {
            responder.reply(outcome);
        }
    }
}
