//! `processes.json`: which process each member last ran as.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use weir_core::CellId;

use super::manifest::Manifest;
use super::member::{Member, Role};
use super::process::{Liveness, Process};
use crate::files;

const FILE: &str = "processes.json";

/// The table holds the cluster's lock, so that no two commands start or stop processes at once.
pub struct ProcessTable {
    processes: BTreeMap<String, Process>,
    _lock: File,
}

#[derive(Serialize)]
pub struct Entry<'a> {
    name: String,
    role: Role,
    #[serde(skip_serializing_if = "Option::is_none")]
    cell: Option<CellId>,
    /// This is missing for a member that has never been started.
    #[serde(flatten)]
    process: Option<&'a Process>,
    running: bool,
    address: SocketAddr,
    #[serde(skip_serializing_if = "Option::is_none")]
    dir: Option<PathBuf>,
    #[serde(skip_serializing_if = "Option::is_none")]
    nbd: Option<SocketAddr>,
    #[serde(skip_serializing_if = "Option::is_none")]
    nbd_socket: Option<PathBuf>,
    #[serde(skip_serializing_if = "Option::is_none")]
    nvme: Option<SocketAddr>,
    #[serde(skip_serializing_if = "Option::is_none")]
    http: Option<SocketAddr>,
    log: PathBuf,
}

#[derive(Deserialize)]
struct StoredEntry {
    name: String,
    #[serde(flatten)]
    process: Option<Process>,
}

impl ProcessTable {
    /// Locks and loads the table. It waits for any other command that is at work on the cluster.
    pub fn lock(root: &Path) -> Result<Self> {
        files::create_directory(&root.join("run"))?;
        let lock = weir_host::private_file::open(&root.join("run/lock"))
            .and_then(|file| file.lock().map(|()| file))
            .with_context(|| format!("cannot lock {}", root.display()))?;
        let path = root.join(FILE);
        let entries: Vec<StoredEntry> = match std::fs::read(&path) {
            Err(missing) if missing.kind() == io::ErrorKind::NotFound => Vec::new(),
            read => read
                .and_then(|bytes| Ok(serde_json::from_slice(&bytes)?))
                .with_context(|| format!("cannot read {}", path.display()))?,
        };
        let processes = entries.into_iter().filter_map(|entry| Some((entry.name, entry.process?))).collect();
        Ok(Self { processes, _lock: lock })
    }

    pub fn process(&self, member: Member) -> Option<&Process> {
        self.processes.get(&member.to_string())
    }

    pub fn life(&self, member: Member) -> Liveness {
        self.process(member).map_or(Liveness::Gone, Process::life)
    }

    pub fn record(&mut self, member: Member, process: Process) {
        self.processes.insert(member.to_string(), process);
    }

    pub fn entries(&self, manifest: &Manifest) -> Vec<Entry<'_>> {
        let entry = |member: Member| Entry {
            name: member.to_string(),
            role: member.role,
            cell: manifest.cell_of(member),
            process: self.process(member),
            running: self.life(member) == Liveness::Alive,
            address: manifest.addresses(member).listen,
            dir: manifest.directory(member),
            nbd: manifest.nbd(member),
            nvme: manifest.nvme(member),
            nbd_socket: manifest.nbd_socket(member),
            http: manifest.addresses(member).http,
            log: manifest.log(member),
        };
        manifest.spec.members().map(entry).collect()
    }

    pub fn save(&self, manifest: &Manifest) -> Result<()> {
        files::replace(&manifest.root().join(FILE), &serde_json::to_vec_pretty(&self.entries(manifest))?)
    }
}
