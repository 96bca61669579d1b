//! How many nodes can reach this controller, so that a leader that few can reach gives way to one that more can.
//!
//! Every node says hello to every controller. The leader records its count in the store, and each standby compares
//! that with its own. A takeover for this reason always improves the leader's count, so controllers that are all
//! badly connected do not take turns.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_decisions::records::{MAX_NODES, Reach};
use weir_host::Instant;
use weir_metastore::Fitness;
use weir_wire::control::HEARTBEAT_INTERVAL;

/// Three hellos have been missed by then.
const HEARD_FOR: Duration = HEARTBEAT_INTERVAL.saturating_mul(3);

/// When each node was last heard from.
#[derive(Default)]
pub struct Callers {
    direct: BTreeMap<String, Instant>,
    relayed: BTreeMap<String, Instant>,
    /// How many nodes reached the leader directly at the last comparison.
    leaders_direct: u32,
}

impl Callers {
    pub fn note_hello(&mut self, node: &str, now: Instant) {
        note(&mut self.direct, node, now);
    }

    /// A node that sends heartbeats and no hellos counts as relayed. It is, or else its link loses large packets.
    pub fn note_heartbeat(&mut self, node: &str, now: Instant) {
        note(&mut self.relayed, node, now);
    }

    /// Compares this standby with the leader. One whose count has just risen is busy or starting, and not cut off.
    pub fn compare_with(&mut self, leader: Reach, now: Instant) -> Fitness {
        let has_risen = std::mem::replace(&mut self.leaders_direct, leader.direct) < leader.direct;
        match fitness(self.reach(now).direct, leader) {
            Fitness::Better if has_risen => Fitness::Equal,
            Fitness::Better if leader.direct == 0 => Fitness::FarBetter,
            fitness => fitness,
        }
    }

    pub fn reach(&mut self, now: Instant) -> Reach {
        self.direct.retain(|_, at| now - *at < HEARD_FOR);
        self.relayed.retain(|_, at| now - *at < HEARD_FOR);
        let only_relayed = self.relayed.keys().filter(|node| !self.direct.contains_key(*node));
        Reach { direct: self.direct.len() as u32, relayed: only_relayed.count() as u32 }
    }
}

fn note(heard: &mut BTreeMap<String, Instant>, node: &str, now: Instant) {
    if let Some(at) = heard.get_mut(node) {
        *at = now;
    } else if heard.len() < MAX_NODES && node.len() <= u8::MAX.into() {
        heard.insert(node.into(), now);
    }
}

/// Compares a standby that `direct` nodes reach with the leader. A few relayed nodes are not worth a failover.
fn fitness(direct: u32, leader: Reach) -> Fitness {
    let (direct, leader_direct) = (u64::from(direct), u64::from(leader.direct));
    let leader_total = leader_direct + u64::from(leader.relayed);
    // A node on the machine of a leader with a wrong MTU greets no standby, and must not keep that leader in office.
    let is_far_ahead = direct > leader_direct && 3 * (direct - leader_direct) >= leader_total;
    // A single node that has trouble with the leader may have it with each in turn.
    let may_be_one_nodes_fault = leader.relayed == 1 && leader_direct > 0;
    if direct > leader_total || is_far_ahead && !may_be_one_nodes_fault {
        Fitness::Better
    } else if direct < leader_direct {
        Fitness::Worse
    } else {
        Fitness::Equal
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_that_has_given_way_does_not_take_over_again_while_the_network_stays_as_it_is() {
        for old in (0..10).flat_map(|direct| (0..10).map(move |relayed| Reach { direct, relayed })) {
            for direct in (0..20).filter(|&direct| fitness(direct, old) == Fitness::Better) {
                for relayed in 0..10 {
                    assert_eq!(fitness(old.direct, Reach { direct, relayed }), Fitness::Worse);
                }
            }
        }
    }

    #[test]
    fn a_standby_is_not_fitter_while_the_leader_keeps_hearing_nodes_again() {
        let (mut standby, now) = (Callers::default(), Instant::default());
        (0..9).for_each(|nth| standby.note_hello(&format!("n{nth}"), now));
        let is_fitter = |direct| standby.compare_with(Reach { direct, relayed: 0 }, now) == Fitness::Better;
        assert_eq!([9, 5, 7, 4, 4].map(is_fitter), [false, true, false, true, true]);
    }

    #[test]
    fn one_relayed_node_in_nine_is_borne_and_six_are_not() {
        assert_eq!(fitness(9, Reach { direct: 8, relayed: 1 }), Fitness::Equal);
        assert_eq!(fitness(9, Reach { direct: 3, relayed: 6 }), Fitness::Better);
    }

    #[test]
    fn one_node_that_greets_only_the_leader_does_not_keep_it_in_office() {
        assert_eq!(fitness(5, Reach { direct: 1, relayed: 5 }), Fitness::Better);
        assert_eq!(fitness(2, Reach { direct: 1, relayed: 2 }), Fitness::Better);
        assert_eq!(fitness(8, Reach { direct: 7, relayed: 2 }), Fitness::Equal);
    }
}
