//! Keeps a mover's requests within the share of a cell's spindles that its leader has given it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::Mutex;
use weir_host::{Host, Instant};

/// What a request is taken to cost a spindle.
const SEEK_SECONDS: f32 = 0.008;
const BYTES_PER_SECOND: f32 = 150e6;
/// A spindle that takes a log spends this long on seeks, for each second in which it writes.
const SEEKS_PER_STREAM: f32 = 1.15;
/// Each read counts this much in the average of how quick reads are.
const WEIGHT_OF_READ: f32 = 0.125;
/// Time that has gone unused is made up for, this far back.
const CATCH_UP: Duration = Duration::from_millis(20);
/// A share is never so small that one request waits for longer.
const LONGEST_GAP: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub enum Use {
    /// One that is answered within half a seek has needed none, and costs only its bytes.
    Reading,
    /// Flash answers it, and the spindles of all its copies pay later. They take a log in large pieces, however it was written.
    Writing { copies: u8 },
    /// It stores next to nothing.
    Trimming,
}

/// One shipment's way to the share.
#[derive(Default)]
pub struct Pace {
    shared: Rc<Shared>,
    /// Only one of its requests is in the common queue, so shipments take turns however many each has.
    turn: Mutex<()>,
}

#[derive(Default)]
struct Shared {
    spindles: Cell<Option<f32>>,
    /// The share of recent reads that have needed no seek.
    quick_share: Cell<f32>,
    /// Only the next request has a time, so a new share counts at once.
    next: Mutex<Instant>,
}

impl Pace {
    pub fn set(&self, spindles: Option<f32>) {
        self.shared.spindles.set(spindles);
    }

    pub fn for_another_shipment(&self) -> Self {
        Self { shared: self.shared.clone(), turn: Mutex::default() }
    }

    /// Makes the `request` when its turn has come.
    pub async fn run<T>(&self, host: &Host, kind: Use, bytes: u32, request: impl AsyncFnOnce() -> T) -> T {
        let turn = self.turn.lock().await;
        self.shared.admit(host, kind, bytes).await;
        drop(turn);
        let (began, answer) = (host.now(), request().await);
        if let Use::Reading = kind {
            let beyond_bytes = (host.now() - began).as_secs_f32() - bytes as f32 / BYTES_PER_SECOND;
            let is_quick = f32::from(u8::from(beyond_bytes < SEEK_SECONDS / 2.0));
            self.shared.quick_share.update(|average| average + (is_quick - average) * WEIGHT_OF_READ);
        }
        answer
    }
}

impl Shared {
    async fn admit(&self, host: &Host, kind: Use, bytes: u32) {
        let mut next = self.next.lock().await;
        let Some(spindles) = self.spindles.get() else { return };
        if *next > host.now() {
            host.sleep_until(*next).await;
        }
        let streaming = bytes as f32 / BYTES_PER_SECOND;
        let seconds = match kind {
            Use::Reading => streaming + SEEK_SECONDS * (1.0 - self.quick_share.get()),
            Use::Writing { copies } => f32::from(copies) * streaming * (1.0 + SEEKS_PER_STREAM),
            Use::Trimming => 0.0,
        };
        let gap = Duration::try_from_secs_f32(seconds / spindles);
        let earliest = Instant(host.now().0.saturating_sub(CATCH_UP.as_nanos() as u64));
        *next = (*next).max(earliest) + gap.map_or(LONGEST_GAP, |gap| gap.min(LONGEST_GAP));
    }
}
