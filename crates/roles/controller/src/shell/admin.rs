//! The calls of operators and the directory. Each is confirmed, so that nobody is shown the past by a deposed controller.

use std::rc::Rc;
use std::time::Duration;

use weir_core::{NodeId, VolumeId};
use weir_wire::admin::{
    AdminCall, ChangeAttachments, CommandDisk, DeleteVolumes, EvictClients, Fence, ListClients, Outcome,
    ThrottleNode,
};
use weir_wire::control::{Answer, PollId};
use weir_wire::directory::{CellCall, MarkForDeletion, Marking};
use weir_wire::node::InjectLatency;
use weir_wire::rpc::{Call, Responder};
use weir_wire::snapshots::{CreateSnapshots, Creation, DeleteSnapshots, RollBack};
use weir_wire::tenants::SetTenant;
use weir_wire::upgrade::{ProcessReport, ProcessRole, SwitchOn};
use weir_wire::writers::ClientList;

use super::Desk;
use super::office::Office;
use crate::cell::Cell;

/// Outlasts a node's hiccup, and is well within a command's patience.
const NODE_TIMEOUT: Duration = Duration::from_secs(10);
/// A gateway that takes longer to say who its clients are is reported as silent, if it owns one of the volumes.
const CLIENTS_LISTED_WITHIN: Duration = Duration::from_secs(1);
/// A fence that takes longer is reported as pending, and the caller asks again.
const HOLD_FOR_FENCE: Duration = Duration::from_secs(1);
/// Snapshots that take longer are reported as pending, and the caller asks again.
const HOLD_FOR_SNAPSHOTS: Duration = Duration::from_secs(1);
/// The answer to a deletion waits this long for the heirs' reviews, so that the space is usually on its way back.
const HOLD_FOR_REVIEWS: Duration = Duration::from_millis(500);
const HOLD_FOR_WITNESSES: Duration = Duration::from_millis(250);
const OR_FORCE: &str = ", or give --force";

