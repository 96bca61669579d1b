//! Whole devices on simulated drives.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, poll_immediate, try_join_all};
use rand::Rng;
use weir_device::{Arrival, Arrivals, Check, Device, DeviceConfig, PAGE_BYTES, Reader, StandInModel, Tier};
use weir_wire::node::Class;
use weir_world::{DiskFaults, Drive, World};

const SIZE: usize = 16 << 20;
const CLASSES: [Class; 3] = [Class::Client, Class::Destage, Class::Repair];

fn open(world: &World, tier: Tier, stand_in: Option<StandInModel>) -> (Device, Drive) {
    let (drives, process) = (world.drives(), world.start("node"));
    let drive = drives.insert("disk", SIZE as u64);
    let config = DeviceConfig { path: "disk".into(), tier, file_bytes: None, stand_in };
    (world.block_on(Device::open(&process.host(), &*process.attach(&drives), config)).unwrap(), drive)
}

fn page() -> Vec<Bytes> {
    vec![vec![1; PAGE_BYTES].into()]
}

#[test]
fn merged_and_sliced_requests_get_exactly_their_own_bytes() {
    let kinds = [(Tier::Slow, Some(StandInModel::Spindle)), (Tier::Slow, None), (Tier::Flash, None)];
    for (seed, (tier, stand_in)) in (0..12).zip(kinds.into_iter().cycle()) {
        let world = World::new(seed);
        let ((device, drive), mut rng) = (open(&world, tier, stand_in), world.host().rng());
        let mut all = vec![0; SIZE];
        rng.fill(&mut all[..]);
        let (all, mut offset, mut writes) = (Bytes::from(all), 0, Vec::new());
        while offset < SIZE {
            let end = SIZE.min(offset + PAGE_BYTES * (1 << rng.random_range(0..9)));
            let (cut, class) = (rng.random_range(offset..=end), CLASSES[rng.random_range(0..2)]);
            writes.push(device.write(
                class,
                offset as u64,
                vec![all.slice(offset..cut), all.slice(cut..end)],
            ));
            offset = end;
        }
        world.block_on(try_join_all(writes)).unwrap();
        assert!(drive.read(0, SIZE) == all);

        drive.set_faults(DiskFaults { read_failure_rate: 0.02, ..DiskFaults::default() });
        let ranges: Vec<_> = (0..300)
            .map(|_| (rng.random_range(0..SIZE - (1 << 20)), rng.random_range(0..20), rng.random_range(0..3)))
            .map(|(offset, scale, class)| (offset..offset + (1 << scale) + offset % 7, CLASSES[class]))
            .collect();
        let reads = ranges.iter().map(|(range, class)| device.read(*class, range.start as u64, range.len()));
        let outcomes = world.block_on(join_all(reads));
        assert!(outcomes.iter().filter(|outcome| outcome.is_ok()).count() > 270);
        for ((range, _), outcome) in ranges.into_iter().zip(outcomes) {
            assert!(outcome.ok().is_none_or(|bytes| bytes == all[range]), "seed {seed}");
        }
        assert_eq!(device.failure(), None, "a few bad reads do not fail a device");
    }
}

#[test]
fn only_bytes_that_another_thread_has_passed_arrive_as_checked_however_their_reads_are_queued() {
    let kinds = [(Tier::Slow, Some(StandInModel::Spindle)), (Tier::Slow, None), (Tier::Flash, None)];
    for (seed, (tier, stand_in)) in (0..12).zip(kinds.into_iter().cycle()) {
        let world = World::new(seed);
        let ((device, drive), host) = (open(&world, tier, stand_in), world.host());
        let (mut all, mut rng) = (vec![0; SIZE], host.rng());
        rng.fill(&mut all[..]);
        drive.overwrite(0, &all);
        let ((reader, reading), arrivals) = (Reader::new(&host), Rc::<Arrivals>::default());
        let own = host.clone();
        let mut thread = Some(host.spawn_scoped(async move { reading.run(&own).await }));
        // The mark shows that it has run, and only once.
        let test = |key, bytes: &mut [u8]| {
            bytes[0] ^= 1;
            key % 5 > 0
        };
        let mut checked = 0;
        for (round, at_once) in [1, 1, 10, 300, 1, 10, 300, 10].into_iter().enumerate() {
            let range = |_| (rng.random_range(0..SIZE - (1 << 20)), 1 + (1 << rng.random_range(0..20)));
            let ranges = Vec::from_iter((0..at_once).map(range));
            for (key, &(offset, bytes)) in ranges.iter().enumerate() {
                let ticket = arrivals.ticket(key, Some((reader.clone(), Check { test, key: offset as u32 })));
                device.start_read(Class::Client.into(), offset as u64, bytes, ticket);
            }
            thread.take_if(|_| round == 6);
            for _ in &ranges {
                world.block_on(arrivals.any());
                let (key, arrival) = arrivals.pop().unwrap();
                let (offset, wanted) = (ranges[key].0, &all[ranges[key].0..][..ranges[key].1]);
                match arrival {
                    Arrival::Failed => assert!(offset % 5 == 0 || round == 6, "seed {seed}"),
                    Arrival::Unchecked(bytes) => assert!(bytes == wanted, "seed {seed}"),
                    Arrival::Checked(mut bytes) => {
                        assert!(test(offset as u32, &mut bytes) && bytes == wanted, "seed {seed}");
                        checked += 1;
                    }
                }
            }
        }
        assert!(checked > 0 && device.errors().read == 0, "seed {seed}");
    }
}

