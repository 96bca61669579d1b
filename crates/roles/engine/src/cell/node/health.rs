//! This gateway's judgement of one node's health, as a pure state machine. [`probing`](super::probing) feeds it.
//!
//! The controller takes a second or more to suspect a node, so each gateway judges for itself too. A *healthy* node
//! that is late becomes *suspect*, and is probed. If it fails a probe, new extents *avoid* it until it has passed a
//! few in a row. It is *ejected*, so that reads go around it, only if it was the probe of reads that it failed: a
//! node that is merely behind with its journal still reads well, and going around it would add to everyone's load.
//!
//! Ejection is capped. While many nodes are slow the cell is in *panic mode*, and none is ejected for being slow.

use std::time::Duration;

use weir_host::{Backoff, Instant};

pub const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// This spaces probes that are answered, but late. In an overload, every gateway is probing every node that it uses.
pub const WHILE_SLOW: Backoff = Backoff { first: PROBE_INTERVAL, longest: Duration::from_secs(2) };
const PROBES_TO_RETURN: u32 = 3;
/// A node that has just passed a probe is not probed again for this long.
const HEALTHY_FOR: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Healthy { since: Instant },
    Suspect(Suspicion),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Suspicion {
    avoided_since: Option<Instant>,
    is_ejected: bool,
    /// How many probes in a row have passed for reads, and how many for both reads and appends.
    reads_passed: u32,
    both_passed: u32,
    /// How many probes of reads in a row were late, although the node was heard from.
    times_slow: u32,
    /// Whether the probe of reads that is under way has run out of time, or else the last one did.
    are_reads_late: bool,
    /// Whether the node was slow and has since sent nothing at all. That ejects it even in panic mode.
    is_silent: bool,
}

/// The outcome of a read probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadProbe {
    Prompt,
    /// The probe was late, but the [reference probe](crate::cell::reference_probe) was no quicker.
    AsLateAsOthers,
    LaterThanOthers,
    Refused,
}

#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// An answer to some request is late.
    Late,
    Disconnected,
    /// The probe of reads has run out of time, and it is not known yet whether other nodes are quicker.
    ReadProbeLate,
    /// The controller says that the node is up in a new process. What the last one did says nothing about it.
    Restarted,
    Probed {
        reads: ReadProbe,
        appends_passed: bool,
        in_panic_mode: bool,
    },
    /// The wait for the last probe's answer is over. The node is slow if that answer was late, although other
    /// messages came from the node.
    Timed {
        is_slow: bool,
    },
    /// The cell has been found to be in panic mode.
    PanicMode,
    FellSilent,
    HeardAgain,
}

impl Default for Health {
    fn default() -> Self {
        Health::Healthy { since: Instant::default() }
    }
}

impl Health {
    #[must_use]
    pub fn after(self, event: Event, now: Instant) -> Health {
        let mut node = match (self, event) {
            (Health::Suspect(node), _) => node,
            (Health::Healthy { since }, Event::Late) if now - since > HEALTHY_FOR => Suspicion::default(),
            (Health::Healthy { .. }, Event::Disconnected) => Suspicion::default(),
            (Health::Healthy { .. }, _) => return self,
        };
        match event {
            Event::Late => {}
            Event::Disconnected => {
                node.avoided_since.get_or_insert(now);
                node.is_ejected = true;
            }
            Event::ReadProbeLate => node.are_reads_late = true,
            Event::Restarted => {
                node.reads_passed = PROBES_TO_RETURN - 1;
                node.both_passed = PROBES_TO_RETURN - 1;
            }
            Event::Probed { reads, appends_passed, in_panic_mode } => {
                node.are_reads_late = matches!(reads, ReadProbe::AsLateAsOthers | ReadProbe::LaterThanOthers);
                let reads_passed = match reads {
                    ReadProbe::Prompt | ReadProbe::AsLateAsOthers => true,
                    ReadProbe::LaterThanOthers => in_panic_mode && self.is_slow(),
                    ReadProbe::Refused => false,
                };
                return node.after_probe(reads_passed, appends_passed, now);
            }
            Event::Timed { is_slow } => node.times_slow = if is_slow { node.times_slow + 1 } else { 0 },
            Event::PanicMode => node.is_ejected &= !self.is_slow(),
            Event::FellSilent => node.is_silent = true,
            Event::HeardAgain => node.is_silent = false,
        }
        Health::Suspect(node)
    }

