//! The calls of operators and the directory. Each is confirmed, so that nobody is shown the past by a deposed controller.

mod attachments;
mod client_polls;
mod deletions;
mod lists;
mod nodes;
mod queries;
mod settings;
mod shipments;
mod snapshots;
mod uses;

use futures::FutureExt;
use weir_commands::admin::{AdminCall, SavedStatus};
use weir_commands::directory::CellCall;
use weir_commands::guarded::Revisions;
use weir_commands::holds::HoldOwner;
use weir_commands::scope::Scope;
use weir_commands::seen::Bearer;
use weir_commands::upgrade::ProcessReport;
use weir_core::compat::Gate;
use weir_decisions::Output;
use weir_decisions::state::ControllerState;
use weir_rpc::{Call, Responder};
use weir_wire::AdminError;
use weir_wire::types::{NotActive, Outcome, ProcessRole};

use self::attachments::{change_attachments, detach_if_unused, detach_others};
use self::client_polls::{announce, evict_clients, list_clients};
use self::deletions::{delete_volumes, mark_for_deletion, remove_volumes};
pub(super) use self::lists::HeldItems;
use self::lists::{list_deleted, list_page, list_snapshots, list_volumes};
pub(super) use self::nodes::pass_on;
use self::nodes::throttle;
use self::queries::{answer_about_turn, find, list, list_in_scope, look_up, query, query_as};
use self::settings::{change_admitted, change_if_unchanged};
use self::shipments::{
    answer_letter, change_mirror, claim_shipments, inquire, start_backups, start_move, start_shipment,
};
use self::snapshots::{check_roll_back, create_snapshots, delete_snapshots, roll_back};
use super::commands::Commands;
use super::cordons::{drain, once_recorders_have_followed, withdraw};
use super::disks::{command_disk, rejoin_node};
use super::evictions::{change_tenant, change_volumes, set_tenant, undelete_volume};
use super::policies::change_policy;

