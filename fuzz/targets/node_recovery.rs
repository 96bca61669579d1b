//! Whatever has been done to its files, a node starts, and returns no slot but the right one.
//!
//! The offsets are those of `docs/formats/node.md`.
#![no_main]

use std::time::Duration;

use arbitrary::Arbitrary;
use libfuzzer_sys::fuzz_target;
use weir_core::{Incarnation, PieceId, checksum};
use weir_fuzz::node::{ADDRESS, STAMP, slots, start_alone};
use weir_wire::node::{Append, Class, Inventory, Put, Read, Scrub, Settle};
use weir_wire::rpc::Link;
use weir_world::{Disk, DiskImage, World};

const PIECES: [PieceId; 3] = [PieceId(1), PieceId(2), PieceId(3)];
const SLOTS: u32 = 3;
/// Each with its disk: the slow tier, or flash.
const FILES: [(usize, &str); 3] = [(1, "journal"), (0, "spindle-0"), (0, "spindle-1")];
const DISK_ID_OFFSET: u64 = 12;
const TABLE_OFFSET: u64 = 4096;
const ROW_BYTES: usize = 32;

#[derive(Arbitrary, Debug)]
enum Damage<'a> {
    Overwrite(Place, &'a [u8]),
    Zero(Place, u16),
    Copy { from: Place, to: Place, bytes: u16 },
    ForgeRow { from: u8, to: u8, changes: Vec<(u8, u8)> },
}

#[derive(Arbitrary, Clone, Copy, Debug)]
struct Place {
    file: u8,
    offset: u16,
}

fn first_append(piece: PieceId, incarnation: Incarnation) -> Append {
    Append { piece, incarnation, capacity_slots: 8, at: 0, acknowledged_slots: 0, opened: None, heat: vec![] }
}

/// One piece that was put, one that was appended and sealed, and one that is still open.
fn sound_disks() -> [DiskImage; 2] {
    let world = World::new(0);
    let disks = [world.disk(), world.disk()];
    let (node, incarnation) = start_alone(&world, &disks).unwrap();
    let link = Link::new(&world.host(), ADDRESS);
    world.block_on(async {
        let [whole, sealed, open] = PIECES;
        let put = Put {
            piece: whole,
            capacity_slots: SLOTS,
            at: 0,
            last: true,
            class: Class::Repair,
            heat: vec![],
        };
        link.call_with(&put, slots(whole, 0..SLOTS)).await.unwrap().0.unwrap();
        for piece in [sealed, open] {
            let append = first_append(piece, incarnation);
            link.call_with(&append, slots(piece, 0..SLOTS)).await.unwrap().0.unwrap();
        }
        link.call(&Settle { stamp: STAMP, seal: vec![(sealed, SLOTS)], delete: vec![] })
            .await
            .unwrap()
            .unwrap();
    });
    node.crash();
    disks.each_ref().map(Disk::image)
}

thread_local! {
    static SOUND: [DiskImage; 2] = sound_disks();
}

async fn inflict(world: &World, disks: &[Disk; 2], damages: &[Damage<'_>]) {
    let vandal = world.start("vandal");
    let files = FILES.map(|(disk, name)| vandal.mount(&disks[disk]).open(name).unwrap());
    let file = |place: Place| &files[usize::from(place.file) % files.len()];
    let read =
        async |place: Place, bytes| file(place).read(place.offset.into(), bytes).await.unwrap().to_vec();
    let in_journal = |offset: u64| Place { file: 0, offset: offset as u16 };
    let row = |number: u8| in_journal(TABLE_OFFSET + u64::from(number) * ROW_BYTES as u64);
    for damage in damages {
        let (place, bytes) = match *damage {
            Damage::Overwrite(place, bytes) => (place, bytes.to_vec()),
            Damage::Zero(place, bytes) => (place, vec![0; bytes.into()]),
            Damage::Copy { from, to, bytes } => (to, read(from, bytes.into()).await),
            Damage::ForgeRow { from, to, ref changes } => {
                let mut fields = read(row(from), ROW_BYTES - 4).await;
                changes.iter().for_each(|&(at, value)| fields[usize::from(at) % (ROW_BYTES - 4)] = value);
                let salted = [&fields[..], &read(in_journal(DISK_ID_OFFSET), 8).await].concat();
                (row(to), [&fields[..], &checksum(&salted).to_le_bytes()].concat())
            }
        };
        file(place).commit(vec![(place.offset.into(), vec![bytes.into()])]).await.unwrap();
    }
}

fuzz_target!(|damages: Vec<Damage>| {
    let world = World::new(1);
    let disks = [world.disk(), world.disk()];
    SOUND.with(|images| disks.iter().zip(images).for_each(|(disk, image)| disk.restore(image)));
    world.block_on(inflict(&world, &disks, &damages));

    let (_node, incarnation) = start_alone(&world, &disks).expect("the node starts");
    let link = Link::new(&world.host(), ADDRESS);
    world.block_on(async {
        // New data, in whatever space the node now takes to be free.
        let piece = PieceId(1 << 40);
        let append = first_append(piece, incarnation);
        let _ = link.call_with(&append, slots(piece, 0..SLOTS)).await.unwrap();
        world.host().sleep(Duration::from_secs(1)).await;

        for (piece, at) in PIECES.into_iter().flat_map(|piece| (0..=SLOTS).map(move |at| (piece, at))) {
            let read = Read { piece, at, count: 1, class: Class::Client, granule: None };
            match link.call_with(&read, Default::default()).await.unwrap() {
                (Ok(()), slot) => assert!(at < SLOTS && slot == slots(piece, at..at + 1)),
                (Err(_), _) => assert!(at == SLOTS || !damages.is_empty()),
            }
        }
        link.call(&Scrub { after: None, budget_bytes: 1 << 20 }).await.unwrap().unwrap();
        let held = link.call(&Inventory { stamp: STAMP }).await.unwrap().unwrap().pieces;
        let delete = held.iter().map(|holding| holding.piece).collect();
        link.call(&Settle { stamp: STAMP, seal: vec![], delete }).await.unwrap().unwrap();
    });
});
