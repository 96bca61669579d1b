//! Reaches the cells of a cluster. In a cluster of one cell, the client of that cell is the cluster's client itself.

use std::time::Duration;

use futures::future::{join_all, try_join};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use weir_commands::admin::{GetStatus, ListCells};
use weir_commands::directory::{FindCell, GetRoom, ListCellStores};
use weir_commands::names::{AwaitArrival, CheckIsStaying};
use weir_commands::snapshots::volume_name_of;
use weir_commands::status::Status;
use weir_core::CellId;
use weir_core::compat::Gate;
use weir_rpc::Call;
use weir_wire::types::{Answer, Outcome};
use weir_wire::{AdminError, ErrorCode, Warning, refusal, warning};

use super::{Client, Peer};
use crate::Result;
use crate::lookup::{no_such_volume, unknown_node};

const LOOKUPS_AT_ONCE: usize = 64;
/// A command that needs no directory goes on without one after this long.
const STORES_LISTED_WITHIN: Duration = Duration::from_secs(3);

impl Client {
    /// Returns a client for each cell, in the order of their numbers. A local cluster's cells are known even while its
    /// directory is down.
    pub async fn cells(&self) -> Result<Vec<&Client>> {
        let learn = async || {
            let listed = match (&self.local, self.peer) {
                (_, Peer::OnlyCell | Peer::Cell(_)) => Vec::new(),
                (Some(local), _) => local.cells.clone(),
                (None, _) => self.ask(&ListCells).await?,
            };
            let reach = |(addresses, cell): (&Vec<String>, u16)| {
                let cell = Client::new(&self.host, addresses, Peer::Cell(CellId(cell)), self.local.clone());
                Client { errand: self.errand.clone(), ..cell }
            };
            Result::Ok(listed.iter().zip(0..=u16::MAX).map(reach).collect())
        };
        let cells = self.cells.get_or_try_init(learn).await?;
        Ok(if cells.is_empty() { vec![self] } else { cells.iter().collect() })
    }

    /// Asks all cells at once. Each may fail by itself.
    pub async fn ask_each<C: Call<Reply = Answer<T>>, T>(&self, call: &C) -> Result<Vec<Result<T>>> {
        Ok(join_all(self.cells().await?.into_iter().map(|cell| cell.ask(call))).await)
    }

    /// Asks all cells at once, and fails unless every cell answers.
    pub async fn ask_all<C: Call<Reply = Answer<T>>, T>(&self, call: &C) -> Result<Vec<T>> {
        self.ask_each(call).await?.into_iter().collect()
    }

    /// Returns the answers of the cells that give one, and why the first of the others does not. It fails if none does.
    pub async fn ask_those_up<C: Call<Reply = Answer<T>>, T>(
        &self,
        call: &C,
    ) -> Result<(Vec<T>, Option<AdminError>)> {
        those_up(self.ask_each(call).await?)
    }

    /// Asks all cells at once. A cell counts as silent if it has not answered within `grace` of the first that has.
    pub(crate) async fn ask_each_briefly<T>(
        &self,
        grace: Duration,
        ask: impl AsyncFn(&Client) -> Result<T>,
    ) -> Result<Vec<Result<T>>> {
        let (cells, ask) = (self.cells().await?, &ask);
        let silent = |cell| Err(refusal!(NoController, "cell {cell} gives no answer").cell(cell));
        let mut outcomes = Vec::from_iter((0..=u16::MAX).map(CellId).map(silent).take(cells.len()));
        let mut pending: FuturesUnordered<_> =
            cells.into_iter().enumerate().map(|(nth, cell)| async move { (nth, ask(cell).await) }).collect();
        while !outcomes.iter().any(Result::is_ok)
            && let Some((nth, outcome)) = pending.next().await
        {
            outcomes[nth] = outcome;
        }
        let others = pending.take_until(self.host.sleep(grace)).collect::<Vec<_>>().await;
        others.into_iter().for_each(|(nth, outcome)| outcomes[nth] = outcome);
        Ok(outcomes)
    }

    /// Returns the status of the whole cluster. It fails unless every cell answers.
    pub async fn status(&self) -> Result<Status> {
        let mut cells = self.ask_all(&GetStatus).await?;
        Ok(if cells.len() == 1 { cells.remove(0) } else { Status::of_cells(cells.iter().map(Some)) })
    }

    /// Returns why this cell would refuse its directory's calls, such as for having been started under another number
    /// or none.
    pub(crate) async fn objection_to_directory(&self) -> Option<Warning> {
        let Peer::Cell(cell) = self.peer else { return None };
        let why = self.ask(&GetRoom::as_probe(cell)).await.ok()?.err().filter(GetRoom::shows_fault)?;
        Some(warning!(CellRefusesDirectory, "The directory cannot use cell {cell}: {why}.").cell(cell))
    }

    /// Returns the cells for a command that changes them. Unless the directory is down, they keep to their own stores.
    pub async fn own_cells(&self) -> Result<Vec<&Client>> {
        let cells = self.cells().await?;
        if cells.len() > 1 {
            let _unless_it_is_down = self.host.timeout(STORES_LISTED_WITHIN, self.keep_to_own_cells()).await;
        }
        Ok(cells)
    }

