//! Guests beside a backup at full speed.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join;
use rand::Rng;
use weir_sim::Shape;
use weir_sim::backups::Site;

use super::{MIB, write};
use crate::{MILLISECOND, SECOND, plain_client};

/// Returns the times of a guest's requests while `is_over` says no, from the shortest to the longest.
async fn times_of_guest(site: &Site, guest: &weir_nbd::Client, is_over: impl Fn() -> bool) -> Vec<Duration> {
    let (host, mut times) = (site.client.host(), Vec::new());
    while !is_over() {
        let (offset, began) = (host.rng().random_range(0..256) * 4096, host.now());
        match times.len() % 4 {
            0 => guest.write(offset, vec![times.len() as u8 | 1; 4096].into()).await.unwrap(),
            _ => drop(guest.read(offset, 4096).await.unwrap()),
        }
        times.push(host.now() - began);
        host.sleep(2 * MILLISECOND).await;
    }
    times.sort();
    times
}

#[test]
fn a_guest_keeps_its_ten_milliseconds_beside_a_backup_and_a_restore() {
    let site = Site::new(
        0,
        Shape { movers: 1, max_extent_slots: 1024, flash_bytes: 16 * MIB, ..Shape::of_mebibytes(&[256; 6]) },
    );
    let (cluster, host) = (&site.cluster, site.client.host());
    let (disk, _) = (site.create("disk", 64 * MIB), site.create("guest", MIB));
    (0..64).for_each(|nth| write(&site, &disk, nth * MIB, MIB));
    let guest = plain_client(cluster, 0, "guest");
    cluster.wait("a write", guest.write(0, vec![1; MIB as usize].into())).unwrap();
    let warm_at = host.now() + 20 * SECOND;
    cluster.wait("the guest", times_of_guest(&site, &guest, || host.now() > warm_at));

    let is_over = Cell::new(false);
    let shipments = async {
        let name = site.back_up(&disk).await.name;
        site.try_restore(&name, "restored").await.unwrap();
        is_over.set(true);
    };
    let (times, ()) =
        cluster.wait("the shipments", join(times_of_guest(&site, &guest, || is_over.get()), shipments));
    let p99 = times[times.len() * 99 / 100];
    assert!(times.len() > 300 && p99 < 10 * MILLISECOND, "the p99 of {} requests is {p99:?}", times.len());
}

/// Returns the MiB a second at which they are backed up right after they have been written.
fn speed_of_scattered_changes(spindles: u32, guest_stays: bool) -> f64 {
    let nodes = Shape::of_mebibytes(&[1024; 8]);
    let site =
        Site::new(0, Shape { movers: 1, spindles, max_extent_slots: 2048, flash_bytes: 128 * MIB, ..nodes });
    let (cluster, host) = (&site.cluster, site.client.host());
    let disk = site.create("disk", 1024 * MIB);
    super::back_up(&site, &disk);
    let guest = plain_client(cluster, 0, "disk");
    for _ in 0..300 {
        let write = |_| guest.write(host.rng().random_range(0..1 << 16) << 14, vec![7; 12 << 10].into());
        cluster
            .wait(
                "writes",
                join(futures::future::try_join_all((0..16).map(write)), host.sleep(16 * MILLISECOND)),
            )
            .0
            .unwrap();
    }
    let _guest = guest_stays.then_some(guest);
    let began = host.now();
    super::back_up(&site, &disk);
    300.0 * 16.0 * 12.0 / 1024.0 / (host.now() - began).as_secs_f64()
}

#[test]
fn scattered_changes_are_backed_up_at_thirty_mebibytes_a_second_right_after_they_are_written() {
    let mib_per_second = speed_of_scattered_changes(4, true);
    assert!(mib_per_second >= 30.0, "{mib_per_second} MiB/s");
}

#[test]
fn a_guest_that_has_left_no_longer_holds_a_backup_back() {
    let [beside_it, after_it] = [true, false].map(|stays| speed_of_scattered_changes(2, stays));
    assert!(after_it > 1.2 * beside_it, "{beside_it} MiB/s beside the guest, and {after_it} after it");
}
