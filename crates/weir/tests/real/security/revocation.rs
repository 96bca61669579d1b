//! A key that has leaked can be shut out, with no restart.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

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
    if holder.starts_with('e') {
        let list = pem::parse(list_of(cluster, "ca")).unwrap();
        eventually("etcd has the list", || {
            fs::read(home.join(holder).join("kept-crl.der")).unwrap() == list.contents()
        });
    }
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

/// A member that an earlier release has started leaves a revoked key's connections open.
#[test]
fn the_status_of_an_upgrade_shows_which_release_has_started_etcd() {
    let status = secured("metadata = \"etcd\"").json("upgrade status");
    let is_listed = status["processes"].as_array().unwrap().iter().any(|it| it["name"] == "e0");
    assert!(is_listed, "no member of etcd is listed");
}

#[test]
fn a_controller_stops_using_a_member_of_etcd_that_has_been_revoked() {
    let cluster = secured("metadata = \"etcd\"");
    for member in ["e0", "e1", "e2"].into_iter().filter(|it| cluster.path("cluster/tls").join(it).exists()) {
        succeed(&mut revoke(&cluster, &format!("etcd {member} --yes")));
    }
    hand_list_to(&cluster, "c0");
    await_log(&cluster, "c0", "invalid peer certificate: Revoked");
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

/// Gives the gateway a list, and waits until it has taken it or turned it down.
fn offer_to_gateway(cluster: &Cluster, list: &str) {
    let verdicts = || fs::read_to_string(cluster.at("g0", "log")).unwrap().matches("revocation list").count();
    let before = verdicts();
    fs::write(cluster.path("list"), list).unwrap();
    fs::rename(cluster.path("list"), cluster.path("cluster/tls/g0/ca-crl.pem")).unwrap();
    eventually("the gateway has read the list", || verdicts() > before);
}

fn list_of(cluster: &Cluster, holder: &str) -> String {
    fs::read_to_string(cluster.path("cluster/tls").join(holder).join("ca-crl.pem")).unwrap()
}

fn opens(cluster: &Cluster, credentials: &Path, volume: &str) -> bool {
    let gateway = cluster.at("g0", "nbd");
    on_host(async |host| {
        weir_nbd::Client::connect(&holding(host, credentials), &gateway, volume).await.is_ok()
    })
}

#[test]
fn a_damaged_list_shuts_nobody_out() {
    let cluster = secured("");
    let blue = cluster.issue("tenant", "blue");
    assert!(opens(&cluster, &blue, "blue"));
    let mut list = list_of(&cluster, "g0");
    let in_signature = (0..list.find("-----END").unwrap() - 20).rfind(|&at| &list[at..=at] != "\n").unwrap();
    let other = if &list[in_signature..=in_signature] == "A" { "B" } else { "A" };
    list.replace_range(in_signature..=in_signature, other);
    offer_to_gateway(&cluster, &list);
    assert!(opens(&cluster, &blue, "blue"), "an honest tenant is shut out");
}

#[test]
fn an_older_list_lets_no_revoked_key_back_in() {
    let cluster = secured("");
    let (red, older) = (cluster.issue("tenant", "red"), list_of(&cluster, "g0"));
    succeed(&mut revoke(&cluster, "tenant red --yes"));
    offer_to_gateway(&cluster, &list_of(&cluster, "ca"));
    eventually("the key is shut out", || !opens(&cluster, &red, "red"));
    offer_to_gateway(&cluster, &older);
    assert!(!opens(&cluster, &red, "red"), "the revoked key gets in again");
}

#[test]
fn an_older_list_lets_no_revoked_key_back_in_after_a_restart() {
    let cluster = secured("");
    let (red, older) = (cluster.issue("tenant", "red"), list_of(&cluster, "g0"));
    succeed(&mut revoke(&cluster, "tenant red --yes"));
    offer_to_gateway(&cluster, &list_of(&cluster, "ca"));
    offer_to_gateway(&cluster, &older);
    cluster.run("restart g0");
    assert!(!opens(&cluster, &red, "red"), "the revoked key gets in after a restart");
}

/// The authority has been put back from a backup, so each of its two lists lacks what the other names.
#[test]
fn a_role_remembers_what_any_list_has_revoked_even_once_the_file_is_gone() {
    let cluster = secured("");
    let [ada, eve, ida] = ["ada", "eve", "ida"].map(|name| cluster.issue("operator", name));
    succeed(
        Command::new("cp")
            .arg("-r")
            .arg(cluster.path("cluster/tls/ca"))
            .arg(cluster.path("cluster/tls/earlier")),
    );
    succeed(&mut revoke(&cluster, "operator eve --yes"));
    // The gateway meets this list at its start, and the next while it runs.
    cluster.kill(&["g0"]);
    hand_list_to(&cluster, "g0");
    cluster.run("up --detach");
    let mut forgetful = cluster.command("ca revoke --ca cluster/tls/earlier operator ida --yes");
    succeed(forgetful.current_dir(cluster.path("")));
    offer_to_gateway(&cluster, &list_of(&cluster, "earlier"));
    for is_removed in [false, true] {
        if is_removed {
            fs::remove_file(cluster.path("cluster/tls/g0/ca-crl.pem")).unwrap();
        }
        cluster.run("restart g0");
        assert_eq!([&ada, &eve, &ida].map(|key| opens(&cluster, key, "red")), [true, false, false]);
    }
}

#[test]
fn an_older_list_lets_no_revoked_key_back_into_etcd() {
    let cluster = secured("metadata = \"etcd\"");
    let (eve, older) = (cluster.issue("operator", "eve"), list_of(&cluster, "e0"));
    succeed(&mut revoke(&cluster, "operator eve --yes"));
    hand_list_to(&cluster, "e0");
    assert!(!etcd_lets_in(&cluster, Some(&eve)));
    fs::write(cluster.path("cluster/tls/e0/ca-crl.pem"), older).unwrap();
    await_log(&cluster, "e0", "keeping the old revocation list");
    assert!(!etcd_lets_in(&cluster, Some(&eve)), "the revoked key gets into etcd again");
    cluster.run("restart e0");
    assert!(etcd_lets_in(&cluster, Some(&cluster.issue("operator", "ada"))));
    assert!(!etcd_lets_in(&cluster, Some(&eve)), "the revoked key gets in after a restart");
}

#[test]
fn a_copy_of_the_authority_shuts_a_key_out_of_etcd_although_it_knows_of_no_earlier_revocation() {
    let cluster = secured("metadata = \"etcd\"");
    let [ada, eve, ida] = ["ada", "eve", "ida"].map(|name| cluster.issue("operator", name));
    let home = cluster.path("cluster/tls");
    succeed(Command::new("cp").arg("-r").arg(home.join("ca")).arg(home.join("copy")));
    succeed(&mut revoke(&cluster, "operator eve --yes"));
    hand_list_to(&cluster, "e0");
    let revoke_by_copy =
        || succeed(cluster.command("ca revoke operator ida --yes --ca").arg(home.join("copy")));
    revoke_by_copy();
    fs::copy(home.join("copy/ca-crl.pem"), home.join("e0/ca-crl.pem")).unwrap();
    eventually("etcd refuses her", || !etcd_lets_in(&cluster, Some(&ida)));
    cluster.run("restart e0");
    assert_eq!([&ada, &eve, &ida].map(|key| etcd_lets_in(&cluster, Some(key))), [true, false, false]);

    // Once the copy has the list that was in force, its own is whole for a process that has seen no other.
    fs::copy(home.join("ca/ca-crl.pem"), home.join("copy/ca-crl.pem")).unwrap();
    revoke_by_copy();
    offer_to_gateway(&cluster, &list_of(&cluster, "copy"));
    assert_eq!([&ada, &eve, &ida].map(|key| opens(&cluster, key, "red")), [true, false, false]);
}

#[test]
fn a_revoked_operator_loses_the_connection_that_it_has_to_etcd() {
    let cluster = secured("metadata = \"etcd\"");
    let mut client = Command::new("openssl");
    client.args("s_client -quiet -cert client-cert.pem -key client-key.pem -connect".split(' '));
    client.arg(cluster.at("e0", "address")).current_dir(cluster.issue("operator", "eve"));
    let client = client.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut client = scopeguard::guard(client, |mut it| _ = it.kill().and_then(|()| it.wait()));
    let mut lines = BufReader::new(client.stdout.take().unwrap()).lines();
    let mut is_answered = || {
        client.stdin.as_ref().unwrap().write_all(b"GET /version HTTP/1.1\r\nHost: etcd\r\n\r\n").is_ok()
            && lines.any(|line| line.unwrap().contains("200 OK"))
    };
    assert!(is_answered() && is_answered());

    succeed(&mut revoke(&cluster, "operator eve --yes"));
    let members = ["e0", "e1", "e2"];
    members.iter().for_each(|member| hand_list_to(&cluster, member));
    eventually("the connection has ended", || !is_answered());
    cluster.run("volume create afterwards --size 1MiB");
    assert!(members.iter().all(|member| cluster.is_alive(member)));
}

#[test]
fn credentials_that_are_saved_over_a_newer_list_leave_it_in_place() {
    let cluster = secured("");
    let (red, blue) = (cluster.issue("tenant", "red"), cluster.issue("tenant", "blue"));
    succeed(Command::new("cp").arg("-r").arg(cluster.path("cluster/tls/ca")).arg(cluster.path("earlier")));
    succeed(&mut revoke(&cluster, "tenant red --yes"));
    hand_list_to(&cluster, "g0");
    let mut renew = cluster.command("ca issue gateway g0 --renew --ca earlier --out cluster/tls/g0");
    succeed(renew.current_dir(cluster.path("")));
    cluster.run("restart g0");
    assert!(opens(&cluster, &blue, "blue"));
    assert!(!opens(&cluster, &red, "red"), "the revoked key gets in again");
}

/// This follows `docs/guide/security.md`. It must make do with one list, since etcd reads no second.
#[test]
fn no_revoked_key_gets_into_etcd_or_a_gateway_while_the_authority_is_changed() {
    let cluster = secured("metadata = \"etcd\"");
    let [ada, eve, ida] = ["ada", "eve", "ida"].map(|name| cluster.issue("operator", name));
    succeed(&mut revoke(&cluster, "operator eve --yes"));
    let weir = |words: &str| succeed(cluster.command(words).current_dir(cluster.path("")));
    weir("ca create new --succeeds cluster/tls/ca");
    assert_says(refuse(&mut revoke(&cluster, "operator ida --yes")), "has been succeeded");
    let [bob, max] = ["bob", "max"].map(|name| cluster.issue_from("new", "operator", name));
    for name in ["ida", "max"] {
        weir(&format!("ca revoke operator {name} --ca new --yes"));
    }

    let certificates =
        ["cluster/tls/ca", "new"].map(|home| fs::read(cluster.path(home).join("ca-cert.pem")).unwrap());
    let servers = ["e0", "g0"].map(|name| cluster.path("cluster/tls").join(name));
    for holder in servers.iter().chain([&bob, &max]) {
        fs::write(holder.join("ca-cert.pem"), certificates.concat()).unwrap();
    }
    fs::copy(cluster.path("new/ca-crl.pem"), servers[0].join("ca-crl.pem")).unwrap();
    fs::copy(cluster.path("new/ca-crl.pem"), servers[1].join("ca-crl.pem")).unwrap();
    cluster.run("restart e0");
    await_log(&cluster, "g0", "took new credentials");
    for honest in [&ada, &bob] {
        assert!(etcd_lets_in(&cluster, Some(honest)));
        eventually("an honest operator gets into the gateway", || opens(&cluster, honest, "red"));
    }
    for revoked in [&eve, &ida, &max] {
        assert!(!etcd_lets_in(&cluster, Some(revoked)), "{} gets into etcd", revoked.display());
        eventually("the gateway has the list", || !opens(&cluster, revoked, "red"));
    }
}

#[test]
fn a_member_of_etcd_stops_when_the_keeper_of_its_list_dies_and_starts_again_with_a_new_one() {
    let cluster = secured("metadata = \"etcd\"");
    let beside = format!("--beside\0{}\0", cluster.pid("e0").as_raw_nonzero());
    let is_keeper = |path: &Path| {
        fs::read_to_string(path.join("cmdline"))
            .is_ok_and(|line| line.contains(&beside) && line.contains(cluster.path("").to_str().unwrap()))
    };
    let keeper = fs::read_dir("/proc").unwrap().flatten().find(|entry| is_keeper(&entry.path())).unwrap();
    let keeper = Pid::from_raw(keeper.file_name().to_str().unwrap().parse().unwrap()).unwrap();
    kill_process(keeper, Signal::KILL).unwrap();
    eventually("the member has stopped", || !cluster.is_alive("e0"));

    cluster.ensure_running();
    let eve = cluster.issue("operator", "eve");
    eventually("the member serves again", || etcd_lets_in(&cluster, Some(&eve)));
    succeed(&mut revoke(&cluster, "operator eve --yes"));
    hand_list_to(&cluster, "e0");
    assert!(!etcd_lets_in(&cluster, Some(&eve)));
}
