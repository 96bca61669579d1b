//! The last hour of latency and repair. Each process with a dashboard keeps its own, so that it outlives a failover.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use serde::Serialize;
use weir_commands::status::Status;
use weir_core::Term;
use weir_host::{Host, Instant};
use weir_wire::types::latency::Latencies;

use crate::dashboard::Source;

const BETWEEN_POINTS: Duration = Duration::from_secs(5);
const KEPT_FOR: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Point {
    seconds_ago: u64,
    /// These cover all requests since the point before, and are zero if there were none.
    read_p99_seconds: f32,
    write_p99_seconds: f32,
    degraded_bytes: u64,
}

#[derive(Default)]
pub struct History {
    /// The oldest comes first. Their ages are filled in when they are read.
    points: VecDeque<(Instant, Point)>,
    /// The totals at the last point, unless there has been a gap since.
    totals: Option<(Term, Latencies)>,
    now: Instant,
}

impl History {
    pub fn record(host: &Host, source: Rc<Source>) -> Rc<RefCell<Self>> {
        let (history, clock) = (Rc::<RefCell<Self>>::default(), host.clone());
        let shared = history.clone();
        host.spawn(async move {
            loop {
                clock.sleep(BETWEEN_POINTS).await;
                let status = source.status().await.ok();
                history.borrow_mut().note(clock.now(), status);
            }
        });
        shared
    }

    /// Adds a point from a status. Without a status, the history has a gap.
    fn note(&mut self, now: Instant, status: Option<Status>) {
        let earlier = self.totals.take();
        self.now = now;
        self.points.retain(|(at, _)| now - *at <= KEPT_FOR);
        let Some(Status { term, latencies, load, degraded_bytes, .. }) = status else { return };
        let count = |totals: &Latencies| totals.reads.count() + totals.writes.count();
        // A new controller counts from zero, so there are then only the last few seconds to go by.
        let recent = earlier
            .filter(|(then, totals)| *then == term && count(totals) <= count(&latencies))
            .map_or(load.latencies, |(_, totals)| latencies.since(&totals));
        let [read_p99_seconds, write_p99_seconds] =
            [recent.reads, recent.writes].map(|histogram| histogram.quantile(0.99).as_secs_f32());
        self.points
            .push_back((now, Point { seconds_ago: 0, read_p99_seconds, write_p99_seconds, degraded_bytes }));
        self.totals = Some((term, latencies));
    }

    pub fn points(&self) -> Vec<Point> {
        self.points
            .iter()
            .map(|&(at, point)| Point { seconds_ago: (self.now - at).as_secs(), ..point })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn status(term: u64, read_millis: &[u64]) -> Option<Status> {
        let mut status = Status { term: Term(term), ..Status::default() };
        read_millis.iter().for_each(|&millis| status.latencies.reads.record(Duration::from_millis(millis)));
        Some(status)
    }

    #[test]
    fn each_point_has_only_its_own_requests_and_an_hour_is_kept() {
        let (mut history, at) =
            (History::default(), |seconds| Instant::default() + Duration::from_secs(seconds));
        let statuses = [status(1, &[]), status(1, &[500]), status(1, &[500, 1]), None, status(2, &[900; 3])];
        (0..).step_by(5).zip(statuses).for_each(|(seconds, status)| history.note(at(seconds), status));
        let seen = |history: &History| -> Vec<_> {
            history.points().iter().map(|point| (point.seconds_ago, point.read_p99_seconds > 0.1)).collect()
        };
        assert_eq!(seen(&history), [(20, false), (15, true), (10, false), (0, false)]);
        history.note(at(3612), None);
        assert_eq!(seen(&history), [(3592, false)]);
    }
}