pub fn serve(dispatcher: &Commands, call: AdminCall) {
    let Some(call) = super::scope::restrict(dispatcher, call) else { return };
    let turn = dispatcher.turn();
    match call {
        // These take a volume that is not there for one that has been deleted.
        AdminCall::AnnounceVolume(call, to) if dispatcher.may_have_lost(&[call.volume]) => {
            to.reply(Err(NotActive))
        }
        AdminCall::DeleteSnapshots(call, to) if dispatcher.may_have_lost(&call.snapshots) => {
            to.reply(Err(NotActive))
        }
        AdminCall::ChangeHold(call, to) if dispatcher.may_have_lost(&call.snapshots) => {
            to.reply(Err(NotActive))
        }
        AdminCall::SetSchedule(call, to) if dispatcher.may_have_lost(&[call.volume]) => {
            to.reply(Err(NotActive))
        }
        AdminCall::SetBackupSchedule(call, to) if dispatcher.may_have_lost(&[call.volume]) => {
            to.reply(Err(NotActive))
        }
        AdminCall::PurgeVolumes(call, to) if dispatcher.may_have_lost(&call.volumes) => {
            to.reply(Err(NotActive))
        }
        AdminCall::ListClients(call, to) if dispatcher.may_have_lost(&call.volumes) => {
            to.reply(Err(NotActive))
        }
        AdminCall::EvictClients(call, to) if dispatcher.may_have_lost(&call.volumes) => {
            to.reply(Err(NotActive))
        }
        AdminCall::AskAboutTurn(call, to) => answer_about_turn(dispatcher, call, to),
        AdminCall::GetStatus(_, to) => {
            dispatcher.answer_on_any_store(to, |leader| leader.decide(ControllerState::status))
        }
        AdminCall::GetSavedStatus(_, to) => list(dispatcher, to, |state| SavedStatus {
            nodes_on_credit: [state.nodes_on_credit(), state.departing_recorders()].concat(),
            status: state.status(),
        }),
        AdminCall::GetSoftware(_, to) => {
            to.reply(ProcessReport::of_this_process(ProcessRole::Controller, &dispatcher.0.name));
        }
        AdminCall::ListCompanions(call, to) => dispatcher.0.list_companions(call, to),
        AdminCall::SwitchOn(call, to) => answer(dispatcher, to, |state| state.switch_on(call)),
        AdminCall::ListExtents(call, to) => {
            query_as(Output::Status, dispatcher, to, |state| state.list_extents(call.after))
        }
        AdminCall::GetClusterVersion(_, to) => {
            query_as(Output::Route, dispatcher, to, |state| state.cell().cluster_version())
        }
        AdminCall::ListCells(_, to) => to.reply(Ok(Vec::new())),
        AdminCall::CreateVolumes(call, to) => answer(dispatcher, to, |state| {
            state.check_stands_alone().and_then(|()| state.create_volumes(call))
        }),
        AdminCall::ListVolumes(_, to) => list_volumes(dispatcher, to),
        AdminCall::ListVolumePage(call, to) => list_page(dispatcher, to, |state, scope| {
            let reports = scope.window(call.window).map(|window| state.list_volume_page(&window));
            reports.into_iter().flatten().filter_map(|report| state.limit_report(&scope, report)).collect()
        }),
        AdminCall::ListSnapshotPage(call, to) => list_page(dispatcher, to, |state, scope| {
            scope
                .window(call.window)
                .map_or(Vec::new(), |window| state.list_snapshot_page(&window, &call.prefix))
        }),
        AdminCall::GetProvisioned(_, to) => list(dispatcher, to, |state| state.provisioned()),
        AdminCall::AnnounceVolume(call, to) => {
            dispatcher.answer_query(to, |leader| announce(leader, call.volume))
        }
        AdminCall::DeleteVolumes(call, to) => {
            dispatcher.answer(to, |leader| delete_volumes(leader, turn, call.into()))
        }
        AdminCall::DescribeVolume(call, to) => list_in_scope(dispatcher, to, |state, scope| {
            state.limit_report(&scope, state.describe_volume(&call.name)?)
        }),
        AdminCall::ListClients(call, to) => {
            let scope = Scope::of(to.caller());
            dispatcher.answer_query(to, |leader| list_clients(leader, call, scope))
        }
        // It ends the sessions of gateways that it cannot reach, which a rollback would bring back.
        AdminCall::EvictClients(call, to) => {
            dispatcher.answer_when_saved(to, |_| None, |leader| evict_clients(leader, call))
        }
        AdminCall::ChangeAttachments(call, to) => {
            dispatcher.answer(to, |leader| change_attachments(leader, call))
        }
        AdminCall::FindGateway(call, to) => {
            look_up(dispatcher, to, |state| state.sessions().client_address_of(&call.name))
        }
        AdminCall::ListUnready(_, to) => look_up(dispatcher, to, |state| state.unready()),
        AdminCall::ListGateways(_, to) => dispatcher.answer_query(to, |leader| {
            leader.confirmed(leader.decide(|state| state.running_gateways())).map(|it| it?.ok_or(NotActive))
        }),
        AdminCall::FindPortal(call, to) => {
            look_up(dispatcher, to, |state| state.sessions().portal_of(&call.gateway))
        }
        AdminCall::GrowVolume(call, to) => answer(dispatcher, to, |state| {
            state.check_admitted_growth(&call, None).and_then(|()| state.grow_volume(call))
        }),
        AdminCall::GrowIfUnchanged(it, to) => answer(dispatcher, to, |state| {
            state.check_guards_of_growth(&it.call, it.revisions)?;
            state.check_admitted_growth(&it.call, None).and_then(|()| state.grow_volume(it.call))
        }),
        AdminCall::ChangePolicy(call, to) => dispatcher.answer(to, |leader| change_policy(leader, call)),
        AdminCall::ReserveSpace(call, to) => answer(dispatcher, to, |state| state.reserve_space(call)),
        AdminCall::CapVolume(call, to) => answer(dispatcher, to, |state| state.cap_volume(call)),
        AdminCall::ThrottleNode(call, to) => {
            dispatcher.answer_as(Output::Errand, to, |leader| throttle(leader, call))
        }
        AdminCall::RejoinNode(call, to) => dispatcher.force(to, |leader| rejoin_node(leader, call)),
        AdminCall::CommandDisk(call, to) => {
            dispatcher.answer_as(Output::Errand, to, |leader| command_disk(leader, call))
        }
        AdminCall::CommandDiskIfHarmless(it, to) => {
            dispatcher.answer_as(Output::Errand, to, |leader| command_disk(leader, it.call))
        }
        AdminCall::DrainNode(call, to) => dispatcher.answer(to, |leader| drain(leader, call)),
        AdminCall::MaintainNode(call, to) => {
            dispatcher.answer(to, |leader| withdraw(leader, |state| state.maintain_node(call)))
        }
        AdminCall::ResumeNode(call, to) => dispatcher.answer(to, |leader| {
            let outcome = leader.decide(|state| state.resume_node(&call.name));
            once_recorders_have_followed(leader, outcome)
        }),
        AdminCall::ForgetNode(call, to) => dispatcher.force(to, |leader| {
            let even_with_last_copies = call.even_with_last_copies.get() == Some(&true);
            leader.confirmed(leader.decide(|state| state.forget_node(&call.name, even_with_last_copies)))
        }),
        AdminCall::AcceptLoss(call, to) => answer(dispatcher, to, |state| state.accept_loss(call)),
        AdminCall::SignReturned(call, to) => answer(dispatcher, to, |state| state.sign_returned(call)),
        AdminCall::FinishRestore(call, to) => answer(dispatcher, to, |state| state.finish_restore(call)),
        AdminCall::RecoverMetadata(call, to) => {
            dispatcher.answer_on_any_store(to, |leader| leader.decide(|state| state.recover_metadata(call)))
        }
        // If this is lost before it has been saved, the cell only waits again.
        AdminCall::GoOn(call, to) => {
            dispatcher.answer_on_any_store(to, |leader| leader.decide(|state| state.go_on(call.without)))
        }
        AdminCall::BeginCell(_, to) => answer(dispatcher, to, ControllerState::begin_cell),
        // No node can save this before it has been made. If it is lost, the cell only stops again.
        AdminCall::DismissObjection(call, to) => dispatcher.answer_as(Output::EndOfWait, to, |leader| {
            leader.confirmed(leader.decide(|state| state.dismiss_objection(&call.name)))
        }),
        AdminCall::CreateSnapshots(call, to) => {
            dispatcher.answer(to, |leader| create_snapshots(leader, turn, call, Revisions::default()))
        }
        AdminCall::SnapshotIfUnchanged(it, to) => {
            dispatcher.answer(to, |leader| create_snapshots(leader, turn, it.call, it.revisions))
        }
        AdminCall::ListSnapshots(call, to) => list_snapshots(dispatcher, call, to),
        AdminCall::FindSnapshots(call, to) => find(dispatcher, to, |state| state.find_snapshots(&call.names)),
        AdminCall::DeleteSnapshots(call, to) => {
            dispatcher.answer(to, |leader| delete_snapshots(leader, turn, call))
        }
        AdminCall::ChangeHold(call, to) => {
            let by = HoldOwner::of(&Scope::of(to.caller()));
            answer(dispatcher, to, |state| state.change_hold(&call, by))
        }
        AdminCall::SetSchedule(call, to) => answer(dispatcher, to, |state| state.set_schedule(&call)),
        AdminCall::ListSchedules(call, to) => {
            list_in_scope(dispatcher, to, |state, scope| state.list_schedules(&scope, call.from))
        }
        AdminCall::AddTarget(call, to) => answer(dispatcher, to, |state| state.add_target(call.target)),
        AdminCall::GetPlaces(_, to) => query(dispatcher, to, |state| state.places()),
        AdminCall::OfferPlaces(call, to) => answer(dispatcher, to, |state| state.take_places(call.places)),
        AdminCall::RemoveTarget(call, to) => answer(dispatcher, to, |state| state.remove_target(&call)),
        AdminCall::ListTargets(_, to) => list(dispatcher, to, |state| state.list_targets()),
        AdminCall::StartShipment(call, to) => dispatcher.answer(to, |leader| start_shipment(leader, call)),
        AdminCall::StartBackups(call, to) => {
            dispatcher.answer(to, |leader| start_backups(leader, turn, call))
        }
        AdminCall::CountsOnBackup(call, to) => list(dispatcher, to, |state| state.counts_on_backup(&call)),
        AdminCall::CancelShipment(call, to) => answer(dispatcher, to, |state| state.cancel_shipment(call.id)),
        AdminCall::ListShipments(call, to) => list(dispatcher, to, |state| state.list_shipments(call)),
        AdminCall::SetBackupSchedule(call, to) => {
            answer(dispatcher, to, |state| state.set_backup_schedule(call))
        }
        AdminCall::ListBackupSchedules(call, to) => {
            list(dispatcher, to, |state| state.list_backup_schedules(call.after))
        }
        AdminCall::Inquire(it, to) => dispatcher.answer_query(to, |leader| {
            inquire(leader, it.number, move |state| state.inquire_at(it.number, &it.target, &it.selection))
        }),
        AdminCall::TryTarget(it, to) => dispatcher
            .answer_query(to, |leader| inquire(leader, it.number, move |state| state.try_target(&it))),
        AdminCall::InspectForeign(it, to) => dispatcher
            .answer_query(to, |leader| inquire(leader, it.number, move |state| state.inspect_foreign(&it))),
        AdminCall::PinBackup(it, to) => dispatcher
            .answer_query(to, |leader| inquire(leader, it.number, move |state| state.pin_backup(it))),
        AdminCall::StartImport(call, to) => answer(dispatcher, to, |state| state.start_import(call)),
        AdminCall::GiveSourceAgain(it, to) => dispatcher.answer(to, |leader| {
            inquire(leader, it.number, move |state| state.give_source_again(it.clone()))
        }),
        AdminCall::FindOwner(call, to) => {
            query_as(Output::Route, dispatcher, to, |state| state.find_owner(call))
        }
        AdminCall::AddRemote(call, to) => answer(dispatcher, to, |state| state.add_remote(call.remote)),
        AdminCall::RemoveRemote(call, to) => answer(dispatcher, to, |state| state.remove_remote(&call.name)),
        AdminCall::ListRemotes(_, to) => list(dispatcher, to, |state| state.list_remotes()),
        AdminCall::TryRemote(it, to) => dispatcher
            .answer_query(to, |leader| inquire(leader, it.number, move |state| state.try_remote(&it))),
        AdminCall::InquireAtRemote(it, to) => dispatcher
            .answer_query(to, |leader| inquire(leader, it.number, move |state| state.inquire_at_remote(&it))),
        AdminCall::CreateMirror(call, to) => answer(dispatcher, to, |state| state.create_mirror(call)),
        AdminCall::ChangeMirror(call, to) => dispatcher.answer(to, |leader| change_mirror(leader, call)),
        AdminCall::ListMirrors(call, to) => look_up(dispatcher, to, |state| state.list_mirrors(call.from)),
        AdminCall::StartMove(call, to) => dispatcher.answer(to, |leader| start_move(leader, call)),
        AdminCall::CancelMove(call, to) => answer(dispatcher, to, |state| state.cancel_move(call)),
        AdminCall::DrainCell(call, to) => answer(dispatcher, to, |state| state.drain_cell(call)),
        AdminCall::FindDeparture(call, to) => look_up(dispatcher, to, |state| state.find_departure(call.id)),
        AdminCall::ListMoves(_, to) => list(dispatcher, to, |state| state.list_moves()),
        AdminCall::AskToRead(call, to) => {
            query_as(Output::Route, dispatcher, to, |state| state.ask_to_read(call))
        }
        AdminCall::DescribeForMirror(call, to) => {
            find(dispatcher, to, |state| state.describe_for_mirror(&call))
        }
        AdminCall::Letter(call, to) => dispatcher.answer_query(to, |leader| answer_letter(leader, call)),
        AdminCall::ClaimShipments(call, to) => {
            dispatcher.0.note_mover(&call.name, &to.replier());
            dispatcher.answer_query(to, |leader| claim_shipments(leader, call))
        }
        AdminCall::RollBack(call, to) => {
            let scope = Scope::of(to.caller());
            dispatcher.answer(to, |leader| roll_back(leader, turn, call, Revisions::default(), false, scope))
        }
        AdminCall::CheckRollBack(call, to) => {
            let scope = Scope::of(to.caller());
            dispatcher.answer_query(to, |leader| check_roll_back(leader, call, scope))
        }
        AdminCall::RollBackIfUnchanged(call, to) => {
            let scope = Scope::of(to.caller());
            let keeps_size = call.keeps_size.get().is_some();
            dispatcher.answer(to, |leader| {
                roll_back(leader, turn, call.rollback, call.revisions, keeps_size, scope)
            })
        }
        AdminCall::RemoveVolumes(call, to) => {
            dispatcher.answer(to, |leader| delete_volumes(leader, turn, call))
        }
        AdminCall::RemoveFromCell(call, to) => {
            dispatcher.answer(to, |leader| remove_volumes(leader, turn, call.removal))
        }
        AdminCall::IfUnchanged(call, to) => dispatcher.answer(to, |leader| change_if_unchanged(leader, call)),
        AdminCall::DetachIfUnused(it, to) => {
            dispatcher.answer(to, |leader| detach_if_unused(leader, turn, it.call))
        }
        AdminCall::AttachWithSeed(it, to) => {
            dispatcher.answer(to, |leader| change_attachments(leader, it.call))
        }
        AdminCall::DetachOthers(call, to) => dispatcher.answer(to, |leader| detach_others(leader, call)),
        AdminCall::AdjustQuota(call, to) => answer(dispatcher, to, |state| state.adjust_quota(&call)),
        AdminCall::CloneSnapshot(call, to) => answer(dispatcher, to, |state| {
            state.check_stands_alone().and_then(|()| state.clone_snapshot(call))
        }),
        AdminCall::FlattenVolume(call, to) => answer(dispatcher, to, |state| {
            state.volumes().check_seen(&call.seen, [&*call.name])?;
            match call.cancel {
                true => state.stop_flattening(&call.name),
                false => state.flatten_volume(&call.name),
            }
        }),
        AdminCall::FindBearers(call, to) => find(dispatcher, to, |state| {
            Ok(state.volumes().find_volumes(&call.names)?.into_iter().map(Bearer::Volume).collect())
        }),
        AdminCall::RenameVolume(call, to) => answer(dispatcher, to, |state| {
            state.check_stands_alone().and_then(|()| state.rename_volume(&call))
        }),
        AdminCall::CheckNameIsUnused(call, to) => {
            dispatcher.answer_query(to, |leader| uses::check_name_unused(leader, call.volume))
        }
        AdminCall::ListHeldNames(_, to) => list(dispatcher, to, |state| state.volumes().held_names().clone()),
        AdminCall::ReleaseNames(call, to) => answer(dispatcher, to, |state| state.release_names(&call)),
        AdminCall::ListDeleted(_, to) => list_deleted(dispatcher, to),
        AdminCall::FindLastBearers(call, to) => {
            look_up(dispatcher, to, |state| state.find_last_bearers(&call.names))
        }
        AdminCall::NoteOutlived(call, to) => {
            answer(dispatcher, to, |state| state.note_outlived(&call.volumes))
        }
        AdminCall::GetNamingRequest(call, to) => list_in_scope(dispatcher, to, |state, scope| {
            let record = &state.volumes().get(call.volume)?.record;
            scope.sees(&record.info).then(|| record.naming_request())
        }),
        AdminCall::UndeleteVolume(call, to) => dispatcher.answer(to, |leader| undelete_volume(leader, call)),
        AdminCall::PurgeVolumes(call, to) => {
            answer(dispatcher, to, |state| state.purge_volumes(&call.volumes))
        }
        AdminCall::SetTenant(call, to) => dispatcher.answer(to, |leader| set_tenant(leader, call, None)),
        AdminCall::SetQuota(call, to) => {
            answer(dispatcher, to, |state| state.check_stands_alone().and_then(|()| state.set_quota(call)))
        }
        AdminCall::ListQuotas(_, to) => {
            let scope = Scope::of(to.caller());
            list(dispatcher, to, |state| scope.tenants(state.tenants().quotas().clone()))
        }
        AdminCall::ListAllocations(_, to) => {
            let scope = Scope::of(to.caller());
            list(dispatcher, to, |state| {
                let gate = Gate::open(state.cell().cluster_version()).ok();
                scope.tenants(state.tenants().allocations(state.volumes(), gate))
            })
        }
        AdminCall::StartScrub(_, to) => {
            query_as(Output::Errand, dispatcher, to, ControllerState::start_scrub)
        }
    }
}

