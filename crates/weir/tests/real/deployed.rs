//! A cluster as `docs/guide/deploying.md` builds it, on loop devices.
//!
//! Every process runs the command line of its unit in `deploy/systemd`, with the guide's own settings. Each machine is a
//! loopback address and a directory. What needs a machine of its own is left out: users, udev and systemd itself.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU8, Ordering};

use serde_json::{Value, json};
use weir_core::size::MIB;

use crate::support::{Cluster, Load, eventually, items, node, refuse, succeed};

const GUIDE: &str = include_str!("../../../../docs/guide/deploying.md");
/// The guide says: "Five will do for 3 copies alone."
const STORAGE: [&str; 5] = ["s1", "s2", "s3", "s4", "s5"];
const CONTROLLERS: usize = 3;

/// A loop device that detaches itself once this and every other holder have closed it, so a test that is killed leaves
/// none behind.
struct LoopDevice {
    path: String,
    backing: File,
    _held: File,
}

impl LoopDevice {
    fn attach(cluster: &Cluster, mib: u64, sector_bytes: u32) -> Self {
        let (backing, file) = tempfile::NamedTempFile::new_in(cluster.path("")).unwrap().keep().unwrap();
        backing.set_len(mib * MIB).unwrap();
        let attached =
            losetup().args(["--find", "--show", &format!("--sector-size={sector_bytes}")]).arg(file).output();
        let path = match attached {
            Ok(output) if output.status.success() => {
                String::from_utf8(output.stdout).unwrap().trim().to_owned()
            }
            other => panic!("this test attaches loop devices, which takes root and losetup: {other:?}"),
        };
        let held = File::open(&path).unwrap();
        succeed(losetup().args(["--detach", &path]));
        Self { path, backing, _held: held }
    }

    /// The kernel then fails every request, as it does for a disk that has dropped off its bus.
    fn kill(&self) {
        self.backing.set_len(0).unwrap();
        succeed(losetup().args(["--set-capacity", &self.path]));
    }
}

fn losetup() -> Command {
    let mut command = Command::new("losetup");
    command.env("PATH", "/usr/sbin:/sbin:/usr/bin");
    command
}

struct Site {
    /// The running processes, by machine and role.
    running: BTreeMap<(&'static str, &'static str), Child>,
    /// Each machine's two slow disks, and its flash.
    disks: BTreeMap<&'static str, [LoopDevice; 3]>,
    network: String,
    cluster: Cluster,
}

impl Site {
    fn build() -> Self {
        // The guide fixes the ports, so each site needs addresses of its own, even beside another in this process.
        static SITES: AtomicU8 = AtomicU8::new(0);
        let [b, a, ..] = std::process::id().to_le_bytes();
        let a = a.wrapping_add(SITES.fetch_add(101, Ordering::Relaxed));
        let (running, disks) = Default::default();
        let mut site = Self {
            running,
            disks,
            network: format!("127.{}.{b}", 1 + a % 254),
            cluster: Cluster::unstarted(""),
        };
        site.cluster.run(&format!("ca create {}", site.cluster.path("ca").display()));
        site.issue("operator ada", site.cluster.path("cluster/tls/operator"));
        for (index, machine) in STORAGE.into_iter().enumerate() {
            let sizes = [(96, 512), (48 + 16 * index as u64, 4096), (16, 512)];
            site.disks
                .insert(machine, sizes.map(|(mib, sector)| LoopDevice::attach(&site.cluster, mib, sector)));
            let roles = ["etcd", "node"].into_iter().chain((index < CONTROLLERS).then_some("controller"));
            roles.for_each(|role| site.install(machine, role));
        }
        site.install("h1", "gateway");

        let gateway = json!([{ "name": "g0", "nbd": format!("{}:10809", site.address("h1")) }]);
        fs::write(site.cluster.path("cluster/processes.json"), gateway.to_string()).unwrap();
        fs::write(site.cluster.path("cluster/cluster.name"), &site.settings("s1")["WEIR_CLUSTER_NAME"])
            .unwrap();
        site.cluster.aim_at(&site.settings("s1")["CONTROLLERS"]);
        site.cluster.await_status("all have joined", |status| {
            items(&status["nodes"]).iter().filter(|node| node["state"] == "up").count() == STORAGE.len()
                && !items(&status["gateways"]).is_empty()
        });
        site.cluster.run("metadata begin");
        site
    }

