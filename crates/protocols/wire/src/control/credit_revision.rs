//! A [credit](crate::types::credit) that has no notes can be **revised**, with no moment at which its gateway could not draw on it.
//! The gateway, the controller and the model share these rules.
//!
//! The leader **offers** the next **edition**. The gateway confines itself to notes that mean the same under both editions, has
//! them saved by the holders of both, and then accepts. Only then is the offer recorded. So the record is always one ordinary
//! credit, which any release can end without missing a note.

use serde::{Deserialize, Serialize};
use weir_core::compat::Gate;
use weir_core::{Incarnation, MetadataVersion, NodeId, Piece, PieceId, SessionId, Term, VolumeId};

use crate::types::Extent;
use crate::types::credit::{Credit, Group, Note};

/// Accepts an offer, if one is named, and asks how the credit stands. The reply is `None` once it is ending.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReviseCredit {
    pub gate: Gate<10>,
    pub session: SessionId,
    pub seen: Option<MetadataVersion>,
    /// See [`Credit::origin`].
    pub origin: PieceId,
    pub accepted: Option<OfferId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferId(pub Term, pub u64);

/// The editions of a credit by which a leader may come to read its notes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Editions {
    /// It has been saved.
    pub recorded: Credit,
    pub offer: Option<(OfferId, Credit)>,
}

impl Editions {
    pub fn all(&self) -> impl Iterator<Item = &Credit> {
        [&self.recorded].into_iter().chain(self.offer.iter().map(|(_, credit)| credit))
    }

    /// Returns the index, the nodes and the room of each group that all editions have.
    pub fn groups(&self) -> impl Iterator<Item = (u16, &[NodeId], u64)> {
        (0..).zip(&self.recorded.groups).filter_map(|(index, Group { nodes, .. })| {
            let room_in = |edition: &Credit| {
                let is_same_run = |id| edition.incarnations.get(id) == self.recorded.incarnations.get(id);
                let group = edition.groups.get(usize::from(index))?;
                (group.nodes == *nodes && nodes.iter().all(is_same_run)).then_some(group.piece_bytes)
            };
            Some((index, &nodes[..], self.all().map(room_in).min()??))
        })
    }

    pub fn is_widened(&self, volume: VolumeId) -> bool {
        self.all().any(|edition| edition.widened.contains(&volume))
    }

    pub fn take(&mut self, note: Note) -> Option<Extent> {
        let offered = self.offer.as_mut().map(|(_, edition)| edition.take(note));
        self.recorded.take(note).filter(|extent| offered.is_none_or(|it| it.as_ref() == Some(extent)))
    }

    /// Returns every copy of the notebook.
    pub fn notebook(&self) -> Vec<(Piece, Incarnation)> {
        let mut copies = Vec::from_iter(self.all().flat_map(Credit::notebook));
        copies.sort_by_key(|&(piece, incarnation)| (piece.node, piece.id, incarnation));
        copies.dedup();
        copies
    }

    pub fn is_saved(&self, has_it: impl Fn((Piece, Incarnation)) -> bool) -> bool {
        self.all().all(|edition| {
            edition.holders.is_saved(|&holder| edition.notebook().any(|it| it.0.node == holder && has_it(it)))
        })
    }
}

impl Credit {
    /// Returns what names the credit in all its editions. Its notebook lies just below, so its `id` goes by how many holders it has.
    pub fn origin(&self) -> PieceId {
        self.first_piece_of(0)
    }

    /// Returns the two editions that lead to the holders, groups and policies of the `goal`, which must have a group. The first has
    /// half of each old group and half of each new one. So it fits wherever both credits would, and shares half with each.
    pub fn steps_to(&self, goal: Credit) -> [Credit; 2] {
        let id = PieceId(self.origin().0.saturating_sub(goal.holders.members().len() as u64));
        let half = |group: &Group| Group { piece_bytes: group.piece_bytes / 2, ..group.clone() };
        let vacant = Group { piece_bytes: 0, ..goal.groups[0].clone() };
        let (mut mixed, mut last) = (Vec::new(), Vec::new());
        let (mut old_groups, mut new_groups) = (self.groups.iter(), goal.groups.iter().peekable());
        while let Some(&new) = new_groups.peek() {
            let old = old_groups.next().filter(|old| old.piece_bytes > 0);
            mixed.push(half(old.unwrap_or(new)));
            last.push(new_groups.next_if(|_| old.is_none()).unwrap_or(&vacant).clone());
        }
        mixed.extend(old_groups.map(half));
        let mut incarnations = self.incarnations.clone();
        incarnations.extend(&goal.incarnations);
        let last = Credit { id, groups: last, most_notes: self.most_notes, key: self.key, ..goal };
        // Only these volumes have room for the most copies in both halves.
        let widened = self.widened.iter().copied().filter(|id| last.widened.contains(id)).collect();
        [Credit { groups: mixed, incarnations, widened, ..last.clone() }, last]
    }
}
