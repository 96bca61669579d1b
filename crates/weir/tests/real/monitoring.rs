//! Health, metrics, logs and JSON, as real processes give them.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::support::{Cluster, Load, TEST_TIMEOUT, eventually, items, refuse, spec, succeed, unpacked, weir};

/// Returns the body of a page, which is empty if nothing answers.
pub fn get(cluster: &Cluster, name: &str, path: &str) -> String {
    get_at(cluster.process(name)["http"].as_str().unwrap(), path)
}

pub fn get_at(address: &str, path: &str) -> String {
    let mut reply = String::new();
    let _unanswered = TcpStream::connect(address).and_then(|mut stream| {
        stream.set_read_timeout(Some(TEST_TIMEOUT))?;
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
        stream.read_to_string(&mut reply)
    });
    reply.split_once("\r\n\r\n").unwrap_or_default().1.trim_end().into()
}

#[track_caller]
fn await_readiness(cluster: &Cluster, name: &str, answer: &str) {
    eventually(&format!("{name} says {answer:?}"), || get(cluster, name, "/ready").starts_with(answer));
}

pub fn metric(cluster: &Cluster, process: &str, name: &str) -> f64 {
    let text = get(cluster, process, "/metrics");
    text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok()).unwrap_or_default()
}

#[test]
fn nodes_and_gateways_are_alive_but_not_ready_while_they_have_no_controller() {
    let cluster = Cluster::start(&spec("", &[64; 3]));
    ["n0", "g0", "c0"].into_iter().for_each(|name| await_readiness(&cluster, name, "ready"));

    cluster.kill(&["c0"]);
    await_readiness(&cluster, "g0", "not ready: it has no lease");
    await_readiness(&cluster, "n0", "not ready: no controller answers");
    assert_eq!([get(&cluster, "g0", "/alive"), get(&cluster, "n0", "/alive")], ["alive"; 2]);

    cluster.ensure_running();
    ["n0", "g0", "c0"].into_iter().for_each(|name| await_readiness(&cluster, name, "ready"));
}

#[test]
fn a_standby_is_ready_and_shows_the_dashboard_for_as_long_as_it_has_the_store() {
    let cluster = Cluster::start(&spec("metadata = \"etcd\"\ntls = true", &[64; 3]));
    let is_standby = |name: &&str| get(&cluster, name, "/ready") == "ready: standing by";
    let mut standby = "";
    eventually("a standby shows the nodes", || {
        standby = ["c0", "c1", "c2"].into_iter().find(is_standby).unwrap_or_default();
        !standby.is_empty() && get(&cluster, standby, "/status.json").contains("\"n2\"")
    });
    cluster.kill(&["e0", "e1", "e2"]);
    await_readiness(&cluster, standby, "not ready");
}

#[test]
fn clients_requests_show_in_status_and_in_every_roles_metrics() {
    let cluster = Cluster::start(&spec("gateways = 1", &[64; 3]));
    let load = Load::start(&cluster, "--copies 2", "");
    cluster.await_status("the load shows", |status| {
        let figure = |name: &str| status["load"][name].as_f64().unwrap();
        let is_timed = |p50, p99| 0.0 < figure(p50) && figure(p50) <= figure(p99);
        figure("reads_per_second") > 0.0 && is_timed("write_p50_seconds", "write_p99_seconds")
    });
    load.finish();

    let sum = |name: &str| ["n0", "n1", "n2"].map(|node| metric(&cluster, node, name)).iter().sum::<f64>();
    eventually("the cell's figures are the sum of its processes'", || {
        let timed = metric(&cluster, "g0", "weir_gateway_write_duration_seconds_count");
        let hits = sum("weir_node_flash_hits_total");
        timed > 0.0
            && timed == metric(&cluster, "g0", "weir_gateway_client_writes_total")
            && timed == metric(&cluster, "c0", "weir_cell_write_duration_seconds_count")
            && hits == metric(&cluster, "c0", "weir_cell_flash_hits_total")
    });
    cluster.await_status("the load is seen to end", |status| status["load"]["write_p99_seconds"] == 0.0);
}

