//! Times the codec, checksums and allocation included: `cargo run --release -p weir-erasure --example timings`.

#![expect(clippy::disallowed_methods, reason = "a stopwatch is the point")]

use std::hint::black_box;
use std::time::Instant;

use bytes::BytesMut;
use weir_core::slot::{self, BLOCK_BYTES, TAG_BYTES};
use weir_core::{Geometry, Stripe};
use weir_erasure::{cut_row, rebuild};

fn median_micros<T>(work: impl Fn() -> T) -> f64 {
    let time = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    };
    let mut times: Vec<_> = (0..501).map(time).collect();
    times.sort();
    times[times.len() / 2].as_secs_f64() * 1e6
}

fn main() {
    println!("instructions: {}", rustfs_erasure_codec::galois_8::active_backend_name());
    for (data, parity) in [(4, 1), (4, 2), (16, 4)] {
        let stripe = Stripe::new(data, parity).expect("a valid stripe");
        for unit_slots in [1, Geometry::UNIT_SLOTS as usize] {
            let mut row = BytesMut::new();
            for index in 0..unit_slots * stripe.data() {
                slot::push(&mut row, &[index as u8; BLOCK_BYTES], [1; TAG_BYTES]);
            }
            let row = row.freeze();
            let have: Vec<_> = cut_row(stripe, row.clone()).into_iter().enumerate().skip(1).collect();
            let cut = median_micros(|| cut_row(stripe, row.clone()));
            let rebuilt = median_micros(|| rebuild(stripe, &have, 0));
            println!("{stripe}, units of {unit_slots} slots: cut_row {cut:.1} µs, rebuild {rebuilt:.1} µs");
        }
    }
}
