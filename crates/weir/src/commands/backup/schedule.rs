//! `weir backup schedule`, `schedules` and `unschedule`.

use std::time::Duration;

use anyhow::Result;
use weir_admin::backups::BackupSchedule;
use weir_admin::{Client, Named};
use weir_commands::schedules::Plan;

use crate::commands::volume::volume_name;
use crate::terminal::phrase::{age, some_of};
use crate::terminal::{Output, Table};

#[derive(clap::Args)]
pub struct Which {
    #[arg(required = true, value_name = "VOLUME", value_parser = volume_name)]
    volumes: Vec<String>,
    #[arg(long, value_name = "TARGET")]
    to: String,
}

#[derive(clap::Args)]
pub struct Set {
    #[command(flatten)]
    which: Which,
    /// The time between two backups, from a minute to a year. The first is made at once
    #[arg(long, value_name = "DURATION", value_parser = crate::duration::parse)]
    every: Duration,
    /// How many of the schedule's newest backups stay. It deletes its older ones
    #[arg(long, value_name = "COUNT")]
    keep: u32,
}

impl Set {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let plan = Plan { every_seconds: self.every.as_secs(), keep: self.keep };
        let schedules = self.which.set(client, Some(plan)).await?;
        output.show(&schedules, || table(&schedules))
    }
}

impl Which {
    /// Returns the volumes' schedules as they are afterwards.
    async fn set(&self, client: &Client, plan: Option<Plan>) -> Result<Vec<BackupSchedule>> {
        let (mut volumes, mut schedules) = (Vec::<Named>::new(), Vec::new());
        for name in &self.volumes {
            volumes.push(client.volume(&name.into()).await?.named());
        }
        for volume in &volumes {
            client.changing(client.set_backup_schedule(volume, &self.to, plan)).await?;
            schedules.extend(client.backup_schedules_of(volume).await?);
        }
        Ok(schedules)
    }

    pub async fn remove(self, client: &Client, output: Output) -> Result<()> {
        let left = self.set(client, None).await?;
        output.show(&left, || {
            format!("No schedule backs {} up to {}. The backups stay.", some_of(&self.volumes), self.to)
        })
    }
}

pub async fn list(client: &Client, output: Output) -> Result<()> {
    let schedules = client.list_backup_schedules().await?;
    output.show(&schedules, || table(&schedules))
}

fn table(schedules: &[BackupSchedule]) -> String {
    if schedules.is_empty() {
        return "There are no schedules. Make one with `weir backup schedule VOLUME --to TARGET --every 1d --keep 14`.".into();
    }
    let mut table = Table::new(["volume", "target", ">every", ">keep", "newest backup"]);
    for it in schedules {
        let mut newest =
            it.newest.as_ref().map_or("none yet".into(), |_| format!("{} ago", age(it.age_seconds)));
        newest += if it.overdue { ", overdue" } else { "" };
        newest.extend(it.failure.as_ref().map(|why| format!(": {why}")));
        table.row([it.volume.clone(), it.target.clone(), age(it.every_seconds), it.keep.to_string(), newest]);
    }
    table.to_string()
}
