//! What is wrong or being waited for, and what would help. The gravest comes first.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use weir_core::size::Size;
use weir_core::{ExtentId, Scheme};
use weir_placement::Refusal;
use weir_wire::control::{HEARTBEAT_INTERVAL, WriteAdmission};
use weir_wire::{Subject, Warning, WarningCode, warning};

use super::disks::{has_lost_every_slow_disk, warning_of_no_flash};
use crate::space::Lack;
use crate::state::ControllerState;
use crate::versions::MAX_SNAPSHOTS;

const MAX_NAMES: usize = 5;
/// Of the extents that a warning is about, this many are searched for names.
const MAX_EXAMPLES: usize = 256;
const MAX_GATEWAY_WAITS: usize = 32;

impl ControllerState {
    pub(super) fn warnings(&self) -> Vec<Warning> {
        let mut warnings: Vec<Warning> = self
            .cell
            .stale_store(self.cx.now)
            .into_iter()
            .chain(self.cell.turned_away(self.cx.now))
            .collect();
        warnings.extend(self.store_warnings());
        warnings.extend(self.rejoin_warnings());
        warnings.extend(self.cell.directory_warnings(&self.cx));
        if self.cell.awaits_directory_to_undelete(&self.cx) && !self.trash.is_empty() {
            warnings.push(
                warning!(PurgingPaused, "The time of deleted volumes stands still, since the directory or one of its cells is down or failing. \
                 `weir volume purge` frees their space all the same."),
            );
        }
        warnings.extend(self.lost_block_warnings());
        self.warn_of_data(&mut warnings);
        warnings.extend(self.shut_out_warnings());
        warnings.extend(self.missing_gateway_warnings());
        self.warn_of_gateways(&mut warnings);
        warnings.extend(self.volumes.eviction_warnings(self.cx.now, &self.sessions));
        self.warn_of_room(&mut warnings);
        warnings.extend(self.refused_writes_warning());
        warnings.extend(self.space.reservations_warning(&self.volumes));
        let swollen = self.space.swollen_volumes().filter_map(|id| self.volumes.get(id));
        let swollen = list(swollen.map(|it| it.record.info.name.as_str()));
        if !swollen.is_empty() {
            let warning = warning!(
                CompressesWorse,
                "The cell is full, and the data of {swollen} compresses worse than it did, so overwrites that would take \
                 more room are refused. Trim or delete something, or add a node."
            );
            warnings.push(warning.volumes(swollen.iter()));
        }
        warnings.extend(self.filling_warning());
        let deleted = self.trash.deleted_report(&self.volumes);
        if deleted.raw_bytes > 0 && self.space.is_tight() {
            warnings.push(warning!(DeletedVolumesHoldSpace, "Space is short, and deleted volumes still hold {} of raw space. `weir volume purge` frees it.",
                Size(deleted.raw_bytes)
            ));
        }
        let snapshots = self.volumes.snapshot_count();
        if snapshots >= MAX_SNAPSHOTS / 10 * 9 {
            warnings.push(warning!(
                ManySnapshots,
                "This cell has {snapshots} snapshots, and takes no more than {MAX_SNAPSHOTS}. Delete some."
            ));
        }
        warnings.extend(self.barred_tenants_warning());
        warnings.extend(self.overdue_schedules_warning());
        warnings.extend(self.backup_warnings());
        warnings.extend(self.mirror_warnings());
        warnings.extend(self.move_warnings());
        warnings.extend(self.off_flash_warning());
        warnings.extend(self.metadata_room_warning());
        warnings.extend(self.rewrites.conversion_warning(self.cx.now));
        warnings.extend(self.doubted_volumes_warning());
        warnings.extend(self.unfinished_restore_warning());
        self.warn_of_nodes(&mut warnings);
        warnings.extend(self.disk_warnings());
        warnings.extend(self.slow_disk_warnings());
        warnings.extend(self.spares.warnings(self.cx.now, &self.cx.config.name));
        warnings.extend(self.root_key_warning());
        warnings.extend(self.dead_link_warning());
        warnings.extend(self.late_node_warnings());
        warnings.extend(self.slow_volume_warnings());
        warnings.extend(self.expiries.warnings(self.cx.now));
        warnings.extend(self.striping_warning());
        warnings.extend(self.go_on_warning(&warnings));
        warnings
    }

