//! What a node remembers of each volume, in a file of JSON. Kubernetes names the attachment only when it stages a volume.
//!
//! A record is durable before the step that it announces. So it may name a mount or a connection that is not there, and never
//! lacks one that is.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::programs::Doing;
use crate::access::Form;
use crate::handover::Target;
use crate::server::Result;

const ENDING: &str = ".json";

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub target: Target,
    /// Another attachment that is being connected. Only if that works does it take this one's place.
    pub successor: Option<Target>,
    pub contents: Contents,
    pub staging: Option<Staging>,
    /// Where it has been published, and whether only for reading.
    pub pods: BTreeMap<PathBuf, bool>,
}

/// What this node has done to the disk through this attachment.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Contents {
    Untouched,
    /// It was blank, and has only what `mkfs` has written since.
    Formatting,
    Used,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Staging {
    pub path: PathBuf,
    pub form: Form,
    pub is_read_only: bool,
}

impl Record {
    pub fn new(target: Target) -> Self {
        Self { target, successor: None, contents: Contents::Untouched, staging: None, pods: BTreeMap::new() }
    }
}

pub struct Records {
    directory: PathBuf,
    /// It is locked, so that no other plugin takes turns of its own.
    handle: File,
}

impl Records {
    pub fn open(directory: &Path) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        let handle = File::open(directory)?;
        handle
            .try_lock()
            .map_err(|_| io::Error::other(format!("another plugin uses {}", directory.display())))?;
        Ok(Self { directory: directory.into(), handle })
    }

    fn path_of(&self, volume: &str) -> PathBuf {
        self.directory.join(format!("{volume}{ENDING}"))
    }

    pub fn volumes(&self) -> Vec<String> {
        let files = fs::read_dir(&self.directory).into_iter().flatten().flatten();
        files.filter_map(|it| Some(it.file_name().to_str()?.strip_suffix(ENDING)?.into())).collect()
    }

    pub fn read(&self, volume: &str) -> Result<Option<Record>> {
        let path = self.path_of(volume);
        match fs::read(&path) {
            Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(None),
            read => {
                read.and_then(|it| Ok(serde_json::from_slice(&it)?)).doing(format!("read {}", path.display()))
            }
        }
    }

    pub fn save(&self, volume: &str, record: &Record) -> Result<()> {
        let path = self.path_of(volume);
        let (new, save) = (path.with_extension("new"), format!("save {}", path.display()));
        let write = || {
            let mut file = File::create(&new)?;
            file.write_all(&serde_json::to_vec(record)?)?;
            file.sync_all()?;
            fs::rename(&new, &path)?;
            self.handle.sync_all()
        };
        write().doing(save)
    }

    pub fn remove_if_older(&self, volume: &str, age: Duration) -> Result<()> {
        let path = self.path_of(volume);
        let saved = fs::metadata(&path).and_then(|it| it.modified()).doing("read the age of a record")?;
        if saved.elapsed().is_ok_and(|it| it > age) {
            fs::remove_file(path).doing("remove a record")
        } else {
            Ok(())
        }
    }
}
