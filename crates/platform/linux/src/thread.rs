//! Starts further event loops, each on its own thread. They share the process's Tokio runtime.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::mpsc;

use crate::event_loop::EventLoop;

/// Returns once the new loop has what it needs from the kernel, which takes some tens of microseconds.
pub fn spawn(name: &str, main: impl FnOnce(Rc<EventLoop>) + Send + 'static) -> io::Result<()> {
    let (runtime, (started, outcome)) = (tokio::runtime::Handle::current(), mpsc::sync_channel(1));
    std::thread::Builder::new().name(name.into()).spawn(move || {
        let events = match EventLoop::new() {
            Ok(events) => events,
            Err(error) => return drop(started.send(Err(error))),
        };
        drop(started.send(Ok(())));
        let _entered = runtime.enter();
        // In a debug build too, a broken invariant must stop the process, and not leave it serving without a thread.
        if catch_unwind(AssertUnwindSafe(|| main(events))).is_err() {
            std::process::abort();
        }
    })?;
    outcome.recv().map_err(io::Error::other)?
}
