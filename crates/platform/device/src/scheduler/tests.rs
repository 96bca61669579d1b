//! The scheduler against a device of a few lines, which serves slices in order.

use std::collections::VecDeque;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use weir_core::compat::{Added, ClusterVersion};

use super::*;

const SEEK: Duration = Duration::from_millis(8);
const MIB: u64 = 1 << 20;

/// The names of the requests that a transfer serves.
impl Merge for Vec<u64> {
    fn merge(&mut self, other: Self) {
        self.extend(other);
    }
}

struct Bench {
    scheduler: Scheduler<Vec<u64>>,
    seek: Duration,
    bytes_per_second: f64,
    at_device: VecDeque<Slice>,
    head: u64,
    now: Instant,
    time: [Duration; CLASSES.len()],
    bytes: [u64; CLASSES.len()],
    last_offset: u64,
}

impl Bench {
    fn spindle() -> Self {
        Self {
            scheduler: Scheduler::new(Limits::SLOW),
            seek: SEEK,
            bytes_per_second: 180e6,
            at_device: VecDeque::new(),
            head: u64::MAX,
            now: Instant(0),
            time: Default::default(),
            bytes: Default::default(),
            last_offset: 0,
        }
    }

    fn push(&mut self, op: Op, who: impl Into<Priority>, offset: u64, bytes: u64, name: u64) {
        self.scheduler.push(op, who.into(), offset..offset + bytes, vec![name], self.now);
    }

    /// The request lies far from all earlier ones.
    fn read_somewhere(&mut self, who: impl Into<Priority>, bytes: u64, name: u64) {
        self.last_offset += 100 * MIB;
        self.push(Op::Read, who, self.last_offset, bytes, name);
    }

    fn issue(&mut self) {
        while let Some((slice, _)) = self.scheduler.next(self.now) {
            self.at_device.push_back(slice);
        }
    }

    /// Completes one slice, and returns the requests that it finishes.
    fn step(&mut self) -> Vec<u64> {
        self.issue();
        let slice = self.at_device.pop_front().expect("there is work");
        let seek = if slice.range.start == self.head { Duration::ZERO } else { self.seek };
        let service =
            seek + Duration::from_secs_f64(slice.transferred_bytes() as f64 / self.bytes_per_second);
        (self.head, self.now) = (slice.range.end, self.now + service);
        self.time[slice.grant.class as usize] += service;
        self.bytes[slice.grant.class as usize] += slice.transferred_bytes();
        self.scheduler.complete(&slice, self.now).unwrap_or_default()
    }

    fn finish(&mut self) -> Vec<Vec<u64>> {
        let steps = std::iter::from_fn(|| (!self.scheduler.transfers.is_empty()).then(|| self.step()));
        steps.filter(|done| !done.is_empty()).collect()
    }

    /// Keeps two requests of each class outstanding for a minute, and returns the shares of the time.
    fn saturate(&mut self, classes: &[Class]) -> [f32; CLASSES.len()] {
        let mut done: Vec<u64> = classes.iter().flat_map(|&class| [class as u64; 2]).collect();
        while self.now < Instant(0) + Duration::from_secs(60) {
            for name in done {
                self.read_somewhere(CLASSES[name as usize], if name == 0 { 4096 } else { 4 * MIB }, name);
            }
            done = self.step();
        }
        self.time.map(|time| time.div_duration_f32(self.now - Instant(0)))
    }
}

#[test]
fn every_class_gets_its_share_of_a_saturated_spindle_and_clients_keep_theirs() {
    let without_urgent: Vec<_> = CLASSES.into_iter().filter(|&class| class != Class::UrgentRepair).collect();
    for (classes, journal_fill) in
        [(&CLASSES[..], 0.0), (&CLASSES, 1.0), (&without_urgent, 0.0), (&without_urgent, 1.0)]
    {
        let mut bench = Bench::spindle();
        bench.scheduler.set_journal_fill(journal_fill);
        let promised = bench.scheduler.shares.shares(|class| classes.contains(&class));
        let got = bench.saturate(classes);
        for class in CLASSES {
            assert!(got[class as usize] >= 0.98 * promised[class as usize], "{class:?} in {got:?}");
        }
        assert!(got[Class::Client as usize] > 0.15, "{got:?}");
    }
}

