//! The controller plugin against a real cell. Two of them run, as after a change of leader that the old one has not heard of.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use serde_json::{Value, json};
use tonic::Code;
use weir_csi::spec::{
    CapacityQuery, CapacityRange, Mode, NewVolume, SnapshotQuery, Validation, VolumeCapability,
};

use super::{Controller, MIB, RUNTIME, at_once, block, files, from, is_refused, new, settle, start};
use crate::support::{Cluster, eventually, items, refuse, succeed, weir};

fn two_plugins(cluster: &Cluster) -> [Controller; 2] {
    [["a0", "a1"], ["a1", "a0"]].map(|servers| Controller::start(cluster, servers))
}

fn of_class(parameters: &str, new: NewVolume) -> NewVolume {
    let pairs = parameters.split_whitespace().map(|it| it.split_once('=').unwrap());
    NewVolume { parameters: pairs.map(|(key, value)| (key.into(), value.into())).collect(), ..new }
}

fn names(cluster: &Cluster, list: &str) -> Vec<String> {
    items(&cluster.json(list)).iter().map(|it| it["name"].as_str().unwrap().into()).collect()
}

/// Has all answers agree, and returns one.
#[track_caller]
fn agreed<T: PartialEq + std::fmt::Debug>(mut answers: Vec<T>) -> T {
    answers.dedup();
    assert_eq!(answers.len(), 1, "{answers:?}");
    answers.remove(0)
}

/// QEMU stands for a node, since this machine's kernel may have no NVMe/TCP.
struct Writer(Child);

