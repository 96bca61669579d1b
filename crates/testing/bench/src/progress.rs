//! The counters that threads share, and the bar that shows them.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::thread;
use std::time::Duration;

use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use weir_core::size::Size;

use crate::Args;

const REDRAW_EVERY: Duration = Duration::from_millis(100);
/// The rate shown is over this long.
const RATE_WINDOW: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    Connecting,
    Filling,
    Loading,
    ReadingBack,
}

#[derive(Default)]
pub struct Progress {
    threads: usize,
    arrivals: AtomicUsize,
    abandoned: AtomicBool,
    span_bytes: AtomicU64,
    swept_bytes: AtomicU64,
    requests: AtomicU64,
}

impl Progress {
    pub fn new(threads: usize) -> Self {
        Self { threads, ..Self::default() }
    }

    /// Notes that this thread is ready for the next phase, which begins when all are.
    pub fn arrive(&self) {
        self.arrivals.fetch_add(1, SeqCst);
    }

    pub fn phase(&self) -> Phase {
        use Phase::*;
        [Connecting, Filling, Loading, ReadingBack][self.arrivals.load(SeqCst) / self.threads]
    }

    pub fn abandon(&self) {
        self.abandoned.store(true, SeqCst);
    }

    pub fn is_abandoned(&self) -> bool {
        self.abandoned.load(SeqCst)
    }

    pub fn add_span(&self, bytes: u64) {
        self.span_bytes.fetch_add(bytes, Relaxed);
    }

    pub fn add_swept(&self, bytes: u64) {
        self.swept_bytes.fetch_add(bytes, Relaxed);
    }

    pub fn add_request(&self) {
        self.requests.fetch_add(1, Relaxed);
    }

    /// Draws the progress bar until the run `is_over`.
    pub fn show(&self, args: &Args, is_over: impl Fn() -> bool) {
        let style = ProgressStyle::with_template("{prefix:>12} [{bar:32}] {elapsed:>3}  {msg}");
        let bar = ProgressBar::new(1).with_style(style.expect("a valid template").progress_chars("=> "));
        let (mut shown, mut window_start) = (Phase::Connecting, Duration::ZERO);
        while !is_over() {
            let phase = self.phase();
            if std::mem::replace(&mut shown, phase) != phase {
                bar.reset();
                bar.set_message("");
            }
            match phase {
                Phase::Connecting => bar.set_prefix("Connecting"),
                Phase::Filling => self.show_sweep(&bar, if args.no_fill { "Clearing" } else { "Filling" }),
                Phase::ReadingBack => self.show_sweep(&bar, "Reading back"),
                Phase::Loading => self.show_load(&bar, args, &mut window_start),
            }
            thread::sleep(REDRAW_EVERY);
        }
        bar.finish_and_clear();
    }

    fn show_sweep(&self, bar: &ProgressBar, doing: &'static str) {
        let (swept_bytes, span_bytes) = (self.swept_bytes.load(Relaxed), self.span_bytes.load(Relaxed));
        bar.set_prefix(doing);
        bar.set_length(span_bytes);
        bar.set_position(swept_bytes);
        bar.set_message(format!("{} of {}", Size(swept_bytes), Size(span_bytes)));
    }

    fn show_load(&self, bar: &ProgressBar, args: &Args, window_start: &mut Duration) {
        let elapsed = bar.elapsed();
        self.swept_bytes.store(0, Relaxed);
        bar.set_prefix(if elapsed < args.warm_up { "Warming up" } else { "Measuring" });
        bar.set_length(args.warm_up.saturating_add(args.duration).as_millis() as u64);
        bar.set_position(elapsed.as_millis() as u64);
        let window = elapsed.saturating_sub(*window_start);
        if window >= RATE_WINDOW {
            let rate = self.requests.swap(0, Relaxed) as f64 / window.as_secs_f64();
            bar.set_message(format!("{} op/s", HumanCount(rate as u64)));
            *window_start = elapsed;
        }
    }
}
