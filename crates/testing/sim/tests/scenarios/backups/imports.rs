//! An import knows its source by its contents, and takes only raw disks.

use std::pin::pin;

use bytes::Bytes;
use weir_admin::backups::{Import, Shipment};
use weir_core::Policy;
use weir_nbd::Errno;
use weir_sim::Machine::{Controller, Gateway, Mover};
use weir_sim::backups::{Disk, Site};
use weir_sim::{Cluster, Shape};
use weir_wire::{ErrorCode, WarningCode};
use weir_world::BucketFaults;

use super::hydration::{await_whole, end_of, read};
use super::{MIB, with_disk, write};
use crate::{SECOND, plain_client};

const IMAGE: &str = "file:///vault/disk.raw";
/// No sample of the disks below lies here.
const UNSAMPLED: u64 = 39 * MIB + 8192;
/// It takes about ten seconds to read this much from a slow bucket.
const LARGE: u64 = 1024 * MIB;

fn with_slow_bucket() -> Site {
    let site = Site::new(0, Shape { movers: 1, ..Shape::roomy(5) });
    site.cluster.bucket.slow_down(SECOND / 7);
    site
}

fn put(site: &Site, path: &str, image: &Bytes) {
    site.cluster.bucket.tamper(path, Some(image.clone()));
}

/// The mover has had no time to copy anything, and is down.
fn begin(site: &Site, url: &str, name: &str) -> Shipment {
    let shipment = site.cluster.wait("a start", site.import(url, name)).unwrap();
    site.cluster.process(Mover(0)).crash();
    shipment
}

fn differing_at(image: &Bytes, at: u64) -> Bytes {
    let mut other = image.to_vec();
    other[at as usize] ^= 1;
    other.into()
}

/// It has a block of each of those bytes at its place, and takes little memory.
fn large_with(blocks: &[(u64, u8)]) -> Bytes {
    let mut image = vec![0; LARGE as usize];
    blocks.iter().for_each(|&(at, byte)| image[at as usize..][..4096].fill(byte));
    image.into()
}

fn again(site: &Site, url: &str, is_forced: bool) -> Result<Shipment, ErrorCode> {
    let outcome = site.cluster.wait("a source", site.client.import_again(&"new".into(), url, is_forced));
    outcome.map_err(|why| why.code)
}

fn await_done(site: &Site, shipment: &Shipment) {
    let look = || site.cluster.wait("a look", site.client.shipment(shipment.id)).unwrap();
    site.cluster.wait_until("the end", || look().state.has_ended());
    assert_eq!(look().error, None);
}

#[test]
fn an_image_that_is_replaced_or_removed_gives_errors_until_a_copy_of_it_is_back() {
    let (site, source) = with_disk(1);
    let image = source.contents.borrow().image();
    let harms = [
        Some(vec![7; image.len()].into()),
        Some(image.slice(512..)),
        Some(differing_at(&image, UNSAMPLED)),
        None,
    ];
    for (nth, harm) in harms.into_iter().enumerate() {
        put(&site, "disk.raw", &image);
        let disk = Disk::new(&format!("new-{nth}"), source.contents.borrow().clone());
        let shipment = begin(&site, IMAGE, &disk.name);
        write(&site, &disk, 4096, 4096);
        site.cluster.bucket.tamper("disk.raw", harm);
        site.cluster.restart(Controller(0));
        site.cluster.heal();
        assert_eq!(end_of(&site, &shipment), Err(ErrorCode::WrongSource));
        assert!(site.cluster.status().warns(WarningCode::HydrationHeldUp));
        assert_eq!(read(&site, &disk.name, UNSAMPLED), Err(Errno::Io));
        put(&site, "disk.raw", &image);
        await_whole(&site, &disk);
    }
}

#[test]
fn a_bad_sector_in_a_sample_leaves_the_rest_of_the_image_readable() {
    for bad in [512, MIB] {
        let (site, source) = with_disk(1);
        write(&site, &source, UNSAMPLED, 4096);
        let image = source.contents.borrow().image();
        put(&site, "disk.raw", &image);
        begin(&site, IMAGE, "new");
        site.cluster.bucket.set_faults(BucketFaults { bad_offsets: vec![bad], ..Default::default() });
        site.cluster.heal();
        assert_eq!(read(&site, "new", UNSAMPLED), Ok(image.slice(UNSAMPLED as usize..).slice(..4096)));
        site.cluster.bucket.set_faults(BucketFaults::default());
        await_whole(&site, &Disk::new("new", source.contents.borrow().clone()));
    }
}

