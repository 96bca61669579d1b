//! Moves volumes between cells. A command only gives the order, and the move goes on if the command dies.

use weir_commands::directory::GetRoom;
use weir_commands::moves::{
    CancelMove, Drain, DrainCell, FindDeparture, ListMoves, MoveId, Moves, StartMove,
};
use weir_commands::volumes::VolumeReport;
use weir_core::{CellId, VolumeId};
use weir_wire::{AdminError, ErrorCode, refusal};

use crate::client::STATUS_POLL_INTERVAL;
use crate::{Client, Named, Progress, Result};

/// It is told of the progress, and of what holds that up.
pub type Tell<'a> = &'a dyn Fn(Progress, Option<&str>);

pub struct Move {
    id: MoveId,
    volume: VolumeId,
    name: String,
    from: CellId,
    to: CellId,
}

impl Client {
    async fn one_of_several_cells(&self, number: CellId) -> Result<&Client> {
        match self.cells().await?.len() {
            1 => Err(refusal!(NoSuchCell, "this is only one cell: give a directory as --cluster")),
            _ => self.cell_numbered(number).await,
        }
    }

    async fn moves_here(&self) -> Result<Moves> {
        self.ask(&ListMoves { gate: self.gate_of_version_11().await? }).await
    }

    /// Returns the lasting identifier that a volume had, if it or its snapshot `id` has left its cell. Only that cell is asked.
    pub(crate) async fn departure_of(&self, id: VolumeId) -> Result<Option<VolumeId>> {
        if self.cells().await?.len() == 1 {
            return Ok(None);
        }
        let cell = self.cell_numbered(id.cell).await?;
        match cell.gate_of_version_11().await {
            Err(why) if why.code == ErrorCode::NeedsUpgrade => Ok(None),
            gate => cell.ask(&FindDeparture { gate: gate?, id }).await,
        }
    }

    /// Finds the volume that had this lasting identifier before a move, unless it has been deleted. It had that `name` too.
    pub(crate) async fn find_moved(&self, name: &str, former: VolumeId) -> Result<Option<VolumeReport>> {
        let has_left = |it: &VolumeReport| it.former_ids.get().is_some_and(|all| all.contains(&former));
        match self.describe(&name.into()).await {
            Ok((_, now)) if has_left(&now) => Ok(Some(now)),
            Err(why) if why.code != ErrorCode::NoSuchVolume => Err(why),
            // It may have been renamed since.
            _ => {
                let cells: Result<Vec<_>> =
                    self.of_each_cell(Client::volumes_in_cell).await?.into_iter().collect();
                let cells =
                    cells.map_err(|why| why.context(format_args!("cannot tell where '{name}' has moved")))?;
                Ok(cells.into_iter().flatten().find(has_left))
            }
        }
    }

    /// It takes no clients from now until the move has ended. If it is in that cell already, any move is called off.
    pub async fn move_volume(&self, volume: &Named, to: CellId) -> Result<Option<Move>> {
        self.check_may::<StartMove>()?;
        let (target, (source, report)) = (self.one_of_several_cells(to).await?, self.describe(volume).await?);
        let from = report.info.id.cell;
        if from == to {
            let cancel = CancelMove { gate: source.gate_of_version_11().await?, volume: report.lasting_id() };
            return source.order(&cancel).await.map(|()| None);
        }
        target.gate_of_version_11().await?;
        let room = target.ask(&GetRoom { cell: to, copies: report.info.policy.copies() }).await?;
        room.map_err(|why| why.context(format!("cell {to}")))?;
        let (gate, id) = (source.gate_of_version_11().await?, MoveId(self.host().random()));
        let id = source
            .order(&StartMove { gate, id, volume: report.lasting_id(), to, is_for_drain: false })
            .await?;
        Ok(Some(Move { id, volume: report.lasting_id(), name: report.info.name, from, to }))
    }

    /// Does nothing to a volume that is not moving.
    pub async fn cancel_move(&self, volume: &Named) -> Result<()> {
        self.check_may::<CancelMove>()?;
        let (cell, report) = self.describe(volume).await?;
        cell.order(&CancelMove { gate: cell.gate_of_version_11().await?, volume: report.lasting_id() }).await
    }

