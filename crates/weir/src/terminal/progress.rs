//! A bar for a long job. It is drawn only on a terminal, and goes away when dropped.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::{Deserialize, Serialize};

/// How far a job is.
#[derive(Serialize, Deserialize)]
pub struct ProgressUpdate {
    pub doing: String,
    pub done: u64,
    pub total: u64,
    pub unit: Unit,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unit {
    Bytes,
    Steps,
}

pub struct Progress(ProgressBar);

impl Default for Progress {
    fn default() -> Self {
        Self(ProgressBar::new(0).with_finish(ProgressFinish::AndClear))
    }
}

impl Progress {
    /// Prints a line that stays, whether or not there is a terminal.
    pub fn say(&self, line: &str) {
        self.0.suspend(|| anstream::eprintln!("{line}"));
    }

    pub fn show(&self, update: ProgressUpdate) {
        let template = match update.unit {
            Unit::Bytes => "{msg} {bar:40.blue} {bytes} of {total_bytes}, {elapsed}",
            Unit::Steps => "{msg} {bar:40.blue} {pos} of {len}, {elapsed}",
        };
        self.0.set_style(ProgressStyle::with_template(template).expect("the template is valid"));
        self.0.update(|bar| {
            bar.set_len(update.total);
            bar.set_pos(update.done);
        });
        self.0.set_message(update.doing);
    }
}

impl ProgressUpdate {
    pub fn in_bytes(doing: String, progress: weir_admin::Progress) -> Self {
        Self { doing, done: progress.done_bytes, total: progress.total_bytes, unit: Unit::Bytes }
    }
}

/// Returns what a command tells of its progress while it waits.
pub fn progress_bar(doing: String) -> impl Fn(weir_admin::Progress) {
    let bar = Progress::default();
    move |progress| bar.show(ProgressUpdate::in_bytes(doing.clone(), progress))
}

/// Works like [`progress_bar`], and says what holds the job up whenever that changes.
pub fn progress_with_trouble(doing: String) -> impl Fn(weir_admin::Progress, Option<&str>) {
    let (bar, said) = (Progress::default(), std::cell::RefCell::new(String::new()));
    move |progress, trouble| {
        if let Some(why) = trouble.filter(|&why| said.replace(why.into()) != why) {
            bar.say(&format!("Waiting: {why}"));
        }
        bar.show(ProgressUpdate::in_bytes(doing.clone(), progress));
    }
}
