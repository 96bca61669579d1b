//! Registers nodes by their heartbeats, and tells a restart from another process with the same name.

use weir_core::NodeId;
use weir_core::compat::Added;
use weir_core::size::TIB;
use weir_host::Instant;
use weir_wire::control::Heartbeat;
use weir_wire::types::{Counters, NodeState};

use super::rejoin::same_name_as;
use super::{Membership, NodeChange};
use crate::cell_info::CellInfo;
use crate::context::Context;
use crate::counters::add_reported;
use crate::records::{MAX_NODES, NodeRecord};

const MAX_NODE_BYTES: u64 = 4096 * TIB;
const MAX_SPINDLES: u32 = 4096;
pub const MAX_TEXT_BYTES: usize = 255;
/// The paths of a node's disks are in its record.
const MAX_BYTES_OF_PATHS: usize = 256 << 10;
const REMEMBERED_INCARNATIONS: usize = 8;
const REMEMBERED_DISKS: usize = 8;
const MAX_REFUSED: usize = 32;

/// What a heartbeat has turned out to say about who its node is.
#[must_use]
pub enum Registration {
    Unchanged,
    New,
    /// It has restarted, or has other disks, another address or other labels.
    Restarted(NodeChange),
    Resized {
        has_shrunk: bool,
    },
}

impl Membership {
    /// Fails if the sender of a heartbeat may not be a member, and remembers the reason for status.
    pub fn admit_node(
        &mut self,
        cx: &Context,
        cell: &CellInfo,
        beat: &Heartbeat,
        is_repair_target: impl Fn(NodeId) -> bool,
    ) -> Result<(), String> {
        let known = self.named(&beat.profile.name).ok();
        self.check_identity(cx, cell, known, beat, known.is_some_and(is_repair_target))
            .inspect_err(|why| self.note_refusal(cx.now, &beat.profile.name, why.clone()))
    }

    pub(super) fn note_refusal(&mut self, now: Instant, name: &str, why: String) {
        if self.refused.len() < MAX_REFUSED {
            self.refused.insert(name.into(), (now, why));
        }
    }

    /// Notes that the node is alive, and adds what it has counted to the cell's `counters`.
    pub fn note_heartbeat(
        &mut self,
        cx: &mut Context,
        counters: &mut Counters,
        id: NodeId,
        beat: &Heartbeat,
    ) -> NodeChange {
        let node = self.node_mut(id);
        if !node.answers(cx.now) {
            node.answering_since = cx.now;
        }
        (node.heard, node.has_called_since_word) = (true, true);
        (node.last_heard, node.last_heartbeat_at) = (cx.now, Some(cx.now));
        node.load = beat.load;
        add_reported(counters, &mut node.counters, beat.counters);
        let had_trouble = std::mem::replace(&mut node.trouble, beat.trouble.clone()).is_some();
        if had_trouble != node.trouble.is_some() { self.mark_suspect(cx, id) } else { NodeChange::None }
    }

    fn check_identity(
        &self,
        cx: &Context,
        cell: &CellInfo,
        known: Option<NodeId>,
        beat: &Heartbeat,
        is_repair_target: bool,
    ) -> Result<(), String> {
        let profile = &beat.profile;
        cell.admit_software(&profile.software)?;
        let labels = [&profile.labels.machine, &profile.labels.rack].into_iter().flatten();
        let mut texts = labels.chain([&profile.name, &profile.address]);
        if texts.any(|text| text.is_empty() || text.len() > MAX_TEXT_BYTES) {
            return Err(format!("a node's name, address and labels have 1 to {MAX_TEXT_BYTES} bytes"));
        }
        let sizes = [profile.capacity_bytes, profile.flash_bytes];
        if profile.usable_bytes > profile.capacity_bytes
            || sizes.iter().any(|&bytes| bytes > MAX_NODE_BYTES)
            || profile.spindles > MAX_SPINDLES
            || beat.disks.each.len() > MAX_SPINDLES as usize
            || beat.disks.each.iter().any(|disk| disk.size_bytes >= MAX_NODE_BYTES)
            || beat.disks.each.iter().map(|disk| disk.path.len()).sum::<usize>() > MAX_BYTES_OF_PATHS
        {
            return Err("its sizes make no sense".into());
        }
        self.check_disks_are_its_own(known, beat)?;
        let known = known.map(|id| &self[id]);
        let holds_pieces = is_repair_target || known.is_some_and(|node| !node.pieces.is_empty());
        let check_labels = || self.check_labels(cx.failure_domain, cell, profile, known, holds_pieces);
        let Some(node) = known else {
            return match self.all.len() {
                MAX_NODES.. => Err(format!("the cell has {MAX_NODES} nodes already")),
                _ => check_labels(),
            };
        };

        let (disk, address) = (node.record.disk, &node.record.profile.address);
        let is_other_node = beat.disk != disk && profile.address != *address;
        if node.answers(cx.now) && (is_other_node || node.predecessors.contains(&beat.incarnation)) {
            Err(same_name_as(address))
        } else if node.record.forgotten && beat.disk == disk {
            Err(match node.pieces.is_empty() {
                true => "it has been forgotten: erase its disks for it to join again".into(),
                false => format!(
                    "it has been forgotten, and may still have last copies: `weir node resume {}` takes it back",
                    node.name()
                ),
            })
        } else {
            check_labels()
        }
    }

