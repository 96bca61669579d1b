//! Takes all the requests that a queue has in one turn.
//!
//! The volume's owner, its state, its lease and the clock are looked at once for all of them. A read of hot blocks is then
//! answered on the spot, small writes are [grouped](super::write_groups), and any other read goes straight to the volume.
//! What is left goes by itself through [`ClientSession::execute`](crate::route::ClientSession::execute), as everything
//! does while the volume is elsewhere or makes its requests wait.

use std::rc::Rc;

use bytes::Bytes;
use weir_engine::budget::{UNRESERVED_REPLY_BYTES, room_for};
use weir_engine::volume::{IoError, Reply, Request, Volume};
use weir_host::Instant;
use weir_wire::forward::{Operation, Payment};

use super::{Queue, Reservation, Session, Ticket};

/// The data of a write that is no larger may be a part of a buffer that other requests share.
const SHARING_WRITE_BYTES: usize = 64 << 10;

/// No other task may run while this lasts, and its requests must have arrived before it began.
pub struct Batch<'a> {
    session: &'a Rc<Session>,
    queue: &'a Rc<dyn Queue>,
    now: Instant,
    /// The volume, if it could serve a request `now` without a wait.
    ready: Option<Rc<Volume>>,
}

/// A request that has been taken, and has yet to be answered.
pub(super) struct Unanswered {
    queue: Rc<dyn Queue>,
    ticket: Ticket,
    operation: Operation,
    arrived: Instant,
    reservation: Reservation,
}

impl<'a> Batch<'a> {
    pub fn begin(session: &'a Rc<Session>, queue: &'a Rc<dyn Queue>) -> Self {
        let route = session.volume.route();
        let ready = route.owned().filter(|volume| volume.is_ready());
        let latency = &route.cell.latency;
        let now = if ready.is_some() { latency.last_reading() } else { latency.read_clock() };
        Self { session, queue, now, ready }
    }

    /// Takes a request, or returns the room that it lacks. The queue must then [wait for](Reservation::wait_for) that, and
    /// offer the request again with it.
    pub fn take(&self, tag: u64, request: &Request, reserved: Option<Reservation>) -> Result<(), u64> {
        let Self { session, queue, now, .. } = *self;
        let (route, ticket) = (session.volume.route(), Ticket { tag, offset: request.offset });
        if let Some(volume) = self.ready.as_ref().filter(|_| request.operation == Operation::Read)
            && queue.unsent_bytes() <= UNRESERVED_REPLY_BYTES
            && let Some(parts) = volume.read_at_once(request, now)
        {
            route.count_work(request);
            session.answer(&**queue, ticket, (Operation::Read, Some(now)), Ok(Reply::Data(parts)));
            return Ok(());
        }
        let room = room_for(request.operation, request.bytes);
        let at_once = match request.operation {
            Operation::Read => Reservation::at_once_to_read,
            _ => Reservation::at_once,
        };
        let reservation = reserved.or_else(|| at_once(session, room)).ok_or(room)?;
        let unanswered = Unanswered {
            queue: queue.clone(),
            ticket,
            operation: request.operation,
            arrived: now,
            reservation,
        };
        match &self.ready {
            Some(volume) if request.operation == Operation::Read => {
                route.count_work(request);
                route.host.spawn(unanswered.read(volume.clone(), request.bytes, request.payment));
            }
            Some(volume) if volume.can_group(request) => {
                route.count_work(request);
                session.group_write(volume, request, now, unanswered);
            }
            _ => route.host.spawn(unanswered.execute(with_own_data(request))),
        }
        Ok(())
    }
}

/// A request that may wait for long must keep no more memory than has been reserved for it.
fn with_own_data(request: &Request) -> Request {
    let data = match request.data.len() {
        ..=SHARING_WRITE_BYTES => Bytes::copy_from_slice(&request.data),
        _ => request.data.clone(),
    };
    Request { data, ..*request }
}

impl Unanswered {
    async fn read(self, volume: Rc<Volume>, bytes: u32, payment: Payment) {
        let request = Request {
            operation: Operation::Read,
            offset: self.ticket.offset,
            bytes,
            data: Bytes::new(),
            payment,
        };
        match volume.read_unhindered(&request, &*self.reservation.session.peer, self.arrived).await {
            Err(IoError::Closed) => {
                drop(volume);
                Box::pin(self.execute(request)).await
            }
            outcome => self.answer(outcome.map(Reply::Data)),
        }
    }

    async fn execute(self, request: Request) {
        let volume = &self.reservation.session.volume;
        // The owner times the requests of a capped volume, and leaves out their wait for the cap.
        let timed_from = Some(self.arrived).filter(|_| !volume.route().limits.is_capped());
        let outcome = volume.execute(&request).await;
        self.answer_timed(timed_from, outcome);
    }

    pub(super) fn answer(self, outcome: Result<Reply, IoError>) {
        let arrived = self.arrived;
        self.answer_timed(Some(arrived), outcome);
    }

    fn answer_timed(self, from: Option<Instant>, outcome: Result<Reply, IoError>) {
        let Self { queue, ticket, operation, reservation, .. } = self;
        reservation.session.answer(&*queue, ticket, (operation, from), outcome);
        reservation.hold_until_sent(queue);
    }
}

impl Session {
    pub fn answer(
        &self,
        queue: &dyn Queue,
        ticket: Ticket,
        (operation, timed_from): (Operation, Option<Instant>),
        outcome: Result<Reply, IoError>,
    ) {
        let route = self.volume.route();
        match (&outcome, timed_from) {
            (Ok(_), Some(arrived)) => route.cell.latency.record(operation, arrived),
            (Ok(_), None) => {}
            (Err(error), _) => route.count_error(*error),
        }
        queue.answer(ticket, outcome);
    }
}
