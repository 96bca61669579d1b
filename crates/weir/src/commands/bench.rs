//! `weir bench` measures volumes under load.

use anyhow::{Result, ensure};
use weir_admin::Client;
use weir_bench::Args;
use weir_host::Host;

use crate::terminal::Output;

/// Volumes that are given by URI need no cluster, and need not be Weir's.
pub async fn run(
    mut args: Args,
    host: &Host,
    client: impl FnOnce() -> Result<Client>,
    output: Output,
) -> Result<()> {
    let client = args.needs_gateways().then(client).transpose()?;
    if let Some(client) = client.as_ref().filter(|_| args.connections.get() > 1) {
        for name in args.volumes.iter().filter(|volume| !volume.contains("://")) {
            ensure!(
                client.volume(&name.into()).await?.shared,
                "{name} takes writes on one connection only: use --depth instead of --connections, or a shared volume"
            );
        }
    }
    let gateways = client.as_ref().map(Client::nbd_addresses).unwrap_or_default();
    args.credentials =
        client.as_ref().map_or(host, Client::host).tls().map(|tls| (*tls.credentials()).clone());
    let report = weir_bench::run(&args, &gateways)?;
    output.show(&report, || report.to_string().trim_end().into())?;
    Ok(report.verdict()?)
}
