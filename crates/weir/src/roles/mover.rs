//! `weir mover` runs a mover. It stores nothing, so any signal may simply end it.

use anyhow::{Context, Result};
use weir_core::{Identity, Role};
use weir_host::Host;
use weir_observe::Dashboard;

use super::expiries::{self, WarningTarget};
use super::{HttpFlags, exposure};
use crate::address;
use crate::terminal::Output;

#[derive(clap::Args)]
pub struct Mover {
    /// Unique among the movers, and the name in its credentials
    #[arg(long)]
    name: String,
    /// The gateway that it reads and writes through, which should be on its machine [default: --name]
    #[arg(long, value_name = "NAME")]
    gateway: Option<String>,
    /// Where that gateway serves NBD
    #[arg(long, value_name = "HOST:PORT", default_value = "localhost:10809", value_parser = address::to_connect_to)]
    nbd: String,
    #[command(flatten)]
    http: HttpFlags,
    /// Every controller of a cluster that has one cell
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = address::to_connect_to, required_unless_present = "directory")]
    controllers: Vec<String>,
    /// Every directory process of a cluster that has several cells
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = address::to_connect_to, conflicts_with = "controllers")]
    directory: Vec<String>,
}

impl Mover {
    pub async fn run(self, host: Host, output: Output) -> Result<()> {
        let Self { name, gateway, nbd, mut http, controllers, directory } = self;
        Identity::new(Role::Mover, &name)?;
        http.check_exposure()?;
        exposure::check_credentials(&host, Role::Mover, &name)?;
        super::begin_as("mover", &name, "", output)?;
        crate::signals::exit_on_stop_request()?;
        let buckets = weir_buckets::opener(weir_buckets::REQUEST_TIMEOUT)
            .context("cannot start the threads for buckets")?;
        let monitor = http.observed(&host, "mover", &name, Dashboard::None)?;
        let (audience, cluster) = match directory.is_empty() {
            true => (WarningTarget::Cell(controllers.clone()), controllers),
            false => (WarningTarget::Directory(directory.clone()), directory),
        };
        expiries::keep_reporting(&host, &name, audience);
        let config = weir_mover::Config { gateway: gateway.unwrap_or(name.clone()), name, cluster, nbd };
        match weir_mover::run(host, config, buckets, monitor).await {}
    }
}
