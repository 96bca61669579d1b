//! Copies over a slow link arrive, and hold up no other mirror.

use weir_admin::mirrors::NewMirror;
use weir_commands::copies::Remote;
use weir_commands::mirrors::MirrorId;
use weir_sim::Machine::Gateway;
use weir_sim::Shape;
use weir_sim::mirrors::{EAST, Pair, WEST};

use super::MIB;
use crate::SECOND;
use crate::slow_link::slow_link;

/// Beside its mirror of an idle disk, the west has the remote `far`, which leads to the east over a slow link.
fn pair_with_link(idle_bytes: u64, bytes_per_second: u32) -> Pair {
    let sites = Pair::sites(0, [(); 2].map(|()| Shape { movers: 1, ..Shape::of_mebibytes(&[256; 5]) }));
    let disks = vec![sites[EAST].create("idle", idle_bytes)];
    let (east, west) = (&sites[EAST].cluster, &sites[WEST]);
    let gateways =
        vec![east.world.shared_address(slow_link(east, Gateway(0).nbd_address(), bytes_per_second))];
    let far = Remote { name: "far".into(), gateways, ..Pair::remote(&east.shape, "/") };
    west.cluster.wait("a remote", west.client.add_remote(far)).unwrap();
    let pair = Pair::new(sites, disks);
    pair.wait("the first copy", pair.catch_up());
    pair
}

/// Each of the disk's sections begins with so many bytes of data.
fn create_filled(pair: &Pair, name: &str, sections: u64, bytes: u64) {
    let (disk, host) = (pair.sites[EAST].create(name, sections * 16 * MIB), pair.host(EAST));
    for at in (0..sections).map(|nth| nth * 16 * MIB) {
        pair.wait("a write", disk.write(host, at..at + bytes, vec![1; bytes as usize].into(), false));
    }
}

fn mirror_from_far(pair: &Pair, name: &str) -> MirrorId {
    let (client, order) = (&pair.sites[WEST].client, Pair::order(vec![name.into()]));
    let order = NewMirror { remote: "far".into(), ..order };
    pair.wait("a mirror", client.create_mirror(&client.new_request(), order)).unwrap().id
}

/// Lets a second pass first.
fn next_lag(pair: &Pair, id: MirrorId) -> Option<f64> {
    let west = &pair.sites[WEST];
    west.cluster.world.run_for(SECOND);
    let report = pair.wait("a report", west.client.mirror(id)).unwrap();
    report.lag_seconds
}

#[test]
fn an_idle_mirror_keeps_its_rpo_beside_two_long_copies() {
    // No section of the long copies arrives for over 40 s.
    let pair = pair_with_link(100 << 30, 50_000);
    let names = ["x", "y"];
    names.iter().for_each(|it| create_filled(&pair, it, 8, MIB));
    let longest_lag = |seconds| (0..seconds).map(|_| next_lag(&pair, pair.id).unwrap()).fold(0.0, f64::max);
    let rpo = Pair::RPO.as_secs_f64();
    assert!(longest_lag(10) < rpo);
    let long = Vec::from_iter(names.iter().map(|it| mirror_from_far(&pair, it)));
    let lag = longest_lag(30);
    assert!(long.into_iter().all(|it| next_lag(&pair, it).is_none()));
    assert!(lag < 2.0 * rpo, "two long copies have starved another mirror: its lag is {lag} s");
}

#[test]
fn a_first_copy_arrives_over_a_slow_link() {
    // The copy takes 84 s at this rate, which is its share of 6 Mbit/s among seven.
    let bytes_per_second = 100_000;
    let pair = pair_with_link(MIB, bytes_per_second);
    create_filled(&pair, "disk", 1, 8 * MIB);
    let id = mirror_from_far(&pair, "disk");
    assert!((0..300).any(|_| next_lag(&pair, id).is_some()), "a first copy over a slow link never arrives");
}
