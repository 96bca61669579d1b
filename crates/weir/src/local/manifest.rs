//! `cluster.json`: all that it takes to start a local cluster again. It is durable before anything starts.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use weir_admin::{Client, LocalCluster};
use weir_core::CellId;
use weir_host::Host;

use super::addresses::{Allocator, loopback_address};
use super::member::{Member, Role};
use super::spec::{Metadata, NodeGroup, Spec};
use crate::files;
use crate::store::Location;

const FILE: &str = "cluster.json";
/// This file is there from the making of a cluster until its cells have been begun.
const NOT_BEGUN: &str = "not-begun";
const VERSION: u32 = 1;
/// The kernel's limit on the path of a Unix socket.
const MAX_SOCKET_PATH_BYTES: usize = 107;

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    #[serde(skip)]
    root: PathBuf,
    version: u32,
    ip: Ipv4Addr,
    pub(super) spec: Spec,
    addresses: BTreeMap<String, Addresses>,
    /// The cell of each node.
    #[serde(default)]
    cells: Vec<CellId>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Addresses {
    /// Where it listens for the rest of the cluster.
    pub listen: SocketAddr,
    /// Where a gateway serves NBD, or where an etcd member listens for its peers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub second: Option<SocketAddr>,
    /// Where it serves health, metrics and the dashboard. etcd serves its own on `listen`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub http: Option<SocketAddr>,
    /// Where a gateway serves NVMe/TCP, if that has ever been turned on.
    #[serde(skip_serializing_if = "Option::is_none")]
    nvme: Option<SocketAddr>,
}

impl Addresses {
    pub fn all(self) -> impl Iterator<Item = SocketAddr> {
        std::iter::once(self.listen).chain(self.second).chain(self.http).chain(self.nvme)
    }
}

impl Manifest {
    /// Returns a client that has the rights of the operator.
    pub fn client(&self, host: &Host) -> Result<Client> {
        let host = self.as_operator(host)?.in_cluster(self.name()?);
        let cluster = LocalCluster {
            cells: self.controllers_by_cell(),
            directory: self.directory_addresses(),
            gateways: self.nbd_addresses(),
        };
        Ok(Client::of_local(&host, cluster))
    }

    pub fn exists(root: &Path) -> bool {
        root.join(FILE).exists()
    }

