//! The API while processes die and freeze.

use std::net::{SocketAddr, TcpStream};
use std::os::unix::net::UnixDatagram;
use std::process::Stdio;
use std::sync::atomic::{AtomicUsize, Ordering};

use serde_json::Value;

use super::{MIB, User, start};
use crate::support::{Cluster, TEST_TIMEOUT, eventually, items, spec};

/// The finish of an upgrade goes by the same list, and an older server is refused from then on.
#[test]
fn the_status_of_an_upgrade_shows_which_release_an_api_server_runs() {
    let cluster = start(1, "");
    assert_eq!(User::new(&cluster, "platform", "cloud").send("GET volumes").0, 200);
    let status = cluster.json("upgrade status");
    assert!(items(&status["processes"]).iter().any(|it| it["name"] == "a0"), "no API server is listed");
}

impl User<'_> {
    /// It does not matter which try has done the work.
    #[track_caller]
    fn insist(&self, line: &str) -> Value {
        let (status, answer) = self.settle(line);
        assert!((200..300).contains(&status), "{line}: {answer}");
        answer
    }
}

#[test]
fn a_repeat_succeeds_while_the_first_try_is_still_under_way() {
    for cells in [1, 2] {
        let cluster = start(cells, "");
        let user = User::new(&cluster, "platform", "cloud");
        let at_once = |line: String| {
            std::thread::scope(|scope| {
                for server in ["a0", "a1", "a0", "a1"] {
                    let (user, line) = (User { server, ..user.clone() }, &line);
                    scope.spawn(move || user.insist(line));
                }
            })
        };
        for nth in 0..10 {
            let id = &user.create(&format!("v{nth}"), "")["lasting_id"];
            at_once(format!(r#"PUT volumes/c{nth} {{"source": "v{nth}"}}"#));
            assert_eq!(user.names("snapshots?limit=9"), [""; 0]);
            at_once(format!("PUT volumes/v{nth}/snapshots/s"));
            at_once(format!(r#"PUT volumes/v{nth}/attachments/h1?revision=0 {{"gateways": ["g0"]}}"#));
            at_once(format!("DELETE volumes/v{nth}/attachments/h1?revision=1"));
            at_once(format!(r#"POST volumes/v{nth}/rename {{"name": "w{nth}", "lasting_id": {id}}}"#));
            at_once(format!("DELETE volumes/c{nth}"));
            at_once(format!("DELETE volumes/w{nth}?with_snapshots=true&id={}", id.as_str().unwrap()));
        }
        eventually("all are gone", || user.names("volumes?limit=9").is_empty());
    }
}

#[test]
fn requests_that_are_repeated_through_failovers_are_each_carried_out_once() {
    let cluster = start(2, "metadata = \"etcd\"");
    let user = User::new(&cluster, "platform", "cloud");
    let (rounds, last_round) = (AtomicUsize::new(0), AtomicUsize::new(usize::MAX));
    std::thread::scope(|scope| {
        let worker = scope.spawn(|| {
            for nth in (0..).take_while(|&nth| nth < last_round.load(Ordering::SeqCst)) {
                let user = User { server: ["a0", "a1"][nth % 2], ..user.clone() };
                user.insist(&format!(r#"PUT volumes/v{nth} {{"size_bytes": {MIB}}}"#));
                user.insist(&format!("PUT volumes/v{nth}/snapshots/s"));
                user.insist(&format!(
                    r#"PUT volumes/c{nth} {{"source": "v{nth}", "size_bytes": {}}}"#,
                    2 * MIB
                ));
                user.insist(&format!(r#"PUT volumes/c{nth}/attachments/h {{"gateways": ["g0"]}}"#));
                user.insist(&format!("DELETE volumes/v{nth}?with_snapshots=true"));
                rounds.fetch_add(1, Ordering::SeqCst);
            }
        });
        let _stop = scopeguard::guard((), |()| last_round.store(0, Ordering::SeqCst));
        let go_on = || {
            let wanted = rounds.load(Ordering::SeqCst) + 3;
            eventually("more rounds are done", || {
                worker.is_finished() || rounds.load(Ordering::SeqCst) >= wanted
            });
        };
        for cell in 0..2 {
            go_on();
            let status = cluster.await_status("the cell has a leader", |it| {
                it["cells"][cell]["active_controller"].is_string()
            });
            cluster.kill(&[status["cells"][cell]["active_controller"].as_str().unwrap()]);
        }
        for directory in ["d0", "d1", "d2"] {
            go_on();
            cluster.kill(&[directory]);
            cluster.run(&format!("up --detach {directory}"));
        }
        go_on();
    });
    let volumes = user.insist("GET volumes?limit=1000");
    assert_eq!(items(&volumes["items"]).len(), rounds.into_inner());
    for clone in items(&volumes["items"]) {
        assert!(clone["size_bytes"] == 2 * MIB && items(&clone["attachments"]).len() == 1, "{clone}");
    }
    assert!(user.names("snapshots?limit=9").is_empty());
}

#[test]
fn while_a_cell_is_down_no_list_leaves_its_volumes_out_in_silence() {
    let cluster = start(2, "");
    let user = User::new(&cluster, "platform", "cloud");
    user.create("here", r#", "cell": 0"#);
    user.create("there", r#", "cell": 1"#);
    cluster.kill(&["c1"]);
    for line in ["GET volumes", "GET tenants", "DELETE volumes/there"] {
        assert_eq!(user.expect(503, line)["error"]["retry"], true);
    }
    user.get("volumes/here");
    let capacity = user.get("capacity");
    assert!(capacity["total"]["volumes"] == 1 && capacity["cells"][1]["space"].is_null(), "{capacity}");
}

#[test]
fn a_growth_returns_only_once_a_gateway_with_a_client_has_heard_of_it_or_has_lost_its_lease() {
    let cluster = start(1, "");
    let user = User::new(&cluster, "platform", "cloud");
    user.create("disk", "");
    let mut client = user.qemu_io("disk").stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    eventually("the client is connected", || {
        user.get("volumes/disk/clients")["clients"][0]["gateway"] == "g0"
    });
    cluster.freeze("g0");
    user.insist(&format!(r#"PUT volumes/disk/size {{"size_bytes": {}}}"#, 128 * MIB));
    let gateways = user.get("gateways");
    cluster.thaw("g0");
    client.kill().and_then(|()| client.wait()).unwrap();
    assert!(items(&gateways["running"]).iter().all(|name| name != "g0"), "{gateways}");
}

#[test]
fn a_server_listens_where_the_machine_s_settings_say_and_feeds_its_watchdog() {
    let cluster = start(1, "");
    let controller: SocketAddr = cluster.process("c0")["address"].as_str().unwrap().parse().unwrap();
    let systemd = UnixDatagram::bind(cluster.path("notify")).unwrap();
    systemd.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
    let line = format!("api --name a9 --listen 127.0.0.1:7499 --controllers {controller}");
    let mut server = User::new(&cluster, "api", "a9").command(&line);
    server.env("WEIR_LISTEN_HOST", controller.ip().to_string()).stderr(Stdio::null());
    server.env("NOTIFY_SOCKET", cluster.path("notify")).env("WATCHDOG_USEC", "200000");
    let _server = scopeguard::guard(server.spawn().unwrap(), |mut it| _ = it.kill().and_then(|()| it.wait()));
    eventually("it listens there", || TcpStream::connect((controller.ip(), 7499)).is_ok());
    let mut message = [0; 64];
    let length = systemd.recv(&mut message).unwrap();
    assert_eq!(message[..length].trim_ascii(), b"WATCHDOG=1");
}

#[test]
fn a_server_that_the_cluster_rejects_sends_its_callers_on() {
    let cluster = start(1, "");
    let cloud = User::new(&cluster, "platform", "cloud");
    crate::support::succeed(
        cluster.command("ca revoke api a0 --yes --ca").arg(cluster.path("cluster/tls/ca")),
    );
    std::fs::copy(cluster.path("cluster/tls/ca/ca-crl.pem"), cluster.path("cluster/tls/c0/ca-crl.pem"))
        .unwrap();
    eventually("the server says that it is rejected", || {
        let (status, answer) = cloud.send("GET volumes");
        assert!(status == 200 || (status == 503 && answer["error"]["retry"] == true), "{answer}");
        answer["error"]["code"] == "rejected"
    });
}

#[test]
fn a_new_leader_lists_the_gateway_that_has_yet_to_find_it() {
    let cluster = start(1, "");
    let cloud = User::new(&cluster, "platform", "cloud");
    eventually("both run", || items(&cloud.get("gateways")["running"]).len() == 2);
    cloud.create("saved-with-the-sessions", "");
    cluster.kill(&["c0"]);
    cluster.freeze("g1");
    std::thread::scope(|scope| {
        let listed = scope.spawn(|| cloud.get("gateways"));
        scope.spawn(|| cluster.run("up --detach c0"));
        cluster.await_status("the other gateway is heard", |it| !items(&it["gateways"]).is_empty());
        cluster.thaw("g1");
        assert_eq!(items(&listed.join().unwrap()["running"]), ["g0", "g1"]);
    });
}

#[test]
fn a_silent_cell_keeps_no_gateway_from_serving_the_others() {
    let settings = "tls = true\napi_servers = 1\nnvme = true\ngateways = 8\ncells = 2";
    let cluster = Cluster::start(&spec(settings, &[1024; 8]));
    let cloud = User::new(&cluster, "platform", "cloud");
    let all_run = || items(&cloud.get("gateways")["running"]).len() == 8;
    eventually("all gateways run", all_run);
    cloud.create("disk", r#", "cell": 1, "shared": true"#);
    cluster.freeze("c0");
    let _thaw = scopeguard::guard((), |()| cluster.thaw("c0"));
    for nth in 0..8 {
        let made =
            cloud.insist(&format!(r#"PUT volumes/disk/attachments/h{nth} {{"gateways": ["g{nth}"]}}"#));
        assert!(made["nvme"].is_object(), "{made}");
    }
    eventually("all gateways are listed", all_run);
}