    /// Returns the cells that the directory has met, which take calls only at the stores that it knows for them.
    pub async fn cells_at_their_stores(&self) -> Result<Vec<&Client>> {
        let stores = self.ask(&ListCellStores { gate: Gate::ALWAYS }).await?;
        let cells = self.cells().await?.into_iter().zip(0..=u16::MAX);
        let met = cells.filter_map(|(cell, id)| Some((cell, *stores.get(&CellId(id))?)));
        let met = met
            .inspect(|(cell, store)| cell.controllers.iter().for_each(|link| link.keep_to_cell_of(*store)));
        Ok(met.map(|(cell, _)| cell).collect())
    }

    /// Has a controller of another cluster at a cell's address refuse all further calls.
    async fn keep_to_own_cells(&self) -> Result<()> {
        let learn = async || self.cells_at_their_stores().await.map(drop);
        self.keeps_to_stores.get_or_try_init(learn).await.copied()
    }

    /// A client of one cell has that cell alone, whatever its number.
    pub async fn cell_numbered(&self, number: CellId) -> Result<&Client> {
        let cells = self.own_cells().await?;
        let place = if cells.len() == 1 { 0 } else { number.0.into() };
        cells
            .get(place)
            .copied()
            .ok_or_else(|| refusal!(NoSuchCell, "there is no cell {number}").cell(number))
    }

    pub async fn cell_of_node(&self, name: &str) -> Result<&Client> {
        let cells = self.own_cells().await?;
        if let [only] = cells[..] {
            return Ok(only);
        }
        let answers = self.ask_each(&GetStatus).await?;
        let has_it = |answer: &Result<Status>| {
            answer.as_ref().is_ok_and(|status| status.nodes.iter().any(|node| node.name == name))
        };
        match (0..cells.len()).filter(|&cell| has_it(&answers[cell])).collect::<Vec<_>>()[..] {
            [cell] => Ok(cells[cell]),
            [one, other, ..] => Err(refusal!(
                Ambiguous,
                "cells {one} and {other} both have a node '{name}': give one's controllers as --cluster"
            )
            .node(name)),
            [] => Err(unknown_node(&answers.into_iter().collect::<Result<Vec<_>>>()?, name)),
        }
    }

    /// Finds the cell of a volume or a snapshot. With only one cell, the volume need not exist.
    pub async fn cell_of_volume(&self, name: &str) -> Result<&Client> {
        let cells = self.cells().await?;
        if let [only] = cells[..] {
            return Ok(only);
        }
        let (cell, ()) =
            try_join(self.ask(&FindCell { name: name.into() }), self.keep_to_own_cells()).await?;
        let found = cell.and_then(|cell| cells.get(usize::from(cell.0)).copied());
        found.ok_or_else(|| no_such_volume(volume_name_of(name)))
    }

    /// The directory records a name before its cell has the volume, and gives it up afterwards. So a cell to which it has sent
    /// the command cannot deny the volume for the cluster.
    pub(crate) fn for_cluster(&self, why: AdminError) -> AdminError {
        match (self.peer, why.code) {
            (Peer::Cell(cell), ErrorCode::NoSuchVolume) => {
                refusal!(Busy, "{why} in cell {cell} just now, since it is being made, renamed or deleted")
                    .cell(cell)
            }
            _ => why,
        }
    }

    /// A forced deletion is recorded even while the volume's `cell` cannot be told.
    pub(crate) async fn check_is_staying(&self, cell: &Client, name: &str) -> Result<()> {
        self.check_with_directory(cell, &CheckIsStaying { gate: Gate::early(), name: name.into() }).await
    }

    /// Call this before the volumes' `cell` is asked to delete them, and after it has shown them.
    pub(crate) async fn await_arrival(&self, cell: &Client, names: &[String]) -> Result<()> {
        self.check_with_directory(cell, &AwaitArrival { gate: Gate::early(), names: names.to_vec() }).await
    }

    /// A cell that stands alone knows of all that is pending. A directory of an earlier release cannot be asked.
    async fn check_with_directory(
        &self,
        cell: &Client,
        check: &impl Call<Reply = Outcome<()>>,
    ) -> Result<()> {
        if std::ptr::eq(cell, self) {
            return Ok(());
        }
        match self.ask(check).await {
            Err(why) if why.code == ErrorCode::NeedsUpgrade => Ok(()),
            answer => answer?.map_err(|why| cell.for_cluster(why)),
        }
    }

    /// Sorts the names of volumes or snapshots by their cells, and leaves out the cells that have none of them.
    pub(crate) async fn by_cell<'a>(&'a self, names: &[String]) -> Result<Vec<(&'a Client, Vec<String>)>> {
        let lookups = stream::iter(names).map(|name| self.cell_of_volume(name));
        let homes: Vec<&Client> = lookups.buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        let group = |cell: &'a Client| {
            let here = names.iter().zip(&homes).filter(|&(_, &home)| std::ptr::eq(home, cell));
            (cell, here.map(|(name, _)| name.clone()).collect::<Vec<_>>())
        };
        Ok(self.cells().await?.into_iter().map(group).filter(|(_, names)| !names.is_empty()).collect())
    }
}

pub(crate) fn those_up<T>(outcomes: Vec<Result<T>>) -> Result<(Vec<T>, Option<AdminError>)> {
    let (mut answers, mut silence) = (Vec::new(), None);
    for answer in outcomes {
        match answer {
            Ok(answer) => answers.push(answer),
            Err(error) => silence = silence.or(Some(error)),
        }
    }
    match silence {
        Some(error) if answers.is_empty() => Err(error),
        _ => Ok((answers, silence)),
    }
}
