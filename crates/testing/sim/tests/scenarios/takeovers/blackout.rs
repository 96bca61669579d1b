//! All power fails while a volume is being written, and a node that has a copy of its last writes does not come back.

use std::rc::Rc;
use std::time::Duration;

use weir_sim::Machine::Node;
use weir_sim::{Cluster, Guest, Machine, Outcome, Shape, Volume};
use weir_wire::types::disk::DiskAction;

use crate::{MILLISECOND, SECOND, longest_wait, replicated};

/// A takeover waits this long for a third copy, and 12 s cover all the rest of it.
const LOST_AFTER: Duration = Duration::from_secs(20);

/// Returns the volume, and the nodes of the extent that was being written.
fn black_out_under_load(cluster: &Cluster, copies: u8) -> (Rc<Volume>, Vec<usize>) {
    let volume = replicated(cluster, copies, 64);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..16);
    // The first extent has room for all of this.
    longest_wait(cluster, &guest, 0..64, SECOND / 5);
    let homes = cluster.first_extent_nodes();
    guest.leave_write(0..8);
    cluster.black_out();
    (volume, homes)
}

fn power_on_all_but(cluster: &Cluster, node: usize) {
    let others = cluster.shape.machines().into_iter().filter(|&machine| machine != Node(node));
    others.for_each(|machine: Machine| cluster.ensure_running(machine));
    cluster.world.run_for(10 * MILLISECOND);
}

fn is_read_within(cluster: &Cluster, volume: &Rc<Volume>, limit: Duration) -> bool {
    let deadline = cluster.world.elapsed() + limit;
    cluster.try_attach(volume, 0, limit).is_some_and(|guest| {
        let left = deadline.saturating_sub(cluster.world.elapsed());
        cluster.world.try_block_on(left, guest.begin_read(0..1)) == Some(Outcome::Done)
    })
}

fn shape_with_slow_loss(controllers: usize) -> Shape {
    Shape { controllers, rebuild_after: 600 * SECOND, ..Shape::roomy(5) }
}

fn assert_status_says_that_it_waits_for(cluster: &Cluster, node: usize) {
    let (warnings, name) = (cluster.status().warnings, Node(node).to_string());
    let says_so =
        |message: &str| message.contains("cannot tell where its log ends") && message.contains(&name);
    assert!(warnings.iter().any(|warning| says_so(&warning.message)), "{warnings:?}");
}

/// Two disks that have gone back cannot be told from a write that was never made, so the third node is waited for.
#[test]
fn a_volume_waits_for_an_absent_node_with_its_last_writes_and_says_so_and_goes_on_when_it_is_back() {
    weir_sim::give_word_in_advance();
    for copies in [2, 3] {
        let cluster = Cluster::new(0, shape_with_slow_loss(1));
        let (volume, homes) = black_out_under_load(&cluster, copies);
        power_on_all_but(&cluster, homes[0]);
        assert!(!is_read_within(&cluster, &volume, 60 * SECOND), "it has gone on without that node");
        assert_status_says_that_it_waits_for(&cluster, homes[0]);

        cluster.ensure_running(Node(homes[0]));
        assert!(is_read_within(&cluster, &volume, 15 * SECOND), "it still waits");
        cluster.read_back(&volume, 0);
    }
}

#[test]
fn a_volume_with_two_copies_serves_on_one_command_after_a_blackout_that_empties_one_flash_device() {
    let cluster = Cluster::new(0, Shape { rebuild_after: LOST_AFTER, ..shape_with_slow_loss(1) });
    let (volume, homes) = black_out_under_load(&cluster, 2);
    cluster.drives_of(homes[0], "flash").iter().for_each(|drive| drive.wipe());
    power_on_all_but(&cluster, homes[0]);
    cluster.ensure_running(Node(homes[0]));
    cluster.adopt_blank_disks();
    assert!(is_read_within(&cluster, &volume, 6 * LOST_AFTER), "it waits for another command");
}

/// Until then the node may only be slow to boot, and may have writes that both other disks have lost unnoticed.
#[test]
fn a_volume_with_three_copies_serves_within_fifteen_seconds_once_the_absent_node_is_forgotten() {
    for seed in 0..24 {
        let cluster = Cluster::new(seed, shape_with_slow_loss([1, 3][seed as usize % 2]));
        let (volume, homes) = black_out_under_load(&cluster, 3);
        let powered_on = cluster.world.elapsed();
        let away = homes[seed as usize % 3];
        power_on_all_but(&cluster, away);
        cluster.forget(away);
        let guest = cluster.attach(&volume, seed as usize / 2 % 2);
        guest.verify(0..64);
        guest.write(8..16);
        let waited = cluster.world.elapsed() - powered_on;
        assert!(waited < 15 * SECOND, "seed {seed}: {waited:?}");

        cluster.destroy(away);
        cluster.heal();
        cluster.settle_and_scrub();
        cluster.read_back(&volume, 0);
    }
}

