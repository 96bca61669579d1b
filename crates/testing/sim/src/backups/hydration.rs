//! Guests use volumes that are being restored or imported, while every process dies and the bucket fails.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join;
use rand::Rng;
use weir_admin::Result;
use weir_admin::backups::{Import, Restore, Shipment};
use weir_core::Policy;

use super::{Disk, Site, under_faults};
use crate::random_choices::RandomChoices;
use crate::{Machine, Shape};

const REQUESTS_PER_ROUND: usize = 40;
const BETWEEN_REQUESTS: Duration = Duration::from_millis(30);

/// Each read must give the last write or else the source's bytes, and the volume must in the end need its source no more.
pub fn run_with_hydration(seed: u64) {
    let (cells, controllers) = (1 + usize::from(seed % 4 == 3), 1 + 2 * (seed % 2) as usize);
    let site = Site::new(seed, Shape { cells, controllers, movers: 2, ..Shape::roomy(5 * cells) });
    let (cluster, host, mut rng) = (&site.cluster, site.client.host(), site.client.host().rng());
    let source =
        site.create_in(None, "source", rng.one_of([40 << 20, (33 << 20) + 512]), rng.random_bool(0.3));
    site.scribble(&source, 30);
    cluster.wait("a backup", site.back_up(&source));
    site.scribble(&source, 30);
    let backup = cluster.wait("a backup", site.back_up(&source)).name;
    site.take_snapshot(&source, "v1");
    cluster.bucket.tamper("source.raw", Some(source.contents.borrow().image()));

    for (name, url) in [
        ("restored", None),
        ("from-image", Some("file:///vault/source.raw".into())),
        ("from-export", Some(format!("nbd://{}/source@v1", Machine::Gateway(0).nbd_address()))),
    ] {
        let start = async {
            match &url {
                Some(url) => site.import(url, name).await,
                None => site.restore_instantly(&backup, name).await,
            }
        };
        let shipment = cluster.wait("a start", start).unwrap_or_else(|why| panic!("{why}"));
        let disk = Disk::new(name, source.contents.borrow().clone());
        // Otherwise most would be whole before the guest has begun.
        if rng.random_bool(0.7) {
            (0..2).for_each(|nth| cluster.process(Machine::Mover(nth)).crash());
        }
        cluster.bucket.fail(rng.one_of([0.0, 0.05, 0.2]));
        if rng.random_bool(0.3) {
            site.grow(&disk, rng.one_of([512, 3 << 20]));
        }
        let is_whole = Cell::new(false);
        let guest = async {
            let mut rng = host.rng();
            for _ in (0..4).take_while(|_| !is_whole.get()).flat_map(|_| 0..REQUESTS_PER_ROUND) {
                disk.use_somewhere(host, &mut rng).await;
                host.sleep(rng.duration_up_to(BETWEEN_REQUESTS)).await;
            }
        };
        let end = async {
            site.client
                .await_shipments(vec![shipment], &|_, _| ())
                .await
                .unwrap_or_else(|why| panic!("{why}"));
            is_whole.set(true);
        };
        under_faults(&[cluster], join(guest, end));
        (0..2).for_each(|nth| cluster.process(Machine::Mover(nth)).crash());
        site.check_holds(&disk);
        site.check_holds(&site.take_snapshot(&disk, "whole"));
        cluster.heal();
    }
}

impl Site {
    pub async fn restore_instantly(&self, backup: &str, volume: &str) -> Result<Shipment> {
        let restore = || Restore { is_instant: true, ..Self::restoring(backup, volume) };
        self.surely(async |request| self.client.restore_backup(request, restore()).await).await
    }

    pub async fn import(&self, url: &str, volume: &str) -> Result<Shipment> {
        let policy = Policy::new(3, None).expect("three copies are allowed");
        let import = || Import {
            url: url.into(),
            is_raw: false,
            volume: volume.into(),
            policy,
            tenant: None,
            cell: None,
        };
        self.surely(async |request| self.client.import_volume(request, import()).await).await
    }
}
