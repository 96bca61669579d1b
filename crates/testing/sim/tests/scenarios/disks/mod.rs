//! Nodes' disks that fail, are late, are blank or change places.

mod blank_disks;
mod blank_nodes;
mod flash_outage;
mod identities;
mod late_disks;
mod single_disks;

use weir_sim::Cluster;
use weir_sim::Machine::Node;
use weir_wire::WarningCode;
use weir_world::Drive;

use crate::SECOND;

/// The nodes lose power, and their drives whose paths start with `part` are changed.
fn restart_with(cluster: &Cluster, nodes: &[usize], part: &str, change: fn(&Drive)) {
    for &node in nodes {
        cluster.process(Node(node)).lose_power();
        cluster.drives_of(node, part).iter().for_each(change);
    }
    nodes.iter().for_each(|&node| cluster.ensure_running(Node(node)));
    cluster.world.run_for(5 * SECOND);
}

fn fail_over(cluster: &Cluster) {
    cluster.restart(cluster.active_controller());
    cluster.world.run_for(30 * SECOND);
}

fn count_warnings(cluster: &Cluster, code: WarningCode) -> usize {
    cluster.status().warnings.iter().filter(|warning| warning.code == code).count()
}
