//! Decides where an extent ends when its writer has gone without sealing it.
//!
//! The end must not be before the last acknowledged slot. An *authoritative* copy, whose node has been up ever since
//! the extent was opened, has every such slot and knows that it does. Any other copy may have been wiped, rolled
//! back or damaged, and then looks merely short. So a log is ended only on the word of an *intact* copy, whose disks
//! are those that took the appends, and have lost nothing that they know of. An empty disk, a damaged slot, a forgotten
//! node and silence prove nothing. A copy that no fault has touched is intact, so within the policy's tolerance there is
//! always one.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::{Incarnation, PieceId};
use weir_host::Instant;

use crate::node::Fenced;

/// An open extent lists this as the incarnation of a *spare*, which is a copy that was made of another while the end
/// could not be told. No node ran as that incarnation, so a spare keeps the slots but is never intact.
pub const SPARE: Incarnation = Incarnation(0);

/// Whoever has only just begun to wait for a copy gives it this long, however long others have waited.
const OWN_WAIT: Duration = Duration::from_secs(3);
/// A wait for a copy counts as unbroken across a pause of this length.
const LEAST_MEMORY: Duration = Duration::from_secs(60);

/// What one copy has answered to a fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Answer {
    Fenced(Fenced),
    /// The operator has given the node up with `weir node forget`. A node that is only lost counts as silent.
    MarkedLost,
    Silent,
}

impl Answer {
    pub fn fenced(&self) -> Option<Fenced> {
        if let Answer::Fenced(fenced) = self { Some(*fenced) } else { None }
    }
}

/// Returns what the answers are worth if the extent is open only in a backup. It may have been sealed and encoded
/// since, and a copy that has been deleted looks like one that was never written. Nor does it show any more that a copy
/// whose disks have been rolled back unnoticed is short. So the open copy of a node that has restarted is believed only
/// if all the others are sure too. A silent node is not: it may have been drained since, and switched off.
/// The `spares` come last, and have no say.
pub fn after_restore(answers: &[Answer], spares: usize) -> Vec<Answer> {
    let is_sure =
        |copy: Fenced| copy.intact && (copy.slots > 0 || copy.recalls_deletion.get() == Some(&true));
    let are_all_sure = answers.iter().rev().skip(spares).all(|answer| answer.fenced().is_some_and(is_sure));
    // Version 8 does not say whether a piece is sealed.
    let stands_alone =
        |copy: Fenced| copy.is_authoritative || copy.slots > 0 && copy.is_sealed.get() != Some(&false);
    let weigh = |&answer| match answer {
        Answer::Fenced(copy) if !(are_all_sure || is_sure(copy) && stands_alone(copy)) => {
            Answer::Fenced(Fenced { is_authoritative: false, intact: false, ..copy })
        }
        other => other,
    };
    answers.iter().map(weigh).collect()
}

/// Finds the end from one answer for each copy. Returns `None` if the answers do not decide it yet.
pub fn find_end(answers: &[Answer]) -> Option<u32> {
    let copies = || answers.iter().filter_map(Answer::fenced);
    // What the shortest authoritative copy lacks was never acknowledged, and now that it is fenced never will be.
    let shortest_authoritative = copies().filter(|copy| copy.is_authoritative).map(|copy| copy.slots).min();
    match shortest_authoritative {
        // If another copy knows that more was acknowledged, one of the two lies, and nothing shows which.
        Some(end) => copies().all(|copy| copy.acknowledged_slots <= end).then_some(end),
        None => longest_left(answers).filter(|_| copies().any(|copy| copy.intact)),
    }
}

/// Finds the end of an extent that has a key, whose nodes may lie. No copy is then cut short on another's word. A node
/// may claim more than it was given, but it cannot sign those slots, so they are never taken for data.
pub fn find_signed_end(answers: &[Answer]) -> Option<u32> {
    find_end(answers)?;
    answers.iter().filter_map(Answer::fenced).map(|copy| copy.slots).max()
}