    fn address(&self, machine: &str) -> String {
        format!(
            "{}.{}",
            self.network,
            STORAGE.iter().position(|&name| name == machine).map_or(100, |index| index + 1)
        )
    }

    fn issue(&self, what: &str, out: PathBuf) {
        self.cluster.run(&format!(
            "ca issue {what} --ca {} --out {}",
            self.cluster.path("ca").display(),
            out.display()
        ));
    }

    fn install(&mut self, machine: &'static str, role: &'static str) {
        let (address, out) =
            (self.address(machine), self.cluster.path(&format!("{machine}/etc/weir/{role}")));
        // etcd checks where its peers call from, and on loopback that is always the same address.
        let host = if matches!(role, "etcd" | "gateway") {
            format!("--host {address} --host 127.0.0.1")
        } else {
            String::new()
        };
        self.issue(&format!("{role} {address} {host}"), out);
        self.start(machine, role);
    }

    /// Returns the guide's `cluster.env`, and the `machine.env` that `weir join` would write.
    fn settings(&self, machine: &str) -> BTreeMap<String, String> {
        let is_name = |name: &str| {
            !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_uppercase() || byte == b'_')
        };
        let assignments =
            GUIDE.lines().filter_map(|line| line.split_once('=')).filter(|(name, _)| is_name(name));
        let on_loopback = |text: &str| {
            STORAGE
                .iter()
                .fold(text.trim_matches('"').to_owned(), |text, name| text.replace(name, &self.address(name)))
        };
        let mut settings: BTreeMap<_, _> =
            assignments.map(|(name, value)| (name.to_owned(), on_loopback(value))).collect();
        settings.extend([("MACHINE".into(), self.address(machine)), ("RACK".into(), String::new())]);
        settings
            .extend(["WEIR_LISTEN_HOST", "WEIR_HTTP_HOST"].map(|name| (name.into(), self.address(machine))));
        settings.extend([("NODE_FLAGS".into(), String::new()), ("PATH".into(), "/usr/bin".into())]);
        if let Some([first, second, flash]) = self.disks.get(machine) {
            settings.insert("SLOW_DISKS".into(), format!("{},{}", first.path, second.path));
            settings.insert("FLASH_DISKS".into(), flash.path.clone());
        }
        settings
    }

    fn start(&mut self, machine: &'static str, role: &'static str) {
        let (root, address) = (self.cluster.path(machine).display().to_string(), self.address(machine));
        let line = command_line(role, &root, &address);
        fs::create_dir_all(self.cluster.path("cluster/logs")).unwrap();
        fs::create_dir_all(format!("{root}/var/lib/weir-{role}")).unwrap();
        let log = File::create(self.cluster.path(&format!("cluster/logs/{machine}-{role}.log"))).unwrap();
        let mut shell = Command::new("sh");
        shell.arg("-fuc").arg(format!("exec {line}")).env_clear().envs(self.settings(machine));
        self.running
            .insert((machine, role), shell.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap());
    }

    fn kill(&mut self, machine: &'static str, role: &'static str) {
        let mut child = self.running.remove(&(machine, role)).unwrap();
        child.kill().unwrap();
        child.wait().unwrap();
    }
}

/// Returns the command line of a role's unit for a shell, on a machine that is this directory and this address.
pub fn command_line(role: &str, root: &str, address: &str) -> String {
    let unit = format!("{}/../../deploy/systemd/weir-{role}.service", env!("CARGO_MANIFEST_DIR"));
    let unit = fs::read_to_string(unit).unwrap().replace("\\\n", " ");
    let line = unit.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap();
    line.replace(" /etc/", &format!(" {root}/etc/"))
        .replace(" /var/", &format!(" {root}/var/"))
        .replace("/usr/bin/weir", env!("CARGO_BIN_EXE_weir"))
        // systemd makes one argument of this even if it is empty.
        .replace("${RACK}", "\"${RACK}\"")
        .replace("127.0.0.1:10809", &format!("{address}:10809"))
}

impl Drop for Site {
    fn drop(&mut self) {
        self.running
            .keys()
            .copied()
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|(machine, role)| self.kill(machine, role));
    }
}

