//! The nodes: who they are, whether they answer, and whether their disks hold what the records say.

mod disks;
mod health;
mod heartbeat;
mod inventory;
mod maintenance;
mod pending_frees;
mod retire;
mod rollback_quorum;
mod settings;
mod validation;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};
use std::time::Duration;

pub use disks::DiskErrors;
pub use heartbeat::MAX_NODES;
pub use pending_frees::SealDeleteBatch;
pub use rollback_quorum::RollbackQuorum;
use rustc_hash::{FxHashMap, FxHashSet};
pub use validation::{History, Trust};
use weir_core::{ExtentId, Incarnation, NodeId, PieceId};
use weir_host::Instant;
use weir_placement::{NodeSpec, Standing};
use weir_wire::control::NodeView;
use weir_wire::status::{Counters, NodeLoad, NodeState};

use crate::records::{self, Key, NodeRecord};
use crate::state::ControllerState;

/// A node that has been silent for this long is suspect.
pub const SUSPECT_AFTER: Duration = Duration::from_millis(1500);
/// The time that nodes get on top of that to find a new controller.
const FAILOVER_GRACE: Duration = Duration::from_millis(2500);

/// Why a piece on a node that answers must be rebuilt all the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PieceFault {
    /// Absent or short. A later inventory may find it whole.
    Missing,
    /// Some slots fail their checksums. The others are still worth reading.
    Damaged,
    /// Parity that passes its checksums and disagrees with the data. It must never be read.
    Wrong,
}

pub struct Node {
    pub record: NodeRecord,
    pub domain: String,
    pub state: NodeState,
    /// Whether it has been welcomed in this term.
    pub heard: bool,
    ack: rollback_quorum::RevisionAck,
    /// It may have been given a new extent that the store has forgotten, and so has been waited for since then.
    awaited_since: Option<Instant>,
    last_heard: Instant,
    /// Since when its heartbeats have come through a standby.
    pub relayed_since: Option<Instant>,
    /// Grows while it is not up and shrinks slowly while it is, so that a node that flaps is lost in the end.
    pub downtime: Duration,
    pub absent_since: Instant,
    /// Only its maintenance keeps it from being lost.
    pub is_overdue: bool,
    pub trouble: Option<String>,
    /// The incarnations before this one, newest last.
    predecessors: Vec<Incarnation>,
    pub load: NodeLoad,
    pub disks: disks::NodeDisks,
    counters: Counters,

    /// The pieces that layouts name.
    pub pieces: FxHashMap<PieceId, ExtentId>,
    pub faults: FxHashMap<PieceId, PieceFault>,
    pub striped_bytes: u64,
    /// The extents for which it has been chosen as a new home.
    pub incoming: BTreeSet<ExtentId>,
    /// The pieces that jobs are writing.
    pub building: FxHashSet<PieceId>,
    pub inventory: inventory::Progress,
    pub unsettled: pending_frees::PendingFrees,
}

impl Node {
    pub fn name(&self) -> &str {
        &self.record.profile.name
    }

    pub fn spindles(&self) -> usize {
        self.record.profile.spindles.max(1) as usize
    }

    pub fn is_up(&self) -> bool {
        self.state == NodeState::Up
    }

    /// A new term writes to the nodes that were up, but cannot vouch for them before their inventories.
    pub fn is_unchecked(&self) -> bool {
        self.is_up() && !self.inventory.is_current()
    }

    /// How long it has left to speak before it is suspect.
    pub fn grace(&self, now: Instant) -> Duration {
        self.last_heard + SUSPECT_AFTER - now
    }

    /// Whatever it holds is owed a new home.
    pub fn is_leaving(&self) -> bool {
        self.state == NodeState::Lost || self.record.draining
    }

    /// At the operator's wish, it is given nothing.
    pub fn is_cordoned(&self) -> bool {
        self.record.draining || self.record.maintenance.is_some()
    }

    pub fn takes_pieces(&self) -> bool {
        self.is_up() && !self.is_cordoned() && !self.disks.refuses_new_data
    }

    pub fn answers(&self, now: Instant) -> bool {
        self.heard && !self.record.forgotten && now - self.last_heard < SUSPECT_AFTER
    }

    fn standing(&self) -> Standing {
        if self.is_leaving() {
            Standing::Gone
        } else if self.takes_pieces() {
            Standing::Accepting
        } else {
            Standing::Paused
        }
    }
}

#[derive(Default)]
pub struct Nodes {
    /// How long it should take to compare the inventories that have been asked for.
    left_to_compare: Duration,
    all: Vec<Node>,
    by_name: FxHashMap<String, NodeId>,
    /// Rises with every change that gateways can see.
    pub version: u64,
    last_watched: Option<Instant>,
    /// Processes that were turned away, by name: when, and why.
    pub refused: BTreeMap<String, (Instant, String)>,
}

