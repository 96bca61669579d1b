//! A process that we started once, perhaps before a reboot, and that is no child of ours now.

use std::sync::LazyLock;

use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

static BOOT: LazyLock<String> = LazyLock::new(|| {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default().trim().to_owned()
});

/// Pids are reused, but never within one clock tick of one boot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pid: u32,
    boot: String,
    start_tick: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Liveness {
    /// The process is running or paused.
    Alive,
    /// The process is certain to end, but it may still hold its ports and files.
    Dying,
    Gone,
}

impl Process {
    /// `pid` must be ours, or a child that has not been waited for, so that it cannot have been reused.
    pub fn identify(pid: u32) -> Result<Self> {
        let stat = Stat::read(pid).with_context(|| format!("cannot read /proc/{pid}/stat"))?;
        Ok(Self { pid, boot: BOOT.clone(), start_tick: stat.start_tick })
    }

    pub fn life(&self) -> Liveness {
        match Stat::read(self.pid) {
            Some(stat) if stat.start_tick == self.start_tick && self.boot == *BOOT => stat.life,
            _ => Liveness::Gone,
        }
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        let pid = self.pid.try_into().ok().and_then(Pid::from_raw).filter(|_| self.life() != Liveness::Gone);
        match pid.map(|pid| kill_process(pid, signal)) {
            None | Some(Ok(()) | Err(Errno::SRCH)) => Ok(()),
            Some(Err(error)) => Err(error).with_context(|| format!("cannot signal process {}", self.pid)),
        }
    }
}

struct Stat {
    start_tick: u64,
    life: Liveness,
}

impl Stat {
    /// See proc_pid_stat(5), which numbers the fields from 1.
    fn read(pid: u32) -> Option<Self> {
        const PF_EXITING: u64 = 0x4;

        let text = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        let fields: Vec<_> = text.rsplit_once(')')?.1.split_whitespace().collect();
        let number = |field: usize| fields.get(field - 3)?.parse::<u64>().ok();
        let (flags, threads, start_tick) = (number(9)?, number(20)?, number(22)?);
        let life = match *fields.first()? {
            // The first thread is a zombie as soon as it ends, while another may still be in a sync.
            "Z" | "X" if threads <= 1 => Liveness::Gone,
            _ if flags & PF_EXITING != 0 || has_been_killed(pid)? => Liveness::Dying,
            _ => Liveness::Alive,
        };
        Some(Self { start_tick, life })
    }
}

/// A thread drops its own pending SIGKILL a moment before it is marked as exiting. That of the whole process stays.
fn has_been_killed(pid: u32) -> Option<bool> {
    const SIGKILL_BIT: u64 = 1 << 8;

    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"))?;
    Some(u64::from_str_radix(pending.trim(), 16).ok()? & SIGKILL_BIT != 0)
}

#[cfg(test)]
mod tests {
    use rustix::process::{WaitId, WaitIdOptions, waitid};

    use super::*;

    #[test]
    fn neither_a_zombie_nor_a_stranger_with_the_same_pid_counts_as_alive() {
        let mut child = std::process::Command::new("sleep").arg("60").spawn().unwrap();
        let process = Process::identify(child.id()).unwrap();
        let earlier = Process { start_tick: process.start_tick - 1, ..process.clone() };
        assert_eq!(earlier.life(), Liveness::Gone);
        earlier.signal(Signal::KILL).unwrap();
        assert_eq!(process.life(), Liveness::Alive);

        process.signal(Signal::KILL).unwrap();
        waitid(WaitId::Pid(Pid::from_child(&child)), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).unwrap();
        assert_eq!(process.life(), Liveness::Gone);
        child.wait().unwrap();
    }
}
