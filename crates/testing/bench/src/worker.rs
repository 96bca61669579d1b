//! One thread, which takes its lanes through the phases of a run in step with the other threads.

use std::cell::RefCell;
use std::iter;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rand::Rng;
use rand_distr::Exp1;
use weir_host::{Host, Instant};
use weir_nbd::ClientError;

use crate::lane::{Lane, Plan};
use crate::pattern::BLOCK_BYTES;
use crate::progress::{Phase, Progress};
use crate::report::Tally;
use crate::workload::{Kind, Request, Workload};
use crate::{Args, BenchError};

const CONNECTING_AT_ONCE: usize = 64;
/// Filling and reading back go in requests of this many blocks, this many at a time on each thread.
const SWEEP_BLOCKS: usize = 64;
const SWEEP_DEPTH: usize = 16;
/// An open loop that is behind at the end gets this much longer. What is left then is reported as unsent.
const CATCHING_UP: Duration = Duration::from_secs(2);
const LOOK_FOR_OTHERS_EVERY: Duration = Duration::from_millis(2);

/// A worker that stops because another has failed leaves it to that one to say why.
pub fn run(
    args: &Args,
    plans: Vec<Plan>,
    progress: &Progress,
    enough: &AtomicBool,
) -> Result<Tally, BenchError> {
    let outcome = weir_linux::run(async |host| {
        let host = match &args.credentials {
            Some(credentials) => weir_tls::secure(&host, credentials.clone())?,
            None => host,
        };
        let worker = Worker { host, args, progress, enough, tally: RefCell::default() };
        worker.run(plans).await?;
        Ok(worker.tally.take())
    });
    outcome.map_err(BenchError::from).flatten().inspect_err(|_| progress.abandon())
}

struct Worker<'a> {
    host: Host,
    args: &'a Args,
    progress: &'a Progress,
    enough: &'a AtomicBool,
    tally: RefCell<Tally>,
}

impl Worker<'_> {
    async fn run(&self, plans: Vec<Plan>) -> Result<(), BenchError> {
        let opening = stream::iter(plans).map(|plan| Lane::open(&self.host, self.args, plan));
        let lanes: Vec<Lane> = opening.buffered(CONNECTING_AT_ONCE).try_collect().await?;
        self.progress.add_span(lanes.iter().map(|lane| (lane.blocks * BLOCK_BYTES) as u64).sum());

        // Nothing is written to any volume until all have been found fit for it.
        if self.all_reach(Phase::Filling).await {
            if self.args.no_fill {
                let clear = async |lane: &Lane| lane.clear().await.map_err(|error| lane.plan.failure(error));
                try_join_all(lanes.iter().map(clear)).await?;
            } else {
                self.sweep(&lanes, Kind::Write).await?;
            }
        }
        if self.all_reach(Phase::Loading).await {
            let measured_from = self.host.now() + self.args.warm_up;
            try_join_all(lanes.iter().map(|lane| self.load(lane, measured_from))).await?;
            let at_least =
                if self.enough.load(Relaxed) { Duration::from_millis(1) } else { self.args.duration };
            self.tally.borrow_mut().elapsed = (self.host.now() - measured_from).max(at_least);
        }
        if self.args.read_back && self.all_reach(Phase::ReadingBack).await {
            self.sweep(&lanes, Kind::Read).await?;
        }
        self.tally.borrow_mut().reconnections = lanes.iter().map(|lane| lane.route.reconnections()).sum();
        stream::iter(&lanes).for_each_concurrent(CONNECTING_AT_ONCE, |lane| lane.route.leave()).await;
        Ok(())
    }

    /// Waits for the other threads. Returns false if one of them has failed.
    async fn all_reach(&self, phase: Phase) -> bool {
        self.progress.arrive();
        while self.progress.phase() < phase && !self.progress.is_abandoned() {
            self.host.sleep(LOOK_FOR_OTHERS_EVERY).await;
        }
        !self.progress.is_abandoned()
    }

    /// Writes or reads every block.
    async fn sweep(&self, lanes: &[Lane], kind: Kind) -> Result<(), BenchError> {
        let requests = lanes.iter().flat_map(|lane| {
            let blocks_from = |start| start..lane.blocks.min(start + SWEEP_BLOCKS);
            (0..lane.blocks).step_by(SWEEP_BLOCKS).map(move |start| (lane, blocks_from(start)))
        });
        stream::iter(requests.take_while(|_| !self.progress.is_abandoned()).map(Ok))
            .try_for_each_concurrent(SWEEP_DEPTH, async |(lane, blocks)| {
                let request = Request { kind, blocks };
                self.perform(lane, &request).await.map_err(|error| lane.plan.failure(error))?;
                self.progress.add_swept((request.blocks.len() * BLOCK_BYTES) as u64);
                Ok(())
            })
            .await
    }

    /// A request is drawn only when there is room for it in flight. In an open loop it is timed from when it
    /// was due all the same, so a stall counts against every request that it holds up.
    async fn load(&self, lane: &Lane, measured_from: Instant) -> Result<(), BenchError> {
        let end = measured_from + self.args.duration;
        let mut workload = Workload::new(self.args, lane.plan.number, lane.blocks);
        let mut due = self.host.now();
        let arrivals = iter::from_fn(|| {
            due = match lane.plan.rate {
                Some(rate) => due + random_gap(&mut workload.rng, rate),
                None => self.host.now(),
            };
            let is_over = due >= end || self.enough.load(Relaxed) || self.progress.is_abandoned();
            (!is_over).then(|| (due, workload.draw()))
        });
        stream::iter(arrivals)
            .then(async |(due, request)| {
                self.host.sleep_until(due).await;
                Ok((due, request))
            })
            .try_for_each_concurrent(self.args.depth(), async |(due, request)| {
                if lane.plan.rate.is_some() && self.host.now() > end + CATCHING_UP {
                    self.tally.borrow_mut().unsent_requests += 1;
                    return Ok(());
                }
                match self.perform(lane, &request).await {
                    Ok(()) if due < measured_from => {}
                    Ok(()) => self.tally.borrow_mut().record(&request, self.host.now() - due),
                    Err(error @ ClientError::Failed { .. }) => {
                        self.tally.borrow_mut().failed_requests.add(lane.plan.failure(error).to_string());
                    }
                    Err(error) => return Err(lane.plan.failure(error)),
                }
                self.progress.add_request();
                Ok(())
            })
            .await
    }

    async fn perform(&self, lane: &Lane, request: &Request) -> Result<(), ClientError> {
        for describe_mismatch in lane.perform(request).await? {
            self.tally.borrow_mut().wrong_blocks.add(describe_mismatch);
        }
        Ok(())
    }
}

/// The time between two arrivals of a Poisson process.
fn random_gap(rng: &mut impl Rng, per_second: f64) -> Duration {
    Duration::try_from_secs_f64(rng.sample::<f64, _>(Exp1) / per_second).unwrap_or(Duration::MAX)
}
