//! Parsing never asks for an unbounded amount, and takes exactly the bytes of each frame.
#![no_main]

use bytes::BytesMut;
use libfuzzer_sys::fuzz_target;
use weir_core::checksum;
use weir_rpc::frame;
use weir_rpc::frame::{HEADER_BYTES, MAX_MESSAGE_BYTES, MAX_PAYLOAD_BYTES, Parsed};

/// A fuzzer cannot find a checksum by itself.
fn mend_checksum(buffer: &mut [u8]) -> Option<()> {
    let message_bytes = u32::from_le_bytes(*buffer.get(16..)?.first_chunk()?) as usize;
    let sum = checksum(buffer.get(4..HEADER_BYTES + message_bytes)?);
    buffer[..4].copy_from_slice(&sum.to_le_bytes());
    Some(())
}

fuzz_target!(|input: (bool, &[u8])| {
    let (mend, mut buffer) = (input.0, BytesMut::from(input.1));
    loop {
        if mend {
            mend_checksum(&mut buffer);
        }
        let before = buffer.len();
        match frame::parse(&mut buffer) {
            Ok(Parsed::Frame(frame)) => {
                assert_eq!(before - buffer.len(), HEADER_BYTES + frame.message.len() + frame.payload.len());
            }
            Ok(Parsed::NeedsBytes(wanted)) => {
                assert!(buffer.len() == before && before < wanted);
                return assert!(wanted <= HEADER_BYTES + MAX_MESSAGE_BYTES + MAX_PAYLOAD_BYTES);
            }
            Err(_) => return,
        }
    }
});
