//! A snapshot is its volume as it was at one instant, between the request and the answer, and it never changes.
//!
//! Snapshots that were taken together share that instant. It is not known, but it comes after the sending of every
//! write that is found in any of them. Each register is then checked as if it had been read at some time from that
//! bound to the answer. So a snapshot that has a write also has all that were acknowledged before that one was sent,
//! as a disk does after a power cut. Registers may be read in any order, and long afterwards.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use crate::Volume;
use crate::guest::registers::{REGISTERS_PER_BLOCK, Registers};
use crate::history::{Moment, Value};

pub struct Cut {
    not_before: Cell<Moment>,
    answered: Moment,
    members: Vec<Member>,
}

struct Member {
    name: String,
    volume: Rc<Volume>,
    /// What each register has been found to hold.
    found: RefCell<Vec<Option<Value>>>,
}

impl Cut {
    pub fn new(asked: Moment, answered: Moment, snapshots: &[(String, Rc<Volume>)]) -> Self {
        let member = |(name, volume): &(String, Rc<Volume>)| Member {
            name: name.clone(),
            volume: volume.clone(),
            found: vec![None; (volume.blocks * REGISTERS_PER_BLOCK) as usize].into(),
        };
        Self { not_before: asked.into(), answered, members: snapshots.iter().map(member).collect() }
    }

    /// Returns None until all of the snapshot has been read.
    pub fn content(&self, member: usize) -> Option<Vec<Value>> {
        self.members[member].found.borrow().iter().copied().collect()
    }

    /// Panics unless the snapshot may hold this.
    pub fn observe(&self, member: usize, registers: Registers, data: &[u8]) {
        let member = &self.members[member];
        let mut new = Vec::new();
        for (register, value) in member.volume.recognise(registers, data) {
            match member.found.borrow_mut()[register as usize].replace(value) {
                None => new.push((register, value)),
                Some(before) => {
                    assert_eq!(value, before, "register {register} of {} has changed", member.name)
                }
            }
        }
        let mut bound = self.not_before.get();
        self.check(member, new);
        while self.not_before.get() > bound {
            bound = self.not_before.get();
            for member in &self.members {
                let found = member.found.borrow();
                self.check(member, (0..).zip(&*found).filter_map(|(at, value)| Some((at, (*value)?))));
            }
        }
    }

    fn check(&self, member: &Member, found: impl IntoIterator<Item = (u32, Value)>) {
        for (register, value) in found {
            let (from, until) = (self.not_before.get(), self.answered);
            match member.volume.observe_earlier(register, value, from, until) {
                Ok(sent) => self.not_before.set(from.max(sent)),
                Err(why) => panic!(
                    "{} is not its volume at any instant from {:?} to {:?}: {why}",
                    member.name, from.time, until.time
                ),
            }
        }
    }
}
