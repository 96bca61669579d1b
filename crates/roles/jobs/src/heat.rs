//! Carries heat over to new pieces, so that what was on flash under the old ones goes to flash under the new.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use weir_core::{Geometry, Heat, Scheme};
use weir_wire::node::{Build, TakeHeat};

use crate::contents::{Contents, is_repair};
use crate::shared::Shared;
use crate::source::Reader;

/// Heat only saves time, so it is not waited for long, and a failure to get it is ignored.
const TIMEOUT: Duration = Duration::from_millis(500);

/// The heat of each new piece's slots, as far as the last that is not cold. All copies share the first list.
pub struct CarriedHeat {
    scheme: Scheme,
    slots: u32,
    pieces: Vec<Vec<Heat>>,
}

impl CarriedHeat {
    pub async fn take(shared: &Shared, build: &Build, contents: &Contents<'_>, reader: &Reader<'_>) -> Self {
        let ask = async |(node, piece): (usize, usize)| {
            let call = TakeHeat { piece: build.source.pieces[piece].0 };
            let answer = shared.peers.call(reader.responsive_node(node)?, &call, Bytes::new(), TIMEOUT).await;
            Some((piece, answer.ok()?.0))
        };
        let pieces = vec![Vec::new(); build.scheme.data_pieces()];
        let mut carried_heat = Self { scheme: build.scheme, slots: contents.slots(), pieces };
        let mut hottest = Heat::COLD;
        for (piece, warm) in join_all(heat_sources(build).into_iter().map(ask)).await.into_iter().flatten() {
            for (at, heat) in warm {
                if let Some(slot) = old_slot(build, piece, at).and_then(|old| contents.new_place(old)) {
                    carried_heat.raise(slot, heat);
                    hottest = hottest.max(heat);
                }
            }
        }
        // Every reader of the extent needs its bitmap first.
        (0..contents.bitmap_slots()).for_each(|slot| carried_heat.raise(slot, hottest));
        carried_heat
    }

    /// Returns the heat as a `Put` carries it: one entry for each slot, or none if all are cold.
    pub fn of(&self, piece: usize, range: Range<u32>) -> Vec<Heat> {
        // Only a first copy is kept.
        let (piece, most) = match self.scheme {
            Scheme::Copies(_) if piece > 0 => (0, Heat::HOTTEST),
            _ => (piece, Heat::KEPT),
        };
        let known = self.pieces.get(piece).map_or(&[][..], Vec::as_slice);
        let heat = range.map(|at| known.get(at as usize).map_or(Heat::COLD, |&heat| heat.min(most)));
        if heat.clone().all(|heat| heat == Heat::COLD) { Vec::new() } else { heat.collect() }
    }

    fn raise(&mut self, slot: u32, heat: Heat) {
        let (piece, at) = match self.scheme {
            Scheme::Copies(_) => (0, slot as usize),
            Scheme::Stripe(stripe) => {
                let run = Geometry::new(stripe, self.slots).run_from(slot);
                (run.piece, run.at as usize)
            }
        };
        let known = &mut self.pieces[piece];
        known.resize(known.len().max(at + 1), Heat::COLD);
        known[at] = known[at].max(heat);
    }
}

/// Lists which node to ask about which piece, both by position in the old layout. Only pieces that are going
/// away are asked about, since the asking marks their slots for eviction.
fn heat_sources(build: &Build) -> Vec<(usize, usize)> {
    let old = build.source.scheme;
    let replaced = build.targets.iter().map(|target| usize::from(target.index));
    match old {
        _ if !is_repair(build) => (0..old.width()).map(|piece| (piece, piece)).collect(),
        // Readers that are no nearer to one copy than to another use the first, and the second while that is unreachable.
        Scheme::Copies(_) => {
            let read_for =
                |piece: usize| if piece == 0 && build.source.pieces[0].1.is_none() { 1 } else { piece };
            replaced.map(read_for).map(|piece| (piece, piece)).collect()
        }
        // Any of the stripe's other nodes may be caching a data piece that is unreachable.
        Scheme::Stripe(stripe) => replaced
            .filter(|&piece| piece < stripe.data())
            .flat_map(|piece| (0..stripe.width()).map(move |node| (node, piece)))
            .collect(),
    }
}

/// Returns the slot of the source that lies `at` in one of its pieces, or None for parity, padding or a
/// position out of range.
fn old_slot(build: &Build, piece: usize, at: u32) -> Option<u32> {
    let slots = build.source.slots;
    match build.source.scheme {
        Scheme::Copies(_) => Some(at).filter(|&at| at < slots),
        Scheme::Stripe(stripe) => Geometry::new(stripe, slots).extent_slot(piece, at),
    }
}
