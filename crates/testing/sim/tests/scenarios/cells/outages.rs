//! Clusters of several cells, in which a cell or the directory fails.

use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;

use futures::future::{join, join_all};
use weir_commands::admin::{ExtentReport, GetStatus, ListVolumes};
use weir_commands::directory::{ChangeVolumes, GetVolumeList};
use weir_commands::volumes::{CreateVolumes, DeleteVolumes};
use weir_core::{CellId, Policy};
use weir_sim::Machine::{Controller, Directory, Gateway, Node};
use weir_sim::{Cluster, Shape, Volume};
use weir_wire::{AdminError, Controllers, ErrorCode};

use crate::SECOND;

/// Returns a cluster with a volume in each cell, in the cells' order.
fn cells<const N: usize>(gateways: usize) -> (Cluster, [Rc<Volume>; N]) {
    let cluster = Cluster::new(1, Shape { cells: N, gateways, ..Shape::roomy(5 * N) });
    let volumes = std::array::from_fn(|cell| {
        let volume = cluster.create_volume(&format!("v{cell}"), 8, Policy::new(3, None).unwrap(), false);
        assert_eq!(cluster.report_on(&volume).info.id.cell, CellId(cell as u16));
        volume
    });
    (cluster, volumes)
}

#[test]
fn a_cell_that_is_down_holds_up_neither_the_guests_of_another_nor_new_volumes() {
    let (cluster, [stricken, spared]) = cells(2);
    let guests = [&stricken, &spared].map(|volume| cluster.attach(volume, 0));
    guests.iter().for_each(|guest| guest.write(0..8));
    cluster.process(Controller(0)).pause();
    (0..10).step_by(2).for_each(|node| cluster.process(Node(node)).lose_power());
    drop(guests[0].begin_write(0..8));
    cluster.world.run_for(20 * SECOND);

    guests[1].write(0..4);
    cluster.attach(&spared, 1).verify(0..8);
    let new = cluster.create_volume("new", 8, Policy::new(3, None).unwrap(), false);
    cluster.attach(&new, 0).write(0..8);
    cluster.heal();
    cluster.read_back(&stricken, 1);
}

#[test]
fn without_the_directory_guests_go_on_reconnect_and_migrate() {
    let (cluster, volumes) = cells::<2>(2);
    let guests = volumes.each_ref().map(|volume| cluster.attach(volume, 0));
    cluster.process(Directory(0)).lose_power();
    cluster.world.run_for(20 * SECOND);

    guests.iter().for_each(|guest| guest.write(0..8));
    for (volume, gateway) in volumes.iter().flat_map(|volume| [(volume, 0), (volume, 1)]) {
        cluster.attach(volume, gateway).write(0..4);
        cluster.read_back(volume, gateway);
    }
}

/// Returns the most connections that a gateway has open while so many clients wait for a directory and cells that are silent.
fn connections_while_all_is_silent(clients: usize) -> usize {
    let (cluster, _) = cells::<3>(1);
    let controllers = (0..3).flat_map(|cell| cluster.shape.controllers_of(cell));
    let silent = Vec::from_iter(controllers.chain([Directory(0)]));
    silent.iter().for_each(|&machine| cluster.process(machine).pause());
    let (host, address) = (cluster.world.host(), Gateway(0).nbd_address());
    let connect = async |nth| {
        let client = weir_nbd::Client::connect(&host, &address, &format!("v{}", nth % 3)).await.unwrap();
        client.read(0, 4096).await.unwrap()
    };
    let watch = async {
        let mut most = 0;
        for _ in 0..30 {
            host.sleep(SECOND / 10).await;
            most = cluster.world.connections_made_by(&Gateway(0).to_string()).max(most);
        }
        silent.iter().for_each(|&machine| cluster.process(machine).resume());
        most
    };
    cluster.wait("the clients", join(watch, join_all((0..clients).map(connect)))).0
}

#[test]
fn clients_that_wait_for_slow_controllers_cost_those_no_connections_of_their_own() {
    let [for_three, for_sixty] = [3, 60].map(connections_while_all_is_silent);
    assert!(for_sixty <= 2 * for_three, "{for_three} connections for 3 clients, and {for_sixty} for 60");
}

