//! One node, its drives, a controller that only answers its heartbeats, and a caller.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use weir_core::compat::{ClusterVersion, Gate};
use weir_core::{Heat, Incarnation, MetadataVersion, PieceId, Promotion, StoreId, TermNonce, slot};
use weir_device::{LocalDisks, StandInModel};
use weir_node::Config;
use weir_rpc as rpc;
use weir_rpc::{Call, Link, Pending};
use weir_wire::control::rejoin::RecordedDisks;
use weir_wire::control::{ControlCall, Heartbeat, HeartbeatReply, Refusal, Settings};
use weir_wire::node::*;
use weir_world::{DiskFaults, Drive, Drives, Process, World};

pub const SECOND: Duration = Duration::from_secs(1);
pub const HALF_LIFE: Duration = Duration::from_secs(30);

/// A node with three spindles.
pub fn config(capacity_mib: u64, flash_kib: u64, throttle: bool) -> Config {
    config_of(
        LocalDisks { capacity_bytes: capacity_mib << 20, spindles: 3, flash_bytes: flash_kib << 10 },
        throttle,
    )
}

pub fn config_of(disks: LocalDisks, throttle: bool) -> Config {
    let flash_model = StandInModel::Flash { iops: 80_000, bytes_per_second: 500_000_000 };
    Config {
        name: "node".into(),
        listen: "node:1".into(),
        advertise: "node:1".into(),
        controllers: vec!["gone:1".into(), "test:1".into()],
        labels: Default::default(),
        disks: disks.files_in("", throttle.then_some(flash_model)),
        format_foreign: false,
        connection_threads: 1,
    }
}

pub fn metadata_version(revision: u64) -> MetadataVersion {
    MetadataVersion { store: StoreId(1), revision, term_nonce: TermNonce(1) }
}

pub fn needle(piece: u64, index: u32) -> String {
    format!("<slot {index} of piece {piece}>")
}

/// What those slots of that piece always hold.
pub fn slots(piece: u64, indices: Range<u32>) -> Bytes {
    let mut slots = BytesMut::new();
    for index in indices {
        let mut block = [(piece + u64::from(index)) as u8 | 1; slot::BLOCK_BYTES];
        let name = needle(piece, index);
        block[..name.len()].copy_from_slice(name.as_bytes());
        slot::push(&mut slots, &block, [7; slot::TAG_BYTES]);
    }
    slots.freeze()
}

#[derive(Default)]
pub struct Controller {
    pub last_heartbeat: RefCell<Option<Heartbeat>>,
    /// What it answers a node that asks which disks are its own.
    pub recorded: RefCell<Option<RecordedDisks>>,
    /// It then cannot tell which disks are the node's.
    pub is_erased: Cell<bool>,
    pub holds_back: Cell<bool>,
    pub cluster_version: Cell<ClusterVersion>,
    /// How far its store has come beyond the first revision.
    pub changes: Cell<u64>,
    pub failovers: Cell<u64>,
}

pub struct Rig {
    pub link: Link,
    pub controller: Rc<Controller>,
    pub config: Config,
    pub drives: Drives,
    pub process: Process,
    pub world: World,
}

impl Rig {
    pub fn small(seed: u64) -> Self {
        Self::new(seed, config(16, 2048, false))
    }

    pub fn new(seed: u64, config: Config) -> Self {
        Self::at(ClusterVersion::OF_THIS_RELEASE, seed, config)
    }

    /// The cell is at the version before this release's, until its controller is given another.
    pub fn before_upgrade(seed: u64, config: Config) -> Self {
        Self::at(ClusterVersion::default(), seed, config)
    }

