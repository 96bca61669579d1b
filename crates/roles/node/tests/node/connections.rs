//! Connections move between the node's threads without losing or reordering a byte.

use std::time::Duration;

use weir_core::{Heat, PieceId};
use weir_node::Config;
use weir_rpc::Link;
use weir_wire::node::{Class, NodeError, Read};

use crate::rig::*;

#[test]
fn calls_are_answered_rightly_while_their_connection_moves_between_threads() {
    for seed in 0..10 {
        let threads = 1 + seed as usize % 3;
        let mut rig = Rig::new(seed, Config { connection_threads: threads, ..config(256, 256 << 10, false) });
        rig.put(1, 400).unwrap();
        // That has the node lend its connections, and take them back, every few tenths of a second.
        rig.world.adjust(|conditions| conditions.buggify_rate = 0.5);
        let mut length = 0;
        for round in 0..60 {
            let (mut appends, mut reads) = (Vec::new(), Vec::new());
            for count in [1, 3, 20, if round % 25 == 24 { 300 } else { 2 }] {
                appends.push(rig.send_append(2, 4000, length..length + count, Heat::COLD));
                length += count;
                let (piece, class, flow) = (PieceId(1), Class::Client, Default::default());
                let read = Read { piece, at: 0, count: 400 / count, class, flow, promotion: None };
                reads.push((read.count, rig.link.call_with(&read, Default::default())));
                rig.world.run_for(Duration::from_micros(rig.world.host().random() % 3 * 20_000 + 50));
            }
            appends.into_iter().for_each(|append| _ = rig.wait(append).unwrap());
            for (count, read) in reads {
                assert!(rig.world.block_on(read).unwrap().1 == slots(1, 0..count), "seed {seed}");
            }
            if round % 7 == 0 {
                rig.link = Link::new(&rig.world.host(), "node:1");
            }
        }
        (0..length / 500).for_each(|nth| rig.read(2, nth * 500..nth * 500 + 500).unwrap());
        assert_eq!(rig.process.threads(), 1 + threads, "seed {seed}: no connection was lent");
    }
}

#[test]
fn a_thread_that_has_a_connection_passes_no_slot_that_is_damaged_or_has_moved() {
    for seed in 0..10 {
        let rig = Rig::new(seed, Config { connection_threads: 2, ..config(256, 8 << 10, seed % 2 == 0) });
        rig.put(1, 40).unwrap();
        // A slow disk that answers as quickly as this one is read like flash.
        (0..200).for_each(|nth| rig.read(1, nth * 7 % 40..nth * 7 % 40 + 1).unwrap());
        rig.flip("slow", 1, 5);
        rig.world.adjust(|conditions| conditions.buggify_rate = 0.5);
        for round in 0..150 {
            // The journal is much shorter than this piece, so its slots move while they are being read.
            let (end, heat) = (20 * (round + 1), Heat::KEPT);
            rig.wait(rig.send_append(2, 3000, end - 20..end, heat)).unwrap();
            (0..8).for_each(|nth| {
                rig.read(2, end.saturating_sub(9 + 30 * nth)..end.saturating_sub(30 * nth)).unwrap()
            });
            assert_eq!(rig.read(1, 3..8), Err(NodeError::Damaged { at: 5 }), "seed {seed}");
            rig.read(1, 6..20).unwrap();
            rig.world.run_for(Duration::from_millis(20));
        }
        assert_eq!(rig.process.threads(), 3, "seed {seed}: no connection was lent");
    }
}

#[test]
fn a_node_that_is_not_busy_starts_no_thread() {
    let rig = Rig::small(1);
    (0..100).for_each(|index| rig.append(1, 100, index..index + 1).unwrap());
    rig.world.run_for(SECOND);
    rig.read(1, 0..100).unwrap();
    assert_eq!(rig.process.threads(), 1);
}
