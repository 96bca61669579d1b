//! A session's **credit** is room from which its gateway opens extents while no controller answers. The gateway, the controller
//! and the model share these rules, and `docs/design/credit.md` explains them.
//!
//! The gateway uses an extent only once a quorum of the credit's **holders** has a [`Note`] of it. Each holder keeps the notes
//! in an ordinary open piece, the **notebook**. So the controller ends a credit as a takeover ends a log: it fences those
//! pieces, and takes the notes that they have.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::BytesMut;
use serde::{Deserialize, Serialize};
use weir_core::compat::{self, Added, Gate};
use weir_core::log_end::{Answer, Trust};
use weir_core::slot::{self, MAX_EXTENT_SLOTS, Tag};
use weir_core::{
    ExtentNumber, Hearing, Incarnation, Layout, MetadataVersion, NodeId, Piece, PieceId, Policy, Roster,
    Scheme, SessionId, VolumeId,
};
use weir_format::protection::{ExtentKey, KeyId};

use crate::types::{Extent, ExtentState, Origin};

const PIECES_PER_NOTE: u64 = Policy::COPIES[1] as u64;
/// Its kind is no record's.
const NOTE_TAG: Tag = *b"\x0fcredit note";
const NOTE_BYTES: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    pub gate: Gate<10>,
    /// The first of its piece identifiers. A later credit has a higher one.
    pub id: PieceId,
    /// They were recorders when the credit was given or [revised](crate::control::credit_revision).
    pub holders: Roster<NodeId>,
    pub groups: Vec<Group>,
    /// The incarnation that each holder and each node of a group had then.
    pub incarnations: BTreeMap<NodeId, Incarnation>,
    /// How many notes have been [taken](Self::take) from it.
    pub notes: u32,
    pub most_notes: u32,
    /// These volumes have the most copies by now, though the gateway may not have heard of their new policies.
    pub widened: Vec<VolumeId>,
    /// Notes are signed with this, and the extents' keys are derived from it.
    pub key: Option<ExtentKey>,
}

/// Nodes in distinct failure domains. An extent with fewer copies takes the first ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    pub nodes: Vec<NodeId>,
    /// The room that is left on each of them.
    pub piece_bytes: u64,
}

/// Says that an extent of a volume's log has been opened. Its pieces follow from the note's place in the notebook.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    pub gate: Gate<10>,
    pub volume: VolumeId,
    pub number: ExtentNumber,
    pub group: u16,
    pub copies: u8,
    pub slots: u32,
    /// The extent is [encrypted](Extent::encrypt_with) with this key of its volume.
    pub key: Added<11, KeyId>,
}

/// Gives the controller the notes from the `first` on. The reply means that it has saved them, or the end of the credit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HandIn {
    pub gate: Gate<10>,
    pub session: SessionId,
    pub seen: Option<MetadataVersion>,
    pub credit: PieceId,
    pub first: u32,
    pub notes: Vec<Note>,
}

impl HandIn {
    pub fn end(&self) -> u32 {
        self.first.saturating_add(self.notes.len() as u32)
    }
}

/// Reads slots of a notebook. The reply has the start of each, and a slot that holds no note is refused.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadNotes {
    pub gate: Gate<10>,
    pub piece: PieceId,
    pub at: u32,
    pub count: u32,
}

const SMALL_EXTENT_SLOTS: u32 = 64;
/// A notebook is no longer than takes a note for so much of its credit.
pub const LEAST_BYTES_PER_NOTE: u64 = slot::piece_bytes(SMALL_EXTENT_SLOTS) / 2;

/// A group that has room for fewer is not drawn on.
pub const LEAST_SLOTS: u32 = 16;

/// No call carries more notes than this.
pub const MAX_NOTES_PER_CALL: u32 = 256;

/// What a renewal says of the session's credit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CreditNews {
    None,
    /// It is the one that the gateway has named.
    Same,
    /// If the gateway has an edition of it, it should [ask](crate::control::credit_revision::ReviseCredit) how that stands. It must stop
    /// at once to draw on the groups that have no room here.
    New(Box<Credit>),
    /// It is the one that the gateway has named, and this is its [sequel](Credit::sequel) after so many notes. The gateway turns to
    /// that only if it has made just those, and has handed them in.
    Sequel(Gate<12>, u32, Box<Credit>),
}

