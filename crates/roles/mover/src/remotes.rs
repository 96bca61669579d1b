//! Reaches other clusters, with the credentials that those have issued.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use weir_admin::{Client, Result};
use weir_commands::copies::{Remote, RemoteCredentials};
use weir_commands::mirrors::{DescribeForMirror, Description, Letter, Reply};
use weir_core::{CellId, Role};
use weir_host::Host;
use weir_host::tls::Credentials;
use weir_wire::{AdminError, ErrorCode, refusal};

/// The client of each remote, by its name.
#[derive(Default)]
pub struct Remotes(RefCell<BTreeMap<String, (Remote, Rc<Client>)>>);

impl Remotes {
    pub fn client(&self, host: &Host, remote: &Remote) -> Result<Rc<Client>> {
        if let Some((_, client)) = self.0.borrow().get(&remote.name).filter(|(known, _)| known == remote) {
            return Ok(client.clone());
        }
        remote.check()?;
        let host = match remote.credentials.clone() {
            Some(credentials) => secured(host, credentials)?,
            None if host.tls().is_none() => host.clone(),
            None => {
                return Err(refusal!(
                    Rejected,
                    "this cluster has credentials, so it talks to no site without them"
                ));
            }
        };
        let client = Rc::new(Client::at(&host.in_cluster(remote.cluster_name.clone()), &remote.addresses));
        self.0.borrow_mut().insert(remote.name.clone(), (remote.clone(), client.clone()));
        Ok(client)
    }

    /// A client keeps to the cells that it has first seen, so after a failure they are looked up again.
    async fn call<T>(
        &self,
        host: &Host,
        remote: &Remote,
        call: impl AsyncFnOnce(&Client) -> Result<T>,
    ) -> Result<T> {
        let outcome = async { call(&*self.client(host, remote)?).await }.await;
        outcome.map_err(|why| match why.code {
            ErrorCode::NoController | ErrorCode::NoSuchCell | ErrorCode::Rejected => {
                self.0.borrow_mut().remove(&remote.name);
                refusal!(RemoteUnavailable, "remote '{}' cannot be asked: {why}", remote.name)
            }
            _ => why.context(format!("remote '{}'", remote.name)),
        })
    }
}

fn secured(
    host: &Host,
    RemoteCredentials { authorities, revocations, certificate, key }: RemoteCredentials,
) -> Result<Host> {
    let credentials =
        Credentials { authorities, revocations, certificate, key: String::from_utf8_lossy(&key).into() };
    let host = weir_tls::secure(host, credentials)
        .map_err(|why| refusal!(Rejected, "its credentials are unusable: {why}"))?;
    match host.tls().map(|tls| tls.identity()).filter(|it| it.role() != Role::Mirror) {
        Some(other) => {
            Err(refusal!(Rejected, "its credentials are those of {other}, and not of the role mirror"))
        }
        None => Ok(host),
    }
}

pub async fn describe(
    host: &Host,
    remotes: &Remotes,
    remote: &Remote,
    call: &DescribeForMirror,
) -> Result<Description> {
    let describe = async |client: &Client| {
        let mut cells = Vec::new();
        for name in &call.names {
            cells.push(client.cell_of_volume(name).await?);
        }
        if cells.iter().any(|&it| !std::ptr::eq(it, cells[0])) {
            return Err(refusal!(
                InvalidRequest,
                "the volumes are in several cells, so they cannot be taken together"
            ));
        }
        cells.first().copied().unwrap_or(client.cells().await?[0]).ask(call).await?
    };
    remotes.call(host, remote, describe).await
}

/// Returns the first reply, with the name of its remote. That none knows the mirror is said only if all have answered.
pub async fn deliver(
    host: &Host,
    remotes: &Remotes,
    to: &[Remote],
    cell: CellId,
    letter: &Letter,
) -> Result<(String, Reply)> {
    let send = async |remote: &Remote| {
        let send = async |client: &Client| client.cell_numbered(cell).await?.ask(letter).await?;
        Ok((remote.name.clone(), remotes.call(host, remote, send).await?))
    };
    let (mut tries, mut failure) = (FuturesUnordered::from_iter(to.iter().map(&send)), None::<AdminError>);
    while let Some(outcome) = tries.next().await {
        match outcome {
            Ok(reply) => return Ok(reply),
            Err(why) => failure = failure.filter(|it| it.code != ErrorCode::NoSuchMirror).or(Some(why)),
        }
    }
    Err(failure.unwrap_or_else(|| refusal!(NoSuchRemote, "there is no remote")))
}
