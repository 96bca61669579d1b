//! The credentials of a local cluster with `tls = true`. Its authority is in `tls/ca`, for issuing to tenants.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use weir_core::{Identity, Role};
use weir_host::Host;

use super::manifest::Manifest;
use super::member::{self, Member};
use crate::authority::AuthorityDirectory;
use crate::credentials;

const LIFETIME: Duration = Duration::from_secs(20 * 365 * 24 * 3600);
const MIRROR: &str = "mirror";
const OPERATOR: &str = "operator";

impl Manifest {
    fn credentials_of(&self, name: &str) -> Option<PathBuf> {
        self.spec.tls.then(|| self.root().join("tls").join(name))
    }

    pub(super) fn credentials(&self, member: Member) -> Option<PathBuf> {
        self.credentials_of(&member.to_string())
    }

    /// Returns the host as this cluster's operator, unless it has been given credentials already.
    pub fn as_operator(&self, host: &Host) -> Result<Host> {
        match self.credentials_of(OPERATOR).filter(|_| host.tls().is_none()) {
            Some(directory) => credentials::secure(host, &directory, None),
            None => Ok(host.clone()),
        }
    }

    /// Returns the credentials with which other local clusters mirror this one's volumes. They are issued when first wanted.
    pub fn credentials_for_mirrors(&self) -> Result<Option<PathBuf>> {
        let Some(directory) = self.credentials_of(MIRROR) else { return Ok(None) };
        if !credentials::are_in(&directory) {
            let authority = AuthorityDirectory::open(&directory.with_file_name("ca"))?;
            authority.issue(&Identity::new(Role::Mirror, MIRROR)?, &[], LIFETIME, &directory)?;
        }
        Ok(Some(directory))
    }

    /// Issues whichever credentials are missing.
    pub(super) fn issue_credentials(&self) -> Result<()> {
        let Some(home) = self.credentials_of("ca") else { return Ok(()) };
        if !AuthorityDirectory::is_at(&home) {
            AuthorityDirectory::create(&home, LIFETIME)?;
        }
        let authority = AuthorityDirectory::open(&home)?;
        let issue = |role, name: &str, hosts: &[String]| {
            let directory = home.with_file_name(name);
            if credentials::are_in(&directory) {
                return Ok(());
            }
            authority.issue(&Identity::new(role, name)?, hosts, LIFETIME, &directory)
        };
        for member in self.spec.members() {
            let addresses = self.addresses(member);
            let ips = [Some(addresses.listen), addresses.second].into_iter().flatten().map(|at| at.ip());
            // etcd checks the address that a peer connects from, and on loopback that is always this one.
            let hosts: Vec<_> = ips.chain([Ipv4Addr::LOCALHOST.into()]).map(|ip| ip.to_string()).collect();
            let is_server = member.role != member::Role::Mover;
            issue(certified_role(member), &member.to_string(), if is_server { &hosts } else { &[] })?;
        }
        issue(Role::Operator, OPERATOR, &[])
    }
}

fn certified_role(member: Member) -> Role {
    match member.role {
        member::Role::Etcd => Role::Etcd,
        member::Role::Controller | member::Role::Directory => Role::Controller,
        member::Role::Node => Role::Node,
        member::Role::Gateway => Role::Gateway,
        member::Role::Api => Role::Api,
        member::Role::Mover => Role::Mover,
    }
}
