//! The nodes: who they are, whether they answer, and whether their disks hold what the records say.

mod calls;
mod disk_commands;
mod disk_list;
mod disks;
mod excuses;
mod grace_period;
mod health;
mod heartbeat;
mod hidden_files;
mod identity;
mod inventory;
mod isolation;
mod labels;
mod last_copies;
mod lateness;
mod maintenance;
mod pieces;
mod rejoin;
mod retire;
mod saving;

use std::collections::BTreeMap;
use std::ops::Index;
use std::time::Duration;

pub use health::count_domains;
pub use heartbeat::{MAX_TEXT_BYTES, Registration};
pub use inventory::{Comparison, Finding, slots_taken};
pub use isolation::Hidden;
pub use last_copies::GivenUp;
pub use rejoin::Rejoining;
pub use retire::Withdrawal;
use rustc_hash::FxHashMap;
use weir_core::compat::{Added, ClusterVersion};
use weir_core::{ExtentId, Incarnation, NodeId, Piece, PieceId, Scheme};
use weir_host::Instant;
use weir_placement::{Availability, NodeSpec};
use weir_wire::control::{HEARTBEAT_INTERVAL, NodeView};
use weir_wire::types::{Counters, Extent, NodeLoad, NodeState};
use weir_wire::{AdminError, refusal};

use crate::context::Context;
use crate::extents::piece_bytes;
use crate::recording::Recording;
use crate::records::{Key, NodeRecord};

/// A node that has been silent for this long is suspect.
pub const SUSPECT_AFTER: Duration = Duration::from_millis(1500);
/// The time that nodes get on top of that to find a new controller.
const FAILOVER_GRACE: Duration = Duration::from_millis(2500);

/// Why a piece on a node that answers must be rebuilt all the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PieceFault {
    /// It is absent or short. A later inventory may find it whole.
    Missing,
    /// Some slots fail their checksums. The others are still worth reading.
    Damaged,
    /// It passes its checksums, but is parity that disagrees with the data, or has false slots. It must never be read.
    Wrong,
}

pub struct Node {
    pub record: NodeRecord,
    pub domain: String,
    /// This stands for `domain` where every extent is looked at.
    domain_number: usize,
    pub state: NodeState,
    /// Whether the recorders may have yet to follow its last change of state.
    pub has_new_state: bool,
    /// Whether it held no pieces at its last change of state, as when it has just joined or has new disks.
    came_empty: bool,
    /// Whether one of its heartbeats has been accepted in this term.
    pub heard: bool,
    /// Whether it has called since an operator last said to go on without it.
    has_called_since_word: bool,
    /// Whether it had been drained when it last got other disks, in this term.
    has_rejoined_drained: bool,
    /// Whether it has sent back a metadata version of this term.
    pub has_acknowledged_term: bool,
    last_heard: Instant,
    /// When its last heartbeat was accepted. Unlike `last_heard`, this makes no allowance for a pause or a failover.
    pub last_heartbeat_at: Option<Instant>,
    /// When it last restarted, or ended a silence.
    answering_since: Instant,
    calls: calls::Calls,
    isolation: isolation::Isolation,
    late_reports: lateness::LateReports,
    /// Since when its heartbeats have come through a standby.
    pub relayed_since: Option<Instant>,
    /// This grows while the node is not up and shrinks slowly while it is, so that a node that flaps is lost in the
    /// end.
    pub downtime: Duration,
    pub absent_since: Instant,
    /// Whether only its maintenance keeps it from being lost.
    pub is_overdue: bool,
    pub trouble: Option<String>,
    applicant: Option<rejoin::Applicant>,
    /// The incarnations before this one, newest last.
    predecessors: Vec<Incarnation>,
    pub load: NodeLoad,
    pub disks: disks::NodeDisks,
    counters: Counters,

    /// The pieces on it that some layout refers to, each with its extent.
    pub pieces: FxHashMap<PieceId, ExtentId>,
    pub faults: FxHashMap<PieceId, PieceFault>,
    pub striped_bytes: u64,
    pub inventory: inventory::InventoryState,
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

    /// A new term writes to the nodes that were up, but does not know what they hold before their inventories.
    pub fn is_unchecked(&self) -> bool {
        self.is_up() && !self.inventory.is_current()
    }

    /// Whether it is up, but status does not say so yet, and counts its data as degraded. A node that came empty holds only
    /// what it has been given since, so its wait for the recorders degrades nothing.
    pub fn is_provisionally_up(&self) -> bool {
        self.is_unchecked() || self.is_up() && self.has_new_state && !self.came_empty
    }

    /// Returns how much longer it may be silent before it is suspect.
    pub fn grace(&self, now: Instant) -> Duration {
        self.last_heard + SUSPECT_AFTER - now
    }

    /// Whether all that it holds must be rebuilt elsewhere.
    pub fn is_leaving(&self) -> bool {
        self.state == NodeState::Lost || self.record.draining
    }

