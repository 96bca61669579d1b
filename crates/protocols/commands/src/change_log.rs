//! The log of the changes that commands ask for, with who has asked.
//!
//! The process that decides a change logs it before it acts, so no crash leaves a change without its line. If it then
//! refuses, a second line says so. The tokens of attachments are secrets, and are left out.

use weir_core::VolumeId;
use weir_rpc::{Call, Replier, Responder};
use weir_wire::AdminError;

use crate::admin::AdminCall;
use crate::directory::DirectoryCall;
use crate::guarded::{RemoveFromCell, SnapshotIfUnchanged, VolumeChange};
use crate::names::{RenameVolume, UndeleteVolume};
use crate::shipments::{Order, StartShipment};
use crate::snapshots::{CloneSnapshot, CreateSnapshots, RollBack, volume_name_of};
use crate::tenants::{AdjustQuota, SetQuota, SetTenant};
use crate::volumes::{
    AttachmentChange, CapVolume, ChangeAttachments, ChangePolicy, CreateVolumes, DeleteVolumes, GrowVolume,
    ReserveSpace,
};

/// A call with more names than this takes several lines.
const NAMES_PER_LINE: usize = 200;
/// Nothing has been checked when it is logged. No valid name or detail is longer than this.
const MAX_TEXT_CHARS: usize = 600;

/// What a call asks for, beyond what its name says.
#[derive(Default)]
pub struct Change {
    /// The volumes, snapshots, tenants or nodes that it is about.
    names: Vec<String>,
    /// The names that it gives, changes or relies on besides, which only the details show.
    other_names: Vec<String>,
    details: String,
    /// A guarded call is logged under the name of the plain one, so that one search finds both.
    plain_call: Option<&'static str>,
}

/// A change that has been logged, and may yet be refused.
pub struct Logged {
    call: &'static str,
    caller: String,
    first_name: Option<String>,
}

/// A call that has yet to be logged.
pub struct Asked {
    change: Change,
    call: &'static str,
    from: Replier,
}

fn bounded(text: &str) -> String {
    text.chars().take(MAX_TEXT_CHARS).collect()
}

impl Change {
    fn of(names: impl IntoIterator<Item: AsRef<str>>, details: impl AsRef<str>) -> Self {
        let names = names.into_iter().map(|name| bounded(name.as_ref())).collect();
        Self { names, other_names: Vec::new(), details: bounded(details.as_ref()), plain_call: None }
    }

    /// Returns the names for its [turn](crate::turns).
    pub fn subjects(&self) -> Vec<String> {
        let subjects = |name: &String| match self.plain_call {
            Some(RollBack::NAME) => vec![volume_name_of(name).into()],
            // Any later change of the volume stops a snapshot that has been given up.
            Some(CreateSnapshots::NAME) => vec![name.clone(), volume_name_of(name).into()],
            _ => vec![name.clone()],
        };
        self.names.iter().chain(&self.other_names).flat_map(subjects).collect()
    }

    pub fn also_about(mut self, name: &str) -> Self {
        self.other_names.push(bounded(name));
        self
    }

    fn logged_as(self, call: &'static str) -> Self {
        Self { plain_call: Some(call), ..self }
    }

    pub fn asked_in<C: Call>(self, to: &Responder<C>) -> Asked {
        self.asked_by(C::NAME, to.replier())
    }

    pub fn asked_by(self, call: &'static str, from: Replier) -> Asked {
        Asked { call: self.plain_call.unwrap_or(call), change: self, from }
    }
}

impl Asked {
    pub fn log(self) -> Logged {
        let Self { change: Change { names, details, .. }, call, from } = self;
        let caller = from.caller().map_or("a caller without credentials".into(), ToString::to_string);
        let via = from.agent().map(ToString::to_string);
        let details = Some(&*details).filter(|details| !details.is_empty());
        for names in names.chunks(NAMES_PER_LINE).chain(names.is_empty().then_some(&[][..])) {
            tracing::info!(target: "weir::changes", call, caller, via, ?names, details, "change");
        }
        Logged { call, caller, first_name: names.into_iter().next() }
    }
}

impl Logged {
    pub fn note_refusal(self, why: &AdminError) {
        let (Self { call, caller, first_name }, code) = (self, why.code_name());
        let what = if why.class.may_have_changed() { "change not complete" } else { "change refused" };
        tracing::info!(target: "weir::changes", call, caller, first_name, code, reason = bounded(&why.message), "{what}");
    }
}

