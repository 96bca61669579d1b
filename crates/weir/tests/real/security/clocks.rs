//! A controller whose clock leaves the period in which certificates are valid. Only that process sees the false time.

use std::fs;

use super::secured;
use crate::support::{items, succeed};

#[test]
fn a_leader_whose_clock_is_set_before_its_certificates_gives_way() {
    let cluster = secured("metadata = \"etcd\"");
    let clock_of = |controller: &str| cluster.path(&format!("{controller}.clock"));
    for controller in ["c0", "c1", "c2"] {
        fs::write(clock_of(controller), "+0").unwrap();
        let mut restart = cluster.command(&format!("restart {controller}"));
        restart.env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1");
        restart.env("FAKETIME_TIMESTAMP_FILE", clock_of(controller)).env("FAKETIME_CACHE_DURATION", "1");
        succeed(restart.env("FAKETIME_DONT_FAKE_MONOTONIC", "1"));
    }
    cluster.store("resting", 4, "--copies 2");
    let before = cluster.await_status("a controller leads", |_| true);
    let leader = before["active_controller"].as_str().unwrap();

    fs::write(clock_of(leader), "-4000d").unwrap();
    cluster.await_status("another controller leads, and has every node up", |status| {
        status["active_controller"] != leader
            && items(&status["nodes"]).iter().all(|node| node["state"] == "up")
    });
    assert!(cluster.is_alive(leader));
    cluster.verify("g0", "resting");
}
