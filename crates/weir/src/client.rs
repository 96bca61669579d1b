//! How an operator's command reaches the active controller.

use std::cell::{Cell, RefCell};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Error, Result, bail};
use futures::future::select_all;
use weir_host::Host;
use weir_wire::admin::{GetStatus, Outcome};
use weir_wire::control::Answer;
use weir_wire::rpc::{Call, Link, LinkError};
use weir_wire::status::Status;

use crate::local::Manifest;

/// Outlasts a failover, even one that needs an election in etcd first.
const PATIENCE: Duration = Duration::from_secs(15);
/// If nothing even listens, there is no failover to wait for.
const PATIENCE_WITH_NOBODY: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(50);
/// How often a command that waits for a long job looks at status.
const GLANCE: Duration = Duration::from_millis(200);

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

pub struct Client {
    host: Host,
    controllers: Vec<Link>,
    local: Option<Manifest>,
}

impl Client {
    pub fn reaching(host: &Host, target: Target) -> Result<Self> {
        let (addresses, local) = match target {
            Target::Controllers(addresses) => (addresses, None),
            Target::Directory(directory) => {
                let manifest = Manifest::load(&directory)?;
                (manifest.controller_addresses(), Some(manifest))
            }
        };
        let controllers = addresses.iter().map(|address| Link::new(host, address)).collect();
        Ok(Self { host: host.clone(), controllers, local })
    }

    pub fn host(&self) -> &Host {
        &self.host
    }

    /// The gateways' NBD addresses, which only a local cluster's directory can tell.
    pub fn nbd_addresses(&self) -> Vec<String> {
        self.local.as_ref().map(Manifest::nbd_addresses).unwrap_or_default()
    }

    pub async fn status(&self) -> Result<Status> {
        self.ask(&GetStatus).await
    }

    /// The status a moment from now.
    pub async fn next_status(&self) -> Result<Status> {
        self.host.sleep(GLANCE).await;
        self.status().await
    }

    /// A call that the controller may refuse, with a reason.
    pub async fn order<C: Call<Reply = Outcome<T>>, T>(&self, call: &C) -> Result<T> {
        self.ask(call).await?.map_err(Error::msg)
    }

    /// Asks all controllers at once, again and again, so that a frozen one costs no time.
    pub async fn ask<C: Call<Reply = Answer<T>>, T>(&self, call: &C) -> Result<T> {
        let complaints = RefCell::new(vec!["no answer".to_owned(); self.controllers.len()]);
        let absent = vec![Cell::new(false); self.controllers.len()];
        let started = self.host.now();
        let pester = async |index: usize| loop {
            let outcome = self.controllers[index].call(call).await;
            absent[index].set(matches!(outcome, Err(LinkError::Unreachable(_))));
            complaints.borrow_mut()[index] = match outcome {
                Ok(Ok(reply)) => return Some(reply),
                Ok(Err(_)) => "standing by".into(),
                Err(broken) => broken.to_string(),
            };
            if absent.iter().all(Cell::get) && self.host.now() - started > PATIENCE_WITH_NOBODY {
                return None;
            }
            self.host.sleep(PAUSE).await;
        };
        let first = select_all((0..self.controllers.len()).map(|index| Box::pin(pester(index))));
        if let Ok((Some(reply), ..)) = self.host.timeout(PATIENCE, first).await {
            return Ok(reply);
        }
        if self.local.is_some() && absent.iter().all(Cell::get) {
            bail!("no controller is running: start the cluster with `weir up`");
        }
        let each = self.controllers.iter().zip(complaints.take());
        let reasons: Vec<_> = each.map(|(link, why)| format!("{}: {why}", link.address())).collect();
        bail!("no controller is active ({})", reasons.join("; "))
    }
}
