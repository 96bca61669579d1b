//! Mirrors between two clusters with authorities of their own, through the command line and the API.

use super::{MIB, User, start};
use crate::support::{Cluster, eventually, items, refuse};

fn add_remote(cluster: &Cluster, name: &str, other: &Cluster) {
    cluster.run(&format!("remote add {name} --at {}", other.path("cluster").display()));
}

#[track_caller]
fn assert_refused(cluster: &Cluster, line: &str, words: &str) {
    let refusal = refuse(&mut cluster.command(line));
    assert!(refusal.contains(words), "{line}: {refusal}");
}

#[test]
fn two_disks_switch_over_fail_over_and_fail_back_between_clusters_of_two_cells() {
    let (east, west) = (start(2, "movers = 1"), start(2, "movers = 1"));
    let both = |cluster: &Cluster| ["a", "b"].map(|name| cluster.checksums("g0", name));
    east.run("volume create a b --size 64MiB --cell 1 --tenant acme");
    east.run("volume create c --size 1MiB --cell 0");
    ["a", "b"].iter().for_each(|name| east.write_pattern(name, name, [0..2 * MIB, 40 * MIB..41 * MIB]));
    add_remote(&west, "east", &east);
    assert_refused(&west, "mirror create a c --from east", "several cells");
    assert_refused(&west, "mirror create a --from north", "no remote 'north'");
    assert_refused(&west, "mirror create a --from east --rpo 1s", "at least 5 seconds");
    west.run("mirror create a b --from east --rpo 1h --wait");
    assert_eq!(west.json("volume show a")["tenant"], "acme");
    assert_refused(&west, "volume attach a --gateway g0", "not the primary");
    assert_refused(&west, "mirror promote a", "name all of them");
    assert_refused(&west, "mirror promote a b", "demote it first");

    east.write_pattern("a", "later", [MIB..3 * MIB, 63 * MIB..64 * MIB]);
    let written = both(&east);
    east.run("mirror demote a b");
    west.run("mirror promote a b");
    assert!(both(&west) == written);
    add_remote(&east, "west", &west);
    eventually("the east follows", || east.json("mirror list")[0]["remote"] == "west");
    assert!(east.run("status").contains("1 of them standbys"));

    west.kill(&["m0"]);
    east.kill(&["m0"]);
    west.write_pattern("b", "unsent", [0..MIB, 9 * MIB..10 * MIB]);
    let unsent = west.checksums("g0", "b");
    east.run("mirror promote a b --force");
    assert!(both(&east) == written);
    [&east, &west].iter().for_each(|it| it.ensure_running());
    assert_refused(&west, "mirror failback a b", "--yes");
    west.run("mirror failback a b --yes");
    let snapshots = west.json("snapshot list b");
    let kept =
        items(&snapshots).iter().filter_map(|it| it["name"].as_str()).find(|it| it.contains("@unsent-"));
    assert!(west.checksums("g0", kept.unwrap()) == unsent);
    eventually("the west follows", || west.json("mirror list")[0]["lag_seconds"].is_number());
    west.run("mirror end a b --yes");
    assert!(both(&west) == written && items(&east.json("mirror list")).is_empty());
}

