//! Prints what each cipher takes for 4 KiB, by the library and with each width. See `journal/wide-ciphers.md`.
//!
//! `speeds THREADS` runs on so many threads at once. *Hot* bytes are in the core's cache, and *cold* ones in memory.

#![expect(clippy::disallowed_methods, reason = "it measures real time")]

use std::hint::black_box;
use std::time::Instant;

use aws_lc_rs::aead::AES_128_GCM;
use bytes::BytesMut;
use weir_ciphers::{AeadKey, SivKey, TAG_BYTES, Width, XtsKey};
use weir_core::slot::{self, SLOT_BYTES};

/// This is one record of TLS, with room to spare.
const UNIT_BYTES: usize = 4 * SLOT_BYTES;
const RECORD_BYTES: usize = 16 << 10;
const UNITS: usize = 4096;

/// Returns the mean µs for a quarter of a unit, when each thread goes round so many `units`.
fn timed<W: FnMut(&mut [u8])>(threads: usize, units: usize, make: impl Fn() -> W + Sync) -> f64 {
    let one = || {
        let (mut memory, mut work) = (vec![7; units * UNIT_BYTES], make());
        let began = Instant::now();
        (0..4 * UNITS).for_each(|nth| work(&mut memory[nth * 1021 % units * UNIT_BYTES..][..UNIT_BYTES]));
        began.elapsed().as_secs_f64() * 1e6 / (16 * UNITS * threads) as f64
    };
    std::thread::scope(|scope| {
        Vec::from_iter((0..threads).map(|_| scope.spawn(one))).into_iter().flat_map(|it| it.join()).sum()
    })
}

fn main() {
    let threads = std::env::args().nth(1).map_or(1, |it| it.parse().expect("a number of threads"));
    println!("µs for 4 KiB\tseal\topen\tXTS\ttag\tCRC");
    for (name, units) in [("hot", 4), ("cold", UNITS)] {
        for width in [None].into_iter().chain(Width::all().map(Some)) {
            let aead = || AeadKey::new(&AES_128_GCM, &[1; 16], width).unwrap();
            let seal = timed(threads, units, || {
                let (key, mut out) = (aead(), BytesMut::new());
                move |unit| {
                    out.clear();
                    key.seal([0; 12], b"head", &[&unit[..RECORD_BYTES]], &mut out);
                }
            });
            let open = timed(threads, units, || {
                let (key, mut record, mut nth) = (aead(), BytesMut::new(), 0);
                key.seal([0; 12], b"head", &[&[1; RECORD_BYTES]], &mut record);
                let mut messages = Vec::from_iter((0..units).map(|_| BytesMut::from(&[1; RECORD_BYTES][..])));
                let mut body = record.clone();
                move |_| {
                    nth += 1021;
                    let message = &mut messages[nth % units];
                    message.clear();
                    body.copy_from_slice(&record);
                    let moved = key.open([0; 12], b"head", &mut body, message).unwrap();
                    message.extend_from_slice(&body[moved..record.len() - TAG_BYTES]);
                }
            });
            let xts = timed(threads, units, || {
                let mut key = XtsKey::new(&std::array::from_fn(|nth| nth as u8), width);
                move |unit| {
                    unit.chunks_mut(SLOT_BYTES).for_each(|it| key.decrypt(9, it.first_chunk_mut().unwrap()))
                }
            });
            let tag = timed(threads, units, || {
                let key = SivKey::new(&[1; 16], width);
                move |unit| {
                    unit.chunks(SLOT_BYTES)
                        .for_each(|it| _ = black_box(key.for_nonce([2; 12]).tag(&it[..4104])))
                }
            });
            let sum = timed(threads, units, || {
                |unit| _ = black_box(slot::scan(unit).filter(|it| slot::is_intact(it)).count())
            });
            println!("{name}, {width:?}\t{seal:.2}\t{open:.2}\t{xts:.2}\t{tag:.2}\t{sum:.2}");
        }
    }
}
