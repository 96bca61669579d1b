//! Holds the bucket's format to the sample that each release has written.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use weir_commands::identities::SnapshotIdentity;
use weir_commands::shipments::hydration::pin_of;
use weir_commands::shipments::{Backup, BackupKey, Place, Selection, ShipmentId};
use weir_core::Policy;
use weir_core::compat::VERSION;
use weir_host::bucket::Address;
use weir_world::{BucketFaults, SimBucket, World};

use super::{Reader, Vault, Writer};
use crate::copy::{Sink, Source};
use crate::section::{BLOCK_BYTES, Blocks, Parcel, SECTION_BYTES};

const FIRST_VERSION: u8 = 11;
const KEY: BackupKey = BackupKey(*b"the key of the sample's backups.");

fn backup(nth: u8) -> Backup {
    Backup {
        name: format!("web-1@2027010{nth}T030000Z-0000000{nth}"),
        place: Place { family: SnapshotIdentity([1; 16]), identity: SnapshotIdentity([nth; 16]) },
        unix_seconds: 1_798_772_400,
        size_bytes: 2 * SECTION_BYTES + 512,
        policy: Policy::with_usual_stripe(3).unwrap(),
        shared: false,
        tenant: Some("acme".into()),
        settings: Default::default(),
    }
}

/// The first has two frames in one pack. The second overwrites a block, trims one, and leaves a section as it is.
fn changes(nth: u8) -> BTreeMap<u64, Parcel> {
    let block = |number: u16| (number, format!("{nth}:{number:05} ").repeat(BLOCK_BYTES / 8).into());
    match nth {
        1 => [(0, (10..80).map(block).collect()), (2, [block(0)].into())].into(),
        _ => [(0, [block(11), (12, Default::default()), block(4095)].into())].into(),
    }
}

async fn write(vault: &Vault) {
    vault.prepare(&Address::Folder("/vault".into())).await.unwrap();
    for (nth, base) in [(1, None), (2, Some(backup(1)))] {
        let backup = backup(nth);
        let writer = Writer::begin(vault, &backup, base.as_ref(), None).await.unwrap().unwrap();
        for (section, parcel) in changes(nth) {
            let (_, plan) = writer.plan(section, parcel.keys().copied().collect()).await.unwrap();
            writer.write(section, plan, parcel).await.unwrap();
        }
        writer.commit().await.unwrap();
        vault.conclude(&backup).await.unwrap();
    }
}

fn files_below(folder: &Path) -> Vec<PathBuf> {
    let entries =
        std::fs::read_dir(folder).unwrap_or_else(|_| panic!("{folder:?} is missing: run `make samples`"));
    entries
        .map(|it| it.unwrap().path())
        .flat_map(|it| if it.is_dir() { files_below(&it) } else { vec![it] })
        .collect()
}

fn samples() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../samples")
}

fn load(bucket: &SimBucket, folder: &Path) {
    for file in files_below(folder) {
        let path = file.strip_prefix(folder).unwrap().to_str().unwrap();
        bucket.tamper(path, Some(std::fs::read(&file).unwrap().into()));
    }
}

#[test]
fn formats_match_their_samples() {
    for version in FIRST_VERSION..=VERSION {
        let folder = samples().join(format!("{version}/bucket"));
        let world = World::new(0);
        let bucket = SimBucket::new(&world.host());
        let vault = Vault::new(&world.host(), Rc::new(bucket.clone()), KEY);
        // A sample that is there is never written again, since users have buckets like it.
        if version == VERSION && !folder.exists() && std::env::var_os("WEIR_WRITE_SAMPLES").is_some() {
            world.block_on(write(&vault));
            for (path, object) in bucket.objects() {
                std::fs::create_dir_all(folder.join(&path).parent().unwrap()).unwrap();
                std::fs::write(folder.join(path), object).unwrap();
            }
        }
        load(&bucket, &folder);
        let roll = world.block_on(vault.roll(backup(1).place)).unwrap();
        assert!(!roll.is_incomplete && roll.members.len() == if version == FIRST_VERSION { 0 } else { 2 });
        let found = world.block_on(vault.find(Selection::Page { volume: None, after: None })).unwrap();
        assert_eq!(found.backups, [backup(1), backup(2)]);
        let mut expected = BTreeMap::<u64, Parcel>::new();
        for (backup, nth) in found.backups.iter().zip(1..) {
            changes(nth)
                .into_iter()
                .for_each(|(section, parcel)| expected.entry(section).or_default().extend(parcel));
            let reader = world.block_on(Reader::open(&vault, backup)).unwrap();
            for section in 0..3 {
                let read = world.block_on(reader.read(section, &Blocks::ALL)).unwrap();
                assert!(
                    read == expected.get(&section).cloned().unwrap_or_default(),
                    "section {section} of {}",
                    backup.name
                );
            }
        }
    }
}