#[test]
fn a_volume_with_three_copies_serves_once_the_absent_node_is_lost_and_loses_nothing_when_it_returns() {
    weir_sim::give_word_in_advance();
    for seed in 0..24 {
        let shape = Shape { rebuild_after: LOST_AFTER, ..shape_with_slow_loss([1, 3][seed as usize % 2]) };
        let cluster = Cluster::new(seed, shape);
        let (volume, homes) = black_out_under_load(&cluster, 3);
        let powered_on = cluster.world.elapsed();
        power_on_all_but(&cluster, homes[seed as usize % 3]);
        let guest = cluster.attach(&volume, seed as usize / 2 % 2);
        guest.verify(0..64);
        guest.write(8..16);
        let waited = cluster.world.elapsed() - powered_on;
        assert!((LOST_AFTER..LOST_AFTER + 12 * SECOND).contains(&waited), "seed {seed}: {waited:?}");

        cluster.heal();
        cluster.settle_and_scrub();
        cluster.read_back(&volume, 0);
    }
}

/// The controller still hears from the node, which is therefore never lost.
#[test]
fn a_volume_with_three_copies_serves_when_every_node_returns_but_no_gateway_can_reach_one() {
    weir_sim::give_word_in_advance();
    let cluster = Cluster::new(1, Shape { rebuild_after: LOST_AFTER, ..shape_with_slow_loss(1) });
    let (volume, homes) = black_out_under_load(&cluster, 3);
    let (cut_off, machines) = (Node(homes[0]), cluster.shape.machines());
    for other in machines.iter().filter(|&&it| it != cut_off && !matches!(it, Machine::Controller(_))) {
        cluster.world.partition(&cut_off.to_string(), &other.to_string());
    }
    let powered_on = cluster.world.elapsed();
    power_on_all_but(&cluster, homes[0]);
    cluster.ensure_running(cut_off);
    cluster.attach(&volume, 0).verify(0..64);
    let waited = cluster.world.elapsed() - powered_on;
    assert!((LOST_AFTER..LOST_AFTER + 12 * SECOND).contains(&waited), "{waited:?}");
}

/// Each owner is asked for the volume long before it could have waited out the absence by itself.
#[test]
fn a_client_that_keeps_changing_gateways_is_served_after_a_blackout_without_a_node_or_its_journal() {
    weir_sim::give_word_in_advance();
    for seed in 0..8 {
        let shape = Shape { rebuild_after: LOST_AFTER, gateways: 3, ..shape_with_slow_loss(1) };
        let cluster = Cluster::new(seed, shape);
        let (volume, homes) = black_out_under_load(&cluster, 3);
        power_on_all_but(&cluster, homes[0]);
        if seed % 2 == 0 {
            cluster.drives_of(homes[0], "flash")[0].unplug();
            cluster.ensure_running(Node(homes[0]));
        }
        let is_served = |gateway| {
            let guest = cluster.try_attach(&volume, gateway, 2 * SECOND);
            let write = |guest: Guest| cluster.world.try_block_on(2 * SECOND, guest.begin_write(0..1));
            guest.and_then(write) == Some(Outcome::Done)
        };
        assert!((0..3).cycle().take(30).any(is_served), "seed {seed}");
    }
}

/// No gateway runs for as long as the wait takes, and no controller leads for as long.
#[test]
fn the_wait_for_a_third_copy_ends_on_time_though_gateways_change_and_restart() {
    weir_sim::give_word_in_advance();
    const WAIT: Duration = Duration::from_secs(90);
    for seed in 0..6 {
        let cluster =
            Cluster::new(seed, Shape { rebuild_after: WAIT, gateways: 3, ..shape_with_slow_loss(1) });
        let (volume, homes) = black_out_under_load(&cluster, 3);
        let powered_on = cluster.world.elapsed();
        power_on_all_but(&cluster, homes[0]);
        if seed % 2 == 0 {
            cluster.drives_of(homes[0], "flash")[0].unplug();
            cluster.ensure_running(Node(homes[0]));
        }
        let is_served = |turn: usize| {
            if turn % 20 == 19 {
                (0..3).for_each(|gateway| cluster.restart(Machine::Gateway(gateway)));
                cluster.restart(Machine::Controller(0));
            }
            let guest = cluster.try_attach(&volume, turn % 3, 2 * SECOND);
            let write = |guest: Guest| cluster.world.try_block_on(2 * SECOND, guest.begin_write(0..1));
            guest.and_then(write) == Some(Outcome::Done)
        };
        let is_served = (0..150).any(is_served);
        let waited = cluster.world.elapsed() - powered_on;
        assert!(is_served && (WAIT..WAIT + 30 * SECOND).contains(&waited), "seed {seed}: {waited:?}");
    }
}

