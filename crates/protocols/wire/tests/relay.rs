//! A gateway whose link to a node is dead, and another node that relays. All have credentials.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_core::Identity;
use weir_host::Host;
use weir_tls::{Authority, secure};
use weir_wire::rpc::{Link, LinkError, Relays, Role, serve};
use weir_world::{Process, World};

const SECOND: Duration = Duration::from_secs(1);

/// Returns its payload, who the server takes the caller to be, and whether the call was relayed.
#[derive(Serialize, Deserialize)]
pub struct WhoAmI;

weir_wire::service!(Mirror at Node { 1: WhoAmI by Gateway => (String, bool), });

struct Rig {
    world: World,
    authority: Authority,
    server: Process,
}

impl Rig {
    fn new() -> Self {
        let world = World::new(1);
        let rig = Self {
            server: world.start("server"),
            world,
            authority: Authority::create(3600 * SECOND).unwrap(),
        };
        rig.serve(&rig.server, Role::Node);
        rig.serve(&rig.world.start("relay"), Role::Node);
        rig
    }

    fn host(&self, process: &Process, role: Role) -> Host {
        let identity = Identity::new(role, process.name()).unwrap();
        secure(&process.host(), self.authority.issue(&identity, &[], 3600 * SECOND).unwrap()).unwrap()
    }

    fn serve(&self, process: &Process, role: Role) {
        let host = self.host(process, role);
        let listener = host.listen(&format!("{}:1", process.name())).unwrap();
        process.spawn(serve(host, listener, |Mirror::WhoAmI(_, to), payload| {
            let reply = (to.caller().unwrap().to_string(), to.is_relayed());
            to.reply_with(reply, payload.freeze());
        }));
    }

    fn link(&self, role: Role, address: &str) -> Link {
        let relays = Relays::new(Role::Node, || vec!["relay:1".into()]);
        Link::new(&self.host(&self.world.start("client"), role), address).with_relays(relays)
    }

    fn ask(&self, link: &Link) -> Result<(String, bool), LinkError> {
        self.world.block_on(link.call(&WhoAmI))
    }
}

#[test]
fn a_relayed_caller_is_known_by_its_own_certificate_and_goes_back_to_the_direct_path_once_that_works() {
    let rig = Rig::new();
    let (link, caller) = (rig.link(Role::Gateway, "server:1"), "gateway 'client'".to_owned());
    assert_eq!(rig.ask(&link), Ok((caller.clone(), false)));
    rig.world.partition("client", "server");
    let cut_at = rig.world.elapsed();
    assert_eq!(rig.ask(&link), Err(LinkError::Rerouted));
    assert_eq!(rig.ask(&link), Ok((caller.clone(), true)));
    assert!(rig.world.elapsed() - cut_at < SECOND);

    let large: Bytes = (0..3_000_000).map(|at| (at % 251) as u8).collect();
    assert!(rig.world.block_on(link.call_with(&WhoAmI, large.clone())).unwrap().1 == large);

    rig.world.heal();
    rig.world.run_for(3 * SECOND);
    assert_eq!(rig.ask(&link), Ok((caller, false)));
}

#[test]
fn a_server_that_was_only_paused_loses_no_call() {
    let rig = Rig::new();
    let link = rig.link(Role::Gateway, "server:1");
    rig.ask(&link).unwrap();
    for tenths in 1..30 {
        rig.server.pause();
        let call = link.call(&WhoAmI);
        rig.world.run_for(SECOND / 10 * tenths);
        rig.server.resume();
        assert!(rig.world.block_on(call).is_ok() && !link.is_relayed());
    }
}

#[test]
fn a_relay_lends_no_rights_and_leads_only_to_servers_of_the_expected_role() {
    let rig = Rig::new();
    rig.serve(&rig.world.start("impostor"), Role::Gateway);
    ["server", "impostor"].into_iter().for_each(|far| rig.world.partition("client", far));
    assert!(matches!(rig.ask(&rig.link(Role::Gateway, "impostor:1")), Err(LinkError::Unreachable(_))));
    assert!(matches!(rig.ask(&rig.link(Role::Tenant, "server:1")), Err(LinkError::Unreachable(_))));
    // It is let through, since it could be a relay itself, and the server then refuses its call.
    assert!(matches!(rig.ask(&rig.link(Role::Node, "server:1")), Err(LinkError::Rejected(_))));
}
