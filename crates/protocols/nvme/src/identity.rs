//! How a host names its key in a TLS handshake, and how that key follows from the one that it was given.
//!
//! ```text
//! configured key --(the host's NQN)--> retained key --(the identity, or its digest)--> key for TLS
//!
//! version 0   NVMe0R01 HOST SUBSYSTEM
//! version 1   NVMe1R01 HOST SUBSYSTEM DIGEST
//! ```
//!
//! `R01` stands for a retained key and SHA-256, which is what Weir's keys ask for.

use aws_lc_rs::hkdf::{HKDF_SHA256, Salt};
use aws_lc_rs::hmac;
use base64::prelude::{BASE64_STANDARD, Engine};
use weir_core::NvmeKey;
use weir_tls::psk::{SharedKey, expand, expand_label};

const MAX_NQN_BYTES: usize = 223;
/// One byte has the length of a derivation's context. In version 0 that is the whole identity.
const MAX_CONTEXT_BYTES: usize = 255;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyIdentity {
    pub host: String,
    pub subsystem: String,
    /// Version 0 has none.
    digest: Option<String>,
}

/// The two ways in which hosts lay out the input of a derivation.
#[derive(Clone, Copy)]
enum Encoding {
    Specified,
    /// libnvme before 1.16 has the first length in little-endian order, and leaves the others out. Debian 13 has that.
    OldLibnvme,
}

impl KeyIdentity {
    pub fn parse(text: &str) -> Option<Self> {
        let (host, subsystem, digest) = match text.split(' ').collect::<Vec<_>>()[..] {
            ["NVMe0R01", host, subsystem] if text.len() <= MAX_CONTEXT_BYTES => (host, subsystem, None),
            ["NVMe1R01", host, subsystem, digest] => (host, subsystem, Some(digest.into())),
            _ => return None,
        };
        (host.len().max(subsystem.len()) <= MAX_NQN_BYTES).then(|| Self {
            host: host.into(),
            subsystem: subsystem.into(),
            digest,
        })
    }

    /// Returns the keys that a host with this identity may have derived from `configured`. A digest tells which it is, or that
    /// the host has been given another.
    pub fn keys(&self, configured: &NvmeKey) -> Vec<SharedKey> {
        let (Self { host, subsystem, digest }, own) = (self, self.to_string());
        let derive = |it: Encoding| it.key(configured, host, subsystem, digest.is_some());
        [Encoding::Specified, Encoding::OldLibnvme]
            .into_iter()
            .map(derive)
            .filter(|it| it.identity == own)
            .collect()
    }
}

impl std::fmt::Display for KeyIdentity {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self { host, subsystem, digest: None } => write!(f, "NVMe0R01 {host} {subsystem}"),
            Self { host, subsystem, digest: Some(digest) } => {
                write!(f, "NVMe1R01 {host} {subsystem} {digest}")
            }
        }
    }
}

/// Returns the key that a host offers.
pub(crate) fn host_key(configured: &NvmeKey, host: &str, subsystem: &str) -> SharedKey {
    Encoding::Specified.key(configured, host, subsystem, true)
}

impl Encoding {
    fn key(self, configured: &NvmeKey, host: &str, subsystem: &str, has_digest: bool) -> SharedKey {
        let retained = self.derive(&configured.0, "HostNQN", host);
        let digest = has_digest.then(|| {
            let signed = format!("{host} {subsystem} NVMe-over-Fabrics");
            BASE64_STANDARD
                .encode(hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &retained), signed.as_bytes()))
        });
        let context = digest.as_ref().map(|digest| format!("01 {digest}"));
        let identity = KeyIdentity { host: host.into(), subsystem: subsystem.into(), digest }.to_string();
        SharedKey {
            secret: self.derive(&retained, "nvme-tls-psk", context.as_ref().unwrap_or(&identity)),
            identity,
        }
    }

    fn derive(self, from: &[u8; 32], label: &str, context: &str) -> [u8; 32] {
        let (key, mut derived) = (Salt::new(HKDF_SHA256, &[0; 32]).extract(from), [0; 32]);
        match self {
            Self::Specified => expand_label(&key, label, context.as_bytes(), &mut derived),
            Self::OldLibnvme => expand(
                &key,
                &[&32u16.to_le_bytes(), format!("tls13 {label}{context}").as_bytes()],
                &mut derived,
            ),
        }
        derived
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The key, the names and the digests are from libnvme's tests. The secrets are what its code derives from those.
    const KEY: &str = "NVMeTLSkey-1:01:VRLbtnN9AQb2WXW3c9+wEf/DRLz0QuLdbYvEhwtdWwNf9LrZ:";
    const NAMES: &str = "nqn.psk-test-host nqn.psk-test-subsys";
    const DIGEST: &str = "iSbjiStwJ/1TrTvDlt2fjFmzvsytOJelidNnA+X5lEU=";

    fn secrets_for(identity: &str) -> Vec<String> {
        let keys = KeyIdentity::parse(identity).unwrap().keys(&KEY.parse().unwrap());
        keys.iter().map(|key| key.secret.map(|byte| format!("{byte:02x}")).concat()).collect()
    }

    #[test]
    fn keys_are_derived_as_old_and_new_releases_of_libnvme_do() {
        assert_eq!(
            secrets_for(&format!("NVMe0R01 {NAMES}")),
            [
                "05c6503551ad136e6ee32e6eeb3f6d500b69701d84ec71e328f65c7f51566f68",
                "09fb1983ac6d6d0353e7cae4f23daddd651c367fa347c59d9cf6936f5a83eafb"
            ]
        );
        assert_eq!(
            secrets_for(&format!("NVMe1R01 {NAMES} {DIGEST}")),
            ["8fc3c0badfd4c0c66fa3ca33aadd0314f85536cc9bc47338b60f3e6e563786ca"]
        );
        assert_eq!(
            secrets_for(&format!("NVMe1R01 {NAMES} 66GuqV08TsAGII39teWUfwQwizjv06Jy8jOcX3NAAzM=")),
            ["b9f5ab2a41ba6e72a23a12066302a2f775fa6c0942c8e0b18ca8ac07edf305e2"]
        );
        let offered = host_key(&KEY.parse().unwrap(), "nqn.psk-test-host", "nqn.psk-test-subsys");
        assert_eq!(offered.identity, format!("NVMe1R01 {NAMES} {DIGEST}"));
    }

    #[test]
    fn the_digest_of_one_host_s_key_is_no_use_to_another() {
        assert!(secrets_for(&format!("NVMe1R01 other-{NAMES} {DIGEST}")).is_empty());
    }

    #[test]
    fn an_identity_of_any_length_is_refused_or_has_keys() {
        for text in ["", "NVMe0R01 a", "NVMe0R01 a b c", "NVMe1R01 a b", "NVMe1G01 a b c", "NVMe1R02 a b c"] {
            assert_eq!(KeyIdentity::parse(text), None, "{text}");
        }
        for (host, subsystem) in (0..300).flat_map(|bytes| [(bytes, 33), (33, bytes)]) {
            let text = format!("NVMe0R01 {} {}", "h".repeat(host), "s".repeat(subsystem));
            let keys = KeyIdentity::parse(&text).map(|it| it.keys(&NvmeKey([1; 32])).len());
            assert_eq!(keys, (text.len() <= MAX_CONTEXT_BYTES).then_some(2));
        }
    }
}
