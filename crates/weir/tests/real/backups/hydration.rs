//! Instant restores and imports, with real movers and `qemu-nbd`.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use weir_core::size::MIB;

use super::s3::S3;
use super::{add_s3, assert_refused, back_up, start};
use crate::support::{Cluster, eventually, succeed, unused_address};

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
        "looks like a qcow2 image",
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

fn run_script(cluster: &Cluster, script: &str) {
    succeed(Command::new("bash").current_dir(cluster.path("")).args(["-ec", script]));
}

#[test]
fn no_archive_descriptor_or_other_container_is_taken_for_a_raw_disk_unless_the_operator_says_so() {
    let cluster = start("", 4);
    fs::write(cluster.path("disk.raw"), vec![7; MIB as usize]).unwrap();
    run_script(
        &cluster,
        "mkdir all; for form in qcow qcow2 qed parallels vdi vhdx vpc vmdk; do qemu-img convert -f raw -O $form disk.raw all/$form; done
         qemu-img convert -f raw -O vpc -o subformat=fixed disk.raw all/fixed
         qemu-img convert -f raw -O vmdk -o subformat=monolithicFlat disk.raw flat.vmdk; mv flat.vmdk all
         tar cf all/ova disk.raw; gzip < disk.raw > all/gz; python3 -m zipfile -c all/zip disk.raw
         python3 -c 'import bz2; open(\"all/bz2\", \"wb\").write(bz2.compress(bytes(4096)))'
         echo '<Envelope/>' > all/ovf; truncate -s %512 all/*; head -c 70001 disk.raw > all/cut",
    );
    let files = Vec::from_iter(fs::read_dir(cluster.path("all")).unwrap().map(|it| it.unwrap().path()));
    assert_eq!(files.len(), 16);
    for file in files {
        assert_refused(&cluster, &format!("volume import a --from file://{}", file.display()), "give --raw");
    }
    cluster.run(&format!("volume import a --from file://{} --raw --wait", cluster.path("all/cut").display()));
    let read = cluster.attach("g0", "a", async |client| client.read(0, 70144).await).unwrap();
    assert!(read == [&[7; 70001][..], &[0; 143]].concat());
}

#[test]
fn an_image_is_imported_through_a_redirect_to_a_server_with_tls_and_no_tags() {
    let cluster = start("", 4);
    let image = Vec::from_iter((0..3 * MIB).map(|at| (at % 251) as u8));
    fs::write(cluster.path("disk.raw"), &image).unwrap();
    run_script(
        &cluster,
        "issue='openssl req -x509 -newkey rsa:2048 -nodes'; $issue -subj /CN=authority -keyout ca.key -out ca.pem
         $issue -subj /CN=images -CA ca.pem -CAkey ca.key -keyout web.key -out web.pem \\
           -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE",
    );
    let mut python = Command::new("python3");
    python.current_dir(cluster.path("")).args(["-c", include_str!("web_server.py")]);
    let mut server = Server(python.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
    let port = BufReader::new(server.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    cluster.kill(&["m0"]);
    succeed(
        cluster.command("up --detach m0").env("SSL_CERT_FILE", cluster.path("ca.pem")).env("no_proxy", "*"),
    );
    cluster.run(&format!("volume import a --from http://127.0.0.1:{port}/disk.raw --wait"));
    assert!(cluster.attach("g0", "a", async |client| client.read(0, 3 << 20).await).unwrap() == image);
}

#[test]
fn a_server_that_is_shutting_down_counts_as_away_and_not_as_a_wrong_source() {
    let (cluster, listener) = (start("", 4), TcpListener::bind("127.0.0.1:0").unwrap());
    let line = format!("volume import a --from nbd://{} --json", listener.local_addr().unwrap());
    let refusal = [&0x3e889045565a9u64.to_be_bytes()[..], b"\0\0\0\x07\x80\0\0\x07\0\0\0\0"].concat();
    std::thread::spawn(move || {
        for mut link in listener.incoming().flatten() {
            let _unless_it_has_gone = link.write_all(&[b"NBDMAGICIHAVEOPT\0\x03", &refusal[..]].concat());
            let _until_it_goes = link.read_to_end(&mut Vec::new());
        }
    });
    let said = cluster.command(&line).output().unwrap();
    let said = String::from_utf8([said.stdout, said.stderr].concat()).unwrap();
    assert!(said.contains("source_unavailable") && said.contains("shutting down"), "{said}");
}

#[test]
fn no_command_in_the_manual_lets_qemu_guess_a_format_or_serve_the_network() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let guides = fs::read_dir(root.join("docs/guide")).unwrap().map(|it| it.unwrap().path());
    let pages = guides.chain(["README.md", "Makefile"].map(|it| root.join(it))).filter(|it| it.is_file());
    let text = String::from_iter(pages.map(|it| fs::read_to_string(it).unwrap())).replace("\\\n", "");
    let commands = |program: &str| {
        Vec::from_iter(text.split(program).skip(1).map(|rest| rest.split(['\n', '`']).next().unwrap()))
    };
    let (servers, tools) = (commands("qemu-nbd "), commands("qemu-img "));
    assert!(!servers.is_empty() && tools.len() > 5);
    for command in servers {
        assert!(command.contains("--format ") && command.contains("--bind 127.0.0.1"), "{command}");
    }
    tools.iter().for_each(|it| assert!(it.contains(" -f ") || it.contains("--image-opts"), "{it}"));
}