#[test]
fn hurried_cleaning_gets_more_at_the_cost_of_clients_but_not_of_repair_and_only_for_a_while() {
    let mut bench = Bench::spindle();
    bench.scheduler.hurry_background_work();
    let classes = [Class::Client, Class::Repair, Class::Background];
    let promised = bench.scheduler.shares.shares(|class| classes.contains(&class));
    assert!(promised[Class::Repair as usize] == 0.3 && promised[Class::Background as usize] > 0.5);
    let got = bench.saturate(&classes);
    assert!((0.17..0.2).contains(&got[Class::Background as usize]), "{got:?}");
}

#[test]
fn a_burst_of_reads_or_of_rewarming_goes_ahead_of_hurried_cleaning_but_a_lasting_load_does_not() {
    for class in [Class::Client, Class::Warming] {
        let mut bench = Bench::spindle();
        let mut done = [class as u64, Class::Background as u64].repeat(2);
        let mut share_in = |seconds| {
            let (period, began, before) =
                (Duration::from_secs(seconds), bench.now, bench.time[class as usize]);
            while bench.now < began + period {
                bench.scheduler.hurry_background_work();
                for &name in &done {
                    let bytes = if name == class as u64 { 4096 } else { 4 * MIB };
                    bench.read_somewhere(CLASSES[name as usize], bytes, name);
                }
                done = bench.step();
            }
            (bench.time[class as usize] - before).div_duration_f32(period)
        };
        let [burst, _, lasting] = [3, 2, 20].map(&mut share_in);
        assert!(burst > 0.7 && lasting < 0.35, "{class:?} {burst} {lasting}");
    }
}

#[test]
fn repair_takes_its_share_from_clients_and_no_more_and_seeks_once_for_each_request() {
    for (class, share) in [(Class::Repair, 0.3), (Class::UrgentRepair, 0.45)] {
        let mut bench = Bench::spindle();
        let got = bench.saturate(&[Class::Client, class]);
        assert!((got[class as usize] - share).abs() < 0.01, "{got:?}");
        let promised_bytes = 60.0 * share / (0.008 + 4.0 * MIB as f32 / 180e6) * 4.0 * MIB as f32;
        assert!(bench.bytes[class as usize] as f32 > 0.98 * promised_bytes);
    }
}

#[test]
fn repair_keeps_its_rate_when_clients_interrupt_it_often_without_filling_the_spindle() {
    let (mut bench, mut next_client) = (Bench::spindle(), Instant(0));
    (0..2).for_each(|_| bench.read_somewhere(Class::Repair, 4 * MIB, 1));
    while bench.now < Instant(0) + Duration::from_secs(60) {
        while next_client <= bench.now {
            bench.read_somewhere(Class::Client, 4096, 0);
            next_client += 2 * SEEK;
        }
        if bench.step() == [1] {
            bench.read_somewhere(Class::Repair, 4 * MIB, 1);
        }
    }
    let rate = bench.bytes[Class::Repair as usize] / 60;
    assert!(rate > 40_000_000, "{rate}");
    assert!(bench.scheduler.transfers.len() < 20, "the clients have fallen behind");
}

#[test]
fn without_clients_repair_gets_the_whole_spindle() {
    let mut bench = Bench::spindle();
    bench.saturate(&[Class::Repair]);
    assert!(bench.bytes[Class::Repair as usize] / 60 > 130_000_000);
}

#[test]
fn a_client_waits_for_two_slices_at_most_however_much_background_work_there_is() {
    let mut bench = Bench::spindle();
    for round in 0..500 {
        CLASSES[1..].iter().for_each(|&class| bench.read_somewhere(class, 4 * MIB, 1));
        (0..40 + round % 17).for_each(|_| drop(bench.step()));
        bench.issue();
        bench.read_somewhere(Class::Client, 4096, 0);
        assert!((0..3).any(|_| bench.step() == [0]), "in round {round}");
    }
}

#[test]
fn a_spindle_is_given_one_seek_at_a_time_and_a_fast_device_many() {
    for (seek, depths) in [(SEEK, 1..=1), (Duration::from_micros(20), 64..=256)] {
        let mut bench = Bench { seek, bytes_per_second: 2e9, ..Bench::spindle() };
        (0..5000).for_each(|name| bench.read_somewhere(Class::Client, 4096, name));
        (0..4000).for_each(|_| drop(bench.step()));
        bench.issue();
        assert!(depths.contains(&bench.at_device.len()), "{}", bench.at_device.len());
    }
}

