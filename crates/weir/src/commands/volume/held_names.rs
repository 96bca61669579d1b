//! `weir volume list --held-names` and `weir volume release-name`.

use anyhow::Result;
use weir_admin::Client;

use crate::terminal::{Output, Table};

pub async fn list(client: &Client, output: Output) -> Result<()> {
    let held = client.held_names().await?;
    output.show(&held, || {
        let mut table = Table::new(["name", "was that of"]);
        held.iter().for_each(|it| table.row([it.name.clone(), it.id.to_string()]));
        if held.is_empty() { "No name is held.".into() } else { table.to_string().trim_end().into() }
    })
}

pub async fn release(client: &Client, name: &str, output: Output) -> Result<()> {
    let released = client.release_name(name).await?;
    output.show(&released, || match released.is_empty() {
        true => format!("The name {name} is not held."),
        false => format!("The name {name} may be given out again."),
    })
}
