//! The ways in which a volume can be used.

use serde::{Deserialize, Serialize};
use tonic::Status;
use weir_core::size::MIB;

use crate::server::Result;
use crate::spec::volume_capability::AccessType;
use crate::spec::{Mode, VolumeCapability};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FileSystem {
    #[default]
    Ext4,
    Xfs,
}

impl FileSystem {
    pub fn named(name: &str) -> Option<Self> {
        [Self::Ext4, Self::Xfs].into_iter().find(|it| it.name() == name)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Ext4 => "ext4",
            Self::Xfs => "xfs",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Form {
    Block,
    /// Without a `kind`, it is whichever the disk has, or the default for a blank one.
    Files {
        kind: Option<FileSystem>,
        flags: Vec<String>,
    },
}

/// A capability that Weir supports.
pub struct Access {
    pub form: Form,
    mode: Mode,
}

impl Access {
    pub fn of(capability: Option<&VolumeCapability>) -> Result<Self> {
        let Some(VolumeCapability { access_type: Some(form), access_mode: Some(mode) }) = capability else {
            return Err(Status::invalid_argument(
                "the volume's capability, with its type and its mode, is missing",
            ));
        };
        let form = match form {
            AccessType::Block(_) => Form::Block,
            AccessType::Mount(options) => {
                let kind = FileSystem::named(&options.fs_type);
                if kind.is_none() && !options.fs_type.is_empty() {
                    let why = format!("the file system must be ext4 or xfs, not {:?}", options.fs_type);
                    return Err(Status::invalid_argument(why));
                }
                Form::Files { kind, flags: options.mount_flags.clone() }
            }
        };
        let access = Self { form, mode: mode.mode() };
        if matches!(access.mode, Mode::Unknown | Mode::MultiNodeSingleWriter) {
            return Err(Status::invalid_argument(format!("Weir has no mode {}", access.mode.as_str_name())));
        }
        // Even a mount for reading replays the journal, or else shows a state that never existed.
        if access.is_shared() && access.form != Form::Block {
            return Err(Status::invalid_argument(
                "several nodes would ruin one file system: use ReadWriteOnce, or volumeMode: Block",
            ));
        }
        Ok(access)
    }

    pub fn of_each(capabilities: &[VolumeCapability]) -> Result<Vec<Self>> {
        if capabilities.is_empty() {
            return Err(Status::invalid_argument("the volume's capabilities are missing"));
        }
        capabilities.iter().map(|it| Self::of(Some(it))).collect()
    }

    /// Whether several nodes may have the volume at once.
    pub fn is_shared(&self) -> bool {
        matches!(self.mode, Mode::MultiNodeReaderOnly | Mode::MultiNodeMultiWriter)
    }

    pub fn is_for_one_pod(&self) -> bool {
        self.mode == Mode::SingleNodeSingleWriter
    }

    pub fn is_read_only(&self) -> bool {
        let has_ro = |flags: &String| flags.split(',').any(|it| it == "ro");
        matches!(self.mode, Mode::SingleNodeReaderOnly | Mode::MultiNodeReaderOnly)
            || matches!(&self.form, Form::Files { flags, .. } if flags.iter().any(has_ro))
    }

    /// The smallest disk on which the file system can be made, with a journal.
    pub fn least_bytes(&self) -> u64 {
        match self.form {
            Form::Block => MIB,
            Form::Files { kind: Some(FileSystem::Xfs), .. } => 300 * MIB,
            Form::Files { .. } => 16 * MIB,
        }
    }

    /// Checks that a volume which is `shared`, or is not, can be used in this way.
    pub fn check_suits(&self, volume: &str, shared: bool) -> Result<()> {
        let why = match (shared, &self.form) {
            (true, Form::Files { .. }) => "is shared, so it can only be used as a block device",
            (false, _) if self.is_shared() => "is not shared, so only one node can have it",
            _ => return Ok(()),
        };
        Err(Status::invalid_argument(format!("'{volume}' {why}")))
    }
}