#[test]
fn nearby_reads_share_a_seek_but_writes_only_if_they_are_adjacent() {
    let mut bench = Bench::spindle();
    for (name, offset) in [(1, 10 * MIB), (2, 50 * MIB), (3, 10 * MIB + 500_000), (4, 10 * MIB - 8192)] {
        bench.push(Op::Read, Class::Client, offset, 4096, name);
    }
    bench.push(Op::UnmergedRead, Class::Client, 10 * MIB, 4096, 5);
    assert_eq!(bench.finish(), [vec![1, 4, 3], vec![2], vec![5]]);

    for (name, offset) in [(1, 0), (2, 3 * 4096), (3, 4096)] {
        bench.push(Op::Write, Class::Destage, offset, 4096, name);
    }
    assert_eq!(bench.finish(), [vec![1, 3], vec![2]]);
}

#[test]
fn a_flow_with_a_long_queue_does_not_hold_up_another() {
    let mut bench = Bench::spindle();
    (0..100).for_each(|_| {
        bench.read_somewhere(
            Priority { class: Class::Client, flow: Flow { id: 1, ..Flow::default() } },
            4096,
            1,
        )
    });
    (0..10).for_each(|_| drop(bench.step()));
    bench.read_somewhere(Priority { class: Class::Client, flow: Flow { id: 2, ..Flow::default() } }, 4096, 2);
    assert!((0..2).any(|_| bench.step() == [2]));
}

#[test]
fn a_quiet_flow_goes_ahead_of_many_busy_ones_but_cannot_starve_them() {
    let (mut bench, client) = (Bench::spindle(), |id, is_quiet| Priority {
        class: Class::Client,
        flow: Flow { id, is_quiet, ..Flow::default() },
    });
    (1..=40).for_each(|id| bench.read_somewhere(client(id, false), 4096, 1));
    (0..5).for_each(|_| drop(bench.step()));
    bench.read_somewhere(client(41, true), 4096, 2);
    assert!((0..2).any(|_| bench.step() == [2]));

    let beside_another_quiet_flow = |id| {
        bench.read_somewhere(client(id, true), 4096, 2);
        bench.step().contains(&1)
    };
    assert!((42..200).map(beside_another_quiet_flow).filter(|&was_busy| was_busy).count() >= 30);
}

#[test]
fn a_stalled_flow_goes_ahead_of_quiet_ones_and_takes_its_waiting_read_along() {
    let (mut bench, is_stalled) =
        (Bench::spindle(), Added::if_switched_on(ClusterVersion::OF_THIS_RELEASE, ()));
    let client = |flow| Priority { class: Class::Client, flow };
    let quiet = |id| client(Flow { id, is_quiet: true, ..Flow::default() });
    (1..=40).for_each(|id| bench.read_somewhere(quiet(id), 4096, 1));
    (0..5).for_each(|_| drop(bench.step()));
    bench.push(Op::Read, quiet(41), 0, 32 << 10, 2);
    bench.push(Op::Read, client(Flow { id: 41, is_stalled, ..Flow::default() }), 0, 4096, 3);
    assert!((0..2).any(|_| bench.step() == [3, 2]));
}

#[test]
fn a_sync_serves_all_who_asked_before_it_began_and_nobody_else() {
    let mut bench = Bench { scheduler: Scheduler::new(Limits::FLASH), ..Bench::spindle() };
    bench.push(Op::Sync, Class::Scrub, 0, 0, 1);
    bench.push(Op::Sync, Class::Client, 0, 0, 2);
    bench.issue();
    bench.push(Op::Sync, Class::Destage, 0, 0, 3);
    bench.push(Op::Sync, Class::Client, 0, 0, 4);
    bench.issue();
    assert_eq!(bench.at_device.len(), 1);
    assert_eq!(bench.finish(), [[1, 2], [3, 4]]);
}

