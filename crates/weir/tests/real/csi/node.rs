//! The node plugin in a guest, with Linux's own NVMe host and file systems. `guest/csi.sh` has the lines that it is given.

use tonic::transport::Channel;
use tonic::{Code, Status};
use weir_csi::spec::node_client::NodeClient;
use weir_csi::spec::{Mode, NodeGrowth, Publish, Stage, VolumeAt, VolumeCapability};

use super::{
    Context, Controller, MIB, RUNTIME, at_least, at_once, block, channel_to, files, from, is_refused, new,
    settle, start,
};
use crate::guest::Shell;
use crate::support::{Cluster, unused_address};

const PROGRAMS: &str = "socat mount umount blkid blockdev mkfs.ext4 resize2fs mkfs.xfs xfs_growfs";
pub const NODE: &str = "k1";

pub fn boot(cluster: &Cluster) -> (Shell, NodeClient<Channel>) {
    let (address, programs) = (unused_address(), format!("{} {PROGRAMS}", env!("CARGO_BIN_EXE_weir")));
    let mut guest = Shell::boot(cluster, &programs, &format!(",hostfwd=tcp:{address}-:7000"));
    guest.run(&format!(". /csi.sh; start_plugin {NODE}; forward_calls"));
    (guest, NodeClient::new(channel_to(format!("http://{address}"))))
}

/// Starts the plugin again, and has the next call find it.
fn restart(guest: &mut Shell, node: &NodeClient<Channel>) {
    guest.run(&format!("start_plugin {NODE}"));
    let answers = || RUNTIME.block_on(node.clone().node_get_info(weir_csi::spec::Nothing {})).is_ok();
    crate::support::eventually("the plugin answers", answers);
}

/// A volume that is attached to the guest. A pod has it at `/pods/POD`.
#[derive(Clone)]
pub struct Disk {
    node: NodeClient<Channel>,
    id: String,
    capability: VolumeCapability,
    pub context: Context,
}

impl Disk {
    pub fn attach(
        controller: &Controller,
        node: &NodeClient<Channel>,
        id: &str,
        capability: &VolumeCapability,
    ) -> Self {
        let context = controller.attach(id, NODE, capability).unwrap();
        Self { node: node.clone(), id: id.into(), capability: capability.clone(), context }
    }

    fn staging_path(&self) -> String {
        format!("/run/staged {}", self.id)
    }

    fn at(&self, pod: &str) -> VolumeAt {
        VolumeAt { volume_id: self.id.clone(), path: format!("/pods/{pod}") }
    }

    fn staging(&self) -> Stage {
        Stage {
            volume_id: self.id.clone(),
            publish_context: self.context.clone(),
            staging_target_path: self.staging_path(),
            volume_capability: Some(self.capability.clone()),
        }
    }

    fn stage(&self) -> Result<(), Status> {
        settle(async || self.node.clone().node_stage_volume(self.staging()).await).map(drop)
    }

    pub fn try_to_stage(&self) -> Result<(), Status> {
        RUNTIME.block_on(self.node.clone().node_stage_volume(self.staging())).map(drop)
    }

    fn publish(&self, pod: &str, readonly: bool) -> Result<(), Status> {
        let Stage { volume_id, staging_target_path, volume_capability, .. } = self.staging();
        let publish = Publish {
            volume_id,
            staging_target_path,
            target_path: self.at(pod).path,
            volume_capability,
            readonly,
        };
        settle(async || self.node.clone().node_publish_volume(publish.clone()).await).map(drop)
    }

    fn unpublish(&self, pod: &str) {
        settle(async || self.node.clone().node_unpublish_volume(self.at(pod)).await).unwrap();
    }

    fn unstage(&self) -> Result<(), Status> {
        let at = VolumeAt { path: self.staging_path(), ..self.at("") };
        settle(async || self.node.clone().node_unstage_volume(at.clone()).await).map(drop)
    }

    /// Each call is made twice at once.
    pub fn start(&self, pod: &str) {
        at_once(2, |_| self.stage().and_then(|()| self.publish(pod, false)).unwrap());
    }

    pub fn stop(&self, pod: &str) {
        at_once(2, |_| {
            self.unpublish(pod);
            self.unstage().unwrap();
        });
    }

    fn grow(&self, controller: &Controller, pod: &str, mib: i64) {
        controller.grow(&self.id, mib).unwrap();
        let growth = NodeGrowth {
            volume_id: self.id.clone(),
            volume_path: self.at(pod).path,
            capacity_range: at_least(mib),
        };
        assert_eq!(
            settle(async || self.node.clone().node_expand_volume(growth.clone()).await)
                .unwrap()
                .capacity_bytes,
            mib * MIB
        );
    }

