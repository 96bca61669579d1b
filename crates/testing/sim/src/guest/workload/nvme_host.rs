//! A VM on an NVMe host, which has a path through each gateway of its attachment.
//!
//! When a request is overdue it tears the path down, and at once writes the same blocks again over the next, as Linux does.
//! Now and then one of its connections is held up, and what it has sent there arrives bit by bit long afterwards.

use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use weir_commands::volumes::AttachMode;
use weir_nvme::Digests;
use weir_nvme::host::Options;

use super::Vm;
use crate::guest::{Connection, Lag, Orchestrator, Uri};
use crate::random_choices::RandomChoices;

impl Vm {
    pub(super) async fn run_over_nvme(self: &Rc<Self>, orchestrator: &Orchestrator) {
        let (rng, unanswered, mut own) = (&mut self.host.rng(), &mut Vec::new(), None::<Vec<Uri>>);
        let options = Options {
            queues: rng.one_of([1, 2, 4]),
            digests: Digests { header: rng.random(), data: rng.random() },
            max_capsule_bytes: rng.one_of([0, 8 << 10, usize::MAX]),
            keep_alive: Duration::from_secs(rng.one_of([5, 5, 60])),
            has_multipath: rng.random_bool(0.7),
            ..Options::default()
        };
        // Some hosts spread their requests over all paths, whatever they are told.
        let (strays, hold_ups) = (rng.one_of([0.0, 0.0, 0.3]), rng.one_of([0.0, 0.2, 0.5]));
        loop {
            let uris = self.pick_paths(orchestrator, &mut own, rng).await;
            let (mut paths, moves_asked) =
                (Vec::from_iter(uris.iter().map(|_| None)), self.moves_asked.get());
            'attached: while self.moves_asked.get() == moves_asked {
                for (path, uri) in paths.iter_mut().zip(&uris) {
                    if path.is_none() && rng.random_bool(0.7) {
                        let opening = Connection::open_over_nvme(&self.host, &self.volume, uri, options);
                        match self.host.timeout(self.profile.timeout, opening).await {
                            Ok(Err(_)) => {
                                orchestrator.check_has_ended(uri).await;
                                own = None;
                                self.nvme_uris.borrow_mut().take_if(|last| last[0].export == uri.export);
                                break 'attached;
                            }
                            opened => *path = opened.ok().and_then(Result::ok).flatten(),
                        }
                    }
                }
                let mut order = Vec::from_iter(paths.iter_mut());
                if rng.random_bool(strays) {
                    order.shuffle(rng);
                }
                for path in order {
                    let Some(connection) = path else { continue };
                    if rng.random_bool(hold_ups) {
                        self.hold_up(connection.lags(), rng);
                    }
                    if self.burst(connection, true, unanswered, rng).await {
                        break;
                    }
                    *path = None;
                }
                self.rest(rng).await;
            }
            if self.moves_asked.get() > moves_asked && !self.volume.shared {
                self.attach_over_nvme(orchestrator, AttachMode::Migrate, rng).await;
            }
            self.host.sleep(rng.duration_up_to(Duration::from_secs(1))).await;
        }
    }

    /// The writers of a shared volume have an attachment each. Those of any other use the latest, and so take turns.
    async fn pick_paths(
        &self,
        orchestrator: &Orchestrator,
        own: &mut Option<Vec<Uri>>,
        rng: &mut SmallRng,
    ) -> Vec<Uri> {
        loop {
            if let Some(uris) = if self.volume.shared { own.clone() } else { self.nvme_uris.borrow().clone() }
            {
                return uris;
            }
            let mode = if self.volume.shared { AttachMode::Exclusive } else { AttachMode::Force };
            *own = self.attach_over_nvme(orchestrator, mode, rng).await;
            self.host.sleep(rng.duration_up_to(Duration::from_secs(1))).await;
        }
    }

    async fn attach_over_nvme(
        &self,
        orchestrator: &Orchestrator,
        mode: AttachMode,
        rng: &mut SmallRng,
    ) -> Option<Vec<Uri>> {
        if self.volume.is_being_probed.get() {
            return None;
        }
        let mut gateways = Vec::from_iter(0..self.gateways);
        gateways.shuffle(rng);
        gateways.truncate(rng.one_of([1, 2, 2, 3]));
        let uris = orchestrator.attach_over_nvme(&gateways, mode).await?;
        self.nvme_uris.replace(Some(uris.clone()));
        Some(uris)
    }

    /// Each connection is left alone, or trickles from the start, or from about when the host gives up on it. Any hang-up
    /// would end the session, so all of those are late.
    fn hold_up(&self, lags: &[Rc<Lag>], rng: &mut SmallRng) {
        let patience = self.profile.timeout.min(Duration::from_secs(8));
        for lag in lags {
            lag.delay_hang_up(rng.one_of([2, 10]) * patience);
            let Some(first) = rng.one_of([None, Some(Duration::ZERO), Some(patience), Some(patience)]) else {
                continue;
            };
            let gaps =
                Vec::from_iter((0..6).map(|_| rng.duration_up_to(patience.min(Duration::from_secs(1)))));
            let (host, lag) = (self.host.clone(), lag.clone());
            lag.hold();
            self.host.spawn(async move {
                host.sleep(first).await;
                for gap in gaps {
                    host.sleep(gap).await;
                    lag.let_half_go();
                }
                lag.let_all_go();
            });
        }
    }
}
