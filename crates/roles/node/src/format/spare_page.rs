//! The spare page of a spindle, which holds the start of another page while that page is written again.
//!
//! ```text
//! 0                    4080   4088     4092
//! | the bytes, padded  | page | length | checksum |
//! ```
//!
//! The bytes are the end of a slot, which takes at most 4,080 bytes of a page that it shares.

use bytes::{Buf, BufMut, Bytes};
use weir_core::checksum;
use weir_device::PAGE_BYTES;

use super::DeviceId;

const MAX_SAVED_BYTES: usize = PAGE_BYTES - 16;

#[derive(Debug, PartialEq, Eq)]
pub struct SavedPage {
    /// The saved page's number among the spindle's data pages.
    pub page: u64,
    pub start: Bytes,
}

impl SavedPage {
    pub fn encode(&self, device: DeviceId) -> Bytes {
        assert!(self.start.len() <= MAX_SAVED_BYTES, "a slot that ends within a page leaves 16 bytes of it");
        let mut bytes = self.start.to_vec();
        bytes.resize(MAX_SAVED_BYTES, 0);
        bytes.put_u64_le(self.page);
        bytes.put_u32_le(self.start.len() as u32);
        bytes.put_u32_le(checksum(&bytes) ^ device.0 as u32);
        bytes.into()
    }

    /// Returns None if the spare page is not in use, or was last used before the device was formatted.
    pub fn decode(bytes: &[u8; PAGE_BYTES], device: DeviceId) -> Option<Self> {
        let mut fields = &bytes[MAX_SAVED_BYTES..];
        let (page, length) = (fields.get_u64_le(), fields.get_u32_le() as usize);
        let is_intact = fields.get_u32_le() == checksum(&bytes[..PAGE_BYTES - 4]) ^ device.0 as u32;
        (is_intact && (1..=MAX_SAVED_BYTES).contains(&length))
            .then(|| Self { page, start: Bytes::copy_from_slice(&bytes[..length]) })
    }
}
