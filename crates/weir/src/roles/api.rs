//! `weir api` runs a server of the HTTP API. It stores nothing, so any signal may simply end it.

use anyhow::{Context, Result, ensure};
use weir_commands::health_report::Monitor;
use weir_core::Role;
use weir_host::Host;

use super::expiries::{self, WarningTarget};
use crate::address;
use crate::terminal::Output;

#[derive(clap::Args)]
pub struct Api {
    /// Unique among the API's servers, and the name in its credentials
    #[arg(long)]
    name: String,
    /// Where to serve HTTPS
    #[arg(long, value_name = "HOST:PORT", value_parser = address::to_listen_on)]
    listen: String,
    /// Takes the place of the host in --listen, which the package's units fix
    #[arg(long, env = "WEIR_LISTEN_HOST", hide_short_help = true, value_name = "HOST", value_parser = address::host)]
    listen_host: Option<String>,
    /// Every controller of a cluster that has one cell
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = address::to_connect_to, required_unless_present = "directory")]
    controllers: Vec<String>,
    /// Every directory process of a cluster that has several cells
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = address::to_connect_to, conflicts_with = "controllers")]
    directory: Vec<String>,
}

impl Api {
    pub async fn run(self, host: Host, output: Output) -> Result<()> {
        let Self { name, mut listen, listen_host, controllers, directory } = self;
        super::replace_host(&mut listen, listen_host.as_deref());
        let holder = host
            .tls()
            .context("the API knows its callers by their certificates: give --credentials")?
            .identity();
        ensure!(
            holder.role() == Role::Api && holder.name() == name,
            "the credentials are those of {holder}, not of api '{name}'"
        );
        super::begin_as("api", &name, &listen, output)?;
        crate::signals::exit_on_stop_request()?;
        super::watchdog::keep_feeding(&host, &Monitor::default());
        let (audience, cluster) = match directory.is_empty() {
            true => (WarningTarget::Cell(controllers.clone()), controllers),
            false => (WarningTarget::Directory(directory.clone()), directory),
        };
        expiries::keep_reporting(&host, &name, audience);
        let listener = host.listen(&listen).with_context(|| format!("cannot listen on {listen}"))?;
        match weir_api::serve(host, listener, cluster).await {}
    }
}
