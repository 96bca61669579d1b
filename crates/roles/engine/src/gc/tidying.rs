//! Keeps a resting volume's extents few. Nothing here does I/O.
//!
//! Each rest seals an extent, however little it holds, and each piece takes an entry in a node's table. So these extents are
//! weighed by their number, while all other garbage is weighed in bytes. The controller [relies](ENTRIES_TO_OVERWRITE) on that.

#[cfg(doc)]
use weir_wire::control::ENTRIES_TO_OVERWRITE;

/// A checkpoint takes an extent too, so it waits for more dead ones than this while the tables have room.
const MOST_DEAD: usize = 3;
/// One has the blocks, and one the last checkpoint.
const MOST_SHORT: usize = 2;

/// What to do, once in each rest. What that leaves behind is no reason to do it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tidying {
    Nothing,
    Checkpoint,
    /// The short log is flushed, and the short runs are merged.
    Merge,
}

/// Takes the live slots of each sealed extent, and the size below which one is not worth its entries, if those are scarce.
pub fn choose(extents: impl Iterator<Item = u32>, short_below: Option<u32>) -> Tidying {
    let short = extents.filter(|&live_slots| live_slots < short_below.unwrap_or(0).max(1));
    let (dead, live): (Vec<_>, Vec<_>) = short.partition(|&live_slots| live_slots == 0);
    if live.len() > MOST_SHORT {
        Tidying::Merge
    } else if dead.len() + live.len() > if short_below.is_some() { MOST_SHORT } else { MOST_DEAD } {
        Tidying::Checkpoint
    } else {
        Tidying::Nothing
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chosen(live_slots: &[u32], short_below: Option<u32>) -> Tidying {
        choose(live_slots.iter().copied(), short_below)
    }

    #[test]
    fn a_few_dead_extents_stay_while_the_tables_have_room() {
        assert_eq!(chosen(&[0, 0, 0, 1, 2, 4], None), Tidying::Nothing);
        assert_eq!(chosen(&[0, 0, 0, 0, 1], None), Tidying::Checkpoint);
    }

    #[test]
    fn two_short_extents_stay_while_entries_are_scarce() {
        assert_eq!(chosen(&[100, 100, 8, 1], Some(12)), Tidying::Nothing);
        assert_eq!(chosen(&[100, 0, 1, 1], Some(12)), Tidying::Checkpoint);
        assert_eq!(chosen(&[100, 8, 0, 2, 1], Some(12)), Tidying::Merge);
    }
}
