//! What is known of a guest that is away, or of one that has been detached, outlasts a failover and other clients.

use std::pin::pin;

use weir_commands::admin::{EvictClients, ListClients};
use weir_commands::guarded::DetachIfUnused;
use weir_commands::scope::Scope;
use weir_commands::volumes::{AttachMode, AttachmentChange, ChangeAttachments, DeleteVolumes};
use weir_core::compat::Gate;
use weir_sim::Machine::{Controller, Gateway};
use weir_sim::{Cluster, Shape, Volume};
use weir_wire::ErrorCode;
use weir_wire::types::writers::{AttachmentId, ClientList, Whom};

use super::fences::can_write;
use super::nvme::{attach, attached, give_up_absent_hosts, patient, shut_down, unchecked};
use crate::{MILLISECOND, SECOND, plain_client, replicated};

pub fn detach_if_unused(cluster: &Cluster, volume: &Volume) -> Result<(), ErrorCode> {
    let (report, change) = (cluster.report_on(volume), AttachmentChange::Detach);
    let call = ChangeAttachments { volume: report.info.id, revision: report.attachments.revision, change };
    cluster.ask(&DetachIfUnused { gate: Gate::early(), call }).map(drop).map_err(|why| why.code)
}

#[test]
fn a_guest_is_expected_back_at_a_restarted_gateway_despite_another_client_or_a_failover() {
    let outcomes = [false, true].map(|fails_over| {
        let (cluster, volume, uris) = attached(0, false);
        let _path = cluster.connect(&volume, &uris[0]).unwrap();
        cluster.world.run_for(3 * SECOND);
        cluster.stop_gateway(0);
        cluster.ensure_running(Gateway(0));
        cluster.world.run_for(2 * SECOND);
        match fails_over {
            true => cluster.restart(Controller(0)),
            false => drop(plain_client(&cluster, 0, "disk")),
        }
        cluster.world.run_for(12 * SECOND);
        let early = detach_if_unused(&cluster, &volume);
        cluster.world.run_for(20 * SECOND);
        let late = detach_if_unused(&cluster, &volume);
        give_up_absent_hosts(&cluster, &volume);
        [early, late, detach_if_unused(&cluster, &volume)]
    });
    assert_eq!(outcomes, [[Err(ErrorCode::VolumeInUse), Err(ErrorCode::VolumeInUse), Ok(())]; 2]);
}

#[test]
fn a_gateway_that_dies_around_a_detach_holds_up_no_deletion_even_after_a_failover() {
    for (seed, delay) in (0..8).map(|nth| (nth, nth as u32 * 100 * MILLISECOND)) {
        let (cluster, volume, uris) = attached(seed, false);
        let _path = unchecked(&cluster, 0, &uris[0].nqn(), patient()).unwrap();
        cluster.world.run_for(3 * SECOND);
        let orchestrator = cluster.orchestrator_of(&volume);
        let mut detach = pin!(async {
            orchestrator.detach().await.unwrap();
            std::future::pending::<()>().await
        });
        cluster.world.try_block_on(delay, &mut detach);
        cluster.process(Gateway(0)).crash();
        cluster.world.try_block_on(700 * MILLISECOND, &mut detach);
        cluster.restart(Controller(0));
        cluster.world.try_block_on(30 * SECOND, &mut detach);
        let deletion = DeleteVolumes { names: vec!["disk".into()], force: false, seen: Default::default() };
        assert_eq!(cluster.ask(&deletion), Ok(()), "it has died {delay:?} after the detach began");
    }
}

#[test]
fn a_host_that_is_cut_off_from_its_gateways_keeps_its_attachment() {
    for comes_back in [false, true] {
        let (cluster, volume, uris) = attached(0, false);
        let guest = cluster.connect_over_nvme(&volume, &uris[0], Default::default()).unwrap();
        guest.lags().iter().for_each(|lag| lag.hold());
        for restarted in [&[][..], &[Controller(0), Gateway(0)]] {
            restarted.iter().for_each(|&it| cluster.restart(it));
            cluster.world.run_for(120 * SECOND);
            assert_eq!(
                detach_if_unused(&cluster, &volume),
                Err(ErrorCode::VolumeInUse),
                "the host is still trying"
            );
        }

        let volumes = vec![cluster.report_on(&volume).info.id];
        match comes_back {
            true => shut_down(&cluster, unchecked(&cluster, 1, &uris[0].nqn(), patient()).unwrap()),
            false => drop(cluster.ask(&EvictClients { volumes, whom: Whom::Connections(Vec::new()) })),
        }
        cluster.world.run_for(SECOND);
        assert_eq!(detach_if_unused(&cluster, &volume), Ok(()));
    }
}

