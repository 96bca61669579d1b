//! A client whose right has ended neither reads nor writes, and a gateway without a lease vouches for nothing.

use std::pin::pin;

use weir_commands::admin::{AnnounceVolume, EvictClients, ListClients, ListExtents};
use weir_commands::guarded::{RemoveVolumes, Revisions};
use weir_commands::names::{RenameVolume, UndeleteVolume};
use weir_commands::snapshots::{CreateSnapshots, DeleteSnapshots, FindSnapshots};
use weir_commands::tenants::SetTenant;
use weir_commands::volumes::{
    AttachMode, AttachmentChange, ChangeAttachments, ChangePolicy, DeleteVolumes, GrowVolume,
};
use weir_core::VolumeId;
use weir_core::compat::Gate;
use weir_nvme::Status;
use weir_nvme::host::{Controller as Path, HostError};
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Machine, Shape, Uri};
use weir_wire::ErrorCode;
use weir_wire::types::writers::{Attachment, AttachmentId, Whom};

use super::nvme::{attach, attached, grow, patient, unchecked};
use crate::{SECOND, copies, plain_client};

const BLOCK: u32 = 4096;

pub(super) fn connect(cluster: &Cluster, gateway: usize, uris: &[Uri]) -> Path {
    unchecked(cluster, gateway, &uris[0].nqn(), patient()).unwrap()
}

/// A write that is sent back is tried again.
pub(super) fn can_write(cluster: &Cluster, path: &Path) -> bool {
    (0..3).any(|_| cluster.wait("a write", path.write(0, vec![1; BLOCK as usize].into())).is_ok())
}

#[test]
fn once_a_migration_s_target_has_written_its_source_reads_nothing_even_if_the_controller_dies() {
    for gateway in [0, 2] {
        let (cluster, volume, uris) = attached(0, false);
        let [first, second] = [0, 1].map(|gateway| connect(&cluster, gateway, &uris));
        assert!(can_write(&cluster, &first));
        let target = connect(&cluster, gateway, &attach(&cluster, &volume, &[gateway], AttachMode::Migrate));
        cluster.world.run_for(20 * SECOND);
        cluster.wait("a read", second.read(0, BLOCK)).unwrap();
        cluster.partition(Gateway(1), Controller(0));
        assert!(can_write(&cluster, &target));
        cluster.process(Controller(0)).pause();
        cluster.world.run_for(15 * SECOND);

        let read = cluster.wait("a read", cluster.world.host().timeout(20 * SECOND, second.read(0, BLOCK)));
        assert!(!matches!(read, Ok(Ok(_))), "the target is at g{gateway}");
    }
}

#[test]
fn an_eviction_finds_every_path_of_a_host_that_has_written_since_it_was_listed() {
    for (shared, nth) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let (cluster, volume, uris) = attached(0, shared);
        let paths = [0, 1].map(|gateway| connect(&cluster, gateway, &uris));
        let volumes = vec![cluster.report_on(&volume).info.id];
        let listed = cluster.ask(&ListClients { volumes: volumes.clone() }).clients;
        assert!(can_write(&cluster, &paths[nth]));
        let whom = Whom::Connections(listed.iter().filter_map(|(_, client)| client.fencing_token).collect());
        cluster.ask(&EvictClients { volumes, whom });
        assert!(paths.iter().all(|path| cluster.wait("a read", path.read(0, BLOCK)).is_err()));
        assert!(!paths.iter().any(|path| can_write(&cluster, path)));
    }
}

#[test]
fn a_gateway_without_a_lease_does_not_say_where_the_volume_ends() {
    let (cluster, _, uris) = attached(0, false);
    let standby = connect(&cluster, 1, &uris);
    cluster.partition(Gateway(1), Controller(0));
    cluster.world.run_for(20 * SECOND);
    grow(&cluster, 128);
    let read = cluster.wait("a read", standby.read(u64::from(100 * BLOCK), BLOCK));
    assert_eq!(read, Err(HostError::Failed(Status::PATH_ERROR)));
    assert!(cluster.wait("a scan", cluster.world.host().timeout(5 * SECOND, standby.rescan())).is_err());
}

