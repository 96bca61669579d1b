//! A large node with the traffic that it has at the peak of a crowded cell.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use weir_core::compat::Added;
use weir_core::{Heat, PieceId, slot};
use weir_device::{LocalDisks, StandInModel, Tier};
use weir_rpc::Link;
use weir_wire::node::{Class, InjectLatency, Put, Read, SealAndDelete};

use crate::rig::*;

const LOGS: usize = 30;
const EXTENT_SLOTS: u32 = 2048;
const RUN_SLOTS: u32 = 500;
const APPENDS_PER_SECOND: u32 = 3500;
/// These come to 110 MB/s.
const SIZES: [u32; 12] = [1, 1, 1, 1, 2, 4, 4, 8, 8, 16, 16, 32];
const FLUSHED_AFTER: Duration = Duration::from_millis(4500);

/// Writes and reads back pieces of sorted runs, as merges and repairs do.
fn keep_spindles_busy(rig: &Rig) {
    let (host, link) = (rig.world.host(), Rc::new(Link::new(&rig.world.host(), "node:1")));
    for stream in 1..=45u64 {
        let (clock, link) = (host.clone(), link.clone());
        host.spawn(async move {
            for piece in (stream << 32).. {
                let class = if stream % 3 == 0 { Class::Repair } else { Class::Background };
                let (is_urgent, heat) = (Added::always(()), Vec::new());
                let (id, count, began) = (PieceId(piece), RUN_SLOTS, clock.now());
                let put = Put { piece: id, capacity_slots: count, at: 0, last: true, class, heat, is_urgent };
                link.call_with(&put, slots(piece, 0..count)).await.unwrap().0.unwrap();
                let read = Read { piece: id, at: 0, count, class, flow: Default::default(), promotion: None };
                link.call_with(&read, Default::default()).await.unwrap().0.unwrap();
                let deletion = SealAndDelete {
                    restoration: Default::default(),
                    provenances: Default::default(),
                    metadata_version: metadata_version(1),
                    seal: Vec::new(),
                    delete: vec![id],
                };
                link.call_with(&deletion, Default::default()).await.unwrap().0.unwrap();
                clock.sleep_until(began + SECOND / 4).await;
            }
        });
    }
}

#[test]
fn logs_that_outlast_the_journal_neither_wait_for_its_room_nor_are_moved_about_in_it() {
    let disks = LocalDisks { capacity_bytes: 2 << 30, spindles: 12, flash_bytes: 1290 << 20 };
    let mut config = config_of(disks, true);
    for flash in config.disks.iter_mut().filter(|disk| disk.tier == Tier::Flash) {
        flash.stand_in = Some(StandInModel::Flash { iops: 160_000, bytes_per_second: 1_000_000_000 });
    }
    let rig = Rig::new(1, config);
    let (host, mut rng) = (rig.world.host(), rig.world.host().rng());
    // A busy thread learns of each completion this much later.
    rig.call(&InjectLatency { added_latency: SECOND / 1000 });
    keep_spindles_busy(&rig);
    let rates = WeightedIndex::new((1..=LOGS).map(|rank| (rank as f64).powf(-0.6))).unwrap();
    let (mut logs, mut sealed) = (Vec::from_iter((0..LOGS as u64).map(|piece| (piece, 0))), Vec::new());
    let (slow, appended) = (Rc::new(Cell::new(0)), Cell::new(0));
    let mut run_for = |seconds: u32| {
        for _ in 0..seconds * APPENDS_PER_SECOND {
            let ((piece, length), count) = (&mut logs[rng.sample(&rates)], SIZES[rng.random_range(0..12)]);
            if *length + count > EXTENT_SLOTS {
                sealed.push((host.now(), *piece));
                (*piece, *length) = (*piece + LOGS as u64, 0);
            }
            let call = rig.send_append(*piece, EXTENT_SLOTS, *length..*length + count, Heat::COLD);
            *length += count;
            appended.update(|slots| slots + count);
            let (clock, began, slow) = (host.clone(), host.now(), slow.clone());
            host.spawn(async move {
                call.await.unwrap().0.unwrap();
                slow.update(|slow| slow + u32::from(clock.now() - began > SECOND / 100));
            });
            for (_, piece) in sealed.extract_if(.., |(at, _)| host.now() - *at > FLUSHED_AFTER) {
                let deletion = rig.send_seal_and_delete(&[], &[piece]);
                host.spawn(async move { drop(deletion.await) });
            }
            rig.world.run_for((2 * SECOND / APPENDS_PER_SECOND).mul_f64(rng.random()));
        }
        (slow.take(), appended.take(), rig.next_heartbeat())
    };
    let ((.., before), (slow, slots, after)) = (run_for(1), run_for(8));
    let written_bytes = after.counters.since(before.counters).flash_written_bytes;
    assert!(slow < 8 * APPENDS_PER_SECOND / 100, "{slow} appends took over 10 ms");
    assert!(
        written_bytes < slot::bytes_of(slots) / 100 * 115,
        "flash got {written_bytes} bytes for {slots} slots"
    );
}
