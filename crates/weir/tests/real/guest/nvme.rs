//! Linux's own NVMe host, with a path through each of two gateways. `nvme.sh` has the lines that it is given.

use rustix::process::Signal;

use super::Shell;
use super::relay::{MARK, Relay};
use crate::support::{Cluster, eventually, items, spec};

const SECTORS_PER_MIB: u64 = 2048;

struct Host {
    shell: Shell,
    paths: Vec<Relay>,
}

impl Host {
    #[track_caller]
    fn run(&mut self, line: &str) {
        self.shell.run(line);
    }

    /// Runs fio, and has the `fault` strike once that is writing.
    #[track_caller]
    fn load_while(&mut self, what: &str, fault: impl FnOnce()) {
        let sent = |host: &Self| host.paths.iter().map(Relay::bytes_sent).sum::<usize>();
        let before = sent(self);
        self.shell.begin("load");
        eventually("fio writes", || sent(self) > before + (2 << 20));
        fault();
        self.shell.finish_line();
        let console = self.shell.machine.console();
        eprintln!("{what}: {}", console.lines().rfind(|line| line.starts_with("longest")).unwrap());
    }
}

#[test]
fn linux_loses_no_byte_over_two_nvme_paths_while_gateways_fail_and_held_up_writes_are_let_go() {
    let cluster = Cluster::start(&spec("gateways = 2\nnvme = true", &[512; 4]));
    cluster.run("volume create disk --size 32MiB");
    let target = &cluster.json("volume attach disk --gateway g0 --gateway g1")["nvme"];
    let [nqn, uuid] = ["nqn", "uuid"].map(|key| target[key].as_str().unwrap());
    let paths = items(&target["portals"]).iter().map(|at| Relay::to(at.as_str().unwrap().parse().unwrap()));
    let mut host = Host { paths: paths.collect(), shell: Shell::boot(&cluster, "fio fallocate", "") };
    let (both_paths, owner) = (format!("await_paths {}", 32 * SECTORS_PER_MIB), || {
        cluster.json("volume show disk")["owner"].take()
    });

    host.run(&format!("connect {nqn} {}", host.paths[0].port));
    host.run(&format!("connect {nqn} {} ,hdr_digest,data_digest", host.paths[1].port));
    host.run(&format!("{both_paths}; grep {uuid} /sys/block/nvme0n1/uuid"));
    host.load_while("with no fault", || {});
    host.run("clear_and_check");
    assert_eq!(owner(), "g0");

    host.load_while("the preferred gateway is killed", || cluster.kill(&["g0"]));
    assert_eq!(owner(), "g1");
    host.load_while("it comes back", || cluster.ensure_running());
    host.run(&both_paths);
    host.load_while("it is frozen", || cluster.freeze("g0"));
    assert_eq!(owner(), "g1");
    host.load_while("it thaws", || cluster.thaw("g0"));
    host.run(&both_paths);
    host.load_while("it is stopped", || cluster.signal("g0", Signal::TERM));
    eventually("the gateway has gone", || !cluster.is_alive("g0"));
    cluster.ensure_running();
    host.run(&both_paths);

    // The second would land if the gateway took the first for a reason to let the path write again.
    host.run("put 0 old; put 2 old");
    host.paths[0].hold_up(2);
    host.run(&format!("put 0 {MARK} & put 2 {MARK} & wait; put 0 newer; put 2 newer"));
    host.paths[0].let_go();
    host.run("expect 0 newer; expect 2 newer");

    host.run(&both_paths);
    cluster.run("volume grow disk --size 64MiB");
    host.run(&format!("await_paths {}; load 36M", 64 * SECTORS_PER_MIB));
    host.shell.machine.finish();
}
