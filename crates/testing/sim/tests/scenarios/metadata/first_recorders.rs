//! A cell confirms nothing until it has recorders, and a store from before those is believed only if every node agrees.

use weir_commands::admin::DismissObjection;
use weir_commands::recovery::Recovery;
use weir_core::compat::Gate;
use weir_sim::Cluster;
use weir_sim::Machine::{Controller, Node};
use weir_wire::WarningCode;

use super::recovery::{erase_in_a_blackout, label_on, patient, recover};
use super::restores::{NEW, OLD, accept_loss, back_up, put_back, read, restart_gateway, write};
use crate::{MILLISECOND, SECOND, copies, give_up};

const NODES: usize = 5;

/// Its controller runs on an empty store, and its blank nodes have only just been started.
fn just_begun(seed: u64) -> Cluster {
    let cluster = Cluster::unstarted(seed, patient(NODES));
    cluster.heal();
    cluster
}

#[test]
fn a_new_cell_outlives_a_blackout_at_any_moment_before_it_has_recorders() {
    let mut without_copies = 0;
    for seed in 0..60 {
        let cluster = just_begun(seed);
        cluster.world.run_for(seed as u32 * 15 * MILLISECOND);
        without_copies += usize::from((0..NODES).all(|node| label_on(&cluster, node).is_none()));
        cluster.black_out();
        cluster.heal();
        cluster.settle();
        cluster.begin_cell(0);
        cluster.create_volume("disk", 256, copies(3), false);
        write(&cluster, 0..1, OLD);
        assert_eq!(read(&cluster, 0), Some(OLD), "seed {seed}");
    }
    assert!(
        (1..60).contains(&without_copies),
        "{without_copies} of the blackouts came before the first copy"
    );
}

#[test]
fn a_store_that_goes_back_to_any_moment_of_its_beginning_is_recovered() {
    for seed in 0..60 {
        let cluster = just_begun(seed);
        cluster.world.run_for(seed as u32 * 15 * MILLISECOND);
        let old = cluster.stores[0].image();
        cluster.settle();
        cluster.begin_cell(0);
        cluster.create_volume("disk", 256, copies(3), false);
        write(&cluster, 0..1, NEW);
        cluster.black_out();
        cluster.stores[0].replace(old);
        cluster.ensure_running(Controller(0));
        for node in (0..NODES).map(|nth| (nth + seed as usize) % NODES) {
            cluster.world.run_for(2 * SECOND);
            cluster.ensure_running(Node(node));
        }
        cluster.heal();
        cluster.wait_until("the recovery", || recover(&cluster, &[]) == Recovery::Whole);
        assert_eq!(read(&cluster, 0), Some(NEW), "seed {seed}");
    }
}

#[test]
fn a_cell_serves_although_its_store_is_erased_when_the_nodes_have_only_their_first_copies() {
    // It counts the seeds by the dismissals that they have needed.
    let mut seeds = [0; 3];
    for seed in 0..40 {
        let mut dismissed = 0;
        let cluster = just_begun(seed);
        while label_on(&cluster, 0).is_none() {
            cluster.world.run_for(MILLISECOND / 10);
        }
        erase_in_a_blackout(&cluster, &[]);
        cluster.world.run_for(15 * SECOND);
        // A node may already know the erased store, or a later state of it than the copies have. Status then gives the way out.
        for (code, before, after) in [
            (WarningCode::StoreRolledBack, " If ", ' '),
            (WarningCode::WrongStore, "`weir metadata dismiss ", '`'),
        ] {
            if let Some(warning) = cluster.status().warning(code) {
                let (_, advice) = warning.message.split_once(before).expect(&warning.message);
                let name = advice.split(after).next().unwrap().into();
                assert_eq!(cluster.ask(&DismissObjection { gate: Gate::ALWAYS, name }), Ok(true));
                dismissed += 1;
                cluster.world.run_for(15 * SECOND);
            }
        }
        seeds[dismissed] += 1;
        // A node that has been dismissed joins again with erased disks.
        if cluster.status().warning(WarningCode::CallerTurnedAway).is_some() {
            assert!(dismissed > 0, "seed {seed} turns away a node that nobody has dismissed");
            let members = cluster.status().nodes;
            for node in (0..NODES).filter(|node| members.iter().all(|it| it.name != format!("n{node}"))) {
                cluster.destroy(node);
            }
            cluster.heal();
            cluster.world.run_for(15 * SECOND);
        }
        cluster.begin_cell(0);
        cluster.create_volume("disk", 256, copies(3), false);
        write(&cluster, 0..1, OLD);
        assert_eq!(read(&cluster, 0), Some(OLD), "seed {seed}");
    }
    assert!(seeds[0] >= 26 && seeds[2] <= 4, "so many seeds need no dismissal, one and two: {seeds:?}");
}

/// Release 0.3 served volumes for a moment before it had chosen the first recorders.
#[test]
fn a_backup_that_names_no_recorders_waits_for_every_node_and_says_how_to_give_one_up() {
    let cluster = Cluster::before_upgrade(1, patient(NODES));
    cluster.create_volume("disk", 256, copies(3), false);
    write(&cluster, 0..1, OLD);
    restart_gateway(&cluster);
    cluster.world.run_for(5 * SECOND);
    let gone = (0..NODES).find(|node| !cluster.first_extent_nodes().contains(node)).unwrap();
    let backup = back_up(&cluster);
    cluster.black_out();
    put_back(&cluster, backup, |records| {
        records.remove(&b"roster"[..]).unwrap();
        weir_controller::supersede_copies(records, &[]).unwrap();
    });
    cluster.heal_but_for(&[gone]);
    cluster.world.run_for(30 * SECOND);
    assert!(cluster.status().warns(WarningCode::StoreUnvalidated));
    assert!(
        matches!(recover(&cluster, &[gone]), Recovery::Impossible(why) if why.contains("weir node forget"))
    );
    give_up(&cluster, gone);
    cluster.wait_until("the recovery", || recover(&cluster, &[]) == Recovery::Whole);
    accept_loss(&cluster);
    assert_eq!(read(&cluster, 0), Some(OLD));
}