#[test]
fn a_gateway_that_has_missed_a_growth_never_tells_the_old_size_however_late_its_renewals_are_answered() {
    let (cluster, volume, uris) = attached(0, false);
    let (standby, host) = (connect(&cluster, 1, &uris), cluster.world.host());
    // A session that owns a volume outlasts its lease.
    cluster.create_volume("idle", 64, copies(3), false);
    let neighbour = plain_client(&cluster, 1, "idle");
    cluster.wait("a read", neighbour.read(0, BLOCK)).unwrap();
    cluster.world.run_for(2 * SECOND);
    (0..3).for_each(|gateway| cluster.partition(Gateway(gateway), Controller(0)));
    grow(&cluster, 128);
    let call = AnnounceVolume { gate: Gate::early(), volume: cluster.report_on(&volume).info.id };
    cluster.wait_until("the growth has returned", || cluster.ask(&call).unwrap().is_empty());

    // Each renewal is answered only when the gateway has stopped waiting for it.
    for _ in 0..10 {
        cluster.world.heal();
        cluster.world.slow_down("c0", "g1", 3 * SECOND / 2);
        cluster.world.run_for(SECOND);
        let read = cluster.wait("a read", host.timeout(SECOND, standby.read(u64::from(100 * BLOCK), BLOCK)));
        assert!(!matches!(read, Ok(Err(HostError::Failed(Status::OUT_OF_RANGE)))));
    }
    cluster.heal();
    cluster.world.run_for(10 * SECOND);
    assert_eq!(connect(&cluster, 1, &uris).size_bytes(), u64::from(128 * BLOCK));
}

#[test]
fn a_detach_waits_for_a_node_that_cannot_be_fenced_only_until_another_gateway_has_sealed_the_log() {
    let cluster = Cluster::new(0, Shape { gateways: 2, ..Shape::roomy(5) });
    let volume = cluster.create_volume("disk", 64, copies(3), false);
    assert!(can_write(
        &cluster,
        &connect(&cluster, 0, &attach(&cluster, &volume, &[0], AttachMode::Exclusive))
    ));
    let holder = cluster.ask(&ListExtents { after: None }).remove(0).nodes.remove(0);
    let node = (0..cluster.shape.nodes()).map(Node).find(|it| it.to_string() == holder).unwrap();
    [Gateway(0), Gateway(1), node].into_iter().for_each(|it| cluster.process(it).pause());
    let orchestrator = cluster.orchestrator_of(&volume);
    let mut detach = pin!(orchestrator.detach());
    assert!(cluster.world.try_block_on(9 * SECOND, &mut detach).is_none());
    cluster.process(Gateway(1)).resume();
    cluster.wait("the detach", detach).unwrap();
}

fn deletion(force: bool) -> DeleteVolumes {
    DeleteVolumes { names: vec!["disk".into()], force, seen: Default::default() }
}

/// The reader's gateway is cut off from the controllers before the deletion, and they stop after it.
fn check_is_not_read_after(cluster: &Cluster, name: &str, delete: impl FnOnce()) {
    let reader = plain_client(cluster, 0, name);
    cluster.wait("a read", reader.read(0, BLOCK)).unwrap();
    cluster.world.run_for(20 * SECOND);
    let controllers =
        Vec::from_iter(cluster.shape.machines().into_iter().filter(|it| matches!(it, Controller(_))));
    controllers.iter().for_each(|&controller| cluster.partition(Gateway(0), controller));
    delete();
    controllers.iter().for_each(|&controller| cluster.process(controller).pause());
    cluster.world.run_for(15 * SECOND);
    let read = cluster.wait("a read", cluster.world.host().timeout(20 * SECOND, reader.read(0, BLOCK)));
    assert!(!matches!(read, Ok(Ok(_))));
}

#[test]
fn a_snapshot_that_has_been_deleted_by_force_is_read_no_more() {
    let (cluster, volume, _) = attached(0, false);
    cluster.snapshot(&volume, "then");
    let found = cluster.ask(&FindSnapshots { names: vec!["disk@then".into()] }).unwrap();
    let call = DeleteSnapshots { snapshots: vec![found[0].info.id], force: true };
    check_is_not_read_after(&cluster, "disk@then", || cluster.ask(&call).unwrap());
}

