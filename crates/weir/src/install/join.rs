//! `weir join` puts this machine into a cluster. Everything is checked before anything is changed, and it can be run
//! again, as with renewed credentials. Without a bundle it changes only the node's disks, which takes no authority.
//!
//! It writes to no disk of the node's, and restarts nothing.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::Mode;
use serde_json::json;

use super::bundle::{Bundle, Packed, Service};
use super::settings::Settings;
use crate::terminal::Output;
use crate::{credentials, files};

const HOME: &str = "/etc/weir";
const UDEV_RULES: &str = "/etc/udev/rules.d/90-weir.rules";
/// The node's systemd unit lets it write only here and to devices.
const MOUNT_POINTS: &str = "/srv/weir";

#[derive(clap::Args)]
pub struct Join {
    /// This machine's file from `weir ca bundle`. Leave it out to change only the disks of a node that has joined
    #[arg(required_unless_present = "slow_disk")]
    bundle: Option<PathBuf>,
    /// Each of a node's spindles: a name under /dev/disk/by-id, or a mount point under /srv/weir
    #[arg(long, requires = "flash_disk", value_delimiter = ',', value_name = "PATH,...")]
    slow_disk: Vec<String>,
    /// Each of its flash devices, likewise
    #[arg(long, requires = "slow_disk", value_delimiter = ',', value_name = "PATH,...")]
    flash_disk: Vec<String>,
}

impl Join {
    pub fn run(self, output: Output) -> Result<()> {
        // The roles' users must reach their credentials, whatever root's umask is. Keys have a mode of their own.
        rustix::process::umask(Mode::WGRP | Mode::WOTH);
        let machine_file = Path::new(HOME).join("machine.env");
        match &self.bundle {
            Some(bundle) => self.join(bundle, &machine_file, output),
            None => self.change_disks(&machine_file, output),
        }
    }

    fn change_disks(&self, machine_file: &Path, output: Output) -> Result<()> {
        let mut machine = read_settings(machine_file)?;
        ensure!(machine.get("SLOW_DISKS").is_some(), "no node has joined on this machine: give its bundle");
        let disks = self.disks()?;
        self.set_disks(&mut machine);
        give_to_node(&disks)?;
        files::replace(machine_file, machine.text().as_bytes())?;
        output.show(&json!({ "slow_disks": self.slow_disk, "flash_disks": self.flash_disk }), || {
            "The node may open these disks. `weir disk add` puts a new one into service.".into()
        })
    }

    fn disks(&self) -> Result<Vec<Disk<'_>>> {
        let flags = self.slow_disk.iter().chain(&self.flash_disk);
        let disks = flags.map(|disk| Disk::check(disk)).collect::<Result<Vec<_>>>()?;
        let mut seen = BTreeSet::new();
        for disk in &disks {
            ensure!(seen.insert(fs::canonicalize(disk.path())?), "{} is given twice", disk.path());
        }
        Ok(disks)
    }

    fn set_disks(&self, settings: &mut Settings) {
        settings.set("SLOW_DISKS", &self.slow_disk.join(","));
        settings.set("FLASH_DISKS", &self.flash_disk.join(","));
    }

    fn join(&self, bundle_file: &Path, machine_file: &Path, output: Output) -> Result<()> {
        let bundle = Bundle::read(bundle_file)?;
        let machine = self.settings_for(&bundle, machine_file)?;
        let disks = self.disks()?;
        bundle.services.keys().try_for_each(|&service| check_is_installed(service))?;

        files::create_directory(Path::new(HOME))?;
        fs::set_permissions(HOME, Permissions::from_mode(0o755))
            .with_context(|| format!("cannot open up {HOME}"))?;
        let cluster_file = Path::new(HOME).join("cluster.env");
        let rack_before = read_settings(machine_file)?.get("RACK").map(String::from);
        let needs_restart = fs::read(&cluster_file).is_ok_and(|before| before != bundle.settings.as_bytes())
            || rack_before.is_some_and(|it| Some(&*it) != machine.get("RACK"));
        files::replace(&cluster_file, bundle.settings.as_bytes())?;
        files::replace(machine_file, machine.text().as_bytes())?;
        let mut units = Vec::new();
        for (service, Packed(credentials)) in &bundle.services {
            let (directory, user) =
                (format!("{HOME}/{}", service.name()), format!("weir-{}", service.name()));
            credentials::save(Path::new(&directory), credentials)?;
            run("chown", ["--recursive", &user, &directory])?;
            units.push(user);
        }
        give_to_node(&disks)?;
        let systemctl = |verb| run("systemctl", [verb].into_iter().chain(units.iter().map(String::as_str)));
        systemctl("enable")?;
        // systemd is not running in an image that is being prepared.
        let is_booted = Path::new("/run/systemd/system").exists();
        if is_booted {
            systemctl("start")?;
        }
        if bundle.services.contains_key(&Service::Gateway) {
            // It waits for the cluster, so it is left for the next boot.
            run("systemctl", ["enable", "weir-gateway-ready"])?;
        }
        let joined = json!({ "machine": bundle.machine, "units": units, "started": is_booted, "needs_restart": needs_restart });
        output.show(&joined, || {
            let restart = "\nIts settings have changed, and a role takes them only when it is restarted. Do one machine at a time.";
            format!(
                "{} {} {}. `weir status` shows when it is up.{}\n{} holds its keys, and can be deleted now.",
                bundle.machine,
                if is_booted { "runs" } else { "will boot with" },
                units.join(", "),
if needs_restart { restart } else { "" },
                bundle_file.display()
            )
        })
    }

    /// Returns what the machine's own file is to say.
    fn settings_for(&self, bundle: &Bundle, file: &Path) -> Result<Settings> {
        let mut settings = read_settings(file)?;
        if let Some(before) = settings.get("MACHINE").filter(|&before| before != bundle.machine) {
            bail!(
                "the bundle has MACHINE={}, and this machine has joined with {before}: see {}",
                bundle.machine,
                file.display()
            );
        }
        settings.set("MACHINE", &bundle.machine);
        // The controller knows whether the node may change its rack.
        if bundle.rack.is_some() || settings.get("RACK").is_none() {
            settings.set("RACK", bundle.rack.as_deref().unwrap_or_default());
        }
        let is_node = bundle.services.contains_key(&Service::Node);
        if self.slow_disk.is_empty() {
            ensure!(
                !is_node || settings.get("SLOW_DISKS").is_some(),
                "a node needs --slow-disk and --flash-disk"
            );
        } else {
            ensure!(is_node, "the bundle of {} has no node to give disks to", bundle.machine);
            self.set_disks(&mut settings);
        }
        Ok(settings)
    }
}