    /// Returns once the volume can be used in its new cell. It outlasts the death of any process.
    pub async fn await_move(&self, it: &Move, tell: Tell<'_>) -> Result<()> {
        let failed = |why: AdminError| why.context(format!("volume '{}' has not moved", it.name));
        self.keep_looking(tell, async || {
            let source = self.cell_numbered(it.from).await?.moves_here().await?;
            let target = self.cell_numbered(it.to).await?.moves_here().await;
            let all = target.iter().chain([&source]).flat_map(|it| &it.under_way);
            let own = Vec::from_iter(all.filter(|report| report.id == it.id));
            let end = source.ended.iter().find(|ended| ended.0 == it.id).map(|ended| ended.1.clone());
            if let Some(Err(why)) = end {
                return Ok(Some(Err(failed(why))));
            }
            if let Some(first) = own.first() {
                let trouble = own.iter().find_map(|it| it.trouble.as_ref()).or(target.as_ref().err());
                tell(
                    Progress { done_bytes: first.done_bytes, total_bytes: first.total_bytes },
                    trouble.map(|it| &*it.message),
                );
                return Ok(None);
            }
            let is_there = match self.describe(&it.name.as_str().into()).await {
                // It has been renamed or deleted since.
                Err(why) if why.code == ErrorCode::NoSuchVolume && end.is_some() => true,
                // A new leader has forgotten how it ended.
                found => found?.1.info.id.cell == it.to || end.is_some(),
            };
            Ok(Some(
                is_there
                    .then_some(())
                    .ok_or_else(|| failed(refusal!(Failed, "see the log of cell {}", it.from))),
            ))
        })
        .await?
    }

    /// Returns the present name of a volume that has moved, unless it has been deleted.
    pub async fn name_after(&self, it: &Move) -> Result<Option<String>> {
        Ok(self.find_moved(&it.name, it.volume).await?.map(|now| now.info.name))
    }

    async fn keep_looking<T>(&self, tell: Tell<'_>, look: impl AsyncFn() -> Result<Option<T>>) -> Result<T> {
        loop {
            match look().await {
                Ok(Some(outcome)) => return Ok(outcome),
                Ok(None) => {}
                Err(why) if why.class.is_worth_retrying() => tell(Progress::default(), Some(&why.message)),
                Err(why) => return Err(why),
            }
            self.host().sleep(STATUS_POLL_INTERVAL).await;
        }
    }

    /// With `is_on`, it is refused unless another cell takes volumes.
    pub async fn drain_cell(&self, cell: CellId, is_on: bool) -> Result<Option<Drain>> {
        self.check_may::<DrainCell>()?;
        let client = self.one_of_several_cells(cell).await?;
        if is_on && client.moves_here().await?.drain.is_none() {
            self.rooms_besides(Some(cell), 2).await?;
        }
        client.order(&DrainCell { gate: client.gate_of_version_11().await?, cell, is_on }).await?;
        Ok(client.moves_here().await.map_err(AdminError::in_part)?.drain)
    }

    /// Returns once the cell has no volume. Those that have clients are waited for.
    pub async fn await_drain(&self, cell: CellId, tell: Tell<'_>) -> Result<()> {
        let progress = std::cell::Cell::new(Progress::default());
        self.keep_looking(tell, async || {
            let Moves { under_way, drain, .. } = self.cell_numbered(cell).await?.moves_here().await?;
            let drain =
                drain.ok_or_else(|| refusal!(Failed, "the drain of cell {cell} has been called off"))?;
            let mut trouble = under_way.iter().find_map(|it| Some(it.trouble.clone()?.message));
            if under_way.is_empty() {
                trouble = drain.obstacle;
                if let Some(next) = drain.next.first()
                    && let Err(why) = next.choose_cell(self.rooms_besides(Some(cell), next.copies).await?)
                {
                    trouble = Some(why.message);
                }
            }
            progress.set(progress.get().note_left(drain.stored_bytes));
            tell(progress.get(), trouble.as_deref());
            Ok((drain.volumes == 0 && under_way.is_empty()).then_some(()))
        })
        .await
    }
}
