//! Tests of the calls that are refused between the roles, and from operators.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use weir_commands::volumes::DeleteVolumes;
use weir_core::PieceId;
use weir_core::compat::Software;
use weir_rpc::{Link, LinkError};
use weir_wire::control::{Claim, Claimed, Garbage, Join, Lookup, Refusal, Seal};
use weir_wire::node::{Class, Read};
use weir_wire::types::writers::ConnectionId;

use super::{holding, on_host, secured};
use crate::support::{Cluster, eventually, refuse, spec, succeed};

pub fn status(cluster: &Cluster, process: &str, credentials: Option<&Path>) -> Command {
    let mut command = cluster.named();
    command.args(["status", "--cluster", &cluster.at(process, "address")]);
    command.envs(credentials.map(|directory| ("WEIR_CREDENTIALS", directory)));
    command
}

pub fn etcd_lets_in(cluster: &Cluster, credentials: Option<&Path>) -> bool {
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--fail", "--noproxy", "*", "--cacert"])
        .arg(cluster.path("cluster/tls/ca/ca-cert.pem"));
    if let Some(directory) = credentials {
        curl.arg("--cert").arg(directory.join("client-cert.pem"));
        curl.arg("--key").arg(directory.join("client-key.pem"));
    }
    curl.arg(format!("https://{}/version", cluster.at("e0", "address"))).output().unwrap().status.success()
}

#[track_caller]
pub fn assert_says(error_message: impl ToString, words: &str) {
    assert!(error_message.to_string().contains(words), "{}", error_message.to_string());
}

#[test]
fn only_an_operator_of_this_cluster_can_give_it_commands() {
    let cluster = secured("");
    let refusal = |credentials: Option<&Path>| refuse(&mut status(&cluster, "c0", credentials));
    assert_says(refusal(None), "requires TLS");
    assert_says(refusal(Some(&cluster.forge("operator", "eve"))), "does not trust the authority");
    assert_says(refusal(Some(&cluster.issue("tenant", "red"))), "tenant 'red' may make no call here");
    assert_says(refusal(Some(&cluster.issue("node", "n9"))), "node 'n9' may not call");
    succeed(&mut status(&cluster, "c0", Some(&cluster.issue("operator", "ada"))));
}

#[test]
fn a_caller_does_not_take_a_node_or_a_foreigner_for_a_controller() {
    let cluster = secured("");
    let (ada, eve) = (cluster.issue("operator", "ada"), cluster.forge("operator", "eve"));
    assert_says(refuse(&mut status(&cluster, "n0", Some(&ada))), "the peer is not a controller");
    fs::copy(cluster.path("foreign/ca-cert.pem"), eve.join("ca-cert.pem")).unwrap();
    assert_says(refuse(&mut status(&cluster, "c0", Some(&eve))), "is from another authority");
}

#[test]
fn each_role_can_do_only_its_own_work() {
    let cluster = secured("");
    let read = Read {
        piece: PieceId(1),
        at: 0,
        count: 1,
        class: Class::Client,
        flow: Default::default(),
        promotion: None,
    };
    let delete = DeleteVolumes { names: vec!["red".into()], force: true, seen: Default::default() };
    on_host(async |host| {
        let link = |role, to| Link::new(&holding(host, &cluster.issue(role, to)), &cluster.at(to, "address"));
        for role in ["tenant", "operator", "controller", "etcd"] {
            assert!(matches!(link(role, "n0").call(&read).await, Err(LinkError::Rejected(_))), "{role}");
        }
        assert!(link("gateway", "n0").call(&read).await.is_ok());
        assert_says(link("gateway", "c0").call(&delete).await.unwrap_err(), "may not call DeleteVolumes");
        let lookup = Lookup::of("red");
        assert_says(link("node", "c0").call(&lookup).await.unwrap_err(), "may not call Lookup");
    });
    cluster.run("volume show red");
}

