//! `weir csi` runs a plugin of the CSI driver. Each call can be repeated, so any signal may simply end it.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use ipnet::IpNet;
use weir_core::Role;
use weir_csi::NodeId;
use weir_host::Host;

use crate::address;
use crate::terminal::Output;

#[derive(clap::Subcommand)]
pub enum Csi {
    /// Run the controller plugin, which makes and attaches volumes through the HTTP API. It needs a platform's credentials
    Controller {
        /// The Unix socket at which Kubernetes calls it
        #[arg(long, value_name = "PATH")]
        socket: PathBuf,
        /// The servers of the HTTP API
        #[arg(long, env = "WEIR_CSI_API", value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = address::to_connect_to, required = true)]
        api: Vec<String>,
        /// The gateways that nodes may be given [default: all]
        #[arg(long, env = "WEIR_CSI_GATEWAYS", value_name = "NAME,...", value_delimiter = ',')]
        gateways: Vec<String>,
    },
    /// Run the node plugin, which connects and mounts volumes on this machine. It needs root, and no credentials
    Node {
        /// The Unix socket at which Kubernetes calls it
        #[arg(long, value_name = "PATH")]
        socket: PathBuf,
        /// This machine's name in Kubernetes
        #[arg(long)]
        name: String,
        /// Where it remembers its volumes, also across a restart of the machine
        #[arg(long, value_name = "DIR")]
        state: PathBuf,
        /// The networks in which this machine reaches gateways. Give them if it does so from several addresses
        #[arg(long, env = "WEIR_CSI_NETWORKS", value_name = "NETWORK,...", value_delimiter = ',')]
        networks: Vec<IpNet>,
    },
}

impl Csi {
    pub async fn run(self, host: Host, output: Output) -> Result<()> {
        let (Self::Controller { socket, .. } | Self::Node { socket, .. }) = &self;
        let at = socket.display().to_string();
        let begin = |role: &str, name: &str| {
            super::begin_as(role, name, &at, output)?;
            crate::signals::exit_on_stop_request()
        };
        let served = match self {
            Self::Controller { socket, api, gateways } => {
                let holder = host
                    .tls()
                    .context("the API knows its callers by their certificates: give --credentials")?
                    .identity();
                ensure!(
                    holder.role() == Role::Platform,
                    "the credentials are those of {holder}, not of a platform"
                );
                begin("csi-controller", holder.name())?;
                weir_csi::serve_controller(&host, &socket, api, gateways).await
            }
            Self::Node { socket, name, state, networks } => {
                let mut addresses = Vec::from_iter(if_addrs::get_if_addrs()?.iter().map(|it| it.ip()));
                addresses.retain(|address| networks.iter().any(|it| it.contains(address)));
                addresses.sort();
                addresses.dedup();
                ensure!(
                    networks.is_empty() || !addresses.is_empty(),
                    "this machine has no address in those networks"
                );
                let node = NodeId::new(&name, addresses).map_err(|why| anyhow!(why))?;
                begin("csi-node", &name)?;
                weir_csi::serve_node(&socket, node, &state).await
            }
        };
        served.with_context(|| format!("cannot serve at {at}"))
    }
}
