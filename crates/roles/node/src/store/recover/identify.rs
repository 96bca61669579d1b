//! Finds out what a device holds, and formats it if it may.

use std::io;

use bytes::BytesMut;
use weir_core::DiskId;
use weir_core::compat::{ClusterVersion, UnknownFormat};
use weir_core::size::Size;
use weir_device::{AtBadSector, Device, Tier};
use weir_host::Host;
use weir_wire::node::Class;
use weir_wire::types::disk::OF_ANOTHER_NODE;

use super::load::check_has_whole_page;
use crate::format::{DeviceId, FlashGeometry, LABEL_BYTES, Label, LabelError, SpindleGeometry};
use crate::store::disk::Disk;

/// File systems, partition tables and RAID sets all leave a signature within this many bytes of one of a
/// device's ends.
const SIGNATURE_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    #[error(
        "{path} is in format {format}, which this release cannot read: drain the node with the release that wrote it, \
         and erase its disks"
    )]
    OtherFormat { path: String, format: u32 },
    #[error("{path} has been written by a later release: {why}")]
    LaterRelease { path: String, why: UnknownFormat },
    #[error(
        "this node's disks are still at version {0}, and have not been changed: run it with a release that has version \
         {next} until `weir upgrade finish` has been run and the node has been up since, and then install this one",
        next = .0.get() + 1
    )]
    LeftBehind(ClusterVersion),
    #[error(
        "{path} holds something else: if nobody needs that, zero its first and last MiB, or give --overwrite to the \
         command that adds it. A new node takes that flag itself, which the package's unit reads from NODE_FLAGS"
    )]
    Foreign { path: String },
    #[error(
        "{path} {OF_ANOTHER_NODE}, or to disks that this one had before: unless nobody needs what it holds, \
         put it back where it was"
    )]
    OtherNode { path: String, node: DiskId },
    #[error("{path} was once a disk of this node, and still has what it held then")]
    FormerMember { path: String },
    #[error("{path} does not lead to the disk that the node had there")]
    NotThere { path: String },
    #[error("{path} is blank")]
    Blank { path: String },
    #[error("none of the disks says what the node consists of")]
    NoList,
    #[error("{path} is the same disk as {other}, or a copy of it: give each disk by one path")]
    SameDisk { path: String, other: String },
    #[error(
        "{path} cannot be opened ({why}), and none of the other disks says what the node consists of: a new node \
         starts only with all of its disks"
    )]
    Incomplete { path: String, why: String },
    #[error("{path} was formatted for the other tier: give it as such")]
    OtherTier { path: String },
    #[error("{path} was formatted with {formatted_bytes} bytes, and has fewer now")]
    Shrunk { path: String, formatted_bytes: u64 },
    #[error(
        "{path} is in service with the size that it was formatted with. To use the rest, drain it until it is empty, \
         remove it, zero its first MiB, and add it again"
    )]
    Grown { path: String },
    #[error("{path} is smaller than {}", Size(*.least_bytes))]
    TooSmall { path: String, least_bytes: u64 },
    #[error("{path}: {why}")]
    Io { path: String, why: String },
    #[error("the node has no disk that it can open")]
    NoDisks,
    #[error("the node has no disk {path}")]
    Unknown { path: String },
    #[error(
        "{path} no longer leads to the disk that is in service there: bring its mount or link back, or drain and \
         remove it first. If its drain needs a new disk, add that at a new path"
    )]
    Astray { path: String },
    #[error("{path} is in service: drain it first, and wait until it is empty")]
    InService { path: String },
    #[error(
        "{path} can still be read, and its pieces are being moved: wait until it is empty. To give them up, unplug it \
         first, or use `weir node throttle --fail-disk`"
    )]
    StillRead { path: String },
    #[error("the node is still starting")]
    NotReady,
    #[error("the change could not be saved on any of the node's disks")]
    NotSaved,
}

impl DiskError {
    /// Whether another try might end differently without an operator.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Io { .. } | Self::NoDisks | Self::NotReady | Self::NotSaved)
    }

    pub(super) fn io(device: &Device, error: &io::Error) -> Self {
        let path = device.config().path.clone();
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(&why) => Self::LaterRelease { path, why },
            None => Self::Io { path, why: error.to_string() },
        }
    }
}

pub enum Identity {
    Labelled(Label),
    Blank,
    Foreign(DiskError),
    Unreadable(DiskError),
}