pub fn serve_directory(dispatcher: &Commands, call: CellCall) {
    match call {
        CellCall::GetRoom(call, to) => {
            query_as(Output::Route, dispatcher, to, |state| state.room_for_volumes(call))
        }
        CellCall::GetVolumeList(call, to) => answer(dispatcher, to, |state| state.get_volume_list(call)),
        CellCall::CosignDirectory(call, to) => answer(dispatcher, to, |state| state.cosign_directory(call)),
        CellCall::WatchCell(call, to) => dispatcher.answer_as(Output::Route, to, |leader| {
            std::future::ready(leader.decide(|state| state.answer_watch(call)))
        }),
        CellCall::NoteStoredElsewhere(call, to) => {
            query_as(Output::Route, dispatcher, to, |state| state.note_stored_elsewhere(call))
        }
        CellCall::IdentifyCell(call, to) => {
            query_as(Output::Route, dispatcher, to, |state| state.identify_as(call.cell))
        }
        CellCall::CheckClone(call, to) => list(dispatcher, to, |state| {
            let count = call.count.get().map_or(1, |&count| count as usize);
            state.check_clones(&call.snapshot, count, call.are_idle.get().is_some())
        }),
        CellCall::CheckDeletion(call, to) => query(dispatcher, to, |state| state.check_deletion(&call.names)),
        CellCall::ChangeVolumes(call, to) => {
            dispatcher.answer(to, |leader| change_volumes(leader, call, Vec::new()))
        }
        CellCall::ChangeAndPurge(call, to) => {
            dispatcher.answer(to, |leader| change_volumes(leader, call.changes, call.purge))
        }
        CellCall::ChangeTenant(change, to) => dispatcher.answer(to, move |leader| {
            change_tenant(leader, change.call, Some((change.permit, change.checked)), None)
        }),
        CellCall::ChangeAdmitted(call, to) => dispatcher.answer(to, |leader| change_admitted(leader, call)),
        CellCall::GrowAdmitted(call, to) => answer(dispatcher, to, |state| state.grow_admitted(call)),
        CellCall::GrowAdmittedIfUnchanged(it, to) => answer(dispatcher, to, |state| {
            state.check_guards_of_growth(&it.growth.call, it.revisions)?;
            state.grow_admitted(it.growth)
        }),
        CellCall::GetManifest(call, to) => {
            query(dispatcher, to, |state| state.manifest_for_directory(call.id))
        }
        CellCall::TakeStep(call, to) => answer(dispatcher, to, |state| state.take_step(call)),
        CellCall::MarkForDeletion(call, to) => {
            dispatcher.answer(to, |leader| mark_for_deletion(leader, call))
        }
    }
}

/// Answers a call that changes something in one step.
fn answer<C, T: 'static>(
    dispatcher: &Commands,
    to: Responder<C>,
    step: impl FnOnce(&mut ControllerState) -> Result<T, AdminError>,
) where
    C: Call<Reply = Outcome<T>>,
{
    dispatcher.answer(to, |leader| leader.confirmed(leader.decide(step)));
}