#[test]
fn a_volume_that_the_directory_has_deleted_by_force_is_read_no_more() {
    let cluster = Cluster::new(0, Shape { cells: 2, ..Shape::roomy(8) });
    cluster.create_volume("disk", 64, copies(3), false);
    check_is_not_read_after(&cluster, "disk", || {
        let outcome = cluster.ask_front(&deletion(true)).map_err(|why| why.code);
        // A repeat of the call finds its work done.
        assert!(matches!(outcome, Ok(()) | Err(ErrorCode::NoSuchVolume)), "{outcome:?}");
    });
}

/// Leaves a write in the network between g0 and the nodes. Returns the volume, and the nodes that have the end of its log.
fn leave_a_write_on_its_way(cluster: &Cluster) -> (VolumeId, Vec<Machine>) {
    let id = cluster.report_on(&cluster.create_volume("disk", 64, copies(2), false)).info.id;
    let guest = plain_client(cluster, 0, "disk");
    cluster.wait("a write", guest.write(0, vec![1; BLOCK as usize].into())).unwrap();
    let holders = cluster.extents().remove(0).nodes;
    let mut nodes = cluster.shape.machines();
    nodes.retain(|it| matches!(it, Node(_)));
    nodes.iter().for_each(|&node| cluster.partition(Gateway(0), node));
    assert!(
        cluster.world.try_block_on(SECOND / 100, guest.write(0, vec![2; BLOCK as usize].into())).is_none()
    );
    cluster.process(Gateway(0)).pause();
    nodes.retain(|it| holders.contains(&it.to_string()));
    (id, nodes)
}

/// The directory holds a deletion for longer than a plain call waits, so there may be no answer.
fn try_to_delete(cluster: &Cluster) -> Option<Result<(), ErrorCode>> {
    let front = weir_wire::Controllers::new(&cluster.world.host(), &cluster.shape.front_addresses());
    let outcome = cluster.world.try_block_on(30 * SECOND, front.call(&deletion(true)));
    outcome.map(|it| it.map_err(|why| why.code))
}

fn silence(cluster: &Cluster, node: Machine) {
    cluster.shape.machines().into_iter().for_each(|other| cluster.partition(node, other));
}

/// The network delivers what it holds before anybody can fence the log.
fn deliver_what_was_held(cluster: &Cluster) {
    let mut others = cluster.shape.machines();
    others.retain(|it| matches!(it, Controller(_) | Gateway(1..)));
    others.iter().for_each(|&it| cluster.process(it).crash());
    cluster.heal();
    others.iter().for_each(|it| cluster.world.isolate(&it.to_string()));
    cluster.world.run_for(15 * SECOND);
    cluster.heal();
    others.iter().for_each(|&it| cluster.ensure_running(it));
    cluster.world.run_for(15 * SECOND);
}

#[test]
fn a_write_that_is_on_its_way_to_silent_nodes_does_not_land_after_a_deletion() {
    for (cells, lost_after) in [(1, 5), (1, 600), (2, 5), (2, 600)] {
        let cluster = Cluster::new(
            0,
            Shape {
                cells,
                keep_deleted: 3600 * SECOND,
                rebuild_after: lost_after * SECOND,
                ..Shape::roomy(8 * cells)
            },
        );
        let (id, holders) = leave_a_write_on_its_way(&cluster);
        holders.into_iter().for_each(|node| silence(&cluster, node));
        let outcome = try_to_delete(&cluster);
        assert!(matches!(outcome, None | Some(Err(ErrorCode::Busy))), "it has been confirmed: {outcome:?}");
        assert_eq!(cluster.volumes().len(), 1, "a volume that is gone counts as deleted");

        deliver_what_was_held(&cluster);
        try_to_delete(&cluster);
        assert!(cluster.volumes().is_empty());
        cluster.ask_front(&UndeleteVolume { request: 1, volume: id, name: "disk".into() }).unwrap();
        let data = cluster.wait("a read", plain_client(&cluster, 1, "disk").read(0, BLOCK)).unwrap();
        assert_ne!(data[0], 0);
    }
}