    /// Whether its room is counted on. A node whose last spindles are draining still reports the size that it had.
    pub fn counts_as_room(&self) -> bool {
        !self.is_leaving() && !self.drains_its_last_spindles()
    }

    /// Whether an operator has said that it is to get no new data.
    pub fn is_cordoned(&self) -> bool {
        self.record.draining || self.record.maintenance.is_some()
    }

    pub fn takes_pieces(&self) -> bool {
        self.could_take_pieces() && !self.is_cordoned()
    }

    /// Whether it takes pieces, or would if it were not in maintenance.
    pub fn could_take_pieces(&self) -> bool {
        self.takes_repairs() && !self.disks.refuses_new_data && !self.is_about_to_refuse_data()
    }

    /// Whole pieces need no flash, and maintenance does not keep a running node from storing them.
    pub fn takes_repairs(&self) -> bool {
        let can_store =
            !self.disks.refuses_new_data || (self.has_spindle_for_new_pieces() && !self.disks.lacks_journal);
        self.is_up() && !self.record.draining && can_store
    }

    /// Whether not even a bad piece of its own may be rebuilt on it.
    pub fn cannot_replace_its_pieces(&self) -> bool {
        self.disks.lacks_journal
    }

    pub fn answers(&self, now: Instant) -> bool {
        self.heard && !self.record.forgotten && now - self.last_heard < SUSPECT_AFTER
    }

    pub fn has_missed_a_heartbeat(&self, now: Instant) -> bool {
        now - self.last_heard > HEARTBEAT_INTERVAL * 3 / 2
    }

    fn availability(&self) -> Availability {
        if !self.counts_as_room() {
            Availability::Gone
        } else if self.takes_pieces() {
            Availability::Accepting
        } else if self.takes_repairs() {
            Availability::OnlyRepairs
        } else {
            Availability::Paused
        }
    }
}

/// What has happened to a node, as far as the rest of the state must know.
#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeChange {
    None,
    /// Its pieces may have become more or less usable, or it may have begun or ceased to take new ones.
    Availability,
    Lost,
}

/// The nodes of the cell. Others can read a [`Node`], but only these methods change one, and they save its record.
pub struct Membership {
    pub recording: Recording,
    saving: saving::Saving,
    grace_period: Option<grace_period::GracePeriod>,
    /// Whether every node that was up has sent a heartbeat in this term.
    all_have_called: bool,
    /// How long it should take to compare the inventories that have been asked for.
    left_to_compare: Duration,
    all: Vec<Node>,
    by_name: FxHashMap<String, NodeId>,
    domain_numbers: FxHashMap<String, usize>,
    /// This rises with every change that gateways can see.
    version: u64,
    last_watched: Option<Instant>,
    /// For the name of each process that was refused, when that happened and why.
    refused: BTreeMap<String, (Instant, String)>,
}

impl Membership {
    /// Begins a term.
    pub fn new(
        cx: &Context,
        nodes: impl Iterator<Item = (NodeRecord, FxHashMap<PieceId, ExtentId>)>,
        has_volumes: bool,
        recording: Recording,
    ) -> Self {
        let mut membership = Self {
            recording,
            saving: Default::default(),
            grace_period: None,
            all_have_called: false,
            left_to_compare: Duration::ZERO,
            all: Vec::new(),
            by_name: FxHashMap::default(),
            domain_numbers: FxHashMap::default(),
            version: 0,
            last_watched: None,
            refused: BTreeMap::new(),
        };
        nodes.for_each(|(record, pieces)| membership.inherit_node(cx, record, pieces));
        membership.await_validation();
        if has_volumes {
            membership.begin_grace_period(cx.now);
        }
        membership
    }

