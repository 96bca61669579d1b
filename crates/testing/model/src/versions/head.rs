//! A head's owner: writing, cleaning, checkpoints and cuts.

use super::Bug;
use super::state::{State, Version};
use super::stored::{Content, Extent, Loaded, Location, Root, Slot};
use super::tree::VersionId;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Head {
    pub root: Root,
    pub next_number: u8,
    /// All the rest is the owner's memory, and is lost at a takeover.
    pub loaded: Loaded,
    pub open: Option<u8>,
    pub cleaning: Option<Cleaning>,
    pub checkpoint: Option<Checkpoint>,
    pub cut: Option<Cut>,
}

/// The cleaner's output is written, and the map has yet to point at it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cleaning {
    output: u8,
    /// The block in each slot of the output, and where it came from.
    moves: Vec<(u8, Location)>,
}

/// A checkpoint that is stored, and has yet to be committed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Checkpoint {
    root: Root,
    delete: Vec<u8>,
    /// The lowest number that the head kept when it chose what to delete.
    floor: u8,
}

/// The cut is fixed and its checkpoint is stored, but the controller has yet to hear of it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cut {
    root: Root,
    number: u8,
    content: Content,
}

impl Head {
    pub fn new(root: Root, next_number: u8, loaded: Loaded) -> Self {
        Self { root, next_number, loaded, open: None, cleaning: None, checkpoint: None, cut: None }
    }

    pub fn is_idle(&self) -> bool {
        *self == Self::new(self.root, self.next_number, self.loaded)
    }
}

impl State {
    fn open_extent(&mut self, id: VersionId, is_log: bool) -> u8 {
        let number = self.head(id).next_number;
        self.head_mut(id).next_number += 1;
        self.extents.insert((id, number), Extent { slots: Vec::new(), is_log });
        number
    }

    fn append(&mut self, id: VersionId, extent: u8, slot: Slot) -> Option<Location> {
        let slots = &mut self.extents.get_mut(&(id, extent))?.slots;
        slots.push(slot);
        Some(Location { extent, slot: slots.len() as u8 - 1 })
    }

    fn log(&mut self, id: VersionId) -> u8 {
        let number = self.head(id).open.unwrap_or_else(|| self.open_extent(id, true));
        *self.head_mut(id).open.insert(number)
    }

    pub fn write(&mut self, id: VersionId, block: u8, value: u8) -> Option<()> {
        let log = self.log(id);
        let at = self.append(id, log, Slot::Block { block, value })?;
        self.head_mut(id).loaded.set(block, at);
        self.version_mut(id).content[usize::from(block)] = value;
        Some(())
    }

    /// Cleans an extent that the head keeps, or copies out of one that it does not. The steps are the same.
    pub fn copy(&mut self, id: VersionId, victim: u8) -> Option<()> {
        let (loaded, content) = (self.head(id).loaded, self.versions[&id].content);
        let located = (0..).zip(loaded.map).filter_map(|(block, at)| Some((block, at?)));
        let moves: Vec<_> = located.filter(|(_, at)| at.extent == victim).collect();
        self.head_mut(id).loaded.page.take_if(|page| page.extent == victim);
        if !moves.is_empty() {
            let output = self.open_extent(id, false);
            for &(block, _) in &moves {
                self.append(id, output, Slot::Block { block, value: content[usize::from(block)] })?;
            }
            self.head_mut(id).cleaning = Some(Cleaning { output, moves });
        }
        Some(())
    }

    pub fn install(&mut self, id: VersionId) -> Option<()> {
        let head = self.head_mut(id);
        let Cleaning { output, moves } = head.cleaning.take()?;
        for (slot, (block, from)) in (0..).zip(moves) {
            if head.loaded.map[usize::from(block)] == Some(from) {
                head.loaded.set(block, Location { extent: output, slot });
            }
        }
        Some(())
    }

