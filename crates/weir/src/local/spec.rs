//! The TOML file that describes a local cluster.

use std::collections::BTreeSet;
use std::fmt;
use std::net::SocketAddr;
use std::num::{NonZeroU16, NonZeroU32, NonZeroU64};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use serde::de::value::SeqAccessDeserializer;
use serde::de::{self, Deserializer, SeqAccess, Visitor};
use serde::{Deserialize, Serialize};
use weir_controller::FailureDomain;
use weir_core::size::Size;
use weir_core::{AfterBlackout, CellId, Labels};
use weir_placement::{Candidate, assign_cells};

use super::member::{Member, Role};

/// This is well within the ports that one address has below the ephemeral range.
const MAX_NODES: usize = 4096;
const MAX_CELLS: u16 = 256;
const MAX_GATEWAYS: usize = 1024;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Spec {
    /// This is written as a number, or as groups with labels.
    #[serde(deserialize_with = "gateway_groups")]
    gateways: Vec<GatewayGroup>,
    /// This takes the same values as `weir gateway --threads`.
    pub gateway_threads: Option<String>,
    pub metadata: Metadata,
    pub cells: NonZeroU16,
    /// By default, nodes with one `machine` are one failure domain, and any other node is its own.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub failure_domain: Option<FailureDomain>,
    #[serde(with = "crate::duration")]
    pub rebuild_after: Option<Duration>,
    /// This takes the same values as `weir controller --after-blackout`, and counts for more than `WEIR_AFTER_BLACKOUT`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after_blackout: Option<AfterBlackout>,
    #[serde(with = "crate::duration")]
    pub encode_after: Option<Duration>,
    #[serde(with = "crate::duration")]
    pub keep_deleted: Option<Duration>,
    pub throttle: bool,
    // It gains what `--credentials` does, with an authority that is made for the cluster. It is off because a local
    // cluster listens only on loopback, and TLS cost 7 to 12% of the op/s at 4 KiB. Turn it on to try tenants, or on
    // a machine with users who are not trusted. See journal/security.md.
    pub tls: bool,
    /// How many servers of the HTTP API there are. They need `tls`.
    #[serde(skip_serializing_if = "is_zero")]
    api_servers: u8,
    /// How many movers there are. Backups need one.
    #[serde(skip_serializing_if = "is_zero")]
    movers: u8,
    // It gains what `weir gateway --nvme` does, for hosts on this machine. It is off because any local user who learns an
    // attachment's name can then use it, even with TLS. Turn it on to try NVMe. See journal/nvme.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub nvme: bool,
    nodes: Vec<NodeGroup>,
}

fn is_zero(count: &u8) -> bool {
    *count == 0
}

