//! Ends an extent that the last owner left open. It fences the copies, finds the end, and brings the short copies up
//! to it.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use weir_core::ExtentNumber;
use weir_core::log_end::{Answer, Decision, End, decide, decide_unsigned, end_without};
use weir_format::protection::{Protected, Protection};
use weir_host::Instant;
use weir_wire::control::Describe;
use weir_wire::node::log_end::{asked_for, has_waited_out};
use weir_wire::node::{CatchUp, Class, Fence, NodeError, Read};
use weir_wire::types::Extent;
use weir_wire::warning;

use super::signed_tail::keep_signed_tail;
use super::{Loss, OpenCopy, WINDOW_SLOTS};
use crate::cell::{Lane, Node};
use crate::extents::Extents;
use crate::ownership::Ownership;

const RETRY: Duration = Duration::from_millis(100);
/// A copy that may not be needed is given this long, and then for as long as its node passes probes.
const FIRST_WAIT: Duration = Duration::from_millis(100);
pub(super) const CATCH_UP_SLOTS: u32 = 256;

/// Where an extent that was left open has been found to end.
pub struct Ended {
    pub number: ExtentNumber,
    pub slots: u32,
    /// If not, an operator has accepted that acknowledged slots may have lain beyond.
    pub is_proven: bool,
    /// Records from here on may be on fewer than all copies, and yet may never have been acknowledged.
    pub under_replicated_from: u32,
    /// The copies that do not reach the end.
    pub lacking: Vec<OpenCopy>,
}

impl Ended {
    /// Whether the copies that lack the end have been waited for as long as it takes for a node to be lost.
    pub fn has_waited_out_lacking(&self, ownership: &Ownership) -> bool {
        let limit = rebuild_after(ownership);
        let is_still_awaited = |OpenCopy { node, piece, .. }: &&OpenCopy| {
            node.note_awaited(*piece, limit) < limit && !node.is_lost()
        };
        self.lacking.iter().filter(is_still_awaited).count() == 0
    }
}

/// Why a copy has given no answer.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Silence {
    NodeSilent,
    /// The disk may come back with the copy on it, just as a node may.
    DiskFailed,
}

impl Silence {
    fn remedy(self, node: &Node) -> String {
        match self {
            Silence::NodeSilent => format!("start the node{}", node.forget_hint()),
            Silence::DiskFailed => format!("bring back the disk that {} has lost", node.name()),
        }
    }
}