/// Returns the page, once its scripts have run in a real browser.
fn browse(cluster: &Cluster, name: &str, path: &str) -> String {
    let mut chromium = Command::new("chromium");
    chromium.args("--headless --no-sandbox --disable-gpu --no-proxy-server".split(' '));
    chromium.args(["--disable-background-networking", "--virtual-time-budget=1000", "--dump-dom"]);
    chromium.arg(format!("--user-data-dir={}", cluster.path("profile").display()));
    let page =
        succeed(chromium.arg(format!("http://{}{path}", cluster.process(name)["http"].as_str().unwrap())));
    assert!(!page.contains("NaN") && !page.contains("undefined"), "{page}");
    page
}

#[test]
fn the_dashboard_lists_volumes_and_its_last_hour_outlives_a_failover() {
    let cluster = Cluster::start(&spec("metadata = \"etcd\"\ntls = true\nrebuild_after = \"1h\"", &[128; 5]));
    cluster.store("template", 8, "--tenant acme --copies 2");
    cluster.run("snapshot create template@a template@b");
    cluster.run("volume clone template@a vm");
    let uri = cluster.run("volume attach vm --gateway g0");
    let load = Load::start(&cluster, "--copies 2", "");
    cluster.kill(&[items(&cluster.json("extents")[0]["nodes"])[0].as_str().unwrap()]);

    let active = cluster.json("status")["active_controller"].as_str().unwrap().to_owned();
    let standby = ["c0", "c1"].into_iter().find(|&name| name != active).unwrap();
    let history = || serde_json::from_str::<Value>(&get(&cluster, standby, "/history.json")).unwrap();
    let is_of_the_loss = |point: &Value| point["degraded_bytes"] != 0 && point["write_p99_seconds"] != 0.0;
    eventually("the loss is recorded", || items(&history()).iter().any(is_of_the_loss));
    let recorded = items(&history()).len();
    cluster.kill(&[&active]);
    eventually("the record goes on", || items(&history()).len() > recorded + 1);

    let row = |page: &str, volume: &str| {
        let rows = page.split("<tr>").filter(|row| row.starts_with(&format!("<td class=\"\">{volume}<")));
        rows.filter_map(|row| row.split("</tr>").next()).collect::<String>()
    };
    eventually("the page shows it all", || {
        let page = browse(&cluster, standby, "/");
        let drawn = ["reads", "writes", "degraded"].map(|kind| format!("<path class=\"{kind}\" d=\"M"));
        drawn.iter().all(|path| page.contains(path))
            && row(&page, "load-0").contains("iB/s")
            && row(&page, "template").contains(">2<")
            && ["acme", "from template@a", "attached at g0"]
                .iter()
                .all(|words| row(&page, "vm").contains(words))
    });
    eventually("the search finds the tenant's", || {
        browse(&cluster, standby, "/?volume=ACME").contains(">2 volumes.<")
    });
    assert!(!get(&cluster, standby, "/volumes.json").contains(uri.trim().rsplit('/').next().unwrap()));
    load.finish();
}

#[test]
fn a_node_that_is_being_replaced_raises_each_warning_once() {
    let cluster = Cluster::start(&spec("", &[512, 128, 128, 128, 128]));
    cluster.store("three", 4, "");
    cluster.store("two", 4, "--copies 2");
    cluster.run("node drain n1 --wait");
    let says = |status: &Value, words: &str| {
        items(&status["warnings"]).iter().filter(|warning| warning.as_str().unwrap().contains(words)).count()
    };
    cluster.await_status("both policies are warned of together", |status| {
        items(&status["warnings"]).len() == 2 && says(status, "2 or 3 copies") == 2
    });

    cluster.run("node resume n1");
    let holder = items(&cluster.json("extents")[0]["nodes"])[0].as_str().unwrap().to_owned();
    cluster.run(&format!("node throttle {holder} --fail-disk 0"));
    eventually("the only slow disk has failed", || {
        cluster.run("scrub --wait");
        says(&cluster.json("status"), "has failed") > 0
    });
    assert_eq!(says(&cluster.json("status"), &format!("/{holder}/")), 1);
}

