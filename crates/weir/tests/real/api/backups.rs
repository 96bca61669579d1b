//! Backups through the API, and what each role may do with them.

use serde_json::Value;

use super::{User, start};
use crate::support::eventually;

#[track_caller]
fn until_done(user: &User, line: &str) -> Value {
    let started = user.expect(202, line);
    eventually(line, || {
        user.get(&format!("shipments/{}", started["id"].as_str().unwrap()))["state"] == "done"
    });
    started
}

#[test]
fn a_platform_makes_verifies_restores_and_deletes_a_backup_and_a_repeat_makes_no_second() {
    let cluster = start(1, "movers = 1");
    let [platform, reader, tenant, mover] =
        ["platform", "reader", "tenant-admin", "mover"].map(|role| User::new(&cluster, role, "g0"));
    crate::backups::add_folder(&cluster);
    cluster.store("disk", 2, "--tenant g0");
    let back_up = r#"PUT volumes/disk/backups/monday {"target": "vault"}"#;
    let made = until_done(&platform, back_up);
    assert_eq!(platform.expect(202, back_up)["id"], made["id"]);
    let name = made["backup"].as_str().unwrap();
    assert_eq!(reader.names("backup-targets/vault/backups?volume=disk"), [name]);

    let path = format!("backup-targets/vault/backups/{}", name.replace('@', "/"));
    let restore = format!(r#"PUT volumes/again/restores/first {{"target": "vault", "backup": "{name}"}}"#);
    let schedule = r#"PUT volumes/disk/backup-schedules/vault {"every_seconds": 3600, "keep": 2}"#;
    for line in [back_up, &restore, &format!("DELETE {path}"), schedule] {
        [&reader, &tenant].into_iter().for_each(|user| user.is_refused(403, "forbidden", line));
    }
    tenant.is_refused(403, "forbidden", "GET backup-targets/vault/backups");
    until_done(&platform, &format!("PUT {path}/verifications/first"));
    until_done(&platform, &restore);
    assert!(
        platform.get("volumes/again")["closed_for"].is_null()
            && cluster.checksums("g0", "again") == cluster.checksums("g0", "disk")
    );
    until_done(&platform, &format!("DELETE {path}"));
    platform.is_refused(404, "no_such_backup", &format!("DELETE {path}"));
    assert_eq!(platform.expect(200, schedule)["items"][0]["keep"], 2);
    platform.expect(204, "DELETE volumes/disk/backup-schedules/vault");

    // This mover has the name of the attachment's hypervisor.
    cluster.run("snapshot create again@now");
    let attached = cluster.json("volume attach again --gateway g0");
    let reads = ["again@now", "again", attached["export"].as_str().unwrap()]
        .map(|export| mover.can(export, "read 0 4k"));
    assert_eq!(reads, [true, false, false]);
}