/// Reads the machine's own settings, in order to change them. One that has not joined has none.
fn read_settings(file: &Path) -> Result<Settings> {
    ensure!(rustix::process::geteuid().is_root(), "joining takes root");
    match fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Settings::default()),
        read => Settings::parse(&read.with_context(|| format!("cannot read {}", file.display()))?)
            .with_context(|| file.display().to_string()),
    }
}

fn check_is_installed(service: Service) -> Result<()> {
    let user = format!("weir-{}", service.name());
    run("id", [&*user])
        .ok()
        .with_context(|| format!("there is no user {user}: install Weir's package first"))?;
    let lacks_etcd = service == Service::Etcd && !Path::new("/usr/bin/etcd").exists();
    ensure!(!lacks_etcd, "etcd is missing: run `systemctl mask etcd && apt-get install etcd-server`");
    Ok(())
}

enum Disk<'a> {
    /// A block device, by its path below `/dev`.
    Device {
        name: &'a str,
        is_link: bool,
    },
    MountPoint(&'a str),
}

impl<'a> Disk<'a> {
    fn path(&self) -> String {
        match self {
            Self::Device { name, .. } => format!("/dev/{name}"),
            Self::MountPoint(path) => path.to_string(),
        }
    }

    /// A mount point may have `=SIZE` after it, as for `weir node`.
    fn check(flag: &'a str) -> Result<Self> {
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "/-_.:=+@".contains(c);
        ensure!(
            flag.chars().all(is_plain),
            "{flag:?} has a character that a unit or a udev rule would misread"
        );
        let path = flag.rsplit_once('=').map_or(flag, |(path, _)| path);
        let kind = fs::metadata(path).with_context(|| format!("cannot find {path}"))?.file_type();
        match path.strip_prefix("/dev/") {
            Some(name) if kind.is_block_device() => {
                Ok(Self::Device { name, is_link: Path::new(path).is_symlink() })
            }
            None if kind.is_dir() && fs::canonicalize(path)?.starts_with(MOUNT_POINTS) => {
                Ok(Self::MountPoint(path))
            }
            _ => bail!("{path} is neither a block device nor a directory under {MOUNT_POINTS}"),
        }
    }
}

/// The node's user gets just these disks. The rules for those that it had before stay, since it may still use them.
fn give_to_node(disks: &[Disk]) -> Result<()> {
    let before = fs::read_to_string(UDEV_RULES).unwrap_or_default();
    let mut rules = before.clone();
    for disk in disks {
        if let Disk::Device { name, is_link } = *disk {
            let key = if is_link { "SYMLINK" } else { "KERNEL" };
            let rule = format!("SUBSYSTEM==\"block\", {key}==\"{name}\", OWNER=\"weir-node\"\n");
            rules.extend((!rules.contains(&rule)).then_some(rule));
        }
        run("chown", ["weir-node", &disk.path()])?;
    }
    if rules != before {
        files::create_directory(Path::new(UDEV_RULES).parent().expect("it is in a directory"))?;
        files::replace(Path::new(UDEV_RULES), rules.as_bytes())?;
        // udev sets a device's owner again whenever it has been written and closed.
        if Path::new("/run/udev/control").exists() {
            run("udevadm", ["control", "--reload"])?;
        }
    }
    Ok(())
}

fn run<'a>(program: &str, arguments: impl IntoIterator<Item = &'a str>) -> Result<()> {
    let ended =
        Command::new(program).args(arguments).output().with_context(|| format!("cannot run {program}"))?;
    let message = String::from_utf8_lossy(&ended.stderr);
    ensure!(ended.status.success(), "{program} failed: {}", message.lines().last().unwrap_or_default());
    Ok(())
}
