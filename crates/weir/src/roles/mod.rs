//! The roles, each from its flags. A role runs until it is stopped, and logs to standard error.

mod api;
mod controller;
mod csi;
mod directory;
mod etcd;
mod expiries;
mod exposure;
mod gateway;
mod gateway_lock;
mod kept_secrets;
mod mover;
mod node;
mod open_files;
mod root_keys;
mod spares;
mod state_directory;
mod watchdog;

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
pub use api::Api;
pub use controller::Controller;
pub use csi::Csi;
pub use directory::Directory;
pub use etcd::Etcd;
pub use gateway::Gateway;
pub use mover::Mover;
pub use node::Node;
use weir_commands::health_report::Monitor;
use weir_core::Labels;
use weir_host::Host;
use weir_observe::{Dashboard, Subject};

use crate::address;
use crate::terminal::Output;

/// Where a role's credentials are, and where it keeps what must outlast a change of them.
pub struct CredentialPaths {
    pub directory: PathBuf,
    pub kept_in: PathBuf,
}

/// The flags of every role.
#[derive(clap::Args)]
struct CommonFlags {
    /// Unique in the cluster, and the same after a restart
    #[arg(long)]
    name: String,
    /// Where to listen for the rest of the cluster. [::] is every address, of IPv4 too
    #[arg(long, value_name = "HOST:PORT", value_parser = address::to_listen_on)]
    listen: String,
    /// Takes the place of the host in --listen, which the package's units fix
    #[arg(long, env = "WEIR_LISTEN_HOST", hide_short_help = true, value_name = "HOST", value_parser = address::host)]
    listen_host: Option<String>,
    /// Where the rest of the cluster reaches this process [default: --listen]
    #[arg(long, value_name = "HOST:PORT", value_parser = address::to_connect_to)]
    advertise: Option<String>,
    #[command(flatten)]
    http: HttpFlags,
    // It saves making an authority, and the 7 to 12% of the op/s that TLS cost at 4 KiB. It is off because anybody on
    // the network can then read or destroy every volume. Turn it on only where all of them are trusted. See
    // journal/security.md.
    /// Listen beyond loopback without TLS, trusting everybody on the network
    #[arg(long)]
    insecure: bool,
}

#[derive(clap::Args)]
struct HttpFlags {
    // It gains probes, metrics and the dashboard, for under 1 MiB on an idle node. The gain has not been measured. It
    // is off because it opens a port that asks nobody who they are. Give it wherever the process is monitored. See
    // journal/monitoring.md.
    /// Where to serve /alive, /ready and /metrics, and on a controller or directory the dashboard
    #[arg(long, value_name = "HOST:PORT", value_parser = address::to_listen_on)]
    http: Option<String>,
    /// Takes the place of the host in --http, which the package's units fix
    #[arg(long, env = "WEIR_HTTP_HOST", hide_short_help = true, value_name = "HOST", value_parser = address::host)]
    http_host: Option<String>,
    // It lets another machine collect the metrics, a gain that has not been measured. It is off because anybody on
    // the network can then read them too. Turn it on where that network may know the cluster's state. See
    // journal/security.md.
    /// Serve --http beyond loopback. It is read-only, but has no TLS and asks nobody who they are
    #[arg(long, env = "WEIR_INSECURE_HTTP")]
    insecure_http: bool,
}

impl CommonFlags {
    fn advertised(&self) -> Result<String> {
        let address = self.advertise.as_ref().unwrap_or(&self.listen);
        let vague = address.parse().is_ok_and(|at: SocketAddr| at.ip().is_unspecified() || at.port() == 0);
        ensure!(!vague, "others cannot connect to {address}: give --advertise");
        Ok(address.clone())
    }

    fn observed(&self, host: &Host, role: &'static str, dashboard: Dashboard) -> Result<Monitor> {
        self.http.observed(host, role, &self.name, dashboard)
    }
}

impl HttpFlags {
    /// Starts the watchdog and HTTP, if they were asked for. They go by what the role attaches to the monitor.
    fn observed(&self, host: &Host, role: &'static str, name: &str, dashboard: Dashboard) -> Result<Monitor> {
        let monitor = Monitor::default();
        watchdog::keep_feeding(host, &monitor);
        if let Some(address) = &self.http {
            let subject = Subject { role, name: name.into(), dashboard };
            let address = weir_observe::start(host, address, subject, &monitor)
                .with_context(|| format!("cannot listen on {address}"))?;
            tracing::info!(%address, "serving HTTP");
        }
        Ok(monitor)
    }
}

fn replace_host(address: &mut String, host: Option<&str>) {
    if let Some((host, colon)) = host.zip(address.rfind(':')) {
        address.replace_range(..colon, host);
    }
}

/// The flags of nodes and gateways.
#[derive(clap::Args)]
struct LabelFlags {
    /// The machine that this runs on, for failure domains and for reading from the nearest copy
    #[arg(long)]
    machine: Option<String>,
    /// The rack that the machine is in. An empty one is none
    #[arg(long)]
    rack: Option<String>,
}

impl LabelFlags {
    fn labels(&self) -> Labels {
        Labels { machine: self.machine.clone(), rack: self.rack.clone().filter(|rack| !rack.is_empty()) }
    }
}

fn begin(role: &str, common: &CommonFlags, output: Output) -> Result<()> {
    begin_as(role, &common.name, &common.listen, output)
}

fn begin_as(role: &str, name: &str, listen: &str, output: Output) -> Result<()> {
    crate::log::start(output)?;
    open_files::make_room().context("cannot raise the limit on open files")?;
    let version = env!("CARGO_PKG_VERSION");
    tracing::info!(role, name, listen, version, pid = std::process::id(), "starting");
    Ok(())
}
