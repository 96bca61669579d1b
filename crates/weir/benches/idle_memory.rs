//! The resident memory of an idle node, and of an idle attached volume.
//!
//!     cargo bench -p weir --bench idle_memory

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tempfile::TempDir;
use weir_core::size::{KIB, MIB, Size};
use weir_host::Host;
use weir_nbd::Client;

const NODE_GOAL: Size = Size(20 * MIB);
const VOLUME_GOAL: Size = Size(64 * KIB);
const NODES: usize = 8;
const VOLUMES: u64 = 3000;
/// This is long enough for open extents to be sealed and journals to be destaged.
const IDLE: Duration = Duration::from_secs(10);

struct Cluster(TempDir);

impl Cluster {
    fn start() -> Result<Self> {
        let cluster = Self(TempDir::with_prefix("weir-bench-")?);
        let nodes = format!("[[nodes]]\ncount = {NODES}\ncapacity = \"4GiB\"\nflash = \"200MiB\"\n");
        std::fs::write(
            cluster.path().join("spec.toml"),
            format!("encode_after = \"2s\"\nthrottle = false\n{nodes}"),
        )?;
        cluster.weir("up --detach --spec spec.toml")?;
        Ok(cluster)
    }

    fn path(&self) -> &Path {
        self.0.path()
    }

    fn weir(&self, line: &str) -> Result<()> {
        let mut command = Command::new(env!("CARGO_BIN_EXE_weir"));
        let output =
            command.current_dir(self.path()).arg("--cluster=.").args(line.split_whitespace()).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    fn process(&self, name: &str) -> Result<Value> {
        let listed: Vec<Value> = serde_json::from_slice(&std::fs::read(self.path().join("processes.json"))?)?;
        listed.into_iter().find(|process| process["name"] == name).context("no such process")
    }

    /// Returns a process's resident memory, including the pages of the binary that it shares with the others.
    fn resident_bytes(&self, name: &str) -> Result<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.process(name)?["pid"]))?;
        let line =
            status.lines().find_map(|line| line.strip_prefix("VmRSS:")).context("the process has ended")?;
        Ok(line.trim_end_matches("kB").trim().parse::<u64>()? * KIB)
    }

    fn largest_node_bytes(&self) -> Result<u64> {
        (0..NODES).try_fold(0, |largest, index| Ok(self.resident_bytes(&format!("n{index}"))?.max(largest)))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if let Err(error) = self.weir("down") {
            eprintln!("{error}");
        }
    }
}

/// Each volume has a connection, and has been written and read, so the gateway owns it.
async fn attach(host: &Host, cluster: &Cluster) -> Result<Vec<Client>> {
    let names: Vec<_> = (0..VOLUMES).map(|index| format!("vm-{index}")).collect();
    cluster.weir(&format!("volume create --size 1TiB {}", names.join(" ")))?;
    let address = cluster.process("g0")?["nbd"].as_str().context("no NBD address")?.to_owned();
    let mut clients = Vec::new();
    for name in &names {
        let client = Client::connect(host, &address, name).await?;
        client.write(0, vec![1; 64 << 10].into()).await?;
        client.read(0, 64 << 10).await?;
        clients.push(client);
    }
    Ok(clients)
}

async fn measure(host: Host) -> Result<()> {
    let cluster = Cluster::start()?;
    host.sleep(IDLE).await;
    let (fresh_node, bare_gateway) = (cluster.largest_node_bytes()?, cluster.resident_bytes("g0")?);

    let _attached = attach(&host, &cluster).await?;
    host.sleep(IDLE).await;
    let used_node = cluster.largest_node_bytes()?;
    let volume = cluster.resident_bytes("g0")?.saturating_sub(bare_gateway) / VOLUMES;

    let figures = [
        ("idle node, never used", fresh_node, NODE_GOAL),
        ("idle node, after load", used_node, NODE_GOAL),
        ("idle attached volume", volume, VOLUME_GOAL),
    ];
    for (what, bytes, goal) in figures {
        println!("{what:24}{:>10}   goal: under {goal}", Size(bytes));
    }
    println!("{:24}{:>10}", "gateway with no volume", Size(bare_gateway));
    ensure!(figures.iter().all(|&(_, bytes, goal)| bytes < goal.0), "a goal was missed");
    Ok(())
}

fn main() -> Result<()> {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    let files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files })?;
    weir_linux::run(measure)?
}
