//! The directory denies a name to other tenants, and never to the one that has the volume.

use std::collections::BTreeSet;

use weir_commands::admin::ListVolumes;
use weir_commands::directory::FindCellFor;
use weir_commands::tenants::SetTenant;
use weir_commands::volumes::CreateVolumes;
use weir_core::CellId;
use weir_core::compat::Gate;
use weir_sim::Machine::{Controller, Directory};
use weir_sim::{Cluster, Shape};
use weir_wire::{Controllers, ErrorCode};

use crate::{SECOND, copies};

fn two_cells_with_a_volume_of(tenant: &str) -> Cluster {
    let cluster = Cluster::new(1, Shape { cells: 2, gateways: 1, ..Shape::roomy(8) });
    let creation = CreateVolumes {
        request: 1,
        names: vec!["db".into()],
        size_bytes: 4096,
        policy: copies(2),
        shared: false,
        tenant: Some(tenant.into()),
        cell: Some(CellId(1)),
        stays_uncompressed: Default::default(),
        flash: Default::default(),
        filled_by: Default::default(),
    };
    cluster.ask_front(&creation).unwrap();
    cluster
}

fn is_found_for(cluster: &Cluster, tenant: &str) -> bool {
    let gate = Gate::ALWAYS;
    cluster.ask_front(&FindCellFor { gate, name: "db".into(), tenant: tenant.into() }).is_some()
}

fn gift() -> SetTenant {
    SetTenant { name: "db".into(), tenant: Some("blue".into()), seen: Default::default() }
}

#[test]
fn a_former_tenant_loses_sight_of_the_name() {
    let cluster = two_cells_with_a_volume_of("red");
    assert_eq!(["red", "blue"].map(|tenant| is_found_for(&cluster, tenant)), [true, false]);
    cluster.ask_front(&gift()).unwrap();
    cluster.world.run_for(SECOND);
    assert_eq!(["red", "blue"].map(|tenant| is_found_for(&cluster, tenant)), [false, true]);
}

#[test]
fn a_cell_changes_no_tenant_behind_the_directory_s_back() {
    let cluster = two_cells_with_a_volume_of("red");
    assert_eq!(cluster.ask_cell(1, &gift()).unwrap_err().code, ErrorCode::WrongCell);
}

#[test]
fn the_tenant_is_never_denied_whenever_the_cell_or_the_directory_dies_under_a_change() {
    let mut outcomes = BTreeSet::new();
    for step in 0..40 {
        let cluster = two_cells_with_a_volume_of("red");
        let directory = Controllers::new(&cluster.world.host(), &[Directory(0).address()]);
        cluster.world.host().spawn(async move { drop(directory.try_once(&gift(), 15 * SECOND).await) });
        cluster.world.run_for((step / 2 * (step / 2)) * SECOND / 5000);
        match step % 2 {
            0 => cluster.process(Controller(1)).crash(),
            _ => cluster.restart(Directory(0)),
        }
        cluster.world.run_for(20 * SECOND);
        let found = ["red", "blue", "green"].map(|tenant| is_found_for(&cluster, tenant));
        cluster.heal();
        cluster.world.run_for(20 * SECOND);
        let tenant = cluster.ask_cell(1, &ListVolumes).remove(0).info.tenant.unwrap();
        assert!(found[usize::from(tenant == "blue")] && !found[2], "step {step}: {tenant}, {found:?}");
        outcomes.insert(tenant);
    }
    assert_eq!(outcomes.len(), 2, "the faults came both before and after the change");
}
