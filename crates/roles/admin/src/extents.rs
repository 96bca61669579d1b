//! Lists every extent and the nodes that hold it.

use futures::future::try_join_all;
use serde::Serialize;
use weir_commands::admin::ListExtents;

use crate::{Client, Result};

#[derive(Debug, Serialize)]
pub struct Extent {
    pub id: String,
    pub piece_bytes: u64,
    pub nodes: Vec<String>,
}

impl Client {
    pub async fn list_extents(&self) -> Result<Vec<Extent>> {
        Ok(try_join_all(self.cells().await?.into_iter().map(in_cell)).await?.into_iter().flatten().collect())
    }
}

async fn in_cell(cell: &Client) -> Result<Vec<Extent>> {
    let (mut extents, mut after) = (Vec::new(), None);
    loop {
        let page = cell.ask(&ListExtents { after }).await?;
        let Some(last) = page.last() else { return Ok(extents) };
        after = Some(last.id);
        extents.extend(page.into_iter().map(|extent| Extent {
            id: extent.id.to_string(),
            piece_bytes: extent.piece_bytes,
            nodes: extent.nodes,
        }));
    }
}
