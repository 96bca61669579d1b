//! A local cluster in a temporary directory, driven through the `weir` command.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;

use serde_json::Value;
use tempfile::TempDir;

use super::{succeed, weir, weir_at};

/// Returns a spec with unthrottled nodes of these sizes. `settings` are its first lines, such as `gateways = 2`.
pub fn spec(settings: &str, node_mib: &[u64]) -> String {
    let node = |mib: &u64| format!("[[nodes]]\ncapacity = \"{mib}MiB\"\nflash = \"{}MiB\"\n", mib / 16 + 4);
    format!("throttle = false\n{settings}\n{}", node_mib.iter().map(node).collect::<String>())
}

/// The cluster is stopped and removed when this is dropped. A failing test first prints the ends of the logs.
pub struct Cluster {
    home: TempDir,
    /// The controllers of a cluster that the test has started by hand.
    remote: Option<String>,
    /// The `weir` that runs commands, if it is not this build.
    binary: Mutex<Option<PathBuf>>,
}

impl Cluster {
    #[track_caller]
    pub fn start(spec: &str) -> Self {
        let cluster = Self::unstarted(spec);
        succeed(cluster.command("up --detach --spec").arg(cluster.path("spec.toml")));
        cluster
    }

    /// Writes `spec.toml`, and starts nothing.
    pub fn unstarted(spec: &str) -> Self {
        let cluster = Self {
            home: TempDir::with_prefix("weir-test-").unwrap(),
            remote: None,
            binary: Mutex::default(),
        };
        fs::write(cluster.path("spec.toml"), spec).unwrap();
        cluster
    }

    /// Returns a place for a test's own files. The cluster's are under `cluster/`.
    pub fn path(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    /// From now on, commands go to these controllers, with the operator's credentials.
    pub fn aim_at(&mut self, controllers: &str) {
        self.remote = Some(controllers.into());
    }

    /// From now on, commands are run by this binary, and so are the processes that they start. None is this build.
    pub fn install(&self, binary: Option<&Path>) {
        *self.binary.lock().unwrap() = binary.map(Into::into);
    }

    pub fn name(&self) -> Option<String> {
        Some(std::fs::read_to_string(self.path("cluster/cluster.name")).ok()?.trim().into())
    }

    /// Returns `weir` with the cluster's name and nothing else, for a line that gives addresses.
    pub fn named(&self) -> Command {
        let mut command = self.binary.lock().unwrap().as_deref().map_or_else(weir, weir_at);
        command.envs(self.name().map(|name| ("WEIR_CLUSTER_NAME", name)));
        command
    }

    /// Returns `weir` with the words of `line`, aimed at this cluster.
    pub fn command(&self, line: &str) -> Command {
        let mut command = self.named();
        command.env("WEIR_CLUSTER", self.path("cluster")).args(line.split_whitespace());
        if let Some(controllers) = &self.remote {
            command
                .env("WEIR_CLUSTER", controllers)
                .env("WEIR_CREDENTIALS", self.path("cluster/tls/operator"));
        }
        command
    }

    #[track_caller]
    pub fn run(&self, line: &str) -> String {
        succeed(&mut self.command(line))
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.run(&format!("{line} --json"))).unwrap()
    }

    /// Returns a process's entry in `processes.json`: its `pid`, `address`, `dir`, `nbd`, `nbd_socket` and `log`.
    pub fn process(&self, name: &str) -> Value {
        self.processes().into_iter().find(|process| process["name"] == name).unwrap()
    }

    pub fn processes(&self) -> Vec<Value> {
        serde_json::from_slice(&fs::read(self.path("cluster/processes.json")).unwrap()).unwrap()
    }

    /// Returns a URI such as `nbd://127.9.9.9:10809/disk`.
    pub fn uri(&self, gateway: &str, volume: &str) -> String {
        format!("nbd://{}/{volume}", self.process(gateway)["nbd"].as_str().unwrap())
    }

    fn print_logs(&self) {
        // The controllers' come first, in case the output is cut short.
        let mut logs =
            Vec::from_iter(fs::read_dir(self.path("cluster/logs")).into_iter().flatten().flatten());
        logs.sort_by_key(fs::DirEntry::file_name);
        for entry in logs {
            let log = fs::read_to_string(entry.path()).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            eprintln!(
                "--- {}\n{}",
                entry.path().display(),
                lines[lines.len().saturating_sub(20)..].join("\n")
            );
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.print_logs();
        }
        let stopped = self.command("down").output().is_ok_and(|down| down.status.success());
        let never_made = !self.path("cluster/cluster.json").exists();
        assert!(stopped || never_made || std::thread::panicking(), "`weir down` failed");
    }
}
