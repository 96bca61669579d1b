//! A quota bounds all that a tenant can keep.

use weir_admin::snapshots::Take;
use weir_admin::volumes::{Create, Undelete};
use weir_commands::tenants::QuotaChange;
use weir_wire::ErrorCode;

use super::desk::{Desk, MIB, creation};
use crate::{SECOND, copies};

const BLOCKS: u32 = 256;

fn with_quota(cells: usize) -> Desk {
    let desk = Desk::new(cells);
    let quota = QuotaChange { size_bytes: Some(Some(MIB)), volumes: Some(Some(1)) };
    desk.cluster.wait("a quota", desk.client.set_quota("red", quota)).unwrap();
    desk.cluster.world.run_for(2 * SECOND);
    desk
}

fn create(desk: &Desk, name: &str) -> Result<(), ErrorCode> {
    let wanted = Create { tenant: Some("red".into()), ..creation(name.into(), None) };
    desk.cluster.wait("a volume", desk.client.ensure_volume(wanted)).map(drop).map_err(|why| why.code)
}

#[test]
fn a_tenant_cannot_fill_the_cell_with_deleted_volumes() {
    for desk in [1, 2].map(with_quota) {
        let Desk { cluster, client } = &desk;
        let fill_and_delete = |name: &str| {
            let volume = cluster.create_volume(name, BLOCKS, copies(3), false);
            cluster.attach(&volume, 0).write(0..BLOCKS);
            cluster.close_volumes();
            cluster.wait("a tenant", client.set_tenant(&name.into(), Some("red".into()))).unwrap();
            cluster.wait("a deletion", client.ensure_deleted(&name.into(), false, true, false)).unwrap();
        };
        ["first", "second", "third"].into_iter().for_each(fill_and_delete);
        assert_eq!(create(&desk, "fourth"), Err(ErrorCode::QuotaExceeded));

        let undelete = Undelete { name: "first".into(), id: None, new_name: None };
        cluster.wait("an undeletion", client.undelete_volume(&client.new_request(), undelete)).unwrap();
        cluster.wait("a purge", client.ensure_deleted(&"first".into(), false, true, true)).unwrap();
        create(&desk, "fourth").unwrap();
    }
}

#[test]
fn a_tenant_cannot_fill_the_cell_with_snapshots_of_new_data() {
    for desk in [1, 2].map(with_quota) {
        let Desk { cluster, client } = &desk;
        let volume = cluster.create_volume("disk", BLOCKS, copies(3), false);
        cluster.wait("a tenant", client.set_tenant(&"disk".into(), Some("red".into()))).unwrap();
        let guest = cluster.attach(&volume, 0);
        let take = |own| {
            let taken = cluster.wait("a snapshot", client.ensure_snapshot(&"disk".into(), own, 0));
            taken.map(drop).map_err(|why| why.code)
        };
        let outcomes = ["a", "b", "c"].map(|own| {
            guest.write(0..BLOCKS);
            take(own)
        });
        assert_eq!(outcomes, [Ok(()), Ok(()), Err(ErrorCode::QuotaExceeded)]);
        guest.write(0..BLOCKS);
        cluster.wait("a deletion", client.ensure_snapshot_deleted(&"disk@a".into(), false)).unwrap();
        take("c").unwrap();
    }
}

#[test]
fn a_tenant_s_snapshots_in_all_cells_count_together() {
    let desk = Desk::new(2);
    let Desk { cluster, client } = &desk;
    let quota = QuotaChange { size_bytes: Some(Some(2 * MIB)), volumes: None };
    cluster.wait("a quota", client.set_quota("red", quota)).unwrap();
    let create_in = |cell| {
        let name = format!("disk{cell}");
        let wanted =
            Create { tenant: Some("red".into()), ..creation(name.clone(), Some(weir_core::CellId(cell))) };
        cluster.wait("a volume", client.ensure_volume(wanted)).unwrap();
        name
    };
    let fill = |name: String| {
        let guest = crate::plain_client(cluster, 0, &name);
        let take = |nth: &u32| {
            cluster.wait("a write", guest.write(0, weir_sim::noise(MIB as _))).unwrap();
            cluster.world.run_for(10 * SECOND);
            cluster.wait("a snapshot", client.ensure_snapshot(&(&name).into(), &format!("s{nth}"), 0)).is_ok()
        };
        (0..9).take_while(take).count()
    };
    let taken: usize = [0, 1].map(create_in).map(fill).iter().sum();
    assert!(taken <= 4, "the tenant keeps more than twice its quota: {taken} MiB");
}

#[test]
fn status_names_a_tenant_that_keeps_too_much_to_get_a_snapshot() {
    let Desk { cluster, client } = &with_quota(1);
    let volume = cluster.create_volume("disk", BLOCKS, copies(3), false);
    cluster.wait("a tenant", client.set_tenant(&"disk".into(), Some("red".into()))).unwrap();
    let guest = cluster.attach(&volume, 0);
    let refusal = ["a", "b", "c"].into_iter().find_map(|own| {
        guest.write(0..BLOCKS);
        cluster.wait("a snapshot", client.ensure_snapshot(&"disk".into(), own, 0)).err()
    });
    assert_eq!(refusal.map(|why| why.code), Some(ErrorCode::QuotaExceeded));
    cluster.world.run_for(600 * SECOND);
    let names_it = |message: &str| message.split(|it: char| !it.is_alphanumeric()).any(|word| word == "red");
    assert!(
        cluster.status().warnings.iter().any(|it| names_it(&it.message)),
        "status does not name the tenant"
    );
}

#[test]
fn a_tenant_cannot_take_all_of_a_cell_s_snapshots() {
    let desk = with_quota(1);
    create(&desk, "disk").unwrap();
    let take = |numbers: std::ops::Range<u32>| {
        let names = numbers.map(|nth| format!("disk@s{nth}")).collect();
        let take = Take { names, volumes: Vec::new(), together: false, unix_seconds: 0 };
        let taken =
            desk.cluster.wait("snapshots", desk.client.take_snapshots(&desk.client.new_request(), take));
        taken.map(drop).map_err(|why| why.code)
    };
    let refused = Err(ErrorCode::QuotaExceeded);
    assert_eq!([take(0..257), take(0..256), take(256..257)], [refused, Ok(()), refused]);
}
