//! Sends an append to every copy of an open extent, and gathers their answers.

use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::FutureExt;
use smallvec::SmallVec;
use weir_core::{Heat, MetadataVersion, NodeId};
use weir_host::Instant;
use weir_wire::control::ExtentState;
use weir_wire::node::{Append, Flow, Probe};

use super::OpenCopy;
use super::open_extent::{Copies, OpenExtent};
use super::patience::Patience;
use super::state::Sent;
use crate::cell::{Appending, Lane, Node, Nodes};
use crate::extents::{Placed, Signer};

/// The controller may have placed an extent by newer knowledge than our view of the nodes has.
const VIEW_LAG: Duration = Duration::from_secs(1);

pub struct Replicas {
    copies: SmallVec<[OpenCopy; 3]>,
    /// The nodes that the controller was asked to avoid. The extent has a copy on one only if there was no other
    /// way.
    avoided: Vec<NodeId>,
    /// This goes with the first append, so that no store from before the extent can pass for the current one.
    metadata_version: Option<MetadataVersion>,
    signer: Option<Signer>,
}

impl Copies for Replicas {
    fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.copies.iter().map(|copy| copy.node.id)
    }

    fn is_window_full(&self, now: Instant) -> bool {
        self.copies.iter().any(|copy| copy.node.is_window_full(now))
    }
}

impl OpenExtent<Replicas> {
    pub fn placed(
        Placed { extent, grade, metadata_version, avoided }: Placed,
        nodes: &Nodes,
        now: Instant,
    ) -> Self {
        let capacity = match extent.state {
            ExtentState::Open { capacity_slots, .. } => capacity_slots,
            ExtentState::Sealed { .. } => 0,
        };
        let copies = OpenCopy::all_of(&extent, nodes).collect();
        Self::new(
            extent.number,
            grade,
            capacity,
            Replicas {
                copies,
                avoided,
                metadata_version: Some(metadata_version),
                signer: Signer::of(&extent),
            },
            now,
        )
    }

    /// Returns how many copies the extent has.
    pub fn copy_count(&self) -> usize {
        self.copies.copies.len()
    }

    /// Whether another extent is likely to be placed without that node.
    pub fn could_avoid(&self, node: NodeId) -> bool {
        !self.copies.avoided.contains(&node)
    }

    /// Whether the log would do better in another extent.
    pub fn is_unhealthy(&self, nodes: &Nodes, small_slots: u32, now: Instant) -> bool {
        let view_is_newer = now - self.opened_at > VIEW_LAG;
        self.copies.copies.iter().any(|OpenCopy { node, incarnation, .. }| {
            let is_lagging =
                || node.is_lagging(now) && self.is_worth_sealing(small_slots, now) && nodes.most_keep_up();
            (self.could_avoid(node.id) && (node.is_late() || node.is_known_stalled(nodes) || is_lagging()))
                || (view_is_newer && !node.takes_appends_as(*incarnation))
        })
    }

    /// Sends consecutive entries as one append.
    pub fn send(&mut self, entries: &[Sent], flow: Flow) -> Answers {
        let slots = slots_of(entries, self.copies.signer.as_ref());
        let (opened, copies) = (self.copies.metadata_version.take(), &self.copies.copies);
        // Only the copy that this gateway will read from is told what is hot.
        let reader = copies.iter().enumerate().min_by_key(|(_, copy)| copy.node.rank()).map(|(at, _)| at);
        let append = |(index, copy): (usize, &OpenCopy)| {
            let call = Append {
                piece: copy.piece,
                flow,
                incarnation: copy.incarnation,
                capacity_slots: self.capacity,
                at: entries[0].first.slot(),
                acknowledged_slots: self.acknowledged(),
                opened,
                heat: if Some(index) == reader { heat_of(entries) } else { Vec::new() },
            };
            copy.node.append(self.lane(), &call, slots.clone())
        };
        Answers {
            entries: entries.len(),
            unanswered: copies.iter().enumerate().map(append).collect(),
            longest_at_node: Duration::ZERO,
            sent_at: entries[0].sent_at,
            is_small: self.lane() == Lane::Urgent,
            others_answered_at: None,
        }
    }
}

