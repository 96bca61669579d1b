//! What status warns of. A code that has been released keeps its name and its meaning.

use super::{Coded, codes};

/// What is wrong or being waited for, and what would help.
pub type Warning = Coded<WarningCode>;

/// Makes a [`Warning`] from a code and the arguments of `format!`, as in
/// `warning!(NodeCannotStore, "{name} can store nothing.").node(name)`.
#[macro_export]
macro_rules! warning {
    ($code:ident, $($message:tt)+) => {
        $crate::Warning::new($crate::WarningCode::$code, ::std::fmt::format(format_args!($($message)+)))
    };
}

codes! {
    WarningCode, with (), shown by std::convert::identity;

    () => {
        /// The metadata store is older than one that a process has seen, so the cell has stopped.
        StoreRolledBack = "store_rolled_back",
        /// The metadata store is empty, or not the one that a process knows, so the cell has stopped.
        WrongStore = "wrong_store",
        /// The metadata store lacks what the nodes' copy has, and the cell has stopped until it is recovered from that.
        StoreRecovering = "store_recovering",
        /// The refused metadata store may hold the only record of newer writes.
        StoreMustBeKept = "store_must_be_kept",
        /// Too few nodes have confirmed that the metadata store is current.
        StoreUnvalidated = "store_unvalidated",
        /// The cell or some volumes wait for nodes or a gateway that may know of later writes. The message has the `weir go-on` that ends the wait.
        AwaitsGoOn = "awaits_go_on",
        /// Too few nodes can save a change to the metadata, so no command is confirmed.
        ChangesUnsaved = "changes_unsaved",
        /// Too few nodes reach the controller for a volume to be attached.
        AttachingAwaitsWitnesses = "attaching_awaits_witnesses",
        /// A gateway's lease cannot be renewed, since too few nodes reach the controller.
        LeaseNotRenewed = "lease_not_renewed",
        /// A new controller waits for leases that it may not know of.
        AwaitingOldLeases = "awaiting_old_leases",
        /// A process is turned away for the metadata store that it has seen.
        CallerTurnedAway = "caller_turned_away",

        /// A cell does not answer, and is left out of the figures.
        CellUnreachable = "cell_unreachable",
        /// The directory cannot use a cell.
        CellRefusesDirectory = "cell_refuses_directory",
        /// A directory with another metadata store is turned away.
        SecondDirectory = "second_directory",
        /// A restored cell opens no volume until the directory has compared its names with those of the others.
        NamesUnchecked = "names_unchecked",
        /// Volumes in two cells have the same name, so neither can be opened.
        NamesClash = "names_clash",
        /// Deleted volumes do not expire while the directory or one of its cells is down.
        PurgingPaused = "purging_paused",

        /// Blocks of a volume or a snapshot are lost, and give errors. The message has their ranges.
        BlocksLost = "blocks_lost",
        /// A volume or a snapshot may have lost blocks, and no gateway has been able to say which.
        BlocksMayBeLost = "blocks_may_be_lost",
        /// Some extents have too few good pieces left to be rebuilt.
        TooFewPieces = "too_few_pieces",
        /// Stripes disagree with their parity, and a gateway is looking for the false piece.
        ParityMismatch = "parity_mismatch",
        /// The pieces of unsigned extents disagree, and Weir cannot tell which is false.
        ParityMismatchUnrepairable = "parity_mismatch_unrepairable",
        /// In a cluster with credentials, older data has not been rewritten with signatures yet.
        UnsignedData = "unsigned_data",
        /// Some data has its summary or bitmap in only one place, or in one row of a stripe, and has not been rewritten yet.
        FragileData = "fragile_data",
        /// What a node has built has failed its check. The old pieces are kept.
        JobFailedCheck = "job_failed_check",
        /// Some extents have two pieces in one failure domain.
        PiecesCrowded = "pieces_crowded",
        /// Some extents have two pieces on one machine, since the cell keeps pieces apart only by node.
        PiecesShareMachine = "pieces_share_machine",
        /// A node's label differs from another's only in case or spaces.
        LabelMisspelled = "label_misspelled",
        /// Pieces are kept apart at a lower level than the controller was started with.
        FailureDomainNotRaised = "failure_domain_not_raised",
        /// Too few failure domains are left for some stripes, so they are being rewritten with fewer pieces.
        Narrowing = "narrowing",
        /// Too few failure domains are left for some stripes, and there is no room to rewrite them with fewer pieces.
        NoRoomToNarrow = "no_room_to_narrow",
        /// Some extents have no node with room to be rebuilt on.
        NoRoomToRebuild = "no_room_to_rebuild",
        /// A new controller has not yet checked what some nodes hold.
        NodesUnchecked = "nodes_unchecked",
        /// Nodes that are up and are needed as recorders keep failing to take a copy of the metadata.
        NodesNotRecording = "nodes_not_recording",
        /// The cell is new and has not been begun, or its metadata store has been erased.
        CellNotBegun = "cell_not_begun",
        /// Many nodes vanished at once, so only the most urgent repairs are made for a while.
        RepairHeldOff = "repair_held_off",
        /// Open extents cannot be repaired or converted until a gateway runs.
        NeedsGateway = "needs_gateway",

        /// The end of a volume's log cannot be found without nodes that are away.
        LogEndUnknown = "log_end_unknown",
        /// A volume may have lost its last writes, and waits for its nodes or for `weir volume accept-loss`.
        LossAwaitsAcceptance = "loss_awaits_acceptance",
        /// A volume has nowhere to put a copy of its last writes.
        LogCopyUnplaced = "log_copy_unplaced",
        /// Reads of a volume wait for nodes that are out of reach.
        ReadsWait = "reads_wait",
        /// Volumes keep missing the goal for their latency.
        VolumesSlow = "volumes_slow",
        /// A gateway cannot recover a volume, so it cannot be attached.
        VolumeCannotOpen = "volume_cannot_open",
        /// A volume cannot be flattened until there is more free space.
        FlatteningAwaitsSpace = "flattening_awaits_space",
        /// A gateway waits for what the message says.
        GatewayWaits = "gateway_waits",
        /// A client's write was refused and the client disconnected, since it had no right to write.
        WriteRefused = "write_refused",
        /// Clients take turns writing to a volume that is not shared.
        WritersTakeTurns = "writers_take_turns",
        /// A change to a volume waits for a gateway to disconnect the old clients.
        EvictionOverdue = "eviction_overdue",

        /// The cell has too little room or too few failure domains for any write.
        AllWritesRefused = "all_writes_refused",
        /// The cell is full. Blocks that have been written can still be overwritten.
        NewBlocksRefused = "new_blocks_refused",
        /// Writes wait for nodes, cleaning or encoding to make room.
        WritesPaused = "writes_paused",
        /// Writes are refused, since too few nodes have had the room and the flash for them.
        WritesUnplaced = "writes_unplaced",
        /// Writes are refused, since too few nodes can save a new extent.
        WritesLackWitnesses = "writes_lack_witnesses",
        /// Writes to some volumes have been refused for lack of space, and none has succeeded since.
        WritesWereRefused = "writes_were_refused",
        /// The cell has less room than it has reserved for volumes, as after a loss.
        ReservationsUnmet = "reservations_unmet",
        /// A volume has come to compress worse in a full cell, which refuses its overwrites that take more room.
        CompressesWorse = "compresses_worse",
        /// At the pace at which its data has been growing, the cell will be full within six weeks.
        FillingUp = "filling_up",
        /// Losing the largest failure domain would lose no data, but could stop writes.
        LossCouldStopWrites = "loss_could_stop_writes",
        /// The nodes' tables of pieces will be full before their disks.
        PieceTablesFilling = "piece_tables_filling",
        /// The metadata is close to the room that a recorder has for it, so new volumes and snapshots will be refused.
        MetadataFilling = "metadata_filling",
        /// Space is short, and `weir volume purge` would free some.
        DeletedVolumesHoldSpace = "deleted_volumes_hold_space",
        /// A cell is close to its limit of snapshots.
        ManySnapshots = "many_snapshots",
        /// A tenant keeps so much with its snapshots and deleted volumes that it gets no new snapshot.
        TenantKeepsTooMuch = "tenant_keeps_too_much",
        /// A scheduled snapshot is over five minutes late. The message says why.
        ScheduleOverdue = "schedule_overdue",
        /// A volume's newest scheduled backup is older than one and a half intervals.
        BackupOverdue = "backup_overdue",
        /// A volume's last backup to a target has failed.
        BackupFailed = "backup_failed",
        /// A restore or a verification has found a backup damaged, and its volume has had no sound one since.
        BackupDamaged = "backup_damaged",
        /// The newest state that both sites of a mirror have is older than its RPO.
        MirrorOverdue = "mirror_overdue",
        /// Both sites of a mirror take writes, or neither does.
        MirrorNeedsOperator = "mirror_needs_operator",
        /// A volume takes no clients, and its move cannot go on.
        MoveHeldUp = "move_held_up",
        /// A volume that is in use cannot get all of the backup or the disk that it comes from.
        HydrationHeldUp = "hydration_held_up",
        /// A cell is filling up, and another has room for one of its volumes.
        MoveProposed = "move_proposed",
        /// A backup, a restore, a verification or a deletion has been failing for about half a minute, or standing still for five minutes.
        ShipmentStalled = "shipment_stalled",
        /// A volume's restore or first copy has not been finished, so the volume cannot be used.
        RestoreFailed = "restore_failed",
        /// Data keeps its old policy, because there is no room for the new one.
        ConversionAwaitsSpace = "conversion_awaits_space",
        /// Data stays as copies, because the cell has too few nodes for its stripes.
        NotStriped = "not_striped",

        /// Every piece from before a restore is kept until the restore is finished.
        RestoreUnfinished = "restore_unfinished",
        /// A node holds pieces of which the metadata store has no record.
        UnrecordedPieces = "unrecorded_pieces",
        /// What is left on a draining node cannot be moved.
        NodeDrainStuck = "node_drain_stuck",
        /// What is left on a node's draining disks cannot be moved.
        DiskDrainStuck = "disk_drain_stuck",

        /// A gateway that has attachments is not running, or has no lease, so its guests wait.
        GatewayMissing = "gateway_missing",
        /// One of an attachment's gateways is not running, or has no lease, and another serves its guest.
        SpareGatewayMissing = "spare_gateway_missing",
        /// The gateway at one end of a migration is not running, or has no lease, and the other end has a client.
        MigrationGatewayMissing = "migration_gateway_missing",
        /// An NVMe host uses some of its attachment's gateways, and has no path to another.
        PathMissing = "path_missing",
        /// Nothing answers at the address of a controller or a directory process.
        StandbyDown = "standby_down",
        /// A standby answers, but could not take over.
        StandbyUnfit = "standby_unfit",
        /// A standby runs, but some nodes or gateways do not reach it, or have not been given its address.
        StandbyUnreached = "standby_unreached",
        /// A member of etcd is down, has no leader, or is out of a controller's reach.
        EtcdMemberDown = "etcd_member_down",
        /// A member of etcd is near its quota, at which the cell stops.
        EtcdNearlyFull = "etcd_nearly_full",

        /// A node is not allowed to join.
        NodeTurnedAway = "node_turned_away",
        /// A node is in maintenance, and takes no new data.
        NodeInMaintenance = "node_in_maintenance",
        /// A node sends heartbeats, but the controller cannot call it.
        NodeCannotBeCalled = "node_cannot_be_called",
        /// A node answers the controller, but other nodes cannot call it.
        NodeHiddenFromNodes = "node_hidden_from_nodes",
        /// A node can store nothing, or takes no new data because it has no flash.
        NodeCannotStore = "node_cannot_store",
        /// A volume that is always on flash has been partly off it for minutes.
        VolumeOffFlash = "volume_off_flash",
        /// A node holds pieces that the records have on other nodes.
        MisplacedPieces = "misplaced_pieces",
        /// Nodes or gateways reach the active controller only through a standby.
        ControllerLinkDead = "controller_link_dead",
        /// A gateway reaches some nodes only through others.
        NodeLinkDead = "node_link_dead",
        /// A node keeps answering later than the others, and gateways go around it.
        NodeLate = "node_late",

        /// A node runs without the disks that are on record for it, and is not let in.
        NodeWithoutItsDisks = "node_without_its_disks",
        /// A node's flags name a disk that is not one of its own.
        DiskNotAdded = "disk_not_added",
        /// A disk that has failed or is missing may have data that cannot be read without it.
        DiskHasLastCopies = "disk_has_last_copies",
        /// A disk has failed.
        DiskFailed = "disk_failed",
        /// A disk is missing.
        DiskMissing = "disk_missing",
        /// A disk's path no longer leads to it.
        DiskPathChanged = "disk_path_changed",
        /// A disk has been drained, and can be removed.
        DiskDrained = "disk_drained",
        /// A disk has had many errors.
        DiskErrors = "disk_errors",
        /// A disk takes far longer for a request than others of its tier do.
        DiskSlow = "disk_slow",
        /// More disks need attention than status lists.
        MoreDisks = "more_disks",

        /// A certificate is due for renewal, or has expired.
        CertificateDue = "certificate_due",
        /// A controller has lost a root key that is in use, or the controllers have none in common.
        RootKeyMissing = "root_key_missing",
        /// The controllers want different root keys, so the cell keeps the one that it has.
        RootKeysDiffer = "root_keys_differ",
        /// This release does not know the warning's code.
        Unknown = "unknown",
    }
}
