//! Holds all that a volume stores to the samples of each version.

use bytes::BytesMut;
use weir_core::compat::Gate;
use weir_core::{CellId, ExtentNumber, Geometry, SlotBitmap, Stripe, VolumeId};
use weir_format::record::Record;

use super::page::{self, FANOUT};
use super::summary::StoredSummary;
use super::{Location, PageKey};

#[test]
fn formats_match_their_samples() {
    weir_samples::check("volume", |samples| {
        samples.of::<weir_core::StoredRoot>("root");
        samples.of::<StoredSummary>("summary");

        let at = |extent, slot| Some(Location::new(ExtentNumber(extent), slot));
        let mut entries = [None; FANOUT as usize];
        entries[2..7].copy_from_slice(&[at(9, 4), at(9, 5), None, at(3, 300), at(3, 300)]);
        for key in [PageKey::Leaf(5), PageKey::Index(6)] {
            samples.bytes(&format!("page {key:?}"), &page::encode(key, &entries).unwrap());
        }
        let packed = page::pack([(PageKey::Leaf(5), &entries), (PageKey::Index(6), &entries)]);
        samples.bytes("slot of pages", &packed.blocks[0]);

        for record in [
            Record::Block(7),
            Record::Partial(4100..4105),
            Record::Trim(3..9),
            Record::Pages,
            Record::Summary,
        ] {
            let mut slot = BytesMut::new();
            record.push(&mut slot, VolumeId { cell: CellId(1), serial: 2 }, b"block");
            samples.bytes(&format!("slot {record:?}"), &slot);
        }
        samples.bytes("bitmap of a squeezed extent", &SlotBitmap::of(20, [1, 2, 17]).to_slots());

        // The erasure crate's tests hold the parity itself.
        let geometry = Geometry::new(Stripe::new(4, 2).unwrap(), 5000);
        for slot in [0, 300, 2500, 4999] {
            samples.fact(&format!("slot {slot} of 5000 in a stripe of 4+2: {:?}", geometry.run_from(slot)));
        }
        if samples.version() >= 11 {
            let geometry = Geometry::new(Stripe::new(4, 2).unwrap().in_long_units(Gate::early()), 5000);
            for slot in [300, 2500, 4999] {
                samples.fact(&format!(
                    "slot {slot} of 5000 in long units of 4+2: {:?}",
                    geometry.run_from(slot)
                ));
            }
        }
    });
}
