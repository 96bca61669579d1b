//! Bounds what strangers cost a server, in the time of its thread and in its log.

use std::cell::Cell;
use std::io;
use std::net::IpAddr;
use std::time::Duration;

use weir_host::Host;

/// Anybody can make a server compute a signature, on the thread that serves everybody else. This pause caps the
/// share of that thread's time that handshakes take.
const BETWEEN_HANDSHAKES: Duration = Duration::from_micros(500);

#[derive(Default)]
pub struct Doorway {
    turn: tokio::sync::Mutex<()>,
    refusals: Cell<u64>,
}

impl Doorway {
    /// Waits until another handshake may be answered.
    pub async fn wait_for_turn(&self, host: &Host) {
        let _turn = self.turn.lock().await;
        host.sleep(BETWEEN_HANDSHAKES).await;
    }

    /// Logs an error if it is a refusal. After the first hundred only a few are logged, so that a stranger cannot fill the log.
    pub fn note_failure(&self, origin: Option<IpAddr>, error: &io::Error) {
        if error.kind() != io::ErrorKind::PermissionDenied {
            return;
        }
        let refusals = self.refusals.get() + 1;
        self.refusals.set(refusals);
        if refusals <= 100 || refusals.is_multiple_of(10_000) {
            let from = origin.map(|origin| origin.to_string());
            tracing::warn!(from, %error, refusals, "refusing a connection");
        }
    }
}
