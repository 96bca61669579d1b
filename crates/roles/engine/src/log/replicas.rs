//! Sends an append to every copy of an open extent, and gathers their answers.

use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::FutureExt;
use futures::future::{LocalBoxFuture, MaybeDone, maybe_done};
use smallvec::SmallVec;
use weir_core::compat::Gate;
use weir_core::slot::SLOT_BYTES;
use weir_core::{Heat, MetadataVersion, NodeId};
use weir_format::protection::{Protected, Protection};
use weir_host::{Host, Instant};
use weir_wire::node::{Append, Flow, NoteAcknowledged, Probe};
use weir_wire::types::ExtentState;

use super::OpenCopy;
use super::open_extent::{Copies, OpenExtent};
use super::patience::Patience;
use super::state::{MAX_SHARED_APPEND_SLOTS, Sent};
use crate::cell::{Appending, Lane, Node, Nodes, Verdict};
use crate::extents::Placed;

/// The controller may have placed an extent by newer knowledge than our view of the nodes has.
const VIEW_LAG: Duration = Duration::from_secs(1);

pub struct Replicas {
    copies: SmallVec<[OpenCopy; 3]>,
    /// The nodes that the controller was asked to avoid. The extent has a copy on one only if there was no other
    /// way.
    avoided: Vec<NodeId>,
    /// The nodes that it was to avoid only if that cost no room.
    lagging: Vec<NodeId>,
    /// This goes with the first append, so that no store from before the extent can pass for the current one.
    metadata_version: Option<MetadataVersion>,
    protection: Arc<Protection>,
    /// Each append that is [`Unsent`] holds a clone. Later ones must not pass it.
    unsent: Rc<()>,
}

impl Copies for Replicas {
    fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.copies.iter().map(|copy| copy.node.id)
    }

    fn is_window_full(&self) -> bool {
        self.copies.iter().any(|copy| copy.node.is_window_full())
    }
}

