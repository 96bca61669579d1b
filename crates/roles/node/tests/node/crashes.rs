//! Random histories, cut short at random moments, against a model of what was acknowledged.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use weir_core::compat::ClusterVersion;
use weir_core::{Heat, Incarnation, PieceId, Promotion};
use weir_rpc::{Call, Pending};
use weir_wire::node::{Class, NodeError, Read};
use weir_world::{DiskFaults, Drive};

use crate::rig::*;

#[derive(Default)]
struct Expected {
    capacity: u32,
    sent: u32,
    /// The node has promised to have this many slots.
    promised: u32,
    is_open: bool,
    sealed: bool,
    was_put: bool,
    /// The seal that has been sent, which a crash may have forestalled.
    seal: Option<Seal>,
    maybe_deleted: bool,
    deleted: bool,
}

#[derive(Clone, Copy)]
struct Seal {
    slots: u32,
    /// The node had promised more.
    cuts: bool,
    /// Appends beyond it had been sent.
    may_seem_to_cut: bool,
}

enum Confirmed {
    Length(u64, u32),
    Sealed(u64),
    Deleted(u64),
}

struct History {
    rng: SmallRng,
    pieces: BTreeMap<u64, Expected>,
    calls: Vec<LocalBoxFuture<'static, Option<Confirmed>>>,
    rig: Rig,
    /// What is sealed or deleted on a disk that is unreachable has to be sealed or deleted again once it is back.
    disks_go_away: bool,
    /// The pages of pieces whose records were only on flash may be given to others while that is missing.
    sends_puts: bool,
    /// This release's version is switched on with the first heartbeat after this many runs.
    runs_before_switch: Option<u64>,
}

impl History {
    fn new(seed: u64, runs_before_switch: Option<u64>) -> Self {
        // The smallest journal is compacted all the time, and the largest has summaries.
        let flash_kib = [512, 1024, 1024, 8 << 10, 52 << 10][seed as usize % 5];
        let start = if runs_before_switch.is_some() { Rig::before_upgrade } else { Rig::new };
        let rig = start(seed, config(4, flash_kib, seed.is_multiple_of(2)));
        rig.world.adjust(|conditions| {
            conditions.disk_latency = conditions.disk_latency.with_spikes(0.02, Duration::from_millis(20));
            (conditions.overtake_rate, conditions.buggify_rate) = (0.2, 0.02);
        });
        Self {
            rng: SmallRng::seed_from_u64(seed),
            pieces: BTreeMap::new(),
            calls: Vec::new(),
            rig,
            disks_go_away: false,
            sends_puts: true,
            runs_before_switch,
        }
    }

    fn expect<C: Call<Reply = Result<T, NodeError>>, T>(&mut self, call: Pending<C>, then: Confirmed) {
        self.calls.push(call.map(|reply| matches!(reply, Ok((Ok(_), _))).then_some(then)).boxed_local());
    }

    fn pick(&mut self, suits: impl Fn(&Expected) -> bool) -> Option<u64> {
        let live = self.pieces.iter().filter(|(_, piece)| !piece.maybe_deleted && suits(piece));
        live.map(|(&id, _)| id).choose(&mut self.rng)
    }

    fn step(&mut self) -> Option<()> {
        let (fresh, size) = (self.pieces.len() as u64, self.rng.random_range(1..120));
        match self.rng.random_range(0..20) {
            0..2 => drop(
                self.pieces.insert(fresh, Expected { capacity: size, is_open: true, ..Expected::default() }),
            ),
            2 if self.sends_puts => {
                self.pieces.insert(fresh, Expected { sent: size, was_put: true, ..Expected::default() });
                drop(self.rig.send_put(fresh, size + 5, 0..size / 2, false));
                self.expect(
                    self.rig.send_put(fresh, size + 5, size / 2..size, true),
                    Confirmed::Length(fresh, size),
                );
            }
            3..10 => {
                let id = self.pick(|piece| piece.is_open && piece.sent < piece.capacity)?;
                let piece = self.pieces.get_mut(&id)?;
                let indices = piece.sent..piece.capacity.min(piece.sent + 1 + size * size / 400);
                piece.sent = indices.end;
                let append = self.rig.send_append(
                    id,
                    piece.capacity,
                    indices.clone(),
                    [Heat::COLD, Heat::UNREAD, Heat::of_reads(1)][size as usize % 3],
                );
                self.expect(append, Confirmed::Length(id, indices.end));
            }
            10 => {
                let id = self.pick(|piece| piece.capacity > 0 && piece.promised > 1)?;
                let piece = self.pieces.get_mut(&id)?;
                let length = piece.promised - size % 2;
                let may_seem_to_cut = length < piece.sent;
                piece.seal = Some(Seal { slots: length, cuts: length < piece.promised, may_seem_to_cut });
                (piece.capacity, piece.promised, piece.is_open) = (0, length, false);
                self.expect(self.rig.send_seal_and_delete(&[(id, length)], &[]), Confirmed::Sealed(id));
            }
            11..14 if self.pieces.values().filter(|piece| !piece.maybe_deleted).count() > 12 => {
                let id = self.pick(|_| true)?;
                self.pieces.get_mut(&id)?.maybe_deleted = true;
                self.expect(self.rig.send_seal_and_delete(&[], &[id]), Confirmed::Deleted(id));
            }
            _ => self.read(size)?,
        }
        Some(())
    }

