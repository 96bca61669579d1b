//! Carries out an operator's commands about a node's disks.
//!
//! They wait for no recorder, since they may be what ends such a wait. A store that loses one learns of the change from
//! the node's next heartbeat, or turns the node away again. So a rejoin that could not be saved says so.

use std::rc::Rc;
use std::time::Duration;

use weir_commands::admin::CommandDisk;
use weir_commands::recovery::RejoinNode;
use weir_core::NodeId;
use weir_core::compat::{Added, Gate};
use weir_decisions::membership::Rejoining;
use weir_wire::node::Ping;
use weir_wire::types::disk::{DiskAction, DiskCommand, DiskReport, DiskState, OF_ANOTHER_NODE};
use weir_wire::types::{NotActive, Outcome};
use weir_wire::{AdminError, ErrorCode, refusal};

use super::admin::pass_on;
use super::leader::Leader;

/// A node that runs calls several times within this.
const HEARD_WITHIN: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(50);

pub async fn command_disk(leader: Rc<Leader>, call: CommandDisk) -> Outcome<()> {
    let is_drain = call.command.action == DiskAction::Drain;
    let admitted = leader.decide(|state| {
        let must_wait = is_drain && state.nodes().awaits_facts(state.now());
        (!must_wait).then(|| state.admit_disk_command(&call))
    });
    let node = match leader.confirmed(admitted.ok_or(NotActive)?).await? {
        Ok(node) => node,
        Err(_) if is_taken_back(&leader, &call).await => return Ok(Ok(())),
        Err(refusal) => return Ok(Err(refusal)),
    };
    if let DiskAction::Add { tier, file_bytes, overwrite: true } = call.command.action {
        // An addition that may erase nothing shows what is at the path now.
        let action = DiskAction::Add { tier, file_bytes, overwrite: false };
        match pass_on(&leader, node, &call.node, &DiskCommand { action, ..call.command.clone() }).await {
            Ok(Ok(())) => return Ok(Ok(())),
            Ok(Err(why)) if why.contains(OF_ANOTHER_NODE) && call.even_with_last_copies.get().is_none() => {
                if let Err(refusal) = check_owner_does_without(&leader, node, &call).await? {
                    return Ok(Err(refusal));
                }
            }
            Ok(Err(_)) => {}
            Err(silence) => return Ok(Err(silence)),
        }
    }
    let mut why = match pass_on(&leader, node, &call.node, &call.command).await {
        Ok(Ok(())) => return Ok(Ok(())),
        Ok(Err(why)) => why,
        Err(silence) if is_drain => {
            let note = "The drain begins once it answers, unless you give `weir disk resume`";
            return Ok(Err(silence.reworded(|why| format!("{why}. {note}"))));
        }
        Err(silence) => return Ok(Err(silence)),
    };
    if is_drain {
        leader.decide(|state| state.forget_ordered_drain(node, &call.command.path));
    } else if call.command.action == DiskAction::Remove
        && let Some(stuck) = leader.look(|state| state.stuck_drain_on(node))
    {
        why = format!("{why}. {stuck}");
    }
    Ok(Err(refusal!(DiskRefused, "{why}").disk(&call.node, &call.command.path)))
}

/// An addition at a path that no flag names gives up nothing if the disk is still there. Only the node can see that, so
/// it is told to resume the disk, which formats nothing whatever is there.
async fn is_taken_back(leader: &Rc<Leader>, CommandDisk { node: name, command, .. }: &CommandDisk) -> bool {
    let owner = leader.look(|state| {
        let node = state.nodes().named(name).ok()?;
        state.nodes()[node].disk_given_up_by(command)?.state.is_not_named().then_some(node)
    });
    let (Some(node), DiskAction::Add { .. }) = (owner, command.action) else { return false };
    let resume = DiskCommand { path: command.path.clone(), action: DiskAction::Resume };
    matches!(pass_on(leader, node, name, &resume).await, Ok(Ok(())))
}

/// Waits for the node to report the label that it has just found, and checks that disk's owner.
async fn check_owner_does_without(leader: &Rc<Leader>, node: NodeId, call: &CommandDisk) -> Outcome<()> {
    // The first heartbeat may have been under way already.
    for _ in 0..2 {
        let since = leader.decide(|state| state.now());
        while !leader.look(|state| state.nodes()[node].has_reported_disks_since(since)) {
            if leader.host.now() - since > HEARD_WITHIN {
                let silent = refusal!(NoAnswer, "{} has not reported whose disk that is", call.node);
                return Ok(Err(silent.disk(&call.node, &call.command.path)));
            }
            leader.unless_deposed(leader.host.sleep(POLL)).await?;
        }
    }
    let path = &call.command.path;
    leader.confirmed(leader.decide(|state| state.check_can_overwrite(node, path))).await
}

pub async fn rejoin_node(leader: Rc<Leader>, call: RejoinNode) -> Outcome<Vec<AdminError>> {
    let given = leader.decide(|state| state.now());
    let lost = loop {
        let is_late = leader.host.now() - given > HEARD_WITHIN;
        match leader.decide(|state| state.rejoin_node(&call, given)) {
            // The heartbeat may have been held up, and be that of a process which has died since.
            Ok(Rejoining::Joined(node, lost)) if lost.is_empty() => {
                match pass_on(&leader, node, &call.name, &Ping { gate: Gate::ALWAYS }).await {
                    Ok(()) => break lost,
                    Err(silence) if is_late => return Ok(Err(silence)),
                    Err(_) => leader.unless_deposed(leader.host.sleep(POLL)).await?,
                }
            }
            Ok(Rejoining::Joined(_, lost)) => break lost,
            Ok(Rejoining::Unheard) if is_late => {
                let silent = refusal!(NodeDown, "{} does not call the controller: start it first", call.name);
                return leader.confirmed(Err(silent.node(&call.name))).await;
            }
            Ok(Rejoining::Allowed) if is_late => return Err(NotActive),
            Ok(_) => leader.unless_deposed(leader.host.sleep(POLL)).await?,
            Err(refusal) => return leader.confirmed(Err(refusal)).await,
        }
    };
    let even_with_last_copies =
        if call.even_with_last_copies { Added::new(call.gate, ()) } else { Added::default() };
    let mut left_out = Vec::new();
    for DiskReport { path, tier, state, .. } in lost {
        let order = |action| {
            let command = DiskCommand { path: path.clone(), action };
            command_disk(
                leader.clone(),
                CommandDisk { node: call.name.clone(), command, even_with_last_copies },
            )
        };
        if state.is_not_named() {
            match order(DiskAction::Remove).await? {
                Ok(()) => continue,
                Err(refusal) => return Ok(Err(refusal)),
            }
        }
        // A node that has only just been accepted may not take the call yet. Its silence says nothing of the disk.
        let added = loop {
            match order(DiskAction::Add { tier, file_bytes: None, overwrite: call.overwrite }).await? {
                Err(why) if why.code != ErrorCode::NoAnswer => break Err(why),
                Err(silence) if leader.host.now() - given > HEARD_WITHIN => return Ok(Err(silence)),
                Err(_) => leader.unless_deposed(leader.host.sleep(POLL)).await?,
                Ok(()) => break Ok(()),
            }
        };
        if let Err(why) = added {
            left_out.push(why);
            // Any other stays listed, so that status goes on saying what is at its path.
            if state == DiskState::Missing
                && let Err(refusal) = order(DiskAction::Remove).await?
            {
                return Ok(Err(refusal));
            }
        }
    }
    leader.confirmed(Ok(left_out)).await
}
