//! All that the clients of one volume have done and seen.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use weir_core::Policy;
use weir_host::{Host, Instant, Signal};

use super::Uri;
use super::registers::{self, REGISTERS_PER_BLOCK, Registers};
use crate::check::history::{Anomaly, History, Moment, Value, WriteId};

/// Longer than a packet ever takes, outside a partition.
const CLOSE_ARRIVES_WITHIN: Duration = Duration::from_millis(100);

pub struct Volume {
    pub name: String,
    pub blocks: u32,
    pub policy: Policy,
    pub shared: bool,
    /// Raised as a client hears that a write is durable.
    pub acknowledged: Signal,
    pub(super) tally: RefCell<Tally>,
    host: Host,
    salt: u32,
    events: Cell<u64>,
    /// For each gateway that has been cut off from its clients, until when. It may be late to hear of the hang-up of a
    /// connection that was opened by then.
    cut_off_until: RefCell<BTreeMap<usize, Duration>>,
    histories: RefCell<Vec<History>>,
    /// Who sent each write, and when. By identifier, from 1.
    senders: RefCell<Vec<(Rc<Lifetime>, Moment)>>,
    /// The lowest [generation](super::Uri) that may still write, and when the newest of its connections was opened
    /// that has had a write acknowledged.
    newest_writer: Cell<(u64, Moment)>,
    pub(super) plain_generation: Cell<u64>,
    /// Whether its writers must attach it first.
    pub(crate) needs_attachment: Cell<bool>,
    /// A check of liveness is attaching it. Nothing is promised to a VM whose attachment is ended by force again and
    /// again, so the workload makes no new attachments meanwhile. It goes on trying its old ones.
    pub(crate) is_on_trial: Cell<bool>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub reads: u64,
    pub acknowledged: u64,
    pub refused: u64,
    pub unanswered: u64,
}

/// Of one connection.
pub(super) struct Lifetime {
    pub gateway: usize,
    pub generation: u64,
    /// Before and after its handshake.
    pub opened: Moment,
    pub established: Moment,
    pub closed: Cell<Option<Moment>>,
}

impl Volume {
    pub(crate) fn new(host: &Host, name: &str, blocks: u32, policy: Policy, shared: bool) -> Self {
        Self {
            name: name.into(),
            blocks,
            policy,
            shared,
            acknowledged: Signal::default(),
            tally: RefCell::default(),
            host: host.clone(),
            salt: host.random() as u32,
            events: Cell::new(0),
            cut_off_until: RefCell::default(),
            histories: RefCell::new(vec![History::default(); (blocks * REGISTERS_PER_BLOCK) as usize]),
            senders: RefCell::default(),
            newest_writer: Cell::default(),
            plain_generation: Cell::new(0),
            needs_attachment: Cell::new(false),
            is_on_trial: Cell::new(false),
        }
    }

    pub fn tally(&self) -> Tally {
        *self.tally.borrow()
    }

    pub(super) fn plain_uri(&self, gateway: usize) -> Uri {
        Uri { gateway, export: self.name.clone(), generation: self.plain_generation.get() }
    }

    /// The operator has been told that they are fenced.
    pub(super) fn end_generations_before(&self, generation: u64) {
        self.newest_writer.update(|newest| newest.max((generation, Moment::default())));
    }

    pub(crate) fn note_cut_off(&self, gateway: usize) {
        self.cut_off_until.borrow_mut().insert(gateway, Duration::MAX);
    }

    pub(crate) fn note_healing(&self) {
        let now = self.host.now() - Instant(0);
        self.cut_off_until.borrow_mut().values_mut().for_each(|until| *until = now.min(*until));
    }

    pub(super) fn now(&self) -> Moment {
        self.events.set(self.events.get() + 1);
        Moment { serial: self.events.get(), time: self.host.now() - Instant(0) }
    }

    pub(super) fn data_of(&self, write: WriteId, registers: Registers) -> bytes::Bytes {
        registers::fill(self.salt, write, registers)
    }

    pub(super) fn send(&self, sender: &Rc<Lifetime>, registers: Registers, has_data: bool) -> WriteId {
        let now = self.now();
        self.senders.borrow_mut().push((sender.clone(), now));
        let id = WriteId(self.senders.borrow().len() as u32);
        // No history learns of a write that must not land, so a read that returns it fails the check.
        let registers = if self.has_moved_on_from(sender) { 0..0 } else { registers };
        self.check_each(registers, |_, history| {
            history.send(id, if has_data { Value::Of(id) } else { Value::Zeros }, now);
            Ok(())
        });
        id
    }

    pub(super) fn acknowledge(&self, id: WriteId, registers: Registers) {
        let (senders, now) = (self.senders.borrow(), self.now());
        let sender_of = |write: WriteId| &senders[write.0 as usize - 1];
        let (sender, sent) = sender_of(id);
        let fences = |other| self.supersedes(sender, *sent, &sender_of(other).0);
        self.check_each(registers, |_, history| history.acknowledge(id, now, fences));
        self.newest_writer.update(|newest| newest.max((sender.generation, sender.opened)));
        self.acknowledged.raise();
    }

    /// Whether a newer connection has written, or its attachment has ended, so that `connection` must write no more.
    pub(super) fn has_moved_on_from(&self, connection: &Lifetime) -> bool {
        !self.shared && self.newest_writer.get() > (connection.generation, connection.established)
    }

    pub(super) fn refuse(&self, id: WriteId, registers: Registers) {
        let now = self.now();
        self.check_each(registers, |_, history| {
            history.refuse(id, now);
            Ok(())
        });
    }

    pub(super) fn observe(&self, registers: Registers, sent: Moment, data: &[u8]) {
        let (start, now) = (registers.start, self.now());
        self.check_each(registers, |register, history| {
            let data = &data[registers::bytes_in(&(start..register)) as usize
                ..registers::bytes_in(&(start..register + 1)) as usize];
            let value = registers::recognise(self.salt, register, data).unwrap_or_else(|| {
                panic!(
                    "a read returned foreign bytes from {}: {:02x?}{history}",
                    self.place_of(register),
                    &data[..16]
                )
            });
            history.observe(value, sent, now)
        });
    }

    /// Whether what is left in the `older` connection must not land on what the `newer` had `sent`.
    ///
    /// On a volume that is not shared, being older is enough. Otherwise a gateway cannot tell a client's second
    /// connection from its replacement, except by the close.
    fn supersedes(&self, newer: &Lifetime, sent: Moment, older: &Lifetime) -> bool {
        if !self.shared && (older.generation, older.established) < (newer.generation, newer.opened) {
            return true;
        }
        let Some(closed) = older.closed.get() else { return false };
        let was_cut_off =
            self.cut_off_until.borrow().get(&older.gateway).is_some_and(|&until| older.opened.time <= until);
        !was_cut_off && closed.time + CLOSE_ARRIVES_WITHIN < sent.time
    }

    fn check_each(
        &self,
        registers: Registers,
        mut check: impl FnMut(u32, &mut History) -> Result<(), Anomaly>,
    ) {
        let mut histories = self.histories.borrow_mut();
        for register in registers {
            let history = &mut histories[register as usize];
            if let Err(anomaly) = check(register, history) {
                panic!(
                    "not linearizable: {anomaly}, in {} at {:?}{history}",
                    self.place_of(register),
                    self.now().time
                );
            }
        }
    }

    fn place_of(&self, register: u32) -> String {
        format!(
            "block {} (part {}) of {}",
            register / REGISTERS_PER_BLOCK,
            register % REGISTERS_PER_BLOCK,
            self.name
        )
    }
}
