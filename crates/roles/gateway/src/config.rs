//! The settings that a gateway is started with.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::str::FromStr;

use ipnet::IpNet;
use weir_core::Labels;
use weir_wire::control::Succession;
use weir_wire::types::Portal;

#[derive(Clone, Debug)]
pub struct Config {
    pub name: String,
    /// The TCP addresses and Unix socket paths for clients.
    pub nbd: Vec<String>,
    pub nvme: Option<NvmeConfig>,
    /// The address on which to listen for other gateways.
    pub listen: String,
    pub advertise: String,
    pub cluster: Cluster,
    pub labels: Labels,
    /// The memory for the pages of all block maps together.
    pub map_cache_bytes: u64,
    /// The memory in which each thread keeps the blocks that are read most. It grows with the thread's volumes.
    pub read_cache_bytes: u64,
    pub threads: Threads,
    pub succession: Succession,
    /// Whether a node may lie. Without credentials that is not worth guarding against, since anybody can write any volume.
    pub distrusts_nodes: bool,
}

/// Without TLS, NVMe/TCP has no credentials. So only the hosts of `networks` may do without that.
#[derive(Clone, Debug)]
pub struct NvmeConfig {
    pub listen: String,
    /// Where hosts are told to connect.
    pub advertise: String,
    pub networks: Vec<IpNet>,
    /// The network of the interface that has the advertised address.
    pub subnet: Option<IpNet>,
}

impl Config {
    /// Returns the address that the URIs of attachments name: the first for TCP, or else a Unix socket.
    pub(crate) fn client_address(&self) -> String {
        let tcp = self.nbd.iter().find(|address| !address.contains('/'));
        self.as_reached(tcp.or(self.nbd.first()).cloned().unwrap_or_default())
    }

    pub(crate) fn portal(&self) -> Portal {
        self.nvme.as_ref().map_or(Portal::Off, |nvme| Portal::At {
            address: self.as_reached(nvme.advertise.clone()),
            needs_tls: nvme.networks.is_empty(),
        })
    }

    /// A gateway that listens on all interfaces is reached under the name that it advertises.
    fn as_reached(&self, address: String) -> String {
        match (address.parse::<SocketAddr>(), self.advertise.rsplit_once(':')) {
            (Ok(any), Some((host, _))) if any.ip().is_unspecified() => format!("{host}:{}", any.port()),
            _ => address,
        }
    }
}

/// The addresses through which a gateway finds everything else.
#[derive(Clone, Debug)]
pub enum Cluster {
    /// The controllers of a cluster that has only one cell.
    Controllers(Vec<String>),
    /// The directory of a cluster that has several cells.
    Directory(Vec<String>),
}

/// How many threads serve volumes. Within its range, the number follows the load.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Threads(Option<RangeInclusive<usize>>);

#[derive(Debug, thiserror::Error)]
#[error("give `auto`, a number of threads from 1 to {}, or a range such as 2-8", Threads::MAX)]
pub struct BadThreads;

impl Threads {
    /// Each thread has three connections to each node, and a node allows 96 for each caller.
    const MAX: usize = 24;
    /// This leaves more than half of those connections for relaying around dead links.
    const MAX_BY_DEFAULT: usize = 12;

    pub fn between(least: usize, most: usize) -> Result<Self, BadThreads> {
        (1 <= least && least <= most && most <= Self::MAX)
            .then_some(Self(Some(least..=most)))
            .ok_or(BadThreads)
    }

    /// By default, half of the machine is left to its guests.
    pub(crate) fn range(&self, cores: usize) -> RangeInclusive<usize> {
        self.0.clone().unwrap_or(1..=(cores / 2).clamp(1, Self::MAX_BY_DEFAULT))
    }
}

impl FromStr for Threads {
    type Err = BadThreads;

    fn from_str(text: &str) -> Result<Self, BadThreads> {
        if text == "auto" {
            return Ok(Self::default());
        }
        let (least, most) = text.split_once('-').unwrap_or((text, text));
        Self::between(least.parse().map_err(|_| BadThreads)?, most.parse().map_err(|_| BadThreads)?)
    }
}
