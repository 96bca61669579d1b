//! Calls to nodes. None leaves before the changes that led to it are durable, and none that cuts or deletes before
//! they are saved.

use std::rc::Rc;
use std::time::Duration;

use futures::future::try_join_all;
use weir_core::NodeId;
use weir_core::compat::Added;
use weir_core::slot::MAX_EXTENT_SLOTS;
use weir_decisions::Output;
use weir_decisions::background::Evidence;
use weir_decisions::context::{JobId, NodeCommand, SealDeleteBatch};
use weir_rpc::Call;
use weir_wire::node::{Announce, Inventory, JobError, SealAndDelete};

use super::isolation::check_isolation;
use super::leader::Leader;

/// A link notices a dead node in seconds. The limits here are for a live one whose work is stuck.
const LIMIT: Duration = Duration::from_secs(60);
/// Work on data gets this much on top, which is about a second for each mebibyte.
const LIMIT_PER_SLOT: Duration = Duration::from_millis(4);
/// A job that builds pieces gets this many times as long. Several may share a narrow link with guests, and one that is given up
/// begins again from its first byte.
const PATIENCE_WITH_BUILDS: u32 = 16;

pub async fn run(leader: Rc<Leader>, node: NodeId, command: NodeCommand) {
    let may_leave = match command {
        NodeCommand::SealAndDelete(_) => leader.until_free_to_send(Output::DeletionOfPieces, ()).await,
        _ => leader.until_free_to_send(Output::Repair, ()).await,
    };
    if may_leave.is_err() {
        return;
    }
    let metadata_version = leader.shown_version();
    match command {
        NodeCommand::Ping(call) => {
            let is_answered = ask(&leader, node, &call, 0).await.is_some();
            leader.decide(|state| state.note_call(node, is_answered));
        }
        NodeCommand::CheckIsolation => {
            let hidden = check_isolation(&leader, node).await;
            leader.decide(|state| state.note_isolation(node, hidden));
        }
        NodeCommand::Inventory { serial } => {
            let open_incarnations = leader.look(|state| Added::always(state.open_incarnations_of(node)));
            let answer = ask(&leader, node, &Inventory { metadata_version, open_incarnations }, 0).await;
            leader.decide(|state| state.note_call(node, answer.is_some()));
            let list = answer.and_then(Result::ok);
            let mut answer = list.map(|list| {
                let comparison = leader.look(|state| state.nodes().begin_comparison(node, &list.pieces));
                (list, comparison)
            });
            while let Some((_, comparison)) = &mut answer
                && leader.look(|state| state.nodes().sift(state.extents(), node, comparison))
            {
                leader.host.yield_now().await;
            }
            leader.decide(|state| state.inventory_sifted(node, serial, answer));
        }
        NodeCommand::SealAndDelete(batch) => {
            let SealDeleteBatch { seal, delete } = batch.clone();
            let call = SealAndDelete {
                metadata_version,
                seal,
                delete,
                restoration: Added::default(),
                provenances: Added::default(),
            };
            let faulty = ask(&leader, node, &call, 0).await.and_then(Result::ok);
            leader.decide(|state| state.batch_finished(node, batch, faulty));
        }
        NodeCommand::Fence { extent, round, call } => {
            let outcome = ask(&leader, node, &call, 0).await;
            leader.decide(|state| state.fenced(extent, round, call.piece, outcome));
        }
        NodeCommand::FenceFormerOwner { extent, call } => {
            let answer = ask(&leader, node, &call, 0).await.map(|it| it.map(drop));
            leader.decide(|state| state.former_owner_fenced(extent, call.piece, answer));
        }
        NodeCommand::FenceNotebook { session, credit, call } => {
            let outcome = ask(&leader, node, &call, 0).await;
            leader.decide(|state| state.notebook_fenced(session, credit, node, outcome));
        }
        NodeCommand::ReadNotes { session, credit, call } => {
            let outcome = ask(&leader, node, &call, 0).await;
            leader.decide(|state| state.notes_read((session, credit), node, call, outcome));
        }
        NodeCommand::Build(job, call) => {
            let outcome = match announce(&leader, job).await {
                Ok(()) => {
                    ask_within(&leader, node, &call, PATIENCE_WITH_BUILDS * limit_for(call.source.slots))
                        .await
                }
                Err(error) => Some(Err(error)),
            };
            leader.decide(|state| state.job_ended(job, outcome));
        }
        NodeCommand::DryRun(job, call) => {
            let outcome =
                ask_within(&leader, node, &call, PATIENCE_WITH_BUILDS * limit_for(call.build.source.slots))
                    .await;
            leader.decide(|state| state.job_checked(job, Evidence::Expected(outcome)));
        }
        NodeCommand::DigestPiece(job, call) => {
            let outcome = ask(&leader, node, &call, call.slots).await;
            leader.decide(|state| state.job_checked(job, Evidence::Held(node, outcome)));
        }
        NodeCommand::Scrub { pass, call } => {
            let outcome = ask(&leader, node, &call, MAX_EXTENT_SLOTS).await.and_then(Result::ok);
            leader.decide(|state| state.scrubbed(node, pass, outcome));
        }
        NodeCommand::CheckParity { pass, extent, call } => {
            let outcome = ask(&leader, node, &call, call.source.slots).await;
            leader.decide(|state| state.parity_checked(pass, extent, outcome));
        }
        NodeCommand::Disk(call) => {
            if let Some(Err(why)) = ask(&leader, node, &call, 0).await {
                tracing::warn!(disk = call.path, why, "a node has refused a drain that was ordered");
            }
        }
    }
}

/// Tells the nodes that a job will write to, other than its worker, to expect its pieces.
async fn announce(leader: &Rc<Leader>, job: JobId) -> Result<(), JobError> {
    let tell = async |(node, call): (NodeId, Announce)| {
        let why = "its node does not answer the controller".into();
        ask(leader, node, &call, 0).await.ok_or(JobError::Unwritable { piece: call.piece, why })
    };
    try_join_all(leader.look(|state| state.announcements_of(job)).into_iter().map(tell)).await.map(drop)
}

/// Returns None if no answer came. The call may have taken effect all the same.
async fn ask<C: Call>(leader: &Rc<Leader>, node: NodeId, call: &C, slots: u32) -> Option<C::Reply> {
    ask_within(leader, node, call, limit_for(slots)).await
}

fn limit_for(slots: u32) -> Duration {
    LIMIT + LIMIT_PER_SLOT * slots
}

async fn ask_within<C: Call>(
    leader: &Rc<Leader>,
    node: NodeId,
    call: &C,
    limit: Duration,
) -> Option<C::Reply> {
    let pending = leader.with_link(node, |link| link.call(call));
    leader.host.timeout(limit, pending).await.ok()?.ok()
}
