//! An attachment belongs to one NVMe host for good.

use std::pin::pin;

use weir_commands::volumes::{AttachMode, AttachmentChange, ChangeAttachments};
use weir_core::compat::{Added, ClusterVersion};
use weir_nvme::Status;
use weir_nvme::host::{Controller as Path, HostError, Options};
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Shape, Uri};
use weir_wire::types::nvme_hosts::NvmeHost;
use weir_wire::types::writers::{Attachment, AttachmentId};

use super::fences::{can_write, connect};
use super::nvme::{attach, attached, give_up_absent_hosts, patient, shut_down, unchecked};
use crate::{SECOND, copies};

const REFUSED: Option<HostError> = Some(HostError::Failed(Status::INVALID_HOST));

fn another_host() -> Options {
    Options { host_nqn: "nqn.2027-01.example:other", ..patient() }
}

/// Each differs from the first host in only one of the three.
#[track_caller]
fn check_others_are_refused(cluster: &Cluster, uris: &[Uri], gateways: &[usize]) {
    let (nqn, elsewhere) = (uris[0].nqn(), cluster.process(Gateway(2)).host());
    for &gateway in gateways {
        assert_eq!(unchecked(cluster, gateway, &nqn, another_host()).err(), REFUSED, "another NQN");
        let other_id = Options { host_id: 7, ..patient() };
        assert_eq!(unchecked(cluster, gateway, &nqn, other_id).err(), REFUSED, "another identifier");
        let address = Gateway(gateway).nvme_address();
        let clone = cluster.wait("an answer", Path::connect(&elsewhere, &address, &nqn, patient()));
        assert_eq!(clone.err(), REFUSED, "another address");
    }
}

#[track_caller]
fn check_first_host_writes(cluster: &Cluster, uris: &[Uri]) {
    assert!(
        [0, 1].into_iter().all(|it| can_write(cluster, &connect(cluster, it, uris))),
        "it has lost its disk"
    );
}

#[test]
fn a_second_host_is_refused_at_every_gateway_whether_the_first_has_written_or_not_and_status_names_it() {
    for (shared, has_written) in [(false, false), (false, true), (true, false), (true, true)] {
        let (cluster, _, uris) = attached(0, shared);
        let first = connect(&cluster, 0, &uris);
        assert!(!has_written || can_write(&cluster, &first));
        check_others_are_refused(&cluster, &uris, &[0, 1]);
        cluster.restart(Controller(0));
        check_others_are_refused(&cluster, &uris, &[0, 1]);
        assert!(can_write(&cluster, &first));
        drop(unchecked(&cluster, 1, &uris[0].nqn(), another_host()));
        assert!(cluster.status().warnings.iter().any(|it| it.to_string().contains(another_host().host_nqn)));
    }
}

#[test]
fn a_host_keeps_its_attachment_however_it_has_gone_and_however_long_it_is_away() {
    for case in 0..32 {
        let [shared, shuts_down, is_evicted, fails_over, restarts] =
            [1, 2, 4, 8, 16].map(|bit| case & bit != 0);
        let (cluster, volume, uris) = attached(case, shared);
        let first = connect(&cluster, 0, &uris);
        assert!(can_write(&cluster, &first));
        if restarts {
            cluster.restart(Gateway(0));
        }
        if shuts_down && !restarts {
            shut_down(&cluster, first)
        } else {
            drop(first)
        }
        if is_evicted {
            give_up_absent_hosts(&cluster, &volume);
        }
        if fails_over {
            cluster.restart(Controller(0));
        }
        for away_for in [SECOND, 60 * SECOND] {
            cluster.world.run_for(away_for);
            check_others_are_refused(&cluster, &uris, &[0, 1]);
        }
        check_first_host_writes(&cluster, &uris);
    }
}

#[test]
fn a_host_keeps_its_attachment_however_long_its_gateway_is_silent() {
    for (shared, silent_for) in [(false, 0), (false, 120), (true, 0), (true, 120)] {
        let (cluster, _, uris) = attached(0, shared);
        let first = connect(&cluster, 0, &uris);
        assert!(can_write(&cluster, &first));
        cluster.process(Gateway(0)).pause();
        cluster.world.run_for(silent_for * SECOND);
        check_others_are_refused(&cluster, &uris, &[1]);
        cluster.process(Gateway(0)).resume();
        cluster.world.run_for(10 * SECOND);
        check_first_host_writes(&cluster, &uris);
    }
}

