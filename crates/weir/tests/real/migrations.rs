//! Preparing, aborting and completing migrations, above all of disks that are not being written.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::json;

use crate::support::{Cluster, eventually, items, refuse, spec};

/// A VM's connection, which stays open while commands run.
pub struct Vm {
    gateway: String,
    export: String,
    socket: TcpStream,
}

impl Vm {
    pub fn start(cluster: &Cluster, volume: &str, gateway: &str, flags: &str) -> Self {
        let attached = cluster.json(&format!("volume attach {volume} --gateway {gateway} {flags}"));
        Self::connect(cluster, gateway, attached["export"].as_str().unwrap()).unwrap()
    }

    /// Returns `None` if the gateway refuses the export.
    fn connect(cluster: &Cluster, gateway: &str, export: &str) -> Option<Self> {
        let mut socket = TcpStream::connect(cluster.process(gateway)["nbd"].as_str().unwrap()).unwrap();
        let length = (export.len() as u32).to_be_bytes();
        // The client's flags and the option EXPORT_NAME, which are answered by a greeting and the export's size.
        socket
            .write_all(&[b"\0\0\0\x03IHAVEOPT\0\0\0\x01", &length[..], export.as_bytes()].concat())
            .unwrap();
        socket.read_exact(&mut [0; 28]).ok()?;
        Some(Self { gateway: gateway.into(), export: export.into(), socket })
    }

    /// Writes the first sector, and returns whether that succeeded.
    fn write(&mut self) -> bool {
        let request =
            [&b"\x25\x60\x95\x13\0\0\0\x01"[..], &[0; 16], &512u32.to_be_bytes(), &[7; 512]].concat();
        let mut reply = [0; 16];
        self.socket.write_all(&request).and_then(|()| self.socket.read_exact(&mut reply)).is_ok()
            && reply[4..8] == [0; 4]
    }

    fn writes_on_a_new_connection(&self, cluster: &Cluster) -> bool {
        Self::connect(cluster, &self.gateway, &self.export).is_some_and(|mut again| again.write())
    }

    fn say_goodbye(&mut self) {
        self.socket.write_all(&[&b"\x25\x60\x95\x13\0\0\0\x02"[..], &[0; 20]].concat()).unwrap();
    }

    fn hang_up(&self, cluster: &Cluster, clients_left: usize) {
        let _unless_closed = self.socket.shutdown(std::net::Shutdown::Both);
        eventually("the client has gone", || {
            items(&cluster.json("volume show disk")["clients"]).len() == clients_left
        });
    }
}

/// Returns a cluster, and a VM at g0 that has written its disk.
fn with_a_vm() -> (Cluster, Vm) {
    let cluster = Cluster::start(&spec("gateways = 2", &[128; 4]));
    cluster.run("volume create disk --size 4MiB");
    let mut vm = Vm::start(&cluster, "disk", "g0", "");
    assert!(vm.write());
    (cluster, vm)
}

/// The VM has moved to g1, where it has not written.
fn after_a_quiet_migration() -> (Cluster, Vm) {
    let (cluster, first) = with_a_vm();
    let vm = Vm::start(&cluster, "disk", "g1", "--migrate");
    first.hang_up(&cluster, 1);
    (cluster, vm)
}

#[test]
fn a_migration_that_is_aborted_leaves_the_source_writing() {
    let (cluster, mut source) = with_a_vm();
    let mut target = Vm::start(&cluster, "disk", "g1", "--migrate");
    assert_eq!(items(&cluster.json("volume show disk")["migrations"]).len(), 1);

    let refusal = refuse(&mut cluster.command("volume detach disk --abort-migration"));
    assert!(refusal.contains("the guest may be running there"), "{refusal}");
    target.say_goodbye();
    cluster.run(&format!("volume detach disk --abort-migration --attachment {}", target.export));
    assert!(!target.write() && !target.writes_on_a_new_connection(&cluster));
    assert!(source.write());
}

#[test]
fn no_abort_takes_the_disk_of_a_guest_at_the_target_although_its_source_lingers() {
    for is_connected in [true, false] {
        let (cluster, _source) = with_a_vm();
        let target = Vm::start(&cluster, "disk", "g1", "--migrate");
        if !is_connected {
            target.hang_up(&cluster, 1);
        }
        let abort = format!("volume detach disk --abort-migration --attachment {}", target.export);
        let refusal = refuse(&mut cluster.command(&abort));
        assert!(refusal.contains("the guest may be running there"), "{refusal}");
        assert!(target.writes_on_a_new_connection(&cluster));
    }
}

