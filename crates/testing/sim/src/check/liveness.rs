//! Once faults have ended, every volume soon answers through every gateway.

use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use weir_host::Host;

use crate::guest::{Change, Connection, Orchestrator, Outcome, Uri, registers};
use crate::{Cluster, Volume};

/// This allows for a controller's election, the lease that it must wait out, and a recovery.
pub(crate) const ANSWERED_WITHIN: Duration = Duration::from_secs(15);
const BETWEEN_TRIES: Duration = Duration::from_millis(100);

impl Cluster {
    /// Runs `recovery`, and meanwhile has clients try each volume. There must be no fault left.
    #[track_caller]
    pub(crate) fn expecting_answers(&self, volumes: &[Rc<Volume>], recovery: impl FnOnce()) {
        let (host, mut probes) = (self.world.host(), Vec::new());
        for volume in volumes {
            for gateway in 0..self.shape.gateways {
                probes.push(Probe {
                    host: host.clone(),
                    volume: volume.clone(),
                    gateway,
                    writes: false,
                    orchestrator: None,
                });
            }
            // Writers depose each other, and on a tight cluster they may wait a minute for the cleaner.
            if !self.shape.is_tight() {
                let gateway = host.random() as usize % self.shape.gateways;
                let orchestrator = volume.needs_attachment.get().then(|| self.orchestrator_of(volume));
                probes.push(Probe {
                    host: host.clone(),
                    volume: volume.clone(),
                    gateway,
                    writes: true,
                    orchestrator,
                });
            }
        }
        let (run, ended) = join_all(probes.into_iter().map(Probe::run)).remote_handle();
        host.spawn(run);
        recovery();
        self.wait("the trials to end", ended);
    }
}

struct Probe {
    host: Host,
    volume: Rc<Volume>,
    gateway: usize,
    writes: bool,
    /// This is set if the probe must attach the volume before it writes.
    orchestrator: Option<Orchestrator>,
}

impl Probe {
    async fn run(self) {
        let Self { host, volume, gateway, writes, .. } = &self;
        let (what, began) = (if *writes { "write" } else { "read" }, host.now());
        volume.is_being_probed.update(|is_being_probed| is_being_probed || *writes);
        let until_answered = async {
            let attachment = &mut None;
            while !self.is_answered(attachment).await {
                host.sleep(BETWEEN_TRIES).await;
            }
        };
        assert!(
            host.timeout(ANSWERED_WITHIN, until_answered).await.is_ok(),
            "stalled: g{gateway} answered no {what} of {} within {ANSWERED_WITHIN:?} of the last fault, at {began:?}",
            volume.name
        );
        volume.is_being_probed.update(|is_being_probed| is_being_probed && !*writes);
        tracing::info!(volume = volume.name, gateway, took = ?host.now() - began, "a trial {what} was answered");
    }

    /// On a shared volume it comes back to the same `attachment`, as a VM does, since that is whose turn is kept.
    async fn connect(&self, attachment: &mut Option<Uri>) -> Option<Connection> {
        let Some(orchestrator) = &self.orchestrator else {
            return Connection::open(&self.host, &self.volume, self.gateway).await;
        };
        if attachment.is_none() || !self.volume.shared {
            *attachment = orchestrator.attach_regardless(self.gateway).await;
        }
        Connection::open_at(&self.host, &self.volume, attachment.as_ref()?).await
    }

    async fn is_answered(&self, attachment: &mut Option<Uri>) -> bool {
        let Some(connection) = self.connect(attachment).await else { return false };
        let registers = registers::of_blocks(0..1);
        let outcome = if self.writes {
            connection.change(Change::Write, registers).await
        } else {
            connection.read(registers).await
        };
        outcome != Outcome::Disconnected
    }
}
