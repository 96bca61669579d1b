//! `weir gateway` runs a gateway. When it is asked to stop, it first hands its volumes back, so that no successor has
//! to wait for its lease to run out.

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use if_addrs::IfAddr;
use ipnet::IpNet;
use weir_core::Role;
use weir_core::size::Size;
use weir_gateway::{Cluster, Config, NvmeConfig, Threads};
use weir_host::Host;
use weir_observe::Dashboard;
use weir_wire::control::Succession;
use weir_wire::types::ProcessRole;

use super::expiries::{self, WarningTarget};
use super::spares::{Cells, Watch};
use super::{CommonFlags, LabelFlags, gateway_lock};
use crate::terminal::Output;
use crate::{address, signals};

#[derive(clap::Args)]
pub struct Gateway {
    #[command(flatten)]
    common: CommonFlags,
    /// Every controller, in a cluster of one cell
    #[arg(long, required_unless_present = "directory", value_delimiter = ',', value_name = "HOST:PORT,...", value_parser = address::to_connect_to)]
    controllers: Vec<String>,
    /// Every directory process, in a cluster of several cells
    #[arg(long, conflicts_with = "controllers", value_delimiter = ',', value_name = "HOST:PORT,...", value_parser = address::to_connect_to)]
    directory: Vec<String>,
    #[command(flatten)]
    place: LabelFlags,
    /// Where to serve NBD: over TCP, or on a Unix socket if it has a slash in it. May be repeated
    #[arg(long, default_value = "127.0.0.1:10809", value_name = "HOST:PORT|PATH", value_parser = address::to_listen_on)]
    nbd: Vec<String>,
    // It lets Linux hosts attach volumes, with several paths. It is off because it opens a port that QEMU's guests do not need.
    // Turn it on for OpenStack, Proxmox or any other NVMe host. See journal/nvme.md.
    /// Where to serve attachments over NVMe/TCP [default: nowhere]
    #[arg(long, value_name = "HOST:PORT", value_parser = portal)]
    nvme: Option<String>,
    // It lets OpenStack and Proxmox connect, which send no key. It is off because the protocol then has no credentials and no
    // encryption. Turn it on where the hypervisors have a storage network that no guest reaches. See journal/nvme-tls.md.
    /// The trusted networks whose hosts may connect to --nvme without TLS, such as 10.1.0.0/16 [default: none]
    #[arg(long, requires = "nvme", value_delimiter = ',', value_name = "CIDR,...")]
    nvme_from: Vec<IpNet>,
    /// Memory for the block maps of all volumes together. Petabytes need more, for their lists of extents
    #[arg(long, default_value = "384MiB", value_name = "SIZE")]
    map_cache: Size,
    /// Memory in which each thread keeps the blocks that are read most. It grows by a 64th for each of the thread's
    /// volumes, to eight times this at most
    #[arg(long, default_value = "16MiB", env = "WEIR_READ_CACHE", value_name = "SIZE")]
    read_cache: Size,
    /// Threads that serve volumes: a number, or a range within which the load decides. `auto` is from one to half
    /// of the machine's cores, and 12 at most
    #[arg(long, default_value = "auto", env = "WEIR_GATEWAY_THREADS", value_name = "N|MIN-MAX")]
    threads: Threads,
    // With it a killed gateway's QEMU guests paused for about 1.05 s instead of 6.5 s. It is off because it needs a
    // local path that is this gateway's alone. Give it wherever a gateway is started again on the same machine. See
    // journal/gateway-restarts.md.
    /// A local file to keep locked while it runs. The next gateway that gets the lock knows that this one is dead, and
    /// takes its volumes back without waiting 6 s for its lease
    #[arg(long, env = "WEIR_GATEWAY_LOCK_FILE", value_name = "PATH")]
    lock_file: Option<PathBuf>,
}

fn portal(text: &str) -> Result<String> {
    ensure!(!text.contains('/'), "NVMe is served only over TCP: give HOST:PORT");
    crate::address::to_connect_to(text)
}

