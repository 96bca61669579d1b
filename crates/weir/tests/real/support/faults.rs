//! Injects faults into a cluster's processes, and waits for it to recover.

use std::path::PathBuf;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::{Cluster, eventually};

impl Cluster {
    pub fn pid(&self, name: &str) -> Pid {
        Pid::from_raw(self.process(name)["pid"].as_i64().unwrap() as i32).unwrap()
    }

    pub fn directory(&self, name: &str) -> PathBuf {
        self.process(name)["dir"].as_str().unwrap().into()
    }

    /// A paused process counts as alive. A zombie does not, once its last thread has ended.
    pub fn is_alive(&self, name: &str) -> bool {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.pid(name)));
        status.is_ok_and(|status| !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")))
    }

    pub fn signal(&self, name: &str, signal: Signal) {
        assert!(self.is_alive(name), "{name} exited by itself");
        kill_process(self.pid(name), signal).unwrap();
    }

    /// Kills the processes, all at the same moment.
    pub fn kill(&self, names: &[&str]) {
        names.iter().for_each(|name| self.signal(name, Signal::KILL));
        eventually("the killed are gone", || names.iter().all(|name| !self.is_alive(name)));
    }

    pub fn freeze(&self, name: &str) {
        self.signal(name, Signal::STOP);
    }

    pub fn thaw(&self, name: &str) {
        self.signal(name, Signal::CONT);
    }

    /// Starts whatever is not running.
    pub fn ensure_running(&self) {
        self.run("up --detach");
    }

    /// Returns the first status of which the claim holds. Having no controller for a while is fine.
    #[track_caller]
    pub fn await_status(&self, what: &str, mut holds: impl FnMut(&Value) -> bool) -> Value {
        let mut status = Value::Null;
        eventually(what, || {
            let output = self.command("status --json").output().unwrap();
            status = serde_json::from_slice(&output.stdout).unwrap_or_default();
            !status.is_null() && holds(&status)
        });
        status
    }

    /// Waits until `lost` are lost, the other nodes are up, and every extent is whole on those.
    #[track_caller]
    pub fn await_redundancy(&self, lost: &[&str]) {
        let is_lost = |name: &Value| lost.iter().any(|lost| name == lost);
        self.await_status("redundancy is whole", |status| {
            let as_expected =
                |node: &Value| node["state"] == if is_lost(&node["name"]) { "lost" } else { "up" };
            status["degraded_bytes"] == 0 && items(&status["nodes"]).iter().all(as_expected)
        });
        for extent in items(&self.json("extents")) {
            assert!(!items(&extent["nodes"]).iter().any(is_lost), "{extent} counts on a lost node");
        }
    }
}

#[track_caller]
pub fn items(array: &Value) -> &[Value] {
    array.as_array().unwrap()
}

/// Returns a node's part of a status.
#[track_caller]
pub fn node<'a>(status: &'a Value, name: &str) -> &'a Value {
    items(&status["nodes"]).iter().find(|node| node["name"] == name).unwrap()
}