    /// A read may race with anything, and must be right or say truly why it cannot be.
    fn read(&mut self, size: u32) -> Option<()> {
        let id = self.pick(|piece| piece.promised > 0)?;
        let at = self.rng.random_range(0..self.pieces[&id].promised);
        let count = (1 + size % 9).min(self.pieces[&id].promised - at);
        let promotion = Some(Promotion {
            before: self.rng.random(),
            after: self.rng.random(),
            granule_reach: (4, 4),
            ..Promotion::alone(Heat::of_reads(size as u8))
        });
        let read =
            Read { piece: PieceId(id), at, count, class: Class::Client, flow: Default::default(), promotion };
        let check = move |reply| {
            match reply {
                Ok((Ok(_), got)) => assert!(got == slots(id, at..at + count), "piece {id} is wrong at {at}"),
                Ok((Err(error), _)) => {
                    assert!(!matches!(error, NodeError::Damaged { .. }), "piece {id}: {error}")
                }
                Err(_) => {}
            }
            None
        };
        self.calls.push(self.rig.link.call_with(&read, Default::default()).map(check).boxed_local());
        Some(())
    }

    fn run(&mut self) {
        if self.runs_before_switch == Some(0) {
            self.rig.controller.cluster_version.set(ClusterVersion::OF_THIS_RELEASE);
        }
        self.runs_before_switch = self.runs_before_switch.and_then(|runs| runs.checked_sub(1));
        for _ in 0..self.rng.random_range(1..150) {
            self.step();
            let pause = [0, 50, 500, 8000][self.rng.random_range(0..4)];
            self.rig.world.run_for(Duration::from_micros(pause));
            self.take_replies();
        }
    }

    fn take_replies(&mut self) {
        self.calls.retain_mut(|call| {
            let Some(outcome) = call.now_or_never() else { return true };
            match outcome {
                Some(Confirmed::Length(id, slots)) => {
                    let piece = self.pieces.get_mut(&id).unwrap();
                    let is_cut = piece.capacity == 0 && piece.promised > 0;
                    piece.promised = if is_cut { piece.promised } else { piece.promised.max(slots) };
                }
                Some(Confirmed::Sealed(id)) => self.pieces.get_mut(&id).unwrap().sealed = true,
                Some(Confirmed::Deleted(id)) => self.pieces.get_mut(&id).unwrap().deleted = true,
                None => {}
            }
            false
        });
    }

    fn stop_and_restart(&mut self) {
        if self.rng.random_bool(0.7) {
            self.rig.process.lose_power()
        } else {
            self.rig.process.crash()
        }
        self.rig.world.run_for(SECOND);
        self.take_replies();
        self.calls.clear();
        self.rig.set_faults("", DiskFaults::default());
        self.rig.drives("").iter().for_each(Drive::revive);
        self.rig.restart();
    }

    /// What the node lists after a restart is a promise too.
    fn check(&mut self) {
        let held: BTreeMap<_, _> =
            self.rig.piece_list().into_iter().map(|(id, slots, taken)| (id, (slots, taken))).collect();
        for (&id, piece) in &mut self.pieces {
            let (slots, taken) = held.get(&id).copied().unwrap_or_default();
            piece.is_open = false;
            (piece.deleted, piece.sealed) =
                (piece.deleted && !self.disks_go_away, piece.sealed && !self.disks_go_away);
            if piece.maybe_deleted {
                assert!(!piece.deleted || !held.contains_key(&id), "piece {id} has come back");
                continue;
            }
            assert!(
                (piece.promised..=piece.sent).contains(&slots),
                "piece {id}: {slots} of {}",
                piece.promised
            );
            assert!(
                !piece.sealed || (slots, taken) == (piece.promised, piece.promised),
                "piece {id} is unsealed"
            );
            if slots > 0 {
                self.rig.read(id, 0..slots).unwrap();
                piece.promised = slots;
            }
        }
        let doomed: Vec<_> = held.keys().copied().filter(|id| self.pieces[id].maybe_deleted).collect();
        self.rig.seal_and_delete(&[], &doomed);
    }

