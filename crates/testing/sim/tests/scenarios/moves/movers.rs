//! A move goes on for as long as any mover can carry it out.

use std::rc::Rc;

use weir_sim::Machine::{Gateway, Mover};
use weir_sim::Shape;
use weir_sim::backups::Site;

use super::{SECOND_CELL, start, written};
use crate::SECOND;

#[test]
fn a_move_passes_from_a_mover_whose_gateway_is_dead_to_a_sound_one() {
    let site = Site::new(0, Shape { cells: 2, movers: 2, ..Shape::roomy(8) });
    let Site { cluster, client } = &site;
    let disks = ["a", "b", "c"].map(|name| written(&site, name));
    cluster.process(Gateway(0)).crash();
    let all_end = disks.iter().all(|disk| {
        cluster.process(Mover(1)).crash();
        let started = start(&site, &disk.name);
        cluster.world.run_for(15 * SECOND);
        cluster.ensure_running(Mover(1));
        let end = cluster.world.try_block_on(60 * SECOND, client.await_move(&started, &|_, _| ()));
        end.map(Result::unwrap).inspect(|()| site.check_holds(disk)).is_some()
    });
    assert!(all_end, "a mover without a gateway has kept a move");
}

#[test]
fn a_move_is_refused_while_the_only_mover_names_another_gateway_than_it_has() {
    let site = Site::new(0, Shape { cells: 2, movers: 1, ..Shape::roomy(8) });
    let (Site { cluster, client }, disk) = (&site, written(&site, "a"));
    cluster.process(Mover(0)).crash();
    let (process, nbd) = (cluster.world.start("m1"), Gateway(0).nbd_address());
    let config = weir_mover::Config {
        name: "m1".into(),
        cluster: cluster.shape.front_addresses(),
        gateway: "typo".into(),
        nbd,
    };
    let bucket = cluster.bucket.clone();
    let running = weir_mover::run(
        process.host(),
        config,
        Rc::new(move |_| Ok(Rc::new(bucket.open()))),
        Default::default(),
    );
    process.spawn(async { match running.await {} });
    cluster.world.run_for(15 * SECOND);
    let why = cluster.wait("an order", client.move_volume(&"a".into(), SECOND_CELL)).map(drop).unwrap_err();
    assert!(why.message.contains("--gateway"), "{why}");
    site.check_holds(&disk);
}
