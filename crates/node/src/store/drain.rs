//! Moves slots from the journal to the spindles: one task for each spindle, and one sync for several pieces.
//!
//! The order is data, sync, row, commit, and only then are the berths free. A crash at any point leaves each
//! slot in at least one place that the table knows.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use weir_core::PieceId;
use weir_host::Signal;
use weir_wire::node::Class;

use super::Store;
use super::fetch::Plan;
use super::files::persist;
use super::writing::Writing;
use crate::catalog::{Piece, Span};

/// A round's berths stay in use until its last write ends, so it is kept short.
const MAX_ROUND_PIECES: usize = 6;
const MAX_ROUND_SLOTS: u32 = 1024;
/// The spindle goes on to the next round while a slow sync is under way.
const UNSYNCED_ROUNDS: usize = 3;

/// A piece is in at most one, and only while it has slots in the journal.
#[derive(Default)]
pub struct DrainQueue {
    pieces: RefCell<VecDeque<PieceId>>,
    grew: Signal,
}

struct Move {
    from: Plan,
    to: Span,
    writing: Writing,
}

struct Moved {
    from: Plan,
    /// Bound alike in the journal, on the spindle and in the cache. Each slot is in as many parts as the others.
    parts: Vec<Bytes>,
    damaged: Vec<u32>,
}

impl Store {
    /// Hands the pieces that the journal has chosen to their spindles.
    pub(super) fn dispatch_drains(&self) {
        let mut catalog = self.catalog.borrow_mut();
        for id in catalog.journal.take_due() {
            if let Some(piece) = catalog.piece(id).filter(|piece| piece.drained < piece.length) {
                let queue = &self.drains[usize::from(piece.span_at(piece.drained).spindle)];
                queue.pieces.borrow_mut().push_back(id);
                queue.grew.raise();
            }
        }
    }

    pub(super) async fn drain_for_ever(self: Rc<Self>, spindle: usize) {
        let queue = &self.drains[spindle];
        let next = async |()| {
            let round =
                queue.grew.until_some(|| Some(self.next_round(queue)).filter(|round| !round.is_empty()));
            let written = join_all(round.await.into_iter().map(|step| self.write_out(step))).await;
            Some((written.into_iter().collect::<io::Result<Vec<_>>>(), ()))
        };
        // A failure must not cancel the other rounds: recovery waits for every write that has begun to end.
        let finish = async |written: io::Result<Vec<Moved>>| {
            if let Err(error) = async { self.finish(spindle, written?).await }.await {
                self.files.health.fail(&error);
            }
        };
        stream::unfold((), next).for_each_concurrent(UNSYNCED_ROUNDS, finish).await;
    }

    fn next_round(&self, queue: &DrainQueue) -> Vec<Move> {
        let (mut catalog, mut round, mut slots) = (self.catalog.borrow_mut(), Vec::new(), 0);
        while round.len() < MAX_ROUND_PIECES
            && slots < MAX_ROUND_SLOTS
            && let Some(id) = queue.pieces.borrow_mut().pop_front()
        {
            let undrained = |piece: &Piece| {
                piece.spans_of(piece.drained..piece.length.min(piece.drained + MAX_ROUND_SLOTS)).next()
            };
            let Some(to) = catalog.piece(id).and_then(undrained) else { continue };
            let mut from = Plan::starting_at(id, to.first);
            catalog.journal.entries(id).take(to.slots as usize).for_each(|entry| from.push_entry(*entry));
            slots += to.slots;
            round.push(Move { from, to, writing: self.writes.begin(id) });
        }
        round
    }

    async fn finish(self: &Rc<Self>, spindle: usize, written: Vec<Moved>) -> io::Result<()> {
        self.files.sync_slow(spindle).await?;
        for Moved { from, parts, damaged } in written {
            let entries = self.catalog.borrow_mut().drained(from.piece, from.slots.clone(), self.host.now());
            // In the same step, so that no read finds a warm slot on neither part of flash.
            let heat: Vec<_> = entries.iter().map(|entry| entry.heat).collect();
            let reserved = self.reserve_for_warm(from.piece, from.slots.start, &heat);
            self.fill_cache(reserved, |run| {
                let wanted = run.first..run.end();
                let place = |index| (index - from.slots.start) as usize * (parts.len() / from.slots.len());
                let is_damaged = damaged.iter().any(|index| wanted.contains(index));
                (!is_damaged).then(|| parts[place(wanted.start)..place(wanted.end)].to_vec())
            });
        }
        self.prune_retained();
        self.dispatch_drains();
        self.commits.ask();
        Ok(())
    }

    pub(super) fn prune_retained(&self) {
        let catalog = self.catalog.borrow();
        let to_drain = |id| catalog.piece(id).map_or(0..0, |piece| piece.drained..piece.accepted);
        self.retained.borrow_mut().prune(to_drain);
    }

    async fn write_out(&self, Move { from, to, writing }: Move) -> io::Result<Moved> {
        let retained = self.retained.borrow().get(from.piece, from.slots.clone());
        let bind = |(first, slots): (u32, Bytes)| self.binding().bound(from.piece, first, &slots);
        let (parts, damaged) = match retained {
            Some(runs) => {
                self.charge_for_journal(&from, Class::Drain).await;
                (runs.into_iter().flat_map(bind).collect(), Vec::new())
            }
            None => self.read_back(&from).await?,
        };
        self.write_span(to, parts.clone(), Class::Drain).await?;
        drop(writing);
        Ok(Moved { from, parts, damaged })
    }

    /// Also returns which slots are damaged. Those are written as they are, and go on failing their checksums.
    async fn read_back(&self, from: &Plan) -> io::Result<(Vec<Bytes>, Vec<u32>)> {
        let slots = persist(|| self.fetch_bound(from, Class::Drain)).await?;
        let is_damaged = |(index, slot): &(u32, &Bytes)| !self.binding().is_intact(from.piece, *index, slot);
        let damaged: Vec<u32> = from.slots.clone().zip(&slots).filter(is_damaged).map(|(at, _)| at).collect();
        if let Some(&index) = damaged.first() {
            self.catalog.borrow_mut().mark_damaged(from.piece, index);
        }
        Ok((slots, damaged))
    }
}