    /// Otherwise a plain blackout would call for an operator. But a copy that has been cut must vouch for nothing, and
    /// nor can one that was put, on which no open extent counts.
    fn check_that_all_is_vouched_for(&self, opened: Incarnation) {
        let held: BTreeMap<_, _> =
            self.rig.piece_list().into_iter().map(|(id, slots, taken)| (id, (slots, taken))).collect();
        for (&id, piece) in self.pieces.iter().filter(|(_, piece)| !piece.maybe_deleted) {
            let (slots, taken) = held.get(&id).copied().unwrap_or_default();
            let is_intact = match piece.seal.filter(|seal| seal.slots == slots) {
                _ if piece.was_put => slots == 0,
                Some(Seal { cuts: true, .. }) => false,
                // A piece that still has room to spare has not been sealed.
                Some(Seal { may_seem_to_cut: true, .. }) if taken == slots => continue,
                _ => true,
            };
            assert_eq!(self.rig.fence(id, opened).unwrap().intact, is_intact, "whether piece {id} is intact");
        }
    }

    fn check_that_no_space_has_leaked(&self) {
        self.rig.seal_and_delete(&[], &self.pieces.keys().copied().collect::<Vec<_>>());
        self.rig.world.run_for(SECOND);
        assert_eq!(self.rig.next_heartbeat().load.undestaged_bytes, 0);
        self.rig.assert_is_empty();
    }
}

fn for_each_seed(scenario: impl Fn(&mut History)) {
    let seeds = std::env::var("WEIR_SEEDS").map_or(100, |seeds| seeds.parse().unwrap());
    for seed in std::env::var("WEIR_FIRST_SEED").map_or(0, |seed| seed.parse().unwrap())..seeds {
        for runs_before_switch in [None, Some(seed % 3)] {
            println!("seed {seed}, switched on after {runs_before_switch:?} runs");
            scenario(&mut History::new(seed, runs_before_switch));
        }
    }
}

#[test]
fn what_was_acknowledged_survives_crashes_and_torn_writes() {
    for_each_seed(|history| {
        let first = history.rig.incarnation();
        for _ in 0..6 {
            history.run();
            history.stop_and_restart();
            history.check();
            history.check_that_all_is_vouched_for(first);
        }
        history.run();
        history.check_that_no_space_has_leaked();
    });
}

#[test]
fn what_was_acknowledged_survives_failed_writes_and_syncs() {
    for_each_seed(|history| {
        for _ in 0..4 {
            let faults = DiskFaults {
                read_failure_rate: 0.02,
                write_failure_rate: 0.003,
                sync_failure_rate: 0.05,
                capacity_bytes: None,
                ..DiskFaults::default()
            };
            history.rig.set_faults(["slow", "flash"][history.rng.random_range(0..2)], faults);
            for _ in 0..3 {
                history.run();
                history.rig.world.run_for(SECOND * history.rng.random_range(0..3));
            }
            history.stop_and_restart();
            history.check();
        }
    });
}

#[test]
fn what_was_acknowledged_survives_disks_that_fail_or_go_missing_and_come_back() {
    for_each_seed(|history| {
        history.disks_go_away = true;
        for _ in 0..4 {
            history.sends_puts = true;
            history.run();
            let prefix = ["flash", "slow/spindle-1", "slow"][history.rng.random_range(0..3)];
            let harm = [Drive::fail, Drive::unplug][history.rng.random_range(0..2)];
            history.rig.drives(prefix).iter().for_each(harm);
            history.run();
            if history.rng.random_bool(0.5) {
                history.rig.process.lose_power();
                history.rig.world.run_for(SECOND);
                history.take_replies();
                history.pieces.values_mut().for_each(|piece| piece.is_open = false);
                history.rig.restart();
                history.sends_puts = prefix != "flash";
                history.run();
            }
            if history.rng.random_bool(0.5) {
                history.rig.drives(prefix).iter().for_each(Drive::revive);
                history.rig.world.run_for(SECOND * history.rng.random_range(0..3));
                history.run();
            }
            history.stop_and_restart();
            history.check();
        }
    });
}

#[test]
fn what_recovery_finds_after_a_failed_sync_is_made_durable_before_it_is_listed() {
    let mut found = 0;
    for seed in 0..40 {
        let mut rig = Rig::small(seed);
        // The node dies before it can erase the commit that has failed.
        rig.flash().set_faults(DiskFaults { sync_failure_rate: 1.0, ..DiskFaults::default() });
        let _append = rig.send_append(1, 20, 0..10, Heat::COLD);
        while rig.flash().find(needle(1, 9).as_bytes()).is_empty() {
            rig.world.run_for(Duration::from_micros(20));
        }
        // With no destaging, the journal stays the only place that has these slots.
        rig.set_faults("slow", DiskFaults { write_failure_rate: 1.0, ..DiskFaults::default() });
        rig.restart();
        let fenced = rig.fence(1, rig.incarnation()).map(|fenced| fenced.slots);
        assert!(matches!(fenced, Ok(0) | Err(NodeError::DiskFailed)), "{fenced:?}");

        rig.flash().set_faults(DiskFaults::default());
        rig.restart();
        let listed = rig.piece_list();
        rig.process.lose_power();
        rig.restart();
        assert_eq!(rig.piece_list(), listed);
        if listed == [(1, 10, 20)] {
            rig.read(1, 0..10).unwrap();
            found += 1;
        }
    }
    assert!(found >= 10, "only {found} seeds show anything");
}
