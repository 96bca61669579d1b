//! An owner is slow to seal what it has opened under an earlier policy. Times are virtual.

use weir_commands::volumes::ChangePolicy;
use weir_core::Epoch;
use weir_core::compat::Gate;
use weir_sim::{Cluster, Outcome, Volume};
use weir_wire::control::AskForHandOver;

use super::credit::{BLOCKS, shape, writer};
use crate::{MILLISECOND, SECOND, copies, replicated};

fn third_copy(volume: &Volume) -> ChangePolicy {
    ChangePolicy { name: volume.name.clone(), policy: copies(3), seen: Default::default() }
}

/// The guest turns busy at one moment after another, so that some write is under way whenever the volume may be taken away.
fn assert_guest_stays_connected(change_policy: impl Fn(&Cluster, ChangePolicy)) {
    for rest in (0..6000).step_by(500) {
        let cluster = Cluster::new(1, shape(7));
        let volume = replicated(&cluster, 2, BLOCKS);
        let guest = writer(&cluster, &volume);
        guest.write(0..1);
        change_policy(&cluster, third_copy(&volume));
        cluster.world.run_for(rest * MILLISECOND);
        let end = cluster.world.elapsed() + 15 * SECOND;
        for _ in (0..16).take_while(|_| cluster.world.elapsed() < end) {
            guest.write(0..BLOCKS);
        }
        cluster.heal();
        cluster.ask(&third_copy(&volume)).unwrap();
        guest.verify(0..BLOCKS);
    }
}

#[test]
fn a_new_policy_on_a_slow_store_disconnects_nobody() {
    for delay in [700, 1500] {
        assert_guest_stays_connected(|cluster, call| {
            cluster.stores[0].set_faults(|faults| faults.delay = delay * MILLISECOND);
            cluster.tell(call);
        });
    }
}

#[test]
fn a_hand_over_for_a_new_policy_lets_the_writes_under_way_end() {
    for seed in 0..4 {
        let cluster = Cluster::new(seed, shape(7));
        let volume = replicated(&cluster, 2, BLOCKS);
        let (guest, id) = (writer(&cluster, &volume), cluster.report_on(&volume).info.id);
        guest.write(0..1);
        cluster.ask(&third_copy(&volume)).unwrap();
        (0..7).for_each(|node| cluster.world.slow_down("g0", &format!("n{node}"), 300 * MILLISECOND));
        let write = guest.begin_write(0..16);
        cluster.world.run_for(10 * MILLISECOND);
        // The leader does this by itself while a long round of cleaning keeps an outdated extent open.
        cluster.ask(&AskForHandOver { gate: Gate::ALWAYS, volume: id, epoch: Epoch(1) });
        cluster.world.run_for(SECOND);
        cluster.heal();
        assert_eq!(cluster.wait("the write", write), Outcome::Done, "seed {seed}");
        guest.write(0..BLOCKS);
    }
}