/// Returns how much of the extent is left, once no copy is silent. Without an intact copy that may be less than was
/// acknowledged, so it is the end only if an operator accepts that.
pub fn longest_left(answers: &[Answer]) -> Option<u32> {
    let longest = answers.iter().filter_map(Answer::fenced).map(|copy| copy.slots).max().unwrap_or(0);
    (!answers.contains(&Answer::Silent)).then_some(longest)
}

/// Decides the end when the silent copy's node has been lost. Each of two intact copies has every acknowledged slot,
/// unless it has been rolled back unnoticed. For both to be, with the third lost, is one fault more than three
/// copies promise to survive. A node that is only slow to boot is no fault, so it must not be passed over.
pub fn presume_end(answers: &[Answer]) -> Option<u32> {
    let copies = || answers.iter().filter_map(Answer::fenced);
    // An authoritative copy has decided the end already, unless it is disputed, and no wait settles that.
    let is_enough =
        copies().filter(|copy| copy.intact).count() >= 2 && !copies().any(|copy| copy.is_authoritative);
    copies().map(|copy| copy.slots).max().filter(|_| is_enough)
}

/// Returns for how long all the intact copies have been asked for their ends, by whomever. Their nodes count that, so
/// no change of owner, restart of a gateway or failover begins it again.
pub fn asked_for(answers: &[Answer]) -> Duration {
    let intact = answers.iter().filter_map(Answer::fenced).filter(|copy| copy.intact);
    intact.map(|copy| copy.asked_for.get().copied().unwrap_or_default()).min().unwrap_or_default()
}

/// Whether a copy has been silent for the `limit`, going by the caller's own wait and by [`asked_for`].
pub fn has_waited_out(own_wait: Duration, asked_for: Duration, limit: Duration) -> bool {
    own_wait >= limit || (own_wait >= OWN_WAIT && asked_for >= limit)
}

/// How long the ends of copies have been waited for. This outlives the takeovers that wait.
#[derive(Default)]
pub struct Awaited {
    /// When each copy was first and last waited for.
    copies: BTreeMap<PieceId, (Instant, Instant)>,
    pruned_at: Instant,
}

impl Awaited {
    /// Notes a wait, and returns how long ago it began. A pause ends it only if that is longer than both `memory`
    /// and a minute.
    pub fn note(&mut self, now: Instant, piece: PieceId, memory: Duration) -> Duration {
        let is_recent = |last: Instant| now - last <= memory.max(LEAST_MEMORY);
        if !is_recent(self.pruned_at) {
            self.copies.retain(|_, &mut (_, last)| is_recent(last));
            self.pruned_at = now;
        }
        let earlier = self.copies.get(&piece).filter(|&&(_, last)| is_recent(last));
        let first = earlier.map_or(now, |&(first, _)| first);
        self.copies.insert(piece, (first, now));
        now - first
    }
}

/// Returns the slot from which on the log may be cut, where no copy can supply it. Those are the slots that an intact
/// copy never had, and that were therefore never acknowledged.
pub fn unacknowledged_from(answers: &[Answer]) -> Option<u32> {
    let copies = || answers.iter().filter_map(Answer::fenced);
    let shortest_intact = copies().filter(|copy| copy.intact).map(|copy| copy.slots).min()?;
    Some(copies().map(|copy| copy.acknowledged_slots).fold(shortest_intact, u32::max))
}

#[cfg(test)]
mod tests {
    use weir_core::compat::Added;

    use super::*;

    fn copy(slots: u32, is_authoritative: bool) -> Answer {
        Answer::Fenced(Fenced {
            slots,
            acknowledged_slots: 0,
            is_authoritative,
            intact: true,
            recalls_deletion: Default::default(),
            asked_for: Default::default(),
            is_sealed: Default::default(),
        })
    }

    fn harmed(slots: u32) -> Answer {
        Answer::Fenced(Fenced {
            slots,
            acknowledged_slots: 0,
            is_authoritative: false,
            intact: false,
            recalls_deletion: Default::default(),
            asked_for: Default::default(),
            is_sealed: Default::default(),
        })
    }

    #[test]
    fn one_authoritative_copy_is_enough() {
        assert_eq!(find_end(&[Answer::Silent, copy(2, false), copy(9, true)]), Some(9));
    }

