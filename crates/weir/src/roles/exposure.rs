//! What a role checks before it listens: that it is who it says, and that it is not open to all by accident.

use std::net::ToSocketAddrs;

use anyhow::{Result, ensure};
use weir_core::Role;
use weir_host::Host;

use super::{CommonFlags, HttpFlags, replace_host};

impl CommonFlags {
    /// Settles where the role listens, and checks that. `others` are its addresses besides `--listen` and `--http`.
    pub(super) fn check_exposure(&mut self, host: &Host, role: Role, others: &[String]) -> Result<()> {
        replace_host(&mut self.listen, self.listen_host.as_deref());
        self.http.check_exposure()?;
        if host.tls().is_some() {
            return check_credentials(host, role, &self.name);
        }
        if let Some(address) = others.iter().chain([&self.listen]).find(|it| reaches_beyond_loopback(it)) {
            ensure!(
                self.insecure,
                "anybody who can reach {address} could read and destroy every volume: give --credentials, or \
                 --insecure and --cluster-name"
            );
            ensure!(
                host.cluster_name().is_some(),
                "without credentials, only a name tells this cluster from another at {address}: give --cluster-name"
            );
        }
        Ok(())
    }
}

impl HttpFlags {
    pub(super) fn check_exposure(&mut self) -> Result<()> {
        self.http.iter_mut().for_each(|http| replace_host(http, self.http_host.as_deref()));
        // HTTP has a flag of its own, so that allowing insecure metrics cannot open the volumes when credentials are
        // forgotten.
        if let Some(address) = self.http.as_deref().filter(|&address| reaches_beyond_loopback(address)) {
            ensure!(
                self.insecure_http,
                "anybody who can reach {address} could see its figures: give --insecure-http"
            );
        }
        Ok(())
    }
}

pub(super) fn check_credentials(host: &Host, role: Role, name: &str) -> Result<()> {
    if let Some(holder) = host.tls().map(|tls| tls.identity()) {
        let are_ours = holder.role() == role && holder.name() == name;
        ensure!(are_ours, "the credentials are those of {holder}, not of {role} '{name}'");
    }
    Ok(())
}

/// An address that does not resolve fails with a better message when it is listened on.
fn reaches_beyond_loopback(address: &str) -> bool {
    !address.contains('/') && address.to_socket_addrs().into_iter().flatten().any(|at| !at.ip().is_loopback())
}
