//! Runs seeds of the simulator.

use std::num::NonZero;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitCode, Output, Stdio};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use mimalloc::MiMalloc;
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use weir_linux::WithSpareBlocks;

#[global_allocator]
// SAFETY: it is the global allocator.
static ALLOCATOR: WithSpareBlocks<MiMalloc> = unsafe { WithSpareBlocks::new(MiMalloc) };

/// A seed that uses this much CPU time is spinning. A limit on wall time would fail sound seeds on a busy machine.
const SEED_CPU_SECONDS: u64 = 120;
/// A seed that is blocked uses no CPU time, and would hold up the sweep for ever.
const SEED_WALL_LIMIT: Duration = Duration::from_secs(10 * SEED_CPU_SECONDS);

/// Runs whole Weir clusters under faults, each from a seed, and checks every promise.
#[derive(Parser)]
enum Arguments {
    /// Runs one seed. Set WEIR_LOG to `info`, `debug` or `trace` to follow it in virtual time.
    Seed {
        seed: u64,
        #[command(flatten)]
        kind: Kind,
    },
    /// Runs a range of seeds, and prints how to replay each one that fails.
    Sweep(Sweep),
}

#[derive(clap::Args)]
struct Sweep {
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
    #[command(flatten)]
    kind: Kind,
}

#[derive(Clone, Copy, clap::Args)]
#[command(group = clap::ArgGroup::new("twist").conflicts_with_all(["cells", "snapshots"]))]
struct Kind {
    /// Several cells under a directory, instead of one cell.
    #[arg(long)]
    cells: bool,
    /// Operators also take snapshots, clone them, roll back to them and delete them.
    #[arg(long)]
    snapshots: bool,
    /// A cell that is full, with snapshots and perhaps a node in maintenance, and with no other fault.
    #[arg(long, group = "twist")]
    full: bool,
    /// A full cell whose disks mix noise, zeros, text and parts of blocks, and may be very sparse.
    #[arg(long, group = "twist")]
    unequal_blocks: bool,
    /// Many volumes that rest between small writes, on nodes with small tables.
    #[arg(long, group = "twist")]
    resting: bool,
    /// Operators give commands of every kind while the leader runs ahead, and its store is lost.
    #[arg(long, group = "twist")]
    commands: bool,
    /// Long extents, large caches and volumes, busy threads, caps, growth and reservations.
    #[arg(long, group = "twist")]
    lifelike: bool,
    /// The controllers are lost at any moment, and connected clients must go on.
    #[arg(long, group = "twist")]
    outages: bool,
    /// Commands ask for room in a nearly full cell, and must take none that was promised.
    #[arg(long, group = "twist")]
    promised_room: bool,
    /// The controllers check the work of jobs, as they do with credentials.
    #[arg(long, group = "twist")]
    checked: bool,
    /// A volume is damaged beyond its policy, until the dead nodes return.
    #[arg(long, group = "twist")]
    beyond: bool,
    /// Runs clusters that get credentials under load, and then sign what they had written.
    #[arg(long, group = "twist")]
    signed_late: bool,
    /// The writers are NVMe hosts with several paths, whose connections are held up.
    #[arg(long, group = "twist")]
    nvme: bool,
    /// An upgrade is finished under load, and what the version before had written is converted.
    #[arg(long, group = "twist")]
    upgraded: bool,
    /// A crowded cell with large extents, where faults strike while cleaners write long stripes.
    #[arg(long, group = "twist")]
    crowded: bool,
    /// Sectors that give read errors are among the faults.
    #[arg(long, group = "twist")]
    bad_sectors: bool,
    /// The root key is replaced while the store is lost again and again, and perhaps an upgrade is finished.
    #[arg(long, group = "twist")]
    keys: bool,
    /// Blocks shrink to a few bytes beside a small cache of the map, and snapshots have holds and schedules.
    #[arg(long, group = "twist")]
    tiny_blocks: bool,
    /// Backups are made, restored and deleted at once, while every process dies and the bucket fails.
    #[arg(long, group = "twist")]
    backups: bool,
    /// The same, in a bucket whose lists lag or lack entries, and which has stray 404s, rot, hangs and remounts.
    #[arg(long, group = "twist")]
    buckets: bool,
    /// A VM goes back and forth between two sites, while every process of both dies.
    #[arg(long, group = "twist")]
    mirrors: bool,
    /// Volumes go back and forth between cells, while every process dies.
    #[arg(long, group = "twist")]
    moves: bool,
    /// Clones of unlike policies are rolled back, renamed, moved, mirrored and backed up, while nodes are lost for good.
    #[arg(long, group = "twist")]
    mixed: bool,
    /// Calls about moves, mirrors, backups and holds come in any order, and some are damaged.
    #[arg(long, group = "twist")]
    nonsense: bool,
    /// Guests use volumes that are being restored or imported, while every process dies.
    #[arg(long, group = "twist")]
    hydration: bool,
    /// Backups, restores and a mirror go on for forty days, with slow links, hung targets, and full and added cells.
    #[arg(long, group = "twist")]
    forty_days: bool,
}

