//! This gateway's one verdict on a node, which its reads and its logs share. [`probing`](super::probing) and
//! [`lag`](super::lag) bring the evidence.
//!
//! The controller takes a second or more to miss a node, so each gateway judges for itself too. However long a node's
//! queue, something keeps coming out of it. So silence shows within the [deadline](crate::cell::yardstick) that a node has
//! stopped, and one that is heard from is only busy, unless it is slow all by itself. To read around busy nodes would add to the load.

use std::time::Duration;

use weir_wire::node::Probe;

use super::Node;
use super::probing::LONGEST_PROBE;

/// A node that has been probed is silent after this long without a sign of life.
pub const SILENT_AFTER: Duration = Duration::from_millis(12);
/// A probe that takes this long has met a queue, however far pauses have stretched the deadline.
pub const SURELY_BEHIND_AFTER: Duration = Duration::from_millis(220);
/// Flash that works has answered within this many deadlines, however long its queue.
const DEADLINES_UNTIL_STALLED: u32 = 3;
/// In an overload a node may be silent for this many, behind what others have sent it.
const DEADLINES_IN_AN_OVERLOAD: u32 = 8;
const FALSE_ALARM_REMEMBERED_FOR: Duration = Duration::from_secs(10);

/// What to expect of a node, for either reads or appends. The worst that holds is given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    #[default]
    Prompt,
    /// It has a queue, or a crowded journal. It is waited for, but new extents would do better elsewhere.
    Behind,
    /// It may have stopped, or only paused. Logs get ready to leave it.
    Silent,
    /// It keeps answering later than the others, and is gone around where that costs little.
    Late,
    /// Nobody waits for it who has a choice.
    Away,
}

/// What is known while a probe of reads has no answer.
#[derive(Clone, Copy)]
pub struct Wait {
    pub waited: Duration,
    /// For how long nothing at all has come from the node, as far as something was owed.
    pub silent_for: Duration,
    /// Whether another node has answered a call that was sent well after the probe, and after this node was last heard. A
    /// queue in the gateway's own network cannot cause that, since it delivers in order.
    pub is_overtaken: bool,
    /// Whether the node itself has answered a later read, so that the probe waits for its flash and in no link.
    pub is_passed_over: bool,
    /// Whether other nodes have answered later calls, and hardly any has lately been in trouble. Load would hardly hit only one.
    pub is_alone: bool,
    /// Whether the cell is overloaded, and this node has shown that too.
    pub is_overloaded: bool,
}

impl Wait {
    pub fn verdict(self, deadline: Duration) -> Verdict {
        let patience = if self.is_overloaded {
            LONGEST_PROBE.min(deadline * DEADLINES_IN_AN_OVERLOAD)
        } else {
            deadline
        };
        let longest = match () {
            _ if self.is_alone => deadline,
            _ if self.is_passed_over => LONGEST_PROBE.min(deadline * DEADLINES_UNTIL_STALLED),
            _ => LONGEST_PROBE,
        };
        match () {
            _ if self.silent_for >= if self.is_overtaken { patience } else { LONGEST_PROBE } => Verdict::Away,
            _ if self.waited >= longest && !self.is_overloaded => Verdict::Away,
            _ if self.is_overtaken && !self.is_overloaded => Verdict::Silent,
            _ if self.waited >= deadline.min(SURELY_BEHIND_AFTER) => Verdict::Behind,
            _ => Verdict::Prompt,
        }
    }
}

impl Node {
    /// Returns the verdict for reads or for appends. It leaves out what the controller says.
    pub fn verdict(&self, kind: Probe) -> Verdict {
        let probed = self.probes.verdict_on_reads();
        if kind == Probe::Read {
            return if self.is_late_with_reads() { probed.max(Verdict::Late) } else { probed };
        }
        match () {
            _ if probed == Verdict::Away || (probed != Verdict::Behind && self.has_stalled()) => {
                Verdict::Away
            }
            _ if self.is_late() => Verdict::Late,
            _ if probed == Verdict::Silent => Verdict::Silent,
            _ if self.is_behind_with_appends() => Verdict::Behind,
            _ => Verdict::Prompt,
        }
    }

