//! The secret that an NVMe host shares with the gateways of one attachment.

use std::fmt;
use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use crc_fast::CrcAlgorithm;
use serde::{Deserialize, Serialize};

/// The `01` says that each host derives a key of its own from this one, with SHA-256.
const PREFIX: &str = "NVMeTLSkey-1:01:";

/// NVMe/TCP calls this the configured PSK. No node may learn it, and it has no `Display`, so that no log gets it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NvmeKey(pub [u8; 32]);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadNvmeKey {
    #[error("a key is {PREFIX}, 48 characters of base64 and a colon")]
    Malformed,
    #[error("the key does not match its checksum, so it has been copied wrongly")]
    Damaged,
}

impl NvmeKey {
    /// This is shown to those who may not know the real one.
    pub const HIDDEN: Self = Self([0; 32]);

    /// Returns it in the specification's interchange format, which nvme-cli takes.
    pub fn reveal(&self) -> String {
        format!("{PREFIX}{}:", BASE64_STANDARD.encode([&self.0[..], &self.checksum()].concat()))
    }

    fn checksum(&self) -> [u8; 4] {
        (crc_fast::checksum(CrcAlgorithm::Crc32IsoHdlc, &self.0) as u32).to_le_bytes()
    }
}

impl FromStr for NvmeKey {
    type Err = BadNvmeKey;

    fn from_str(text: &str) -> Result<Self, BadNvmeKey> {
        let encoded = text.strip_prefix(PREFIX).and_then(|rest| rest.strip_suffix(':'));
        let bytes = encoded.and_then(|it| BASE64_STANDARD.decode(it).ok()).ok_or(BadNvmeKey::Malformed)?;
        let (secret, checksum) = bytes.split_last_chunk().ok_or(BadNvmeKey::Malformed)?;
        let key = Self(secret.try_into().map_err(|_| BadNvmeKey::Malformed)?);
        if key.checksum() == *checksum { Ok(key) } else { Err(BadNvmeKey::Damaged) }
    }
}

impl fmt::Debug for NvmeKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("NvmeKey")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// libnvme's tests have this one.
    const EXAMPLE: &str = "NVMeTLSkey-1:01:VRLbtnN9AQb2WXW3c9+wEf/DRLz0QuLdbYvEhwtdWwNf9LrZ:";

    #[test]
    fn a_key_is_read_and_written_as_libnvme_does_and_is_kept_out_of_logs() {
        let key: NvmeKey = EXAMPLE.parse().unwrap();
        assert!(matches!(key.0, [0x55, 0x12, 0xdb, 0xb6, .., 0x0b, 0x5d, 0x5b, 0x03]));
        assert_eq!((key.reveal(), format!("{key:?}")), (EXAMPLE.into(), "NvmeKey".into()));
    }

    #[test]
    fn a_key_that_has_been_copied_wrongly_is_refused() {
        assert_eq!(EXAMPLE.replace("VRL", "VRl").parse::<NvmeKey>(), Err(BadNvmeKey::Damaged));
        for text in ["", &EXAMPLE[..64], &EXAMPLE.replace("VRLb", ""), &EXAMPLE.replace(":01:", ":02:")] {
            assert_eq!(text.parse::<NvmeKey>(), Err(BadNvmeKey::Malformed), "{text}");
        }
    }
}
