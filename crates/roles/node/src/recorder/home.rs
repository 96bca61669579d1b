//! Finds the copy among the node's devices, and moves it to the one that suits it best.
//!
//! That is flash. A spindle has the copy while the node has no flash that works, or while the copy is too large for it.

use std::rc::Rc;

use futures::future::join_all;
use weir_wire::recorder::{CopyId, Kept, Label, RecorderError, Target, Write};

use super::copy::StoredCopy;
use crate::cache::FlashCache;
use crate::format::DeviceId;
use crate::store::{Room, Store};

/// A copy goes back to flash only if the room there is this many times its size, since it needs two areas and will grow.
const ROOM_PER_COPY: u64 = 3;

pub struct Home {
    store: Rc<Store>,
    cache: Rc<FlashCache>,
    pub copy: Option<StoredCopy>,
    /// The other rooms that are in use. They are erased once the copy has a label.
    outdated: Vec<StoredCopy>,
    /// The devices as they were at the last search.
    searched: Vec<(DeviceId, bool, bool)>,
    /// The size of a room on flash that has been too small, and the copy of that time. Only a later one may fit again.
    outgrown: Option<(u64, Option<CopyId>)>,
}

impl Home {
    pub fn new(store: Rc<Store>, cache: Rc<FlashCache>) -> Self {
        Self { store, cache, copy: None, outdated: Vec::new(), searched: Vec::new(), outgrown: None }
    }

    fn devices(&self) -> Vec<(DeviceId, bool, bool)> {
        self.store
            .rooms()
            .iter()
            .map(|room| (room.device(), room.is_writable(), room.is_draining()))
            .collect()
    }

    pub fn have_devices_changed(&self) -> bool {
        self.devices() != self.searched
    }

    pub fn label(&self) -> Option<&Label> {
        self.copy.as_ref()?.kept().label.as_ref()
    }

    /// Reads every device afresh. Returns the highest promise on any, and the label of the best copy that is intact.
    pub async fn search(&mut self) -> Kept {
        self.searched = self.devices();
        let open = |room| StoredCopy::open(room, self.cache.clone());
        let mut found = join_all(self.store.rooms().into_iter().map(open)).await;
        let promises = found.iter().filter_map(|copy| copy.kept().promise.clone());
        let promise = promises.max_by_key(|promise| promise.ballot);
        found.retain(|copy| !copy.is_blank() || !copy.room.is_on_flash() && copy.room.size_bytes() > 0);
        found.sort_by_key(|copy| {
            (copy.kept().label.as_ref().map(Label::rank), copy.kept().promise == promise)
        });
        (self.copy, self.outdated) = (found.pop(), found);
        if let Some(copy) = &mut self.copy
            && !copy.is_intact().await
        {
            copy.drop_label();
        }
        Kept { promise, label: self.label().cloned() }
    }

    /// Returns the copy, on a device that can be written.
    pub async fn for_writing(&mut self) -> Result<&mut StoredCopy, RecorderError> {
        if !self.copy.as_ref().is_some_and(|copy| copy.room.is_writable()) {
            let room = self.best_room().ok_or(RecorderError::NoDisk)?;
            if self.move_to(room.clone()).await.is_err() {
                let blank = self.take_room(room).await;
                self.outdated.extend(self.copy.replace(blank));
            }
        }
        self.copy.as_mut().ok_or(RecorderError::NoDisk)
    }

    /// Moves the copy if another device suits it better, and erases those that it has replaced.
    pub async fn settle(&mut self, kept: &Kept) {
        let Some(present) = self.copy.as_ref().map(|copy| copy.room.device()) else { return };
        if let Some(room) = self.best_room().filter(|room| room.device() != present) {
            let _stays_otherwise = self.move_to(room).await;
        }
        if let Some(copy) = self.copy.as_mut().filter(|copy| copy.kept().label.is_some())
            && !self.outdated.is_empty()
            && copy.promise(&kept.promise).await.is_ok()
        {
            join_all(self.outdated.drain(..).map(StoredCopy::erase)).await;
        }
    }

    /// Call this when the room is full.
    pub async fn try_other_tier(&mut self, kept: &Kept) {
        let flash = self.copy.as_ref().map(|copy| copy.room.clone()).filter(Room::is_on_flash);
        self.outgrown = flash.as_ref().map(|room| (room.size_bytes(), self.label().map(|label| label.copy)));
        self.settle(kept).await;
        let present = self.copy.as_ref().map(|copy| copy.room.device());
        self.outgrown.take_if(|_| present == flash.map(|room| room.device()));
    }

    fn best_room(&self) -> Option<Room> {
        let outgrown = self.outgrown.filter(|&(_, copy)| copy == self.label().map(|label| label.copy));
        let merit = |room: &Room| {
            let is_present = self.copy.as_ref().is_some_and(|copy| copy.room.device() == room.device());
            let fits =
                self.copy.as_ref().is_none_or(|copy| copy.bytes() <= room.size_bytes() / ROOM_PER_COPY);
            let is_outgrown = outgrown.is_some_and(|(bytes, _)| room.size_bytes() <= bytes);
            let is_fit_flash = room.is_on_flash() && !is_outgrown && (is_present || fits);
            (!room.is_draining(), is_fit_flash, !room.is_on_flash(), is_present, room.device_bytes())
        };
        self.store.rooms().into_iter().filter(Room::is_writable).max_by_key(merit)
    }

    async fn take_room(&mut self, room: Room) -> StoredCopy {
        self.outdated.retain(|copy| copy.room.device() != room.device());
        let mut copy = StoredCopy::open(room, self.cache.clone()).await;
        copy.drop_label();
        copy
    }

    async fn move_to(&mut self, room: Room) -> Result<(), RecorderError> {
        let mut new = self.take_room(room).await;
        if let Some(old) = &self.copy {
            if let Err(error) = transfer(old, &mut new).await {
                self.outdated.push(new);
                return Err(error);
            }
            tracing::info!(from = old.room.path(), to = new.room.path(), "moved the copy of the metadata");
        }
        self.outdated.extend(self.copy.replace(new));
        Ok(())
    }
}

async fn transfer(old: &StoredCopy, new: &mut StoredCopy) -> Result<(), RecorderError> {
    let Some(label) = &old.kept().label else { return new.promise(&old.kept().promise).await };
    let mut slices = old.slices().peekable();
    while let Some(slice) = slices.next() {
        let write = Write { target: Target::Draft, at: slice.start, is_labelled: slices.peek().is_none() };
        new.write(write, label.copy, &old.read(slice).await?, old.kept()).await?;
    }
    Ok(())
}
