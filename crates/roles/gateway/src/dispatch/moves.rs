//! Measures the shards' loads, and carries out what the [balancer](super::balance) decides.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use rand::seq::IteratorRandom;
use tokio::sync::oneshot;
use weir_core::VolumeId;

use super::balance::{Balancer, Step};
use super::{Dispatcher, ShardId};
use crate::shard::Load;

const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// Each move costs the controller a few commits, which concurrent moves share.
const MOVES_AT_ONCE: usize = 16;
/// A thread has connections of its own to each node, and needs a few more files for itself.
const FILES_PER_NODE: usize = 4;
const FILES_PER_THREAD: usize = 16;
/// A process with very many files takes milliseconds to count them.
const BETWEEN_COUNTS_OF_FILES: Duration = Duration::from_secs(10);

pub async fn keep_balanced(dispatcher: Rc<Dispatcher>) {
    let host = &dispatcher.host;
    let threads = dispatcher.config.threads.range(host.cores());
    let mut balancer = Balancer::new(threads.clone());
    while *threads.end() > 1 {
        host.sleep(REVIEW_EVERY).await;
        let loads = dispatcher.measure().await;
        let mut steps = balancer.review(host.now(), &loads);
        if steps.is_empty() && host.buggify() {
            steps.extend(dispatcher.random_step());
        }
        if !steps.is_empty() {
            if dispatcher.has_files_for_threads(steps.len()) {
                join_all(steps.into_iter().map(|step| dispatcher.take(step))).await;
            } else {
                tracing::warn!(
                    "leaving volumes on their threads, since this gateway is near its limit on open files"
                );
                host.sleep(BETWEEN_COUNTS_OF_FILES).await;
            }
            // What was measured while the volumes moved says little about the time after.
            dispatcher.measure().await;
        }
    }
}

impl Dispatcher {
    async fn measure(&self) -> BTreeMap<ShardId, Load> {
        let ids: Vec<ShardId> = self.shards.borrow().keys().copied().collect();
        let measure =
            async |id| (id, self.thread(id).call(async |shard| shard.take_load()).await.unwrap_or_default());
        let loads: BTreeMap<_, _> = join_all(ids.into_iter().map(measure)).await.into_iter().collect();
        self.shards.borrow_mut().iter_mut().for_each(|(id, handle)| handle.busy = loads[id].busy);
        loads
    }

    /// A volume would hang on a thread that cannot connect to its nodes.
    fn has_files_for_threads(&self, threads: usize) -> bool {
        let nodes: usize = self.cells.borrow().values().flat_map(|cell| &cell.nodes).map(|it| it.len()).sum();
        self.host.has_spare_files(threads * (FILES_PER_THREAD + nodes * FILES_PER_NODE))
    }

    /// Lets the simulator reach moves that its loads would not call for.
    fn random_step(&self) -> Option<Step> {
        let (rng, threads) = (&mut self.host.rng(), self.config.threads.range(self.host.cores()));
        let shard = self.shards.borrow().keys().copied().choose(rng)?;
        let volumes = vec![self.placements.borrow().keys().copied().choose(rng)?];
        Some(match self.host.random() % 4 {
            0 if self.threads() > *threads.start() => Step::Retire(shard),
            1 | 2 if self.threads() < *threads.end() => Step::Move { volumes, to: None },
            _ => Step::Move { volumes, to: Some(shard) },
        })
    }

    async fn take(self: &Rc<Self>, step: Step) {
        match step {
            Step::Move { volumes, to } => match to.map_or_else(|| self.start_shard(), Ok) {
                Ok(to) => {
                    tracing::info!(
                        volumes = volumes.len(),
                        threads = self.threads(),
                        "moving volumes to thread {}",
                        to.0
                    );
                    self.move_all(volumes, || to).await;
                }
                Err(error) => tracing::warn!(%error, "cannot start another thread"),
            },
            Step::Retire(shard) => self.retire(shard).await,
        }
    }

    /// Moves every volume off a shard, and stops it. If some volume cannot move now, or an errand is under way, the
    /// shard stays, and a later review comes back to it.
    async fn retire(self: &Rc<Self>, id: ShardId) {
        let set_retiring = |is_retiring| {
            self.shards.borrow_mut().entry(id).and_modify(|handle| handle.is_retiring = is_retiring);
        };
        let volumes =
            self.placements.borrow().iter().filter(|(_, at)| at.shard == id).map(|(&id, _)| id).collect();
        set_retiring(true);
        self.move_all(volumes, || self.least_loaded()).await;
        set_retiring(false);
        let has_errands = Rc::strong_count(&self.shards.borrow()[&id].errands) > 1;
        if self.shards.borrow()[&id].volumes == 0 && !has_errands {
            self.thread(id).send(|shard| shard.add_to_totals());
            self.shards.borrow_mut().remove(&id);
            tracing::info!(threads = self.threads(), "stopped a thread that was no longer needed");
        }
    }

    /// Each move is a task of its own, so that it is finished even if the gateway is told to stop meanwhile.
    async fn move_all(self: &Rc<Self>, volumes: Vec<VolumeId>, to: impl Fn() -> ShardId) {
        let start = |volume| {
            let (dispatcher, to, (done, ended)) = (self.clone(), to(), oneshot::channel());
            self.host.spawn(async move {
                dispatcher.move_volume(volume, to).await;
                let _ = done.send(());
            });
            async move { _ = ended.await }
        };
        stream::iter(volumes).for_each_concurrent(MOVES_AT_ONCE, start).await;
    }

    /// Moves one volume. It stays where it is if its shard cannot give it up promptly.
    async fn move_volume(&self, volume: VolumeId, to: ShardId) {
        let from = match self.placements.borrow_mut().get_mut(&volume) {
            Some(placement) if placement.shard != to => {
                assert!(
                    placement.deferred.replace(Vec::new()).is_none(),
                    "a volume makes one move at a time"
                );
                placement.shard
            }
            _ => return,
        };
        let given_up = self.thread(from).call(async move |shard| shard.routes.give_up(volume).await).await;

        let mut placements = self.placements.borrow_mut();
        let placement = placements.get_mut(&volume).expect("a volume stays in the table while it moves");
        if let Ok(Ok(transfer)) = given_up {
            placement.shard = to;
            self.count_volumes(from, -1);
            self.count_volumes(to, 1);
            self.thread(to)
                .send(move |shard| transfer.into_iter().for_each(|transfer| shard.take_over(transfer)));
        }
        let thread = self.thread(placement.shard);
        placement.deferred.take().into_iter().flatten().for_each(|job| thread.send(job));
        self.move_ended.raise();
    }
}
