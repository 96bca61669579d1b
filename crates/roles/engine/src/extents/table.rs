//! A table of every extent of a volume, with its layout, in about twenty bytes each, and sixteen more for a key.
//!
//! All are kept, since a read must not wait for the controller. An extent's pieces are numbered in a row when it is
//! placed, so one identifier stands for them all. A piece that has been rebuilt since is an exception, and is listed
//! apart.

use std::num::NonZeroU64;
use std::time::Duration;

use weir_core::compat::{Added, Gate};
use weir_core::{BitmapShape, ExtentNumber, Layout, NodeId, Piece, PieceId, Scheme, SlotBitmap, Stripe};
use weir_format::protection::{ExtentKey, SigningMethod, VolumeKey};
use weir_host::Instant;
use weir_wire::types::Origin;

use super::is_cold;
use crate::packed::{Row, Table};

const MAX_PIECES: usize = Stripe::MAX_WIDTH;
/// Times are rounded down to this.
const TIME_UNIT: u64 = Duration::from_millis(1).as_nanos() as u64;

// These are the columns. Those of an entry come first.
const FIRST_PIECE: usize = 15;
/// The halves of the signing key are in this column and the next.
const KEY: usize = 9;
/// This has a bit for each piece that is an exception.
const EXCEPTIONS: usize = FIRST_PIECE + 1;
const NODES: usize = EXCEPTIONS + 1;
const COLUMNS: usize = NODES + MAX_PIECES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The log or the cleaner is not done with the extent. The map may yet come to refer to more of it.
    Filling,
    /// The extent is sealed and the map has all of it, so its usage can only fall.
    Sealed,
}

/// All that is known about an extent, except where its pieces are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub number: ExtentNumber,
    pub origin: Origin,
    pub stage: Stage,
    /// The extent's length, or its capacity until it is sealed.
    pub slots: u32,
    /// The extent's length before it was first squeezed.
    pub squeezed_from: Option<u32>,
    pub has_twin: bool,
    /// The version of its layout.
    pub version: u32,
    pub scheme: Scheme,
    /// About when its blocks were written by the guest, or else when we learned of it.
    pub written_at: Instant,
    /// Its slots are [signed](weir_format::protection) with this.
    pub key: Option<ExtentKey>,
    pub bitmap_signature: Option<NonZeroU64>,
}

/// All that is needed to read an extent.
#[derive(Debug, PartialEq, Eq)]
pub struct ExtentLayout {
    /// The extent's length, or its capacity until it is sealed.
    pub slots: u32,
    pub squeezed_from: Option<u32>,
    pub has_twin: bool,
    pub layout: Layout,
    /// Otherwise its first copy is read. Only [`Extents::get`](super::Extents::get) can tell.
    pub prefers_nearest: bool,
}

impl ExtentLayout {
    pub fn shape(&self) -> BitmapShape {
        let Self { slots, squeezed_from, has_twin, .. } = *self;
        BitmapShape { original_slots: squeezed_from.unwrap_or(slots), stored_slots: slots, has_twin }
    }
}

pub struct ExtentTable {
    extents: Table<COLUMNS>,
    /// This holds the identifier of each piece that is an exception, by [`exception_key`].
    exceptions: Table<2>,
    /// An encrypted extent's row has the place of its creator's key among these.
    volume_keys: Vec<VolumeKey>,
}