/// One setting can then serve all machines, whose names may lead to another network than the hosts'.
fn nvme_config(listen: String, networks: Vec<IpNet>) -> NvmeConfig {
    let on_all_addresses = listen.parse::<SocketAddr>().ok().filter(|at| at.ip().is_unspecified());
    let facing =
        on_all_addresses.and_then(|at| Some(SocketAddr::new(address_facing(networks.first()?)?, at.port())));
    let advertise = facing.map_or(listen.clone(), |at| at.to_string());
    let subnet = advertise.parse::<SocketAddr>().ok().and_then(|at| subnet_of(at.ip()));
    NvmeConfig { advertise, listen, networks, subnet }
}

fn subnet_of(own: IpAddr) -> Option<IpNet> {
    let interface = if_addrs::get_if_addrs().ok()?.into_iter().find(|it| it.ip() == own)?;
    let bits = match interface.addr {
        IfAddr::V4(address) => address.prefixlen,
        IfAddr::V6(address) => address.prefixlen,
    };
    IpNet::new(own, bits).ok().map(|it| it.trunc())
}

/// To connect a datagram socket only looks a route up, and sends nothing.
fn address_facing(network: &IpNet) -> Option<IpAddr> {
    let socket = UdpSocket::bind(if network.addr().is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).ok()?;
    socket.connect((network.hosts().next_back()?, 1)).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

impl Gateway {
    /// A gateway may serve its own machine's disks. An allocation that waited for their dirty pages would then wait for
    /// ever, and this tells Linux not to. Only later threads inherit it, so it must come before any is started.
    pub fn become_io_flusher() {
        // `run` reports a refusal, once there is a log.
        let _ = rustix::process::configure_io_flusher_behavior(true);
    }

    pub async fn run(mut self, host: Host, output: Output) -> Result<()> {
        self.common.check_exposure(&host, Role::Gateway, &self.nbd)?;
        super::begin("gateway", &self.common, output)?;
        weir_linux::tune_for_a_gateway();
        if self.nvme.is_some() && rustix::process::is_io_flusher() != Ok(true) {
            tracing::warn!(
                "without CAP_SYS_RESOURCE and Linux 5.6, this gateway can hang when memory is short, if its own \
                 machine writes through it"
            );
        }
        let succession = match &self.lock_file {
            Some(path) => gateway_lock::take(&host, path).await?,
            None => Succession::default(),
        };
        let monitor = self.common.observed(&host, "gateway", Dashboard::None)?;
        let audience = match self.directory.is_empty() {
            true => WarningTarget::Cell(self.controllers.clone()),
            false => WarningTarget::Directory(self.directory.clone()),
        };
        expiries::keep_reporting(&host, &self.common.name, audience);
        let (name, cells) = (self.common.name.clone(), Cells::Joined(monitor.clone()));
        Watch { role: ProcessRole::Gateway, name, cells, directory: self.directory.clone(), etcd: None }
            .start(&host);
        let config = Config {
            advertise: self.common.advertised()?,
            name: self.common.name,
            listen: self.common.listen,
            nbd: self.nbd,
            nvme: self.nvme.map(|listen| nvme_config(listen, self.nvme_from)),
            labels: self.place.labels(),
            cluster: match self.directory.is_empty() {
                true => Cluster::Controllers(self.controllers),
                false => Cluster::Directory(self.directory),
            },
            map_cache_bytes: self.map_cache.0,
            read_cache_bytes: self.read_cache.0,
            threads: self.threads,
            succession,
            distrusts_nodes: host.tls().is_some(),
        };
        weir_gateway::run_monitored(host, config, signals::stop_request()?, monitor).await?;
        tracing::info!("stopped");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_are_told_the_address_that_faces_their_network_unless_one_is_given() {
        let told = |listen: &str| nvme_config(listen.into(), vec!["127.0.0.0/8".parse().unwrap()]).advertise;
        assert_eq!(["[::]:4420", "127.0.0.9:1", "h1:2"].map(told), ["127.0.0.1:4420", "127.0.0.9:1", "h1:2"]);
    }

    #[test]
    fn a_portals_subnet_is_that_of_its_interface_whatever_networks_are_trusted() {
        let subnet = |listen: &str| nvme_config(listen.into(), vec![IpNet::default()]).subnet;
        assert_eq!(["127.0.0.1:1", "h1:2"].map(subnet), ["127.0.0.0/8".parse().ok(), None]);
    }
}
