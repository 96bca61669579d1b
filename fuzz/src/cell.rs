//! A controller and four nodes, with a volume that the fuzzer owns as a gateway would.

use std::time::Duration;

use weir_commands::admin::{GetStatus, ListVolumes};
use weir_commands::recovery::BeginCell;
use weir_commands::snapshots::ListSnapshots;
use weir_commands::volumes::CreateVolumes;
use weir_controller::Config;
use weir_core::compat::{Gate, Software};
use weir_core::{Epoch, ExtentNumber, Policy, SessionId, VolumeId};
use weir_metastore::MemoryStore;
use weir_wire::Controllers;
use weir_wire::control::{Claim, Claimed, Garbage, Join, Lookup, Open, Purpose};
use weir_world::{Process, World};

use crate::node::{self, CONTROLLER};

pub struct Ownership {
    pub session: SessionId,
    pub volume: VolumeId,
    pub epoch: Epoch,
}

/// The process runs on even if the controller refuses its store.
pub fn start_controller(world: &World, store: &MemoryStore) -> Process {
    let second = Duration::from_secs(1);
    let config = Config { rebuild_after: second, encode_after: second, ..Config::new("c", CONTROLLER) };
    let process = world.start("controller");
    let serving = weir_controller::run(process.host(), config, store.connect(&process.host(), "c"));
    process.spawn(async { drop(serving.await) });
    process
}

/// Checks that the controller still answers, and that the next one can take over its records.
pub fn check_controller_and_successor(world: &World, store: &MemoryStore, controller: Process) {
    let controllers = Controllers::new(&world.host(), &[CONTROLLER.into()]);
    let ask = async || {
        controllers.call(&GetStatus).await;
        controllers.call(&ListVolumes).await;
        controllers.call(&ListSnapshots { volumes: Vec::new() }).await.unwrap();
    };
    assert!(world.try_block_on(Duration::from_secs(30), ask()).is_some());
    controller.crash();
    let _successor = start_controller(world, store);
    assert!(world.try_block_on(Duration::from_secs(30), ask()).is_some());
}

pub fn start_nodes(world: &World) -> [Process; 4] {
    ["n0", "n1", "n2", "n3"].map(|name| node::start(world, name, 16 << 20, &world.drives()))
}

pub fn create(name: &str) -> CreateVolumes {
    let policy = Policy::new(2, "2+1".parse().ok()).unwrap();
    CreateVolumes {
        request: 1,
        names: vec![name.into()],
        size_bytes: 1 << 20,
        policy,
        shared: false,
        tenant: None,
        cell: None,
        stays_uncompressed: Default::default(),
        flash: Default::default(),
        filled_by: Default::default(),
    }
}

impl Ownership {
    /// Of a new volume named `v`, with its first extent open.
    pub fn obtain(world: &World) -> Self {
        world.run_for(Duration::from_secs(1));
        let controllers = Controllers::new(&world.host(), &[CONTROLLER.into()]);
        world.block_on(async {
            controllers.call(&BeginCell { gate: Gate::early() }).await.unwrap();
            controllers.call(&create("v")).await.unwrap();
            let join = Join {
                software: Software::default(),
                name: "g".into(),
                address: "g:1".into(),
                client_address: String::new(),
                seen: None,
                succession: Default::default(),
            };
            let session = controllers.call(&join).await.unwrap();
            let volume = controllers.call(&Lookup::of("v")).await.unwrap().info.id;
            let claim =
                Claim { session, volume, held: None, writer: None, seen: None, claimant: Default::default() };
            let Ok(Claimed::Granted(attachment)) = controllers.call(&claim).await else {
                panic!("not granted")
            };
            let ownership = Self { session, volume, epoch: attachment.epoch };
            controllers.call(&ownership.open(attachment.next_extent)).await.unwrap();
            ownership
        })
    }

    pub fn open(&self, number: ExtentNumber) -> Open {
        let Self { volume, epoch, .. } = *self;
        Open {
            checkpoint_slots: Default::default(),
            notes: Default::default(),
            apart_from: Default::default(),
            volume,
            epoch,
            number,
            purpose: Purpose::Writes,
            slots: 8,
            waiting_slots: 0,
            avoid: vec![],
            lagging: vec![],
            garbage: Garbage::exactly(0),
        }
    }
}
