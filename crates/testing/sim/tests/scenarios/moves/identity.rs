//! A volume's settings go to all its copies, and a repeated request knows it wherever it lives.

use weir_admin::RequestId;
use weir_admin::backups::Restore;
use weir_admin::ensure::WantedClone;
use weir_admin::mirrors::NewMirror;
use weir_core::FlashClass;
use weir_sim::Shape;
use weir_sim::backups::Site;
use weir_sim::mirrors::Pair;
use weir_wire::ErrorCode;

use super::{FIRST, MIB, SECOND_CELL, describe, move_to, two_cells, written};

#[test]
fn a_restored_volume_and_a_standby_have_their_source_s_flash_and_compression() {
    let [east, west] = Pair::sites(0, [(); 2].map(|()| Shape { movers: 1, ..Shape::roomy(4) }));
    east.cluster.wait("a target", east.client.add_target(Site::target())).unwrap();
    let settings = |site, name: &str| (describe(site, name).flash, describe(site, name).compress);
    for (name, flash, compresses) in [("fast", FlashClass::Always, true), ("cold", FlashClass::Never, false)]
    {
        let disk = east.create(name, MIB / 8);
        east.cluster.wait("a class", east.client.set_flash_class(&name.into(), flash)).unwrap();
        east.cluster.wait("compression", east.client.set_compression(&name.into(), compresses)).unwrap();
        let (made, restored) =
            (east.cluster.wait("a backup", east.back_up(&disk)), format!("{name}-restored"));
        east.cluster.wait("a restore", east.restore(&made, &restored));
        let order: NewMirror = Pair::order(vec![name.into()]);
        west.cluster.wait("a mirror", west.client.create_mirror(&west.client.new_request(), order)).unwrap();
        assert_eq!([settings(&east, &restored), settings(&west, name)], [(flash, compresses); 2]);

        let plain = format!("{name}-plain");
        let restore = Restore { flash: Some(FlashClass::Auto), ..Site::restoring(&made.name, &plain) };
        east.cluster
            .wait("a restore", east.client.restore_backup(&east.client.new_request(), restore))
            .unwrap();
        assert_eq!(settings(&east, &plain), (FlashClass::Auto, compresses));
    }
}

#[test]
fn a_repeated_request_for_a_backup_finds_its_job_after_a_move() {
    let site = two_cells();
    written(&site, "v");
    let back_up = || {
        let start =
            async |_: &_| site.client.back_up(&RequestId("monday".into()), &"v".into(), Site::TARGET).await;
        site.cluster.wait("a backup", site.ship(start)).unwrap().name
    };
    let first = back_up();
    for to in [SECOND_CELL, FIRST] {
        move_to(&site, "v", to);
        assert_eq!(back_up(), first);
    }
    assert_eq!(site.listed(), [first]);
    assert_eq!(site.cluster.wait("a list", site.client.list_shipments()).unwrap().len(), 1);
}

#[test]
fn a_repeated_request_for_a_clone_knows_its_source_after_either_has_moved() {
    let site = two_cells();
    let (Site { cluster, client }, disk) = (&site, written(&site, "v"));
    site.take_snapshot(&disk, "s");
    let ensure = |name: &str, source: &str| {
        let (name, source) = (name.into(), source.into());
        let wanted =
            WantedClone { name, source, size_bytes: None, shared: false, tenant: None, is_idle: false };
        cluster.wait("a clone", client.ensure_clone(wanted, 0)).map(|it| it.is_new).map_err(|why| why.code)
    };
    let both = || [ensure("of-volume", "v"), ensure("of-snapshot", "v@s")];
    assert_eq!(both(), [Ok(true); 2]);
    for name in ["of-volume", "of-snapshot", "v"] {
        move_to(&site, name, SECOND_CELL);
        assert_eq!(both(), [Ok(false); 2], "after the move of {name}");
    }
    assert_eq!(describe(&site, "of-snapshot").origin.as_deref(), Some("v@s"));
    assert_eq!(ensure("of-snapshot", "v"), Err(ErrorCode::NameTaken));
    cluster.wait("a deletion", client.ensure_snapshot_deleted(&"v@s".into(), false)).unwrap();
    site.take_snapshot(&disk, "s");
    assert_eq!(ensure("of-snapshot", "v@s"), Err(ErrorCode::NameTaken));
}
