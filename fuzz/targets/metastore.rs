//! A damaged store or backup file is refused or read. Unless checksums were forged, what is read is right.
#![no_main]

use std::time::Duration;

use arbitrary::Arbitrary;
use libfuzzer_sys::fuzz_target;
use weir_core::checksum;
use weir_fuzz::Splice;
use weir_metastore::store::Image;
use weir_metastore::{Backup, MemoryStore, Overwrite, Records, Replica, backup, restore};
use weir_world::World;

#[derive(Arbitrary, Debug)]
enum Damage<'a> {
    Delete { entry: u8 },
    Copy { from: u8, entry: u8 },
    Change { entry: u8, splice: Splice<'a>, forge_checksum: bool },
}

/// The backup file is damaged along with the store's entries. Its checksum is keyed with this.
const FILE: &str = "the backup";

/// A store with a snapshot and a log, and all that it holds.
fn sound_store() -> (Image, Backup) {
    let (world, first, second) = (World::new(0), MemoryStore::default(), MemoryStore::default());
    let host = world.host();
    let write = async |store: &MemoryStore, keys: &[u8]| {
        let leadership =
            Replica::new(&host, store.connect(&host, "c"), "c:1").campaign(&mut Records::new()).await;
        for &key in keys {
            leadership.write(&[key], Some(&[key; 5]));
            leadership.write(&[key - 2], None);
            leadership.durable().await.unwrap();
        }
        backup(&host, store.connect(&host, "c")).await.unwrap().unwrap()
    };
    let contents = world.block_on(async {
        let early = write(&first, b"aeiou").await;
        restore(&host, second.connect(&host, "c"), early, Overwrite::Never, Duration::ZERO).await.unwrap();
        write(&second, b"cgk").await
    });
    (second.image(), contents)
}

thread_local! {
    static SOUND: (Image, Backup) = sound_store();
}

fuzz_target!(|damages: Vec<Damage>| {
    let (mut image, sound) = SOUND.with(Clone::clone);
    image.insert(FILE.into(), sound.to_bytes());
    let keys: Vec<String> = image.keys().cloned().collect();
    let key = |entry: u8| keys[usize::from(entry) % keys.len()].clone();
    let mut forged = false;
    for damage in damages {
        let (entry, value) = match damage {
            Damage::Delete { entry } => (entry, None),
            Damage::Copy { from, entry } => (entry, image.get(&key(from)).cloned()),
            Damage::Change { entry, splice, forge_checksum } => {
                let mut value = image.get(&key(entry)).map(|value| value.to_vec()).unwrap_or_default();
                splice.apply(&mut value);
                if forge_checksum && let Some((sum, rest)) = value.split_first_chunk_mut() {
                    *sum = (checksum(key(entry).as_bytes()) ^ checksum(rest)).to_le_bytes();
                    forged = true;
                }
                (entry, Some(value.into()))
            }
        };
        match value.filter(|value| !value.is_empty()) {
            Some(value) => image.insert(key(entry), value),
            None => image.remove(&key(entry)),
        };
    }

    if let Some(Ok(read)) = image.remove(FILE).map(|file| Backup::from_bytes(&file)) {
        assert!(forged || read == sound);
    }
    let (world, store) = (World::new(0), MemoryStore::default());
    let (host, is_empty) = (world.host(), image.is_empty());
    store.replace(image);
    world.try_block_on(Duration::from_secs(10), async {
        let mut records = Records::new();
        let leadership = Replica::new(&host, store.connect(&host, "c"), "c:1").campaign(&mut records).await;
        assert!(forged || is_empty || records == sound.records);
        leadership.write(b"key", Some(b"value"));
        let _ = leadership.durable().await;
    });
});