#[test]
fn a_volume_whose_log_ends_on_silent_nodes_can_be_purged_at_once_and_deleted_once_they_are_forgotten() {
    for purge in [false, true] {
        let cluster = Cluster::new(
            0,
            Shape { keep_deleted: 3600 * SECOND, rebuild_after: 60 * SECOND, ..Shape::roomy(8) },
        );
        let holders = leave_a_write_on_its_way(&cluster).1;
        holders.iter().for_each(|&node| cluster.process(node).crash());
        cluster.world.run_for(if purge { SECOND } else { 120 * SECOND });
        let forgotten = (0..cluster.shape.nodes()).filter(|&it| !purge && holders.contains(&Node(it)));
        forgotten.for_each(|node| crate::give_up(&cluster, node));
        cluster.ask(&RemoveVolumes { purge, ..deletion(true).into() }).unwrap();
    }
}

#[test]
fn a_deletion_waits_for_a_dead_node_only_while_no_gateway_can_seal_the_log() {
    let cluster = Cluster::new(
        0,
        Shape { keep_deleted: 3600 * SECOND, rebuild_after: 600 * SECOND, gateways: 2, ..Shape::roomy(8) },
    );
    let holder = leave_a_write_on_its_way(&cluster).1[0];
    [holder, Gateway(0), Gateway(1)].into_iter().for_each(|it| cluster.process(it).crash());
    let outcome = try_to_delete(&cluster);
    assert!(matches!(outcome, None | Some(Err(ErrorCode::Busy))), "it has been confirmed: {outcome:?}");
    cluster.ensure_running(Gateway(1));
    cluster.world.run_for(20 * SECOND);
    try_to_delete(&cluster);
    assert!(cluster.volumes().is_empty());
}

#[test]
fn a_deletion_that_waits_for_its_fence_holds_up_no_other_in_its_cell() {
    let cluster = Cluster::new(
        0,
        Shape { cells: 2, keep_deleted: 3600 * SECOND, rebuild_after: 600 * SECOND, ..Shape::roomy(16) },
    );
    leave_a_write_on_its_way(&cluster).1.into_iter().for_each(|node| silence(&cluster, node));
    try_to_delete(&cluster);
    let names = Vec::from_iter((0..6).map(|nth| format!("other-{nth}")));
    names.iter().for_each(|name| drop(cluster.create_volume(name, 1 << 20, copies(2), false)));
    cluster.ask_front(&DeleteVolumes { names, ..deletion(false) }).unwrap();
}

#[test]
fn an_eviction_waits_for_the_fence_of_an_owner_that_is_recovering_even_after_a_failover() {
    for fails_over in [false, true] {
        let cluster = Cluster::new(0, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(8) });
        let (id, holders) = leave_a_write_on_its_way(&cluster);
        holders.into_iter().for_each(|node| silence(&cluster, node));
        cluster.world.run_for(20 * SECOND);
        if fails_over {
            cluster.restart(Controller(0));
        }
        cluster.world.run_for(20 * SECOND);
        let call = EvictClients { volumes: vec![id], whom: Whom::Connections(Vec::new()) };
        assert_ne!(cluster.ask(&call), Default::default(), "it has been confirmed, failover: {fails_over}");
        deliver_what_was_held(&cluster);
        cluster.wait_until("the eviction", || cluster.ask(&call) == Default::default());
    }
}

#[test]
fn a_fence_of_former_owners_after_a_failover_does_not_disconnect_the_writer() {
    let cluster = Cluster::new(0, Shape::roomy(3));
    let volume = cluster.create_volume("disk", 64, copies(2), false);
    let guest = plain_client(&cluster, 0, "disk");
    let write = || cluster.wait("a write", guest.write(0, vec![1; BLOCK as usize].into())).unwrap();
    write();
    cluster.restart(Controller(0));
    attach(&cluster, &volume, &[1], AttachMode::Migrate);
    cluster.world.run_for(20 * SECOND);
    cluster.process(Controller(0)).pause();
    write();
}