#[test]
fn a_gateway_acts_only_under_its_own_name() {
    let cluster = secured("");
    on_host(async |host| {
        let link =
            |name| Link::new(&holding(host, &cluster.issue("gateway", name)), &cluster.at("c0", "address"));
        let (honest, impostor) = (link("honest"), link("impostor"));
        let join = Join {
            software: Software::default(),
            name: "honest".into(),
            address: "127.0.0.1:1".into(),
            client_address: String::new(),
            seen: None,
            succession: Default::default(),
        };
        assert_says(impostor.call(&join).await.unwrap_err(), "may not act as \"honest\"");

        let session = honest.call(&join).await.unwrap().unwrap().unwrap();
        let volume = honest.call(&Lookup::of("red")).await.unwrap().unwrap().unwrap();
        let writer = Some(ConnectionId { fencing_token: volume.fencing_token, attachment: None });
        let claim = Claim {
            session,
            volume: volume.info.id,
            held: None,
            writer,
            seen: None,
            claimant: Default::default(),
        };
        assert_eq!(impostor.call(&claim).await.unwrap().unwrap().err(), Some(Refusal::SessionEnded));

        let epoch = loop {
            if let Claimed::Granted(attachment) = honest.call(&claim).await.unwrap().unwrap().unwrap() {
                break attachment.epoch;
            }
        };
        let seal = Seal { volume: claim.volume, epoch, lengths: Vec::new(), garbage: Garbage::exactly(0) };
        assert_eq!(impostor.call(&seal).await.unwrap().unwrap(), Err(Refusal::NotOwner));
        assert_eq!(honest.call(&seal).await.unwrap().unwrap(), Ok(()));
    });
}

#[test]
fn a_role_starts_only_with_its_own_credentials_and_beyond_loopback_only_with_some_or_a_flag() {
    let cluster = secured("");
    let gateway =
        |flags: &str| cluster.command(&format!("gateway --name g7 --controllers 127.0.0.1:1 {flags}"));
    let borrowed = cluster.path("cluster/tls/g0");
    assert_says(refuse(gateway("--listen 127.0.0.1:1 --credentials").arg(borrowed)), "those of gateway 'g0'");

    // No machine has this address, so a role that is let through fails to listen.
    for flags in ["--listen 192.0.2.1:1", "--listen 127.0.0.1:0 --advertise g7:1 --nbd 192.0.2.1:1"] {
        assert_says(refuse(&mut gateway(flags)), "--insecure");
        assert_says(
            refuse(gateway(flags).arg("--insecure").env_remove("WEIR_CLUSTER_NAME")),
            "give --cluster-name",
        );
        let allowed = gateway(flags).arg("--insecure").output().unwrap();
        assert_says(String::from_utf8_lossy(&allowed.stderr), "cannot listen on 192.0.2.1:1");
    }
}

#[test]
fn keys_are_for_their_owner_alone_and_are_never_replaced_by_accident() {
    let cluster = Cluster::unstarted("");
    let at_home = |line: &str| {
        let mut command = cluster.command(line);
        command.current_dir(cluster.path(""));
        command
    };
    let issue = "ca issue tenant red --ca ca --out red";
    for line in ["ca create ca", issue] {
        succeed(&mut at_home(line));
        refuse(&mut at_home(line));
    }
    succeed(at_home(issue).arg("--renew"));
    for key in ["ca/ca-key.pem", "red/client-key.pem"] {
        assert_eq!(fs::metadata(cluster.path(key)).unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[test]
fn etcd_lets_in_controllers_and_operators_and_nobody_else() {
    let cluster = secured("metadata = \"etcd\"");
    succeed(cluster.command("metadata backup").arg(cluster.path("backup")));
    let is_let_in = |credentials: Option<&Path>| etcd_lets_in(&cluster, credentials);
    assert!(is_let_in(Some(&cluster.issue("operator", "ada"))));
    assert!(!is_let_in(None));
    assert!(!is_let_in(Some(&cluster.forge("controller", "c0"))));
    for role in ["tenant", "node", "gateway"] {
        assert!(!is_let_in(Some(&cluster.issue(role, "x"))), "{role}");
    }
}

#[test]
fn a_secured_cluster_of_two_cells_encodes_and_repairs_with_no_call_refused() {
    let settings = "tls = true\ncells = 2\ngateways = 2\nrebuild_after = \"1s\"\nencode_after = \"1s\"";
    let cluster = Cluster::start(&spec(settings, &[512; 16]));
    cluster.run("volume create a b --size 32MiB --tenant red");
    let line = "bench a b --sizes 4KiB:9,1MiB --warm-up 0s --duration 1s --read-back --credentials";
    succeed(cluster.command(line).arg(cluster.issue("tenant", "red")));
    cluster.store("cold", 32, "");
    cluster.await_status("something is encoded", |status| status["counters"]["extents_encoded"] != 0);
    cluster.kill(&["n0", "n15"]);
    cluster.await_redundancy(&["n0", "n15"]);
    cluster.run("scrub --wait");
    cluster.verify("g1", "cold");
    cluster.run("volume delete a b --yes");
    eventually("the volumes are gone", || cluster.json("volume list").as_array().unwrap().len() == 1);
    for log in fs::read_dir(cluster.path("cluster/logs")).unwrap() {
        let log = fs::read_to_string(log.unwrap().path()).unwrap();
        assert!(!log.contains("rejecting a peer") && !log.contains("refusing a"), "{log}");
    }
}