impl AdminCall {
    pub fn names_looked_up(&self) -> &[String] {
        match self {
            Self::DescribeVolume(call, _) => std::slice::from_ref(&call.name),
            Self::FindSnapshots(call, _) => &call.names,
            Self::FindBearers(call, _) => &call.names,
            _ => &[],
        }
    }

    /// Returns `None` for a call that changes nothing, or of which there is no more to say than its name.
    pub fn change(&self, name_of: impl Fn(VolumeId) -> String) -> Option<Change> {
        let named = |ids: &[VolumeId]| Vec::from_iter(ids.iter().copied().map(&name_of));
        let rollback = |call: &RollBack| Change::of(call.targets.iter().map(|it| name_of(it.snapshot)), "");
        Some(match self {
            Self::CreateVolumes(call, _) => creation(call),
            Self::DeleteVolumes(call, _) => deletion(call),
            Self::CloneSnapshot(call, _) => cloning(call),
            Self::RenameVolume(call, _) => renaming(call),
            Self::UndeleteVolume(call, _) => undeletion(call),
            Self::GrowVolume(call, _) => growth(&call.name, call.size_bytes),
            Self::GrowIfUnchanged(it, _) => {
                growth(&it.call.name, it.call.size_bytes).logged_as(GrowVolume::NAME)
            }
            Self::SetTenant(call, _) => new_tenant(call),
            Self::SetQuota(call, _) => new_quota(call),
            Self::SwitchOn(call, _) => new_version(call.version),
            Self::ReleaseNames(call, _) => Change::of(call.names.0.keys(), ""),
            Self::CapVolume(call, _) => new_caps(call),
            Self::ReserveSpace(call, _) => new_reservation(call),
            Self::ChangePolicy(call, _) => new_policy(call),
            Self::ChangeAttachments(call, _) => Change::of([name_of(call.volume)], attaching(&call.change)),
            Self::CreateSnapshots(call, _)
            | Self::SnapshotIfUnchanged(SnapshotIfUnchanged { call, .. }, _) => {
                Change::of(&call.names, flag("together", call.together)).logged_as(CreateSnapshots::NAME)
            }
            Self::DeleteSnapshots(call, _) => Change::of(named(&call.snapshots), flag("force", call.force)),
            Self::ChangeHold(call, _) => {
                Change::of(named(&call.snapshots), format!("{:?} {:?}", call.action, call.name))
            }
            Self::SetSchedule(call, _) => {
                Change::of([name_of(call.volume)], format!("{:?} {:?}", call.name, call.plan))
            }
            Self::AddTarget(call, _) => Change::of([&call.target.name], call.target.address.to_string()),
            Self::OfferPlaces(it, _) => {
                let targets = it.places.targets.iter().map(|it| &it.name);
                Change::of(targets.chain(it.places.remotes.iter().map(|it| &it.name)), "")
            }
            Self::RemoveTarget(call, _) => Change::of([&call.name], ""),
            Self::StartShipment(call, _) => {
                let (name, verb) = match &call.order {
                    Order::BackUp(volume) => (name_of(*volume), "back up to".into()),
                    Order::Restore { backup, volume, .. } => {
                        (volume.clone(), format!("restore {} from", backup.name))
                    }
                    Order::Verify(backup) => (backup.name.clone(), "verify at".into()),
                    Order::Delete { name, .. } => (name.clone(), "delete from".into()),
                };
                Change::of([name], format!("{verb} {}", call.target))
            }
            Self::StartBackups(call, _) => {
                let names = call.backups.iter().map(|&(_, volume)| name_of(volume));
                Change::of(Vec::from_iter(names), format!("back up to {}", call.target))
                    .logged_as(StartShipment::NAME)
            }
            Self::AddRemote(call, _) => Change::of([&call.remote.name], call.remote.addresses.join(",")),
            Self::RemoveRemote(call, _) => Change::of([&call.name], ""),
            Self::CreateMirror(call, _) => Change::of(
                &call.names,
                format!("{} from {}, RPO {} s", call.mirror, call.remote, call.rpo_seconds),
            ),
            Self::ChangeMirror(call, _) => {
                Change::of([call.mirror.to_string()], format!("{:?}", call.change))
            }
            Self::StartImport(call, _) => {
                Change::of([call.volume.clone()], format!("from {}", call.source.url))
            }
            Self::GiveSourceAgain(call, _) => {
                let detail = format!("from {} {}", call.source.name(), flag("force", call.is_forced));
                Change::of([name_of(call.volume)], detail.trim_end())
            }
            Self::StartMove(call, _) => Change::of([name_of(call.volume)], format!("to cell {}", call.to)),
            Self::CancelMove(call, _) => Change::of([name_of(call.volume)], ""),
            Self::DrainCell(call, _) => Change::of([call.cell.to_string()], flag("cancel", !call.is_on)),
            Self::CancelShipment(call, _) => Change::of([call.id.to_string()], ""),
            Self::SetBackupSchedule(call, _) => {
                let names = Vec::from_iter(call.volumes().into_iter().map(&name_of));
                Change::of(names, format!("{:?} {:?}", call.target, call.plan))
            }
            Self::RollBack(call, _) => rollback(call).logged_as(RollBack::NAME),
            Self::RollBackIfUnchanged(call, _) => rollback(&call.rollback).logged_as(RollBack::NAME),
            Self::RemoveVolumes(call, _) | Self::RemoveFromCell(RemoveFromCell { removal: call, .. }, _) => {
                let flags = [
                    ("force", call.deletion.force),
                    ("with snapshots", call.with_snapshots),
                    ("purge", call.purge),
                ];
                let given =
                    Vec::from_iter(flags.into_iter().filter_map(|(name, is_set)| is_set.then_some(name)));
                Change::of(&call.deletion.names, given.join(", ")).logged_as(DeleteVolumes::NAME)
            }
            Self::IfUnchanged(call, _) => guarded(&call.change),
            Self::AdjustQuota(call, _) => adjustment(call),
            Self::DetachIfUnused(it, _) => Change::of([name_of(it.call.volume)], attaching(&it.call.change))
                .logged_as(ChangeAttachments::NAME),
            Self::AttachWithSeed(it, _) => Change::of([name_of(it.call.volume)], attaching(&it.call.change))
                .logged_as(ChangeAttachments::NAME),
            Self::DetachOthers(call, _) => {
                Change::of([name_of(call.volume)], "detach all but one").logged_as(ChangeAttachments::NAME)
            }
            Self::FlattenVolume(call, _) => Change::of([&call.name], flag("cancel", call.cancel)),
            Self::PurgeVolumes(call, _) => Change::of(named(&call.volumes), ""),
            Self::EvictClients(call, _) => Change::of(named(&call.volumes), format!("{:?}", call.whom)),
            Self::AcceptLoss(call, _) => Change::of([name_of(call.volume)], ""),
            Self::SignReturned(call, _) => Change::of([name_of(call.volume)], ""),
            Self::ThrottleNode(call, _) => Change::of([&call.name], format!("{:?}", call.added_latency)),
            Self::DrainNode(call, _) => Change::of([&call.name], ""),
            Self::MaintainNode(call, _) => Change::of([&call.name], format!("for {:?}", call.period)),
            Self::ResumeNode(call, _) => Change::of([&call.name], ""),
            Self::ForgetNode(call, _) => {
                let is_forced = call.even_with_last_copies.get() == Some(&true);
                Change::of([&call.name], flag("even with last copies", is_forced))
            }
            Self::RejoinNode(call, _) => Change::of([&call.name], flag("overwrite", call.overwrite)),
            Self::CommandDisk(call, _)
            | Self::CommandDiskIfHarmless(crate::admin::CommandDiskIfHarmless { call, .. }, _) => {
                Change::of([&call.node], format!("{:?}", call.command))
            }
            Self::DismissObjection(call, _) => Change::of([&call.name], ""),
            Self::RecoverMetadata(call, _) => Change::of(&call.without, ""),
            Self::GoOn(call, _) => Change::of(&call.without, ""),
            Self::StartScrub(..) | Self::BeginCell(..) => Change::default(),
            _ => return None,
        })
    }
}

