//! Forty days of backups, restores and a mirror, with a fault on some of them. Every other seed adds a cell.
//!
//! No machine could simulate every tick of so long. So the processes work for a few minutes of each day, and are paused for the
//! rest, while all their clocks go on.

use std::time::Duration;

use rand::{Rng, RngCore};
use weir_admin::backups::{Restore, Shipment};
use weir_commands::schedules::Plan;
use weir_core::CellId;
use weir_nbd::Client;

use super::{EAST, Pair, WEST};
use crate::backups::{Disk, Made, Site};
use crate::random_choices::RandomChoices;
use crate::{Machine, Shape};

const DAYS: u32 = 40;
const DAY: Duration = Duration::from_secs(86_400);
const SECOND: Duration = Duration::from_secs(1);
const MIB: u64 = 1 << 20;
const FIRST_CELL: Option<CellId> = Some(CellId(0));
/// The mirrored disk has this much at the start of each of its sections.
const BYTES_PER_SECTION: u64 = 64 << 10;
const FAULTY_SHARE: f64 = 0.3;
const SECTIONS: u64 = 60;

#[derive(Clone, Copy, Debug)]
enum Fault {
    SlowLinks,
    HungTarget,
    FullCell,
    FrozenGateway,
}

/// Every shipment must end once its fault has, and say until then what it waits for. The mirror must then keep its RPO.
pub fn run_for_forty_days(seed: u64) {
    let (cells, east) = (2 - seed as usize % 2, Shape { movers: 1, ..Shape::roomy(4) });
    let sites = Pair::sites(
        seed,
        [east, Shape { movers: 2, cells, adds_cells_later: true, ..Shape::roomy(4 * cells) }],
    );
    let (vm, host) = (sites[EAST].create("vm", SECTIONS * 16 * MIB), sites[EAST].client.host().clone());
    for at in (0..SECTIONS).map(|nth| nth * 16 * MIB) {
        let data = vec![1; BYTES_PER_SECTION as usize].into();
        sites[EAST].cluster.wait("a write", vm.write(&host, at..at + BYTES_PER_SECTION, data, false));
    }
    let mut pair = Pair::new(sites, vec![vm]);
    let (west, mut rng) = (&pair.sites[WEST], host.rng());
    pair.wait("a target", west.client.add_target(Site::target())).expect("the bucket is empty");
    let disk = west.create_in(FIRST_CELL, "disk", 40 * MIB, false);
    west.scribble(&disk, 20);
    let plan = Some(Plan { every_seconds: DAY.as_secs(), keep: 3 });
    pair.wait("a schedule", west.client.set_backup_schedule(&"disk".into(), Site::TARGET, plan))
        .expect("it is new");
    pair.wait("the first copy", pair.catch_up());

    let mut made = pair.wait("a backup", west.back_up(&disk));
    let day_of_new_cell = rng.random_range(2..DAYS / 2);
    for day in 1..=DAYS {
        if day == day_of_new_cell {
            let Site { cluster, client } = &mut pair.sites[WEST];
            cluster.add_cells();
            cluster.world.run_for(20 * SECOND);
            *client = weir_admin::Client::at(&cluster.world.host(), &cluster.shape.front_addresses());
        }
        let west = &pair.sites[WEST];
        let shipped_bytes = || pair.wait("a report", pair.report(WEST)).volumes[0].shipped_bytes;
        let shipped_before = shipped_bytes();
        sleep_until(&pair, day * DAY);
        pair.wait("writes", pair.scribble(5));
        west.scribble(&disk, 3);
        let fault = rng.one_of([Fault::SlowLinks, Fault::HungTarget, Fault::FullCell, Fault::FrozenGateway]);
        if rng.random_bool(FAULTY_SHARE) {
            let newer = work_through(west, fault, rng.one_of([2, 15, 70]) * SECOND, &disk, &made);
            pair.wait("a deletion", west.delete(&made));
            made = newer.unwrap_or_else(|| pair.wait("a backup", west.back_up(&disk)));
        }

        pair.wait("the mirror", pair.catch_up());
        for _ in 0..Pair::RPO.as_secs() {
            west.cluster.world.run_for(SECOND);
            let report = pair.wait("a report", pair.report(WEST));
            assert!(!report.is_overdue, "on day {day} the mirror is late: {report:?}");
        }
        let bytes = shipped_bytes() - shipped_before;
        assert!(
            bytes < SECTIONS * BYTES_PER_SECTION / 2,
            "on day {day} the mirror has shipped {bytes} bytes"
        );
    }
    assert!(pair.wait("a drill", pair.drill()) == pair.present_state(), "the standby stays behind");
    assert_eq!(
        pair.sites[WEST].listed().len(),
        4,
        "the schedule keeps three, beside the last that was made by hand"
    );
}