pub fn serve(desk: &Desk, call: AdminCall) {
    match call {
        AdminCall::GetStatus(_, to) => answer(desk, to, Cell::status),
        AdminCall::GetSoftware(_, to) => {
            to.reply(ProcessReport::of_this_process(ProcessRole::Controller, &desk.name));
        }
        AdminCall::SwitchOn(call, to) => desk.answer(to, |office| switch_on(office, call)),
        AdminCall::ListExtents(call, to) => answer(desk, to, |cell| cell.list_extents(call.after)),
        AdminCall::ListCells(_, to) => to.reply(Ok(Vec::new())),
        AdminCall::CreateVolumes(call, to) => {
            answer(desk, to, |cell| cell.check_stands_alone().and_then(|()| cell.create_volumes(call)))
        }
        AdminCall::ListVolumes(_, to) => answer(desk, to, |cell| cell.list_volumes()),
        AdminCall::DeleteVolumes(call, to) => desk.answer(to, |office| delete_volumes(office, call)),
        AdminCall::DescribeVolume(call, to) => answer(desk, to, |cell| cell.describe_volume(&call.name)),
        AdminCall::ListClients(call, to) => desk.answer(to, |office| list_clients(office, call)),
        AdminCall::EvictClients(call, to) => desk.answer(to, |office| evict_clients(office, call)),
        AdminCall::ChangeAttachments(call, to) => desk.answer(to, |office| change_attachments(office, call)),
        AdminCall::FindGateway(call, to) => answer(desk, to, |cell| cell.client_address_of(&call.name)),
        AdminCall::GrowVolume(call, to) => answer(desk, to, |cell| cell.grow_volume(call)),
        AdminCall::ChangePolicy(call, to) => answer(desk, to, |cell| cell.change_policy(call)),
        AdminCall::CapVolume(call, to) => answer(desk, to, |cell| cell.cap_volume(call)),
        AdminCall::ThrottleNode(call, to) => desk.answer(to, |office| throttle(office, call)),
        AdminCall::CommandDisk(call, to) => desk.answer(to, |office| command_disk(office, call)),
        AdminCall::DrainNode(call, to) => answer(desk, to, |cell| cell.drain_node(&call.name)),
        AdminCall::MaintainNode(call, to) => answer(desk, to, |cell| cell.maintain_node(call)),
        AdminCall::ResumeNode(call, to) => answer(desk, to, |cell| cell.resume_node(&call.name)),
        AdminCall::ForgetNode(call, to) => answer(desk, to, |cell| cell.forget_node(&call.name)),
        AdminCall::CreateSnapshots(call, to) => desk.answer(to, |office| create_snapshots(office, call)),
        AdminCall::ListSnapshots(call, to) => answer(desk, to, |cell| cell.list_snapshots(&call.volumes)),
        AdminCall::FindSnapshots(call, to) => answer(desk, to, |cell| cell.find_snapshots(&call.names)),
        AdminCall::DeleteSnapshots(call, to) => desk.answer(to, |office| delete_snapshots(office, call)),
        AdminCall::RollBack(call, to) => desk.answer(to, |office| roll_back(office, call)),
        AdminCall::CloneSnapshot(call, to) => {
            answer(desk, to, |cell| cell.check_stands_alone().and_then(|()| cell.clone_snapshot(call)))
        }
        AdminCall::FlattenVolume(call, to) => answer(desk, to, |cell| match call.cancel {
            true => cell.stop_flattening(&call.name),
            false => cell.flatten_volume(&call.name),
        }),
        AdminCall::RenameVolume(call, to) => {
            answer(desk, to, |cell| cell.check_stands_alone().and_then(|()| cell.rename_volume(&call)))
        }
        AdminCall::ListDeleted(_, to) => answer(desk, to, |cell| cell.list_deleted()),
        AdminCall::UndeleteVolume(call, to) => {
            answer(desk, to, |cell| cell.check_stands_alone().and_then(|()| cell.undelete_volume(&call)))
        }
        AdminCall::PurgeVolumes(call, to) => answer(desk, to, |cell| cell.purge_volumes(&call.volumes)),
        AdminCall::SetTenant(call, to) => desk.answer(to, |office| set_tenant(office, call)),
        AdminCall::SetQuota(call, to) => {
            answer(desk, to, |cell| cell.check_stands_alone().and_then(|()| cell.set_quota(call)))
        }
        AdminCall::ListQuotas(_, to) => answer(desk, to, |cell| cell.tenants.quotas().clone()),
        AdminCall::ListAllocations(_, to) => answer(desk, to, |cell| cell.allocations()),
        AdminCall::StartScrub(_, to) => answer(desk, to, Cell::start_scrub),
    }
}

pub fn serve_directory(desk: &Desk, call: CellCall) {
    match call {
        CellCall::GetRoom(call, to) => answer(desk, to, |cell| cell.room_for_volumes(call)),
        CellCall::GetVolumeList(call, to) => answer(desk, to, |cell| cell.get_volume_list(call.cell)),
        CellCall::CheckClone(call, to) => answer(desk, to, |cell| cell.check_clone(&call.snapshot)),
        CellCall::CheckDeletion(call, to) => {
            answer(desk, to, |cell| cell.check_have_no_snapshots(&cell.volumes.existing(&call.names)))
        }
        CellCall::ChangeVolumes(call, to) => answer(desk, to, |cell| cell.change_volumes(call)),
        CellCall::MarkForDeletion(call, to) => desk.answer(to, |office| mark_for_deletion(office, call)),
    }
}

fn answer<C, T: 'static>(desk: &Desk, to: Responder<C>, step: impl FnOnce(&mut Cell) -> T)
where
    C: Call<Reply = Answer<T>>,
{
    desk.answer(to, |office| office.confirmed(office.decide(step)));
}

