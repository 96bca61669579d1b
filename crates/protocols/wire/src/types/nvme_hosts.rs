//! The one NVMe host that an attachment belongs to.
//!
//! What the attachment's maker has not said of it is taken from the first Connect, and nothing that is known is ever replaced.
//! So no silence, however long, passes a disk to another host. Only a new attachment does. `weir_model::nvme_hosts` checks this.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{AdminError, refusal};

const NAME_PREFIX: &str = "the NVMe host ";
const BEFORE_ID: &str = " with the id ";

/// All that is known of an attachment's host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NvmeHost {
    pub nqn: Option<String>,
    /// Its host identifier, as a UUID with hyphens and in lower case.
    pub id: Option<String>,
    pub addresses: Vec<IpAddr>,
    /// Whether the attachment's maker has listed the addresses, so that no other is added.
    pub has_listed_addresses: bool,
    /// The gateways at which it has connected.
    pub seen_at: Vec<String>,
}

/// What one connection has shown of its host. A gateway of 0.3.0 reports only the address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    pub nqn: Option<String>,
    pub id: Option<String>,
    pub address: IpAddr,
    pub gateway: String,
    /// The length of the prefix of the smallest known network that has both this address and the gateway's portal. It is given only
    /// for a connection from before `weir upgrade finish`, when no host could have declared its addresses.
    pub network_bits: Option<u8>,
}

/// How a connection shows that it is another host's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum OtherHost {
    #[error("the attachment belongs to a host with another NQN")]
    Nqn,
    #[error("the attachment belongs to a host with another identifier")]
    Id,
    #[error(
        "the attachment belongs to a host with another address, and further ones must be declared with --host-address"
    )]
    Address,
}

impl NvmeHost {
    /// Every lookup carries them.
    pub const MAX_ADDRESSES: usize = 8;
    /// The specification allows no longer one.
    const MAX_NQN_BYTES: usize = 223;

    /// Returns the host that the maker of an attachment describes.
    pub fn named(nqn: Option<String>, id: Option<&str>, addresses: &[IpAddr]) -> Result<Self, AdminError> {
        let id = id.map(|id| Uuid::parse_str(id).map_or_else(|_| id.into(), |uuid| uuid.to_string()));
        let addresses = Vec::from_iter(addresses.iter().map(IpAddr::to_canonical));
        let host =
            Self { nqn, id, has_listed_addresses: !addresses.is_empty(), addresses, seen_at: Vec::new() };
        host.check().map(|()| host)
    }

    /// Checks what the maker of an attachment has said.
    pub fn check(&self) -> Result<(), AdminError> {
        let is_nqn = |nqn: &String| {
            nqn.starts_with("nqn.") && nqn.len() <= Self::MAX_NQN_BYTES && !nqn.contains(char::is_control)
        };
        let is_id = |id: &String| Uuid::parse_str(id).is_ok_and(|uuid| uuid.to_string() == *id);
        let why = match () {
            _ if !self.nqn.iter().all(is_nqn) => {
                format!(
                    "a host's NQN begins with 'nqn.', and is one line of at most {} bytes",
                    Self::MAX_NQN_BYTES
                )
            }
            _ if !self.id.iter().all(is_id) => "a host's identifier is a UUID".into(),
            _ if self.addresses.len() > Self::MAX_ADDRESSES => {
                format!("a host has at most {} addresses", Self::MAX_ADDRESSES)
            }
            _ if self.addresses.iter().any(IpAddr::is_unspecified) => {
                "no host connects from 0.0.0.0 or ::".into()
            }
            _ if !self.seen_at.is_empty() => "no host has connected to a new attachment".into(),
            _ => return Ok(()),
        };
        Err(refusal!(InvalidRequest, "{why}"))
    }

    /// Returns what is known once this connection has been let in.
    ///
    /// A host has the addresses that were listed, or else its first. Only a host that connected before the upgrade was finished keeps
    /// a further one, at a gateway that is new to it, and from a network of that gateway's in which it has none yet.
    pub fn admitting(&self, seen: &Sighting) -> Result<Self, OtherHost> {
        let mut after = self.clone();
        after.nqn = agreed(&self.nqn, &seen.nqn).ok_or(OtherHost::Nqn)?;
        after.id = agreed(&self.id, &seen.id).ok_or(OtherHost::Id)?;
        let is_new_gateway = !self.seen_at.contains(&seen.gateway);
        if !self.addresses.contains(&seen.address) {
            let network = seen.network_bits.and_then(|bits| IpNet::new(seen.address, bits).ok());
            let is_new_network = network.is_some_and(|it| !self.addresses.iter().any(|own| it.contains(own)));
            if self.has_listed_addresses || !(self.addresses.is_empty() || is_new_gateway && is_new_network) {
                return Err(OtherHost::Address);
            }
            after.addresses.push(seen.address);
        }
        after.seen_at.extend(is_new_gateway.then(|| seen.gateway.clone()));
        Ok(after)
    }

    /// Whether it can be the host that the maker of an attachment has `named`.
    pub fn may_be(&self, named: &Self) -> bool {
        let has_them_all =
            |one: &Self, other: &Self| other.addresses.iter().all(|it| one.addresses.contains(it));
        agreed(&self.nqn, &named.nqn).is_some()
            && agreed(&self.id, &named.id).is_some()
            && (!named.has_listed_addresses || has_them_all(self, named) && has_them_all(named, self))
    }
}

