//! Counts the slots that calls bring or ask for, by their cause. They are nearly all that a cell puts on its network.

use std::cell::RefCell;

use weir_core::slot;
use weir_wire::node::{Class, NodeCall, Read};
use weir_wire::types::Counters;

#[derive(Default)]
pub struct Traffic(RefCell<Counters>);

impl Traffic {
    pub fn note(&self, call: &NodeCall, payload_bytes: usize) {
        let (counters, bytes) = (&mut *self.0.borrow_mut(), payload_bytes as u64);
        match call {
            NodeCall::Append(..) | NodeCall::CatchUp(..) => counters.appended_bytes += bytes,
            NodeCall::Put(put, _) if put.class.is_repair() => counters.rebuilt_bytes += bytes,
            NodeCall::Put(..) => counters.rewritten_bytes += bytes,
            NodeCall::Read(read, _) => note_read(counters, read),
            NodeCall::Gather(gather, _) => gather.reads.iter().for_each(|read| note_read(counters, read)),
            _ => {}
        }
    }

    pub fn counters(&self) -> Counters {
        *self.0.borrow()
    }
}

fn note_read(counters: &mut Counters, read: &Read) {
    let counter = match read.class {
        Class::Client => &mut counters.asked_for_clients_bytes,
        Class::UrgentRepair | Class::Repair => &mut counters.asked_for_repair_bytes,
        Class::Warming => &mut counters.asked_for_warming_bytes,
        Class::Destage | Class::Background | Class::Scrub => &mut counters.asked_for_rewriting_bytes,
    };
    // The count has not been checked yet.
    *counter = counter.saturating_add(slot::bytes_of(read.count));
}
