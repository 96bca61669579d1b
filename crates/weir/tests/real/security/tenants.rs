//! What NBD clients can see, most of them clients that we did not write.

use std::fs;
use std::path::Path;
use std::pin::pin;
use std::process::Command;
use std::time::Duration;

use futures::future::{join, join_all};
use serde_json::Value;
use weir_core::size::MIB;
use weir_host::Host;

use super::{holding, on_host, secured};
use crate::support::{Cluster, eventually, items, pattern, spec, succeed};

fn uri(cluster: &Cluster, credentials: &Path, volume: &str) -> String {
    format!("nbds://{}/{volume}?tls-certificates={}", cluster.at("g0", "nbd"), credentials.display())
}

/// Runs `qemu-img` with the words of `line`, and then the volume.
pub fn qemu_img(cluster: &Cluster, credentials: &Path, line: &str, volume: &str) -> Command {
    let address = cluster.at("g0", "nbd");
    let (host, port) = address.split_once(':').unwrap();
    let mut command = Command::new("qemu-img");
    command.current_dir(cluster.path("")).args(line.split_whitespace());
    command
        .arg("--object")
        .arg(format!("tls-creds-x509,id=tls,endpoint=client,dir={}", credentials.display()));
    command.arg(format!("driver=nbd,host={host},port={port},export={volume},tls-creds=tls"));
    command
}

#[track_caller]
pub fn error_message(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(!output.status.success(), "{command:?} succeeded");
    String::from_utf8_lossy(&output.stderr).into()
}

fn listed(cluster: &Cluster, credentials: &Path) -> Vec<String> {
    let listing = succeed(Command::new("nbdinfo").args(["--list", "--json", &uri(cluster, credentials, "")]));
    let listing: Value = serde_json::from_str(&listing).unwrap();
    items(&listing["exports"]).iter().map(|export| export["export-name"].as_str().unwrap().into()).collect()
}

#[test]
fn what_qemu_writes_over_tls_libnbd_reads_and_the_other_way_round() {
    let cluster = secured("");
    let red = cluster.issue("tenant", "red");
    let [first, second] = ["first", "second"].map(|name| pattern(name, 0..64 * MIB));
    fs::write(cluster.path("in"), &first).unwrap();
    succeed(&mut qemu_img(&cluster, &red, "convert -n -f raw --target-image-opts in", "red"));
    succeed(Command::new("nbdcopy").arg(uri(&cluster, &red, "red")).arg(cluster.path("out")));
    assert!(fs::read(cluster.path("out")).unwrap() == first);

    fs::write(cluster.path("in"), &second).unwrap();
    succeed(Command::new("nbdcopy").arg(cluster.path("in")).arg(uri(&cluster, &red, "red")));
    succeed(qemu_img(&cluster, &red, "convert -O raw --image-opts", "red").arg("out"));
    assert!(fs::read(cluster.path("out")).unwrap() == second);
}

#[test]
fn a_tenant_lists_and_opens_only_its_own_volumes() {
    let cluster = secured("");
    cluster.run("volume create nobodys --size 1MiB");
    let red = cluster.issue("tenant", "red");
    assert_eq!(listed(&cluster, &red), ["red"]);
    assert_eq!(listed(&cluster, &cluster.issue("operator", "ada")), ["blue", "nobodys", "red"]);

    let refusal = |volume| {
        error_message(&mut qemu_img(&cluster, &red, "info --image-opts", volume)).replace(volume, "")
    };
    assert!(refusal("absent").contains("there is no volume named"));
    assert_eq!(refusal("blue"), refusal("absent"));
    assert_eq!(refusal("nobodys"), refusal("absent"));
}

