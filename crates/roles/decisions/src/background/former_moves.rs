//! Gets the pieces of [former stripes](super::salvage) out of the way of a drain, without giving up a lost slot.
//!
//! Such a piece cannot be rebuilt, so it is copied as if it were an extent of one copy. A damaged piece cannot be copied:
//! a mark in the place of its damage would be decoded as data. But a piece that returns gives every slot together with one
//! fewer sound pieces than the stripe has for data. So the damaged one is dropped once so many have been copied whole.

use std::time::Duration;

use weir_core::{ExtentId, Layout, Piece, Scheme};
use weir_host::Instant;
use weir_wire::node::JobError;
use weir_wire::types::lost_slots::Former;
use weir_wire::types::{Extent, ExtentState, NodeState};

use super::jobs::NewJob;
use super::salvage::{Salvages, formers_of, is_being_drained, partners_of_absent};
use super::{Job, Kind, Resources};
use crate::extents::piece_bytes;
use crate::membership::Membership;

const JOBS_AT_ONCE: usize = 4;
const AFTER_A_FAILURE: Duration = Duration::from_secs(2);
const AFTER_DAMAGE: Duration = Duration::from_secs(60);

/// What became of the last attempt in this term to copy a piece.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum LastCopying {
    None,
    /// This is the copy, so it has no damage.
    Succeeded,
    MetDamage(Instant),
    Failed(Instant),
}

/// Whether a piece is on a draining node, and every node that stays is in the layout already. No layout can name one twice.
pub fn has_nowhere_to_go(nodes: &Membership, former: &Former) -> bool {
    let is_in_layout = |id| former.layout.nodes().any(|node| node == id);
    partners_of_absent(former).any(|piece| nodes[piece.node].record.draining)
        && nodes.iter().all(|(id, node)| node.is_leaving() || is_in_layout(id))
}

impl Salvages {
    fn last_copying(&self, piece: Piece) -> LastCopying {
        self.former_pieces[&piece.id].last_copying
    }

    fn damaged_in_the_way(&self, nodes: &Membership, former: &Former) -> Vec<Piece> {
        let drained = partners_of_absent(former).filter(|&piece| is_being_drained(nodes, piece));
        drained.filter(|&piece| matches!(self.last_copying(piece), LastCopying::MetDamage(_))).collect()
    }

    /// Whether a drain cannot end while the layout is kept.
    pub(super) fn cannot_be_moved(&self, nodes: &Membership, former: &Former) -> bool {
        self.needs_damaged_piece(nodes, former) || has_nowhere_to_go(nodes, former)
    }

    /// Whether a drain has met a damaged piece, and too few others are left to prove it needless.
    fn needs_damaged_piece(&self, nodes: &Membership, former: &Former) -> bool {
        let may_be_sound = |piece: &Piece| {
            nodes[piece.node].state != NodeState::Lost
                && !matches!(self.last_copying(*piece), LastCopying::MetDamage(_))
        };
        !self.damaged_in_the_way(nodes, former).is_empty()
            && partners_of_absent(former).filter(may_be_sound).count() + 1
                < former.layout.scheme().data_pieces()
    }

    pub fn without_needless_damage(&self, nodes: &Membership, mut former: Former) -> Former {
        let sound = partners_of_absent(&former).filter(|&piece| {
            self.last_copying(piece) == LastCopying::Succeeded && self.can_read(nodes, piece)
        });
        if sound.count() + 1 >= former.layout.scheme().data_pieces() {
            let needless = self.damaged_in_the_way(nodes, &former);
            former.dropped.extend(needless.iter().map(|piece| piece.id));
        }
        former
    }

    fn next_to_copy(&self, now: Instant, nodes: &Membership, former: &Former) -> Option<Piece> {
        let needs_proof = !self.damaged_in_the_way(nodes, former).is_empty();
        partners_of_absent(former).filter(|&piece| self.can_read(nodes, piece)).find(|&piece| {
            let is_drained = is_being_drained(nodes, piece);
            match self.last_copying(piece) {
                LastCopying::Succeeded => is_drained,
                LastCopying::MetDamage(at) if now - at < AFTER_DAMAGE => false,
                LastCopying::Failed(at) if now - at < AFTER_A_FAILURE => false,
                _ => is_drained || needs_proof,
            }
        })
    }

    pub fn note_copying_failed(&mut self, now: Instant, piece: Piece, error: Option<&JobError>) {
        let is_damaged = matches!(error, Some(JobError::Unreadable { .. }));
        self.note_copying(
            piece,
            if is_damaged { LastCopying::MetDamage(now) } else { LastCopying::Failed(now) },
        );
    }

    pub fn note_copied(&mut self, copy: Piece) {
        self.note_copying(copy, LastCopying::Succeeded);
    }

    fn note_copying(&mut self, piece: Piece, outcome: LastCopying) {
        self.former_pieces.entry(piece.id).and_modify(|it| it.last_copying = outcome);
    }
}

impl Job {
    /// Puts the job's copy in the place of the `old` piece, if the former layout has that.
    pub fn switch_former(&self, former: &mut Former, old: Piece) {
        let pieces =
            former.layout.pieces().iter().map(|&piece| if piece == old { self.new_pieces[0] } else { piece });
        former.layout =
            Layout::new(former.layout.scheme(), pieces).expect("the copy is apart from its siblings");
    }
}

impl Resources<'_> {
    pub fn move_a_former_piece_if_due(&mut self, id: ExtentId) -> Option<()> {
        if self.jobs.is_busy(id) || self.jobs.running(Kind::MoveFormer) >= JOBS_AT_ONCE {
            return None;
        }
        let extent = &self.extents[&id];
        let due = |former| Some((former, self.jobs.salvages.next_to_copy(self.cx.now, self.nodes, former)?));
        let (former, piece) = formers_of(extent).iter().find_map(due)?;
        let alone = Extent {
            layout: Layout::new(Scheme::Copies(1), [piece]).expect("one piece is a layout"),
            state: ExtentState::Sealed { slots: former.layout.scheme().piece_slots(former.slots) },
            ..extent.clone()
        };
        let mode = self
            .space
            .encoding_limits(self.volumes, self.versions.policy_of(self.volumes, self.extents, id))
            .mode;
        let (map, siblings) =
            (self.space.map(), Vec::from_iter(former.layout.nodes().filter(|&it| it != piece.node)));
        let can_take = |node, apart_from: &[_]| map.can_take(node, piece_bytes(&alone), apart_from);
        // These pieces are nobody's redundancy, so two may share a failure domain if no other is left.
        let targets = self.nodes.ids().filter(|node| !siblings.contains(node) && can_take(*node, &[]));
        let worker = targets.max_by_key(|&node| (can_take(node, &siblings), map.free_bytes_on(node)))?;
        map.admit(&[worker], piece_bytes(&alone), mode).ok()?;
        let new = NewJob {
            kind: Kind::MoveFormer,
            extent: id,
            layout: self.space.new_layout(Scheme::Copies(1), &[worker]),
            worker,
            selection: None,
            charge: None,
            open_slots: None,
            is_disputed: false,
        };
        self.jobs.start_job(self.cx, self.nodes, &alone, self.space, new);
        Some(())
    }
}