    fn at(version: ClusterVersion, seed: u64, config: Config) -> Self {
        let (world, controller) = (World::new(seed), Rc::new(Controller::default()));
        controller.cluster_version.set(version);
        let (host, heard) = (world.host(), controller.clone());
        host.spawn(rpc::serve(host.clone(), host.listen("test:1").unwrap(), move |call, _| {
            if let ControlCall::WhichDisks(_, responder) = call {
                let recorded = heard.recorded.borrow().clone();
                return responder.reply(if heard.is_erased.get() {
                    Err(weir_wire::types::NotActive)
                } else {
                    Ok(recorded)
                });
            }
            let ControlCall::Heartbeat(heartbeat, responder) = call else { return };
            if heard.recorded.borrow().as_ref().is_some_and(|it| it.identity != heartbeat.disk) {
                return responder.reply(Ok(Err(Refusal::OtherDisks(Gate::early()))));
            }
            heard.last_heartbeat.replace(Some(heartbeat));
            let settings = Settings {
                cluster_version: heard.cluster_version.get(),
                encode_after: SECOND,
                heat_half_life: HALF_LIFE,
                max_extent_slots: 256,
                rebuild_after: Default::default(),
                after_blackout: Default::default(),
            };
            responder.reply(Ok(Ok(HeartbeatReply {
                restoration: Default::default(),
                metadata_version: MetadataVersion {
                    term_nonce: TermNonce(1 + heard.failovers.get()),
                    ..metadata_version(1 + heard.changes.get())
                },
                settings,
                reconciled: !heard.holds_back.get(),
                is_provisional: Default::default(),
                confirms_blank_files: Default::default(),
                released: Default::default(),
            })));
        }));
        let (link, process) = (Link::new(&host, "node:1"), world.start("node"));
        let mut rig = Self { link, controller, config, drives: world.drives(), process, world };
        rig.restart();
        rig
    }

    /// Crashes the node if it is alive, starts it, and waits until a heartbeat has been answered.
    pub fn restart(&mut self) {
        self.start();
        self.next_heartbeat();
    }

    /// Crashes the node if it is alive, and starts it without waiting.
    pub fn start(&mut self) {
        self.process.crash();
        self.world.run_for(SECOND / 10);
        self.controller.last_heartbeat.take();
        self.process = self.world.start("node");
        let node =
            weir_node::run(self.process.host(), self.config.clone(), self.process.attach(&self.drives));
        self.process.spawn(async { panic!("the node has not started: {}", node.await.unwrap_err()) });
        self.link = Link::new(&self.world.host(), "node:1");
    }

    pub fn next_heartbeat(&self) -> Heartbeat {
        self.controller.last_heartbeat.take();
        for _ in 0..6000 {
            self.world.run_for(SECOND / 100);
            if self.controller.last_heartbeat.borrow().is_some() {
                self.world.run_for(SECOND / 100);
                return self.controller.last_heartbeat.borrow().clone().unwrap();
            }
        }
        panic!("the node is silent");
    }

    /// From now on the controller turns the node away if it has other disks than now.
    pub fn record_disks(&self) {
        let identity = self.next_heartbeat().disk;
        self.controller.recorded.replace(Some(RecordedDisks {
            identity,
            paths: vec![],
            list_changes: None,
            leave: None,
        }));
    }

    pub fn incarnation(&self) -> Incarnation {
        self.controller.last_heartbeat.borrow().as_ref().unwrap().incarnation
    }

    pub fn wait<C: Call>(&self, pending: Pending<C>) -> C::Reply {
        self.world.try_block_on(600 * SECOND, pending).expect("the call is stuck").unwrap().0
    }

    pub fn call<C: Call>(&self, call: &C) -> C::Reply {
        self.wait(self.link.call_with(call, Bytes::new()))
    }

    pub fn send_append(
        &self,
        piece: u64,
        capacity_slots: u32,
        indices: Range<u32>,
        heat: Heat,
    ) -> Pending<Append> {
        let (incarnation, at, heat) = (self.incarnation(), indices.start, vec![heat; indices.len()]);
        let append = Append {
            // Each piece is another volume's, as most open pieces on a node are.
            flow: weir_wire::node::Flow { id: piece as u32 + 1, ..Default::default() },
            piece: PieceId(piece),
            incarnation,
            capacity_slots,
            at,
            acknowledged_slots: at,
            opened: None,
            heat,
        };
        self.link.call_with(&append, slots(piece, indices))
    }

    pub fn append(&self, piece: u64, capacity_slots: u32, indices: Range<u32>) -> Result<(), NodeError> {
        self.wait(self.send_append(piece, capacity_slots, indices, Heat::COLD)).map(drop)
    }

    pub fn send_put(&self, piece: u64, capacity_slots: u32, indices: Range<u32>, last: bool) -> Pending<Put> {
        let (at, class) = (indices.start, Class::Background);
        let put = Put {
            piece: PieceId(piece),
            capacity_slots,
            at,
            last,
            class,
            heat: Vec::new(),
            is_urgent: Default::default(),
        };
        self.link.call_with(&put, slots(piece, indices))
    }

