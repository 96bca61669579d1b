//! Commands make the checks that a controller of release 0.2.0 lacks.

use weir_admin::disks::NodeDisk;
use weir_admin::{Client, LocalCluster};
use weir_wire::admin::AdminCall;
use weir_wire::disk::{DiskAction, DiskReport, DiskState, Tier};
use weir_wire::status::{NodeReport, NodeState, Status};
use weir_wire::{ErrorCode, rpc};
use weir_world::World;

const PATH: &str = "/dev/sda";

fn node(name: &str, state: NodeState, disk: DiskState) -> NodeReport {
    let disk = DiskReport {
        path: PATH.into(),
        identity: 0,
        tier: Tier::Slow,
        state: disk,
        size_bytes: 1 << 30,
        used_bytes: 1 << 20,
        opening: 0,
        errors: Default::default(),
        read_bytes: 0,
        written_bytes: 0,
        busy_share: 0.0,
        latency_seconds: Default::default(),
    };
    NodeReport {
        name: name.into(),
        domain: name.into(),
        state,
        draining: false,
        maintenance_seconds: None,
        incarnation: Default::default(),
        spindles: 1,
        capacity_bytes: disk.size_bytes,
        used_bytes: disk.used_bytes,
        striped_bytes: 0,
        flash_bytes: 0,
        load: Default::default(),
        disks: vec![disk],
        space: Default::default(),
    }
}

/// Gives a command about the missing disk of `n0` to a controller that names no release, and accepts everything.
fn beside(
    other: NodeReport,
    command: impl AsyncFnOnce(NodeDisk) -> weir_admin::Result<()>,
) -> Result<(), ErrorCode> {
    let nodes = vec![node("n0", NodeState::Up, DiskState::Missing), other];
    let (world, status) = (World::new(1), Status { nodes, ..Status::default() });
    let host = world.host();
    host.spawn(rpc::serve(host.clone(), host.listen("test:1").unwrap(), move |call, _| match call {
        AdminCall::GetStatus(_, to) => to.reply(Ok(status.clone())),
        AdminCall::CommandDisk(_, to) => to.reply(Ok(Ok(()))),
        _ => panic!("an unexpected call"),
    }));
    let cluster = LocalCluster { cells: vec![vec!["test:1".into()]], directory: None, gateways: Vec::new() };
    let client = Client::of_local(&host, cluster);
    world.block_on(async { command(NodeDisk::at(&client, "n0", PATH).await?).await }).map_err(|why| why.code)
}

#[test]
fn a_disk_is_given_up_unasked_only_while_all_other_nodes_are_whole() {
    for action in
        [DiskAction::Remove, DiskAction::Add { tier: Tier::Slow, file_bytes: None, overwrite: false }]
    {
        let order = async |disk: NodeDisk<'_>| disk.order(action).await;
        assert_eq!(beside(node("n1", NodeState::Up, DiskState::Active), order), Ok(()));
        for other in
            [node("n1", NodeState::Suspect, DiskState::Active), node("n1", NodeState::Up, DiskState::Missing)]
        {
            assert_eq!(beside(other.clone(), order), Err(ErrorCode::LastCopy));
            assert_eq!(beside(other, async |disk| disk.remove(true).await), Ok(()));
        }
    }
}
