//! What the callers of controllers cost those while none is active, or all are slow.

use std::cell::Cell;
use std::rc::Rc;

use futures::future::join_all;
use weir_wire::Controllers;
use weir_wire::control::{ControlCall, WantsGateway};
use weir_wire::types::NotActive;
use weir_world::{Process, World};

use crate::SECOND;

/// Three controllers, of which the last may be active.
struct Rig {
    world: World,
    servers: [Process; 3],
    is_active: Rc<Cell<bool>>,
    calls: Rc<Cell<usize>>,
    client: Rc<Controllers>,
}

impl Rig {
    fn new() -> Self {
        let (world, is_active, calls) =
            (World::new(1), Rc::<Cell<bool>>::default(), Rc::<Cell<usize>>::default());
        let servers = [0, 1, 2].map(|nth| {
            let (server, is_active, calls) =
                (world.start(&format!("c{nth}")), is_active.clone(), calls.clone());
            let listener = server.host().listen(&format!("c{nth}:1")).unwrap();
            server.spawn(weir_rpc::serve(server.host(), listener, move |call, _| {
                let ControlCall::WantsGateway(_, to) = call else { panic!("nothing else is asked") };
                calls.update(|count| count + 1);
                to.reply(if nth == 2 && is_active.get() { Ok(true) } else { Err(NotActive) });
            }));
            server
        });
        let client =
            Controllers::new(&world.start("client").host(), &["c0:1", "c1:1", "c2:1"].map(Into::into));
        Self { world, servers, is_active, calls, client: client.into() }
    }

    /// Makes so many calls, and returns how many of them have been answered.
    fn ask(&self, count: usize) -> Rc<Cell<usize>> {
        let (client, answered) = (self.client.clone(), Rc::new(Cell::new(0)));
        let counted = answered.clone();
        self.world.host().spawn(async move {
            let ask = async |_| {
                client.call(&WantsGateway { besides: None }).await;
                counted.update(|count| count + 1);
            };
            join_all((0..count).map(ask)).await;
        });
        answered
    }

    fn connections(&self) -> usize {
        self.servers.iter().map(|server| self.world.connections_made_to(server.name())).sum()
    }
}

#[test]
fn calls_that_wait_for_a_leader_take_turns_to_ask_and_all_go_on_once_there_is_one() {
    let rig = Rig::new();
    let answered = rig.ask(8);
    rig.world.run_for(10 * SECOND);
    let before = rig.calls.get();
    rig.world.run_for(10 * SECOND);
    let calls = rig.calls.get() - before;
    assert!(calls <= 100, "{calls} calls in 10 s");
    rig.is_active.set(true);
    rig.world.run_for(SECOND);
    assert_eq!(answered.get(), 8);
}

#[test]
fn controllers_that_are_all_slow_are_not_asked_to_relay_for_each_other() {
    let rig = Rig::new();
    rig.servers.iter().for_each(Process::pause);
    let answered = rig.ask(8);
    rig.world.run_for(10 * SECOND);
    let before = rig.connections();
    rig.world.run_for(20 * SECOND);
    let connections = rig.connections() - before;
    assert!(connections <= 30, "{connections} connections in 20 s");
    rig.is_active.set(true);
    rig.servers.iter().for_each(Process::resume);
    rig.world.run_for(5 * SECOND);
    assert_eq!(answered.get(), 8);
}