    pub fn put(&self, piece: u64, length: u32) -> Result<(), NodeError> {
        self.wait(self.send_put(piece, length, 0..length, true))
    }

    pub fn catch_up(&self, piece: u64, capacity_slots: u32, indices: Range<u32>) -> Result<(), NodeError> {
        let catch_up = CatchUp { piece: PieceId(piece), capacity_slots, at: indices.start };
        self.wait(self.link.call_with(&catch_up, slots(piece, indices)))
    }

    /// Panics on a wrong answer.
    pub fn read_with(
        &self,
        piece: u64,
        indices: Range<u32>,
        promotion: Option<Promotion>,
    ) -> Result<(), NodeError> {
        let (at, count) = (indices.start, indices.len() as u32);
        let read = Read {
            piece: PieceId(piece),
            at,
            count,
            class: Class::Client,
            flow: Default::default(),
            promotion,
        };
        let (outcome, got) = self.world.block_on(self.link.call_with(&read, Bytes::new())).unwrap();
        outcome
            .map(|_| assert!(got == slots(piece, indices.clone()), "piece {piece} is wrong in {indices:?}"))
    }

    pub fn read(&self, piece: u64, indices: Range<u32>) -> Result<(), NodeError> {
        self.read_with(piece, indices, None)
    }

    pub fn fence(&self, piece: u64, incarnation: Incarnation) -> Result<Fenced, NodeError> {
        self.call(&Fence { piece: PieceId(piece), incarnation, restoration: Default::default() })
    }

    pub fn send_seal_and_delete(&self, seal: &[(u64, u32)], delete: &[u64]) -> Pending<SealAndDelete> {
        let seal = seal.iter().map(|&(piece, slots)| (PieceId(piece), slots)).collect();
        let seal_and_delete = SealAndDelete {
            restoration: Default::default(),
            provenances: Default::default(),
            metadata_version: metadata_version(1),
            seal,
            delete: delete.iter().copied().map(PieceId).collect(),
        };
        self.link.call_with(&seal_and_delete, Bytes::new())
    }

    /// Returns the pieces that are lacking.
    pub fn seal_and_delete(&self, seal: &[(u64, u32)], delete: &[u64]) -> Vec<u64> {
        self.wait(self.send_seal_and_delete(seal, delete)).unwrap().into_iter().map(|piece| piece.0).collect()
    }

    /// Each piece with its length and the space that it takes.
    pub fn piece_list(&self) -> Vec<(u64, u32, u32)> {
        let pieces = self
            .call(&Inventory { metadata_version: metadata_version(1), open_incarnations: Default::default() })
            .unwrap()
            .pieces;
        pieces.iter().map(|held| (held.piece.0, held.slots, held.reserved_slots)).collect()
    }

    /// The drives whose paths start with `prefix`, such as "slow" or "flash".
    pub fn drives(&self, prefix: &str) -> Vec<Drive> {
        self.drives
            .all()
            .into_iter()
            .filter(|(path, _)| path.starts_with(prefix))
            .map(|(_, drive)| drive)
            .collect()
    }

    pub fn flash(&self) -> Drive {
        self.drives("flash").remove(0)
    }

    pub fn set_faults(&self, prefix: &str, faults: DiskFaults) {
        self.drives(prefix).iter().for_each(|drive| drive.set_faults(faults));
    }

    /// Damages every stored copy of a slot on these drives.
    pub fn flip(&self, prefix: &str, piece: u64, index: u32) {
        let mut copies = 0;
        for drive in self.drives(prefix) {
            for offset in drive.find(needle(piece, index).as_bytes()) {
                drive.flip_bit(offset + 100);
                copies += 1;
            }
        }
        assert!(copies > 0, "slot {index} of piece {piece} is not on {prefix}");
    }

    /// The longest piece that fits on each spindle while it is empty. This needs equal spindles.
    pub fn spindle_slots(&self) -> u32 {
        let profile = self.next_heartbeat().profile;
        ((profile.usable_bytes / u64::from(profile.spindles) - 4096) / slot::SLOT_BYTES as u64) as u32
    }

    /// Fills every spindle with a piece, to show that none has anything else.
    pub fn assert_is_empty(&self) {
        let (slots, spindles) = (self.spindle_slots(), self.drives("slow").len() as u64);
        (0..spindles).for_each(|nth| self.append((1 << 60) + nth, slots, 0..200).unwrap());
    }
}
