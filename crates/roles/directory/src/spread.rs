//! Chooses the cell for each new volume.
//!
//! Volumes are thin, so a new one takes no room at first, and going by free space alone would put thousands
//! in one cell. A cell's room is therefore measured against what its volumes may yet write. Subtracting one from
//! the other would not do: a full cell would then look better than an empty one that has promised too much.

use weir_commands::directory::Room;
use weir_core::CellId;

/// Returns a cell for each of the `volumes`: the one that will have the most free bytes for each byte that it has
/// promised. The result is empty if there are no cells.
pub fn spread(mut cells: Vec<(CellId, Room)>, volumes: usize, size_bytes: u64) -> Vec<CellId> {
    let free_per_promised =
        |room: &Room| (room.free_bytes as f64 + 1.0) / (room.promised_bytes as f64 + size_bytes as f64);
    let place = |_| {
        let (cell, room) = cells
            .iter_mut()
            .min_by(|(_, a), (_, b)| free_per_promised(b).total_cmp(&free_per_promised(a)))?;
        room.promised_bytes = room.promised_bytes.saturating_add(size_bytes);
        Some(*cell)
    };
    (0..volumes).map_while(place).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shares(rooms: &[(u64, u64)], volumes: usize) -> Vec<usize> {
        let cells = (0..).map(CellId).zip(rooms);
        let room = |(cell, &(free_bytes, promised_bytes))| (cell, Room { free_bytes, promised_bytes });
        let chosen = spread(cells.clone().map(room).collect(), volumes, 10);
        cells.map(|(cell, _)| chosen.iter().filter(|&&to| to == cell).count()).collect()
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
