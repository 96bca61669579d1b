//! A server of the API has no more rights than a platform, so it must offer nothing that needs more.

use std::cell::RefCell;

use serde_json::Value;

use super::{MIB, User, start};
use crate::support::eventually;

fn is_call_of(line: &str, method: &str, template: &str) -> bool {
    let mut words = line.split([' ', '?']);
    let (used, path) = (words.next().unwrap(), words.next().unwrap());
    let (parts, meant) = (Vec::from_iter(path.split('/')), Vec::from_iter(template.split('/').skip(2)));
    used.eq_ignore_ascii_case(method)
        && parts.len() == meant.len()
        && parts.iter().zip(meant).all(|(part, meant)| meant.starts_with('{') || *part == meant)
}

#[test]
fn every_operation_succeeds_for_a_platform() {
    let (cluster, other) = (start(2, "movers = 1"), start(1, "movers = 1"));
    let (user, made) = (User::new(&cluster, "platform", "cloud"), RefCell::new(Vec::new()));
    let call = |line: &str| {
        let (status, answer) = user.settle(line);
        assert!(status < 300, "{line}: {answer}");
        made.borrow_mut().push(line.to_owned());
        answer
    };
    let text = |value: &Value| value.as_str().unwrap().to_owned();
    let finish = |line: &str| {
        let shipment = call(line);
        eventually(line, || call(&format!("GET shipments/{}", text(&shipment["id"])))["state"] == "done");
        shipment
    };
    crate::backups::add_folder(&cluster);
    other.run("volume create far --size 1MiB");
    cluster.run(&format!("remote add east --at {}", other.path("cluster").display()));

    let disk = call(&format!(r#"PUT volumes/disk {{"size_bytes": {MIB}, "cell": 0}}"#));
    call("PUT volumes/disk/snapshots/a");
    call("GET volumes/disk/rollback?snapshot=a");
    call(&format!(r#"POST volumes/disk/rollback {{"snapshot": "a", "volume_id": {}}}"#, disk["id"]));
    let backup = finish(r#"PUT volumes/disk/backups/r {"target": "vault"}"#);
    let path = format!("backup-targets/vault/backups/{}", text(&backup["backup"]).replace('@', "/"));
    finish(&format!("PUT {path}/verifications/r"));
    finish(&format!(r#"PUT volumes/back/restores/r {{"target": "vault", "backup": {}}}"#, backup["backup"]));
    finish(&format!("DELETE {path}"));
    call(&format!("DELETE shipments/{}", text(&backup["id"])));
    let mirror = text(&call(r#"PUT volumes/far/mirrors/r {"remote": "east", "rpo_seconds": 60}"#)["id"]);
    eventually("the first copy", || call(&format!("GET mirrors/{mirror}"))["lag_seconds"].is_number());
    other.run("mirror demote far");
    call(&format!(r#"PUT mirrors/{mirror}/role {{"role": "primary"}}"#));
    call(&format!("DELETE mirrors/{mirror}"));
    let plain = r#"
        PUT volumes/disk/size {"size_bytes": 2097152}
        PUT volumes/disk/caps {"ops_per_second": 900}
        PUT volumes/disk/compression {"compress": false}
        PUT volumes/disk/flash {"flash": "auto"}
        PUT volumes/disk/reservation {"reserved_bytes": 0}
        PUT volumes/disk/policy {"copies": 2}
        PUT volumes/disk/tenant {"tenant": "acme"}
        PUT tenants/acme/quota {"volumes": 9}
        PUT tenants/acme/caps {"ops_per_second": 900}
        PUT volumes/disk/snapshots/a/holds/h
        PUT volumes/disk/schedules/daily {"every_seconds": 86400, "keep": 7}
        PUT volumes/disk/backup-schedules/vault {"every_seconds": 86400, "keep": 7}
        PUT volumes/disk/attachments/h {"gateways": ["g0"]}
        GET backup-targets
        GET backup-targets/vault/backups
        GET capacity
        GET gateways
        GET mirrors
        GET snapshots
        GET tenants
        GET tenants/acme
        GET volumes
        GET volumes/disk
        GET volumes/disk/attachments/h
        GET volumes/disk/backup-schedules
        GET volumes/disk/clients
        GET volumes/disk/schedules
        GET volumes/disk/snapshots/a
        DELETE volumes/disk/attachments/h
        DELETE volumes/disk/attachments
        DELETE volumes/disk/backup-schedules/vault
        DELETE volumes/disk/schedules/daily
        DELETE volumes/disk/snapshots/a/holds/h
        DELETE volumes/disk/snapshots/a
        DELETE volumes/back"#;
    plain.trim().lines().for_each(|line| drop(call(line.trim())));
    call(&format!(r#"POST volumes/disk/rename {{"name": "other", "lasting_id": {}}}"#, disk["lasting_id"]));
    call(r#"PUT volumes/other/cell {"cell": 1}"#);

    for (path, item) in user.get("openapi.json")["paths"].as_object().unwrap() {
        for method in item.as_object().unwrap().keys() {
            assert!(
                made.borrow().iter().any(|it| is_call_of(it, method, path)),
                "nothing tries {method} {path}"
            );
        }
    }
}
