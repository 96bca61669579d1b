//! Runs seeds of the simulator.

use std::io::Read;
use std::num::NonZero;
use std::process::{Command, ExitCode, Stdio};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A seed that takes this long is spinning.
const SEED_LIMIT: Duration = Duration::from_secs(120);

/// Runs whole Weir clusters under faults, each from a seed, and checks every promise.
#[derive(Parser)]
enum Arguments {
    /// Runs one seed. Set WEIR_LOG to `info`, `debug` or `trace` to follow it in virtual time.
    Seed { seed: u64 },
    /// Runs a range of seeds, and prints how to replay each one that fails.
    Hunt(Hunt),
}

#[derive(clap::Args)]
struct Hunt {
    #[arg(long, default_value_t = 0)]
    from: u64,
    #[arg(long, default_value_t = 10_000)]
    count: u64,
    /// Starts no more seeds after this many seconds.
    #[arg(long)]
    seconds: Option<u64>,
    /// Starts no more seeds after this many have failed.
    #[arg(long, default_value_t = 20)]
    max_failures: u64,
    /// By default, one for each core.
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
}

fn main() -> ExitCode {
    match Arguments::parse() {
        Arguments::Seed { seed } => {
            println!("{:?}", weir_sim::run(seed));
            ExitCode::SUCCESS
        }
        Arguments::Hunt(hunt) => hunt.run(),
    }
}

impl Hunt {
    #[expect(clippy::disallowed_methods, reason = "this is the real time that the hunt takes")]
    fn run(&self) -> ExitCode {
        let (started, failures, clean, next) =
            (Instant::now(), AtomicU64::new(0), AtomicU64::new(0), AtomicU64::new(0));
        let goes_on = || {
            failures.load(Relaxed) < self.max_failures
                && self.seconds.is_none_or(|limit| started.elapsed().as_secs() < limit)
        };
        let work = || {
            let places = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
            for place in places.take_while(|&place| place < self.count && goes_on()) {
                let seed = self.from.wrapping_add(place);
                match run_apart(seed) {
                    Ok(()) => clean.fetch_add(1, Relaxed),
                    Err(why) => {
                        println!(
                            "seed {seed} FAILED: {}\nreplay: {}\n",
                            why.trim(),
                            weir_sim::replay_command(seed)
                        );
                        failures.fetch_add(1, Relaxed)
                    }
                };
            }
        };
        let jobs = self.jobs.or(thread::available_parallelism().ok()).map_or(1, NonZero::get);
        thread::scope(|scope| (0..jobs).for_each(|_| drop(scope.spawn(work))));
        let (clean, failures) = (clean.into_inner(), failures.into_inner());
        println!(
            "{clean} seeds clean and {failures} failed, from {} on, in {:.0?}",
            self.from,
            started.elapsed()
        );
        if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
    }
}

/// In a process of its own, so that the hunt outlives an abort or an endless loop.
fn run_apart(seed: u64) -> Result<(), String> {
    let spawn = |program| {
        let mut command = Command::new(program);
        command.args(["seed", &seed.to_string()]).env("RUST_BACKTRACE", "0");
        command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn()
    };
    let mut child = std::env::current_exe().and_then(spawn).map_err(|error| error.to_string())?;
    let (mut stderr, (ended, complaint)) = (child.stderr.take().expect("it is piped"), mpsc::channel());
    thread::spawn(move || {
        let mut text = String::new();
        let _ = stderr.read_to_string(&mut text);
        ended.send(text)
    });
    let complaint = complaint.recv_timeout(SEED_LIMIT).unwrap_or_else(|_| {
        let _ = child.kill();
        format!("still running after {SEED_LIMIT:?}")
    });
    match child.wait() {
        Ok(status) if status.success() => Ok(()),
        _ => Err(complaint),
    }
}
