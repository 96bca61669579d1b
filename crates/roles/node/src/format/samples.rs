//! Checks everything that a node stores against the samples of each version.

use weir_core::size::{GIB, MIB, TIB};
use weir_core::{DiskId, PieceId, slot};
use weir_device::Tier;

use super::*;

#[test]
fn formats_match_their_samples() {
    weir_samples::check("node", |samples| {
        samples.of::<JournalHeader>("journal frame");
        samples.of::<SegmentContents>("segment summary");
        samples.of::<TableBatch>("table frame");
        if samples.version() >= 10 {
            samples.of::<copy::CopyHead>("head of the metadata");
        }

        let (node, device) = (DiskId(1), DeviceId(2));
        samples.bytes(
            "label",
            &Label { node, device, tier: Tier::Flash, size_bytes: 3, has_long_journal: false, secret: None }
                .encode()[..512],
        );
        samples.bytes("frame", &Frames(device).encode(&7_u8));
        samples.bytes("spare page", &SavedPage { page: 7, start: vec![9; 32].into() }.encode(device));
        let mut salted = bytes::BytesMut::new();
        slot::push(&mut salted, b"block", [1; slot::TAG_BYTES]);
        Salt(node).toggle(PieceId(2), 3, &mut salted);
        samples.bytes("salted slot", &salted);

        for size_bytes in [MIB, 243 * MIB, 3 * GIB, 20 * TIB] {
            samples.fact(&format!("{size_bytes} bytes: {:?}", SpindleGeometry::of(size_bytes).unwrap()));
            samples.fact(&format!("{size_bytes} bytes: {:?}", FlashGeometry::of(size_bytes, false).unwrap()));
        }
        if samples.version() >= 11 {
            let label = Label {
                node,
                device,
                tier: Tier::Flash,
                size_bytes: TIB,
                has_long_journal: true,
                secret: None,
            };
            samples.bytes("label with a long journal", &label.encode()[..512]);
            samples.fact(&format!(
                "{TIB} bytes with a long journal: {:?}",
                FlashGeometry::of(TIB, true).unwrap()
            ));
        }
    });
}
