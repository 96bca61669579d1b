//! Handshakes that stock clients do not make. The numbers are the specification's.

use std::pin::pin;

use bytes::{Buf, BytesMut};
use futures::future::{join, select};
use weir_host::{Inbox, Outbox};
use weir_nbd::{Dialect, HandshakeError, negotiate};
use weir_world::World;

use crate::memory_server::{Disks, SIZE_BYTES};

const EXPORT_NAME: u32 = 1;
const ABORT: u32 = 2;
const LIST: u32 = 3;
const STARTTLS: u32 = 5;
const GO: u32 = 7;
const STRUCTURED_REPLY: u32 = 8;
const LIST_META_CONTEXT: u32 = 9;
const SET_META_CONTEXT: u32 = 10;

const MODERN_CLIENT: [u8; 4] = [0, 0, 0, 3];
const ALLOCATION_OF_DISK0: &[u8] = b"\0\0\0\x05disk0\0\0\0\x01\0\0\0\x0fbase:allocation";

fn option(number: u32, body: &[u8]) -> Vec<u8> {
    [b"IHAVEOPT", &number.to_be_bytes()[..], &(body.len() as u32).to_be_bytes(), body].concat()
}

/// Returns how the handshake ended, and all that the server sent after its greeting.
fn say(flags: [u8; 4], options: &[Vec<u8>]) -> (Result<Dialect, HandshakeError>, BytesMut) {
    let world = World::new(0);
    let host = world.host();
    let listener = host.listen("test:1").unwrap();
    let server = async {
        let session = negotiate(listener.accept().await.unwrap(), None, &Disks::new(2)).await;
        session.map(|session| session.dialect)
    };
    let client = async {
        let stream = host.connect("test:1").await.unwrap();
        let (outbox, mut inbox) = (Outbox::default(), Inbox::new(stream.clone()));
        outbox.push([&flags[..], &options.concat()].concat().into());
        select(pin!(outbox.pump(&*stream)), pin!(inbox.fill(1 << 20))).await;
        inbox.buffer.split_off(18)
    };
    world.block_on(join(server, client))
}

fn kinds_of_reply(mut sent: BytesMut) -> Vec<u32> {
    let mut kinds = Vec::new();
    while !sent.is_empty() {
        sent.advance(12);
        kinds.push(sent.get_u32());
        let length = sent.get_u32();
        sent.advance(length as usize);
    }
    kinds
}

#[test]
fn an_old_client_gets_its_export_by_name_with_padding_unless_it_declines() {
    for (flags, bytes) in [([0, 0, 0, 0], 134), ([0, 0, 0, 1], 134), (MODERN_CLIENT, 10)] {
        let (outcome, mut sent) = say(flags, &[option(EXPORT_NAME, b"disk0")]);
        assert!(!outcome.unwrap().structured_replies);
        assert_eq!((sent.len(), sent.get_u64()), (bytes, SIZE_BYTES));
    }
}

#[test]
fn an_old_client_that_names_no_export_is_hung_up_on() {
    let (outcome, sent) = say(MODERN_CLIENT, &[option(EXPORT_NAME, b"other")]);
    assert!(matches!(outcome, Err(HandshakeError::Refused(_))) && sent.is_empty());
}

#[test]
fn each_bad_option_gets_its_error_and_the_handshake_goes_on() {
    const ERROR: u32 = 1 << 31;
    let (options, expected): (Vec<_>, Vec<_>) = [
        (option(999, b"?"), ERROR | 1),
        (option(STARTTLS, b""), ERROR | 2),
        (option(LIST, b"?"), ERROR | 3),
        (option(GO, b"\xff\xff\xff\xffdisk0\0\0"), ERROR | 3),
        (option(GO, b"\0\0\0\x05disk0\0\x09"), ERROR | 3),
        (option(GO, b"\0\0\0\x01\xff\0\0"), ERROR | 3),
        (option(SET_META_CONTEXT, ALLOCATION_OF_DISK0), ERROR | 3),
        (option(GO, b"\0\0\0\x05other\0\0"), ERROR | 6),
        (option(ABORT, b""), 1),
    ]
    .into_iter()
    .unzip();
    let (outcome, sent) = say(MODERN_CLIENT, &options);
    assert!(matches!(outcome, Err(HandshakeError::Left)));
    assert_eq!(kinds_of_reply(sent), expected);
}

#[test]
fn block_status_is_granted_only_on_the_export_for_which_it_was_asked() {
    for (go, granted) in [(b"\0\0\0\x05disk0\0\0", true), (b"\0\0\0\x05disk1\0\0", false)] {
        let options =
            [option(STRUCTURED_REPLY, b""), option(SET_META_CONTEXT, ALLOCATION_OF_DISK0), option(GO, go)];
        assert_eq!(say(MODERN_CLIENT, &options).0.unwrap().allocation, granted);
    }
}

fn contexts(number: u32, queries: &[&str]) -> Vec<u8> {
    let counted = |text: &&str| [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat();
    let listed: Vec<u8> = queries.iter().flat_map(counted).collect();
    option(number, &[counted(&"disk0"), (queries.len() as u32).to_be_bytes().into(), listed].concat())
}

#[test]
fn bitmaps_are_selected_by_name_and_each_once() {
    let bitmaps = |queries: &[&str]| {
        let go = option(GO, b"\0\0\0\x05disk0\0\0");
        let options = [option(STRUCTURED_REPLY, b""), contexts(SET_META_CONTEXT, queries), go];
        say(MODERN_CLIENT, &options).0.unwrap().bitmaps
    };
    assert_eq!(bitmaps(&["qemu:dirty-bitmap:1", "qemu:dirty-bitmap:2", "qemu:dirty-bitmap:1"]), 2);
    assert_eq!(bitmaps(&["qemu:", "qemu:dirty-bitmap:", "qemu:dirty-bitmap:other"]), 0);
    let too_many = ["1", "2", "3", "4", "5"].map(|name| format!("qemu:dirty-bitmap:{name}"));
    assert_eq!(bitmaps(&too_many.each_ref().map(String::as_str)), 0);
}

#[test]
fn a_listing_names_each_matching_context_once() {
    for (queries, matches) in [(&[][..], 3), (&["base:"], 1), (&["qemu:", "qemu:dirty-bitmap:1"], 2)] {
        let (_, sent) = say(MODERN_CLIENT, &[contexts(LIST_META_CONTEXT, queries), option(ABORT, b"")]);
        assert_eq!(kinds_of_reply(sent).iter().filter(|&&kind| kind == 4).count(), matches);
    }
}

#[test]
fn a_handshake_is_bounded() {
    let huge = b"IHAVEOPT\0\0\0\x07\xff\xff\xff\xff".to_vec();
    assert!(matches!(say(MODERN_CLIENT, &[huge]).0, Err(HandshakeError::OptionTooLong(_))));
    let endless = vec![option(LIST, b""); 100];
    assert!(matches!(say(MODERN_CLIENT, &endless).0, Err(HandshakeError::TooManyOptions)));
    assert!(matches!(say(*b"GET ", &[]).0, Err(HandshakeError::NotNbd)));
}
