//! `weir snapshot schedule`, `schedules` and `unschedule`.

use std::time::Duration;

use anyhow::{Result, bail};
use weir_admin::Client;
use weir_admin::snapshots::Schedule;
use weir_commands::schedules::Plan;

use crate::commands::volume::volume_name;
use crate::terminal::phrase::age;
use crate::terminal::{Consent, Output, Table};

#[derive(clap::Args)]
pub struct Which {
    #[arg(value_parser = volume_name)]
    volume: String,
    /// The schedule's name, with which the names of its snapshots begin. A volume can have four
    #[arg(long, default_value = "auto")]
    name: String,
}

#[derive(clap::Args)]
pub struct Set {
    #[command(flatten)]
    which: Which,
    /// The time between two snapshots, from a minute to a year
    #[arg(long, value_name = "DURATION", value_parser = crate::duration::parse)]
    every: Duration,
    /// How many of its newest snapshots stay. Its older ones are deleted, unless they are held or in use
    #[arg(long, value_name = "COUNT")]
    keep: u32,
    #[command(flatten)]
    consent: Consent,
}

impl Set {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { which: Which { volume, name }, every, keep, consent } = self;
        let (plan, named) =
            (Plan { every_seconds: every.as_secs(), keep }, client.volume(&volume.into()).await?.named());
        let old = client.schedules_of(&named).await?.into_iter().find(|it| it.name == name);
        consent
            .if_needed(async |may_delete| {
                client.replace_schedule(&named, &name, Some(plan), may_delete).await
            })
            .await?;
        let schedules = client.schedules_of(&named).await?;
        output.show(&schedules, || match old.filter(|it| (it.every_seconds, it.keep) != (plan.every_seconds, keep)) {
            Some(old) => format!(
                "Replaced the schedule '{name}', which kept {} at intervals of {}. Another --name adds a schedule.\n{}",
                old.keep,
                age(old.every_seconds),
                table(&schedules)
            ),
            None => table(&schedules),
        })
    }
}

impl Which {
    pub async fn remove(self, client: &Client, output: Output) -> Result<()> {
        let (Self { volume, name }, named) = (&self, self.volume.as_str().into());
        let Some(removed) = client.schedules_of(&named).await?.into_iter().find(|it| it.name == *name) else {
            bail!("volume '{volume}' has no schedule '{name}'");
        };
        client.set_schedule(&named, name, None).await?;
        output.show(&removed, || format!("Removed the schedule '{name}' of {volume}. Its snapshots stay."))
    }
}

pub async fn list(client: &Client, volume: Option<String>, output: Output) -> Result<()> {
    let schedules = match volume {
        Some(volume) => client.schedules_of(&volume.as_str().into()).await?,
        None => client.list_schedules().await?,
    };
    output.show(&schedules, || table(&schedules))
}

fn table(schedules: &[Schedule]) -> String {
    if schedules.is_empty() {
        return "There are no schedules. Make one with `weir snapshot schedule VOLUME --every 6h --keep 28`."
            .into();
    }
    let mut table = Table::new(["volume", "schedule", ">every", ">keep", "next"]);
    for it in schedules {
        let time = age(it.due_in_seconds.unsigned_abs());
        let next = match (it.due_in_seconds, &it.failure) {
            (1.., _) => format!("in {time}"),
            (_, Some(why)) => format!("{time} late: {why}"),
            (-59.., None) => "now".into(),
            (_, None) => format!("{time} late"),
        };
        table.row([it.volume.clone(), it.name.clone(), age(it.every_seconds), it.keep.to_string(), next]);
    }
    table.to_string()
}