impl OpenExtent<Replicas> {
    pub fn placed(
        Placed { extent, grade, metadata_version, avoided, lagging }: Placed,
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
                lagging,
                metadata_version: Some(metadata_version),
                protection: Arc::new(extent.protection()),
                unsent: Rc::default(),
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

    /// Whether another extent is likely to have fewer of these nodes.
    pub fn could_avoid_any(&self, nodes: &[NodeId]) -> bool {
        self.copies.nodes().any(|node| nodes.contains(&node) && self.could_avoid(node))
    }

    fn could_avoid_for_free(&self, node: NodeId) -> bool {
        self.could_avoid(node) && !self.copies.lagging.contains(&node)
    }

    /// Whether the log would do better in another extent, even if it has to wait for one.
    pub fn is_unhealthy(&self, now: Instant) -> bool {
        let view_is_newer = now - self.opened_at > VIEW_LAG;
        self.copies.copies.iter().any(|OpenCopy { node, incarnation, .. }| {
            let is_better_left = match node.verdict(Probe::Append) {
                Verdict::Away => self.could_avoid(node.id),
                Verdict::Late => self.could_avoid_for_free(node.id),
                _ => false,
            };
            is_better_left || (view_is_newer && !node.takes_appends_as(*incarnation))
        })
    }

    /// Whether a node is behind with its appends, and others would do better.
    pub fn has_lagging_copy(&self, nodes: &Nodes) -> bool {
        let lags = |OpenCopy { node, .. }: &OpenCopy| {
            node.verdict(Probe::Append) == Verdict::Behind && self.could_avoid_for_free(node.id)
        };
        self.copies.copies.iter().any(lags) && nodes.most_keep_up()
    }

    pub fn has_silent_copy(&self) -> bool {
        self.copies
            .copies
            .iter()
            .any(|copy| copy.node.verdict(Probe::Append) == Verdict::Silent && self.could_avoid(copy.node.id))
    }

    /// Nothing relies on the nodes' hearing this.
    pub fn tell_acknowledged(&self, gate: Gate<12>) {
        for OpenCopy { node, piece, .. } in self.copies.copies.iter().filter(|_| self.acknowledged() > 0) {
            drop(node.call(&NoteAcknowledged { gate, piece: *piece, slots: self.acknowledged() }));
        }
    }

    /// Sends consecutive entries as one append. A large one is first signed on another thread. It leaves only when its
    /// answers are [polled](Answers::poll_sent), as do those behind it.
    pub fn send(&mut self, host: &Host, entries: &[Sent], flow: Flow, prefers_nearest: bool) -> Answers {
        let (opened, copies) = (self.copies.metadata_version.take(), &self.copies.copies);
        // Only the copy that this gateway will read from is told what is hot.
        let reader = copies
            .iter()
            .enumerate()
            .min_by_key(|(_, copy)| copy.node.rank_if(prefers_nearest))
            .map(|(at, _)| at);
        let calls = copies.iter().enumerate().map(|(index, copy)| {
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
            (copy.node.clone(), call)
        });
        let (first, parts) = (entries[0].first.slot(), entries.iter().map(|sent| sent.entry.slots.clone()));
        let (lane, bytes) = (self.lane(), entries.iter().map(|sent| sent.entry.slots.len()).sum());
        let Replicas { protection, unsent, .. } = &self.copies;
        let (unanswered, unsent) =
            if protection.is_signed() && (bytes > host.most_inline_bytes() || Rc::strong_count(unsent) > 1) {
                let (host, protection, parts) = (host.clone(), protection.clone(), Vec::from_iter(parts));
                let sign = move || protection.protect(first, joined(parts.into_iter(), bytes));
                let slots = maybe_done(async move { host.offload_if_large(bytes, sign).await }.boxed_local());
                (
                    SmallVec::new(),
                    Some(Box::new(Unsent { slots, calls: calls.collect(), lane, _turn: unsent.clone() })),
                )
            } else {
                let slots = protection.protect(first, joined(parts, bytes));
                (calls.map(|(node, call)| node.append(lane, &call, slots.clone())).collect(), None)
            };
        Answers {
            entries: entries.len(),
            unsent,
            unanswered,
            longest_at_node: Duration::ZERO,
            sent_at: entries[0].sent_at,
            is_urgent: lane == Lane::Urgent,
            is_small: lane == Lane::Urgent || bytes <= MAX_SHARED_APPEND_SLOTS as usize * SLOT_BYTES,
            others_answered_at: None,
        }
    }
}

fn joined(mut parts: impl ExactSizeIterator<Item = Bytes>, bytes: usize) -> Bytes {
    if parts.len() == 1 {
        return parts.next().expect("there is one");
    }
    let mut slots = BytesMut::with_capacity(bytes);
    parts.for_each(|part| slots.extend_from_slice(&part));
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

/// An append that is being signed, or is behind one that is.
struct Unsent {
    slots: MaybeDone<LocalBoxFuture<'static, Protected>>,
    calls: Vec<(Rc<Node>, Append)>,
    lane: Lane,
    _turn: Rc<()>,
}

/// The answers that every copy owes for one append.
pub struct Answers {
    /// How many of the log's entries the append carries.
    pub entries: usize,
    unsent: Option<Box<Unsent>>,
    unanswered: SmallVec<[Appending; 3]>,
    longest_at_node: Duration,
    sent_at: Instant,
    /// Large appends queue behind each other, so their times say little of a node.
    is_small: bool,
    /// A backlog of small appends may share the bulk lane with large ones. It may leave a copy, but blames no node.
    is_urgent: bool,
    /// Since when only one copy has owed its answer.
    others_answered_at: Option<Instant>,
}

impl Answers {
    /// Has the append signed, and sends it once that is done and all earlier ones have left. Returns whether it has left.
    pub fn poll_sent(&mut self, cx: &mut Context<'_>, have_earlier_left: bool) -> bool {
        let Some(unsent) = &mut self.unsent else { return have_earlier_left };
        if unsent.slots.poll_unpin(cx).is_pending() || !have_earlier_left {
            return false;
        }
        let slots = Pin::new(&mut unsent.slots).take_output().expect("it is ready");
        self.unanswered =
            unsent.calls.iter().map(|(node, call)| node.append(unsent.lane, call, slots.clone())).collect();
        self.unsent = None;
        true
    }

    /// Yields the longest time that a node took once every copy has the append, or else a node that has refused it. All
    /// earlier appends must have left.
    pub fn poll(&mut self, cx: &mut Context<'_>, now: Instant) -> Poll<Result<Duration, NodeId>> {
        if !self.poll_sent(cx, true) {
            return Poll::Pending;
        }
        let mut refused = None;
        self.unanswered.retain(|Appending { node, answer, .. }| {
            match answer.poll_unpin(cx) {
                Poll::Pending => return true,
                Poll::Ready(Ok((Ok(appended), _))) => {
                    node.note_appended(appended.room, now);
                    node.note_gathered(appended.gathered.get().copied().unwrap_or_default());
                    if self.is_urgent {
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

    pub fn has_left(&self) -> bool {
        self.unsent.is_none()
    }

    pub fn stragglers(&self) -> impl Iterator<Item = &Rc<Node>> {
        self.unanswered.iter().map(|append| &append.node)
    }
}
