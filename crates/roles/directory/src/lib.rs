//! The directory of a cluster of several cells. It is asked only to find a volume, to give or take a name, or to keep a quota.
//!
//! It may touch its own store and the cells' controllers, but no node, slot or key.
//!
//! One process is active and the others stand by, as controllers do. A volume is created or deleted once the
//! directory has recorded that. Its cell is then made to match, however often either of them crashes.
//!
//! - `volume_index`: the records, and what each cell must do to match them. No I/O.
//! - `leader`: one term, the calls that it answers, and a `reconciler` for each cell, which keeps that in line with the records.

mod leader;
mod volume_index;

use std::cell::RefCell;
use std::convert::Infallible;
use std::io;
use std::rc::Rc;

pub use volume_index::Unreadable;
use weir_commands::change_log::Change;
use weir_commands::directory::DirectoryCall;
use weir_commands::health_report::{HealthReport, Monitor, RoleMetrics};
use weir_commands::scope::Scope;
use weir_commands::snapshots::volume_name_of;
use weir_commands::turns::Turn;
use weir_commands::upgrade::{Companions, ProcessReport};
use weir_host::Host;
use weir_metastore::{Replica, Store};
use weir_rpc as rpc;
use weir_rpc::{Call, Responder};
use weir_wire::AdminError;
use weir_wire::control::Ping;
use weir_wire::control::spares::{Duty, Readiness};
use weir_wire::types::{Answer, NotActive, Outcome, ProcessRole};

use crate::leader::Leader;
use crate::volume_index::Standby;

/// Once this many calls are waiting, further callers are told to try again.
const MAX_CALLS_HELD: usize = 65_536;

