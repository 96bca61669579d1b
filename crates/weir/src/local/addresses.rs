//! Addresses that stay free while their process is down.
//!
//! A port that was free when it was chosen may be taken later: by another cluster, or by the kernel for an
//! outgoing connection. So each cluster draws a loopback address of its own, out of sixteen million, and uses
//! ports below the ephemeral range on it.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use anyhow::{Context, Result};

/// These run from NBD's own port to the start of Linux's ephemeral range.
const NBD_PORTS: Range<u16> = 10809..20000;
const NVME_PORTS: Range<u16> = 4420..10809;
const INTERNAL_PORTS: Range<u16> = 20000..32768;

/// Picks a random loopback address. It is never the broadcast address, nor in 127.0.0.0/16, where the machine's own
/// services are.
pub fn loopback_address(random: u64) -> Ipv4Addr {
    let [a, b, c, ..] = random.to_le_bytes();
    Ipv4Addr::new(127, 1 + a % 254, b, c)
}

pub struct Allocator {
    ip: Ipv4Addr,
    taken: BTreeSet<SocketAddr>,
    nbd_ports: Range<u16>,
    internal_ports: Range<u16>,
}

impl Allocator {
    pub fn new(ip: Ipv4Addr, taken: impl IntoIterator<Item = SocketAddr>) -> Self {
        Self { ip, taken: taken.into_iter().collect(), nbd_ports: NBD_PORTS, internal_ports: INTERNAL_PORTS }
    }

    pub fn internal(&mut self) -> Result<SocketAddr> {
        let ports = self.internal_ports.by_ref().map(|port| (self.ip, port).into());
        take_first_free(&mut self.taken, ports)
    }

    pub fn nvme(&mut self) -> Result<SocketAddr> {
        take_first_free(&mut self.taken, NVME_PORTS.map(|port| (self.ip, port).into()))
    }

    pub fn nbd(&mut self, preferred: Option<SocketAddr>) -> Result<SocketAddr> {
        let ports = self.nbd_ports.by_ref().map(|port| (self.ip, port).into());
        take_first_free(&mut self.taken, preferred.into_iter().chain(ports))
    }
}

/// A trial bind finds the ports that some service holds on every address.
fn take_first_free(
    taken: &mut BTreeSet<SocketAddr>,
    mut candidates: impl Iterator<Item = SocketAddr>,
) -> Result<SocketAddr> {
    candidates
        .find(|&address| taken.insert(address) && TcpListener::bind(address).is_ok())
        .context("cannot find a free port on loopback")
}