    fn total_mib(&self, pod: &str) -> Result<i64, Status> {
        settle(async || self.node.clone().node_get_volume_stats(self.at(pod)).await)
            .map(|it| it.usage[0].total / MIB)
    }
}

fn outlives_a_gateway_a_growth_and_a_restore(kind: &str) {
    let cluster = start();
    let (controller, capability) = (Controller::start(&cluster, ["a0", "a1"]), files(kind));
    let (mut guest, node) = boot(&cluster);
    controller.create(&new("data", 320, &capability)).unwrap();
    let disk = Disk::attach(&controller, &node, "data", &capability);
    is_refused(disk.publish("a", false), Code::FailedPrecondition, "not staged");

    // The spare path is down at the start, and is the only one later.
    let attachment = cluster.json("volume show data")["attachment"].take();
    let [first, spare] = [&attachment["gateway"], &attachment["standbys"][0]].map(|it| it.as_str().unwrap());
    cluster.freeze(spare);
    disk.start("a");
    cluster.thaw(spare);
    guest.run(&format!(
        "grep '/pods/a {kind} .*noatime' /proc/mounts; await_live_paths 2; fill /pods/a early 900"
    ));
    guest.run("begin_writing /pods/a; kill_plugin");
    cluster.kill(&[first]);
    restart(&mut guest, &node);
    guest.run("fill /pods/a later 900");
    disk.grow(&controller, "a", 640);
    guest.run("stop_writing /pods/a; [ $(mib_in /pods/a) -gt 560 ]");
    cluster.ensure_running();
    assert!((560..640).contains(&disk.total_mib("a").unwrap()));
    is_refused(disk.total_mib("none"), Code::NotFound, "not at");

    // The snapshot is of a mounted file system, and its clone is mounted beside that.
    let snapshot = controller.snapshot("data", "monday").unwrap().snapshot_id;
    guest.run("rm /pods/a/early; fill /pods/a last 100");
    controller.create(&from(&snapshot, new("restored", 1024, &capability))).unwrap();
    let restored = Disk::attach(&controller, &node, "restored", &capability);
    restored.start("b");
    guest.run("check /pods/b early later; [ ! -e /pods/b/last ]; [ $(mib_in /pods/b) -gt 900 ]");

    disk.publish("reader", true).unwrap();
    is_refused(disk.publish("reader", false), Code::AlreadyExists, "another way");
    guest.run("check /pods/reader last; refuses 'touch /pods/reader/new'; touch /pods/a/new");
    disk.unpublish("reader");
    is_refused(disk.unstage(), Code::FailedPrecondition, "still published");
    is_refused(controller.detach("data", NODE), Code::FailedPrecondition, "still connected");
    disk.stop("a");
    controller.detach_at_last("data", NODE);
    let disk = Disk::attach(&controller, &node, "data", &capability);
    disk.start("a");
    guest.run("check /pods/a later last; [ -e /pods/a/new ]");
    disk.stop("a");
    restored.stop("b");
    guest.run("[ -z \"$(ls /pods)$(ls /sys/class/nvme)\" ]; refuses 'grep nvme /proc/mounts'");
}

#[test]
fn ext4_outlives_a_gateway_a_growth_and_a_restore() {
    outlives_a_gateway_a_growth_and_a_restore("ext4");
}

#[test]
fn xfs_outlives_a_gateway_a_growth_and_a_restore() {
    outlives_a_gateway_a_growth_and_a_restore("xfs");
}

#[test]
fn only_a_disk_of_zeros_is_formatted() {
    let cluster = start();
    let (controller, ext4, raw) =
        (Controller::start(&cluster, ["a0", "a1"]), files("ext4"), block(Mode::SingleNodeWriter));
    let (mut guest, node) = boot(&cluster);
    controller.create(&new("data", 16, &ext4)).unwrap();
    let disk = Disk::attach(&controller, &node, "data", &ext4);
    assert!(disk.context.contains_key("blankAt"));
    let device = Disk { capability: raw, ..disk.clone() };
    let mut on_the_device = |line: &str| {
        device.start("raw");
        guest.run(&format!("disk=/pods/raw; {line}"));
        device.stop("raw");
    };

    // The word that it is blank has become untrue, and a new attachment has none.
    on_the_device("put 3000 precious");
    is_refused(disk.stage(), Code::FailedPrecondition, "holds data");
    disk.unstage().unwrap();
    controller.detach_at_last("data", NODE);
    let disk = Disk::attach(&controller, &node, "data", &ext4);
    is_refused(disk.stage(), Code::FailedPrecondition, "holds data");
    let device = Disk { capability: device.capability.clone(), ..disk.clone() };
    device.start("raw");
    guest.run("expect 3000 precious; mkswap $disk; sync");
    device.stop("raw");
    is_refused(disk.stage(), Code::FailedPrecondition, "holds swap");
    device.start("raw");
    guest.run("dd if=/dev/zero of=$disk bs=1M count=16 conv=fsync");
    device.stop("raw");

    // A formatting that has been interrupted is begun again.
    guest.run(
        r"printf '#!/bin/sh\necho half >/dev/nvme0n1; exit 1' >/first/mkfs.ext4; chmod +x /first/mkfs.ext4",
    );
    is_refused(disk.stage(), Code::Internal, "mkfs.ext4");
    guest.run("grep half /dev/nvme0n1; rm /first/mkfs.ext4; kill_plugin");
    restart(&mut guest, &node);
    disk.start("a");
    guest.run("fill /pods/a file 100");
    disk.stop("a");
    is_refused(
        Disk { capability: files("xfs"), ..disk.clone() }.stage(),
        Code::FailedPrecondition,
        "holds ext4",
    );
    let any = Disk { capability: files(""), ..disk };
    any.start("a");
    guest.run("check /pods/a file");
}

