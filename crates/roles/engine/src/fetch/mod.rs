//! Reads slots from a volume's extents. It knows nothing of the map.
//!
//! A healthy read touches only its [`preferred`] piece. At any trouble, [`degraded`] decides when to turn to that
//! piece's [`peers`], or to the [`reconstruction_cache`] that one of them keeps. If those fail too, the caller
//! [retries](retry). [`rewarming`] brings the hot slots of a node that is away to other nodes' flash. In a
//! [`squeezed`] extent, a slot's number is first translated to its place. Slots that are [`signed`] are checked last.
//! With credentials, those that are not are [`compared`] among the pieces. A name that has left the log is looked up in a [`cold`]
//! extent's index.

mod bitmap_cache;
mod cold;
mod compared;
mod degraded;
mod examination;
mod heat;
mod index_cache;
mod keeping;
mod lost;
mod peers;
mod preferred;
mod reconstruction_cache;
mod recovery;
mod retry;
mod rewarming;
mod signed;
mod sparse;
mod squeezed;
mod stalls;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::future::ready;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

pub use bitmap_cache::BitmapCache;
use bytes::Bytes;
pub use cold::{Failed, unpack};
use degraded::DegradedCause;
pub use examination::{Examination, Verdict, examine};
use futures::FutureExt;
use futures::future::{Either, try_join_all};
use heat::IndexOnFlash;
pub use heat::Unplaced;
pub use index_cache::{IndexCache, Interest, Listing};
pub use lost::{Fate, PassedOver};
use preferred::{PreferredPiece, preferred_piece};
pub use retry::Retry;
use rewarming::HotStretches;
pub use rewarming::{AbsentPieces, Stretch, Wanted};
use rustc_hash::FxHashMap;
use squeezed::Numbering;
use weir_core::slot::{Tag, are_intact, bytes_of};
use weir_core::{
    BitmapShape, ExtentNumber, FlashClass, Geometry, Heat, NodeId, PieceId, Promotion, VolumeId,
};
use weir_format::protection::Revealed;
use weir_host::{Backoff, Host, Instant};
use weir_rpc::{Call, LinkError};
use weir_wire::node::{Class, NodeError, Read, ReadTags};

use crate::cell::{Lane, Node, Nodes};
use crate::extents::{Extents, Location};
use crate::ownership::Ownership;
use crate::single_flight::SingleFlight;
use crate::stopwatch;

/// A read is late after the time of two of the slowest seeks.
pub const LATE_AFTER: Duration = Duration::from_millis(30);
/// Long reads are cut up at multiples of this, so that each part lies in one unit of a stripe.
pub const SLICE_SLOTS: u32 = Geometry::UNIT_SLOTS;

const WHILE_BUSY: Backoff = Backoff { first: Duration::from_millis(20), longest: Duration::from_millis(320) };
/// This is enough to be promoted, and the node counts the clones' reads from then on.
const TEMPLATE_MAP_HEAT: Heat = Heat::of_reads(8);

/// Why a read failed. The later a variant is in this order, the more likely another attempt is to succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Failure {
    /// Every piece that was asked said that it does not have the slots.
    Gone,
    Damaged,
    /// Some piece that may have them did not answer.
    OutOfReach,
    /// The pieces that have answered disagree, and none is outvoted. This is no sign of a loss either.
    Disputed,
}

#[derive(Clone, Copy)]
pub struct ReadOptions {
    pub class: Class,
    /// The neighbours in this are slots of the extent, wherever they lie. Without it, the read promotes nothing.
    promotion: Option<Promotion>,
    /// Which copy to read, counting on from the nearest. It spreads a long read over them all.
    rotation: u32,
    only_tags: bool,
    numbering: Numbering,
}

impl ReadOptions {
    pub fn plain(class: Class) -> Self {
        Self { class, promotion: None, rotation: 0, only_tags: false, numbering: Numbering::Original }
    }

    /// Chooses which copy to read. A read that promotes stays with the nearest copy, so that only one is kept on
    /// flash.
    pub fn rotated(self, rotation: u32) -> Self {
        Self { rotation: if self.promotion.is_some() { 0 } else { rotation }, ..self }
    }

