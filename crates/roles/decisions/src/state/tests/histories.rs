//! Random histories of everything at once. The accounts assert as they go, and must all agree in the end.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use weir_commands::admin::MaintainNode;
use weir_core::SessionId;
use weir_format::extent::Key;
use weir_format::runs::Rectangle;
use weir_wire::control::runs::Replace;
use weir_wire::control::{Claimed, Purpose};
use weir_wire::types::Extent;

use super::outputs::{births_of, block};
use super::rig::*;
use crate::extents::{is_open, slots};

const NODES: usize = 10;
/// Outputs end at one of so many blocks.
const BLOCKS: u64 = 4;

/// The claim must wait while the recorders that have not shown a copy since the failover could be a quorum.
/// Otherwise it must be granted.
fn take_over(rig: &mut Rig, session: SessionId, owned: Owned) -> Option<Owned> {
    rig.hear_nodes();
    if rig.cell.is_validated() {
        return Some(rig.take_over(session, owned.volume, None));
    }
    let lacking = rig.nodes.iter().filter(|node| !node.is_alive || node.recorder.kept().label.is_none());
    assert!(lacking.count() > 0, "a term waits only for recorders that are away or blank");
    assert!(matches!(rig.claim(session, owned.volume, None), Claimed::Wait));
    None
}

/// An owner's flushes and merges, between whose opening and commit anything may happen.
#[derive(Default)]
struct Runs {
    written: Option<Replace>,
    committed: u32,
    objected: u32,
}

impl Runs {
    fn take_a_step(&mut self, rig: &mut Rig, owned: Owned, rng: &mut SmallRng) {
        let Some(call) = self.written.take().filter(|call| call.epoch == owned.epoch) else {
            self.written = write_output(rig, owned, rng);
            return;
        };
        let (checkpoint, before) = (rig.commit_of_all(owned), answers(rig));
        rig.cell.commit(checkpoint).unwrap();
        *if rig.replace(&call).is_ok() { &mut self.committed } else { &mut self.objected } += 1;
        let after = answers(rig);
        assert!(before.is_subset(&after), "{call:?} has left {:?} with no extent", before.difference(&after));
    }
}

/// Returns the births and blocks that some extent answers for. No two may.
fn answers(rig: &Rig) -> BTreeSet<(u64, u64)> {
    let mut names = BTreeSet::new();
    for rectangle in rig.cell.extents.values().filter(|it| !is_open(it)).map(Extent::rectangle) {
        for address in (0..BLOCKS).filter(|&it| rectangle.keys().contains(&block(it))) {
            for birth in rectangle.births().start.0..rectangle.births().end.0 {
                assert!(names.insert((birth, address)), "{rectangle:?} overlaps another");
            }
        }
    }
    names
}

/// Writes an output for the first keys of a few neighbouring extents, and returns its commit.
fn write_output(rig: &mut Rig, owned: Owned, rng: &mut SmallRng) -> Option<Replace> {
    let mut sealed = Vec::from_iter(rig.cell.extents.values().filter(|it| !is_open(it)).cloned());
    sealed.sort_by_key(Extent::rectangle);
    let first = (0..sealed.len()).choose(rng)?;
    let some = &sealed[first..sealed.len().min(first + rng.random_range(1..4))];
    let start = some.iter().map(|it| it.rectangle().keys().start).min()?;
    let end = if rng.random() { Key::END } else { block(rng.random_range(1..BLOCKS)) };
    let rectangle = Rectangle::new(births_of(some), start..end)?;
    sealed.retain(|it| it.rectangle().overlaps(rectangle));
    let call = rig.output_call(owned, rectangle);
    let output = rig.output_for(&call)?;
    let is_written = rig.cell.extents[&output].layout.nodes().all(|it| rig.nodes[it.0 as usize].is_alive);
    is_written.then(|| rig.replace_call(owned, rectangle, &sealed, Some(output)))
}

#[test]
fn whatever_happens_the_cell_comes_to_rest_with_nothing_lost_or_leaked() {
    let Runs { committed, objected, .. } = check_histories(true);
    assert!(committed > 500 && objected > 500, "{committed} outputs were committed, and {objected} not");
}

