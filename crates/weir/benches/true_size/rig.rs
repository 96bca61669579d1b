//! A local cluster whose nodes are stand-ins, and whose extents are planted by editing a backup.

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use weir_controller::Key;
use weir_core::size::{KIB, Size};
use weir_core::{ExtentId, VolumeId};
use weir_host::Host;
use weir_metastore::Backup;
use weir_wire::Controllers;
use weir_wire::admin::{GetStatus, ListVolumes};
use weir_wire::control::{Extent, ExtentState};
use weir_wire::status::{NodeState, Status};

use crate::stand_in::Fleet;

pub const REBUILD_AFTER: Duration = Duration::from_secs(20);
/// Harrowgate's 64 nodes, as counts and terabytes. A larger fleet repeats them.
const SIZES: [(usize, u64); 7] = [(21, 48), (4, 32), (7, 24), (6, 16), (8, 12), (8, 8), (10, 4)];
const RECORD_VERSION: u8 = 1;

pub struct Rig {
    pub host: Host,
    pub controllers: Controllers,
    pub fleet: Fleet,
    pub cluster: Cluster,
    controller_names: Vec<&'static str>,
}

impl Rig {
    /// Returns once every node is up. The nodes join in order, so a node's number is its identifier.
    pub async fn start(host: &Host, on_etcd: bool, nodes: usize) -> Result<Self> {
        let cluster = Cluster(TempDir::with_prefix("weir-bench-")?);
        let (metadata, members, controller_names) = match on_etcd {
            true => ("etcd", "e0 e1 e2", vec!["c0", "c1", "c2"]),
            false => ("embedded", "", vec!["c0"]),
        };
        let timings = format!("rebuild_after = \"{REBUILD_AFTER:?}\"\nencode_after = \"1h\"");
        let never_started = "[[nodes]]\ncapacity = 1\nflash = 1";
        fs::write(
            cluster.0.path().join("spec"),
            format!("metadata = \"{metadata}\"\n{timings}\n{never_started}"),
        )?;
        cluster.weir(&format!("up --detach --spec spec {members} {}", controller_names.join(" ")))?;

        let addresses = controller_names.iter().map(|name| cluster.fact(name, "address"));
        let addresses = addresses.collect::<Result<Vec<_>>>()?;
        let sizes = SIZES.into_iter().flat_map(|(count, size)| std::iter::repeat_n(size, count));
        let fleet = Fleet::start(host, sizes.cycle().take(nodes), &addresses).await?;
        let controllers = Controllers::new(host, &addresses);
        let rig = Self { host: host.clone(), controllers, fleet, cluster, controller_names };
        rig.all_up().await;
        Ok(rig)
    }

    pub async fn status(&self) -> Status {
        self.controllers.call(&GetStatus).await
    }

    /// Until the controller has compared every node's inventory.
    pub async fn all_up(&self) {
        let is_whole = |status: Status| {
            status.nodes.iter().filter(|node| node.state == NodeState::Up).count() == self.fleet.nodes.len()
        };
        while !is_whole(self.status().await) {
            self.host.sleep(Duration::from_millis(100)).await;
        }
    }

    /// They are called `v0`, `v1` and so on.
    pub async fn create_volumes(&self, count: usize, flags: &str) -> Result<Vec<VolumeId>> {
        let names: Vec<_> = (0..count).map(|index| format!("v{index}")).collect();
        self.cluster.weir(&format!("volume create {} {flags}", names.join(" ")))?;
        let mut ids: Vec<_> = self.controllers.call(&ListVolumes).await.iter().map(|v| v.info.id).collect();
        ids.sort();
        Ok(ids)
    }

    /// Adds sealed extents to the store and to the nodes, and starts the controllers afresh.
    pub fn plant(&self, extents: impl Iterator<Item = (VolumeId, Extent)>) -> Result<()> {
        let path = self.cluster.0.path().join("backup");
        self.cluster.weir("metadata backup backup")?;
        self.controller_names.iter().try_for_each(|name| self.cluster.kill(name))?;
        let mut backup = Backup::from_bytes(&fs::read(&path)?)?;
        for (volume, extent) in extents {
            let ExtentState::Sealed { slots } = extent.state else { continue };
            for piece in extent.layout.pieces() {
                self.fleet.nodes[piece.node.0 as usize]
                    .plant(piece.id, extent.layout.scheme().piece_slots(slots));
            }
            let key = Key::Extent(ExtentId { volume, number: extent.number }).to_string();
            backup.records.insert(key.into(), postcard::to_extend(&extent, vec![RECORD_VERSION])?);
        }
        fs::write(&path, backup.to_bytes())?;
        println!("metadata: {} records, {}", backup.records.len(), Size(path.metadata()?.len()));
        self.cluster.weir("metadata restore backup --overwrite --yes")?;
        self.cluster.weir(&format!("up --detach {}", self.controller_names.join(" ")))
    }
}

pub struct Cluster(pub TempDir);

impl Cluster {
    pub fn weir(&self, line: &str) -> Result<()> {
        let mut command = Command::new(env!("CARGO_BIN_EXE_weir"));
        let output =
            command.current_dir(&self.0).arg("--cluster=.").args(line.split_whitespace()).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    /// From a process's entry in `processes.json`.
    pub fn fact(&self, name: &str, field: &str) -> Result<String> {
        let listed: Vec<Value> = serde_json::from_slice(&fs::read(self.0.path().join("processes.json"))?)?;
        let fact = &listed.iter().find(|process| process["name"] == name).context("no such process")?[field];
        Ok(fact.as_str().map_or_else(|| fact.to_string(), String::from))
    }

    pub fn kill(&self, name: &str) -> Result<()> {
        let pid = Pid::from_raw(self.fact(name, "pid")?.parse()?).context("no such process")?;
        Ok(kill_process(pid, Signal::KILL)?)
    }

    fn kernel_says(&self, name: &str, file: &str) -> Result<String> {
        Ok(fs::read_to_string(format!("/proc/{}/{file}", self.fact(name, "pid")?))?)
    }

    pub fn peak_memory(&self, name: &str) -> Result<Size> {
        let status = self.kernel_says(name, "status")?;
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
        let kib =
            line.ok_or_else(|| anyhow!("{name} has ended"))?.trim_end_matches("kB").trim().parse::<u64>()?;
        Ok(Size(kib * KIB))
    }

    /// Of its main thread, which does all of a role's work.
    pub fn cpu_time(&self, name: &str) -> Result<Duration> {
        let figures = self.kernel_says(name, "schedstat")?;
        Ok(Duration::from_nanos(figures.split(' ').next().unwrap_or_default().parse()?))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // It fails only if the cluster was never made.
        let _ = self.weir("down");
    }
}