    fn suspicion(&self) -> Option<&Suspicion> {
        if let Health::Suspect(node) = self { Some(node) } else { None }
    }

    pub fn is_healthy(&self) -> bool {
        self.suspicion().is_none()
    }

    /// Returns since when new extents have been kept off the node, if they are.
    pub fn avoided_since(&self) -> Option<Instant> {
        self.suspicion()?.avoided_since
    }

    /// Whether reads should go around the node.
    pub fn is_unresponsive(&self) -> bool {
        self.suspicion().is_some_and(|node| node.is_ejected || node.is_silent)
    }

    pub fn has_late_read_probe(&self) -> bool {
        self.suspicion().is_some_and(|node| node.are_reads_late)
    }

    pub fn is_slow(&self) -> bool {
        self.suspicion().is_some_and(|node| node.times_slow > 0)
    }

    pub fn pause_before_next_probe(&self) -> Duration {
        WHILE_SLOW.after(self.suspicion().map_or(0, |node| node.times_slow))
    }
}

impl Suspicion {
    fn after_probe(mut self, reads_passed: bool, appends_passed: bool, now: Instant) -> Health {
        self.reads_passed = if reads_passed { self.reads_passed + 1 } else { 0 };
        self.both_passed = if reads_passed && appends_passed { self.both_passed + 1 } else { 0 };
        match self.reads_passed {
            0 => self.is_ejected = true,
            PROBES_TO_RETURN.. => self.is_ejected = false,
            _ => {}
        }
        if self.both_passed == 0 {
            self.avoided_since.get_or_insert(now);
        } else if self.avoided_since.is_none() || self.both_passed >= PROBES_TO_RETURN {
            return Health::Healthy { since: now };
        }
        Health::Suspect(self)
    }
}

/// Whether so many of a cell's nodes are alive but slow that reading around one would only make the others slower.
pub fn is_panic_mode(slow_nodes: usize, all_nodes: usize) -> bool {
    slow_nodes > (all_nodes / 3).max(2)
}

#[cfg(test)]
mod tests {
    use super::Event::{Disconnected, FellSilent, HeardAgain, Late, PanicMode, Restarted, Timed};
    use super::ReadProbe::{AsLateAsOthers, LaterThanOthers, Prompt};
    use super::*;

    const PASS: Event = probed(Prompt, true);

    const fn probed(reads: ReadProbe, appends_passed: bool) -> Event {
        Event::Probed { reads, appends_passed, in_panic_mode: false }
    }

    fn after(events: &[Event]) -> Health {
        let now = Instant::default() + Duration::from_secs(1);
        events.iter().fold(Health::default(), |health, &event| health.after(event, now))
    }

    #[test]
    fn a_late_node_that_is_no_later_than_others_is_healthy_again_at_once() {
        assert!(!after(&[Late]).is_healthy() && !after(&[Late]).is_unresponsive());
        assert!(after(&[Late, probed(AsLateAsOthers, true), Late]).is_healthy());
    }

    #[test]
    fn an_ejected_node_returns_only_after_three_probes_in_a_row() {
        let failure = probed(LaterThanOthers, true);
        assert!(after(&[Late, failure, PASS, PASS, failure, PASS, PASS]).is_unresponsive());
        assert!(after(&[Disconnected, failure, PASS, PASS]).is_unresponsive());
        assert!(after(&[Disconnected, PASS, PASS, PASS]).is_healthy());
    }

    #[test]
    fn a_node_that_has_restarted_returns_after_one_probe() {
        assert!(after(&[Disconnected, Restarted]).is_unresponsive());
        assert!(after(&[Disconnected, Restarted, PASS]).is_healthy());
    }

    #[test]
    fn a_node_that_is_late_only_with_appends_is_avoided_but_still_read_from() {
        let health = after(&[Late, probed(Prompt, false)]);
        assert!(health.avoided_since().is_some() && !health.is_unresponsive());
    }

    #[test]
    fn panic_mode_brings_back_a_slow_node_but_not_a_dead_or_a_silent_one() {
        let late = [Late, probed(LaterThanOthers, true)];
        let then = |events: &[Event]| after(&[&late, events].concat()).is_unresponsive();
        assert!(!then(&[Timed { is_slow: true }, PanicMode]));
        assert!(then(&[Timed { is_slow: false }, PanicMode]));
        assert!(then(&[Timed { is_slow: true }, FellSilent, PanicMode]));
        assert!(!then(&[Timed { is_slow: true }, FellSilent, PanicMode, HeardAgain]));
    }
}
