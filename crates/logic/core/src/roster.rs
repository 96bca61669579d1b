//! Who the recorders are, and how many of them each step needs. The product and the model share this arithmetic.
//!
//! Every rule here makes two groups overlap: those that have saved a change and those that a later leader hears, or
//! those that know of a leader running ahead and those that say that none has.

use serde::{Deserialize, Serialize};

use crate::AfterBlackout;

/// The most failure domains that any policy can lose.
const MOST_FAILURES: usize = 2;
/// This many domains outlast two that are away together with two whose disks have gone back.
pub const MAX_RECORDER_DOMAINS: usize = 3 * MOST_FAILURES + 1;

/// One set of recorders.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Panel<M> {
    members: Vec<M>,
    /// Every failure domain among them has this many.
    per_domain: u8,
    /// The members whose copies an operator has declared gone for good.
    given_up: Vec<M>,
}

/// The recorders of a cell. While they are being changed, each step needs its number of both panels.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster<M> {
    pub present: Panel<M>,
    pub next: Option<Panel<M>>,
}

/// What a new leader has heard from a recorder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hearing {
    /// It is silent, has not found its disks, or has a copy that cannot be read.
    Nothing,
    /// It has all its disks and no copy, or an operator has left its copy out.
    Blank,
    /// It has shown no copy, and an operator has said to go on by what the others have.
    Excused,
    /// It has a copy, but that may have gone back while the recorder was stopped.
    AfterRestart,
    Certain,
}

impl<M> Default for Roster<M> {
    fn default() -> Self {
        Self { present: Panel { members: Vec::new(), per_domain: 1, given_up: Vec::new() }, next: None }
    }
}

impl<M: Clone + Ord> Panel<M> {
    pub fn new(mut members: Vec<M>, per_domain: u8) -> Self {
        members.sort();
        assert!(members.is_sorted_by(|a, b| a < b), "no recorder counts twice");
        assert!(
            per_domain > 0 && members.len().is_multiple_of(per_domain.into()),
            "domains have as many each"
        );
        Self { members, per_domain, given_up: Vec::new() }
    }

    /// Returns the members that have not been given up.
    pub fn members(&self) -> impl Iterator<Item = &M> {
        self.members.iter().filter(|member| !self.given_up.contains(member))
    }

    pub fn per_domain(&self) -> usize {
        self.per_domain.max(1).into()
    }

    pub fn domains(&self) -> usize {
        self.members.len() / self.per_domain()
    }

    /// Returns how many must have a change for it to be saved. From four domains on they span three, so they outlast any
    /// policy. From five on, two domains can be done without.
    pub fn savers(&self) -> usize {
        let all = self.members.len();
        majority(all).max(all.saturating_sub(MOST_FAILURES * self.per_domain()))
    }

    /// Whether it outlasts fewer failures than the other, for writes or for reads.
    pub fn is_weaker_than(&self, other: &Self) -> bool {
        self.domains() < other.domains().min(2 * MOST_FAILURES + 1)
    }

    /// Returns how many must know that a leader runs ahead. The others are then too few to save for another store's leader.
    fn warned(&self) -> usize {
        self.members.len() + 1 - self.savers()
    }

    /// Returns how many may have gone back unnoticed, without harm.
    fn may_go_back(&self) -> usize {
        self.per_domain() * if self.domains() < MAX_RECORDER_DOMAINS { 1 } else { MOST_FAILURES }
    }

    fn count(&self, holds: impl Fn(&M) -> bool) -> usize {
        self.members().filter(|member| holds(member)).count()
    }

    pub fn is_saved(&self, has_it: impl Fn(&M) -> bool) -> bool {
        let needed = self.savers().saturating_sub(self.given_up.len());
        self.count(has_it) >= needed.max(majority(self.members().count()))
    }

    fn has_heard_enough(&self, hearing: impl Fn(&M) -> Hearing) -> bool {
        let unheard =
            self.count(|member| !matches!(hearing(member), Hearing::AfterRestart | Hearing::Certain));
        // To excuse all of those is to take the others' disks for current.
        let is_vouched_for = unheard == self.count(|member| hearing(member) == Hearing::Excused);
        let may_go_back = if is_vouched_for { 0 } else { self.may_go_back() };
        let gone_back = self.count(|member| hearing(member) == Hearing::AfterRestart).min(may_go_back);
        unheard == 0 || unheard + self.given_up.len() + gone_back < self.savers()
    }

    fn is_cold(&self, hearing: impl Fn(&M) -> Hearing) -> bool {
        let certain = self.count(|member| hearing(member) == Hearing::Certain);
        self.members.len() - certain >= self.savers()
            && self.members().any(|member| hearing(member) == Hearing::Nothing)
    }
}