impl DirectoryCall {
    pub fn names_looked_up(&self) -> &[String] {
        match self {
            Self::FindCell(call, _) => std::slice::from_ref(&call.name),
            Self::FindBearers(call, _) => &call.names,
            _ => &[],
        }
    }

    /// Returns `None` for a call that changes nothing.
    pub fn change(&self) -> Option<Change> {
        Some(match self {
            Self::CreateVolumes(call, _) => creation(call),
            Self::DeleteVolumes(call, _) => deletion(call),
            Self::CloneSnapshot(call, _) => cloning(call),
            Self::RenameVolume(call, _) => renaming(call),
            Self::UndeleteVolume(call, _) => undeletion(call),
            Self::GrowVolume(call, _) => growth(&call.name, call.size_bytes),
            Self::GrowIfUnchanged(it, _) => {
                growth(&it.call.name, it.call.size_bytes).logged_as(GrowVolume::NAME)
            }
            Self::SetTenant(call, _) => new_tenant(call),
            Self::SetQuota(call, _) => new_quota(call),
            Self::SwitchOn(call, _) => new_version(call.version),
            Self::IfUnchanged(call, _) => guarded(&call.change),
            Self::AdjustQuota(call, _) => adjustment(call),
            Self::DeleteAndPurge(call, _) => {
                Change::of(&call.deletion.names, format!("{}purge", flag("force, ", call.deletion.force)))
                    .logged_as(DeleteVolumes::NAME)
            }
            _ => return None,
        })
    }
}