#[test]
fn whatever_happens_before_the_upgrade_the_cell_comes_to_rest_with_nothing_lost_or_leaked() {
    check_histories(false);
}

fn check_histories(has_runs: bool) -> Runs {
    let (mut granted, mut put_off, mut runs) = (0, 0, Runs::default());
    // Maintenance also calls off drains, and takes turns from the passing of time. So each seed runs both ways.
    for (seed, has_maintenance) in (0..100).flat_map(|seed| [(seed, false), (seed, true)]) {
        println!("seed {seed}, with maintenance: {has_maintenance}");
        let mut rng = SmallRng::seed_from_u64(seed);
        let sizes: Vec<u64> = (0..NODES).map(|_| rng.random_range(24..96)).collect();
        let mut rig = BOTH_VERSIONS[usize::from(has_runs)](&sizes);
        rig.cell.cx.config.encode_after /= 5;
        let (session, mut owned) = rig.attach(striped(3));
        // Only these two ever lose data, which the policy survives.
        let fragile = [0, 1];
        for _ in 0..400 {
            let (node, any) =
                (rng.random_range(0..NODES), rig.cell.extents.values().choose(&mut rng).cloned());
            match (rng.random_range(0..100), any) {
                (0..35, _) => {
                    let purposes = [Purpose::Writes, Purpose::Gc, Purpose::Cleaning { cold: rng.random() }];
                    let Some((extent, _)) = rig.open(owned, purposes[rng.random_range(0..3)]) else {
                        continue;
                    };
                    if extent.layout.nodes().any(|node| !rig.nodes[node.0 as usize].is_alive) {
                        rig.seal(owned, extent.number, 0).unwrap();
                    } else if rng.random_bool(0.8) {
                        rig.seal(owned, extent.number, rng.random_range(0..=slots(&extent))).unwrap();
                    }
                }
                (35..45, Some(extent)) if !extent.number.is_cold() => rig.delete(owned, vec![extent.number]),
                (45..49, _) => rig.kill(node),
                (49..64, _) => rig.restart(node),
                (64..66, _) => rig.wipe(fragile[node % 2]),
                (66..68, _) => rig.fail_over_without_grace_period(),
                (68..74, _) => rig.hold_builds = rng.random(),
                (74, _) => match take_over(&mut rig, session, owned) {
                    Some(anew) => (owned, granted) = (anew, granted + 1),
                    None => put_off += 1,
                },
                (75, _) => _ = rig.cell.start_scrub(),
                (76, _) => _ = rig.cell.drain_node("n2"),
                (77, _) if has_maintenance => {
                    let period = Duration::from_secs(rng.random_range(1..20));
                    _ = rig.cell.maintain_node(MaintainNode { name: format!("n{node}"), period });
                }
                (78, _) if has_maintenance => _ = rig.cell.resume_node(&format!("n{node}")),
                (79..88, _) if has_runs => runs.take_a_step(&mut rig, owned, &mut rng),
                _ => rig.run(rng.random_range(0.1..2.0)),
            }
        }
        (0..NODES).for_each(|node| rig.restart(node));
        rig.hold_builds = false;
        // The restarts have ended every open output.
        runs.written = None;
        let is_open_log = |extent: &&Extent| is_open(extent) && !extent.number.is_cold();
        let open: Vec<_> = rig.cell.extents.values().filter(is_open_log).cloned().collect();
        open.iter().for_each(|extent| rig.seal(owned, extent.number, slots(extent)).unwrap());
        rig.run(30.0);
        rig.assert_at_rest();
        assert_eq!(rig.cell.extents.outputs().count(), 0);

        rig.cell.delete_volumes(&["v".into()]).unwrap();
        rig.run(1.0);
        rig.assert_at_rest();
        assert_eq!(
            (
                rig.pieces_on_disks(),
                rig.cell.space.pending_free_bytes(),
                rig.cell.backlog().encoding_gain_bytes
            ),
            (0, 0, 0)
        );
    }
    assert!(granted > 0 && put_off > 0, "{granted} takeovers were granted, and {put_off} put off");
    runs
}
