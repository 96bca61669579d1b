//! Every combination of what may have become of an extent's copies, for the case that `Takeover` leaves out: a
//! node that lies. The answers are made as nodes send them, so their conversion is checked too.

use std::collections::BTreeSet;

use weir_core::compat::Added;
use weir_core::log_end::{Answer, Decision, End, Trust, decide, end_without};
use weir_wire::node::Fenced;

/// One more slot was sent, and may have reached any of the copies.
const ACKNOWLEDGED: u32 = 2;

/// What a copy answers, and whether that takes one of the faults that the policy tolerates.
type Fate = (Answer, bool);

fn said(slots: u32, trust: Trust) -> Fenced {
    Fenced {
        slots,
        acknowledged_slots: 0,
        is_authoritative: trust == Trust::Authoritative,
        intact: trust >= Trust::Intact,
        recalls_deletion: Added::default(),
        asked_for: Added::default(),
        is_sealed: Added::default(),
    }
}

fn fate(fenced: Fenced, is_fault: bool) -> Fate {
    (Answer::Fenced(fenced.into()), is_fault)
}

fn usual_fates() -> Vec<Fate> {
    let mut fates = vec![(Answer::MarkedLost, true), (Answer::Silent, true)];
    for slots in ACKNOWLEDGED..=ACKNOWLEDGED + 1 {
        let up = Fenced { acknowledged_slots: slots - 1, ..said(slots, Trust::Authoritative) };
        fates.extend([fate(up, false), fate(said(slots, Trust::Intact), false)]);
    }
    for slots in 0..ACKNOWLEDGED {
        fates.extend([Trust::Harmed, Trust::Intact].map(|trust| fate(said(slots, trust), true)));
    }
    fates
}

/// Returns every length that is `kept` in some combination with fewer faults than copies.
fn lengths(fates: &[Fate], kept: fn(End) -> u32) -> BTreeSet<u32> {
    let mut lengths = BTreeSet::new();
    for copies in [2, 3] {
        for number in 0..fates.len().pow(copies) {
            let chosen =
                Vec::from_iter((0..copies).map(|nth| fates[number / fates.len().pow(nth) % fates.len()]));
            if chosen.iter().all(|&(_, is_fault)| is_fault) {
                continue;
            }
            lengths.extend(match decide(&Vec::from_iter(chosen.iter().map(|&(answer, _)| answer))) {
                Decision::End(end) => Some(kept(end)),
                Decision::Wait(end) => end.filter(|_| !chosen.contains(&(Answer::Silent, false))).map(kept),
                Decision::NeedsOperator(_) => None,
            });
        }
    }
    lengths
}

#[test]
fn no_lie_of_a_node_shortens_a_signed_log() {
    let mut fates = usual_fates();
    for slots in 0..=ACKNOWLEDGED + 1 {
        for acknowledged_slots in 0..=ACKNOWLEDGED + 1 {
            fates.push(fate(Fenced { acknowledged_slots, ..said(slots, Trust::Authoritative) }, true));
        }
    }
    let lengths = |kept| lengths(&fates, kept);
    assert_eq!(lengths(|end| end.longest_slots), [ACKNOWLEDGED, ACKNOWLEDGED + 1].into());
    assert!(lengths(|end| end.slots).contains(&0), "the longest copy need not have been kept");
}

/// Every node has restarted. The silent ones may be sound, and any number of the others may have gone back.
#[test]
fn a_cold_start_shortens_no_log_that_any_copy_has_unless_that_copy_is_excused() {
    let answers = [said(0, Trust::Intact), said(0, Trust::Harmed), said(ACKNOWLEDGED, Trust::Intact)];
    let fates =
        Vec::from_iter(answers.map(|it| Answer::Fenced(it.into())).into_iter().chain([Answer::Silent]));
    let mut goes_on_wrongly = false;
    for (number, excused) in (0..fates.len().pow(3)).flat_map(|number| (0..8).map(move |it| (number, it))) {
        let answers = [0, 1, 2].map(|nth| fates[number / fates.len().pow(nth) % fates.len()]);
        let is_excused = |nth: usize| excused >> nth & 1 == 1;
        let may_have_it =
            |nth: usize| answers[nth].fenced().map_or(!is_excused(nth), |it| it.slots == ACKNOWLEDGED);
        if (0..3).any(may_have_it) {
            assert!(
                end_without(decide, &answers, is_excused).is_none_or(|end| end.slots == ACKNOWLEDGED),
                "{answers:?}"
            );
            goes_on_wrongly |= matches!(decide(&answers), Decision::Wait(Some(End { slots: 0, .. })));
        }
        let is_all_heard = (0..3).all(|nth| answers[nth] != Answer::Silent || is_excused(nth));
        let is_any_intact = answers.iter().filter_map(Answer::fenced).any(|it| it.is_believed());
        assert_eq!(
            end_without(decide, &answers, is_excused).is_some(),
            is_all_heard && is_any_intact,
            "{answers:?}"
        );
    }
    assert!(goes_on_wrongly, "a cell that is to go on takes that risk");
}