impl Group {
    /// Returns how much data it is sure to take. A log's smallest extents lose the most to their slots' tags and to rounding.
    pub fn data_bytes(&self) -> u64 {
        let drawn_bytes = self.piece_bytes.saturating_sub(slot::piece_bytes(LEAST_SLOTS));
        slot::slots_in(drawn_bytes, SMALL_EXTENT_SLOTS) * slot::BLOCK_BYTES as u64
    }
}

impl Credit {
    pub fn pieces(&self) -> Range<PieceId> {
        self.id..self.first_piece_of(self.most_notes)
    }

    pub(crate) fn first_piece_of(&self, note: u32) -> PieceId {
        let offset = self.holders.members().len() as u64 + u64::from(note) * PIECES_PER_NOTE;
        PieceId(self.id.0.saturating_add(offset))
    }

    /// Returns each holder's copy of the notebook.
    pub fn notebook(&self) -> impl Iterator<Item = (Piece, Incarnation)> {
        let each = self.holders.members().into_iter().zip(self.id.0..self.first_piece_of(0).0);
        each.filter_map(|(&node, id)| Some((Piece { id: PieceId(id), node }, *self.incarnations.get(&node)?)))
    }

    /// Returns how much clients could still write.
    pub fn bytes(&self) -> u64 {
        self.groups.iter().map(|group| group.piece_bytes).sum()
    }

    /// Returns the nodes of each group that has no room, unless another group of the same nodes has.
    pub fn groups_without_room(&self) -> Vec<Vec<NodeId>> {
        let has_room =
            |nodes: &Vec<NodeId>| self.groups.iter().any(|it| it.piece_bytes > 0 && it.nodes == *nodes);
        let empty = self.groups.iter().filter(|it| it.piece_bytes == 0 && !has_room(&it.nodes));
        empty.map(|it| it.nodes.clone()).collect()
    }

    /// Takes the next note, and returns its extent. A note for which the credit has no room opens none.
    pub fn take(&mut self, note: Note) -> Option<Extent> {
        let index = Some(self.notes).filter(|&index| index < self.most_notes)?;
        self.notes += 1;
        let ids = self.first_piece_of(index).0..self.first_piece_of(index + 1).0;
        let group = self.groups.get_mut(usize::from(note.group))?;
        let nodes = group.nodes.get(..note.copies.into())?;
        let pieces = nodes.iter().zip(ids).map(|(&node, id)| Piece { id: PieceId(id), node });
        let layout = Layout::new(Scheme::Copies(note.copies), pieces).ok()?;
        let incarnations =
            nodes.iter().map(|it| self.incarnations.get(it).copied()).collect::<Option<_>>()?;
        if !Policy::COPIES.contains(&note.copies) || !(1..=MAX_EXTENT_SLOTS).contains(&note.slots) {
            return None;
        }
        group.piece_bytes = group.piece_bytes.checked_sub(slot::piece_bytes(note.slots))?;
        Some(Extent {
            number: note.number,
            origin: Origin::Log,
            state: ExtentState::Open { capacity_slots: note.slots, incarnations },
            version: 0,
            layout,
            squeezed_from: None,
            key: self.key_of_extent(index).map(Added::always).unwrap_or_default(),
            bitmap_signature: Added::default(),
            losses: Added::default(),
            sealed_at: Added::default(),
            has_twin: Added::default(),
            rectangle: Added::default(),
            cold: Added::default(),
            repeats: Added::default(),
        })
    }

    /// Returns the credit that has this one's remaining room and no notes, so that it can be revised. It has other pieces from
    /// `id` on, and another key.
    pub fn sequel(&self, id: PieceId) -> Self {
        Self { id, notes: 0, key: self.key_of_extent(u32::MAX), ..self.clone() }
    }

    /// With one key for all, a node could pass off one extent's slot as another's.
    fn key_of_extent(&self, index: u32) -> Option<ExtentKey> {
        // No note is empty, so no signature that a node sees is a key.
        let secret = u128::from_le_bytes(self.sign(index, &[])).max(1);
        self.key.map(|key| ExtentKey(secret.to_le_bytes(), key.1))
    }

    fn sign(&self, index: u32, bytes: &[u8]) -> [u8; 16] {
        self.key.map_or([0; 16], |key| key.expanded().sign_slot(index, bytes))
    }

    /// Appends the notebook's slot with this index. Its block has a signature, the note's length in one byte, and the note.
    pub fn push_slot(&self, slots: &mut BytesMut, index: u32, note: Note) {
        let note = compat::encode(&note);
        slot::push(slots, &[&self.sign(index, &note)[..], &[note.len() as u8], &note].concat(), NOTE_TAG);
    }