    // A node hears that an append was acknowledged only with the next.
    #[test]
    fn one_node_s_word_does_not_cut_off_the_last_append() {
        assert_eq!(find_signed_end(&[copy(0, true), copy(9, true), copy(9, true)]), Some(9));
    }

    // S2: what is left of it.
    #[test]
    #[should_panic(expected = "one node has cut off the last append")]
    fn one_node_s_word_does_not_cut_off_the_end_of_an_extent_from_before_version_9() {
        let end = find_end(&[copy(0, true), copy(9, true), copy(9, true)]);
        assert!(end.is_none_or(|end| end == 9), "one node has cut off the last append");
    }

    #[test]
    fn a_rolled_back_copy_does_not_shorten_the_log() {
        assert_eq!(find_end(&[copy(0, false), copy(9, false), copy(4, false)]), Some(9));
    }

    #[test]
    fn without_an_authoritative_copy_a_silent_one_is_waited_for_until_it_is_marked_lost() {
        assert_eq!(find_end(&[copy(4, false), Answer::Silent]), None);
        assert_eq!(find_end(&[copy(4, false), Answer::MarkedLost]), Some(4));
    }

    #[test]
    fn no_log_is_ended_or_cut_without_an_intact_copy() {
        for answers in [[harmed(0), harmed(0)], [harmed(4), Answer::MarkedLost], [Answer::MarkedLost; 2]] {
            assert_eq!((find_end(&answers), unacknowledged_from(&answers)), (None, None));
        }
        let answers = [harmed(9), harmed(2), copy(4, false)];
        assert_eq!((find_end(&answers), unacknowledged_from(&answers)), (Some(9), Some(4)));
    }

    #[test]
    fn after_a_restore_one_restarted_node_does_not_prove_that_an_extent_is_empty() {
        let recalls_deletion = Added::always(true);
        let unsure = copy(0, false);
        let sure = Answer::Fenced(Fenced { recalls_deletion, ..unsure.fenced().unwrap() });
        let end = |answers: &[Answer]| find_end(&after_restore(answers, 0));
        assert_eq!([end(&[sure, unsure, unsure]), end(&[sure, Answer::MarkedLost])], [None; 2]);
        assert_eq!(end(&[sure, sure, unsure]), None, "both may have been rolled back, and the third emptied");
        assert_eq!(end(&[sure, sure, Answer::MarkedLost]), None);
        assert_eq!(presume_end(&after_restore(&[sure, sure, Answer::Silent], 0)), None);
        assert_eq!(find_end(&after_restore(&[sure, sure, harmed(0)], 1)), Some(0), "a spare is no witness");
        assert_eq!([end(&[sure; 3]), end(&[sure])], [Some(0); 2]);
    }

    fn end_beside_a_deleted_copy(is_sealed: Added<9, bool>) -> Option<u32> {
        let restarted = Answer::Fenced(Fenced { is_sealed, ..copy(8, false).fenced().unwrap() });
        find_end(&after_restore(&[restarted, harmed(0)], 0))
    }

    #[test]
    fn after_a_restore_one_restarted_node_proves_where_an_extent_ends_only_if_its_piece_is_sealed() {
        let said = |is_sealed| Added::always(is_sealed);
        assert_eq!([false, true].map(said).map(end_beside_a_deleted_copy), [None, Some(8)]);
    }

    // P49: a node of version 8 does not say whether its piece is sealed.
    #[test]
    #[should_panic(expected = "its disks may have been rolled back")]
    fn one_restarted_node_proves_no_end_after_a_restore_before_an_upgrade_is_finished() {
        assert_eq!(end_beside_a_deleted_copy(Added::default()), None, "its disks may have been rolled back");
    }

    #[test]
    fn two_intact_copies_stand_in_for_a_silent_one_but_an_emptied_copy_does_not_count() {
        assert_eq!(presume_end(&[copy(4, false), copy(5, false), Answer::Silent]), Some(5));
        assert_eq!(presume_end(&[copy(4, false), harmed(0), Answer::Silent]), None);
        assert_eq!(presume_end(&[copy(4, false), Answer::Silent]), None);
    }
}
