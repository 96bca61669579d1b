//! What the two plugins tell each other by way of Kubernetes, which stores it. A later release must still read both.

use std::collections::BTreeMap;
use std::fmt;
use std::net::IpAddr;

use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use tonic::Status;
use uuid::Uuid;
use weir_core::is_plain_name;

use crate::server::Result;

/// The limit for the name of a hypervisor.
const MAX_NAME_BYTES: usize = 64;
/// The limit of the protocol.
const MAX_ID_BYTES: usize = 256;
/// The limit for the host of an attachment.
const MAX_ADDRESSES: usize = 8;

pub fn hash_of(text: &str) -> String {
    hex::encode(digest(&SHA256, text.as_bytes()))
}

/// All that the controller plugin needs to know of a node. It is written as `node/NAME`, and `/ADDRESS` for each address.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeId {
    pub(crate) name: String,
    pub(crate) addresses: Vec<IpAddr>,
}

impl NodeId {
    /// Without `addresses`, each attachment serves the one from which the node connects first.
    pub fn new(name: &str, addresses: Vec<IpAddr>) -> std::result::Result<Self, &'static str> {
        let id = Self {
            name: if is_plain_name(name, MAX_NAME_BYTES) { name.into() } else { hash_of(name) },
            addresses,
        };
        match () {
            _ if name.is_empty() => Err("the node's name is empty"),
            _ if id.addresses.len() > MAX_ADDRESSES || id.to_string().len() > MAX_ID_BYTES => {
                Err("the node has too many addresses in those networks")
            }
            _ => Ok(id),
        }
    }

    pub(crate) fn parse(text: &str) -> Option<Self> {
        let mut parts = text.strip_prefix("node/")?.split('/');
        let name = parts.next().filter(|name| is_plain_name(name, MAX_NAME_BYTES))?;
        Self::new(name, parts.map(|it| it.parse().ok()).collect::<Option<_>>()?).ok()
    }

    /// It comes from the name, and not from `/etc/nvme`, which machines from one image share and containers lose.
    pub(crate) fn host_id(&self) -> Uuid {
        let hash = digest(&SHA256, format!("weir csi {}", self.name).as_bytes());
        Uuid::new_v8(*hash.as_ref().first_chunk().expect("the hash has 32 bytes"))
    }

    pub(crate) fn host_nqn(&self) -> String {
        format!("nqn.2014-08.org.nvmexpress:uuid:{}", self.host_id())
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node/{}", self.name)?;
        self.addresses.iter().try_for_each(|address| write!(f, "/{address}"))
    }
}

/// Where one attachment is served. Neither NQN goes into a log or an error.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    /// The kernel shows this to every pod.
    pub nqn: String,
    /// This is what the kernel is told to ask for, and it shows that to nobody. An attachment from before version 12 has none.
    pub secret_nqn: Option<String>,
    pub uuid: String,
    pub portals: Vec<String>,
}

/// What a node is told of its attachment.
pub struct Handover {
    pub target: Target,
    /// A time, in seconds since 1970, at which the volume had this attachment and held nothing.
    pub blank_at: Option<u64>,
}

impl Handover {
    pub fn into_context(self) -> BTreeMap<String, String> {
        let Target { nqn, secret_nqn, uuid, portals } = self.target;
        let always = [("nqn", nqn), ("uuid", uuid), ("portals", portals.join(","))];
        let blank_at = self.blank_at.map(|at| ("blankAt", at.to_string()));
        let secret_nqn = secret_nqn.map(|it| ("secretNqn", it));
        always.into_iter().chain(blank_at).chain(secret_nqn).map(|(key, value)| (key.into(), value)).collect()
    }

    pub fn from_context(context: &BTreeMap<String, String>) -> Result<Self> {
        // They are passed on to the kernel, in a list with commas.
        let field = |key: &str, others: &str| {
            let is_usable = |it: &&String| {
                !it.is_empty() && it.chars().all(|c| c.is_ascii_alphanumeric() || others.contains(c))
            };
            let missing = || Status::invalid_argument(format!("the publish context has no usable '{key}'"));
            context.get(key).filter(is_usable).cloned().ok_or_else(missing)
        };
        let portals = field("portals", "-_.:[]%,")?.split(',').map(Into::into).collect();
        let secret_nqn = context.get("secretNqn").map(|_| field("secretNqn", "-.:")).transpose()?;
        Ok(Self {
            target: Target { nqn: field("nqn", "-.:")?, secret_nqn, uuid: field("uuid", "-")?, portals },
            blank_at: context.get("blankAt").and_then(|at| at.parse().ok()),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_known_again_by_its_identifier_whatever_its_name() {
        let addresses = vec!["10.1.0.7".parse().unwrap(), "fd00::7".parse().unwrap()];
        let short = NodeId::new("k1.example.net", addresses.clone()).unwrap();
        assert_eq!(short.to_string(), "node/k1.example.net/10.1.0.7/fd00::7");
        for id in [short, NodeId::new(&"k".repeat(253), addresses).unwrap()] {
            assert_eq!(NodeId::parse(&id.to_string()), Some(id));
        }
        assert!(["k1", "node/", "node/k1/", "node/k1/k2"].into_iter().all(|it| NodeId::parse(it).is_none()));
    }
}
