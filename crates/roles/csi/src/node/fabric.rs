//! This machine's NVMe/TCP connections. It asks the kernel what `nvme connect` would ask.
//!
//! The kernel gives a disk's name to the next disk. So no name is kept, and a disk is always found by its attachment's UUID.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use tonic::Status;
use weir_nvme::SECTOR_BYTES;
use weir_nvme::host::knock::{greet, knock};

use super::programs::{Doing, run};
use crate::handover::{NodeId, Target};
use crate::server::Result;

const FABRICS: &str = "/dev/nvme-fabrics";
const LOG_IS_RESTRICTED: &str = "/proc/sys/kernel/dmesg_restrict";
const GREETED_WITHIN: Duration = Duration::from_secs(2);
/// This outlasts a change of leader.
const CELL_ANSWERS_WITHIN: Duration = Duration::from_secs(10);
const WAIT_FOR: Duration = Duration::from_secs(30);
const BETWEEN_LOOKS: Duration = Duration::from_millis(50);

pub struct Disk {
    pub path: PathBuf,
    /// Its major and minor number.
    pub device: u64,
    sysfs: PathBuf,
}

impl Disk {
    pub fn of(target: &Target) -> Option<Self> {
        // The disks of single paths have names like `nvme0c1n1`, and no device.
        entries("/sys/block").filter(|sysfs| line_in(sysfs, "uuid") == target.uuid).find_map(|sysfs| {
            let path = Path::new("/dev").join(sysfs.file_name()?);
            let device = device_numbered(&line_in(&sysfs, "dev"))?;
            (fs::metadata(&path).ok()?.rdev() == device).then_some(Self { path, device, sysfs })
        })
    }

    pub fn size_bytes(&self) -> u64 {
        line_in(&self.sysfs, "size").parse().unwrap_or(0) * SECTOR_BYTES
    }

    pub fn await_size(&self, target: &Target, least_bytes: u64) -> Result<u64> {
        if self.size_bytes() < least_bytes {
            // A path that was down has missed the gateway's notice.
            controllers(target).iter().for_each(|it| drop(fs::write(it.join("rescan_controller"), "1")));
        }
        wait_for("the disk has not grown", || Some(self.size_bytes()).filter(|&size| size >= least_bytes))
    }
}

/// Parses `MAJOR:MINOR`.
pub fn device_numbered(text: &str) -> Option<u64> {
    let (major, minor) = text.split_once(':')?;
    Some(rustix::fs::makedev(major.parse().ok()?, minor.parse().ok()?))
}

fn entries(directory: &str) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn line_in(directory: &Path, file: &str) -> String {
    fs::read_to_string(directory.join(file)).unwrap_or_default().trim().into()
}

fn wait_for<T>(otherwise: &str, look: impl Fn() -> Option<T>) -> Result<T> {
    let began = Instant::now();
    loop {
        match look() {
            Some(found) => return Ok(found),
            None if began.elapsed() >= WAIT_FOR => return Err(Status::unavailable(otherwise)),
            None => sleep(BETWEEN_LOOKS),
        }
    }
}

/// There is one for each path that has once worked.
pub fn controllers(target: &Target) -> Vec<PathBuf> {
    entries("/sys/class/nvme").filter(|it| line_in(it, "subsysnqn") == target.nqn).collect()
}

pub fn has_live_path(target: &Target) -> bool {
    controllers(target).iter().any(|it| line_in(it, "state") == "live")
}

/// One path is enough, since [`add_paths`] is called again for the others.
pub fn connect(node: &NodeId, target: &Target) -> Result<Disk> {
    if !Path::new("/sys/module/nvme_tcp").exists() {
        run(Command::new("modprobe").arg("nvme-tcp"))?;
    }
    if line_in("/sys/module/nvme_core/parameters".as_ref(), "multipath") != "Y" {
        return Err(Status::failed_precondition("the node's kernel needs nvme_core.multipath=Y"));
    }
    // Before 5.16, Linux logs the NQN that it has asked for.
    if target.secret_nqn.is_some() && !fs::read_to_string(LOG_IS_RESTRICTED).is_ok_and(|it| it.trim() == "1")
    {
        fs::write(LOG_IS_RESTRICTED, "1").doing("keep pods from reading the kernel's log")?;
    }
    let failures = add_paths(node, target).join("; ");
    if controllers(target).is_empty() {
        return Err(Status::unavailable(format!("cannot connect to any gateway: {failures}")));
    }
    if !failures.is_empty() {
        tracing::warn!(disk = target.uuid, failures, "a disk lacks a path for now");
    }
    wait_for("the kernel has connected, but shows no disk", || Disk::of(target))
}

