//! A request that has been called off does no harm, wherever it has waited.

use std::io::Read;
use std::process::{Command, Stdio};

use serde_json::Value;

use super::{User, start};
use crate::support::{Cluster, eventually, refuse};

fn guards(volume: &Value) -> String {
    format!(
        "id={}&revision={}&settings_revision={}",
        volume["lasting_id"].as_str().unwrap(),
        volume["attachments_revision"],
        volume["settings_revision"]
    )
}

fn wait_until_logged(cluster: &Cluster, process: &str, call: &str) {
    let log = cluster.path(&format!("cluster/logs/{process}.log"));
    eventually("the change has arrived", || std::fs::read_to_string(&log).unwrap().contains(call));
}

#[test]
fn a_rollback_revives_no_late_request() {
    let cluster = start(1, "");
    let user = User::new(&cluster, "platform", "cloud");
    let late = format!("DELETE volumes/disk?with_snapshots=true&{}", guards(&user.create("disk", "")));
    user.expect(201, "PUT volumes/disk/snapshots/monday");
    let before = user.expect(200, r#"PUT volumes/disk/tenant {"tenant": "acme"}"#);
    let rollback = format!(r#"{{"snapshot": "monday", "volume_id": {}}}"#, before["id"]);
    user.expect(200, &format!("POST volumes/disk/rollback {rollback}"));
    user.is_refused(409, "volume_changed", &late);
    assert!(user.get("volumes/disk")["settings_revision"].as_u64() > before["settings_revision"].as_u64());
}

#[test]
fn a_late_purge_spares_a_volume_that_has_been_deleted_and_kept() {
    let cluster = start(1, "keep_deleted = \"24h\"");
    let user = User::new(&cluster, "platform", "cloud");
    let seen = guards(&user.create("disk", ""));
    user.expect(204, &format!("DELETE volumes/disk?{seen}"));
    user.is_refused(409, "volume_changed", &format!("DELETE volumes/disk?purge=true&{seen}"));
    cluster.run("volume undelete disk");

    let purge = format!("DELETE volumes/disk?purge=true&{}", guards(&user.get("volumes/disk")));
    user.expect(204, &purge);
    user.expect(204, &purge);
    refuse(&mut cluster.command("volume undelete disk"));
}

#[test]
fn a_setting_that_is_put_back_calls_off_its_change() {
    for cells in [1, 2] {
        let cluster = start(cells, "");
        let user = User::new(&cluster, "platform", "cloud");
        user.create("disk", r#", "tenant": "acme", "copies": 3, "stripe": "none""#);
        for (setting, old, new) in [
            ("tenant", r#"{"tenant": "acme"}"#, r#"{"tenant": "other"}"#),
            ("policy", r#"{"copies": 3, "stripe": "none"}"#, r#"{"copies": 2, "stripe": "none"}"#),
        ] {
            let put = format!("PUT volumes/disk/{setting}?{}", guards(&user.get("volumes/disk")));
            user.expect(200, &format!("{put} {old}"));
            user.is_refused(409, "volume_changed", &format!("{put} {new}"));
        }
        let seen = user.get("volumes/disk");
        user.expect(200, &renaming(&seen, "disk"));
        user.is_refused(409, "volume_changed", &renaming(&seen, "other"));
        user.expect(200, &renaming(&user.get("volumes/disk"), "other"));
        user.create("disk", "");
    }
}

fn renaming(seen: &Value, to: &str) -> String {
    let id = &seen["lasting_id"];
    format!(r#"POST volumes/disk/rename?{} {{"name": "{to}", "lasting_id": {id}}}"#, guards(seen))
}

#[test]
fn a_detach_calls_off_a_change_of_tenant_that_waits_in_the_directory() {
    let cluster = start(2, "");
    let user = User::new(&cluster, "platform", "cloud");
    let seen = guards(&user.create("disk", r#", "tenant": "acme", "cell": 0"#));
    cluster.run("tenant quota other --volumes 10");
    let late = format!(r#"PUT volumes/disk/tenant?{seen} {{"tenant": "other"}}"#);
    cluster.freeze("c1");
    std::thread::scope(|scope| {
        scope.spawn(|| user.is_refused(409, "attachments_changed", &late));
        wait_until_logged(&cluster, "d0", "SetTenant");
        user.expect(204, "DELETE volumes/disk/attachments/none");
        cluster.thaw("c1");
    });
    assert_eq!(user.get("volumes/disk")["tenant"], "acme");
}

#[test]
fn a_detach_calls_off_a_rename_that_waits_in_the_directory() {
    let cluster = start(3, "");
    let user = User::new(&cluster, "platform", "cloud");
    let late = renaming(&user.create("disk", r#", "cell": 0"#), "other");
    let cosigners = ["c1", "c2"];
    cosigners.iter().for_each(|name| cluster.freeze(name));
    std::thread::scope(|scope| {
        scope.spawn(|| user.is_refused(409, "attachments_changed", &late));
        wait_until_logged(&cluster, "d0", "RenameVolume");
        user.expect(204, "DELETE volumes/disk/attachments/none");
        cosigners.iter().for_each(|name| cluster.thaw(name));
    });
    user.get("volumes/disk");
    user.create("other", r#", "cell": 1"#);
}

#[test]
fn a_detach_waits_for_a_change_of_tenant_that_has_begun() {
    let cluster = start(1, "");
    let user = User::new(&cluster, "platform", "cloud");
    let seen = guards(&user.create("disk", r#", "tenant": "acme""#));
    cluster.freeze("g1");
    std::thread::scope(|scope| {
        scope.spawn(|| user.expect(200, &format!(r#"PUT volumes/disk/tenant?{seen} {{"tenant": "other"}}"#)));
        wait_until_logged(&cluster, "c0", "SetTenant");
        user.expect(204, "DELETE volumes/disk/attachments/none");
        assert_eq!(user.get("volumes/disk")["tenant"], "other");
    });
    cluster.thaw("g1");
}

#[test]
fn a_refusal_after_an_earlier_try_admits_that_something_may_have_changed() {
    let cluster = start(1, "");
    let user = User::new(&cluster, "platform", "cloud");
    user.create("disk", "");
    cluster.freeze("g1");
    std::thread::scope(|scope| {
        let change = scope.spawn(|| user.send(r#"PUT volumes/disk/tenant {"tenant": "other"}"#));
        wait_until_logged(&cluster, "c0", "SetTenant");
        cluster.run("volume rename disk renamed");
        let (status, answer) = change.join().unwrap();
        assert!(status == 200 || answer["error"]["may_have_changed"] == true, "{answer}");
    });
    cluster.thaw("g1");
    eventually("the change is made", || user.get("volumes/renamed")["tenant"] == "other");
}

#[test]
fn a_request_without_guards_is_dropped_if_its_caller_has_hung_up_while_the_server_stood_still() {
    const CALLER: &str = r#"
seen = tag()
print(flush=True)
sys.stdin.read()
connection.request("DELETE", "/v1/volumes/disk", headers={"If-Match": seen})
"#;
    let cluster = start(1, "");
    let user = User::new(&cluster, "platform", "cloud");
    user.create("disk", "");
    call_and_hang_up(&cluster, &user, CALLER, "a1");

    user.expect(204, "DELETE volumes/disk");
    user.create("disk", "");
    cluster.thaw("a1");
    let log = cluster.path("cluster/logs/a1.log");
    eventually("the request is dropped", || {
        user.get("volumes/disk");
        std::fs::read_to_string(&log).unwrap().contains("has hung up")
    });
    user.get("volumes/disk");
}

#[test]
fn a_request_is_dropped_if_its_caller_hangs_up_while_the_server_waits_for_the_controller() {
    const CALLER: &str = r#"
seen = tag()
print(flush=True)
sys.stdin.read()
connection.request("PUT", "/v1/volumes/disk", '{"size_bytes": 4096}', {"Content-Type": "application/json", "If-Match": seen})
time.sleep(0.5)
"#;
    let cluster = start(1, "");
    let user = User::new(&cluster, "platform", "cloud");
    call_and_hang_up(&cluster, &user, CALLER, "c0");
    cluster.thaw("c0");
    let log = cluster.path("cluster/logs/a1.log");
    eventually("the request is dropped", || {
        let is_dropped = std::fs::read_to_string(&log).unwrap().contains("has hung up");
        user.is_refused(404, "no_such_volume", "GET volumes/disk");
        is_dropped
    });
}

/// The caller's hang-up never arrives. Its requests come late, behind a reading on a connection that has been used.
#[test]
fn no_change_that_the_network_has_held_up_lands_after_a_later_one() {
    const CALLER: &str = r#"
seen = tag()
print(flush=True)
sys.stdin.read()
def request(line, body="", more=""):
    head = f"Host: weir\r\nIf-Match: {seen}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n"
    return f"{line} HTTP/1.1\r\n{head}{more}\r\n{body}".encode()
connection.sock.sendall(
    request("GET /v1/volumes/disk") + request("DELETE /v1/volumes/disk") + request("DELETE /v1/volumes/d%69sk")
    + request("PUT /v1/tenants/acme/quota", '{"volumes": 1}')
    + request("PUT /v1/volumes/gone", '{"size_bytes": 4096}', "Connection: close\r\n")
)
print(*[answer[:3] for answer in connection.sock.makefile().read().split("HTTP/1.1 ")[1:]])
"#;
    for cells in [1, 2] {
        let cluster = start(cells, "");
        let user = User::new(&cluster, "platform", "cloud");
        user.create("disk", "");
        let mut caller =
            python(&cluster, &user, CALLER).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        caller.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();

        user.expect(200, &format!(r#"PUT volumes/disk {{"size_bytes": {}}}"#, 64 << 20));
        user.expect(204, "DELETE volumes/gone");
        cluster.run("tenant quota acme --volumes 5");
        let statuses = String::from_utf8(caller.wait_with_output().unwrap().stdout).unwrap();
        assert_eq!(statuses.trim(), "200 412 412 412 412");
        assert_eq!(user.names("volumes?limit=9"), ["disk"]);
        assert_eq!(user.get("tenants/acme")["quota"]["volumes"], 5);
    }
}

/// Returns the command that runs a script with a `connection` to `a1`.
fn python(cluster: &Cluster, user: &User, script: &str) -> Command {
    const START: &str = r#"
import http.client, ssl, sys, time
context = ssl.create_default_context(cafile="ca-cert.pem")
context.load_cert_chain("client-cert.pem", "client-key.pem")
connection = http.client.HTTPSConnection(sys.argv[1], context=context)
def tag():
    connection.request("GET", "/v1/volumes")
    answer = connection.getresponse()
    answer.read()
    return answer.headers["ETag"]
"#;
    let mut python = Command::new("python3");
    python
        .args(["-c", &format!("{START}{script}"), cluster.process("a1")["address"].as_str().unwrap()])
        .current_dir(&user.credentials);
    python
}

/// Runs a script against `a1`. Once that has printed something, this freezes a process and ends the script's input.
fn call_and_hang_up(cluster: &Cluster, user: &User, script: &str, frozen: &str) {
    let mut caller =
        python(cluster, user, script).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    caller.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    cluster.freeze(frozen);
    assert!(caller.wait().unwrap().success());
}

#[test]
fn a_purge_without_an_id_can_be_repeated_while_an_older_namesake_is_kept() {
    for cells in [1, 2] {
        let cluster = start(cells, "keep_deleted = \"24h\"");
        let user = User::new(&cluster, "platform", "cloud");
        for (cell, line) in [(0, "DELETE volumes/disk"), (cells - 1, "DELETE volumes/disk?purge=true")] {
            user.create("disk", &format!(r#", "cell": {cell}"#));
            assert_eq!(user.settle(line).0, 204);
            user.expect(204, line);
        }
        cluster.run("volume undelete disk");
        user.expect(204, "DELETE volumes/disk");
        assert_eq!(user.settle("DELETE volumes/disk?purge=true").1["error"]["code"], "ambiguous");
    }
}

#[test]
fn the_deletion_of_a_snapshot_whose_volume_has_been_renamed_is_not_confirmed() {
    for cells in [1, 2] {
        let cluster = start(cells, "");
        let user = User::new(&cluster, "platform", "cloud");
        user.create("disk", "");
        let id = user.expect(201, "PUT volumes/disk/snapshots/s")["id"].as_str().unwrap().to_owned();
        let deletion = |volume: &str| format!("DELETE volumes/{volume}/snapshots/s?id={id}");
        user.expect(200, &renaming(&user.get("volumes/disk"), "other"));
        user.is_refused(409, "volume_changed", &deletion("disk"));
        user.create("disk", "");
        user.expect(201, "PUT volumes/disk/snapshots/s");
        user.is_refused(409, "volume_changed", &deletion("disk"));
        ["other", "other", "disk"].into_iter().for_each(|volume| _ = user.expect(204, &deletion(volume)));
        user.get("volumes/disk/snapshots/s");
    }
}