    fn by_place(self, shape: BitmapShape) -> Self {
        Self { numbering: Numbering::Places(shape), ..self }
    }

    fn as_repair(self) -> Self {
        Self { only_tags: self.only_tags, numbering: self.numbering, ..Self::plain(Class::Repair) }
    }

    pub fn promoting(promotion: Promotion) -> Self {
        Self { promotion: Some(promotion), ..Self::plain(Class::Client) }
    }

    pub fn in_class(self, class: Class) -> Self {
        Self { class, ..self }
    }

    fn map_page(heat: Heat, class: Class) -> Self {
        Self { promotion: (heat > Heat::COLD).then(|| Promotion::alone(heat)), ..Self::plain(class) }
    }

    /// Keeps only the neighbours that lie within so many slots before and after the read.
    fn within(self, before: u32, after: u32) -> Self {
        Self { promotion: self.promotion.map(|promotion| promotion.within(before, after)), ..self }
    }
}

/// A read of one piece.
#[derive(Clone)]
pub struct PieceRead {
    /// The piece's place in the layout.
    pub index: usize,
    pub node: Rc<Node>,
    pub read: Read,
    pub lane: Lane,
    /// This is copied from its [`ReadOptions`].
    pub only_tags: bool,
}

impl PieceRead {
    /// Sends the read at once, and returns its answer.
    pub fn run(&self) -> impl Future<Output = Result<Bytes, Failure>> + use<> {
        self.run_checking(are_intact)
    }

    fn run_checking(
        &self,
        are_good: fn(&[u8], u32) -> bool,
    ) -> impl Future<Output = Result<Bytes, Failure>> + use<> {
        let (node, read) = (self.node.clone(), self.read);
        if self.only_tags {
            Either::Left(self.send(ReadTags(read)).map(move |answer| match answer {
                Ok((Ok(tags), _)) if tags.len() == read.count as usize => Ok(tags.into_flattened().into()),
                other => Err(failure_of(&node, other)),
            }))
        } else {
            let sent_at = (self.lane == Lane::Urgent).then(|| node.host().now());
            Either::Right(self.send(read).map(move |answer| match answer {
                Ok((Ok(served), slots)) if are_good(&slots, read.count) => {
                    stopwatch::lap_for_read(node.host(), served);
                    node.note_served(sent_at, served);
                    Ok(slots)
                }
                other => Err(failure_of(&node, other)),
            }))
        }
    }

    /// Whether the other pieces are asked first.
    pub fn starts_elsewhere(&self) -> bool {
        if self.waits_out_pauses() { self.node.has_stopped() } else { self.node.is_read_around() }
    }

    /// Background work can wait for a node that is late or has paused. A guest's large or many reads wait out a pause where
    /// other nodes pause too, since four times as many reads would meet those.
    fn waits_out_pauses(&self) -> bool {
        self.read.class != Class::Client
            || (self.lane != Lane::Urgent
                && self.node.is_in_unsteady_cell()
                && !self.node.is_late_with_reads())
    }

    /// A node whose queue is full is asked again, and so counts as late. To decode its piece would fill the others' too.
    fn send<T, C: Call<Reply = Result<T, NodeError>>>(
        &self,
        call: C,
    ) -> impl Future<Output = Result<(C::Reply, Bytes), LinkError>> + use<T, C> {
        let (node, lane, mut pending) = (self.node.clone(), self.lane, self.node.call_in(self.lane, &call));
        async move {
            let mut refusals = 0;
            loop {
                match pending.await {
                    Ok((Err(NodeError::Busy), _)) => node.host().sleep(WHILE_BUSY.after(refusals)).await,
                    // The node has just answered on another path.
                    Err(LinkError::Rerouted) if refusals == 0 => {}
                    answer => return answer,
                }
                (pending, refusals) = (node.call_in(lane, &call), refusals + 1);
            }
        }
    }
}