/// Keeps 200 reads outstanding on spindles behind one name, and returns the rate and the mean depth of the last half.
fn drive_array(
    scheduler: &mut Scheduler<Vec<u64>>,
    now: &mut Instant,
    spindles: usize,
    class: Class,
) -> (f32, f32) {
    const READS: u32 = 20_000;
    let (mut rng, mut free_at) = (SmallRng::seed_from_u64(now.0), vec![*now; spindles]);
    let (mut at_device, mut half_time, mut depths) = (Vec::new(), *now, 0);
    let (mut pushed, mut completed) = (0, 0);
    while completed < pushed || pushed == 0 {
        while pushed < READS + 200 && pushed < completed + 200 {
            pushed += 1;
            let offset = u64::from(pushed) * 100 * MIB;
            scheduler.push(Op::Read, class.into(), offset..offset + 4096, Vec::new(), *now);
        }
        while let Some((slice, _)) = scheduler.next(*now) {
            let spindle = &mut free_at[rng.random_range(0..spindles)];
            *spindle = (*now).max(*spindle) + Duration::from_micros(rng.random_range(2_000..14_000));
            at_device.push((*spindle, slice));
        }
        at_device.sort_by_key(|&(end, _)| std::cmp::Reverse(end));
        depths += if completed >= READS / 2 { at_device.len() } else { 0 };
        let (end, slice) = at_device.pop().expect("there is work");
        (*now, completed) = (end, completed + 1);
        scheduler.complete(&slice, end);
        half_time = if completed == READS / 2 { end } else { half_time };
    }
    let counted = (completed - READS / 2) as f32;
    (counted / (*now - half_time).as_secs_f32(), depths as f32 / counted)
}

#[test]
fn an_array_of_spindles_is_given_many_seeks_at_once_and_only_one_if_it_ceases_to_gain_by_them() {
    for class in [Class::Client, Class::Repair] {
        let (mut scheduler, mut now) = (Scheduler::new(Limits::SLOW), Instant(0));
        for (spindles, least_rate, most_depth) in
            [(1, 120.0, 1.1), (12, 750.0, 40.0), (1, 120.0, 1.5), (4, 240.0, 12.0)]
        {
            let (rate, depth) = drive_array(&mut scheduler, &mut now, spindles, class);
            assert!(
                rate > least_rate && depth < most_depth,
                "{spindles} spindles: {rate} a second at {depth}"
            );
        }
    }
}

#[test]
fn quick_reads_overtake_slow_writes_until_those_are_overdue_but_never_on_a_spindle() {
    for (seek, overtakes) in [(SEEK, false), (Duration::from_micros(100), true)] {
        let mut bench = Bench { seek, ..Bench::spindle() };
        (0..100).for_each(|name| bench.read_somewhere(Class::Client, 4096, name));
        bench.finish();
        bench.push(Op::Write, Class::Destage, 0, 64 * MIB, 0);
        bench.issue();
        let mut overtaking = 0;
        while overtaking < 10_000 && bench.scheduler.try_issue_direct(Class::Client, 4096) {
            bench.scheduler.complete_direct(4096, bench.now, bench.now + seek);
            (bench.now, overtaking) = (bench.now + seek, overtaking + 1);
        }
        assert!(
            if overtakes { (1_000..3_000).contains(&overtaking) } else { overtaking == 0 },
            "{overtaking}"
        );
    }
}

#[test]
fn a_disk_that_has_shown_quick_reads_is_not_made_to_read_gaps_when_it_is_overloaded() {
    let mut bench = Bench { seek: Duration::from_micros(100), ..Bench::spindle() };
    let read_singly = |bench: &mut Bench, reads: u64| {
        for name in 0..reads {
            bench.read_somewhere(Class::Client, 4096, name);
            bench.finish();
        }
    };
    let transfers_for_two_near_reads = |bench: &mut Bench| {
        bench.push(Op::Read, Class::Client, 0, 4096, 0);
        bench.push(Op::Read, Class::Client, 500 << 10, 4096, 1);
        bench.finish().len()
    };
    read_singly(&mut bench, 100);

    bench.seek = SEEK;
    read_singly(&mut bench, 100);
    assert_eq!(transfers_for_two_near_reads(&mut bench), 2, "it has been slow for under a second");

    read_singly(&mut bench, 5000);
    assert_eq!(transfers_for_two_near_reads(&mut bench), 1, "it has been as slow as a spindle for 40 s");
}

#[test]
fn a_cleaners_write_goes_before_earlier_reads_except_one_that_needs_no_seek() {
    let mut bench = Bench::spindle();
    for (name, offset) in [(1, 10), (2, 12), (3, 100)] {
        bench.push(Op::Read, Class::Background, offset * MIB, 2 * MIB, name);
    }
    bench.issue();
    bench.push(Op::Write, Class::Background, 200 * MIB, MIB, 4);
    assert_eq!(bench.finish(), [[1], [2], [4], [3]]);
}
