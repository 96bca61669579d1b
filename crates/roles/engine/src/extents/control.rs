//! The calls by which an owner has the controller open and describe its extents.

use weir_core::compat::{Added, Gate};
use weir_core::slot::MAX_EXTENT_SLOTS;
use weir_core::{ExtentNumber, MetadataVersion, NodeId};
use weir_format::runs::Rectangle;
use weir_wire::control::runs::OpenOutput;
use weir_wire::control::{ContinueGrant, Grade, Open, Opened, Purpose, Refusal, WriteAdmission};
use weir_wire::types::{Extent, ExtentState, Origin};

use super::descriptions::Description;
use super::rectangles::KeptLog;
use super::{Extents, is_cold};
use crate::error::IoError;

/// An extent that the controller has just placed.
pub struct Placed {
    pub extent: Extent,
    pub grade: Grade,
    pub metadata_version: MetadataVersion,
    /// The nodes that the gateway asked the controller to avoid.
    pub avoided: Vec<NodeId>,
    /// It was to avoid these only if that cost no room.
    pub lagging: Vec<NodeId>,
}

pub enum OpenError {
    /// The caller should ask again soon. There is no room just now, and cleaning may make some.
    NoRoomYet,
    /// The caller should refuse the writes that this write admission rules out.
    Full(WriteAdmission),
    /// The caller should refuse the clients that wait for an extent for this purpose.
    Nowhere(Purpose),
    /// The caller should ask again at once. This extent may have been opened all the same, and must be sealed empty.
    GivenUp(ExtentNumber),
    /// The caller should stop, because the volume has closed.
    Closed,
}

/// Lists an extent as being opened, until it is dropped.
pub(super) struct Opening<'a>(&'a Extents, ExtentNumber);

impl<'a> Opening<'a> {
    pub(super) fn begin(extents: &'a Extents, number: ExtentNumber) -> Self {
        extents.being_opened.borrow_mut().push(number);
        Self(extents, number)
    }
}

impl Drop for Opening<'_> {
    fn drop(&mut self) {
        self.0.being_opened.borrow_mut().retain(|&number| number != self.1);
        self.0.opening_ended.raise();
    }
}

pub enum NoOutput {
    NoRoom,
    NotItsTurn { is_next: bool },
}

impl Extents {
    /// Asks for an extent of `slots` slots, of which `waiting_slots` are needed at once.
    pub async fn open(
        &self,
        purpose: Purpose,
        slots: u32,
        waiting_slots: u32,
        avoid: Vec<NodeId>,
        apart_from: Vec<NodeId>,
    ) -> Result<Placed, OpenError> {
        let (ownership, cell) = (&self.ownership, &self.ownership.cell);
        let (failing, lagging) = cell.nodes.to_avoid(ownership.has_ample_room());
        let avoid = cell.nodes.worst_first(&avoid, failing);
        let (volume, epoch, number) = (ownership.info.id, ownership.epoch, self.take_number());
        if let Purpose::Cleaning { .. } | Purpose::CopyingOut = purpose {
            self.above_cleaners_outputs.set(self.next_number());
        }
        // Openings may overlap. One that is overtaken on its way to the controller is merely told to wait.
        let _under_way = Opening::begin(self, number);
        let notes = cell.shared.wallet.owed_for(volume, cell.seen());
        let open = Open {
            volume,
            epoch,
            number,
            purpose,
            slots,
            waiting_slots,
            avoid,
            lagging,
            apart_from: Added::always(apart_from),
            checkpoint_slots: self.checkpoint_slots_after(slots),
            notes: notes.map(|notes| Added::new(notes.gate, Box::new(notes))).unwrap_or_default(),
            garbage: self.garbage(),
        };
        let seen = cell.seen();
        // With a slow store, a write would otherwise wait for one commit after another.
        let opened = match open.notes.get() {
            Some(_) => ownership.change_at_once(&open).await,
            None => ownership.change(&open).await,
        };
        let opened = opened.map_err(|_| OpenError::Closed)?;
        self.last_opening_was_refused.set(!matches!(opened, Opened::Extent { .. }));
        match opened {
            Opened::Extent { extent, grade, space, garbage_weight, is_swollen, metadata_version, .. } => {
                // A store that has forgotten this extent must not give out the next.
                cell.observe_version(metadata_version, seen);
                self.garbage_weight.set(garbage_weight);
                self.is_swollen.set(is_swollen.get().is_some());
                cell.set_space(space);
                let is_sound = matches!(&extent.state, ExtentState::Open { capacity_slots, incarnations }
                    if *capacity_slots <= MAX_EXTENT_SLOTS && incarnations.len() == extent.layout.pieces().len());
                if !is_sound || extent.number != number {
                    return Err(OpenError::NoRoomYet);
                }
                // A cold extent may have an ancestor's key.
                self.volume_key
                    .update(|known| known.or(extent.volume_key().filter(|_| !extent.number.is_cold())));
                self.insert(&extent, ownership.host.now());
                Ok(Placed { extent, grade, metadata_version, avoided: open.avoid, lagging: open.lagging })
            }
            Opened::Wait { space } | Opened::NotItsTurn { space, .. } => {
                cell.set_space(space);
                Err(OpenError::NoRoomYet)
            }
            Opened::Withheld { space, .. } => {
                cell.set_space(space);
                self.seal(&[(number, 0)]).await.map_err(|_| OpenError::Closed)?;
                Err(OpenError::NoRoomYet)
            }
            Opened::Full { space } => {
                cell.set_space(space);
                Err(OpenError::Full(ownership.write_admission()))
            }
            Opened::Nowhere { space, .. } => {
                cell.set_space(space);
                Err(OpenError::Nowhere(purpose))
            }
        }
    }

