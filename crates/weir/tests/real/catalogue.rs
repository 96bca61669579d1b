//! Renaming volumes, quotas and bringing deleted volumes back, in one cell and in two.

use serde_json::json;

use crate::support::{Cluster, Load, eventually, items, pattern, refuse, spec};

pub fn in_one_cell_and_in_two(settings: &str, scenario: impl Fn(&Cluster)) {
    for cells in [1, 2] {
        scenario(&Cluster::start(&spec(
            &format!("cells = {cells}\ngateways = 2\n{settings}"),
            &vec![128; 4 * cells],
        )));
    }
}

#[track_caller]
fn assert_refused(cluster: &Cluster, line: &str, words: &str) {
    let refusal = refuse(&mut cluster.command(line));
    assert!(refusal.contains(words), "{line}: {refusal}");
}

#[test]
fn a_volume_is_renamed_under_its_clients_and_an_attachment_s_uri_still_leads_to_it() {
    in_one_cell_and_in_two("", |cluster| {
        let load = Load::start(cluster, "", "");
        assert_refused(cluster, "volume rename load-0 busy", "by its name alone");
        assert_eq!(
            cluster.json("volume rename load-0 busy --force"),
            json!({ "name": "busy", "old_name": "load-0" })
        );
        load.await_progress();
        assert_refused(cluster, "volume rename busy load-0", "release-name load-0");
        cluster.run("volume release-name load-0");
        cluster.run("volume rename busy load-0");
        load.finish();

        cluster.store("old", 2, "");
        cluster.run("snapshot create old@s");
        let uri = cluster.json("volume attach old --gateway g1")["uri"].as_str().unwrap().to_owned();
        assert_refused(cluster, "volume rename old load-1", "exists");
        assert_refused(cluster, "volume rename absent other", "no volume 'absent'");
        assert_refused(cluster, "volume rename old a@b", "not a volume name");
        cluster.run("volume rename old new");
        assert!(cluster.attach("g0", "old", async |_| Ok(())).is_err());
        cluster.run("volume create old --size 1MiB");

        let export = &uri[uri.find("old/").unwrap()..];
        cluster.attach("g1", export, async |client| client.write(0, vec![7; 8].into()).await).unwrap();
        let first_word =
            |name| cluster.attach("g0", name, async |client| client.read(0, 8).await).unwrap().to_vec();
        assert_eq!(["new", "new@s", "old"].map(first_word), [vec![7; 8], pattern("old", 0..8), vec![0; 8]]);
    });
}

#[test]
fn a_deleted_volume_comes_back_whole_until_it_is_purged() {
    in_one_cell_and_in_two("keep_deleted = \"1h\"", |cluster| {
        cluster.store("disk", 8, "");
        assert!(cluster.json("volume delete disk --yes")["kept_for_seconds"].as_u64().unwrap() > 3000);
        assert!(cluster.attach("g0", "disk", async |_| Ok(())).is_err());
        let first = cluster.json("volume list --deleted")[0]["id"].as_str().unwrap().to_owned();
        assert!(cluster.json("status")["deleted"]["raw_bytes"].as_u64().unwrap() >= 8 << 20);
        assert!(cluster.run("status").contains("1 volume can still be brought back"));

        cluster.run("volume create disk --size 1MiB");
        assert_refused(cluster, "volume undelete disk", "exists");
        cluster.run("volume delete disk --yes");
        assert_refused(cluster, "volume undelete disk", "--id");
        cluster.run("down");
        cluster.run("up --detach");
        assert_eq!(cluster.json(&format!("volume undelete disk --id {first}"))["name"], "disk");
        cluster.verify("g1", "disk");

        cluster.run("volume undelete disk --as small");
        eventually("the reader has gone", || {
            cluster.command("volume delete disk --yes").output().unwrap().status.success()
        });
        cluster.run("volume delete small --purge --yes");
        assert_refused(cluster, "volume purge small --yes", "no deleted volume 'small'");
        assert_eq!(cluster.json("volume purge --all --yes")["purged"], json!(["disk"]));
        assert_refused(cluster, "volume undelete disk", "no deleted volume 'disk'");
        assert_eq!(cluster.json("extents"), json!([]));
    });
}

#[test]
fn a_deleted_volume_goes_by_itself_when_its_time_is_up() {
    let cluster = Cluster::start(&spec("keep_deleted = \"1s\"", &[64; 4]));
    cluster.store("disk", 1, "");
    cluster.run("volume delete disk --force --yes");
    eventually("it is purged", || items(&cluster.json("extents")).is_empty());
    assert_eq!(cluster.json("volume list --deleted"), json!([]));
}

#[test]
fn a_quota_holds_for_all_cells_together_and_for_every_way_of_getting_more() {
    in_one_cell_and_in_two("keep_deleted = \"1h\"", |cluster| {
        cluster.run("volume create gone --size 4MiB --tenant red");
        cluster.run("volume delete gone --yes");
        cluster.run("tenant quota red --size 10MiB --volumes 3");
        cluster.run("volume create a b --size 4MiB --tenant red");
        cluster.run("volume create other --size 4MiB");
        cluster.run("snapshot create a@s");
        cluster.run("down");
        cluster.run("up --detach");
        for line in [
            "volume create c --size 4MiB --tenant red",
            "volume create c d --size 4KiB --tenant red",
            "volume clone a@s c",
            "volume grow b --size 8MiB",
            "volume set-tenant other red",
            "volume undelete gone",
        ] {
            assert_refused(cluster, line, "its quota is");
        }
        cluster.run("volume grow b --size 6MiB");
        let quota = json!({ "volumes": 3, "size_bytes": 10 << 20 });
        let stored = json!({ "bytes": 0, "snapshots_and_deleted": 2 });
        assert_eq!(
            cluster.json("tenant list"),
            json!([{ "name": "red", "volumes": 2, "size_bytes": 10 << 20, "stored": stored, "quota": quota }])
        );

        cluster.run("volume set-tenant b --none");
        cluster.run("volume clone a@s c");
        cluster.run("tenant quota red --none");
        cluster.run("volume undelete gone");
    });
}
