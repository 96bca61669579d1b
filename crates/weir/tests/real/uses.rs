//! A running QEMU keeps its disk through its gateway's restart, and never reaches another's.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};

use crate::support::{Cluster, eventually, refuse, spec, succeed};

/// QEMU's own client, which connects again only at its next request.
struct Qemu(Child, BufReader<ChildStdout>);

impl Qemu {
    fn open(uri: &str) -> Self {
        let (address, export) = uri.trim().trim_start_matches("nbd://").split_once('/').unwrap();
        let (host, port) = address.split_once(':').unwrap();
        let options = format!("driver=nbd,host={host},port={port},export={export},reconnect-delay=3");
        let mut command = Command::new("qemu-io");
        command.args(["--image-opts", &options]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let answers = BufReader::new(child.stdout.take().unwrap());
        let mut qemu = Self(child, answers);
        qemu.answer();
        qemu
    }

    fn answer(&mut self) -> String {
        let mut text = Vec::new();
        while !text.ends_with(b"qemu-io>") {
            assert!(self.1.read_until(b'>', &mut text).unwrap() > 0, "QEMU has ended");
        }
        String::from_utf8(text).unwrap()
    }

    fn can(&mut self, request: &str) -> bool {
        writeln!(self.0.stdin.as_ref().unwrap(), "{request}").unwrap();
        !self.answer().contains("failed")
    }

    fn quit(mut self) {
        self.0.stdin.take();
        self.0.wait().unwrap();
    }
}

impl Drop for Qemu {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

fn start() -> Cluster {
    Cluster::start(&spec("gateways = 1", &[128; 4]))
}

fn run_qemu_io(uri: &str, request: &str) {
    succeed(Command::new("qemu-io").args(["-f", "raw", "-c", request, uri]));
}

#[test]
fn an_idle_guest_s_disk_is_not_rolled_back_after_its_gateway_s_restart_or_a_visit() {
    let cluster = start();
    cluster.run("volume create disk --size 8MiB");
    cluster.run("snapshot create disk@old");
    let uri = cluster.uri("g0", "disk");
    let mut guest = Qemu::open(&uri);
    assert!(guest.can("write -P 0x22 0 64k"));
    cluster.kill(&["g0"]);
    cluster.ensure_running();
    run_qemu_io(&uri, "read -P 0x22 0 64k");
    let why = refuse(&mut cluster.command("snapshot rollback disk@old --yes"));
    assert!(why.contains("`weir volume evict disk --all`"), "{why}");
    assert!(cluster.run("volume clients disk").contains("Absent without a goodbye"));

    assert!(guest.can("read -P 0x22 0 64k") && guest.can("write -P 0x33 0 64k"));
    guest.quit();
    eventually("its goodbye is heard", || {
        cluster.json("volume clients disk")["absent"] == serde_json::json!([])
    });
    cluster.run("snapshot rollback disk@old --yes");
}

#[test]
fn a_guest_of_a_bare_name_never_reaches_the_next_volume_of_that_name() {
    let cluster = start();
    for (name, freeing, restarts) in [
        ("a", "volume rename a archive", true),
        ("b", "volume delete b --yes", true),
        ("c", "volume delete c --yes", false),
    ] {
        cluster.run(&format!("volume create {name} --size 8MiB --tenant blue"));
        let mut guest = Qemu::open(&cluster.uri("g0", name));
        assert!(guest.can("write -P 0x11 0 64k"));
        assert!(refuse(&mut cluster.command(freeing)).contains("--force"));
        cluster.run(&format!("{freeing} --force"));
        if restarts {
            cluster.kill(&["g0"]);
            cluster.ensure_running();
        }

        let creation = format!("volume create {name} --size 8MiB --tenant red");
        assert!(
            refuse(&mut cluster.command(&creation)).contains(&format!("`weir volume release-name {name}`"))
        );
        assert_eq!(cluster.json("volume list --held-names")[0]["name"], name);
        assert!(!guest.can("read 0 64k") && !guest.can("write -P 0x11 64k 64k"));
        // The guest is still running, so its failed attempts must not have freed the name.
        refuse(&mut cluster.command(&creation));
        drop(guest);
        cluster.run(&format!("volume release-name {name}"));
        cluster.run(&creation);
        run_qemu_io(&cluster.uri("g0", name), "read -P 0 0 128k");
    }
}

#[test]
fn a_guest_of_a_printed_uri_follows_a_rename_and_gets_nothing_after_a_deletion() {
    let cluster = start();
    let printed = cluster.run("volume create disk --size 8MiB --tenant blue");
    let uri = printed.lines().last().unwrap();
    assert!(cluster.run("volume show disk").contains(uri));
    let mut guest = Qemu::open(uri);
    assert!(guest.can("write -P 0x11 0 64k"));
    let of_snapshot = cluster.run("snapshot create disk@old").lines().last().unwrap().to_owned();
    cluster.run("volume rename disk archive");
    cluster.run("volume create disk --size 8MiB --tenant red");
    cluster.run("snapshot create disk@old");
    run_qemu_io(&cluster.uri("g0", "disk"), "write -P 0x22 0 128k");
    cluster.kill(&["g0"]);
    cluster.ensure_running();
    succeed(Command::new("qemu-io").args(["-r", "-f", "raw", "-c", "read -P 0x11 0 64k", &of_snapshot]));
    assert!(guest.can("read -P 0x11 0 64k") && guest.can("write -P 0x11 64k 64k"));

    cluster.run("snapshot delete archive@old --yes");
    cluster.run("volume delete archive --yes --force");
    assert!(!guest.can("write -P 0x11 0 64k"));
    run_qemu_io(&cluster.uri("g0", "disk"), "read -P 0x22 0 128k");
}

#[test]
fn a_guest_of_a_bare_name_is_still_known_once_its_volume_has_that_name_again() {
    let cluster = start();
    cluster.run("volume create disk --size 8MiB");
    let mut guest = Qemu::open(&cluster.uri("g0", "disk"));
    cluster.run("volume rename disk archive --force");
    cluster.run("volume release-name disk");
    cluster.run("volume rename archive disk");
    assert!(guest.can("write -P 0x11 0 64k"));
    assert!(refuse(&mut cluster.command("volume rename disk archive")).contains("--force"));
    cluster.run("volume delete disk --yes --force");
    assert!(refuse(&mut cluster.command("volume create disk --size 8MiB")).contains("release-name disk"));
}
