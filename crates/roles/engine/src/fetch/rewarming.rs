//! Makes other nodes take over the hot slots of a node that is away, and give them up when it is back.
//!
//! The unit is a [`Stretch`] of a piece, because all of its hot slots can be had for one seek on each spindle that
//! is read. Its **substitute** is the node that will be asked for them: the next copy, or one of a stripe's other
//! pieces.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bytes::Bytes;
use weir_core::compat::Added;
use weir_core::slot::are_intact;
use weir_core::{ExtentNumber, Heat, Layout, NodeId, Piece, PieceId, Scheme};
use weir_format::runs::Rectangle;
use weir_wire::node::{Class, Flow, HotRun, Read, Rewarm, Source};

use super::preferred::usual_piece;
use super::{ExtentReader, PieceRead};
use crate::cell::Node;
use crate::extents::{ExtentLayout, Location};

pub(super) const STRETCH_SLOTS: u32 = 256;

/// An aligned range of a piece's slots, which one seek can read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stretch {
    piece: PieceId,
    number: u32,
}

impl Stretch {
    pub(super) fn around(piece: PieceId, at: u32) -> Self {
        Self { piece, number: at / STRETCH_SLOTS }
    }
}

/// The hot slots of a stretch.
struct HotStretch {
    extent: ExtentNumber,
    runs: Vec<HotRun>,
    /// How many spindles must be read to get them.
    seeks: u32,
    is_rebuilt: bool,
}

/// Which slots are to be rewarmed, by the piece that they are usually read from.
#[derive(Clone, Copy)]
pub enum Wanted<'a> {
    /// The slots of these nodes go to substitutes.
    Away(&'a [NodeId]),
    /// The slots of these pieces go to the flash of their own nodes.
    Rebuilt(&'a BTreeSet<PieceId>),
}

impl Wanted<'_> {
    fn has(self, piece: &Piece) -> bool {
        match self {
            Wanted::Away(nodes) => nodes.contains(&piece.node),
            Wanted::Rebuilt(pieces) => pieces.contains(&piece.id),
        }
    }
}

/// The layouts of one volume that name a node which is away.
pub struct AbsentPieces(Vec<(ExtentNumber, Layout)>);

impl AbsentPieces {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// The stretches of one volume that nobody has begun to rewarm.
#[derive(Default)]
pub struct HotStretches(BTreeMap<Stretch, HotStretch>);

fn names_any(layout: &Layout, nodes: &[NodeId]) -> bool {
    layout.nodes().any(|node| nodes.contains(&node))
}

impl ExtentReader {
    pub fn pieces_on(&self, nodes: &[NodeId]) -> AbsentPieces {
        let extents = self.extents.all();
        let layouts = extents.numbers().filter_map(|number| Some((number, extents.get(number)?.layout)));
        AbsentPieces(layouts.filter(|(_, layout)| names_any(layout, nodes)).collect())
    }

    /// Takes out the extents that are no longer on the `nodes`, and returns their new pieces.
    pub fn take_rebuilt(&self, absent: &mut AbsentPieces, nodes: &[NodeId]) -> Vec<PieceId> {
        let mut rebuilt = Vec::new();
        absent.0.retain(|(number, old)| {
            let Some(ExtentLayout { layout, .. }) = self.extents.get(*number) else { return false };
            let is_absent = names_any(&layout, nodes);
            let new = layout.pieces().iter().filter(|piece| !is_absent && !old.pieces().contains(piece));
            rebuilt.extend(new.map(|piece| piece.id));
            is_absent
        });
        rebuilt
    }

    /// Lists what the extents answer for that are usually read from a `wanted` piece.
    pub fn rectangles_on(&self, wanted: Wanted) -> Vec<Rectangle> {
        let extents = self.extents.all();
        let is_wanted =
            |extent: ExtentLayout| self.usual_pieces(&extent).iter().any(|piece| wanted.has(piece));
        let numbers = extents.numbers().filter(|&number| self.extents.get(number).is_some_and(is_wanted));
        numbers.filter_map(|number| self.extents.rectangle_of(number)).collect()
    }

