//! Whatever has been done to its copy of the metadata, a node starts, and has the last copy or says that it has none.
//!
//! The offsets are those of `docs/reference/formats/node.md`.
#![no_main]

use arbitrary::Arbitrary;
use bytes::Bytes;
use libfuzzer_sys::fuzz_target;
use weir_core::compat::{ClusterVersion, Gate};
use weir_fuzz::node::{ADDRESS, METADATA_VERSION, forge_frame, start_alone};
use weir_rpc::Link;
use weir_wire::recorder::{Ballot, Canvass, CopyId, FetchCopy, Label, Mandate, Promise, Record};
use weir_world::World;

const COPY_BYTES: u64 = 10_000;
const HEAD_BYTES: u64 = 16 << 10;

#[derive(Arbitrary, Debug)]
enum Damage<'a> {
    Overwrite { at: u32, bytes: &'a [u8] },
    ForgeHead { is_second: bool, changes: Vec<(u16, u8)> },
}

fn record(serial: u64) -> Record {
    let (ballot, copy) = (Ballot::default(), CopyId(serial));
    let promise = Promise {
        store: METADATA_VERSION.store,
        ballot,
        signature: vec![1; 4],
        unsaved_uses: Default::default(),
    };
    let label = Label { copy, bytes: COPY_BYTES, ballot, version: METADATA_VERSION, note: vec![2; 4] };
    let gate = Gate::open(ClusterVersion::OF_THIS_RELEASE).unwrap();
    Record { gate, mandate: Mandate { promise, serial, pace: None }, copy, at: 0, label: Some(label) }
}

fuzz_target!(|damages: Vec<Damage>| {
    let (world, version) = (World::new(0), ClusterVersion::OF_THIS_RELEASE);
    let (disks, contents) = (world.drives(), Bytes::from_iter((0..COPY_BYTES).map(|at| (at % 251) as u8)));
    let (node, _) = start_alone(&world, &disks, version).unwrap();
    let (link, gate) = (Link::new(&world.host(), ADDRESS), Gate::open(version).unwrap());
    world.block_on(link.call_with(&record(1), contents.clone())).unwrap().0.unwrap();
    node.crash();

    let flash = disks.get("flash/journal").unwrap();
    let end = flash.size_bytes() - 4096;
    for damage in &damages {
        match damage {
            Damage::Overwrite { at, bytes } => {
                let before_end = u64::from(*at) % (6 * HEAD_BYTES);
                flash.overwrite(end - before_end, &bytes[..bytes.len().min(before_end as usize)]);
            }
            Damage::ForgeHead { is_second, changes } => {
                forge_frame(&flash, end - (2 - u64::from(*is_second)) * HEAD_BYTES, changes)
            }
        }
    }

    let is_forged = damages.iter().any(|damage| matches!(damage, Damage::ForgeHead { .. }));
    let _node = start_alone(&world, &disks, version).expect("the node starts");
    let link = Link::new(&world.host(), ADDRESS);
    world.block_on(async {
        let kept = link.call(&Canvass { gate, mandate: None }).await.unwrap().unwrap().kept;
        assert!(kept.label.is_some() || !damages.is_empty());
        if let Some(Label { copy, bytes, .. }) = kept.label {
            let fetch = FetchCopy { gate, copy, at: 0, bytes: bytes as u32 };
            let (outcome, got) = link.call_with(&fetch, Bytes::new()).await.unwrap();
            assert!(outcome.is_ok() && (got == contents || is_forged));
        }
        let (outcome, _) = link.call_with(&record(2), contents.clone()).await.unwrap();
        assert!(outcome.is_ok() || is_forged, "the copy cannot be written again");
    });
});
