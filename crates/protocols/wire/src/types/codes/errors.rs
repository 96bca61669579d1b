//! Why a command is refused, or has failed. A code that has been released keeps its name and its meaning.

use serde::{Deserialize, Serialize};
use weir_core::compat::NotSwitchedOn;

use super::{Coded, codes};
use crate::types::NotActive;

pub type AdminError = Coded<ErrorCode>;

impl std::error::Error for AdminError {}

/// The message of [`ErrorCode::Unconfirmed`].
pub const UNSAVED: &str = "the change has been made, but too few nodes have saved it, so a rollback of the metadata \
                           store could still undo it unnoticed: see `weir status`";

/// Makes an [`AdminError`] from a code and the arguments of `format!`, as in
/// `refusal!(NoSuchVolume, "there is no volume '{name}'").volume(name)`.
#[macro_export]
macro_rules! refusal {
    ($code:ident, $($message:tt)+) => {
        $crate::AdminError::new($crate::ErrorCode::$code, ::std::fmt::format(format_args!($($message)+)))
    };
}

/// What the caller should do about an error. Every release knows all of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorClass {
    /// The request is wrong in itself.
    Invalid,
    /// It names something that does not exist.
    NotFound,
    /// The state of the cluster forbids it, until somebody changes that.
    Conflict,
    /// It needs more room, more nodes or a higher limit.
    NoRoom,
    /// Nothing has been changed, and the same request may succeed later.
    Unavailable,
    /// The change may have been made, in whole or in part. The same request finds out, and completes it.
    Uncertain,
    /// Something may have been changed, and a repeat is not known to help.
    Other,
}

impl ErrorClass {
    pub fn is_worth_retrying(self) -> bool {
        matches!(self, Self::Unavailable | Self::Uncertain)
    }

    pub fn may_have_changed(self) -> bool {
        matches!(self, Self::Uncertain | Self::Other)
    }
}

impl AdminError {
    /// Says that the leader at that address lacks a call.
    pub fn of_older_leader(address: &str) -> Self {
        crate::refusal!(
            NeedsUpgrade,
            "the leader at {address} has an older release, which cannot do this safely: upgrade the controllers and the directory first"
        )
    }

    /// Notes that something may have been changed all the same, by an earlier step or attempt.
    pub fn in_part(self) -> Self {
        let class = if self.class.is_worth_retrying() { ErrorClass::Uncertain } else { ErrorClass::Other };
        Self { class, ..self }
    }
}

#[derive(Serialize)]
struct Facts {
    class: ErrorClass,
    retry: bool,
    may_have_changed: bool,
}

fn facts(class: ErrorClass) -> Facts {
    Facts { class, retry: class.is_worth_retrying(), may_have_changed: class.may_have_changed() }
}

