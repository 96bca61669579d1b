//! Records that pass the store's checksums, and may be nonsense, are refused or decoded without a panic.
#![no_main]

use libfuzzer_sys::fuzz_target;
use weir_controller::RecordError;
use weir_fuzz::Splice;
use weir_fuzz::cell::{Ownership, start_controller, start_nodes};
use weir_metastore::{MemoryStore, Records, backup};
use weir_world::World;

/// At least one of each kind.
fn sound_records() -> Records {
    let (world, store) = (World::new(0), MemoryStore::default());
    let _cell = (start_controller(&world, &store), start_nodes(&world));
    Ownership::obtain(&world);
    world.block_on(backup(&world.host(), store.connect(&world.host(), "test"))).unwrap().unwrap().records
}

thread_local! {
    static SOUND: Records = sound_records();
}

fuzz_target!(|damages: Vec<(u8, bool, Splice)>| {
    let mut records = Vec::from_iter(SOUND.with(Clone::clone));
    let count = records.len();
    for (record, in_key, splice) in damages {
        let (key, value) = &mut records[usize::from(record) % count];
        splice.apply(if in_key { key } else { value });
    }
    let (records, metadata_version) = (Records::from_iter(records), weir_fuzz::node::METADATA_VERSION);
    let mut backup = weir_metastore::Backup { metadata_version, term: weir_core::Term(1), records };
    if weir_controller::restore(&mut backup, 0).is_ok() {
        // Each restore moves the counters on, so one that was forged near its limit rightly stops the second.
        let again = weir_controller::restore(&mut backup, 0);
        assert!(
            matches!(again, Ok(_) | Err(RecordError::Exhausted(_))),
            "what was restored is refused: {again:?}"
        );
    }
});