/// Connects to each portal that has no controller, and returns what has failed. The kernel retries only a path that has once worked.
pub fn add_paths(node: &NodeId, target: &Target) -> Vec<String> {
    let add = |portal: &String| add_path(node, target, portal).err().map(|why| format!("{portal}: {why}"));
    target.portals.iter().filter_map(add).collect()
}

fn add_path(node: &NodeId, target: &Target, portal: &str) -> io::Result<()> {
    let addresses = Vec::from_iter(portal.to_socket_addrs()?);
    let written = |at: &SocketAddr| format!("traddr={},trsvcid={}", at.ip(), at.port());
    let present = Vec::from_iter(controllers(target).iter().map(|it| line_in(it, "address") + ","));
    if addresses.iter().any(|at| present.iter().any(|it| it.starts_with(&(written(at) + ",")))) {
        return Ok(());
    }
    let mut outcome = Err(io::ErrorKind::AddrNotAvailable.into());
    for at in &addresses {
        // However long Weir is away, the pod waits and gets no error.
        let options = format!(
            "transport=tcp,{},nqn={},hostnqn={},hostid={},reconnect_delay=1,ctrl_loss_tmo=-1",
            written(at),
            target.secret_nqn.as_ref().unwrap_or(&target.nqn),
            node.host_nqn(),
            node.host_id()
        );
        outcome = see_that_it_answers(at, target).and_then(|()| {
            let connected = OpenOptions::new().write(true).open(FABRICS)?.write_all(options.as_bytes());
            connected.map_err(|why| io::Error::other(format!("{why}, and the gateway's log may say why")))
        });
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

/// Sees that a gateway and the disk's cell answer. The kernel would wait for them for a minute, and connect no other disk meanwhile.
fn see_that_it_answers(gateway: &SocketAddr, target: &Target) -> io::Result<()> {
    let explain = |why: io::Error, silence: &str| match why.kind() {
        io::ErrorKind::WouldBlock => io::Error::other(silence),
        _ => io::Error::other("the gateway hangs up: is this node in a network of its --nvme-from?"),
    };
    let mut stream = TcpStream::connect_timeout(gateway, GREETED_WITHIN)?;
    stream.set_read_timeout(Some(GREETED_WITHIN))?;
    greet(&mut stream).map_err(|why| explain(why, "the gateway does not answer"))?;
    stream.set_read_timeout(Some(CELL_ANSWERS_WITHIN))?;
    knock(&mut stream, &target.nqn).map_err(|why| explain(why, "the disk's cell does not answer"))
}

/// Requests that are still waiting then fail.
pub fn disconnect(target: &Target) -> Result<()> {
    for controller in controllers(target) {
        let deleted = OpenOptions::new()
            .write(true)
            .open(controller.join("delete_controller"))
            .and_then(|mut it| it.write_all(b"1"));
        // The kernel may be deleting it already.
        if let Err(why) = deleted {
            tracing::debug!(%why, "cannot delete a controller");
        }
    }
    wait_for("the kernel has not disconnected the disk", || controllers(target).is_empty().then_some(()))
}

/// Fails while the disk is mounted anywhere, also in another namespace, or is a part of another device.
pub fn check_is_released(disk: &Disk) -> Result<()> {
    use rustix::fs::{Mode, OFlags, open};
    match open(&disk.path, OFlags::RDONLY | OFlags::EXCL | OFlags::CLOEXEC, Mode::empty()) {
        Err(rustix::io::Errno::BUSY) => {
            Err(Status::failed_precondition(format!("{} is still in use on this node", disk.path.display())))
        }
        opened => opened.map(drop).doing(format!("open {}", disk.path.display())),
    }
}
