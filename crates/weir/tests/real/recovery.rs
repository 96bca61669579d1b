//! A store that is lost or has gone back is rebuilt from the nodes.

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::support::{Cluster, Load, items, refuse, spec, succeed};

impl Cluster {
    /// Erases the directories of all controllers, directory processes and members of etcd, which must be down.
    pub fn erase_stores(&self) {
        let holders = self
            .processes()
            .into_iter()
            .filter(|it| it["name"].as_str().unwrap().starts_with(['c', 'd', 'e']));
        for directory in
            holders.filter_map(|it| it["dir"].as_str().map(std::path::PathBuf::from)).filter(|it| it.exists())
        {
            fs::remove_dir_all(directory).unwrap();
        }
    }

    /// Starts the processes whose names begin with one of these letters.
    fn start_only(&self, letters: &[char]) {
        let processes = self.processes();
        let names =
            processes.iter().map(|it| it["name"].as_str().unwrap()).filter(|it| it.starts_with(letters));
        self.run(&format!("up --detach {}", Vec::from_iter(names).join(" ")));
    }

    /// Returns the name under which the new attachment opens the volume.
    pub fn new_attachment(&self, volume: &str, flags: &str) -> String {
        let attached = self.json(&format!("volume attach {volume} --gateway g0 {flags}"));
        format!("{volume}/{}", attached["uri"].as_str().unwrap().rsplit('/').next().unwrap())
    }
}

fn start(settings: &str, nodes: usize) -> Cluster {
    let cluster = Cluster::start(&spec(settings, &vec![64; nodes]));
    cluster.store("early", 4, "--copies 2");
    cluster
}

/// Makes one of everything, and returns the export of an attachment.
fn go_on(cluster: &Cluster) -> String {
    cluster.store("late", 4, "--copies 2 --tenant acme");
    cluster.run("snapshot create late@one");
    cluster.run("tenant quota acme --size 1GiB");
    cluster.run("volume create attached --size 1MiB --copies 2");
    cluster.new_attachment("attached", "")
}

fn settings_of(cluster: &Cluster) -> Vec<Value> {
    let lists = ["volume", "snapshot", "tenant"].map(|kind| cluster.json(&format!("{kind} list")));
    lists
        .iter()
        .flat_map(items)
        .flat_map(|it| ["name", "id", "size_bytes", "tenant", "quota"].map(|key| it[key].clone()))
        .collect()
}

#[track_caller]
fn assert_recovers(cluster: &Cluster, settings: &[Value], attachment: &str) {
    assert_eq!(cluster.run("metadata recover").trim(), "The metadata is whole.");
    assert_eq!(settings_of(cluster), settings);
    cluster.verify("g0", "early");
    cluster.verify("g0", "late");
    let write =
        |export| cluster.attach("g0", export, async |client| client.write(0, vec![1; 4096].into()).await);
    write(attachment).unwrap();
    assert!(write("attached").is_err(), "the attachment no longer keeps others out");
    assert!(
        refuse(&mut cluster.command("volume create more --size 2GiB --copies 2 --tenant acme"))
            .contains("quota")
    );
}

#[test]
fn an_erased_or_older_embedded_store_is_rebuilt_by_weir_up() {
    for is_erased in [true, false] {
        let cluster = start("", 3);
        cluster.run("down");
        succeed(Command::new("cp").arg("-a").args([cluster.directory("c0"), cluster.path("old")]));
        cluster.ensure_running();
        let (attachment, settings) = (go_on(&cluster), settings_of(&cluster));
        cluster.run("down");
        cluster.erase_stores();
        if !is_erased {
            fs::rename(cluster.path("old"), cluster.directory("c0")).unwrap();
        }
        // The gateway remembers nothing, and asks before any node can speak up.
        cluster.start_only(&['c', 'g']);
        crate::metadata::assert_not_served(&cluster);
        cluster.ensure_running();
        assert_recovers(&cluster, &settings, &attachment);
        cluster.await_redundancy(&[]);
        // Repair would hide the deletion of one copy.
        assert_eq!(cluster.json("status")["counters"]["pieces_rebuilt"], 0);
    }
}