#[test]
fn a_migration_whose_target_has_been_killed_ends_as_the_refusals_of_its_abort_advise() {
    let (cluster, mut source) = with_a_vm();
    let target = Vm::start(&cluster, "disk", "g1", "--migrate");
    target.hang_up(&cluster, 1);
    let advice_after = |line: &str| {
        let refusal = refuse(&mut cluster.command(line));
        refusal.split('`').nth(1).and_then(|line| line.strip_prefix("weir ")).unwrap().to_owned()
    };
    let advised = advice_after(&advice_after("volume detach disk --abort-migration"));
    assert_eq!(cluster.json(&advised)["detached_from"], json!(["g1"]));
    assert!(!target.writes_on_a_new_connection(&cluster));
    assert!(source.write());
}

#[test]
fn no_abort_ends_the_attachment_of_a_guest_that_has_not_written_since_it_migrated() {
    let (cluster, vm) = after_a_quiet_migration();
    let mut failed = Vm::start(&cluster, "disk", "g0", "--migrate");
    failed.say_goodbye();
    let abort = format!("volume detach disk --abort-migration --attachment {}", failed.export);
    assert_eq!(cluster.json(&abort)["detached_from"], json!(["g0"]));

    let refuses_aborts = || {
        for named in [String::new(), format!("--attachment {}", vm.export)] {
            let refusal =
                refuse(&mut cluster.command(&format!("volume detach disk --abort-migration {named}")));
            assert!(refusal.contains("may be running at the target"), "{refusal}");
        }
    };
    refuses_aborts();
    assert!(!failed.writes_on_a_new_connection(&cluster));
    drop(failed);
    vm.hang_up(&cluster, 0);
    refuses_aborts();
    assert!(vm.writes_on_a_new_connection(&cluster));
}

#[test]
fn a_migration_that_is_named_ends_alone() {
    let (cluster, source) = with_a_vm();
    let [first, mut second, third] = [(); 3].map(|()| Vm::start(&cluster, "disk", "g1", "--migrate"));
    second.say_goodbye();
    cluster.run(&format!("volume detach disk --abort-migration --attachment {}", second.export));
    assert!(!second.writes_on_a_new_connection(&cluster));
    drop((source, second));
    cluster.run(&format!("volume detach disk --attachment {}", third.export));
    assert!(!third.writes_on_a_new_connection(&cluster) && first.writes_on_a_new_connection(&cluster));

    let line = format!("volume detach disk --abort-migration --attachment {}", first.export);
    assert!(refuse(&mut cluster.command(&line)).contains("too late"));
    assert!(first.writes_on_a_new_connection(&cluster));
}

#[test]
fn a_disk_that_is_never_written_outlasts_any_number_of_migrations_whether_they_succeed_or_fail() {
    for succeeds in [true, false] {
        let (cluster, mut vm) = after_a_quiet_migration();
        for nth in 0..40 {
            let mut other = Vm::start(&cluster, "disk", ["g0", "g1"][nth % 2], "--migrate");
            if succeeds {
                std::mem::swap(&mut vm, &mut other);
            }
            other.say_goodbye();
            other.hang_up(&cluster, 1);
        }
        assert_eq!(items(&cluster.json("volume show disk")["migrations"]).len(), 32);
        assert!(vm.write());
    }
}

#[test]
fn a_migration_that_is_completed_ends_its_source_and_lets_its_target_write_but_not_an_earlier_try() {
    for (gateway, accepts_late_writes) in [("g0", false), ("g1", false), ("g0", true), ("g1", true)] {
        let (cluster, mut source) = with_a_vm();
        let flags = if accepts_late_writes { "--migrate --accept-late-writes" } else { "--migrate" };
        let mut target = Vm::start(&cluster, "disk", gateway, flags);
        assert!(source.write());
        let earlier_try = (!accepts_late_writes).then(|| {
            let second_try = Vm::connect(&cluster, gateway, &target.export).unwrap();
            std::mem::replace(&mut target, second_try)
        });
        for ended in [json!(["g0"]), json!([])] {
            assert_eq!(cluster.json("volume detach disk --complete-migration")["detached_from"], ended);
        }
        assert!(!source.write() && !source.writes_on_a_new_connection(&cluster));
        let volume = cluster.json("volume show disk");
        assert_eq!((&volume["attachment"]["gateway"], &volume["migrations"]), (&json!(gateway), &json!([])));
        assert!(!earlier_try.is_some_and(|mut late| late.write()));
        assert!(target.write());
    }
}

#[test]
fn a_migration_whose_target_has_gone_is_not_completed() {
    let (cluster, mut source) = with_a_vm();
    Vm::start(&cluster, "disk", "g1", "--migrate").hang_up(&cluster, 1);
    assert!(
        refuse(&mut cluster.command("volume detach disk --complete-migration")).contains("not connected")
    );
    assert!(source.write());
}
