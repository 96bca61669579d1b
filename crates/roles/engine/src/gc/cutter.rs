//! Takes a snapshot of a volume that is in use.
//!
//! The log is [cut](crate::log::CutAttempt), and a checkpoint begins at the instant when the map has every record below
//! the cut and none above it. The checkpoint is stored below the cut, and is committed together with the snapshot.
//! If any of that fails, it is committed as an ordinary checkpoint, which leaves less for the next attempt to store.
//!
//! No other checkpoint is committed from before the cut is fixed until the controller has answered.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{Either, select};
use tokio::sync::MutexGuard;
use weir_core::ExtentNumber;
use weir_host::Signal;
use weir_wire::control::versions::{CommitCut, CutCommitted, CutId, CutOrder, CutStage};
use weir_wire::control::{Commit, Garbage};

use super::barrier::CutBarrier;
use super::checkpoint::{Begun, Checkpointer, Destination};
use crate::error::IoError;
use crate::extents::Extents;
use crate::log::{CutAttempt, Goal, Log, NoRoom, Order, Remainder};
use crate::ownership::Ownership;
use crate::scheduler::{Class, Scheduler, Urgency};

/// After this many attempts in a row, the next is made when the controller repeats its order.
const ATTEMPTS_PER_ORDER: u32 = 3;
/// Each failure in a row doubles the room for the checkpoint and every time limit, up to this many times.
const MAX_DOUBLINGS: u32 = 5;
/// The nodes below the cut are given this long for each append.
const APPEND_TIMEOUT: Duration = Duration::from_millis(200);
/// Writes are held for no longer than this while other volumes are cut.
const LONGEST_HOLD: Duration = Duration::from_millis(40);
/// The other volumes may have to be recovered first. This one takes no checkpoint meanwhile.
const OTHERS_READY_WITHIN: Duration = Duration::from_secs(2);

/// Carries out the controller's orders to take snapshots of one volume.
pub struct Cutter {
    ownership: Rc<Ownership>,
    extents: Rc<Extents>,
    log: Rc<Log>,
    checkpointer: Rc<Checkpointer>,
    scheduler: Rc<Scheduler>,
    order: RefCell<Option<CutOrder>>,
    /// The last order that was carried out or given up for good.
    ended: Cell<Option<CutId>>,
    failures: Cell<u32>,
    /// The checkpoint that began as the log passed the cut. It is `None` if the last one will do.
    passed: Cell<Option<(Remainder, Option<Begun>)>>,
    changed: Signal,
}

/// A cut that has been fixed. Its checkpoint must be finished, unless the volume closes.
struct Fixed<'a> {
    attempt: CutAttempt<'a>,
    _locks: [MutexGuard<'a, ()>; 2],
}

enum Attempt {
    Committed,
    /// Another attempt may succeed at once.
    Failed,
    /// There is no room, or the volume is leaving, or the other volumes were not ready.
    NotBegun,
}

impl Cutter {
    pub fn new(
        ownership: Rc<Ownership>,
        extents: Rc<Extents>,
        log: Rc<Log>,
        checkpointer: Rc<Checkpointer>,
        scheduler: Rc<Scheduler>,
    ) -> Self {
        let (order, ended, failures, passed, changed) = Default::default();
        Self { ownership, extents, log, checkpointer, scheduler, order, ended, failures, passed, changed }
    }

    /// Accepts an order for a snapshot. It replaces any order that has not been started on.
    pub fn take_order(&self, order: CutOrder) {
        self.order.replace(Some(order));
        self.changed.raise();
    }

    /// This must be called as the log passes the cut, before another record enters the map.
    pub fn note_cut(&self, remainder: Remainder) {
        let begun = (!self.checkpointer.is_up_to_date()).then(|| self.checkpointer.begin(remainder.start()));
        self.passed.set(Some((remainder, begun)));
        self.changed.raise();
    }

    /// Carries out orders as they come. It returns only once the volume has closed.
    pub async fn run(&self) -> Result<(), IoError> {
        loop {
            let order = self.changed.until_some(|| self.order.take()).await;
            if self.ended.get() != Some(order.id) {
                Box::pin(self.carry_out(&order)).await?;
            }
        }
    }

    async fn carry_out(&self, order: &CutOrder) -> Result<(), IoError> {
        if order.together {
            // The other volumes' cuts are consistent only with this volume's first attempt, so a second attempt
            // needs a new order.
            self.ended.set(Some(order.id));
            let barrier = CutBarrier::new(&self.ownership, order.id);
            if !matches!(self.attempt(order, Some(&barrier)).await?, Attempt::Committed) {
                barrier.give_up().await?;
            }
            return Ok(());
        }
        let _permit = self.scheduler.admit(Class::Snapshot, 1, Urgency::ClientsAreWaiting).await;
        for _ in 0..ATTEMPTS_PER_ORDER {
            match self.attempt(order, None).await? {
                Attempt::Committed => {
                    self.ended.set(Some(order.id));
                    break;
                }
                Attempt::Failed => {}
                Attempt::NotBegun => break,
            }
        }
        Ok(())
    }

