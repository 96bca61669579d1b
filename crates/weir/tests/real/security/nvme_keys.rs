//! An attachment that has a key is served over NVMe/TCP only to a host that has that key.

use std::cell::Cell;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use serde_json::Value;
use weir_host::Host;
use weir_nvme::host::{Controller, HostError, Options};
use weir_nvme::{KeyIdentity, Status};
use weir_tls::psk::{self, SharedKey};

use super::on_host;
use super::refusals::assert_says;
use crate::nvme::GREETING;
use crate::support::{Cluster, eventually, refuse, spec};

fn start() -> Cluster {
    Cluster::start(&spec("gateways = 2\ntls = true\nnvme = true", &[256; 4]))
}

struct Target(Value);

impl Target {
    fn attach(cluster: &Cluster, volume: &str, flags: &str) -> Self {
        cluster.run(&format!("volume create {volume} --size 16MiB"));
        Self(
            cluster.json(&format!("volume attach {volume} --gateway g0 --gateway g1 {flags}"))["nvme"].take(),
        )
    }

    fn at(&self, pointer: &str) -> &str {
        self.0.pointer(pointer).and_then(Value::as_str).unwrap()
    }

    /// Returns what new and old hosts derive.
    fn keys(&self) -> Vec<SharedKey> {
        let identity = KeyIdentity::parse(&format!("NVMe0R01 nqn.test {}", self.at("/nqn"))).unwrap();
        identity.keys(&self.at("/tls_key").parse().unwrap())
    }

    /// Connects the admin queue and one I/O queue, each with the key of the target that is given for it.
    async fn connect(&self, host: &Host, keys_of: [Option<&Self>; 2]) -> Result<(), HostError> {
        let queue = Cell::new(0);
        let dial = async || {
            let stream = host.connect(self.at("/portals/0")).await?;
            match keys_of[queue.replace(1)] {
                Some(target) => psk::call(stream, &target.keys()[0]).await,
                None => Ok(stream),
            }
        };
        Controller::connect_over(host, dial, self.at("/nqn"), Options::default()).await.map(drop)
    }
}

#[test]
fn every_queue_needs_the_key_of_the_attachment_that_it_connects_to() {
    let cluster = start();
    let [own, other] = ["own", "other"].map(|volume| Target::attach(&cluster, volume, "--nvme-tls"));
    let (own, other, keyless) = (&own, &other, &Target::attach(&cluster, "keyless", ""));
    assert!(keyless.0["tls_key"].is_null() && own.at("/tls_key") != other.at("/tls_key"));
    on_host(async |host| {
        for (target, keys_of, outcome) in [
            (own, [Some(own), Some(own)], Ok(())),
            (own, [None, None], Err(Status::INVALID_HOST)),
            (own, [Some(other), Some(other)], Err(Status::INVALID_HOST)),
            (own, [Some(own), None], Err(Status::BUSY)),
            (own, [Some(own), Some(other)], Err(Status::BUSY)),
            (keyless, [Some(other), Some(other)], Err(Status::INVALID_HOST)),
            (keyless, [None, None], Ok(())),
        ] {
            assert_eq!(target.connect(host, keys_of).await, outcome.map_err(HostError::Failed));
        }
    });
}

#[test]
fn a_host_with_a_key_is_told_that_its_attachment_has_ended() {
    let cluster = start();
    let target = Target::attach(&cluster, "disk", "--nvme-tls");
    let options = Options { key: target.at("/tls_key").parse().ok(), ..Options::default() };
    on_host(async |host| {
        let connect = || Controller::connect(host, target.at("/portals/0"), target.at("/nqn"), options);
        drop(connect().await.unwrap());
        cluster.run("volume detach disk");
        assert_eq!(connect().await.err(), Some(HostError::Failed(Status::INVALID_CONNECTION)));
    });
    eventually("the log says why", || {
        fs::read_to_string(cluster.at("g0", "log")).unwrap().contains("there is no such attachment")
    });
}

#[test]
fn the_benchmark_moves_to_another_path_with_its_key_which_is_in_no_log_and_ends_with_the_attachment() {
    let cluster = start();
    let [own, other] = ["own", "other"].map(|volume| Target::attach(&cluster, volume, "--nvme-tls"));
    assert_eq!(own.0, cluster.json("volume show own")["attachment"]["nvme"]);
    let uri = format!("nvme://{}/{}", own.at("/portals/0"), own.at("/nqn"));
    let bench_with = |key: &str| {
        fs::write(cluster.path("key"), format!("{key}\n")).unwrap();
        let mut bench =
            cluster.command("bench --sizes 4KiB:9,1MiB --warm-up 0s --duration 5s --read-back --via");
        bench.arg(own.at("/portals/1")).arg(format!("{uri}?key-file={}", cluster.path("key").display()));
        bench
    };
    assert_says(refuse(cluster.command("bench").arg(&uri)), "only over TLS");
    assert_says(refuse(&mut bench_with("secret")), "a key is NVMeTLSkey-1:01:");
    assert_says(refuse(&mut bench_with(other.at("/tls_key"))), "perhaps for a wrong key");

    let bench = bench_with(own.at("/tls_key")).stdout(Stdio::piped()).spawn().unwrap();
    eventually("it has written", || !cluster.json("volume show own")["owner"].is_null());
    cluster.run("restart g0");
    assert_says(String::from_utf8(bench.wait_with_output().unwrap().stdout).unwrap(), "and was right.");

    let shown = cluster.run("volume show own");
    cluster.run("volume detach own");
    refuse(bench_with(own.at("/tls_key")).arg("--overwrite"));
    let logs = ["g0", "g1", "c0"].map(|process| fs::read_to_string(cluster.at(process, "log")).unwrap());
    assert_says(logs[0].clone(), "no key that is known here");
    assert!(!(logs.concat() + &shown).contains(&own.at("/tls_key")[16..40]));
}

#[test]
fn openssl_is_greeted_with_each_cipher_and_after_a_second_hello_and_a_change_of_keys() {
    let cluster = start();
    let target = Target::attach(&cluster, "disk", "--nvme-tls");
    // The gateway lacks the first group of the second, and so asks for another hello.
    let choices = [("TLS_AES_128_GCM_SHA256", "X25519"), ("TLS_CHACHA20_POLY1305_SHA256", "ffdhe3072:P-384")];
    for (key, (cipher, groups)) in target.keys().iter().zip(choices) {
        let mut openssl = Command::new("openssl");
        openssl.args([
            "s_client",
            "-connect",
            target.at("/portals/0"),
            "-ciphersuites",
            cipher,
            "-groups",
            groups,
        ]);
        openssl.args([
            "-psk_identity",
            &key.identity,
            "-psk",
            &key.secret.map(|it| format!("{it:02x}")).concat(),
        ]);
        let mut openssl =
            openssl.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let (mut input, remarks) = (openssl.stdin.take().unwrap(), openssl.stderr.take().unwrap());
        let mut remarks = BufReader::new(remarks).lines();
        input.write_all(b"K\n").unwrap();
        assert!(remarks.any(|line| line.unwrap() == "KEYUPDATE"), "{cipher}");
        // The gateway hangs up at a second greeting.
        input.write_all(&[&GREETING[..], &[0; 120]].concat().repeat(2)).unwrap();
        let answer = openssl.wait_with_output().unwrap().stdout;
        assert!(memchr::memmem::find(&answer, &[&[1], &GREETING[1..]].concat()).is_some(), "{cipher}");
    }
}
