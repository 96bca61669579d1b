//! A disk keeps the format that it was given.

use weir_core::checksum;

use crate::rig::*;

/// Makes an empty disk one that an earlier release has formatted.
fn relabel(rig: &mut Rig, format: u32) {
    rig.process.crash();
    let journal = rig.world.start("formatter").mount(&rig.flash).open("journal").unwrap();
    let mut label = rig.world.block_on(journal.read(0, 512)).unwrap();
    label[8..12].copy_from_slice(&format.to_le_bytes());
    let sum = checksum(&label[..508]);
    label[508..].copy_from_slice(&sum.to_le_bytes());
    rig.world.block_on(journal.commit(vec![(0, vec![label.repeat(8).into()])])).unwrap();
    rig.restart();
}

#[test]
fn only_the_spindles_of_format_3_have_holes() {
    for (format, place) in [(1, 1_237_696), (2, 1_237_696), (3, 1_241_792)] {
        let mut rig = Rig::small(1);
        relabel(&mut rig, format);
        rig.put(1, 400).unwrap();
        assert_eq!(rig.slow.find(needle(1, 300).as_bytes())[0].1, place);
        rig.restart();
        rig.read(1, 0..400).unwrap();
        rig.read(1, 250..260).unwrap();
    }
}
