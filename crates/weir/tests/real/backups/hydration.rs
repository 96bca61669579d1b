//! Instant restores and imports, with real movers and `qemu-nbd`.

use std::fs;
use std::process::{Child, Command};

use weir_core::size::MIB;

use super::s3::S3;
use super::{add_s3, assert_refused, back_up, start};
use crate::support::{eventually, succeed, unused_address};

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        let _unless_it_has_ended = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_volume_is_read_and_written_while_it_is_restored_from_s3_under_tls() {
    let (s3, cluster) = (S3::start(), start("tls = true", 4));
    add_s3(&cluster, &s3);
    cluster.run("volume create web-1 --size 128MiB");
    cluster.write_pattern("web-1", "first", (0..8).map(|nth| nth * 16 * MIB..(nth * 16 + 3) * MIB));
    let backup = back_up(&cluster, "web-1");
    cluster.run(&format!("backup restore {backup} --from vault --as web-2 --instant"));
    for volume in ["web-2", "web-1"] {
        cluster.write_pattern(volume, "second", (0..100).map(|nth| nth * 1_000_003..nth * 1_000_003 + 700));
    }
    let written = cluster.checksums("g0", "web-1");
    assert!(cluster.checksums("g0", "web-2") == written);
    eventually("it is whole", || cluster.json("volume show web-2")["hydrating"] == false);
    cluster.kill(&["m0", "g0"]);
    cluster.run("up --detach g0");
    assert!(cluster.checksums("g0", "web-2") == written);
}

#[test]
fn a_raw_file_and_a_qcow2_image_behind_qemu_nbd_are_imported_exactly() {
    let cluster = start("tls = true", 4);
    let (raw, qcow2) = (cluster.path("disk.raw"), cluster.path("disk.qcow2"));
    let is_stored = |at: u64| !(3 * MIB..39 * MIB).contains(&at);
    let image =
        Vec::from_iter((0..40 * MIB + 512).map(|at| if is_stored(at) { (at % 251) as u8 } else { 0 }));
    fs::write(&raw, &image).unwrap();
    succeed(Command::new("qemu-img").args(["convert", "-f", "raw", "-O", "qcow2"]).args([&raw, &qcow2]));
    assert_refused(
        &cluster,
        &format!("volume import a --from file://{}", qcow2.display()),
        "is a qcow2 image",
    );
    assert_refused(&cluster, &format!("volume import a --from file://{}.old", raw.display()), "is missing");

    let address = unused_address().to_string();
    let (host, port) = address.split_once(':').unwrap();
    let flags = format!("--read-only --persistent --shared 0 --format qcow2 --bind {host} --port {port}");
    let _server = Server(Command::new("qemu-nbd").args(flags.split(' ')).arg(&qcow2).spawn().unwrap());
    eventually("qemu-nbd listens", || std::net::TcpStream::connect(&address).is_ok());
    for (volume, url) in [("a", format!("file://{}", raw.display())), ("b", format!("nbd://{address}"))] {
        cluster.run(&format!("volume import {volume} --from {url} --wait"));
        for at in (0..image.len()).step_by(8 << 20) {
            let part = &image[at..image.len().min(at + (8 << 20))];
            let read =
                cluster.attach("g0", volume, async |client| client.read(at as u64, part.len() as u32).await);
            assert!(read.unwrap() == part, "{volume} differs");
        }
    }
}
