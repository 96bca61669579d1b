//! Whatever has been done to its disks, a node starts, and returns no slot but the right one.
//!
//! The offsets are those of `docs/reference/formats/node.md`.
#![no_main]

use std::time::Duration;

use arbitrary::Arbitrary;
use libfuzzer_sys::fuzz_target;
use weir_core::compat::ClusterVersion;
use weir_core::{Incarnation, PieceId};
use weir_fuzz::node::{ADDRESS, METADATA_VERSION, forge_frame, slots, start_alone};
use weir_rpc::Link;
use weir_wire::node::{Append, Class, Inventory, NodeError, Put, Read, Scrub, SealAndDelete};
use weir_world::{DriveImage, Drives, World};

const PIECES: [PieceId; 3] = [PieceId(1), PieceId(2), PieceId(3)];
const SLOTS: u32 = 3;
const FILES: [&str; 3] = ["flash/journal", "slow/spindle-0", "slow/spindle-1"];
const PAGE_BYTES: u64 = 4096;

#[derive(Arbitrary, Debug)]
enum Damage<'a> {
    Overwrite(Place, &'a [u8]),
    Zero(Place, u16),
    Copy { from: Place, to: Place, bytes: u16 },
    ForgeHeader { frame: Place, changes: Vec<(u16, u8)> },
}

#[derive(Arbitrary, Clone, Copy, Debug)]
struct Place {
    file: u8,
    offset: u16,
}

fn first_append(piece: PieceId, incarnation: Incarnation) -> Append {
    Append {
        piece,
        flow: Default::default(),
        incarnation,
        capacity_slots: 8,
        at: 0,
        acknowledged_slots: 0,
        opened: None,
        heat: vec![],
    }
}

/// One piece that was put, one that was appended and sealed, and one that is still open.
fn sound_disks(version: ClusterVersion) -> [DriveImage; 3] {
    let world = World::new(0);
    let disks = world.drives();
    let (node, incarnation) = start_alone(&world, &disks, version).unwrap();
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
            is_urgent: Default::default(),
        };
        link.call_with(&put, slots(whole, 0..SLOTS)).await.unwrap().0.unwrap();
        for piece in [sealed, open] {
            let append = first_append(piece, incarnation);
            link.call_with(&append, slots(piece, 0..SLOTS)).await.unwrap().0.unwrap();
        }
        link.call(&SealAndDelete {
            restoration: Default::default(),
            provenances: Default::default(),
            metadata_version: METADATA_VERSION,
            seal: vec![(sealed, SLOTS)],
            delete: vec![],
        })
        .await
        .unwrap()
        .unwrap();
    });
    node.crash();
    FILES.map(|path| disks.get(path).unwrap().image())
}

thread_local! {
    static SOUND: [(ClusterVersion, [DriveImage; 3]); 2] =
 [ClusterVersion::default(), ClusterVersion::OF_THIS_RELEASE].map(|version| (version, sound_disks(version)));
}

fn inflict(disks: &Drives, damages: &[Damage<'_>]) {
    let drive = |place: Place| disks.get(FILES[usize::from(place.file) % FILES.len()]).unwrap();
    for damage in damages {
        match *damage {
            Damage::Overwrite(place, bytes) => drive(place).overwrite(place.offset.into(), bytes),
            Damage::Zero(place, bytes) => drive(place).overwrite(place.offset.into(), &vec![0; bytes.into()]),
            Damage::Copy { from, to, bytes } => {
                drive(to).overwrite(to.offset.into(), &drive(from).read(from.offset.into(), bytes.into()));
            }
            Damage::ForgeHeader { frame, ref changes } => {
                forge_frame(&drive(frame), u64::from(frame.offset) / PAGE_BYTES * PAGE_BYTES, changes);
            }
        }
    }
}

fuzz_target!(|damages: Vec<Damage>| {
    SOUND.with(Clone::clone).into_iter().for_each(|(version, images)| check(version, images, &damages));
});

fn check(version: ClusterVersion, images: [DriveImage; 3], damages: &[Damage<'_>]) {
    let world = World::new(1);
    let disks = world.drives();
    for (path, image) in FILES.into_iter().zip(images) {
        disks.insert(path, 512 << 10).restore(&image);
    }
    inflict(&disks, damages);

    let (_node, incarnation) = start_alone(&world, &disks, version).expect("the node starts");
    let link = Link::new(&world.host(), ADDRESS);
    world.block_on(async {
        // New data, in whatever space the node now takes to be free.
        let piece = PieceId(1 << 40);
        let append = first_append(piece, incarnation);
        let _ = link.call_with(&append, slots(piece, 0..SLOTS)).await.unwrap();
        world.host().sleep(Duration::from_secs(1)).await;

        for (piece, at) in PIECES.into_iter().flat_map(|piece| (0..=SLOTS).map(move |at| (piece, at))) {
            let read =
                Read { piece, at, count: 1, class: Class::Client, flow: Default::default(), promotion: None };
            match link.call_with(&read, Default::default()).await.unwrap() {
                (Ok(_), slot) => assert!(at < SLOTS && slot == slots(piece, at..at + 1)),
                (Err(_), _) => assert!(at == SLOTS || !damages.is_empty()),
            }
        }
        link.call(&Scrub { after: None, budget_bytes: 1 << 20 }).await.unwrap().unwrap();
        let is_forged = damages.iter().any(|damage| matches!(damage, Damage::ForgeHeader { .. }));
        let held = match link
            .call(&Inventory { metadata_version: METADATA_VERSION, open_incarnations: Default::default() })
            .await
            .unwrap()
        {
            // The node rightly believes a metadata version whose checksum fits.
            Err(NodeError::StaleStore) if is_forged => return,
            piece_list => piece_list.unwrap().pieces,
        };
        let delete = held.iter().map(|holding| holding.piece).collect();
        link.call(&SealAndDelete {
            restoration: Default::default(),
            provenances: Default::default(),
            metadata_version: METADATA_VERSION,
            seal: vec![],
            delete,
        })
        .await
        .unwrap()
        .unwrap();
    });
}