#[test]
fn a_platform_runs_a_mirror_and_the_other_site_s_key_only_reads_snapshots() {
    let (east, west) = (start(1, "movers = 1"), start(1, "movers = 1"));
    east.store("disk", 2, "--tenant acme");
    east.run("snapshot create disk@own");
    let [key, operator, backup] = ["mirror", "operator", "backup"].map(|role| User::new(&east, role, "west"));
    let address = east.process("c0")["address"].as_str().unwrap().to_owned();
    let add = format!("remote add east --at {address} --remote-name {}", east.name().unwrap());
    let with = |user: &User| format!("{add} --remote-credentials {}", user.credentials.display());
    assert_refused(&west, &add, "no site without them");
    assert_refused(&west, &with(&operator), "not of the role mirror");
    assert_refused(&west, &with(&User::new(&west, "mirror", "west")), "cannot be asked");
    west.run(&with(&key));

    let [platform, reader, tenant] =
        ["platform", "reader", "tenant-admin"].map(|role| User::new(&west, role, "acme"));
    let create = r#"PUT volumes/disk/mirrors/first {"remote": "east", "rpo_seconds": 60}"#;
    let id = platform.expect(202, create)["id"].as_str().unwrap().to_owned();
    assert_eq!(platform.expect(202, create)["id"], id);
    eventually("the first copy", || reader.get("mirrors")["items"][0]["lag_seconds"].is_number());
    assert_eq!(platform.get("volumes/disk")["closed_for"], "mirror");
    let promote = format!(r#"PUT mirrors/{id}/role {{"role": "primary"}}"#);
    for line in [create, &promote, &format!("DELETE mirrors/{id}")] {
        [&reader, &tenant].into_iter().for_each(|user| user.is_refused(403, "forbidden", line));
    }
    platform.is_refused(409, "mirror_conflict", &promote);

    for user in [&key, &backup] {
        assert_eq!(["disk@own", "disk"].map(|export| user.can(export, "read 0 4k")), [true, false]);
    }
    for line in
        ["snapshot delete disk@own --yes", "snapshot create disk@more", "mirror demote disk", "volume list"]
    {
        refuse(&mut key.command(line));
    }
    key.is_refused(403, "forbidden", "GET mirrors");
    let logs = ["c0", "m0"]
        .map(|name| std::fs::read_to_string(west.process(name)["log"].as_str().unwrap()).unwrap());
    assert!(!(logs.concat() + &west.run("remote list --json")).contains("PRIVATE KEY"));

    let (written, tag) = (east.checksums("g0", "disk"), platform.send_with(None, &promote).etag);
    User::new(&east, "platform", "p").expect(200, &promote.replace("primary", "demoted"));
    assert_eq!(platform.expect(200, &promote)["role"], "primary");
    assert_eq!(platform.send_with(Some(&tag), &promote.replace("primary", "demoted")).status, 412);
    assert!(west.checksums("g0", "disk") == written);
    platform.expect(204, &format!("DELETE mirrors/{id}"));
    platform.is_refused(404, "no_such_mirror", &format!("GET mirrors/{id}"));
}

#[test]
fn a_request_about_a_mirror_and_one_about_any_of_its_volumes_outdate_each_other() {
    for cells in [1, 2] {
        let (east, west) = (start(cells, "movers = 1"), start(1, "movers = 1"));
        east.run("volume create a b --size 1MiB --cell 0");
        add_remote(&west, "east", &east);
        add_remote(&east, "west", &west);
        let [here, there] = [&east, &west].map(|it| User::new(it, "platform", "p"));
        let tag_of = |user: &User| user.send_with(None, "GET volumes").etag;
        let create =
            r#"PUT volumes/a/mirrors/first {"remote": "east", "rpo_seconds": 60, "together_with": ["b"]}"#;
        let tag = tag_of(&there);
        there.expect(204, "DELETE volumes/b");
        assert_eq!(there.send_with(Some(&tag), create).status, 412);
        let id = there.expect(202, create)["id"].as_str().unwrap().to_owned();
        eventually("the first copy", || there.get("mirrors")["items"][0]["lag_seconds"].is_number());

        for late in
            [format!(r#"PUT mirrors/{id}/role {{"role": "demoted"}}"#), format!("DELETE mirrors/{id}")]
        {
            let tag = tag_of(&here);
            here.expect(204, "DELETE volumes/b/attachments");
            assert_eq!(here.send_with(Some(&tag), &late).status, 412, "{late}");
        }
        let tag = tag_of(&here);
        east.run("mirror promote a b");
        assert_eq!(here.send_with(Some(&tag), "DELETE volumes/b/attachments").status, 412);
        assert_eq!(here.get(&format!("mirrors/{id}"))["role"], "primary");
    }
}
