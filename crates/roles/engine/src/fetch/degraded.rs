//! Degraded and hedged reads. When a piece is late, out of reach or damaged, its slots are read from another copy,
//! or by decoding.
//!
//! Nothing here gives up on a node for being slow while it may be the only one left.

use std::pin::{Pin, pin};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Either, select};
use weir_core::{Heat, Scheme};
use weir_wire::node::{Class, Probe};
use weir_wire::types::slow::Stage;

use super::{ExtentReader, Failure, PieceRead};
use crate::cell::{Hedge, Lane};
use crate::extents::{ExtentLayout, Location};
use crate::stopwatch;

/// Under a skewed load, five in six of the reads that miss flash are no hotter than this.
const HARDLY_READ: Heat = Heat::of_reads(2);
const MAX_HEDGED_TEMPLATE_SLOTS: u32 = 8;
/// After this long, a node that is ejected is not waited for any more in this attempt.
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);
pub(super) const STUCK_AFTER: Duration = Duration::from_millis(400);
const STUCK_IN_DEBT_AFTER: Duration = Duration::from_secs(2);
/// A cleaner's read goes last at a busy spindle, and may wait this long there. To decode it would only make four more.
const BACKGROUND_QUEUE: Duration = Duration::from_secs(2);

/// Why a piece is read around. Other nodes keep its slots on flash only if it is unavailable.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DegradedCause {
    Late,
    /// Its node is ejected, or has answered with an error, as one does that has lost a disk or has come back empty.
    Unavailable,
}

impl ExtentReader {
    /// Goes on with a read that is under way and late. It is hedged if the budget allows, or else once its node is
    /// unresponsive or the read is stuck.
    pub async fn read_late(
        &self,
        first: Location,
        piece_read: &PieceRead,
        direct: Pin<&mut impl Future<Output = Result<Bytes, Failure>>>,
    ) -> Result<Bytes, Failure> {
        let pieces = self.extent_for(first, piece_read)?.layout.scheme().data_pieces();
        let is_time = async {
            if self.may_hedge(first, piece_read) && self.nodes().detours().may_hedge(Hedge::Late, pieces) {
                piece_read.node.suspect(Probe::Read);
            } else if piece_read.read.class == Class::Background {
                if !piece_read.node.holds_up_outputs() {
                    let is_stuck =
                        self.host().sleep(BACKGROUND_QUEUE).then(|()| self.until_stuck(piece_read));
                    piece_read.node.unless_stopped(is_stuck).await;
                }
            } else if piece_read.read.class == Class::Client && piece_read.waits_out_pauses() {
                piece_read.node.unless_stopped(self.until_stuck(piece_read)).await;
            } else {
                select(pin!(piece_read.node.found_unresponsive()), pin!(self.until_stuck(piece_read))).await;
            }
        };
        self.read_hedged(first, piece_read, direct, is_time).await
    }

    /// A large read, or one of many, is late by its own doing. A long read of a template is probably being made by every
    /// gateway, and all of their hedges would reach the spindles.
    fn may_hedge(&self, first: Location, piece_read: &PieceRead) -> bool {
        (piece_read.read.class, piece_read.lane) == (Class::Client, Lane::Urgent)
            && (piece_read.read.count <= MAX_HEDGED_TEMPLATE_SLOTS
                || !self.extents.is_template(first.extent()))
    }

    /// One disk can hang while its node answers every probe, and a read that the node keeps for far longer than others is taken
    /// to be on such a disk. Time in the connection does not count, since other pieces would queue in theirs too.
    pub(super) async fn until_stuck(&self, piece_read: &PieceRead) {
        let (host, nodes, began) = (self.host(), self.nodes(), self.host().now());
        let must_wait = || {
            let waited = host.now() - began;
            waited < nodes.longest_queue() || (nodes.detours().is_in_debt() && waited < STUCK_IN_DEBT_AFTER)
        };
        loop {
            host.sleep(STUCK_AFTER).await;
            if must_wait() {
                continue;
            }
            let asked_at = host.now();
            piece_read.node.drained(piece_read.lane).await;
            // The answer may have joined the queue just behind the probe's.
            host.sleep(host.now() - asked_at).await;
            if !must_wait() {
                return;
            }
        }
    }

    /// Whether to ask a second copy at once. A granule that is hardly ever read is probably not on flash, and the
    /// quicker of two spindles is slow far less often than either. But what is new to this gateway in a template, others have read.
    pub(super) fn is_worth_an_immediate_hedge(&self, first: Location, piece_read: &PieceRead) -> bool {
        let has_copies = || {
            self.extent_for(first, piece_read).is_ok_and(|extent| extent.layout.scheme().data_pieces() == 1)
        };
        piece_read
            .read
            .promotion
            .is_some_and(|promotion| promotion.heat <= HARDLY_READ && !promotion.is_repeat)
            && piece_read.read.class == Class::Client
            && !self.extents.is_template(first.extent())
            && has_copies()
            && self.nodes().detours().may_hedge(Hedge::Immediate, 1)
    }

