//! A cell goes from the last release's version to this one's.

use weir_core::compat::VERSION;
use weir_sim::{Cluster, Shape};

use super::restores::{back_up, restore};
use crate::{SECOND, replicated};

#[test]
fn what_was_written_before_an_upgrade_is_finished_is_read_after_that_and_a_blackout() {
    for cells in [1, 2] {
        let cluster = Cluster::before_upgrade(1, Shape { cells, ..Shape::roomy(8) });
        let volume = replicated(&cluster, 2, 16);
        cluster.attach(&volume, 0).write(0..16);
        assert_eq!(cluster.status().upgrade.cluster_version.get(), VERSION - 1);

        cluster.finish_upgrade();
        cluster.black_out();
        cluster.heal();
        cluster.attach(&volume, 0).verify(0..16);
        assert_eq!(cluster.status().upgrade.cluster_version.get(), VERSION);
    }
}

#[test]
fn a_backup_from_before_an_upgrade_was_finished_does_not_hide_that_there_is_no_going_back() {
    let cluster = Cluster::before_upgrade(1, Shape::roomy(4));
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