#[test]
fn no_volume_opens_without_tls_or_a_certificate_or_with_a_foreign_one_or_a_nodes() {
    let cluster = secured("");
    let info =
        |credentials: &Path| error_message(&mut qemu_img(&cluster, credentials, "info --image-opts", "red"));
    let socket = format!("nbd+unix:///red?socket={}", cluster.at("g0", "nbd_socket"));
    for plain in [cluster.uri("g0", "red"), socket] {
        assert!(error_message(Command::new("qemu-img").args(["info", &plain])).contains("requires TLS"));
    }
    // An authority's directory has the certificate to trust, and none to show.
    info(&cluster.path("cluster/tls/ca"));
    let forged = cluster.forge("tenant", "red");
    let own = on_host(async |host| {
        weir_nbd::Client::connect(&holding(host, &forged), &cluster.at("g0", "nbd"), "red").await.err()
    });
    assert!(own.unwrap().to_string().contains("does not trust the authority"));
    assert!(info(&cluster.issue("node", "red")).contains("node 'red' may not use volumes"));

    let log = fs::read_to_string(cluster.at("g0", "log")).unwrap();
    assert!(log.contains("peer sent no certificates") && log.contains("from another authority"), "{log}");
}

#[test]
fn a_new_volume_never_shows_a_deleted_ones_bytes() {
    // The volumes add up to more than the nodes have, so each is stored where others were.
    let cluster = Cluster::start(&spec("tls = true", &[128; 4]));
    for round in 0..8 {
        cluster.store("disk", 32, "--tenant red");
        cluster.verify("g0", "disk");
        cluster.run("volume delete disk --yes");

        cluster.run("volume create disk --size 32MiB --tenant blue");
        let mut expected = vec![0; 32 * MIB as usize];
        let found = cluster.attach("g0", "disk", async |client| {
            // Parts of blocks, which have to be filled up with something.
            for offset in (100..expected.len()).step_by(1_000_003) {
                client.write(offset as u64, vec![7; 300].into()).await?;
                expected[offset..][..300].fill(7);
            }
            client.read(0, 32 * MIB as u32).await
        });
        assert!(found.unwrap() == expected, "round {round}");
        cluster.run("volume delete disk --yes");
    }
}

#[test]
fn a_tenant_reads_and_compares_only_its_own_snapshots_and_the_clones_that_it_is_given() {
    let cluster = secured("");
    cluster.write_pattern("blue", "template", Some(0..MIB));
    cluster.run("snapshot create red@a red@b blue@a blue@b");
    cluster.run("volume clone blue@a gift --tenant red");
    cluster.run("volume clone blue@a kept");
    cluster.run("snapshot create gift@a");
    let red = cluster.issue("tenant", "red");
    assert_eq!(listed(&cluster, &red), ["gift", "red"]);
    assert_eq!(cluster.json("volume show kept")["tenant"], "blue");
    succeed(Command::new("nbdcopy").arg(uri(&cluster, &red, "gift@a")).arg(cluster.path("out")));
    assert!(fs::read(cluster.path("out")).unwrap().starts_with(&pattern("template", 0..MIB)));

    let refusal = |export| {
        error_message(&mut qemu_img(&cluster, &red, "info --image-opts", export)).replace(export, "")
    };
    assert_eq!(refusal("blue@a"), refusal("blue@absent"));
    let compare = |export, base| {
        let mut nbdinfo = Command::new("nbdinfo");
        nbdinfo.arg(format!("--map=qemu:dirty-bitmap:{base}")).arg(uri(&cluster, &red, export));
        nbdinfo
    };
    succeed(&mut compare("red@b", "a"));
    succeed(&mut compare("gift@a", "red@a"));
    let refusal = |base| error_message(&mut compare("gift@a", base)).replace(base, "");
    assert_eq!(refusal("blue@a"), refusal("blue@absent"));
}

