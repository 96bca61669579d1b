//! Random reads that all go to the disk, by fio and through the node, in turn and at the same depth.
//!
//! A slot is 4,112 bytes, so it lies in two pages. fio is run both with single pages and with pairs of them.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use weir_core::Role;
use weir_core::size::Size;
use weir_host::Host;
use weir_rpc::Link;
use weir_tls::Authority;
use weir_wire::node::Class;

use crate::rig::{Rig, VALID_FOR, host_for, read_anywhere};

#[derive(clap::Args)]
pub struct Args {
    /// Where to make the node's files
    #[arg(long, default_value = "/var/tmp")]
    under: PathBuf,
    #[arg(long, default_value = "2GiB")]
    data: Size,
    /// Reads in flight, over all connections
    #[arg(long, value_delimiter = ',', default_value = "16,64,256")]
    depths: Vec<usize>,
    /// The length of each read through the node
    #[arg(long, default_value_t = 1)]
    slots: u32,
    /// The cores that the node may use, as `taskset -c` takes them
    #[arg(long)]
    node_cores: Option<String>,
    /// Each has a thread of its own here
    #[arg(long, default_value_t = 4)]
    connections: usize,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// Connect to the node with TLS
    #[arg(long)]
    tls: bool,
    /// Measure only the node
    #[arg(long)]
    without_fio: bool,
    /// More flags for the node
    #[arg(last = true)]
    node_flags: Vec<String>,
}

impl Args {
    pub async fn run(mut self, host: &Host) -> Result<()> {
        self.node_flags.retain(|flag| flag != "--bench");
        let scratch = tempfile::tempdir_in(&self.under)?;
        let (slow, flash) = (scratch.path().join("slow"), scratch.path().join("flash"));
        let size_bytes = self.data.0 + self.data.0 / 8 + (16 << 20);
        let authority = self.tls.then(|| Authority::create(VALID_FOR)).transpose()?;
        let mut rig = Rig::start(
            host,
            authority.as_ref(),
            &format!("{}={size_bytes}", slow.display()),
            &flash,
            &self.node_flags,
        )
        .await?;
        self.node_cores.iter().try_for_each(|cores| rig.confine_to(cores))?;
        let host = &host_for(host, authority.as_ref(), Role::Gateway)?;
        rig.fill(host, self.data.0).await?;
        // From short reads the node learns that its slow disk does not seek, and then reads it as it does flash.
        let (link, mut rng) = (Link::new(host, &rig.address), host.rng());
        for _ in 0..1000 {
            read_anywhere(&link, rig.pieces, 1, Class::Client, &mut rng).await?;
        }
        // fio gets a file of its own, because it would read the holes of the node's without going to the disk.
        if !self.without_fio {
            run_fio(
                &["--rw=write", "--bs=1M", &format!("--size={}", self.data.0)],
                &slow.with_extension("fio"),
            )?;
        }

        println!("depth  fio pages/s  fio pairs/s  node op/s  processor/op  main thread's  cores");
        for &depth in &self.depths {
            let pages = self.fio_rate(&slow.with_extension("fio"), depth, "4096")?;
            let pairs = self.fio_rate(&slow.with_extension("fio"), depth, "8192")?;
            let (before, began) = (rig.processor_seconds()?, host.now());
            let reads = self.read_through_node(host, &rig, depth).await? as f64;
            let (after, elapsed) = (rig.processor_seconds()?, (host.now() - began).as_secs_f64());
            let [all, main] = [0, 1].map(|nth| 1e6 * (after[nth] - before[nth]) / reads);
            let rate = reads / elapsed;
            println!(
                "{depth:5} {pages:12.0} {pairs:12.0} {rate:10.0} {all:10.1} µs {main:11.1} µs {:6.2}",
                all * rate / 1e6
            );
        }
        Ok(())
    }

    async fn read_through_node(&self, host: &Host, rig: &Rig, depth: usize) -> Result<u64> {
        let (each, time, pieces) = (depth / self.connections, Duration::from_secs(self.seconds), rig.pieces);
        let connections = (0..self.connections).map(async |_| {
            let (address, slots) = (rig.address.clone(), self.slots);
            let thread =
                host.start_thread("reader", move |host| Rc::new((host.clone(), Link::new(host, &address))))?;
            let reading = thread.call(move |state| async move {
                let (host, link) = &*state;
                let end = host.now() + time;
                let readers = (0..each).map(async |_| {
                    let (mut rng, mut reads) = (host.rng(), 0);
                    while host.now() < end {
                        read_anywhere(link, pieces, slots, Class::Client, &mut rng).await?;
                        reads += 1;
                    }
                    anyhow::Ok(reads)
                });
                anyhow::Ok(try_join_all(readers).await?.into_iter().sum::<u64>())
            });
            reading.await?
        });
        Ok(try_join_all(connections).await?.into_iter().sum())
    }

    /// Returns fio's better rate: with one job, or with as many as the node has connections.
    fn fio_rate(&self, file: &Path, depth: usize, bytes: &str) -> Result<f64> {
        if self.without_fio {
            return Ok(f64::NAN);
        }
        let rate_with = |jobs: usize| {
            let shape = [
                format!("--numjobs={jobs}"),
                format!("--iodepth={}", depth / jobs),
                format!("--runtime={}", self.seconds),
                format!("--bs={bytes}"),
                "--blockalign=4096".to_owned(),
            ];
            let fixed = ["--rw=randread", "--time_based", "--norandommap", "--group_reporting"];
            let report = run_fio(&[&fixed[..], &shape.each_ref().map(String::as_str)].concat(), file)?;
            report["jobs"][0]["read"]["iops"].as_f64().context("fio reported no rate")
        };
        Ok(rate_with(1)?.max(rate_with(self.connections)?))
    }
}

fn run_fio(flags: &[&str], file: &Path) -> Result<serde_json::Value> {
    let mut fio = Command::new("fio");
    fio.args(["--name=job", "--direct=1", "--ioengine=io_uring", "--output-format=json", "--filename"])
        .arg(file);
    let output = fio.args(flags).output().context("cannot run fio")?;
    ensure!(output.status.success(), "fio: {}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_slice(&output.stdout)?)
}
