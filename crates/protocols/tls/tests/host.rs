//! On Linux, where large work goes to other threads.

use std::thread;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use weir_core::{Identity, Role};
use weir_host::{Inbox, MAX_INLINE_BYTES, Outbox};
use weir_tls::{Authority, secure};

#[test]
fn a_host_with_credentials_still_hands_large_passes_to_another_thread() {
    let lifetime = Duration::from_secs(3600);
    let identity = Identity::new(Role::Gateway, "g0").unwrap();
    let credentials = Authority::create(lifetime).unwrap().issue(&identity, &[], lifetime).unwrap();
    let worker = weir_linux::run(async |host| {
        secure(&host, credentials)
            .unwrap()
            .offload_if_large(MAX_INLINE_BYTES + 1, || thread::current().id())
            .await
    });
    assert_ne!(worker.unwrap(), thread::current().id());
}

#[test]
fn large_and_small_messages_arrive_in_order_both_ways_through_a_socket_that_keeps_filling() {
    let lifetime = Duration::from_secs(3600);
    let authority = Authority::create(lifetime).unwrap();
    let credentials = authority.issue(&Identity::new(Role::Node, "n0").unwrap(), &[], lifetime).unwrap();
    let sizes = [[10, 9 << 20, 1, 300 << 10], [1 << 20, 28, 1 << 20, 16_385], [4096, 7, 2 << 20, 4096]]
        .concat()
        .repeat(3);
    let message = |(nth, &bytes): (usize, &usize)| (nth..nth + bytes).map(|at| (at % 251) as u8).collect();
    let messages: Vec<Bytes> = sizes.iter().enumerate().map(message).collect();
    let scenario = async |host| {
        let (host, scratch) = (secure(&host, credentials).unwrap(), tempfile::tempdir().unwrap());
        let path = scratch.path().join("socket").display().to_string();
        let (listener, tls) = (host.listen(&path).unwrap(), host.tls().unwrap());
        let (near, far) = (host.connect(&path).await.unwrap(), listener.accept().await.unwrap());
        let (near, far) = join(tls.call(near, Role::Node), tls.answer(far)).await;
        let ends = [near.unwrap(), far.unwrap()];
        for end in ends.clone() {
            let outbox = Outbox::default();
            messages.iter().for_each(|message| outbox.push(message.clone()));
            host.spawn(async move { drop(outbox.pump(&*end).await) });
        }
        let mut inboxes = ends.clone().map(Inbox::new);
        for message in &messages {
            for inbox in &mut inboxes {
                assert!(inbox.take(message.len()).await.unwrap() == message);
            }
        }
        ends[0].close();
        assert!(inboxes[1].fill(1).await.is_err());
    };
    weir_linux::run(scenario).unwrap();
}
