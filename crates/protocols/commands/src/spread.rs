//! Chooses the cell for all new data: a volume, a restore, an import, a standby, and a volume that leaves a drained cell.
//!
//! Volumes are thin, so a new one takes no room at first, and going by free space alone would put thousands
//! in one cell. A cell's room is therefore measured against what its volumes may yet write. Subtracting one from
//! the other would not do: a full cell would then look better than an empty one that has promised too much.

use serde::{Deserialize, Serialize};
use weir_core::compat::Added;
use weir_core::size::Size;
use weir_core::{CellId, FlashClass};
use weir_wire::{AdminError, refusal};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// How much new user data will really be accepted.
    pub free_bytes: u64,
    /// How much of that the cell's volumes may yet take: their sizes, less what they hold.
    pub promised_bytes: u64,
    /// How much more it can keep always on flash.
    pub flash_bytes: Added<12, u64>,
}

impl Room {
    pub fn promise(&mut self, size_bytes: u64, flash_bytes: u64) {
        self.promised_bytes = self.promised_bytes.saturating_add(size_bytes);
        self.flash_bytes = self.flash_bytes.map(|it| it.saturating_sub(flash_bytes));
    }
}

/// What a new volume asks of its cell.
#[derive(Clone, Copy, Debug)]
pub struct Need {
    pub size_bytes: u64,
    /// The most that is about to be written to it.
    pub stored_bytes: u64,
    pub flash: FlashClass,
}

/// Returns a cell for each of the `volumes`: the one that will have the most free bytes for each byte that it has
/// promised. If the data may not fit into any, it is the one with the most free bytes.
///
/// The `cells` are those that have [offered room](crate::directory::GetRoom), which one that is being drained does not.
pub fn spread(mut cells: Vec<(CellId, Room)>, volumes: usize, need: Need) -> Result<Vec<CellId>, AdminError> {
    let flash_bytes = if need.flash == FlashClass::Always { need.size_bytes } else { 0 };
    let merit = |room: &Room| match room.free_bytes >= need.stored_bytes {
        true => (room.free_bytes as f64 + 1.0) / (room.promised_bytes as f64 + need.size_bytes as f64),
        false => -((need.stored_bytes - room.free_bytes) as f64),
    };
    let place = |_| {
        let most_flash = cells.iter().filter_map(|(_, room)| room.flash_bytes.get().copied()).max();
        let fit =
            cells.iter_mut().filter(|(_, room)| room.flash_bytes.get().is_none_or(|&it| it >= flash_bytes));
        let (cell, room) =
            fit.min_by(|(_, a), (_, b)| merit(b).total_cmp(&merit(a))).ok_or_else(|| match most_flash {
                Some(most) => refusal!(
                    NoFlash,
                    "no cell can keep {} more always on flash, but only {}",
                    Size(flash_bytes),
                    Size(most)
                ),
                None => refusal!(NoSpace, "too little is free"),
            })?;
        room.promise(need.size_bytes, flash_bytes);
        Ok(*cell)
    };
    (0..volumes).map(place).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shares(rooms: &[(u64, u64)], volumes: usize) -> Vec<usize> {
        shares_of(rooms, volumes, Need { size_bytes: 10, stored_bytes: 0, flash: FlashClass::Auto })
    }

    fn shares_of(rooms: &[(u64, u64)], volumes: usize, need: Need) -> Vec<usize> {
        let cells = (0..).map(CellId).zip(rooms);
        let room = |(cell, &(free_bytes, promised_bytes))| {
            (cell, Room { free_bytes, promised_bytes, flash_bytes: Default::default() })
        };
        let chosen = spread(cells.clone().map(room).collect(), volumes, need).unwrap();
        cells.map(|(cell, _)| chosen.iter().filter(|&&to| to == cell).count()).collect()
    }

    #[test]
    fn data_goes_where_it_fits_or_else_where_most_of_it_does() {
        let need = |stored_bytes| Need { size_bytes: 1000, stored_bytes, flash: FlashClass::Auto };
        assert_eq!(shares_of(&[(500, 0), (900, 1 << 30)], 1, need(400)), [1, 0]);
        assert_eq!(shares_of(&[(500, 0), (900, 1 << 30)], 1, need(600)), [0, 1]);
        assert_eq!(shares_of(&[(500, 0), (900, 1 << 30)], 1, need(1000)), [0, 1]);
    }

    #[test]
    fn a_volume_goes_to_the_cell_with_the_most_room() {
        assert_eq!(shares(&[(500, 0), (900, 0), (700, 0)], 1), [0, 1, 0]);
    }

    #[test]
    fn thousands_spread_in_proportion_to_room_counting_those_made_before() {
        assert_eq!(shares(&[(1 << 30, 0), (3 << 30, 0)], 4000), [1000, 3000]);
        assert_eq!(shares(&[(1 << 30, 10_000), (1 << 30, 0)], 3000), [1000, 2000]);
    }

    #[test]
    fn a_full_cell_gets_none_however_much_the_others_have_promised() {
        assert_eq!(shares(&[(0, 0), (1 << 30, 1 << 32)], 100), [0, 100]);
    }
}
