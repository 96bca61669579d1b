//! Reads and writes the copy in one room.
//!
//! A change writes its full pages, and then each of the two heads in turn. A power loss therefore leaves the old head or the
//! new one, each with all its pages. Once a change has been confirmed both heads have it, so damage to either loses nothing,
//! and damage to anything else is noticed. It never looks like a write that was torn.

use std::io;
use std::ops::Range;
use std::rc::Rc;

use futures::future::{join_all, try_join_all};
use weir_wire::recorder::{CopyId, Kept, MAX_CALL_BYTES, Promise, RecorderError, Target, Write};

use crate::cache::FlashCache;
use crate::format::copy::{BLOCK_BYTES, BLOCK_PAGES, BODY_BYTES, ByteRun, CopyHead, HEAD_BYTES};
use crate::format::{Frames, PAGE};
use crate::store::Room;

pub struct StoredCopy {
    pub room: Room,
    cache: Rc<FlashCache>,
    head: CopyHead,
    /// The head that may be torn or out of date, and is therefore written first.
    weaker_head: u64,
    /// The copy, with the bytes that no label covers yet.
    lengthened: Option<ByteRun>,
    draft: Option<ByteRun>,
    /// How much of the room is known to be on record.
    saved_room_bytes: u64,
}

impl StoredCopy {
    /// Reads the heads. A room without one that can be read is blank.
    pub async fn open(room: Room, cache: Rc<FlashCache>) -> Self {
        let read = async |nth: u64| {
            let bytes = room.read(nth * HEAD_BYTES..(nth + 1) * HEAD_BYTES).await.ok()?;
            Some((CopyHead::decode(Frames(room.device()), &bytes)?, 1 - nth))
        };
        let heads = join_all([0, 1].map(read)).await.into_iter().flatten();
        let (head, weaker_head) = heads.max_by_key(|(head, _)| head.sequence).unwrap_or_default();
        let copy =
            Self { room, cache, head, weaker_head, lengthened: None, draft: None, saved_room_bytes: 0 };
        let in_use = copy.head.copy().map_or(BLOCK_BYTES, |run| run.room_bytes());
        copy.cache.lend(&copy.room, if copy.is_blank() { 0 } else { in_use }).await;
        if !copy.is_blank() {
            // What can be read may never have been durable. A device that fails this is out of service anyway.
            let _ = copy.room.sync().await;
        }
        copy
    }

    pub fn is_blank(&self) -> bool {
        self.head.sequence == 0
    }

    pub fn kept(&self) -> &Kept {
        &self.head.kept
    }

    pub fn bytes(&self) -> u64 {
        self.head.copy_bytes()
    }

    /// Cuts the copy into ranges that are fit to be read at once. There is at least one.
    pub fn slices(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        let (bytes, step) = (self.bytes(), u64::from(MAX_CALL_BYTES));
        (0..=bytes / step).map(move |nth| nth * step..bytes.min((nth * step).saturating_add(step)))
    }

    pub async fn is_intact(&self) -> bool {
        for slice in self.slices() {
            if self.read(slice).await.is_err() {
                return false;
            }
        }
        true
    }

    /// From now on the room counts as having no copy.
    pub fn drop_label(&mut self) {
        (self.head.kept.label, self.head.tail, self.lengthened, self.draft) = Default::default();
    }

    pub async fn read(&self, bytes: Range<u64>) -> Result<Vec<u8>, RecorderError> {
        assert!(bytes.end <= self.bytes(), "only what the label covers is read");
        let Some(run) = self.head.copy() else { return Ok(Vec::new()) };
        let pages = Vec::from_iter(bytes.start / BODY_BYTES..bytes.end.div_ceil(BODY_BYTES).min(run.pages));
        let read_block = async |numbers: &[u64]| {
            let start = run.offset_of(numbers[0]);
            let stored = self.room.read(start..start.saturating_add(numbers.len() as u64 * PAGE)).await?;
            let bodies = numbers.iter().zip(stored.as_chunks().0).map(|(&nth, page)| run.open(nth, page));
            let bodies: Option<Vec<_>> = bodies.collect();
            bodies.map(|bodies| bodies.concat()).ok_or_else(|| io::Error::other("a page fails its checksum"))
        };
        let blocks = try_join_all(pages.chunk_by(|_, next| next % BLOCK_PAGES != 0).map(read_block)).await;
        let mut found = blocks.map_err(|error| self.failure("read", &error))?.concat();
        found.extend(run.tail);
        Ok(found[(bytes.start % BODY_BYTES) as usize..][..(bytes.end - bytes.start) as usize].into())
    }

