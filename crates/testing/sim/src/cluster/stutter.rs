//! A node whose machine is short of processor time.

use std::time::Duration;

use rand::Rng;
use weir_host::Task;
use weir_world::Process;

use crate::{Cluster, Machine};

/// The process runs again when this is dropped.
struct Stopped<'a>(&'a Process);

impl Drop for Stopped<'_> {
    fn drop(&mut self) {
        self.0.resume();
    }
}

impl Cluster {
    /// Stops the node's present process for `stopped`, about once in each `period`, until the task is dropped.
    pub fn stutter(&self, node: usize, stopped: Duration, period: Duration) -> Task {
        let (host, process) = (self.world.host(), self.process(Machine::Node(node)));
        self.world.host().spawn_scoped(async move {
            loop {
                host.sleep((period - stopped).mul_f64(host.rng().random_range(0.0..2.0))).await;
                process.pause();
                let _stopped = Stopped(&process);
                host.sleep(stopped).await;
            }
        })
    }
}
