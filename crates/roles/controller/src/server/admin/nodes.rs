//! The calls that are passed on to a node.

use std::rc::Rc;
use std::time::Duration;

use weir_commands::admin::ThrottleNode;
use weir_core::NodeId;
use weir_rpc::Call;
use weir_wire::node::InjectLatency;
use weir_wire::types::Outcome;
use weir_wire::{AdminError, refusal};

use crate::server::leader::Leader;

/// This outlasts a node's short stall, and is well within a command's time-out.
const NODE_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn throttle(leader: Rc<Leader>, ThrottleNode { name, added_latency }: ThrottleNode) -> Outcome<()> {
    let node = match leader.confirmed(leader.look(|state| state.nodes().named(&name))).await? {
        Ok(node) => node,
        Err(unknown) => return Ok(Err(unknown)),
    };
    Ok(pass_on(&leader, node, &name, &InjectLatency { added_latency }).await)
}

pub async fn pass_on<C: Call>(
    leader: &Rc<Leader>,
    node: NodeId,
    name: &str,
    call: &C,
) -> Result<C::Reply, AdminError> {
    match leader.host.timeout(NODE_TIMEOUT, leader.with_link(node, |link| link.call(call))).await {
        Ok(answer) => answer.map_err(|error| {
            refusal!(NoAnswer, "{name} cannot be reached: {error}. If it has only just started, try again")
                .node(name)
        }),
        Err(_) => Err(refusal!(NoAnswer, "{name} does not answer").node(name)),
    }
}
