//! A cell goes from the last release's version to this one's.

use weir_core::compat::{Gate, VERSION};
use weir_sim::Machine::{Controller, Gateway};
use weir_sim::{Cluster, Shape};

use weir_wire::control::ReportUses;

use super::restores::{back_up, restore};
use crate::{SECOND, replicated};

#[test]
fn what_was_written_before_an_upgrade_is_finished_is_read_after_that_and_a_blackout() {
    for (cells, behind) in [(1, 1), (2, 1), (1, 2), (2, 2)] {
        let first_version = (VERSION - behind).try_into().unwrap();
        let cluster = Cluster::new(1, Shape { cells, first_version, ..Shape::roomy(8) });
        let volume = replicated(&cluster, 2, 16);
        cluster.attach(&volume, 0).write(0..16);
        assert_eq!(cluster.status().upgrade.cluster_version, first_version);

        cluster.finish_upgrade();
        cluster.black_out();
        cluster.heal();
        cluster.attach(&volume, 0).verify(0..16);
        assert_eq!(cluster.status().upgrade.cluster_version.get(), VERSION);
    }
}

#[test]
fn a_backup_from_before_an_upgrade_was_finished_does_not_hide_that_there_is_no_going_back() {
    let cluster = Cluster::at_last_version(1, Shape::roomy(4));
    let backup = back_up(&cluster);
    cluster.finish_upgrade();
    cluster.world.run_for(5 * SECOND);
    restore(&cluster, backup);
    cluster.heal();
    cluster.world.run_for(30 * SECOND);
    let report = cluster.status().upgrade;
    assert_eq!(
        (report.cluster_version.get(), report.partly_switched_to.get()),
        (VERSION - 1, Some(&VERSION))
    );
}

/// An empty store begins at this release's version, and the gateway hears of that before the nodes bring the cell's own back.
#[test]
fn a_gateway_that_has_seen_an_empty_store_serves_in_the_unfinished_upgrade_that_is_recovered() {
    [Cluster::before_upgrade, Cluster::at_last_version]
        .into_iter()
        .for_each(|start| recover_behind_a_gateway(&start(1, Shape::roomy(7))));
}

fn recover_behind_a_gateway(cluster: &Cluster) {
    let volume = replicated(cluster, 2, 16);
    cluster.attach(&volume, 0).write(0..16);
    cluster.black_out();
    cluster.stores[0].replace(Default::default());
    cluster.erase_controllers_disks();
    [Controller(0), Gateway(0)].into_iter().for_each(|it| cluster.ensure_running(it));
    cluster.world.run_for(10 * SECOND);
    cluster.heal();
    cluster.world.run_for(30 * SECOND);

    let guest = cluster.attach(&volume, 0);
    guest.verify(0..16);
    guest.write(0..16);
    cluster.finish_upgrade();
    guest.write(0..16);
}

#[test]
fn a_call_of_a_version_that_is_not_switched_on_is_not_taken_and_the_cell_goes_on() {
    let cluster = Cluster::before_upgrade(1, Shape::roomy(4));
    let volume = replicated(&cluster, 2, 16);
    let (arrivals, departures) = Default::default();
    let report = ReportUses { gate: Gate::early(), gateway: "g0".into(), serial: 1, arrivals, departures };
    assert!(cluster.ask_within(10 * SECOND, &report).is_none());
    cluster.attach(&volume, 0).write(0..16);
}
