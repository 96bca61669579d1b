//! `weir volume policy` changes a volume's number of copies, its stripe, its compression or its class of flash.

use anyhow::Result;
use weir_admin::Client;
use weir_admin::volumes::NewStorage;
use weir_core::FlashClass;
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
    #[arg(long, value_name = "2|3", required_unless_present_any = ["stripe", "compress", "flash"])]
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
    /// Whether all of it is kept on flash, only what is read most, or nothing [default: as now]
    #[arg(long, value_name = "always|auto|never")]
    flash: Option<FlashClass>,
    /// Return only when all data has the new policy. The conversion goes on if this command is interrupted
    #[arg(long)]
    wait: bool,
}

impl Change {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { name, copies, stripe, compress, flash, wait } = &self;
        let compresses = compress.map(|it| it == Switch::On);
        let bar = progress_bar(format!("Converting {name}"));
        let new = NewStorage { copies: *copies, stripe: stripe.as_deref(), compresses, flash: *flash };
        let state = client.change_storage(&name.into(), new, wait.then_some(&bar)).await?;
        drop(bar);
        let compression = if state.compress { "" } else { ", not compressed" };
        let policy = format!("{}{compression}{}", state.policy, in_words(state.flash));
        output.show(&state, || match state.converting_bytes.max(state.flash_left_bytes) {
            0 => format!("{name} has {policy}."),
            left => format!(
                "{name} has {policy}, once {} has been converted. `weir volume show {name}` shows how \
                 far that is.",
                Size(left)
            ),
        })
    }
}

/// Returns what follows a policy, if the class is not the usual one.
pub fn in_words(class: FlashClass) -> String {
    if class == FlashClass::Auto { String::new() } else { format!(", {class} on flash") }
}
