//! A request's way through a volume: the wait for attachment and caps, the operation, and then the lease.
//!
//! Nothing is answered without a look at the lease: sealed extents answer anyone, so only that stops a deposed
//! owner.

use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;

use bytes::Bytes;
use smallvec::SmallVec;
use weir_wire::forward::{Operation, Rival, Span, Writer};

use super::range_locks::Place;
use super::{Caller, Volume};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IoError {
    /// A write may or may not have happened.
    #[error("this gateway no longer owns the volume")]
    Closed,
    #[error("the cluster is out of space; see `weir status`")]
    NoSpace,
    #[error("the data has been lost with more pieces than its policy survives")]
    Unreadable,
}

/// Within the volume, and not empty.
#[derive(Clone)]
pub struct Request {
    pub operation: Operation,
    pub offset: u64,
    pub bytes: u32,
    /// Of a write.
    pub data: Bytes,
}

impl Request {
    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset + u64::from(self.bytes)
    }
}

pub type Parts = SmallVec<[Bytes; 2]>;

pub enum Reply {
    Done,
    Data(Parts),
    Spans(Vec<Span>),
}

impl Volume {
    /// The outer error means that nothing was done.
    pub async fn execute(
        self: &Rc<Self>,
        request: &Request,
        writer: Writer,
        caller: Rc<dyn Caller>,
    ) -> Result<Result<Reply, IoError>, Rival> {
        let _turn = match self.info.shared && request.operation.writes() {
            true => {
                match self.wait_for(self.turns.line_up(self.host(), request.range(), writer)?, &*caller).await
                {
                    Ok(turn) => Some(turn),
                    Err(error) => return Ok(Err(error)),
                }
            }
            false => None,
        };
        Ok(self.carry_out(request, caller).await)
    }

    pub(super) async fn wait_for(&self, place: Place, caller: &dyn Caller) -> Result<Place, IoError> {
        caller.while_waiting(self.host(), pin!(place.granted())).await
    }

    async fn carry_out(self: &Rc<Self>, request: &Request, caller: Rc<dyn Caller>) -> Result<Reply, IoError> {
        let arrived = self.host().now();
        let early = self.is_recovering().then(|| self.early_requests.try_read());
        if early.is_some() {
            caller
                .while_waiting(self.host(), pin!(self.phase_changed.until(|| !self.is_recovering())))
                .await?;
            caller.check_waiting()?;
        }
        let _lane = match self.is_yielding() {
            true => caller.while_waiting(self.host(), Box::pin(self.yield_to_recoveries()).as_mut()).await?,
            false => None,
        };
        // A survey is not a guest's I/O, and is neither capped nor counted.
        let moved_bytes = match request.operation {
            Operation::Read | Operation::Write | Operation::Zero => Some(u64::from(request.bytes)),
            Operation::Trim => Some(0),
            Operation::Survey => None,
        };
        let was_capped = match moved_bytes.filter(|_| self.limits.is_capped()) {
            Some(bytes) => Box::pin(self.wait_for_caps(bytes, &*caller)).await?,
            None => false,
        };
        if request.operation.writes() && self.holds_writes_back() {
            caller.while_waiting(self.host(), Box::pin(self.let_checkpoints_catch_up()).as_mut()).await?;
        }
        if !self.takes_requests() {
            return Err(IoError::Closed);
        }
        self.used_at.set(arrived);
        let range = request.range();
        let outcome = match request.operation {
            Operation::Read => self.read(range, &*caller).await.map(Reply::Data),
            Operation::Write => self.write(range, &request.data, &caller).await.map(|()| Reply::Done),
            Operation::Survey => Box::pin(self.survey(range)).await.map(Reply::Spans),
            Operation::Zero => Box::pin(self.write_zeros(range, &caller)).await.map(|()| Reply::Done),
            Operation::Trim => Box::pin(self.trim(range, &caller)).await.map(|()| Reply::Done),
        };
        let is_settled = || self.is_closed() || self.cell.may_serve(self.session, self.info.policy);
        self.cell.lease_changed.until(is_settled).await;
        self.check_open()?;
        if let Some(bytes) = moved_bytes.filter(|_| outcome.is_ok()) {
            let took = self.cell.latency.last_reading() - arrived;
            self.stats.count(request.operation == Operation::Read, bytes, took, was_capped);
        }
        outcome
    }

    /// Returns whether it had to wait.
    async fn wait_for_caps(&self, bytes: u64, caller: &dyn Caller) -> Result<bool, IoError> {
        let is_wanted = || self.takes_requests() && !caller.has_hung_up();
        let has_waited = self.limits.take_turn(self.host(), bytes, is_wanted).await;
        is_wanted().then_some(has_waited).ok_or(IoError::Closed)
    }
}
