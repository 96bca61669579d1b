//! A real Linux guest under emulation, with a volume as its disk. `init` is all that it runs.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

use crate::support::{Cluster, spec, succeed};

/// Where `scripts/install-tools` unpacks QEMU, the kernel and busybox.
fn unpacked() -> PathBuf {
    let cache = env::var_os("XDG_CACHE_HOME").filter(|cache| !cache.is_empty()).map(PathBuf::from);
    let guest = cache.unwrap_or_else(|| env::home_dir().unwrap().join(".cache")).join("weir/guest-1");
    assert!(guest.exists(), "{} is missing: run scripts/install-tools", guest.display());
    guest
}

fn make_initramfs(at: &Path) {
    let archive = |directory: PathBuf, names: &str| {
        let script = format!("find {names} | cpio --quiet -o -H newc -R 0:0 >> \"$0\"");
        succeed(Command::new("sh").args(["-ec", &script]).arg(at).current_dir(directory));
    };
    fs::write(at, "").unwrap();
    archive(unpacked().join("root"), ".");
    archive(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/real/guest"), "init");
}

/// Returns the name and checksum of each file that the guest saw.
fn boot(initramfs: &Path, uri: &str, task: &str) -> Vec<String> {
    let console = succeed(
        Command::new("timeout")
            .arg("10m")
            .arg(unpacked().join("qemu"))
            .args("-accel tcg -m 256 -nodefaults -display none -serial stdio -no-reboot".split(' '))
            .args([Path::new("-kernel"), &unpacked().join("vmlinuz"), Path::new("-initrd"), initramfs])
            .args(["-append", &format!("console=ttyS0 quiet panic=-1 task={task}")])
            .args(["-drive", &format!("file={uri},format=raw,if=virtio,discard=unmap")])
            .stdin(Stdio::null()),
    );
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