impl ExtentTable {
    /// Builds a table. Returns `None` unless the extents' numbers rise.
    pub fn of<'a>(extents: impl Iterator<Item = (Entry, &'a Layout)>) -> Option<Self> {
        let (mut exceptions, mut volume_keys) = (Vec::new(), Vec::new());
        let extents = Table::of(
            extents.map(|(entry, layout)| pack(entry, layout, &mut volume_keys, |row| exceptions.push(row))),
        )?;
        Some(Self { extents, exceptions: Table::of(exceptions)?, volume_keys })
    }

    pub fn len(&self) -> usize {
        self.extents.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.extents.memory_bytes() + self.exceptions.memory_bytes()
    }

    pub fn has_key(&self, number: ExtentNumber) -> bool {
        self.extents.get(number.0).is_some_and(|row| row.get(KEY) | row.get(KEY + 1) != 0)
    }

    pub fn entry(&self, number: ExtentNumber) -> Option<Entry> {
        self.extents.get(number.0).map(|row| Entry::unpack(row, &self.volume_keys))
    }

    /// Returns the entries in order of number, but for those of cold extents. No count of the map is about those.
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        self.entries_from(ExtentNumber(0))
    }

    /// Returns the numbers of all extents in order, whether cold or not.
    pub fn numbers(&self) -> impl Iterator<Item = ExtentNumber> {
        self.extents.rows().map(|row| ExtentNumber(row.get(0)))
    }

    pub fn entries_from(&self, first: ExtentNumber) -> impl Iterator<Item = Entry> {
        let rows = self.extents.rows().skip_while(move |row| row.get(0) < first.0);
        rows.map(|row| Entry::unpack(row, &self.volume_keys)).take_while(|entry| !is_cold(entry.number))
    }

    pub fn get(&self, number: ExtentNumber) -> Option<ExtentLayout> {
        let row = self.extents.get(number.0)?;
        let (Entry { slots, squeezed_from, has_twin, scheme, .. }, first, exceptions) =
            (Entry::unpack(row, &self.volume_keys), row.get(FIRST_PIECE), row.get(EXCEPTIONS));
        let piece = |index: usize| {
            let id = match exceptions >> index & 1 {
                0 => first.wrapping_add(index as u64),
                _ => self.exceptions.get(exception_key(number, index)).expect("exceptions are listed").get(1),
            };
            Piece { id: PieceId(id), node: NodeId(row.get(NODES + index) as u32) }
        };
        let layout = Layout::new(scheme, (0..scheme.width()).map(piece));
        Some(ExtentLayout {
            prefers_nearest: true,
            slots,
            squeezed_from,
            has_twin,
            layout: layout.expect("it was a layout when it was packed"),
        })
    }

    /// Adds an extent, or replaces the one with the same number.
    pub fn put(&mut self, entry: Entry, layout: &Layout) {
        self.remove_exceptions(&[entry.number]);
        self.extents.put(pack(entry, layout, &mut self.volume_keys, |row| self.exceptions.put(row)));
    }

    /// Removes extents. The numbers must be in order.
    pub fn remove(&mut self, numbers: &[ExtentNumber]) {
        self.remove_exceptions(numbers);
        self.extents.remove(&numbers.iter().map(|number| number.0).collect::<Vec<_>>());
    }

    fn remove_exceptions(&mut self, numbers: &[ExtentNumber]) {
        let keys_of = |&number: &ExtentNumber| {
            let exceptions = self.extents.get(number.0).map_or(0, |row| row.get(EXCEPTIONS));
            let indexes = (0..MAX_PIECES).filter(move |index| exceptions >> index & 1 == 1);
            indexes.map(move |index| exception_key(number, index))
        };
        self.exceptions.remove(&numbers.iter().flat_map(keys_of).collect::<Vec<_>>());
    }
}

fn place_among(volume_keys: &mut Vec<VolumeKey>, key: VolumeKey) -> usize {
    volume_keys.iter().position(|it| *it == key).unwrap_or_else(|| {
        volume_keys.push(key);
        volume_keys.len() - 1
    })
}

fn exception_key(number: ExtentNumber, index: usize) -> u64 {
    number.0 * MAX_PIECES as u64 + index as u64
}

fn pack(
    entry: Entry,
    layout: &Layout,
    volume_keys: &mut Vec<VolumeKey>,
    mut list_exception: impl FnMut([u64; 2]),
) -> [u64; COLUMNS] {
    let mut row = [0; COLUMNS];
    row[..FIRST_PIECE].copy_from_slice(&Entry { scheme: layout.scheme(), ..entry }.pack(volume_keys));
    let oldest = (0..).zip(layout.pieces()).min_by_key(|(_, piece)| piece.id);
    row[FIRST_PIECE] = oldest.map_or(0, |(index, piece)| piece.id.0.wrapping_sub(index));
    for (index, piece) in layout.pieces().iter().enumerate() {
        row[NODES + index] = piece.node.0.into();
        if piece.id.0 != row[FIRST_PIECE].wrapping_add(index as u64) {
            row[EXCEPTIONS] |= 1 << index;
            list_exception([exception_key(entry.number, index), piece.id.0]);
        }
    }
    row
}