#[test]
fn a_stretch_that_has_given_errors_for_a_few_seconds_still_gets_its_checksum() {
    let site = with_slow_bucket();
    let (cluster, bad) = (&site.cluster, 300 * MIB + 8192);
    let image = large_with(&[(bad, 1)]);
    put(&site, "disk.raw", &image);
    cluster.bucket.show_versions(false);
    cluster.bucket.set_faults(BucketFaults { bad_offsets: vec![bad], ..Default::default() });
    let shipment = cluster.wait("a start", site.import(IMAGE, "new")).unwrap();
    // It has then given up on that chunk, and is still in its first pass.
    let first_requests = cluster.bucket.requests();
    cluster.wait_until("most of the first pass", || cluster.bucket.requests() > first_requests + 850);
    cluster.bucket.set_faults(BucketFaults::default());
    cluster.wait_until("the copy", || super::look_at(&site, &shipment).done_bytes > 0);
    put(&site, "disk.raw", &differing_at(&image, bad));
    assert_eq!(end_of(&site, &shipment), Err(ErrorCode::WrongSource));
}

#[test]
fn an_image_that_is_touched_all_the_time_gives_no_error() {
    let (site, source) = with_disk(1);
    let (host, image) = (site.client.host(), source.contents.borrow().image());
    put(&site, "disk.raw", &image);
    let (shipment, disk) = (begin(&site, IMAGE, "new"), Disk::new("new", source.contents.borrow().clone()));
    site.cluster.heal();
    for _ in 0..30 {
        put(&site, "disk.raw", &image);
        site.cluster.wait("a request", disk.use_somewhere(host, &mut host.rng()));
    }
    end_of(&site, &shipment).unwrap();
    site.check_holds(&disk);
}

#[test]
fn an_export_that_is_replaced_by_a_sibling_gives_none_of_its_blocks() {
    let (site, first) = with_disk(1);
    let Site { cluster, client } = &site;
    let siblings = site.clones_of(&first, &["ada", "bob"]);
    siblings.iter().for_each(|it| write(&site, it, UNSAMPLED, 4096));
    let contents = site.take_snapshot(&siblings[0], "v1").contents.into_inner();
    site.take_snapshot(&siblings[1], "v1");
    siblings.iter().for_each(Disk::disconnect);
    let url_of = |name| format!("nbd://{}/{name}@v1", Gateway(0).nbd_address());
    let shipment = begin(&site, &url_of("ada"), "new");
    cluster.restart(Gateway(0));
    for (from, to) in [("ada", "away"), ("bob", "ada")] {
        let _unless_it_is_free = cluster.wait("a release", client.release_name(to));
        let (request, volume) = (client.new_request(), from.into());
        cluster.wait_until("a rename", || {
            cluster.wait("a try", client.rename_volume(&request, &volume, to, true)).is_ok()
        });
    }
    cluster.heal();
    assert_eq!(end_of(&site, &shipment), Err(ErrorCode::WrongSource));
    assert_eq!(read(&site, "new", UNSAMPLED), Err(Errno::Io));

    assert_eq!(again(&site, &url_of("ada"), false).unwrap_err(), ErrorCode::WrongSource);
    end_of(&site, &again(&site, &url_of("away"), false).unwrap()).unwrap();
    site.check_holds(&Disk::new("new", contents));
}

