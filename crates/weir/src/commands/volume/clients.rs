//! `weir volume clients` and `weir volume evict` list and disconnect a volume's clients.

use anyhow::Result;
use weir_admin::Client;
use weir_admin::phrase::note_on;
use weir_admin::volumes::{Clients, Connection, Evicted};

use crate::terminal::phrase::{age, count};
use crate::terminal::{DIM, Output, Table, paint};

#[derive(clap::Args)]
pub struct Evict {
    /// A volume, or a snapshot as VOLUME@NAME
    name: String,
    /// As `weir volume clients` shows them
    #[arg(required_unless_present = "all", value_name = "ID")]
    ids: Vec<u64>,
    /// Every client that it has now, also those that have gone without a goodbye
    #[arg(long, conflicts_with = "ids")]
    all: bool,
}

pub async fn list(client: &Client, name: &str, output: Output) -> Result<()> {
    let all @ Clients { clients, absent, silent_gateways } = &client.list_clients(&name.into()).await?;
    output.show(all, || {
        let listed = match (clients.is_empty(), silent_gateways.is_empty()) {
            (true, true) => format!("{name} has no clients.\n"),
            (true, false) => format!("{name} has no clients at the gateways that answered.\n"),
            (false, _) => table(clients),
        };
        let absent = String::from_iter(absent.iter().map(|Connection { client, gateway, .. }| {
            format!("Absent without a goodbye: {client} at {gateway}. `weir volume evict {name} --all` gives it up.\n")
        }));
        format!("{listed}{absent}{}", paint(DIM, note_on(silent_gateways))).trim_end().into()
    })
}

fn table(clients: &[Connection]) -> String {
    let mut table = Table::new([">id", "client", "gateway", ">connected", "writing"]);
    for client in clients {
        table.row([
            client.id.map_or("-".into(), |id| id.to_string()),
            client.client.clone(),
            client.gateway.clone(),
            client.connected_seconds.map_or("-".into(), age),
            if client.is_writer { "yes" } else { "-" }.into(),
        ]);
    }
    table.to_string()
}

impl Evict {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let done @ Evicted { name, evicted } = &match self.all {
            true => client.evict_all(&self.name.into()).await?,
            false => client.evict(&self.name.into(), &self.ids).await?,
        };
        output.show(done, || {
            format!("Evicted {} of {name}. A client may connect again.", count(evicted.len(), "client"))
        })
    }
}
