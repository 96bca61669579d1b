//! Letting nodes in, and telling a restart from an impostor.

use weir_core::NodeId;
use weir_core::size::TIB;
use weir_wire::control::{Heartbeat, HeartbeatReply, Refusal};
use weir_wire::status::{Counters, NodeState};

use super::PieceFault;
use crate::records::NodeRecord;
use crate::state::ControllerState;

/// Far more than a cell should have. It bounds what a stream of made-up names can cost.
pub const MAX_NODES: usize = 2048;
const MAX_NODE_BYTES: u64 = 4096 * TIB;
const MAX_SPINDLES: u32 = 4096;
const MAX_TEXT_BYTES: usize = 255;
const REMEMBERED_INCARNATIONS: usize = 8;
const MAX_REFUSED: usize = 32;

impl ControllerState {
    pub fn heartbeat(&mut self, beat: Heartbeat) -> Result<HeartbeatReply, Refusal> {
        let known = self.nodes.named(&beat.profile.name).ok();
        for &metadata_version in beat.seen.iter().chain(&beat.relayed) {
            self.validate_store(&beat.profile.name, Some(metadata_version))?;
        }
        if let Err(why) = self.check_identity(known, &beat) {
            if self.nodes.refused.len() < MAX_REFUSED {
                self.nodes.refused.insert(beat.profile.name, (self.now, why.clone()));
            }
            return Err(Refusal::Invalid(why));
        }

        // This may have been sent before the node was forgotten, by a process that has died since. Gateways would
        // wait for it again. One that is alive proves it by bringing the metadata version back with its next heartbeat.
        if beat.seen.is_none() && known.is_some_and(|id| self.nodes[id].record.forgotten) {
            return Ok(HeartbeatReply {
                metadata_version: self.metadata_version,
                settings: self.room.settings,
                reconciled: false,
            });
        }

        let id = known.unwrap_or_else(|| self.register(&beat));
        let record = &self.nodes[id].record;
        let (known, told) = (&record.profile, &beat.profile);
        if (record.incarnation, record.disk) != (beat.incarnation, beat.disk)
            || (&known.address, &known.labels) != (&told.address, &told.labels)
        {
            self.reregister(id, &beat);
        } else if known != told {
            self.resize_node(id, told);
        }
        self.note_ack(id, &beat);
        let node = &mut self.nodes[id];
        node.heard = true;
        node.last_heard = self.now;
        node.load = beat.load;
        Self::add_counters(&mut self.counters, &mut node.counters, beat.counters);
        let had_trouble = std::mem::replace(&mut node.trouble, beat.trouble).is_some();
        if had_trouble != node.trouble.is_some() {
            self.mark_suspect(id);
        }
        self.update_disks(id, beat.disks);
        for piece in beat.damaged {
            self.mark_faulty(id, piece, PieceFault::Damaged);
        }
        self.start_inventory(id);
        let reconciled = self.nodes[id].inventory.compared == Some(beat.incarnation);
        Ok(HeartbeatReply {
            metadata_version: self.metadata_version,
            settings: self.room.settings,
            reconciled,
        })
    }

    fn check_identity(&self, known: Option<NodeId>, beat: &Heartbeat) -> Result<(), String> {
        let profile = &beat.profile;
        self.admit_software(&profile.software)?;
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
        {
            return Err("its sizes make no sense".into());
        }
        let level = self.config.failure_domain;
        let Some(domain) = level.of(profile) else {
            return Err(format!("failure domains are by {0} here, and it has no {0} label", level.name()));
        };
        let Some(node) = known.map(|id| &self.nodes[id]) else {
            return match self.nodes.all.len() {
                MAX_NODES.. => Err(format!("the cell has {MAX_NODES} nodes already")),
                _ => Ok(()),
            };
        };

        let (disk, address) = (node.record.disk, &node.record.profile.address);
        let is_other_node = beat.disk != disk && profile.address != *address;
        if node.answers(self.now) && (is_other_node || node.predecessors.contains(&beat.incarnation)) {
            Err(format!("the node at {address} is running under the same name: stop one of them"))
        } else if node.record.forgotten && beat.disk == disk {
            Err("it has been forgotten: erase its disks for it to join again".into())
        } else if domain != node.domain && !(node.pieces.is_empty() && node.incoming.is_empty()) {
            Err(format!("it holds pieces as part of {} '{}': drain it first", level.name(), node.domain))
        } else {
            Ok(())
        }
    }

    fn register(&mut self, beat: &Heartbeat) -> NodeId {
        let record = NodeRecord {
            profile: beat.profile.clone(),
            disk: beat.disk,
            incarnation: beat.incarnation,
            lost: false,
            draining: false,
            maintenance: None,
            forgotten: false,
            disk_errors: Vec::new(),
        };
        let id = self.add_node(record, NodeState::Suspect);
        self.save_node(id);
        self.measure_members();
        self.watch_quorum();
        id
    }

    fn reregister(&mut self, id: NodeId, beat: &Heartbeat) {
        let node = &mut self.nodes[id];
        if node.record.incarnation != beat.incarnation {
            node.predecessors.retain(|&earlier| earlier != beat.incarnation);
            if node.predecessors.len() == REMEMBERED_INCARNATIONS {
                node.predecessors.remove(0);
            }
            node.predecessors.push(node.record.incarnation);
            node.counters = Counters::default();
        }
        if node.record.disk != beat.disk {
            tracing::warn!(node = node.name(), "a node has returned empty");
            // A new disk in a node that was retired is how that node is put back to work.
            node.record.draining &= !node.pieces.is_empty();
            node.record.forgotten = false;
        }
        node.record.profile = beat.profile.clone();
        node.record.disk = beat.disk;
        node.record.incarnation = beat.incarnation;
        self.save_node(id);
        self.mark_suspect(id);
        self.describe_node(id);
        self.measure_members();
    }
}
