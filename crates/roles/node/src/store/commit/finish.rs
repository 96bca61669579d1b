//! The steps after a commit: answering its calls if it is durable, undoing it if it is not, and making room
//! for the next.

use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use weir_device::Device;
use weir_wire::node::{Class, NodeError};

use super::plan::Contents;
use super::receipt::Committed;
use crate::catalog::{EncodedFrame, JournalSlot};
use crate::format::{Frames, JournalHeader, SegmentContents};
use crate::store::Store;
use crate::store::append::StagedCall;
use crate::store::disk::Disk;
use crate::store::health::zeros;

/// To tell each device the journal's fill after every commit would touch more memory than the commit does.
const NOTABLE_CHANGE_OF_FILL: f32 = 0.04;
const FILL_IS_TOLD_EVERY: Duration = Duration::from_millis(50);

impl Store {
    pub(super) fn apply(&self, journal: &Rc<Disk>, frames: &[EncodedFrame], contents: Contents) {
        if let Some(JournalHeader { sequence, metadata_versions, .. }) =
            frames.last().map(|frame| &frame.header)
        {
            self.commits.durable_sequence.set(*sequence);
            self.commits.saved_metadata_versions_revision.set(metadata_versions.revision);
        }
        let (mut catalog, now) = (self.catalog.borrow_mut(), self.host.now());
        catalog.release_slots(contents.released);
        let (mut moves, mut rewrites) = (contents.moves.into_iter(), contents.rewrites.into_iter());
        for frame in frames {
            if let Some(closed) = catalog.frame_written(frame)
                && !self.write_summary(journal, closed.segment, &closed.contents)
                && self.commits.uses_secret.get()
            {
                catalog.log_lengths_in(&closed.contents);
            }
            if let Some(segments) = &mut catalog.segments {
                match self.commits.uses_secret.get() {
                    true => segments.note_up_to_date(frame.segment),
                    false => segments.note_end(frame.segment, frame.end_in_segment(&segments.geometry)),
                }
            }
            for (run, address, slots) in frame.runs() {
                let slot = JournalSlot { address, piece: run.piece, index: run.first };
                if let Some(from) = moves.next() {
                    catalog.moved(from, slot);
                } else if let Some(done) = rewrites.next() {
                    if catalog.copied_for_rewrite(slot, now) {
                        let _ = done.send(());
                    }
                } else {
                    catalog.appended(run, address, slots, now);
                }
            }
        }
        drop(catalog);
        // Receipts are marked by the secret, since guests' slots may have lain in their pages.
        let needs_receipt = self.commits.uses_secret.get() && !frames.iter().any(EncodedFrame::has_twin);
        for StagedCall { staged, responder, arrived, held_until } in contents.calls {
            let gathered = held_until.min(contents.planned_at) - arrived;
            let spindle = staged.piece.and_then(|id| Some(self.catalog.borrow().piece(id)?.spindle));
            let call = Committed {
                responder,
                arrived,
                gathered,
                sequence: self.commits.durable_sequence(),
                spindle,
            };
            if !staged.is_wanted(&self.catalog.borrow()) {
                call.responder.reply(Err(NodeError::Closed));
            } else {
                self.commits.receipts.answer_after_next(call, needs_receipt);
            }
        }
    }

    /// Puts back what a failed commit had taken, and refuses every append, since later ones would leave a gap.
    pub(super) fn undo(&self, frames: &[EncodedFrame], contents: Contents) {
        self.commits
            .failed_frames
            .borrow_mut()
            .extend(frames.iter().map(|frame| (frame.offset, frame.bytes)));
        let mut catalog = self.catalog.borrow_mut();
        let newer = std::mem::replace(&mut catalog.unsaved.unlogged, BTreeMap::from_iter(contents.records));
        catalog.unsaved.unlogged.extend(newer);
        catalog.unsaved.released.extend(contents.released);
        // The gap in the sequence must look like that of a start, and have all lengths after it.
        catalog.log_lengths();
        drop(catalog);
        self.commits.membership_is_unlogged.set(true);
        self.refuse(contents.calls);
        self.refuse_staged();
    }

    pub(in crate::store) fn refuse_staged(&self) {
        self.commits.moves.take();
        self.commits.rewrites.take();
        let calls = self.commits.appends.borrow_mut().take_all();
        self.refuse(calls);
        self.commits.ended.raise();
    }

    /// Makes sure that recovery will not find the frames of a commit that failed. They may be readable without being
    /// durable.
    pub(in crate::store) async fn erase_failed_frames(&self, disk: &Disk, device: &Device) -> io::Result<()> {
        let _no_commit = self.commits.lock.lock().await;
        if self.membership.borrow().journal == Some(disk.id) {
            let frames = self.commits.failed_frames.borrow().clone();
            for (offset, bytes) in frames {
                device.write_durably(Class::Client, offset, vec![zeros(bytes)]).await?;
            }
            self.commits.failed_frames.take();
        }
        Ok(())
    }

    /// After a commit, frees segments and starts the work that will free more.
    pub(super) fn maintain_journal(&self) {
        let mut catalog = self.catalog.borrow_mut();
        let (has_relog, relogs_membership) = catalog.reclaim_segments();
        self.commits.membership_is_unlogged.update(|is_unlogged| is_unlogged || relogs_membership);
        let Some(segments) = &catalog.segments else { return };
        let has_room = !segments.free().is_empty();
        self.commits.frees_segments.set(has_relog);
        let is_pressing = segments.is_short_of_segments() || segments.has_outdated();
        if (has_relog && has_room && is_pressing || segments.to_erase().next().is_some())
            && self.journal_is_writable()
        {
            self.commits.ask();
        }
        let (disks, fill, now) = (self.disks.borrow(), segments.fill().min(1.0), self.host.recently());
        let (told_fill, told_at) = self.commits.told_fill.get();
        if (fill - told_fill).abs() >= NOTABLE_CHANGE_OF_FILL || now - told_at >= FILL_IS_TOLD_EVERY {
            self.commits.told_fill.set((fill, now));
            disks.iter().flat_map(|disk| &disk.device).for_each(|device| device.set_journal_fill(fill));
        }
        if catalog.unsaved.all_dirty_records() > segments.max_records() {
            disks.iter().for_each(|disk| disk.ask_for_checkpoint());
        }
        drop((catalog, disks));
        if self.host.buggify() {
            self.destage_older_than(Duration::ZERO);
        }
        self.dispatch_destages();
    }

    fn refuse(&self, calls: Vec<StagedCall>) {
        for StagedCall { staged, responder, .. } in calls {
            staged.piece.inspect(|&piece| self.catalog.borrow_mut().abandon_appends(piece));
            responder.reply(Err(NodeError::DiskFailed));
        }
    }

    /// Returns whether the summary has room. Nobody waits for it, and recovery scans a segment that lacks one.
    fn write_summary(&self, journal: &Rc<Disk>, segment: u32, contents: &SegmentContents) -> bool {
        let Some(geometry) = journal.flash_geometry().filter(|geometry| contents.may_fit_summary(geometry))
        else {
            return false;
        };
        let (journal, summary) = (journal.clone(), Frames(journal.id).encode(contents));
        let has_room = summary.len() <= geometry.summary_bytes;
        if has_room {
            self.host.spawn(async move {
                if let Ok(device) = journal.permit().and_then(|permit| journal.for_writing(permit)) {
                    let _ = device
                        .write_durably(Class::Destage, geometry.segment_offset(segment), vec![summary])
                        .await;
                }
            });
        }
        has_room
    }
}
