//! How an operator's command reaches the active controller.

mod cells;
mod errand;
mod lists;
mod software;
mod tries;
mod turn;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

pub(crate) use cells::those_up;
use futures::future::{LocalBoxFuture, join_all, select_all, select_ok};
pub use software::Unanswered;
use tokio::sync::OnceCell;
pub use turn::Tagged;
use weir_commands::admin::{DescribeVolume, GetStatus, ListCells};
use weir_commands::directory::ListCellStores;
use weir_commands::status::Status;
use weir_commands::turns::{AskAboutTurn, Preface, Stamp};
use weir_core::compat::Gate;
use weir_core::{CellId, Identity, Role};
use weir_host::Host;
use weir_rpc::{Call, Link, LinkError};
use weir_wire::control::spares::{Duty, GetReadiness, Readiness};
use weir_wire::control::{Question, ReplyTo};
use weir_wire::types::{Answer, Outcome};
use weir_wire::{AdminError, ErrorCode, refusal};

use self::errand::Errand;
use self::tries::Tries;
use crate::Result;

/// This outlasts a failover, even one that needs an election in etcd first.
const CALL_TIMEOUT: Duration = Duration::from_secs(15);
/// If no controller even listens, there is no failover to wait for, so a command gives up sooner.
const TIMEOUT_IF_NONE_LISTENS: Duration = Duration::from_secs(3);
const EXPLAINED_WITHIN: Duration = Duration::from_secs(1);
/// Some changes must go ahead while no question is answered.
const LEADER_FOUND_WITHIN: Duration = Duration::from_secs(1);
const STANDING_BY: &str = "standing by";
const PAUSE: Duration = Duration::from_millis(50);
/// How often a command that waits for a long job looks at status.
pub(crate) const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// What the launcher of a local cluster knows of it, even while its processes are down.
pub struct LocalCluster {
    /// The addresses of each cell's controllers.
    pub cells: Vec<Vec<String>>,
    /// A cluster of one cell has no directory.
    pub directory: Option<Vec<String>>,
    /// The name of each gateway, and the address at which it serves NBD.
    pub gateways: Vec<(String, String)>,
}

/// Whom a client asks.
#[derive(Clone, Copy)]
enum Peer {
    OnlyCell,
    Cell(CellId),
    Directory,
    /// Addresses that may be a directory's or a cell's.
    Unknown,
}

/// The client of a whole cluster, or of one of its cells. A cluster of several cells takes calls at its directory.
pub struct Client {
    host: Host,
    peer: Peer,
    controllers: Vec<Link>,
    /// Every request of the API asks about its turn, which is too often to connect anew as for other recent calls.
    links_for_turns: Vec<Link>,
    /// The one of them that has answered last.
    leader: Cell<Option<usize>>,
    local: Option<Rc<LocalCluster>>,
    /// This is empty unless the peer is a directory.
    cells: OnceCell<Vec<Client>>,
    /// This is set once those keep to the stores that the directory knows for them.
    keeps_to_stores: OnceCell<()>,
    /// That of the command which is running now. The clients of the cells share this.
    errand: Rc<RefCell<Option<Rc<Errand>>>>,
}

impl Client {
    /// The addresses are those of a cell's controllers or of a directory's processes. There must be one at least.
    pub fn at(host: &Host, addresses: &[String]) -> Self {
        Self::new(host, addresses, Peer::Unknown, None)
    }

    pub fn of_local(host: &Host, cluster: LocalCluster) -> Self {
        let (addresses, peer) = match &cluster.directory {
            Some(addresses) => (addresses.clone(), Peer::Directory),
            None => (cluster.cells[0].clone(), Peer::OnlyCell),
        };
        Self::new(host, &addresses, peer, Some(Rc::new(cluster)))
    }

