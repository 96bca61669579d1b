//! Data is encrypted under a root key, which outlives every machine by default, and which an operator can replace.

use std::fs;

use serde_json::Value;

use super::revocation::await_log;
use super::sealed_copies::{files_in, home, renew};
use crate::support::{Cluster, Load, credentials_in, eventually, items, pattern, spec, succeed};

fn start(settings: &str) -> Cluster {
    let cluster = Cluster::start(&spec(&format!("tls = true\n{settings}"), &[256; 3]));
    cluster.store("disk", 2, "--copies 2");
    cluster
}

/// Waits until the cell has settled under one root key that is not the `former`, and returns its name.
fn await_root_key_after(cluster: &Cluster, former: &Value) -> Value {
    let status = cluster.await_status("a root key settles", |status| {
        let report = &status["encryption"];
        report["is_root_key_settled"] == true && report["root_keys"][0]["id"] != *former
    });
    assert_eq!(items(&status["encryption"]["root_keys"]).len(), 1);
    status["encryption"]["root_keys"][0]["id"].clone()
}

fn forget_kept_secrets(cluster: &Cluster) {
    for file in ["kept-root-keys-0", "kept-secrets-0"] {
        fs::remove_file(home(cluster, "c0").join(file)).unwrap();
    }
}

#[test]
fn an_operators_key_is_replaced_under_load_and_no_controller_starts_without_it() {
    let cluster = start("metadata = \"etcd\"");
    let [first, second] = ["1a", "2b"].map(|byte| byte.repeat(32));
    let give = |lines: &str| {
        for name in ["c0", "c1", "c2"] {
            fs::write(home(&cluster, name).join("root-keys"), lines).unwrap();
        }
    };
    let authoritys = await_root_key_after(&cluster, &Value::Null);
    let load = Load::start(&cluster, "--copies 2", "");
    give(&first);
    let own = await_root_key_after(&cluster, &authoritys);
    give(&format!("{second}\n{first}\n"));
    cluster.kill(&[cluster.json("status")["active_controller"].as_str().unwrap()]);
    cluster.ensure_running();
    let id = await_root_key_after(&cluster, &own);
    load.await_progress();
    load.finish();
    assert_eq!(cluster.json("volume show disk")["clear_bytes"], 0);

    cluster.run("down");
    give(&first);
    // It may or may not notice that they stop.
    cluster.command("up --detach e0 e1 e2 c0").output().unwrap();
    await_log(&cluster, "c0", &format!("needs root key {}", id.as_str().unwrap()));
    eventually("the controller stops", || !cluster.is_alive("c0"));
    cluster.run("down");
    give(&second);
    cluster.erase_stores();
    cluster.ensure_running();
    cluster.run("metadata recover");
    cluster.verify("g0", "disk");

    give(&format!("authority\n{second}"));
    assert_eq!(await_root_key_after(&cluster, &id), authoritys);
}

#[test]
fn revoking_a_controller_replaces_the_root_key_and_the_first_day_s_copy_of_the_authority_still_opens_the_data()
 {
    let cluster = start("");
    let [authority, copy, own] = ["ca", "copy", "c0"].map(|it| home(&cluster, it));
    succeed(std::process::Command::new("cp").arg("-a").args([&authority, &copy]));
    let mut key = await_root_key_after(&cluster, &Value::Null);
    let mut stolen = String::new();
    for name in ["c8", "c9"] {
        stolen = credentials_in(&cluster.issue("controller", name)).key;
        succeed(cluster.command(&format!("ca revoke controller {name} --yes --ca")).arg(&authority));
        renew(&cluster, "c0");
        key = await_root_key_after(&cluster, &key);
    }

    cluster.run("down");
    forget_kept_secrets(&cluster);
    let own_key = credentials_in(&own).key;
    let begin = "-----BEGIN WEIR";
    let mixed = [&own_key[..own_key.find(begin).unwrap()], &stolen[stolen.find(begin).unwrap()..]].concat();
    fs::write(own.join("client-key.pem"), mixed).unwrap();
    // It may or may not notice that the controller stops.
    cluster.command("up --detach c0").output().unwrap();
    await_log(&cluster, "c0", &format!("needs root key {}", key.as_str().unwrap()));

    cluster.run("down");
    cluster.erase_stores();
    [&authority, &own].into_iter().for_each(|it| fs::remove_dir_all(it).unwrap());
    fs::rename(&copy, &authority).unwrap();
    renew(&cluster, "c0");
    cluster.ensure_running();
    cluster.run("metadata recover");
    cluster.verify("g0", "disk");
    assert_eq!(await_root_key_after(&cluster, &Value::Null), key, "the cell is back under a leaked key");
}

