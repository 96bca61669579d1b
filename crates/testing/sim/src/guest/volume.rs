//! All that the clients of one volume have done and seen.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use weir_core::Policy;
use weir_host::Signal;

use super::Uri;
use super::registers::{self, REGISTERS_PER_BLOCK, Registers};
use crate::history::{Anomaly, History, Moment, NEVER, Value, WriteId};
use crate::timeline::Timeline;

pub struct Volume {
    pub name: String,
    pub blocks: u32,
    /// If it began with fewer blocks than that, this is how many have been confirmed so far.
    pub(crate) grown_to: Cell<Option<u32>>,
    /// The policy that it was created with. No random change makes it weaker.
    pub policy: Policy,
    /// How many copies its new data gets, as last reported.
    pub(crate) copies: Cell<u8>,
    pub shared: bool,
    /// This is raised when a client hears that a write is durable.
    pub acknowledged: Signal,
    pub(super) tally: RefCell<Tally>,
    pub(crate) timeline: Rc<Timeline>,
    family: Rc<Family>,
    histories: Rc<RefCell<Vec<History>>>,
    /// The lowest [generation](super::Uri) that may still write, and when the newest of its connections was opened
    /// that has had a write acknowledged.
    newest_writer: Cell<(u64, Moment)>,
    /// On a shared volume, the same for each attachment, by its generation. It is `NEVER` once that has ended.
    newest_sharers: RefCell<BTreeMap<u64, Moment>>,
    pub(super) plain_generation: Cell<u64>,
    /// Whether its writers must attach it first.
    pub(crate) needs_attachment: Cell<bool>,
    /// A check of liveness is attaching it. Nothing is promised to a VM whose attachment is ended by force again and
    /// again, so the workload makes no new attachments meanwhile. It goes on trying its old ones.
    pub(crate) is_being_probed: Cell<bool>,
    /// It is being renamed or deleted, so gateways may not know its name.
    pub(crate) is_leaving: Cell<bool>,
    /// Its workload is to hang up and wait.
    is_stopped: Cell<bool>,
    /// How often its workload has been asked for a burst by somebody who has only the volume.
    bursts_asked: Cell<u64>,
    ordered: Signal,
}

/// What a volume shares with its clones, since they hold its writes.
struct Family {
    salt: u32,
    /// Whether a snapshot of any of them has ever been asked for.
    has_snapshots: Cell<bool>,
    /// Who sent each write, and when, in the order of the writes' identifiers, which start at 1.
    senders: RefCell<Vec<(Rc<Lifetime>, Moment)>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub reads: u64,
    pub acknowledged: u64,
    pub refused: u64,
    pub unanswered: u64,
    /// The writes that were sent over a superseded connection, which was then closed.
    pub shut_out: u64,
}

/// The lifetime of one connection.
pub(super) struct Lifetime {
    pub gateway: usize,
    pub generation: u64,
    pub is_attached: bool,
    pub accepts_late_writes: bool,
    /// The moments before and after its handshake.
    pub opened: Moment,
    pub established: Moment,
    pub closed: Cell<Option<Moment>>,
}

impl Volume {
    pub(crate) fn new(
        timeline: &Rc<Timeline>,
        name: &str,
        blocks: u32,
        policy: Policy,
        shared: bool,
    ) -> Self {
        Self {
            name: name.into(),
            blocks,
            grown_to: Cell::new(None),
            policy,
            copies: Cell::new(policy.copies()),
            shared,
            acknowledged: Signal::default(),
            tally: RefCell::default(),
            timeline: timeline.clone(),
            family: Rc::new(Family {
                salt: timeline.host.random() as u32,
                has_snapshots: Cell::new(false),
                senders: RefCell::default(),
            }),
            histories: Rc::new(vec![History::default(); (blocks * REGISTERS_PER_BLOCK) as usize].into()),
            newest_writer: Cell::default(),
            newest_sharers: RefCell::default(),
            plain_generation: Cell::new(0),
            needs_attachment: Cell::new(false),
            is_being_probed: Cell::new(false),
            is_leaving: Cell::new(false),
            is_stopped: Cell::new(false),
            bursts_asked: Cell::new(0),
            ordered: Signal::default(),
        }
    }

    /// Returns a clone of one of its snapshots, which has this `content`.
    pub(crate) fn relative(&self, name: &str, shared: bool, content: &[Value]) -> Self {
        Self {
            blocks: self.blocks,
            family: self.family.clone(),
            histories: Rc::new(RefCell::new(content.iter().copied().map(History::starting_with).collect())),
            ..Self::new(&self.timeline, name, 0, self.policy, shared)
        }
    }

    /// Returns the same volume under another name.
    pub(crate) fn renamed(&self, name: &str) -> Self {
        Self {
            histories: self.histories.clone(),
            newest_writer: self.newest_writer.clone(),
            plain_generation: self.plain_generation.clone(),
            ..self.relative(name, self.shared, &[])
        }
    }

