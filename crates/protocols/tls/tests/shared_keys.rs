//! Handshakes with a shared key, over the simulated network. OpenSSL is the caller in the real tests of NVMe.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::rc::Rc;

use bytes::BytesMut;
use futures::future::join;
use weir_host::Inbox;
use weir_host::net::Stream;
use weir_tls::psk::{Hello, Offer, SharedKey, call, read_hello};
use weir_world::World;

fn key(byte: u8) -> SharedKey {
    SharedKey { identity: "the same".into(), secret: [byte; 32] }
}

fn pair(world: &World) -> (Rc<dyn Stream>, Rc<dyn Stream>) {
    let listener = world.host().listen("test:1").unwrap();
    (world.block_on(world.host().connect("test:1")).unwrap(), world.block_on(listener.accept()).unwrap())
}

async fn say(stream: &dyn Stream, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        bytes = &bytes[poll_fn(|cx| stream.poll_write(cx, &[IoSlice::new(bytes)])).await?..];
    }
    Ok(())
}

/// Returns what a server with the `known` keys hears from a caller that speaks right behind its handshake.
fn heard_with(known: &[SharedKey]) -> io::Result<Vec<u8>> {
    let world = World::new(1);
    let (near, far) = pair(&world);
    let caller = async { say(&*call(near, &key(1)).await?, b"hello").await };
    let server = async {
        let stream = Offer::receive(far, BytesMut::new()).await?.answer(known).await?;
        Ok(Inbox::new(stream).take(5).await?.to_vec())
    };
    world.block_on(join(caller, server)).1
}

fn real_hello() -> Vec<u8> {
    let world = World::new(1);
    let (near, far) = pair(&world);
    world.host().spawn(async move { drop(call(near, &key(1)).await) });
    let mut inbox = Inbox::new(far);
    while read_hello(&inbox.buffer) == Hello::Incomplete {
        world.block_on(inbox.fill(inbox.buffer.len() + 1)).unwrap();
    }
    inbox.buffer.to_vec()
}

#[test]
fn a_caller_is_let_in_only_if_it_has_one_of_the_keys() {
    assert_eq!(heard_with(&[key(1)]).unwrap(), b"hello");
    assert_eq!(heard_with(&[key(2), key(1)]).unwrap(), b"hello");
    for known in [&[][..], &[key(2), key(3)], &[SharedKey { identity: "another".into(), ..key(1) }]] {
        assert_eq!(heard_with(known).unwrap_err().kind(), io::ErrorKind::PermissionDenied);
    }
}

#[test]
fn a_hello_is_read_however_it_is_cut_up() {
    let (whole, offers) = (real_hello(), Hello::Offers(vec!["the same".into()]));
    let spread = Vec::from_iter(whole[5..].iter().flat_map(|&byte| [22, 3, 1, 0, 1, byte]));
    for records in [whole, spread] {
        assert!((0..records.len()).all(|bytes| read_hello(&records[..bytes]) == Hello::Incomplete));
        assert_eq!(read_hello(&records), offers);
    }
}

#[test]
fn no_hello_that_is_replayed_changed_or_endless_is_let_in() {
    let whole = real_hello();
    let changed = (0..whole.len()).map(|at| [&whole[..at], &[!whole[at]], &whole[at + 1..]].concat());
    let endless = [&[22, 3, 1, 0, 4, 1, 0xff, 0xff, 0xff][..], &[22, 3, 1, 0, 0].repeat(10_000)].concat();
    for sent in changed.chain([whole.clone(), endless.clone()]) {
        let world = World::new(1);
        let (near, far) = pair(&world);
        let caller = async { (say(&*near, &sent).await, near.close()) };
        let server = async { Offer::receive(far, BytesMut::new()).await?.answer(&[key(1)]).await };
        let refusal = world.block_on(join(caller, server)).1.err().unwrap();
        assert_eq!(refusal.to_string().contains("too long"), sent == endless);
    }
}
