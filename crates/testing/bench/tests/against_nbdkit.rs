//! The benchmark against a server that we did not write, which can be made to misbehave.

use std::os::unix::net::UnixStream;
use std::process::{Child, Command};
use std::time::Duration;
use std::{fs, thread};

use clap::Parser;
use tempfile::TempDir;
use weir_bench::{Args, BenchError, Report};

struct Nbdkit {
    process: Child,
    socket: String,
    _dir: TempDir,
}

impl Nbdkit {
    fn start(arguments: &str) -> Self {
        let dir = TempDir::new().unwrap();
        let socket = format!("{}/socket", dir.path().display());
        let process = Command::new("nbdkit")
            .args(["--exit-with-parent", "--log=null", "--unix", &socket])
            .args(arguments.split(' '))
            .spawn()
            .expect("scripts/install-tools installs nbdkit");
        wait_until(|| UnixStream::connect(&socket).is_ok());
        Self { process, socket, _dir: dir }
    }

    fn uri(&self) -> String {
        format!("nbd+unix:///?socket={}", self.socket)
    }
}

impl Drop for Nbdkit {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

fn wait_until(holds: impl Fn() -> bool) {
    let held = (0..6000).any(|_| {
        thread::sleep(Duration::from_millis(5));
        holds()
    });
    assert!(held, "waited in vain");
}

fn bench(line: &str) -> Result<Report, BenchError> {
    #[derive(Parser)]
    #[command(args_override_self = true)]
    struct Line {
        #[command(flatten)]
        args: Args,
    }
    let line = format!("bench --warm-up 0s --duration 300ms {line}");
    weir_bench::run(&Line::parse_from(line.split(' ')).args, &[])
}

#[test]
fn racing_requests_of_mixed_sizes_find_no_fault_in_a_sound_server() {
    // One at a time, since only Weir promises that a block is never read half written.
    let server = Nbdkit::start("--filter=noparallel memory 4M");
    let load = "--connections 3 --sizes 4KiB:8,12KiB,256KiB --skew 1.2 --read-back";
    let report = bench(&format!("{} {load}", server.uri())).unwrap();
    assert!(report.reads.requests > 0 && report.writes.requests > 0);
    report.verdict().unwrap();
}

#[test]
fn a_server_that_drops_writes_is_caught() {
    let server = Nbdkit::start("null 1M");
    let verdict = bench(&format!("{} --read-back", server.uri())).unwrap().verdict();
    assert!(matches!(verdict, Err(BenchError::WrongReads { .. })), "{verdict:?}");
}

#[test]
fn refused_writes_are_counted_and_leave_reads_right() {
    let server =
        Nbdkit::start("--filter=noparallel --filter=error memory 1M error=ENOSPC error-pwrite-rate=50%");
    let verdict = bench(&format!("{} --no-fill --rate 2000 --read-back", server.uri())).unwrap().verdict();
    assert!(matches!(verdict, Err(BenchError::FailedRequests { .. })), "{verdict:?}");
}

#[test]
fn nothing_is_written_anywhere_if_one_volume_holds_data() {
    let (blank, used) = (Nbdkit::start("memory 1M"), Nbdkit::start("data @500000\t42 size=1M"));
    let refusal = bench(&format!("{} {}", blank.uri(), used.uri()));
    assert!(matches!(refusal, Err(BenchError::HoldsData(volume)) if volume == used.uri()));
    bench(&blank.uri()).expect("still blank");
    bench(&format!("{} --overwrite", used.uri())).unwrap();
}

#[test]
fn an_open_loop_counts_the_time_that_requests_spend_waiting_their_turn() {
    let server = Nbdkit::start("--filter=delay memory 1M delay-read=20ms");
    // About 60 requests come due in 300 ms, and take at least 1200 ms to serve.
    let report = bench(&format!("{} --rate 200 --depth 1 --reads 100", server.uri())).unwrap();
    assert!(report.reads.max_ms > 300.0, "{report}");
}

#[test]
fn the_load_moves_to_another_address_when_its_server_dies() {
    let disk = tempfile::NamedTempFile::new().unwrap();
    disk.as_file().set_len(1 << 20).unwrap();
    let plugin = format!("--filter=noparallel file {}", disk.path().display());
    let (failing, spare) = (Nbdkit::start(&plugin), Nbdkit::start(&plugin));
    let line = format!("{} --via {} --overwrite --duration 2s --read-back", failing.uri(), spare.socket);

    let run = thread::spawn(move || bench(&line));
    wait_until(|| fs::read(disk.path()).unwrap().iter().any(|&byte| byte != 0));
    drop(failing);

    let report = run.join().unwrap().unwrap();
    assert_eq!(report.reconnections, 1);
    report.verdict().unwrap();
}
