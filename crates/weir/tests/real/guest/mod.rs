//! A real Linux guest under emulation, with a volume as its disk. `init` is all that it runs.

mod machine;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use machine::Machine;
use serde_json::json;

use crate::support::{Cluster, eventually, spec, succeed, unpacked};

const GUEST: &str = "guest-1";

fn make_initramfs(at: &Path) {
    let archive = |directory: PathBuf, names: &str| {
        let script = format!("find {names} | cpio --quiet -o -H newc -R 0:0 >> \"$0\"");
        succeed(Command::new("sh").args(["-ec", &script]).arg(at).current_dir(directory));
    };
    fs::write(at, "").unwrap();
    archive(unpacked(GUEST).join("root"), ".");
    archive(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/real/guest"), "init");
}

/// `drive` is a URI, with any further options after commas.
fn qemu(initramfs: &Path, drive: &str, task: &str) -> Command {
    let mut qemu = Command::new("timeout");
    qemu.arg("10m")
        .arg(unpacked(GUEST).join("qemu"))
        .args("-accel tcg -m 256 -nodefaults -display none -serial stdio -no-reboot".split(' '))
        .args([Path::new("-kernel"), &unpacked(GUEST).join("vmlinuz"), Path::new("-initrd"), initramfs])
        // The kernel would panic if the emulator were kept waiting while it counts its first few timer ticks.
        .args(["-append", &format!("console=ttyS0 quiet panic=-1 no_timer_check task={task}")])
        .args(["-drive", &format!("file={drive},format=raw,if=virtio,discard=unmap")]);
    qemu
}

/// Returns the name and checksum of each file that the guest saw.
fn boot(initramfs: &Path, uri: &str, task: &str) -> Vec<String> {
    let console = succeed(qemu(initramfs, uri, task).stdin(Stdio::null()));
    assert!(console.contains("the guest has finished") && !console.contains("I/O error"), "{console}");
    console.lines().filter_map(|line| Some(line.split_once("file: ")?.1.into())).collect()
}

#[test]
fn a_linux_guest_finds_its_files_again_after_the_whole_cluster_has_restarted() {
    let cluster = Cluster::start(&spec("gateways = 2", &[512, 256, 256, 128, 128]));
    cluster.run("volume create disk --size 256MiB");
    let initramfs = cluster.path("initramfs");
    make_initramfs(&initramfs);

    let written = boot(&initramfs, &cluster.uri("g0", "disk"), "write");
    assert_eq!(written.len(), 51);
    cluster.run("down");
    cluster.run("up --detach");

    assert_eq!(boot(&initramfs, &cluster.uri("g1", "disk"), "read"), written);
}

#[test]
fn a_guest_migrates_to_another_gateway_while_it_writes() {
    let cluster = Cluster::start(&spec("gateways = 2", &[512, 256, 256, 128, 128]));
    cluster.run("volume create disk --size 256MiB");
    let initramfs = cluster.path("initramfs");
    make_initramfs(&initramfs);
    let channel = format!("unix:{}", cluster.path("migration").display());

    let mut source = Machine::start(&cluster, "g0", &initramfs, 64, &[]);
    eventually("the guest writes", || source.files_written() >= 10);
    let destination = Machine::start(&cluster, "g1", &initramfs, 64, &["-incoming", &channel]);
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
fn a_guest_pauses_on_a_full_cluster_and_carries_on_once_a_node_is_added() {
    // The large node's space is stranded until it has a partner.
    let cluster = Cluster::start(&spec("", &[512, 24, 24]));
    cluster.run("volume create disk --size 256MiB --copies 2");
    let initramfs = cluster.path("initramfs");
    make_initramfs(&initramfs);

    let mut guest = Machine::start(&cluster, "g0", &initramfs, 1024, &[]);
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