impl Nodes {
    pub fn ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.all.len() as u32).map(NodeId)
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.ids().zip(&self.all)
    }

    pub fn named(&self, name: &str) -> Result<NodeId, String> {
        self.by_name.get(name).copied().ok_or_else(|| format!("there is no node '{name}'"))
    }

    pub fn views(&self) -> Vec<NodeView> {
        let view = |(id, node): (NodeId, &Node)| NodeView {
            id,
            name: node.name().into(),
            address: node.record.profile.address.clone(),
            labels: node.record.profile.labels.clone(),
            state: node.state,
            incarnation: node.record.incarnation,
            forgotten: node.record.forgotten,
            is_cordoned: node.is_cordoned() || node.disks.refuses_new_data,
            in_maintenance: node.record.maintenance.is_some(),
        };
        self.iter().map(view).collect()
    }
}

impl Index<NodeId> for Nodes {
    type Output = Node;

    fn index(&self, id: NodeId) -> &Node {
        &self.all[id.0 as usize]
    }
}

impl IndexMut<NodeId> for Nodes {
    fn index_mut(&mut self, id: NodeId) -> &mut Node {
        &mut self.all[id.0 as usize]
    }
}

impl ControllerState {
    /// A node of an earlier term is taken to be as it was, so that a failover disturbs no write.
    pub fn inherit_node(&mut self, record: NodeRecord, pieces: FxHashMap<PieceId, ExtentId>) {
        let state = if record.lost { NodeState::Lost } else { NodeState::Up };
        let id = self.add_node(record, state);
        self.nodes[id].pieces = pieces;
        let node = &mut self.nodes[id];
        node.last_heard += FAILOVER_GRACE;
        node.awaited_since = node.takes_pieces().then_some(node.last_heard);
    }

    fn add_node(&mut self, record: NodeRecord, state: NodeState) -> NodeId {
        let id = NodeId(self.nodes.all.len() as u32);
        self.nodes.by_name.insert(record.profile.name.clone(), id);
        self.nodes.all.push(Node {
            record,
            domain: String::new(),
            state,
            heard: false,
            ack: rollback_quorum::RevisionAck::default(),
            awaited_since: None,
            last_heard: self.now,
            relayed_since: None,
            downtime: Duration::ZERO,
            absent_since: self.now,
            is_overdue: false,
            trouble: None,
            predecessors: Vec::new(),
            load: NodeLoad::default(),
            disks: disks::NodeDisks::default(),
            counters: Counters::default(),
            pieces: FxHashMap::default(),
            faults: FxHashMap::default(),
            striped_bytes: 0,
            incoming: BTreeSet::new(),
            building: FxHashSet::default(),
            inventory: inventory::Progress::default(),
            unsettled: pending_frees::PendingFrees::default(),
        });
        self.describe_node(id);
        id
    }

    /// Tells the space map and the gateways what the node is now.
    fn describe_node(&mut self, id: NodeId) {
        let node = &mut self.nodes[id];
        let profile = &node.record.profile;
        node.domain = self.config.failure_domain.of(profile).unwrap_or(&profile.name).into();
        let spec = NodeSpec {
            capacity_bytes: profile.usable_bytes,
            domain: node.domain.clone(),
            spindles: profile.spindles,
            standing: node.standing(),
        };
        self.space_map.set_node(id, spec);
        self.nodes.version += 1;
        self.wake = true;
    }

    fn save_node(&mut self, id: NodeId) {
        self.changes.push(records::put(Key::Node(id), &self.nodes[id].record));
    }

    /// Draws the consequences of a change in the node's state or record, for everything that it holds.
    fn node_has_changed(&mut self, id: NodeId) {
        self.describe_node(id);
        self.measure_members();
        self.room.note_fault(self.now);
        if !self.nodes[id].is_up() {
            self.abandon_jobs_of(id);
        }
        let node = &self.nodes[id];
        let concerned: Vec<ExtentId> = node.pieces.values().chain(&node.incoming).copied().collect();
        self.update_health_and_retry(concerned);
    }

    /// Notes a fault in a piece, unless no layout names the piece any more.
    pub fn mark_faulty(&mut self, id: NodeId, piece: PieceId, fault: PieceFault) {
        let node = &mut self.nodes[id];
        let Some(&extent) = node.pieces.get(&piece) else { return };
        let known = node.faults.get(&piece).copied();
        if known < Some(fault) {
            node.faults.insert(piece, fault);
            if fault != PieceFault::Missing {
                tracing::warn!(node = node.name(), %extent, %piece, ?fault, "a piece is bad");
            }
            self.update_health_and_retry(vec![extent]);
        }
    }
}
