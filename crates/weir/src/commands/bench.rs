//! `weir bench`.

use anyhow::Result;
use weir_bench::Args;

use crate::client::Client;
use crate::terminal::Output;

/// Volumes that are given by URI need no cluster, and need not be Weir's.
pub fn run(args: &Args, client: impl FnOnce() -> Result<Client>, output: Output) -> Result<()> {
    let gateways = if args.needs_gateways() { client()?.nbd_addresses() } else { Vec::new() };
    let report = weir_bench::run(args, &gateways)?;
    output.show(&report, || report.to_string().trim_end().into())?;
    Ok(report.verdict()?)
}