#[test]
fn after_a_failed_sync_nothing_succeeds_until_the_device_is_tried_again() {
    let world = World::new(1);
    let (device, drive) = open(&world, Tier::Flash, None);
    drive.set_faults(DiskFaults { sync_failure_rate: 1.0, ..DiskFaults::default() });
    assert!(world.block_on(device.sync(Class::Client)).is_err());
    drive.set_faults(DiskFaults::default());
    assert!(world.block_on(device.write(Class::Client, 0, page())).is_err());
    assert_eq!(device.errors().write, 1);

    world.block_on(device.retry());
    world.block_on(device.write_durably(Class::Client, 0, page())).unwrap();
}

#[test]
fn a_long_durable_write_fails_if_the_device_has_failed_before_its_sync_and_recovered() {
    let world = World::new(1);
    let (device, _) = open(&world, Tier::Flash, None);
    let mut write = pin!(device.write_durably(Class::Client, 0, vec![vec![1; 1 << 20].into()]));
    assert!(world.block_on(poll_immediate(&mut write)).is_none());
    world.run_for(Duration::from_secs(1));
    device.fail("somebody else's sync has failed");
    world.block_on(device.retry());
    assert!(world.block_on(write).is_err());
}

#[test]
fn a_device_that_dies_is_noticed_at_its_first_read_or_even_if_it_is_idle() {
    for is_read in [true, false] {
        let world = World::new(1);
        let (device, _) = open(&world, Tier::Slow, Some(StandInModel::Spindle));
        device.injected_faults().fails_every_request.set(true);
        if is_read {
            assert!(world.block_on(device.read(Class::Client, 0, 100)).is_err());
        }
        let limit = if is_read { Duration::from_millis(1) } else { Duration::from_secs(11) };
        assert!(world.try_block_on(limit, device.failed()).is_some());
    }
}

#[test]
fn a_device_that_hangs_fails_its_requests_and_is_not_used_again_while_one_could_still_land() {
    let world = World::new(1);
    let (device, drive) = open(&world, Tier::Slow, None);
    drive.hang();
    assert!(world.block_on(device.write(Class::Destage, 0, page())).is_err());
    assert!((30..=40).contains(&world.elapsed().as_secs()));
    assert!(world.try_block_on(Duration::from_secs(100), device.retry()).is_none());

    drive.revive();
    world.block_on(device.retry());
    world.block_on(device.read(Class::Client, 0, 1)).unwrap();
}

#[test]
fn flash_whose_writes_hang_fails_although_it_answers_reads() {
    let world = World::new(1);
    let (device, drive) = open(&world, Tier::Flash, None);
    drive.hang_writes();
    assert!(world.block_on(poll_immediate(device.write_durably(Class::Client, 0, page()))).is_none());
    let answered_reads = (0..60).take_while(|_| {
        world.run_for(Duration::from_secs(1));
        world.block_on(device.read(Class::Client, 0, 1)).is_ok()
    });
    assert!((30..=40).contains(&answered_reads.count()));
}

#[test]
fn reads_that_were_issued_at_once_fail_with_their_device_and_are_waited_for_even_if_dropped() {
    let world = World::new(1);
    let (device, drive) = open(&world, Tier::Flash, None);
    drive.hang();
    assert!(world.block_on(poll_immediate(device.read(Class::Client, 0, 100))).is_none());
    assert!(world.block_on(device.read(Class::Client, 5000, 100)).is_err());
    assert!((30..=40).contains(&world.elapsed().as_secs()));
    assert!(world.try_block_on(Duration::from_secs(100), device.retry()).is_none());

    drive.revive();
    world.block_on(device.retry());
    assert_eq!(device.stats().requests, 2);
    assert_eq!(world.block_on(device.read(Class::Client, 5000, 100)).unwrap().len(), 100);
}
