//! A move goes on for as long as any mover can carry it out.

use weir_sim::Machine::{Gateway, Mover};
use weir_sim::Shape;
use weir_sim::backups::Site;

use super::{start, written};
use crate::SECOND;

#[test]
#[should_panic(expected = "a mover without a gateway has kept a move")]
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