#[test]
fn promtool_and_chromium_accept_what_a_loaded_cluster_serves_while_a_node_is_lost() {
    let cluster = Cluster::start(&spec("rebuild_after = \"1s\"", &[128; 5]));
    let load = Load::start(&cluster, "--copies 2", "");
    cluster.kill(&["n4"]);
    cluster.await_redundancy(&["n4"]);
    for name in ["c0", "g0", "n0"] {
        let (metrics, file) = (get(&cluster, name, "/metrics"), cluster.path("metrics"));
        assert!(metrics.contains("weir_ready"), "{metrics}");
        fs::write(&file, metrics + "\n").unwrap();
        succeed(
            Command::new(unpacked("promtool")).args(["check", "metrics"]).stdin(File::open(file).unwrap()),
        );
    }

    eventually("the page shows the loss", || {
        let page = browse(&cluster, "c0", "/");
        page.contains(">n0<") && page.contains(">lost<")
    });
    load.finish();
}

#[test]
fn up_says_where_the_dashboard_is() {
    let cluster = Cluster::start(&spec("", &[64; 3]));
    let address = cluster.process("c0")["http"].as_str().unwrap().to_owned();
    assert!(cluster.run("up --detach").contains(&format!("The dashboard is at http://{address}/")));
    assert!(get(&cluster, "c0", "/").contains("Water level"));
}

#[test]
fn the_directorys_dashboard_shows_every_cell_and_names_one_that_is_silent() {
    let cluster = Cluster::start(&spec("cells = 2\ntls = true", &[64; 6]));
    await_readiness(&cluster, "d0", "ready: active");
    let shown = || serde_json::from_str::<Value>(&get(&cluster, "d0", "/status.json")).unwrap_or_default();
    eventually("all nodes show", || shown()["nodes"].as_array().is_some_and(|nodes| nodes.len() == 6));

    cluster.freeze("c1");
    eventually("the silent cell is named", || {
        shown()["warnings"][0].as_str().is_some_and(|warning| warning.starts_with("cell 1 is left out"))
    });
}

#[test]
fn http_beyond_loopback_takes_a_flag_of_its_own() {
    let line = "gateway --name g9 --controllers 127.0.0.1:1 --listen 127.0.0.1:1 --insecure --http 0.0.0.0:1";
    assert!(refuse(weir().args(line.split(' '))).contains("--insecure-http"));
}

#[test]
fn with_json_a_roles_log_is_one_object_a_line_down_to_its_last_error() {
    let cluster = Cluster::start(&spec("", &[64; 3]));
    let taken = cluster.process("n0")["address"].as_str().unwrap().to_owned();
    let mut gateway = weir();
    gateway.args(["gateway", "--json", "--name=g9", "--controllers=127.0.0.1:1", "--listen", &taken]);
    let log = String::from_utf8(gateway.stdout(Stdio::null()).output().unwrap().stderr).unwrap();
    let lines: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).expect(line)).collect();
    assert_eq!([&lines[0]["message"], &lines[0]["name"]], ["starting", "g9"]);
    assert_eq!(lines.last().unwrap()["level"], "ERROR");
}

#[test]
fn commands_answer_in_json() {
    let cluster = Cluster::start(&spec("", &[64; 4]));
    let home = cluster.path("").display().to_string();
    let backup = format!("metadata backup {home}/backup");
    let restore = format!("metadata restore {home}/backup --overwrite --yes");
    for line in [
        "up --detach",
        "volume create disk --size 1MiB --copies 2",
        "volume list",
        "volume show disk",
        "status",
        "extents",
        "volume grow disk --size 2MiB",
        "volume cap disk --none",
        "bench disk --warm-up 0s --duration 1s",
        "top",
        "scrub --wait",
        "plan 4x4TB",
        "node throttle n0 --add-latency 0ms",
        "node maintain n0",
        "node resume n0",
        "node add --capacity 64MiB",
        "node replace n4 --yes",
        "restart n0",
        "node drain n3 --wait",
        "node forget n3 --yes",
        "volume delete disk --yes",
        "down",
        &backup,
        &restore,
        &format!("ca create {home}/ca"),
        &format!("ca issue tenant red --ca {home}/ca --out {home}/red"),
        &format!("ca revoke tenant red --ca {home}/ca --yes"),
    ] {
        let answer = cluster.json(line);
        assert!(answer.is_object() || items(&answer).iter().all(Value::is_object), "{line}: {answer}");
    }
}

#[test]
fn completions_know_the_commands_and_their_flags() {
    for shell in ["bash", "zsh", "fish"] {
        let script = succeed(weir().args(["completions", shell]));
        assert!(["volume", "drain", "copies", "http"].iter().all(|word| script.contains(word)), "{shell}");
    }
}
