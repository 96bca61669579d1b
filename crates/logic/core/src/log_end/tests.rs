use super::Answer::{MarkedLost, Silent};
use super::Trust::{Authoritative, Harmed, Intact};
use super::*;

fn copy(slots: u32, trust: Trust) -> Answer {
    Answer::Fenced(FencedCopy { slots, acknowledged_slots: 0, trust, asked_for: Duration::ZERO })
}

fn end(slots: u32, longest_slots: u32, may_cut_from: impl Into<Option<u32>>) -> End {
    End { slots, longest_slots, may_cut_from: may_cut_from.into() }
}

#[test]
fn one_authoritative_copy_is_enough_to_end_a_log() {
    assert_eq!(decide(&[Silent, copy(2, Intact), copy(9, Authoritative)]), Decision::End(end(9, 9, 2)));
}

// A node hears that an append was acknowledged only with the next.
#[test]
fn one_node_s_word_does_not_cut_off_the_last_append() {
    assert_eq!(decide(&[0, 9, 9].map(|slots| copy(slots, Authoritative))), Decision::End(end(0, 9, 0)));
}

#[test]
fn one_node_of_three_does_not_cut_off_the_end_of_an_unsigned_extent() {
    let decision = decide_unsigned(&[0, 9, 9].map(|slots| copy(slots, Authoritative)));
    assert_eq!(decision, Decision::NeedsOperator(end(9, 9, 0)));
}

#[test]
fn an_unsigned_extent_ends_unaided_only_if_all_its_copies_agree() {
    let (short, long) = (copy(4, Authoritative), copy(9, Authoritative));
    assert_eq!(decide_unsigned(&[long, long, MarkedLost]), Decision::End(end(9, 9, 9)));
    assert_eq!(decide_unsigned(&[short, long]), Decision::NeedsOperator(end(9, 9, 4)));
    assert_eq!(decide_unsigned(&[short, Silent]), Decision::NeedsOperator(end(4, 4, 4)));
    assert_eq!(decide_unsigned(&[short, short, long]), Decision::NeedsOperator(end(4, 4, 4)));
    let gone_back = copy(0, Intact);
    assert_eq!(decide_unsigned(&[gone_back, gone_back, long]), Decision::NeedsOperator(end(9, 9, 0)));
}

#[test]
fn a_rolled_back_copy_does_not_shorten_the_log() {
    assert_eq!(decide(&[0, 9, 4].map(|slots| copy(slots, Intact))), Decision::End(end(9, 9, 0)));
}

#[test]
fn without_an_authoritative_copy_a_silent_one_is_waited_for_until_it_is_marked_lost() {
    assert_eq!(decide(&[copy(4, Intact), Silent]), Decision::Wait(None));
    assert_eq!(decide(&[copy(4, Intact), MarkedLost]), Decision::End(end(4, 4, 4)));
}

#[test]
fn no_log_is_ended_or_cut_without_an_intact_copy() {
    for (answers, left) in
        [([copy(0, Harmed); 2], 0), ([copy(4, Harmed), MarkedLost], 4), ([MarkedLost; 2], 0)]
    {
        assert_eq!(decide(&answers), Decision::NeedsOperator(end(left, left, None)));
    }
    assert_eq!(decide(&[copy(9, Harmed), copy(2, Harmed), copy(4, Intact)]), Decision::End(end(9, 9, 4)));
}

#[test]
fn two_intact_copies_stand_in_for_a_silent_one_but_an_emptied_copy_does_not_count() {
    assert_eq!(decide(&[copy(4, Intact), copy(5, Intact), Silent]), Decision::Wait(Some(end(5, 5, 4))));
    assert_eq!(decide(&[copy(4, Intact), copy(0, Harmed), Silent]), Decision::Wait(None));
}