#[test]
fn a_forced_deletion_that_is_given_up_leaves_the_volume_to_its_clients() {
    let (cluster, _, uris) = attached(0, false);
    let paths = [0, 1].map(|gateway| connect(&cluster, gateway, &uris));
    assert!(can_write(&cluster, &paths[0]));
    cluster.partition(Gateway(1), Controller(0));
    let controllers = weir_wire::Controllers::new(&cluster.world.host(), &cluster.shape.front_addresses());
    let call = deletion(true);
    assert!(cluster.wait("a while", cluster.world.host().timeout(SECOND, controllers.call(&call))).is_err());
    assert!(!can_write(&cluster, &paths[0]));
    // The leader still holds the last try, which would rightly succeed if the gateway answered now.
    cluster.world.run_for(SECOND / 2);
    cluster.heal();
    cluster.world.run_for(10 * SECOND);
    assert!([0, 1].into_iter().all(|gateway| can_write(&cluster, &connect(&cluster, gateway, &uris))));
}

#[test]
fn a_gateway_that_is_gone_holds_up_no_deletion_once_its_attachment_has_ended() {
    for (gone_for, has_other_client) in [(0, false), (30, false), (0, true), (30, true)] {
        let (cluster, volume, uris) = attached(0, false);
        let (path, _reader) =
            (connect(&cluster, 0, &uris), has_other_client.then(|| plain_client(&cluster, 2, "disk")));
        assert!(can_write(&cluster, &path));
        [0, 2].into_iter().for_each(|gateway| cluster.process(Gateway(gateway)).pause());
        cluster.world.run_for(gone_for * SECOND);
        cluster.wait("a detach", cluster.orchestrator_of(&volume).detach()).unwrap();
        cluster.restart(Controller(0));
        cluster.world.run_for(20 * SECOND);
        let refusal = cluster.ask(&deletion(false)).err().map(|why| why.code);
        assert_eq!(refusal, has_other_client.then_some(ErrorCode::VolumeInUse), "after {gone_for} s");
    }
}

#[test]
fn a_gateway_that_is_gone_holds_up_no_deletion_of_a_shared_volume_that_it_served_only_for_an_attachment() {
    let (cluster, volume, uris) = attached(0, true);
    let path = connect(&cluster, 0, &uris);
    assert!(can_write(&cluster, &path));
    cluster.process(Gateway(0)).pause();
    cluster.wait("a detach", cluster.orchestrator_of(&volume).detach()).unwrap();
    cluster.ask(&deletion(false)).unwrap();
}

#[test]
fn the_end_of_a_migration_does_not_give_up_a_guest_of_the_plain_uri_that_waits_for_the_same_gateway() {
    let cluster = Cluster::new(0, Shape { gateways: 2, ..Shape::roomy(4) });
    let volume = cluster.create_volume("disk", 64, copies(3), false);
    let guest = plain_client(&cluster, 0, "disk");
    cluster.wait("a write", guest.write(0, vec![1; BLOCK as usize].into())).unwrap();
    attach(&cluster, &volume, &[1, 0], AttachMode::Migrate);
    cluster.process(Gateway(0)).pause();
    cluster.world.run_for(30 * SECOND);
    cluster.wait("a detach", cluster.orchestrator_of(&volume).detach()).unwrap();
    assert_eq!(cluster.report_on(&volume).attachments.all().count(), 0);
    assert_eq!(cluster.ask(&deletion(false)).map_err(|why| why.code), Err(ErrorCode::VolumeInUse));
}

