use std::time::Duration;

use bytes::{BufMut, Bytes};
use futures::future::{join_all, select};
use serde::{Deserialize, Serialize};
use weir_host::{Inbox, Outbox};
use weir_rpc::frame::Kind;
use weir_rpc::{Link, LinkError, Role, frame, serve};
use weir_world::{Process, World};

const ADDRESS: &str = "server:1";
const SECOND: Duration = Duration::from_secs(1);

/// Returns its payload after a delay.
#[derive(Serialize, Deserialize)]
pub struct Echo {
    delay_ms: u64,
}

weir_rpc::service!(Echoes at Node { 1: Echo by Gateway => u64, });

fn start_server(world: &World) -> Process {
    let server = world.start("server");
    let host = server.host();
    server.spawn(serve(
        host.clone(),
        host.listen(ADDRESS).unwrap(),
        move |Echoes::Echo(echo, responder), payload| {
            let delay = host.sleep(Duration::from_millis(echo.delay_ms));
            host.spawn(async move {
                delay.await;
                responder.reply_with(echo.delay_ms, payload.freeze());
            });
        },
    ));
    server
}

fn linked(seed: u64) -> (World, Process, Link) {
    let world = World::new(seed);
    let server = start_server(&world);
    let link = Link::new(&world.start("client").host(), ADDRESS);
    (world, server, link)
}

fn echo(world: &World, link: &Link, delay_ms: u64) -> Result<u64, LinkError> {
    world.block_on(link.call(&Echo { delay_ms }))
}

#[test]
fn each_of_many_calls_gets_its_own_reply() {
    for seed in 0..20 {
        let (world, _server, link) = linked(seed);
        world.adjust(|conditions| conditions.short_io_rate = 0.5);
        let payload = |i: u64| Bytes::from(vec![i as u8; i as usize * 1000]);
        let calls = (0..100).map(|i| link.call_with(&Echo { delay_ms: i % 7 }, payload(i)));
        for (i, reply) in (0..).zip(world.block_on(join_all(calls))) {
            assert!(reply == Ok((i % 7, payload(i))));
        }
    }
}

#[test]
fn a_link_fails_while_its_peer_is_down_and_reconnects_by_itself() {
    let (world, server, link) = linked(1);
    let interrupted = link.call(&Echo { delay_ms: 5000 });
    world.run_for(SECOND);
    server.crash();
    assert!(matches!(world.block_on(interrupted), Err(LinkError::Broken(_))));
    assert!(matches!(echo(&world, &link, 0), Err(LinkError::Unreachable(_))));
    start_server(&world);
    assert_eq!(echo(&world, &link, 0), Ok(0));
}

#[test]
fn a_slow_call_is_waited_for_and_a_silent_peer_is_not() {
    let (world, server, link) = linked(1);
    assert_eq!(echo(&world, &link, 60_000), Ok(60_000));
    server.lose_power();
    assert_eq!(echo(&world, &link, 0), Err(LinkError::Broken("the peer is silent".into())));
    assert!(matches!(echo(&world, &link, 0), Err(LinkError::Unreachable(_))));
}

#[test]
fn a_peer_whose_replies_are_cut_off_is_given_up_on() {
    let (world, _server, link) = linked(1);
    echo(&world, &link, 0).unwrap();
    world.partition_one_way("server", "client");
    assert!(echo(&world, &link, 0).is_err());
    world.heal();
    assert_eq!(echo(&world, &link, 0), Ok(0));
}

#[test]
fn a_large_call_that_is_still_crossing_a_slow_network_is_not_taken_for_silence() {
    let (world, _server, link) = linked(1);
    world.adjust(|conditions| {
        conditions.socket_buffer_bytes = 64 << 10;
        conditions.network_latency = weir_world::Latency::between(SECOND / 10, SECOND / 10);
    });
    let reply = world.block_on(link.call_with(&Echo { delay_ms: 0 }, vec![7; 8 << 20].into()));
    assert_eq!(reply.map(|(_, payload)| payload.len()), Ok(8 << 20));
}

