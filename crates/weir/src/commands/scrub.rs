//! `weir scrub` has every stored piece checked.

use anyhow::Result;
use weir_admin::Client;
use weir_commands::status::{LeftOut, ScrubReport};

use crate::terminal::phrase::count;
use crate::terminal::{Output, progress_bar};

#[derive(clap::Args)]
pub struct Args {
    /// Return only when the pass is over. It goes on if this command is interrupted
    #[arg(long)]
    wait: bool,
}

impl Args {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        if !self.wait {
            return output
                .show(&client.start_scrub().await?, || "Scrubbing. `weir status` shows how far.".into());
        }
        let report = client.scrub(&progress_bar("Scrubbing".into())).await?;
        output.show(&report, || verdict(report))
    }
}

fn verdict(report: ScrubReport) -> String {
    let gap = match report.left_out.get() {
        None | Some(LeftOut { nodes: 0, stripes: 0 }) => None,
        Some(&LeftOut { nodes, stripes }) => Some(format!(
            "It left out the pieces of {} and the parity of {}. Scrub again once all nodes are up and nothing is \
             being repaired or moved.",
            count(nodes, "node"),
            count(stripes, "stripe")
        )),
    };
    let found = match (report.damaged_pieces, &gap) {
        (0, None) => "Scrubbed: nothing is damaged.".into(),
        (0, Some(_)) => "Scrubbed: found no damage in what was checked.".into(),
        (damaged, _) => format!(
            "Scrubbed: found {}. Repair follows by itself, unless `weir status` warns of it.",
            count(damaged, "damaged piece")
        ),
    };
    gap.into_iter().fold(found, |found, gap| format!("{found}\n{gap}"))
}