    fn barred_tenants_warning(&self) -> Option<Warning> {
        let barred = self.tenants.barred_from_snapshots(self.cx.now, &self.volumes);
        let (why, names) = (&barred.first()?.1, list(barred.iter().map(|&(tenant, _)| tenant)));
        let warning = warning!(
            TenantKeepsTooMuch,
            "The snapshots and backups of {names} are refused, since {why}. `weir tenant quota` can allow more."
        );
        Some(warning.naming(Subject::Tenant, names.iter()))
    }

    fn warn_of_data(&self, warnings: &mut Vec<Warning>) {
        let repairs = &self.repairs;
        // No inventory is taken before the store is validated, so even nodes that run may count as away.
        if !repairs.critical().is_empty() && self.is_validated() {
            let pieces =
                repairs.critical().iter().take(MAX_EXAMPLES).flat_map(|id| self.extents[id].layout.pieces());
            let absent = pieces.map(|piece| &self.nodes[piece.node]).filter(|node| !node.is_up());
            let (absent, volumes) =
                (list(absent.map(|node| node.name())), self.volumes_of(repairs.critical()));
            let help = match absent.is_empty() {
                true => "Their slots that are still sound can be read".into(),
                false => format!("Bring back {absent}"),
            };
            warnings.push(warning!(TooFewPieces, "{} extents of {volumes} have too few good pieces left to be rebuilt, so no bound holds for them. {help}.",
                repairs.critical().len(),
            ).volumes(volumes.iter()).nodes(absent.iter()));
        }
        let is_signed =
            |id: &&ExtentId| self.extents.get(id).is_some_and(|extent| extent.key.get().is_some());
        let (signed, inconsistent): (Vec<_>, Vec<_>) =
            self.scrubbing.inconsistent().iter().partition(is_signed);
        if !signed.is_empty() {
            warnings.push(warning!(ParityMismatch, "{} extents of {} hold data that disagrees with their parity or its copy, though every checksum is right. All \
                 their pieces are kept until a gateway has found the false one. If this lasts, see that a gateway \
                 and all nodes run, and scrub again.",
                signed.len(),
                self.volumes_of(signed.iter().copied()),
            ).volumes(self.volumes_of(signed).iter()));
        }
        if !inconsistent.is_empty() {
            warnings.push(warning!(ParityMismatchUnrepairable, "{} extents of {} hold data that disagrees with all of their parity or with its copy, though every checksum is \
                 right. That is not repaired: check the data against a backup.",
                inconsistent.len(),
                self.volumes_of(inconsistent.iter().copied()),
            ).volumes(self.volumes_of(inconsistent).iter()));
        }
        warnings.extend(self.rewrites.refits.warnings(&self.space));
        warnings.extend(self.jobs.check_warning(self.cx.now));
        if !repairs.crowded().is_empty() {
            warnings.push(warning!(PiecesCrowded, "{} extents of {} have two pieces in one {}. They count as degraded until one has been moved.",
                repairs.crowded().len(),
                self.volumes_of(repairs.crowded()),
                self.cx.failure_domain.name(),
            ).volumes(self.volumes_of(repairs.crowded()).iter()));
        }
        warnings.extend(self.failure_domain_warning.clone());
        warnings.extend(self.crowded_credit_warning());
        warnings.extend(self.shared_machine_warning());
        warnings.extend(self.misspelled_label_warning());
        warnings.extend(self.narrowing_warning());
        warnings.extend(self.stranded_warning());
        let unchecked = self.nodes.iter().filter(|(_, node)| node.is_unchecked() && !node.pieces.is_empty());
        let unchecked = list(unchecked.map(|(_, node)| node.name()));
        if !unchecked.is_empty() {
            warnings.push(warning!(NodesUnchecked, "This controller has just taken over. Until it has checked {unchecked}, the data there counts as degraded."
            ).nodes(unchecked.iter()));
        }
        if let Some(until) = repairs.held_off_until().filter(|_| self.check_store().is_ok()) {
            warnings.push(warning!(
                RepairHeldOff,
                "Many nodes vanished at once, which is probably the network. \
                 For {} s more, only data with no redundancy left is repaired.",
                (until - self.cx.now).as_secs()
            ));
        }
    }

