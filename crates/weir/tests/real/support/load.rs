//! Reads and writes that go on while a test injects faults. Every read is checked.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use clap::{Args, FromArgMatches};
use weir_bench::{BenchError, Report};

use super::Cluster;

const VOLUMES: &str = "load-0 load-1 load-2 load-3";
const SHAPE: &str = "--rate 400 --reads 50 --sizes 4KiB:80,32KiB:20 --skew 0.8 --threads 1 --warm-up 0s \
                     --duration 1h --read-back --give-up-after 120s";
const WRITES_THAT_SHOW_LIFE: u64 = 100;

pub struct Load<'a> {
    cluster: &'a Cluster,
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<Result<Report, BenchError>>>,
}

impl<'a> Load<'a> {
    /// Starts load on four new volumes, spread over all gateways. `bench_flags` are more flags of `weir bench`.
    pub fn start(cluster: &'a Cluster, policy_flags: &str, bench_flags: &str) -> Self {
        cluster.run(&format!("volume create {VOLUMES} --size 4MiB {policy_flags}"));
        // The gateways are not taken from status, which leaves out one whose renewal is late just then.
        let processes = cluster.processes();
        let gateways: Vec<_> =
            processes.iter().filter_map(|process| Some(process["nbd"].as_str()?.to_owned())).collect();
        let line = format!("bench {VOLUMES} {SHAPE} {bench_flags}");
        let parser = weir_bench::Args::augment_args(clap::Command::new("bench"));
        let matches = parser.try_get_matches_from(line.split_whitespace()).unwrap();
        let mut args = weir_bench::Args::from_arg_matches(&matches).unwrap();
        let operator = cluster.path("cluster/tls/operator");
        args.credentials = operator.exists().then(|| super::data::credentials_in(&operator));

        let stop = Arc::new(AtomicBool::new(false));
        let stopped = stop.clone();
        let thread = std::thread::spawn(move || weir_bench::run_until(&args, &gateways, &stopped));
        let load = Self { cluster, stop, thread: Some(thread) };
        load.await_progress();
        load
    }

    /// Waits until writes are being acknowledged.
    #[track_caller]
    pub fn await_progress(&self) {
        // A new controller counts from zero.
        let (mut term, mut lowest) = (None, 0);
        self.cluster.await_status("writes go on", |status| {
            let writes = status["counters"]["client_writes"].as_u64().unwrap();
            if term.replace(status["term"].clone()).as_ref() != Some(&status["term"]) {
                lowest = writes;
            }
            // A load that has given up says why in `finish`.
            writes >= lowest + WRITES_THAT_SHOW_LIFE || self.thread.as_ref().is_some_and(|t| t.is_finished())
        });
    }

    /// Reads everything back. No request may have failed, and no read may have been wrong.
    #[track_caller]
    pub fn finish(mut self) -> Report {
        self.stop.store(true, Ordering::Relaxed);
        let report = self.thread.take().unwrap().join().unwrap().unwrap();
        report.clone().verdict().unwrap();
        report
    }
}

impl Drop for Load<'_> {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
    }
}