impl Identity {
    pub fn label(&self) -> Option<Label> {
        if let Identity::Labelled(label) = self { Some(*label) } else { None }
    }

    pub fn read_error(&self) -> Option<&DiskError> {
        if let Identity::Unreadable(error) = self { Some(error) } else { None }
    }

    pub fn check_formattable(&self, device: &Device, format_foreign: bool) -> Result<(), DiskError> {
        let path = device.config().path.clone();
        let least_bytes = match device.config().tier {
            Tier::Slow => SpindleGeometry::MIN_BYTES,
            Tier::Flash => FlashGeometry::MIN_BYTES,
        };
        match self {
            Identity::Unreadable(error) => Err(error.clone()),
            _ if device.size_bytes() < least_bytes => Err(DiskError::TooSmall { path, least_bytes }),
            Identity::Labelled(label) if !format_foreign => {
                Err(DiskError::OtherNode { path, node: label.node })
            }
            Identity::Foreign(error) if !format_foreign => Err(error.clone()),
            _ => Ok(()),
        }
    }
}

pub async fn identify(device: &Device) -> Identity {
    let (path, size_bytes) = (device.config().path.clone(), device.size_bytes());
    let identify = async {
        match Label::decode(&read_label_pages(device).await?) {
            Ok(label) => return Ok(Identity::Labelled(label)),
            Err(LabelError::OtherFormat(format)) => {
                return Ok(Identity::Foreign(DiskError::OtherFormat { path, format }));
            }
            Err(LabelError::Missing) => {}
        }
        let bytes = SIGNATURE_BYTES.min(size_bytes);
        for offset in [0, size_bytes - bytes] {
            if device
                .read(Class::Client, offset, bytes as usize)
                .await?
                .iter()
                .fold(0, |all, byte| all | byte)
                != 0
            {
                return Ok(Identity::Foreign(DiskError::Foreign { path }));
            }
        }
        let is_blank = device.has_blank_true_end(SIGNATURE_BYTES as usize).await?;
        Ok(if is_blank { Identity::Blank } else { Identity::Foreign(DiskError::Foreign { path }) })
    };
    identify.await.unwrap_or_else(|error| Identity::Unreadable(DiskError::io(device, &error)))
}

/// One good sector is enough to show a label. That there is none takes a whole page.
async fn read_label_pages(device: &Device) -> io::Result<BytesMut> {
    let bytes = LABEL_BYTES.min(device.size_bytes() as usize);
    let found = device.read_around_bad_sectors(Class::Client, 0, bytes, AtBadSector::GoOn).await?;
    if Label::decode(&found.bytes).is_err() {
        check_has_whole_page(&found, 0)?;
    }
    Ok(found.bytes)
}

/// Reads only the label of a device.
pub async fn read_label(device: &Device) -> Result<Option<Label>, DiskError> {
    let bytes = read_label_pages(device).await;
    Ok(Label::decode(&bytes.map_err(|error| DiskError::io(device, &error))?).ok())
}

/// Checks that a device still has the tier and the size that its label says.
pub fn check_fit(device: &Device, label: &Label) -> Result<(), DiskError> {
    let path = device.config().path.clone();
    if label.tier != device.config().tier {
        Err(DiskError::OtherTier { path })
    } else if label.size_bytes > device.size_bytes() {
        Err(DiskError::Shrunk { path, formatted_bytes: label.size_bytes })
    } else {
        Ok(())
    }
}

pub async fn write_label(device: &Device, label: Label) -> Result<(), DiskError> {
    let written = device.write_durably(Class::Client, 0, vec![label.encode()]).await;
    written.map_err(|error| DiskError::io(device, &error))
}

/// Formats a device by writing only its label. The new identity invalidates every frame that the device
/// holds.
pub async fn format(host: &Host, node: DiskId, device: Device) -> Result<Disk, DiskError> {
    let (tier, size_bytes) = (device.config().tier, device.size_bytes());
    let has_long_journal = tier == Tier::Flash && FlashGeometry::needs_long_journal(size_bytes);
    let label =
        Label { node, device: DeviceId(host.random()), tier, size_bytes, has_long_journal, secret: None };
    device.expect_no_label();
    // A start opens an added file with the size that it has.
    device.take_full_size().await.map_err(|error| DiskError::io(&device, &error))?;
    write_label(&device, label).await?;
    tracing::info!(disk = device.config().path, "formatted");
    Ok(Disk::working(device, label))
}