    fn warn_of_gateways(&self, warnings: &mut Vec<Warning>) {
        let missed = list(self.nodes.recorders_that_grants_lack(self.cx.now).map(|node| node.name()));
        if !missed.is_empty() && self.cell.recovery().is_none() {
            warnings.push(
                warning!(
                    AttachingAwaitsWitnesses,
                    "No volume can be attached, since too few of the nodes that record the metadata reach the controller. \
                 Bring back some of {missed}, or forget those that are gone for good."
                )
                .nodes(missed.iter()),
            );
            let renewing = self.sessions.values().filter(|session| session.steady_for(self.cx.now).is_some());
            let unleased = renewing.filter(|session| session.lease.lasts() < 2 * HEARTBEAT_INTERVAL);
            let unleased = list(unleased.map(|session| session.record.name.as_str()));
            if !unleased.is_empty() {
                warnings.push(
                    warning!(
                        LeaseNotRenewed,
                        "The lease of {unleased} cannot be renewed, for the same reason."
                    )
                    .naming(Subject::Gateway, unleased.iter()),
                );
            }
        }
        if let Some(left) = self.nodes.grace_period_left(self.cx.now) {
            warnings.push(warning!(AwaitingOldLeases, "This controller has just taken over, and too few nodes have vouched for its store. \
                 No volume changes gateways for up to {} s, until the leases that it may not know of have ended.",
                left.as_secs() + 1
            ));
        }
        let live = || self.sessions.values().filter(|session| session.steady_for(self.cx.now).is_some());
        let waits = live().flat_map(|session| session.waits.iter().map(|wait| (&session.record.name, wait)));
        warnings.extend(waits.take(MAX_GATEWAY_WAITS).map(|(gateway, wait)| {
            let mut wait = wait.clone().gateway(gateway).reworded(|wait| format!("{gateway}: {wait}"));
            if wait.code == WarningCode::Unknown {
                wait.code = WarningCode::GatewayWaits;
            }
            wait
        }));
        warnings.extend(self.unread_notes_warning());
        if live().next().is_none() {
            self.warn_of_open_extents(warnings);
            let unconverted = self.volumes_of(self.rewrites.conversions().open_extents());
            if !unconverted.is_empty() {
                warnings.push(warning!(NeedsGateway, "Open extents of {unconverted} get their new policy only once a gateway seals them. Start a gateway."
                ).volumes(unconverted.iter()));
            }
        }
    }

    /// Says what a gateway would say if one were running, or that one is needed.
    fn warn_of_open_extents(&self, warnings: &mut Vec<Warning>) {
        let mut by_awaited = BTreeMap::<_, Vec<_>>::new();
        self.repairs.doubted_extents().for_each(|(id, nodes)| by_awaited.entry(nodes).or_default().push(id));
        for (awaited, ids) in by_awaited.into_iter().take(MAX_GATEWAY_WAITS) {
            let volumes = self.volumes_of(ids);
            warnings.push(match awaited {
                None => warning!(NeedsGateway, "Open extents of {volumes} cannot be repaired until a gateway seals them. Start a gateway."
                ).volumes(volumes.iter()),
                Some(nodes) => warning!(LogEndUnknown, "The log of {volumes} cannot be ended without {nodes}. Bring back what is missing. If a node \
                     will never return, `weir node forget` gives up what it may hold."
                ).volumes(volumes.iter()),
            });
        }
    }

    fn warn_of_missing_extents(&self, warnings: &mut Vec<Warning>) {
        let mut by_reason = BTreeMap::<_, Vec<_>>::new();
        for copies in self.volumes.copies_in_use() {
            let lacks_recorders =
                self.space.domains() > copies.into() && !self.nodes.expects_quorum(self.cx.now);
            let reason = match self.space.why_given_up(self.cx.now, copies) {
                None => continue,
                Some(_) if lacks_recorders => None,
                Some(Lack::Recorders) => Some("too few nodes are in service".into()),
                Some(Lack::Place(Refusal::UnderFloor)) => {
                    Some("the last room is kept for cleaning, which has freed none".into())
                }
                Some(Lack::Place(why)) => Some(why.to_string()),
            };
            by_reason.entry(reason).or_default().push(copies);
        }
        for (reason, copies) in by_reason {
            warnings.extend(either(copies.into_iter()).map(|copies| match reason {
                None => warning!(WritesLackWitnesses, "Writes to volumes with {copies} copies are refused, since too few nodes can save a new extent."),
                Some(why) => warning!(WritesUnplaced, "Writes or trims of volumes with {copies} copies are refused: {why}. \
                     Bring back a node or its flash, add a node, or delete a volume or a snapshot."
                ),
            }));
        }
    }

