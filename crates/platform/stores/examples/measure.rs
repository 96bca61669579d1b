//! Commit latency, throughput and failover on a real store, up to the size of a full cell.
//!
//!     cargo run --release -p weir-stores --example measure -- etcd
//!
//! The stores live in the system's temporary directory, so `TMPDIR` chooses the disk.

#[path = "../tests/stores/members.rs"]
mod members;

use std::cell::RefCell;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use clap::{Parser, ValueEnum};
use futures::future::{join, join_all};
use rustix::process::Signal;
use weir_host::Host;
use weir_metastore::{Follower, Leadership, Records, Replica, Store};
use weir_rpc::serve;
use weir_stores::EmbeddedStore;
use weir_wire::control::ControlCall;

use crate::members::Members;

const VALUE: [u8; 88] = [7; 88];
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Kind {
    Embedded,
    Etcd,
}

#[derive(Parser)]
struct Flags {
    store: Kind,
    /// How many records to store. Each has 100 bytes.
    #[arg(long, default_value_t = 3_000_000)]
    records: u64,
    /// How long the full store takes 5,000 changes a second.
    #[arg(long, default_value_t = 20)]
    seconds: u32,
}

/// A follower that only counts, so that the time leaves out what a controller spends on building its own state.
struct Count(u64);

impl Follower for Count {
    fn reset(&mut self) {
        self.0 = 0;
    }

    fn apply(&mut self, _: &[u8], _: Option<&[u8]>) {
        self.0 += 1;
    }
}

fn main() -> Result<()> {
    let flags = Flags::parse();
    weir_linux::run(async |host| {
        let directory = tempfile::tempdir()?;
        let address = directory.path().join("leader").display().to_string();
        let members = if flags.store == Kind::Etcd { Some(Members::start(&host, 3).await) } else { None };
        let (store, file): (Rc<dyn Store>, _) = match &members {
            Some(members) => (
                members.connect(&host, "weir").await,
                members.directory.path().join("e0.etcd/member/snap/db"),
            ),
            None => {
                let file = directory.path().join("store");
                (Rc::new(EmbeddedStore::open(&file)?), file)
            }
        };
        let replica = Replica::new(&host, store.clone(), &address);
        let bench = Bench {
            leader: replica.campaign(&mut Count(0)).await,
            host: host.clone(),
            records: flags.records,
        };

        bench.closed_loop(1).await;
        bench.closed_loop(256).await;
        bench.confirmations().await?;
        if let Some(members) = &members {
            bench.freeze_each(members).await;
        }
        bench.fill().await?;
        bench.paced("5,000 changes a second, full store", flags.seconds * SECOND).await;
        report_size(&file)?;
        drop(bench);

        let start = host.now();
        let mut count = Count(0);
        drop(replica.campaign(&mut count).await);
        println!("cold start, {} records and changes only counted: {:.2?}", count.0, host.now() - start);
        let (start, mut records) = (host.now(), Records::new());
        let leader = replica.campaign(&mut records).await;
        println!("cold start, {} records into a B-tree: {:.2?}", records.len(), host.now() - start);
        if store.is_shared() {
            warm_failover(&host, store, leader, &address).await?;
        }
        Ok(())
    })?
}

struct Bench {
    host: Host,
    leader: Leadership,
    records: u64,
}

impl Bench {
    fn write(&self, record: u64) {
        self.leader.write(&u128::from(record).to_be_bytes()[4..], Some(&VALUE));
    }

    async fn change(&self) -> Duration {
        let start = self.host.now();
        self.write(self.host.random() % self.records);
        self.leader.durable().await.expect("nobody competes");
        self.host.now() - start
    }

    async fn closed_loop(&self, writers: usize) {
        let (length, waits) = (3 * SECOND, RefCell::new(Vec::new()));
        let end = self.host.now() + length;
        let writer = async |_| {
            while self.host.now() < end {
                let wait = self.change().await;
                waits.borrow_mut().push(wait);
            }
        };
        join_all((0..writers).map(writer)).await;
        let rate = waits.borrow().len() as u64 / length.as_secs();
        report(&format!("{writers} writing, {rate} changes a second"), waits.take());
    }

    async fn confirmations(&self) -> Result<()> {
        let mut waits = Vec::new();
        for _ in 0..1000 {
            let start = self.host.now();
            self.leader.confirm().await?;
            waits.push(self.host.now() - start);
        }
        report("confirming", waits);
        Ok(())
    }

    /// Makes five changes each millisecond, timed from when they were due.
    async fn paced(&self, name: &str, length: Duration) {
        let waits = Rc::new(RefCell::new(Vec::new()));
        let start = self.host.now();
        for tick in 0..length.as_millis() as u64 {
            let due = start + Duration::from_millis(tick);
            self.host.sleep_until(due).await;
            (0..5).for_each(|_| self.write(self.host.random() % self.records));
            let (host, durable, waits) = (self.host.clone(), self.leader.durable(), waits.clone());
            self.host.spawn(async move {
                durable.await.expect("nobody competes");
                waits.borrow_mut().push(host.now() - due);
            });
        }
        self.change().await;
        report(name, waits.take());
    }

    async fn freeze_each(&self, members: &Members) {
        for member in 0..members.endpoints.len() {
            members.signal(member, Signal::STOP);
            self.paced(&format!("member {member} frozen"), 3 * SECOND).await;
            members.signal(member, Signal::CONT);
            self.paced(&format!("member {member} thawed"), 2 * SECOND).await;
        }
    }

    async fn fill(&self) -> Result<()> {
        let start = self.host.now();
        for record in 0..self.records {
            self.write(record);
            if record % 2000 == 0 {
                self.leader.durable().await?;
            }
        }
        self.leader.durable().await?;
        println!("writing {} records: {:.2?}", self.records, self.host.now() - start);
        Ok(())
    }
}

/// Stops `leader` once a standby has had time to load, and times the takeover.
async fn warm_failover(host: &Host, store: Rc<dyn Store>, leader: Leadership, address: &str) -> Result<()> {
    let active = Rc::new(RefCell::new(Some(leader)));
    let seen = active.clone();
    let _server = host.spawn_scoped(serve(host.clone(), host.listen(address)?, move |call, _| {
        if let ControlCall::Ping(_, responder) = call {
            responder.reply(seen.borrow().as_ref().map(drop).ok_or(weir_wire::types::NotActive));
        }
    }));
    let stop = async {
        host.sleep(10 * SECOND).await;
        active.take();
        host.now()
    };
    let (_, stopped) = join(Replica::new(host, store, "standby:1").campaign(&mut Count(0)), stop).await;
    println!("takeover by a warm standby: {:.2?}", host.now() - stopped);
    Ok(())
}

fn report(name: &str, mut waits: Vec<Duration>) {
    waits.sort();
    let [p50, p99, worst] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    println!("{name}: p50 {p50:.2?}, p99 {p99:.2?}, worst {worst:.2?}");
}

fn report_size(file: &Path) -> Result<()> {
    println!("the store's file: {} MiB", file.metadata()?.len() >> 20);
    Ok(())
}