    async fn attempt(&self, order: &CutOrder, barrier: Option<&CutBarrier<'_>>) -> Result<Attempt, IoError> {
        let factor = 1 << self.failures.get().max(order.attempt).min(MAX_DOUBLINGS);
        // The work is polled first, so a cut that the writer has just fixed is never dropped.
        let (fixing, leaving) = (pin!(self.fix(barrier, factor)), pin!(self.ownership.stopped_serving()));
        let Either::Left((fixed, _)) = select(fixing, leaving).await else { return Ok(Attempt::NotBegun) };
        let Some(fixed) = fixed? else { return Ok(Attempt::NotBegun) };
        let is_in_step = match barrier {
            Some(barrier) => barrier.all_reach(CutStage::Fixed, LONGEST_HOLD * factor).await?,
            None => true,
        };
        fixed.attempt.resume();

        let (mut remainder, begun) = self.changed.until_some(|| self.passed.take()).await;
        let start = remainder.start();
        let commit = match begun {
            Some(begun) => {
                let destination = Destination::BelowCut(&mut remainder, APPEND_TIMEOUT * factor);
                self.checkpointer.store(begun, destination).await?
            }
            None => self.checkpointer.reuse_last(start),
        };
        let is_snapshot = is_in_step && !remainder.has_overflowed();
        drop(remainder);
        let committed = async {
            self.log.sealed_below(start.extent()).await;
            self.extents.seals_saved().await?;
            match is_snapshot {
                true => self.commit_cut(order.id, start.extent(), commit).await,
                false => self.ownership.change(&commit).await,
            }
        };
        self.checkpointer.finish_commit(committed).await?;
        self.failures.update(|failures| if is_snapshot { 0 } else { failures + 1 });
        Ok(if is_snapshot { Attempt::Committed } else { Attempt::Failed })
    }

    /// Prepares and fixes the cut. The future may be dropped at any point before it returns.
    async fn fix(&self, barrier: Option<&CutBarrier<'_>>, factor: u32) -> Result<Option<Fixed<'_>>, IoError> {
        let _locks = [self.checkpointer.cut_priority.lock_for_cut().await, self.checkpointer.lock().await];
        self.checkpointer.check_sound()?;
        let attempt = self.log.begin_cut();
        // The simulator has a first attempt ask for too little room.
        let factor_on_room = if factor == 1 && self.ownership.host.buggify() { 0 } else { factor };
        let order = |goal| Order {
            least: self.extents.above_cleaners_outputs(),
            slots: self.checkpointer.expected_slots().saturating_mul(factor_on_room),
            goal,
        };
        let mut outcome = Ok(());
        if let Some(barrier) = barrier {
            outcome = attempt.carry_out(order(Goal::Prepare)).await;
            if outcome.is_ok() && !barrier.all_reach(CutStage::Ready, OTHERS_READY_WITHIN * factor).await? {
                return Ok(None);
            }
            // The simulator has one owner fix its cut well after the others.
            if self.ownership.host.buggify() {
                self.ownership.host.sleep(LONGEST_HOLD / 2).await;
            }
        }
        if outcome.is_ok() {
            outcome = attempt.carry_out(order(barrier.map_or(Goal::Fix, |_| Goal::FixAndHold))).await;
        }
        match outcome {
            Ok(()) => Ok(Some(Fixed { attempt, _locks })),
            Err(NoRoom) => Ok(None),
        }
    }

    async fn commit_cut(&self, cut: CutId, at: ExtentNumber, mut commit: Commit) -> Result<(), IoError> {
        commit.garbage = Garbage::default();
        let snapshot_garbage =
            self.checkpointer.accounting.garbage_among(|kept| kept.source.rectangle.births().end <= at);
        let call = CommitCut { commit, cut, at, snapshot_garbage };
        let info = loop {
            match self.ownership.change(&call).await? {
                CutCommitted::Done(info) => break info,
                CutCommitted::StillOpen(numbers) => self.delete_orphans(numbers).await?,
            }
        };
        self.ownership.limits.learn(self.ownership.host.now(), &info);
        // The garbage has passed to the snapshot, and the keeper may be in a pause.
        self.checkpointer.accounting.measure();
        self.checkpointer.wakeup.wake();
        Ok(())
    }

    /// Deletes open extents that nothing uses. A late repeat of an opening that was given up on leaves an extent
    /// that nobody writes to.
    async fn delete_orphans(&self, numbers: Vec<ExtentNumber>) -> Result<(), IoError> {
        for number in numbers {
            if self.extents.seal_unless_in_use(number).await.is_some() {
                let broken = format_args!("extent {number} is in use below a snapshot's cut");
                return Err(self.ownership.close_as_broken(broken));
            }
        }
        Ok(())
    }
}
