//! No sequence of calls stops a controller, or leaves records that the next one cannot take over.
#![no_main]

use libfuzzer_sys::fuzz_target;
use weir_commands::admin::{EvictClients, ListClients, *};
use weir_commands::snapshots::CreateSnapshots;
use weir_commands::volumes::{AttachMode, AttachmentChange, ChangeAttachments, DeleteVolumes};
use weir_core::compat::Software;
use weir_core::{DiskId, ExtentId, ExtentNumber, FencingToken, Incarnation, PieceId};
use weir_fuzz::calls::{Step, model, perform};
use weir_fuzz::cell::{Ownership, check_controller_and_successor, create, start_controller, start_nodes};
use weir_fuzz::node::CONTROLLER;
use weir_metastore::MemoryStore;
use weir_wire::control::versions::Holding;
use weir_wire::control::*;
use weir_wire::types::writers::{Attachment, AttachmentId, ConnectionId};
use weir_world::World;

fn heartbeat(name: &str) -> Heartbeat {
    let profile = NodeProfile {
        software: Software::default(),
        name: name.into(),
        address: format!("{name}:1"),
        labels: Default::default(),
        // Small, so that each takes one byte, which the fuzzer can replace whole.
        capacity_bytes: 100,
        usable_bytes: 100,
        flash_bytes: 100,
        spindles: 1,
    };
    Heartbeat {
        cached_pieces: Default::default(),
        profile,
        disk: DiskId(name.bytes().map(u64::from).sum()),
        incarnation: Incarnation(1),
        seen: None,
        relayed: Vec::new(),
        echo: Default::default(),
        answered_for: Default::default(),
        counters: Default::default(),
        load: Default::default(),
        damaged: vec![PieceId(1)],
        trouble: None,
        disks: Default::default(),
    }
}

fuzz_target!(|steps: Vec<Step>| {
    let (world, store) = (World::new(0), MemoryStore::default());
    let (controller, _nodes) = (start_controller(&world, &store), start_nodes(&world));
    let ownership @ Ownership { session, volume, epoch } = Ownership::obtain(&world);

    let (number, garbage, counters) = (ExtentNumber(1), Garbage::exactly(0), Default::default());
    let extent = ExtentId { volume, number };
    let (volumes, dying) = (vec![(volume, garbage)], vec![extent]);
    let cursor = Some(Cursor { term: weir_core::Term(1), notifications: 0, nodes: 0 });
    let attachment = Attachment::at(AttachmentId(1), "g".into(), String::new(), false);
    let holding = Holding::default();
    let commit = Commit {
        volume,
        epoch,
        serial: 1,
        checkpoint: vec![],
        delete: vec![number],
        garbage,
        holding,
        stored_bytes: 0,
    };
    let models = [
        model(&heartbeat("n0")),
        model(&heartbeat("n9")),
        model(&Join {
            software: Software::default(),
            name: "g".into(),
            address: "g:1".into(),
            client_address: String::new(),
            seen: None,
            succession: Default::default(),
        }),
        model(&Renew {
            flash: Default::default(),
            credit: Default::default(),
            hot_extents: Default::default(),
            takes_short_lease: Default::default(),
            dead_runs: Default::default(),
            relies_on: Default::default(),
            portal: Default::default(),
            tallies: Default::default(),
            late_nodes: Default::default(),
            session,
            seen: None,
            cursor,
            counters,
            garbage: volumes,
            dying,
            waits: vec![],
            has_codes: Default::default(),
            activity: vec![Activity { volume, revision: 0, usage: Default::default() }],
            shut_outs: vec![],
            in_use: Default::default(),
            unreached_nodes: Default::default(),
            latencies: Box::default(),
        }),
        model(&Claim {
            session,
            volume,
            held: Some(epoch),
            writer: Some(ConnectionId { fencing_token: FencingToken(1), attachment: None }),
            seen: None,
            claimant: Default::default(),
        }),
        model(&Release { volume, epoch }),
        model(&ownership.open(ExtentNumber(2))),
        model(&Open { purpose: Purpose::Cleaning { cold: true }, ..ownership.open(ExtentNumber(3)) }),
        model(&Seal { volume, epoch, lengths: vec![(number, 2)], garbage }),
        model(&commit),
        model(&Describe { extent }),
        model(&ListExtents { after: Some(extent) }),
        model(&create("w")),
        model(&DeleteVolumes { names: vec!["v".into()], force: false, seen: Default::default() }),
        model(&ChangeAttachments {
            volume,
            revision: 0,
            change: AttachmentChange::Attach(attachment, AttachMode::Force),
        }),
        model(&ListClients { volumes: vec![volume] }),
        model(&EvictClients {
            volumes: vec![volume],
            whom: weir_wire::types::writers::Whom::OtherTenants(None),
        }),
        model(&DrainNode { name: "n0".into() }),
        model(&ForgetNode { name: "n1".into(), even_with_last_copies: Default::default() }),
        model(&StartScrub),
        model(&CreateSnapshots {
            request: 1,
            names: vec!["v@a".into()],
            together: true,
            unix_seconds: 1,
            seen: Default::default(),
        }),
    ];
    perform(&world, CONTROLLER, &models, &steps);
    check_controller_and_successor(&world, &store, controller);
});
