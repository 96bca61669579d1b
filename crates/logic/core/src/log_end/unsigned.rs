//! Ends an extent that has no signatures, in a cluster that does not believe its nodes.
//!
//! Nothing stored tells whether a short copy denies an acknowledged append, or a long one has made one up.

use super::{Answer, Decision, End, Trust, decide};

/// Like [`decide`], but only an operator can end the log unless every copy that has not been given up has the same length.
pub fn decide_unsigned(answers: &[Answer]) -> Decision {
    let decision = decide(answers);
    let (Decision::End(end) | Decision::Wait(Some(end)) | Decision::NeedsOperator(end)) = decision else {
        return decision;
    };
    let copies = || answers.iter().filter_map(Answer::fenced);
    if !answers.contains(&Answer::Silent) && copies().all(|copy| copy.slots == end.longest_slots) {
        return decision;
    }
    // Of two authoritative copies one is honest, so nothing that both lack was acknowledged.
    let authoritative = copies().filter(|copy| copy.trust == Trust::Authoritative);
    let mut lengths = Vec::from_iter(authoritative.map(|copy| copy.slots));
    lengths.sort_unstable();
    let slots = lengths.get(1).copied().unwrap_or(end.longest_slots);
    Decision::NeedsOperator(End { slots, longest_slots: slots, ..end })
}
