//! Cuts the log at an extent number, for a snapshot. Nothing here does I/O.
//!
//! Every record that was sent before the cut is fixed lies below it, and every later one at or above it. Clients'
//! writes go on at once, in an extent that was opened beforehand. The room that is left below the cut is set aside
//! for the snapshot's checkpoint, as its [`Remainder`](super::Remainder). So no extent holds slots from both sides.

use std::cell::Cell;

use weir_core::ExtentNumber;
use weir_host::Signal;

use super::Log;
use super::open_extent::Copies;
use super::state::LogState;

/// What the writer is asked to do about a cut.
#[derive(Clone, Copy)]
pub struct Order {
    /// The cut must not be below this number.
    pub least: ExtentNumber,
    /// The checkpoint is expected to take this many slots.
    pub slots: u32,
    pub goal: Goal,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Goal {
    /// Open the extents that it takes to fix the cut without delay.
    Prepare,
    Fix,
    /// Fix the cut, and then send nothing until [`CutAttempt::resume`].
    FixAndHold,
}

/// The controller has no room for the checkpoint just now.
#[derive(Clone, Copy)]
pub struct NoRoom;

/// What the writer should do next for an order.
#[derive(Debug, PartialEq, Eq)]
pub enum Next {
    /// Open an extent of this many slots, and set it aside for the checkpoint.
    OpenRoom(u32),
    /// Open the extent that clients' writes will go on in.
    OpenSuccessor,
    WaitForOpenings,
    /// The cut can be fixed at this extent, or else above all that have been opened.
    Ready(Option<ExtentNumber>),
    GiveUp,
}

/// All that decides how a cut is prepared, besides the order and the open extents.
#[derive(Clone, Copy, Default)]
pub struct CutConditions {
    pub is_opening: bool,
    pub is_opening_room: bool,
    /// An opening has been refused since the order came, so the cut makes do with what it has.
    pub was_refused: bool,
    /// Clients are writing, and the cell has room to spare them the wait for an opening.
    pub wants_successor: bool,
}

impl Order {
    pub fn next<C: Copies>(&self, log: &LogState<C>, conditions: CutConditions) -> Next {
        let CutConditions { is_opening, is_opening_room, was_refused, wants_successor } = conditions;
        let mut room = 0;
        for extent in log.extents() {
            if room >= self.slots && extent.is_unused() && extent.number >= self.least {
                return Next::Ready(Some(extent.number));
            }
            room += extent.unsent_slots();
        }
        let missing = self.slots.saturating_sub(room);
        match () {
            _ if missing > 0 && !was_refused && !is_opening_room => Next::OpenRoom(missing),
            _ if is_opening => Next::WaitForOpenings,
            _ if missing > 0 && room == 0 => Next::GiveUp,
            _ if wants_successor && !was_refused => Next::OpenSuccessor,
            _ => Next::Ready(None),
        }
    }
}

/// Carries an order to the writer, and its outcome back.
#[derive(Default)]
pub struct OrderSlot {
    /// The order stays here until the writer has reached its goal.
    order: Cell<Option<Order>>,
    outcome: Cell<Option<Result<(), NoRoom>>>,
    answered: Signal,
    is_under_way: Cell<bool>,
    is_holding: Cell<bool>,
}

impl OrderSlot {
    pub fn order(&self) -> Option<Order> {
        self.order.get()
    }

    pub fn answer(&self, outcome: Result<(), NoRoom>) {
        let holds = self.order.take().is_some_and(|order| order.goal == Goal::FixAndHold);
        self.is_holding.set(holds && outcome.is_ok());
        self.outcome.set(Some(outcome));
        self.answered.raise();
    }

    pub fn is_under_way(&self) -> bool {
        self.is_under_way.get()
    }

    pub fn is_holding(&self) -> bool {
        self.is_holding.get()
    }
}

/// One attempt to cut the log. Dropping it gives up the room that was set aside, and ends a hold.
pub struct CutAttempt<'a>(&'a Log);

impl Log {
    pub fn begin_cut(&self) -> CutAttempt<'_> {
        assert!(!self.cut.is_under_way.replace(true), "a log is cut once at a time");
        CutAttempt(self)
    }
}

impl CutAttempt<'_> {
    /// Gives the writer an order, and waits for its outcome. Once a cut has been fixed,
    /// [`Event::Cut`](super::Event::Cut) is sure to follow, and must be waited for.
    pub async fn carry_out(&self, order: Order) -> Result<(), NoRoom> {
        let mailbox = &self.0.cut;
        mailbox.outcome.take();
        mailbox.order.set(Some(order));
        self.0.wake_writer();
        mailbox.answered.until_some(|| mailbox.outcome.take()).await
    }

    pub fn resume(&self) {
        self.0.cut.is_holding.set(false);
        self.0.wake_writer();
    }
}

impl Drop for CutAttempt<'_> {
    fn drop(&mut self) {
        self.0.cut.order.take();
        self.0.cut.is_under_way.set(false);
        self.resume();
    }
}

#[cfg(test)]
mod tests {
    use weir_host::Instant;
    use weir_wire::control::Grade;

    use super::super::open_extent::OpenExtent;
    use super::*;

    const BUSY: CutConditions = CutConditions {
        is_opening: false,
        is_opening_room: false,
        was_refused: false,
        wants_successor: true,
    };

    /// The extents are unused, have ten slots each, and are numbered from 1.
    fn next(extents: u64, least: u64, slots: u32, conditions: CutConditions) -> Next {
        let mut log = LogState::default();
        for number in (1..=extents).map(ExtentNumber) {
            log.add_extent(OpenExtent::new(number, Grade::NewBlocks, 10, [0, 1], Instant(0)));
        }
        Order { least: ExtentNumber(least), slots, goal: Goal::Fix }.next(&log, conditions)
    }

    #[test]
    fn the_cut_is_at_the_first_spare_that_leaves_room_for_the_checkpoint() {
        assert_eq!(next(3, 0, 10, BUSY), Next::Ready(Some(ExtentNumber(2))));
        assert_eq!(next(3, 0, 11, BUSY), Next::Ready(Some(ExtentNumber(3))));
        assert_eq!(next(3, 0, 21, BUSY), Next::OpenSuccessor);
        assert_eq!(next(3, 0, 34, BUSY), Next::OpenRoom(4));
    }

    #[test]
    fn a_spare_that_was_opened_before_the_cleaners_last_output_is_not_the_cut() {
        assert_eq!(next(2, 4, 1, BUSY), Next::OpenSuccessor);
    }

    #[test]
    fn a_cut_that_is_refused_room_makes_do_with_any_that_it_has() {
        let refused = CutConditions { was_refused: true, ..BUSY };
        assert_eq!([next(1, 0, 50, refused), next(0, 0, 50, refused)], [Next::Ready(None), Next::GiveUp]);
        assert_eq!(next(0, 0, 0, refused), Next::Ready(None));
    }
}
