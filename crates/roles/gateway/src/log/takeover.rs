//! Ends an extent that the last owner left open. It fences the copies, finds the end, and brings the short copies up
//! to it.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, join_all, select};
use weir_core::ExtentNumber;
use weir_wire::control::Extent;
use weir_wire::node::{CatchUp, Class, Fence, NodeError, Read};

use super::end::{Answer, find_end, presume_end};
use super::{OpenCopy, WINDOW_SLOTS};
use crate::cell::Node;
use crate::ownership::Ownership;

const RETRY: Duration = Duration::from_millis(100);
/// A copy that may not be needed is given this long, and then for as long as its node passes probes.
const FIRST_WAIT: Duration = Duration::from_millis(300);
/// After a power cut nodes return one by one, and an answer from every copy is the safest. So a silent copy is passed
/// over only after this long, and only once the controller misses its node too, or the node says that the disk has failed.
const PASS_OVER_AFTER: Duration = Duration::from_secs(3);
const CATCH_UP_SLOTS: u32 = 256;

/// Where an extent that was left open has been found to end.
pub struct Ended {
    pub number: ExtentNumber,
    pub slots: u32,
    /// Records from here on may be on fewer than all copies, and yet may never have been acknowledged.
    pub under_replicated_from: u32,
    /// The nodes whose copies do not reach the end.
    pub lacking: Vec<Rc<Node>>,
}

/// Why a copy has given no answer.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Silence {
    NodeSilent,
    /// The disk may come back with the copy on it, just as a node may.
    DiskFailed,
}

impl Silence {
    fn is_lasting(self, node: &Node) -> bool {
        self == Silence::DiskFailed || !node.is_up()
    }

    fn remedy(self, node: &Node) -> String {
        match self {
            Silence::NodeSilent => format!("start the node{}", node.forget_hint()),
            Silence::DiskFailed => format!("bring back the disk that {} has lost", node.name()),
        }
    }
}

pub async fn end_extent(ownership: &Ownership, extent: &Extent) -> Ended {
    let copies: Vec<OpenCopy> = OpenCopy::all_of(extent, &ownership.cell.nodes).collect();
    let mut answers = vec![Answer::Silent; copies.len()];
    let (began, mut is_needed) = (ownership.host.now(), false);
    let end = loop {
        let asked = copies.iter().zip(&answers).map(async |(copy, &answer)| match answer {
            Answer::Silent => fence(ownership, copy, is_needed).await,
            known => Ok(known),
        });
        let outcomes = join_all(asked).await;
        answers = outcomes.iter().map(|outcome| outcome.unwrap_or(Answer::Silent)).collect();
        if let Some(end) = find_end(&answers) {
            break end;
        }
        if !std::mem::replace(&mut is_needed, true) {
            continue;
        }
        let silent =
            copies.iter().zip(&outcomes).filter_map(|(copy, outcome)| Some((&copy.node, outcome.err()?)));
        let has_waited = ownership.host.now() - began >= PASS_OVER_AFTER;
        if has_waited
            && silent.clone().all(|(node, silence)| silence.is_lasting(node))
            && let Some(end) = presume_end(&answers)
        {
            let volume = &ownership.info.name;
            tracing::warn!(volume, extent = %extent.number, "ending the log by two copies, since the third is away");
            break end;
        }
        let awaited =
            silent.map(|(node, silence)| format!("without {}: {}", node.name(), silence.remedy(node)));
        let awaited = awaited.collect::<Vec<_>>().join("; nor ");
        ownership.report_wait(format!("cannot tell where its log ends {awaited}"));
        ownership.host.sleep(RETRY).await;
    };

    // A copy whose node has been given up lacks all of the extent and not only its tail, so it is left to repair.
    let kept = copies.into_iter().zip(&answers).filter(|(_, answer)| **answer != Answer::MarkedLost);
    let (copies, mut lengths): (Vec<OpenCopy>, Vec<Option<u32>>) =
        kept.map(|(copy, answer)| (copy, answer.fenced().map(|fenced| fenced.slots))).unzip();
    let fenced = answers.iter().filter_map(Answer::fenced);
    let acknowledged = fenced.map(|copy| copy.acknowledged_slots).max().unwrap_or(0);
    let found = end;
    let end = catch_up_copies(ownership, &copies, &mut lengths, acknowledged, found).await;
    if end < found {
        tracing::warn!(
            volume = ownership.info.name,
            extent = %extent.number,
            dropped_slots = found - end,
            "the log is cut at a slot that no copy has intact, and that is not known to have been acknowledged"
        );
    }
    let lacking = copies.into_iter().zip(lengths).filter(|&(_, length)| length < Some(end));
    let lacking: Vec<Rc<Node>> = lacking.map(|(copy, _)| copy.node).collect();
    let under_replicated_from =
        if lacking.is_empty() { end } else { acknowledged.max(end.saturating_sub(WINDOW_SLOTS)) };
    Ended { number: extent.number, slots: end, under_replicated_from, lacking }
}