    pub(crate) fn present_blocks(&self) -> u32 {
        self.grown_to.get().unwrap_or(self.blocks)
    }

    pub(crate) fn note_snapshot(&self) {
        self.family.has_snapshots.set(true);
    }

    pub(crate) fn may_share_blocks(&self) -> bool {
        self.family.has_snapshots.get()
    }

    /// A trim takes a slot for its record, and one for each of its ends.
    pub(super) fn note_change(&self, registers: &Registers, is_trim: bool) {
        let blocks = registers.end.div_ceil(REGISTERS_PER_BLOCK) - registers.start / REGISTERS_PER_BLOCK;
        self.timeline.note_change(if is_trim { blocks.min(3) } else { blocks });
    }

    /// To trim a part of a shared block is to write it. A trim of whole ones may be refused only once a loss
    /// may have taken the room that was kept for it.
    /// Any trim may be refused where there are too few failure domains for its record.
    pub(super) fn may_refuse_trim_of(&self, registers: &Registers) -> bool {
        let is_whole =
            [registers.start, registers.end].iter().all(|at| at.is_multiple_of(REGISTERS_PER_BLOCK));
        let copies = self.copies.get().max(self.policy.copies());
        (self.may_share_blocks() && (!is_whole || self.timeline.may_have_lost_room()))
            || self.timeline.fewest_domains.get().is_some_and(|domains| domains < copies.into())
            || self.timeline.keep_refused_trim(&self.name, copies)
    }

    pub fn tally(&self) -> Tally {
        *self.tally.borrow()
    }

    pub(super) fn plain_uri(&self, gateway: usize) -> Uri {
        Uri {
            gateway,
            export: self.name.clone(),
            generation: self.plain_generation.get(),
            accepts_late_writes: false,
        }
    }

    /// Notes that the operator has been told that all earlier generations are fenced.
    pub(super) fn end_generations_before(&self, generation: u64) {
        self.newest_writer.update(|newest| newest.max((generation, Moment::default())));
    }

    /// Notes that an attachment has been confirmed which ends all others.
    pub(crate) fn note_attachment(&self, gateway: usize, export: String, generation: u64) -> Uri {
        self.end_generations_before(generation);
        Uri { gateway, export, generation, accepts_late_writes: false }
    }

    /// Notes that the end of all attachments has been confirmed.
    pub(crate) fn note_detachment(&self, generation: u64) {
        self.end_generations_before(generation);
        self.plain_generation.update(|plain| plain.max(generation));
    }

    /// Notes that the operator has been told that one attachment of a shared volume is fenced.
    pub(super) fn end_sharer(&self, generation: u64) {
        self.newest_sharers.borrow_mut().insert(generation, NEVER);
    }

    pub(crate) fn set_stopped(&self, is_stopped: bool) {
        self.is_stopped.set(is_stopped);
        self.ordered.raise();
    }

    pub(crate) fn ask_for_burst(&self) {
        self.bursts_asked.update(|bursts_asked| bursts_asked + 1);
        self.ordered.raise();
    }

    pub(super) async fn until_burst_is_asked(&self) {
        let before = self.bursts_asked.get();
        self.ordered.until(|| self.bursts_asked.get() > before).await;
    }

    pub(super) async fn until_stopped_is(&self, is_stopped: bool) {
        self.ordered.until(|| self.is_stopped.get() == is_stopped).await;
    }

    pub(super) fn now(&self) -> Moment {
        self.timeline.now()
    }

    pub(super) fn data_of(&self, write: WriteId, registers: Registers) -> bytes::Bytes {
        registers::fill(self.family.salt, write, registers, &self.timeline)
    }

    fn next_write(&self, sender: Rc<Lifetime>) -> (WriteId, Moment) {
        let (mut senders, now) = (self.family.senders.borrow_mut(), self.now());
        senders.push((sender, now));
        (WriteId(senders.len() as u32), now)
    }

    pub(super) fn send(&self, sender: &Rc<Lifetime>, registers: Registers, has_data: bool) -> WriteId {
        let (id, now) = self.next_write(sender.clone());
        // No history learns of a write that must not land, so a read that returns it fails the check.
        let registers = if self.has_moved_on_from(sender) { 0..0 } else { registers };
        self.check_each(registers, |_, history| {
            history.send(id, if has_data { Value::Of(id) } else { Value::Zeros }, now);
            Ok(())
        });
        id
    }

    pub(super) fn acknowledge(&self, id: WriteId, registers: Registers) {
        let (senders, now) = (self.family.senders.borrow(), self.now());
        let sender_of = |write: WriteId| &senders[write.0 as usize - 1];
        let (sender, sent) = sender_of(id);
        let fences = |other| self.supersedes(sender, *sent, &sender_of(other).0);
        self.check_each(registers, |_, history| history.acknowledge(id, now, fences));
        if !self.shared {
            self.newest_writer.update(|newest| newest.max((sender.generation, sender.opened)));
        } else if sender.is_attached {
            let mut sharers = self.newest_sharers.borrow_mut();
            let newest = sharers.entry(sender.generation).or_default();
            *newest = sender.opened.max(*newest);
        }
        self.acknowledged.raise();
    }