impl Default for Spec {
    fn default() -> Self {
        Self {
            gateways: vec![GatewayGroup::default()],
            gateway_threads: None,
            metadata: Metadata::Embedded,
            cells: NonZeroU16::MIN,
            failure_domain: None,
            rebuild_after: None,
            after_blackout: None,
            encode_after: None,
            keep_deleted: None,
            throttle: true,
            tls: false,
            api_servers: 0,
            movers: 0,
            nvme: false,
            nodes: Vec::new(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Metadata {
    Embedded,
    Etcd,
}

/// What is left out gets the default of `weir node`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeGroup {
    #[serde(default = "one")]
    pub count: u16,
    pub capacity: Bytes,
    pub flash: Bytes,
    pub spindles: Option<NonZeroU32>,
    pub flash_iops: Option<NonZeroU64>,
    pub flash_bandwidth: Option<Bytes>,
    pub machine: Option<String>,
    pub rack: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct GatewayGroup {
    count: u16,
    /// Where to serve NBD, if that address is free when the gateway is first started.
    pub prefer_nbd: Option<SocketAddr>,
    machine: Option<String>,
    rack: Option<String>,
}

impl Default for GatewayGroup {
    fn default() -> Self {
        Self { count: 1, prefer_nbd: None, machine: None, rack: None }
    }
}

fn one() -> u16 {
    1
}

impl NodeGroup {
    pub fn labels(&self) -> Labels {
        Labels { machine: self.machine.clone(), rack: self.rack.clone() }
    }
}

impl GatewayGroup {
    pub fn labels(&self) -> Labels {
        Labels { machine: self.machine.clone(), rack: self.rack.clone() }
    }
}

impl Spec {
    pub fn read(path: &Path) -> Result<Self> {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text).with_context(|| path.display().to_string())
    }

    fn parse(text: &str) -> Result<Self> {
        let spec: Self = toml::from_str(text).map_err(|error| {
            let before = text.bytes().take(error.span().map_or(0, |span| span.start));
            anyhow!("line {}: {}", 1 + before.filter(|&byte| byte == b'\n').count(), error.message())
        })?;
        spec.check()?;
        Ok(spec)
    }

    pub fn check(&self) -> Result<()> {
        ensure!(self.cells.get() <= MAX_CELLS, "there must be 1 to {MAX_CELLS} cells");
        let (nodes, gateways) = (self.count(Role::Node), self.count(Role::Gateway));
        if let Some(threads) = &self.gateway_threads {
            threads.parse::<weir_gateway::Threads>().context("gateway_threads")?;
        }
        ensure!(
            self.tls || self.api_servers == 0,
            "the API knows its callers by their certificates: set tls = true"
        );
        ensure!(self.movers == 0 || self.gateways().next().is_some(), "a mover needs a gateway");
        ensure!(nodes > 0, "there are no nodes: add a [[nodes]] table with a capacity and flash");
        ensure!(nodes <= MAX_NODES, "{nodes} nodes are too many for one machine: at most {MAX_NODES}");
        ensure!((1..=MAX_GATEWAYS).contains(&gateways), "there must be 1 to {MAX_GATEWAYS} gateways");
        for (index, node) in self.nodes().enumerate() {
            let (kind, labelled) = match self.failure_domain {
                None | Some(FailureDomain::Node) => break,
                Some(FailureDomain::Machine) => ("machine", node.machine.is_some()),
                Some(FailureDomain::Rack) => ("rack", node.rack.is_some()),
            };
            ensure!(labelled, "failure_domain is \"{kind}\", but n{index} has no {kind}");
        }
        let (cells, used) = (self.cells, BTreeSet::from_iter(self.assign_cells(&[])?).len());
        ensure!(
            used == usize::from(cells.get()),
            "cells = {cells}, but there are only {used} failure domains"
        );
        Ok(())
    }

    fn level(&self) -> FailureDomain {
        self.failure_domain.unwrap_or(FailureDomain::Machine)
    }

    /// The controller would turn such a node away. The first few are `settled`, and may have joined under an earlier release.
    pub fn check_spelling_of_labels(&self, settled: usize) -> Result<()> {
        let all = Vec::from_iter(self.nodes().map(NodeGroup::labels));
        let known = Vec::from_iter(&all);
        let mut new = all.iter().enumerate().skip(settled);
        new.try_for_each(|(index, labels)| {
            labels.check_spelling(&known).with_context(|| format!("n{index} cannot join"))
        })
    }

    /// Returns the cell of each node, given those of the first few.
    pub fn assign_cells(&self, settled: &[CellId]) -> Result<Vec<CellId>> {
        let names: Vec<_> = self.members_of(Role::Node).map(|member| member.to_string()).collect();
        let candidates = self.nodes().enumerate().map(|(index, node)| {
            let label = match self.level() {
                FailureDomain::Node => &None,
                FailureDomain::Machine => &node.machine,
                FailureDomain::Rack => &node.rack,
            };
            let domain = label.as_ref().unwrap_or(&names[index]);
            Candidate { domain, capacity_bytes: node.capacity.0, cell: settled.get(index).copied() }
        });
        Ok(assign_cells(&candidates.collect::<Vec<_>>(), self.cells)?)
    }

    /// A cluster that holds data may gain nodes and gateways, change its timings and widen its failure domain. The rest is fixed.
    pub fn check_succeeds(&self, old: &Spec) -> Result<()> {
        ensure!(self.tls == old.tls, "an existing cluster cannot change tls");
        ensure!(self.metadata == old.metadata, "an existing cluster cannot change its metadata store");
        ensure!(self.cells == old.cells, "an existing local cluster cannot change its number of cells");
        ensure!(self.level() >= old.level(), "an existing cluster cannot get a narrower failure_domain");
        ensure!(
            Role::ALL.into_iter().all(|role| self.count(role) >= old.count(role)),
            "the spec leaves out nodes or gateways that the cluster has"
        );
        let fixed = |node: &NodeGroup| (node.capacity, node.flash, node.spindles, node.labels());
        match self.nodes().zip(old.nodes()).position(|(new, old)| fixed(new) != fixed(old)) {
            Some(index) => {
                Err(anyhow!("n{index} exists with other disks or labels: add new nodes at the end"))
            }
            None => Ok(()),
        }
    }

    /// Returns a spec with other nodes. `change` is given one group for each node.
    pub fn with_nodes(&self, change: impl FnOnce(&mut Vec<NodeGroup>)) -> Result<Self> {
        let mut nodes = self.nodes().map(|node| NodeGroup { count: 1, ..node.clone() }).collect();
        change(&mut nodes);
        let spec = Self { nodes, ..self.clone() };
        spec.check().map(|()| spec)
    }

    /// Returns one item for each node.
    pub fn nodes(&self) -> impl Iterator<Item = &NodeGroup> {
        self.nodes.iter().flat_map(|group| std::iter::repeat_n(group, group.count.into()))
    }

    /// Returns one item for each gateway.
    pub fn gateways(&self) -> impl Iterator<Item = &GatewayGroup> {
        self.gateways.iter().flat_map(|group| std::iter::repeat_n(group, group.count.into()))
    }

    /// How many controllers a cell has. The directory has as many processes, and each store as many etcd members.
    pub fn replicas(&self) -> usize {
        match self.metadata {
            Metadata::Embedded => 1,
            Metadata::Etcd => 3,
        }
    }

    pub fn count(&self, role: Role) -> usize {
        match role {
            Role::Etcd if self.metadata == Metadata::Embedded => 0,
            Role::Etcd => self.count(Role::Controller) + self.count(Role::Directory),
            Role::Controller => usize::from(self.cells.get()) * self.replicas(),
            Role::Directory if self.cells.get() == 1 => 0,
            Role::Directory => self.replicas(),
            Role::Node => self.nodes().count(),
            Role::Gateway => self.gateways().count(),
            Role::Api => self.api_servers.into(),
            Role::Mover => self.movers.into(),
        }
    }

    pub fn members_of(&self, role: Role) -> impl Iterator<Item = Member> + use<> {
        (0..self.count(role)).map(move |index| Member { role, index })
    }

    pub fn members(&self) -> impl Iterator<Item = Member> {
        Role::ALL.into_iter().flat_map(|role| self.members_of(role))
    }
}

/// A size above zero, which is written as a number or like `"64MiB"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Bytes(pub u64);

impl<'de> Deserialize<'de> for Bytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged, expecting = "expected a size: plain bytes, or like \"64MiB\" or \"4TB\"")]
        enum Written {
            Number(u64),
            Text(String),
        }
        let bytes = match Written::deserialize(deserializer)? {
            Written::Number(bytes) => bytes,
            Written::Text(text) => text.parse::<Size>().map_err(de::Error::custom)?.0,
        };
        if bytes == 0 { Err(de::Error::custom("this size cannot be zero")) } else { Ok(Self(bytes)) }
    }
}