/// Asks the gateways who has the volumes open, and then takes a `step` that ends the poll.
async fn after_client_poll<T>(
    office: &Rc<Office>,
    volumes: Vec<VolumeId>,
    step: impl FnOnce(&mut Cell, PollId) -> T,
) -> Answer<T> {
    let poll = office.decide(|cell| cell.begin_client_poll(volumes));
    after_answers(office, poll, step).await
}

async fn after_answers<T>(
    office: &Rc<Office>,
    poll: PollId,
    step: impl FnOnce(&mut Cell, PollId) -> T,
) -> Answer<T> {
    let answered = office.stirred.until(|| office.look(|cell| cell.is_client_poll_answered(poll)));
    let _ = office.host.timeout(CLIENTS_LISTED_WITHIN, answered).await;
    office.confirmed(office.decide(|cell| step(cell, poll))).await
}

async fn list_clients(office: Rc<Office>, call: ListClients) -> Answer<ClientList> {
    after_client_poll(&office, call.volumes, Cell::end_client_poll).await
}

async fn evict_clients(
    office: Rc<Office>,
    EvictClients { volumes, whom }: EvictClients,
) -> Answer<ClientList> {
    let poll = office.decide(|cell| cell.begin_eviction(volumes, whom));
    after_answers(&office, poll, Cell::end_client_poll).await
}

async fn delete_volumes(office: Rc<Office>, DeleteVolumes { names, force }: DeleteVolumes) -> Outcome<()> {
    match office.look(|cell| cell.check_stands_alone().and_then(|()| cell.find_volumes(&names))) {
        Ok(volumes) if force => office.confirmed(office.decide(|cell| cell.delete_remaining(&volumes))).await,
        Ok(volumes) => delete_unused(office, volumes).await,
        Err(refusal) => office.confirmed(Err(refusal)).await,
    }
}

/// The check and the deletion are one step, so no use can begin between them.
async fn delete_unused(office: Rc<Office>, volumes: Vec<VolumeId>) -> Outcome<()> {
    let delete = |cell: &mut Cell, poll| {
        cell.check_unused(poll, OR_FORCE).and_then(|()| cell.delete_remaining(&volumes))
    };
    after_client_poll(&office, volumes.clone(), delete).await
}

async fn create_snapshots(office: Rc<Office>, call: CreateSnapshots) -> Outcome<Creation> {
    let mut outcome = office.decide(|cell| cell.create_snapshots(&call));
    if outcome == Ok(Creation::Pending) {
        let ended = office.stirred.until(|| !office.look(|cell| cell.is_taking_snapshots(call.request)));
        let _ = office.host.timeout(HOLD_FOR_SNAPSHOTS, ended).await;
        outcome = office.decide(|cell| cell.create_snapshots(&call));
    }
    if outcome == Ok(Creation::Done) {
        tell_witnesses(&office).await?;
    }
    office.confirmed(outcome).await
}

async fn delete_snapshots(
    office: Rc<Office>,
    DeleteSnapshots { snapshots, force }: DeleteSnapshots,
) -> Outcome<()> {
    let outcome = if force {
        office.confirmed(office.decide(|cell| cell.delete_snapshots(&snapshots))).await?
    } else {
        let delete = |cell: &mut Cell, poll| {
            cell.check_unused(poll, OR_FORCE).and_then(|()| cell.delete_snapshots(&snapshots))
        };
        // A repeat must not be refused because of a hidden snapshot's owner.
        let is_listed = |id: &VolumeId| office.look(|cell| cell.volumes.listed_snapshot(*id).is_some());
        after_client_poll(&office, snapshots.iter().copied().filter(is_listed).collect(), delete).await?
    };
    if outcome.is_ok() {
        let reviewed = office.stirred.until(|| office.look(Cell::are_all_measured));
        let _ = office.host.timeout(HOLD_FOR_REVIEWS, reviewed).await;
    }
    Ok(outcome)
}

