//! A certificate that is about to expire is warned of, and is renewed with no restart.

use std::fs;

use super::revocation::{await_log, hand_list_to, revoke};
use super::tenants::qemu_img;
use super::{holding, on_host, secured};
use crate::monitoring::get;
use crate::support::{Cluster, Load, eventually, items, succeed};

/// Issues new credentials straight into the directory that the holder uses.
fn renew(cluster: &Cluster, role: &str, name: &str, lifetime: &str) {
    let line = format!("ca issue {role} {name} --ca ca --out {name} --renew --valid-for {lifetime}");
    succeed(cluster.command(&line).current_dir(cluster.path("cluster/tls")));
}

fn certificate_warnings(cluster: &Cluster) -> Vec<String> {
    let status = cluster.json("status");
    let all = items(&status["warnings"]).iter().map(|warning| warning.as_str().unwrap().to_owned());
    all.filter(|warning| warning.contains("certificate")).collect()
}

#[test]
fn certificates_that_are_due_get_one_warning_and_a_metric_until_they_are_renewed() {
    let cluster = secured("metadata = \"etcd\"");
    let active = cluster.json("status")["active_controller"].as_str().unwrap().to_owned();
    let standby = ["c0", "c1"].into_iter().find(|&name| name != active).unwrap();
    let holders = [("etcd", "e1"), ("node", "n0"), ("gateway", "g0"), ("controller", standby)];
    for (role, name) in holders {
        renew(&cluster, role, name, if role == "node" { "3h" } else { "5h" });
    }
    // A controller looks at etcd's certificates when it starts, and then only now and again.
    cluster.run(&format!("restart {standby}"));
    eventually("all are named in one warning", || match &certificate_warnings(&cluster)[..] {
        [warning] => holders.iter().all(|(role, name)| warning.contains(&format!("{role} '{name}'"))),
        _ => false,
    });
    assert!(
        certificate_warnings(&cluster)[0].starts_with("The certificate of node 'n0' expires in 2 hours.")
    );
    let is_due =
        |due| get(&cluster, "n0", "/metrics").contains(&format!("due{{holder=\"node 'n0'\"}} {due}"));
    assert!(is_due(1));
    let listed = cluster.json(&format!("ca list --ca {}", cluster.path("cluster/tls/ca").display()));
    assert_eq!((&listed[0]["name"], &listed[0]["due"]), (&"n0".into(), &true.into()));

    holders.into_iter().for_each(|(role, name)| renew(&cluster, role, name, "2years"));
    eventually("the warning is gone", || certificate_warnings(&cluster).is_empty() && is_due(0));

    renew(&cluster, "operator", "operator", "5h");
    assert!(certificate_warnings(&cluster)[0].contains("operator 'operator'"));
}

#[test]
fn a_tenant_is_warned_of_for_as_long_as_a_connection_has_its_old_certificate() {
    let cluster = secured("");
    renew(&cluster, "tenant", "red", "5h");
    on_host(async |host| {
        let host = holding(host, &cluster.path("cluster/tls/red"));
        let _guest = weir_nbd::Client::connect(&host, &cluster.at("g0", "nbd"), "red").await.unwrap();
        renew(&cluster, "tenant", "red", "2years");
        eventually("it is warned of", || certificate_warnings(&cluster).concat().contains("tenant 'red'"));
    });
    eventually("the warning is gone", || certificate_warnings(&cluster).is_empty());
}

#[test]
fn a_loaded_cluster_is_renewed_with_no_restart_and_then_needs_none_of_its_old_certificates() {
    let cluster = secured("metadata = \"etcd\"");
    let load = Load::start(&cluster, "", "");
    let processes = cluster.processes();
    let all = processes.iter().map(|it| (it["role"].as_str().unwrap(), it["name"].as_str().unwrap()));
    let ours: Vec<_> = all.clone().filter(|&(role, _)| role != "etcd").collect();
    for &(role, name) in &ours {
        renew(&cluster, role, name, "2years");
    }
    ours.iter().for_each(|(_, name)| await_log(&cluster, name, "took new credentials"));
    for (role, name) in ours {
        succeed(&mut revoke(&cluster, &format!("{role} {name} --yes --keep cluster/tls/{name}")));
    }
    all.for_each(|(_, name)| hand_list_to(&cluster, name));
    // etcd checks only new connections.
    cluster.run("restart e0 e1 e2");
    load.await_progress();
    cluster.store("new", 4, "--tenant red");
    load.finish();

    // QEMU checks the gateway's address, which the renewal has kept.
    succeed(&mut qemu_img(&cluster, &cluster.issue("tenant", "red"), "info --image-opts", "new"));
    let pids = |all: &[serde_json::Value]| {
        all.iter().filter(|it| it["role"] != "etcd").map(|it| it["pid"].clone()).collect::<Vec<_>>()
    };
    assert_eq!(pids(&cluster.processes()), pids(&processes));
}

#[test]
fn credentials_that_are_damaged_or_another_s_are_not_taken() {
    let cluster = secured("");
    let home = cluster.path("cluster/tls");
    for file in ["client-cert.pem", "client-key.pem"] {
        fs::copy(home.join("n0").join(file), home.join("g0").join(file)).unwrap();
    }
    await_log(&cluster, "g0", "is that of node 'n0'");
    fs::copy(home.join("n1/client-key.pem"), home.join("n0/client-key.pem")).unwrap();
    await_log(&cluster, "n0", "keeping the old credentials");
    cluster.store("new", 4, "");
    cluster.verify("g0", "new");
}

#[test]
fn an_authority_that_is_no_longer_trusted_loses_its_open_connections() {
    let cluster = secured("");
    let (foreign, trusted) = (cluster.forge("tenant", "red"), cluster.path("cluster/tls/g0/ca-cert.pem"));
    let only_ours = fs::read(&trusted).unwrap();
    fs::copy(foreign.join("ca-cert.pem"), &trusted).unwrap();
    await_log(&cluster, "g0", "took new credentials");
    on_host(async |host| {
        let host = holding(host, &foreign);
        let guest = weir_nbd::Client::connect(&host, &cluster.at("g0", "nbd"), "red").await.unwrap();
        guest.read(0, 4096).await.unwrap();
        fs::write(&trusted, only_ours).unwrap();
        await_log(&cluster, "g0", "connections_closed=1");
        assert!(guest.read(0, 4096).await.is_err());
    });
}

#[test]
fn a_renewal_under_a_new_authority_leaves_the_old_one_trusted() {
    let cluster = secured("");
    let weir = |words: &str| succeed(cluster.command(words).current_dir(cluster.path("cluster/tls")));
    let red = cluster.issue("tenant", "red");
    weir("ca create new --succeeds ca");
    let read = |home| fs::read_to_string(cluster.path(&format!("cluster/tls/{home}/ca-cert.pem"))).unwrap();
    let roles = fs::read_dir(cluster.path("cluster/tls")).unwrap().map(|entry| entry.unwrap().path());
    for holder in roles.filter(|it| it.join("client-key.pem").exists()).chain([red.clone()]) {
        fs::write(holder.join("ca-cert.pem"), (read("ca") + &read("new")).replace('\n', "\r\n")).unwrap();
    }
    weir("ca issue gateway g0 --ca new --out g0 --renew");
    assert_eq!(read("g0").matches("BEGIN").count(), 2);
    cluster.run("restart g0");
    on_host(async |host| {
        let host = holding(host, &red);
        let guest = weir_nbd::Client::connect(&host, &cluster.at("g0", "nbd"), "red").await.unwrap();
        guest.read(0, 4096).await.unwrap();
    });
}
