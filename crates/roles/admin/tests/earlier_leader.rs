//! A controller of release 0.2.0 is given no command whose check it lacks.

use weir_admin::disks::NodeDisk;
use weir_admin::{Client, LocalCluster};
use weir_commands::admin::AdminCall;
use weir_commands::status::{NodeReport, Status};
use weir_commands::upgrade::ProcessReport;
use weir_core::compat::{ClusterVersion, Software};
use weir_rpc as rpc;
use weir_wire::types::disk::{DiskAction, DiskReport, DiskState, Tier};
use weir_wire::types::{NodeState, ProcessRole};
use weir_wire::{AdminError, ErrorCode};
use weir_world::World;

const PATH: &str = "/dev/sda";
const ADD: DiskAction = DiskAction::Add { tier: Tier::Slow, file_bytes: None, overwrite: false };
const OVERWRITE: DiskAction = DiskAction::Add { tier: Tier::Slow, file_bytes: None, overwrite: true };

fn node(name: &str, disk: DiskState, used_bytes: u64) -> NodeReport {
    let disk = DiskReport {
        path: PATH.into(),
        identity: 0,
        tier: Tier::Slow,
        state: disk,
        size_bytes: 1 << 30,
        used_bytes,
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
        state: NodeState::Up,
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

/// The other node looks whole, as it does for a while after it has failed.
fn status_with(disk: DiskState, used_bytes: u64) -> Status {
    let nodes = vec![node("n0", disk, used_bytes), node("n1", DiskState::Active, 1)];
    let mut status = Status { nodes, ..Status::default() };
    status.upgrade.cluster_version = ClusterVersion::try_from(9).unwrap();
    status
}

/// Gives a command about a disk of `n0` to a controller that accepts all which it knows.
fn give(
    status: Status,
    path: &str,
    command: impl AsyncFnOnce(NodeDisk) -> weir_admin::Result<()>,
) -> Result<(), ErrorCode> {
    let world = World::new(1);
    let host = world.host();
    host.spawn(rpc::serve(host.clone(), host.listen("test:1").unwrap(), move |call, _| match call {
        AdminCall::GetStatus(_, to) => to.reply(Ok(status.clone())),
        AdminCall::CommandDisk(_, to) => to.reply(Ok(Ok(()))),
        AdminCall::CommandDiskIfHarmless(_, to) => to.reply(Ok(Err(AdminError::of_older_leader("test:1")))),
        _ => panic!("an unexpected call"),
    }));
    let cluster = LocalCluster { cells: vec![vec!["test:1".into()]], directory: None, gateways: Vec::new() };
    let client = Client::of_local(&host, cluster);
    world.block_on(async { command(NodeDisk::at(&client, "n0", path).await?).await }).map_err(|why| why.code)
}

fn order(status: Status, path: &str, action: DiskAction) -> Result<(), ErrorCode> {
    give(status, path, async |disk| disk.order(action).await)
}

#[test]
fn only_a_drained_disk_is_given_up_unasked() {
    use DiskState::{Active, Draining, Missing};
    for action in [DiskAction::Remove, ADD] {
        for (disk, used_bytes) in [(Missing, 0), (Missing, 1), (Active, 0), (Draining, 1)] {
            let status = status_with(disk, used_bytes);
            assert_eq!(order(status.clone(), PATH, action), Err(ErrorCode::LastCopy));
            assert_eq!(give(status, PATH, async |disk| disk.remove(true).await), Ok(()));
        }
        assert_eq!(order(status_with(Draining, 0), PATH, action), Ok(()));
    }
}

#[test]
fn a_further_disk_is_added_unasked_only_if_nothing_is_overwritten() {
    let outcomes = [ADD, OVERWRITE].map(|it| order(status_with(DiskState::Missing, 1), "/dev/sdb", it));
    assert_eq!(outcomes, [Ok(()), Err(ErrorCode::LastCopy)]);
}

#[test]
fn a_controller_that_takes_over_after_the_look_at_status_gives_up_no_disk_either() {
    let mut status = status_with(DiskState::Missing, 1);
    let (role, software) = (ProcessRole::Controller, Software { release: "0.3.1".into(), version: 10 });
    status.upgrade.processes.push(ProcessReport { role, name: "c1".into(), software, is_away: false });
    assert_eq!(order(status, PATH, DiskAction::Remove), Err(ErrorCode::LastCopy));
}
