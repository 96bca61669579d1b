//! A real Linux guest under emulation, with a volume as its disk. `init` is all that it runs.

mod machine;
mod nvme;
mod relay;
mod shell;

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

pub use machine::Machine;
use rustix::process::Signal;
use serde_json::json;
pub use shell::Shell;

use crate::support::{Cluster, eventually, spec, succeed, unpacked};

const GUEST: &str = "guest-3";

pub fn make_initramfs(at: &Path) {
    fs::write(at, "").unwrap();
    add_to_initramfs(at, &unpacked(GUEST).join("root"), ".");
    add_to_initramfs(
        at,
        &Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/real/guest"),
        "init nvme.sh csi.sh",
    );
}

fn add_to_initramfs(at: &Path, directory: &Path, names: &str) {
    let script = format!("find {names} | cpio --quiet -o -H newc -R 0:0 >> \"$0\"");
    succeed(Command::new("sh").args(["-ec", &script]).arg(at).current_dir(directory));
}

/// Returns the `-drive` option that `make run` prints for the volume `disk`, exactly as it is printed.
fn printed_drive(cluster: &Cluster) -> String {
    let weir = format!("WEIR={} --cluster {}", env!("CARGO_BIN_EXE_weir"), cluster.path("cluster").display());
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let hints = succeed(Command::new("make").args(["-s", "hints", "VOLUME=disk", &weir]).current_dir(root));
    hints.split_whitespace().skip_while(|&word| word != "-drive").nth(1).expect("a line for QEMU").into()
}

/// Returns the same options, for another URI.
fn drive_at(cluster: &Cluster, uri: &str) -> String {
    let printed = printed_drive(cluster);
    format!("file={uri},{}", printed.split_once(',').unwrap().1)
}

fn qemu(initramfs: &Path, task: &str) -> Command {
    let mut qemu = Command::new("timeout");
    qemu.arg("10m")
        .arg(unpacked(GUEST).join("qemu"))
        .args("-accel tcg -m 256 -nodefaults -display none -serial stdio -no-reboot".split(' '))
        .args([Path::new("-kernel"), &unpacked(GUEST).join("vmlinuz"), Path::new("-initrd"), initramfs])
        // The kernel would panic if the emulator were kept waiting while it counts its first few timer ticks.
        .args(["-append", &format!("console=ttyS0 quiet panic=-1 no_timer_check task={task}")]);
    qemu
}

/// Returns the name and checksum of each file that the guest saw.
fn boot(initramfs: &Path, drive: &str, task: &str) -> Vec<String> {
    let console = succeed(qemu(initramfs, task).args(["-drive", drive]).stdin(Stdio::null()));
    assert!(console.contains("the guest has finished") && !console.contains("I/O error"), "{console}");
    console.lines().filter_map(|line| Some(line.split_once("file: ")?.1.into())).collect()
}

#[test]
fn a_linux_guest_finds_its_files_again_after_the_whole_cluster_has_restarted() {
    let cluster = Cluster::start(&spec("gateways = 2", &[512, 256, 256, 128, 128]));
    cluster.run("volume create disk --size 256MiB");
    let initramfs = cluster.path("initramfs");
    make_initramfs(&initramfs);

    let written = boot(&initramfs, &printed_drive(&cluster), "write");
    assert_eq!(written.len(), 51);
    cluster.run("down");
    cluster.run("up --detach");

    assert_eq!(boot(&initramfs, &drive_at(&cluster, &cluster.uri("g1", "disk")), "read"), written);
}

#[test]
fn a_guest_with_the_line_that_make_run_prints_outlives_a_stop_and_a_crash_of_its_gateway() {
    let cluster = Cluster::start(&spec("", &[512, 256, 256, 128, 128]));
    cluster.run("volume create disk --size 256MiB");
    let initramfs = cluster.path("initramfs");
    make_initramfs(&initramfs);

    let mut guest = Machine::start(&cluster, "vm", &printed_drive(&cluster), &initramfs, 64, &[]);
    eventually("the guest writes", || guest.files_written() >= 5);
    for signal in [Signal::TERM, Signal::KILL] {
        cluster.signal("g0", signal);
        eventually("the gateway has gone", || !cluster.is_alive("g0"));
        cluster.ensure_running();
        let written = guest.files_written();
        eventually("the guest writes on", || guest.files_written() >= written + 5);
        assert_eq!(guest.state(), "running");
    }
    guest.finish();
}

/// Moves a writing guest from g0 to g1. `uri_at` gives the URI for each, and the flags to attach with if it does.
fn migrate(cluster: &Cluster, uri_at: impl Fn(&str, &str) -> String) {
    let initramfs = cluster.path("initramfs");
    make_initramfs(&initramfs);
    let channel = format!("unix:{}", cluster.path("migration").display());
    let start = |gateway, attach_flags, qemu_flags: &[&str]| {
        let drive = drive_at(cluster, &uri_at(gateway, attach_flags)) + ",cache=none";
        Machine::start(cluster, gateway, &drive, &initramfs, 64, qemu_flags)
    };

    let mut source = start("g0", "", &[]);
    eventually("the guest writes", || source.files_written() >= 10);
    let destination = start("g1", "--migrate", &["-incoming", &channel]);
    let written = source.files_written();
    eventually("the guest writes on at the source", || source.files_written() >= written + 2);
    assert_eq!(cluster.json("volume show disk")["owner"], "g0");

    source.execute("migrate-set-parameters", json!({ "downtime-limit": 2000 }));
    source.execute("migrate", json!({ "uri": channel }));
    eventually("the guest has left", || source.execute("query-migrate", json!({}))["status"] == "completed");
    eventually("the guest writes on", || destination.files_written() >= 10);
    assert_eq!(cluster.json("volume show disk")["owner"], "g1");

    drop(source);
    cluster.kill(&["g0"]);
    destination.finish();
}