#[test]
fn a_volume_that_is_given_to_another_tenant_loses_the_old_one_s_clients_and_keeps_an_operator_s() {
    let cluster = secured("gateways = 2");
    cluster.run("snapshot create red@s");
    let [red, blue, ada] = [("tenant", "red"), ("tenant", "blue"), ("operator", "ada")]
        .map(|(role, name)| cluster.issue(role, name));
    on_host(async |host| {
        let connect = async |credentials: &Path, gateway, export| {
            weir_nbd::Client::connect(&holding(host, credentials), &cluster.at(gateway, "nbd"), export).await
        };
        let (writer, reader) =
            (connect(&red, "g0", "red").await.unwrap(), connect(&red, "g1", "red@s").await.unwrap());
        let operator = connect(&ada, "g1", "red").await.unwrap();
        writer.write(0, vec![7; 512].into()).await.unwrap();

        assert_eq!(cluster.json("volume set-tenant red blue")["tenant"], "blue");
        assert!(writer.write(0, vec![8; 512].into()).await.is_err() && reader.read(0, 512).await.is_err());
        assert!(connect(&red, "g0", "red").await.is_err() && connect(&red, "g0", "red@s").await.is_err());
        for client in [operator, connect(&blue, "g0", "red").await.unwrap()] {
            assert_eq!(client.read(0, 512).await.unwrap(), vec![7; 512]);
        }
        connect(&blue, "g1", "red@s").await.unwrap();
    });
    assert_eq!((listed(&cluster, &red).len(), listed(&cluster, &blue).len()), (0, 2));
}

async fn connect(
    host: &Host,
    cluster: &Cluster,
    credentials: &Path,
    gateway: &str,
) -> Option<weir_nbd::Client> {
    weir_nbd::Client::connect(&holding(host, credentials), &cluster.at(gateway, "nbd"), "red").await.ok()
}

#[test]
fn a_gateway_that_was_frozen_while_a_volume_changed_tenant_forwards_nothing_for_the_old_one() {
    let cluster = secured("gateways = 2");
    let [red, blue] = ["red", "blue"].map(|name| cluster.issue("tenant", name));
    on_host(async |host| {
        let writer = connect(host, &cluster, &red, "g0").await.unwrap();
        writer.write(0, vec![7; 512].into()).await.unwrap();
        let spy = connect(host, &cluster, &red, "g1").await.unwrap();
        assert_eq!(spy.read(0, 512).await.unwrap(), vec![7; 512]);

        cluster.freeze("g1");
        cluster.run("volume set-tenant red blue");
        let new = connect(host, &cluster, &blue, "g0").await.unwrap();
        new.write(0, vec![8; 512].into()).await.unwrap();
        let thaw = async {
            host.sleep(Duration::from_millis(100)).await;
            cluster.thaw("g1");
        };
        assert!(join(spy.read(0, 512), thaw).await.0.is_err());
    });
}

#[test]
fn a_change_of_tenant_outlives_its_command_and_its_controller_and_the_old_tenant_s_clients_do_not() {
    let cluster = secured("gateways = 2");
    let [red, blue] = ["red", "blue"].map(|name| cluster.issue("tenant", name));
    on_host(async |host| {
        let spy = connect(host, &cluster, &red, "g0").await.unwrap();
        spy.write(0, vec![7; 512].into()).await.unwrap();

        cluster.freeze("g0");
        let mut command = cluster.command("volume set-tenant red blue").spawn().unwrap();
        while connect(host, &cluster, &red, "g1").await.is_some() {}
        command.kill().unwrap();
        command.wait().unwrap();
        cluster.kill(&["c0"]);
        cluster.run("up --detach c0");
        cluster.thaw("g0");

        eventually("the new tenant", || cluster.json("volume show red")["tenant"] == "blue");
        // A gateway whose session has ended disconnects all its clients once.
        let write =
            async || connect(host, &cluster, &blue, "g0").await?.write(0, vec![8; 512].into()).await.ok();
        while write().await.is_none() {}
        assert!(spy.read(0, 512).await.is_err());
    });
}

