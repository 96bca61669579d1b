//! Every change needs the tag of an earlier answer.

use std::process::Command;

use serde_json::Value;

use super::{MIB, User, start};
use crate::support::succeed;

const GUIDE: &str = include_str!("../../../../../docs/guide/api.md");

/// Returns a valid request for each change that the API describes.
fn all_changes(user: &User, volume: &Value) -> Vec<String> {
    let body = |path: &str| match path.rsplit('/').next().unwrap() {
        "{volume}" | "size" => format!(r#"{{"size_bytes": {}}}"#, 64 * MIB),
        "policy" => r#"{"copies": 2}"#.into(),
        "compression" => r#"{"compress": true}"#.into(),
        "flash" => r#"{"flash": "auto"}"#.into(),
        "reservation" => r#"{"reserved_bytes": 0}"#.into(),
        "tenant" => r#"{"tenant": null}"#.into(),
        "rename" => format!(r#"{{"name": "other", "lasting_id": {}}}"#, volume["lasting_id"]),
        "rollback" => format!(r#"{{"snapshot": "disk", "volume_id": {}}}"#, volume["id"]),
        "{key}" => r#"{"gateways": ["g0"]}"#.into(),
        "{request}" if path.contains("/restores/") => r#"{"target": "disk", "backup": "disk@disk"}"#.into(),
        "{request}" if path.ends_with("/backups/{request}") => r#"{"target": "disk"}"#.into(),
        "{request}" if path.contains("/mirrors/") => r#"{"remote": "disk", "rpo_seconds": 60}"#.into(),
        "cell" => r#"{"cell": 0}"#.into(),
        "role" => r#"{"role": "demoted"}"#.into(),
        "{schedule}" | "{target}" => r#"{"every_seconds": 60, "keep": 1}"#.into(),
        _ => "{}".to_owned(),
    };
    let (document, mut changes) = (user.get("openapi.json"), Vec::new());
    for (path, item) in document["paths"].as_object().unwrap() {
        let parts = path.split('/').skip(2).map(|part| if part.starts_with('{') { "disk" } else { part });
        let target = Vec::from_iter(parts).join("/");
        let methods = item.as_object().unwrap().keys().filter(|&method| method != "get");
        changes.extend(methods.map(|method| format!("{} {target} {}", method.to_uppercase(), body(path))));
    }
    changes
}

#[test]
fn no_change_is_made_without_a_tag_or_with_an_outdated_one() {
    let cluster = start(1, "");
    let user = User::new(&cluster, "platform", "cloud");
    let missing = user.send_with(None, "GET volumes/disk");
    assert_eq!(missing.status, 404);
    let made = user.send_with(Some(&missing.etag), &format!(r#"PUT volumes/disk {{"size_bytes": {MIB}}}"#));
    assert_eq!(made.status, 201, "{made:?}");
    user.expect(200, "PUT tenants/disk/quota {}");

    let (current, changes) = (user.send_with(None, "GET volumes/disk"), all_changes(&user, &made.body));
    assert!(changes.len() >= 16);
    let weak = format!("W/{}", current.etag);
    for line in &changes {
        for (tag, status) in [(None, 428), (Some("*"), 428), (Some(&*missing.etag), 412), (Some(&*weak), 412)]
        {
            let refused = user.send_with(tag, line);
            assert!(refused.status == status && refused.etag == current.etag, "{line}, {tag:?}: {refused:?}");
        }
    }
    assert_eq!(user.get("volumes/disk"), current.body);
    let both = format!("{}, {}", current.etag, missing.etag);
    assert_eq!(user.send_with(Some(&both), "DELETE volumes/disk").status, 204);
}

#[test]
fn busy_platforms_that_keep_to_their_own_volumes_are_never_refused() {
    let cluster = start(2, "");
    let user = User::new(&cluster, "platform", "cloud");
    user.create("template", "");
    user.expect(201, "PUT volumes/template/snapshots/gold");
    let first_tag = user.send_with(None, "GET volumes").etag;
    std::thread::scope(|scope| {
        for nth in 0..8 {
            let (user, mut tag) = (User { server: ["a0", "a1"][nth % 2], ..user.clone() }, first_tag.clone());
            let source = ["template", "template@gold"][nth / 4];
            let life = [
                format!(r#"PUT volumes/v{nth} {{"source": "{source}", "size_bytes": {}}}"#, 128 * MIB),
                format!(r#"PUT volumes/v{nth}/attachments/h {{"gateways": ["g0"]}}"#),
                format!("PUT volumes/v{nth}/snapshots/s"),
                format!("DELETE volumes/v{nth}/attachments/h"),
                format!("DELETE volumes/v{nth}?with_snapshots=true"),
            ];
            scope.spawn(move || {
                for line in life.iter().cycle().take(3 * life.len()) {
                    let mut answer = user.send_with(Some(&tag), line);
                    crate::support::eventually(line, || {
                        if answer.status == 503 {
                            answer = user.send_with(Some(&answer.etag), line);
                        }
                        answer.status != 503
                    });
                    assert!(answer.status < 300, "{line}: {answer:?}");
                    tag = answer.etag;
                }
            });
        }
    });
}

#[test]
fn the_guide_s_first_steps_work_with_curl() {
    let cluster = start(1, "");
    User::new(&cluster, "platform", "cloud");
    let block = GUIDE.split_once("--out cloud\n").unwrap().1.split_once("```").unwrap().0;
    let script = block
        .replace("cloud/", "platform-cloud/")
        .replace("ADDRESS", cluster.process("a0")["address"].as_str().unwrap())
        .replace("21474836480", "1048576");
    let mut bash = Command::new("bash");
    let printed = succeed(bash.current_dir(cluster.path("")).env("no_proxy", "*").args(["-ec", &script]));
    assert!(!printed.contains("error"), "{printed}");
    assert_eq!(cluster.json("volume list").as_array().unwrap().len(), 1);
}
