//! The steps by which a node takes a volume up and puts it down. Each goes on where an interrupted one has stopped.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use tonic::Status;
use weir_core::size::MIB;

use super::fabric::{self, Disk};
use super::file_systems;
use super::mounts::{self, Mount};
use super::programs::{Doing, run};
use super::records::{Contents, Record, Records, Staging};
use crate::access::{Access, FileSystem, Form};
use crate::handover::{Handover, NodeId};
use crate::server::Result;
use crate::spec::Usage;
use crate::spec::usage::Unit;

/// For this long, the controller plugin's word that a volume is blank is taken.
const BLANK_FOR: Duration = Duration::from_secs(24 * 3600);
/// A record outlasts that word by more than clocks differ, since only the record shows that the disk has been used since.
const REMEMBERED_FOR: Duration = Duration::from_secs(7 * 24 * 3600);

/// Whoever has this is the only one on the node to deal with the volume.
pub struct Turn<'a> {
    pub node: &'a NodeId,
    pub records: &'a Records,
    pub volume: &'a str,
}

impl Turn<'_> {
    pub fn stage(
        &self,
        Handover { target, blank_at }: Handover,
        path: PathBuf,
        access: &Access,
    ) -> Result<()> {
        let mut record = self.records.read(self.volume)?.unwrap_or_else(|| Record::new(target.clone()));
        if record.target.uuid != target.uuid {
            if let Some(other) = record.successor.replace(target.clone()).filter(|it| *it != target) {
                fabric::disconnect(&other)?;
            }
            self.save(&record)?;
            fabric::connect(self.node, &target)?;
            // A node has one attachment of a volume at a time, so the old one has ended.
            self.check_has_no_pods(&record)?;
            fabric::disconnect(&record.target)?;
            record.staging.iter().try_for_each(|it| mounts::unmount(&it.path))?;
            record = Record::new(target);
        } else {
            // A plugin of 0.4.0 has left this out of its record.
            record.target.secret_nqn = target.secret_nqn.or(record.target.secret_nqn);
        }
        let staging = Staging { path, form: access.form.clone(), is_read_only: access.is_read_only() };
        if let Some(old) = record.staging.as_ref().filter(|&old| *old != staging)
            && (Mount::at(&old.path)?.is_some() || !pods_of(&record)?.is_empty())
        {
            return Err(Status::already_exists(format!(
                "'{}' is staged in another way, at {}",
                self.volume,
                old.path.display()
            )));
        }
        record.staging = Some(staging.clone());
        self.save(&record)?;
        let disk = fabric::connect(self.node, &record.target)?;
        let Form::Files { kind, flags } = &staging.form else {
            return self.note(&mut record, Contents::Used);
        };

        match Mount::at(&staging.path)? {
            Some(mount) if mount.has_files_of(&disk) => {}
            Some(_) => return Err(holds_another(&staging.path)),
            None => {
                set_read_only(&disk, false)?;
                let kind =
                    self.ensure_file_system(&mut record, &disk, *kind, blank_at, staging.is_read_only)?;
                fs::create_dir_all(&staging.path).doing("make the staging directory")?;
                file_systems::mount(&disk, kind, flags, staging.is_read_only, &staging.path)?;
            }
        }
        // It may be a larger clone, or have grown while no node had it.
        if staging.is_read_only { Ok(()) } else { grow_file_system(&disk, &staging.path) }
    }

    /// A disk is formatted only if every byte of it is zero.
    fn ensure_file_system(
        &self,
        record: &mut Record,
        disk: &Disk,
        wanted: Option<FileSystem>,
        blank_at: Option<u64>,
        is_read_only: bool,
    ) -> Result<FileSystem> {
        let refusal = |why: &str| Status::failed_precondition(format!("'{}' {why}", self.volume));
        let found = if record.contents == Contents::Formatting { None } else { file_systems::find(disk)? };
        let kind = found.or(wanted).unwrap_or_default();
        if let Some(wanted) = wanted.filter(|&it| it != kind) {
            return Err(refusal(&format!("holds {}, and not {}", kind.name(), wanted.name())));
        }
        if found.is_none() {
            if is_read_only {
                return Err(refusal("has no file system, and is only to be read"));
            }
            let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
            let is_vouched_for = record.contents == Contents::Untouched
                && blank_at.is_some_and(|at| now.abs_diff(at) < BLANK_FOR.as_secs());
            let unknown_bytes = disk.size_bytes().min(if is_vouched_for { MIB } else { u64::MAX });
            if record.contents != Contents::Formatting
                && (unknown_bytes == 0 || !file_systems::has_zeros(disk, unknown_bytes)?)
            {
                return Err(refusal("holds data but no file system, so it is neither mounted nor formatted"));
            }
            self.note(record, Contents::Formatting)?;
            file_systems::make(disk, kind)?;
        }
        self.note(record, Contents::Used)?;
        Ok(kind)
    }

    pub fn unstage(&self, path: &Path) -> Result<()> {
        let Some(mut record) = self.records.read(self.volume)? else { return check_is_empty(path) };
        if record.staging.as_ref().is_some_and(|it| it.path != path) {
            return check_is_empty(path);
        }
        self.check_has_no_pods(&record)?;
        // A disk that is gone takes no more writes. Any other keeps its paths until all that is cached has been written.
        if let Some(disk) = Disk::of(&record.target) {
            if Mount::at(path)?.is_some() && !fabric::has_live_path(&record.target) {
                return Err(Status::unavailable(format!(
                    "'{}' cannot be unmounted until a gateway answers",
                    self.volume
                )));
            }
            mounts::unmount(path)?;
            fabric::check_is_released(&disk)?;
        }
        record.successor.iter().chain([&record.target]).try_for_each(fabric::disconnect)?;
        mounts::unmount(path)?;
        record = Record { contents: record.contents, ..Record::new(record.target) };
        self.save(&record)
    }

    pub fn publish(
        &self,
        staging_path: &Path,
        path: &Path,
        access: &Access,
        is_read_only: bool,
    ) -> Result<()> {
        let unstaged = || {
            Status::failed_precondition(format!(
                "'{}' is not staged in that way at {}",
                self.volume,
                staging_path.display()
            ))
        };
        let mut record = self.records.read(self.volume)?.ok_or_else(unstaged)?;
        let staging = record.staging.clone().filter(|it| it.path == staging_path).ok_or_else(unstaged)?;
        let (disk, is_block) = (Disk::of(&record.target).ok_or_else(unstaged)?, staging.form == Form::Block);
        // Without its mount, the pod would be given a directory of the node's own disk.
        let is_ready = is_block || Mount::at(staging_path)?.is_some_and(|it| it.has_files_of(&disk));
        let is_read_only = is_read_only || access.is_read_only();
        if !is_ready
            || record.contents != Contents::Used
            || is_block != (access.form == Form::Block)
            || staging.is_read_only && !is_read_only
        {
            return Err(unstaged());
        }

        let mut others = pods_of(&record)?;
        let (before, mount) = (others.remove(path), Mount::at(path)?);
        if mount.as_ref().is_some_and(|it| !it.leads_to(&disk)) {
            return Err(holds_another(path));
        }
        if before.is_some_and(|it| it != is_read_only) {
            return Err(Status::already_exists(format!(
                "'{}' is published there in another way",
                self.volume
            )));
        }
        // A mount for reading does not stop writes to a device. So the disk itself is made read-only, for all pods of the node.
        if others.values().any(|&other| access.is_for_one_pod() || is_block && other != is_read_only) {
            return Err(Status::failed_precondition(format!(
                "another pod on this node has '{}', which rules this use out",
                self.volume
            )));
        }
        others.insert(path.into(), is_read_only);
        record.pods = others;
        self.save(&record)?;

        if is_block {
            set_read_only(&disk, is_read_only)?;
        }
        if mount.is_none() {
            let made = match is_block {
                true => OpenOptions::new().create(true).append(true).open(path).map(drop),
                false => fs::create_dir_all(path),
            };
            made.doing(format!("make {}", path.display()))?;
            mounts::bind(if is_block { &disk.path } else { staging_path }, path)?;
        }
        if is_read_only && !is_block { mounts::make_read_only(path) } else { Ok(()) }
    }

    pub fn unpublish(&self, path: &Path) -> Result<()> {
        mounts::unmount(path)?;
        match if path.is_dir() { fs::remove_dir(path) } else { fs::remove_file(path) } {
            Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.doing(format!("remove {}", path.display())),
        }
    }

    /// Returns the size of the disk.
    pub fn grow(&self, path: &Path, least_bytes: u64) -> Result<u64> {
        let (record, staging, disk) = self.found_at(path)?;
        let size_bytes = disk.await_size(&record.target, least_bytes)?;
        if staging.form != Form::Block {
            grow_file_system(&disk, &staging.path)?;
        }
        Ok(size_bytes)
    }

    pub fn usage(&self, path: &Path) -> Result<Vec<Usage>> {
        let (_, staging, disk) = self.found_at(path)?;
        let usage = |unit: Unit, [total, used, available]: [u64; 3]| Usage {
            total: total as i64,
            used: used as i64,
            available: available as i64,
            unit: unit.into(),
        };
        if staging.form == Form::Block {
            return Ok(vec![usage(Unit::Bytes, [disk.size_bytes(), 0, 0])]);
        }
        let it = rustix::fs::statvfs(path).doing("ask the file system")?;
        Ok(vec![
            usage(
                Unit::Bytes,
                [it.f_blocks, it.f_blocks - it.f_bfree, it.f_bavail].map(|blocks| blocks * it.f_frsize),
            ),
            usage(Unit::Inodes, [it.f_files, it.f_files - it.f_ffree, it.f_ffree]),
        ])
    }

    /// Adds the paths that were down when the volume was staged, or forgets a volume that has long been gone.
    pub fn tend(&self) -> Result<()> {
        let Some(record) = self.records.read(self.volume)? else { return Ok(()) };
        let paths = fabric::controllers(&record.target).len();
        if (1..record.target.portals.len()).contains(&paths) {
            fabric::add_paths(self.node, &record.target);
        }
        let is_connected = paths > 0 || record.successor.iter().any(|it| !fabric::controllers(it).is_empty());
        let mut places = record.staging.iter().map(|it| &it.path).chain(record.pods.keys());
        if is_connected || places.any(|path| !matches!(Mount::at(path), Ok(None))) {
            return Ok(());
        }
        self.records.remove_if_older(self.volume, REMEMBERED_FOR)
    }

    fn found_at(&self, path: &Path) -> Result<(Record, Staging, Disk)> {
        let missing = || Status::not_found(format!("'{}' is not at {}", self.volume, path.display()));
        let record = self.records.read(self.volume)?.ok_or_else(missing)?;
        let (staging, disk) = record.staging.clone().zip(Disk::of(&record.target)).ok_or_else(missing)?;
        let is_there = staging.form == Form::Block && staging.path == path
            || Mount::at(path)?.is_some_and(|it| it.leads_to(&disk));
        if is_there { Ok((record, staging, disk)) } else { Err(missing()) }
    }

    fn check_has_no_pods(&self, record: &Record) -> Result<()> {
        match pods_of(record)?.keys().next() {
            Some(path) => Err(Status::failed_precondition(format!(
                "'{}' is still published at {}",
                self.volume,
                path.display()
            ))),
            None => Ok(()),
        }
    }

    fn note(&self, record: &mut Record, contents: Contents) -> Result<()> {
        record.contents = contents;
        self.save(record)
    }

    fn save(&self, record: &Record) -> Result<()> {
        self.records.save(self.volume, record)
    }
}

/// Returns those of the record's pods that have their mount.
fn pods_of(record: &Record) -> Result<BTreeMap<PathBuf, bool>> {
    let mounted =
        |(path, &it): (&PathBuf, &bool)| Mount::at(path).map(|at| at.map(|_| (path.clone(), it))).transpose();
    record.pods.iter().filter_map(mounted).collect()
}

fn holds_another(path: &Path) -> Status {
    Status::failed_precondition(format!("something else is mounted at {}", path.display()))
}

fn check_is_empty(path: &Path) -> Result<()> {
    Mount::at(path)?.map_or(Ok(()), |_| Err(holds_another(path)))
}

fn set_read_only(disk: &Disk, is_read_only: bool) -> Result<()> {
    run(Command::new("blockdev").arg(if is_read_only { "--setro" } else { "--setrw" }).arg(&disk.path))
}

fn grow_file_system(disk: &Disk, path: &Path) -> Result<()> {
    let mount = Mount::at(path)?.filter(|it| it.has_files_of(disk) && !it.is_read_only);
    let kind = mount.and_then(|it| FileSystem::named(&it.kind));
    file_systems::grow(
        disk,
        kind.ok_or_else(|| Status::failed_precondition("the file system is not mounted for writing"))?,
        path,
    )
}
