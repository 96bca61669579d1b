//! Times the rebuild of one node under readers, for a scenario and for the `repair_pace` benchmark.
//!
//! Time is exact here, and the disks are the stand-ins. Pieces are as long as a job's runs, so seeks count for as much
//! as they do at true size.

use std::cell::Cell;
use std::time::Duration;

use futures::future::{join, join_all};
use weir_commands::admin::GetStatus;
use weir_core::Policy;
use weir_core::size::MIB;
use weir_wire::Controllers;
use weir_wire::node::MAX_CALL_SLOTS;
use weir_wire::types::NodeState;

use crate::{Cluster, Guest, Machine, Outcome, Shape};

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug)]
pub struct RebuildTrial {
    pub policy: Policy,
    pub nodes: usize,
    pub spindles: u32,
    pub user_mib: u32,
    /// Each reads at random from the whole volume, which is far larger than flash, and pauses between reads.
    pub readers: usize,
    pub pause: Duration,
}

/// Times count from when the node was declared lost.
#[derive(Debug)]
pub struct RebuildFigures {
    pub took: Duration,
    pub bound: Duration,
    pub estimate: Duration,
    /// These two are from before the node was declared lost, and from then until it had been rebuilt.
    pub reads_per_second: [f64; 2],
    pub mean_read: [Duration; 2],
}

#[derive(Default)]
struct Reads {
    count: Cell<u32>,
    time: Cell<Duration>,
}

impl Reads {
    /// Returns the rate and the mean latency, and starts again.
    fn take(&self, over: Duration) -> (f64, Duration) {
        let count = self.count.take();
        (f64::from(count) / over.as_secs_f64(), self.time.take() / count.max(1))
    }
}

impl RebuildTrial {
    pub fn run(self) -> RebuildFigures {
        let data_pieces = self.policy.stripe().map_or(1, |stripe| stripe.data() as u32);
        let shape = Shape {
            spindles: self.spindles,
            flash_bytes: 32 * MIB,
            max_extent_slots: MAX_CALL_SLOTS * data_pieces,
            encode_after: SECOND,
            map_cache_bytes: 64 * MIB,
            ..Shape::of_mebibytes(&vec![8192; self.nodes])
        };
        let (cluster, blocks) = (Cluster::new(1, shape), self.user_mib * 256);
        let volume = cluster.create_volume("disk", blocks, self.policy, false);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..blocks);
        cluster.world.run_for(30 * SECOND);

        let (reads, is_over) = (Reads::default(), Cell::new(false));
        let readers = join_all((0..self.readers).map(|_| self.read(&cluster, &guest, &reads, &is_over)));
        let rebuild = async {
            let figures = watch_a_rebuild(&cluster, &reads).await;
            is_over.set(true);
            figures
        };
        cluster.wait("a rebuild", join(rebuild, readers)).0
    }

    async fn read(self, cluster: &Cluster, guest: &Guest<'_>, reads: &Reads, is_over: &Cell<bool>) {
        let host = cluster.world.host();
        while !is_over.get() {
            let (block, sent) = (host.random() as u32 % (self.user_mib * 256), host.now());
            assert_eq!(guest.begin_read(block..block + 1).await, Outcome::Done);
            reads.count.update(|count| count + 1);
            reads.time.update(|time| time + (host.now() - sent));
            host.sleep(self.pause).await;
        }
    }
}

async fn watch_a_rebuild(cluster: &Cluster, reads: &Reads) -> RebuildFigures {
    let host = cluster.world.host();
    let controllers = Controllers::new(&host, &[Machine::Controller(0).address()]);
    host.sleep(10 * SECOND).await;
    cluster.destroy(0);
    host.sleep(2 * SECOND).await;
    reads.take(SECOND);
    let degraded_at = host.now();
    let first = loop {
        let status = controllers.call(&GetStatus).await;
        if status.nodes.iter().any(|node| node.state == NodeState::Lost) {
            break status;
        }
        host.sleep(20 * MILLISECOND).await;
    };
    let lost_at = host.now();
    let before = reads.take(lost_at - degraded_at);
    while controllers.call(&GetStatus).await.degraded_bytes > 0 {
        host.sleep(100 * MILLISECOND).await;
    }
    let took = host.now() - lost_at;
    let during = reads.take(took);
    RebuildFigures {
        took,
        bound: Duration::from_secs(first.redundancy_bound_seconds),
        estimate: Duration::from_secs(first.redundancy_estimate_seconds.unwrap()),
        reads_per_second: [before.0, during.0],
        mean_read: [before.1, during.1],
    }
}
