//! `weir backup schedule`, `schedules` and `unschedule`.

use std::time::Duration;

use anyhow::{Result, ensure};
use weir_admin::backups::{BackupSchedule, NewBackupSchedule};
use weir_admin::{Client, Named};
use weir_commands::schedules::Plan;

use crate::commands::volume::volume_name;
use crate::terminal::phrase::{age, some_of};
use crate::terminal::{Consent, Output, Table};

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
    /// Take each volume at an instant of its own. They may then be in several cells, and more than 64
    #[arg(long)]
    apart: bool,
    #[command(flatten)]
    consent: Consent,
}

impl Set {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let plan = Some(Plan { every_seconds: self.every.as_secs(), keep: self.keep });
        let volumes = self.which.find(client).await?;
        for group in volumes.chunks(if self.apart { 1 } else { volumes.len() }) {
            let set = async |may_delete| {
                let new =
                    NewBackupSchedule { target: &self.which.to, plan, is_apart: self.apart, may_delete };
                client.changing(client.set_backup_schedules(group, new)).await
            };
            self.consent.if_needed(set).await?;
        }
        let schedules = schedules_of(client, &volumes).await?;
        output.show(&schedules, || table(&schedules))
    }
}

async fn schedules_of(client: &Client, volumes: &[Named]) -> Result<Vec<BackupSchedule>> {
    let mut schedules = Vec::new();
    for volume in volumes {
        schedules.extend(client.backup_schedules_of(volume).await?);
    }
    Ok(schedules)
}

impl Which {
    async fn find(&self, client: &Client) -> Result<Vec<Named>> {
        let mut volumes = Vec::new();
        for name in &self.volumes {
            volumes.push(client.volume(&name.into()).await?.named());
        }
        Ok(volumes)
    }

    pub async fn remove(self, client: &Client, output: Output) -> Result<()> {
        let volumes = self.find(client).await?;
        let before = schedules_of(client, &volumes).await?;
        for name in &self.volumes {
            let has_one = before.iter().any(|it| it.volume == *name && it.target == self.to);
            ensure!(has_one, "volume '{name}' has no schedule at '{}': see `weir backup schedules`", self.to);
        }
        for volume in &volumes {
            client.changing(client.set_backup_schedule(volume, &self.to, None)).await?;
        }
        let left = schedules_of(client, &volumes).await?;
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
        let volume = match it.together_with {
            0 => it.volume.clone(),
            others => format!("{} (with {others} more)", it.volume),
        };
        table.row([volume, it.target.clone(), age(it.every_seconds), it.keep.to_string(), newest]);
    }
    table.to_string()
}
