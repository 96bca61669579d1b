//! A cell is drained and retired, and the rest of the cluster goes on.

use weir_admin::volumes::Create;
use weir_commands::admin::{DrainNode, ForgetNode, GetStatus};
use weir_commands::tenants::QuotaChange;
use weir_core::{CellId, FlashClass};
use weir_sim::Machine::Node;
use weir_sim::Shape;
use weir_sim::backups::Site;
use weir_wire::{ErrorCode, WarningCode};

use super::{FIRST, MIB, SECOND_CELL, describe, two_cells, written};
use crate::{SECOND, copies, plain_client};

fn three_cells() -> Site {
    Site::new(0, Shape { cells: 3, movers: 1, ..Shape::roomy(12) })
}

fn begin_drain(site: &Site) {
    site.cluster.wait("a drain", site.client.drain_cell(FIRST, true)).unwrap();
}

fn has_drain_ended(site: &Site) -> bool {
    let end = site.cluster.world.try_block_on(120 * SECOND, site.client.await_drain(FIRST, &|_, _| ()));
    end.map(Result::unwrap).is_some()
}

fn small_volume(name: &str) -> Create {
    Create {
        names: vec![name.into()],
        size_bytes: MIB / 8,
        policy: copies(3),
        compresses: true,
        flash: FlashClass::Auto,
        shared: false,
        tenant: None,
        cell: None,
    }
}

fn try_create(Site { cluster, client }: &Site, create: Create) -> Result<(), ErrorCode> {
    let outcome = cluster.wait("a volume", client.create_volumes(&client.new_request(), create));
    outcome.map(drop).map_err(|why| why.code)
}

#[test]
fn a_drain_tries_another_cell_if_the_emptiest_refuses_a_volume() {
    let (site, third) = (three_cells(), CellId(2));
    let create_fast = |name: &str, cell| {
        site.create_in(Some(cell), name, MIB / 8, false);
        let outcome =
            site.cluster.wait("a class", site.client.set_flash_class(&name.into(), FlashClass::Always));
        outcome.map(drop).map_err(|why| why.code)
    };
    create_fast("db", FIRST).unwrap();
    site.create_in(Some(third), "thin", 10 << 30, false);
    let refusal = (0..100).find_map(|nth| create_fast(&format!("fast-{nth}"), SECOND_CELL).err());
    assert_eq!(refusal, Some(ErrorCode::NoFlash));
    create_fast("taken", third).unwrap();
    begin_drain(&site);
    let has_moved = has_drain_ended(&site) && describe(&site, "db").cell == third;
    assert!(has_moved, "the drain tries only the cell that refuses");
}

#[test]
fn tenants_go_on_once_a_drained_cell_s_nodes_have_been_retired() {
    let site = three_cells();
    let Site { cluster, client } = &site;
    let quota = QuotaChange { volumes: None, size_bytes: Some(Some(1 << 30)) };
    cluster.wait("a quota", client.set_quota("acme", quota)).unwrap();
    let of_tenant = |name| Create { tenant: Some("acme".into()), ..small_volume(name) };
    try_create(&site, Create { cell: Some(FIRST), ..of_tenant("db") }).unwrap();
    begin_drain(&site);
    assert!(has_drain_ended(&site));
    // A node that the cell refuses to forget is started again.
    let retire = |&node: &usize| {
        let name = Node(node).to_string();
        let _unless_too_few_are_left = cluster.ask(&DrainNode { name: name.clone() });
        cluster.world.run_for(5 * SECOND);
        cluster.process(Node(node)).crash();
        cluster.world.run_for(5 * SECOND);
        let answer = cluster.ask(&ForgetNode { name, even_with_last_copies: Default::default() });
        let is_refused = answer.is_err_and(|why| why.code != ErrorCode::Unconfirmed);
        if is_refused {
            cluster.ensure_running(Node(node));
        }
        !is_refused
    };
    assert!((0..12).filter(|&it| cluster.shape.cell_of(it) == 0).filter(retire).count() > 0);
    cluster.world.run_for(20 * SECOND);
    let failures = [
        try_create(&site, of_tenant("new")).err(),
        cluster.wait("a list", client.list_volumes()).map_or_else(Some, |it| it.left_out).map(|why| why.code),
        cluster
            .wait("a purge", client.ensure_deleted(&"db".into(), false, true, true))
            .err()
            .map(|why| why.code),
    ];
    assert!(failures == [None; 3], "a retired cell stops commands for the others: {failures:?}");
    cluster.restart(weir_sim::Machine::Controller(0));
    cluster.restart(weir_sim::Machine::Directory(0));
    cluster.world.run_for(20 * SECOND);
    try_create(&site, of_tenant("later")).unwrap();
    assert!(cluster.wait("a list", client.list_volumes()).unwrap().left_out.is_none());
}

#[test]
fn a_planned_drain_raises_no_alarm() {
    let site = two_cells();
    let Site { cluster, client } = &site;
    let is_alarmed = || {
        cluster.world.run_for(5 * SECOND);
        cluster
            .wait("a status", client.cluster_status())
            .unwrap()
            .status
            .warns(WarningCode::CellRefusesDirectory)
    };
    let disk = written(&site, "db");
    let guest = plain_client(cluster, 1, "db");
    assert!(!is_alarmed());
    begin_drain(&site);
    let during = is_alarmed();
    site.check_holds(&disk);
    drop(guest);
    assert!(has_drain_ended(&site));
    let after = is_alarmed();
    assert!(
        !during && !after,
        "status calls a drained cell unusable: {during} during the drain, and {after} after it"
    );
}

#[test]
fn a_drained_cell_does_not_count_as_free_space() {
    let site = two_cells();
    let Site { cluster, client } = &site;
    begin_drain(&site);
    assert!(has_drain_ended(&site));
    cluster.world.run_for(5 * SECOND);
    let refusal = try_create(&site, Create { cell: Some(FIRST), ..small_volume("new") });
    assert_eq!(refusal, Err(ErrorCode::CellDraining));
    let status = cluster.wait("a status", client.cluster_status()).unwrap().status;
    let offered = status.free_bytes["3"].max(status.space["3"].writable_bytes);
    let usable = cluster.ask_cell(1, &GetStatus).free_bytes["3"];
    assert!(
        offered.abs_diff(usable) < usable / 10,
        "status offers the room of a drained cell: {offered} for {usable}"
    );
}
