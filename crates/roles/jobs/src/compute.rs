//! Does the jobs' work on large buffers in short time slices, because the same thread answers clients.
//!
//! All of a node's jobs share one time slice, and then pause together. The pause is a real sleep, because a
//! task that only wakes itself is run again before the runtime looks at its sockets.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use weir_core::Stripe;
use weir_core::slot::{self, SLOT_BYTES};
use weir_host::{Host, Instant};
use weir_wire::node::JobError;

const TIME_SLICE: Duration = Duration::from_micros(150);
const PAUSE: Duration = Duration::from_micros(20);
/// How many slots are processed between two looks at the clock, which takes some tens of microseconds.
const SLICE_SLOTS: usize = 32;

pub struct Compute {
    host: Host,
    phase: Cell<Phase>,
}

#[derive(Clone, Copy)]
enum Phase {
    Working { until: Instant },
    Paused { until: Instant },
}

impl Compute {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), phase: Cell::new(Phase::Paused { until: host.now() }) }
    }

    /// Waits until the jobs may use the thread.
    pub async fn wait_for_time_slice(&self) {
        loop {
            let now = self.host.now();
            match self.phase.get() {
                Phase::Working { until } if now < until => return,
                Phase::Working { .. } => self.phase.set(Phase::Paused { until: now + PAUSE }),
                Phase::Paused { until } if now < until => self.host.sleep_until(until).await,
                Phase::Paused { .. } => return self.phase.set(Phase::Working { until: now + TIME_SLICE }),
            }
        }
    }

    /// Like [`slot::first_damaged`], but in time slices.
    pub async fn first_damaged(&self, slots: &[u8]) -> Option<u32> {
        for slice in slices(slots.len(), SLICE_SLOTS) {
            self.wait_for_time_slice().await;
            if let Some(within) = slot::first_damaged(&slots[slice.clone()]) {
                return Some((slice.start / SLOT_BYTES + within) as u32);
            }
        }
        None
    }

    /// Joins the parts into one buffer. A single part is not copied.
    pub async fn concat(&self, parts: Vec<Bytes>) -> Bytes {
        if let [only] = &parts[..] {
            return only.clone();
        }
        let mut whole = BytesMut::with_capacity(parts.iter().map(Bytes::len).sum());
        for slice in parts.iter().flat_map(|part| part.chunks(SLICE_SLOTS * SLOT_BYTES)) {
            self.wait_for_time_slice().await;
            whole.extend_from_slice(slice);
        }
        whole.freeze()
    }

    /// Like [`weir_erasure::rebuild`], but in time slices. It takes k pieces of one length.
    pub async fn rebuild(
        &self,
        stripe: Stripe,
        have: &[(usize, Bytes)],
        wanted: usize,
    ) -> Result<Bytes, JobError> {
        let length = have[0].1.len();
        let mut whole = BytesMut::with_capacity(length);
        for slice in slices(length, SLICE_SLOTS / stripe.data()) {
            whole.extend_from_slice(&self.rebuild_slice(stripe, have, wanted, slice).await?);
        }
        Ok(whole.freeze())
    }

    /// Whether a piece holds what k others say that it should.
    pub async fn agrees(
        &self,
        stripe: Stripe,
        have: &[(usize, Bytes)],
        (piece, slots): &(usize, Bytes),
    ) -> Result<bool, JobError> {
        for slice in slices(slots.len(), SLICE_SLOTS / stripe.data()) {
            if self.rebuild_slice(stripe, have, *piece, slice.clone()).await? != slots[slice] {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn rebuild_slice(
        &self,
        stripe: Stripe,
        have: &[(usize, Bytes)],
        wanted: usize,
        slice: Range<usize>,
    ) -> Result<Bytes, JobError> {
        self.wait_for_time_slice().await;
        let have: Vec<_> = have.iter().map(|(piece, slots)| (*piece, slots.slice(slice.clone()))).collect();
        weir_erasure::rebuild(stripe, &have, wanted).map_err(|error| {
            tracing::error!(%error, "slots that had been verified cannot be decoded");
            JobError::Inconsistent
        })
    }
}

fn slices(bytes: usize, slice_slots: usize) -> impl Iterator<Item = Range<usize>> {
    let step = slice_slots * SLOT_BYTES;
    (0..bytes).step_by(step).map(move |start| start..bytes.min(start + step))
}