    /// Whether its journal has taken nothing for long. If most nodes are behind, there is nowhere better to go.
    fn has_stalled(&self) -> bool {
        self.probes.appends_fail_since.get().is_some_and(|since| {
            let waited = self.host.now() - since.max(self.appended_at.get());
            waited > self.yardstick.deadline() * DEADLINES_UNTIL_STALLED && self.yardstick.most_keep_up()
        })
    }

    /// Whether it has been late even with a probe of its reads, without falling silent.
    pub fn is_busy(&self) -> bool {
        self.probes.verdict_on_reads() == Verdict::Behind
    }

    /// To read around a node in an overload only moves its queue to others, so they may never all be busy at once. One
    /// that is silent counts until the controller misses it too.
    pub(in crate::cell) fn shows_overload(&self) -> bool {
        let is_recent = |at| self.host.now() - at < FALSE_ALARM_REMEMBERED_FOR;
        let is_doubted = self.is_unresponsive() && self.is_up() && self.probes.owed_since.get().is_some();
        self.is_busy() || is_doubted || self.probes.false_alarm_at.get().is_some_and(is_recent)
    }

    pub(in crate::cell) fn is_behind_with_appends(&self) -> bool {
        self.probes.appends_fail_since.get().is_some() || self.has_crowded_journal()
    }

    /// Whether the node has stopped answering this gateway, or cannot be reached.
    pub fn is_unresponsive(&self) -> bool {
        self.probes.verdict_on_reads() == Verdict::Away
    }

    /// Whether all reads should start elsewhere. A busy node's heartbeats may well be late too, so in an overload the
    /// controller is not believed about it.
    pub fn is_ejected(&self) -> bool {
        match self.probes.verdict_on_reads() {
            Verdict::Away => true,
            Verdict::Behind if self.yardstick.is_overloaded() => false,
            _ => !self.is_up(),
        }
    }

    /// Whether clients' reads should start elsewhere. A node that is only late can still be asked for its hot blocks.
    pub fn is_read_around(&self) -> bool {
        self.is_ejected() || self.is_late_with_reads()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEADLINE: Duration = Duration::from_millis(55);

    fn silent(ms: u64) -> Wait {
        let waited = Duration::from_millis(ms);
        Wait {
            waited,
            silent_for: waited,
            is_overtaken: true,
            is_passed_over: false,
            is_alone: false,
            is_overloaded: false,
        }
    }

    fn heard(ms: u64) -> Wait {
        Wait { silent_for: Duration::ZERO, is_overtaken: false, ..silent(ms) }
    }

    #[test]
    fn a_silent_node_is_away_at_the_deadline_and_a_busy_one_only_much_later() {
        let verdicts =
            [silent(50), silent(55), heard(50), heard(1900), heard(2000)].map(|it| it.verdict(DEADLINE));
        assert_eq!(
            verdicts,
            [Verdict::Silent, Verdict::Away, Verdict::Prompt, Verdict::Behind, Verdict::Away]
        );
    }

    #[test]
    fn a_node_whose_flash_hangs_is_away_although_its_spindles_answer() {
        let passed_over = |ms| Wait { is_passed_over: true, ..heard(ms) }.verdict(DEADLINE);
        assert_eq!([160, 165].map(passed_over), [Verdict::Behind, Verdict::Away]);
    }

    #[test]
    fn a_node_that_trickles_while_all_others_are_prompt_is_away_at_the_deadline() {
        let alone = |ms| Wait { is_alone: true, ..heard(ms) }.verdict(DEADLINE);
        assert_eq!([50, 55].map(alone), [Verdict::Prompt, Verdict::Away]);
    }

    #[test]
    fn no_node_is_blamed_while_no_other_is_quicker_unless_that_lasts() {
        let like_others = |ms| Wait { is_overtaken: false, ..silent(ms) }.verdict(DEADLINE);
        assert_eq!([1500, 2000].map(like_others), [Verdict::Behind, Verdict::Away]);
    }

    #[test]
    fn in_an_overload_only_a_long_silence_makes_a_node_away() {
        let verdict = |wait| Wait { is_overloaded: true, ..wait }.verdict(DEADLINE);
        let verdicts = [heard(1500), silent(400), silent(440)].map(verdict);
        assert_eq!(verdicts, [Verdict::Behind, Verdict::Behind, Verdict::Away]);
    }
}