async fn fence(ownership: &Ownership, copy: &OpenCopy, is_needed: bool) -> Result<Answer, Silence> {
    if copy.node.is_forgotten() {
        return Ok(Answer::MarkedLost);
    }
    let fence = copy.node.call(&Fence { piece: copy.piece, incarnation: copy.incarnation }, Bytes::new());
    // A node that is slow fails its probes, and its answer may still be the one that we cannot do without.
    let limit = if copy.node.is_up() { Duration::from_secs(1) } else { RETRY };
    let given_up = async {
        ownership.host.sleep(if is_needed { limit } else { FIRST_WAIT }).await;
        copy.node.found_unresponsive().await;
    };
    match ownership.host.timeout(limit, select(fence, pin!(given_up))).await {
        Ok(Either::Left((Ok((Ok(fenced), _)), _))) if fenced.slots <= weir_core::slot::MAX_EXTENT_SLOTS => {
            Ok(Answer::Fenced(fenced))
        }
        Ok(Either::Left((Ok((Err(NodeError::DiskFailed), _)), _))) => Err(Silence::DiskFailed),
        _ => Err(Silence::NodeSilent),
    }
}

/// Brings short copies up to `end`. Returns the end of the valid log, which is not before `acknowledged`.
/// A copy that is further behind than an unacknowledged tail can be is left to repair.
async fn catch_up_copies(
    ownership: &Ownership,
    copies: &[OpenCopy],
    lengths: &mut [Option<u32>],
    acknowledged: u32,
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
        let slots = match read_any(holders.map(|(copy, _)| copy), at, count).await {
            Ok(slots) => slots,
            Err(ReadError::Damaged) if count > 1 => {
                step = count / 2;
                continue;
            }
            // Every copy has answered, and each either lacks the slot or has it damaged: the longest valid log
            // ends here. Had it been acknowledged, that would be as many faults as there are copies. Where that
            // is known to be so, the replay fails instead, and status says why.
            Err(ReadError::Damaged) if at >= acknowledged && !lengths.contains(&None) => return at,
            Err(_) => break,
        };
        for (copy, length) in copies.iter().zip(&mut *lengths).filter(|(_, length)| **length == Some(at)) {
            let catch_up =
                copy.node.call(&CatchUp { piece: copy.piece, capacity_slots: end, at }, slots.clone());
            *length = matches!(copy.node.while_responsive(catch_up).await, Some(Ok((Ok(()), _))))
                .then_some(at + count);
            length.inspect(|_| ownership.note_progress());
        }
    }
    end
}

enum ReadError {
    Damaged,
    OutOfReach,
}

async fn read_any(copies: impl Iterator<Item = &OpenCopy>, at: u32, count: u32) -> Result<Bytes, ReadError> {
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
        match copy.node.while_responsive(copy.node.call(&read, Bytes::new())).await {
            Some(Ok((Ok(_), slots))) if weir_core::slot::are_intact(&slots, count) => return Ok(slots),
            Some(Ok((Err(NodeError::Damaged { .. }), _))) => {}
            _ => why = ReadError::OutOfReach,
        }
    }
    Err(why)
}
