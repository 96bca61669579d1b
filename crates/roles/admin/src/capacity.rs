//! How much the cells can take, and how much has been promised.

use std::time::Duration;

use futures::future::{join, join_all};
use weir_commands::admin::{GetProvisioned, GetStatus, Provisioned};
use weir_commands::directory::GetRoom;
use weir_commands::spread::Room;
use weir_commands::spread::{Need, spread};
use weir_commands::volumes::Compression;
use weir_core::compat::Gate;
use weir_core::{CellId, Policy};

use crate::{Client, Result};

/// A platform takes its storage for lost if it gets no figures within a few seconds.
const GRACE: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct CellCapacity {
    pub provisioned: Provisioned,
    pub compression: Compression,
    /// There is one for each number of copies, with its usual stripe.
    pub free: Vec<Free>,
}

/// The figures are those of [status](weir_commands::status::Status).
#[derive(Clone, Copy, Debug)]
pub struct Free {
    pub policy: Policy,
    pub bytes: u64,
    pub once_striped_bytes: u64,
    /// The raw bytes that are taken, divided by the copies, so that it is in the same terms as what is free.
    pub used_bytes: u64,
}

impl Client {
    /// Returns the cells that take volumes with so many copies. It fails if there is none.
    pub(crate) async fn rooms_besides(
        &self,
        left_out: Option<CellId>,
        copies: u8,
    ) -> Result<Vec<(CellId, Room)>> {
        let cells =
            self.own_cells().await?.into_iter().zip((0..).map(CellId)).filter(|it| Some(it.1) != left_out);
        let rooms =
            cells.map(async |(client, cell)| Ok((cell, client.ask(&GetRoom { cell, copies }).await??)));
        let which = if left_out.is_some() { "no other cell takes volumes" } else { "no cell takes volumes" };
        Ok(crate::client::those_up(join_all(rooms).await).map_err(|why| why.context(which))?.0)
    }

    /// Chooses the cell for data that a mover is to bring. A repeat goes where the first try went.
    pub(crate) async fn choose_cell(
        &self,
        policy: Policy,
        need: Need,
        has_first_try: impl AsyncFn(&Client) -> Result<bool>,
    ) -> Result<CellId> {
        let (tries, rooms) =
            join(self.of_each_cell(has_first_try), self.rooms_besides(None, policy.copies())).await;
        match tries?.into_iter().zip((0..).map(CellId)).find(|(it, _)| *it == Ok(true)) {
            Some((_, cell)) => Ok(cell),
            None => Ok(spread(rooms?, 1, need)?[0]),
        }
    }

    /// Asks all cells at once. Each may fail by itself.
    pub async fn capacity(&self) -> Result<Vec<(CellId, Result<CellCapacity>)>> {
        let call = GetProvisioned { gate: Gate::ALWAYS };
        let ask = async |cell: &Client| {
            let (status, provisioned) = join(cell.ask(&GetStatus), cell.ask(&call)).await;
            let status = status?.with_room_on_offer();
            let free = |policy: Policy| {
                let key = policy.copies().to_string();
                let [bytes, once_striped_bytes] = [&status.free_bytes, &status.free_once_striped_bytes]
                    .map(|by_copies| by_copies.get(&key).copied().unwrap_or(0));
                let raw_bytes = status.space.get(&key).map_or(0, |it| it.stored_bytes + it.garbage_bytes);
                Free { policy, bytes, once_striped_bytes, used_bytes: raw_bytes / u64::from(policy.copies()) }
            };
            let free = Policy::COPIES.into_iter().flat_map(Policy::with_usual_stripe).map(free).collect();
            let compression = status.compression.get().copied().unwrap_or_default();
            Ok(CellCapacity { provisioned: provisioned?, compression, free })
        };
        Ok((0..=u16::MAX).map(CellId).zip(self.ask_each_briefly(GRACE, ask).await?).collect())
    }
}