#[test]
fn of_two_hosts_that_connect_at_once_through_different_gateways_only_one_is_let_in() {
    for seed in 0..8 {
        let (cluster, _, uris) = attached(seed, false);
        let (host, nqn) = (cluster.world.host(), uris[0].nqn());
        let connect = async |it: usize| {
            let options = Options { host_id: it as u128, ..patient() };
            Path::connect(&host, &Gateway(it).nvme_address(), &nqn, options).await
        };
        let outcomes = cluster.wait("two answers", futures::future::join_all([0, 1].map(&connect)));
        assert_eq!(Vec::from_iter(outcomes.into_iter().filter_map(Result::err).map(Some)), [REFUSED]);
    }
}

#[test]
fn a_first_connect_is_answered_only_once_its_host_would_outlast_the_store() {
    let cluster = Cluster::new(0, Shape { gateways: 3, rebuild_after: 3600 * SECOND, ..Shape::roomy(4) });
    let volume = cluster.create_volume("disk", 16, copies(3), false);
    let uris = attach(&cluster, &volume, &[0, 1], AttachMode::Exclusive);
    cluster.world.run_for(10 * SECOND);
    let without_host = cluster.stores[0].image();
    (0..4).for_each(|node| crate::cut_off(&cluster, Node(node)));
    let (host, address, nqn) = (cluster.world.host(), Gateway(0).nvme_address(), uris[0].nqn());
    let mut connecting = pin!(Path::connect(&host, &address, &nqn, patient()));
    assert!(cluster.world.try_block_on(5 * SECOND, &mut connecting).is_none());
    cluster.heal();
    let _path = cluster.wait("a path", connecting).unwrap();

    cluster.process(Controller(0)).lose_power();
    cluster.stores[0].replace(without_host);
    cluster.heal();
    cluster.world.run_for(20 * SECOND);
    check_others_are_refused(&cluster, &uris, &[0, 1]);
    check_first_host_writes(&cluster, &uris);
}

#[test]
fn a_host_that_was_named_at_the_attach_need_not_be_the_first_and_a_repeat_of_the_attach_changes_nothing() {
    let (cluster, volume, _) = attached(0, false);
    let report = cluster.report_on(&volume);
    let named = NvmeHost::named(Some(another_host().host_nqn.into()), None, &[]).unwrap();
    let host = Added::if_switched_on(ClusterVersion::OF_THIS_RELEASE, named);
    let new = Attachment { id: AttachmentId(7), host, ..report.attachments.holder.unwrap() };
    let (nqn, change) = (new.id.nqn(), AttachmentChange::Attach(new, AttachMode::Force));
    let call = ChangeAttachments { volume: report.info.id, revision: report.attachments.revision, change };
    cluster.ask(&call).unwrap();
    assert_eq!(unchecked(&cluster, 0, &nqn, patient()).err(), REFUSED);
    assert!(can_write(&cluster, &unchecked(&cluster, 0, &nqn, another_host()).unwrap()));
    cluster.ask(&call).unwrap();
    assert_eq!(unchecked(&cluster, 1, &nqn, Options { host_id: 7, ..another_host() }).err(), REFUSED);
}

#[test]
fn a_new_attachment_gives_the_disk_to_another_host_that_uses_the_same_gateways() {
    for (gateway, mode) in [(0, AttachMode::Migrate), (1, AttachMode::Migrate), (0, AttachMode::Force)] {
        let (cluster, volume, uris) = attached(0, false);
        let source = connect(&cluster, 0, &uris);
        assert!(can_write(&cluster, &source));
        let uris = attach(&cluster, &volume, &[gateway, 1 - gateway], mode);
        let connect_target = || unchecked(&cluster, gateway, &uris[0].nqn(), another_host()).unwrap();
        let target = connect_target();
        assert_eq!(can_write(&cluster, &source), mode == AttachMode::Migrate);
        assert!(can_write(&cluster, &target) || can_write(&cluster, &connect_target()));
        assert!(!can_write(&cluster, &source));
    }
}