#[derive(Clone, Debug)]
pub struct Config {
    pub listen: String,
    /// Where the directory's other processes reach this one.
    pub advertise: String,
    /// The controllers of each cell, in the order of the cells' numbers.
    pub cells: Vec<Vec<String>>,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen on {address}: {source}")]
    Listen { address: String, source: io::Error },
    #[error("a directory needs 1 to {} cells, each with a controller", u16::MAX)]
    NoCells,
    #[error("the cluster has {recorded} cells, and this directory was told of {given}")]
    CellsLeftOut { recorded: usize, given: usize },
    #[error(transparent)]
    Unreadable(#[from] Unreadable),
}

/// Runs a directory process, which is a standby until it is elected, and again after its term has ended.
pub async fn run(host: Host, config: Config, store: Rc<dyn Store>) -> Result<Infallible, StartError> {
    run_monitored(host, config, store, Monitor::default()).await
}

pub async fn run_monitored(
    host: Host,
    config: Config,
    store: Rc<dyn Store>,
    monitor: Monitor,
) -> Result<Infallible, StartError> {
    if !(1..=u16::MAX.into()).contains(&config.cells.len()) || config.cells.iter().any(Vec::is_empty) {
        return Err(StartError::NoCells);
    }
    let listener = host
        .listen(&config.listen)
        .map_err(|source| StartError::Listen { address: config.listen.clone(), source })?;
    let replica = Rc::new(Replica::new(&host, store.clone(), &config.advertise));
    let dispatcher = Rc::new(Dispatcher {
        replica: replica.clone(),
        host: host.clone(),
        address: config.advertise.clone(),
        cells: config.cells,
        store,
        leader: RefCell::new(None),
    });
    let serving = dispatcher.clone();
    let _server = host.spawn_scoped(rpc::serve(host.clone(), listener, move |call, payload| {
        serving.dispatch(call, &payload)
    }));

    let monitored = dispatcher.clone();
    monitor.attach(move || {
        let is_active = monitored.leader.borrow().is_some();
        HealthReport {
            not_ready_reason: monitored.replica.not_ready_reason().filter(|_| !is_active),
            figures: RoleMetrics::Directory { is_active },
        }
    });
    loop {
        let mut standby = Standby::default();
        let leadership = replica.campaign_while(&mut standby, Standby::check_readable).await?;
        let volume_index = standby.into_volume_index()?;
        let (recorded, given) = (volume_index.cells(), dispatcher.cells.len());
        if recorded > given {
            return Err(StartError::CellsLeftOut { recorded, given });
        }
        tracing::info!(term = %leadership.term(), "now the active directory");
        let leader = Leader::new(&host, &dispatcher.cells, volume_index, leadership);
        dispatcher.leader.replace(Some(leader.clone()));
        leader.run().await;
        dispatcher.leader.replace(None);
    }
}

/// Receives all calls, and passes them to the leader if this process is the leader.
struct Dispatcher {
    host: Host,
    address: String,
    replica: Rc<Replica>,
    store: Rc<dyn Store>,
    cells: Vec<Vec<String>>,
    leader: RefCell<Option<Rc<Leader>>>,
}

impl Dispatcher {
    fn dispatch(&self, call: DirectoryCall, payload: &[u8]) {
        let change = call.change();
        let turn = Rc::new(Turn::new(payload, change.as_ref().map(Change::subjects), call.names_looked_up()));
        match call {
            // This needs no store, so that a gateway can start while the directory has no leader.
            DirectoryCall::ListCells(_, to) => to.reply(Ok(self.cells.clone())),
            DirectoryCall::GetSoftware(_, to) => {
                to.reply(ProcessReport::of_this_process(ProcessRole::Directory, &self.address));
            }
            DirectoryCall::ListCompanions(call, to) => {
                let (mut companions, store) = (Companions::default(), self.store.clone());
                self.host.spawn(async move {
                    if call.asks_etcd {
                        companions.add_etcd(call.gate, store.releases().await);
                    }
                    to.reply(companions);
                });
            }
            DirectoryCall::GetReadiness(_, to) => {
                let duty = if self.leader.borrow().is_some() { Duty::Active } else { self.replica.duty() };
                to.reply(Readiness { name: self.address.clone(), duty });
            }
            DirectoryCall::SwitchOn(call, to) => {
                self.carry_out(change, turn.clone(), to, async move |leader, _| {
                    Ok(leader.wait_for_version(call.version).await)
                });
            }
            DirectoryCall::AskAboutTurn(call, to) => {
                let caller = to.caller().cloned();
                self.answer(&turn, to, async move |leader| {
                    leader.read(|_| leader.turns.answer(caller.as_ref(), &call)).await
                });
            }
            DirectoryCall::Ping(_, to) => self.answer(&turn, to, async |_| Ok(())),
            DirectoryCall::FindCell(call, to) => {
                let scope = Scope::of(to.caller());
                self.answer(&turn, to, async move |leader| {
                    leader.find_cell(volume_name_of(&call.name), scope.tenant()).await
                });
            }
            DirectoryCall::FindCellFor(call, to) => {
                self.answer(&turn, to, async move |leader| {
                    leader.find_cell(volume_name_of(&call.name), Some(&call.tenant)).await
                });
            }
            DirectoryCall::ListCellStores(_, to) => {
                self.answer(&turn, to, async |leader| {
                    leader.read(|volume_index| volume_index.stores()).await
                });
            }
            DirectoryCall::ListNames(_, to) => {
                self.answer(&turn, to, async |leader| leader.names().await);
            }
            DirectoryCall::FindBearers(call, to) => {
                let scope = Scope::of(to.caller());
                self.answer(&turn, to, async move |leader| {
                    match leader.check_sees(&scope, &call.names).await {
                        Ok(()) => leader.find_bearers(&call.names).await,
                        Err(unseen) => Ok(Err(unseen)),
                    }
                });
            }
            DirectoryCall::CheckIsStaying(call, to) => {
                let scope = Scope::of(to.caller());
                self.answer(&turn, to, async move |leader| {
                    let seen = leader.check_sees(&scope, std::slice::from_ref(&call.name)).await;
                    leader.read(|index| seen.and_then(|()| index.check_is_staying(&call.name))).await
                });
            }
            DirectoryCall::AwaitArrival(call, to) => {
                let scope = Scope::of(to.caller());
                self.answer(&turn, to, async move |leader| {
                    match leader.check_sees(&scope, &call.names).await {
                        Ok(()) => leader.await_arrival(&call.names).await,
                        Err(unseen) => Ok(Err(unseen)),
                    }
                });
            }
            DirectoryCall::CreateVolumes(call, to) => {
                self.carry_out(change, turn.clone(), to, async move |leader, scope| {
                    scope.check_creation(&call)?;
                    Ok(leader.create(&turn, &call).await)
                })
            }
            DirectoryCall::CloneSnapshot(mut call, to) => {
                self.carry_out(change, turn.clone(), to, async move |leader, scope| {
                    leader.restrict_cloning(&scope, &mut call).await?;
                    Ok(leader.clone_snapshot(&turn, &call).await)
                })
            }
            DirectoryCall::RenameVolume(call, to) => {
                self.carry_out(change, turn.clone(), to, async move |leader, _| {
                    Ok(leader.rename(&turn, &call).await)
                });
            }
            DirectoryCall::UndeleteVolume(call, to) => {
                self.carry_out(change, turn.clone(), to, async move |leader, _| {
                    Ok(leader.undelete(&turn, &call).await)
                });
            }
            DirectoryCall::GrowVolume(mut call, to) => {
                self.carry_out(change, turn.clone(), to, async move |leader, scope| {
                    leader.restrict_growth(&scope, &mut call).await?;
                    Ok(leader.grow(&turn, &call, None).await)
                })
            }
            DirectoryCall::GrowIfUnchanged(mut it, to) => {
                self.carry_out(change, turn.clone(), to, async move |leader, scope| {
                    leader.restrict_growth(&scope, &mut it.call).await?;
                    Ok(leader.grow(&turn, &it.call, Some(it.revisions)).await)
                })
            }
            DirectoryCall::SetTenant(call, to) => {
                self.carry_out(change, turn.clone(), to, async move |leader, _| {
                    Ok(leader.set_tenant(&turn, &call, None).await)
                });
            }
            DirectoryCall::SetQuota(call, to) => {
                self.carry_out(change, turn.clone(), to, async move |leader, _| {
                    Ok(leader.set_quota(&turn, |_| Ok(call.clone())).await.map(|set| set.map(drop)))
                });
            }
            DirectoryCall::AdjustQuota(call, to) => {
                self.carry_out(change, turn.clone(), to, async move |leader, _| {
                    Ok(leader.set_quota(&turn, |quotas| call.merged(quotas)).await)
                });
            }
            DirectoryCall::IfUnchanged(call, to) => {
                self.carry_out(change, turn.clone(), to, async move |leader, _| {
                    leader.change_if_unchanged(&turn, &call).await
                });
            }
            DirectoryCall::ListQuotas(_, to) => {
                let scope = Scope::of(to.caller());
                self.answer(&turn, to, async move |leader| Ok(scope.tenants(leader.list_quotas().await?)));
            }
            DirectoryCall::DeleteAndPurge(call, to) => {
                self.carry_out(change, turn.clone(), to, async move |leader, _| {
                    Ok(leader.delete(&turn, &call.deletion, &call.deletion.names).await)
                })
            }
            DirectoryCall::DeleteVolumes(mut call, to) => {
                self.carry_out(change, turn.clone(), to, async move |leader, scope| {
                    leader.restrict_deletion(&scope, &mut call).await?;
                    Ok(leader.delete(&turn, &call, &[]).await)
                })
            }
        }
    }

