//! Every process is killed, and some nodes do not come back.

use serde_json::Value;

use crate::support::{Cluster, Load, items, refuse, spec, succeed};

const NODES: [&str; 5] = ["n0", "n1", "n2", "n3", "n4"];

fn start(settings: &str) -> Cluster {
    let cluster = Cluster::start(&spec(&format!("rebuild_after = \"2s\"\n{settings}"), &[192; 5]));
    cluster.store("resting", 8, "--copies 3 --stripe none");
    cluster
}

/// Returns the command that starts all but the first `dead` nodes again.
fn black_out(cluster: &Cluster, dead: usize) -> String {
    cluster.kill(&[&["c0", "g0"][..], &NODES].concat());
    format!("up --detach c0 g0 {}", NODES[dead..].join(" "))
}

fn advice(status: &Value) -> Option<String> {
    let warning = items(&status["warning_details"]).iter().find(|it| it["code"] == "awaits_go_on")?;
    Some(warning["message"].as_str()?.split_once("`weir ")?.1.split('`').next()?.into())
}

fn await_advice(cluster: &Cluster, command: &str) {
    cluster.await_status(command, |status| advice(status).as_deref() == Some(command));
}

#[test]
fn a_cell_under_load_goes_on_without_a_node_at_the_one_command_that_status_gives() {
    let cluster = start("");
    let load = Load::start(&cluster, "--copies 3 --stripe none", "--timeout 120s");
    cluster.run(&black_out(&cluster, 1));
    await_advice(&cluster, "go-on --without n0");
    assert!(refuse(&mut cluster.command("go-on --without n0")).contains("--yes"));
    cluster.run("go-on --without n0 --yes");
    load.await_progress();
    cluster.await_redundancy(&["n0"]);
    load.finish();
    cluster.verify("g0", "resting");
    assert!(refuse(&mut cluster.command("go-on --without n9 --yes")).contains("no node 'n9'"));
}

#[test]
fn five_nodes_go_on_at_that_command_after_a_blackout_that_destroys_two() {
    let cluster = start("");
    cluster.run(&black_out(&cluster, 2));
    await_advice(&cluster, "go-on --without n0,n1");
    cluster.run("go-on --without n0,n1 --yes");
    cluster.verify("g0", "resting");
}

#[test]
fn an_erased_store_is_recovered_without_a_node_at_that_command() {
    let cluster = start("");
    let up = black_out(&cluster, 1);
    std::fs::remove_dir_all(cluster.directory("c0")).unwrap();
    cluster.run(&up);
    await_advice(&cluster, "go-on --without n0");
    cluster.run("go-on --without n0 --yes");
    cluster.verify("g0", "resting");
}

#[test]
fn the_word_is_given_in_advance_by_the_spec_or_the_environment() {
    for (settings, variable) in [("after_blackout = \"go-on\"", "wait"), ("", "go-on")] {
        let cluster = start(settings);
        succeed(cluster.command(&black_out(&cluster, 1)).env("WEIR_AFTER_BLACKOUT", variable));
        cluster.verify("g0", "resting");
    }
}
