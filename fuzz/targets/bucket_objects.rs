//! The objects of a backup: as anybody can change them, and as somebody who has the key can.

#![no_main]

use libfuzzer_sys::fuzz_target;
use weir_commands::shipments::{Backup, BackupKey};
use weir_core::compat;
use weir_fuzz::Splice;
use weir_mover::section::{BLOCK_BYTES, Parcel, SECTION_BLOCKS};
use weir_mover::vault::seal::Seal;
use weir_mover::vault::{Table, pack};

fuzz_target!(|input: (Vec<(u16, u8)>, Splice, bool, &[u8])| {
    let (blocks, splice, has_key, record) = input;
    let seal = Seal::of(BackupKey([0; 32]), "pack");
    let block = |(number, byte): (u16, u8)| {
        (number % SECTION_BLOCKS, vec![byte; BLOCK_BYTES * usize::from(byte > 0)].into())
    };
    let parcel = Parcel::from_iter(blocks.into_iter().take(200).map(block));
    let (whole, index_bytes) = pack::build(&seal, &parcel);
    if has_key {
        let (index, frames) = whole.split_at(index_bytes as usize);
        let mut index = seal.open_part(0, index).unwrap();
        splice.apply(&mut index);
        let index = seal.part(0, &index);
        pack::open(&seal, &[&index[..], frames].concat(), index.len() as u32);
    } else {
        let mut changed = whole.to_vec();
        splice.apply(&mut changed);
        assert!(pack::open(&seal, &changed, index_bytes) == (changed == whole).then_some(parcel));
    }
    let _ = (compat::decode::<Table>(record), compat::decode::<Backup>(record));
});
