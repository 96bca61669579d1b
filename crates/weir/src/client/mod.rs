//! How an operator's command reaches the active controller.

mod cells;
mod sighting;
mod software;

use std::cell::{Cell, RefCell};
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Error, Result, bail};
use futures::future::{select_all, select_ok};
use tokio::sync::OnceCell;
use weir_core::CellId;
use weir_host::Host;
use weir_wire::admin::{GetStatus, Outcome};
use weir_wire::control::Answer;
use weir_wire::rpc::{Call, Link, LinkError};
use weir_wire::status::Status;

pub use self::sighting::Sighting;
pub use self::software::Unanswered;
use crate::local::Manifest;

/// This outlasts a failover, even one that needs an election in etcd first.
const CALL_TIMEOUT: Duration = Duration::from_secs(15);
/// If no controller even listens, there is no failover to wait for, so a command gives up sooner.
const TIMEOUT_IF_NONE_LISTENS: Duration = Duration::from_secs(3);
const EXPLAINED_WITHIN: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(50);
/// How often a command that waits for a long job looks at status.
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// What `--cluster` names.
pub enum Target {
    Directory(PathBuf),
    Controllers(Vec<String>),
}

impl Target {
    pub fn parse(text: Option<&str>) -> Result<Self> {
        let text = text
            .filter(|text| !text.is_empty())
            .context("which cluster? Give --cluster, or set WEIR_CLUSTER")?;
        if text.contains(':') && !text.contains('/') {
            Ok(Self::Controllers(text.split(',').map(|address| address.trim().into()).collect()))
        } else {
            Ok(Self::Directory(std::path::absolute(text)?))
        }
    }

    pub fn directory(self) -> Result<PathBuf> {
        match self {
            Self::Directory(directory) => Ok(directory),
            Self::Controllers(_) => bail!("this command is for a local cluster: give its directory"),
        }
    }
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
    local: Option<Rc<Manifest>>,
    /// This is empty unless the peer is a directory.
    cells: OnceCell<Vec<Client>>,
    /// This is set once those keep to the stores that the directory knows for them.
    keeps_to_stores: OnceCell<()>,
}

impl Client {
    pub fn reaching(host: &Host, target: Target) -> Result<Self> {
        let manifest = match target {
            Target::Controllers(addresses) => return Ok(Self::new(host, &addresses, Peer::Unknown, None)),
            Target::Directory(directory) => Manifest::load(&directory)?,
        };
        let (addresses, peer) = match manifest.directory_addresses() {
            Some(addresses) => (addresses, Peer::Directory),
            None => (manifest.controller_addresses(CellId(0)), Peer::OnlyCell),
        };
        let host = manifest.as_operator(host)?.in_cluster(manifest.name()?);
        Ok(Self::new(&host, &addresses, peer, Some(Rc::new(manifest))))
    }

    fn new(host: &Host, addresses: &[String], peer: Peer, local: Option<Rc<Manifest>>) -> Self {
        let controllers = addresses.iter().map(|address| Link::new(host, address)).collect();
        Self {
            host: host.clone(),
            peer,
            controllers,
            local,
            cells: OnceCell::new(),
            keeps_to_stores: OnceCell::new(),
        }
    }

    pub fn host(&self) -> &Host {
        &self.host
    }

    /// Returns the gateways' NBD addresses, which only a local cluster's directory can tell.
    pub fn nbd_addresses(&self) -> Vec<String> {
        self.local.as_deref().map(Manifest::nbd_addresses).unwrap_or_default()
    }

    /// Returns the NBD address of the gateway with that name, in a local cluster.
    pub fn nbd_address_of(&self, gateway: &str) -> Option<String> {
        self.local.as_deref()?.nbd_address_of(gateway)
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

    /// Makes a call that the controller may refuse, with a reason.
    pub async fn order<C: Call<Reply = Outcome<T>>, T>(&self, call: &C) -> Result<T> {
        self.ask(call).await?.map_err(Error::new)
    }

    /// Asks all controllers at once, again and again, so that a frozen one costs no time.
    pub async fn ask<C: Call<Reply = Answer<T>>, T>(&self, call: &C) -> Result<T> {
        let errors = RefCell::new(vec!["no answer".to_owned(); self.controllers.len()]);
        let absent = vec![Cell::new(false); self.controllers.len()];
        let refusing = vec![Cell::new(false); self.controllers.len()];
        let started = self.host.now();
        let pester = async |index: usize| loop {
            let outcome = self.controllers[index].call(call).await;
            absent[index].set(matches!(outcome, Err(LinkError::Unreachable(_))));
            refusing[index].set(matches!(
                outcome,
                Err(LinkError::Rejected(_) | LinkError::Untrusted(_) | LinkError::Incompatible(_))
            ));
            errors.borrow_mut()[index] = match outcome {
                Ok(Ok(reply)) => return Some(Ok(reply)),
                Err(misfit @ LinkError::Misfit(_)) => return Some(Err(misfit)),
                Ok(Err(_)) => "standing by".into(),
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
            return reply.map_err(|misfit| Error::msg(misfit.to_string()));
        }
        if let Some(status) = self.status_of_active_controller().await {
            let why = status.warnings.first().map_or("See `weir status`.", |warning| &warning.message);
            bail!("the controller gave no answer in time, so a change may or may not have been made. {why}");
        }
        let whom = match self.peer {
            Peer::OnlyCell | Peer::Unknown => "controller".into(),
            Peer::Cell(cell) => format!("controller of cell {cell}"),
            Peer::Directory => "directory".into(),
        };
        if self.local.is_some() && absent.iter().all(Cell::get) {
            bail!("no {whom} is running: start the cluster with `weir up`");
        }
        let each = self.controllers.iter().zip(errors.take());
        let reasons: Vec<_> = each.map(|(link, why)| format!("{}: {why}", link.address())).collect();
        let trouble = if refusing.iter().all(Cell::get) { "can be asked" } else { "is active" };
        bail!("no {whom} {trouble} ({})", reasons.join("; "))
    }

    /// An active controller gives no answer to a command that it cannot confirm, but its status says why.
    async fn status_of_active_controller(&self) -> Option<Status> {
        let ask = async |link: &Link| link.call(&GetStatus).await.ok().and_then(Result::ok).ok_or(());
        let first = select_ok(self.controllers.iter().map(|link| Box::pin(ask(link))));
        Some(self.host.timeout(EXPLAINED_WITHIN, first).await.ok()?.ok()?.0)
    }
}
