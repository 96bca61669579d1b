//! A request that is let through lies within the export, and parsing takes exactly its bytes.
#![no_main]

use bytes::BytesMut;
use libfuzzer_sys::fuzz_target;
use weir_nbd::{Command, Dialect, ExportInfo, MAX_PAYLOAD_BYTES, Parsed, Request};

const HEADER_BYTES: usize = 28;

fuzz_target!(|input: (u64, bool, bool, (bool, u8), &[u8])| {
    let (size_bytes, is_read_only, structured_replies, (allocation, bitmaps), bytes) = input;
    let export = ExportInfo { size_bytes, is_read_only, offers_multi_conn: false };
    let dialect = Dialect { export, structured_replies, allocation, bitmaps };
    let mut buffer = BytesMut::from(bytes);
    loop {
        let before = buffer.len();
        let request = match dialect.parse(&mut buffer) {
            Ok(Parsed::NeedsBytes(wanted)) => {
                return assert!(buffer.len() == before && before < wanted && wanted < 64 << 20);
            }
            Ok(Parsed::Disconnect) | Err(_) => return,
            Ok(Parsed::Invalid(request, ..)) => request,
            Ok(Parsed::Request(request)) => {
                let Request { offset, bytes, ref command, .. } = request;
                assert!(offset + u64::from(bytes) <= size_bytes);
                assert!(!(is_read_only && command.writes()));
                assert_eq!(bytes == 0, *command == Command::Flush);
                assert!(bytes <= MAX_PAYLOAD_BYTES || !matches!(command, Command::Read | Command::Write(_)));
                request
            }
        };
        let data_bytes =
            if matches!(request.command, Command::Write(_)) { request.bytes as usize } else { 0 };
        assert_eq!(before - buffer.len(), HEADER_BYTES + data_bytes);
    }
});