    /// Reads the start of the notebook's slot with this index, unless it is false.
    pub fn read_note(&self, index: u32, start: &[u8]) -> Option<Note> {
        let (signature, rest) = start.split_first_chunk()?;
        let (&length, rest) = rest.split_first()?;
        let note = rest.get(..length.into()).filter(|note| self.sign(index, note) == *signature)?;
        compat::decode(note).ok()
    }
}

/// Returns the part of a slot that [`Credit::read_note`] needs, if it is a notebook's.
pub fn start_of_note(slot: &[u8]) -> Option<&[u8]> {
    (slot::tag_of(slot) == Some(&NOTE_TAG)).then(|| &slot[..NOTE_BYTES])
}

/// Whether a silent holder may be the only one that still has the last notes. See [`Roster::is_cold`].
pub fn are_notes_cold(holders: &Roster<NodeId>, answer_of: impl Fn(NodeId) -> Answer) -> bool {
    holders.is_cold(|&holder| match answer_of(holder) {
        Answer::Silent => Hearing::Nothing,
        Answer::Fenced(copy) if copy.trust == Trust::Authoritative => Hearing::Certain,
        Answer::Fenced(copy) if copy.is_believed() => Hearing::AfterRestart,
        Answer::Fenced(_) | Answer::MarkedLost => Hearing::Blank,
    })
}

/// Whether no quorum has a note beyond those that have been `taken`, or ever will, given the holders' answers to fences.
pub fn are_all_notes_taken(
    holders: &Roster<NodeId>,
    taken: u32,
    answer_of: impl Fn(NodeId) -> Answer,
) -> bool {
    let mut counted = holders.clone();
    for holder in holders.members() {
        match answer_of(*holder) {
            Answer::Fenced(copy) if copy.slots > taken => return false,
            Answer::Fenced(copy) if copy.is_believed() => {}
            Answer::Silent => {}
            Answer::Fenced(_) | Answer::MarkedLost => _ = counted.give_up(holder),
        }
    }
    counted.has_heard_enough(|&holder| match answer_of(holder).fenced() {
        None => Hearing::Nothing,
        Some(copy) if copy.trust == Trust::Authoritative => Hearing::Certain,
        Some(_) => Hearing::AfterRestart,
    })
}

#[cfg(test)]
mod tests {
    use weir_core::{CellId, Panel};

    use super::*;

    fn credit() -> Credit {
        let nodes = Vec::from_iter((0..3).map(NodeId));
        Credit {
            gate: Gate::early(),
            id: PieceId(100),
            holders: Roster { present: Panel::new(nodes.clone(), 1), next: None },
            incarnations: nodes.iter().map(|&node| (node, Incarnation(7))).collect(),
            groups: vec![Group { nodes, piece_bytes: 2 * slot::piece_bytes(8) }],
            notes: 0,
            most_notes: 3,
            widened: Vec::new(),
            key: Some(ExtentKey([1; 16], Added::default())),
        }
    }

    fn note(slots: u32) -> Note {
        let key = Added::new(Gate::early(), KeyId([u8::MAX; 8]));
        let volume = VolumeId { cell: CellId(9), serial: u32::MAX.into() };
        Note { gate: Gate::early(), volume, number: ExtentNumber(u64::MAX), group: 0, copies: 3, slots, key }
    }

    #[test]
    fn extents_share_no_piece_or_key_and_take_no_more_than_the_room() {
        let mut credit = credit();
        let [first, second] = [8, 8].map(|slots| credit.take(note(slots)).unwrap());
        assert_eq!(credit.take(note(1)), None);
        assert_ne!(first.key, second.key);
        let of_extents = [first, second].into_iter().flat_map(|extent| extent.layout.pieces().to_vec());
        let ids = Vec::from_iter(credit.notebook().map(|(piece, _)| piece).chain(of_extents).map(|it| it.id));
        assert!(ids.is_sorted_by(|a, b| a < b) && ids.iter().all(|id| credit.pieces().contains(id)));
    }

    #[test]
    fn a_note_that_has_been_changed_or_moved_is_not_believed() {
        let (credit, note, mut slot) = (credit(), note(u32::MAX), BytesMut::new());
        credit.push_slot(&mut slot, 1, note);
        assert_eq!(credit.read_note(1, start_of_note(&slot).unwrap()), Some(note));
        assert_eq!(credit.read_note(2, &slot), None);
        slot[18] ^= 1;
        assert_eq!(credit.read_note(1, &slot), None);
    }
}