#[test]
fn a_block_device_is_shared_grown_and_kept_from_readers_and_a_fenced_node_can_start_again() {
    let cluster = start();
    let (controller, shared) = (Controller::start(&cluster, ["a0", "a1"]), block(Mode::MultiNodeMultiWriter));
    let (mut guest, node) = boot(&cluster);
    controller.create(&new("vm", 16, &shared)).unwrap();
    let source = Disk::attach(&controller, &node, "vm", &shared);
    source.start("source");
    guest.run("disk=/pods/source; put 1 first");
    is_refused(source.publish("reader", true), Code::FailedPrecondition, "another pod");

    // A live migration. One kernel serves as both nodes, each with a plugin of its own.
    let context = controller.attach("vm", "k2", &shared).unwrap();
    let target = Disk { context, ..source.clone() };
    guest.run("kill_plugin; mv /run/state /run/k1; start_plugin k2");
    crate::support::eventually("the plugin answers", || target.stage().is_ok());
    target.start("target");
    guest.run("put 2 second; disk=/pods/target; expect 1 first; expect 2 second; put 1 third");
    guest.run("kill_plugin; mv /run/state /run/k2; mv /run/k1 /run/state");
    restart(&mut guest, &node);
    source.stop("source");
    controller.detach_at_last("vm", NODE);
    guest.run("put 2 fourth; expect 1 third");

    let disk = Disk::attach(&controller, &node, "vm", &shared);
    disk.stage().unwrap();
    disk.publish("reader", true).unwrap();
    disk.grow(&controller, "reader", 32);
    assert_eq!(disk.total_mib("reader").unwrap(), 32);
    guest.run("disk=/pods/reader; expect 2 fourth; refuses 'put 2 fifth'; expect 2 fourth");
    disk.stop("reader");

    // An operator fences the node while it has a file system mounted, and Kubernetes gives it the volume again.
    let mut for_one_pod = files("ext4");
    for_one_pod.access_mode = block(Mode::SingleNodeSingleWriter).access_mode;
    controller.create(&new("data", 32, &for_one_pod)).unwrap();
    let old = Disk::attach(&controller, &node, "data", &for_one_pod);
    old.start("a");
    is_refused(old.publish("b", false), Code::FailedPrecondition, "another pod");
    guest.run("fill /pods/a saved 100; dmesg -n 1");
    cluster.run("volume detach data");
    guest.run("refuses 'echo late | dd of=/pods/a/late conv=fsync'");
    old.stop("a");
    let fresh = Disk::attach(&controller, &node, "data", &for_one_pod);
    fresh.stage().unwrap();
    assert!(old.try_to_stage().is_err());
    fresh.publish("a", false).unwrap();
    guest.run("check /pods/a saved; [ ! -e /pods/a/late ]");
}

#[test]
fn the_kernel_is_not_asked_to_connect_a_disk_whose_cell_is_down() {
    let settings = "tls = true\napi_servers = 2\ngateways = 2\nnvme = true\ncells = 2";
    let cluster = super::with_credentials(Cluster::start(&crate::support::spec(settings, &[256; 8])));
    let (controller, raw) = (Controller::start(&cluster, ["a0", "a1"]), block(Mode::SingleNodeWriter));
    let (mut guest, node) = boot(&cluster);
    let [well, away] = [0, 1].map(|cell| {
        cluster.run(&format!("volume create in-{cell} --size 16MiB --cell {cell}"));
        Disk::attach(&controller, &node, &format!("in-{cell}"), &raw)
    });
    cluster.kill(&["c1"]);
    // The kernel would hold its one lock for new connections, and the error would be its own.
    is_refused(away.try_to_stage(), Code::Unavailable, "cell does not answer");
    well.start("a");
    guest.run("refuses 'dmesg | grep -i \"nvme.*\\(timeout\\|failed to connect\\)\"'");
    cluster.ensure_running();
    away.start("b");
}
