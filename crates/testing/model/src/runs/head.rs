//! A head's owner: writing, checkpoints, cuts and flattening.

use std::sync::Arc;

use weir_core::{ExtentId, ExtentNumber, Location};
use weir_format::extent::Name;
use weir_format::runs::Rectangle;

use super::merge::Wait;
use super::state::{State, Version, volume};
use super::stored::{Content, Extent, Map, Record, Root, is_cold};
use super::{Bug, VersionId};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Head {
    pub next_number: u64,
    /// All the rest is the owner's memory, and is lost at a takeover.
    pub map: Map,
    pub open: Option<u64>,
    pub stored: Option<Checkpoint>,
    /// A block that flattening has read, with where it was and its value.
    pub rewriting: Option<(u8, Location, u8)>,
}

/// A checkpoint that is stored, and has yet to be committed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Checkpoint {
    root: Root,
    /// The extents of the log in which the map counts nothing. Cold ones go only by a merge.
    delete: Vec<ExtentId>,
    /// What the snapshot holds, if this is a cut.
    snapshot: Option<Content>,
}

impl Head {
    pub fn new(next_number: u64, map: Map) -> Self {
        Self { next_number, map, open: None, stored: None, rewriting: None }
    }
}

impl State {
    pub fn head_mut(&mut self, id: VersionId) -> &mut Head {
        self.version_mut(id).head.as_mut().expect("it is a head")
    }

    fn open_extent(&mut self, id: VersionId, is_replayed: bool) -> u64 {
        let number = ExtentNumber(self.head_mut(id).next_number);
        self.head_mut(id).next_number += 1;
        let extent = Extent { rectangle: Rectangle::of_log(number), is_replayed, records: Vec::new() };
        self.extents.insert(ExtentId { volume: volume(id), number }, Arc::new(extent));
        number.0
    }

    fn append_to(&mut self, id: VersionId, number: u64, record: Record) -> Location {
        let extent = ExtentId { volume: volume(id), number: ExtentNumber(number) };
        let records = &mut Arc::make_mut(self.extents.get_mut(&extent).expect("it is open")).records;
        let at = Location::new(extent.number, records.len() as u32);
        records.push((at, record));
        let map = &mut self.head_mut(id).map;
        map.apply(at, record, !map.has_deferred());
        at
    }

    fn append(&mut self, id: VersionId, record: Record) -> Location {
        let number = self.head_mut(id).open.unwrap_or_else(|| self.open_extent(id, true));
        self.head_mut(id).open = Some(number);
        self.append_to(id, number, record)
    }

    pub fn write(&mut self, id: VersionId, block: u8) {
        self.last_value += 1;
        self.append(id, Record::Block { block, value: self.last_value });
        self.version_mut(id).content[usize::from(block)] = self.last_value;
    }

    pub fn trim(&mut self, id: VersionId, block: u8) {
        self.append(id, Record::Trim { block });
        self.version_mut(id).content[usize::from(block)] = 0;
    }

    pub fn read_to_rewrite(&mut self, id: VersionId, block: u8) -> Option<()> {
        let born = self.head_mut(id).map.locate(block)?;
        self.head_mut(id).rewriting =
            Some((block, born, self.view(id).value_of(Name::block(block.into(), born))?));
        Some(())
    }

    pub fn rewrite(&mut self, id: VersionId) {
        let (block, born, value) = self.head_mut(id).rewriting.take().expect("a block has been read");
        if self.head_mut(id).map.locate(block) == Some(born) || self.bug == Some(Bug::RewriteOvertakesWrite) {
            self.append(id, Record::Block { block, value });
        }
    }

    pub fn clean(&mut self, id: VersionId, victim: u64) {
        let (output, map, content) =
            (self.open_extent(id, false), self.head_mut(id).map, self.versions[&id].content);
        for (block, value) in (0..).zip(content) {
            if map.locate(block).is_some_and(|at| at.extent().0 == victim) {
                self.append_to(id, output, Record::Block { block, value });
            }
        }
    }

    /// Whether the committed checkpoint has all that the map has.
    pub fn is_up_to_date(&self, id: VersionId) -> bool {
        let Version { root, head, .. } = &*self.versions[&id];
        head.as_ref().is_none_or(|head| head.stored.is_none() && self.view(id).load(*root) == Some(head.map))
    }

    /// Appends the leaf if it has changed, and a summary. Returns the first of those.
    fn store_map(&mut self, id: VersionId) -> Location {
        let Map { leaf, page, deferred, .. } = self.head_mut(id).map;
        let new_page =
            (page.is_none() && leaf.iter().any(Option::is_some)).then(|| self.append(id, Record::Leaf(leaf)));
        let page = page.or(new_page);
        let summary = self.append(id, Record::Summary { page, deferred });
        self.head_mut(id).map = Map { leaf, page, deferred, summary: Some(summary) };
        new_page.unwrap_or(summary)
    }

    pub fn store_checkpoint(&mut self, id: VersionId) -> Option<()> {
        let replay_from = (!self.is_up_to_date(id)).then(|| self.store_map(id))?;
        self.note_stored(id, replay_from, None);
        Some(())
    }

    /// Stores a checkpoint before the end of the log. Writes that follow go to a new extent, and need not wait for the commit.
    pub fn end_log(&mut self, id: VersionId, is_cut: bool) {
        if !self.is_up_to_date(id) {
            self.store_map(id);
        }
        self.head_mut(id).open = None;
        let replay_from = Location::new(ExtentNumber(self.head_mut(id).next_number), 0);
        self.note_stored(id, replay_from, is_cut.then_some(self.versions[&id].content));
    }

    fn note_stored(&mut self, id: VersionId, replay_from: Location, snapshot: Option<Content>) {
        let (map, deletable) =
            (self.head_mut(id).map, self.tree[volume(id)].kept_from()..replay_from.extent());
        let is_dead = |it: &ExtentId| {
            !is_cold(*it)
                && deletable.contains(&it.number)
                && map.counted().all(|at| at.extent() != it.number)
        };
        let delete = self.view(id).table.all.into_iter().map(|(id, _)| id).filter(is_dead).collect();
        self.head_mut(id).stored =
            Some(Checkpoint { root: Root { summary: map.summary, replay_from }, delete, snapshot });
        self.advance_merges(id, Wait::ForCheckpoint, Wait::ForItsCommit);
    }

    pub fn commit(&mut self, id: VersionId) {
        let Checkpoint { root, delete, snapshot } =
            self.head_mut(id).stored.take().expect("a checkpoint is stored");
        self.version_mut(id).root = root;
        self.extents.retain(|extent, _| !delete.contains(extent));
        if let Some(content) = snapshot {
            let snapshot = self.add(Version { root, content, head: None });
            Arc::make_mut(&mut self.tree).snapshot(volume(id), volume(snapshot), root.replay_from.extent());
        }
        self.advance_merges(id, Wait::ForItsCommit, Wait::Over);
    }

    pub fn take_over(&mut self, id: VersionId) -> Option<()> {
        self.merges.retain(|merge| merge.version != id);
        if let Some(head) = &self.versions[&id].head {
            *self.head_mut(id) = Head::new(head.next_number, self.view(id).recover(self.versions[&id].root)?);
        }
        Some(())
    }
}