fn majority(all: usize) -> usize {
    (all / 2 + 1).min(all)
}

impl<M: Clone + Ord> Roster<M> {
    pub fn panels(&self) -> impl Iterator<Item = &Panel<M>> {
        [&self.present].into_iter().chain(&self.next)
    }

    pub fn members(&self) -> std::collections::BTreeSet<&M> {
        self.panels().flat_map(Panel::members).collect()
    }

    /// Whether a change that these recorders have would be found by every later leader.
    pub fn is_saved(&self, has_it: impl Fn(&M) -> bool) -> bool {
        self.panels().all(|panel| panel.is_saved(&has_it))
    }

    /// Whether a silent member may be the only one that still has the last change, because no member of the quorum that saved
    /// it need have kept running. See [`AfterBlackout`](crate::AfterBlackout).
    pub fn is_cold(&self, hearing: impl Fn(&M) -> Hearing) -> bool {
        self.panels().any(|panel| panel.is_cold(&hearing))
    }

    /// Whether some recorder that has been heard has each change that was ever saved under this roster, unless more disks
    /// have gone back than the roster outlasts.
    pub fn has_heard_enough(&self, hearing: impl Fn(&M) -> Hearing) -> bool {
        self.panels().all(|panel| panel.has_heard_enough(&hearing))
    }

    /// Whether a term may begin on the best copy that has been shown. That is the same whether the store has it already, or is
    /// to be recovered from it.
    pub fn lets_begin(&self, after_blackout: AfterBlackout, hearing: impl Fn(&M) -> Hearing) -> bool {
        self.has_heard_enough(&hearing) && (after_blackout == AfterBlackout::GoOn || !self.is_cold(&hearing))
    }

    /// Whether a leader may let gateways read by changes that are not saved, once these recorders know that it does.
    pub fn may_run_ahead(&self, is_warned: impl Fn(&M) -> bool) -> bool {
        self.panels().all(|panel| panel.count(&is_warned) >= panel.warned().min(panel.members().count()))
    }

    /// Whether a gateway has a lease, if these recorders have extended it.
    pub fn gives_lease(&self, agrees: impl Fn(&M) -> bool) -> bool {
        self.is_saved(agrees)
    }

    /// The same, once no leader has renewed the lease for a long time. Any one recorder can then recall it.
    pub fn gives_late_lease(&self, agrees: impl Fn(&M) -> bool) -> bool {
        self.members().into_iter().all(agrees)
    }

    /// Whether a gateway can have no lease from the recorders, if it has none from these.
    pub fn recalls_lease(&self, has_recalled: impl Fn(&M) -> bool) -> bool {
        self.may_run_ahead(has_recalled)
    }

    /// Whether no leader can have run ahead, if these recorders say that none has.
    pub fn rules_out_running_ahead(&self, denies_it: impl Fn(&M) -> bool) -> bool {
        self.panels().all(|panel| panel.members.len() - panel.count(&denies_it) < panel.warned())
    }

    /// Whether the members that are left could recall every lease. Otherwise those that have been given up are a quorum,
    /// for all that they know.
    pub fn recalls_every_lease(&self) -> bool {
        self.panels().all(|panel| panel.members().count() >= panel.warned())
    }

    /// Returns whether that has changed anything.
    pub fn give_up(&mut self, member: &M) -> bool {
        let was_counted = self.members().contains(member);
        for panel in [&mut self.present].into_iter().chain(&mut self.next) {
            if panel.members().any(|counted| counted == member) {
                panel.given_up.push(member.clone());
            }
        }
        was_counted
    }