    fn new(host: &Host, addresses: &[String], peer: Peer, local: Option<Rc<LocalCluster>>) -> Self {
        let controllers = Vec::from_iter(addresses.iter().map(|address| Link::new(host, address)));
        Self {
            host: host.clone(),
            peer,
            links_for_turns: controllers.iter().map(Link::another).collect(),
            controllers,
            leader: Cell::new(None),
            local,
            cells: OnceCell::new(),
            keeps_to_stores: OnceCell::new(),
            errand: Rc::default(),
        }
    }

    /// Fails if the caller gives commands, but not this one. A server would refuse it too, by closing the connection that
    /// the caller's other commands share.
    pub fn check_may<C: Call>(&self) -> Result<()> {
        match self.caller() {
            Some(caller)
                if caller.role() != Role::Operator
                    && caller.role().gives_commands()
                    && !C::CALLERS.contains(&caller.role()) =>
            {
                Err(refusal!(Forbidden, "{caller} may not call {}", C::NAME))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn caller(&self) -> Option<&Identity> {
        self.host.principal().or(self.host.tls().map(|tls| tls.identity()))
    }

    pub fn host(&self) -> &Host {
        &self.host
    }

    /// Returns the gateways' NBD addresses, which only a local cluster's directory can tell.
    pub fn nbd_addresses(&self) -> Vec<String> {
        self.local.iter().flat_map(|local| &local.gateways).map(|(_, address)| address.clone()).collect()
    }

    /// Returns the NBD address of the gateway with that name, in a local cluster.
    pub(crate) fn nbd_address_of(&self, gateway: &str) -> Option<String> {
        self.local
            .as_ref()?
            .gateways
            .iter()
            .find(|(name, _)| name == gateway)
            .map(|(_, address)| address.clone())
    }

    /// Returns the URI to give QEMU, for each gateway of a local cluster.
    pub fn nbd_uris(&self, volume: &str) -> Vec<String> {
        self.nbd_addresses().iter().map(|address| self.nbd_uri(address, volume)).collect()
    }

    /// An address with a slash in it is the path of a Unix socket.
    pub fn nbd_uri(&self, address: &str, export: &str) -> String {
        let scheme = if self.host.tls().is_some() { "nbds" } else { "nbd" };
        match address.contains('/') {
            true => format!("{scheme}+unix:///{export}?socket={address}"),
            false => format!("{scheme}://{address}/{export}"),
        }
    }

    /// Waits a moment, and returns the status.
    pub async fn next_status(&self) -> Result<Status> {
        self.host.sleep(STATUS_POLL_INTERVAL).await;
        self.status().await
    }

    /// Makes a call that changes something, unless the controller refuses it.
    pub async fn order<C: Call<Reply = Outcome<T>>, T>(&self, call: &C) -> Result<T> {
        if self.controllers.len() > 1 && self.leader.get().is_none() {
            let _unless_none_answers = self.host.timeout(LEADER_FOUND_WITHIN, self.find_leader()).await;
        }
        let (outcome, was_tried_before) = self.call(call, Some(Preface::Change(None))).await?;
        outcome.map_err(|why| if was_tried_before { why.in_part() } else { why })
    }

    async fn find_leader(&self) -> Result<()> {
        match std::ptr::eq(self.cells().await?[0], self) {
            true => self.ask(&DescribeVolume { name: String::new() }).await.map(drop),
            false => self.ask(&ListCellStores { gate: Gate::ALWAYS }).await.map(drop),
        }
    }

    /// Makes a call that changes nothing.
    pub async fn ask<C: Call<Reply = Answer<T>>, T>(&self, call: &C) -> Result<T> {
        Ok(self.call(call, self.is_first_look_before_change(call).then_some(Preface::Look)).await?.0)
    }

    /// Makes a call that changes something, and has any kind of reply.
    pub(crate) async fn change<C: Call<Reply = Answer<T>>, T>(&self, call: &C) -> Result<T> {
        Ok(self.call(call, Some(Preface::Change(None))).await?.0)
    }

    /// Returns the reply, and whether another try than the one that got it may have been carried out.
    async fn call<C: Call<Reply = Answer<T>>, T>(
        &self,
        call: &C,
        preface: Option<Preface>,
    ) -> Result<(T, bool)> {
        self.check_may::<C>()?;
        let reply = ReplyTo::default();
        let was_tried_before = self.put(Question::of(call, &reply), preface).await?;
        Ok((reply.answered(), was_tried_before))
    }

    fn put<'a>(
        &'a self,
        question: Question<'a>,
        preface: Option<Preface>,
    ) -> LocalBoxFuture<'a, Result<bool>> {
        Box::pin(self.put_and_explain(question, preface))
    }

    async fn put_and_explain(&self, question: Question<'_>, preface: Option<Preface>) -> Result<bool> {
        let preface = match preface {
            Some(Preface::Change(None)) => Some(Preface::Change(self.first_stamp().await?)),
            other => other,
        };
        let tries = Tries::new(self.controllers.len(), self.leader.get());
        let outcome = self.pester(question, preface, &tries).await.map(|leader| {
            // A cell's standbys answer that call too.
            if question.call.method != ListCells::METHOD {
                self.leader.set(Some(leader));
            }
            tries.may_another_have_acted(leader)
        });
        outcome.map_err(|mut why| {
            if preface.is_some_and(Preface::is_change) && tries.may_any_have_arrived() {
                why = match why.code {
                    ErrorCode::NoController => refusal!(NoAnswer, "{why}"),
                    _ => why.in_part(),
                };
            }
            if let Peer::Cell(cell) = self.peer { why.cell(cell) } else { why }
        })
    }

    /// Asks all controllers at once, again and again, so that a frozen one costs no time. Returns who has answered.
    async fn pester(&self, question: Question<'_>, preface: Option<Preface>, tries: &Tries) -> Result<usize> {
        let call = question.call;
        let errors = RefCell::new(vec!["no answer".to_owned(); self.controllers.len()]);
        let absent = vec![Cell::new(false); self.controllers.len()];
        let refusing = vec![Cell::new(false); self.controllers.len()];
        let started = self.host.now();
        let is_change = preface.is_some_and(Preface::is_change);
        let prefaces = vec![Cell::new(preface); self.controllers.len()];
        let pester = async |index: usize| loop {
            // A server that lacks the call closes the connection, which must not fail the calls beside it.
            let own_link = call.is_recent.then(|| self.controllers[index].another());
            let link = match call.method == AskAboutTurn::METHOD {
                true => &self.links_for_turns[index],
                false => own_link.as_ref().unwrap_or(&self.controllers[index]),
            };
            let outcome = loop {
                tries.note_begun(index);
                let reply = link
                    .call_any(call, prefaces[index].get().map(Preface::payload).unwrap_or_default())
                    .await;
                let stamp = reply.as_ref().ok().and_then(|(_, payload)| Stamp::given_with(payload));
                match question.take(reply) {
                    Ok(Err(_)) if stamp.is_some() => {
                        tries.note_stamp(index);
                        if let Err(why) = self.check_is_wanted().await {
                            return Some(Err(why));
                        }
                        prefaces[index].set(Some(Preface::Change(stamp)));
                    }
                    outcome => break outcome,
                }
            };
            if let Err(why) = &outcome {
                tries.note_failure(index, why);
            }
            absent[index].set(matches!(outcome, Err(LinkError::Unreachable(_))));
            refusing[index].set(
                outcome.as_ref().is_err_and(|why| is_refusal(why) && !why.shows_lack_of_method(call.method)),
            );
            errors.borrow_mut()[index] = match outcome {
                Ok(Ok(())) => return Some(Ok(index)),
                Err(misfit @ LinkError::Misfit(_)) => return Some(Err(refusal!(Rejected, "{misfit}"))),
                Err(why) if why.shows_lack_of_method(call.method) => {
                    match is_active(&self.controllers[index]).await {
                        true => {
                            return Some(Err(AdminError::of_older_leader(self.controllers[index].address())));
                        }
                        false => STANDING_BY.into(),
                    }
                }
                Ok(Err(_)) => STANDING_BY.into(),
                Err(broken) => broken.to_string(),
            };
            if refusing.iter().all(Cell::get) {
                return None;
            }
            if absent.iter().all(Cell::get) && self.host.now() - started > TIMEOUT_IF_NONE_LISTENS {
                return None;
            }
            self.host.sleep(PAUSE).await;
        };
        let first = select_all((0..self.controllers.len()).map(|index| Box::pin(pester(index))));
        if let Ok((Some(reply), ..)) = self.host.timeout(CALL_TIMEOUT, first).await {
            return reply;
        }
        if let Some(status) = self.status_of_active_controller().await {
            let why = status.warnings.first().map_or("See `weir status`.", |warning| &warning.message);
            let doubt = if is_change { ", so a change may or may not have been made" } else { "" };
            return Err(refusal!(NoController, "the controller gave no answer in time{doubt}. {why}"));
        }
        let whom = match self.peer {
            Peer::OnlyCell | Peer::Unknown => "controller".into(),
            Peer::Cell(cell) => format!("controller of cell {cell}"),
            Peer::Directory => "directory".into(),
        };
        if self.local.is_some() && absent.iter().all(Cell::get) {
            return Err(refusal!(NoController, "no {whom} is running: start the cluster with `weir up`"));
        }
        let each = self.controllers.iter().zip(self.explained(errors.take()).await);
        let reasons: Vec<_> = each.map(|(link, why)| format!("{}: {why}", link.address())).collect();
        Err(match refusing.iter().all(Cell::get) {
            true => refusal!(Rejected, "no {whom} can be asked ({})", reasons.join("; ")),
            false => refusal!(NoController, "no {whom} is active ({})", reasons.join("; ")),
        })
    }

    /// Asks each controller that stands by why it does not lead. One of an older release cannot say.
    async fn explained(&self, errors: Vec<String>) -> Vec<String> {
        let explain = async |(link, error): (&Link, String)| {
            if error != STANDING_BY {
                return error;
            }
            match self.host.timeout(EXPLAINED_WITHIN, link.call(&GetReadiness { gate: Gate::early() })).await
            {
                Ok(Ok(Readiness { duty: Duty::Unfit(why), .. })) => why,
                Ok(Ok(Readiness { duty: Duty::StandingBy(leader), .. })) => format!("{error} for {leader}"),
                _ => error,
            }
        };
        join_all(self.controllers.iter().zip(errors).map(explain)).await
    }

    /// An active controller gives no answer to a command that it cannot confirm, but its status says why.
    async fn status_of_active_controller(&self) -> Option<Status> {
        self.check_may::<GetStatus>().ok()?;
        let ask = async |link: &Link| link.call(&GetStatus).await.ok().and_then(Answer::ok).ok_or(());
        let first = select_ok(self.controllers.iter().map(|link| Box::pin(ask(link))));
        Some(self.host.timeout(EXPLAINED_WITHIN, first).await.ok()?.ok()?.0)
    }
}

/// Asks what every role may ask of every release. The address may be a controller's or a directory's.
async fn is_active(link: &Link) -> bool {
    match link.another().call(&DescribeVolume { name: String::new() }).await {
        Err(why) if why.shows_lack_of::<DescribeVolume>() => {
            matches!(link.call(&ListCellStores { gate: Gate::ALWAYS }).await, Ok(Ok(_)))
        }
        answer => matches!(answer, Ok(Ok(_))),
    }
}

fn is_refusal(why: &LinkError) -> bool {
    matches!(why, LinkError::Rejected(_) | LinkError::Untrusted(_) | LinkError::Incompatible(_))
}
