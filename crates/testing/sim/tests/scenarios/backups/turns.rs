//! No shipment holds up another, or a guest.

use std::pin::pin;
use std::rc::Rc;

use futures::future::join_all;
use weir_admin::backups::{Import, NewBackupSchedule};
use weir_admin::volumes::Create;
use weir_commands::schedules::Plan;
use weir_commands::shipments::Target;
use weir_core::{CellId, Policy};
use weir_host::bucket::Address;
use weir_sim::Machine::{Controller, Mover};
use weir_sim::backups::{Disk, Site};
use weir_sim::mirrors::{EAST, Pair, WEST};
use weir_sim::{Cluster, Shape};
use weir_wire::ErrorCode;
use weir_world::SimBucket;

use super::hydration::end_of;
use super::{MIB, back_up, is_done_within, look_at, noise, start_backup, start_mover, write};
use crate::allocator::held_bytes;
use crate::{MILLISECOND, SECOND, plain_client};

const IMAGE: &str = "file:///vault/disk.raw";

#[test]
fn a_backup_goes_on_while_two_imports_wait_for_room_in_another_cell() {
    let site = Site::new(0, Shape { cells: 2, movers: 1, ..Shape::roomy(8) });
    let (Site { cluster, client }, disk) = (&site, site.create_in(Some(CellId(1)), "disk", MIB, false));
    write(&site, &disk, 0, MIB / 4);
    let mut image = vec![0; 128 << 20];
    image.chunks_mut(16 << 20).for_each(|it| it[..4 << 20].copy_from_slice(&noise(&site, 4 * MIB)));
    cluster.bucket.tamper("disk.raw", Some(image.into()));
    let import = async |name: &str| {
        let (policy, cell) = (Policy::new(3, None).unwrap(), Some(CellId(0)));
        let import =
            Import { url: IMAGE.into(), is_raw: true, volume: name.into(), policy, tenant: None, cell };
        client.import_volume(&client.new_request(), import).await.unwrap()
    };
    for started in cluster.wait("the imports", join_all([import("a"), import("b")])) {
        assert_eq!(end_of(&site, &started), Err(ErrorCode::NoSpace));
    }
    let is_done = is_done_within(&site, &start_backup(&site, "disk"), 60 * SECOND);
    assert!(is_done, "imports that wait for room have stopped another cell's backup");
}

#[test]
fn a_backup_to_a_sound_target_goes_on_while_another_target_is_silent() {
    let site = Site::without_target(Cluster::new(0, Shape::roomy(5)));
    let Site { cluster, client } = &site;
    let far = Target { name: "far".into(), address: Address::Folder("/far".into()), ..Site::target() };
    let buckets = [cluster.bucket.clone(), SimBucket::new(client.host())];
    let (silent, address) = (buckets[1].clone(), far.address.clone());
    start_mover(cluster, Rc::new(move |it| Ok(Rc::new(buckets[usize::from(*it == address)].open()))));
    for target in [Site::target(), far] {
        cluster.wait("a target", client.add_target(target)).unwrap();
    }
    let disks = Vec::from_iter((0..13).map(|nth| site.create(&format!("disk-{nth}"), MIB)));
    disks.iter().for_each(|it| write(&site, it, 0, 4096));
    // A real request to a silent server fails after this long.
    silent.slow_down(120 * SECOND);
    silent.fail(1.0);
    for disk in &disks[1..] {
        cluster.wait("a start", client.back_up(&client.new_request(), &(&disk.name).into(), "far")).unwrap();
    }
    cluster.world.run_for(3 * SECOND);
    let is_done = is_done_within(&site, &start_backup(&site, "disk-0"), 60 * SECOND);
    assert!(is_done, "a silent target has held up a backup to a sound one");

    cluster.world.run_for(55 * SECOND);
    let all = cluster.wait("a list", client.list_shipments()).unwrap();
    let reasons =
        Vec::from_iter(all.into_iter().filter(|it| it.target == "far").map(|it| it.setback.unwrap()));
    let count = |words| reasons.iter().filter(|it| it.contains(words)).count();
    assert_eq!((count("finished no part"), count("waits for its turn")), (4, 8), "{reasons:?}");
}

#[test]
fn guests_go_on_without_controllers_beside_an_import() {
    let site = Site::new(0, Shape { movers: 1, ..Shape::of_mebibytes(&[64; 5]) });
    let (cluster, host) = (&site.cluster, site.client.host());
    let image = noise(&site, 48 * MIB);
    cluster.bucket.tamper("disk.raw", Some(image.clone()));
    site.create("ordinary", 4 * MIB);
    let writer = plain_client(cluster, 1, "ordinary");
    cluster.wait("a write", writer.write(0, noise(&site, MIB))).unwrap();
    cluster.world.run_for(10 * SECOND);
    cluster.world.narrow("m0", 8_000_000);
    let started = cluster.wait("a start", site.import(IMAGE, "new")).unwrap();
    let reader = plain_client(cluster, 1, "new");
    cluster.wait("a write", reader.write(0, image.slice(..4096))).unwrap();
    cluster.wait("a read", reader.read(image.len() as u64 - 4096, 4096)).unwrap();
    cluster.world.run_for(SECOND);
    assert!(!look_at(&site, &started).state.has_ended());
    let credit_bytes = *cluster.status().credit_bytes.get().unwrap();
    assert!(credit_bytes > 4 * MIB, "the credit is only {credit_bytes} bytes");
    cluster.process(Controller(0)).lose_power();

    let goes_on = (0..300).all(|nth| {
        let at = nth * 40_961 * 4096 % image.len();
        let requests = async {
            writer.write(nth as u64 * 4096, noise(&site, 4096)).await.unwrap();
            assert!(reader.read(at as u64, 4096).await.unwrap() == image[at..at + 4096]);
            host.sleep(200 * MILLISECOND).await;
        };
        cluster.world.try_block_on(20 * SECOND, requests).is_some()
    });
    assert!(goes_on, "an import has used up the credit that guests need");
}

