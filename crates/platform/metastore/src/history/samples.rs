//! Checks the formats of the store's own values against their samples. A simulated test also reads a whole stored
//! image.

use weir_core::{MetadataVersion, StoreId, Term, TermNonce};

use super::{Head, TermHistory, codec, log, snapshot};
use crate::Backup;

#[test]
fn formats_match_their_samples() {
    weir_samples::check("metastore", |samples| {
        samples.of::<Head>("head");
        samples.of::<TermHistory>("term history");
        samples.of::<log::Part>("log");
        samples.of::<snapshot::Manifest>("snapshot");
        samples.of::<snapshot::Chunk>("chunk");
        if samples.version() >= 10 {
            samples.of::<crate::copy::Note>("note of a copy");
            samples.of::<crate::Keyring>("vault");
            let mut keyring = crate::Keyring::default();
            keyring.add(1, b"secret");
            samples.bytes("signature", &keyring.sign(b"label"));
            samples.bytes("hidden key", &keyring.hide(b"sixteen byte key"));
        }
        samples.bytes("envelope", &codec::seal("key", &7_u8));
        let mut changes = Vec::new();
        codec::push_change(&mut changes, (b"set", Some(b"value")));
        codec::push_change(&mut changes, (b"deleted", None));
        samples.bytes("changes", &changes);

        let metadata_version = MetadataVersion { store: StoreId(1), revision: 2, term_nonce: TermNonce(3) };
        let records = [(b"key".to_vec(), b"value".to_vec())].into();
        samples.bytes("backup", &Backup { metadata_version, term: Term(4), records }.to_bytes());
    });
}