/// The power fails in the middle of appends, and again before any takeover, so that torn frames lie before newer ones.
#[test]
fn torn_appends_and_unwritten_extents_need_no_operator_while_one_copy_is_unharmed() {
    for seed in 0..60 {
        let cluster = Cluster::new(seed, shape_with_slow_loss(1));
        let volume = replicated(&cluster, 2, 64);
        let guest = cluster.attach(&volume, 0);
        longest_wait(&cluster, &guest, 0..64, SECOND / 5);
        let newest = cluster.extents().pop().unwrap();
        guest.leave_write(0..32);
        cluster.world.run_for(seed as u32 * MILLISECOND / 30);
        cluster.black_out();
        cluster.destroy(newest.nodes[0][1..].parse().unwrap());
        for _ in 0..seed % 12 {
            (0..5).for_each(|node| cluster.ensure_running(Node(node)));
            cluster.world.run_for(SECOND / 2);
            cluster.black_out();
        }
        cluster.heal();
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_volume_with_three_copies_serves_when_every_node_returns_but_one_disk_stays_away_for_as_long() {
    weir_sim::give_word_in_advance();
    for (seed, path) in (0..12).zip(["slow/spindle-0", "slow/spindle-1", "flash/journal"].into_iter().cycle())
    {
        let cluster =
            Cluster::new(seed, Shape { spindles: 2, rebuild_after: LOST_AFTER, ..shape_with_slow_loss(1) });
        let (volume, homes) = black_out_under_load(&cluster, 3);
        let drive = cluster.disks[homes[seed as usize / 3 % 3]].get(path).unwrap();
        drive.unplug();
        let powered_on = cluster.world.elapsed();
        cluster.shape.machines().into_iter().for_each(|machine| cluster.ensure_running(machine));
        cluster.world.run_for(10 * MILLISECOND);
        let guest = cluster.attach(&volume, 0);
        guest.verify(0..64);
        guest.write(8..16);
        let waited = cluster.world.elapsed() - powered_on;
        // The copy need not be on the spindle that is away, but it cannot be vouched for without the journal.
        let least = if path.starts_with("flash") { LOST_AFTER } else { Duration::ZERO };
        assert!((least..LOST_AFTER + 12 * SECOND).contains(&waited), "seed {seed}: {waited:?}");

        drive.revive();
        cluster.black_out();
        cluster.heal();
        cluster.settle_and_scrub();
        cluster.read_back(&volume, 0);
    }
}

/// One of the volume's nodes has two spindles, and starts without the disk at `path`.
fn is_served_within_fifteen_seconds_without(seed: u64, path: &str) -> bool {
    let cluster = Cluster::new(seed, Shape { spindles: 2, ..shape_with_slow_loss(1) });
    let (volume, homes) = black_out_under_load(&cluster, 3);
    cluster.disks[homes[seed as usize % 3]].get(path).unwrap().unplug();
    cluster.shape.machines().into_iter().for_each(|machine| cluster.ensure_running(machine));
    cluster.world.run_for(10 * MILLISECOND);
    is_read_within(&cluster, &volume, 15 * SECOND)
}

/// The copy is on one of the two spindles, so the other is not waited for.
#[test]
fn a_volume_with_three_copies_serves_within_fifteen_seconds_without_a_spindle_that_has_none_of_its_last_writes()
 {
    for seed in 0..12 {
        let is_served = |path| is_served_within_fifteen_seconds_without(seed, path);
        assert!(is_served("slow/spindle-0") || is_served("slow/spindle-1"), "seed {seed}");
    }
}

#[test]
fn a_volume_waits_for_an_absent_disk_with_its_last_writes_and_says_so_and_goes_on_when_that_is_given_up() {
    weir_sim::give_word_in_advance();
    let cluster = Cluster::new(0, Shape { spindles: 2, ..shape_with_slow_loss(1) });
    let (volume, homes) = black_out_under_load(&cluster, 3);
    cluster.disks[homes[0]].get("flash/journal").unwrap().unplug();
    cluster.shape.machines().into_iter().for_each(|machine| cluster.ensure_running(machine));
    cluster.world.run_for(10 * MILLISECOND);
    assert!(!is_read_within(&cluster, &volume, 60 * SECOND), "it has gone on without that disk");
    assert_status_says_that_it_waits_for(&cluster, homes[0]);

    cluster.command_disk(homes[0], "flash/journal", DiskAction::Remove).unwrap();
    assert!(is_read_within(&cluster, &volume, 15 * SECOND), "it still waits");
    cluster.read_back(&volume, 0);
}

#[test]
fn two_copies_that_are_rolled_back_unnoticed_lose_nothing_if_the_third_returns_with_them() {
    for seed in 0..24 {
        let cluster = Cluster::new(seed, shape_with_slow_loss([1, 3][seed as usize % 2]));
        let volume = replicated(&cluster, 3, 64);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..16);
        let mut homes = cluster.first_extent_nodes();
        homes.remove(seed as usize % 3);
        let images: Vec<_> = homes.iter().map(|&node| cluster.image_of(node)).collect();
        // The first extent has room for these too.
        guest.write(8..24);
        guest.leave_write(20..28);
        cluster.black_out();
        homes.iter().zip(&images).for_each(|(&node, image)| cluster.roll_back(node, image));
        cluster.heal();
        cluster.attach(&volume, seed as usize / 2 % 2).verify(0..64);

        cluster.settle_and_scrub();
        cluster.read_back(&volume, 0);
    }
}

#[test]
fn a_volume_waits_and_says_for_which_node_unless_two_copies_are_intact() {
    weir_sim::give_word_in_advance();
    for (copies, rebuild_after) in [(2, 600 * SECOND), (3, 600 * SECOND), (2, LOST_AFTER), (3, LOST_AFTER)] {
        // With fewer nodes, the whole cell would wait for the two that it lacks.
        let cluster = Cluster::new(1, Shape { rebuild_after, ..Shape::roomy(3 + usize::from(copies)) });
        let (volume, homes) = black_out_under_load(&cluster, copies);
        homes.iter().skip(2).for_each(|&node| cluster.destroy(node));
        power_on_all_but(&cluster, homes[0]);
        cluster.world.run_for(5 * SECOND);
        // Having restarted with its new disk, it still knows that it is not the copy that was written.
        homes.iter().skip(2).for_each(|&node| cluster.restart(Node(node)));
        let guest = cluster.attach(&volume, 0);
        let mut read = Box::pin(guest.begin_read(0..16));
        assert_eq!(cluster.world.try_block_on(60 * SECOND, &mut read), None);
        let awaited = format!("without n{}", homes[0]);
        assert!(cluster.status().warnings.iter().any(|warning| warning.message.contains(&awaited)));
        cluster.heal();
        assert_eq!(cluster.wait("the read", read), Outcome::Done);
    }
}

/// No node is up while the store is in doubt, and the one that is left must still count as having its copies.
#[test]
fn nodes_that_a_blackout_has_destroyed_are_forgotten_without_insistence_while_a_third_copy_answers() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let (volume, mut homes) = black_out_under_load(&cluster, 3);
    cluster.ensure_running(Machine::Controller(0));
    let extents = cluster.extents();
    homes.sort_by_key(|&node| extents.iter().all(|it| it.nodes.contains(&Node(node).to_string())));
    let spare = (0..4).find(|node| !homes.contains(node)).unwrap();
    let gone = [homes[0], homes[1], spare].map(Node);
    let others = cluster.shape.machines().into_iter().filter(|machine| !gone.contains(machine));
    others.for_each(|machine| cluster.ensure_running(machine));
    homes[..2].iter().for_each(|&node| cluster.forget(node));
    homes[..2].iter().for_each(|&node| cluster.destroy(node));
    cluster.heal();
    cluster.read_back(&volume, 0);
}

again_at_a_word! {
    a_client_that_keeps_changing_gateways_is_served_after_a_blackout_without_a_node_or_its_journal,
    a_volume_with_three_copies_serves_once_the_absent_node_is_lost_and_loses_nothing_when_it_returns after super::LOST_AFTER,
    a_volume_with_three_copies_serves_when_every_node_returns_but_no_gateway_can_reach_one after super::LOST_AFTER,
    a_volume_with_three_copies_serves_when_every_node_returns_but_one_disk_stays_away_for_as_long after super::LOST_AFTER,
    the_wait_for_a_third_copy_ends_on_time_though_gateways_change_and_restart after 90 * crate::SECOND,
}
