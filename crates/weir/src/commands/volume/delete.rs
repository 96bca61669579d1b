//! `weir volume delete` deletes volumes.

use anyhow::Result;
use weir_admin::{Client, Named, volumes};

use super::volume_name;
use crate::terminal::phrase::{count, some_of, within};
use crate::terminal::{Consent, Output};

#[derive(clap::Args)]
pub struct Delete {
    #[arg(required = true, value_name = "NAME", value_parser = volume_name)]
    names: Vec<String>,
    // It saves detaching first, or waiting for a silent gateway, a gain that has not been measured. It is off because
    // a running VM would lose its disk. Turn it on once the clients are known to be gone. See
    // journal/bugs/in-use-at-a-silent-gateway.md.
    /// Delete them even if they are attached or have clients
    #[arg(long)]
    force: bool,
    // It gains the volumes' room at once, which has not been measured. It is off because the deletion then cannot be
    // taken back. Turn it on when the cell is short of room and the names are sure. See journal/deleted-volumes.md.
    /// Free their space now, even if the cell keeps deleted volumes
    #[arg(long)]
    purge: bool,
    #[command(flatten)]
    consent: Consent,
}

impl Delete {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { names, force, purge, consent } = self;
        let volumes = names.iter().map(Named::from).collect();
        let deletion = client.prepare_deletion(volumes::Delete { volumes, force, purge }).await?;
        let (count, names) = (count(names.len(), "volume"), some_of(&names));
        consent.obtain(&format!("delete {count} ({names}) with all the data"))?;
        let deleted = deletion.carry_out().await?;
        output.show(&deleted, || match deleted.kept_for_seconds {
            0 => format!("Deleted {names}."),
            seconds => format!(
                "Deleted {names}. For {}, `weir volume undelete` undoes that, and `weir volume purge` \
                 frees the space.",
                within(seconds)
            ),
        })
    }
}
