//! Holds cold extents to the samples of each version.

use weir_core::compat;

use super::*;

/// zstd 1.6.0 made this of a block of sevens. A later one may compress differently, but must read it.
const FRAME: [u8; 19] = [40, 181, 47, 253, 96, 0, 15, 77, 0, 0, 16, 7, 7, 1, 0, 251, 247, 1, 22];

#[test]
fn formats_match_their_samples() {
    let entries = [
        (Name::block(7, at(9, 4)), vec![1; BLOCK_BYTES]),
        (Name::block(8, at(9, 5)), vec![2; BLOCK_BYTES]),
        (Name::block(300, at(3, 300)), FRAME.into()),
        (Name::block(301, at(3, 301)), vec![3; BLOCK_BYTES]),
        (Name::block(301, at(4, 0)), Vec::new()),
        (Name { key: Key::of(Subject::Leaf(0)), born: at(9, 6) }, vec![4; 20]),
        (Name { key: Key::of(Subject::Leaf(1)), born: at(9, 6) }, vec![5; 30]),
        (Name { key: Key::of(Subject::Index(0)), born: at(9, 7) }, vec![6; 10]),
        (Name::summary(at(9, 8)), FRAME.into()),
    ];
    let stored = Stored::pack(stripe("4+2"), &entries);
    assert_eq!(*stored.block(entries[2].0).unwrap(), [7; BLOCK_BYTES]);

    weir_samples::check("cold-extent", |samples| {
        if samples.version() >= 11 {
            samples.bytes("shape", &compat::encode(&stored.extent.shape));

            (0..stored.extent.shape.slots())
                .for_each(|it| samples.bytes(&format!("slot {it:02}"), stored.slot(it)));
        }
    });
}