    fn warn_of_room(&self, warnings: &mut Vec<Warning>) {
        let (domains, deficit_bytes) = (self.space.domains(), self.space.deficit_bytes());
        let is_at_risk = |copies: u8| {
            let map = self.space.map();
            let has_room = || self.writable_bytes_without(&map.largest_domain(), copies) > 0;
            let goes_on = (map.keeps_headroom_after_largest_loss() && has_room())
                || self.space.has_room_after_rebuilding(&self.volumes, &map.largest_domain(), copies)
                || self.space.could_narrow_without(&self.volumes, &self.extents, &map.largest_domain());
            domains <= usize::from(copies) + 1 || !goes_on
        };
        self.warn_of_missing_extents(warnings);
        // Volumes that are in the same position get one warning, however many copies they have.
        for write_admission in [
            WriteAdmission::Nothing,
            WriteAdmission::Paused,
            WriteAdmission::Overwrites,
            WriteAdmission::Everything,
        ] {
            let concerned = self.volumes.copies_in_use().filter(|&copies| {
                self.space.level(copies).write_admission == write_admission
                    && (write_admission != WriteAdmission::Everything || is_at_risk(copies))
            });
            let concerned: Vec<u8> = concerned.collect();
            let Some(copies) = either(concerned.iter().copied()) else { continue };
            let too_many = concerned.iter().find(|&&copies| domains <= copies.into());
            let shortage = || match (too_many, deficit_bytes) {
                (Some(copies), _) => {
                    format!("{copies} copies need {} failure domains, and there are {domains}", copies + 1)
                }
                (None, 0) => "there is no room left beside what a rebuild would need".into(),
                (None, _) => format!(
                    "there would be {} too little room to rebuild after a failure",
                    Size(deficit_bytes)
                ),
            };
            let volumes = format!("volumes with {copies} copies");
            warnings.push(match write_admission {
                WriteAdmission::Nothing => warning!(AllWritesRefused, "All writes to {volumes} are refused: {}. Bring back a node, add one, or delete data.",
                    shortage()
                ),
                WriteAdmission::Paused => {
                    warning!(WritesPaused, "Writes to {volumes} wait for nodes, cleaning or encoding: {}.", shortage())
                }
                WriteAdmission::Overwrites => warning!(NewBlocksRefused, "Writes to new blocks of {volumes} are refused, or wait while cleaning may make room: the rest \
                     of the space is needed to rebuild after a failure and to clean, is reserved for some volumes, or has no partner on other \
                     nodes. Add nodes, or trim or delete data."
                ),
                WriteAdmission::Everything => warning!(LossCouldStopWrites, "Losing the largest failure domain would lose no data, but could stop writes to {volumes}. \
                     Add nodes to be sure that it will not."
                ),
            });
        }
        let is_short_of_entries = |copies| {
            domains > usize::from(copies)
                && (self.space.map().is_short_of_entries(Scheme::Copies(copies))
                    || self.space.level(copies).is_spent_on_entries())
        };
        if self.volumes.copies_in_use().any(is_short_of_entries) {
            warnings.push(
                warning!(PieceTablesFilling, "The nodes hold so many small pieces that their tables will be full before their disks, and free \
                 space is reported accordingly. Add disks or nodes, or delete small volumes and snapshots."),
            );
        }
    }

    fn striping_warning(&self) -> Option<Warning> {
        let is_used = |policy| self.volumes.policies().any(|used| used == policy);
        let unstriped = || self.space.useless_stripes().iter().filter(|&(&policy, _)| is_used(policy));
        let copies = either(unstriped().map(|(policy, _)| policy.copies()))?;
        let reasons: Vec<_> = unstriped().map(|(_, why)| why.to_string()).collect();
        Some(warning!(
            NotStriped,
            "Data stays as {copies} copies: {}. More nodes would help.",
            reasons.join("; ")
        ))
    }