    /// Logs a change, and answers it. `work` fails if the change is beyond the caller's scope.
    fn carry_out<C: Call<Reply = Outcome<T>>, T>(
        &self,
        change: Option<Change>,
        turn: Rc<Turn>,
        to: Responder<C>,
        work: impl AsyncFnOnce(&Leader, Scope) -> Result<Outcome<T>, AdminError> + 'static,
    ) {
        let (asked, scope) = (change.unwrap_or_default().asked_in(&to), Scope::of(to.caller()));
        self.answer(&turn, to, async move |leader| {
            let logged = asked.log();
            let outcome = work(leader, scope).await.unwrap_or_else(|refusal| Ok(Err(refusal)))?;
            Ok(outcome.inspect_err(|why| logged.note_refusal(why)))
        });
    }

    fn answer<C, T>(
        &self,
        turn: &Turn,
        responder: Responder<C>,
        work: impl AsyncFnOnce(&Leader) -> Answer<T> + 'static,
    ) where
        C: Call<Reply = Answer<T>>,
    {
        // Every task that waits has one reference. A standby whose ping was sent away would take over.
        let leader = self
            .leader
            .borrow()
            .clone()
            .filter(|leader| C::METHOD == Ping::METHOD || Rc::strong_count(leader) < MAX_CALLS_HELD);
        let Some(leader) = leader else { return responder.reply(Err(NotActive)) };
        let responder = match leader.cluster_version() {
            Some(cluster) => responder.if_caller_fits(cluster),
            None => Some(responder),
        };
        if let Some(responder) = responder.and_then(|to| turn.admit(&leader.turns, to)) {
            self.host.spawn(async move { responder.reply(work(&leader).await) });
        }
    }
}
