//! A guest with a network, which runs each line that it is given. A line that fails ends it. `nvme.sh` is its side of this.

use std::process::Command;

use super::{Machine, add_to_initramfs, make_initramfs};
use crate::support::{Cluster, eventually, succeed};

const COPY_PROGRAMS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/real/guest/copy-programs");

pub struct Shell {
    pub machine: Machine,
    lines: usize,
}

impl Shell {
    /// The `programs` come from this machine. `network` has further options for QEMU's, each after a comma.
    pub fn boot(cluster: &Cluster, programs: &str, network: &str) -> Self {
        let (initramfs, root) = (cluster.path("initramfs"), cluster.path("programs"));
        make_initramfs(&initramfs);
        succeed(Command::new(COPY_PROGRAMS).arg(&root).args(programs.split_whitespace()));
        add_to_initramfs(&initramfs, &root, ".");
        let network = format!("user,id=net{network}");
        let flags =
            ["-m", "768", "-smp", "2", "-netdev", &network, "-device", "virtio-net-pci,netdev=net,romfile="];
        let shell =
            Self { machine: Machine::start_task(cluster, "host", &initramfs, "nvme", &flags), lines: 0 };
        shell.finish_line();
        shell
    }

    pub fn begin(&mut self, line: &str) {
        self.machine.type_in(line);
        self.lines += 1;
    }

    #[track_caller]
    pub fn finish_line(&self) {
        let words = format!("has run {} lines", self.lines);
        eventually(&format!("the guest {words}"), || self.machine.console().contains(&words));
    }

    #[track_caller]
    pub fn run(&mut self, line: &str) {
        self.begin(line);
        self.finish_line();
    }
}