    pub fn ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.all.len() as u32).map(NodeId)
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.ids().zip(&self.all)
    }

    pub fn named(&self, name: &str) -> Result<NodeId, AdminError> {
        self.by_name
            .get(name)
            .copied()
            .ok_or_else(|| refusal!(NoSuchNode, "there is no node '{name}'").node(name))
    }

    pub fn views(&self, version: ClusterVersion) -> Vec<NodeView> {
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
            is_reported_late: Added::always(node.is_reported_late()),
            spindles: Added::always(node.record.profile.spindles),
            excused_below: node.record.excused_below,
            lacks_flash: match node.disks.lacks_flash() {
                true => Added::if_switched_on(version, ()),
                false => Added::default(),
            },
        };
        self.iter().map(view).collect()
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    /// Returns the name of each process that was refused lately, with the reason.
    pub fn refusals(&self) -> impl Iterator<Item = (&String, &String)> {
        self.refused.iter().map(|(name, (_, why))| (name, why))
    }

    fn node_mut(&mut self, id: NodeId) -> &mut Node {
        &mut self.all[id.0 as usize]
    }

    pub fn add_pieces(&mut self, id: ExtentId, extent: &Extent) {
        for piece in extent.layout.pieces() {
            self.node_mut(piece.node).pieces.insert(piece.id, id);
        }
        self.count_striped_bytes(extent);
    }

    /// Counts an extent whose pieces are listed already.
    pub fn count_striped_bytes(&mut self, extent: &Extent) {
        if let Scheme::Stripe(_) = extent.layout.scheme() {
            extent.layout.nodes().for_each(|node| self.node_mut(node).striped_bytes += piece_bytes(extent));
        }
    }

    /// The pieces' faults are kept, since a piece is removed and added again whenever its extent changes.
    pub fn remove_pieces(&mut self, extent: &Extent) {
        let is_stripe = matches!(extent.layout.scheme(), Scheme::Stripe(_));
        for piece in extent.layout.pieces() {
            let node = self.node_mut(piece.node);
            node.pieces.remove(&piece.id);
            node.striped_bytes -= if is_stripe { piece_bytes(extent) } else { 0 };
        }
    }

    pub fn clear_fault(&mut self, piece: Piece) {
        self.node_mut(piece.node).faults.remove(&piece.id);
    }

    /// Returns the node on which a layout has the piece.
    pub fn holder_of(&self, piece: PieceId) -> Option<NodeId> {
        self.ids().find(|&id| self[id].pieces.contains_key(&piece))
    }

    #[cfg(test)]
    pub fn pretend_to_hold(&mut self, id: NodeId, pieces: impl Iterator<Item = (PieceId, ExtentId)>) {
        self.node_mut(id).pieces.extend(pieces);
    }

    /// A node of an earlier term is taken to be as it was, so that a failover disturbs no write.
    pub fn inherit_node(&mut self, cx: &Context, record: NodeRecord, pieces: FxHashMap<PieceId, ExtentId>) {
        let state = if record.lost { NodeState::Lost } else { NodeState::Up };
        let id = self.add_node(cx, record, state);
        self.node_mut(id).pieces = pieces;
        self.node_mut(id).last_heard += FAILOVER_GRACE;
    }

    fn add_node(&mut self, cx: &Context, record: NodeRecord, state: NodeState) -> NodeId {
        let id = NodeId(self.all.len() as u32);
        self.by_name.insert(record.profile.name.clone(), id);
        let (domain, domain_number) = self.number_domain(record.domain(cx.failure_domain).into());
        self.all.push(Node {
            domain,
            domain_number,

            applicant: None,
            disks: disks::NodeDisks::of(&record),
            record,
            state,
            has_new_state: state != NodeState::Lost,
            came_empty: false,
            heard: false,
            has_called_since_word: false,
            has_rejoined_drained: false,
            has_acknowledged_term: false,
            last_heard: cx.now,
            last_heartbeat_at: None,
            answering_since: cx.now,
            calls: calls::Calls::new(cx.now),
            isolation: isolation::Isolation::new(cx.now, self.all.len()),
            late_reports: Default::default(),
            relayed_since: None,
            downtime: Duration::ZERO,
            absent_since: cx.now,
            is_overdue: false,
            trouble: None,
            predecessors: Vec::new(),
            load: NodeLoad::default(),
            counters: Counters::default(),
            pieces: FxHashMap::default(),
            faults: FxHashMap::default(),
            striped_bytes: 0,

            inventory: inventory::InventoryState::default(),
        });

        id
    }

    /// Returns the name and the number of a node's failure domain.
    fn number_domain(&mut self, name: String) -> (String, usize) {
        let next = self.domain_numbers.len();
        (name.clone(), *self.domain_numbers.entry(name).or_insert(next))
    }

    /// Has the gateways told what the node is now, and returns the same for the space map.
    pub fn publish(&mut self, cx: &mut Context, id: NodeId) -> NodeSpec {
        self.version += 1;
        cx.wake();
        let node = &self[id];
        NodeSpec {
            capacity_bytes: node.usable_bytes(),
            domain: node.domain.clone(),
            spindles: node.record.profile.spindles,
            availability: node.availability(),
        }
    }

    fn save_node(&self, cx: &mut Context, id: NodeId) {
        cx.put(Key::Node(id), &self[id].record);
    }

    /// Notes a fault in a piece. Returns the piece's extent, unless the fault was known or no layout has the piece.
    #[must_use]
    pub fn note_fault(&mut self, id: NodeId, piece: PieceId, fault: PieceFault) -> Option<ExtentId> {
        let node = self.node_mut(id);
        let &extent = node.pieces.get(&piece)?;
        if node.faults.get(&piece).copied() >= Some(fault) {
            return None;
        }
        node.faults.insert(piece, fault);
        if fault != PieceFault::Missing {
            tracing::warn!(node = node.name(), %extent, %piece, ?fault, "a piece is bad");
        }
        Some(extent)
    }
}

impl Index<NodeId> for Membership {
    type Output = Node;

    fn index(&self, id: NodeId) -> &Node {
        &self.all[id.0 as usize]
    }
}
