//! A process at a familiar address may be somebody else's.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Child, Stdio};
use std::time::Duration;
use std::{fs, io, thread};

use weir_host::Host;
use weir_nbd::Client;

use crate::support::{
    Cluster, TEST_TIMEOUT, eventually, items, pattern, refuse, spec, succeed, unused_address, weir,
};

struct KilledOnDrop(Child);

impl Drop for KilledOnDrop {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Each cluster's first volume has the same identifier, and its first owner the same epoch.
#[test]
fn a_gateway_of_another_cluster_at_a_dead_owners_address_is_not_taken_for_the_owner() {
    let [ours, theirs] = [(); 2].map(|()| Cluster::start(&spec("gateways = 2", &[64; 4])));
    let at = |cluster: &Cluster, name, kind: &str| cluster.process(name)[kind].as_str().unwrap().to_owned();
    ours.store("disk", 1, "--copies 2 --shared");
    theirs.run("volume create disk --size 1MiB --copies 2 --shared");
    let (our_data, their_secret) = (pattern("disk", 0..4096), vec![7; 4096]);
    // Any other client's first write after a change of owner would close its connection.
    let export = ours.json("volume attach disk --gateway g1 --accept-late-writes")["export"]
        .as_str()
        .unwrap()
        .to_owned();

    let story = async |host: &Host| {
        let client = Client::connect(host, &at(&ours, "g1", "nbd"), &export).await.unwrap();
        assert!(client.read(0, 4096).await.unwrap() == our_data);
        let vacated = at(&ours, "g0", "address");
        let nbd = unused_address();
        ours.kill(&["g0"]);
        let controllers = at(&theirs, "c0", "address");
        let line = format!("gateway --name g9 --listen {vacated} --nbd {nbd} --controllers {controllers}");
        let _stranger = KilledOnDrop(theirs.command(&line).stderr(Stdio::null()).spawn().unwrap());
        let their_client = loop {
            match Client::connect(host, &nbd, "disk").await {
                Ok(connected) => break connected,
                Err(_) => host.sleep(Duration::from_millis(20)).await,
            }
        };
        their_client.write(0, their_secret.clone().into()).await.unwrap();

        assert!(client.read(0, 4096).await.unwrap() == our_data, "our client has read their volume");
        client.write(0, vec![8; 4096].into()).await.unwrap();
        assert!(their_client.read(0, 4096).await.unwrap() == their_secret);
    };
    weir_linux::run(async |host| host.timeout(TEST_TIMEOUT, story(&host)).await).unwrap().expect("it ends");
}

/// Kills our controller of that name, and has theirs answer at its address.
fn give_address_away(controller: &str, ours: &Cluster, theirs: &Cluster) {
    let [vacated, stranger] =
        [ours, theirs].map(|it| it.process(controller)["address"].as_str().unwrap().to_owned());
    ours.kill(&[controller]);
    let mut bound = None;
    eventually("the address is free", || {
        bound = TcpListener::bind(&vacated).ok();
        bound.is_some()
    });
    let pass_on = |from: &TcpStream, to: &TcpStream| {
        let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
        thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
    };
    thread::spawn(move || {
        for caller in bound.unwrap().incoming().flatten() {
            let Ok(server) = TcpStream::connect(&stranger) else { return };
            pass_on(&caller, &server);
            pass_on(&server, &caller);
        }
    });
}

#[test]
fn a_command_changes_nothing_in_another_cluster_at_the_address_of_one_of_its_cells() {
    let [ours, theirs] = [(); 2].map(|()| Cluster::start(&spec("cells = 2", &[64; 8])));
    for cluster in [&ours, &theirs] {
        cluster.run("volume create db --size 1MiB --copies 2 --cell 1");
    }
    theirs.run("snapshot create db@kept");
    give_address_away("c1", &ours, &theirs);
    refuse(&mut ours.command("snapshot delete db@kept --yes"));
    assert_eq!(items(&theirs.json("snapshot list")).len(), 1, "their snapshots");
}

#[test]
fn a_command_deletes_nothing_in_another_cluster_at_the_address_that_it_is_given() {
    let [ours, theirs] = [(); 2].map(|()| Cluster::start(&spec("", &[64; 4])));
    theirs.run("volume create db --size 1MiB --copies 2");
    give_address_away("c0", &ours, &theirs);
    ours.command("volume delete db --yes").output().unwrap();
    assert_eq!(items(&theirs.json("volume list")).len(), 1, "their volumes");
}

#[test]
fn a_command_deletes_nothing_at_an_address_unless_the_cluster_there_has_the_name_that_it_is_given() {
    let theirs = Cluster::start(&spec("", &[64; 4]));
    theirs.run("volume create db --size 1MiB --copies 2");
    let address = theirs.process("c0")["address"].as_str().unwrap().to_owned();
    let delete = |name: &str| {
        theirs.command(&format!("volume delete db --yes --cluster {address} --cluster-name {name}"))
    };
    assert!(refuse(&mut delete("ours")).contains("cluster 'ours' is meant, and this process belongs to"));
    succeed(&mut delete(&fs::read_to_string(theirs.path("cluster/cluster.name")).unwrap()));
}

#[test]
fn a_command_that_is_given_only_an_address_deletes_nothing_in_another_cluster_there() {
    let [ours, theirs] = [(); 2].map(|()| Cluster::start(&spec("", &[64; 4])));
    theirs.run("volume create db --size 1MiB --copies 2");
    give_address_away("c0", &ours, &theirs);
    let address = ours.process("c0")["address"].as_str().unwrap().to_owned();
    let mut delete = ours.command(&format!("volume delete db --yes --cluster {address}"));
    assert!(refuse(delete.env_remove("WEIR_CLUSTER_NAME")).contains("give --cluster-name"));
    assert_eq!(items(&theirs.json("volume list")).len(), 1, "their volumes");
}

#[test]
fn a_named_cluster_turns_away_a_gateway_a_blank_node_and_a_directory_that_have_no_name() {
    let cluster = Cluster::start(&spec("cells = 2", &[64; 8]));
    let [cell, directory] =
        ["c0", "d0"].map(|name| cluster.process(name)["address"].as_str().unwrap().to_owned());
    let folder = cluster.path("stranger").display().to_string();
    for role in [
        format!("gateway --controllers {cell} --nbd 127.0.0.1:0 --lock-file {folder}.lock"),
        format!("gateway --directory {directory} --nbd 127.0.0.1:0 --lock-file {folder}.lock"),
        format!("node --controllers {cell} --dir {folder}-node --capacity 64MiB --flash 16MiB"),
        format!("directory --controllers {cell} --dir {folder}-directory"),
    ] {
        let log = fs::File::create(cluster.path("stranger.log")).unwrap();
        let mut command =
            cluster.command(&format!("{role} --name stranger --listen 127.0.0.1:0 --advertise 127.0.0.1:1"));
        command.env_remove("WEIR_CLUSTER_NAME").stdout(log.try_clone().unwrap()).stderr(log);
        let _stranger = KilledOnDrop(command.spawn().unwrap());
        eventually(&format!("{role} has been turned away"), || {
            assert!(!cluster.run("status").contains("stranger"), "{role} has joined");
            fs::read_to_string(cluster.path("stranger.log")).unwrap().contains("give --cluster-name")
        });
    }
}

#[test]
fn nodes_and_gateways_without_a_name_go_on_working_once_their_controller_has_been_given_one() {
    let cluster = Cluster::start(&spec("", &[64; 4]));
    let processes = ["c0", "n0", "n1", "n2", "n3", "g0"];
    let lines =
        processes.map(|name| fs::read_to_string(format!("/proc/{}/cmdline", cluster.process(name)["pid"])));
    let lines = lines.map(Result::unwrap);
    let start = |line: &String, is_named: bool| {
        let name = cluster.name().unwrap();
        let words = line.split_terminator('\0').skip(1);
        let words = words.filter(|word| is_named || !word.contains("--cluster-name") && *word != name);
        KilledOnDrop(
            weir().args(words).current_dir(cluster.path("cluster")).stderr(Stdio::null()).spawn().unwrap(),
        )
    };
    cluster.run("down");
    let [controller, _others @ ..] = lines.each_ref().map(|line| start(line, false));
    let mut status = weir();
    status.args(["status", "--json", "--cluster", cluster.process("c0")["address"].as_str().unwrap()]);
    let mut create = weir();
    create.args("volume create db --size 1MiB --cluster".split(' ')).arg(status.get_args().last().unwrap());
    eventually("the cluster without a name takes a volume", || create.output().unwrap().status.success());
    let write = || cluster.attach("g0", "db", async |client| client.write(0, vec![7; 4096].into()).await);
    eventually("the gateway serves", || write().is_ok());

    drop(controller);
    let _controller = start(&lines[0], true);
    write().unwrap();
    cluster.store("new", 1, "--copies 3");
    assert!(refuse(&mut status).contains("give --cluster-name"));
}

fn has_met_another_cluster(cluster: &Cluster, process: &str) -> bool {
    let log = fs::read_to_string(cluster.process(process)["log"].as_str().unwrap()).unwrap();
    log.contains("is meant, and this process belongs to")
}

#[test]
fn a_gateway_and_a_blank_node_that_start_do_not_join_another_cluster_at_their_controller_s_address() {
    let ours = Cluster::unstarted(&spec("gateways = 2", &[64; 5]));
    succeed(ours.command("up --detach c0 --spec").arg(ours.path("spec.toml")));
    let theirs = Cluster::start(&spec("", &[64; 4]));
    give_address_away("c0", &ours, &theirs);
    ours.run("up --detach g1 n4");
    eventually("both have been turned away", || {
        let status = theirs.json("status");
        assert_eq!(
            [&status["gateways"], &status["nodes"]].map(|it| items(it).len()),
            [1, 4],
            "their members"
        );
        ["g1", "n4"].iter().all(|process| has_met_another_cluster(&ours, process))
    });
}

#[test]
fn a_directory_on_an_empty_store_takes_no_cell_of_another_cluster() {
    let [ours, theirs] = [(); 2].map(|()| Cluster::start(&spec("cells = 2", &[64; 8])));
    theirs.run("volume create db --size 1MiB --copies 2 --cell 1");
    theirs.kill(&["d0"]);
    ours.kill(&["d0"]);
    fs::remove_dir_all(ours.path("cluster/d0")).unwrap();
    give_address_away("c1", &ours, &theirs);
    ours.run("up --detach d0");
    eventually("the directory has been turned away", || {
        refuse(&mut ours.command("volume delete db --yes --force"));
        has_met_another_cluster(&ours, "d0")
    });
    theirs.run("up --detach");
    assert_eq!(items(&theirs.json("volume list")).len(), 1, "their volumes");
}

#[test]
fn a_controller_that_is_told_nothing_keeps_a_deleted_volume_for_a_day() {
    let cluster = Cluster::start(&spec("", &[64; 4]));
    cluster.run("volume create db --size 1MiB");
    cluster.kill(&["c0"]);
    let line =
        format!("controller --name c0 --listen {} --dir", cluster.process("c0")["address"].as_str().unwrap());
    let mut command = cluster.command(&line);
    let _controller =
        KilledOnDrop(command.arg(cluster.directory("c0")).stderr(Stdio::null()).spawn().unwrap());
    assert!(cluster.json("volume delete db --yes")["kept_for_seconds"].as_u64().unwrap() > 86_000);
}