#[test]
fn a_host_keeps_its_attachment_before_the_upgrade_is_finished_and_after_it() {
    for (shared, stays) in [(false, false), (false, true), (true, false), (true, true)] {
        let cluster = Cluster::before_upgrade(0, Shape { gateways: 3, ..Shape::roomy(4) });
        let volume = cluster.create_volume("disk", 16, copies(3), shared);
        let uris = attach(&cluster, &volume, &[0, 1], AttachMode::Exclusive);
        let first = connect(&cluster, 0, &uris);
        assert!(can_write(&cluster, &first));
        let first = stays.then_some(first);
        cluster.restart(Controller(0));
        check_others_are_refused(&cluster, &uris, &[0, 1]);
        cluster.finish_upgrade();
        cluster.world.run_for(5 * SECOND);
        assert_eq!(cluster.report_on(&volume).attachments.all().any(|it| it.host.get().is_some()), stays);
        check_others_are_refused(&cluster, &uris, &[0, 1]);
        assert!(first.iter().all(|it| can_write(&cluster, it)));
        check_first_host_writes(&cluster, &uris);
    }
}

#[test]
fn an_nvme_host_s_attachment_is_not_served_over_nbd_to_another_address() {
    let (cluster, _, uris) = attached(0, false);
    let first = connect(&cluster, 0, &uris);
    let (address, export) =
        (Gateway(0).nbd_address(), format!("disk/{}", uris[0].nqn().rsplit(':').next().unwrap()));
    for (host, is_served) in [(cluster.process(Gateway(2)).host(), false), (cluster.world.host(), true)] {
        let client = cluster.wait("an answer", weir_nbd::Client::connect(&host, &address, &export));
        assert_eq!(client.is_ok(), is_served);
    }
    assert!(can_write(&cluster, &first));
}

/// A clone sends just what the host's second path would. Some of the machines have addresses in each subnet.
#[test]
fn an_undeclared_address_in_another_subnet_is_served_only_if_it_was_in_use_before_the_upgrade_was_finished() {
    for is_upgraded in [false, true] {
        let shape = Shape { gateways: 2, has_two_subnets: true, ..Shape::roomy(8) };
        let cluster = if is_upgraded { Cluster::new(0, shape) } else { Cluster::before_upgrade(0, shape) };
        let connect_from = |node, gateway: usize, nqn: &str| {
            let (host, address) = (cluster.process(Node(node)).host(), Gateway(gateway).nvme_address());
            cluster.wait("an answer", Path::connect(&host, &address, nqn, patient()))
        };
        let mut second_paths = Vec::new();
        for first in [0, 1] {
            let volume = cluster.create_volume(&format!("disk{first}"), 16, copies(3), false);
            let uris = attach(&cluster, &volume, &[0, 1], AttachMode::Exclusive);
            drop(connect(&cluster, first, &uris));
            let (second, nqn) = (1 - first, uris[0].nqn());
            second_paths.extend(
                (0..8).filter_map(|it| Some((connect_from(it, second, &nqn).ok()?, it, second, nqn.clone()))),
            );
        }
        assert_eq!(second_paths.len(), usize::from(!is_upgraded));
        for (path, node, gateway, nqn) in second_paths {
            cluster.finish_upgrade();
            cluster.world.run_for(5 * SECOND);
            assert!(can_write(&cluster, &path) && connect_from(node, gateway, &nqn).is_ok());
        }
    }
}

#[test]
fn an_nbd_client_of_another_machine_that_came_before_the_host_writes_no_more() {
    let (cluster, _, uris) = attached(0, false);
    let (elsewhere, address) = (cluster.process(Gateway(2)).host(), Gateway(0).nbd_address());
    let connect =
        || cluster.wait("an answer", weir_nbd::Client::connect(&elsewhere, &address, &uris[0].export));
    let early = connect().unwrap();
    let write = || cluster.wait("a write", early.write(0, vec![1; 4096].into()));
    write().unwrap();
    let path = unchecked(&cluster, 0, &uris[0].nqn(), patient()).unwrap();
    assert!(write().is_err() && connect().is_err());
    assert!(can_write(&cluster, &path));
}
