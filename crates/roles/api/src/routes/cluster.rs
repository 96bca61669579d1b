//! What a scheduler needs to know of the cluster: its room, and its gateways.

use axum::Json;
use serde::Serialize;
use utoipa::ToSchema;
use weir_admin::capacity::CellCapacity;
use weir_core::Policy;

use super::Reply;
use crate::caller::Caller;
use crate::input::{Asking, Nothing};

/// The policies share the disks, so what is written under one is lost to the other.
#[derive(Serialize, ToSchema)]
pub struct Room {
    copies: u8,
    /// How much new data will be accepted from now on, whatever its stripe. Room to rebuild a node is kept besides.
    free_bytes: u64,
    /// The room that is taken, also by snapshots, deleted volumes and garbage. With `free_bytes` it makes the usable total.
    used_bytes: u64,
    /// The usual stripe for so many copies.
    #[schema(required)]
    stripe: Option<String>,
    /// About how much new data will fit if it is given time to become that stripe. This is not a promise.
    free_once_striped_bytes: u64,
}

#[derive(Default, Serialize, ToSchema)]
pub struct Space {
    volumes: u64,
    /// The sum of the volumes' sizes.
    provisioned_bytes: u64,
    /// What the volumes hold, besides what they share with snapshots.
    stored_bytes: u64,
    /// What compression saves of all that volumes and snapshots keep, before redundancy.
    saved_bytes: u64,
    policies: Vec<Room>,
}

impl Space {
    fn plus(mut self, CellCapacity { provisioned, compression, free }: &CellCapacity) -> Self {
        self.volumes += provisioned.volumes;
        self.provisioned_bytes = self.provisioned_bytes.saturating_add(provisioned.size_bytes);
        self.stored_bytes += provisioned.stored_bytes;
        self.saved_bytes += compression.saved_bytes;
        for (nth, free) in free.iter().enumerate() {
            if nth == self.policies.len() {
                let (copies, stripe) = (free.policy.copies(), free.policy.stripe().map(|it| it.to_string()));
                self.policies.push(Room {
                    copies,
                    stripe,
                    free_bytes: 0,
                    used_bytes: 0,
                    free_once_striped_bytes: 0,
                });
            }
            self.policies[nth].free_bytes += free.bytes;
            self.policies[nth].used_bytes += free.used_bytes;
            self.policies[nth].free_once_striped_bytes += free.once_striped_bytes;
        }
        self
    }
}

#[derive(Serialize, ToSchema)]
pub struct CellSpace {
    cell: u16,
    /// It is null if the cell does not answer.
    #[schema(required)]
    space: Option<Space>,
}

#[derive(Serialize, ToSchema)]
pub struct Capacity {
    /// The sum of the cells that answer.
    total: Space,
    /// A volume lives in one cell.
    cells: Vec<CellSpace>,
    /// For each policy, the room of the cell that has volumes and the least free. That much is accepted whichever volume or
    /// clone is written. While no cell has a volume, it is that of the cell with the most.
    tightest: Vec<Room>,
}

fn tightest<'a>(cells: impl Iterator<Item = &'a CellCapacity> + Clone) -> Vec<Room> {
    let room = |nth: usize| {
        let free_bytes = |cell: &&CellCapacity| cell.free[nth].bytes;
        let in_use = cells.clone().filter(|cell| cell.provisioned.volumes > 0).min_by_key(free_bytes);
        let cell = in_use.or_else(|| cells.clone().max_by_key(free_bytes))?;
        Space::default().plus(cell).policies.into_iter().nth(nth)
    };
    (0..Policy::COPIES.len()).filter_map(room).collect()
}

/// Show the usable space for each policy, and what has been provisioned
///
/// It fails only if no cell answers.
#[utoipa::path(get, path = "/v1/capacity", responses((status = 200, description = "The cluster's space.", body = Capacity)))]
pub async fn get_capacity(caller: Caller, _: Asking<Nothing>) -> Reply<Capacity> {
    let cells = caller.without_tag().run(async |client| client.capacity().await).await?;
    let answers = || cells.iter().filter_map(|(_, answer)| answer.as_ref().ok());
    if let (None, Some((_, Err(why)))) = (answers().next(), cells.first()) {
        return Err(why.clone().into());
    }
    let each = cells.iter().map(|(cell, answer)| CellSpace {
        cell: cell.0,
        space: answer.as_ref().ok().map(|it| Space::default().plus(it)),
    });
    Ok(Json(Capacity {
        total: answers().fold(Space::default(), Space::plus),
        cells: each.collect(),
        tightest: tightest(answers()),
    }))
}

#[derive(Serialize, ToSchema)]
pub struct Gateways {
    /// The names of those that have a session in a cell that answers.
    running: Vec<String>,
}

/// List the gateways that are running
#[utoipa::path(get, path = "/v1/gateways", responses((status = 200, description = "The gateways.", body = Gateways)))]
pub async fn list_gateways(caller: Caller, _: Asking<Nothing>) -> Reply<Gateways> {
    Ok(Json(Gateways {
        running: caller.without_tag().run(async |client| client.running_gateways().await).await?,
    }))
}
