//! What the tests share.

mod cluster;
mod data;
mod faults;
mod load;

use std::env;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

pub use cluster::{Cluster, spec};
pub use data::{credentials_in, holding, pattern};
pub use faults::{items, node};
pub use load::Load;

/// Tests assert behaviour, never speed, so this is only there to turn a hang into a failure.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(120);

pub fn weir() -> Command {
    weir_at(env!("CARGO_BIN_EXE_weir").as_ref())
}

fn weir_at(binary: &Path) -> Command {
    let mut command = Command::new(binary);
    command.env_remove("WEIR_CLUSTER").env_remove("WEIR_CLUSTER_NAME").env_remove("WEIR_CREDENTIALS");
    command
}

/// Returns the path of a tool that `scripts/install-tools` has unpacked instead of installing.
pub fn unpacked(name: &str) -> PathBuf {
    let cache = env::var_os("XDG_CACHE_HOME").filter(|cache| !cache.is_empty()).map(PathBuf::from);
    let path = cache.unwrap_or_else(|| env::home_dir().unwrap().join(".cache")).join("weir").join(name);
    assert!(path.exists(), "{} is missing: run scripts/install-tools", path.display());
    path
}

/// Runs a command that must succeed, and returns what it printed.
#[track_caller]
pub fn succeed(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = finish(command);
    let (stdout, stderr) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
    assert!(status.success(), "{command:?}: {status}\n{stdout}\n{stderr}");
    stdout.into()
}

/// Runs a `weir` command that must fail with one line, and returns the line.
#[track_caller]
pub fn refuse(command: &mut Command) -> String {
    let Output { status, stderr, .. } = finish(command);
    let stderr = String::from_utf8_lossy(&stderr);
    assert!(matches!(status.code(), Some(1 | 2)), "{command:?}: {status}\n{stderr}");
    assert_eq!(stderr.lines().count(), 1, "{command:?}: {stderr}");
    stderr.trim_end().into()
}

#[track_caller]
fn finish(command: &mut Command) -> Output {
    match command.output() {
        Ok(output) => output,
        Err(error) => panic!("{command:?}: {error} (scripts/install-tools installs what the tests need)"),
    }
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Returns an address on a loopback host of this process's own. Finding a port by binding it would not do, since a process that another
/// test forks meanwhile holds the listener until its `exec`.
pub fn unused_address() -> String {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(19000);
    let [_, second, third, fourth] = std::process::id().to_be_bytes();
    format!("127.{}.{third}.{fourth}:{}", second + 1, NEXT_PORT.fetch_add(1, Ordering::Relaxed))
}
