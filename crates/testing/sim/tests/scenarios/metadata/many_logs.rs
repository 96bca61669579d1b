//! What many logs cost their cell's leader.

use weir_sim::{Cluster, Shape};

use crate::{MILLISECOND, copies};

#[test]
fn many_logs_share_the_rounds_of_the_store_and_a_write_that_needs_an_extent_waits_for_nobody() {
    let cluster = Cluster::new(1, Shape { throttle: false, ..Shape::of_mebibytes(&[128; 6]) });
    let create = |nth: usize| cluster.create_volume(&format!("disk-{nth}"), 64, copies(2), false);
    let volumes = Vec::from_iter((0..200).map(create));
    let clients = Vec::from_iter(volumes.iter().map(|volume| cluster.attach(volume, 0)));
    let write_to_all = |rounds: usize| {
        for client in clients.iter().cycle().take(rounds * clients.len()) {
            client.write(0..16);
        }
    };
    let counts = || {
        let revision = cluster.controllers_disks()[&0].saved.unwrap().revision;
        (revision, cluster.status().counters.extents_opened)
    };
    write_to_all(3);
    let before = counts();
    write_to_all(12);
    let (rounds, opened) = (counts().0 - before.0, counts().1 - before.1);
    assert!(opened >= 150 && 4 * rounds < opened, "{opened} extents have taken {rounds} rounds");

    let late = Vec::from_iter((200..210).map(create));
    let (late, began) =
        (Vec::from_iter(late.iter().map(|it| cluster.attach(it, 0))), cluster.world.elapsed());
    late.iter().for_each(|client| client.write(0..1));
    let each = (cluster.world.elapsed() - began) / 10;
    assert!(each < 10 * MILLISECOND, "{each:?}");
}
