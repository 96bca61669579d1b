//! Remembers, for status, the clients of one volume that were lately disconnected for trying to write.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use weir_core::VolumeId;
use weir_host::Instant;
use weir_wire::types::writers::{AttachmentId, ShutOuts, WriteRefusal};

/// A count beyond this tells an operator nothing more.
const MAX_COUNTED: usize = 100;
/// A client that only has to connect again is reported if it has not repeated its write after this long.
const BACK_WITHIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct ShutOutLog {
    last: Option<ShutOut>,
    superseded_at: VecDeque<Instant>,
    /// For each attachment that had to connect again, the offset of a write that it has not repeated yet. That it connects is
    /// no good sign by itself, since a QEMU with no `reconnect-delay` does so too, after it has failed the write.
    awaited: BTreeMap<AttachmentId, (u64, ShutOut)>,
}

type ShutOut = (Instant, String, WriteRefusal);

impl ShutOutLog {
    pub fn await_repeat(&mut self, by: AttachmentId, offset: u64, shut_out: ShutOut) {
        self.awaited.entry(by).or_insert((offset, shut_out));
    }

    pub fn note_write(&mut self, by: AttachmentId, offset: u64) {
        if self.awaited.get(&by).is_some_and(|&(awaited, _)| awaited == offset) {
            self.awaited.remove(&by);
        }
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
        for (_, (_, (at, client, reason))) in
            self.awaited.extract_if(.., |_, (_, (at, ..))| now - *at > BACK_WITHIN)
        {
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
