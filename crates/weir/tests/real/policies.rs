//! Changing the copies and the stripe of volumes that are in use, and the space that stripes add.

use std::collections::BTreeSet;

use weir_core::size::MIB;

use crate::support::{Cluster, Load, items, pattern, refuse, spec};

/// Returns the numbers of pieces that a volume's own extents have.
fn widths(cluster: &Cluster, volume: &str) -> BTreeSet<usize> {
    let prefix = format!("{}.", cluster.json(&format!("volume show {volume}"))["id"].as_str().unwrap());
    let extents = cluster.json("extents");
    let own = items(&extents).iter().filter(|extent| extent["id"].as_str().unwrap().starts_with(&prefix));
    own.map(|extent| items(&extent["nodes"]).len()).collect()
}

#[test]
fn volumes_get_a_third_copy_under_load_and_then_survive_two_failures() {
    let cluster = Cluster::start(&spec("", &[128; 8]));
    cluster.store("resting", 32, "--copies 2");
    cluster.run("snapshot create resting@old");
    let load = Load::start(&cluster, "--copies 2 --stripe none", "");
    let changed = cluster.json("volume policy resting --copies 3 --wait");
    assert_eq!((&changed["stripe"], &changed["converting_bytes"]), (&"4+2".into(), &0.into()));
    assert!(widths(&cluster, "resting").is_subset(&[3, 6].into()));
    for volume in (0..4).map(|nth| format!("load-{nth}")) {
        assert!(cluster.run(&format!("volume policy {volume} --copies 3 --wait")).contains("has 3 copies."));
        assert!(widths(&cluster, &volume).is_subset(&[3].into()));
    }
    assert_eq!(cluster.json("status")["converting_bytes"], 0);
    cluster.kill(&["n0", "n1"]);
    load.await_progress();
    load.finish();
    cluster.verify("g0", "resting");
}

#[test]
fn compression_is_on_by_default_and_a_clone_takes_the_setting_of_its_source() {
    let cluster = Cluster::start(&spec("", &[64; 4]));
    let compresses = |name: &str| cluster.json(&format!("volume show {name}"))["compress"] == true;
    cluster.run("volume create usual --size 1MiB");
    cluster.run("volume create plain --size 1MiB --compress off");
    assert!(compresses("usual") && !compresses("plain"));
    cluster.run("snapshot create usual@old");
    assert!(cluster.run("volume policy usual --compress off --wait").contains("not compressed"));
    cluster.run("volume clone usual@old clone");
    cluster.run("volume policy plain --compress on --copies 2");
    assert!(!compresses("usual") && !compresses("clone") && compresses("plain"));
}

#[test]
fn a_plan_says_what_compression_saves() {
    let cluster = Cluster::start(&spec("encode_after = \"1s\"", &[64; 4]));
    cluster.run("volume create text --size 4MiB");
    cluster.attach("g0", "text", async |client| client.write(0, vec![b'a'; 4 << 20].into()).await).unwrap();
    crate::support::eventually("a flush", || {
        cluster.json("plan")["compression"]["saved_bytes"].as_u64() > Some(3 << 20)
    });
    assert!(cluster.run("plan").contains("times as much fits"));
}

#[test]
fn a_class_of_flash_is_given_at_creation_or_later_and_only_never_is_handed_down_to_clones() {
    let cluster = Cluster::start(&spec("", &[128; 4]));
    let class_of =
        |name: &str| cluster.json(&format!("volume show {name}"))["flash"].as_str().unwrap().to_owned();
    assert!(cluster.run("volume create archive --size 1MiB --flash never").contains("never on flash"));
    cluster.store("database", 2, "");
    assert_eq!([class_of("archive"), class_of("database")], ["never", "auto"]);
    assert!(cluster.run("volume policy database --flash always --wait").contains("always on flash."));
    cluster.run("snapshot create archive@old database@old");
    cluster.run("volume clone archive@old cold");
    cluster.run("volume clone database@old usual");
    cluster.run("snapshot rollback database@old --yes");
    assert_eq!(["cold", "usual", "database"].map(class_of), ["never", "auto", "always"]);
    assert!(cluster.run("volume show database").contains("always, with "));
    for (command, reason) in [
        ("volume create large --size 1GiB --flash always", "more always on flash"),
        ("volume grow database --size 1GiB", "more always on flash"),
        ("volume policy database --flash often", "always, auto or never"),
    ] {
        let said = refuse(&mut cluster.command(command));
        assert!(said.contains(reason), "{command}: {said}");
    }
    cluster.verify("g0", "database");
}

#[test]
fn a_policy_that_is_weak_or_has_no_room_is_refused_and_changes_nothing() {
    let cluster = Cluster::start(&spec("", &[64; 4]));
    let free_mib = cluster.json("status")["free_bytes"]["2"].as_u64().unwrap() / MIB;
    cluster.store("large", free_mib * 9 / 10, "--copies 2 --stripe none");
    for (flags, reason) in [("--copies 3", "takes"), ("--copies 3 --stripe 4+1", "survives only 1")] {
        assert!(refuse(&mut cluster.command(&format!("volume policy large {flags}"))).contains(reason));
    }
    assert!(refuse(&mut cluster.command("volume policy other --copies 3")).contains("no volume"));
    assert_eq!(
        (&cluster.json("volume show large")["copies"], widths(&cluster, "large")),
        (&2.into(), [2].into())
    );
}

#[test]
fn what_status_says_will_fit_as_stripes_is_close_to_what_a_fill_gets() {
    let cluster = Cluster::start(&spec("encode_after = \"100ms\"", &[128; 8]));
    let status = cluster.json("status");
    let [promised, estimated] =
        ["free_bytes", "free_once_striped_bytes"].map(|figure| status[figure]["3"].as_u64().unwrap() / MIB);
    assert!(cluster.run("status").contains("given time for cold data to be striped"));
    cluster.run("volume create big --size 1GiB");
    let (mut taken, mut taken_before) = (0, None);
    let noise = pattern("big", 0..MIB);
    // A write is refused while its room is still in copies, so the fill goes on until a pause has gained nothing.
    while taken_before.replace(taken) != Some(taken) {
        let fill = async |client: &weir_nbd::Client| {
            while client.write(taken * MIB, noise.clone().into()).await.is_ok() {
                taken += 1;
            }
            Ok(())
        };
        cluster.attach("g0", "big", fill).unwrap();
        cluster.await_status("all is striped", |status| {
            let nodes = items(&status["nodes"]);
            let sum = |field: &str| nodes.iter().map(|node| node[field].as_u64().unwrap()).sum::<u64>();
            sum("striped_bytes") > sum("used_bytes") / 100 * 97
        });
    }
    assert!(
        estimated > promised * 3 / 2 && taken.abs_diff(estimated) < estimated / 12,
        "{promised}, {estimated}, {taken}"
    );
}
