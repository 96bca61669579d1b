//! Decides where an extent ends when its writer has gone without sealing it. A gateway's takeover, the controller's
//! rescue and the model all call [`decide`].
//!
//! The end must not be before the last acknowledged slot. A copy that has been wiped, rolled back or damaged looks
//! merely short, so a log is ended only on the word of an [intact](Trust::Intact) copy. An empty disk, a damaged slot, a
//! forgotten node and silence prove nothing. A copy that no fault has touched is intact, so within the policy's
//! tolerance there is always one.

#[cfg(test)]
mod tests;
mod unsigned;

use std::time::Duration;

pub use unsigned::decide_unsigned;

/// What one copy has answered to a fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    Fenced(FencedCopy),
    /// The operator has given the node up with `weir node forget`. A node that is only lost counts as silent.
    MarkedLost,
    Silent,
}

impl Answer {
    pub fn fenced(&self) -> Option<FencedCopy> {
        if let Answer::Fenced(copy) = self { Some(*copy) } else { None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FencedCopy {
    pub slots: u32,
    /// The node knows that at least this many were acknowledged.
    pub acknowledged_slots: u32,
    pub trust: Trust,
    /// For how long the node has kept getting fences for this copy.
    pub asked_for: Duration,
}

/// What a copy's length proves, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Trust {
    /// The node has other disks, or knows of a loss that could touch the copy. Its length proves nothing.
    Harmed,
    /// The node has restarted on the disks that took the appends. The copy is short only if one was rolled back unnoticed.
    Intact,
    /// The node has been up since the extent was opened, and has lost nothing. The copy has every acknowledged slot.
    Authoritative,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    End(End),
    /// A silent copy must be heard, or an operator must say to [go on without it](end_without). If an end is given, a cell that
    /// is to [go on](crate::AfterBlackout::GoOn) takes it once the silent copies' nodes are lost.
    Wait(Option<End>),
    /// No copy is silent, and the end is still not proved. This is what is left, if an operator accepts the loss.
    NeedsOperator(End),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct End {
    pub slots: u32,
    /// The length of the longest copy. Where slots are signed, nodes are not trusted, and those up to here are kept too.
    /// A node may claim more than it was given, but it cannot sign that.
    pub longest_slots: u32,
    /// From here on the log may be cut at a slot that no copy can supply. An intact copy never had those slots, so they
    /// were never acknowledged.
    pub may_cut_from: Option<u32>,
}

impl FencedCopy {
    /// Whether the copy is believed whatever the others say, so that there is no use in asking it again.
    pub fn is_believed(&self) -> bool {
        self.trust >= Trust::Intact
    }
}

/// Decides the end from one answer for each copy, in the order of the layout.
pub fn decide(answers: &[Answer]) -> Decision {
    let copies = || answers.iter().filter_map(Answer::fenced);
    let believed = || copies().filter(FencedCopy::is_believed);

    let acknowledged_slots = copies().map(|copy| copy.acknowledged_slots).max().unwrap_or(0);
    let longest_slots = copies().map(|copy| copy.slots).max().unwrap_or(0);
    let may_cut_from = believed().map(|copy| copy.slots.max(acknowledged_slots)).min();
    let longest = End { slots: longest_slots, longest_slots, may_cut_from };

    let authoritative = believed().filter(|copy| copy.trust == Trust::Authoritative);
    let is_any_silent = answers.contains(&Answer::Silent);
    match (authoritative.map(|copy| copy.slots).min(), believed().count(), is_any_silent) {
        // What the shortest authoritative copy lacks was never acknowledged, and now that it is fenced never will be.
        (Some(slots), _, _) if slots >= acknowledged_slots => Decision::End(End { slots, ..longest }),
        (None, 1.., false) => Decision::End(longest),
        // For both to have been rolled back, with the third lost, is one fault more than three copies survive.
        (None, 2.., true) => Decision::Wait(Some(longest)),
        // Too few are believed. Or a copy knows that more was acknowledged than an authoritative one has, so one lies.
        (_, _, true) => Decision::Wait(None),
        (_, _, false) => Decision::NeedsOperator(longest),
    }
}

/// Returns the end, if the `rule` can tell it without the silent copies that an operator has excused. They are given by their
/// places in the layout. That word never stands in for an intact copy.
pub fn end_without(
    rule: fn(&[Answer]) -> Decision,
    answers: &[Answer],
    is_excused: impl Fn(usize) -> bool,
) -> Option<End> {
    let heard = answers.iter().enumerate().map(|(nth, &answer)| match answer {
        Answer::Silent if is_excused(nth) => Answer::MarkedLost,
        answer => answer,
    });
    if let Decision::End(end) = rule(&Vec::from_iter(heard)) { Some(end) } else { None }
}
