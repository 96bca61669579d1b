//! A cluster with a target, and an operator who repeats each command until its outcome is known.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join;
use weir_admin::backups::{Restore, Shipment};
use weir_admin::snapshots::Take;
use weir_admin::volumes::{Create, MakeClones};
use weir_admin::{Client, RequestId, Result};
use weir_commands::shipments::{BackupKey, Target};
use weir_core::{CellId, Policy};
use weir_host::bucket::Address;
use weir_wire::ErrorCode;

use super::{Contents, Disk};
use crate::{Cluster, Shape};

const BETWEEN_WRITES: Duration = Duration::from_millis(40);
const MOST_WRITES_PER_BACKUP: usize = 40;
const BETWEEN_TRIES: Duration = Duration::from_millis(200);

pub struct Site {
    pub client: Client,
    pub cluster: Cluster,
}

/// A whole backup, which must hold exactly one of these states.
#[derive(Clone)]
pub struct Made {
    pub name: String,
    pub states: Vec<Contents>,
}

impl Site {
    pub const TARGET: &str = "vault";

    pub fn new(seed: u64, shape: Shape) -> Self {
        let site = Self::without_target(Cluster::new(seed, shape));
        site.cluster.wait("a target", site.client.add_target(Self::target())).expect("the bucket is empty");
        site
    }

    pub fn without_target(cluster: Cluster) -> Self {
        Self { client: Client::at(&cluster.world.host(), &cluster.shape.front_addresses()), cluster }
    }

    pub fn target() -> Target {
        Target {
            name: Self::TARGET.into(),
            address: Address::Folder("/vault".into()),
            key: BackupKey([7; 32]),
            identity: Default::default(),
        }
    }

    pub fn create(&self, name: &str, size_bytes: u64) -> Disk {
        self.create_in(None, name, size_bytes, false)
    }

    pub fn creating(name: &str, size_bytes: u64) -> Create {
        Create {
            names: vec![name.into()],
            size_bytes,
            policy: Policy::new(3, None).expect("three copies are allowed"),
            compresses: true,
            flash: Default::default(),
            shared: false,
            tenant: None,
            cell: None,
        }
    }

    pub fn create_in(&self, cell: Option<CellId>, name: &str, size_bytes: u64, shared: bool) -> Disk {
        let create = Create { shared, cell, ..Self::creating(name, size_bytes) };
        self.cluster
            .wait("a volume", self.client.create_volumes(&self.client.new_request(), create))
            .expect("there is room");
        let disk = Disk::new(name, Contents::default());
        disk.contents.borrow_mut().size_bytes = size_bytes;
        disk
    }

    /// They come from the snapshot `v1`, which this takes.
    pub fn clones_of(&self, template: &Disk, names: &[&str]) -> Vec<Disk> {
        let (client, snapshot) = (&self.client, format!("{}@v1", template.name));
        let take =
            Take { names: vec![snapshot.clone()], volumes: Vec::new(), together: false, unix_seconds: 0 };
        self.cluster
            .wait("a snapshot", client.take_snapshots(&client.new_request(), take))
            .expect("there is room");
        let clones = MakeClones {
            snapshot: snapshot.into(),
            names: names.iter().map(|&it| it.into()).collect(),
            shared: false,
            tenant: None,
        };
        self.cluster
            .wait("clones", client.clone_snapshot(&client.new_request(), clones))
            .expect("there is room");
        names.iter().map(|name| Disk::new(name, template.contents.borrow().clone())).collect()
    }

    pub fn grow(&self, disk: &Disk, by_bytes: u64) {
        disk.disconnect();
        disk.contents.borrow_mut().size_bytes += by_bytes;
        let (volume, size_bytes) = (disk.name.as_str().into(), disk.contents.borrow().size_bytes);
        self.cluster
            .wait("a growth", self.surely(async |_| self.client.grow_volume(&volume, size_bytes).await))
            .expect("it grows");
    }

    pub fn scribble(&self, disk: &Disk, writes: usize) {
        let host = self.cluster.world.host();
        (0..writes).for_each(|_| self.cluster.wait("a write", disk.scribble(&host, &mut host.rng(), 12)));
    }

    pub async fn surely<T>(&self, command: impl AsyncFn(&RequestId) -> Result<T>) -> Result<T> {
        let request = self.client.new_request();
        loop {
            match self.client.changing(Box::pin(command(&request))).await {
                Err(why) if why.class.is_worth_retrying() => self.client.host().sleep(BETWEEN_TRIES).await,
                outcome => return outcome,
            }
        }
    }

