//! A role's log. One thread writes it, so that a reader that has stalled costs lines, and holds up no client.

mod kept;

use std::cell::Cell;
use std::collections::VecDeque;
use std::io::{self, IsTerminal, Write};
use std::path::Path;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use self::kept::{Kept, is_of_a_change};
use crate::terminal::Output;

const MAX_WAITING_BYTES: usize = 4 << 20;
/// Lines are waited for, so that the log has each before anybody sees what follows it. That may take this long in all,
/// in each period.
const PATIENCE: Duration = Duration::from_millis(500);
const PERIOD: Duration = Duration::from_secs(10);
const PATIENCE_AT_THE_END: Duration = Duration::from_secs(3);
const RETRY_EVERY: Duration = Duration::from_millis(500);

struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// The size of those lines, and of the one that is being written.
    waiting_bytes: usize,
    dropped_lines: u64,
    /// The last write gave an error, so nobody waits for the next.
    is_failing: bool,
    kept: Option<Kept>,
    /// When this period began, and how long lines have been waited for since.
    waited: Option<(Instant, Duration)>,
}

static QUEUE: Mutex<Queue> = Mutex::new(Queue {
    lines: VecDeque::new(),
    waiting_bytes: 0,
    dropped_lines: 0,
    is_failing: false,
    kept: None,
    waited: None,
});
static QUEUED: Condvar = Condvar::new();
static EMPTIED: Condvar = Condvar::new();
thread_local!(static IS_WRITER: Cell<bool> = const { Cell::new(false) });
const UNPOISONED: &str = "nothing panics while the log is locked";

/// `WEIR_LOG` chooses what is logged, like `info,weir_engine=debug`.
pub fn start(output: Output) -> Result<()> {
    let wanted = std::env::var("WEIR_LOG").unwrap_or_else(|_| "info".into());
    let filter: Targets = wanted.parse().context("WEIR_LOG")?;
    std::thread::Builder::new().name("log".into()).spawn(write_lines).context("cannot start the log")?;
    let report_panic = std::panic::take_hook();
    // A broken invariant must stop the process, even if nobody can be told why.
    std::panic::set_hook(Box::new(
        move |panic| if flush() { report_panic(panic) } else { std::process::abort() },
    ));
    let lines = tracing_subscriber::fmt::layer().with_writer(|| Line).log_internal_errors(false);
    let lines = match output.json {
        true => lines.json().flatten_event(true).boxed(),
        false => lines.with_ansi(io::stderr().is_terminal()).boxed(),
    };
    Ok(tracing_subscriber::registry().with(lines).with(filter).try_init()?)
}

/// Has the lines of changes kept in a file while they wait, and logs those that the last run has left there.
pub fn keep_changes_in(directory: &Path, role_name: &str) {
    let path = directory.join(format!("unlogged-changes-of-{role_name}"));
    let kept = match Kept::open(&path) {
        Ok(opened) => opened,
        Err(error) => {
            return tracing::warn!(?path, %error, "changes cannot be kept while this log is not read");
        }
    };
    if kept.has_backlog() {
        tracing::warn!(
            may_lack_some = !kept.has_room(),
            "the last run's log was not read, so the changes that it may lack follow"
        );
    }
    let mut queue = QUEUE.lock().expect(UNPOISONED);
    queue.kept = Some(kept);
    queue.refill_if_empty();
}

impl Queue {
    fn push(&mut self, lines: Vec<u8>) {
        self.waiting_bytes += lines.len();
        self.lines.push_back(lines);
        QUEUED.notify_one();
    }

    /// A file that cannot be read is tried again after the next line.
    fn refill_if_empty(&mut self) {
        let kept = self.kept.as_mut().filter(|_| self.waiting_bytes == 0);
        if let Some(part) = kept.and_then(|it| it.next_part().ok()).filter(|it| !it.is_empty()) {
            self.push(part);
        }
    }
}

/// Waits for a while until all lines have been written, and returns whether they have.
pub fn flush() -> bool {
    wait_until_written(QUEUE.lock().expect(UNPOISONED), PATIENCE_AT_THE_END).waiting_bytes == 0
}

fn wait_until_written(queue: MutexGuard<Queue>, limit: Duration) -> MutexGuard<Queue> {
    let (queue, _) = EMPTIED
        .wait_timeout_while(queue, limit, |queue| queue.waiting_bytes > 0 && !queue.is_failing)
        .expect(UNPOISONED);
    queue
}

/// Takes one whole line in each write.
struct Line;

impl Write for Line {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = QUEUE.lock().expect(UNPOISONED);
        let is_full = queue.waiting_bytes > MAX_WAITING_BYTES;
        // Changes stay in their order, so none passes those that are only in the file.
        let backlog = queue.kept.as_mut().filter(|it| (is_full || it.has_backlog()) && is_of_a_change(line));
        if backlog.is_some_and(|it| it.add_to_backlog(line)) {
            queue.refill_if_empty();
            return Ok(line.len());
        }
        if is_full {
            queue.dropped_lines += 1;
            return Ok(line.len());
        }
        queue.push(line.to_vec());
        let now = Instant::now();
        queue.waited.take_if(|(since, _)| now - *since >= PERIOD);
        let (_, waited) = *queue.waited.get_or_insert((now, Duration::ZERO));
        if waited < PATIENCE && !IS_WRITER.get() {
            queue = wait_until_written(queue, PATIENCE - waited);
            queue.waited.iter_mut().for_each(|(_, waited)| *waited += now.elapsed());
        }
        if queue.waiting_bytes > 0 && is_of_a_change(line) {
            queue.kept.iter_mut().for_each(|kept| kept.add_queued(line));
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A log that gives errors, say on a full disk, counts as one that has stalled.
fn write_patiently(mut rest: &[u8]) {
    while !rest.is_empty() {
        let written = io::stderr().write(rest).unwrap_or(0);
        rest = &rest[written..];
        QUEUE.lock().expect(UNPOISONED).is_failing = written == 0;
        if written == 0 {
            EMPTIED.notify_all();
            std::thread::sleep(RETRY_EVERY);
        }
    }
}

fn write_lines() {
    IS_WRITER.set(true);
    loop {
        let queue = QUEUED.wait_while(QUEUE.lock().expect(UNPOISONED), |queue| queue.lines.is_empty());
        let line = queue.expect(UNPOISONED).lines.pop_front().unwrap_or_default();
        write_patiently(&line);
        let mut queue = QUEUE.lock().expect(UNPOISONED);
        queue.waiting_bytes -= line.len();
        queue.refill_if_empty();
        if queue.waiting_bytes == 0 {
            EMPTIED.notify_all();
            let lines = std::mem::take(&mut queue.dropped_lines);
            drop(queue);
            if lines > 0 {
                tracing::warn!(lines, "lines of this log were dropped, because it was not read");
            }
        }
    }
}
