//! Clients and a rebuild on a device that nbdkit makes slow, and nbdfuse shows as a file. The node is told nothing.
//!
//! The device does one request at a time, or several as an array does, and each takes the same time. The rebuild is
//! what a node sees of one: reads and puts of 4 MiB in the repair class.

use std::cell::{Cell, RefCell};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{try_join, try_join_all};
use rand::Rng;
use weir_host::Host;
use weir_rpc::Link;
use weir_wire::node::Class;

use crate::rig::{PIECE_SLOTS, Process, Rig, put, read_anywhere, slots_of};

const DEVICE: &str = "4G";
const DATA_BYTES: u64 = 256 << 20;
const CLIENTS_PER_SPINDLE: usize = 4;
const REPAIRS_AT_ONCE: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    /// What each request to the device takes
    #[arg(long, default_value = "4ms")]
    delay: String,
    /// How many requests the device works on at once
    #[arg(long, default_value_t = 1)]
    spindles: usize,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
}

#[derive(Clone, Copy)]
enum Clients {
    None,
    /// They keep the device's queue full.
    Saturating,
    /// One reads now and then, in this class.
    Light(Class),
}

impl Args {
    pub async fn run(self, host: &Host) -> Result<()> {
        let scratch = tempfile::tempdir()?;
        let _mount = Mount::slow_device(host, scratch.path(), &self.delay, self.spindles).await?;
        let device = scratch.path().join("mount/disk");
        let mut rig =
            Rig::start(host, None, &device.display().to_string(), &scratch.path().join("flash"), &[]).await?;
        rig.fill(host, DATA_BYTES).await?;

        println!("{:42} reads/s  p50 ms  p99 ms  repair MB/s", "");
        let next_piece = Cell::new(rig.pieces);
        for (name, clients, repair) in [
            ("saturating clients alone", Clients::Saturating, None),
            ("repair alone", Clients::None, Some(Class::Repair)),
            ("saturating clients and repair", Clients::Saturating, Some(Class::Repair)),
            ("saturating clients and urgent repair", Clients::Saturating, Some(Class::UrgentRepair)),
            ("a light client alone", Clients::Light(Class::Client), None),
            ("a light client and repair", Clients::Light(Class::Client), Some(Class::Repair)),
            (
                "the same, with the client in repair's class",
                Clients::Light(Class::Repair),
                Some(Class::Repair),
            ),
        ] {
            let (mut latencies, repaired) = self.measure(host, &rig, clients, repair, &next_piece).await?;
            let seconds = self.seconds as f64;
            latencies.sort_unstable();
            let ms = |share: f64| {
                latencies
                    .get((latencies.len() as f64 * share) as usize)
                    .map_or(0.0, |it| it.as_secs_f64() * 1e3)
            };
            let (rate, repair_rate) = (latencies.len() as f64 / seconds, repaired / seconds);
            println!("{name:43} {rate:6.0} {:7.1} {:7.1} {:12.1}", ms(0.5), ms(0.99), repair_rate / 1e6);
        }
        Ok(())
    }

    /// Returns the clients' latencies, and the bytes that the rebuild moved in time.
    async fn measure(
        &self,
        host: &Host,
        rig: &Rig,
        clients: Clients,
        repair: Option<Class>,
        next_piece: &Cell<u64>,
    ) -> Result<(Vec<Duration>, f64)> {
        let [client_link, repair_link] = [(); 2].map(|()| Link::new(host, &rig.address));
        let (end, latencies, repaired) =
            (host.now() + Duration::from_secs(self.seconds), RefCell::new(Vec::new()), Cell::new(0.0));
        let (count, class, longest_pause) = match clients {
            Clients::None => (0, Class::Client, Duration::ZERO),
            Clients::Saturating => (CLIENTS_PER_SPINDLE * self.spindles, Class::Client, Duration::ZERO),
            Clients::Light(class) => (1, class, Duration::from_millis(100)),
        };
        let reading = (0..count).map(async |_| {
            let mut rng = host.rng();
            while host.now() < end {
                host.sleep(longest_pause.mul_f64(rng.random())).await;
                let began = host.now();
                read_anywhere(&client_link, rig.pieces, 1, class, &mut rng).await?;
                latencies.borrow_mut().push(host.now() - began);
            }
            anyhow::Ok(())
        });
        let slots = slots_of(0);
        let repairing = repair
            .into_iter()
            .flat_map(|class| (0..REPAIRS_AT_ONCE).map(move |job| (class, job)))
            .map(async |(class, job)| {
                let mut rng = host.rng();
                while host.now() < end {
                    match job % 2 {
                        0 => read_anywhere(&repair_link, rig.pieces, PIECE_SLOTS, class, &mut rng).await?,
                        _ => {
                            put(&repair_link, next_piece.replace(next_piece.get() + 1), class, slots.clone())
                                .await?
                        }
                    }
                    repaired.update(|bytes| bytes + if host.now() < end { slots.len() as f64 } else { 0.0 });
                }
                anyhow::Ok(())
            });
        try_join(try_join_all(reading), try_join_all(repairing)).await?;
        Ok((latencies.take(), repaired.get()))
    }
}

/// A mount that is unmounted when this is dropped.
struct Mount<'a>(&'a Path, Process);

impl<'a> Mount<'a> {
    async fn slow_device(host: &Host, scratch: &'a Path, delay: &str, spindles: usize) -> Result<Self> {
        std::fs::create_dir(scratch.join("mount"))?;
        let mut nbdfuse = Command::new("nbdfuse");
        nbdfuse.arg(scratch.join("mount/disk"));
        nbdfuse.args([
            "--command",
            "nbdkit",
            "-s",
            "--exit-with-parent",
            &format!("--threads={spindles}"),
            "--filter=delay",
        ]);
        nbdfuse.args(["memory", DEVICE, &format!("delay-read={delay}"), &format!("delay-write={delay}")]);
        let mount = Self(scratch, Process(nbdfuse.spawn().context("cannot run nbdfuse")?));
        host.sleep(Duration::from_secs(1)).await;
        Ok(mount)
    }
}

impl Drop for Mount<'_> {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg(self.0.join("mount")).status();
        let _ = self.1.0.kill();
    }
}
