//! Splits one row of an extent into the units of a stripe.

use bytes::{Bytes, BytesMut};
use weir_core::Stripe;
use weir_core::slot::{self, SLOT_BYTES, TAG_BYTES};

use crate::interpolate::{Known, interpolate};

/// Turns the slots of one [`Row`](weir_core::Row) into a unit for every piece: data, then parity.
///
/// The caller has verified the slots. Parity made from a damaged one would carry a good checksum.
pub fn cut_row(stripe: Stripe, row: Bytes) -> Vec<Bytes> {
    let mut units = data_units(stripe, row);
    let data: Known = units.iter().map(|unit| &unit[..]).enumerate().collect();
    let parity = interpolate(stripe.codec(), &data, stripe.data()..stripe.width());
    drop(data);
    units.extend(parity);
    units
}

/// Returns only the data units of [`cut_row`]. Only those that need padding are copied.
pub fn data_units(stripe: Stripe, mut row: Bytes) -> Vec<Bytes> {
    assert!(row.len().is_multiple_of(SLOT_BYTES), "a row of {} bytes is not whole slots", row.len());
    let unit_bytes = (row.len() / SLOT_BYTES).div_ceil(stripe.data()) * SLOT_BYTES;
    (0..stripe.data()).map(|_| padded(row.split_to(unit_bytes.min(row.len())), unit_bytes)).collect()
}

fn padded(slots: Bytes, unit_bytes: usize) -> Bytes {
    if slots.len() == unit_bytes {
        return slots;
    }
    let mut unit = BytesMut::with_capacity(unit_bytes);
    unit.extend_from_slice(&slots);
    while unit.len() < unit_bytes {
        slot::push(&mut unit, &[], [0; TAG_BYTES]);
    }
    unit.freeze()
}
