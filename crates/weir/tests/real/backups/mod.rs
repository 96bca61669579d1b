//! `weir backup`, with real movers.

mod buckets;
mod hydration;
mod s3;
mod slow_links;

use std::fs;
use std::sync::atomic::Ordering::Relaxed;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use weir_core::size::MIB;

use self::s3::{ACCESS, S3};
use crate::support::{Cluster, eventually, items, refuse, spec};

const KEY: &str = "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f\n";

fn start(settings: &str, nodes: usize) -> Cluster {
    Cluster::start(&spec(&format!("movers = 1\n{settings}"), &vec![512; nodes]))
}

/// Returns the command that adds the target `vault`.
fn adding(cluster: &Cluster, place: &str) -> String {
    fs::write(cluster.path("key"), KEY).unwrap();
    fs::write(cluster.path("access"), ACCESS.join("\n")).unwrap();
    format!("backup target add vault {place} --key-file {}", cluster.path("key").display())
}

pub fn add_folder(cluster: &Cluster) {
    fs::create_dir(cluster.path("vault")).unwrap();
    cluster.run(&adding(cluster, &format!("file://{}", cluster.path("vault").display())));
}

fn add_s3(cluster: &Cluster, s3: &S3) {
    let access = cluster.path("access");
    cluster.run(&adding(
        cluster,
        &format!("s3://vault/east --endpoint {} --access-file {}", s3.endpoint, access.display()),
    ));
}

fn back_up(cluster: &Cluster, volume: &str) -> String {
    cluster.json(&format!("backup create {volume} --to vault --wait"))[0]["name"].as_str().unwrap().into()
}

#[track_caller]
fn assert_refused(cluster: &Cluster, line: &str, words: &str) {
    let refusal = refuse(&mut cluster.command(line));
    assert!(refusal.contains(words), "{line}: {refusal}");
}

#[test]
fn backups_to_a_failing_s3_server_outlast_their_processes_and_restore_into_an_empty_cluster_of_two_cells() {
    let (s3, first) = (S3::start(), start("tls = true", 4));
    add_s3(&first, &s3);
    s3.faults.period.store(11, Relaxed);
    first.run("volume create web-1 --size 256MiB --tenant acme");
    first.write_pattern("web-1", "first", (0..16).map(|nth| nth * 16 * MIB..(nth * 16 + 1) * MIB));
    let monday = first.checksums("g0", "web-1");
    let requests = s3.faults.requests.load(Relaxed);
    let started = first.json("backup create web-1 --to vault")[0].clone();
    eventually("the mover is at work", || s3.faults.requests.load(Relaxed) > requests + 4);
    first.kill(&["m0", "g0", "c0"]);
    first.ensure_running();
    eventually("the backup is whole", || first.json("backup shipments")[0]["state"] == "done");

    first.write_pattern("web-1", "second", (0..100).map(|nth| nth * 1_000_003..nth * 1_000_003 + 700));
    first.attach("g0", "web-1", async |client| client.trim(32 * MIB, 1 << 19).await).unwrap();
    let backups = [
        (started["name"].as_str().unwrap().into(), monday),
        (back_up(&first, "web-1"), first.checksums("g0", "web-1")),
    ];
    let logs = ["c0", "m0"]
        .map(|name| fs::read_to_string(first.process(name)["log"].as_str().unwrap()).unwrap())
        .concat();
    let shown = logs + &first.run("backup target list --json");
    assert!(!shown.contains(ACCESS[1]) && !shown.contains(KEY.trim()));
    drop(first);

    let second = start("tls = true\ncells = 2", 8);
    s3.faults.period.store(0, Relaxed);
    add_s3(&second, &s3);
    assert_eq!(items(&second.json("backup list web-1 --from vault")).len(), 2);
    s3.faults.period.store(11, Relaxed);
    for ((name, checksums), cell) in backups.iter().zip(0..) {
        second.run(&format!("backup restore {name} --from vault --as restored-{cell} --cell {cell} --wait"));
        assert!(second.checksums("g0", &format!("restored-{cell}")) == *checksums);
        assert_eq!(second.json(&format!("volume show restored-{cell}"))["tenant"], "acme");
        second.run(&format!("backup delete {name} --from vault --yes"));
    }
    assert!(items(&second.json("backup list --from vault")).is_empty());
}

#[test]
fn bad_input_gets_a_clear_error_and_s3_is_never_used_without_credentials() {
    let cluster = start("", 4);
    let absent = format!("file://{}", cluster.path("absent").display());
    for (place, words) in [
        ("s3://vault --endpoint http://127.0.0.1:1", "give --access-file"),
        ("s3://vault --endpoint http://127.0.0.1:1 --access-file /dev/null", "on two lines"),
        ("s3://vault --endpoint http://me:secret@127.0.0.1:1", "no user or password"),
        ("file://vault", "whole path"),
        ("ftp://vault", "s3:// or file://"),
        (&absent, "absent"),
    ] {
        assert_refused(&cluster, &adding(&cluster, place), words);
    }
    assert_refused(
        &cluster,
        &format!("backup target add vault {absent} --key-file /dev/null"),
        "64 hexadecimal digits",
    );
    add_folder(&cluster);
    cluster.store("disk", 2, "");
    assert_refused(&cluster, "backup create disk --to nowhere", "no backup target 'nowhere'");
    assert_refused(&cluster, "backup create disk absent --to vault", "no volume 'absent'");
    assert_refused(&cluster, "backup verify ../weir --from vault", "not a backup's name");
    assert_refused(&cluster, "backup restore disk@never --from vault --as new", "no backup 'disk@never'");
    assert_refused(
        &cluster,
        "backup schedule disk --to vault --every 1s --keep 1",
        "from a minute to a year",
    );
    assert_refused(&cluster, "backup unschedule disk --to vault", "has no schedule at 'vault'");
    assert!(items(&cluster.json("backup shipments")).is_empty());
    assert_refused(&cluster, &format!("backup delete {} --from vault", back_up(&cluster, "disk")), "--yes");
}

#[test]
fn a_schedule_makes_its_first_backup_at_once_and_the_folder_shows_nothing_of_the_data() {
    let cluster = start("", 4);
    add_folder(&cluster);
    cluster.run("volume create disk --size 1MiB --shared");
    let secret = SmallRng::seed_from_u64(1).random::<[u8; 32]>();
    cluster.attach("g0", "disk", async |client| client.write(0, secret.to_vec().into()).await).unwrap();
    cluster.run("backup schedule disk --to vault --every 1d --keep 14");
    eventually("there is a backup", || cluster.json("backup schedules")[0]["newest"].is_string());
    assert!(cluster.run("status").contains("1 schedule, 0 overdue"));
    let stored =
        std::process::Command::new("tar").arg("-cO").arg(cluster.path("vault")).output().unwrap().stdout;
    assert!(
        memchr::memmem::find(&stored, b"/packs/").is_some()
            && memchr::memmem::find(&stored, &secret).is_none()
    );

    assert_refused(&cluster, "backup target remove vault", "in use");
    let name = cluster.json("backup list --from vault")[0]["name"].as_str().unwrap().to_owned();
    cluster.run(&format!("backup verify {name} --from vault"));
    cluster.run(&format!("backup restore {name} --from vault --as again --wait"));
    assert!(cluster.checksums("g0", "again") == cluster.checksums("g0", "disk"));
    cluster.run("backup unschedule disk --to vault");
    cluster.run("backup target remove vault");
    eventually("the base's snapshot is gone", || items(&cluster.json("snapshot list")).is_empty());
}