#[test]
fn another_tenants_volume_looks_like_none_while_its_cell_is_down() {
    let cluster = Cluster::start(&spec("cells = 2\ntls = true", &[128; 8]));
    cluster.run("volume create blue --size 4MiB --cell 0 --tenant blue");
    let (red, gateway) = (cluster.issue("tenant", "red"), cluster.at("g0", "nbd"));
    cluster.kill(&["c0"]);
    on_host(async |host| {
        let red = holding(host, &red);
        assert!(weir_nbd::Client::connect(&red, &gateway, "none").await.is_err());
        let opened = host.timeout(Duration::from_secs(10), weir_nbd::Client::connect(&red, &gateway, "blue"));
        assert!(matches!(opened.await, Ok(Err(_))), "the name of another tenant's volume is not refused");
    });
}

#[test]
fn a_tenants_clients_that_wait_for_one_cell_hold_up_none_in_another() {
    let cluster = Cluster::start(&spec("cells = 2\ntls = true", &[128; 8]));
    cluster.run("volume create stuck --size 4MiB --cell 0 --tenant blue");
    cluster.run("volume create well --size 4MiB --cell 1 --tenant blue");
    let (blue, gateway) = (cluster.issue("tenant", "blue"), cluster.at("g0", "nbd"));
    cluster.kill(&["c0"]);
    on_host(async |host| {
        let blue = holding(host, &blue);
        let mut waiting =
            pin!(join_all((0..24).map(|_| weir_nbd::Client::connect(&blue, &gateway, "stuck"))));
        assert!(host.timeout(Duration::from_secs(5), &mut waiting).await.is_err());
        // Those handshakes would keep their turns for a minute.
        let opened =
            host.timeout(Duration::from_secs(40), weir_nbd::Client::connect(&blue, &gateway, "well"));
        assert!(matches!(opened.await, Ok(Ok(_))), "the client of the other cell waits");
    });
}

#[test]
fn a_tenants_clients_that_wait_for_the_directory_to_deny_a_name_hold_up_no_others() {
    let cluster = Cluster::start(&spec("cells = 2\ntls = true", &[128; 8]));
    cluster.run("volume create known well --size 4MiB --tenant blue");
    let (blue, gateway) = (cluster.issue("tenant", "blue"), cluster.at("g0", "nbd"));
    on_host(async |host| {
        let blue = holding(host, &blue);
        weir_nbd::Client::connect(&blue, &gateway, "known").await.unwrap();
        cluster.kill(&["d0"]);
        let mut waiting = pin!(join_all((0..24).map(|_| weir_nbd::Client::connect(&blue, &gateway, "gone"))));
        assert!(host.timeout(Duration::from_secs(5), &mut waiting).await.is_err());
        let opened =
            host.timeout(Duration::from_secs(40), weir_nbd::Client::connect(&blue, &gateway, "well"));
        assert!(matches!(opened.await, Ok(Ok(_))), "the client of a volume that exists waits");
    });
}

/// In one of the two rounds the gateway starts in the cell that is down, which cannot tell it the cluster's version.
#[test]
fn a_gateway_that_starts_while_a_cell_is_down_denies_a_name_to_all_but_its_tenant_who_waits() {
    for (cell, controller) in [(0, "c0"), (1, "c1")] {
        let cluster = Cluster::start(&spec("cells = 2\ntls = true", &[128; 8]));
        cluster.run(&format!("volume create disk --size 4MiB --cell {cell} --tenant green"));
        cluster.run("volume set-tenant disk blue");
        let [red, blue] = ["red", "blue"].map(|tenant| cluster.issue("tenant", tenant));
        cluster.kill(&[controller, "g0"]);
        cluster.run("up --detach g0");
        let gateway = cluster.at("g0", "nbd");
        on_host(async |host| {
            let (red, blue) = (holding(host, &red), holding(host, &blue));
            let mut opening = pin!(weir_nbd::Client::connect(&blue, &gateway, "disk"));
            assert!(
                host.timeout(Duration::from_secs(2), &mut opening).await.is_err(),
                "its tenant must wait"
            );
            assert!(weir_nbd::Client::connect(&red, &gateway, "disk").await.is_err());
            cluster.run("up --detach");
            opening.await.unwrap();
        });
    }
}