#[test]
fn the_visits_that_a_controller_gets_do_not_grow_with_the_number_of_gateways() {
    let [from_16, from_96] = [16, 96].map(|gateways| {
        let (cluster, _) = cells::<2>(gateways);
        let visits = || cluster.world.connections_made_to(&Controller(0).to_string());
        cluster.world.run_for(5 * SECOND);
        let before = visits();
        cluster.world.run_for(30 * SECOND);
        visits() - before
    });
    assert!(
        from_16 > 0 && from_96 <= 2 * from_16,
        "{from_16} visits from 16 gateways, and {from_96} from 96"
    );
}

#[test]
fn a_gateway_that_no_cell_has_answered_leaves_the_cells_in_peace_while_its_guests_wait() {
    let (cluster, _) = cells::<3>(1);
    let controllers = [0, 1, 2].map(Controller);
    controllers.iter().for_each(|&machine| cluster.process(machine).pause());
    cluster.restart(Directory(0));
    cluster.restart(Gateway(0));
    cluster.world.run_for(SECOND);
    let (host, gateway) = (cluster.world.host(), Gateway(0).to_string());
    let guest = async {
        let client = weir_nbd::Client::connect(&host, &Gateway(0).nbd_address(), "v1").await.unwrap();
        client.read(0, 4096).await.unwrap()
    };
    let watch = async {
        let mut called = 0;
        for _ in 0..200 {
            host.sleep(SECOND / 10).await;
            let callees = cluster.world.callees_of(&gateway);
            called += controllers.iter().filter(|it| callees.contains(&it.to_string())).count();
        }
        controllers.iter().for_each(|&machine| cluster.process(machine).resume());
        called
    };
    let called = cluster.wait("the guest", join(watch, guest)).0;
    assert!(called < 2 * 200, "it has called {} cells at a time", called as f32 / 200.0);
}

#[test]
fn a_gateway_that_no_client_has_used_adopts_the_volumes_of_every_cell() {
    let (cluster, volumes) = cells::<3>(1);
    volumes.iter().for_each(|volume| cluster.attach(volume, 0).write(0..8));
    cluster.restart(Gateway(0));
    cluster.world.run_for(SECOND);
    cluster.process(Directory(0)).lose_power();

    // Only an owner can seal the open extents, without which they cannot be repaired.
    let first_home = |extent: &ExtentReport| extent.nodes[0][1..].parse().unwrap();
    let victims: BTreeMap<_, usize> =
        cluster.extents().iter().map(|extent| (extent.id.volume, first_home(extent))).collect();
    victims.into_values().for_each(|node| cluster.destroy(node));
    cluster.world.run_for(30 * SECOND);
    assert_eq!(cluster.status().degraded_bytes, 0);
}

#[test]
fn an_order_from_before_the_last_volume_list_creates_nothing() {
    let (cluster, _volumes) = cells::<2>(1);
    let volume_list = || {
        cluster
            .ask_cell(
                1,
                &GetVolumeList { cell: CellId(1), directory: Default::default(), since: Default::default() },
            )
            .unwrap()
    };
    let (policy, names) = (Policy::new(3, None).unwrap(), vec!["late".into()]);
    let create = CreateVolumes {
        request: 1,
        names,
        size_bytes: 4096,
        policy,
        shared: false,
        tenant: None,
        cell: None,
        stays_uncompressed: Default::default(),
        flash: Default::default(),
        filled_by: Default::default(),
    };
    let late = ChangeVolumes { create: vec![create], ..ChangeVolumes::empty(volume_list().permit) };
    volume_list();
    cluster.restart(Controller(1));

    assert!(cluster.ask_cell(1, &late).is_err());
    assert_eq!(cluster.ask_cell(1, &ListVolumes).len(), 1);
}

/// Asks once and waits for the answer, as the command does.
fn create(
    cluster: &Cluster,
    names: Vec<String>,
    cell: Option<u16>,
) -> impl Future<Output = Result<(), AdminError>> + use<> {
    let (host, policy, cell) = (cluster.world.host(), Policy::new(3, None).unwrap(), cell.map(CellId));
    let (directory, request) = (Controllers::new(&host, &[Directory(0).address()]), host.random());
    let call = CreateVolumes {
        request,
        names,
        size_bytes: 1 << 30,
        policy,
        shared: false,
        tenant: None,
        cell,
        stays_uncompressed: Default::default(),
        flash: Default::default(),
        filled_by: Default::default(),
    };
    async move { directory.try_once(&call, 15 * SECOND).await.unwrap() }
}

fn volumes_in_each_cell(cluster: &Cluster) -> [usize; 2] {
    [0, 1].map(|cell| cluster.ask_cell(cell, &ListVolumes).len())
}

