//! Shows what movers are doing.

use std::cell::RefCell;

use anyhow::Result;
use weir_admin::Client;
use weir_admin::backups::{Shipment, State};

use crate::terminal::phrase::{percent, share};
use crate::terminal::{Output, Progress, ProgressUpdate, Table};

/// Waits for them all. It says once what holds one up.
pub async fn follow(client: &Client, doing: &str, started: Vec<Shipment>) -> Result<Vec<Shipment>> {
    let (bar, said) = (Progress::default(), RefCell::new(false));
    let tell = |progress, setback: Option<&str>| {
        bar.show(ProgressUpdate::in_bytes(doing.into(), progress));
        if let (false, Some(why)) = (said.replace(setback.is_some()), setback) {
            bar.say(&format!("Waiting: {why}"));
        }
    };
    Ok(client.await_shipments(started, &tell).await?)
}

pub fn state_of(it: &Shipment) -> String {
    let done = percent(share(it.done_bytes, it.total_bytes));
    match (it.state, &it.error, &it.setback) {
        (_, Some(why), _) => format!("failed: {why}"),
        (State::Done, ..) => "done".into(),
        (.., Some(why)) => format!("held up at {done}: {why}"),
        (State::Running, ..) => done,
        _ => "waiting".into(),
    }
}

pub async fn list(client: &Client, output: Output) -> Result<()> {
    let all = client.list_shipments().await?;
    output.show(&all, || {
        if all.is_empty() {
            return "There are no shipments.".into();
        }
        let mut table = Table::new(["id", "kind", "backup", "target", "mover", "state"]);
        for it in &all {
            let (kind, mover) =
                (format!("{:?}", it.kind).to_lowercase(), it.mover.clone().unwrap_or_else(|| "-".into()));
            table.row([it.id.to_string(), kind, it.name.clone(), it.target.clone(), mover, state_of(it)]);
        }
        table.to_string()
    })
}
