//! Notices cells that are added or replaced, and gives them the cluster's targets and remotes.

use std::time::Duration;

use futures::future::join_all;
use weir_admin::{Client, Result};
use weir_commands::admin::ListCells;
use weir_commands::directory::ListCellStores;
use weir_commands::places::{GetPlaces, OfferPlaces, Places};
use weir_core::compat::Gate;

const LOOK_EVERY: Duration = Duration::from_secs(5);

/// Returns once the cluster has more cells than the `client` knows, which has learnt of them only once.
pub async fn until_one_is_added(client: &Client, cluster: &[String], known: usize) {
    let mut shared_among = None;
    loop {
        let listed = client.ask(&ListCells).await;
        if listed.as_ref().is_ok_and(|it| it.len() > known) {
            return;
        }
        if listed.is_ok_and(|it| it.len() > 1)
            && let Ok(stores) = client.ask(&ListCellStores { gate: Gate::ALWAYS }).await
            && shared_among.as_ref() != Some(&stores)
        {
            match share_places(&Client::at(client.host(), cluster)).await {
                Ok(()) => shared_among = Some(stores),
                Err(why) => tracing::debug!(%why, "not every cell is known to have every target and remote"),
            }
        }
        client.host().sleep(LOOK_EVERY).await;
    }
}

/// It does what it can for the cells that answer, and succeeds only if all have. No other cluster's cell is told anything.
async fn share_places(client: &Client) -> Result<()> {
    let cells = client.cells_at_their_stores().await?;
    let each =
        join_all(cells.iter().map(async |cell| cell.ask(&GetPlaces { gate: Gate::early() }).await?)).await;
    let mut all = Places::default();
    for places in each.iter().flatten() {
        let Places { targets, remotes } = places.beyond(&all);
        all.targets.extend(targets);
        all.remotes.extend(remotes);
    }
    let offer = async |(cell, own): (&&Client, Result<Places>)| match all.beyond(&own?) {
        places if places.is_empty() => Ok(()),
        places => cell.order(&OfferPlaces { gate: Gate::early(), places }).await,
    };
    join_all(cells.iter().zip(each).map(offer)).await.into_iter().collect()
}
