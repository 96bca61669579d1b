//! A gateway whose link to a node is dead, and another node that relays, and then the many links between two gateways. All
//! have credentials.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use weir_core::{Identity, StoreId};
use weir_host::Host;
use weir_rpc::{Addressee, Link, LinkError, Relays, Role, serve};
use weir_tls::{Authority, secure};
use weir_world::{Process, World};

const SECOND: Duration = Duration::from_secs(1);

/// Returns its payload, who the server takes the caller to be, and whether the call was relayed.
#[derive(Serialize, Deserialize)]
pub struct WhoAmI;

weir_rpc::service!(Mirror at Node { 1: WhoAmI by Gateway => (String, bool), });

/// Returns whether the call was relayed.
#[derive(Serialize, Deserialize)]
pub struct Take;

weir_rpc::service!(Sink at Gateway { 2: Take by Gateway => bool, });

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

    /// Starts a gateway named `owner`, whose network carries 1 Gbit/s.
    fn start_owner(&self) {
        let owner = self.world.start("owner");
        let host = self.host(&owner, Role::Gateway);
        let listener = host.listen("owner:1").unwrap();
        owner.spawn(serve(host, listener, |Sink::Take(_, to), _| {
            let is_relayed = to.is_relayed();
            to.reply(is_relayed);
        }));
        self.world.narrow("owner", 125_000_000);
    }

    fn links_to_owner(&self, count: usize) -> Vec<Link> {
        let host = self.host(&self.world.start("client"), Role::Gateway);
        let relays = || Relays::new(Role::Node, || vec!["relay:1".into()]);
        Vec::from_iter((0..count).map(|_| Link::new(&host, "owner:1").with_relays(relays())))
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
fn a_link_that_is_seldom_used_tries_the_direct_path_once_more_before_it_takes_a_relay() {
    let is_relayed = [true, false].map(|is_healed| {
        let rig = Rig::new();
        let link = rig.link(Role::Gateway, "server:1");
        rig.ask(&link).unwrap();
        rig.world.partition("client", "server");
        assert_eq!(rig.ask(&link), Err(LinkError::Rerouted));
        if is_healed {
            rig.world.heal();
        }
        let ask_later = |_| {
            rig.world.run_for(10 * SECOND);
            rig.ask(&link).ok()
        };
        (0..2).find_map(ask_later).map(|(_, is_relayed)| is_relayed)
    });
    assert_eq!(is_relayed, [Some(false), Some(true)]);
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
fn the_callers_of_a_slow_server_cost_it_few_connections_through_a_relay() {
    let rig = Rig::new();
    let host = rig.host(&rig.world.start("client"), Role::Gateway);
    let relays = || Relays::new(Role::Node, || vec!["relay:1".into()]);
    let links = Vec::from_iter((0..40).map(|_| Link::new(&host, "server:1").with_relays(relays())));
    links.iter().for_each(|link| assert!(rig.ask(link).is_ok()));
    rig.server.pause();
    let before = rig.world.connections_made_to("server");
    let calls = join_all(links.iter().map(|link| link.call(&WhoAmI)));
    rig.world.run_for(4 * SECOND);
    let attempts = rig.world.connections_made_to("server") - before;
    assert!((1..=16).contains(&attempts), "{attempts} attempts");
    rig.server.resume();
    assert!(rig.world.block_on(calls).iter().all(Result::is_ok));
}

#[test]
fn many_callers_whose_links_die_together_all_go_through_one_relay() {
    let rig = Rig::new();
    let host = rig.host(&rig.world.start("client"), Role::Gateway);
    let relays = || Relays::new(Role::Node, || vec!["relay:1".into()]);
    let links = Vec::from_iter((0..90).map(|_| Link::new(&host, "server:1").with_relays(relays())));
    rig.world.partition("client", "server");
    let calls = join_all(links.iter().map(|link| link.call(&WhoAmI)));
    let answers = rig.world.try_block_on(SECOND, calls).expect("the calls end");
    assert!(answers.into_iter().all(|answer| answer.is_ok_and(|(_, is_relayed)| is_relayed)));
}

#[test]
fn a_server_that_has_been_slow_does_no_work_for_callers_that_have_come_and_gone_meanwhile() {
    let (world, served) = (World::new(1), Rc::new(Cell::new(0)));
    let (server, client, counted) = (world.start("server"), world.start("client").host(), served.clone());
    let listener = server.host().listen("server:1").unwrap();
    server.spawn(serve(server.host(), listener, move |Mirror::WhoAmI(_, to), _| {
        counted.update(|count| count + 1);
        to.reply(Default::default());
    }));
    server.pause();
    let mut links = Vec::from_iter((0..20).map(|_| Link::new(&client, "server:1")));
    let mut calls = Vec::from_iter(links.iter().map(|link| link.call(&WhoAmI)));
    world.run_for(SECOND);
    links.truncate(1);
    world.run_for(SECOND);
    server.resume();
    assert!(world.block_on(calls.swap_remove(0)).is_ok());
    world.run_for(SECOND);
    assert_eq!(served.get(), 1);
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

#[test]
fn large_calls_that_wait_for_their_turn_do_not_take_the_path_for_dead() {
    let rig = Rig::new();
    rig.start_owner();
    let (links, payload) = (rig.links_to_owner(12), Bytes::from(vec![7; 16 << 20]));
    let calls = links.iter().map(|link| link.call_with(&Take, payload.clone()));
    for outcome in rig.world.block_on(join_all(calls)) {
        assert_eq!(outcome, Ok((false, Bytes::new())));
    }
}

#[test]
fn large_calls_that_a_dead_link_has_cut_short_give_their_turns_to_those_that_go_around_it() {
    let rig = Rig::new();
    rig.start_owner();
    let (links, payload) = (rig.links_to_owner(8), Bytes::from(vec![7; 8 << 20]));
    let call_all = || join_all(links.iter().map(|link| link.call_with(&Take, payload.clone())));
    let cut_short = call_all();
    rig.world.run_for(SECOND / 10);
    rig.world.partition("client", "owner");
    assert!(rig.world.block_on(cut_short).iter().all(|outcome| *outcome == Err(LinkError::Rerouted)));
    let outcomes = rig.world.try_block_on(10 * SECOND, call_all()).expect("the calls end");
    assert_eq!(outcomes, vec![Ok((true, Bytes::new())); 8]);
}

#[test]
fn a_gateway_may_have_a_link_to_another_for_each_thread_and_cell_but_no_more_than_96_for_one_cell() {
    let rig = Rig::new();
    rig.start_owner();
    let cells = (0..8).flat_map(|cell| [cell; 24]).chain([0; 73]);
    let links = rig.links_to_owner(8 * 24 + 73).into_iter().zip(cells);
    let links =
        Vec::from_iter(links.map(|(link, cell)| link.meant_for(Addressee::in_cell_of(StoreId(cell)))));
    let (last, others) = links.split_last().unwrap();
    others.iter().for_each(|link| assert_eq!(rig.world.block_on(link.call(&Take)), Ok(false)));
    assert!(rig.world.block_on(last.call(&Take)).unwrap_err().to_string().contains("96 connections"));
}