#[test]
fn no_copy_of_the_authority_brings_back_a_root_key_that_a_revoked_controller_knows() {
    let cluster = start("");
    let [authority, own] = ["ca", "c0"].map(|it| home(&cluster, it));
    let (mut keys, mut copies) = (vec![await_root_key_after(&cluster, &Value::Null)], Vec::new());
    for name in ["c8", "c9"] {
        cluster.issue("controller", name);
        let copy = home(&cluster, &format!("before-{name}"));
        succeed(std::process::Command::new("cp").arg("-a").args([&authority, &copy]));
        copies.push(copy);
        succeed(cluster.command(&format!("ca revoke controller {name} --yes --ca")).arg(&authority));
        renew(&cluster, "c0");
        keys.push(await_root_key_after(&cluster, keys.last().unwrap()));
    }
    let renew_from = |copy| {
        succeed(cluster.command("ca issue controller c0 --renew --ca").arg(copy).arg("--out").arg(&own));
    };
    for (copy, forgets) in copies.iter().zip([false, true]) {
        cluster.run("down");
        fs::remove_file(own.join("ca-crl.pem")).unwrap();
        renew_from(copy);
        if forgets {
            forget_kept_secrets(&cluster);
        }
        cluster.ensure_running();
        assert_eq!(await_root_key_after(&cluster, &Value::Null), keys[2], "it is back under a leaked key");
    }

    // The list tells a copy of the revocation, which the cell may not have heard of yet.
    fs::copy(authority.join("ca-crl.pem"), copies[1].join("ca-crl.pem")).unwrap();
    renew_from(&copies[1]);
    assert!(!keys.contains(&await_root_key_after(&cluster, &keys[2])));
    cluster.verify("g0", "disk");
}

#[test]
fn no_file_of_a_node_or_the_store_has_a_guests_bytes() {
    let cluster = start("");
    cluster.verify("g0", "disk");
    cluster.run("down");
    let written = pattern("disk", 8192..8192 + 64);
    for file in ["n0", "n1", "n2", "c0"].iter().flat_map(|name| files_in(&cluster.directory(name))) {
        let bytes = fs::read(&file).unwrap();
        assert_eq!(memchr::memmem::find(&bytes, &written), None, "{}", file.display());
    }
}

#[test]
fn a_new_authority_opens_the_data_if_it_succeeds_the_old_one_or_if_a_controller_has_kept_its_file() {
    for (flags, keeps_files) in [("--succeeds ca", false), ("", true)] {
        let cluster = start("");
        let former = await_root_key_after(&cluster, &Value::Null);
        let weir = |words: &str| succeed(cluster.command(words).current_dir(cluster.path("cluster/tls")));
        cluster.run("down");
        weir(&format!("ca create new {flags}"));
        let read = |name| fs::read_to_string(home(&cluster, name).join("ca-cert.pem")).unwrap();
        let both = read("ca") + &read("new");
        for name in ["c0", "n0", "n1", "n2", "g0", "operator"] {
            fs::write(home(&cluster, name).join("ca-cert.pem"), &both).unwrap();
        }
        weir("ca issue controller c0 --ca new --out fresh");
        for file in ["client-cert.pem", "client-key.pem"] {
            fs::copy(home(&cluster, "fresh").join(file), home(&cluster, "c0").join(file)).unwrap();
        }
        if !keeps_files {
            forget_kept_secrets(&cluster);
        }
        cluster.ensure_running();
        cluster.verify("g0", "disk");
        await_root_key_after(&cluster, &former);
    }
}
