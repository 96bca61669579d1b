//! A key that has leaked can be shut out, with no restart.

use std::fs;
use std::path::Path;
use std::process::Command;

use super::refusals::{assert_says, etcd_lets_in, status};
use super::tenants::{error_message, qemu_img};
use super::{holding, on_host, secured};
use crate::support::{Cluster, eventually, refuse, succeed};

pub fn revoke(cluster: &Cluster, words: &str) -> Command {
    let mut command = cluster.command(&format!("ca revoke --ca cluster/tls/ca {words}"));
    command.current_dir(cluster.path(""));
    command
}

pub fn hand_list_to(cluster: &Cluster, holder: &str) {
    let home = cluster.path("cluster/tls");
    fs::copy(home.join("ca/ca-crl.pem"), home.join(holder).join("ca-crl.pem")).unwrap();
}

pub fn await_log(cluster: &Cluster, process: &str, words: &str) {
    eventually(words, || fs::read_to_string(cluster.at(process, "log")).unwrap().contains(words));
}

#[test]
fn a_revoked_tenant_loses_its_open_connections_while_its_new_key_and_other_tenants_go_on() {
    let cluster = secured("");
    let leaked = cluster.path("leaked");
    fs::rename(cluster.issue("tenant", "red"), &leaked).unwrap();
    let (renewed, blue) = (cluster.issue("tenant", "red"), cluster.issue("tenant", "blue"));
    assert_says(refuse(&mut revoke(&cluster, "tenant red")), "--yes");
    assert_says(refuse(&mut revoke(&cluster, "tenant rde --yes")), "tenant 'rde' has no certificate");

    on_host(async |host| {
        let gateway = cluster.at("g0", "nbd");
        let open = async |directory: &Path, volume| {
            weir_nbd::Client::connect(&holding(host, directory), &gateway, volume).await
        };
        let thief = open(&leaked, "red").await.unwrap();
        let honest = [open(&renewed, "red").await.unwrap(), open(&blue, "blue").await.unwrap()];
        thief.read(0, 4096).await.unwrap();

        succeed(revoke(&cluster, "tenant red --yes --keep").arg(&renewed));
        hand_list_to(&cluster, "g0");
        await_log(&cluster, "g0", "connections_closed=1");
        assert!(thief.read(0, 4096).await.is_err());
        assert_says(open(&leaked, "red").await.err().unwrap(), "our certificate has been revoked");
        for client in honest {
            client.write(0, vec![7; 4096].into()).await.unwrap();
        }
    });

    let info = |directory: &Path| qemu_img(&cluster, directory, "info --image-opts", "red");
    cluster.run("restart g0");
    error_message(&mut info(&leaked));
    fs::write(cluster.path("cluster/tls/g0/ca-crl.pem"), "").unwrap();
    await_log(&cluster, "g0", "keeping the old revocation list");
    error_message(&mut info(&leaked));
    succeed(&mut info(&renewed));
}

#[test]
fn a_revoked_operator_is_refused_by_controllers_and_by_etcd() {
    let cluster = secured("metadata = \"etcd\"");
    let [ada, eve] = ["ada", "eve"].map(|name| cluster.issue("operator", name));
    let active = cluster.json("status")["active_controller"].as_str().unwrap().to_owned();
    assert!(etcd_lets_in(&cluster, Some(&eve)));

    succeed(&mut revoke(&cluster, "operator eve --yes"));
    [&active, "e0"].into_iter().for_each(|holder| hand_list_to(&cluster, holder));
    await_log(&cluster, &active, "took a new revocation list");
    assert_says(refuse(&mut status(&cluster, &active, Some(&eve))), "our certificate has been revoked");
    assert!(!etcd_lets_in(&cluster, Some(&eve)));
    succeed(&mut status(&cluster, &active, Some(&ada)));
    assert!(etcd_lets_in(&cluster, Some(&ada)));
}

#[test]
fn a_revoked_node_is_lost_though_it_runs_on_and_its_data_is_rebuilt() {
    let cluster = secured("rebuild_after = \"1s\"");
    cluster.store("resting", 16, "--copies 2");
    succeed(&mut revoke(&cluster, "node n0 --yes"));
    ["c0", "g0", "n1", "n2", "n3"].into_iter().for_each(|holder| hand_list_to(&cluster, holder));
    cluster.await_redundancy(&["n0"]);
    assert!(cluster.is_alive("n0"));
    cluster.verify("g0", "resting");
}
