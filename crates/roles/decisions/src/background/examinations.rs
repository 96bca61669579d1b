//! Has a gateway find out which piece of an extent is false, when a scrub or a job says that they disagree. A scrub
//! also has it compare the copies of each extent that still lacks signatures.
//!
//! No node's word can decide that, and only a gateway may both read slots and check their signatures. Until one has, every
//! piece is kept. One extent is examined at a time, so a node that gives false alarms causes little work. A failover loses
//! nothing, since what a scrub has found is on record, and a job fails again.

use std::collections::{BTreeSet, VecDeque};

use rand::seq::IteratorRandom;
use weir_core::compat::Gate;
use weir_core::{ExtentId, SessionId};
use weir_host::Instant;
use weir_wire::control::{EXAMINED_WITHIN, Notification};
use weir_wire::types::Extent;

use super::refits::lacks_signatures;
use crate::context::Context;
use crate::extents::{Extents, is_open};
use crate::ownership::Sessions;

#[derive(Default)]
pub struct Examinations {
    /// The extents that wait or are being examined, in their order and as a set.
    queue: VecDeque<ExtentId>,
    wanted: BTreeSet<ExtentId>,
    /// Who has been asked about the first of them, and when.
    asked: Option<(SessionId, Instant)>,
}

pub fn can_be_examined(cx: &Context, extent: &Extent) -> bool {
    is_signed(extent) || lacks_signatures(cx, extent)
}

pub fn is_signed(extent: &Extent) -> bool {
    extent.key.get().is_some() && !is_open(extent)
}

impl Examinations {
    pub fn want(&mut self, id: ExtentId) {
        if self.wanted.insert(id) {
            self.queue.push_back(id);
        }
    }

    pub fn is_wanted(&self, id: ExtentId) -> bool {
        self.wanted.contains(&id)
    }

    /// Whether the extent is in the queue, and a gateway is working through that.
    pub fn is_in_hand(&self, id: ExtentId) -> bool {
        self.asked.is_some() && self.wanted.contains(&id)
    }

    pub fn under_way(&self) -> Option<(SessionId, ExtentId)> {
        Some((self.asked?.0, *self.queue.front()?))
    }

    pub fn ask_a_gateway(&mut self, cx: &mut Context, sessions: &mut Sessions, extents: &Extents) {
        let now = cx.now;
        let is_running = |id: &SessionId| sessions.get(id).is_some_and(|it| it.steady_for(now).is_some());
        if let Some((session, since)) = self.asked {
            if is_running(&session) && now - since < 2 * EXAMINED_WITHIN {
                return;
            }
            self.asked = None;
            self.queue.rotate_left(1);
        }
        while let Some(&id) = self.queue.front() {
            let Some(extent) = extents.get(&id).filter(|extent| can_be_examined(cx, extent)) else {
                self.end_first();
                continue;
            };
            if let Some(session) = sessions.keys().copied().filter(is_running).choose(&mut cx.rng) {
                sessions.tell(cx, session, Notification::Examine(Gate::ALWAYS, id.volume, extent.clone()));
                self.asked = Some((session, now));
                tracing::debug!(extent = %id, "having a gateway examine an extent");
            }
            return;
        }
    }

    /// Returns whether this is the answer that was awaited.
    pub fn note_answer(&mut self, session: SessionId, id: ExtentId) -> bool {
        let is_awaited = self.under_way() == Some((session, id));
        if is_awaited {
            self.end_first();
        }
        is_awaited
    }

    fn end_first(&mut self) {
        self.asked = None;
        self.queue.pop_front().inspect(|id| _ = self.wanted.remove(id));
    }
}
