//! Requests that stock clients do not make. The numbers are the specification's.

use bytes::{BufMut, BytesMut};
use weir_nbd::{Command, Dialect, Errno, ExportInfo, MAX_PAYLOAD_BYTES, Parsed, ProtocolError, Request};

const SIZE: u64 = 1 << 40;
const EXPORT: ExportInfo = ExportInfo { size_bytes: SIZE, is_read_only: false, offers_multi_conn: true };
const DIALECT: Dialect = Dialect { export: EXPORT, structured_replies: true, allocation: false, bitmaps: 0 };

const READ: u16 = 0;
const WRITE: u16 = 1;
const FLUSH: u16 = 3;
const TRIM: u16 = 4;
const WRITE_ZEROES: u16 = 6;
const BLOCK_STATUS: u16 = 7;

const FUA: u16 = 1;
const NO_HOLE: u16 = 2;
const FAST_ZERO: u16 = 16;

fn header(command: u16, flags: u16, offset: u64, bytes: u32) -> BytesMut {
    let mut header = BytesMut::new();
    header.put_u32(0x2560_9513);
    header.put_u16(flags);
    header.put_u16(command);
    header.put_u64(77);
    header.put_u64(offset);
    header.put_u32(bytes);
    header
}

#[test]
fn a_write_is_taken_only_once_all_of_it_is_there() {
    let mut buffer = header(WRITE, FUA, 5, 3);
    buffer.put_slice(b"ab");
    assert_eq!(DIALECT.parse(&mut buffer), Ok(Parsed::NeedsBytes(31)));
    buffer.put_slice(b"c and more");
    let request = Request { cookie: 77, offset: 5, bytes: 3, command: Command::Write("abc".into()) };
    assert_eq!(DIALECT.parse(&mut buffer), Ok(Parsed::Request(request)));
    assert_eq!(buffer, " and more");
}

#[test]
fn an_invalid_request_is_consumed_whole_and_given_its_error() {
    for (command, flags, offset, bytes, expected) in [
        (READ, 0, SIZE, 1, Errno::Invalid),
        (READ, 0, u64::MAX, 2, Errno::Invalid),
        (READ, 0, 0, 0, Errno::Invalid),
        (READ, 0, 0, MAX_PAYLOAD_BYTES + 1, Errno::Overflow),
        (READ, NO_HOLE, 0, 1, Errno::Invalid),
        (WRITE, 0, SIZE - 1, 2, Errno::NoSpace),
        (WRITE, 1 << 15, 0, 1, Errno::Invalid),
        (WRITE, 0, 0, MAX_PAYLOAD_BYTES + 1, Errno::Invalid),
        (FLUSH, 0, 0, 1, Errno::Invalid),
        (TRIM, 0, SIZE, 1, Errno::Invalid),
        (WRITE_ZEROES, NO_HOLE | FAST_ZERO, 0, 1, Errno::NotSupported),
        (BLOCK_STATUS, 0, 0, 1, Errno::Invalid),
        (99, 0, 0, 1, Errno::Invalid),
    ] {
        let mut buffer = header(command, flags, offset, bytes);
        buffer.put_bytes(0, if command == WRITE { bytes as usize } else { 0 });
        let Ok(Parsed::Invalid(request, errno, _)) = DIALECT.parse(&mut buffer) else {
            panic!("command {command} with flags {flags}, of {bytes} bytes at {offset}, was not refused");
        };
        assert_eq!((request.cookie, errno, buffer.len()), (77, expected, 0), "command {command}");
    }
}

#[test]
fn requests_without_data_may_be_of_any_length() {
    for (command, flags) in [(TRIM, FUA), (WRITE_ZEROES, NO_HOLE), (WRITE_ZEROES, FAST_ZERO)] {
        assert!(matches!(DIALECT.parse(&mut header(command, flags, 1, u32::MAX)), Ok(Parsed::Request(_))));
    }
}

#[test]
fn what_cannot_be_framed_ends_the_connection() {
    assert_eq!(DIALECT.parse(&mut BytesMut::zeroed(28)), Err(ProtocolError::BadMagic(0)));
    assert_eq!(DIALECT.parse(&mut header(WRITE, 0, 0, u32::MAX)), Err(ProtocolError::WriteTooLong(u32::MAX)));
}