    /// Appends the page if it has changed, and a summary.
    fn store_map(&mut self, id: VersionId, extent: u8) -> Option<Root> {
        let replay_from = Location { extent, slot: self.extents.get(&(id, extent))?.slots.len() as u8 };
        let Loaded { map, page } = self.head(id).loaded;
        let page = page.or_else(|| self.append(id, extent, Slot::Page(map)))?;
        self.head_mut(id).loaded.page = Some(page);
        Some(Root { summary: self.append(id, extent, Slot::Summary { page })?, replay_from })
    }

    pub fn store_checkpoint(&mut self, id: VersionId) -> Option<()> {
        let log = self.log(id);
        let root = self.store_map(id, log)?;
        let (head, view) = (self.head(id), self.view(id));
        let output = head.cleaning.as_ref().map(|cleaning| cleaning.output);
        let is_dead = |&number: &u8| number != log && Some(number) != output && !head.loaded.uses(number);
        let delete = view.kept().map(|(number, _)| number).filter(is_dead).collect();
        self.head_mut(id).checkpoint = Some(Checkpoint { root, delete, floor: self.tree.floor(id) });
        Some(())
    }

    pub fn commit_checkpoint(&mut self, id: VersionId, bug: Option<Bug>) -> Option<()> {
        let Checkpoint { root, delete, floor } = self.head_mut(id).checkpoint.take()?;
        self.head_mut(id).root = root;
        delete.into_iter().for_each(|number| self.delete_extent(id, number));
        self.note_review(id, floor, bug);
        Some(())
    }

    /// Whether nothing that the head has committed, or is about to, refers to its ancestors' extents.
    pub fn is_flat(&self, id: VersionId) -> bool {
        let (head, floor) = (self.head(id), self.tree.floor(id));
        let is_own = |loaded: Loaded| loaded.locations().all(|at| at.extent >= floor);
        head.root.summary.extent >= floor && self.view(id).load(head.root.summary).is_some_and(is_own)
    }

    /// Writes that follow go to a new extent, and need not wait for the commit.
    pub fn fix_cut(&mut self, id: VersionId, bug: Option<Bug>) -> Option<()> {
        let log = self.log(id);
        let mut root = self.store_map(id, log)?;
        let (content, head) = (self.versions[&id].content, self.head_mut(id));
        if bug != Some(Bug::ExtentStraddlesTheCut) {
            head.open = None;
            if bug != Some(Bug::ReplayBeginsBelowTheCut) {
                root.replay_from = Location { extent: head.next_number, slot: 0 };
            }
        } else {
            root.replay_from.slot = root.summary.slot + 1;
        }
        head.cut = Some(Cut { root, number: head.next_number, content });
        Some(())
    }

    pub fn commit_cut(&mut self, id: VersionId) -> Option<()> {
        let Cut { root, number, content } = self.head_mut(id).cut.take()?;
        self.freeze(id, root, number, content);
        Some(())
    }

    /// A head that has not changed since its last checkpoint is frozen with the same root.
    pub fn snapshot_as_it_is(&mut self, id: VersionId, bug: Option<Bug>) {
        let Head { mut root, next_number, .. } = *self.head(id);
        if bug != Some(Bug::ReplayBeginsBelowTheCut) {
            root.replay_from = Location { extent: next_number, slot: 0 };
        }
        self.freeze(id, root, next_number, self.versions[&id].content);
    }

    fn freeze(&mut self, id: VersionId, root: Root, cut: u8, content: Content) {
        let snapshot = self.add(Version::snapshot(root, cut, content));
        self.tree.snapshot(id, snapshot, cut);
        let head = self.head_mut(id);
        // Only a planted bug lets a later checkpoint be committed first.
        if head.root.replay_from <= root.replay_from {
            head.root = root;
        }
    }

    pub fn take_over(&mut self, id: VersionId) -> Option<()> {
        let Head { root, next_number, .. } = *self.head(id);
        *self.head_mut(id) = Head::new(root, next_number, self.view(id).recover(root)?);
        Some(())
    }
}