    /// A rollback is a write of every register, by a sender that nobody can supersede.
    pub(crate) fn send_rollback(&self, content: &[Value]) -> WriteId {
        let operator = Lifetime {
            gateway: 0,
            generation: u64::MAX,
            is_attached: false,
            accepts_late_writes: false,
            opened: NEVER,
            established: NEVER,
            closed: None.into(),
        };
        let (id, now) = self.next_write(Rc::new(operator));
        self.check_each(registers::of_blocks(0..self.blocks), |register, history| {
            history.send(id, content[register as usize], now);
            Ok(())
        });
        id
    }

    /// A rollback fences every connection that existed when it was asked for.
    pub(crate) fn acknowledge_rollback(&self, id: WriteId) {
        let (senders, now) = (self.family.senders.borrow(), self.now());
        let sender_of = |write: WriteId| &senders[write.0 as usize - 1];
        let (_, sent) = *sender_of(id);
        let fences = |other| sender_of(other).0.established < sent;
        self.check_each(registers::of_blocks(0..self.blocks), |_, history| {
            history.acknowledge(id, now, fences)
        });
        self.newest_writer.update(|newest| newest.max((self.plain_generation.get(), sent)));
    }

    /// Whether a newer connection has written, or its attachment has ended, so that `connection` must write no more.
    pub(super) fn has_moved_on_from(&self, connection: &Lifetime) -> bool {
        let Lifetime { generation, established, is_attached, .. } = *connection;
        let is_replaced =
            || self.newest_sharers.borrow().get(&generation).is_some_and(|&newest| newest > established);
        (!self.shared || is_attached)
            && (self.newest_writer.get() > (generation, established) || is_replaced())
    }

    /// Notes that one write is given up, although its connection goes on.
    pub(super) fn give_up(&self, id: WriteId) {
        let (sender, _) = &mut self.family.senders.borrow_mut()[id.0 as usize - 1];
        *sender = Rc::new(Lifetime { closed: Some(self.now()).into(), ..**sender });
    }

    pub(super) fn refuse(&self, id: WriteId, registers: Registers) {
        let now = self.now();
        self.check_each(registers, |_, history| {
            history.refuse(id, now);
            Ok(())
        });
    }

    pub(crate) fn observe(&self, registers: Registers, sent: Moment, data: &[u8]) {
        let (values, now) = (self.recognise(registers.clone(), data), self.now());
        self.check_each(registers.clone(), |register, history| {
            history.observe(values[(register - registers.start) as usize].1, sent, now).map(drop)
        });
    }

    /// Checks that a register held `value` at some moment between `from` and `until`. See [`History::observe`].
    pub(crate) fn observe_earlier(
        &self,
        register: u32,
        value: Value,
        from: Moment,
        until: Moment,
    ) -> Result<Moment, String> {
        let history = &mut self.histories.borrow_mut()[register as usize];
        let observed = history.observe(value, from, until);
        observed.map_err(|anomaly| format!("{anomaly}, in {}{history}", self.place_of(register)))
    }

    /// Returns each register with the value that `data` has in it.
    pub(crate) fn recognise(&self, registers: Registers, data: &[u8]) -> Vec<(u32, Value)> {
        let offset_of = |register| registers::bytes_in(&(registers.start..register)) as usize;
        let recognise = |register| {
            let data = &data[offset_of(register)..offset_of(register + 1)];
            let value = registers::recognise(self.family.salt, register, data).unwrap_or_else(|| {
                let (place, history) = (self.place_of(register), &self.histories.borrow()[register as usize]);
                panic!("a read returned foreign bytes from {place}: {:02x?}{history}", &data[..16])
            });
            (register, value)
        };
        registers.clone().map(recognise).collect()
    }

    /// Whether what is left in the `other` connection must not land on what `later` had `sent`.
    ///
    /// It must not if its client had given up by then, however late the gateway hears of that. Among the connections of
    /// one writer, being older is enough. Only an attachment that accepts late writes may land them on those of another
    /// VM, until it is fenced.
    fn supersedes(&self, later: &Lifetime, sent: Moment, other: &Lifetime) -> bool {
        let was_given_up = other.closed.get().is_some_and(|closed| closed < sent);
        let is_older = (other.generation, other.established) < (later.generation, later.opened);
        match self.shared {
            _ if was_given_up && !other.accepts_late_writes => true,
            true => {
                other.is_attached
                    && later.is_attached
                    && later.generation == other.generation
                    && (is_older || was_given_up)
            }
            false => is_older || (was_given_up && other.generation <= later.generation),
        }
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