    /// Returns whichever comes first: the `direct` answer, or that of a hedged read which starts when `is_time`
    /// resolves.
    pub(super) async fn read_hedged(
        &self,
        first: Location,
        piece_read: &PieceRead,
        mut direct: Pin<&mut impl Future<Output = Result<Bytes, Failure>>>,
        is_time: impl Future<Output = ()>,
    ) -> Result<Bytes, Failure> {
        let instead = Box::pin(async {
            is_time.await;
            self.read_from_peers(first, piece_read, DegradedCause::Late).await
        });
        match self.hurried_if_stalled(first, piece_read, select(&mut direct, instead)).await {
            Either::Left((Ok(slots), _)) | Either::Right((Ok(slots), _)) => Ok(slots),
            Either::Left((Err(failure), instead)) => {
                // The hedged read may hold the right to decode, for which the next attempt would wait for ever.
                drop(instead);
                self.read_from_peers(first, piece_read, DegradedCause::Unavailable)
                    .await
                    .map_err(|other| other.max(failure))
            }
            Either::Right((Err(other), _)) => {
                // The extent may have been cleaned or moved meanwhile, and then the late piece is not worth waiting for.
                self.extent_for(first, piece_read)?;
                self.final_wait(piece_read, direct).await.map_err(|failure| other.max(failure))
            }
        }
    }

    /// Reads a piece whose node is ejected or late, and so is asked last.
    pub(super) async fn read_around(
        &self,
        first: Location,
        piece_read: &PieceRead,
    ) -> Result<Bytes, Failure> {
        match self.read_from_peers(first, piece_read, DegradedCause::Unavailable).await {
            Ok(slots) => Ok(slots),
            Err(other) => {
                self.final_wait(piece_read, piece_read.run()).await.map_err(|failure| other.max(failure))
            }
        }
    }

    /// Waits for the `answer` for as long as its node may yet give one.
    pub(super) async fn final_wait(
        &self,
        piece_read: &PieceRead,
        answer: impl Future<Output = Result<Bytes, Failure>>,
    ) -> Result<Bytes, Failure> {
        let unresponsive_for_long = async {
            self.host().sleep(GIVE_UP_AFTER).await;
            piece_read.node.found_unresponsive().await;
        };
        match select(pin!(answer), pin!(unresponsive_for_long)).await {
            Either::Left((answer, _)) => answer,
            Either::Right(_) if piece_read.node.is_forgotten() => Err(Failure::Gone),
            Either::Right(_) => Err(Failure::OutOfReach),
        }
    }

    /// Returns the extent of a read. It fails if the layout has changed since the read was made, so that the read
    /// starts again.
    pub(super) fn extent_for(
        &self,
        first: Location,
        piece_read: &PieceRead,
    ) -> Result<ExtentLayout, Failure> {
        let extent = self.extents.get(first.extent()).ok_or(Failure::Gone)?;
        let piece = extent.layout.pieces().get(piece_read.index);
        if piece.is_some_and(|piece| piece.id == piece_read.read.piece) {
            Ok(extent)
        } else {
            Err(Failure::Gone)
        }
    }

    /// Gets the read's slots from the other pieces.
    pub(super) async fn read_from_peers(
        &self,
        first: Location,
        piece_read: &PieceRead,
        cause: DegradedCause,
    ) -> Result<Bytes, Failure> {
        let (extent, began) = (self.extent_for(first, piece_read)?, self.host().now());
        let slots = stopwatch::time(began, self.ask_peers(&extent, piece_read, cause)).await?;
        // The laps are taken only now, because the first piece might have answered after all.
        let is_decoded = extent.layout.scheme().data_pieces() > 1;
        stopwatch::lap(Stage::Retry, began);
        stopwatch::lap(if is_decoded { Stage::Decode } else { Stage::Retry }, self.host().now());
        Ok(slots)
    }

    async fn ask_peers(
        &self,
        extent: &ExtentLayout,
        piece_read: &PieceRead,
        cause: DegradedCause,
    ) -> Result<Bytes, Failure> {
        let mut peers = self.peers_of(&extent.layout, piece_read);
        let is_unavailable = cause == DegradedCause::Unavailable || piece_read.node.is_ejected();
        let scheme = extent.layout.scheme();
        piece_read.node.note_read_elsewhere(piece_read.read.count * scheme.data_pieces() as u32);
        match scheme {
            Scheme::Copies(_) => {
                // A hedge must not leave a second copy on flash.
                let promotion = piece_read.read.promotion.filter(|_| is_unavailable);
                peers.iter_mut().for_each(|copy| copy.read.promotion = promotion);
                Ok(self.run_until_enough(peers, 1).await?.remove(0).1)
            }
            // A reconstruction cache is filled with far more than was asked for.
            Scheme::Stripe(stripe)
                if piece_read.read.promotion.is_some()
                    && is_unavailable
                    && !self.nodes().are_overloaded() =>
            {
                self.read_from_reconstruction_cache((extent, stripe), piece_read, peers).await
            }
            Scheme::Stripe(stripe) if piece_read.only_tags => {
                let have = self.run_until_enough(peers, stripe.data()).await?;
                weir_erasure::rebuild_tags(stripe, &have, piece_read.index).map_err(|_| Failure::Damaged)
            }
            Scheme::Stripe(stripe) => self.decode(stripe, piece_read.index, peers).await,
        }
    }
}
