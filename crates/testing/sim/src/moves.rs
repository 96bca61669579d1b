//! Volumes go back and forth between cells, while their guests keep trying to write and every process dies.

use std::cell::Cell;
use std::time::Duration;

use futures::future::{join, join_all};
use rand::Rng;
use rand::seq::IndexedRandom;
use weir_admin::Result;
use weir_admin::snapshots::Take;
use weir_commands::snapshots::volume_name_of;
use weir_core::CellId;
use weir_wire::ErrorCode;

use crate::backups::{Contents, Disk, Site, under_faults};
use crate::random_choices::RandomChoices;
use crate::{Cluster, Shape};

const ROUNDS: usize = 5;
const BETWEEN_TRIES: Duration = Duration::from_millis(130);

/// No acknowledged write may be lost, and no snapshot change, whether a move ends or is called off.
pub fn run_with_moves(seed: u64) {
    let (cells, controllers) = (2 + usize::from(seed % 4 == 3), 1 + 2 * (seed % 2) as usize);
    let keep_deleted = Shape::TIMES_TO_KEEP_DELETED[seed as usize / 2 % Shape::TIMES_TO_KEEP_DELETED.len()];
    let site = Site::without_target(Cluster::new(
        seed,
        Shape { cells, controllers, movers: 2, keep_deleted, ..Shape::roomy(4 * cells) },
    ));
    let (host, mut rng) = (site.client.host(), site.client.host().rng());
    let size_bytes = rng.one_of([8 << 20, (40 << 20) + 512, 1 << 31]);
    let template = site.create_in(None, "golden", size_bytes, rng.random_bool(0.3));
    site.scribble(&template, 20);
    let mut disks = site.clones_of(&template, &["a", "b"]);
    let mut snapshots = vec![Disk::new("golden@v1", template.contents.borrow().clone())];
    disks.push(template);
    for round in 0..ROUNDS {
        for disk in &disks {
            site.scribble(disk, rng.one_of([0, 3, 10]));
            snapshots.extend(rng.random_bool(0.4).then(|| site.take_snapshot(disk, &format!("s{round}"))));
        }
        if rng.random_bool(0.3) {
            site.grow(disks.choose(&mut rng).expect("there are some"), rng.one_of([512, 20 << 20]));
        }
        if rng.random_bool(0.3) {
            site.roll_back(&disks, snapshots.choose(&mut rng).expect("there are some"));
        }
        let travel = async |disk: &Disk| {
            let (mut rng, is_done) = (host.rng(), Cell::new(false));
            let to = CellId(rng.random_range(0..cells as u16));
            let patience = rng.random_bool(0.3).then(|| rng.duration_up_to(Duration::from_secs(3)));
            let guest = async {
                disk.disconnect();
                for _ in (0..3).take_while(|_| !is_done.get()) {
                    host.sleep(host.rng().duration_up_to(Duration::from_secs(1))).await;
                    disk.scribble(host, &mut host.rng(), 4).await;
                    disk.disconnect();
                }
            };
            let operator = async {
                if let Some(patience) = patience {
                    let _whatever_it_has_come_to =
                        host.timeout(patience, site.try_move(&disk.name, to)).await;
                    let _unless_too_late = site
                        .surely(async |_| site.client.cancel_move(&disk.name.as_str().into()).await)
                        .await;
                } else {
                    site.move_to(&disk.name, to).await;
                }
                is_done.set(true);
            };
            join(guest, operator).await;
        };
        under_faults(&[&site.cluster], join_all(disks.iter().map(&travel)));
        site.await_end_of_moves();
        disks.iter().chain(&snapshots).for_each(|it| site.check_holds(it));
    }
    site.check_has_only(&["a", "b", "golden"]);
}

impl Site {
    /// Returns what it holds, under its name.
    pub fn take_snapshot(&self, disk: &Disk, name: &str) -> Disk {
        let name = format!("{}@{name}", disk.name);
        let take =
            || Take { names: vec![name.clone()], volumes: Vec::new(), together: false, unix_seconds: 0 };
        let taken = self.surely(async |request| self.client.take_snapshots(request, take()).await);
        self.cluster.wait("a snapshot", taken).expect("there is room");
        Disk::new(&name, disk.contents.borrow().clone())
    }

