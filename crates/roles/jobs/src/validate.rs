//! Validates requests, which come from the network. What passes here can be indexed and allocated for without
//! further checks.

use std::collections::BTreeSet;

use weir_core::slot::MAX_STORED_SLOTS;
use weir_core::{PieceId, SlotBitmap};
use weir_wire::node::{Build, CheckParity, NodeError, Salvage, Selection, Source};

pub fn build(build: &Build) -> Result<(), NodeError> {
    let Build { source, selection, scheme, targets, .. } = build;
    let indexes = targets.iter().map(|target| usize::from(target.index));
    let pieces = source.pieces.iter().map(|&(piece, _)| piece).chain(targets.iter().map(|new| new.piece));
    let valid = is_valid_source(source)
        && selection.as_ref().is_none_or(|selection| is_valid_selection(selection, source))
        && !targets.is_empty()
        && build.salvage.get().is_none_or(|salvage| selection.is_none() && is_valid_salvage(salvage, source))
        && indexes.clone().all(|index| index < scheme.width())
        && are_distinct(indexes)
        // A target under a source's identifier would overwrite it.
        && are_distinct(pieces);
    if valid { Ok(()) } else { Err(NodeError::Invalid) }
}

pub fn check_parity(check: &CheckParity) -> Result<(), NodeError> {
    if is_valid_source(&check.source) { Ok(()) } else { Err(NodeError::Invalid) }
}

/// Returns the place of a piece in the source's layout.
pub fn place_of(source: &Source, piece: PieceId) -> Result<usize, NodeError> {
    let place = source.pieces.iter().position(|&(other, _)| other == piece);
    place.filter(|_| is_valid_source(source)).ok_or(NodeError::Invalid)
}

fn is_valid_source(source: &Source) -> bool {
    (1..=MAX_STORED_SLOTS).contains(&source.slots)
        && !source.pieces.is_empty()
        && source.pieces.len() == source.scheme.width()
}

fn is_valid_selection(Selection { live, is_source_squeezed }: &Selection, source: &Source) -> bool {
    let is_shorter = live.stored_slots() < source.slots;
    is_shorter && (*is_source_squeezed || live.original_slots() == source.slots)
}

fn is_valid_salvage(salvage: &Salvage, present: &Source) -> bool {
    let formers = salvage.formers.iter().map(|(source, remnant)| (source, remnant));
    formers.chain([(present, &salvage.present)]).all(|(source, remnant)| {
        let has_its_bitmap = |slots| {
            (1..=MAX_STORED_SLOTS).contains(&slots) && SlotBitmap::slots_needed(slots) <= source.slots
        };
        is_valid_source(source) && remnant.squeezed_from.is_none_or(has_its_bitmap)
    })
}

fn are_distinct<T: Ord>(mut items: impl Iterator<Item = T>) -> bool {
    let mut seen = BTreeSet::new();
    items.all(|item| seen.insert(item))
}