pub async fn end_extent(ownership: &Ownership, extents: &Extents, loss: &Loss, extent: &Extent) -> Ended {
    let mut copies: Vec<OpenCopy> = OpenCopy::all_of(extent, &ownership.cell.nodes).collect();
    let mut answers = Vec::new();
    let (mut is_needed, mut presumed_at) = (false, None);
    let is_unvouched = ownership.cell.distrusts_nodes && extent.key.get().is_none();
    let rule = if is_unvouched { decide_unsigned } else { decide };
    let (End { slots: found, longest_slots, may_cut_from }, is_proven) = loop {
        answers.resize(copies.len(), Answer::Silent);
        let asked = copies.iter().zip(&answers).map(async |(copy, &answer)| match answer {
            Answer::Silent | Answer::MarkedLost => fence(ownership, copy, is_needed).await,
            Answer::Fenced(fenced) if fenced.is_believed() => Ok(answer),
            // The node may have found its own disks since.
            Answer::Fenced(_) => fence(ownership, copy, is_needed).await.or(Ok(answer)),
        });
        let outcomes = join_all(asked).await;
        answers = outcomes.iter().map(|outcome| outcome.unwrap_or(Answer::Silent)).collect();
        let decision = rule(&answers);
        if let Decision::End(end) = decision {
            break (end, true);
        }
        if !std::mem::replace(&mut is_needed, true) {
            continue;
        }
        if let Decision::NeedsOperator(end) = decision {
            let nodes = copies.iter().map(|copy| copy.node.name()).collect::<Vec<_>>().join(", ");
            let why = match is_unvouched {
                true => format!(
                    "has a log without signatures, and its copies on {nodes} do not all answer with the same end. \
                     Forget any of those nodes that is not to be believed"
                ),
                false => format!("may have lost its last writes: none of {nodes} has an intact copy of them"),
            };
            if add_spares(ownership, extents, extent.number, &mut copies).await != Some(false) {
                continue;
            }
            if loss.is_accepted(ownership, extent.number, &why).await {
                break (end, false);
            }
            ownership.host.sleep(Loss::ASK_EVERY).await;
            continue;
        }
        let silent = copies.iter().zip(&outcomes).filter_map(|(copy, outcome)| Some((copy, outcome.err()?)));
        // The word on a node that answers covers only what that says it lacks.
        let is_excused = |nth: usize| {
            let OpenCopy { node, piece, .. } = &copies[nth];
            node.is_excused(*piece)
                && (outcomes[nth] == Err(Silence::DiskFailed) || !node.is_up() || node.is_unresponsive())
        };
        if end_without(rule, &answers, is_excused).is_some() {
            // An answer may be from a node whose restart has ended the word. The leader knew of that before the node answered.
            ownership.cell.catch_up_on_nodes().await;
        }
        if let Some(end) = end_without(rule, &answers, is_excused) {
            let volume = &ownership.info.name;
            tracing::warn!(volume, extent = %extent.number, "ending the log without a copy, at an operator's word");
            break (end, true);
        }
        if let Decision::Wait(Some(end)) = decision
            && !ownership.cell.settings().awaits_word_on_logs()
            && has_waited_out_silence(
                ownership,
                &copies,
                &answers,
                *presumed_at.get_or_insert(ownership.host.now()),
            )
        {
            let volume = &ownership.info.name;
            tracing::warn!(volume, extent = %extent.number, "ending the log by two copies, since the third is lost");
            break (end, true);
        }
        let would_word_do = end_without(rule, &answers, |_| true).is_some();
        let excusable = silent.clone().filter(|_| would_word_do).map(|(copy, _)| copy.node.name());
        let awaited = silent.map(|(OpenCopy { node, .. }, silence)| {
            format!("without {}: {}", node.name(), silence.remedy(node))
        });
        let awaited = awaited.collect::<Vec<_>>().join("; nor ");
        ownership.report_wait(
            warning!(LogEndUnknown, "cannot tell where its log ends {awaited}").nodes(excusable),
        );
        ownership.host.sleep(RETRY).await;
    };

    // A silent copy may have what the others cannot supply, so nothing is cut off before it counts as a failure.
    let may_cut_from = may_cut_from.filter(|&first| {
        first < found
            && has_waited_out_silence(
                ownership,
                &copies,
                &answers,
                presumed_at.unwrap_or(ownership.host.now()),
            )
    });
    // A copy whose node has been given up lacks all of the extent and not only its tail, so it is left to repair.
    let kept = copies.into_iter().zip(&answers).filter(|(_, answer)| **answer != Answer::MarkedLost);
    let (copies, mut lengths): (Vec<OpenCopy>, Vec<Option<u32>>) =
        kept.map(|(copy, answer)| (copy, answer.fenced().map(|fenced| fenced.slots))).unzip();
    let fenced = answers.iter().filter_map(Answer::fenced);
    let acknowledged = fenced.map(|copy| copy.acknowledged_slots).max().unwrap_or(0);
    let protection = extent.protection();
    let mut end = catch_up_copies(ownership, &protection, &copies, &mut lengths, may_cut_from, found).await;
    if end < found {
        tracing::warn!(
            volume = ownership.info.name,
            extent = %extent.number,
            dropped_slots = found - end,
            "the log is cut at a slot that no copy has intact, and that was never acknowledged"
        );
    } else if protection.is_signed() && end < longest_slots {
        end = keep_signed_tail(ownership, &protection, &copies, &mut lengths, (end, longest_slots)).await;
    }
    let lacking = copies.into_iter().zip(lengths).filter(|&(_, length)| length < Some(end));
    let lacking: Vec<OpenCopy> = lacking.map(|(copy, _)| copy).collect();
    let under_replicated_from =
        if lacking.is_empty() { end } else { acknowledged.max(end.saturating_sub(WINDOW_SLOTS)) };
    Ended { number: extent.number, slots: end, is_proven, under_replicated_from, lacking }
}

/// Asks the controller for the spares that it has made since the volume was granted, since nothing may be given up
/// while one of them has it. Returns whether there are any, unless no answer came.
async fn add_spares(
    ownership: &Ownership,
    extents: &Extents,
    number: ExtentNumber,
    copies: &mut Vec<OpenCopy>,
) -> Option<bool> {
    let describe = Describe { extent: extents.id_of(number) };
    let described = ownership.host.timeout(Loss::ANSWERED_WITHIN, ownership.ask(&describe)).await.ok()?;
    let Ok(Some(extent)) = described else { return Some(false) };
    let known = copies.len();
    copies.extend(OpenCopy::all_of(&extent, &ownership.cell.nodes).skip(known));
    extents.update(&extent);
    Some(copies.len() > known)
}

/// Whether the silent copies count as failures, now that enough others have answered. After a power cut nodes and disks
/// return one by one, so that takes as long as it takes for a node to be lost. The time counts from the others' return,
/// since a long outage leaves all of them lost. It is not counted by the volume's owner, which may keep changing.
fn has_waited_out_silence(
    ownership: &Ownership,
    copies: &[OpenCopy],
    answers: &[Answer],
    answered_by: Instant,
) -> bool {
    let limit = rebuild_after(ownership);
    let each = || copies.iter().zip(answers);
    let mut answering = each().filter(|(_, answer)| answer.fenced().is_some());
    let others_are_long_back = answering.all(|(copy, _)| copy.node.has_been_up_for(limit));
    // An intact copy is not asked twice.
    let asked_for = asked_for(answers).saturating_add(ownership.host.now() - answered_by);
    let is_still_awaited = |OpenCopy { node, piece, .. }: &OpenCopy| {
        let is_over = has_waited_out(node.note_awaited(*piece, limit), asked_for, limit);
        !(is_over
            || node.is_excused(*piece)
            || node.is_lost() && (others_are_long_back || asked_for >= limit))
    };
    each().filter(|&(copy, &answer)| answer == Answer::Silent && is_still_awaited(copy)).count() == 0
}

