//! The rectangles and shapes in records and calls: what decodes is encoded again as the same thing, and upsets no rule.
#![no_main]

use libfuzzer_sys::fuzz_target;
use weir_core::{ExtentNumber, Lineage, VolumeId, compat};
use weir_format::extent::Shape;
use weir_format::runs::{Keeper, Rectangle, Replacement, Tiling};

type Input = (Vec<Rectangle>, Replacement, Option<Shape>);

fuzz_target!(|bytes: &[u8]| {
    let Ok(input) = postcard::from_bytes::<Input>(bytes) else { return };
    assert_eq!(compat::decode(&compat::encode(&input)), Ok(input.clone()));
    let (rectangles, replacement, shape) = input;
    if let Some(shape) = shape {
        assert!(shape.twin_of(shape.directory_slots().end - 1) == Some(shape.slots() - 1));
    }
    let mut tiling = Tiling::default();
    for (number, rectangle) in (0..).map(ExtentNumber).zip(rectangles) {
        assert!(rectangle.creator_in(&Lineage::of_new(VolumeId::default())).is_some());
        tiling.learn(rectangle, Some(number));
        assert_eq!(tiling.iter().filter(|(_, other)| other.overlaps(rectangle)).count(), 1);
    }
    let keeper = Keeper { kept: ExtentNumber(0)..ExtentNumber::END, replay_from: ExtentNumber::END };
    if replacement.objections(&keeper, tiling.iter()).next().is_none() {
        assert!(
            tiling
                .learn(replacement.rectangle, None)
                .iter()
                .all(|gone| replacement.sources.contains_key(gone))
        );
    }
});
