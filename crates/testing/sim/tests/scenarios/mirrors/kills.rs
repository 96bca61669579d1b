//! Each party dies at each moment of a round, a switchover, a failover and a failback.

use std::pin::pin;
use std::time::Duration;

use weir_sim::Machine::{self, Controller, Gateway, Mover};
use weir_sim::mirrors::{EAST, Pair, WEST};

use super::{MIB, check_is_exact, mirrored, shape, shipped_bytes, write};
use crate::{MILLISECOND, SECOND};

const STEP: Duration = Duration::from_millis(47);

/// Returns the outcome, and whether the blow has come before it.
fn strike<T>(
    pair: &Pair,
    site: usize,
    machine: Machine,
    after: Duration,
    work: impl Future<Output = T>,
) -> (T, bool) {
    let (cluster, mut work) = (&pair.sites[site].cluster, pin!(work));
    if let Some(outcome) = cluster.world.try_block_on(after, &mut work) {
        return (outcome, false);
    }
    cluster.restart(machine);
    (pair.wait("the work", work), true)
}

/// The VM is back in the east after each step, so the victim has had both parts.
fn survive(machine: Machine) {
    let pair = mirrored();
    for step in 0.. {
        let mut was_struck = false;
        for _ in 0..2 {
            pair.wait("writes", pair.scribble(3));
            was_struck |= strike(&pair, WEST, machine, step * STEP, pair.switch_over()).1;
        }
        if !was_struck {
            assert!(step >= 8, "there were only {step} steps");
            return check_is_exact(&pair);
        }
        assert!(step < 100, "a switchover takes ever longer");
    }
}

fn survive_failback(machine: Machine) {
    let pair = mirrored();
    for step in 0..20 {
        for _ in 0..2 {
            pair.wait("writes", pair.scribble(3));
            let (unsent, _) = strike(&pair, WEST, machine, step * MILLISECOND, pair.fail_over());
            pair.wait("writes", pair.scribble(3));
            strike(&pair, WEST, machine, step * STEP, pair.fail_back(&unsent));
            pair.wait("a drill", pair.drill());
        }
    }
    check_is_exact(&pair);
}

#[test]
fn a_switchover_loses_nothing_whenever_a_mover_dies() {
    survive(Mover(0));
}

#[test]
fn a_switchover_loses_nothing_whenever_a_gateway_dies() {
    [Gateway(0), Gateway(1)].into_iter().for_each(survive);
}

#[test]
fn a_switchover_loses_nothing_whenever_a_controller_dies() {
    survive(Controller(0));
}

#[test]
fn a_failback_keeps_what_was_unsent_whenever_a_mover_dies() {
    survive_failback(Mover(0));
}

#[test]
fn a_failback_keeps_what_was_unsent_whenever_a_gateway_dies() {
    survive_failback(Gateway(0));
}

#[test]
fn a_failback_keeps_what_was_unsent_whenever_a_controller_dies() {
    survive_failback(Controller(0));
}

#[test]
fn a_promotion_at_any_moment_of_a_round_gives_one_state_and_a_paused_mover_adds_nothing() {
    let pair = mirrored();
    for step in 0..100 {
        pair.wait("a round", pair.catch_up());
        pair.disks.iter().for_each(|disk| (0..8).for_each(|nth| write(&pair, disk, nth * MIB, 4096)));
        let (cluster, report) =
            (&pair.sites[pair.standby()].cluster, || pair.wait("a report", pair.report(pair.standby())));
        while report().total_bytes == 0 {}
        cluster.world.run_for(step * STEP);
        cluster.process(Mover(0)).pause();
        let unsent = pair.wait("a failover", pair.fail_over());
        cluster.ensure_running(Mover(0));
        cluster.world.run_for(SECOND);
        assert!(pair.wait("a read", pair.read_volumes(pair.primary.get())) == pair.present_state());
        if unsent == pair.present_state() {
            return assert!(step >= 4, "there were only {step} steps");
        }
        pair.wait("a failback", pair.fail_back(&unsent));
    }
    panic!("no round has ended before its promotion");
}

#[test]
fn a_first_copy_goes_on_from_where_its_mover_was_killed() {
    let sites = Pair::sites(0, [shape(), shape()]);
    let disk = sites[EAST].create("long", 64 * 16 * MIB);
    for offset in (0..64).map(|section| section * 16 * MIB) {
        let data = vec![7; 64 << 10].into();
        sites[EAST]
            .cluster
            .wait("a write", disk.write(sites[EAST].client.host(), offset..offset + (64 << 10), data, false));
    }
    sites[WEST].cluster.world.narrow("m0", 1_000_000);
    let pair = Pair::new(sites, vec![disk]);
    pair.sites[WEST].cluster.wait_until("most of the copy", || shipped_bytes(&pair) > 3 * MIB);
    assert!(pair.wait("a report", pair.report(WEST)).lag_seconds.is_none());
    pair.sites[WEST].cluster.restart(Mover(0));
    check_is_exact(&pair);
    assert!(shipped_bytes(&pair) < 6 * MIB, "{} bytes were shipped", shipped_bytes(&pair));
}
