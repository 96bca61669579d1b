//! Places and releases the holds that keep snapshots from being deleted.

use serde::Serialize;
use weir_commands::holds::{ChangeHold, HoldAction, check_hold_name};

use super::Found;
use crate::{Client, Result};

#[derive(Debug, Serialize)]
pub struct HoldChanged {
    pub hold: String,
    pub snapshots: Vec<String>,
}

impl Client {
    /// A hold that is as it is wanted stays so.
    pub async fn change_hold(
        &self,
        snapshots: &[Found],
        name: &str,
        action: HoldAction,
    ) -> Result<HoldChanged> {
        self.check_may::<ChangeHold>()?;
        check_hold_name(name)?;
        let change = async |cell: &Client, snapshots: &[&Found]| {
            let gate = cell.gate_of_version_11().await?;
            let snapshots = snapshots.iter().map(|it| it.id).collect();
            cell.order(&ChangeHold { gate, snapshots, name: name.into(), action }).await
        };
        Ok(HoldChanged { hold: name.into(), snapshots: self.in_each_cell(snapshots, change).await? })
    }
}