impl Entry {
    /// Returns one more than the highest number that a slot of the extent may have.
    pub fn original_slots(self) -> u32 {
        self.squeezed_from.unwrap_or(self.slots)
    }

    /// Returns the extent's length without the bitmap that a squeeze has put in front.
    pub fn record_slots(self) -> u32 {
        self.slots.saturating_sub(self.squeezed_from.map_or(0, SlotBitmap::slots_needed))
    }

    fn pack(self, volume_keys: &mut Vec<VolumeKey>) -> [u64; FIRST_PIECE] {
        let key = self.key.map_or(0, |key| u128::from_le_bytes(key.0));
        [
            self.number.0,
            (self.origin == Origin::Cleaner).into(),
            (self.stage == Stage::Sealed).into(),
            self.slots.into(),
            self.squeezed_from.unwrap_or(0).into(),
            self.version.into(),
            self.scheme.data_pieces() as u64,
            self.scheme.width() as u64,
            self.written_at.0 / TIME_UNIT,
            key as u64,
            (key >> 64) as u64,
            self.bitmap_signature.map_or(0, NonZeroU64::get),
            match self.key.and_then(|key| key.1.get().copied()) {
                None => 0,
                Some(SigningMethod::AesGcmSiv) => 1,
                Some(SigningMethod::Encrypted(_, key)) => 2 + place_among(volume_keys, key) as u64,
                Some(SigningMethod::Locked(..)) => panic!("a leader unlocks every key before it sends any"),
            },
            self.has_twin.into(),
            matches!(self.scheme, Scheme::Stripe(it) if it != it.in_usual_units()).into(),
        ]
    }