    fn warn_of_nodes(&self, warnings: &mut Vec<Warning>) {
        for (name, why) in self.nodes.refusals() {
            warnings
                .push(warning!(NodeTurnedAway, "A node named {name:?} is turned away: {why}.").node(name));
        }
        for (node, left) in self.nodes.iter().filter_map(|(_, node)| Some((node, node.record.maintenance?))) {
            warnings.push(warning!(NodeInMaintenance, "{0} is in maintenance for up to {1} min more. It takes no new data, and while it is away only \
                 data with no redundancy left is rebuilt. End that with `weir node resume {0}`.",
                node.name(),
                left.as_secs() / 60 + 1
            ).node(node.name()));
        }
        for (id, node) in self.nodes.iter().filter(|(_, node)| node.answers(self.cx.now)) {
            if node.cannot_be_called() {
                warnings.push(
                    warning!(
                        NodeCannotBeCalled,
                        "{} sends heartbeats, but cannot be called at {}. Mend the network or its firewall.",
                        node.name(),
                        node.record.profile.address
                    )
                    .node(node.name()),
                );
            }
            if node.is_hidden_from_nodes() {
                warnings.push(warning!(NodeHiddenFromNodes, "{} answers the controller, but other nodes cannot call it at {}{}. Mend the network or its firewall.",
                    node.name(),
                    node.record.profile.address,
                    if node.is_isolated() { ", and nor can a gateway" } else { "" }
                ).node(node.name()));
            }
            // The warning about a disk that is lost says what follows from that.
            if let Some(trouble) = node.trouble.as_ref().filter(|_| !has_lost_every_slow_disk(node)) {
                warnings.push(
                    warning!(NodeCannotStore, "{} can store nothing: {trouble}.", node.name())
                        .node(node.name()),
                );
            }
            warnings.extend(warning_of_no_flash(node));
            if self.space.misplaced_bytes_on(id) > 0 {
                warnings.push(warning!(MisplacedPieces, "{} holds {} that the records have on other nodes. It is kept until they no longer need it. \
                     If it has another node's disks, start it under that node's name.",
                    node.name(),
                    Size(self.space.misplaced_bytes_on(id))
                ).node(node.name()));
            }
            if self.space.foreign_bytes_on(id) > 0 {
                warnings.push(
                    warning!(
                        UnrecordedPieces,
                        "{} holds {} that this metadata store has no record of, as after a restore. \
                     {}.",
                        node.name(),
                        Size(self.space.foreign_bytes_on(id)),
                        self.advice_on_foreign_pieces()
                    )
                    .node(node.name()),
                );
            }
            warnings.extend(self.stuck_node_drain_warning(id));
            warnings.extend(self.stuck_drain_on(id).map(|why| why.reworded(|why| format!("{why}."))));
        }
    }

    pub(super) fn volumes_of<'a>(&self, extents: impl IntoIterator<Item = &'a ExtentId>) -> Names<'_> {
        list(
            extents.into_iter().take(MAX_EXAMPLES).map(|id| {
                self.volumes[self.versions.keeper_of(&self.extents, *id)].record.info.name.as_str()
            }),
        )
    }
}

/// The names that a warning is about. Its message shows the first few.
pub(super) struct Names<'a>(BTreeSet<&'a str>);

pub(super) fn list<'a>(names: impl Iterator<Item = &'a str>) -> Names<'a> {
    Names(names.collect())
}

impl<'a> Names<'a> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &'a str> {
        self.0.iter().copied()
    }
}

impl fmt::Display for Names<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let more = if self.0.len() > MAX_NAMES { " and more" } else { "" };
        write!(f, "{}{more}", Vec::from_iter(self.iter().take(MAX_NAMES)).join(", "))
    }
}

/// Returns `2`, or `2 or 3`.
pub(super) fn either(copies: impl Iterator<Item = u8>) -> Option<String> {
    let distinct = copies.collect::<BTreeSet<_>>().into_iter().map(|copies| copies.to_string());
    distinct.reduce(|some, last| format!("{some} or {last}"))
}
