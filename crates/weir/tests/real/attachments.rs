//! Attachments, and the commands that must know who uses a volume.

use std::process::Command;

use weir_nbd::{Client, ClientError, Errno};

use crate::support::{Cluster, eventually, items, refuse, spec, succeed};

impl Cluster {
    /// Returns the export's name.
    #[track_caller]
    fn make_attachment(&self, volume: &str, flags: &str) -> String {
        self.json(&format!("volume attach {volume} {flags}"))["export"].as_str().unwrap().into()
    }

    fn write_block(&self, gateway: &str, export: &str, byte: u8) -> Result<(), ClientError> {
        self.attach(gateway, export, async |client| client.write(0, vec![byte; 4096].into()).await)
    }

    #[track_caller]
    fn first_byte(&self, gateway: &str, export: &str) -> u8 {
        self.attach(gateway, export, async |client| client.read(0, 1).await).unwrap()[0]
    }
}

#[test]
fn an_attachment_is_written_through_each_of_its_gateways_and_no_other() {
    let cluster = Cluster::start(&spec("gateways = 3", &[128; 4]));
    cluster.run("volume create disk --size 4MiB");
    for (flags, why) in [
        ("--gateway g0 --gateway g0", "named twice"),
        ("--gateway g0 --gateway g9", "no gateway 'g9'"),
        ("--gateway g0 --gateway g1 --accept-late-writes", "only one gateway"),
    ] {
        assert!(refuse(&mut cluster.command(&format!("volume attach disk {flags}"))).contains(why));
    }
    let export = cluster.make_attachment("disk", "--gateway g0 --gateway g1");
    for (byte, gateway, other) in [(1, "g0", "g1"), (2, "g1", "g0")] {
        cluster.write_block(gateway, &export, byte).unwrap();
        assert_eq!(cluster.first_byte(other, &export), byte);
    }
    assert!(matches!(cluster.write_block("g2", &export, 9), Err(ClientError::Refused(_))));
    assert_eq!(cluster.json("volume show disk")["attachment"]["standbys"][0], "g1");
}

#[test]
fn an_attachment_that_was_ended_by_force_stays_fenced_through_a_restart_of_everything() {
    for (settings, flags) in [("", ""), ("cells = 2\ntls = true", "--cell 1 --tenant red")] {
        let cluster = Cluster::start(&spec(&format!("gateways = 2\n{settings}"), &[128; 8]));
        cluster.run(&format!("volume create disk --size 4MiB {flags}"));
        let first = cluster.make_attachment("disk", "--gateway g0");
        assert!(refuse(&mut cluster.command("volume attach disk --gateway g1")).contains("attached at g0"));
        assert!(
            refuse(&mut cluster.command("volume attach disk --gateway g9 --force"))
                .contains("no gateway 'g9'")
        );
        assert!(matches!(
            cluster.write_block("g0", "disk", 9),
            Err(ClientError::Failed { errno: Errno::NotPermitted, .. })
        ));
        assert!(matches!(cluster.write_block("g1", &first, 9), Err(ClientError::Refused(_))));

        let mut second = String::new();
        let late = cluster.attach("g0", &first, async |zombie| {
            zombie.write(0, vec![1; 4096].into()).await.unwrap();
            second = cluster.make_attachment("disk", "--gateway g1 --force");
            zombie.write(0, vec![9; 4096].into()).await
        });
        assert!(matches!(late, Err(ClientError::Disconnected(_))));
        cluster.await_status("status explains", |status| {
            status["warnings"].to_string().contains("attachment has ended")
        });
        assert!(
            std::fs::read_to_string(cluster.process("g0")["log"].as_str().unwrap())
                .unwrap()
                .contains("may not write")
        );

        cluster.run("down");
        cluster.ensure_running();
        assert!(
            matches!(cluster.write_block("g0", &first, 9), Err(ClientError::Refused(why)) if why.contains("ended"))
        );
        assert_eq!(cluster.first_byte("g0", "disk"), 1);
        cluster.write_block("g1", &second, 2).unwrap();
        assert_eq!(cluster.json("volume show disk")["attachment"]["gateway"], "g1");
        assert!(cluster.run("volume show disk").contains(&second));

        cluster.run("volume detach disk");
        assert!(cluster.write_block("g1", &second, 9).is_err());
        assert_eq!(cluster.first_byte("g0", "disk"), 2);
        cluster.write_block("g0", "disk", 3).unwrap();
    }
}

#[test]
fn the_first_write_of_a_migration_s_target_needs_a_new_connection_unless_it_accepts_late_writes() {
    let cluster = Cluster::start(&spec("gateways = 2", &[128; 4]));
    for (volume, flag) in [("usual", ""), ("lenient", "--accept-late-writes")] {
        cluster.run(&format!("volume create {volume} --size 4MiB"));
        let source = cluster.make_attachment(volume, "--gateway g0");
        let target = cluster.make_attachment(volume, &format!("--gateway g1 --migrate {flag}"));
        let first_write = cluster.attach("g1", &target, async |client| {
            std::thread::scope(|scope| scope.spawn(|| cluster.write_block("g0", &source, 1).unwrap()).join())
                .unwrap();
            client.write(0, vec![2; 4096].into()).await
        });
        assert_eq!(first_write.is_ok(), volume == "lenient", "{first_write:?}");
        cluster.write_block("g1", &target, 3).unwrap();
        assert!(cluster.write_block("g0", &source, 9).is_err());
    }
}

#[test]
fn an_operator_who_knows_only_the_controller_s_address_gets_a_uri_that_qemu_takes() {
    let cluster = Cluster::start(&spec("gateways = 2", &[128; 4]));
    cluster.run("volume create disk --size 4MiB");
    cluster.await_status("the gateways have joined", |status| items(&status["gateways"]).len() == 2);
    let controller = cluster.process("c0")["address"].as_str().unwrap().to_owned();
    let uri = cluster.run(&format!("volume attach disk --gateway g1 --cluster {controller}"));
    assert!(uri.starts_with(&cluster.uri("g1", "disk/")), "{uri}");
    succeed(Command::new("qemu-io").args(["-f", "raw", "-c", "write -P 7 0 4k", uri.trim()]));
    assert_eq!(cluster.first_byte("g0", "disk"), 7);
}

#[test]
fn a_volume_that_is_attached_or_has_a_client_is_deleted_only_by_force() {
    for settings in ["", "cells = 2"] {
        let cluster = Cluster::start(&spec(&format!("gateways = 2\n{settings}"), &[128; 8]));
        cluster.run("volume create attached read written unused --size 4MiB");
        cluster.make_attachment("attached", "--gateway g1");
        let refusal = |names: &str| refuse(&mut cluster.command(&format!("volume delete {names} --yes")));
        assert!(refusal("unused attached").contains("'attached' is attached at g1"));

        let reading = async |_: &Client| {
            eventually("the reader is named", || refusal("read").contains("a local client at g1"));
            Ok(())
        };
        cluster.attach("g1", "read", reading).unwrap();
        let writing = async |client: &Client| {
            client.write(0, vec![1; 4096].into()).await?;
            assert!(refusal("written").contains("a local client at g0"));
            assert!(cluster.run("volume show written").contains("a local client at g0 (writing)"));
            cluster.run("volume delete written attached --yes --force");
            Ok(())
        };
        cluster.attach("g0", "written", writing).unwrap();

        cluster.run("volume delete read unused --yes");
        assert_eq!(items(&cluster.json("volume list")).len(), 0);
    }
}