impl Kind {
    fn run(self, seed: u64) {
        weir_linux::keep_spare_blocks();
        match (self.cells, self.snapshots) {
            _ if self.full => weir_sim::run_full(seed),
            _ if self.unequal_blocks => println!("{:?}", weir_sim::unequal::run_with_unequal_blocks(seed)),
            _ if self.backups => weir_sim::backups::run_with_backups(seed),
            _ if self.buckets => weir_sim::backups::run_with_bucket_faults(seed),
            _ if self.hydration => weir_sim::backups::run_with_hydration(seed),
            _ if self.forty_days => weir_sim::mirrors::run_for_forty_days(seed),
            _ if self.moves => weir_sim::moves::run_with_moves(seed),
            _ if self.mixed => weir_sim::run_mixed(seed),
            _ if self.nonsense => weir_sim::run_with_nonsense(seed),
            _ if self.mirrors => weir_sim::mirrors::run_with_mirrors(seed),
            _ if self.resting => weir_sim::run_resting(seed),
            _ if self.commands => println!("{:?}", weir_sim::run_with_commands(seed)),
            _ if self.lifelike => println!("{:?}", weir_sim::run_lifelike(seed)),
            _ if self.outages => println!("{:?}", weir_sim::run_with_outages(seed)),
            _ if self.promised_room => println!("{:?}", weir_sim::run_with_promised_room(seed)),
            _ if self.beyond => println!("{} blocks were lost", weir_sim::run_beyond_tolerance(seed)),
            _ if self.signed_late => println!("{:?}", weir_sim::run_with_late_signatures(seed)),
            _ if self.nvme => println!("{:?}", weir_sim::run_with_nvme_hosts(seed)),
            _ if self.upgraded => println!("{:?}", weir_sim::run_with_upgrade(seed)),
            _ if self.crowded => println!("{:?}", weir_sim::run_crowded(seed)),
            _ if self.bad_sectors => println!("{:?}", weir_sim::run_with_bad_sectors(seed)),
            _ if self.tiny_blocks => println!("{:?}", weir_sim::run_with_tiny_blocks(seed)),
            _ if self.keys => println!("{:?}", weir_sim::run_with_keys(seed)),
            _ if self.checked => println!("{:?}", weir_sim::run_with_checked_jobs(seed)),
            (false, false) => println!("{:?}", weir_sim::run(seed)),
            (false, true) => println!("{:?}", weir_sim::run_with_snapshots(seed)),
            (true, false) => weir_sim::run_cells(seed),
            (true, true) => weir_sim::run_cells_with_snapshots(seed),
        }
    }

    fn flags(self) -> impl Iterator<Item = &'static str> {
        let flags = [
            (self.cells, "--cells"),
            (self.snapshots, "--snapshots"),
            (self.full, "--full"),
            (self.unequal_blocks, "--unequal-blocks"),
            (self.backups, "--backups"),
            (self.buckets, "--buckets"),
            (self.mirrors, "--mirrors"),
            (self.moves, "--moves"),
            (self.mixed, "--mixed"),
            (self.nonsense, "--nonsense"),
            (self.hydration, "--hydration"),
            (self.forty_days, "--forty-days"),
            (self.resting, "--resting"),
            (self.commands, "--commands"),
            (self.lifelike, "--lifelike"),
            (self.outages, "--outages"),
            (self.promised_room, "--promised-room"),
            (self.checked, "--checked"),
            (self.beyond, "--beyond"),
            (self.signed_late, "--signed-late"),
            (self.nvme, "--nvme"),
            (self.upgraded, "--upgraded"),
            (self.crowded, "--crowded"),
            (self.bad_sectors, "--bad-sectors"),
            (self.keys, "--keys"),
            (self.tiny_blocks, "--tiny-blocks"),
        ];
        flags.into_iter().filter_map(|(is_set, flag)| is_set.then_some(flag))
    }
}

fn main() -> ExitCode {
    match Arguments::parse() {
        Arguments::Seed { seed, kind } => kind.run(seed),
        Arguments::Sweep(sweep) => return sweep.run(),
    }
    ExitCode::SUCCESS
}

impl Sweep {
    #[expect(clippy::disallowed_methods, reason = "this is the real time that the sweep takes")]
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
                match run_in_child_process(seed, self.kind) {
                    Ok(()) => clean.fetch_add(1, Relaxed),
                    Err(why) => {
                        println!(
                            "seed {seed} FAILED: {}\nreplay: {}{}\n",
                            why.trim(),
                            weir_sim::replay_command(seed),
                            String::from_iter(self.kind.flags().flat_map(|flag| [" ", flag]))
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

/// Runs a seed in a process of its own, so that the sweep outlives an abort or an endless loop.
fn run_in_child_process(seed: u64, kind: Kind) -> Result<(), String> {
    let spawn = |program| {
        let mut command = Command::new(program);
        command.args(["seed", &seed.to_string()]).args(kind.flags()).env("RUST_BACKTRACE", "0");
        command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn()
    };
    let child = std::env::current_exe().and_then(spawn).map_err(|error| error.to_string())?;
    let limit = Rlimit { current: Some(SEED_CPU_SECONDS), maximum: Some(SEED_CPU_SECONDS) };
    let (pid, (ended, output)) = (Pid::from_child(&child), mpsc::channel());
    prlimit(Some(pid), Resource::Cpu, limit).expect("a process may lower its child's limits");
    thread::spawn(move || ended.send(child.wait_with_output()));
    let Ok(output) = output.recv_timeout(SEED_WALL_LIMIT) else {
        let _ = kill_process(pid, Signal::KILL);
        return Err(format!("killed: still there after {SEED_WALL_LIMIT:?}"));
    };
    let Output { status, stderr, .. } = output.map_err(|error| error.to_string())?;
    match status.signal() {
        _ if status.success() => Ok(()),
        Some(signal) if signal == Signal::KILL.as_raw() => {
            Err(format!("killed: out of memory, or still running after {SEED_CPU_SECONDS} s of CPU time"))
        }
        _ => Err(format!("{status}\n{}", String::from_utf8_lossy(&stderr))),
    }
}