#[test]
fn a_volume_goes_to_the_cell_that_is_named_or_nowhere() {
    let (cluster, _volumes) = cells::<2>(1);
    let create = |names: &[&str], cell| {
        let names = names.iter().map(|&name| name.into()).collect();
        cluster.wait("the directory", create(&cluster, names, Some(cell)))
    };
    assert_eq!(create(&["a", "b", "c"], 1), Ok(()));
    assert_eq!(create(&["d"], 2).unwrap_err().code, ErrorCode::NoSuchCell);
    cluster.process(Controller(1)).pause();
    assert!(create(&["e"], 1).unwrap_err().message.contains("in cell 1"));
    cluster.heal();

    assert_eq!(volumes_in_each_cell(&cluster), [1, 4]);
}

#[test]
fn volumes_that_name_no_cell_are_spread_over_like_cells_evenly() {
    let (cluster, _volumes) = cells::<2>(1);
    let names = (0..1000).map(|index| format!("thin{index}")).collect();
    assert_eq!(cluster.wait("the directory", create(&cluster, names, None)), Ok(()));
    assert!(volumes_in_each_cell(&cluster).iter().all(|&volumes| volumes > 400));
}

#[test]
fn a_cell_is_waited_for_though_its_standbys_refuse_at_once() {
    let cluster = Cluster::new(1, Shape { cells: 2, controllers: 3, ..Shape::roomy(10) });
    cluster.create_volume("first", 8, Policy::new(3, None).unwrap(), false);
    let active = cluster.ask_cell(1, &GetStatus).active_controller;
    cluster.process(Controller(active[1..].parse().unwrap())).lose_power();

    let (host, policy) = (cluster.world.host(), Policy::new(3, None).unwrap());
    let directories: Vec<_> = (0..3).map(|nth| Directory(nth).address()).collect();
    let (names, cell) = (vec!["new".into()], Some(CellId(1)));
    let call = CreateVolumes {
        request: 1,
        names,
        size_bytes: 4096,
        policy,
        shared: false,
        tenant: None,
        cell,
        stays_uncompressed: Default::default(),
        flash: Default::default(),
        filled_by: Default::default(),
    };
    let directory = Controllers::new(&host, &directories);
    assert_eq!(cluster.wait("the directory", directory.try_each(&call, 15 * SECOND)).unwrap(), Ok(()));
}

#[test]
fn a_slow_cell_is_waited_for_if_no_other_can_take_the_volume() {
    for cell in [Some(1), None] {
        let (cluster, _volumes) = cells::<2>(1);
        let controllers = [0, 1].map(|cell| cluster.process(Controller(cell)));
        controllers.iter().for_each(|controller| controller.pause());
        let mut created = pin!(create(&cluster, vec!["new".into()], cell));
        assert_eq!(cluster.world.try_block_on(3 * SECOND, &mut created), None);
        controllers.iter().for_each(|controller| controller.resume());
        assert_eq!(cluster.wait("the directory", created), Ok(()));
    }
}

#[test]
fn clones_stay_in_their_snapshot_s_cell_and_no_deletion_takes_a_volume_that_has_a_snapshot() {
    let (cluster, [_, volume]) = cells::<2>(2);
    cluster.attach(&volume, 0).write(0..8);
    let snapshot = cluster.snapshot(&volume, "s");
    let clone = cluster.clone_snapshot(&snapshot, "clone");
    assert_eq!(cluster.report_on(&clone).info.id.cell, CellId(1));

    let directory = Controllers::new(&cluster.world.host(), &[Directory(0).address()]);
    let delete = |force| {
        let call = DeleteVolumes { names: vec!["v0".into(), "v1".into()], force, seen: Default::default() };
        cluster.world.block_on(directory.try_each(&call, 30 * SECOND)).unwrap()
    };
    for force in [false, true] {
        assert_eq!(delete(force).unwrap_err().code, ErrorCode::VolumeHasSnapshots);
        assert_eq!(cluster.volumes().len(), 3);
    }
    cluster.process(Controller(1)).lose_power();
    let refusal = delete(true).unwrap_err();
    assert_eq!(refusal.code, ErrorCode::ChangePending, "{refusal}");
    cluster.heal();
    cluster.world.run_for(10 * SECOND);
    cluster.verify_snapshot(&snapshot, 1);

    cluster.delete_snapshot(&snapshot);
    cluster.delete_volume(&volume);
    cluster.read_back(&clone, 1);
}
