//! Remembers, for status, the clients of one volume that were lately disconnected for trying to write.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use weir_core::VolumeId;
use weir_host::Instant;
use weir_wire::writers::{AttachmentId, ShutOuts, WriteRefusal};

/// A count beyond this tells an operator nothing more.
const MAX_COUNTED: usize = 100;
/// A client that only has to connect again is reported if it has not done so after this long.
const BACK_WITHIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct ShutOutLog {
    last: Option<(Instant, String, WriteRefusal)>,
    superseded_at: VecDeque<Instant>,
    /// The attachments that must connect again, and have not yet.
    awaited: BTreeMap<AttachmentId, (Instant, String, WriteRefusal)>,
}

impl ShutOutLog {
    pub fn await_return(&mut self, now: Instant, of: AttachmentId, client: String, reason: WriteRefusal) {
        self.awaited.insert(of, (now, client, reason));
    }

    pub fn note_return(&mut self, of: AttachmentId) {
        self.awaited.remove(&of);
    }

    pub fn awaits_nobody(&self) -> bool {
        self.awaited.is_empty()
    }

    pub fn note(&mut self, now: Instant, client: String, reason: WriteRefusal) {
        if matches!(reason, WriteRefusal::Superseded | WriteRefusal::Outdated(_)) {
            if self.superseded_at.len() == MAX_COUNTED {
                self.superseded_at.pop_front();
            }
            self.superseded_at.push_back(now);
        }
        self.last = Some((now, client, reason));
    }

    /// Forgets what is old, and returns the rest, if there is any.
    pub fn report(&mut self, volume: VolumeId, now: Instant) -> Option<ShutOuts> {
        for (_, (at, client, reason)) in self.awaited.extract_if(.., |_, (at, ..)| now - *at > BACK_WITHIN) {
            tracing::warn!(%volume, client, "a client was disconnected at a write: {reason}");
            self.last = Some((at, client, reason));
        }
        let is_old = |at: Instant| now - at > ShutOuts::REMEMBERED_FOR;
        while self.superseded_at.pop_front_if(|at| is_old(*at)).is_some() {}
        self.last.take_if(|(at, ..)| is_old(*at));
        let (at, last_client, last_reason) = self.last.clone()?;
        let superseded = self.superseded_at.len() as u32;
        Some(ShutOuts { volume, superseded, last_client, last_reason, last_age: now - at })
    }
}