    /// Returns the pieces that an extent is read from when all is well.
    pub(super) fn usual_pieces<'a>(&self, extent: &'a ExtentLayout) -> &'a [Piece] {
        &extent.layout.pieces()[match extent.layout.scheme() {
            Scheme::Copies(_) => {
                usual_piece(extent, 0, self.nodes()).map_or(0..0, |copy| copy.index..copy.index + 1)
            }
            Scheme::Stripe(stripe) => 0..stripe.data(),
        }]
    }

    /// Notes a hot slot for rewarming, if it is `wanted`. Returns whether it is.
    pub fn note_hot_slot(&self, at: Location, heat: Heat, wanted: Wanted) -> bool {
        let Some((extent, place)) = self.find_place(at) else { return false };
        let usual = usual_piece(&extent, place, self.nodes());
        let Some(usual) = usual.filter(|usual| wanted.has(&extent.layout.pieces()[usual.index])) else {
            return false;
        };
        let is_rebuilt = matches!(wanted, Wanted::Rebuilt(_));
        if !is_rebuilt {
            let mut hot_extents = self.ownership.cell.hot_extents.borrow_mut();
            let reads = hot_extents.entry(self.extents.id_of(at.extent())).or_default();
            *reads = reads.saturating_add(heat.reads().into());
        }
        let seeks = if is_rebuilt { 1 } else { extent.layout.scheme().data_pieces() as u32 };
        let mut stretches = self.hot_stretches.borrow_mut();
        let stretch = stretches.0.entry(Stretch::around(usual.piece, usual.at));
        let runs = &mut stretch
            .or_insert_with(|| HotStretch { extent: at.extent(), runs: Vec::new(), seeks, is_rebuilt })
            .runs;
        let has_room = runs.len() < STRETCH_SLOTS as usize;
        match runs.last_mut() {
            Some(last) if (last.slots.end, last.heat) == (usual.at, heat) => last.slots.end += 1,
            // Compressed blocks share their slots.
            Some(last) if last.slots.contains(&usual.at) => last.heat = last.heat.max(heat),
            _ if has_room => runs.push(HotRun { slots: usual.at..usual.at + 1, heat }),
            _ => {}
        }
        true
    }

    /// Lists the stretches that have been noted, each with the reads that a seek for it would save.
    pub fn hot_stretches(&self) -> Vec<(Stretch, u32)> {
        let reads_of = |run: &HotRun| u32::from(run.heat.reads()) * (run.slots.end - run.slots.start);
        let worth = |hot: &HotStretch| hot.runs.iter().map(reads_of).sum::<u32>() / hot.seeks;
        self.hot_stretches.borrow().0.iter().map(|(&stretch, hot)| (stretch, worth(hot))).collect()
    }

    pub(super) fn take_hot_runs(&self, stretch: Stretch) -> Vec<HotRun> {
        self.hot_stretches.borrow_mut().0.remove(&stretch).map_or(Vec::new(), |hot| hot.runs)
    }

    /// Brings a stretch's hot slots to its substitute's flash, or to that of its own node if its piece has been rebuilt. It does
    /// nothing if a reader has done so already, if its piece has been replaced, or if its node is back.
    pub async fn rewarm(&self, stretch: Stretch, is_urgent: bool) -> Option<()> {
        let HotStretch { extent, runs, is_rebuilt, .. } =
            self.hot_stretches.borrow_mut().0.remove(&stretch)?;
        let is_signed = self.is_signed(extent);
        let extent = self.extents.get(extent).filter(|_| !self.ownership.is_closed())?;
        let (pieces, scheme) = (extent.layout.pieces(), extent.layout.scheme());
        let place = pieces.iter().position(|piece| piece.id == stretch.piece)?;
        let (usual, at) = (self.nodes().get(pieces[place].node), stretch.number * STRETCH_SLOTS);
        let kept =
            pieces[if is_rebuilt { place } else { *self.peer_places(&extent.layout, place, at).first()? }];
        let substitute = self.nodes().get(kept.node);
        let is_wanted = is_rebuilt || usual.is_away() || self.cannot_keep(&usual);
        if !is_wanted || substitute.is_ejected() || self.nodes().are_overloaded() {
            return None;
        }
        // A node that is still there has the slots on its flash, so no spindle is needed.
        let is_there = !usual.is_ejected();
        // A node cannot check signatures, so it must not take another's slots for those of its own copy.
        let source = match scheme {
            Scheme::Copies(_) if is_signed => self.source_of(&extent, |other| pieces[other] == kept),
            _ => self.source_of(&extent, |other| (other == place) == is_there),
        };
        let piece = if let Scheme::Copies(_) = scheme { kept.id } else { stretch.piece };
        let class = if is_urgent && !is_there { Class::Client } else { Class::Warming };
        // No client is waiting yet, so it need not go ahead of those who are.
        let flow = Flow { is_quiet: false, ..self.ownership.flow_of_reads() };
        let read = Read { piece, at, count: 0, class, flow, promotion: None };
        let _leader = self.decoding.try_begin((stretch, class == Class::Client));
        let done = substitute.while_responsive(self.call_substitute(&substitute, read, runs, source));
        // Readers may be waiting for the stretch, and have better ways round a disk that hangs.
        self.host().timeout(super::degraded::STUCK_AFTER, done).await.ok()??.map(drop)
    }

    /// Rewarms along with a client's read of a copy. If that copy has taken the place of one whose node is away, its
    /// node is asked for the other hot slots of the stretch too, which then share the read's seek.
    pub(super) fn rewarm_along_with(&self, first: Location, piece_read: &PieceRead) {
        if self.hot_stretches.borrow().0.is_empty() || piece_read.read.promotion.is_none() {
            return;
        }
        let Some(extent) = self.extents.get(first.extent()) else { return };
        let Some(usual) = usual_piece(&extent, first.slot(), self.nodes()) else { return };
        if usual.index == piece_read.index || self.nodes().are_overloaded() {
            return;
        }
        let hot = self.take_hot_runs(Stretch::around(usual.piece, usual.at));
        if !hot.is_empty() {
            let read = Read { count: 0, promotion: None, ..piece_read.read };
            let is_signed = self.is_signed(first.extent());
            let is_offered = |place| if is_signed { place == piece_read.index } else { place != usual.index };
            let source = self.source_of(&extent, is_offered);
            drop(piece_read.node.call(&Rewarm { read, hot, source }));
        }
    }

    /// Asks the substitute to rewarm the `hot` slots, and returns the slots of `read`.
    pub(super) async fn call_substitute(
        &self,
        substitute: &Node,
        read: Read,
        hot: Vec<HotRun>,
        source: Source,
    ) -> Option<Bytes> {
        let is_decoded = source.scheme.data_pieces() > 1 && source.pieces.contains(&(read.piece, None));
        let (Ok(()), slots) = substitute.call(&Rewarm { read, hot, source }).await.ok()? else {
            return None;
        };
        self.ownership.cell.counters.borrow_mut().decoded_reads += u64::from(is_decoded);
        are_intact(&slots, read.count).then_some(slots)
    }

    /// Describes an extent to a substitute, which may read the pieces for which `is_offered` holds, unless their
    /// nodes are ejected. Late nodes are left out if the others are enough.
    pub(super) fn source_of(&self, extent: &ExtentLayout, is_offered: impl Fn(usize) -> bool) -> Source {
        let is_prompt = |&(place, node): &_| is_offered(place) && !self.nodes().get(node).is_read_around();
        let prompt = extent.layout.nodes().enumerate().filter(is_prompt).count();
        let is_left_out = if prompt < extent.layout.scheme().data_pieces() {
            Node::is_ejected
        } else {
            Node::is_read_around
        };
        let pieces = extent.layout.pieces().iter().enumerate().map(|(place, piece)| {
            let node = self.nodes().get(piece.node);
            (piece.id, node.address().filter(|_| is_offered(place) && !is_left_out(&node)))
        });
        let names = extent.layout.nodes().map(|node| self.nodes().get(node).name());
        Source {
            scheme: extent.layout.scheme(),
            slots: extent.slots,
            pieces: pieces.collect(),
            nodes: Added::always(names.collect()),
            relays: Vec::new(),
        }
    }

    /// Lists each piece whose slots a substitute may have on flash for one of the nodes that are `back`, with that substitute.
    pub fn pieces_kept_for(&self, back: &[NodeId]) -> Vec<(Rc<Node>, PieceId)> {
        let (extents, mut kept) = (self.extents.all(), Vec::new());
        for extent in extents.numbers().filter_map(|number| self.extents.get(number)) {
            let (pieces, scheme) = (extent.layout.pieces(), extent.layout.scheme());
            for usual in self.usual_pieces(&extent).iter().filter(|piece| back.contains(&piece.node)) {
                for other in pieces.iter().filter(|other| other.id != usual.id) {
                    let piece = if let Scheme::Copies(_) = scheme { other.id } else { usual.id };
                    kept.push((self.nodes().get(other.node), piece));
                }
            }
        }
        kept
    }
}