/// This is written by hand, because an untagged enum would hide what is wrong inside a group.
fn gateway_groups<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<GatewayGroup>, D::Error> {
    struct Groups;

    impl<'de> Visitor<'de> for Groups {
        type Value = Vec<GatewayGroup>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a number of gateways, or [[gateways]] tables")
        }

        fn visit_i64<E: de::Error>(self, count: i64) -> Result<Self::Value, E> {
            let count =
                count.try_into().map_err(|_| E::invalid_value(de::Unexpected::Signed(count), &self))?;
            Ok(vec![GatewayGroup { count, ..GatewayGroup::default() }])
        }

        fn visit_seq<A: SeqAccess<'de>>(self, groups: A) -> Result<Self::Value, A::Error> {
            Vec::deserialize(SeqAccessDeserializer::new(groups))
        }
    }

    deserializer.deserialize_any(Groups)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODES: &str = "[[nodes]]\ncount = 3\ncapacity = \"64MiB\"\nflash = 8388608\n";

    #[test]
    fn each_mistake_is_named_with_its_line() {
        for (head, message) in [
            ("\ngateway = 2", "line 2: unknown field `gateway`"),
            ("gateways = -1", "line 1: invalid value: integer `-1`"),
            ("[[gateways]]\nrak = \"a\"", "line 2: unknown field `rak`"),
            ("metadata = \"zookeeper\"", "line 1: unknown variant `zookeeper`"),
            ("rebuild_after = \"soon\"", "line 1: invalid value: string \"soon\", expected a duration"),
            ("rebuild_after = \"10M\"", "line 1: '10M' could mean minutes or months"),
            ("[[nodes]]\nflash = 1\ncapacity = \"big\"", "line 3: 'big' is not a size"),
            ("[[nodes]]\nflash = 1", "line 1: missing field `capacity`"),
            ("cells = 8", "cells = 8, but"),
            ("failure_domain = \"rack\"", "failure_domain is \"rack\", but n0 has no rack"),
        ] {
            let error = Spec::parse(&format!("{head}\n{NODES}")).unwrap_err().to_string();
            assert!(error.starts_with(message), "{error}");
        }
    }

    #[test]
    fn a_cluster_may_grow_but_not_shrink_or_swap_its_disks() {
        let old = Spec::parse(NODES).unwrap();
        let succeeds = |text: &str| Spec::parse(text).unwrap().check_succeeds(&old).is_ok();
        assert!(succeeds(&format!("gateways = 2\n{NODES}{}", NODES.replace("64MiB", "1GiB"))));
        assert!(!succeeds(&format!("failure_domain = \"node\"\n{NODES}")));
        assert!(!succeeds(&NODES.replace("count = 3", "count = 2")));
        assert!(!succeeds(&NODES.replace("64MiB", "1GiB")));
    }

    #[test]
    fn a_spec_is_the_same_after_being_stored() {
        let spec = Spec::parse(&format!("gateways = 2\nencode_after = \"10s\"\n{NODES}")).unwrap();
        assert_eq!(serde_json::from_value::<Spec>(serde_json::to_value(&spec).unwrap()).unwrap(), spec);
    }
}