#[test]
fn a_mover_that_is_paused_for_a_year_brings_no_deleted_backup_back() {
    let world = World::new(0);
    let bucket = SimBucket::new(&world.host());
    let vault = Vault::new(&world.host(), Rc::new(bucket.clone()), KEY);
    let [first, second] = [1, 2].map(backup);
    let delete = |it: &Backup| world.block_on(vault.delete(&it.name, Some(it.place))).unwrap();
    let found = |selection| world.block_on(vault.find(selection)).unwrap().backups;
    let paused = world.block_on(Writer::begin(&vault, &first, None, None)).unwrap().unwrap();
    world.block_on(write(&vault));
    delete(&first);
    world.run_for(std::time::Duration::from_secs(365 * 86_400));
    delete(&second);

    world.block_on(paused.commit()).unwrap();
    assert_eq!(found(Selection::Page { volume: None, after: None }), []);
    assert_eq!(found(Selection::One(first.name.clone())), []);
    world.block_on(vault.conclude(&first)).unwrap_err();
    let mut left = bucket.objects().into_keys();
    assert_eq!(left.find(|it| it.starts_with("backups/") || it.contains("/tables/")), None);
}

#[test]
fn a_pin_that_is_paused_anywhere_during_a_deletion_keeps_every_pack_or_fails() {
    let race = |step: u32| {
        let world = World::new(step.into());
        let vault = Vault::new(&world.host(), Rc::new(SimBucket::new(&world.host())), KEY);
        let (backup, id) = (backup(2), ShipmentId(7));
        world.block_on(write(&vault));
        let mut pin = std::pin::pin!(Reader::pin(&vault, &backup, id));
        let early = world.try_block_on(std::time::Duration::from_millis(step.into()), &mut pin);
        world.block_on(vault.delete(&backup.name, Some(backup.place))).unwrap();
        let is_pinned = early.unwrap_or_else(|| world.block_on(pin)).is_ok();
        if is_pinned {
            let reader = world.block_on(Reader::pinned(&vault, &backup, id)).unwrap();
            assert_eq!(world.block_on(reader.read(0, &Blocks::ALL)).unwrap().len(), 71, "step {step}");
        }
        is_pinned
    };
    let outcomes = Vec::from_iter((0..160).map(race));
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

/// Release 0.4.0 has written three backups of a template, then one of an untouched clone, and a pin of the first.
mod of_the_first_release {
    use super::*;

    const PIN: ShipmentId = ShipmentId(0x90f0_cda1_3390_e04c);
    /// What the first block of each section is filled with, in the order of the backups' names.
    const FILLINGS: [[u8; 3]; 4] = [[4, 5, 3], [1, 2, 3], [4, 2, 3], [4, 5, 3]];
    const PINNED: usize = 1;

    fn assert_holds(world: &World, reader: &Reader, nth: usize) {
        for (section, filling) in (0..).zip(FILLINGS[nth]) {
            let read = world.block_on(reader.read(section, &Blocks::ALL)).unwrap();
            assert!(
                read == [(0, vec![filling; BLOCK_BYTES].into())].into(),
                "section {section} of backup {nth}"
            );
        }
    }

    /// Unless it `is_listed` before the faults, the backups' names come from a copy of the bucket.
    fn delete_in_turn(first: usize, faults: BucketFaults, is_listed: bool) {
        let world = World::new(0);
        let [(bucket, vault), (_, copy)] = [(); 2].map(|()| {
            let bucket = SimBucket::new(&world.host());
            load(&bucket, &samples().join("bucket-of-0.4.0"));
            (bucket.clone(), Vault::new(&world.host(), Rc::new(bucket), KEY))
        });
        let listing =
            if is_listed { &vault } else { &copy }.find(Selection::Page { volume: None, after: None });
        let backups = world.block_on(listing).unwrap().backups;
        assert_eq!(backups.len(), FILLINGS.len());
        bucket.set_faults(faults);
        let order = [0, 1, 2, 3].map(|nth| (first + nth) % 4);
        for (gone, &nth) in order.iter().enumerate() {
            for &left in &order[gone..] {
                assert_holds(&world, &world.block_on(Reader::open(&vault, &backups[left])).unwrap(), left);
            }
            world.block_on(vault.delete(&backups[nth].name, Some(backups[nth].place))).unwrap();
        }
        assert_holds(&world, &world.block_on(Reader::pinned(&vault, &backups[PINNED], PIN)).unwrap(), PINNED);
        let (name, place) = pin_of(PIN, &backups[PINNED]);
        world.block_on(vault.delete(&name, Some(place))).unwrap();
        assert_eq!(bucket.objects().into_keys().find(|it| it.contains("/packs/")), None);
    }

    #[test]
    fn each_backup_and_the_pin_outlast_the_others_although_lists_lag_or_lack_their_tables_or_entries() {
        let lacking = |part: &str| BucketFaults { never_listed: vec![part.into()], ..Default::default() };
        let lagging = BucketFaults { list_lag: std::time::Duration::from_secs(60), ..Default::default() };
        for faults in [BucketFaults::default(), lacking("/tables/"), lacking("backups/"), lagging] {
            (0..4).for_each(|first| delete_in_turn(first, faults.clone(), false));
        }
    }

    /// Nothing leads to an untouched clone's backup but its table and its entry.
    fn hiding_the_clone() -> BucketFaults {
        let never_listed = vec!["/tables/15a87501".into(), "backups/clone".into()];
        BucketFaults { never_listed, ..Default::default() }
    }

    #[test]
    fn a_backup_that_has_been_listed_once_outlasts_the_others() {
        delete_in_turn(1, hiding_the_clone(), true);
    }

    #[test]
    #[should_panic(expected = "is missing")]
    fn a_backup_that_no_list_ever_shows_outlasts_the_others() {
        delete_in_turn(1, hiding_the_clone(), false);
    }
}