#[test]
fn a_dead_gateway_keeps_a_detached_shared_volume_in_use_only_if_it_had_a_client_of_the_plain_uri() {
    for case in 0..12 {
        let (fails_over, is_early, is_late) = (case & 1 != 0, case & 4 != 0, case & 8 != 0);
        let (cluster, volume, uris) = attached(case, true);
        let _guest = match case & 2 {
            0 => cluster.connect(&volume, &uris[0]),
            _ => cluster.connect_over_nvme(&volume, &uris[0], patient()),
        };
        let _early = is_early.then(|| plain_client(&cluster, 0, "disk"));
        cluster.world.run_for(20 * SECOND);
        if fails_over {
            cluster.restart(Controller(0));
            cluster.world.run_for(20 * SECOND);
        }
        let _late = is_late.then(|| plain_client(&cluster, 0, "disk"));
        cluster.process(Gateway(0)).pause();
        cluster.world.run_for(20 * SECOND);
        cluster.wait("a detach", cluster.orchestrator_of(&volume).detach()).unwrap();
        let deletion = DeleteVolumes { names: vec!["disk".into()], force: false, seen: Default::default() };
        let refusal = cluster.ask(&deletion).err().map(|why| why.code);
        assert_eq!(refusal, (is_early || is_late).then_some(ErrorCode::VolumeInUse), "in case {case}");
    }
}

#[test]
fn a_detach_leaves_a_volume_in_use_for_a_plain_reader_at_the_same_silent_gateway() {
    for case in 0..16 {
        let [came_first, has_left, is_silent_first, fails_over] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let (cluster, volume, _) = attached(case, false);
        let detach = || cluster.wait("a detach", cluster.orchestrator_of(&volume).detach()).unwrap();
        detach();
        let early = came_first.then(|| plain_client(&cluster, 0, "disk"));
        let uris = attach(&cluster, &volume, &[0, 1], AttachMode::Exclusive);
        let _guest = unchecked(&cluster, 0, &uris[0].nqn(), patient()).unwrap();
        let reader = early.unwrap_or_else(|| plain_client(&cluster, 0, "disk"));
        if has_left {
            drop(reader);
            cluster.world.run_for(10 * SECOND);
        }
        if !is_silent_first {
            detach();
        }
        cluster.process(Gateway(0)).pause();
        if fails_over {
            cluster.restart(Controller(0));
        }
        cluster.world.run_for(20 * SECOND);
        detach();
        let deletion = DeleteVolumes { names: vec!["disk".into()], force: false, seen: Default::default() };
        let refusal = cluster.ask(&deletion).err().map(|why| why.code);
        assert_eq!(refusal, (!has_left).then_some(ErrorCode::VolumeInUse), "in case {case}");
    }
}

#[test]
fn a_host_keeps_its_attachment_if_its_gateway_restarts_before_it_is_seen_to_be_cut_off() {
    for is_killed in [false, true] {
        let (cluster, volume, uris) = attached(0, false);
        let _path = unchecked(&cluster, 1, &uris[0].nqn(), patient()).unwrap();
        cluster.world.run_for(SECOND);
        if is_killed {
            cluster.process(Gateway(1)).crash()
        } else {
            cluster.stop_gateway(1)
        }
        cluster.ensure_running(Gateway(1));
        cluster.restart(Controller(0));
        cluster.world.run_for(120 * SECOND);
        assert_eq!(detach_if_unused(&cluster, &volume), Err(ErrorCode::VolumeInUse));
        give_up_absent_hosts(&cluster, &volume);
        assert_eq!(detach_if_unused(&cluster, &volume), Ok(()));
    }
}

#[test]
fn an_attachment_is_unused_as_soon_as_its_host_has_shut_its_last_path_down() {
    let (cluster, volume, uris) = attached(0, false);
    let paths = [0, 1].map(|it| unchecked(&cluster, it, &uris[0].nqn(), patient()).unwrap());
    assert!(can_write(&cluster, &paths[0]));
    paths.into_iter().for_each(|path| shut_down(&cluster, path));
    assert_eq!(detach_if_unused(&cluster, &volume), Ok(()));
}

#[test]
fn an_nbd_client_whose_connection_was_reset_as_it_was_cut_off_keeps_its_attachment() {
    let (cluster, volume, uris) = attached(0, false);
    plain_client(&cluster, 0, &uris[0].export).close();
    cluster.world.run_for(120 * SECOND);
    assert!(detach_if_unused(&cluster, &volume).is_err(), "the client may still be trying");
}

#[test]
fn a_host_whose_connections_were_reset_as_it_was_cut_off_keeps_its_attachment() {
    let (cluster, volume, uris) = attached(0, false);
    drop(unchecked(&cluster, 0, &uris[0].nqn(), patient()).unwrap());
    cluster.world.run_for(120 * SECOND);
    assert_eq!(
        detach_if_unused(&cluster, &volume),
        Err(ErrorCode::VolumeInUse),
        "the host may still be trying"
    );
}

