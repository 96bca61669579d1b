//! Reads an I/O queue's commands, and gives them to its session in batches.
//!
//! While a command lacks room the connection is not read, unless data has been asked for. That data has room, and may lie
//! behind more commands. Those then wait in a backlog, whose data counts as read ahead. A queue that stays
//! [behind](Arrears) for so long that its commands might time out is read to its end, and they are all sent back.

use std::convert::Infallible;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use weir_engine::blocks::cut_at_multiples;
use weir_engine::budget::{LEAST_REQUEST_BYTES, room_for};
use weir_engine::volume::{IoError, Reply, Request};
use weir_host::Instant;
use weir_nvme::target::{Action, Io, Transfers};
use weir_nvme::{Command, Kind, MAX_TRANSFER_BYTES, Parsed, Status, Violation, Work, command_of_capsule};
use weir_wire::forward::{Operation, Payment};

use super::arrears::Arrears;
use super::ledger::{Effect, Owed};
use super::queue::{self, Backlog, IoQueue, Unread};
use super::tickets;
use crate::front::session::{Batch, Halt, Intake, Queue, Reservation, Ticket};
use crate::route::Client;

/// Data that is no larger is read before there is room for it, since the inbox reads that far ahead anyway.
const UNRESERVED_DATA_BYTES: usize = 64 << 10;
const LOOK_FOR_HANG_UP_EVERY: Duration = Duration::from_millis(100);
/// Data that has been asked for may hold the very room that a large capsule in front of it lacks. No known host sends both.
const ROOM_BESIDE_TRANSFERS_WITHIN: Duration = Duration::from_secs(15);
const TRIMMED_AT_ONCE_BYTES: u64 = 1 << 30;

enum Stop {
    Halted(Halt),
    Violated(Violation),
}

impl From<Halt> for Stop {
    fn from(halt: Halt) -> Self {
        Self::Halted(halt)
    }
}

impl From<Violation> for Stop {
    fn from(violation: Violation) -> Self {
        Self::Violated(violation)
    }
}

pub async fn serve(queue: &Rc<IoQueue>, unread: Unread) {
    let mut unread = Some(unread);
    while let Some(Unread { bytes, backlog }) = unread.take()
        && let Some(intake) = queue.socket.intake(bytes)
    {
        let (transfers, reserved, reserved_for_capsule) = Default::default();
        let mut reader = Reader {
            queue,
            as_queue: queue.clone(),
            intake,
            backlog,
            transfers,
            reserved,
            reserved_for_capsule,
            arrears: None,
        };
        let Err(stop) = reader.take_commands().await;
        let left = reader.into_unread();
        match stop {
            Stop::Halted(Halt::Paused) => unread = queue.socket.park(left).await,
            Stop::Halted(Halt::Ended) => {}
            Stop::Violated(violation) => {
                queue::terminate(queue.session.host(), &queue.replies, violation).await
            }
        }
    }
}

struct Reader<'a> {
    queue: &'a Rc<IoQueue>,
    as_queue: Rc<dyn Queue>,
    intake: Intake<'a>,
    backlog: Backlog,
    /// The reader does not pause while there are any, since their room must be given back before the session can move.
    /// Each comes with the time at which its data was asked for.
    transfers: Transfers<(Reservation, Instant)>,
    /// The room for the first command of the backlog.
    reserved: Option<Reservation>,
    /// The room for the large capsule at the front of the inbox.
    reserved_for_capsule: Option<Reservation>,
    arrears: Option<Arrears>,
}

/// What ends a batch.
enum Lack {
    Bytes(usize),
    Capsule { bytes: usize, data_bytes: u64 },
    Room(u64),
    Turn,
}