fn rebuild_after(ownership: &Ownership) -> Duration {
    ownership.cell.settings().rebuild_after.get().copied().unwrap_or(Duration::MAX)
}

async fn fence(ownership: &Ownership, copy: &OpenCopy, is_needed: bool) -> Result<Answer, Silence> {
    if copy.node.is_forgotten() {
        return Ok(Answer::MarkedLost);
    }
    let call = Fence { piece: copy.piece, incarnation: copy.incarnation, restoration: Default::default() };
    let fence = copy.node.call(&call);
    // A node that is slow fails its probes, and its answer may still be the one that we cannot do without.
    let limit = if copy.node.is_up() { Duration::from_secs(1) } else { RETRY };
    let given_up = async {
        ownership.host.sleep(if is_needed { limit } else { FIRST_WAIT }).await;
        copy.node.found_unresponsive().await;
    };
    match ownership.host.timeout(limit, select(fence, pin!(given_up))).await {
        Ok(Either::Left((Ok((Ok(fenced), _)), _))) if fenced.slots <= weir_core::slot::MAX_EXTENT_SLOTS => {
            Ok(Answer::Fenced(fenced.into()))
        }
        Ok(Either::Left((Ok((Err(NodeError::DiskFailed), _)), _))) => Err(Silence::DiskFailed),
        _ => Err(Silence::NodeSilent),
    }
}

/// Brings short copies up to `end`. Returns the end of the valid log, which is not before `unacknowledged_from`.
/// A copy that is further behind than an unacknowledged tail can be is left to repair.
async fn catch_up_copies(
    ownership: &Ownership,
    protection: &Protection,
    copies: &[OpenCopy],
    lengths: &mut [Option<u32>],
    unacknowledged_from: Option<u32>,
    end: u32,
) -> u32 {
    let within_reach = |length: &u32| (end.saturating_sub(WINDOW_SLOTS)..end).contains(length);
    let mut step = CATCH_UP_SLOTS;
    while let Some(at) = lengths.iter().flatten().copied().filter(within_reach).min() {
        let next_length =
            lengths.iter().flatten().copied().filter(|&length| length > at).min().unwrap_or(end);
        let count = step.min(next_length.min(end) - at);
        let holders =
            copies.iter().zip(&*lengths).filter(|(_, length)| length.is_some_and(|length| length > at));
        let slots = match read_any(holders.map(|(copy, _)| copy), protection, at, count).await {
            Ok(slots) => slots,
            Err(ReadError::Damaged) if count > 1 => {
                step = count / 2;
                continue;
            }
            // Each copy lacks the slot, has it damaged, or is lost. Unless an intact copy
            // lacks it, it may have been acknowledged. The replay then fails instead, and status says why.
            Err(ReadError::Damaged) if unacknowledged_from.is_some_and(|first| at >= first) => {
                return at;
            }
            Err(_) => break,
        };
        for (copy, length) in copies.iter().zip(&mut *lengths).filter(|(_, length)| **length == Some(at)) {
            let catch_up = copy.node.send_slots(
                Lane::Urgent,
                &CatchUp { piece: copy.piece, capacity_slots: end, at },
                slots.clone(),
            );
            *length = matches!(copy.node.while_responsive(catch_up).await, Some(Ok((Ok(()), _))))
                .then_some(at + count);
            length.inspect(|_| ownership.note_progress());
        }
    }
    end
}

pub(super) enum ReadError {
    Damaged,
    OutOfReach,
}

/// Returns the slots as they are stored. A false one counts as damaged.
pub(super) async fn read_any(
    copies: impl Iterator<Item = &OpenCopy>,
    protection: &Protection,
    at: u32,
    count: u32,
) -> Result<Protected, ReadError> {
    let mut why = ReadError::Damaged;
    for copy in copies {
        let read = Read {
            piece: copy.piece,
            at,
            count,
            class: Class::Client,
            flow: Default::default(),
            promotion: None,
        };
        match copy.node.while_responsive(copy.node.call(&read)).await {
            Some(Ok((Ok(_), slots))) if weir_core::slot::are_intact(&slots, count) => {
                if let Some(slots) = protection.confirm(at, slots) {
                    return Ok(slots);
                }
                tracing::error!(suspects = copy.node.name(), piece = %copy.piece, "a node has served a false slot");
            }
            Some(Ok((Err(NodeError::Damaged { .. }), _))) => {}
            _ => why = ReadError::OutOfReach,
        }
    }
    Err(why)
}