fn sleep_until(pair: &Pair, time: Duration) {
    let clusters = pair.sites.each_ref().map(|it| &it.cluster);
    let all =
        clusters.iter().flat_map(|it| it.shape.machines().into_iter().map(|machine| it.process(machine)));
    all.for_each(|it| it.pause());
    clusters[EAST].world.run_for(time - clusters[EAST].world.elapsed());
    clusters.iter().for_each(|it| it.heal());
    clusters[EAST].world.run_for(5 * SECOND);
}

/// Makes a backup and two restores of the last, while the fault strikes. Returns the backup, unless the cell had no room for it.
fn work_through(site: &Site, fault: Fault, time: Duration, disk: &Disk, last: &Made) -> Option<Made> {
    let Site { cluster, client } = site;
    if let Fault::FullCell = fault {
        fill(site);
    }
    let restore = |name: &str, is_instant| {
        let restore = Restore { is_instant, ..Site::restoring(&last.name, name) };
        cluster.wait("a start", site.surely(async |it| client.restore_backup(it, restore.clone()).await))
    };
    let back_up = site.surely(async |it| client.back_up(it, &(&disk.name).into(), Site::TARGET).await);
    let starts = [restore("closed", false), restore("instant", true), cluster.wait("a start", back_up)];
    match fault {
        Fault::FullCell => {}
        Fault::SlowLinks => {
            (0..2).for_each(|nth| cluster.world.narrow(&Machine::Mover(nth).to_string(), 200_000))
        }
        Fault::HungTarget => {
            cluster.bucket.slow_down(30 * SECOND);
            cluster.bucket.fail(1.0);
        }
        Fault::FrozenGateway => cluster.process(Machine::Gateway(0)).pause(),
    }
    cluster.world.run_for(time);
    let unended = || {
        let all = cluster.wait("a list", site.surely(async |_| client.list_shipments().await));
        Vec::from_iter(all.expect("it is worth retrying").into_iter().filter(|it| !it.state.has_ended()))
    };
    let is_own = |it: &Shipment| starts.iter().flatten().any(|own| own.id == it.id);
    for it in unended().into_iter().filter(|it| is_own(it) && time > 60 * SECOND) {
        assert!(it.setback.is_some(), "after {fault:?}, nothing says what holds up {it:?}");
    }

    cluster.heal();
    (0..2).for_each(|nth| cluster.world.narrow(&Machine::Mover(nth).to_string(), u32::MAX));
    cluster.bucket.slow_down(Duration::ZERO);
    cluster.bucket.fail(0.0);
    delete(site, "ballast");
    cluster.wait_until("every shipment to end", || unended().is_empty());
    let [closed, instant, backup] = starts.map(|start| {
        let end = start.and_then(|it| {
            let end = cluster.wait("a look", site.surely(async |_| client.shipment(it.id).await))?;
            end.error.map_or(Ok(end.name), Err)
        });
        let is_for_room = matches!((&end, fault), (Err(why), Fault::FullCell) if why.class == weir_wire::ErrorClass::NoRoom);
        (!is_for_room).then(|| end.unwrap_or_else(|why| panic!("after {fault:?}, a shipment has failed: {why}")))
    });
    for (name, end) in [("closed", closed), ("instant", instant)] {
        end.map_or_else(|| delete(site, name), |_| site.check_and_delete(name, last));
    }
    backup.map(|name| Made { name, states: vec![disk.contents.borrow().clone()] })
}

fn fill(site: &Site) {
    let (cluster, host) = (&site.cluster, site.client.host());
    site.create_in(FIRST_CELL, "ballast", 256 * MIB, false);
    cluster.wait("a full cell", async {
        let guest =
            Client::connect(host, &Machine::Gateway(1).nbd_address(), "ballast").await.expect("it is there");
        let mut data = vec![0; MIB as usize / 4];
        for at in (0..).step_by(data.len()) {
            host.rng().fill_bytes(&mut data);
            if guest.write(at, data.clone().into()).await.is_err() {
                break;
            }
        }
    });
}

fn delete(site: &Site, volume: &str) {
    let deletion = site.surely(async |_| site.client.ensure_deleted(&volume.into(), false, true, true).await);
    site.cluster.wait("a deletion", deletion).expect("nothing keeps it");
}
