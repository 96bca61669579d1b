//! The large writes to one file in memory, which one thread of the pool does in turn.
//!
//! The kernel lets one thread at a time write to such a file, and the others spin while they wait for it.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::oneshot;

use super::open::OpenDevice;
use super::request::Request;

/// The queue of writes, which the device scheduler's window bounds. It is None while no thread is writing.
type Waiting = Option<VecDeque<(Request, oneshot::Sender<io::Result<Request>>)>>;

#[derive(Clone, Default)]
pub struct WriteQueue(Arc<Mutex<Waiting>>);

impl WriteQueue {
    pub fn is_writing(&self) -> bool {
        self.waiting().is_some()
    }

    pub fn push(
        &self,
        device: &Arc<OpenDevice>,
        request: Request,
    ) -> impl Future<Output = io::Result<Request>> + use<> {
        let ((done, outcome), mut waiting) = (oneshot::channel(), self.waiting());
        let is_first = waiting.is_none();
        waiting.get_or_insert_default().push_back((request, done));
        drop(waiting);
        if is_first {
            let (queue, device) = (self.clone(), device.clone());
            tokio::task::spawn_blocking(move || queue.write_all(&device));
        }
        async { outcome.await.map_err(io::Error::other)? }
    }

    fn write_all(&self, device: &OpenDevice) {
        loop {
            let mut waiting = self.waiting();
            let Some((request, done)) = waiting.as_mut().and_then(VecDeque::pop_front) else {
                *waiting = None;
                return;
            };
            drop(waiting);
            let _ = done.send(request.perform(&device.file));
        }
    }

    fn waiting(&self) -> MutexGuard<'_, Waiting> {
        self.0.lock().expect("nothing that holds the lock panics")
    }
}