fn disk<'a>(status: &'a Value, name: &str, device: &LoopDevice) -> &'a Value {
    let found = items(&node(status, name)["disks"]).iter().find(|disk| disk["path"] == *device.path);
    found.unwrap_or(&Value::Null)
}

#[test]
fn a_block_device_whose_link_is_changed_is_reported_and_can_be_drained_and_replaced() {
    let mut site = Site::build();
    let (cluster, s1) = (&site.cluster, site.address("s1"));
    let ([old, new], link) = ([(); 2].map(|()| LoopDevice::attach(cluster, 96, 512)), cluster.path("by-id"));
    let command = |verb| format!("disk {verb} {s1} {}", link.display());
    let linked = |status: &Value| {
        let mut disks = items(&node(status, &s1)["disks"]).iter();
        disks.find(|disk| disk["path"].as_str() == link.to_str()).cloned().unwrap_or_default()
    };
    symlink(&old.path, &link).unwrap();
    cluster.run(&command("add"));
    cluster.store("resting", 32, "--copies 3 --stripe none");
    cluster.await_status("the disk holds pieces", |status| linked(status)["used_bytes"].as_u64() > Some(0));

    fs::remove_file(&link).unwrap();
    symlink(&new.path, &link).unwrap();
    cluster.await_status("the change is reported", |status| status.to_string().contains("no longer leads"));
    cluster.run(&command("drain"));
    cluster.await_status("the disk has been emptied", |status| {
        linked(status)["state"] == "draining" && linked(status)["used_bytes"] == 0
    });
    assert!(refuse(&mut cluster.command(&command("add"))).contains("bring its mount or link back"));
    cluster.run(&command("remove"));
    cluster.run(&command("add"));
    cluster.await_status("the new disk is in service", |status| linked(status)["state"] == "active");

    ["s1", "s2", "s3"].into_iter().for_each(|machine| site.kill(machine, "node"));
    site.start("s1", "node");
    site.cluster.verify("g0", "resting");
}

#[test]
fn a_file_that_is_added_with_a_larger_size_is_found_after_a_restart() {
    let mut site = Site::build();
    let (s1, file) = (site.address("s1"), site.cluster.path("added"));
    fs::File::create(&file).unwrap().set_len(16 * MIB).unwrap();
    site.cluster.run(&format!("disk add {s1} {} --size 64MiB", file.display()));
    let before = node(&site.cluster.json("status"), &s1)["incarnation"].clone();
    site.kill("s1", "node");
    site.start("s1", "node");
    site.cluster.await_status("the node is back with the file", |status| {
        let is_active = |disk: &Value| disk["path"].as_str() == file.to_str() && disk["state"] == "active";
        node(status, &s1)["incarnation"] != before && items(&node(status, &s1)["disks"]).iter().any(is_active)
    });
}

#[test]
fn a_cluster_on_block_devices_has_a_disk_fail_and_replaced_under_load() {
    let mut site = Site::build();
    let (cluster, s1) = (&site.cluster, site.address("s1"));
    cluster.store("resting", 32, "--copies 3 --stripe none");
    let load = Load::start(cluster, "--copies 3 --stripe none", "");
    let dying = &site.disks["s1"][0];
    let before = cluster.await_status("the disk holds pieces", |status| {
        disk(status, &s1, dying)["used_bytes"].as_u64() > Some(4 * MIB)
    });
    assert_eq!(node(&before, &s1)["capacity_bytes"], (96 + 48) * MIB, "the node sizes its disks itself");

    dying.kill();
    cluster.await_status("the disk has failed, and what it held has been rebuilt", |status| {
        disk(status, &s1, dying)["state"]["failed"].is_string()
            && status["counters"]["pieces_rebuilt"] != 0
            && status["degraded_bytes"] == 0
    });
    let during = cluster.json("status");
    assert_eq!(node(&during, &s1)["capacity_bytes"], 48 * MIB);
    assert_eq!(
        node(&during, &s1)["incarnation"],
        node(&before, &s1)["incarnation"],
        "the node has stayed up"
    );
    assert!(cluster.run("status").contains(&format!("Disk {} of {s1} has failed", dying.path)));

    let new = LoopDevice::attach(cluster, 128, 512);
    new.backing.write_all_at(b"somebody's file system", 1024).unwrap();
    assert!(
        refuse(&mut cluster.command(&format!("disk add {s1} {}", new.path))).contains("holds something else")
    );
    // If only writes have failed so far, the disk is removed once it has been emptied or a read has failed too.
    eventually("the dead disk is removed", || {
        let outcome = cluster.command(&format!("disk remove {s1} {}", dying.path)).output().unwrap();
        let said = String::from_utf8_lossy(&outcome.stderr);
        assert!(outcome.status.success() || said.contains("can still be read"), "{said}");
        outcome.status.success()
    });
    cluster.run(&format!("disk add {s1} {} --overwrite", new.path));
    let other = &site.disks["s1"][1];
    cluster.run(&format!("disk drain {s1} {} --wait", other.path));
    cluster.run(&format!("disk resume {s1} {}", other.path));
    cluster.await_status("the new disk is used", |status| {
        disk(status, &s1, &new)["used_bytes"].as_u64() > Some(0)
    });
    load.finish();

    // Its flags still name the dead disk, and not the new one.
    site.kill("s1", "node");
    site.start("s1", "node");
    site.cluster.await_status("the node is back with its new disk", |status| {
        let node = node(status, &s1);
        node["incarnation"] != crate::support::node(&before, &s1)["incarnation"]
            && (&node["state"], &node["capacity_bytes"]) == (&json!("up"), &json!((128 + 48) * MIB))
            && status["degraded_bytes"] == 0
    });
    site.kill("s2", "node");
    site.kill("s3", "node");
    site.cluster.verify("g0", "resting");
}

