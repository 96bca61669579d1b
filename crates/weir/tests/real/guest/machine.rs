//! A running QEMU: its console, and its monitor.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

use serde_json::{Value, json};

use crate::support::{Cluster, TEST_TIMEOUT, eventually};

/// It is killed when dropped.
pub struct Machine {
    qemu: Child,
    console: PathBuf,
    monitor: BufReader<UnixStream>,
}

impl Machine {
    /// The guest runs the task `stream`, and writes files of `file_kib` to `drive`, which is QEMU's option of that name.
    pub fn start(
        cluster: &Cluster,
        name: &str,
        drive: &str,
        initramfs: &Path,
        file_kib: u32,
        flags: &[&str],
    ) -> Self {
        let task = format!("stream file_kib={file_kib}");
        Self::start_task(cluster, name, initramfs, &task, &[&["-drive", drive], flags].concat())
    }

    pub fn start_task(cluster: &Cluster, name: &str, initramfs: &Path, task: &str, flags: &[&str]) -> Self {
        let [console, socket] = ["console", "qmp"].map(|kind| cluster.path(&format!("{name}.{kind}")));
        let qemu = super::qemu(initramfs, task)
            .args(["-qmp", &format!("unix:{},server=on,wait=off", socket.display())])
            .args(flags)
            .stdin(Stdio::piped())
            .stdout(File::create(&console).unwrap())
            .spawn()
            .unwrap();
        let mut stream = None;
        eventually("QEMU listens", || {
            stream = UnixStream::connect(&socket).ok();
            stream.is_some()
        });
        let mut machine = Self { qemu, console, monitor: BufReader::new(stream.unwrap()) };
        machine.monitor.get_ref().set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
        machine.execute("qmp_capabilities", json!({}));
        machine
    }

    #[track_caller]
    pub fn execute(&mut self, command: &str, arguments: Value) -> Value {
        self.attempt(command, arguments).unwrap_or_else(|error| panic!("{command}: {error}"))
    }

    pub fn attempt(&mut self, command: &str, arguments: Value) -> Result<Value, Value> {
        writeln!(self.monitor.get_mut(), "{}", json!({ "execute": command, "arguments": arguments }))
            .unwrap();
        let mut messages =
            (&mut self.monitor).lines().map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
        let reply = messages.find_map(|message| {
            message.get("return").cloned().map(Ok).or_else(|| message.get("error").cloned().map(Err))
        });
        reply.expect("QEMU answers")
    }

    pub fn state(&mut self) -> Value {
        self.execute("query-status", json!({}))["status"].take()
    }

    pub fn type_in(&self, line: &str) {
        writeln!(self.qemu.stdin.as_ref().unwrap(), "{line}").unwrap();
    }

    pub fn console(&self) -> String {
        let console = String::from_utf8_lossy(&fs::read(&self.console).unwrap()).into_owned();
        assert!(!console.contains("I/O error") && !console.contains("Kernel panic"), "{console}");
        console
    }

    /// Returns how many files the guest wrote while it ran here.
    pub fn files_written(&self) -> usize {
        self.console().matches("wrote a file").count()
    }

    /// Returns the checksum of each file that it has written and synced here, in order.
    pub fn checksums_written(&self) -> Vec<String> {
        let console = self.console();
        console.split("wrote a file with ").skip(1).filter_map(|rest| Some(rest.get(..32)?.into())).collect()
    }

    /// Has the guest stop writing, and read from its disk all that it wrote, wherever it ran then.
    pub fn finish(mut self) {
        self.type_in("stop");
        eventually("the guest has ended", || self.qemu.try_wait().unwrap().is_some());
        assert!(self.console().contains("the guest has finished"), "{}", self.console());
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let console = fs::read(&self.console).unwrap_or_default();
            eprintln!("--- {}\n{}", self.console.display(), String::from_utf8_lossy(&console));
        }
        // It may have ended by itself. Otherwise `timeout` passes the signal on to QEMU.
        if self.qemu.try_wait().is_ok_and(|ended| ended.is_none()) {
            let _ = rustix::process::kill_process(
                rustix::process::Pid::from_child(&self.qemu),
                rustix::process::Signal::TERM,
            );
            let _ = self.qemu.wait();
        }
    }
}
