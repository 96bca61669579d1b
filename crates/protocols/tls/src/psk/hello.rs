//! Finds out which keys a caller offers (RFC 8446, sections 4.1.2 and 4.2.11), so that they can be looked up.
//!
//! Nothing else rests on this. The library is given the same bytes afterwards, and checks them itself.

use super::FIRST_BYTE;
use crate::record::{HEADER_BYTES, announced_bytes};

const CLIENT_HELLO: u8 = 1;
const VERSION_AND_RANDOM_BYTES: usize = 34;
const PRE_SHARED_KEY: [u8; 2] = [0, 41];
const TICKET_AGE_BYTES: usize = 4;

#[derive(Debug, PartialEq, Eq)]
pub enum Hello {
    Incomplete,
    Malformed,
    /// These are the identities that are text. There may be none.
    Offers(Vec<String>),
}

/// Reads the first message in `records`, which may be spread over several of them.
pub fn read_hello(mut records: &[u8]) -> Hello {
    let mut message = Vec::new();
    loop {
        if records.first().is_some_and(|&kind| kind != FIRST_BYTE) {
            return Hello::Malformed;
        }
        let Some(record) = announced_bytes(records).and_then(|bytes| records.split_off(..bytes)) else {
            return Hello::Incomplete;
        };
        message.extend_from_slice(&record[HEADER_BYTES..]);
        let Some(mut rest) = message.strip_prefix(&[CLIENT_HELLO]) else { return Hello::Malformed };
        if let Some(body) = take_vector(&mut rest, 3) {
            return identities_in(body).map_or(Hello::Malformed, Hello::Offers);
        }
    }
}

fn identities_in(mut body: &[u8]) -> Option<Vec<String>> {
    body.split_off(..VERSION_AND_RANDOM_BYTES)?;
    let (_session, _ciphers, _compression) =
        (take_vector(&mut body, 1)?, take_vector(&mut body, 2)?, take_vector(&mut body, 1)?);
    let (mut extensions, mut identities) = (take_vector(&mut body, 2)?, Vec::new());
    while let Some(kind) = extensions.split_off(..2) {
        let mut extension = take_vector(&mut extensions, 2)?;
        let mut offered = if kind == PRE_SHARED_KEY { take_vector(&mut extension, 2)? } else { &[] };
        while !offered.is_empty() {
            identities.extend(str::from_utf8(take_vector(&mut offered, 2)?).map(String::from));
            offered.split_off(..TICKET_AGE_BYTES)?;
        }
    }
    Some(identities)
}

/// Takes a length of `length_bytes` off the front, and then as much as that says.
fn take_vector<'a>(bytes: &mut &'a [u8], length_bytes: usize) -> Option<&'a [u8]> {
    let length = bytes.split_off(..length_bytes)?.iter().fold(0, |sum, &byte| sum << 8 | usize::from(byte));
    bytes.split_off(..length)
}
