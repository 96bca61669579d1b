//! The I/O around the state machine: standing by, serving calls, writing the store and calling nodes.

mod admin;
mod asker;
mod authorization;
mod commands;
mod companions;
mod control;
mod cordons;
mod disks;
mod early_calls;
mod editions;
mod evictions;
mod isolation;
mod leader;
mod node_commands;
mod nvme_hosts;
mod policies;
mod reach;
mod recorders;
mod recovery;
mod reminders;
mod root_keys;
mod scope;

use std::cell::RefCell;
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::rc::Rc;

use futures::future::{Either, join3};
use weir_commands::admin::AdminCall;
use weir_commands::directory::CellCall;
use weir_commands::health_report::{HealthReport, Monitor, RoleMetrics};
use weir_core::{CellId, StoreId, Term};
use weir_decisions::context::TICK;
use weir_decisions::keys::{Keys, RootKeys, check_roots};
use weir_decisions::records::RecordError;
use weir_decisions::standby_state::StandbyState;
use weir_decisions::state::ControllerState;
use weir_decisions::{Config, failure_domain};
use weir_host::Host;
use weir_metastore::{Fitness, Follower, Leadership, Replica, Seal, Store, Unsealed};
use weir_rpc as rpc;
use weir_rpc::{Call, Responder, Role};
use weir_wire::control::ControlCall;
use weir_wire::control::spares::{Duty, Readiness};
use weir_wire::types::{Answer, NotActive};

use self::asker::{Asker, Take, erase};
use self::commands::Commands;
use self::leader::Leader;
use self::reach::Callers;
use crate::Memory;

/// Beyond this many calls waiting for the store, callers are sent away to try again, unless their call is [vital](Asker::is_vital).
const MAX_CALLS_HELD: usize = 65_536;
/// A new leader checks so many extents and volumes in a few milliseconds.
const MAX_RECORDS_CHECKED_AT_ONCE: usize = 8192;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen on {address}: {source}")]
    Listen { address: String, source: io::Error },
    #[error("the metadata store belongs to cell {found}, and this controller to cell {expected}")]
    WrongCell { found: CellId, expected: CellId },
    #[error("cannot use the metadata store: {0}")]
    Unreadable(#[from] RecordError),
}

/// What a controller has, and no node may. Whoever supplies it may change it while the controller runs.
#[derive(Clone)]
pub struct Secrets {
    pub seal: Rc<dyn Seal>,
    pub root_keys: Rc<RefCell<RootKeys>>,
}

/// Stands by, leads when it should, and stands by again.
pub async fn run(host: Host, config: Config, store: Rc<dyn Store>) -> Result<Infallible, StartError> {
    let secrets = Secrets { seal: Rc::new(Unsealed), root_keys: Rc::default() };
    run_monitored(host, config, store, secrets, Memory::passing(), Monitor::default()).await
}

