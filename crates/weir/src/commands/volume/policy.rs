//! `weir volume policy` changes a volume's number of copies, its stripe or its compression.

use anyhow::Result;
use weir_admin::Client;
use weir_core::size::Size;

use super::volume_name;
use crate::terminal::{Output, progress_bar};

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Switch {
    On,
    Off,
}

#[derive(clap::Args)]
pub struct Change {
    #[arg(value_parser = volume_name)]
    name: String,
    /// How many copies new data gets [default: as now]
    #[arg(long, value_name = "2|3", required_unless_present_any = ["stripe", "compress"])]
    copies: Option<u8>,
    /// What write-cold data becomes [default: as now, but 4+1 and 4+2 follow the number of copies]
    ///
    /// 10+2 holds a quarter more than 4+2, and needs 13 failure domains. It rebuilds half as fast, and a read of a lost
    /// piece takes ten seeks instead of four, so it pays for data that is seldom read.
    #[arg(long, value_name = "4+2|4+1|10+2|none")]
    stripe: Option<String>,
    /// Whether data is compressed as it goes cold. What is cold already stays as it is [default: as now]
    #[arg(long, value_enum)]
    compress: Option<Switch>,
    /// Return only when all data has the new policy. The conversion goes on if this command is interrupted
    #[arg(long)]
    wait: bool,
}

impl Change {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { name, copies, stripe, compress, wait } = &self;
        let compresses = compress.map(|it| it == Switch::On);
        let bar = progress_bar(format!("Converting {name}"));
        let state = client
            .change_policy_and_compression(
                &name.into(),
                *copies,
                stripe.as_deref(),
                compresses,
                wait.then_some(&bar),
            )
            .await?;
        drop(bar);
        let policy = format!("{}{}", state.policy, if state.compress { "" } else { ", not compressed" });
        output.show(&state, || match state.converting_bytes {
            0 => format!("{name} has {policy}."),
            left => format!(
                "{name} has {policy}, once {} has been converted. `weir volume show {name}` shows how \
                 far that is.",
                Size(left)
            ),
        })
    }
}
