//! A gateway that is started again, and the clients that an operator sees and evicts.

use std::fs;
use std::time::Duration;

use weir_nbd::Client;

use crate::support::{Cluster, Load, eventually, items, refuse, spec, succeed};

fn deaths_reported(cluster: &Cluster) -> usize {
    let log = fs::read_to_string(cluster.process("c0")["log"].as_str().unwrap()).unwrap();
    log.matches("reports that its predecessor is dead").count()
}

#[test]
fn a_gateway_proves_that_its_predecessor_is_dead_but_does_not_start_beside_one_that_is_frozen() {
    let cluster = Cluster::start(&spec("gateways = 1", &[64; 4]));
    let load = Load::start(&cluster, "--copies 2", "");
    cluster.freeze("g0");
    let lock = cluster.path("cluster/run/g0.lock");
    let second = "gateway --name g0 --listen 127.0.0.1:0 --nbd 127.0.0.1:0 --controllers 127.0.0.1:1";
    let mut second = cluster.command(&format!("{second} --lock-file {}", lock.display()));
    let said = String::from_utf8(second.output().unwrap().stderr).unwrap();
    assert!(said.contains("another gateway is running with the lock file"), "{said}");
    cluster.thaw("g0");
    load.await_progress();
    assert_eq!(deaths_reported(&cluster), 0);

    cluster.kill(&["g0"]);
    cluster.ensure_running();
    eventually("the controller hears of the death", || deaths_reported(&cluster) > 0);
    load.await_progress();
    load.finish();
}

#[test]
fn a_gateway_that_is_restarted_serves_on_the_sockets_that_were_kept_open_for_it() {
    let cluster = Cluster::start(&spec("gateways = 1", &[64; 4]));
    cluster.store("disk", 1, "--copies 2");
    let load = Load::start(&cluster, "--copies 2", "");
    for _ in 0..2 {
        cluster.run("restart g0");
        let environment = fs::read(format!("/proc/{}/environ", cluster.pid("g0").as_raw_nonzero())).unwrap();
        assert!(environment.split(|&byte| byte == 0).any(|entry| entry == b"LISTEN_FDS=2"));
        let socket = cluster.process("g0")["nbd_socket"].as_str().unwrap().to_owned();
        for uri in [cluster.uri("g0", "disk"), format!("nbd+unix:///disk?socket={socket}")] {
            succeed(std::process::Command::new("nbdinfo").args(["--size", &uri]));
        }
        load.await_progress();
    }
    load.finish();
}

#[test]
fn clients_of_a_volume_and_of_a_snapshot_are_listed_and_evicted_one_by_one_or_all_at_once() {
    let cluster = Cluster::start(&spec("gateways = 2", &[64; 4]));
    cluster.store("disk", 1, "--copies 2");
    cluster.run("snapshot create disk@s");
    let [near, far] = ["g0", "g1"].map(|name| cluster.process(name)["nbd"].as_str().unwrap().to_owned());
    let listed = |name: &str| items(&cluster.json(&format!("volume clients {name}"))["clients"]).to_vec();

    weir_linux::run(async |host| {
        let writer = Client::connect(&host, &near, "disk").await.unwrap();
        writer.write(0, vec![1; 4096].into()).await.unwrap();
        let reader = Client::connect(&host, &far, "disk").await.unwrap();
        let backup = Client::connect(&host, &far, "disk@s").await.unwrap();
        let reads = async |client: &Client| {
            host.timeout(Duration::from_secs(60), client.read(0, 4096)).await.unwrap().is_ok()
        };
        assert!(reads(&reader).await && reads(&backup).await);

        let mut clients = Vec::new();
        eventually("both gateways answer", || {
            clients = listed("disk");
            clients.len() == 2
        });
        let facts = |nth: usize| (clients[nth]["gateway"].as_str(), clients[nth]["is_writer"].as_bool());
        assert_eq!([facts(0), facts(1)], [(Some("g0"), Some(true)), (Some("g1"), Some(false))]);
        let id = &clients[0]["id"];
        assert!(cluster.run("volume clients disk").contains(&id.to_string()));

        let refusal = refuse(&mut cluster.command(&format!("volume evict disk {id} 7")));
        assert!(refusal.contains("has no client 7, so none was evicted"), "{refusal}");
        assert!(reads(&writer).await);
        assert_eq!(cluster.json(&format!("volume evict disk {id}"))["evicted"][0]["id"], *id);
        assert!(!reads(&writer).await && reads(&reader).await);
        cluster.run("volume evict disk@s --all");
        assert!(!reads(&backup).await && reads(&reader).await);
        assert!(listed("disk@s").is_empty());
    })
    .unwrap();
    assert!(refuse(&mut cluster.command("volume clients nothing")).contains("there is no volume"));
}