async fn roll_back(office: Rc<Office>, call: RollBack) -> Outcome<()> {
    let volumes = call.targets.iter().map(|target| target.volume).collect();
    let roll_back = |cell: &mut Cell, poll| cell.check_unused(poll, "").and_then(|()| cell.roll_back(&call));
    let outcome = after_client_poll(&office, volumes, roll_back).await?;
    if outcome.is_ok() {
        tell_witnesses(&office).await?;
    }
    office.confirmed(outcome).await
}

async fn set_tenant(office: Rc<Office>, call: SetTenant) -> Outcome<()> {
    let outcome = office.decide(|cell| cell.set_tenant(&call));
    if outcome.is_ok() {
        tell_witnesses(&office).await?;
    }
    office.confirmed(outcome).await
}

async fn switch_on(office: Rc<Office>, call: SwitchOn) -> Outcome<()> {
    let outcome = office.decide(|cell| cell.switch_on(call));
    if outcome.is_ok() {
        tell_witnesses(&office).await?;
    }
    office.confirmed(outcome).await
}

/// Lets nodes hear of the changes so far, so that a store which loses them is refused. If the nodes cannot be reached
/// just now, their next heartbeats tell them.
async fn tell_witnesses(office: &Rc<Office>) -> Answer<()> {
    office.durable(()).await?;
    let _ = office.host.timeout(HOLD_FOR_WITNESSES, office.witnessed()).await;
    Ok(())
}

async fn mark_for_deletion(office: Rc<Office>, call: MarkForDeletion) -> Outcome<Marking> {
    let MarkForDeletion { permit, names } = call;
    let volumes = office.look(|cell| cell.volumes.existing(&names));
    let mark = |cell: &mut Cell, poll| {
        cell.check_unused(poll, OR_FORCE).and_then(|()| cell.mark_for_deletion(&volumes, permit))
    };
    after_client_poll(&office, volumes.clone(), mark).await
}

/// As with a grant, nodes must know of the change, so that a rollback of the store cannot undo it unnoticed. And a new
/// leader must wait for the owners that its store may have forgotten.
async fn change_attachments(office: Rc<Office>, call: ChangeAttachments) -> Outcome<Fence> {
    if let Err(refusal) = office.confirmed(office.decide(|cell| cell.change_attachments(&call))).await? {
        return Ok(Err(refusal));
    }
    let fenced = async {
        office.stirred.until(|| office.look(|cell| cell.is_fenced(call.volume))).await;
        office.durable(()).await?;
        office.witnessed().await;
        office.confirmed(()).await
    };
    let is_fenced = office.host.timeout(HOLD_FOR_FENCE, fenced).await.ok().transpose()?.is_some();
    Ok(Ok(if is_fenced && !office.decide(Cell::wait_for_probation) {
        Fence::Complete
    } else {
        Fence::Pending
    }))
}

async fn throttle(office: Rc<Office>, ThrottleNode { name, added_latency }: ThrottleNode) -> Outcome<()> {
    let node = match office.confirmed(office.look(|cell| cell.nodes.named(&name))).await? {
        Ok(node) => node,
        Err(unknown) => return Ok(Err(unknown)),
    };
    Ok(pass_on(&office, node, &name, &InjectLatency { added_latency }).await)
}

async fn command_disk(office: Rc<Office>, call: CommandDisk) -> Outcome<()> {
    Ok(match office.confirmed(office.look(|cell| cell.admit_disk_command(&call))).await? {
        Ok(node) => pass_on(&office, node, &call.node, &call.command).await.flatten(),
        Err(refusal) => Err(refusal),
    })
}

async fn pass_on<C: Call>(
    office: &Rc<Office>,
    node: NodeId,
    name: &str,
    call: &C,
) -> Result<C::Reply, String> {
    match office.host.timeout(NODE_TIMEOUT, office.with_link(node, |link| link.call(call))).await {
        Ok(answer) => answer.map_err(|error| format!("{name} cannot be reached: {error}")),
        Err(_) => Err(format!("{name} does not answer")),
    }
}