    fn reregister(&mut self, cx: &mut Context, id: NodeId, beat: &Heartbeat) -> NodeChange {
        self.node_mut(id).record.profile = beat.profile.clone();
        let domain = self.number_domain(self[id].record.domain(cx.failure_domain).into());
        let node = self.node_mut(id);
        if node.record.incarnation != beat.incarnation {
            node.predecessors.retain(|&earlier| earlier != beat.incarnation);
            if node.predecessors.len() == REMEMBERED_INCARNATIONS {
                node.predecessors.remove(0);
            }
            node.predecessors.push(node.record.incarnation);
            (node.counters, node.answering_since) = (Counters::default(), cx.now);
        }
        if node.record.disk != beat.disk {
            tracing::warn!(node = node.name(), "a node has rejoined with other disks");
            // New disks are how a node that was retired is put back to work.
            node.has_rejoined_drained = node.is_drained();
            node.record.draining &= !node.has_rejoined_drained;
            let former = node.record.former_disks.get().into_iter().flatten().copied();
            let are_new = former.clone().all(|disk| disk != beat.disk);
            let former = [node.record.disk].into_iter().chain(former.filter(|&disk| disk != beat.disk));
            node.record.former_disks = Added::always(former.take(REMEMBERED_DISKS).collect());
            node.record.forgotten = false;
            node.inventory.emptied_up_to = node.pieces.keys().max().copied();
            node.inventory.blank_up_to = node.inventory.emptied_up_to.filter(|_| are_new);
        }
        (node.domain, node.domain_number) = domain;
        node.record.disk = beat.disk;
        node.record.incarnation = beat.incarnation;
        self.save_node(cx, id);
        self.mark_suspect(cx, id)
    }

    pub fn note_path_of_node(&mut self, now: Instant, name: &str, is_relayed: bool) {
        if let Ok(id) = self.named(name) {
            let since = &mut self.node_mut(id).relayed_since;
            *since = is_relayed.then(|| since.unwrap_or(now));
        }
    }

    fn register_new(&mut self, cx: &mut Context, cell: &CellInfo, beat: &Heartbeat) -> NodeId {
        let record = NodeRecord {
            profile: beat.profile.clone(),
            disk: beat.disk,
            incarnation: beat.incarnation,
            lost: false,
            draining: false,
            maintenance: None,
            forgotten: false,
            disk_errors: Vec::new(),
            former_disks: Added::default(),
            standing: Default::default(),
            swapped_up_to: Added::default(),
            left_disks: Added::default(),
            downtime: Added::default(),
            mounts: Added::default(),
            trust: Added::default(),
            drained_disks: Added::default(),
            disk_list: Added::default(),
            presumed_machine: self.newly_presumed_machine(cell, &beat.profile, None),
            excused_below: Added::default(),
        };
        let id = self.add_node(cx, record, NodeState::Suspect);
        self.save_node(cx, id);

        id
    }

    /// Brings the node's record into line with a heartbeat that has been admitted. Returns None if it is to be ignored.
    pub fn register(
        &mut self,
        cx: &mut Context,
        cell: &CellInfo,
        beat: &Heartbeat,
    ) -> Option<(NodeId, Registration)> {
        let Ok(id) = self.named(&beat.profile.name) else {
            return Some((self.register_new(cx, cell, beat), Registration::New));
        };
        let record = &self[id].record;
        // This may have been sent before the node was forgotten, by a process that has died since. Gateways would
        // wait for it again. One that is alive proves it by bringing the metadata version back with its next heartbeat.
        if beat.seen.is_none() && beat.echo.get().is_none() && record.forgotten {
            return None;
        }
        let (known, told) = (&record.profile, &beat.profile);
        let presumed_machine = self.newly_presumed_machine(cell, told, Some(record));
        let registration = if presumed_machine.get().is_some() {
            self.node_mut(id).record.presumed_machine = presumed_machine;
            Registration::Restarted(self.reregister(cx, id, beat))
        } else if (record.incarnation, record.disk) != (beat.incarnation, beat.disk)
            || (&known.address, &known.labels) != (&told.address, &told.labels)
        {
            Registration::Restarted(self.reregister(cx, id, beat))
        } else if known != told {
            self.resize_node(cx, id, told)
        } else {
            Registration::Unchanged
        };
        Some((id, registration))
    }
}
