//! What waits at a gateway for a cell that is down holds up no volume of another cell.

use weir_commands::volumes::CreateVolumes;
use weir_core::CellId;
use weir_nbd::Client;
use weir_sim::Machine::{Controller, Node};
use weir_sim::{Cluster, Shape};

use crate::{SECOND, copies, plain_client};

/// Returns clients of so many volumes in cell 1, whose controller has just died, and leaves `well` in cell 0.
fn clients_of_a_dead_cell(volumes: usize, size_bytes: u64) -> (Cluster, Vec<Client>) {
    let cluster = Cluster::new(1, Shape { cells: 2, gateways: 1, ..Shape::roomy(8) });
    let stuck = Vec::from_iter((0..volumes).map(|nth| format!("stuck{nth}")));
    for (cell, names) in [(0, vec!["well".into()]), (1, stuck.clone())] {
        let (request, policy, cell) = (cell.into(), copies(2), Some(CellId(cell)));
        let creation = CreateVolumes {
            request,
            names,
            size_bytes,
            policy,
            shared: false,
            tenant: None,
            cell,
            stays_uncompressed: Default::default(),
            flash: Default::default(),
            filled_by: Default::default(),
        };
        cluster.ask_front(&creation).unwrap();
    }
    let clients = stuck.iter().map(|name| plain_client(&cluster, 0, name)).collect();
    cluster.process(Controller(1)).crash();
    (cluster, clients)
}

#[test]
fn requests_that_wait_for_one_cell_leave_room_for_those_of_another() {
    let (cluster, clients) = clients_of_a_dead_cell(40, 32 << 20);
    let _waiting = Vec::from_iter(clients.iter().map(|client| client.read(0, 32 << 20)));
    cluster.world.run_for(SECOND / 2);
    let well = plain_client(&cluster, 0, "well");
    assert!(cluster.world.try_block_on(2 * SECOND, well.read(0, 1 << 20)).is_some(), "the read waits");
}

#[test]
fn claims_that_wait_for_one_cell_leave_turns_for_those_of_another() {
    let (cluster, clients) = clients_of_a_dead_cell(16, 60 << 40);
    let _waiting = Vec::from_iter(clients.iter().map(|client| client.write(0, vec![1; 4096].into())));
    cluster.world.run_for(SECOND / 2);
    let (began, well) = (cluster.world.elapsed(), plain_client(&cluster, 0, "well"));
    cluster.wait("a write", well.write(0, vec![1; 4096].into())).unwrap();
    assert!(cluster.world.elapsed() - began < 5 * SECOND, "the write has waited");
}

#[test]
fn requests_that_were_forwarded_for_one_cell_leave_room_for_those_of_another() {
    let cluster = Cluster::new(1, Shape { cells: 2, gateways: 3, ..Shape::roomy(8) });
    let stuck = Vec::from_iter((0..28).map(|nth| format!("stuck{nth}")));
    for (cell, names) in [(0, vec!["well".into()]), (1, stuck.clone())] {
        let (request, policy, cell) = (cell.into(), copies(2), Some(CellId(cell)));
        let creation = CreateVolumes {
            request,
            names,
            size_bytes: 32 << 20,
            policy,
            shared: true,
            tenant: None,
            cell,
            stays_uncompressed: Default::default(),
            flash: Default::default(),
            filled_by: Default::default(),
        };
        cluster.ask_front(&creation).unwrap();
    }
    let own = |name: &str| {
        let client = plain_client(&cluster, 0, name);
        cluster.wait("a write", client.write(0, vec![1; 4096].into())).unwrap();
        client
    };
    let _owners = Vec::from_iter(stuck.iter().map(String::as_str).chain(["well"]).map(own));
    let clients = Vec::from_iter(
        stuck.iter().zip([1, 2].into_iter().cycle()).map(|(name, at)| plain_client(&cluster, at, name)),
    );
    (0..8)
        .filter(|&node| cluster.shape.cell_of(node) == 1)
        .for_each(|node| cluster.process(Node(node)).pause());
    let _waiting = Vec::from_iter(clients.iter().map(|client| client.read(0, 32 << 20)));
    cluster.world.run_for(SECOND);
    let well = plain_client(&cluster, 1, "well");
    assert!(cluster.world.try_block_on(5 * SECOND, well.read(0, 1 << 20)).is_some(), "the read waits");
}
