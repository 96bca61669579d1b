//! A story for each trap in the design, and for each bug that a seed has found.
//!
//! Every read is checked against the whole history of its volume, so `verify` needs no expected value.

mod capacity;
mod cells;
mod cleaning;
mod encoding;
mod failover;
mod hand_over;
mod idleness;
mod impatience;
mod invariants;
mod large_requests;
mod late_claims;
mod overload;
mod ownership;
mod repair;
mod rollbacks;
mod sharing;
mod slowness;
mod takeover;
mod tiering;

use std::rc::Rc;
use std::time::Duration;

use weir_core::Policy;
use weir_sim::{Cluster, Volume};

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);

fn replicated(cluster: &Cluster, copies: u8, blocks: u32) -> Rc<Volume> {
    cluster.create_volume("disk", blocks, Policy::new(copies, None).unwrap(), false)
}