#[test]
fn a_guest_migrates_to_another_gateway_while_it_writes() {
    let cluster = Cluster::start(&spec("gateways = 2", &[512, 256, 256, 128, 128]));
    cluster.run("volume create disk --size 256MiB");
    migrate(&cluster, |gateway, _| cluster.uri(gateway, "disk"));
}

#[test]
fn a_guest_migrates_from_one_attachment_to_the_next_while_it_writes() {
    let cluster = Cluster::start(&spec("gateways = 2", &[512, 256, 256, 128, 128]));
    cluster.run("volume create disk --size 256MiB");
    migrate(&cluster, |gateway, flags| {
        cluster.run(&format!("volume attach disk --gateway {gateway} {flags}")).trim().into()
    });
    cluster.run("volume detach disk --complete-migration");
    let volume = cluster.json("volume show disk");
    assert_eq!((&volume["attachment"]["gateway"], &volume["migrations"]), (&json!("g1"), &json!([])));
}

#[test]
fn a_guest_migrates_to_an_attachment_that_accepts_late_writes() {
    let cluster = Cluster::start(&spec("gateways = 2", &[512, 256, 256, 128, 128]));
    cluster.run("volume create disk --size 256MiB");
    migrate(&cluster, |gateway, flags| {
        let flags = flags.replace("--migrate", "--migrate --accept-late-writes");
        cluster.run(&format!("volume attach disk --gateway {gateway} {flags}")).trim().into()
    });
    let volume = cluster.json("volume show disk");
    assert_eq!((&volume["attachment"]["gateway"], &volume["migrations"]), (&json!("g1"), &json!([])));
}

#[test]
fn a_guest_pauses_on_a_full_cluster_and_carries_on_once_a_node_is_added() {
    // The large node's space is stranded until it has a partner.
    let cluster = Cluster::start(&spec("", &[512, 24, 24]));
    cluster.run("volume create disk --size 256MiB --copies 2");
    let initramfs = cluster.path("initramfs");
    make_initramfs(&initramfs);

    let mut guest = Machine::start(&cluster, "vm", &printed_drive(&cluster), &initramfs, 1024, &[]);
    eventually("the guest is paused", || guest.state() == "io-error");
    assert_eq!(guest.execute("query-block", json!({}))[0]["io-status"], "nospace");
    let written = guest.files_written();

    cluster.run("node add --capacity 512MiB");
    eventually("the guest writes on", || {
        // The gateway hears of the new room a moment after the operator does.
        if guest.state() == "io-error" {
            guest.execute("cont", json!({}));
        }
        guest.files_written() >= written + 5
    });
    guest.finish();
}

#[test]
fn a_guest_boots_from_a_clone_of_a_snapshot_that_was_taken_while_it_wrote() {
    let cluster = Cluster::start(&spec("gateways = 2", &[512, 256, 256, 128, 128]));
    cluster.run("volume create disk --size 256MiB");
    let initramfs = cluster.path("initramfs");
    make_initramfs(&initramfs);
    // The guest's own mke2fs makes no journal, and a power cut may leave such a file system broken.
    let image = cluster.path("image");
    succeed(
        Command::new("/usr/sbin/mke2fs").args(["-t", "ext4", "-O", "^metadata_csum"]).arg(&image).arg("256M"),
    );
    succeed(Command::new("nbdcopy").arg(&image).arg(cluster.uri("g0", "disk")));

    let guest = Machine::start(&cluster, "vm", &printed_drive(&cluster), &initramfs, 64, &[]);
    eventually("the guest writes", || guest.files_written() >= 10);
    let synced = guest.checksums_written();
    cluster.run("snapshot create disk@running");
    let begun_by_then = guest.files_written() + 2;
    eventually("the guest writes on", || guest.files_written() >= begun_by_then + 10);
    let all = guest.checksums_written();
    guest.finish();

    cluster.run("volume clone disk@running copy");
    let drive = drive_at(&cluster, &cluster.uri("g1", "copy"));
    cluster.run("snapshot delete disk@running --yes");
    cluster.run("volume delete disk --yes");
    let found = boot(&initramfs, &drive, "carry-on");
    let has = |checksum: &String| found.iter().any(|file| file.starts_with(checksum));
    // The guest has 100 files, and then rewrites them in turn.
    let not_rewritten = begun_by_then.saturating_sub(100).min(synced.len());
    assert!(synced[not_rewritten..].iter().all(has), "{synced:?}, {found:?}");
    assert!(!all[begun_by_then..].iter().any(has), "{all:?}, {found:?}");
    assert!(found.iter().any(|file| file.ends_with("/disk/new")));
    succeed(Command::new("nbdcopy").arg(cluster.uri("g0", "copy")).arg(&image));
    succeed(Command::new("/usr/sbin/e2fsck").arg("-fn").arg(&image));
}