    pub fn load(root: &Path) -> Result<Self> {
        ensure!(
            Self::exists(root),
            "there is no cluster in {}: make one with `weir up --spec FILE`",
            root.display()
        );
        let path = root.join(FILE);
        let read = || {
            let manifest: Self = serde_json::from_slice(&std::fs::read(&path)?)?;
            ensure!(manifest.version == VERSION, "it is from another version of Weir");
            let listed = |member: Member| manifest.addresses.contains_key(&member.to_string());
            ensure!(manifest.spec.members().all(listed), "a process has no address");
            Ok(Self { root: root.into(), ..manifest })
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    pub(super) fn create(root: &Path, spec: Spec, random: u64) -> Result<Self> {
        let ip = loopback_address(random);
        files::replace(&root.join(NOT_BEGUN), &[])?;
        Self { root: root.into(), version: VERSION, ip, spec, addresses: BTreeMap::new(), cells: Vec::new() }
            .allocate_and_save()
    }

    /// Whether `weir up` has yet to begin its cells.
    pub(super) fn is_new(&self) -> bool {
        self.root.join(NOT_BEGUN).exists()
    }

    pub(super) fn note_begun(&self) -> Result<()> {
        std::fs::remove_file(self.root.join(NOT_BEGUN))?;
        Ok(std::fs::File::open(&self.root)?.sync_all()?)
    }

    /// Applies a new spec. Every process keeps its addresses and its cell, and the cluster its failure domain unless one is given.
    pub(super) fn revise(self, mut spec: Spec) -> Result<Self> {
        spec.failure_domain = spec.failure_domain.or(self.spec.failure_domain);
        spec.check()?;
        spec.check_succeeds(&self.spec)?;
        Self { spec, ..self }.allocate_and_save()
    }

    /// Adds nodes at the end, or changes the disks of one that has been emptied.
    pub(super) fn with_nodes(self, change: impl FnOnce(&mut Vec<NodeGroup>)) -> Result<Self> {
        Self { spec: self.spec.with_nodes(change)?, ..self }.allocate_and_save()
    }

    fn allocate_and_save(mut self) -> Result<Self> {
        self.spec.check_spelling_of_labels(self.cells.len())?;
        self.cells = self.spec.assign_cells(&self.cells)?;
        let taken = self.addresses.values().flat_map(|old| old.all());
        let mut allocator = Allocator::new(self.ip, taken);
        for member in self.spec.members() {
            if self.addresses.contains_key(&member.to_string()) {
                continue;
            }
            let listen = allocator.internal()?;
            let second = match member.role {
                Role::Etcd => Some(allocator.internal()?),
                Role::Gateway => {
                    Some(allocator.nbd(self.spec.gateways().nth(member.index).and_then(|g| g.prefer_nbd))?)
                }
                Role::Controller | Role::Directory | Role::Node | Role::Api | Role::Mover => None,
            };
            let http = match member.role {
                Role::Etcd | Role::Api => None,
                Role::Mover => Some(listen),
                _ => Some(allocator.internal()?),
            };
            self.addresses.insert(member.to_string(), Addresses { listen, second, http, nvme: None });
        }
        for gateway in self.spec.members_of(Role::Gateway).filter(|_| self.spec.nvme) {
            if let Some(Addresses { nvme: unset @ None, .. }) = self.addresses.get_mut(&gateway.to_string()) {
                *unset = Some(allocator.nvme()?);
            }
        }
        files::replace(&self.root.join(FILE), &serde_json::to_vec_pretty(&self)?)?;
        Ok(self)
    }

    pub(super) fn root(&self) -> &Path {
        &self.root
    }

    pub(super) fn addresses(&self, member: Member) -> Addresses {
        self.addresses[&member.to_string()]
    }

    /// Returns none for gateways, the directory, and the directory's etcd members.
    pub(super) fn cell_of(&self, member: Member) -> Option<CellId> {
        match member.role {
            Role::Etcd | Role::Controller => Some(CellId((member.index / self.spec.replicas()) as u16))
                .filter(|cell| cell.0 < self.spec.cells.get()),
            Role::Node => Some(self.cells.get(member.index).copied().unwrap_or_default()),
            Role::Directory | Role::Gateway | Role::Api | Role::Mover => None,
        }
    }

    pub(super) fn members_in(&self, cell: Option<CellId>, role: Role) -> impl Iterator<Item = Member> {
        self.spec.members_of(role).filter(move |&member| self.cell_of(member) == cell)
    }

    fn addresses_in(&self, cell: Option<CellId>, role: Role) -> Vec<String> {
        self.members_in(cell, role).map(|member| self.addresses(member).listen.to_string()).collect()
    }

    pub fn controller_addresses(&self, cell: CellId) -> Vec<String> {
        self.addresses_in(Some(cell), Role::Controller)
    }

    pub fn controllers_by_cell(&self) -> Vec<Vec<String>> {
        (0..self.spec.cells.get()).map(|cell| self.controller_addresses(CellId(cell))).collect()
    }

    /// Returns none if there is only one cell.
    pub fn directory_addresses(&self) -> Option<Vec<String>> {
        Some(self.addresses_in(None, Role::Directory)).filter(|addresses| !addresses.is_empty())
    }

    /// Returns the store of a controller or a directory process.
    pub(super) fn store(&self, member: Member) -> Location {
        let cell = self.cell_of(member);
        match self.directory(member) {
            Some(directory) => Location::Embedded(directory),
            None => Location::Etcd {
                members: self.addresses_in(cell, Role::Etcd),
                prefix: cell.map_or(Location::DIRECTORY_PREFIX.into(), Location::prefix_of),
            },
        }
    }

    /// Returns a cell's store. If there is only one cell, it need not be named.
    pub fn store_of_cell(&self, cell: Option<CellId>) -> Result<Location> {
        let last = self.spec.cells.get() - 1;
        let cell = cell.or((last == 0).then_some(CellId(0)));
        let controller = self.members_in(cell, Role::Controller).next();
        Ok(self.store(controller.with_context(|| format!("which cell? Give --cell, from 0 to {last}"))?))
    }

    /// Returns the dashboard of the whole cluster. With several cells, only the directory can show that.
    pub(super) fn dashboard(&self) -> Option<String> {
        let mut members = self.spec.members_of(Role::Directory).chain(self.spec.members_of(Role::Controller));
        members.find_map(|member| Some(format!("http://{}/", self.addresses(member).http?)))
    }

    pub(super) fn api_urls(&self) -> Vec<String> {
        self.addresses_in(None, Role::Api).iter().map(|address| format!("https://{address}/v1/")).collect()
    }

    /// Each comes after the name of its gateway.
    pub fn nbd_addresses(&self) -> Vec<(String, String)> {
        let gateways = self.spec.members_of(Role::Gateway);
        gateways.filter_map(|member| Some((member.to_string(), self.nbd(member)?.to_string()))).collect()
    }

    pub(super) fn nbd(&self, member: Member) -> Option<SocketAddr> {
        self.addresses(member).second.filter(|_| member.role == Role::Gateway)
    }

    pub(super) fn nvme(&self, member: Member) -> Option<SocketAddr> {
        self.addresses(member).nvme.filter(|_| self.spec.nvme)
    }

    /// Returns a gateway's Unix socket. It has none if the cluster's directory makes the path too long.
    pub(super) fn nbd_socket(&self, member: Member) -> Option<PathBuf> {
        let path = self.root.join(format!("run/{member}.sock"));
        (member.role == Role::Gateway && path.as_os_str().len() <= MAX_SOCKET_PATH_BYTES).then_some(path)
    }

    /// Returns where the process keeps its data, if it has any.
    pub(super) fn directory(&self, member: Member) -> Option<PathBuf> {
        match (member.role, self.spec.metadata) {
            (Role::Gateway | Role::Api | Role::Mover, _)
            | (Role::Controller | Role::Directory, Metadata::Etcd) => None,
            _ => Some(self.root.join(member.to_string())),
        }
    }

    pub(super) fn log(&self, member: Member) -> PathBuf {
        self.root.join(format!("logs/{member}.log"))
    }
}