    fn unpack(row: Row<'_, COLUMNS>, volume_keys: &[VolumeKey]) -> Self {
        let [
            number,
            by_cleaner,
            sealed,
            slots,
            squeezed_from,
            version,
            data,
            width,
            written_at,
            low,
            high,
            bitmap,
            method,
            has_twin,
            has_long_units,
        ] = std::array::from_fn(|column| row.get(column));
        let key = u128::from(high) << 64 | u128::from(low);
        // The gate was open when the controller chose the method.
        let method = match method as usize {
            0 => Added::default(),
            1 => Added::always(SigningMethod::AesGcmSiv),
            place => Added::always(SigningMethod::Encrypted(Gate::early(), volume_keys[place - 2])),
        };
        let stripe = || {
            let stripe = Stripe::new(data as u8, (width - data) as u8).expect("it was a stripe");
            if has_long_units == 1 { stripe.in_long_units(Gate::early()) } else { stripe }
        };
        Self {
            number: ExtentNumber(number),
            origin: match by_cleaner {
                _ if is_cold(ExtentNumber(number)) => Origin::Cold(Gate::early()),
                1 => Origin::Cleaner,
                _ => Origin::Log,
            },
            stage: if sealed == 1 { Stage::Sealed } else { Stage::Filling },
            slots: slots as u32,
            squeezed_from: Some(squeezed_from as u32).filter(|&slots| slots > 0),
            has_twin: has_twin == 1,
            version: version as u32,
            scheme: if data == 1 { Scheme::Copies(width as u8) } else { Scheme::Stripe(stripe()) },
            written_at: Instant(written_at * TIME_UNIT),
            key: (key != 0).then(|| ExtentKey(key.to_le_bytes(), method)),
            bitmap_signature: NonZeroU64::new(bitmap),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::seq::index::sample;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Returns an extent that was written and encoded at a random time within a year, in a cell of 128 nodes.
    fn old_extent(rng: &mut SmallRng, number: u64, scheme: Scheme, rebuilt_share: f64) -> (Entry, Layout) {
        let (first, nodes) = (rng.random_range(0..1 << 44), sample(rng, 128, scheme.width()));
        let piece = |(id, node)| Piece {
            id: PieceId(if rng.random_bool(rebuilt_share) { rng.random_range(first..1 << 44) } else { id }),
            node: NodeId(node as u32),
        };
        let layout = Layout::new(scheme, (first..).zip(nodes).map(piece)).unwrap();
        let entry = Entry {
            number: ExtentNumber(number),
            origin: if rng.random() { Origin::Cleaner } else { Origin::Log },
            stage: if rng.random() { Stage::Sealed } else { Stage::Filling },
            slots: rng.random_range(1..1 << 18),
            squeezed_from: None,
            has_twin: false,
            version: rng.random_range(0..4),
            scheme,
            written_at: Instant(rng.random_range(0..365 * 86_400_000) * TIME_UNIT),
            key: None,
            bitmap_signature: None,
        };
        (entry, layout)
    }

    #[test]
    fn an_extent_comes_back_as_it_was_last_put_and_leaves_nothing_when_removed() {
        let [narrow, usual, wide] = [(2, 1), (4, 2), (16, 4)].map(|(k, m)| Stripe::new(k, m).unwrap());
        let stripes = [narrow, usual, usual.in_long_units(Gate::early()), wide].map(Scheme::Stripe);
        let schemes = [&stripes[..], &[Scheme::Copies(2), Scheme::Copies(3)]].concat();
        let (rng, mut model) = (&mut SmallRng::seed_from_u64(1), BTreeMap::new());
        let mut table = ExtentTable::of(std::iter::empty()).unwrap();
        for &scheme in schemes.iter().cycle().take(3000) {
            let number = rng.random_range(1..1000);
            let (entry, layout) = old_extent(rng, number, scheme, 0.3);
            let entry = Entry {
                squeezed_from: rng.random::<bool>().then_some(entry.slots + 9),
                has_twin: number % 3 == 0,
                ..entry
            };
            let encrypted = SigningMethod::Encrypted(Gate::early(), VolumeKey([number as u8 % 7; 32]));
            let methods =
                [Added::default(), Added::always(SigningMethod::AesGcmSiv), Added::always(encrypted)];
            let method = methods[number as usize % 3];
            let entry = Entry { key: rng.random::<bool>().then(|| ExtentKey(rng.random(), method)), ..entry };
            table.put(entry, &layout);
            model.insert(entry.number, (entry, layout));
        }
        assert!(table.entries().eq(model.values().map(|(entry, _)| *entry)));
        let numbers: Vec<_> = model.keys().copied().collect();
        for (number, (entry, layout)) in model {
            let Entry { slots, squeezed_from, has_twin, .. } = entry;
            assert_eq!(
                table.get(number),
                Some(ExtentLayout { slots, squeezed_from, has_twin, layout, prefers_nearest: true })
            );
        }
        table.remove(&numbers);
        assert_eq!(table.memory_bytes(), 0);
    }

    #[test]
    fn a_layout_comes_back_as_it_was_however_far_apart_its_pieces_are() {
        let (entry, _) = old_extent(&mut SmallRng::seed_from_u64(1), 1, Scheme::Copies(3), 0.0);
        let mut table = ExtentTable::of(std::iter::empty()).unwrap();
        for last in [(5, 0), (1 << 33, 0), (u64::MAX, 9), (8, 1 << 16), (0, u32::MAX)] {
            let pieces =
                [(7, 1), (6, 2), last].map(|(id, node)| Piece { id: PieceId(id), node: NodeId(node) });
            let layout = Layout::new(entry.scheme, pieces).unwrap();
            table.put(entry, &layout);
            assert_eq!(
                table.get(entry.number),
                Some(ExtentLayout {
                    slots: entry.slots,
                    squeezed_from: None,
                    has_twin: false,
                    layout,
                    prefers_nearest: true
                })
            );
        }
    }

    #[test]
    fn an_old_stripe_takes_25_bytes_and_each_rebuilt_piece_up_to_9_more() {
        let (rng, scheme) = (&mut SmallRng::seed_from_u64(1), Scheme::Stripe(Stripe::new(4, 2).unwrap()));
        for (rebuilt_pieces, most_bytes) in [(0.0, 25), (1.0, 34)] {
            let extents: Vec<_> =
                (0..4096).map(|nth| old_extent(rng, 3 * nth, scheme, rebuilt_pieces / 6.0)).collect();
            let table = ExtentTable::of(extents.iter().map(|(entry, layout)| (*entry, layout))).unwrap();
            let bytes = table.memory_bytes().div_ceil(extents.len());
            assert!(bytes <= most_bytes, "{bytes} bytes with {rebuilt_pieces} pieces rebuilt");
        }
    }
}
