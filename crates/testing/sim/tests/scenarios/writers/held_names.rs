//! A name is not an identity: an anchor leads to one volume or to none, and a bare name that is freed under a client is held.

use weir_commands::names::{
    CheckNameIsUnused, ListHeldNames, PurgeVolumes, ReleaseNames, RenameVolume, UndeleteVolume,
};
use weir_commands::snapshots::{CreateSnapshots, DeleteSnapshots};
use weir_commands::volumes::{CreateVolumes, DeleteVolumes};
use weir_core::CellId;
use weir_core::compat::Gate;
use weir_nbd::Client;
use weir_sim::Machine::{Controller, Directory, Gateway};
use weir_sim::{Cluster, Shape};
use weir_wire::ErrorCode;

use super::goodbyes::write;
use crate::{SECOND, copies, plain_client};

fn start(cells: usize) -> Cluster {
    Cluster::new(1, Shape { cells, gateways: 1, keep_deleted: 3600 * SECOND, ..Shape::roomy(4 * cells) })
}

/// The volume is made in the last cell.
fn create(cluster: &Cluster, name: &str) -> Result<(), ErrorCode> {
    create_in(cluster, name, cluster.shape.cells - 1)
}

fn create_in(cluster: &Cluster, name: &str, cell: usize) -> Result<(), ErrorCode> {
    let (request, names, cell) =
        (cluster.world.host().random(), vec![name.into()], Some(CellId(cell as u16)));
    let call = CreateVolumes {
        request,
        names,
        size_bytes: 1 << 20,
        policy: copies(3),
        shared: false,
        tenant: None,
        cell,
        stays_uncompressed: Default::default(),
        flash: Default::default(),
        filled_by: Default::default(),
    };
    cluster.ask_front(&call).map_err(|why| why.code)
}

fn rename(cluster: &Cluster, from: &str, to: &str) -> Result<(), ErrorCode> {
    let (request, seen) = (cluster.world.host().random(), Default::default());
    cluster
        .ask_front(&RenameVolume {
            request,
            from: from.into(),
            to: to.into(),
            seen,
            force: Default::default(),
        })
        .map_err(|why| why.code)
}

fn delete(cluster: &Cluster, name: &str, force: bool) {
    cluster.ask_front(&DeleteVolumes { names: vec![name.into()], force, seen: Default::default() }).unwrap();
}

fn release_all(cluster: &Cluster) {
    let names = cluster.ask(&ListHeldNames { gate: Gate::early() });
    cluster.ask(&ReleaseNames { gate: Gate::early(), names }).unwrap();
}

fn first_byte_at(cluster: &Cluster, export: &str) -> Option<u8> {
    let (host, address) = (cluster.world.host(), Gateway(0).nbd_address());
    let client = cluster.wait("a handshake", Client::connect(&host, &address, export)).ok()?;
    Some(cluster.wait("a read", client.read(0, 1)).unwrap()[0])
}

/// Each frees the name `disk`.
const LOSSES: [fn(&Cluster); 3] = [
    |cluster| rename(cluster, "disk", "archive").unwrap(),
    |cluster| delete(cluster, "disk", true),
    |cluster| {
        let volumes = vec![cluster.volumes()[0].info.id];
        delete(cluster, "disk", true);
        cluster.ask(&PurgeVolumes { volumes }).unwrap();
    },
];

#[test]
fn a_name_that_is_freed_under_a_client_is_given_out_in_no_cell_until_it_is_released() {
    for (case, lose) in (0..4).flat_map(|case| LOSSES.map(|lose| (case, lose))) {
        let (cluster, is_cut_off) = (start(1 + case % 2), case >= 2);
        create_in(&cluster, "disk", 0).unwrap();
        let guest = plain_client(&cluster, 0, "disk");
        if is_cut_off {
            cluster.restart(Gateway(0));
            cluster.world.run_for(30 * SECOND);
        }
        lose(&cluster);
        create(&cluster, "other").unwrap();
        for _ in 0..2 {
            assert_eq!(create(&cluster, "disk"), Err(ErrorCode::NameHeld));
            assert_eq!(rename(&cluster, "other", "disk"), Err(ErrorCode::NameHeld));
            cluster.restart(Controller(0));
            (cluster.shape.cells > 1).then(|| cluster.restart(Directory(0)));
            cluster.world.run_for(20 * SECOND);
        }
        guest.close();
        assert_eq!(first_byte_at(&cluster, "disk"), None);
        release_all(&cluster);
        create(&cluster, "disk").unwrap();
    }
}

