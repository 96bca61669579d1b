//! A sorted table of numbers, each in only the bits in which it differs from its neighbours.
//!
//! An owner keeps a few rows for every extent of a volume, and a gateway may own petabytes. Rows lie in chunks.
//! The high bits that a column has in common throughout a chunk are kept once. All of a chunk's rows are equally
//! long, so a number is read, and mostly changed, where it lies. Any other change packs the chunk again.
//!
//! Invariants: the first column is the key, and rises. No chunk is empty, and all but the last are half full.

use std::{array, fmt};

const CHUNK_ROWS: usize = 256;
/// This many bytes can hold any number, whichever bit it starts at.
const WINDOW: usize = size_of::<u128>();

#[derive(Clone, Default)]
pub struct Table<const COLUMNS: usize> {
    chunks: Vec<Chunk<COLUMNS>>,
}

#[derive(Clone)]
struct Chunk<const COLUMNS: usize> {
    first_key: u64,
    rows: usize,
    row_bits: usize,
    columns: [Column; COLUMNS],
    bytes: Box<[u8]>,
}

#[derive(Clone, Copy)]
struct Column {
    /// The high bits that all the rows have in common.
    common: u64,
    first_bit: u32,
    bits: u32,
}

#[derive(Clone, Copy)]
pub struct Row<'a, const COLUMNS: usize> {
    chunk: &'a Chunk<COLUMNS>,
    index: usize,
}

impl<const COLUMNS: usize> Table<COLUMNS> {
    /// Builds a table. Returns `None` unless the keys rise.
    pub fn of(rows: impl IntoIterator<Item = [u64; COLUMNS]>) -> Option<Self> {
        let (mut rows, mut chunks, mut last_key) = (rows.into_iter().peekable(), Vec::new(), None);
        while rows.peek().is_some() {
            let rows: Vec<_> = rows.by_ref().take(CHUNK_ROWS).collect();
            let keys_rise = rows.iter().all(|row| last_key.replace(row[0]) < Some(row[0]));
            chunks.push(keys_rise.then(|| Chunk::pack(&rows))?);
        }
        chunks.shrink_to_fit();
        Some(Self { chunks })
    }

    pub fn len(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.rows).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        self.chunks.iter().map(|chunk| size_of_val(chunk) + chunk.bytes.len()).sum()
    }

    pub fn get(&self, key: u64) -> Option<Row<'_, COLUMNS>> {
        let chunk = self.chunks.get(self.chunk_for(key))?;
        Some(Row { chunk, index: chunk.find(key).ok()? })
    }

    pub fn rows(&self) -> impl Iterator<Item = Row<'_, COLUMNS>> {
        self.chunks.iter().flat_map(Chunk::rows)
    }

    /// Returns the rows whose keys are at least `first`.
    pub fn rows_from(&self, first: u64) -> impl Iterator<Item = Row<'_, COLUMNS>> {
        self.chunks[self.chunk_for(first)..]
            .iter()
            .flat_map(Chunk::rows)
            .skip_while(move |row| row.get(0) < first)
    }

    /// Adds a row, or replaces the one with the same key.
    pub fn put(&mut self, row: [u64; COLUMNS]) {
        let position = self.chunk_for(row[0]);
        let Some(chunk) = self.chunks.get_mut(position) else {
            return self.chunks = vec![Chunk::pack(&[row])];
        };
        match chunk.find(row[0]) {
            Ok(index) if chunk.has_bits_for(&row) => chunk.write(index, &row),
            Ok(index) => self.repack(position, |rows| rows[index] = row),
            Err(index) => self.repack(position, |rows| rows.insert(index, row)),
        }
    }

    /// Removes rows. The keys must be in order, and need not be in the table.
    pub fn remove(&mut self, keys: &[u64]) {
        for &key in keys {
            if self.get(key).is_some() {
                let stays = |row: &[u64; COLUMNS]| keys.binary_search(&row[0]).is_err();
                self.repack(self.chunk_for(key), |rows| rows.retain(stays));
            }
        }
    }

    fn chunk_for(&self, key: u64) -> usize {
        self.chunks.partition_point(|chunk| chunk.first_key <= key).saturating_sub(1)
    }

    fn repack(&mut self, position: usize, change: impl FnOnce(&mut Vec<[u64; COLUMNS]>)) {
        let mut rows: Vec<_> = self.chunks[position].rows().map(Row::unpack).collect();
        change(&mut rows);
        let mut end = position + 1;
        if let Some(next) = self.chunks.get(end).filter(|_| rows.len() < CHUNK_ROWS / 2) {
            rows.extend(next.rows().map(Row::unpack));
            end += 1;
        }
        // Tables mostly grow at their end, and then leave full chunks behind.
        let is_halved = rows.len() > CHUNK_ROWS && end < self.chunks.len();
        let each = if is_halved { rows.len().div_ceil(2) } else { CHUNK_ROWS };
        self.chunks.splice(position..end, rows.chunks(each).map(Chunk::pack));
        self.chunks.shrink_to_fit();
    }
}

impl<const COLUMNS: usize> Chunk<COLUMNS> {
    fn pack(rows: &[[u64; COLUMNS]]) -> Self {
        let mut row_bits = 0;
        let columns = array::from_fn(|column| {
            let first = rows[0][column];
            let differing = rows.iter().fold(0, |differing, row| differing | (row[column] ^ first));
            let bits = u64::BITS - differing.leading_zeros();
            row_bits += bits;
            Column { common: first & !lowest(bits), first_bit: row_bits - bits, bits }
        });
        let row_bits = row_bits as usize;
        let bytes = vec![0; rows.len() * row_bits / 8 + WINDOW].into();
        let mut chunk = Self { first_key: rows[0][0], rows: rows.len(), row_bits, columns, bytes };
        rows.iter().enumerate().for_each(|(index, row)| chunk.write(index, row));
        chunk
    }

