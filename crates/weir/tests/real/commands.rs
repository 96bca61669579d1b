//! Mistakes get one clear line, and change nothing.

use crate::support::{Cluster, refuse, spec, succeed, weir};

#[test]
fn a_bad_spec_is_refused_with_its_line_and_leaves_nothing_behind() {
    let cluster = Cluster::unstarted(&spec("gatways = 2", &[64; 3]));
    let error = refuse(cluster.command("up --detach --spec").arg(cluster.path("spec.toml")));
    assert!(error.contains("spec.toml: line 2: unknown field `gatways`"), "{error}");
    assert!(!cluster.path("cluster").exists());
}

#[test]
fn misuse_is_explained_in_one_line() {
    let cluster = Cluster::unstarted("");
    for (line, complaint) in [
        ("up", "there is no cluster in"),
        ("status", "there is no cluster in"),
        ("volume create a", "--size"),
        ("volume create a --size huge", "'huge' is not a size"),
        ("node throttle n0 --add-latency 5", "--add-latency"),
        ("down --cluster 127.0.0.1:1", "for a local cluster"),
        ("status --cluster 127.0.0.1:1", "no controller is active (127.0.0.1:1: cannot connect"),
        ("volume create a --size 1GiB --copies 1 --cluster 127.0.0.1:1", "2 or 3 copies, not 1"),
        ("volume create a --size 1GiB --copies 3 --stripe 4+1 --cluster 127.0.0.1:1", "survives only 1"),
    ] {
        let error = refuse(&mut cluster.command(line));
        assert!(error.contains(complaint), "{line}: {error}");
    }
    assert!(refuse(weir().arg("status")).contains("WEIR_CLUSTER"));
}

#[test]
fn a_closed_standard_output_is_no_failure() {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    succeed(weir().args(["completions", "bash"]).stdout(writer));
}