fn failure_of<T>(node: &Rc<Node>, answer: Result<(Result<T, NodeError>, Bytes), LinkError>) -> Failure {
    match answer {
        Ok((Err(NodeError::Absent | NodeError::Short { .. }), _)) => Failure::Gone,
        Ok((Err(NodeError::Damaged { .. }), _)) => Failure::Damaged,
        Ok(_) => Failure::OutOfReach,
        Err(_) if node.is_forgotten() => Failure::Gone,
        Err(_) => {
            node.lost_contact();
            Failure::OutOfReach
        }
    }
}

/// Reads slots of one volume's extents from their nodes.
pub struct ExtentReader {
    ownership: Rc<Ownership>,
    extents: Rc<Extents>,
    bitmaps: Rc<BitmapCache>,
    indexes: Rc<IndexCache>,
    /// The bytes of a cold extent that the latest overwrites in a row have left dead, less the slots that are wholly so.
    dead_bytes: Cell<Option<(ExtentNumber, u32, u32)>>,
    indexes_on_flash: RefCell<FxHashMap<ExtentNumber, IndexOnFlash>>,
    /// The stretches of unreachable pieces that are being decoded, and whether for a client.
    decoding: SingleFlight<(Stretch, bool)>,
    hot_stretches: RefCell<HotStretches>,
    /// The nodes that have been asked to keep slots of a piece on flash, with its extent.
    keepers: RefCell<BTreeSet<(NodeId, PieceId, ExtentNumber)>>,
    reported_false_slot_at: Cell<Option<Instant>>,
}

impl ExtentReader {
    pub fn new(
        ownership: Rc<Ownership>,
        extents: Rc<Extents>,
        bitmaps: Rc<BitmapCache>,
        indexes: Rc<IndexCache>,
    ) -> Self {
        Self {
            ownership,
            extents,
            bitmaps,
            indexes,
            dead_bytes: Cell::new(None),
            indexes_on_flash: RefCell::default(),
            decoding: SingleFlight::default(),
            hot_stretches: RefCell::default(),
            keepers: RefCell::default(),
            reported_false_slot_at: Cell::new(None),
        }
    }

    /// Returns the volume that the tag of the slot `at` must name.
    pub fn creator_of(&self, at: Location) -> VolumeId {
        self.extents.creator_of(at.extent())
    }

    /// Returns how to read a part of the map that lies `at`. A template's is kept on flash, since every clone reads it.
    pub fn options_for_map(&self, at: Location, heat: Heat) -> ReadOptions {
        let is_template = self.extents.is_template(at.extent());
        ReadOptions::map_page(if is_template { heat.max(TEMPLATE_MAP_HEAT) } else { heat }, Class::Client)
    }

    fn host(&self) -> &Host {
        &self.ownership.host
    }

    fn nodes(&self) -> &Nodes {
        &self.ownership.cell.nodes
    }

    /// Makes one attempt to read the slots, from whichever pieces can supply them. Their signatures are right, or their
    /// checksums if they have none.
    pub async fn fetch(
        &self,
        first: Location,
        count: u32,
        options: ReadOptions,
    ) -> Result<Revealed, Failure> {
        if self.extents.has_lost(first, count) {
            return Err(Failure::Damaged);
        }
        let key = self.key_of_extent(first.extent());
        let stored = self.fetch_as_stored(first, count, options).await?;
        self.reveal(first.extent(), key, first.slot()..first.slot() + count, stored, options.class).await
    }

    /// Does the same for their tags alone.
    pub async fn fetch_tags(
        &self,
        first: Location,
        count: u32,
        options: ReadOptions,
    ) -> Result<Vec<Tag>, Failure> {
        if self.extents.has_lost(first, count) {
            return Err(Failure::Damaged);
        }
        let key = self.key_of_extent(first.extent());
        let stored = self.fetch_as_stored(first, count, ReadOptions { only_tags: true, ..options }).await?;
        self.reveal_tags(first, key, stored.as_chunks().0, options).await
    }