    fn rows(&self) -> impl Iterator<Item = Row<'_, COLUMNS>> {
        (0..self.rows).map(|index| Row { chunk: self, index })
    }

    /// Returns where the key is, or else where it belongs.
    fn find(&self, key: u64) -> Result<usize, usize> {
        // Keys rise by one at least, and mostly by no more, which leaves few rows to look at.
        let before_last = Row { chunk: self, index: self.rows - 1 }.get(0).saturating_sub(key);
        let mut from = (self.rows - 1).saturating_sub(before_last as usize);
        let mut to = (self.rows - 1).min(key.saturating_sub(self.first_key) as usize) + 1;
        while from < to {
            let index = from.midpoint(to);
            match (Row { chunk: self, index }).get(0) {
                found if found == key => return Ok(index),
                found if found < key => from = index + 1,
                _ => to = index,
            }
        }
        Err(from)
    }

    fn has_bits_for(&self, row: &[u64; COLUMNS]) -> bool {
        self.columns.iter().zip(row).all(|(column, number)| number & !lowest(column.bits) == column.common)
    }

    fn write(&mut self, index: usize, row: &[u64; COLUMNS]) {
        for (column, number) in self.columns.iter().zip(row).filter(|(column, _)| column.bits > 0) {
            let bit = index * self.row_bits + column.first_bit as usize;
            let window = self.bytes[bit / 8..].first_chunk_mut().expect("a window of padding");
            let own = u128::from(lowest(column.bits)) << (bit % 8);
            let others = u128::from_le_bytes(*window) & !own;
            *window = (others | (u128::from(*number) << (bit % 8) & own)).to_le_bytes();
        }
    }
}

impl<const COLUMNS: usize> Row<'_, COLUMNS> {
    pub fn get(self, column: usize) -> u64 {
        let Column { common, first_bit, bits } = self.chunk.columns[column];
        if bits == 0 {
            return common;
        }
        let bit = self.index * self.chunk.row_bits + first_bit as usize;
        let window = self.chunk.bytes[bit / 8..].first_chunk().expect("a window of padding");
        common | ((u128::from_le_bytes(*window) >> (bit % 8)) as u64 & lowest(bits))
    }

    pub fn unpack(self) -> [u64; COLUMNS] {
        array::from_fn(|column| self.get(column))
    }
}

/// Returns a mask of that many bits.
fn lowest(bits: u32) -> u64 {
    u64::MAX.unbounded_shr(u64::BITS - bits)
}

impl<const COLUMNS: usize> PartialEq for Table<COLUMNS> {
    fn eq(&self, other: &Self) -> bool {
        self.rows().map(Row::unpack).eq(other.rows().map(Row::unpack))
    }
}

impl<const COLUMNS: usize> fmt::Debug for Table<COLUMNS> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.rows().map(Row::unpack)).finish()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    const KEYS: u64 = 5 * CHUNK_ROWS as u64;

    #[derive(Clone, Debug)]
    enum Change {
        Put([u64; 3]),
        Remove { first: u64, count: usize, step: usize },
    }

    fn change() -> impl Strategy<Value = Change> {
        let number = || (any::<u64>(), 0..=u64::BITS).prop_map(|(number, bits)| number & lowest(bits));
        let key = prop_oneof![20 => 0..KEYS, 1 => number(), 1 => Just(u64::MAX)];
        let removal = (0..KEYS, 0..2 * CHUNK_ROWS, 1..4usize);
        prop_oneof![
            60 => (key, number(), 0..3u64).prop_map(|row| Change::Put(row.into())),
            1 => removal.prop_map(|(first, count, step)| Change::Remove { first, count, step }),
        ]
    }

    proptest! {
        #[test]
        fn a_table_holds_what_a_tree_would(rows in 0..KEYS, changes in prop::collection::vec(change(), 0..300)) {
            let mut tree: BTreeMap<_, _> = (0..rows).map(|row| (2 * row, [2 * row, row, 0])).collect();
            let mut table = Table::of(tree.values().copied()).unwrap();
            for change in changes {
                match change {
                    Change::Put(row) => {
                        table.put(row);
                        tree.insert(row[0], row);
                    }
                    Change::Remove { first, count, step } => {
                        let keys: Vec<_> = (first..).step_by(step).take(count).collect();
                        table.remove(&keys);
                        keys.iter().for_each(|key| _ = tree.remove(key));
                    }
                }
                let mut lengths = table.chunks.iter().rev().map(|chunk| chunk.rows);
                prop_assert!(lengths.next().is_none_or(|last| (1..=CHUNK_ROWS).contains(&last)));
                prop_assert!(lengths.all(|rows| (CHUNK_ROWS / 2..=CHUNK_ROWS).contains(&rows)));
            }
            prop_assert!(table.rows().map(Row::unpack).eq(tree.values().copied()));
            for key in (0..KEYS).chain(tree.keys().copied()) {
                prop_assert_eq!(table.get(key).map(Row::unpack), tree.get(&key).copied());
            }
        }
    }

    #[test]
    fn keys_that_do_not_rise_make_no_table() {
        assert_eq!(Table::of([[2], [1]]), None);
        assert_eq!(Table::of((0..CHUNK_ROWS as u64).chain([CHUNK_ROWS as u64 - 1]).map(|key| [key])), None);
    }
}
