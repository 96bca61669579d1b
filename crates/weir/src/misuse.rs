//! Checks words of a command line, and says in one sentence what is wrong with them.

use anyhow::{Result, ensure};
use weir_core::is_plain_name;

const MAX_CLUSTER_NAME_BYTES: usize = 128;

pub fn parse_cluster_name(name: &str) -> Result<String> {
    ensure!(is_plain_name(name, MAX_CLUSTER_NAME_BYTES), "use letters, digits, '-', '_' and '.'");
    Ok(name.into())
}

/// Returns what was wrong, without the hints on usage.
pub fn message_of(misuse: &clap::Error) -> String {
    misuse.to_string().split("\n\n").next().unwrap_or_default().trim_start_matches("error: ").into()
}