    /// The volume's snapshots then lie on two branches, and it may have shrunk.
    pub fn roll_back(&self, disks: &[Disk], snapshot: &Disk) {
        let disk =
            disks.iter().find(|it| it.name == volume_name_of(&snapshot.name)).expect("none is deleted");
        disk.disconnect();
        self.cluster.wait_until("a rollback", || {
            let rollback = self.surely(async |request| {
                let found = self.client.find_snapshots(&[snapshot.name.as_str().into()]).await?;
                self.client.roll_back(request, &found).await
            });
            self.cluster.wait("a rollback", rollback).is_ok()
        });
        disk.contents.replace(snapshot.contents.borrow().clone());
    }

    /// It waits until the volume has no client.
    pub async fn try_move(&self, name: &str, to: CellId) -> Result<()> {
        loop {
            match self.surely(async |_| self.client.move_volume(&name.into(), to).await).await {
                Ok(Some(it)) => return self.client.await_move(&it, &|_, _| ()).await,
                Err(why) if matches!(why.code, ErrorCode::VolumeInUse | ErrorCode::VolumeClosed) => {}
                outcome => return outcome.map(drop),
            }
            self.client.host().sleep(BETWEEN_TRIES).await;
        }
    }

    pub async fn move_to(&self, name: &str, to: CellId) {
        self.try_move(name, to).await.unwrap_or_else(|why| panic!("{why}"));
        let volume = self.surely(async |_| self.client.volume(&name.into()).await).await;
        assert_eq!(volume.map(|it| (it.cell, it.closed_for)), Ok((to, None)), "{name}");
    }

    pub fn moves_in(&self, cell: usize) -> Vec<weir_commands::moves::Stage> {
        let call = weir_commands::moves::ListMoves { gate: weir_core::compat::Gate::early() };
        self.cluster.ask_cell(cell, &call).under_way.iter().map(|it| it.stage).collect()
    }

    pub fn await_end_of_moves(&self) {
        let cells = 0..self.cluster.shape.cells;
        self.cluster.wait_until("the moves to end", || cells.clone().all(|it| self.moves_in(it).is_empty()));
    }

    #[track_caller]
    pub fn check_holds(&self, disk: &Disk) {
        let mut seen = None;
        self.cluster.wait_until(&format!("{} to be read", disk.name), || {
            seen = self.cluster.wait("a read", Contents::of(self.client.host(), &disk.name)).ok();
            seen.is_some()
        });
        assert!(seen.as_ref() == Some(&disk.contents.borrow()), "{} differs", disk.name);
    }

    /// Returns false if the snapshot has been deleted meanwhile. Otherwise it must hold what the `disk` does.
    pub fn holds_unless_it_is_gone(&self, snapshot: &str, disk: &Disk) -> bool {
        match self.cluster.wait("a read", Contents::of(self.client.host(), snapshot)) {
            Ok(seen) => assert!(seen == *disk.contents.borrow(), "{snapshot} differs"),
            Err(why @ weir_nbd::ClientError::Failed { .. }) => panic!("{snapshot} cannot be read: {why}"),
            Err(_) => return false,
        }
        true
    }

    /// Nothing of a move is left, but for the copies of templates.
    #[track_caller]
    pub fn check_has_only(&self, names: &[&str]) {
        self.await_end_of_moves();
        let all = (0..self.cluster.shape.cells)
            .flat_map(|it| self.cluster.ask_cell(it, &weir_commands::admin::ListVolumes));
        let mut found = Vec::from_iter(all.map(|it| it.info.name).filter(|it| !it.starts_with("template-")));
        found.sort();
        assert_eq!(found, names);
        let snapshots =
            self.cluster.wait("a list", self.surely(async |_| self.client.list_snapshots(&[], 0).await));
        let snapshots = snapshots.expect("the cells are up").items;
        assert!(snapshots.iter().all(|it| !it.name.contains("@moving-")), "a move has left its snapshot");
    }
}
