//! Two ends over the simulated network.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use weir_core::{Identity, Role};
use weir_host::net::Stream;
use weir_host::tls::Credentials;
use weir_host::{Inbox, Outbox};
use weir_tls::{Authority, AuthorityError, Issued, secure};
use weir_world::World;

const DAY: Duration = Duration::from_secs(24 * 3600);

type Secured = io::Result<Rc<dyn Stream>>;

fn issue(authority: &Authority, role: Role, name: &str) -> Credentials {
    authority.issue(&Identity::new(role, name).unwrap(), &[], DAY).unwrap()
}

/// The caller expects a node.
fn meet(world: &World, caller: Credentials, server: Credentials) -> (Secured, Secured) {
    let [caller, server] = [caller, server].map(|credentials| secure(&world.host(), credentials).unwrap());
    let listener = server.listen("test:1").unwrap();
    world.block_on(join(
        async { caller.tls().unwrap().call(caller.connect("test:1").await?, Role::Node).await },
        async { server.tls().unwrap().answer(listener.accept().await?).await },
    ))
}

#[test]
fn each_end_knows_the_other_and_bytes_arrive_whole_in_both_directions_at_once() {
    let (world, authority) = (World::new(1), Authority::create(DAY).unwrap());
    let ends = meet(&world, issue(&authority, Role::Gateway, "g0"), issue(&authority, Role::Node, "n0"));
    let ends = [ends.0.unwrap(), ends.1.unwrap()];
    assert_eq!(ends.each_ref().map(|end| end.peer().unwrap().to_string()), ["node 'n0'", "gateway 'g0'"]);

    let sizes = [1, 28, 4096, 16_383, 16_385, 131_072, 9_000_001, 7];
    let message = |bytes: usize| (0..bytes).map(|at| (at % 251 + bytes) as u8).collect::<Bytes>();
    for end in ends.clone() {
        let outbox = Outbox::default();
        sizes.into_iter().for_each(|bytes| outbox.push(message(bytes)));
        world.host().spawn(async move { drop(outbox.pump(&*end).await) });
    }
    world.block_on(async {
        // The writers fill the network, and have to wait.
        world.host().sleep(Duration::from_secs(1)).await;
        let mut inboxes = ends.clone().map(Inbox::new);
        for inbox in &mut inboxes {
            for bytes in sizes {
                assert!(inbox.take(bytes).await.unwrap() == message(bytes));
            }
        }
        ends[0].close();
        assert_eq!(inboxes[1].fill(1).await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    });
}

#[test]
fn a_caller_refuses_a_server_of_another_role() {
    let (world, authority) = (World::new(1), Authority::create(DAY).unwrap());
    let ends = meet(&world, issue(&authority, Role::Gateway, "g0"), issue(&authority, Role::Gateway, "g1"));
    assert_eq!(ends.0.err().unwrap().to_string(), "the peer is not a node");
    assert!(ends.1.is_err());
}

#[test]
fn a_server_refuses_a_caller_that_trusts_it_but_comes_from_another_authority() {
    let world = World::new(1);
    let [ours, theirs] = [(); 2].map(|()| Authority::create(DAY).unwrap());
    let mut foreigner = issue(&theirs, Role::Gateway, "g0");
    foreigner.authorities += &ours.certificate;
    let (caller, server) = meet(&world, foreigner, issue(&ours, Role::Node, "n0"));
    assert_eq!(server.err().unwrap().to_string(), "the peer's certificate is from another authority");
    let heard = world.block_on(Inbox::new(caller.unwrap()).fill(1));
    assert_eq!(heard.unwrap_err().kind(), io::ErrorKind::PermissionDenied);
}

#[test]
fn no_host_name_can_make_a_server_pass_for_another_role() {
    let (authority, node) = (Authority::create(DAY).unwrap(), Identity::new(Role::Node, "n0").unwrap());
    for host in ["controller.weir", "Metadata.WEIR.", "*.weir", "two words"] {
        assert!(
            matches!(authority.issue(&node, &[host.into()], DAY), Err(AuthorityError::Host(_))),
            "{host}"
        );
    }
}

#[test]
fn an_authority_with_anothers_key_issues_nothing() {
    let [ours, theirs] = [(); 2].map(|()| Authority::create(DAY).unwrap());
    let mixed = Authority { certificate: ours.certificate, key: theirs.key };
    let issued = mixed.issue(&Identity::new(Role::Node, "n0").unwrap(), &[], DAY);
    assert!(matches!(issued, Err(AuthorityError::Unusable(_))));
}

#[test]
fn a_stream_that_has_moved_to_another_thread_goes_on_until_its_peer_is_revoked() {
    let (world, authority) = (World::new(1), Authority::create(DAY).unwrap());
    let gateway = issue(&authority, Role::Gateway, "g0");
    let list = authority.revocation_list(&[Issued::parse(&gateway.certificate).unwrap()]).unwrap();
    let [caller, server] = [gateway, issue(&authority, Role::Node, "n0")]
        .map(|credentials| secure(&world.host(), credentials).unwrap());
    let listener = server.listen("test:1").unwrap();
    let (near, far) = world.block_on(join(
        async { caller.tls().unwrap().call(caller.connect("test:1").await?, Role::Node).await },
        async { server.tls().unwrap().answer(listener.accept().await?).await },
    ));
    let (near, outbox) = (near.unwrap(), Outbox::default());
    outbox.push("moved".into());
    caller.spawn(async move { drop(outbox.pump(&*near).await) });

    let (thread, far) =
        (server.start_thread("other", |_| Rc::new(())).unwrap(), far.unwrap().detach().unwrap());
    let heard = thread.call(async |_| {
        let mut inbox = Inbox::new(far.attach().unwrap());
        (inbox.take(5).await.unwrap(), inbox.fill(1).await.unwrap_err().kind())
    });
    world.run_for(Duration::from_secs(1));
    assert_eq!(server.tls().unwrap().revoke(&list).unwrap(), 1);
    assert_eq!(world.block_on(heard).unwrap(), ("moved".into(), io::ErrorKind::PermissionDenied));
}
