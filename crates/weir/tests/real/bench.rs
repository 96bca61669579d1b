//! `weir bench` on a cluster.

use crate::support::{Cluster, refuse, spec};

#[test]
fn the_benchmark_finds_every_read_right_and_overwrites_data_only_when_told_to() {
    let cluster = Cluster::start(&spec("gateways = 2", &[512; 5]));
    cluster.run("volume create a b --size 16MiB --shared");
    cluster.run("volume create unshared --size 16MiB");
    let line =
        "bench a b --connections 2 --rate 1000 --sizes 4KiB:9,64KiB --warm-up 0s --duration 1s --read-back";

    let report = cluster.json(line);
    assert!(
        report["reads"]["requests"].as_u64() > Some(0) && report["writes"]["requests"].as_u64() > Some(0)
    );
    assert_eq!(report["wrong_blocks"]["count"], 0);

    assert!(refuse(&mut cluster.command(line)).contains("holds data"));
    assert!(cluster.run(&format!("{line} --overwrite")).contains("Every read was checked, and was right."));
    assert!(refuse(&mut cluster.command("bench unshared --connections 2")).contains("one connection only"));
    assert!(refuse(&mut cluster.command("bench c")).contains("there is no volume named \"c\""));
}
