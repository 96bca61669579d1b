//! What the tries of one call may have done. A refusal speaks only for the try that gets it.
//!
//! A leader that has begun a change, or has been deposed during one, answers as a standby does. Standbys are asked with
//! every call, so their answers are ignored, but only if one controller has led both just before the call and at its end.

use std::cell::Cell;

use weir_rpc::LinkError;

pub struct Tries {
    /// How many may have reached each controller.
    sent: Vec<Cell<u32>>,
    has_lost_an_answer: Cell<bool>,
    former_leader: Option<usize>,
}

impl Tries {
    pub fn new(controllers: usize, former_leader: Option<usize>) -> Self {
        Self { sent: vec![Cell::new(0); controllers], has_lost_an_answer: Cell::new(false), former_leader }
    }

    pub fn note_begun(&self, at: usize) {
        self.sent[at].update(|sent| sent + 1);
    }

    /// A try that is answered with a stamp has done nothing.
    pub fn note_stamp(&self, at: usize) {
        self.sent[at].update(|sent| sent - 1);
    }

    pub fn note_failure(&self, at: usize, why: &LinkError) {
        use LinkError::{Misfit, NoHandshake, Rejected, Unreachable, Untrusted};
        match why {
            Unreachable(_) | NoHandshake | Rejected(_) | Untrusted(_) | Misfit(_) => {
                self.sent[at].update(|sent| sent - 1)
            }
            _ => self.has_lost_an_answer.set(true),
        }
    }

    pub fn may_any_have_arrived(&self) -> bool {
        self.sent.iter().any(|sent| sent.get() > 0)
    }

    /// Whether a try may have acted besides the one that the `leader` has answered.
    pub fn may_another_have_acted(&self, leader: usize) -> bool {
        let has_asked_others = self.sent.iter().enumerate().any(|(at, sent)| at != leader && sent.get() > 0);
        self.has_lost_an_answer.get()
            || self.sent[leader].get() > 1
            || (self.former_leader != Some(leader) && has_asked_others)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tried(at: &[usize]) -> Tries {
        let tries = Tries::new(3, Some(0));
        at.iter().for_each(|&at| tries.note_begun(at));
        tries
    }

    #[test]
    fn only_a_leader_can_have_acted() {
        assert!(!tried(&[0, 1, 2, 1, 2]).may_another_have_acted(0));
        assert!(tried(&[0, 1, 2, 0]).may_another_have_acted(0));
        assert!(tried(&[0, 1, 2]).may_another_have_acted(1));

        let beside_a_dead_leader = tried(&[0, 1]);
        beside_a_dead_leader.note_failure(0, &LinkError::NoHandshake);
        assert!(!beside_a_dead_leader.may_another_have_acted(1));
        beside_a_dead_leader.note_begun(2);
        assert!(beside_a_dead_leader.may_another_have_acted(1), "the third may have led in between");
    }
}
