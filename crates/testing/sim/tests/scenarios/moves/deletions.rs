//! A volume is deleted or renamed as its move begins or ends.

use weir_admin::volumes::Undelete;
use weir_commands::moves::Stage;
use weir_commands::volumes::ClosedFor;
use weir_core::compat::{Added, Gate};
use weir_decisions::records::{Closed, Contents, Key, put};
use weir_sim::Machine::Gateway;
use weir_sim::Shape;
use weir_sim::backups::Site;

use super::{FIRST, SECOND_CELL, describe, move_to, start, two_cells, write, written};
use crate::SECOND;
use crate::metadata::restores::{back_up, put_back};

#[test]
fn a_volume_that_is_deleted_before_its_move_s_snapshot_is_open_when_it_comes_back() {
    for new_name in [None, Some("w")] {
        let site =
            Site::new(0, Shape { cells: 2, movers: 1, keep_deleted: 3600 * SECOND, ..Shape::roomy(8) });
        let (Site { cluster, client }, disk) = (&site, written(&site, "v"));
        // No snapshot is taken without a gateway.
        (0..cluster.shape.gateways).for_each(|it| cluster.process(Gateway(it)).crash());
        start(&site, "v");
        assert_eq!(site.moves_in(0), [Stage::Closing]);
        let deletion = site.surely(async |_| client.ensure_deleted(&"v".into(), false, false, false).await);
        cluster.wait("a deletion", deletion).unwrap();
        cluster.heal();
        site.await_end_of_moves();

        let undelete = || Undelete { name: "v".into(), id: None, new_name: new_name.map(Into::into) };
        let undeletion = site.surely(async |request| client.undelete_volume(request, undelete()).await);
        cluster.wait("an undeletion", undeletion).unwrap();
        assert_eq!(cluster.volumes()[0].closed_for.get(), None);
        let disk = weir_sim::backups::Disk::new(new_name.unwrap_or("v"), disk.contents.borrow().clone());
        write(&site, &disk);
        assert_eq!(describe(&site, &disk.name).cell, FIRST);
        move_to(&site, &disk.name, SECOND_CELL);
        site.check_holds(&disk);
    }
}

#[test]
fn a_volume_that_the_last_release_has_brought_back_closed_is_opened() {
    let site = Site::new(0, Shape { movers: 1, ..Shape::roomy(4) });
    let (cluster, disk) = (&site.cluster, site.create("v", super::MIB));
    write(&site, &disk);
    let (id, mut record) = cluster.records_of(0).unwrap().volumes.into_iter().next().unwrap();
    let closed = Closed { purpose: ClosedFor::Leaving, contents: Contents::AsClosed };
    record.closed = Added::new(Gate::early(), closed);
    let (mut backup, (key, value)) = (back_up(cluster), put(Key::Volume(id), &record));
    backup.records.insert(key.into(), value.unwrap());
    cluster.black_out();
    put_back(cluster, backup, |records| weir_controller::supersede_copies(records, &[]).unwrap());
    cluster.heal();
    cluster.world.run_for(30 * SECOND);
    assert_eq!(cluster.volumes()[0].closed_for.get(), None);
}

#[test]
fn a_move_is_reported_as_done_although_the_volume_has_been_renamed_since() {
    let site = two_cells();
    let Site { cluster, client } = &site;
    written(&site, "v");
    let started = start(&site, "v");
    site.await_end_of_moves();
    let rename = site.surely(async |request| client.rename_volume(request, &"v".into(), "w", true).await);
    cluster.wait("a rename", rename).unwrap();
    cluster.wait("the end", client.await_move(&started, &|_, _| ())).unwrap();
    assert_eq!(cluster.wait("a search", client.name_after(&started)).unwrap().as_deref(), Some("w"));
}