/// The count is of the whole world, so it includes the gateway and what the nodes store.
#[test]
fn guests_that_boot_from_many_instant_restores_take_a_bounded_amount_of_memory() {
    const MOST_BYTES: isize = 1 << 30;
    let site = Site::new(0, Shape { movers: 1, ..Shape::of_mebibytes(&[128; 5]) });
    let (cluster, source) = (&site.cluster, site.create("disk", 16 * MIB));
    for at in (0..16).map(|nth| nth * MIB) {
        let ones = vec![1; MIB as usize].into();
        cluster.wait("a write", source.write(site.client.host(), at..at + MIB, ones, false));
    }
    let backup = back_up(&site, &source).name;
    let names = Vec::from_iter((0..256).map(|nth| format!("vm-{nth}")));
    let starts =
        cluster.wait("the starts", join_all(names.iter().map(|it| site.restore_instantly(&backup, it))));
    cluster.process(Mover(0)).crash();
    assert!(starts.into_iter().all(|it| !look_at(&site, &it.unwrap()).state.has_ended()));
    let guests = Vec::from_iter(names.iter().map(|it| plain_client(cluster, 1, it)));
    let read =
        async |guest: &weir_nbd::Client, at| assert!(guest.read(at, 4096).await.unwrap() == [1; 4096][..]);
    let mut reads = pin!(join_all(guests.iter().flat_map(|it| (0..16).map(|nth| read(it, nth * MIB)))));
    assert!(cluster.world.try_block_on(SECOND, &mut reads).is_none());

    let (before, deadline) = (held_bytes(), cluster.world.elapsed() + 120 * SECOND);
    cluster.ensure_running(Mover(0));
    let is_bounded = || held_bytes() - before < MOST_BYTES;
    while is_bounded() && cluster.world.try_block_on(MILLISECOND, &mut reads).is_none() {
        assert!(cluster.world.elapsed() < deadline, "the reads have no answer");
    }
    assert!(is_bounded(), "the mover and the gateway have swollen");
}

#[test]
fn with_four_thousand_backups_due_a_mirror_keeps_its_rpo_and_an_instant_restore_s_guest_reads_within_a_second()
 {
    let sites = Pair::sites(
        0,
        [(); 2].map(|()| Shape { movers: 1, flash_bytes: 64 * MIB, ..Shape::of_mebibytes(&[512; 5]) }),
    );
    let disks = vec![sites[EAST].create("vm", 40 * MIB)];
    let pair = Pair::new(sites, disks);
    let site @ Site { cluster, client } = &pair.sites[WEST];
    cluster.wait("a target", client.add_target(Site::target())).unwrap();
    let source = site.create("disk", 40 * MIB);
    write(site, &source, 39 * MIB, 4096);
    let backup = back_up(site, &source).name;
    cluster.bucket.slow_down(50 * MILLISECOND);

    let names = Vec::from_iter((0..4096).map(|nth| format!("due-{nth}")));
    let create = Create { names: names.clone(), ..Site::creating("", MIB) };
    cluster.wait("the volumes", client.create_volumes(&client.new_request(), create)).unwrap();
    cluster.process(Mover(0)).crash();
    let plan = Some(Plan { every_seconds: 86_400, keep: 1 });
    for group in names.chunks(64).map(|it| Vec::from_iter(it.iter().map(Into::into))) {
        let new = NewBackupSchedule { target: Site::TARGET, plan, is_apart: false, may_delete: false };
        cluster.wait("a schedule", client.set_backup_schedules(&group, new)).unwrap();
    }
    let waiting = || cluster.status().backups.get().unwrap().shipments;
    cluster.wait_until("the backups to fall due", || {
        cluster.world.run_for(SECOND);
        waiting() >= 4096
    });
    cluster.ensure_running(Mover(0));
    pair.wait("the first copy", pair.catch_up());

    cluster.wait("a start", site.restore_instantly(&backup, "new")).unwrap();
    let (restored, began) = (Disk::new("new", source.contents.take()), cluster.world.elapsed());
    cluster.wait("a read", restored.check(client.host(), 39 * MIB..39 * MIB + 4096));
    let took = cluster.world.elapsed() - began;
    assert!(took < SECOND, "the first read has taken {took:?}");
    for _ in 0..12 {
        pair.wait("writes", pair.scribble(3));
        cluster.world.run_for(SECOND);
        let report = pair.wait("a report", pair.report(WEST));
        assert!(!report.is_overdue, "{report:?}");
    }
    assert!((4000..4096).contains(&waiting()), "{} shipments are left", waiting());
}
