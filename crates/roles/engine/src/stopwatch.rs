//! Accounts for a request's time, stage by stage.
//!
//! Each request has a stopwatch, which the code that it runs finds through a task-local variable, as it would find a
//! tracing span. Whatever has made the request wait calls [`lap`], which gives the time since the last lap to one stage.
//! So the stages add up to the request's latency, even if it waited for several things at once. A request that never
//! waits for long takes no lap, and reads no clock for this.

use std::cell::Cell;
use std::time::Duration;

use weir_host::{Host, Instant};
use weir_wire::node::Served;
use weir_wire::types::slow::{SLOW, SlowRequests, Stage};

/// A node's time that is shorter says nothing about why a request was slow.
const WORTH_A_LAP: Duration = Duration::from_millis(1);

tokio::task_local! {
    static STOPWATCH: Stopwatch;
}

struct Stopwatch {
    started: Instant,
    last_lap: Cell<Instant>,
    micros: [Cell<u32>; Stage::ALL.len()],
}

/// Runs a request, which arrived at `started`, with a stopwatch of its own.
pub fn time<F: Future>(started: Instant, request: F) -> impl Future<Output = F::Output> {
    STOPWATCH.scope(Stopwatch { started, last_lap: started.into(), micros: Default::default() }, request)
}

/// Gives the time since the last lap to `stage`. It does nothing for work that no request is waiting for.
pub fn lap(stage: Stage, now: Instant) {
    let _ = STOPWATCH.try_with(|watch| {
        let since = watch.last_lap.replace(now.max(watch.last_lap.get()));
        let micros = u32::try_from((now - since).as_micros()).unwrap_or(u32::MAX);
        watch.micros[stage as usize].update(|sum| sum.saturating_add(micros));
    });
}

/// Takes the laps for a node that has just answered, and says that it spent `took` in `stage`. The rest of the call
/// was the network.
pub fn lap_at_node(host: &Host, stage: Stage, took: Duration) {
    if took >= WORTH_A_LAP {
        let now = host.now();
        lap(Stage::Network, Instant(now.0.saturating_sub(took.as_nanos() as u64)));
        lap(stage, now);
    }
}

pub fn lap_for_read(host: &Host, Served { used_spindle, took }: Served) {
    lap_at_node(host, if used_spindle { Stage::Spindle } else { Stage::Flash }, took);
}

/// Gives all the time of `work` to one stage, whatever it waits for inside. If it is dropped, it takes no lap.
pub async fn lap_over<T>(host: &Host, stage: Stage, work: impl Future<Output = T>) -> T {
    let outcome = time(host.now(), work).await;
    lap(stage, host.now());
    outcome
}

/// Returns how long the request has spent in a stage. The network has all the time that no other stage claims.
pub fn time_in(stage: Stage, now: Instant) -> Duration {
    let time = |watch: &Stopwatch| {
        let unclaimed = if stage == Stage::Network { now - watch.last_lap.get() } else { Duration::ZERO };
        Duration::from_micros(watch.micros[stage as usize].get().into()) + unclaimed
    };
    STOPWATCH.try_with(time).unwrap_or_default()
}

/// Returns the request's stages, or `None` if it was not slow.
pub fn stop(now: Instant) -> Option<SlowRequests> {
    STOPWATCH.try_with(|watch| now - watch.started >= SLOW).ok().filter(|&is_slow| is_slow)?;
    lap(Stage::Network, now);
    let micros = STOPWATCH.with(|watch| watch.micros.each_ref().map(|micros| u64::from(micros.get())));
    Some(SlowRequests { count: 1, micros: micros.into() })
}