#[test]
fn large_calls_over_one_machine_s_slow_link_do_not_hold_up_those_of_another() {
    let (world, _server, link) = linked(1);
    let (slow, payload) = (world.start("slow").host(), Bytes::from(vec![7; 8 << 20]));
    world.narrow("slow", 1_250_000);
    let links = Vec::from_iter((0..8).map(|_| Link::new(&slow, ADDRESS)));
    let _crossing =
        Vec::from_iter(links.iter().map(|it| it.call_with(&Echo { delay_ms: 0 }, payload.clone())));
    world.run_for(3 * SECOND);
    let reply = world.try_block_on(SECOND, link.call_with(&Echo { delay_ms: 0 }, payload));
    assert!(reply.is_some_and(|reply| reply.is_ok()));
}

#[test]
fn dropping_a_link_fails_its_calls() {
    let (world, _server, link) = linked(1);
    let call = link.call(&Echo { delay_ms: 0 });
    drop(link);
    assert!(world.block_on(call).is_err());
}

fn frame_of(version: u8, kind: u8, method: u16, message: &[u8], payload_bytes: u32) -> Vec<u8> {
    let mut rest = vec![version, kind];
    rest.put_u16_le(method);
    rest.put_u64_le(1);
    rest.put_u32_le(message.len() as u32);
    rest.put_u32_le(payload_bytes);
    rest.put_slice(message);
    [&weir_core::checksum(&rest).to_le_bytes(), &rest[..]].concat()
}

#[test]
fn a_malformed_frame_gets_a_rejection_that_says_why_and_harms_no_other_caller() {
    let mut damaged = frame_of(frame::VERSION, 1, 1, &[0], 0);
    damaged[9] ^= 1;
    let cases = [
        (frame_of(200, 1, 1, &[0], 0), "protocol version 200"),
        (b"GET /metrics HTTP/1.1\r\nHost: weir\r\n\r\n".to_vec(), "is not Weir"),
        (frame_of(frame::VERSION, 9, 1, &[0], 0), "unknown kind 9"),
        (frame_of(frame::VERSION, 1, 77, &[0], 0), "method 77 is not served"),
        (frame_of(frame::VERSION, 1, 1, &[frame::VERSION, 0xff], 0), "malformed"),
        (
            frame_of(frame::VERSION + 1, 1, 1, &[frame::VERSION + 1, 0], 0),
            "install a release that has version",
        ),
        (frame_of(frame::VERSION, 1, 1, &[0], u32::MAX), "too large"),
        (damaged, "checksum"),
    ];
    let (world, _server, link) = linked(1);
    for (bytes, expected) in cases {
        let stream = world.block_on(world.host().connect(ADDRESS)).unwrap();
        let outbox = Outbox::default();
        outbox.push(bytes.into());
        world.block_on(select(Box::pin(outbox.pump(&*stream)), Box::pin(outbox.drained_to(0))));
        let mut inbox = Inbox::new(stream);
        let answer = world.block_on(frame::receive(&mut inbox)).unwrap();
        assert_eq!(answer.head.kind, Kind::Rejection);
        let reason: String = frame::decode(&answer.message).unwrap();
        assert!(reason.contains(expected), "{reason}");
        assert!(world.block_on(inbox.fill(1)).is_err(), "the connection stays open");
        assert_eq!(echo(&world, &link, 0), Ok(0));
    }
}

#[test]
fn a_caller_is_told_when_its_method_is_unknown() {
    #[derive(Serialize, Deserialize)]
    struct Novel;
    impl weir_rpc::Call for Novel {
        const NAME: &str = "Novel";
        const SERVER: Role = Role::Node;
        const CALLERS: &[Role] = &[Role::Gateway];
        const METHOD: u16 = 2;
        type Reply = ();
    }
    let (world, _server, link) = linked(1);
    assert_eq!(
        world.block_on(link.call(&Novel)),
        Err(LinkError::Rejected("method 2 is not served here".into()))
    );
}

#[test]
fn a_link_is_closed_as_idle_only_with_no_call_since_the_last_look_and_none_under_way() {
    let (world, _server, link) = linked(1);
    let stays_open = || {
        link.close_if_idle();
        world.run_for(SECOND);
        !world.callees_of("client").is_empty()
    };
    let slow = link.call(&Echo { delay_ms: 10_000 });
    assert!(stays_open() && stays_open());
    assert_eq!(world.block_on(slow), Ok(10_000));
    assert_eq!(echo(&world, &link, 1), Ok(1));
    assert!(stays_open() && !stays_open());
    assert_eq!(echo(&world, &link, 2), Ok(2));
}