#[test]
fn a_large_image_is_not_mixed_with_a_sibling_that_comes_before_it_has_been_read_through() {
    let (early, late) = (LARGE - 300 * MIB + 8192, LARGE - 200 * MIB + 8192);
    for (has_tags, is_restarted) in [(true, true), (true, false), (false, true)] {
        let site = with_slow_bucket();
        let (cluster, image) = (&site.cluster, large_with(&[(early, 1), (late, 2)]));
        cluster.bucket.show_versions(has_tags);
        put(&site, "disk.raw", &image);
        let shipment = cluster.wait("a start", site.import(IMAGE, "new")).unwrap();
        assert_eq!(read(&site, "new", early).unwrap(), vec![1; 4096]);
        cluster.world.run_for(2 * SECOND);
        put(&site, "disk.raw", &large_with(&[(early, 3), (late, 4)]));
        if is_restarted {
            cluster.restart(Mover(0));
        }
        assert_eq!(read(&site, "new", late), Err(Errno::Io));
        assert_eq!(end_of(&site, &shipment), Err(ErrorCode::WrongSource));
        put(&site, "disk.raw", &image);
        await_done(&site, &shipment);
        assert_eq!([early, late].map(|at| read(&site, "new", at).unwrap()[0]), [1, 2]);
    }
}

#[test]
fn a_server_without_tags_cannot_slip_another_image_in_at_any_moment() {
    let (early, late) = (10 * MIB + 8192, LARGE - 200 * MIB + 8192);
    // The first differs in its samples. The second is found out only by what has been read of the first.
    for (sign, seconds) in [(0, 0), (0, 4), (early, 4)] {
        let site = with_slow_bucket();
        let cluster = &site.cluster;
        cluster.bucket.show_versions(false);
        put(&site, "disk.raw", &large_with(&[(sign, 1), (late, 2)]));
        let shipment = cluster.wait("a start", site.import(IMAGE, "new")).unwrap();
        cluster.world.run_for(seconds * SECOND);
        put(&site, "disk.raw", &large_with(&[(late, 4)]));
        assert!(sign > 0 || read(&site, "new", late) == Err(Errno::Io));
        assert_eq!(end_of(&site, &shipment), Err(ErrorCode::WrongSource));
        cluster.world.run_for(25 * SECOND);
        assert!(cluster.wait("a report", site.client.volume(&"new".into())).unwrap().hydrating);
    }
}

#[test]
#[should_panic(expected = "the volume has become the sibling")]
fn a_sibling_that_differs_only_where_nothing_has_been_read_is_noticed() {
    let (site, late) = (with_slow_bucket(), LARGE - 200 * MIB + 8192);
    put(&site, "disk.raw", &large_with(&[(late, 1)]));
    begin(&site, IMAGE, "new");
    put(&site, "disk.raw", &large_with(&[(late, 2)]));
    site.cluster.heal();
    assert_eq!(read(&site, "new", late), Err(Errno::Io), "the volume has become the sibling");
}

#[test]
fn a_guest_s_read_waits_behind_only_a_few_chunks_of_an_export() {
    let site = Site::new(0, Shape { movers: 1, ..Shape::of_mebibytes(&[256; 5]) });
    let (cluster, host, source) = (&site.cluster, site.client.host(), site.create("disk", 64 * MIB));
    (0..64).for_each(|nth| write(&site, &source, nth * MIB, MIB));
    site.take_snapshot(&source, "v1");
    begin(&site, &format!("nbd://{}/disk@v1", Gateway(0).nbd_address()), "new");
    let guest = plain_client(cluster, 1, "new");
    cluster.wait("a write", guest.write(0, vec![1; 4096].into())).unwrap();
    // A chunk passes this twice, so each takes a quarter of a second.
    cluster.world.narrow(&Gateway(0).to_string(), 8 << 20);
    cluster.restart(Mover(0));
    let [_with_the_opening, waits @ ..] = [60, 61, 62, 63].map(|nth| {
        let began = host.now();
        cluster.wait("a read", guest.read(nth * MIB, 4096)).unwrap();
        host.now() - began
    });
    assert!(waits.iter().all(|it| *it < 3 * SECOND), "{waits:?}");
}

#[test]
fn an_operator_gives_an_import_its_source_under_another_url_and_another_disk_only_by_force() {
    let (site, source) = with_disk(1);
    let image = source.contents.borrow().image();
    put(&site, "disk.raw", &image);
    let (shipment, disk) = (begin(&site, IMAGE, "new"), Disk::new("new", source.contents.borrow().clone()));
    write(&site, &disk, 4096, 4096);
    site.cluster.bucket.tamper("disk.raw", None);
    put(&site, "short.raw", &image.slice(512..));
    put(&site, "mended.raw", &differing_at(&image, 5000));
    site.cluster.heal();
    assert_eq!(end_of(&site, &shipment), Err(ErrorCode::WrongSource));
    for (name, is_forced) in [("disk", true), ("short", true), ("mended", false)] {
        let outcome = again(&site, &format!("file:///vault/{name}.raw"), is_forced);
        assert_eq!(outcome.unwrap_err(), ErrorCode::WrongSource, "{name}");
    }
    end_of(&site, &again(&site, "file:///vault/mended.raw", true).unwrap()).unwrap();
    site.check_holds(&disk);
    assert_eq!(again(&site, "file:///vault/mended.raw", false).unwrap_err(), ErrorCode::NoSuchShipment);
}