pub async fn run_monitored(
    host: Host,
    config: Config,
    store: Rc<dyn Store>,
    secrets: Secrets,
    memory: Memory,
    monitor: Monitor,
) -> Result<Infallible, StartError> {
    let listener = host
        .listen(&config.listen)
        .map_err(|source| StartError::Listen { address: config.listen.clone(), source })?;
    let replica = Rc::new(Replica::new(&host, store.clone(), &config.advertise));
    let dispatcher = Rc::new(Dispatcher {
        replica: replica.clone(),
        host: host.clone(),
        name: config.name.clone(),
        leader: RefCell::new(None),
        callers: Rc::default(),
        heard: RefCell::new(companions::Heard::new(host.now())),
        store,
        held_calls: Rc::default(),
    });
    let serving = dispatcher.clone();
    let _server = host.spawn_scoped(rpc::serve(host.clone(), listener, move |call, payload| match call {
        Either::<ControlCall, Either<AdminCall, CellCall>>::Left(call) => {
            control::serve(&serving, call, &payload)
        }
        Either::Right(Either::Left(call)) => {
            admin::serve(&Commands::for_call(&serving, &call, &payload), call)
        }
        Either::Right(Either::Right(call)) => admin::serve_directory(&Commands::new(&serving), call),
    }));

    let monitored = dispatcher.clone();
    monitor.attach(move || health_report(&monitored));
    let metered = dispatcher.clone();
    monitor.attach_usage(move || Some(metered.leader.borrow().as_ref()?.look(ControllerState::usage_report)));
    let told = dispatcher.clone();
    monitor.attach_expiries(move || {
        told.leader.borrow().as_ref().map(|it| it.look(ControllerState::due_certificates)).unwrap_or_default()
    });
    secrets.seal.until_ready().await;
    let memory = Rc::new(memory);
    let _remembering = host.spawn_scoped({
        let (dispatcher, config, memory) = (dispatcher.clone(), config.clone(), memory.clone());
        let roots = secrets.root_keys.clone();
        async move {
            let reminding = reminders::keep_reminding(&dispatcher, &config, &memory);
            let showing = root_keys::keep_showing(&dispatcher, &config, &roots);
            join3(memory.keep_writing(&dispatcher.host), reminding, showing).await;
        }
    });
    loop {
        let mut standby = Standby {
            dispatcher: &dispatcher,
            config: &config,
            memory: &memory,
            secrets: &secrets,
            standby_state: StandbyState::new(config.failure_domain.unwrap_or_default()),
            trouble: None,
        };
        let leadership = replica.campaign_while(&mut standby, Standby::check_readable).await?;
        let (standby_state, keys) = standby.check_all(&leadership).await?;
        tracing::info!(term = %leadership.term(), extents = standby_state.records.extents.len(), "now the active controller");
        let leader =
            Leader::new(&host, config.clone(), (standby_state, keys), leadership, secrets.clone(), &memory)
                .await;
        dispatcher.leader.replace(Some(leader.clone()));
        leader.run(dispatcher.callers.clone()).await;
        dispatcher.leader.replace(None);
    }
}

fn health_report(dispatcher: &Dispatcher) -> HealthReport {
    let replica = &dispatcher.replica;
    match &*dispatcher.leader.borrow() {
        Some(leader) => HealthReport {
            not_ready_reason: None,
            figures: RoleMetrics::Active(Box::new(leader.decide(ControllerState::status))),
        },
        None => HealthReport {
            not_ready_reason: replica.not_ready_reason(),
            figures: RoleMetrics::Standby(replica.leader()),
        },
    }
}

/// Decodes changes as they are committed, so that taking over needs no reading.
struct Standby<'a> {
    dispatcher: &'a Dispatcher,
    config: &'a Config,
    memory: &'a Memory,
    secrets: &'a Secrets,
    standby_state: StandbyState,
    trouble: Option<RecordError>,
}

impl Follower for Standby<'_> {
    fn reset(&mut self) {
        (self.standby_state, self.trouble) = (self.standby_state.emptied(), None);
    }

    fn apply(&mut self, key: &[u8], value: Option<&[u8]>) {
        if let Err(error) = self.standby_state.apply(key, value) {
            self.trouble.get_or_insert(error);
        }
    }

    fn has_caught_up(&self, store: StoreId) {
        let cell = self.standby_state.records.cell.as_ref();
        if cell.is_some_and(|cell| cell.id == self.config.cell && cell.next_volume > 0) {
            self.memory.note_store(store);
        }
    }

    fn fitness(&self, term: Term) -> Fitness {
        let StandbyState { records, space_map, .. } = &self.standby_state;
        match records.reach.filter(|&(recorded_in, _)| recorded_in == term) {
            // Its term records the level, so this happens once.
            _ if failure_domain::would_raise(self.config, records, space_map.widest()) => Fitness::Better,
            Some((_, leaders)) => {
                self.dispatcher.callers.borrow_mut().compare_with(leaders, self.dispatcher.host.now())
            }
            None => Fitness::Equal,
        }
    }
}

impl Standby<'_> {
    /// A controller that cannot read every record would take the pieces of the others for garbage.
    fn check_readable(&self) -> Result<(), RecordError> {
        self.trouble.clone().map_or_else(|| self.standby_state.records.check_release(), Err)?;
        let (records, mut roots) = (&self.standby_state.records, self.secrets.root_keys.borrow_mut());
        if let Some(cell) = &records.cell {
            self.secrets.seal.note_cell_version(cell.cluster_version);
            roots.note_cell_version(cell.cluster_version);
        }
        check_roots(records, &mut roots)
    }

    /// Checks how the records fit together, and unwraps their keys. Many are checked on another thread, while this one shows
    /// the standbys a leader at work.
    async fn check_all(self, leadership: &Leadership) -> Result<(StandbyState, Keys), StartError> {
        let (host, expected, roots) =
            (&self.dispatcher.host, self.config.cell, self.secrets.root_keys.borrow().clone());
        let standby_state = self.standby_state;
        let count = standby_state.records.extents.len() + standby_state.records.volumes.len();
        let check = move || {
            standby_state.records.check()?;
            if let Some(cell) = standby_state.records.cell.as_ref().filter(|cell| cell.id != expected) {
                return Err(StartError::WrongCell { found: cell.id, expected });
            }
            let keys = Keys::unwrap(&standby_state.records, roots)?;
            Ok((standby_state, keys))
        };
        if count <= MAX_RECORDS_CHECKED_AT_ONCE {
            return check();
        }
        let mut checked = pin!(host.offload_if_large(usize::MAX, check));
        loop {
            drop(leadership.confirm());
            if let Ok(outcome) = host.timeout(TICK, &mut checked).await {
                return outcome;
            }
        }
    }
}

