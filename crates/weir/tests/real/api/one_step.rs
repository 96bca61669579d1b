//! A command does all of its work or none, and a late one does no harm.

use super::{User, export_of, start};
use crate::support::{eventually, refuse, succeed};

#[test]
fn a_refused_deletion_changes_nothing_and_a_confirmed_purge_keeps_nothing() {
    for cells in [1, 2] {
        let cluster = start(cells, "keep_deleted = \"24h\"");
        let (user, admin) =
            (User::new(&cluster, "platform", "cloud"), User::new(&cluster, "tenant-admin", "acme"));
        admin.create("disk", "");
        refuse(&mut admin.command("volume delete disk --purge --yes"));
        user.expect(201, "PUT volumes/disk/snapshots/monday");
        let listed = succeed(&mut admin.command("snapshot list disk disk"));
        assert_eq!(listed.matches("monday").count(), 1);
        let stranger = User::new(&cluster, "tenant-admin", "other");
        refuse(&mut stranger.command("snapshot list disk"));
        assert!(!succeed(&mut stranger.command("snapshot list")).contains("monday"));
        refuse(admin.command("volume attach disk --address h:1 --gateway").arg("g\nforged"));
        succeed(&mut admin.command("volume attach disk --gateway g0"));
        user.expect(204, "DELETE volumes/disk/attachments");

        user.is_refused(409, "attachments_changed", "DELETE volumes/disk?with_snapshots=true&revision=0");
        assert_eq!(user.get("volumes/disk")["snapshots"], 1);
        user.expect(204, "DELETE volumes/disk?with_snapshots=true&purge=true");
        refuse(&mut cluster.command("volume undelete disk"));

        user.create("disk", "");
        user.expect(204, "DELETE volumes/disk");
        user.is_refused(400, "ambiguous", "DELETE volumes/disk?purge=true");
        let advice = refuse(&mut user.command("volume delete disk --purge --yes"));
        assert!(advice.contains("if this repeats a purge of one volume, that is done"), "{advice}");
    }
}

#[test]
fn a_guest_that_waits_for_its_gateway_keeps_its_attachment_and_its_snapshots() {
    let cluster = start(1, "");
    let user = User::new(&cluster, "platform", "cloud");
    user.create("disk", "");
    user.create("plain", "");
    let export = export_of(&user.expect(201, r#"PUT volumes/disk/attachments/h1 {"gateways": ["g0"]}"#));
    let guests = [("disk", &*export), ("plain", "plain")].map(|(name, export)| {
        let guest = user.qemu_io(export).stdin(std::process::Stdio::piped()).spawn().unwrap();
        eventually("it has connected", || {
            cluster.json(&format!("volume show {name}"))["clients"][0].is_string()
        });
        guest
    });
    let detach = "DELETE volumes/disk/attachments/h1?if_unused=true";
    user.is_refused(409, "volume_in_use", detach);
    assert!(user.can("plain", "read 0 4k"));
    cluster.freeze("g0");
    user.is_refused(409, "volume_in_use", detach);
    user.expect(201, "PUT volumes/plain/snapshots/monday");
    user.is_refused(409, "volume_in_use", "DELETE volumes/plain?with_snapshots=true");
    assert_eq!(user.get("volumes/plain")["snapshots"], 1);
    for mut guest in guests {
        guest.kill().and_then(|()| guest.wait()).unwrap();
    }
    cluster.thaw("g0");
}

#[test]
fn a_guest_keeps_its_attachment_while_its_gateway_is_stopped() {
    let cluster = start(1, "");
    let user = User::new(&cluster, "platform", "cloud");
    user.create("disk", "");
    let export = export_of(&user.expect(201, r#"PUT volumes/disk/attachments/h1 {"gateways": ["g0"]}"#));
    let mut guest = user.qemu_io(&export).stdin(std::process::Stdio::piped()).spawn().unwrap();
    eventually("it has connected", || cluster.json("volume show disk")["clients"][0].is_string());
    cluster.signal("g0", rustix::process::Signal::TERM);
    eventually("it has stopped", || !cluster.is_alive("g0"));
    user.is_refused(409, "volume_in_use", "DELETE volumes/disk/attachments/h1?if_unused=true");

    guest.kill().and_then(|()| guest.wait()).unwrap();
    cluster.ensure_running();
    user.is_refused(409, "volume_in_use", "DELETE volumes/disk/attachments/h1?if_unused=true");
    eventually("it is given up", || {
        cluster.command("volume evict disk --all").output().unwrap().status.success()
    });
    user.expect(204, "DELETE volumes/disk/attachments/h1?if_unused=true");
}

#[test]
fn a_detach_calls_off_an_attach_and_force_ends_all_others() {
    let cluster = start(1, "");
    let user = User::new(&cluster, "platform", "cloud");
    user.create("disk", "");
    let line =
        |key, mode| format!(r#"PUT volumes/disk/attachments/{key} {{"gateways": ["g0"], "mode": "{mode}"}}"#);
    user.expect(204, "DELETE volumes/disk/attachments/h1?revision=0");
    user.is_refused(409, "attachments_changed", &line("h1?revision=0", "exclusive"));

    let exports = [("h1", "exclusive"), ("h2", "migrate"), ("h3", "migrate")]
        .map(|(key, mode)| export_of(&user.expect(201, &line(key, mode))));
    user.is_refused(409, "already_attached", &line("h2", "exclusive"));
    user.expect(200, &line("h2", "force"));
    assert_eq!(exports.map(|it| user.can(&it, "write 0 4k")), [false, true, false]);
    eventually("it is unused", || user.send("DELETE volumes/disk/attachments/h2?if_unused=true").0 == 204);
}

#[test]
fn changes_of_limits_that_come_at_once_or_late_undo_no_others() {
    for cells in [1, 2] {
        let cluster = start(cells, "");
        let user = User::new(&cluster, "platform", "cloud");
        for name in (0..10).map(|nth| format!("n{nth}")) {
            let seen = user.create(&name, "")["settings_revision"].clone();
            std::thread::scope(|scope| {
                for line in [
                    "volume cap N --ops 7",
                    "volume cap N --bandwidth 1MiB",
                    "tenant quota N --volumes 7",
                    "tenant quota N --size 1MiB",
                ] {
                    scope.spawn(|| cluster.run(&line.replace('N', &name)));
                }
            });
            user.is_refused(
                409,
                "volume_changed",
                &format!("PUT volumes/{name}/caps?settings_revision={seen} {{}}"),
            );
            let (volume, tenant) =
                (user.get(&format!("volumes/{name}")), user.get(&format!("tenants/{name}")));
            assert!(volume["caps"]["ops_per_second"] == 7 && volume["caps"]["bytes_per_second"] == 1 << 20);
            assert!(tenant["quota"]["volumes"] == 7 && tenant["quota"]["size_bytes"] == 1 << 20);
            let seen = &volume["settings_revision"];
            user.expect(
                200,
                &format!(r#"PUT volumes/{name}/tenant?settings_revision={seen} {{"tenant": "acme"}}"#),
            );
        }
    }
}

#[test]
fn a_command_that_knows_only_one_of_the_cells_purges_nothing() {
    let cluster = start(2, "");
    cluster.run("volume create disk --size 1MiB --cell 0");
    let controller = cluster.process("c0")["address"].as_str().unwrap().to_owned();
    let user = User::new(&cluster, "platform", "cloud");
    let refusal = refuse(user.command("volume delete disk --purge --yes").env("WEIR_CLUSTER", controller));
    assert!(refusal.contains("ask the cluster's directory"), "{refusal}");
    succeed(&mut user.command("volume show disk"));
}