#[test]
fn an_import_that_began_before_the_finish_of_an_upgrade_goes_on_from_a_touched_image_at_the_operator_s_word()
{
    let site = Site::without_target(Cluster::at_last_version(0, Shape { movers: 1, ..Shape::roomy(5) }));
    let image = Bytes::from(vec![7; 3 << 20]);
    put(&site, "disk.raw", &image);
    end_of(&site, &site.cluster.wait("a start", site.import(IMAGE, "first")).unwrap()).unwrap();
    let shipment = begin(&site, IMAGE, "new");
    put(&site, "disk.raw", &image);
    site.cluster.heal();
    assert_eq!(end_of(&site, &shipment), Err(ErrorCode::WrongSource));
    site.cluster.finish_upgrade();
    assert_eq!(again(&site, IMAGE, false).unwrap_err(), ErrorCode::WrongSource);
    end_of(&site, &again(&site, IMAGE, true).unwrap()).unwrap();
    assert_eq!(read(&site, "new", 2 * MIB).unwrap(), image[..4096]);
}

#[test]
fn an_export_that_holds_a_container_is_refused_unless_the_operator_says_that_it_is_raw() {
    let (site @ Site { cluster, client }, disk) = &with_disk(1);
    let header = Bytes::from([&b"QFI\xfb"[..], &[0; 508]].concat());
    cluster.wait("a write", disk.write(client.host(), 0..512, header, false));
    site.take_snapshot(disk, "v1");
    let import = |is_raw| {
        let (url, policy) =
            (format!("nbd://{}/disk@v1", Gateway(0).nbd_address()), Policy::new(3, None).unwrap());
        let import = Import { url, is_raw, volume: "new".into(), policy, tenant: None, cell: None };
        cluster.wait("a start", client.import_volume(&client.new_request(), import))
    };
    let why = import(false).unwrap_err();
    assert!(why.message.contains("qcow2") && why.message.contains("--raw") && !why.message.contains("qemu"));
    cluster.wait("the end", client.await_shipments(vec![import(true).unwrap()], &|_, _| ())).unwrap();
    cluster.wait("a read", Disk::new("new", disk.contents.borrow().clone()).check(client.host(), 0..MIB));
}

#[test]
fn an_import_whose_image_is_gone_ends_in_a_busy_cell_once_its_guest_has_trimmed_it_all() {
    let site = Site::new(0, Shape { movers: 1, ..Shape::of_mebibytes(&[2048; 5]) });
    let (cluster, host, size) = (&site.cluster, site.client.host(), 512 * MIB);
    put(&site, "disk.raw", &vec![0; size as usize].into());
    let shipment = begin(&site, IMAGE, "new");
    cluster.bucket.tamper("disk.raw", None);
    cluster.heal();
    assert_eq!(end_of(&site, &shipment), Err(ErrorCode::WrongSource));
    let look = || cluster.wait("a look", site.client.shipment(shipment.id)).unwrap();
    assert_eq!(look().done_bytes, 0);
    site.create("busy", MIB);
    let (guest, neighbour) = (plain_client(cluster, 1, "new"), plain_client(cluster, 0, "busy"));
    (0..size).step_by(32 << 20).for_each(|at| cluster.wait("a trim", guest.trim(at, 32 << 20)).unwrap());
    let mut busy = pin!(async {
        loop {
            neighbour.write(0, vec![1; 4096].into()).await.unwrap();
            host.sleep(SECOND / 100).await;
        }
    });
    cluster.world.try_block_on(30 * SECOND, &mut busy);
    assert!(look().state.has_ended() && look().error.is_none(), "{:?}", look());
}
