//! A simulated store with controllers that only campaign and write, which the tests here share.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use weir_host::{Host, Signal};
use weir_metastore::{Fitness, Follower, Leadership, MemoryStore, Records, Replica, backup};
use weir_rpc::serve;
use weir_wire::control::ControlCall;
use weir_wire::types::NotActive;
use weir_world::{Process, World};

pub const SECOND: Duration = Duration::from_secs(1);

pub struct Cell {
    pub store: MemoryStore,
    pub controllers: Vec<Controller>,
    pub world: World,
}

pub struct Controller {
    pub process: Process,
    pub replica: Rc<Replica>,
    pub state: Rc<ControllerState>,
}

#[derive(Default)]
pub struct ControllerState {
    pub records: RefCell<Records>,
    pub resets: RefCell<u32>,
    /// How long it stays inactive after it has won.
    pub loading: RefCell<Duration>,
    pub finds_itself_fitter: RefCell<bool>,
    pub leadership: RefCell<Option<Leadership>>,
    pub activated: Signal,
}

impl Follower for &ControllerState {
    fn reset(&mut self) {
        *self.resets.borrow_mut() += 1;
        self.records.borrow_mut().reset();
    }

    fn apply(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.records.borrow_mut().apply(key, value);
    }

    fn fitness(&self, _term: weir_core::Term) -> Fitness {
        if *self.finds_itself_fitter.borrow() { Fitness::Better } else { Fitness::Equal }
    }
}

impl Controller {
    fn start(world: &World, store: &MemoryStore, index: usize) -> Self {
        let process = world.start(&format!("c{index}"));
        let (host, address) = (process.host(), format!("c{index}:1"));
        let replica = Rc::new(Replica::new(&host, store.connect(&host, process.name()), &address));
        let state = Rc::new(ControllerState::default());
        let asked = state.clone();
        process.spawn(serve(host.clone(), host.listen(&address).unwrap(), move |call, _| {
            if let ControlCall::Ping(_, responder) = call {
                responder.reply(asked.leadership.borrow().as_ref().map(drop).ok_or(NotActive));
            }
        }));
        process.spawn(Self::run(host, replica.clone(), state.clone()));
        Self { process, replica, state }
    }

    async fn run(host: Host, replica: Rc<Replica>, state: Rc<ControllerState>) {
        loop {
            let leadership = replica.campaign(&mut &*state).await;
            host.sleep(state.loading.take()).await;
            state.leadership.replace(Some(leadership.clone()));
            state.activated.raise();
            leadership.deposed().await;
            state.leadership.take();
        }
    }

    /// Returns its leadership if it believes that it leads, rightly or not.
    pub fn leadership(&self) -> Option<Leadership> {
        self.state.leadership.borrow().clone().filter(|_| self.process.is_alive())
    }
}

impl Cell {
    /// `c0` leads, and the others have seen it do so.
    pub fn new(seed: u64, controllers: usize) -> Self {
        let mut cell =
            Self { world: World::new(seed), store: MemoryStore::default(), controllers: Vec::new() };
        for index in 0..controllers {
            cell.controllers.push(Controller::start(&cell.world, &cell.store, index));
            cell.world.run_for(SECOND / 2);
        }
        cell
    }

    pub fn restart(&mut self, index: usize) {
        self.controllers[index].process.crash();
        self.controllers[index] = Controller::start(&self.world, &self.store, index);
    }

    /// Returns the controller with the highest term among those that believe that they lead.
    pub fn leader(&self) -> Option<(usize, Leadership)> {
        let believers = self.controllers.iter().enumerate();
        let believers = believers.filter_map(|(index, controller)| Some((index, controller.leadership()?)));
        believers.max_by_key(|(_, leadership)| leadership.term())
    }

    pub fn leadership(&self) -> Leadership {
        self.leader().expect("someone leads").1
    }

    /// Returns who leads, and in which term.
    pub fn leader_and_term(&self) -> Option<(usize, u64)> {
        self.leader().map(|(index, leadership)| (index, leadership.term().0))
    }

    pub fn commit(&self, key: &str, value: &str) {
        let leadership = self.leadership();
        leadership.write(key.as_bytes(), Some(value.as_bytes()));
        self.world.block_on(leadership.durable()).unwrap();
    }

    /// Runs the world while the latest leader is asked to confirm its term, as it is when gateways renew their leases.
    pub fn run_in_demand(&self, duration: Duration) {
        for _ in 0..duration.as_millis() / 400 {
            drop(self.leader().map(|(_, leadership)| leadership.confirm()));
            self.world.run_for(Duration::from_millis(400));
        }
    }

    pub fn stored(&self) -> Records {
        let host = self.world.host();
        self.world.block_on(backup(&host, self.store.connect(&host, "test"))).unwrap().unwrap().records
    }

    /// Runs until the log has been folded into a snapshot and trimmed.
    pub fn compact(&self) {
        self.world.adjust(|conditions| conditions.buggify_rate = 1.0);
        self.world.run_for(3 * SECOND);
        self.world.adjust(|conditions| conditions.buggify_rate = 0.0);
        assert!(!self.store.image().keys().any(|key| key.starts_with("log/")));
    }
}

pub fn records<const N: usize>(pairs: [(&str, &str); N]) -> Records {
    pairs.map(|(key, value)| (key.into(), value.into())).into()
}
