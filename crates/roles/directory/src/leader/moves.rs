//! Carries moves on between cells, and chooses where the volumes of a cell that is being drained go. Nothing of this is stored here.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use weir_commands::moves::{
    Candidate, GetManifest, ListMoves, MoveId, MoveReport, Moves, Stage, StartMove, Step, TakeStep,
};
use weir_core::compat::Gate;
use weir_core::{CellId, VolumeId};
use weir_wire::{AdminError, refusal};

use super::{CELL_TIMEOUT, Leader};
use crate::volume_index::VolumeIndex;

const BETWEEN_PASSES: Duration = Duration::from_millis(100);
/// This is the pause while every move waits for its copies, and no drain can go on.
const BETWEEN_IDLE_PASSES: Duration = Duration::from_millis(500);
const LISTED_WITHIN: Duration = Duration::from_secs(1);

impl Leader {
    pub(super) async fn follow_moves(&self) {
        let mut tried = BTreeMap::<VolumeId, BTreeSet<CellId>>::new();
        loop {
            self.changed.until(|| self.look(|index| index.cells_with_moves().next().is_some())).await;
            let cells = self.look(|index| index.cells_with_moves().collect());
            // The order of these two looks is what makes each step safe.
            let first = self.look_at_moves(cells).await;
            let moves = first.iter().flat_map(|(&cell, it)| it.under_way.iter().map(move |it| (cell, it)));
            let second = self.look_at_moves(moves.clone().map(|(_, it)| it.other_cell).collect()).await;
            let steps =
                join_all(moves.map(|(cell, own)| self.carry_on(cell, own, second.get(&own.other_cell))));
            let mut has_acted = steps.await.contains(&true);
            for (&cell, drain) in first.iter().filter_map(|(cell, it)| Some((cell, it.drain.as_ref()?))) {
                for candidate in &drain.next {
                    has_acted |= self
                        .send_away(cell, candidate, tried.entry(candidate.volume).or_default())
                        .await
                        .is_ok();
                }
            }
            tried.retain(|it, _| {
                first.get(&it.cell).is_none_or(|it| it.drain.as_ref().is_some_and(|it| it.volumes > 0))
            });
            // Its next list says that it has nothing more to do.
            let is_idle =
                |it: &Moves| it.under_way.is_empty() && it.drain.as_ref().is_none_or(|it| it.volumes == 0);
            first.iter().filter(|(_, it)| is_idle(it)).for_each(|(&cell, _)| self.reconciler(cell).wake());
            self.host.sleep(if has_acted { BETWEEN_PASSES } else { BETWEEN_IDLE_PASSES }).await;
        }
    }

    /// The cells that give no answer are left out.
    async fn look_at_moves(&self, cells: BTreeSet<CellId>) -> BTreeMap<CellId, Moves> {
        let look = async |cell: CellId| {
            let reconciler =
                self.reconcilers.get(usize::from(cell.0)).filter(|_| self.look(|it| it.has_listed(cell)))?;
            Some((
                cell,
                reconciler.call(&self.host, &ListMoves { gate: Gate::early() }, LISTED_WITHIN).await.ok()?,
            ))
        };
        join_all(cells.into_iter().map(&look)).await.into_iter().flatten().collect()
    }

    /// Returns whether a cell has been asked for a step.
    async fn carry_on(&self, cell: CellId, own: &MoveReport, other: Option<&Moves>) -> bool {
        let order = |step, reason| TakeStep {
            gate: Gate::early(),
            id: own.id,
            step,
            from: own.stage,
            manifest: Vec::new(),
            reason,
        };
        let Some(other) = other else {
            let is_hopeless = own.stage == Stage::Offered && usize::from(own.other_cell.0) >= self.cells();
            let why = || Some(refusal!(NoSuchCell, "there is no cell {}", own.other_cell));
            return is_hopeless && self.order(cell, &order(Step::Reopen, why())).await.is_ok();
        };
        let other = other.under_way.iter().find(|it| it.id == own.id);
        let Some(step) = own.stage.next(other.map(|it| it.stage)) else { return false };
        let in_other_cell = |why: AdminError| why.context(format!("cell {}", own.other_cell));
        let trouble = other.and_then(|it| it.trouble.clone()).map(in_other_cell);
        let ask = GetManifest { gate: Gate::early(), id: own.id };
        let outcome = async {
            match step {
                // Something has happened to the copy since it was whole.
                Step::Depart(_) if let Some(why) = &trouble => match why.class.is_worth_retrying() {
                    true => Err(why.clone()),
                    false => self.order(cell, &order(Step::Reopen, trouble.clone())).await,
                },
                Step::Begin => {
                    let manifest = self.reconciler(cell).call(&self.host, &ask, CELL_TIMEOUT).await??;
                    match self.order(own.other_cell, &TakeStep { manifest, ..order(step, None) }).await {
                        Err(why) if !why.class.is_worth_retrying() => {
                            self.order(cell, &order(Step::Reopen, Some(in_other_cell(why)))).await
                        }
                        outcome => outcome,
                    }
                }
                // A cell of release 0.4.0 refuses the question. The other knows whether it may do without an answer.
                Step::Arrive => {
                    let answer = self.reconciler(own.other_cell).call(&self.host, &ask, CELL_TIMEOUT).await?;
                    self.order(cell, &TakeStep { manifest: answer.unwrap_or_default(), ..order(step, None) })
                        .await
                }
                // The records must show that a volume may arrive there, later that it has, and last that it has left.
                Step::Depart(_) | Step::Delete | Step::Forget => {
                    self.reconciler(own.other_cell).take_in_list(self).await?;
                    // From now on no deletion or rename is recorded, but an earlier one may be on its way.
                    if matches!(step, Step::Depart(_)) && !self.look(|it| it.is_at_rest_in(cell, &own.name)) {
                        return Err(refusal!(Busy, "the volume is being deleted or renamed"));
                    }
                    self.order(cell, &order(step, None)).await
                }
                _ => self.order(cell, &order(step, trouble.clone())).await,
            }
        };
        // A departure may wait for a snapshot's reader for long.
        outcome.await.is_ok() && own.trouble.is_none()
    }

    async fn order(&self, cell: CellId, step: &TakeStep) -> Result<(), AdminError> {
        let outcome = self.reconciler(cell).call(&self.host, step, CELL_TIMEOUT).await;
        self.reconciler(cell).wake();
        outcome?
    }

    /// A volume that is offered again has been refused by the cells that were `tried`, so each other gets its turn first.
    async fn send_away(
        &self,
        from: CellId,
        it: &Candidate,
        tried: &mut BTreeSet<CellId>,
    ) -> Result<MoveId, AdminError> {
        let mut rooms = self.cells_with_room(it.copies, None).await?;
        rooms.retain(|(cell, _)| *cell != from);
        let untried = rooms.iter().copied().filter(|(cell, _)| !tried.contains(cell)).collect();
        let to = it.choose_cell(untried).or_else(|_| {
            tried.clear();
            it.choose_cell(rooms)
        })?;
        self.read(|_: &VolumeIndex| ()).await?;
        let call = StartMove {
            gate: Gate::early(),
            id: MoveId(self.host.random()),
            volume: it.volume,
            to,
            is_for_drain: true,
        };
        self.reconciler(from).call(&self.host, &call, CELL_TIMEOUT).await?.inspect(|_| _ = tried.insert(to))
    }
}