impl Writer {
    /// Returns once it has written through the volume's only attachment.
    fn of(cluster: &Cluster, volume: &str) -> Self {
        let attachment = &cluster.json(&format!("volume show {volume}"))["attachment"];
        let gateway = cluster.process(attachment["gateway"].as_str().unwrap());
        let (host, port) = gateway["nbd"].as_str().unwrap().split_once(':').unwrap();
        let mut qemu = Command::new("qemu-io");
        qemu.args([
            "--object",
            &format!("tls-creds-x509,id=tls,endpoint=client,dir={}", cluster.path("kubernetes").display()),
        ]);
        let export = attachment["export"].as_str().unwrap();
        qemu.args([
            "--image-opts",
            &format!("driver=nbd,host={host},port={port},export={export},tls-creds=tls"),
        ]);
        let mut writer = Self(qemu.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
        assert!(writer.can_write());
        writer
    }

    fn can_write(&mut self) -> bool {
        writeln!(self.0.stdin.as_ref().unwrap(), "write -P 7 9M 4k").unwrap();
        let mut lines = BufReader::new(self.0.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        lines.find(|line| line.contains("wrote") || line.contains("failed")).unwrap().contains("wrote")
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        drop((self.0.kill(), self.0.wait()));
    }
}

#[test]
fn calls_that_are_repeated_at_once_make_one_volume_with_its_class_and_snapshots_that_outlive_it() {
    let cluster = start();
    let (plugins, ext4) = (two_plugins(&cluster), files("ext4"));
    let (plugin, settings_of) = (&plugins[0], |name: &str| {
        let it = cluster.json(&format!("volume show {name}"));
        json!([
            it["copies"],
            it["stripe"],
            it["flash"],
            it["compress"],
            it["caps"]["ops_per_second"],
            it["caps"]["bytes_per_second"]
        ])
    });

    let class = "copies=2 stripe=none flash=never compress=false opsPerSecond=500 bytesPerSecond=2MiB csi.storage.k8s.io/pvc/name=x";
    let wanted = of_class(class, new("data", 64, &ext4));
    assert_eq!(agreed(at_once(6, |nth| plugins[nth % 2].create(&wanted).unwrap())).capacity_bytes, 64 * MIB);
    assert_eq!(settings_of("data"), json!([2, null, "never", false, 500, 2 * MIB]));
    is_refused(plugin.create(&of_class(class, new("data", 65, &ext4))), Code::AlreadyExists, "data");
    is_refused(
        plugin.create(&of_class(&class.replace("500", "9"), new("data", 64, &ext4))),
        Code::AlreadyExists,
        "data",
    );

    let snapshot = agreed(at_once(6, |nth| plugins[nth % 2].snapshot("data", "monday").unwrap()));
    assert_eq!((&*snapshot.source_volume_id, snapshot.size_bytes), ("data", 64 * MIB));
    let sizes = at_once(6, |nth| plugins[nth % 2].grow("data", 70 + nth as i64).unwrap() - nth as i64);
    assert!(sizes.iter().all(|&mib| mib >= 70), "{sizes:?}");
    assert_eq!(plugin.create(&wanted).unwrap().capacity_bytes, 75 * MIB);

    let clone = from("data", of_class("opsPerSecond=9", new("clone", 1, &ext4)));
    assert_eq!(agreed(at_once(6, |nth| plugins[nth % 2].create(&clone).unwrap())).capacity_bytes, 75 * MIB);
    assert_eq!(settings_of("clone"), json!([3, "4+2", "auto", true, 9, null]));
    is_refused(plugin.snapshot("clone", "monday"), Code::AlreadyExists, "monday");

    // An operator's snapshot is listed, and is not deleted with its volume.
    cluster.run("snapshot create data@audit");
    let list = |starting_token: String, source: &str| {
        let query = SnapshotQuery {
            max_entries: 1,
            starting_token,
            source_volume_id: source.into(),
            ..Default::default()
        };
        settle(async || plugin.client.clone().list_snapshots(query.clone()).await).unwrap()
    };
    let first = list(String::new(), "data");
    assert_eq!(first.entries[0].snapshot.as_ref().unwrap().snapshot_id, "data@audit");
    let second = list(first.next_token, "data");
    assert_eq!((second.entries[0].snapshot.as_ref(), &*second.next_token), (Some(&snapshot), ""));
    assert_eq!(list(String::new(), "clone").entries, []);
    is_refused(plugin.delete("data"), Code::FailedPrecondition, "snapshot");
    plugin.delete_snapshot("data@audit").unwrap();
    at_once(6, |nth| plugins[nth % 2].delete("data").unwrap());

    assert_eq!(plugin.snapshot("data", "monday").unwrap(), snapshot);
    let restored = from(&snapshot.snapshot_id, new("restored", 100, &ext4));
    assert_eq!(
        agreed(at_once(6, |nth| plugins[nth % 2].create(&restored).unwrap())).capacity_bytes,
        100 * MIB
    );
    at_once(6, |nth| plugins[nth % 2].delete_snapshot(&snapshot.snapshot_id).unwrap());
    assert_eq!(plugin.create(&restored).unwrap().volume_id, "restored");
    assert_eq!(names(&cluster, "volume list"), ["clone", "restored"]);
    assert_eq!(names(&cluster, "snapshot list"), [""; 0]);
}

#[test]
fn what_cannot_be_given_is_refused_with_its_cause_and_leaves_nothing() {
    let cluster = start();
    let (plugin, ext4) = (Controller::start(&cluster, ["a0", "a1"]), files("ext4"));
    for (class, words) in [
        ("copy=2", "no parameter"),
        ("copies=7", "copies"),
        ("stripe=x", "stripe"),
        ("opsPerSecond=0", "above zero"),
    ] {
        is_refused(plugin.create(&of_class(class, new("bad", 64, &ext4))), Code::InvalidArgument, words);
    }
    let on_many_nodes =
        VolumeCapability { access_mode: block(Mode::MultiNodeMultiWriter).access_mode, ..files("") };
    is_refused(plugin.create(&new("bad", 64, &on_many_nodes)), Code::InvalidArgument, "volumeMode: Block");
    is_refused(plugin.create(&new("bad", 64, &files("ntfs"))), Code::InvalidArgument, "ext4 or xfs");
    is_refused(plugin.create(&new("bad", -1, &ext4)), Code::InvalidArgument, "negative");
    is_refused(plugin.create(&new("bad", 65 << 20, &ext4)), Code::OutOfRange, "64");
    let tight = Some(CapacityRange { required_bytes: 1, limit_bytes: 64 * MIB });
    is_refused(
        plugin.create(&NewVolume { capacity_range: tight, ..new("bad", 0, &files("xfs")) }),
        Code::OutOfRange,
        "300",
    );
    for source in ["none", "none@monday", "../tenants"] {
        is_refused(plugin.create(&from(source, new("bad", 64, &ext4))), Code::NotFound, "");
    }

    let odd = plugin.create(&new("any text/will do?", 64 << 10, &ext4)).unwrap().volume_id;
    let on_flash = from(&odd, of_class("flash=always", new("bad", 64, &ext4)));
    is_refused(plugin.create(&on_flash), Code::ResourceExhausted, "flash");
    assert_eq!(names(&cluster, "volume list"), [&*odd]);

    let is_confirmed = |capability: VolumeCapability| {
        let question = Validation { volume_id: odd.clone(), volume_capabilities: vec![capability] };
        settle(async || plugin.client.clone().validate_volume_capabilities(question.clone()).await)
            .unwrap()
            .confirmed
            .is_some()
    };
    assert!(is_confirmed(ext4) && !is_confirmed(block(Mode::MultiNodeMultiWriter)));
    let [two, three] = ["copies=2", "copies=3"].map(|class| {
        let query = CapacityQuery {
            parameters: of_class(class, NewVolume::default()).parameters,
            ..Default::default()
        };
        settle(async || plugin.client.clone().get_capacity(query.clone()).await).unwrap().available_capacity
    });
    assert!(0 < three && three < two && two < 2048 * MIB, "{two} and {three}");

    let without_credentials =
        refuse(weir().args(["csi", "controller", "--socket", "csi.sock", "--api", "127.0.0.1:1"]));
    assert!(without_credentials.contains("--credentials"), "{without_credentials}");
}

#[test]
fn one_node_gets_a_volume_and_keeps_it_while_it_is_connected_or_may_be() {
    let cluster = start();
    let (plugins, ext4) = (two_plugins(&cluster), files("ext4"));
    let plugin = &plugins[0];
    plugin.create(&new("data", 64, &ext4)).unwrap();

    let outcomes = at_once(8, |nth| plugins[nth % 2].attach("data", &format!("k{}", nth / 2), &ext4));
    let winner = outcomes.iter().position(Result::is_ok).unwrap() / 2;
    for (nth, outcome) in outcomes.into_iter().enumerate() {
        match nth / 2 == winner {
            true => assert!(
                outcome.is_ok_and(|it| it.contains_key("blankAt") && it["portals"].split(',').count() == 2)
            ),
            false => is_refused(outcome, Code::FailedPrecondition, &format!("attached to k{winner}")),
        }
    }
    let (winner, mut writer) = (format!("k{winner}"), Writer::of(&cluster, "data"));
    // The write is in no checkpoint yet.
    assert!(!plugin.attach("data", &winner, &ext4).unwrap().contains_key("blankAt"));
    assert_eq!(names(&cluster, "snapshot list"), [""; 0]);

    plugin.detach("data", "k9").unwrap();
    is_refused(plugin.detach("data", &winner), Code::FailedPrecondition, "still connected");
    assert!(writer.can_write());
    is_refused(plugin.delete("data"), Code::FailedPrecondition, "attached");
    ["g0", "g1"].iter().for_each(|gateway| cluster.freeze(gateway));
    is_refused(
        RUNTIME.block_on(plugin.try_to_detach("data", &winner)),
        Code::Unavailable,
        "none of its gateways",
    );
    ["g0", "g1"].iter().for_each(|gateway| cluster.thaw(gateway));
    is_refused(plugin.attach("data", "k9", &ext4), Code::FailedPrecondition, "attached");

    // The node dies without a goodbye.
    drop(writer);
    at_once(4, |nth| plugins[nth % 2].detach_at_last("data", &winner));
    assert!(!plugin.attach("data", "k9", &ext4).unwrap().contains_key("blankAt"));
}

#[test]
fn a_shared_volume_follows_each_nodes_last_call_while_servers_of_the_api_fail() {
    let cluster = start();
    let (plugins, shared) = (two_plugins(&cluster), block(Mode::MultiNodeMultiWriter));
    plugins[0].create(&new("vm", 64, &shared)).unwrap();
    is_refused(plugins[0].attach("vm", "k0", &files("")), Code::InvalidArgument, "block device");
    let attached = || {
        let sharers = cluster.json("volume show vm")["sharers"].take();
        let mut nodes = Vec::from_iter(items(&sharers).iter().map(|it| it["hypervisor"].clone()));
        nodes.sort_by_key(Value::to_string);
        nodes
    };

    let has_ended = AtomicBool::new(false);
    at_once(5, |nth| {
        let node = format!("k{nth}");
        if nth == 4 {
            let _ending = scopeguard::guard((), |()| has_ended.store(true, SeqCst));
            for server in ["a0", "a1"] {
                cluster.freeze(server);
                plugins.iter().for_each(|it| _ = it.grow("vm", 65).unwrap());
                cluster.thaw(server);
                cluster.kill(&[server]);
                plugins.iter().for_each(|it| _ = it.grow("vm", 66).unwrap());
                cluster.ensure_running();
            }
            return;
        }
        while !has_ended.load(SeqCst) {
            plugins[0].attach("vm", &node, &shared).unwrap();
            assert!(attached().contains(&json!(node)));
            plugins[1].detach("vm", &node).unwrap();
            assert!(!attached().contains(&json!(node)));
        }
        if nth % 2 == 0 {
            plugins[0].attach("vm", &node, &shared).unwrap();
        }
    });
    assert_eq!(attached(), ["k0", "k2"]);
    is_refused(
        plugins[0].attach("vm", "k1", &block(Mode::SingleNodeWriter)),
        Code::FailedPrecondition,
        "attached",
    );
    plugins[0].detach("vm", "").unwrap();
    assert_eq!(attached(), [""; 0]);
}

#[test]
fn a_server_of_the_api_whose_key_has_been_revoked_is_no_longer_believed() {
    let cluster = start();
    let [with_spare, without] =
        [["a0", "a1"], ["a0", "a0"]].map(|servers| Controller::start(&cluster, servers));
    with_spare.create(&new("data", 64, &files(""))).unwrap();
    without.detach("data", "k0").unwrap();

    succeed(cluster.command("ca revoke api a0 --yes --ca").arg(cluster.path("cluster/tls/ca")));
    std::fs::copy(cluster.path("cluster/tls/ca/ca-crl.pem"), cluster.path("kubernetes/ca-crl.pem")).unwrap();
    eventually("the plugin has the list", || {
        RUNTIME
            .block_on(without.try_to_detach("data", "k0"))
            .is_err_and(|why| why.message().contains("do not fit"))
    });
    with_spare.delete("data").unwrap();
}

#[test]
fn only_the_driver_s_own_snapshots_go_with_a_volume_or_a_snapshot() {
    let cluster = start();
    let plugin = Controller::start(&cluster, ["a0", "a1"]);
    plugin.create(&new("data", 16, &files(""))).unwrap();
    let kept = plugin.snapshot("data", "monday").unwrap().snapshot_id;
    let probe = format!("data@csi-probe-{}", plugin.attach("data", "k1", &files("")).unwrap()["uuid"]);
    plugin.detach("data", "k1").unwrap();
    cluster.run(&format!("snapshot create {probe}"));
    cluster.run(&format!("snapshot create data@cloning-{0:016x}-{0:016x}", 7));

    for anothers in ["data@cloning-base", "data@csi-probe-base", &kept.replace("@kept", "@audit")] {
        cluster.run(&format!("snapshot create {anothers}"));
        let before = names(&cluster, "snapshot list");
        let outcome =
            if anothers.starts_with("data@") { plugin.delete("data") } else { plugin.delete_snapshot(&kept) };
        is_refused(outcome, Code::FailedPrecondition, "snapshots");
        assert_eq!(names(&cluster, "snapshot list"), before);
        plugin.delete_snapshot(anothers).unwrap();
    }
    plugin.delete("data").unwrap();
    plugin.delete_snapshot(&kept).unwrap();
    assert_eq!(names(&cluster, "volume list"), [""; 0]);
}

#[test]
fn a_volume_that_has_been_made_is_not_changed_by_another_call_with_its_name() {
    let cluster = start();
    let (plugin, ext4) = (Controller::start(&cluster, ["a0", "a1"]), files("ext4"));
    let (plain, clone) = (new("plain", 64, &ext4), from("plain", new("clone", 64, &ext4)));
    let make_both = || [&plain, &clone].map(|it| plugin.create(it).unwrap());
    let made = make_both();
    for other in [
        of_class("opsPerSecond=10", plain.clone()),
        of_class("copies=2", clone.clone()),
        from("plain", new("clone", 128, &ext4)),
    ] {
        is_refused(plugin.create(&other), Code::AlreadyExists, "exists");
    }
    assert_eq!(make_both(), made);
}

#[test]
fn an_attached_volume_gets_a_snapshot_while_its_cell_is_drained_which_then_moves_on() {
    let settings = "tls = true\napi_servers = 2\ngateways = 2\nnvme = true\ncells = 2\nmovers = 1";
    let cluster = super::with_credentials(Cluster::start(&crate::support::spec(settings, &[1024; 8])));
    let (plugin, disk) = (Controller::start(&cluster, ["a0", "a1"]), block(Mode::SingleNodeWriter));
    plugin.create(&new("data", 16, &disk)).unwrap();
    plugin.attach("data", "k0", &disk).unwrap();
    let cell_of = |name: &str| cluster.json(&format!("volume show {name}"))["cell"].take();
    let drained = cell_of("data");
    succeed(&mut cluster.command(&format!("cell drain {drained}")));

    // Kubernetes repeats this call after any refusal, such as that for a keeper which is moving.
    eventually("the snapshot has been taken", || {
        plugin.snapshot("data", "nightly").inspect_err(|why| eprintln!("{why}")).is_ok()
    });
    eventually("it has left the cell", || cell_of("nightly.csi-snapshot") != drained);
    is_refused(plugin.create(&from("data", new("copy", 16, &disk))), Code::FailedPrecondition, "drained");
    plugin.create(&from("nightly.csi-snapshot@kept", new("restored", 16, &disk))).unwrap();
}