#[test]
fn an_erased_etcd_is_rebuilt_under_a_running_load() {
    let cluster = Cluster::start(&spec("metadata = \"etcd\"", &[256; 5]));
    cluster.store("early", 4, "--copies 2");
    let load = Load::start(&cluster, "--copies 3", "");
    let (attachment, settings) = (go_on(&cluster), settings_of(&cluster));
    load.await_progress();
    cluster.kill(&["e0", "e1", "e2"]);
    cluster.erase_stores();
    cluster.ensure_running();
    assert_recovers(&cluster, &settings, &attachment);
    load.await_progress();
    load.finish();
}

#[test]
fn a_restored_backup_is_brought_up_to_date_from_the_nodes() {
    for store in ["", "metadata = \"etcd\"\ntls = true"] {
        let cluster = start(store, 3);
        let backup = cluster.path("backup").display().to_string();
        cluster.run(&format!("metadata backup {backup}"));
        let (attachment, settings) = (go_on(&cluster), settings_of(&cluster));
        cluster.kill(&["g0"]);
        cluster.run("down");
        cluster.erase_stores();
        if !store.is_empty() {
            cluster.start_only(&['e']);
        }
        let restore = |flags| cluster.command(&format!("metadata restore {backup}{flags}"));
        assert!(refuse(&mut restore("")).contains("--yes"));
        succeed(&mut restore(" --yes"));
        assert!(refuse(&mut restore(" --yes")).contains("--overwrite"));
        cluster.ensure_running();
        assert_recovers(&cluster, &settings, &attachment);
    }
}

#[test]
fn every_cell_and_the_directory_come_back_when_all_stores_are_erased_at_once() {
    for store in ["", "metadata = \"etcd\"\ntls = true"] {
        let cluster = start(&format!("cells = 2\n{store}"), 6);
        (0..2).for_each(|cell| cluster.store(&format!("v{cell}"), 1, &format!("--copies 2 --cell {cell}")));
        let (attachment, settings) = (go_on(&cluster), settings_of(&cluster));
        cluster.run("down");
        cluster.erase_stores();
        // Until a node calls, nothing tells this from a new cluster.
        cluster.start_only(&['e', 'c', 'd', 'g']);
        assert!(
            refuse(&mut cluster.command("metadata recover --json --timeout 3s"))
                .contains("waiting for nodes")
        );
        cluster.ensure_running();
        assert_recovers(&cluster, &settings, &attachment);
        for (name, other_cell) in [("v0", 1), ("v1", 0)] {
            cluster.verify("g0", name);
            let again = format!("volume create {name} --size 1MiB --copies 2 --cell {other_cell}");
            assert!(refuse(&mut cluster.command(&again)).contains("exists"));
        }
    }
}

#[test]
fn recovery_names_the_nodes_that_it_waits_for_and_serves_nothing_without_them_until_that_is_accepted() {
    let cluster = start("", 3);
    cluster.run("down");
    cluster.erase_stores();
    cluster.run("up --detach c0 g0 n0");
    let refusal = refuse(&mut cluster.command("metadata recover --json --timeout 5s"));
    assert!(refusal.contains("n1, n2") && refusal.contains("--without"), "{refusal}");
    assert!(cluster.json("status")["warnings"].to_string().contains("`weir metadata recover`"));

    assert!(refuse(&mut cluster.command("metadata recover --without n1,n2")).contains("--yes"));
    assert!(cluster.run("metadata recover --without n1,n2 --yes").contains("accept-loss early"));
    cluster.ensure_running();
    crate::metadata::assert_not_served(&cluster);
    cluster.run("volume accept-loss early --yes");
    cluster.verify("g0", "early");
}