fn slots_of(entries: &[Sent], signer: Option<&Signer>) -> Bytes {
    if let ([only], None) = (entries, signer) {
        return only.entry.slots.clone();
    }
    let mut slots = BytesMut::with_capacity(entries.iter().map(|sent| sent.entry.slots.len()).sum());
    entries.iter().for_each(|sent| slots.extend_from_slice(&sent.entry.slots));
    if let Some(signer) = signer {
        signer.sign(entries[0].first.slot(), &mut slots);
    }
    slots.freeze()
}

fn heat_of(entries: &[Sent]) -> Vec<Heat> {
    let mut heat = Vec::new();
    if entries.iter().all(|sent| sent.entry.heat.is_empty()) {
        return heat;
    }
    for Sent { entry, .. } in entries {
        let end = heat.len() + entry.count() as usize;
        heat.extend(&entry.heat);
        heat.resize(end, Heat::COLD);
    }
    heat
}

/// The answers that every copy owes for one append.
pub struct Answers {
    /// How many of the log's entries the append carries.
    pub entries: usize,
    unanswered: SmallVec<[Appending; 3]>,
    longest_at_node: Duration,
    sent_at: Instant,
    /// Large appends queue behind each other, so their times say little of a node.
    is_small: bool,
    /// Since when only one copy has owed its answer.
    others_answered_at: Option<Instant>,
}

impl Answers {
    /// Yields the longest time that a node took once every copy has the append, or else a node that has refused it.
    pub fn poll(&mut self, cx: &mut Context<'_>, now: Instant) -> Poll<Result<Duration, NodeId>> {
        let mut refused = None;
        self.unanswered.retain(|Appending { node, answer, .. }| {
            match answer.poll_unpin(cx) {
                Poll::Pending => return true,
                Poll::Ready(Ok((Ok(appended), _))) => {
                    node.note_appended(appended.room, now);
                    node.note_gathered(appended.gathered.get().copied().unwrap_or_default());
                    if self.is_small {
                        let others_took = self.others_answered_at.unwrap_or(now) - self.sent_at;
                        node.compare(
                            Probe::Append,
                            (now - self.sent_at).saturating_sub(node.gathers_for()),
                            others_took,
                        );
                    }
                    self.longest_at_node = self.longest_at_node.max(appended.took);
                }
                Poll::Ready(Ok((Err(error), _))) => {
                    tracing::debug!(node = %node.id, %error, "an append was refused");
                    refused = Some(node.id);
                }
                Poll::Ready(Err(_)) => {
                    node.lost_contact();
                    refused = Some(node.id);
                }
            }
            false
        });
        if self.is_small && self.unanswered.len() == 1 {
            self.others_answered_at.get_or_insert(now);
        }
        match refused {
            Some(node) => Poll::Ready(Err(node)),
            None if self.unanswered.is_empty() => Poll::Ready(Ok(self.longest_at_node)),
            None => Poll::Pending,
        }
    }

    /// If only one copy owes its answer to a small append, returns its node and when the `patience` with it ends.
    pub fn last_copy(&self, patience: &Patience) -> Option<(&Rc<Node>, Instant)> {
        let node = &self.unanswered.first()?.node;
        Some((node, patience.ends_at(self.sent_at, self.others_answered_at?) + node.gathers_for()))
    }

    /// Returns for how long only one copy has owed its answer.
    pub fn gap(&self, now: Instant) -> Duration {
        now - self.others_answered_at.unwrap_or(now)
    }

    pub fn stragglers(&self) -> impl Iterator<Item = &Rc<Node>> {
        self.unanswered.iter().map(|append| &append.node)
    }
}
