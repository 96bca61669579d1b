//! Handles the signals that ask a process to stop.

use std::task::Poll;

use anyhow::{Context, Result};
use tokio::signal::unix::{SignalKind, signal};

/// Resolves on Ctrl-C or SIGTERM. From this call on, neither kills the process.
pub fn stop_request() -> Result<impl Future<Output = ()>> {
    let listen = |kind| signal(kind).context("cannot listen for signals");
    let mut signals = [listen(SignalKind::interrupt())?, listen(SignalKind::terminate())?];
    Ok(std::future::poll_fn(move |cx| {
        let asked = signals.iter_mut().any(|signal| signal.poll_recv(cx).is_ready());
        if asked { Poll::Ready(()) } else { Poll::Pending }
    }))
}

/// This is for a role that has nothing to save. The process ends as abruptly as the signal would end it, even if its
/// own thread is stuck, but its peers hear of that first.
pub fn exit_on_stop_request() -> Result<()> {
    let asked = stop_request()?;
    tokio::spawn(async move {
        asked.await;
        weir_linux::hang_up_everywhere();
        std::process::exit(0);
    });
    Ok(())
}