#[test]
fn nothing_calls_off_a_forced_deletion_that_has_begun_to_disconnect_the_guest() {
    // The other commands come during the try that began the deletion, or between two later ones.
    for wait in [SECOND / 10, SECOND] {
        let (cluster, volume, uris) = attached(0, false);
        let (_paths, report) =
            ([0, 1].map(|gateway| connect(&cluster, gateway, &uris)), cluster.report_on(&volume));
        let (revision, name, seen) = (report.attachments.revision, || "disk".to_owned(), Default::default);
        let revisions = Revisions { attachments: Some(revision), settings: Some(report.info.revision) };
        let call = RemoveVolumes { revisions, ..deletion(true).into() };
        cluster.process(Gateway(1)).pause();
        let controllers =
            weir_wire::Controllers::new(&cluster.world.host(), &cluster.shape.front_addresses());
        let mut outcome = pin!(controllers.call(&call));
        assert!(cluster.world.try_block_on(wait, &mut outcome).is_none());

        let names = vec!["disk@now".into()];
        let target = Attachment::at(AttachmentId(1), Gateway(2).to_string(), String::new(), false);
        let change = AttachmentChange::Attach(target, AttachMode::Migrate);
        let others = [
            cluster.ask(&ChangeAttachments { volume: report.info.id, revision, change }).err(),
            cluster
                .ask(&ChangeAttachments {
                    volume: report.info.id,
                    revision,
                    change: AttachmentChange::AbortMigration,
                })
                .err(),
            cluster
                .ask(&CreateSnapshots { request: 1, names, together: false, unix_seconds: 0, seen: seen() })
                .err(),
            cluster.ask(&GrowVolume { name: name(), size_bytes: 1 << 20, seen: seen() }).err(),
            cluster.ask(&ChangePolicy { name: name(), policy: copies(2), seen: seen() }).err(),
            cluster
                .ask(&RenameVolume {
                    request: 2,
                    from: name(),
                    to: "other".into(),
                    seen: seen(),
                    force: Default::default(),
                })
                .err(),
            cluster.ask(&SetTenant { name: name(), tenant: Some("blue".into()), seen: seen() }).err(),
        ];
        cluster.process(Gateway(1)).resume();
        assert_eq!(cluster.wait("the deletion", outcome), Ok(()));
        assert_eq!(others.map(|why| Some(why?.code)), [Some(ErrorCode::Busy); 7]);
    }
}

#[test]
fn a_forced_deletion_is_refused_after_a_failover_only_if_it_has_been_given_up() {
    for is_given_up in [false, true] {
        let (cluster, volume, uris) = attached(0, false);
        let _paths = [0, 1].map(|gateway| connect(&cluster, gateway, &uris));
        let (mut call, report) = (RemoveVolumes::from(deletion(true)), cluster.report_on(&volume));
        let revision = report.attachments.revision;
        call.revisions.attachments = Some(revision);
        cluster.process(Gateway(1)).pause();
        let controllers =
            weir_wire::Controllers::new(&cluster.world.host(), &cluster.shape.front_addresses());
        let mut outcome = pin!(controllers.order(&call));
        assert!(cluster.world.try_block_on(SECOND / 10, &mut outcome).is_none());
        cluster.restart(Controller(0));
        cluster.process(Gateway(1)).resume();
        if !is_given_up {
            let change = AttachmentChange::AbortMigration;
            let other = cluster.ask(&ChangeAttachments { volume: report.info.id, revision, change });
            assert_eq!(other.map_err(|why| why.code), Err(ErrorCode::Busy));
            assert_eq!(cluster.wait("the deletion", outcome), Ok(()));
            continue;
        }
        cluster.report_on(&volume);
        cluster.world.run_for(6 * SECOND);
        attach(&cluster, &volume, &[2], AttachMode::Migrate);
        assert!(cluster.wait("the refusal", outcome).unwrap_err().class.may_have_changed());
        assert!(can_write(&cluster, &connect(&cluster, 0, &uris)));
        assert!(!cluster.ask(&call).unwrap_err().class.may_have_changed());
    }
}

#[test]
fn no_two_volumes_get_attachments_with_one_token() {
    let (cluster, volume, _) = attached(0, false);
    let other = cluster.report_on(&cluster.create_volume("other", 64, copies(3), false)).info.id;
    let change = AttachmentChange::Attach(
        cluster.report_on(&volume).attachments.holder.unwrap(),
        AttachMode::Exclusive,
    );
    let outcome = cluster.ask(&ChangeAttachments { volume: other, revision: 0, change });
    assert_eq!(outcome.map_err(|why| why.code), Err(ErrorCode::AttachmentConflict));
}
