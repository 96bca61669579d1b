//! No sequence of calls stops a node, or leaves disks that it cannot start from.
#![no_main]

use libfuzzer_sys::fuzz_target;
use weir_core::{Heat, PieceId, Promotion, Scheme, Stripe};
use weir_fuzz::calls::{Step, model, perform};
use weir_fuzz::node::{ADDRESS, METADATA_VERSION, start_alone};
use weir_wire::node::*;
use weir_world::World;

fuzz_target!(|steps: Vec<Step>| {
    let world = World::new(0);
    let disks = world.drives();
    let (node, incarnation) = start_alone(&world, &disks, Default::default()).unwrap();

    let (piece, class, capacity_slots, heat) = (PieceId(1), Class::Client, 8, Heat::of_reads(100));
    let stripe = Scheme::Stripe(Stripe::new(2, 1).unwrap());
    let source = |scheme: Scheme| Source {
        nodes: Default::default(),
        scheme,
        slots: 2,
        pieces: vec![(piece, Some(ADDRESS.into())); scheme.width()],
        relays: vec![ADDRESS.into()],
    };
    let targets = (0..3).map(|index| Target {
        index,
        piece: PieceId(10 + u64::from(index)),
        address: ADDRESS.into(),
        node: Default::default(),
    });
    let models = [
        model(&Append {
            flow: Default::default(),
            piece,
            incarnation,
            capacity_slots,
            at: 0,
            acknowledged_slots: 0,
            opened: None,
            heat: vec![],
        }),
        model(&Append {
            flow: Default::default(),
            piece,
            incarnation,
            capacity_slots,
            at: 1,
            acknowledged_slots: 1,
            opened: None,
            heat: vec![heat],
        }),
        model(&Put {
            piece,
            capacity_slots,
            at: 0,
            last: true,
            class,
            heat: vec![],
            is_urgent: Default::default(),
        }),
        model(&Read {
            flow: Default::default(),
            piece,
            at: 0,
            count: 1,
            class,
            promotion: Some(Promotion { after: 3, ..Promotion::alone(heat) }),
        }),
        model(&Fence { piece, incarnation, restoration: Default::default() }),
        model(&CatchUp { piece, capacity_slots, at: 0 }),
        model(&Rewarm {
            read: Read {
                piece,
                at: 0,
                count: 1,
                class,
                flow: Flow::default(),
                promotion: Some(Promotion::alone(heat)),
            },
            hot: vec![HotRun { slots: 1..2, heat }],
            source: source(stripe),
        }),
        model(&Demote { pieces: vec![piece] }),
        model(&Invalidate { ranges: vec![(piece, 0..1)] }),
        model(&Prefetch { piece, first: 0, after: 3 }),
        model(&ListHeat { piece }),
        model(&SealAndDelete {
            restoration: Default::default(),
            provenances: Default::default(),
            metadata_version: METADATA_VERSION,
            seal: vec![(piece, 2)],
            delete: vec![PieceId(2)],
        }),
        model(&Inventory { metadata_version: METADATA_VERSION, open_incarnations: Default::default() }),
        model(&Scrub { after: None, budget_bytes: 100 }),
        model(&Build {
            cross_check: Default::default(),
            salvage: Default::default(),
            source: source(Scheme::Copies(2)),
            selection: None,
            scheme: stripe,
            targets: targets.collect(),
            class,
        }),
        model(&CheckParity { source: source(stripe) }),
    ];
    perform(&world, ADDRESS, &models, &steps);

    node.lose_power();
    start_alone(&world, &disks, Default::default()).expect("the node starts again");
});