    pub async fn ship(&self, start: impl AsyncFn(&RequestId) -> Result<Shipment>) -> Result<Shipment> {
        let started = self.surely(start).await?;
        Ok(self.client.await_shipments(vec![started], &|_, _| ()).await?.remove(0))
    }

    pub async fn try_back_up(&self, volume: &str) -> Result<Shipment> {
        self.ship(async |request| self.client.back_up(request, &volume.into(), Self::TARGET).await).await
    }

    pub async fn back_up(&self, disk: &Disk) -> Made {
        let states = vec![disk.contents.borrow().clone()];
        Made {
            name: self
                .try_back_up(&disk.name)
                .await
                .unwrap_or_else(|why| panic!("a backup has failed: {why}"))
                .name,
            states,
        }
    }

    /// The guest writes single blocks meanwhile, one at a time.
    pub async fn back_up_under_load(&self, disk: &Disk) -> Made {
        let (host, is_done, mut states) =
            (self.client.host(), Cell::new(false), vec![disk.contents.borrow().clone()]);
        let load = async {
            while !is_done.get() && states.len() < MOST_WRITES_PER_BACKUP {
                disk.scribble(host, &mut host.rng(), 1).await;
                states.push(disk.contents.borrow().clone());
                host.sleep(BETWEEN_WRITES).await;
            }
        };
        let backup = async {
            let made = self.back_up(disk).await;
            is_done.set(true);
            made
        };
        let ((), Made { name, .. }) = join(load, backup).await;
        Made { name, states }
    }

    pub fn restoring(backup: &str, volume: &str) -> Restore {
        Restore {
            target: Self::TARGET.into(),
            backup: backup.into(),
            volume: volume.into(),
            policy: None,
            flash: None,
            tenant: None,
            cell: None,
            is_instant: false,
        }
    }

    pub async fn try_restore(&self, backup: &str, volume: &str) -> Result<Shipment> {
        self.ship(async |request| self.client.restore_backup(request, Self::restoring(backup, volume)).await)
            .await
    }

    /// A client keeps trying the volume meanwhile, and must never be shown a part of it.
    pub async fn restore(&self, made: &Made, volume: &str) {
        let (host, is_done) = (self.client.host(), Cell::new(false));
        let peek = async {
            while !is_done.get() {
                if let Ok(Ok(seen)) = host.timeout(10 * BETWEEN_TRIES, Contents::of(host, volume)).await {
                    assert!(made.states.contains(&seen), "{volume} has been read before it was whole");
                }
                host.sleep(BETWEEN_WRITES).await;
            }
        };
        let restore = async {
            self.try_restore(&made.name, volume)
                .await
                .unwrap_or_else(|why| panic!("a restore has failed: {why}"));
            is_done.set(true);
        };
        join(peek, restore).await;
    }

    pub async fn try_verify(&self, backup: &str) -> Result<Shipment> {
        self.ship(async |request| self.client.verify_backup(request, Self::TARGET, backup).await).await
    }

    pub async fn try_delete(&self, backup: &str) -> Result<Shipment> {
        self.ship(async |request| self.client.delete_backup(request, Self::TARGET, backup).await).await
    }

    pub async fn delete(&self, made: &Made) {
        match self.try_delete(&made.name).await {
            Err(why) if why.code != ErrorCode::NoSuchBackup => panic!("a deletion has failed: {why}"),
            _ => {}
        }
    }

    pub fn listed(&self) -> Vec<String> {
        let listed = self
            .cluster
            .wait("a list", self.surely(async |_| self.client.list_backups(Self::TARGET, None).await));
        listed.expect("the bucket is sound").into_iter().map(|it| it.name).collect()
    }

    /// Restores a backup, and compares it.
    pub fn check(&self, made: &Made) {
        let volume = format!("check-{:x}", self.client.host().random());
        self.cluster.wait("a restore", self.restore(made, &volume));
        self.check_and_delete(&volume, made);
    }

    pub fn check_and_delete(&self, volume: &str, made: &Made) {
        let mut seen = None;
        self.cluster.wait_until("the restored volume to be read", || {
            seen = self.cluster.wait("a read", Contents::of(self.client.host(), volume)).ok();
            seen.is_some()
        });
        assert!(
            seen.is_some_and(|it| made.states.contains(&it)),
            "{} is restored as no state of its source",
            made.name
        );
        let deletion =
            self.surely(async |_| self.client.ensure_deleted(&volume.into(), false, true, true).await);
        self.cluster.wait("a deletion", deletion).expect("nothing keeps it");
    }
}
