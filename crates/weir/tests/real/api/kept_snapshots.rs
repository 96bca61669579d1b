//! Holds and schedules, as a platform and two tenants' admins use them.

use serde_json::json;

use super::{User, start};
use crate::support::{eventually, refuse};

#[test]
fn a_tenant_releases_only_its_own_holds_and_a_stranger_none() {
    let cluster = start(1, "");
    let [platform, admin, stranger] =
        [("platform", "cloud"), ("tenant-admin", "acme"), ("tenant-admin", "other")]
            .map(|(role, name)| User::new(&cluster, role, name));
    admin.create("disk", "");
    let taken = admin.expect(201, "PUT volumes/disk/snapshots/a");
    assert_eq!(taken["identity"].as_str().unwrap().len(), 32);
    admin.expect(200, "PUT volumes/disk/snapshots/a/holds/own");
    let held = platform.expect(200, "PUT volumes/disk/snapshots/a/holds/audit");
    assert_eq!(held["holds"], json!({"audit": "operator", "own": "tenant"}));

    stranger.expect(404, "DELETE volumes/disk/snapshots/a/holds/own");
    assert_eq!(admin.send("DELETE volumes/disk/snapshots/a/holds/audit").1["error"]["code"], "forbidden");
    admin.expect(204, "DELETE volumes/disk/snapshots/a/holds/own");
    platform.is_refused(
        409,
        "snapshot_held",
        "DELETE volumes/disk?with_snapshots=true&force=true&purge=true",
    );
    refuse(&mut platform.command("snapshot delete disk@a --force --yes"));
    platform.expect(204, "DELETE volumes/disk/snapshots/a/holds/audit");
    admin.expect(204, "DELETE volumes/disk?with_snapshots=true");
}

#[test]
fn a_tenant_s_schedule_takes_a_snapshot_and_a_stranger_neither_sees_nor_changes_it() {
    let cluster = start(2, "");
    let [admin, stranger, reader] =
        [("tenant-admin", "acme"), ("tenant-admin", "other"), ("reader", "watch")]
            .map(|(role, name)| User::new(&cluster, role, name));
    admin.create("disk", "");
    let set =
        |seconds| format!(r#"PUT volumes/disk/schedules/daily {{"every_seconds": {seconds}, "keep": 7}}"#);
    stranger.expect(404, &set(86_400));
    admin.expect(400, &set(1));
    assert_eq!(admin.expect(200, &set(86_400))["items"][0]["keep"], 7);
    eventually("the first snapshot", || admin.names("snapshots?volume=disk").len() == 1);
    assert_eq!(reader.get("volumes/disk/schedules")["items"][0]["name"], "daily");
    assert!(!crate::support::succeed(&mut stranger.command("snapshot schedules")).contains("daily"));

    admin.expect(204, "DELETE volumes/disk/schedules/daily");
    assert_eq!(admin.get("volumes/disk/schedules")["items"], json!([]));
    assert!(admin.names("snapshots?volume=disk")[0].starts_with("disk@daily-"));
}
