//! Gateways open extents on credit while no controller answers. Every read is checked, and times are virtual.

use std::collections::BTreeSet;
use std::rc::Rc;

use weir_commands::recovery::AcceptLoss;
use weir_commands::volumes::ChangePolicy;
use weir_controller::FailureDomain;
use weir_core::Policy;
use weir_core::compat::Gate;
use weir_metastore::store::Image;
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Guest, Outcome, Shape, Volume};
use weir_wire::WarningCode;

use crate::{MILLISECOND, SECOND, cut_off, give_up, is_read_within, plain_client, replicated};

pub(super) const BLOCKS: u32 = 256;

pub(super) fn shape(nodes: usize) -> Shape {
    let sizes = Shape::of_mebibytes(&vec![128; nodes]);
    Shape { controllers: 3, rebuild_after: 3600 * SECOND, throttle: false, ..sizes }
}

pub(super) fn credit_bytes(cluster: &Cluster) -> u64 {
    cluster.status().credit_bytes.get().copied().unwrap_or(0)
}

/// Returns a guest that has written the volume through the first gateway.
pub(super) fn writer<'a>(cluster: &'a Cluster, volume: &Rc<Volume>) -> Guest<'a> {
    let guest = cluster.attach(volume, 0);
    guest.write(0..BLOCKS);
    cluster.world.run_for(10 * SECOND);
    guest
}

pub(super) fn kill_controllers(cluster: &Cluster) {
    cluster.shape.controllers_of(0).for_each(|it| cluster.process(it).lose_power());
}

fn bring_back_controllers(cluster: &Cluster) {
    cluster.stores[0].set_faults(|faults| faults.down = false);
    cluster.shape.controllers_of(0).for_each(|it| cluster.ensure_running(it));
}

/// Writes every block, which fills several extents. Returns whether no write has waited for 2 s.
pub(super) fn rewrites(cluster: &Cluster, guest: &Guest<'_>) -> bool {
    (0..BLOCKS).step_by(8).all(|first| {
        cluster.world.run_for(200 * MILLISECOND);
        cluster.world.try_block_on(2 * SECOND, guest.begin_write(first..first + 8)) == Some(Outcome::Done)
    })
}

/// Returns a volume that has been written on credit, and its guest. The controllers are still away.
fn written_on_credit(cluster: &Cluster) -> (Rc<Volume>, Guest<'_>) {
    let volume = replicated(cluster, 3, BLOCKS);
    let guest = writer(cluster, &volume);
    kill_controllers(cluster);
    assert!(rewrites(cluster, &guest));
    (volume, guest)
}