    async fn fetch_as_stored(
        &self,
        first: Location,
        count: u32,
        options: ReadOptions,
    ) -> Result<Bytes, Failure> {
        let piece_read = match self.piece_read(first, count, options) {
            Err(_) if options.numbering == Numbering::Original => {
                Box::pin(self.load_bitmap(first.extent())).await?;
                self.piece_read(first, count, options)?
            }
            planned => planned?,
        };
        if piece_read.read.count < count {
            return Box::pin(self.fetch_in_two(first, piece_read.read.count, count, options)).await;
        }
        self.nodes().detours().note_read(count);
        if self.must_compare(first.extent()) {
            return Box::pin(self.read_compared(first, piece_read, options)).await;
        }
        self.rewarm_along_with(first, &piece_read);
        let outcome = if piece_read.starts_elsewhere() || self.reads_from_stand_in(first, &piece_read) {
            Box::pin(self.hurried_if_stalled(first, &piece_read, self.read_around(first, &piece_read))).await
        } else if self.is_worth_an_immediate_hedge(first, &piece_read) {
            Box::pin(self.read_hedged(first, &piece_read, pin!(piece_read.run()), ready(()))).await
        } else {
            // Signatures cover all that checksums do, and the caller will check them.
            let is_signed = options.numbering == Numbering::Original && self.is_signed(first.extent());
            let are_whole = |slots: &[u8], count| slots.len() as u64 == bytes_of(count);
            let mut direct = pin!(piece_read.run_checking(if is_signed { are_whole } else { are_intact }));
            match self.host().timeout(LATE_AFTER, &mut direct).await {
                Ok(Ok(slots)) => return Ok(slots),
                Ok(Err(failure)) => {
                    Box::pin(self.read_from_peers(first, &piece_read, DegradedCause::Unavailable))
                        .await
                        .map_err(|other| other.max(failure))
                }
                Err(_) => Box::pin(self.read_late(first, &piece_read, direct)).await,
            }
        };
        match outcome {
            // Each piece may be damaged or short in a different place.
            Err(Failure::Damaged) if count > 1 => {
                Box::pin(self.fetch_in_two(first, count / 2, count, options)).await
            }
            outcome => outcome,
        }
    }

    async fn fetch_in_two(
        &self,
        first: Location,
        cut: u32,
        count: u32,
        options: ReadOptions,
    ) -> Result<Bytes, Failure> {
        let (front, back) = (options.within(u32::MAX, 0), options.within(0, u32::MAX));
        let halves = [
            self.fetch_as_stored(first, cut, front),
            self.fetch_as_stored(first.plus(cut), count - cut, back),
        ];
        Ok(try_join_all(halves).await?.concat().into())
    }

    /// Plans a read of the preferred piece. It is for fewer slots than `count` if they go on in another piece.
    pub fn piece_read(
        &self,
        first: Location,
        count: u32,
        options: ReadOptions,
    ) -> Result<PieceRead, Failure> {
        let extent = self.extents.get(first.extent()).ok_or(Failure::Gone)?;
        let (place, options) = self.translate(&extent, first, count, options)?;
        let PreferredPiece { index, piece, node, at, in_order } =
            preferred_piece(&extent, place, options.rotation, self.nodes()).ok_or(Failure::Gone)?;
        let count = count.min(in_order.end - place);
        let promotion = options.within(place - in_order.start, in_order.end - place - count).promotion;
        let class = self.ownership.limits.flash_class();
        // A stand-in is asked only by reads that promote.
        let needs_stand_in = options.class == Class::Client && !options.only_tags && self.cannot_keep(&node);
        let promotion = promotion
            .or(needs_stand_in.then(|| Promotion::alone(Heat::KEPT)))
            .filter(|_| class != FlashClass::Never)
            .map(|promotion| Promotion { heat: class.heat_for(promotion.heat), ..promotion });
        Ok(PieceRead {
            index,
            node,
            read: Read {
                piece,
                at,
                count,
                class: options.class,
                flow: self.ownership.flow_of_reads(),
                promotion,
            },
            lane: match options.class {
                Class::Client => self.ownership.lane_for(count),
                Class::Background => self.ownership.lane_for_background(),
                _ => Lane::Bulk,
            },
            only_tags: options.only_tags,
        })
    }
}
