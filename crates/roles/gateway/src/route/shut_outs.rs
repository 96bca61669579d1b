//! Remembers, for status, the clients of one volume that were lately disconnected for trying to write.

use std::collections::VecDeque;

use weir_core::VolumeId;
use weir_host::Instant;
use weir_wire::writers::{ShutOuts, WriteRefusal};

/// A count beyond this tells an operator nothing more.
const MAX_COUNTED: usize = 100;

#[derive(Default)]
pub struct ShutOutLog {
    last: Option<(Instant, String, WriteRefusal)>,
    superseded_at: VecDeque<Instant>,
}

impl ShutOutLog {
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
        let is_old = |at: Instant| now - at > ShutOuts::REMEMBERED_FOR;
        while self.superseded_at.pop_front_if(|at| is_old(*at)).is_some() {}
        self.last.take_if(|(at, ..)| is_old(*at));
        let (at, last_client, last_reason) = self.last.clone()?;
        let superseded = self.superseded_at.len() as u32;
        Some(ShutOuts { volume, superseded, last_client, last_reason, last_age: now - at })
    }
}