#[test]
fn writes_go_on_without_controllers_or_their_store_while_a_node_fails_and_as_they_return() {
    let faults: [fn(&Cluster); 3] = [
        kill_controllers,
        |cluster| cluster.shape.controllers_of(0).for_each(|it| cluster.process(it).pause()),
        |cluster| cluster.stores[0].set_faults(|faults| faults.down = true),
    ];
    for (seed, nodes) in (0..9).zip([4, 7, 12].into_iter().cycle()) {
        let cluster = Cluster::new(seed, Shape { checks_jobs: seed % 2 == 0, ..shape(nodes) });
        let volume = replicated(&cluster, 3, BLOCKS);
        let guest = writer(&cluster, &volume);
        faults[seed as usize / 3](&cluster);
        assert!(rewrites(&cluster, &guest), "seed {seed}");
        cluster.process(Node(seed as usize % nodes)).lose_power();
        cluster.world.run_for(60 * SECOND);
        assert!(rewrites(&cluster, &guest), "seed {seed}");
        bring_back_controllers(&cluster);
        assert!((0..3).all(|_| rewrites(&cluster, &guest)), "seed {seed}");
        assert!(cluster.status().counters.extents_opened_on_credit > 0);
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn the_next_owner_has_what_was_written_on_credit_however_the_writer_is_lost() {
    let fates: [fn(&Cluster); 5] = [
        |cluster| cluster.process(Gateway(0)).pause(),
        |cluster| cluster.process(Gateway(0)).lose_power(),
        |cluster| cluster.restart(Gateway(0)),
        |cluster| cut_off(cluster, Gateway(0)),
        |cluster| {
            cluster.black_out();
            cluster.heal();
        },
    ];
    for seed in 0..10 {
        let cluster = Cluster::new(seed, Shape { checks_jobs: seed % 2 == 0, ..shape(7) });
        let (volume, _guest) = written_on_credit(&cluster);
        fates[seed as usize / 2](&cluster);
        bring_back_controllers(&cluster);
        cluster.read_back(&volume, 1);
        cluster.check_headroom();
    }
}

#[test]
fn what_was_written_on_credit_outlasts_the_loss_of_the_store_and_of_the_gateway() {
    let cluster = Cluster::new(1, Shape { checks_jobs: true, ..shape(7) });
    let (volume, _guest) = written_on_credit(&cluster);
    cluster.stores[0].replace(Image::default());
    cluster.process(Gateway(0)).lose_power();
    bring_back_controllers(&cluster);
    cluster.read_back(&volume, 1);
}

#[test]
fn writes_go_on_while_an_erased_or_old_store_is_recovered() {
    for seed in 0..3 {
        let cluster = Cluster::new(seed, shape(7));
        let (volume, before_credit) = (replicated(&cluster, 3, BLOCKS), cluster.stores[0].image());
        let guest = writer(&cluster, &volume);
        let images = [Image::default(), before_credit, cluster.stores[0].image()];
        assert!(rewrites(&cluster, &guest));
        cluster.stores[0].replace(images[seed as usize].clone());
        assert!((0..5).all(|_| rewrites(&cluster, &guest)), "seed {seed}");
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_backup_from_during_an_outage_finds_what_was_written_on_credit() {
    let cluster = Cluster::new(1, shape(7));
    let (volume, _guest) = written_on_credit(&cluster);
    cluster.restore_store_from_itself();
    bring_back_controllers(&cluster);
    let id = cluster.report_on(&volume).info.id;
    let _unless_needless = cluster.ask(&AcceptLoss { gate: Gate::ALWAYS, request: 1, volume: id });
    cluster.read_back(&volume, 1);
}

/// The nodes are trying each controller in turn, so the leader can reach them before they have found it.
#[test]
fn a_backup_gives_up_no_holder_of_notes_that_is_a_moment_late_and_waits_for_none_that_is_gone() {
    for seed in 0..7 {
        let cluster = Cluster::new(seed, shape(7));
        let (volume, _guest) = written_on_credit(&cluster);
        cluster.restore_store_from_itself();
        // The gateway would hand in its notes.
        [Gateway(0), Node(seed as usize)].into_iter().for_each(|it| cluster.process(it).lose_power());
        cluster.world.run_for(seed as u32 * 150 * MILLISECOND);
        bring_back_controllers(&cluster);
        let id = cluster.report_on(&volume).info.id;
        cluster.ask(&AcceptLoss { gate: Gate::ALWAYS, request: 1, volume: id }).unwrap();
        // The log may wait for the node, but the grant does not.
        is_read_within(&cluster, &volume, 1, 20 * SECOND);
        assert!(cluster.report_on(&volume).owner.is_some(), "seed {seed}");
        cluster.heal();
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_volume_that_has_been_given_a_third_copy_has_three_on_credit() {
    let cluster = Cluster::new(1, shape(6));
    let volume = replicated(&cluster, 2, BLOCKS);
    let guest = writer(&cluster, &volume);
    let policy = Policy::new(3, None).unwrap();
    cluster.ask(&ChangePolicy { name: volume.name.clone(), policy, seen: Default::default() }).unwrap();
    cluster.world.run_for(5 * SECOND);
    kill_controllers(&cluster);
    assert!(rewrites(&cluster, &guest));
    (0..2).for_each(|node| cluster.destroy(node));
    guest.verify(0..BLOCKS);
}

#[test]
fn notes_outlast_a_blackout_in_which_two_holders_are_destroyed() {
    for (seed, nodes) in (0..).zip([4, 5, 7]) {
        let cluster = Cluster::new(seed, shape(nodes));
        let (volume, _guest) = written_on_credit(&cluster);
        cluster.black_out();
        (0..2).for_each(|node| cluster.destroy(node));
        cluster.heal_but_for(&[0, 1]);
        (0..2).for_each(|node| cluster.forget(node));
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_volume_gives_errors_and_not_older_bytes_if_every_holder_of_its_notes_is_destroyed() {
    let cluster = Cluster::new(1, shape(4));
    let volume = replicated(&cluster, 3, BLOCKS);
    let guest = writer(&cluster, &volume);
    kill_controllers(&cluster);
    cluster.process(Node(3)).lose_power();
    cluster.world.run_for(5 * SECOND);
    guest.write(0..BLOCKS);
    cluster.black_out();
    (0..3).for_each(|node| cluster.destroy(node));
    cluster.heal_but_for(&[0, 1, 2]);
    cluster.world.run_for(5 * SECOND);
    (0..3).for_each(|node| give_up(&cluster, node));
    cluster.wait_until("the warning", || cluster.status().warns(WarningCode::LossAwaitsAcceptance));
    assert!(cluster.wait("a read", plain_client(&cluster, 1, &volume.name).read(0, 4096)).is_err());
}

#[test]
fn an_owner_that_stays_cut_off_writes_nothing_more_once_it_has_a_successor() {
    for seed in 0..6 {
        let cluster = Cluster::new(seed, shape([4, 5, 7][seed as usize % 3]));
        let (volume, guest) = written_on_credit(&cluster);
        cut_off(&cluster, Gateway(0));
        bring_back_controllers(&cluster);
        assert!(!(0..5).all(|_| rewrites(&cluster, &guest)));
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_gateway_that_has_used_up_its_credit_waits_and_has_kept_the_headroom() {
    let sizes = Shape::of_mebibytes(&[96, 64, 32, 32, 32, 32]);
    let cluster = Cluster::new(1, Shape { capacities: sizes.capacities, ..shape(6) });
    let volume = replicated(&cluster, 3, 20_000);
    let guest = writer(&cluster, &volume);
    let credit_blocks = (credit_bytes(&cluster) >> 12) as u32;
    kill_controllers(&cluster);
    let write = |first| cluster.world.try_block_on(10 * SECOND, guest.begin_write(first..first + 8));
    let outcomes = (BLOCKS..volume.blocks).step_by(8).map(|first| (first, write(first)));
    let (written, outcome) = { outcomes }.find(|(_, outcome)| *outcome != Some(Outcome::Done)).unwrap();
    assert!(
        outcome.is_none() && written > credit_blocks / 10 * 9,
        "{written} of {credit_blocks}: {outcome:?}"
    );
    bring_back_controllers(&cluster);
    guest.write(0..8);
    cluster.check_headroom();
    cluster.read_back(&volume, 1);
}

#[test]
fn all_the_credit_that_status_states_can_be_written() {
    for max_extent_slots in [64, 1024] {
        let cluster = Cluster::new(1, Shape { max_extent_slots, ..shape(5) });
        let volume = replicated(&cluster, 3, 40_000);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..1);
        cluster.world.run_for(60 * SECOND);
        let stated = (credit_bytes(&cluster) >> 12) as u32;
        kill_controllers(&cluster);
        let write =
            |&first: &u32| cluster.world.try_block_on(10 * SECOND, guest.begin_write(first..first + 1));
        let written = (0..volume.blocks).find(|first| write(first) != Some(Outcome::Done)).unwrap();
        assert!((stated..stated / 10 * 11).contains(&written), "{written} of {stated}, {max_extent_slots}");
    }
}

#[test]
fn credit_hides_no_free_space_and_is_gone_before_a_write_is_refused() {
    let cluster = Cluster::new(1, Shape { capacities: Shape::roomy(5).capacities, ..shape(5) });
    let volume = replicated(&cluster, 3, 20_000);
    let guest = writer(&cluster, &volume);
    assert!(credit_bytes(&cluster) > 0);
    let free_blocks = (cluster.status().free_bytes["3"] >> 12) as u32;
    guest.write(BLOCKS..BLOCKS + free_blocks);
    assert_eq!(credit_bytes(&cluster), 0);
}

#[test]
fn a_credit_is_replaced_when_its_nodes_have_restarted() {
    let cluster = Cluster::new(1, shape(5));
    let volume = replicated(&cluster, 3, BLOCKS);
    let guest = writer(&cluster, &volume);
    for node in 0..5 {
        cluster.restart(Node(node));
        cluster.world.run_for(10 * SECOND);
    }
    kill_controllers(&cluster);
    assert!(rewrites(&cluster, &guest));
}

#[test]
fn volumes_with_two_and_three_copies_share_a_credit_and_each_gets_its_own_number() {
    let cluster = Cluster::new(1, shape(6));
    let create = |copies| {
        cluster.create_volume(&format!("v{copies}"), BLOCKS, Policy::new(copies, None).unwrap(), false)
    };
    let volumes = [2, 3].map(create);
    let guests = volumes.each_ref().map(|volume| writer(&cluster, volume));
    kill_controllers(&cluster);
    assert!(guests.iter().all(|guest| rewrites(&cluster, guest)));
    bring_back_controllers(&cluster);
    cluster.wait_until("the notes", || cluster.status().counters.extents_opened_on_credit > 0);
    for volume in &volumes {
        let id = cluster.report_on(volume).info.id;
        let mut extents = cluster.extents().into_iter().filter(|extent| extent.id.volume == id);
        assert!(extents.all(|extent| extent.nodes.len() == usize::from(volume.policy.copies())));
    }
}

#[test]
fn writes_go_on_although_their_changed_pages_outgrow_the_map_cache() {
    let cluster = Cluster::new(1, Shape { map_cache_bytes: 64 << 10, ..shape(7) });
    let volume = replicated(&cluster, 3, 600 * BLOCKS);
    let guest = writer(&cluster, &volume);
    kill_controllers(&cluster);
    let scattered = || (0..volume.blocks).step_by(BLOCKS as usize).map(|block| block..block + 1);
    for blocks in scattered() {
        assert_eq!(cluster.world.try_block_on(2 * SECOND, guest.begin_write(blocks)), Some(Outcome::Done));
        cluster.world.run_for(20 * MILLISECOND);
    }
    cluster.process(Gateway(0)).lose_power();
    bring_back_controllers(&cluster);
    let reader = cluster.attach(&volume, 1);
    scattered().for_each(|blocks| reader.verify(blocks));
}

/// One gateway's credit takes all that the small nodes can give.
#[test]
fn the_credit_of_each_gateway_outlasts_any_node_in_a_cell_of_unequal_nodes() {
    for lost in 0..4 {
        let cluster = Cluster::new(1, Shape::of_mebibytes(&[384, 384, 384, 384, 32, 32, 32, 32]));
        let create = |gateway| cluster.create_volume(&format!("v{gateway}"), 512, crate::copies(3), false);
        let guests = [0, 1].map(|gateway| cluster.attach(&create(gateway), gateway));
        guests.iter().for_each(|guest| guest.write(0..1));
        cluster.world.run_for(45 * SECOND);
        guests.iter().for_each(|guest| guest.write(0..1));

        kill_controllers(&cluster);
        cluster.process(Node(lost)).lose_power();
        for guest in &guests {
            let outcome = cluster.world.try_block_on(30 * SECOND, guest.begin_write(0..512));
            assert_eq!(outcome, Some(Outcome::Done), "without n{lost}");
        }
    }
}

#[test]
fn extents_on_credit_obey_a_failure_domain_that_was_raised_after_it_was_given() {
    for seed in 0..6 {
        let failure_domain = Some(FailureDomain::Node);
        let cluster = Cluster::new(seed, Shape { nodes_per_machine: 3, failure_domain, ..shape(21) });
        let guest = writer(&cluster, &replicated(&cluster, 3, BLOCKS));
        cluster.raise_failure_domain(FailureDomain::Rack);
        cluster.world.run_for(60 * SECOND);
        kill_controllers(&cluster);
        (0..4).for_each(|_| assert!(rewrites(&cluster, &guest)));
        // No piece can be moved before the extents are listed.
        (0..21).for_each(|one| (0..one).for_each(|other| cluster.partition(Node(one), Node(other))));
        bring_back_controllers(&cluster);
        cluster.world.run_for(SECOND);
        for extent in cluster.extents() {
            let rack_of = |name: &String| cluster.shape.domain_of(name[1..].parse().unwrap());
            let racks = BTreeSet::from_iter(extent.nodes.iter().map(rack_of));
            assert_eq!(racks.len(), extent.nodes.len(), "seed {seed}: {extent:?}");
        }
    }
}

/// Seed 410001644 of `--outages` found this. With one node of four dead, no extent can go round another.
#[test]
fn a_late_append_does_not_use_up_the_credit_in_search_of_a_way_round_its_node() {
    for seed in 0..3 {
        let cluster = Cluster::new(seed, shape(4));
        let volume = replicated(&cluster, 3, BLOCKS);
        let guest = writer(&cluster, &volume);
        kill_controllers(&cluster);
        cluster.process(Node(3)).lose_power();
        cluster.world.run_for(10 * SECOND);
        guest.write(0..1);
        cluster.process(Node(0)).pause();
        let write = guest.begin_write(0..1);
        cluster.world.run_for(200 * MILLISECOND);
        cluster.process(Node(0)).resume();
        assert_eq!(cluster.wait("a write", write), Outcome::Done);
        bring_back_controllers(&cluster);
        cluster.world.run_for(20 * SECOND);
        let opened = cluster.status().counters.extents_opened_on_credit;
        assert!((1..=5).contains(&opened), "seed {seed}: two writes have opened {opened} extents");
        guest.verify(0..BLOCKS);
    }
}