/// Returns `None` if both are known, and differ.
fn agreed(known: &Option<String>, shown: &Option<String>) -> Option<Option<String>> {
    (known.is_none() || shown.is_none() || known == shown).then(|| known.clone().or_else(|| shown.clone()))
}

impl fmt::Display for NvmeHost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.nqn, &self.id) {
            (Some(nqn), _) => f.write_str(&name_of_nvme_host(nqn))?,
            (None, None) if self.addresses.is_empty() => {
                return f.write_str("the first NVMe host to connect");
            }
            (None, _) => f.write_str("an NVMe host")?,
        }
        self.id.iter().try_for_each(|id| write!(f, "{BEFORE_ID}{id}"))?;
        let mut addresses = self.addresses.iter().enumerate();
        addresses
            .try_for_each(|(nth, address)| write!(f, " {} {address}", if nth == 0 { "from" } else { "or" }))
    }
}

impl Sighting {
    /// Returns its name as a client, without its address. Release 0.3.1 has the same.
    pub fn name(&self) -> String {
        NvmeHost { nqn: self.nqn.clone(), id: self.id.clone(), ..NvmeHost::default() }.to_string()
    }

    /// Reads the name under which a gateway lists a client. It has no address for one on the gateway's own machine.
    pub fn of_client(name: &str, gateway: &str) -> Self {
        let split = name.rsplit_once(" from ").and_then(|(who, address)| Some((who, address.parse().ok()?)));
        let (who, address) = split.unwrap_or((name, Ipv4Addr::LOCALHOST.into()));
        let named = who.strip_prefix(NAME_PREFIX).and_then(|it| it.rsplit_once(BEFORE_ID));
        let (nqn, id) = named.map(|(nqn, id)| (nqn.trim_matches('"').into(), id.into())).unzip();
        Self { nqn, id, address, gateway: gateway.into(), network_bits: None }
    }
}

impl fmt::Display for Sighting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = if self.nqn.is_some() { self.name() } else { "a client".into() };
        write!(f, "{name} from {} at {}", self.address, self.gateway)
    }
}

/// The name of a client that is an NVMe host begins with this.
pub fn name_of_nvme_host(nqn: &str) -> String {
    format!("{NAME_PREFIX}{nqn:?}")
}

pub fn is_nvme_host(client_name: &str) -> bool {
    client_name.starts_with(NAME_PREFIX)
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: &str = "6f1c2f0e-93b1-4c55-8a52-0d3c9e7b1a44";

    fn seen(address: &str, gateway: &str, network_bits: Option<u8>) -> Sighting {
        let (nqn, id, address) = (Some("nqn.a from b".into()), Some(ID.into()), address.parse().unwrap());
        Sighting { nqn, id, address, gateway: gateway.into(), network_bits }
    }

    #[test]
    fn a_host_gets_one_address_in_each_network_and_only_at_a_gateway_that_is_new_to_it() {
        let host = NvmeHost::default().admitting(&seen("10.1.0.5", "g0", Some(16))).unwrap();
        for other in
            [seen("10.1.0.6", "g1", Some(16)), seen("10.2.0.5", "g1", Some(8)), seen("10.2.0.5", "g1", None)]
        {
            assert_eq!(host.admitting(&other), Err(OtherHost::Address), "{other:?}");
        }
        let second_path = seen("10.2.0.5", "g1", Some(16));
        let with_both = host.admitting(&second_path).unwrap();
        assert_eq!(with_both.admitting(&seen("10.2.0.6", "g1", Some(16))), Err(OtherHost::Address));
        let routed = host.admitting(&seen("10.1.0.5", "g1", None)).unwrap();
        assert_eq!(routed.admitting(&second_path), Err(OtherHost::Address));
    }

    #[test]
    fn a_host_whose_addresses_are_listed_has_those_at_every_gateway_and_no_other() {
        let listed = ["10.1.0.5", "::ffff:10.1.0.6"].map(|it| it.parse().unwrap());
        let host = NvmeHost::named(None, Some(&ID.to_uppercase()), &listed).unwrap();
        assert_eq!(host.admitting(&seen("10.2.0.5", "g0", Some(16))), Err(OtherHost::Address));
        let host = host.admitting(&seen("10.1.0.6", "g0", None)).unwrap();
        assert!(host.admitting(&seen("10.1.0.5", "g0", None)).is_ok());
    }

    #[test]
    fn a_host_that_could_never_connect_cannot_be_named() {
        let (nqn, any) = (|it: &str| Some(it.into()), ["0.0.0.0".parse().unwrap()]);
        assert!(NvmeHost::named(nqn("h1"), None, &[]).is_err());
        assert!(NvmeHost::named(nqn("nqn.h1\n"), None, &[]).is_err());
        assert!(NvmeHost::named(None, Some("7"), &[]).is_err());
        assert!(NvmeHost::named(None, None, &any).is_err());
    }

    #[test]
    fn a_clients_name_tells_what_its_gateway_knows_of_its_host() {
        let (remote, local) = (seen("fd00::5", "g0", None), seen("127.0.0.1", "g0", None));
        assert_eq!(Sighting::of_client(&format!("{} from fd00::5", remote.name()), "g0"), remote);
        assert_eq!(Sighting::of_client(&local.name(), "g0"), local);
        assert_eq!(
            Sighting::of_client("a client from fd00::5", "g0"),
            Sighting { nqn: None, id: None, ..remote }
        );
    }
}
