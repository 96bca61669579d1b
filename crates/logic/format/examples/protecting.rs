//! Prints what it costs to protect and reveal one slot, with and without encryption. See `journal/encryption.md`.

#![expect(clippy::disallowed_methods, reason = "it measures real time")]

use std::hint::black_box;
use std::time::Instant;

use bytes::{Bytes, BytesMut};
use weir_core::VolumeId;
use weir_core::compat::Added;
use weir_format::protection::{ExtentKey, Protection, SigningMethod, VolumeKey};
use weir_format::record::Record;

const SLOTS: u32 = 64;
const BATCHES: usize = 2000;

/// Returns the µs for one slot in the quickest batch.
fn best<T>(prepare: impl Fn(u32) -> T, work: impl Fn(u32, T)) -> f64 {
    let batch = |_| {
        let (inputs, began) = (Vec::from_iter((0..SLOTS).map(&prepare)), Instant::now());
        (0..).zip(inputs).for_each(|(number, input)| work(number, input));
        began.elapsed().as_secs_f64() * 1e6 / f64::from(SLOTS)
    };
    (0..BATCHES).map(batch).fold(f64::INFINITY, f64::min)
}

fn main() {
    let volume = VolumeId::default();
    let plain = |number: u32| {
        let mut slot = BytesMut::new();
        Record::Block(number.into()).push(&mut slot, volume, &[7; 4096]);
        slot.freeze()
    };
    println!("µs for a slot\tprotect\treveal\tshared\twith a key that is not kept");
    for name in ["signed", "encrypted"] {
        // All of these keys have the same place among those that are kept.
        let protection = |nth: u32| {
            let key =
                ExtentKey((u128::from(nth) << 16 | 1).to_le_bytes(), Added::always(SigningMethod::AesGcmSiv));
            Protection::of(Some(if name == "signed" { key } else { key.encrypting(VolumeKey([2; 32])) }))
        };
        let stored = |nth, number| Bytes::from(protection(nth).protect(number, plain(number)));
        let reveal =
            |nth, number, slot| drop(black_box(protection(nth).reveal(volume, [number], slot).unwrap()));
        let protect = best(plain, |number, slot| drop(black_box(protection(0).protect(number, slot))));
        let own = best(|number| stored(0, number), |number, slot| reveal(0, number, slot));
        let shared = best(|number| stored(0, number), |number, slot| reveal(0, number, slot.clone()));
        let anew = best(|number| stored(number, number), |number, slot| reveal(number, number, slot));
        println!("{name}\t{protect:.2}\t{own:.2}\t{shared:.2}\t{anew:.2}");
    }
}
