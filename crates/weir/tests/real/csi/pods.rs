//! A pod reads its node's sysfs, and has its node's address. The guest is the node, and this process has the same address.

use std::process::Command;

use tonic::Code;
use weir_csi::spec::Mode;
use weir_nvme::host::{self, Options};

use super::node::{Disk, NODE, boot};
use super::{Context, Controller, block, is_refused, new, start, usual_spec, with_credentials};
use crate::guest::Shell;
use crate::security::on_host;
use crate::support::eventually;
use crate::upgrades::{last_release, start_with_last_release};

/// Returns all that the kernel shows of its NVMe disks, even to root, and its log.
fn look_around(guest: &mut Shell) -> String {
    let before = guest.machine.console().len();
    guest.run("grep -s . /sys/class/nvme*/*/* /sys/block/nvme*/* | cat || true; dmesg | grep nvme");
    guest.machine.console().split_off(before)
}

/// Whether a client that gives the node's names is let in when it asks for that NQN.
fn opens(context: &Context, shown: &str, nqn: &str) -> bool {
    let part = |name: &str| shown.lines().find_map(|it| it.split_once(name)).unwrap().1.trim().to_owned();
    let host_id = u128::from_str_radix(&part("/hostid:").replace('-', ""), 16).unwrap();
    let options = Options { host_nqn: part("/hostnqn:").leak(), host_id, ..Options::default() };
    let portal = context["portals"].split(',').next_back().unwrap();
    on_host(async |host| host::Controller::connect(host, portal, nqn, options).await.is_ok())
}

fn any_nqn_opens(context: &Context, shown: &str) -> bool {
    let words = shown.split(|it: char| it.is_whitespace() || it == '"' || it == ',');
    let mut nqns = Vec::from_iter(words.filter_map(|it| Some(&it[it.find("nqn.2027")?..])));
    nqns.sort_unstable();
    nqns.dedup();
    assert!(nqns.contains(&&*context["nqn"]), "{shown}");
    nqns.into_iter().any(|nqn| opens(context, shown, nqn))
}

#[test]
fn nothing_that_a_node_shows_its_pods_opens_its_disks() {
    let cluster = start();
    let (controller, raw) = (Controller::start(&cluster, ["a0", "a1"]), block(Mode::SingleNodeWriter));
    let (mut guest, node) = boot(&cluster);
    controller.create(&new("data", 16, &raw)).unwrap();
    controller.create(&new("other", 16, &raw)).unwrap();
    let disk = Disk::attach(&controller, &node, "data", &raw);
    guest.run("dmesg -n 1; echo 0 >/proc/sys/kernel/dmesg_restrict");
    disk.start("a");
    guest.run("disk=/pods/a; put 1 private");
    cluster.run("restart g0");
    guest.run("await_live_paths 2");
    let shown = look_around(&mut guest);
    assert!(!any_nqn_opens(&disk.context, &shown), "a pod has opened its node's disk");

    let secret = &disk.context["secretNqn"];
    assert!(!opens(&disk.context, &shown, &format!("{}:{:032x}", disk.context["nqn"], 1)));
    assert!(opens(&disk.context, &shown, secret));
    guest.run("expect 1 private; [ $(cat /proc/sys/kernel/dmesg_restrict) = 1 ]");

    // Linux logs a refusal, and must be given no cause to add the password.
    let mut anothers = Disk::attach(&controller, &node, "other", &raw);
    controller.detach("other", NODE).unwrap();
    anothers.context = controller.attach("other", "k2", &raw).unwrap();
    is_refused(anothers.try_to_stage(), Code::Unavailable, "cannot connect");
    disk.stop("a");
    let shown = look_around(&mut guest);
    assert!([secret, &anothers.context["secretNqn"]].iter().all(|&it| !shown.contains(it)), "{shown}");
}

#[test]
fn a_disk_from_before_the_upgrade_is_kept_and_gets_a_password_when_it_is_attached_again() {
    let cluster = with_credentials(start_with_last_release(&usual_spec()));
    let raw = block(Mode::SingleNodeWriter);
    let old = Controller::start_from(Command::new(last_release().unwrap()), &cluster, ["a1", "a0"]);
    let controller = Controller::start(&cluster, ["a0", "a1"]);
    let (mut guest, node) = boot(&cluster);
    old.create(&new("data", 16, &raw)).unwrap();
    let disk = Disk::attach(&old, &node, "data", &raw);
    disk.start("a");
    guest.run("dmesg -n 1; disk=/pods/a; put 1 early");
    let attaches_without_password = |volume| {
        controller.create(&new(volume, 16, &raw)).unwrap();
        assert!(!controller.attach(volume, NODE, &raw).unwrap().contains_key("secretNqn"));
    };
    attaches_without_password("through-old-servers");

    cluster.install(None);
    for name in "c0 n0 n1 n2 n3 g0 g1 a0 a1".split(' ') {
        cluster.run(&format!("restart {name}"));
    }
    attaches_without_password("before-the-finish");
    eventually("the upgrade is finished", || {
        cluster.command("upgrade finish").output().unwrap().status.success()
    });
    cluster.run("restart g0");
    guest.run("await_live_paths 2; expect 1 early; put 2 late");
    assert_eq!(controller.attach("data", NODE, &raw).unwrap(), disk.context);

    disk.stop("a");
    controller.detach_at_last("data", NODE);
    let disk = Disk::attach(&controller, &node, "data", &raw);
    disk.start("a");
    guest.run("expect 1 early; expect 2 late");
    assert!(!any_nqn_opens(&disk.context, &look_around(&mut guest)));
}