    /// Asks for an output of a flush or a merge, which enters the table only with its commit.
    pub async fn open_output(&self, mut call: OpenOutput) -> Result<Result<Extent, NoOutput>, IoError> {
        let (cell, seen) = (&self.ownership.cell, self.ownership.cell.seen());
        call.avoid = cell.nodes.worst_first(&call.avoid, cell.nodes.to_avoid_for_outputs());
        let (space, extent) = match self.ownership.change(&call).await? {
            Opened::Extent { extent, space, metadata_version, .. } => {
                cell.observe_version(metadata_version, seen);
                (space, Ok(extent))
            }
            Opened::NotItsTurn { space, is_next, .. } => (space, Err(NoOutput::NotItsTurn { is_next })),
            Opened::Wait { space }
            | Opened::Withheld { space, .. }
            | Opened::Full { space }
            | Opened::Nowhere { space, .. } => (space, Err(NoOutput::NoRoom)),
        };
        cell.set_space(space);
        Ok(extent)
    }

    /// Measuring goes through all of the volume's extents, so it is done only where the answer may matter.
    fn checkpoint_slots_after(&self, slots: u32) -> Added<10, u32> {
        match self.checkpoint_size.get().filter(|_| !self.ownership.has_ample_room()) {
            Some(size) => Added::always(size(slots)),
            None => Added::default(),
        }
    }

    /// Handles the controller's request to seal an open extent. Returns which part of the volume is writing it, if
    /// any is.
    pub async fn seal_unless_in_use(&self, number: ExtentNumber) -> Option<Origin> {
        self.opening_ended.until(|| !self.being_opened.borrow().contains(&number)).await;
        let origin = self.all().entry(number).map(|entry| entry.origin);
        // A checkpoint takes its dead extents from the table before it is committed, and the last one still needs them.
        let is_sealed = self.unsaved_seals.borrow().contains_key(&number);
        if origin.is_none() && !is_sealed && number < self.next_number() {
            // The extent comes from a late repeat of an opening that we had given up on.
            let _ = self.seal(&[(number, 0)]).await;
        }
        origin
    }

    /// Fetches every layout again. Returns false if that is to be tried once more.
    pub async fn refresh_all(&self) -> bool {
        let (ownership, mut from) = (&self.ownership, ExtentNumber(0));
        let Some(granted_in) = ownership.cell.seen() else { return true };
        loop {
            let call = ContinueGrant {
                gate: Gate::ALWAYS,
                volume: ownership.info.id,
                epoch: ownership.epoch,
                granted_in,
                from,
            };
            let page = match ownership.ask(&call).await {
                Ok(Ok(page)) => page,
                Ok(Err(Refusal::NotOwner)) | Err(_) => return true,
                Ok(Err(_)) => return false,
            };
            page.extents.iter().for_each(|extent| self.take_in(extent));
            let Some(&(_, next)) = page.continues_at.get() else { return true };
            from = next;
        }
    }

    /// Fetches an extent's layout again, in case a notification of its repair or encoding has been missed. If the extent is gone, this
    /// finds out what has replaced it.
    pub async fn refresh(&self, number: ExtentNumber) -> Result<(), IoError> {
        let (id, known_version) = (self.id_of(number), self.all().entry(number).map(|entry| entry.version));
        if known_version.is_none() {
            return self.look_for_successors(number).await;
        }
        let Description { asked_at, extent, .. } = match known_version {
            Some(version) if !self.keeps(number) => {
                self.descriptions.describe(&self.ownership, id, version).await?
            }
            _ => Description::ask(&self.ownership, id).await?,
        };
        let Some(extent) = extent else { return self.look_for_successors(number).await };
        // A store that has been recovered lacks the layouts that were never saved, and gives out their versions again.
        let has_gone_back = asked_at > self.moved_at.get()
            && self.get(number).is_some_and(|known| known.layout != extent.layout);
        if has_gone_back {
            self.replace_layout(&extent)
        } else {
            self.update(&extent)
        }
        // What has been flushed or merged out of an extent may be readable in its new home, although it is not here.
        let is_cut_down = self.rectangle_of(number).is_some_and(|known| known != extent.rectangle());
        if is_cut_down { self.look_for_successors(number).await } else { Ok(()) }
    }

    async fn look_for_successors(&self, number: ExtentNumber) -> Result<(), IoError> {
        let rectangle =
            if is_cold(number) { self.rectangle_of(number) } else { Some(Rectangle::of_log(number)) };
        let Some(rectangle) = rectangle else { return Ok(()) };
        self.asking_about.run(rectangle, Box::pin(self.ask_about(rectangle, KeptLog::IsLeftAlone))).await
    }
}