impl Reader<'_> {
    fn into_unread(mut self) -> Unread {
        self.end_arrears();
        Unread { bytes: self.intake.inbox.into_buffer(), backlog: self.backlog }
    }

    async fn take_commands(&mut self) -> Result<Infallible, Stop> {
        loop {
            let (lack, has_transfers) = (self.take_batch()?, self.transfers.count() > 0);
            match lack {
                Lack::Bytes(_)
                    if self.arrears.is_some()
                        && self.backlog.is_empty()
                        && self.intake.inbox.buffer.is_empty() =>
                {
                    Box::pin(self.listen_for_silence()).await?
                }
                Lack::Bytes(bytes) if has_transfers => Box::pin(self.fill_for_transfers(bytes)).await?,
                Lack::Bytes(bytes) => self.intake.fill(bytes).await?,
                Lack::Capsule { bytes, data_bytes } => Box::pin(self.read_capsule(bytes, data_bytes)).await?,
                Lack::Room(bytes) => {
                    let next = self.backlog.front().map(|(io, _)| io.decode(u64::MAX));
                    let is_read = matches!(next, Some(Action::Read { .. }));
                    self.reserved = Box::pin(self.reserve(bytes, is_read)).await?
                }
                Lack::Turn => match Box::pin(self.intake.wait_for_turn()).await {
                    Err(Halt::Paused) if has_transfers => {}
                    turn => turn?,
                },
            }
        }
    }

    fn take_batch(&mut self) -> Result<Lack, Stop> {
        let IoQueue { session, replies, .. } = &**self.queue;
        let (as_queue, dialect) = (self.as_queue.clone(), replies.dialect());
        let (batch, size_bytes) =
            (Batch::begin(session, &as_queue), session.volume.route().limits.size_bytes());
        loop {
            self.intake.check_open()?;
            if let Some(lack) = self.start_backlog(&batch, size_bytes)? {
                return Ok(lack);
            }
            if self.backlog.is_empty() && self.arrears.as_ref().is_some_and(Arrears::is_over) {
                self.end_arrears();
            }
            if self.reserved_for_capsule.is_none() && self.intake.has_had_its_turn() {
                return Ok(Lack::Turn);
            }
            let pdu =
                match dialect.digests.parse(&mut self.intake.inbox.buffer, MAX_TRANSFER_BYTES as usize)? {
                    Parsed::Pdu(pdu) => pdu,
                    Parsed::NeedsHeader(bytes)
                    | Parsed::NeedsData { bytes, data_bytes: ..=UNRESERVED_DATA_BYTES, .. } => {
                        return Ok(Lack::Bytes(bytes));
                    }
                    Parsed::NeedsData { kind: Kind::Command, bytes, data_bytes } => {
                        return Ok(Lack::Capsule { bytes, data_bytes: data_bytes as u64 });
                    }
                    Parsed::NeedsData { bytes, data_bytes, .. } if self.transfers.expects(data_bytes) => {
                        return Ok(Lack::Bytes(bytes));
                    }
                    Parsed::NeedsData { .. } => return Err(Violation::DataOutOfRange.into()),
                };
            self.intake.taken += 1;
            let (io, room) = match pdu.kind {
                Kind::Command if self.backlog.len() + self.transfers.count() < dialect.entries.into() => {
                    self.note_command();
                    (Io::of(pdu), self.reserved_for_capsule.take())
                }
                Kind::HostData => match self.transfers.add(pdu)? {
                    Some((io, (room, _))) => (io, Some(room)),
                    None => continue,
                },
                Kind::HostTermination => return Err(Halt::Ended.into()),
                other => return Err(Violation::OutOfSequence(other).into()),
            };
            match room {
                Some(_) => self.backlog.push_front((io, None)),
                None if self.backlog.is_empty() || io.data.is_empty() => self.backlog.push_back((io, None)),
                None => self.keep_early_data(io)?,
            }
            self.reserved = room;
        }
    }

    /// Adds a command with data to those that wait. If too much has been read ahead, it is sent back. A host without multipath
    /// would use up its retries at once, so that is disconnected instead.
    #[cold]
    fn keep_early_data(&mut self, mut io: Io) -> Result<(), Halt> {
        let peer = &self.queue.session.peer;
        match peer.admission.inbox_room.count_early_data(io.data.len() as u64) {
            Some(counted) => {
                // A part of the inbox's buffer would keep all of it.
                io.data = Bytes::copy_from_slice(&io.data);
                self.backlog.push_back((io, Some(counted)));
            }
            None if self.queue.association.ledger.may_send_back() => self.give_up(self.owed(&io.command)),
            None => {
                tracing::warn!(
                    client = peer.name(),
                    "dropping an NVMe host whose waiting writes have no room"
                );
                return Err(Halt::Ended);
            }
        }
        Ok(())
    }

    /// Starts the commands that have room. Returns `None` if the connection may be read on.
    fn start_backlog(&mut self, batch: &Batch, size_bytes: u64) -> Result<Option<Lack>, Halt> {
        while let Some((io, counted)) = self.backlog.pop_front() {
            let held_back = match self.reserved.take() {
                None if self.queue.session.peer.is_paused() => (io, Err(Halt::Paused)),
                None if self.is_shedding() => {
                    self.queue.association.ledger.hold(self.owed(&io.command));
                    continue;
                }
                reserved => match self.start(batch, io, size_bytes, reserved) {
                    Ok(()) => continue,
                    Err((io, room)) => {
                        self.fall_behind();
                        (io, Ok(Some(Lack::Room(room))))
                    }
                },
            };
            self.backlog.push_front((held_back.0, counted));
            return if self.transfers.count() > 0 { Ok(None) } else { held_back.1 };
        }
        Ok(None)
    }

    /// Gives the command back if it lacks room, and says how much.
    #[allow(clippy::result_large_err, reason = "a command that waits is not worth an allocation")]
    fn start(
        &mut self,
        batch: &Batch,
        mut io: Io,
        size_bytes: u64,
        reserved: Option<Reservation>,
    ) -> Result<(), (Io, u64)> {
        let (session, ledger) = (&self.queue.session, &self.queue.association.ledger);
        let (action, owed) = (io.decode(size_bytes), self.owed(&io.command));
        let (work, payment) = (owed.work, ledger.payment_for(owed.work));
        let is_held = match action {
            Action::Read { offset, .. } => ledger.holds_read_at(offset, work),
            Action::Complete(_) => false,
            _ => ledger.holds_write(work),
        };
        let (operation, offset, bytes) = match action {
            _ if is_held => {
                ledger.hold(owed);
                return Ok(());
            }
            Action::Read { offset, bytes } => (Operation::Read, offset, bytes),
            Action::Write { offset, bytes } => (Operation::Write, offset, bytes),
            Action::Zero { offset, bytes, may_deallocate: true } => (Operation::Trim, offset, bytes),
            Action::Zero { offset, bytes, may_deallocate: false } => (Operation::Zero, offset, bytes),
            other => {
                let bytes = if let Action::Fetch(bytes) = other {
                    room_for(Operation::Write, bytes)
                } else {
                    LEAST_REQUEST_BYTES
                };
                let Some(room) = reserved.or_else(|| Reservation::at_once(session, bytes)) else {
                    return Err((io, bytes));
                };
                self.start_unbatched(io, other, size_bytes, room);
                return Ok(());
            }
        };
        let request = Request { operation, offset, bytes, data: std::mem::take(&mut io.data), payment };
        // Less has been reserved for a command that was past the end until a growth.
        let room_bytes = reserved.as_ref().map_or_else(|| room_for(operation, bytes), Reservation::bytes);
        let tag = ledger.begin(
            owed,
            if operation.writes() { Effect::Writes { room_bytes } } else { Effect::Reads { offset } },
        );
        if let Err(room) = batch.take(tag, &request, reserved) {
            ledger.end(tag, false);
            io.data = request.data;
            return Err((io, room));
        }
        ledger.confirm(work);
        Ok(())
    }

    fn start_unbatched(&mut self, io: Io, action: Action, size_bytes: u64, room: Reservation) {
        let (queue, id) = (self.queue.clone(), io.command.id());
        match action {
            Action::Fetch(bytes) => {
                self.transfers.open(io, bytes, (room, queue.session.host().recently()), &queue.replies)
            }
            Action::Complete(Status::OUT_OF_RANGE) => self.queue.session.host().spawn(async move {
                queue.replies.complete(id, queue.association.status_past_end(size_bytes).await);
                room.hold_until_sent(queue);
            }),
            Action::Complete(status) => {
                queue.replies.complete(id, status);
                room.hold_until_sent(queue);
            }
            Action::Deallocate(ranges) => {
                let (ledger, work) = (&self.queue.association.ledger, io.command.work());
                let tag =
                    ledger.begin(self.owed(&io.command), Effect::Writes { room_bytes: LEAST_REQUEST_BYTES });
                let payment = ledger.payment_for(work);
                ledger.confirm(work);
                self.queue.session.host().spawn(async move {
                    let outcome = deallocate(&queue, tag, ranges, (work, payment)).await;
                    queue.answer(Ticket { tag, offset: 0 }, outcome);
                    room.hold_until_sent(queue);
                });
            }
            Action::Read { .. } | Action::Write { .. } | Action::Zero { .. } => {
                unreachable!("these go into the batch")
            }
        }
    }

    /// A hang-up ends the wait although there is no room. Returns `None` once the commands that wait are to be sent back.
    async fn reserve(&mut self, bytes: u64, is_read: bool) -> Result<Option<Reservation>, Halt> {
        let (IoQueue { session, socket, association, replies }, host) =
            (&**self.queue, self.queue.session.host());
        if let Some(room) = Reservation::at_once(session, bytes) {
            return Ok(Some(room));
        }
        let overdue_at = self.fall_behind().overdue_at();
        let overdue = async {
            host.sleep_until(overdue_at).await;
            while !association.ledger.may_send_back() {
                host.sleep(LOOK_FOR_HANG_UP_EVERY).await;
            }
        };
        let give_up_at = (self.transfers.count() > 0).then(|| host.now() + ROOM_BESIDE_TRANSFERS_WITHIN);
        let hang_up = async {
            while !socket.peer_has_closed()
                && !session.peer.is_disconnected()
                && give_up_at.is_none_or(|at| host.now() < at)
            {
                host.sleep(LOOK_FOR_HANG_UP_EVERY).await;
            }
        };
        let room = Reservation::wait_for(session, bytes, is_read, hang_up);
        let room = match select(pin!(room), pin!(overdue)).await {
            Either::Left((room, _)) => Some(room),
            Either::Right(_) => {
                self.fall_behind().begin_shedding(replies.dialect().entries);
                None
            }
        };
        self.intake.check_open().map(|()| room)
    }

    async fn read_capsule(&mut self, bytes: usize, data_bytes: u64) -> Result<(), Halt> {
        let command = command_of_capsule(&self.intake.inbox.buffer);
        let room = match Reservation::resume(&self.queue.session, data_bytes) {
            _ if self.drops_write(command.work()) => None,
            Some(room) => Some(room),
            None => self.reserve(data_bytes, false).await?,
        };
        let Some(room) = room else { return self.skip_capsule(&command, bytes).await };
        self.reserved_for_capsule = Some(match self.transfers.count() {
            0 => self.intake.fill_reserved(bytes, room).await?,
            _ => self.fill_for_transfers(bytes).await.map(|()| room)?,
        });
        Ok(())
    }

    /// Holds the command at the front of the inbox. That needs no room, since its data is dropped as it comes.
    async fn skip_capsule(&mut self, command: &Command, bytes: usize) -> Result<(), Halt> {
        let owed = self.owed(command);
        self.intake.inbox.skip(bytes).await?;
        self.note_command();
        self.give_up(owed);
        Ok(())
    }

    /// Has a command whose data has been dropped sent back, as soon as its repeat would be taken.
    fn give_up(&self, command: Owed) {
        let (ledger, work) = (&self.queue.association.ledger, command.work);
        ledger.hold(command);
        if !self.drops_write(work) {
            ledger.send_back_held();
        }
    }

    fn drops_write(&self, work: Work) -> bool {
        self.is_shedding() || self.queue.association.ledger.holds_write(work)
    }

    fn note_command(&mut self) {
        self.queue.replies.note_command();
        self.arrears.iter_mut().for_each(Arrears::note_command);
    }

    fn owed(&self, command: &Command) -> Owed {
        let since = self.arrears.as_ref().map_or_else(|| self.queue.session.host().recently(), |it| it.since);
        Owed { replies: self.queue.replies.clone(), id: command.id(), work: command.work(), since }
    }

    fn fall_behind(&mut self) -> &mut Arrears {
        let IoQueue { session, replies, .. } = &**self.queue;
        self.arrears.get_or_insert_with(|| Arrears::new(session.host().now(), replies.dialect().entries))
    }

    fn is_shedding(&self) -> bool {
        self.arrears.as_ref().is_some_and(|it| it.is_shedding)
    }

    fn end_arrears(&mut self) {
        if self.arrears.take().is_some_and(|it| it.is_shedding) {
            self.queue.association.ledger.send_back_held();
        }
    }

    async fn listen_for_silence(&mut self) -> Result<(), Halt> {
        let (host, Some(arrears)) = (self.queue.session.host(), &mut self.arrears) else { return Ok(()) };
        let began = host.now();
        let heard = host.timeout(arrears.silence_left(), self.intake.inbox.fill(1)).await;
        arrears.note_silence(if heard.is_ok() { host.now() - began } else { Duration::MAX });
        Ok(heard.unwrap_or(Ok(()))?)
    }

    async fn fill_for_transfers(&mut self, bytes: usize) -> Result<(), Halt> {
        let oldest = self.transfers.kept().min_by_key(|(_, asked_at)| *asked_at);
        let (room, asked_at) = oldest.expect("data has been asked for");
        let spent = self.queue.session.host().recently() - *asked_at;
        Ok(room.unless_stalled(spent, self.intake.inbox.fill(bytes)).await.ok_or(Halt::Ended)??)
    }
}

/// Under a cap it pays for all its ranges first. One after another, each would wait through the whole line.
async fn deallocate(
    queue: &IoQueue,
    tag: u64,
    ranges: Vec<Range<u64>>,
    (work, mut payment): (Work, Payment),
) -> Result<Reply, IoError> {
    if payment == Payment::Due && ranges.len() > 1 && queue.session.volume.route().limits.is_capped() {
        tickets::pay(&queue.session, work).await?;
        payment = Payment::Made;
    }
    let parts = ranges.into_iter().flat_map(|it| cut_at_multiples(it, TRIMMED_AT_ONCE_BYTES));
    for Range { start: offset, end } in parts.take_while(|_| queue.association.ledger.is_owed(tag)) {
        let (operation, bytes) = (Operation::Trim, (end - offset) as u32);
        queue
            .session
            .volume
            .execute(&Request { operation, offset, bytes, data: Bytes::new(), payment })
            .await?;
    }
    Ok(Reply::Done)
}
