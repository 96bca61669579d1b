//! Retiring a controller's machine, in a cluster that the blocks of the deployment guide have built.
//!
//! Every process runs the command line of its unit. `machines.sh` has what stands in for the machines.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::os::unix::fs::symlink;
use std::process::Command;

use serde_json::json;

use super::{GUIDE, RECIPES, blocks, shell};
use crate::deployed::command_line;
use crate::support::{Cluster, Load, items, succeed};

pub const RETIRE: &str = "Retiring a controller's machine";
const MACHINES: [&str; 11] = ["admin", "h1", "s1", "s2", "s3", "s4", "s5", "s6", "s7", "s8", "s9"];
const ROLES: [&str; 4] = ["etcd", "controller", "node", "gateway"];

struct Machines {
    cluster: Cluster,
    network: String,
}

impl Machines {
    fn deploy() -> Self {
        let [a, b, ..] = RandomState::new().hash_one(()).to_le_bytes().map(|byte| byte % 250 + 1);
        let mut site = Self { cluster: Cluster::unstarted(""), network: format!("127.{a}.{b}") };
        fs::create_dir_all(site.cluster.path("cluster/logs")).unwrap();
        for machine in MACHINES {
            fs::create_dir(site.cluster.path(&site.localise(machine))).unwrap();
        }
        for role in ROLES {
            let unit = format!("set -f; exec {}", command_line(role, "$PWD", "$MACHINE"));
            fs::write(site.cluster.path(&format!("weir-{role}")), unit).unwrap();
        }
        site.follow(&blocks(GUIDE, "2. Make a bundle for each machine"));
        site.on("admin", "cd weir; for bundle in *.bundle; do mv $bundle $SITE/${bundle%.bundle}; done");
        site.follow(&blocks(GUIDE, "3. Join"));

        let path = |name: &str| site.cluster.path(name);
        fs::create_dir(path("cluster/tls")).unwrap();
        symlink(path(&site.localise("admin/weir/ada")), path("cluster/tls/operator")).unwrap();
        let gateway = json!([{ "name": "g0", "nbd": site.localise("h1:10809") }]);
        fs::write(path("cluster/processes.json"), gateway.to_string()).unwrap();
        fs::write(path("cluster/cluster.name"), "example-east").unwrap();
        site.cluster.aim_at(&site.localise("s1:7000,s2:7000,s3:7000,s9:7000"));
        site.cluster.await_status("all have joined", |status| {
            items(&status["nodes"]).iter().filter(|node| node["state"] == "up").count() == 8
                && !items(&status["gateways"]).is_empty()
        });
        site.cluster.run("metadata begin");
        site
    }

    fn localise(&self, text: &str) -> String {
        let text = text.replace("/etc/weir", "etc/weir").replace("apt-get", "true");
        let text = text.replace("--rebuild-after 10m", "--rebuild-after 10s");
        let addresses = MACHINES.iter().enumerate().skip(1);
        addresses
            .fold(text, |text, (nth, name)| text.replace(name, &format!("{}.{}", self.network, 10 + nth)))
    }

    fn command(&self, machine: &str, script: &str) -> Command {
        let script = format!("{}{}", include_str!("machines.sh"), self.localise(script));
        let mut command = shell(&self.cluster.path(&self.localise(machine)), &script);
        command.env("SITE", self.cluster.path(""));
        command
    }

    #[track_caller]
    fn on(&self, machines: &str, script: &str) -> String {
        let mut printed = String::new();
        for machine in machines.split(' ') {
            printed += &succeed(&mut self.command(machine, script));
        }
        printed
    }

    /// Checks that s3 has gone, and then leaves s9 as the only controller, and as a part of etcd's majority.
    fn depend_on_the_successor(&self) {
        let members = self.on("admin", ". weir/env; etcdctl member list");
        assert!(members.lines().count() == 5 && !members.contains(&self.localise("s3")), "{members}");
        self.cluster.await_status("nothing speaks of the old machine", |status| {
            items(&status["nodes"]).len() == 8
                && !status["warnings"].to_string().contains(&self.localise("s3"))
        });

        self.on("s1 s2", "SIGNAL=KILL; systemctl stop weir-controller weir-etcd");
    }

    fn follow(&self, blocks: &[(&str, &str)]) {
        for (machines, script) in blocks {
            self.on(machines, script);
        }
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        let stop = format!("SIGNAL=KILL; systemctl stop weir-{}", ROLES.join(" weir-"));
        MACHINES.iter().for_each(|machine| drop(self.command(machine, &stop).output()));
    }
}

#[test]
fn a_controllers_machine_is_retired_under_load_and_its_successor_can_stand_in_for_the_two_others() {
    let site = Machines::deploy();
    let cluster = &site.cluster;
    cluster.store("resting", 32, "");
    let load = Load::start(cluster, "", "");

    site.follow(&blocks(RECIPES, RETIRE));
    site.depend_on_the_successor();
    load.await_progress();
    load.finish();
    cluster.await_redundancy(&[]);
    cluster.verify("g0", "resting");
}

#[test]
fn a_controllers_machine_that_has_died_is_retired_without_its_own_steps() {
    let site = Machines::deploy();
    site.cluster.store("resting", 32, "");
    site.on("s3", "SIGNAL=KILL; systemctl stop weir-controller weir-etcd weir-node");
    site.cluster.await_redundancy(&[&site.localise("s3")]);

    for (machine, script) in blocks(RECIPES, RETIRE).into_iter().filter(|&(machine, _)| machine != "s3") {
        site.on(machine, &script.replace("weir node drain s3 --wait", ""));
    }
    site.depend_on_the_successor();
    site.cluster.verify("g0", "resting");
}
