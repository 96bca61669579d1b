//! Metadata contexts: the kinds of block status that a client can ask for.

use crate::protocol::{allocation, dirty_bitmap};

/// A connection may select this many dirty bitmaps.
pub const MAX_BITMAPS: usize = 4;

/// A context that a client has selected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Context {
    Allocation,
    /// A dirty bitmap, with its index in [`Negotiated::bitmaps`](super::Negotiated::bitmaps).
    Bitmap(usize),
}

impl Context {
    /// Returns the context's identifier, which is the server's to choose. Zero is used only in listings.
    pub(super) fn id(self) -> u32 {
        match self {
            Self::Allocation => 1,
            Self::Bitmap(place) => 2 + place as u32,
        }
    }

    /// Returns the flags of a span that is allocated, or has changed, if `is_set`.
    pub(super) fn flags(self, is_set: bool) -> u32 {
        match (self, is_set) {
            (Self::Allocation, false) => allocation::HOLE | allocation::ZERO,
            (Self::Bitmap(_), true) => dirty_bitmap::DIRTY,
            _ => 0,
        }
    }
}

/// The contexts that a client's queries match.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Wanted<'a> {
    pub allocation: bool,
    pub all_bitmaps: bool,
    /// The bitmaps that were asked for by name, each once.
    pub bitmaps: Vec<&'a str>,
}

impl<'a> Wanted<'a> {
    /// Matches the queries. Wildcards count only in a listing, where an empty list of queries matches everything.
    pub fn by(queries: &[&'a str], is_listing: bool) -> Self {
        let everything = is_listing && queries.is_empty();
        let mut wanted = Self { allocation: everything, all_bitmaps: everything, bitmaps: Vec::new() };
        for &query in queries {
            match query {
                allocation::NAME => wanted.allocation = true,
                allocation::NAMESPACE => wanted.allocation |= is_listing,
                dirty_bitmap::NAMESPACE | dirty_bitmap::PREFIX => wanted.all_bitmaps |= is_listing,
                // Each is compared with all the others, and these are too many already.
                _ if wanted.bitmaps.len() > MAX_BITMAPS => {}
                _ => {
                    let bitmap = query.strip_prefix(dirty_bitmap::PREFIX);
                    wanted.bitmaps.extend(bitmap.filter(|bitmap| !wanted.bitmaps.contains(bitmap)));
                }
            }
        }
        wanted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_more_bitmaps_are_compared_than_it_takes_to_refuse_them() {
        let queries = Vec::from_iter((0..600).map(|nth| format!("{}{nth}", dirty_bitmap::PREFIX)));
        let queries = Vec::from_iter(queries.iter().map(String::as_str));
        assert_eq!(Wanted::by(&queries, false).bitmaps.len(), MAX_BITMAPS + 1);
    }
}