#[test]
fn a_host_that_is_cut_off_keeps_its_attachment_if_its_gateway_loses_its_session() {
    let (cluster, volume, uris) = attached(0, false);
    let guest = cluster.connect_over_nvme(&volume, &uris[0], patient()).unwrap();
    guest.lags().iter().for_each(|lag| lag.hold());
    cluster.process(Gateway(0)).pause();
    cluster.world.run_for(120 * SECOND);
    cluster.process(Gateway(0)).resume();
    cluster.world.run_for(60 * SECOND);
    assert_eq!(detach_if_unused(&cluster, &volume), Err(ErrorCode::VolumeInUse));
}

#[test]
fn a_host_that_hangs_up_has_gone_although_its_standby_path_had_fallen_silent() {
    let (cluster, volume, uris) = attached(0, false);
    let first = unchecked(&cluster, 0, &uris[0].nqn(), patient()).unwrap();
    let standby = cluster.connect_over_nvme(&volume, &uris[1], Default::default()).unwrap();
    standby.lags().iter().for_each(|lag| lag.hold());
    cluster.world.run_for(60 * SECOND);
    shut_down(&cluster, first);
    cluster.world.run_for(SECOND);
    assert_eq!(detach_if_unused(&cluster, &volume), Ok(()));
}

/// Sends a Connect, and hangs up while the gateway waits for the cell to record it.
fn break_off_a_connect(cluster: &Cluster, gateway: usize, nqn: &str) {
    let (host, address) = (cluster.world.host(), Gateway(gateway).nvme_address());
    cluster.stores[0].set_faults(|faults| faults.delay = SECOND / 5);
    let connect = weir_nvme::host::Controller::connect(&host, &address, nqn, patient());
    assert!(cluster.world.try_block_on(100 * MILLISECOND, connect).is_none());
    cluster.world.run_for(5 * SECOND);
    cluster.stores[0].set_faults(|faults| faults.delay = Default::default());
    cluster.world.run_for(5 * SECOND);
}

#[test]
fn a_connect_that_breaks_off_is_no_goodbye_of_a_host_that_has_lost_its_paths() {
    for (start, gateway) in
        [Cluster::new, Cluster::at_last_version].into_iter().flat_map(|it| [(it, 0), (it, 1)])
    {
        let cluster = start(0, Shape { gateways: 2, ..Shape::roomy(4) });
        let volume = replicated(&cluster, 3, 64);
        let nqn = attach(&cluster, &volume, &[0, 1], AttachMode::Exclusive)[0].nqn();
        let paths = [0, 1].map(|it| unchecked(&cluster, it, &nqn, patient()).unwrap());
        assert!(can_write(&cluster, &paths[0]));
        drop(paths);
        cluster.world.run_for(5 * SECOND);

        break_off_a_connect(&cluster, gateway, &nqn);
        assert_eq!(detach_if_unused(&cluster, &volume), Err(ErrorCode::VolumeInUse));
        shut_down(&cluster, unchecked(&cluster, gateway, &nqn, patient()).unwrap());
        assert_eq!(detach_if_unused(&cluster, &volume), Ok(()));
    }
}

#[test]
fn a_host_whose_only_connect_has_broken_off_is_no_client() {
    let (cluster, volume, uris) = attached(0, false);
    break_off_a_connect(&cluster, 0, &uris[0].nqn());
    assert_eq!(detach_if_unused(&cluster, &volume), Ok(()));
}

#[test]
fn an_absent_host_is_listed_with_its_attachment_of_which_onlookers_see_no_token() {
    let (cluster, volume, uris) = attached(0, false);
    drop(unchecked(&cluster, 0, &uris[0].nqn(), patient()).unwrap());
    cluster.world.run_for(5 * SECOND);
    let report = cluster.report_on(&volume);
    let list = cluster.ask(&ListClients { volumes: vec![report.info.id] });
    let shown = |list: ClientList| list.absent.get().unwrap()[0].1.attachment.get().copied().flatten();
    assert_eq!(shown(list.clone()), report.attachments.holder.map(|it| it.id));
    assert_eq!(shown(Scope::Onlooker.clients(list)), Some(AttachmentId::HIDDEN));
}

/// The source has last written through its standby, so its preferred gateway takes the volume over at the Connect.
#[test]
fn a_source_that_only_connects_again_ends_no_use_of_its_migration_s_target() {
    let (cluster, volume, source) = attached(0, false);
    assert!(can_write(&cluster, &unchecked(&cluster, 1, &source[0].nqn(), patient()).unwrap()));
    let target = attach(&cluster, &volume, &[2], AttachMode::Migrate);
    drop(unchecked(&cluster, 2, &target[0].nqn(), patient()).unwrap());
    cluster.world.run_for(5 * SECOND);
    let _path = unchecked(&cluster, 0, &source[0].nqn(), patient()).unwrap();
    cluster.world.run_for(5 * SECOND);
    let list = cluster.ask(&ListClients { volumes: vec![cluster.report_on(&volume).info.id] });
    assert!(list.absent.get().into_iter().flatten().any(|(gateway, _)| gateway == "g2"), "{list:?}");
}
