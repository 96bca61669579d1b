//! `weir remote` adds, lists and removes the other clusters that this one knows.

use std::path::{Path, PathBuf};

use anyhow::Result;
use weir_admin::Client;
use weir_commands::copies::{Remote, RemoteCredentials, RemoteReport};

use crate::local::Manifest;
use crate::target::Target;
use crate::terminal::{Output, Table};
use crate::{address, credentials};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Name another cluster, once a mover has reached it. Repeat this to give it new addresses or credentials
    Add(Add),
    /// List the remotes
    List,
    /// Forget a remote that no mirror needs
    Remove { name: String },
}

#[derive(clap::Args)]
pub struct Add {
    name: String,
    /// Its controllers, or its directory if it has several cells. A local cluster is given by its folder
    #[arg(long, value_name = "DIR|HOST:PORT,...")]
    at: String,
    /// Where its gateways serve NBD to this site's movers [default: the addresses that they advertise]
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = address::to_connect_to)]
    gateways: Vec<String>,
    /// Its --cluster-name, if it has one
    #[arg(long, value_name = "NAME")]
    remote_name: Option<String>,
    /// What `weir ca issue mirror` has made with that cluster's authority
    #[arg(long, value_name = "DIR")]
    remote_credentials: Option<PathBuf>,
}

fn read_credentials(directory: &Path) -> Result<RemoteCredentials> {
    let own = credentials::read_own(directory)?;
    let revocations = credentials::read_revocations(directory)?;
    Ok(RemoteCredentials {
        authorities: own.authorities,
        revocations,
        certificate: own.certificate,
        key: own.key.into(),
    })
}

impl Add {
    fn remote(self) -> Result<Remote> {
        let Self { name, at, gateways, mut remote_name, mut remote_credentials } = self;
        let addresses = match Target::parse(Some(&at))? {
            Target::Controllers(addresses) => addresses,
            Target::Directory(directory) => {
                let manifest = Manifest::load(&directory)?;
                remote_name = remote_name.or(manifest.name()?);
                remote_credentials = remote_credentials
                    .map_or_else(|| manifest.credentials_for_mirrors(), |it| Ok(Some(it)))?;
                manifest.directory_addresses().unwrap_or_else(|| manifest.controllers_by_cell().concat())
            }
        };
        let credentials = remote_credentials.as_deref().map(read_credentials).transpose()?;
        Ok(Remote { name, addresses, gateways, cluster_name: remote_name, credentials })
    }
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        match self {
            Self::Add(add) => {
                let added = client.changing(client.add_remote(add.remote()?)).await?;
                output.show(&added, || format!("Added the remote {}.", added.name))
            }
            Self::List => {
                let all = client.list_remotes().await?;
                output.show(&all, || table(&all))
            }
            Self::Remove { name } => {
                client.changing(client.remove_remote(&name)).await?;
                output.show(&serde_json::json!({ "name": name }), || {
                    format!("There is no remote {name} any more.")
                })
            }
        }
    }
}

fn table(remotes: &[RemoteReport]) -> String {
    if remotes.is_empty() {
        return "There are no remotes. Add one with `weir remote add NAME --at ADDRESSES`.".into();
    }
    let mut table = Table::new(["remote", "at", "credentials"]);
    for it in remotes {
        table.row([
            it.name.clone(),
            it.addresses.join(","),
            if it.has_credentials { "yes" } else { "none" }.into(),
        ]);
    }
    table.to_string()
}