    pub fn has_given_up_any(&self) -> bool {
        self.panels().any(|panel| !panel.given_up.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns each roster that a cell can have, with its number of domains, and of recorders in each.
    fn rosters() -> impl Iterator<Item = (Roster<u32>, u32, u32)> {
        let shapes = (1..=7).map(|domains| (domains, 1)).chain((3..=5).map(|domains| (domains, 2)));
        shapes.map(|(domains, each)| {
            let present = Panel::new((0..domains * each).collect(), each as u8);
            (Roster { present, next: None }, domains, each)
        })
    }

    fn among(group: u32) -> impl Fn(&u32) -> bool {
        move |member| group >> member & 1 == 1
    }

    fn heard_if(is_heard: impl Fn(&u32) -> bool, how: Hearing) -> impl Fn(&u32) -> Hearing {
        move |member| if is_heard(member) { how } else { Hearing::Nothing }
    }

    #[test]
    fn whoever_must_know_and_whoever_is_asked_overlap_by_more_than_may_have_gone_back() {
        for (roster, domains, each) in rosters() {
            let groups = |suffices: &dyn Fn(u32) -> bool| {
                Vec::from_iter((0..1 << (domains * each)).filter(|&it| suffices(it)))
            };
            let least_overlap = |some: &[u32], others: &[u32]| {
                some.iter()
                    .flat_map(|one| others.iter().map(move |other| (one & other).count_ones()))
                    .min()
                    .unwrap()
            };
            let savers = groups(&|group| roster.is_saved(among(group)));
            let heard = |how| groups(&|group| roster.has_heard_enough(heard_if(among(group), how)));
            assert!(least_overlap(&savers, &heard(Hearing::Certain)) > 0);
            let gone_back = each * [0, 0, 1, 1, 1, 1, 1, 2][domains as usize];
            assert!(least_overlap(&savers, &heard(Hearing::AfterRestart)) > gone_back, "{roster:?}");

            let warned = groups(&|group| roster.may_run_ahead(among(group)));
            assert!(least_overlap(&warned, &savers) > 0, "{roster:?}");
            assert!(
                least_overlap(&warned, &groups(&|group| roster.rules_out_running_ahead(among(group)))) > 0
            );
        }
    }

    #[test]
    fn the_domains_that_a_policy_leaves_have_every_saved_change_and_can_serve_reads() {
        for (roster, domains, each) in rosters().filter(|&(_, domains, _)| domains >= 3) {
            let without = |lost: u32| move |member: &u32| *member >= lost * each;
            // A policy needs a domain more than it has copies.
            let lost = (domains - 2).min(2);
            assert!(roster.has_heard_enough(heard_if(without(lost), Hearing::Certain)), "{roster:?}");
            assert!(roster.may_run_ahead(without(lost)), "{roster:?}");
            assert!(roster.is_saved(without(if domains < 5 { 1 } else { 2 })), "{roster:?}");
        }
    }

    #[test]
    fn a_start_is_cold_only_if_a_member_is_silent_and_a_quorum_has_failed() {
        use Hearing::*;
        for (roster, domains, each) in rosters().filter(|&(_, domains, each)| domains * each <= 7) {
            for number in 0..4u32.pow(domains * each) {
                let hearing = |member: &u32| {
                    [Nothing, Blank, AfterRestart, Certain][(number >> (2 * member) & 3) as usize]
                };
                let is_any_silent = (0..domains * each).any(|member| hearing(&member) == Nothing);
                let may_all_have_forgotten = roster.is_saved(|member| hearing(member) != Certain);
                assert_eq!(roster.is_cold(hearing), is_any_silent && may_all_have_forgotten);
            }
        }
    }

    #[test]
    fn a_word_lets_a_cold_start_go_on_without_any_members_that_are_no_quorum() {
        for (roster, domains, each) in rosters() {
            for away in 1..1u32 << (domains * each) {
                let lets_begin = |how| {
                    let hearing =
                        |member: &u32| if among(away)(member) { how } else { Hearing::AfterRestart };
                    roster.lets_begin(AfterBlackout::Wait, hearing)
                };
                assert!(!lets_begin(Hearing::Nothing));
                assert_eq!(lets_begin(Hearing::Excused), !roster.is_saved(among(away)));
            }
        }
    }

    /// A gateway that is cut off does not hear that recorders have been given up.
    #[test]
    fn whoever_gives_a_lease_and_whoever_recalls_it_overlap_unless_a_whole_quorum_has_been_given_up() {
        for (roster, domains, each) in rosters() {
            let (everybody, mut later) = (0..1u32 << (domains * each), roster.clone());
            for given_up in 0..roster.present.savers() as u32 {
                let recalls = Vec::from_iter(everybody.clone().filter(|&it| later.recalls_lease(among(it))));
                for known in [&roster, &later] {
                    let mut gives = everybody.clone().filter(|&it| known.gives_lease(among(it)));
                    assert!(gives.all(|one| recalls.iter().all(|other| one & other != 0)), "{later:?}");
                }
                later.give_up(&given_up);
            }
        }
    }

    #[test]
    fn giving_up_a_recorder_lets_the_others_save_but_excuses_no_silent_one() {
        let mut roster = Roster { present: Panel::new(vec![0, 1, 2, 3, 4], 1), next: None };
        let is_left = |member: &u32| *member >= 3;
        assert!(roster.give_up(&0) && !roster.give_up(&0) && roster.give_up(&1));
        assert!(roster.is_saved(is_left) && !roster.has_heard_enough(heard_if(is_left, Hearing::Certain)));
        roster.give_up(&2);
        assert!(roster.has_heard_enough(heard_if(is_left, Hearing::AfterRestart)));
    }
}