fn flag(name: &str, is_set: bool) -> &str {
    if is_set { name } else { "" }
}

fn whose(tenant: &Option<String>) -> String {
    tenant.as_ref().map_or("no tenant".into(), |tenant| format!("tenant {tenant}"))
}

fn creation(CreateVolumes { names, size_bytes, policy, shared, tenant, .. }: &CreateVolumes) -> Change {
    Change::of(names, format!("{size_bytes} bytes, {policy}, {}{}", whose(tenant), flag(", shared", *shared)))
}

fn deletion(call: &DeleteVolumes) -> Change {
    Change::of(&call.names, flag("force", call.force))
}

fn cloning(call: &CloneSnapshot) -> Change {
    let tenant = call.tenant.as_ref().map(|tenant| format!(", tenant {tenant}"));
    Change::of(&call.names, format!("from {}{}", call.snapshot, tenant.unwrap_or_default()))
        .also_about(&call.snapshot)
}

fn renaming(call: &RenameVolume) -> Change {
    Change::of([&call.from], format!("to {}", call.to)).also_about(&call.to)
}

fn undeletion(call: &UndeleteVolume) -> Change {
    Change::of([&call.name], format!("volume {}", call.volume))
}

fn growth(name: &str, size_bytes: u64) -> Change {
    Change::of([name], format!("to {size_bytes} bytes"))
}

fn new_tenant(call: &SetTenant) -> Change {
    Change::of([&call.name], whose(&call.tenant))
}

fn new_quota(call: &SetQuota) -> Change {
    Change::of([&call.tenant], format!("{:?}", call.quota))
}

fn adjustment(call: &AdjustQuota) -> Change {
    Change::of([&call.tenant], format!("{:?}, {:?}", call.quota, call.default_caps)).logged_as(SetQuota::NAME)
}

fn new_caps(call: &CapVolume) -> Change {
    Change::of([&call.name], format!("{:?}", call.caps))
}

fn new_reservation(call: &ReserveSpace) -> Change {
    Change::of([&call.name], format!("{} bytes", call.bytes))
}

fn new_policy(call: &ChangePolicy) -> Change {
    Change::of([&call.name], call.policy.to_string())
}

fn guarded(change: &VolumeChange) -> Change {
    let (call, change) = match change {
        VolumeChange::Caps(call) => (CapVolume::NAME, new_caps(call)),
        VolumeChange::Policy(call) => (ChangePolicy::NAME, new_policy(call)),
        VolumeChange::Reservation(call) => (ReserveSpace::NAME, new_reservation(call)),
        VolumeChange::Compression(call) => (
            ChangePolicy::NAME,
            Change::of([&call.name], if call.is_on { "compressed" } else { "not compressed" }),
        ),
        VolumeChange::Flash(call) => {
            (ChangePolicy::NAME, Change::of([&call.name], format!("flash {}", call.class)))
        }
        VolumeChange::Tenant(call) => (SetTenant::NAME, new_tenant(call)),
        VolumeChange::Name(call) => (RenameVolume::NAME, renaming(call)),
    };
    change.logged_as(call)
}

fn new_version(version: u8) -> Change {
    Change { details: format!("version {version}"), ..Change::default() }
}

fn attaching(change: &AttachmentChange) -> String {
    match change {
        AttachmentChange::Attach(new, mode) => {
            let (key, gateways) =
                (new.key().unwrap_or("none"), Vec::from_iter(new.gateways().cloned()).join(","));
            format!("attach for hypervisor {} at {gateways}, key {key}, {mode:?}", new.hypervisor())
        }
        AttachmentChange::Detach => "detach all".into(),
        AttachmentChange::AbortMigration => "abort the migration".into(),
        AttachmentChange::DetachOne(..) => "detach one".into(),
        AttachmentChange::CompleteMigration(..) => "complete a migration".into(),
    }
}
