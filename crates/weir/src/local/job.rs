//! A long job on a local cluster, which goes on whatever becomes of the command that asked for it.
//!
//! The command runs itself again as a **worker**, away from the terminal, and only follows what that reports. The same
//! command given meanwhile follows it too. A worker lasts until its job is over or called off, or the cluster is stopped.
//! It does nothing until it is on record, so whatever is at work can be followed, called off and stopped.
//!
//! ```text
//! run/jobs/NAME   the worker, and what it was asked
//! logs/NAME.log   what it reports, a line at a time
//! ```

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::{Either, select};
use rustix::process::Signal;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use weir_host::Host;

use super::process::{Liveness, Process};
use crate::terminal::{self, Output, Progress, ProgressUpdate};
use crate::{files, signals};

/// This environment variable marks a process as a worker, and names its job.
const WORKER: &str = "WEIR_WORKER";
const RECORDS: &str = "run/jobs";
const POLL: Duration = Duration::from_millis(50);

pub struct Job<'a> {
    pub root: &'a Path,
    /// Only one job of a name runs at a time.
    pub name: String,
}

/// What a job's command prints in the end.
#[derive(Serialize, Deserialize)]
pub struct Summary {
    pub json: Value,
    pub text: String,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Report {
    Standing(ProgressUpdate),
    Done(Summary),
    Failed(String),
}

#[derive(Serialize, Deserialize)]
struct Record {
    worker: Process,
    order: Value,
}

pub fn is_worker() -> bool {
    std::env::var_os(WORKER).is_some()
}

/// A worker calls this to report its progress.
pub fn report(update: ProgressUpdate) {
    // A log that cannot be written is no reason to leave a job half done.
    drop(Report::Standing(update).write());
}

/// Ends every worker. The caller has locked the process table, so none is between stopping a process and starting it
/// again.
pub fn end_all(root: &Path) -> Result<()> {
    for entry in fs::read_dir(root.join(RECORDS)).into_iter().flatten().flatten() {
        running(&entry.path()).map_or(Ok(()), |record| record.worker.signal(Signal::KILL))?;
    }
    Ok(())
}

impl Job<'_> {
    /// Only a worker polls `work`. `order` is all that decides what the work does, and `to_cancel` is the command for that.
    pub async fn run(
        &self,
        host: &Host,
        order: &impl Serialize,
        work: impl Future<Output = Result<Summary>>,
        to_cancel: &str,
        output: Output,
    ) -> Result<()> {
        if is_worker() {
            let outcome = match self.until_recorded() {
                Ok(_) => work.await,
                Err(why) => Err(why),
            };
            return outcome.map_or_else(|why| Report::Failed(format!("{why:#}")), Report::Done).write();
        }
        let interrupted = pin!(signals::stop_request()?);
        let (worker, log) = self.start_or_join(serde_json::to_value(order)?, to_cancel)?;
        match select(pin!(self.follow(host, &worker, log)), interrupted).await {
            Either::Left((summary, _)) => summary.and_then(|done| output.show(&done.json, || done.text)),
            Either::Right(_) => {
                bail!(
                    "interrupted, but the job goes on: the same command follows it, and `{to_cancel}` calls it off"
                )
            }
        }
    }

    /// Starts a worker that nobody follows.
    pub fn start(&self, order: &impl Serialize) -> Result<()> {
        self.start_or_join(serde_json::to_value(order)?, "weir down").map(drop)
    }

    /// Returns the job that this process is the worker of, and its order.
    pub fn of_this_worker<T: DeserializeOwned>(root: &Path) -> Result<(Job<'_>, T)> {
        let job = Job { root, name: std::env::var(WORKER)? };
        let order = job.until_recorded()?;
        Ok((job, serde_json::from_value(order)?))
    }

    /// A worker calls this last, if nobody will ask what became of it.
    pub fn leave_no_trace(&self) -> Result<()> {
        Ok(fs::remove_file(self.log()).and(fs::remove_file(self.record()))?)
    }