/// Takes every call, and passes it to the leader if this controller is that.
struct Dispatcher {
    host: Host,
    name: String,
    replica: Rc<Replica>,
    leader: RefCell<Option<Rc<Leader>>>,
    callers: Rc<RefCell<Callers>>,
    heard: RefCell<companions::Heard>,
    store: Rc<dyn Store>,
    /// Every call that waits for its answer has one reference.
    held_calls: Rc<()>,
}

impl Dispatcher {
    fn readiness(&self) -> Readiness {
        let duty = if self.leader.borrow().is_some() { Duty::Active } else { self.replica.duty() };
        Readiness { name: self.name.clone(), duty }
    }

    /// Returns the leader's address, unless this controller is that.
    fn leader_elsewhere(&self) -> Option<String> {
        self.replica.leader().filter(|_| self.leader.borrow().is_none())
    }

    fn is_for_another_store(&self, meant: Option<StoreId>) -> bool {
        let own = self.leader.borrow().as_ref().map(|leader| leader.leadership.metadata_version().store);
        meant.is_some_and(|store| Some(store) != own)
    }

    /// Returns the leader, unless the caller means another store's. The two calls that carry the caller's metadata
    /// version get through all the same, and are refused by it. That is how status learns of an empty or wrong store.
    fn leader_for(&self, to: &Asker) -> Option<Rc<Leader>> {
        let gets_through = to.shows_version || !self.is_for_another_store(to.store_meant);
        // A gateway would stay with this controller, though another store's leads the cell.
        let is_passed_over = |leader: &Rc<Leader>| {
            to.roles == [Role::Gateway] && leader.look(ControllerState::is_led_elsewhere)
        };
        self.leader.borrow().clone().filter(|leader| gets_through && !is_passed_over(leader))
    }

    /// `take` runs at once, so calls take effect in the order in which they came. What it returns may wait.
    fn answer<C, T: 'static, F>(&self, responder: Responder<C>, take: impl FnOnce(Rc<Leader>) -> F)
    where
        C: Call<Reply = Answer<T>>,
        F: Future<Output = Answer<T>> + 'static,
    {
        let (to, take) = erase(responder, take);
        self.dispatch(to, take);
    }

    fn dispatch(&self, to: Asker, take: Take) {
        self.note_if_api_server(&to.from);
        let has_room = |leader: &Rc<Leader>| {
            Rc::strong_count(&self.held_calls) < MAX_CALLS_HELD && !leader.leadership.is_congested()
        };
        let leader = self.leader_for(&to).filter(|leader| to.is_vital || has_room(leader));
        let Some(leader) = leader else { return to.reply(Err(NotActive)) };
        let (version, is_command) =
            (leader.look(|state| state.cluster_version()), to.roles.contains(&Role::Operator));
        let least = leader.look(|state| state.cell().version_for_commands());
        // Nodes and gateways are refused when they join, with an answer that they understand.
        // A mover that is too old could not read its orders, and would keep them.
        if (is_command || to.roles == [Role::Mover]) && !to.from.check_caller_fits(least) {
            return;
        }
        match to.from.check_format(version) {
            Err(why) if !to.may_come_early && is_command => return to.from.reject_as_misfit(why),
            // The caller keeps its connection, over which it will learn the version.
            Err(_) if !to.may_come_early => return to.reply(Err(NotActive)),
            _ => {}
        }
        let (reply, held) = (take(leader), self.held_calls.clone());
        self.host.spawn(async move {
            to.reply(reply.await);
            drop(held);
        });
    }
}
