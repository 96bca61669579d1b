//! Keeps the hottest slots of stripes on the flash of their substitutes too, so that a node's loss does not need them decoded.
//!
//! The substitute copies them from the flash of their own node. It takes each for a slot that is read far less often, so a second
//! copy evicts only what is hardly ever read, and under a flat load there are none. See `journal/second-flash-copy.md`.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use weir_core::compat::{Added, Gate};
use weir_core::{ExtentNumber, Heat, Scheme};
use weir_wire::node::{Class, Flow, HotRun, Read, Rewarm};

use super::ExtentReader;
use super::degraded::STUCK_AFTER;
use super::preferred::{PreferredPiece, usual_piece};
use super::rewarming::{STRETCH_SLOTS, Stretch};
use crate::extents::{ExtentLayout, Location};

/// A second copy is worth one read for this many of the first. It is also the least heat that gets one.
const READS_PER_SECOND_COPY: u8 = 16;
const CALLS_AT_ONCE: usize = 4;

pub fn deserves_second_copy(heat: Heat) -> bool {
    heat.reads() >= READS_PER_SECOND_COPY
}

impl ExtentReader {
    /// Offers these slots, which come with their heat, to their substitutes. Copies need none, since no read of them is decoded.
    pub async fn offer_second_copies(&self, mut slots: Vec<(Location, Heat)>) {
        slots.sort_unstable();
        slots.dedup_by_key(|&mut (at, _)| at);
        let mut stretches = BTreeMap::<(ExtentNumber, Stretch), Vec<HotRun>>::new();
        for (at, heat) in slots {
            let Some((_, usual)) = self.place_in_stripe(at) else { continue };
            let heat = Heat::of_reads(heat.reads() / READS_PER_SECOND_COPY);
            let runs = stretches.entry((at.extent(), Stretch::around(usual.piece, usual.at))).or_default();
            match runs.last_mut() {
                Some(last) if last.slots.end == usual.at => {
                    (last.slots.end, last.heat) = (usual.at + 1, last.heat.max(heat));
                }
                _ => runs.push(HotRun { slots: usual.at..usual.at + 1, heat }),
            }
        }
        let offer = async |((extent, stretch), runs)| _ = self.offer_stretch(extent, stretch, runs).await;
        stream::iter(stretches).for_each_concurrent(CALLS_AT_ONCE, offer).await;
    }

    /// Frees the flash that the second copy of a dead slot may have. Its `heat` may have halved since it got one.
    pub(super) fn invalidate_second_copy(&self, dead: Location, heat: Heat) -> Option<()> {
        (heat.reads() >= READS_PER_SECOND_COPY / 2 && !self.extents.is_template(dead.extent()))
            .then_some(())?;
        let (extent, usual) = self.place_in_stripe(dead)?;
        let substitute =
            extent.layout.pieces()[*self.peer_places(&extent.layout, usual.index, usual.at).first()?];
        self.nodes().get(substitute.node).invalidate(usual.piece, usual.at, None);
        Some(())
    }

    fn place_in_stripe(&self, at: Location) -> Option<(ExtentLayout, PreferredPiece)> {
        let (extent, place) =
            self.find_place(at).filter(|(it, _)| matches!(it.layout.scheme(), Scheme::Stripe(_)))?;
        usual_piece(&extent, place, self.nodes()).map(|usual| (extent, usual))
    }

    async fn offer_stretch(&self, extent: ExtentNumber, stretch: Stretch, hot: Vec<HotRun>) -> Option<()> {
        let gate = Gate::open(self.ownership.cell.settings().cluster_version).ok()?;
        let extent = self.extents.get(extent).filter(|_| !self.ownership.is_closed())?;
        let (pieces, at) = (extent.layout.pieces(), stretch.number * STRETCH_SLOTS);
        let place = pieces.iter().position(|piece| piece.id == stretch.piece)?;
        let substitute = self.nodes().get(pieces[*self.peer_places(&extent.layout, place, at).first()?].node);
        if self.nodes().get(pieces[place].node).is_ejected() || substitute.is_ejected() {
            return None;
        }
        let flow = Flow { is_quiet: false, ..self.ownership.flow_of_reads() };
        let read = Read { piece: stretch.piece, at, count: 0, class: Class::Warming, flow, promotion: None };
        let source = self.source_of(&extent, |other| other == place);
        let call = Rewarm { read, hot, source, is_second_copy: Added::new(gate, ()) };
        let done = substitute.while_responsive(substitute.call(&call));
        self.host().timeout(STUCK_AFTER, done).await.ok()?.map(drop)
    }
}