    /// Asks the worker to stop, and returns the job's last message once it has.
    pub async fn cancel(&self, host: &Host) -> Result<String> {
        let lock = self.lock()?;
        let record = running(&self.record()).with_context(|| format!("no {} is under way", self.name))?;
        let log = File::open(self.log())?;
        drop(lock);
        record.worker.signal(Signal::TERM)?;
        Ok(self.follow(host, &record.worker, log).await.map_or_else(|why| why.to_string(), |done| done.text))
    }

    /// While this lock is held, no other command starts a job, so a record and a log are those of one worker.
    fn lock(&self) -> Result<File> {
        let records = self.root.join(RECORDS);
        files::create_directory(&records)?;
        Ok(File::open(&records).and_then(|directory| directory.lock().map(|()| directory))?)
    }

    fn start_or_join(&self, order: Value, to_cancel: &str) -> Result<(Process, File)> {
        let _lock = self.lock()?;
        let record = match running(&self.record()) {
            Some(record) => record,
            None => {
                let waiting = self.spawn().context("cannot start the job")?;
                let record = Record { worker: Process::identify(waiting.id())?, order: order.clone() };
                files::replace(&self.record(), &serde_json::to_vec(&record)?)?;
                drop(waiting.stdin);
                record
            }
        };
        ensure!(
            record.order == order,
            "a different {} is under way: wait for it, or run `{to_cancel}`",
            self.name
        );
        Ok((record.worker, File::open(self.log())?))
    }

    /// The worker waits until its standard input is closed.
    fn spawn(&self) -> Result<Child> {
        // The log is a new file, since somebody may still be reading the last job's.
        files::replace(&self.log(), b"")?;
        let log = File::options().append(true).open(self.log())?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args_os().skip(1)).env(WORKER, &self.name);
        command.process_group(0).stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
        Ok(command.spawn()?)
    }

    /// The pipe also closes if the command fails or is killed, so only the record says whether to go ahead.
    fn until_recorded(&self) -> Result<Value> {
        io::copy(&mut io::stdin(), &mut io::sink())?;
        let this = Process::identify(std::process::id())?;
        let record = running(&self.record()).filter(|record| record.worker == this);
        Ok(record.context("the job was not recorded, so nothing was done")?.order)
    }

    /// Follows the job until the worker has ended, so that the next command starts a job of its own.
    async fn follow(&self, host: &Host, worker: &Process, log: File) -> Result<Summary> {
        let (mut log, mut line, progress) = (BufReader::new(log), String::new(), Progress::default());
        let mut outcome = Err(anyhow!("the job was cut short: see {}", self.log().display()));
        loop {
            // This is checked before the log is read, so that the worker's last lines are not missed.
            let has_ended = worker.life() == Liveness::Gone;
            while log.read_line(&mut line)? > 0 && line.ends_with('\n') {
                match serde_json::from_str(&std::mem::take(&mut line)) {
                    Ok(Report::Standing(update)) => progress.show(update),
                    Ok(Report::Done(summary)) => outcome = Ok(summary),
                    Ok(Report::Failed(why)) => outcome = Err(anyhow!(why)),
                    Err(_) => {}
                }
            }
            if has_ended {
                return outcome;
            }
            host.sleep(POLL).await;
        }
    }

    fn record(&self) -> PathBuf {
        self.root.join(RECORDS).join(&self.name)
    }

    fn log(&self) -> PathBuf {
        self.root.join(format!("logs/{}.log", self.name))
    }
}

impl Report {
    fn write(&self) -> Result<()> {
        terminal::print(&format!("{}\n", serde_json::to_string(self)?))
    }
}

fn running(record: &Path) -> Option<Record> {
    let record: Record = serde_json::from_slice(&fs::read(record).ok()?).ok()?;
    (record.worker.life() == Liveness::Alive).then_some(record)
}