codes! {
    ErrorCode, with ErrorClass, shown by facts;

    ErrorClass::Invalid => {
        /// An argument is out of range, or the arguments do not go together.
        InvalidRequest = "invalid_request",
        /// That is not a valid name for a volume, a snapshot or a tenant.
        InvalidName = "invalid_name",
        /// A volume cannot have that size.
        InvalidSize = "invalid_size",
        /// The request has been sent to a cell that must not take it. Ask the directory, or the right cell.
        WrongCell = "wrong_cell",
        /// A volume cannot have those copies or that stripe.
        InvalidPolicy = "invalid_policy",
        /// Several deleted volumes, nodes or disks fit the request, so it must say which is meant.
        Ambiguous = "ambiguous",
        /// The command destroys something, and has not been given `--yes`, a yes at its prompt or, in the API, `may_delete`.
        NotConfirmed = "not_confirmed",
        /// A change through the HTTP API lacks the header `If-Match`.
        PreconditionRequired = "precondition_required",
    }
    ErrorClass::NotFound => {
        /// No volume has that name.
        NoSuchVolume = "no_such_volume",
        /// No snapshot has that name.
        NoSuchSnapshot = "no_such_snapshot",
        /// The volume is not among the deleted ones that are kept.
        NoSuchDeletedVolume = "no_such_deleted_volume",
        /// No node has that name.
        NoSuchNode = "no_such_node",
        /// The node has no disk at that path.
        NoSuchDisk = "no_such_disk",
        /// No cell has that number.
        NoSuchCell = "no_such_cell",
        /// No gateway of that name is running.
        NoSuchGateway = "no_such_gateway",
        /// The volume or snapshot has no client with that identifier.
        NoSuchClient = "no_such_client",
        /// The volume has no migration.
        NoSuchMigration = "no_such_migration",
        /// The volume has no attachment with that key.
        NoSuchAttachment = "no_such_attachment",
        /// The HTTP API has no such path, or that path does not take the method.
        NoSuchOperation = "no_such_operation",
        /// No backup target has that name.
        NoSuchTarget = "no_such_target",
        /// The target has no backup of that name.
        NoSuchBackup = "no_such_backup",
        /// No shipment has that identifier. One that has ended is forgotten after an hour.
        NoSuchShipment = "no_such_shipment",
        /// No remote has that name.
        NoSuchRemote = "no_such_remote",
        /// The volume has no mirror, or no mirror has that identifier.
        NoSuchMirror = "no_such_mirror",
    }
    ErrorClass::Conflict => {
        /// Another volume, snapshot or hold has that name.
        NameTaken = "name_taken",
        /// The name was freed under a client, and is given out again only once an operator has released it.
        NameHeld = "name_held",
        /// The volume or snapshot has been deleted, renamed or rolled back since the caller saw it.
        VolumeChanged = "volume_changed",
        /// The volume or snapshot is attached, or has clients.
        VolumeInUse = "volume_in_use",
        /// The volume's snapshots must be deleted first.
        VolumeHasSnapshots = "volume_has_snapshots",
        /// The snapshot has a hold, which must be released first.
        SnapshotHeld = "snapshot_held",
        /// The volume takes no clients, since it is being restored or moved, or is not its mirror's primary.
        VolumeClosed = "volume_closed",
        /// The state of the mirror, at this site or at the other, does not allow that.
        MirrorConflict = "mirror_conflict",
        /// The source of an import is missing, has changed, can be written, or is no raw disk.
        WrongSource = "wrong_source",
        /// The cell is being drained, and takes no volume.
        CellDraining = "cell_draining",
        /// A mirror needs the remote.
        RemoteInUse = "remote_in_use",
        /// A schedule or a shipment needs the backup target.
        TargetInUse = "target_in_use",
        /// The bucket holds something else, or backups under another key, or lacks what backups need.
        WrongBucket = "wrong_bucket",
        /// An object of the backup is damaged, missing or another's.
        BackupDamaged = "backup_damaged",
        /// Only a deleted volume can be purged.
        VolumeNotDeleted = "volume_not_deleted",
        /// The volume is larger already.
        CannotShrink = "cannot_shrink",
        /// The volume is attached elsewhere, and is not shared.
        AlreadyAttached = "already_attached",
        /// Somebody else has changed the volume's attachments since the caller saw them.
        AttachmentsChanged = "attachments_changed",
        /// The change does not suit a volume that is shared, or one that is not, or it has too many attachments.
        AttachmentConflict = "attachment_conflict",
        /// The volume is not waiting for a loss to be accepted.
        NoLossToAccept = "no_loss_to_accept",
        /// The node must be drained or stopped first.
        NodeRunning = "node_running",
        /// The node is lost, and its pieces are being rebuilt.
        NodeLost = "node_lost",
        /// The node has been forgotten.
        NodeForgotten = "node_forgotten",
        /// Some data could not be read without the node.
        LastCopy = "last_copy",
        /// The state of the disk does not allow the change.
        DiskRefused = "disk_refused",
        /// The cell has stopped, because its metadata store is the wrong one or has been rolled back.
        StoreRefused = "store_refused",
        /// The cell and the directory do not belong together.
        WrongDirectory = "wrong_directory",
        /// This works only after `weir upgrade finish`.
        NeedsUpgrade = "needs_upgrade",
        /// Not every process has the version that is to be switched on.
        UpgradeBlocked = "upgrade_blocked",
        /// It is too late to abort the migration, since its target has the volume.
        MigrationOver = "migration_over",
        /// The guest may be running at the end of the migration that would be detached.
        MigrationUnclear = "migration_unclear",
        /// The cluster does not take the caller's credentials, cluster name or release, or the reverse.
        Rejected = "rejected",
        /// The role of the caller's credentials does not allow that.
        Forbidden = "forbidden",
        /// The tag in `If-Match` is outdated. If the change is still wanted, send it again with a newer one.
        PreconditionFailed = "precondition_failed",
    }
    ErrorClass::NoRoom => {
        /// There is too little free space for the change.
        NoSpace = "no_space",
        /// The cell has too little flash for the volumes that are to be always on it.
        NoFlash = "no_flash",
        /// The cell has too few failure domains for a policy, or would have after the change.
        TooFewFailureDomains = "too_few_failure_domains",
        /// The tenant would have more than its quota.
        QuotaExceeded = "quota_exceeded",
        /// The cell has as many snapshots or identifiers as it can have, the snapshot as many holds, or the volume as many schedules.
        LimitReached = "limit_reached",
    }
    ErrorClass::Unavailable => {
        /// Another change is in the way, and will end by itself.
        Busy = "busy",
        /// A node that the change needs is not up.
        NodeDown = "node_down",
        /// A gateway that may have clients of the volume does not answer.
        GatewaySilent = "gateway_silent",
        /// No gateway took the snapshots in time, so none was made.
        SnapshotTimedOut = "snapshot_timed_out",
        /// The directory needs a cell that does not answer.
        CellUnavailable = "cell_unavailable",
        /// The recovery of a metadata store waits for nodes, and goes on by itself once they answer.
        RecoveryWaits = "recovery_waits",
        /// No active controller or directory answers, and none has been sent a change.
        NoController = "no_controller",
        /// No mover is running.
        NoMover = "no_mover",
        /// The bucket has given an error, or no answer.
        BucketUnavailable = "bucket_unavailable",
        /// The other site gives no answer, or does not take the remote's credentials.
        RemoteUnavailable = "remote_unavailable",
        /// The source of an import gives no answer.
        SourceUnavailable = "source_unavailable",
    }
    ErrorClass::Uncertain => {
        /// The change has been made, but too few nodes have saved it for it to outlast a rollback of the metadata store.
        Unconfirmed = "unconfirmed",
        /// The change has been recorded or begun, but is not complete.
        ChangePending = "change_pending",
        /// The controller, cell or node that makes the change has not answered in time.
        NoAnswer = "no_answer",
    }
    ErrorClass::Other => {
        /// This release does not know the refusal's code.
        Unknown = "unknown",
        /// The change was made, but something else has ended it while the command waited.
        Overtaken = "overtaken",
        /// The command has failed for a reason outside the cluster, such as a file that cannot be read.
        Failed = "failed",
    }
}

impl From<NotSwitchedOn> for AdminError {
    fn from(why: NotSwitchedOn) -> Self {
        Self::new(ErrorCode::NeedsUpgrade, why)
    }
}

impl From<NotActive> for AdminError {
    fn from(deposed: NotActive) -> Self {
        Self::new(ErrorCode::Busy, deposed)
    }
}