#[test]
fn an_anchor_leads_to_its_volume_or_to_none_and_holds_no_name() {
    for (cells, (nth, lose)) in
        [1, 2].into_iter().flat_map(|cells| LOSSES.into_iter().enumerate().map(move |it| (cells, it)))
    {
        let cluster = start(cells);
        create_in(&cluster, "disk", 0).unwrap();
        let export = cluster.volumes()[0].export_name();
        let guest = plain_client(&cluster, 0, &export);
        write(&cluster, &guest);
        lose(&cluster);
        create(&cluster, "disk").unwrap();
        assert_eq!(first_byte_at(&cluster, "disk"), Some(0));
        assert_eq!(first_byte_at(&cluster, &export), (nth == 0).then_some(1));
    }
}

#[test]
fn an_anchor_leads_nowhere_in_a_cluster_that_is_built_in_the_place_of_its_own() {
    let [old, new] = [1, 2].map(|seed| Cluster::new(seed, Shape::roomy(4)));
    let [gone, present] =
        [&old, &new].map(|it| it.report_on(&it.create_volume("disk", 64, copies(3), false)));
    assert_eq!(gone.lasting_id(), present.lasting_id());
    assert_eq!([gone, present].map(|it| first_byte_at(&new, &it.export_name())), [None, Some(0)]);
}

#[test]
fn an_anchor_outlasts_a_rollback_and_that_of_a_snapshot_leads_to_no_namesake() {
    let cluster = start(1);
    let volume = cluster.create_volume("disk", 64, copies(3), false);
    let (export, snapshot) = (cluster.report_on(&volume).export_name(), cluster.snapshot(&volume, "old"));
    let of_snapshot = cluster.report_on_snapshot(&snapshot).export_name();
    cluster.roll_back_to(&snapshot);
    assert_eq!([&export, &of_snapshot].map(|it| first_byte_at(&cluster, it)), [Some(0); 2]);
    cluster.delete_snapshot(&snapshot);
    cluster.snapshot(&volume, "old");
    rename(&cluster, "disk", "archive").unwrap();
    assert_eq!([&export, &of_snapshot].map(|it| first_byte_at(&cluster, it)), [Some(0), None]);
    for nonsense in ["disk/7.1", "disk/0.99999", "archive/.", "archive/1.2.3"] {
        assert_eq!(first_byte_at(&cluster, nonsense), None);
    }
}

#[test]
fn a_snapshot_s_absent_reader_does_not_stop_its_deletion_but_holds_its_name_and_its_volume_s() {
    let cluster = start(1);
    let volume = cluster.create_volume("disk", 64, copies(3), false);
    let snapshots = vec![cluster.report_on_snapshot(&cluster.snapshot(&volume, "daily")).info.id];
    plain_client(&cluster, 0, "disk@daily").close();
    cluster.ask(&DeleteSnapshots { snapshots, force: false }).unwrap();
    let again = CreateSnapshots {
        request: 1,
        names: vec!["disk@daily".into()],
        together: false,
        unix_seconds: 0,
        seen: Default::default(),
    };
    assert_eq!(cluster.ask(&again).map_err(|why| why.code), Err(ErrorCode::NameHeld));
    delete(&cluster, "disk", false);
    assert_eq!(create(&cluster, "disk"), Err(ErrorCode::NameHeld));
}

#[test]
fn a_volume_gets_its_own_name_back_together_with_its_client() {
    for cluster in [1, 2].map(start) {
        create_in(&cluster, "disk", 0).unwrap();
        let (_guest, volume) = (plain_client(&cluster, 0, "disk"), cluster.volumes()[0].info.id);
        delete(&cluster, "disk", true);
        cluster.ask_front(&UndeleteVolume { request: 1, volume, name: "disk".into() }).unwrap();
        assert_eq!(cluster.ask(&ListHeldNames { gate: Gate::early() }), Default::default());
        let check = cluster.ask(&CheckNameIsUnused { gate: Gate::early(), volume });
        assert_eq!(check.map_err(|why| why.code), Err(ErrorCode::VolumeInUse));
    }
}