    /// Carries out a write that the recorder's rules have allowed. After an error, only what has a label is left.
    pub async fn write(
        &mut self,
        write: Write,
        id: CopyId,
        payload: &[u8],
        kept: &Kept,
    ) -> Result<(), RecorderError> {
        let run = match write.target {
            Target::Copy => self.lengthened.take().filter(|run| run.bytes() == write.at).or(self.head.copy()),
            Target::Draft => self.draft.take().filter(|_| write.at > 0).or(Some(self.head.draft(id))),
        };
        // What had no label is gone if the copy has moved meanwhile.
        let mut run =
            run.filter(|run| (run.id, run.bytes()) == (id, write.at)).ok_or(RecorderError::Misplaced)?;
        let writes = run.push(payload);
        self.make_room(run.room_bytes()).await?;
        let written =
            join_all(writes.into_iter().map(|(offset, pages)| self.room.write(offset, pages))).await;
        written.into_iter().collect::<io::Result<()>>().map_err(|error| self.failure("write", &error))?;
        if !write.is_labelled {
            match write.target {
                Target::Copy => self.lengthened = Some(run),
                Target::Draft => self.draft = Some(run),
            }
            return self.promise(&kept.promise).await;
        }
        self.lengthened = None;
        let ByteRun { is_in_second_area, tail, .. } = run;
        self.save(CopyHead { sequence: 0, kept: kept.clone(), is_in_second_area, tail }).await
    }

    pub async fn promise(&mut self, promise: &Option<Promise>) -> Result<(), RecorderError> {
        if *promise == self.head.kept.promise {
            return Ok(());
        }
        self.make_room(BLOCK_BYTES).await?;
        let kept = Kept { promise: promise.clone(), label: self.head.kept.label.clone() };
        self.save(CopyHead { kept, ..self.head.clone() }).await
    }

    /// Leaves the room blank, so that a start without the newer copy's device does not go back to this one.
    pub async fn erase(self) {
        if self.is_blank() || self.room.write(0, vec![0; BLOCK_BYTES as usize].into()).await.is_ok() {
            self.room.give_up().await;
        }
    }

    async fn make_room(&mut self, bytes: u64) -> Result<(), RecorderError> {
        if self.is_blank() && !self.room.knows_its_free_pages() {
            return Err(RecorderError::NoDisk);
        }
        self.room.grow_to(bytes).await?;
        if bytes > self.saved_room_bytes {
            self.room.save_place().await.map_err(|error| self.failure("place", &error))?;
            self.saved_room_bytes = self.room.size_bytes();
        }
        self.cache.lend(&self.room, bytes).await;
        Ok(())
    }

    async fn save(&mut self, head: CopyHead) -> Result<(), RecorderError> {
        // A write that fails may have reached the device all the same, so its sequence is not used again.
        self.head.sequence += 1;
        let head = CopyHead { sequence: self.head.sequence, ..head };
        let frame = Frames(self.room.device()).encode(&head);
        if frame.len() as u64 > HEAD_BYTES {
            return Err(RecorderError::Misplaced);
        }
        for _ in 0..2 {
            let written = self.room.write(self.weaker_head * HEAD_BYTES, frame.clone()).await;
            written.map_err(|error| self.failure("write", &error))?;
            self.weaker_head = 1 - self.weaker_head;
        }
        self.head = head;
        Ok(())
    }

    fn failure(&self, verb: &str, error: &io::Error) -> RecorderError {
        tracing::warn!(disk = self.room.path(), %error, "cannot {verb} the copy of the metadata");
        RecorderError::NoDisk
    }
}