#[test]
fn the_runbook_s_steps_bring_in_the_node_of_a_machine_that_has_been_replaced() {
    const RUNBOOK: &str = include_str!("../../../../docs/guide/runbook.md");
    let mut site = Site::build();
    site.cluster.store("resting", 8, "--copies 3 --stripe none");
    site.kill("s5", "node");
    fs::remove_dir_all(site.cluster.path("s5/var/lib/weir-node")).unwrap();
    site.disks.insert("s5", [96, 96, 16].map(|mib| LoopDevice::attach(&site.cluster, mib, 512)));
    site.start("s5", "node");
    site.cluster.await_status("the node waits", |status| status.to_string().contains("weir node rejoin"));

    let row = RUNBOOK.lines().find(|line| line.starts_with("| The machine is replaced")).unwrap();
    for command in row.split('`').filter_map(|part| part.strip_prefix("weir ")) {
        site.cluster.run(&command.replace("NAME", &site.address("s5")));
    }
    site.cluster.await_status("the node is up on its new disks", |status| {
        let node = node(status, &site.address("s5"));
        node["state"] == "up" && node["capacity_bytes"] == 2 * 96 * MIB
    });
    site.cluster.verify("g0", "resting");
}

/// Linux has no zoned loop device, so the node is shown a description of one, in mounts of its own.
#[test]
fn a_host_managed_zoned_disk_is_refused_and_left_blank() {
    let cluster = Cluster::start(&crate::support::spec("", &[64; 3]));
    let (disk, model) = (LoopDevice::attach(&cluster, 64, 512), cluster.path("zoned"));
    std::fs::write(&model, "host-managed\n").unwrap();
    let controller = cluster.process("c0")["address"].as_str().unwrap().to_owned();
    let (ip, _) = controller.rsplit_once(':').unwrap();
    let mut node = Command::new("timeout");
    node.args(["60", "unshare", "--mount", "sh", "-ec", r#"mount --bind "$0" "$1"; shift; exec "$@""#]);
    node.arg(model).arg(format!("{}/queue/zoned", disk.path.replace("/dev/", "/sys/block/")));
    node.arg(cluster.named().get_program()).env("WEIR_CLUSTER_NAME", cluster.name().unwrap());
    node.env_remove("WEIR_CREDENTIALS").args(["node", "--name", "zoned", "--controllers", &controller]);
    node.args(["--listen", &format!("{ip}:7199"), "--slow-disk", &disk.path]);
    node.arg("--flash-disk").arg(format!("{}=16MiB", cluster.path("flash").display()));
    let said = String::from_utf8(node.output().unwrap().stderr).unwrap();
    assert!(said.contains("host-managed"), "the disk was taken: {said}");
    assert!(std::fs::read(&disk.path).unwrap().iter().all(|&byte| byte == 0));
}
