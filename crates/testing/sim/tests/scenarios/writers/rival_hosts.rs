//! Of two NVMe hosts on one attachment, the one that has written keeps the disk.

use std::pin::pin;

use weir_commands::volumes::AttachMode;
use weir_nvme::Status;
use weir_nvme::host::{Controller as Path, HostError, Options};
use weir_sim::Cluster;
use weir_sim::Machine::{Controller, Gateway};

use super::fences::{can_write, connect};
use super::nvme::{attach, attached, give_up_absent_hosts, patient, shut_down, unchecked};
use crate::SECOND;

const BLOCK: u32 = 4096;

fn another_host() -> Options {
    Options { host_nqn: "nqn.2027-01.example:other", ..patient() }
}

fn from_another_machine(cluster: &Cluster, nqn: &str) -> Path {
    let (host, address) = (cluster.process(Gateway(2)).host(), Gateway(1).nvme_address());
    cluster.wait("a path", Path::connect(&host, &address, nqn, another_host())).unwrap()
}

#[test]
fn a_second_nvme_host_on_an_attachment_writes_only_if_it_comes_after_the_first_has_gone() {
    for (shared, gateway) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let (cluster, _, uris) = attached(0, shared);
        let other = another_host();
        let connect_other = || unchecked(&cluster, gateway, &uris[0].nqn(), other).unwrap();
        let (first, early) = ([0, 1].map(|gateway| connect(&cluster, gateway, &uris)), connect_other());
        assert!(can_write(&cluster, &first[0]));
        assert!(!can_write(&cluster, &early), "both have written");
        cluster.restart(Controller(0));
        let late = connect_other();
        assert!(!can_write(&cluster, &late), "both have written after a failover");
        let refusal = cluster.wait("a write", late.write(0, vec![2; BLOCK as usize].into()));
        assert_eq!(refusal, Err(HostError::Failed(Status::RESERVATION_CONFLICT)));
        assert!(first.iter().all(|path| can_write(&cluster, path)));
        cluster.world.run_for(3 * SECOND);
        assert!(cluster.status().warnings.iter().any(|it| it.to_string().contains(other.host_nqn)));

        drop(first);
        cluster.world.run_for(SECOND);
        assert!(!can_write(&cluster, &early), "what it has read is out of date");
        assert!(can_write(&cluster, &connect_other()));
    }
}

#[test]
fn a_guest_migrates_to_another_nvme_host_that_uses_the_same_gateways() {
    for gateway in [0, 1] {
        let (cluster, volume, uris) = attached(0, false);
        let source = connect(&cluster, 0, &uris);
        assert!(can_write(&cluster, &source));
        let uris = attach(&cluster, &volume, &[gateway, 1 - gateway], AttachMode::Migrate);
        let other = another_host();
        let target = unchecked(&cluster, gateway, &uris[0].nqn(), other).unwrap();
        assert!(can_write(&cluster, &source));
        assert!(can_write(&cluster, &target), "the target has been taken for a second host");
        assert!(!can_write(&cluster, &source));
    }
}

#[test]
fn an_nvme_host_that_has_connected_again_keeps_its_attachment_before_its_next_write() {
    let (cluster, _, uris) = attached(0, false);
    assert!(can_write(&cluster, &connect(&cluster, 0, &uris)));
    let first = connect(&cluster, 0, &uris);
    cluster.world.run_for(10 * SECOND);
    let other = another_host();
    assert!(!can_write(&cluster, &unchecked(&cluster, 1, &uris[0].nqn(), other).unwrap()));
    assert!(can_write(&cluster, &first));
}

#[test]
fn an_nvme_host_that_only_reads_keeps_no_other_from_writing() {
    let (cluster, _, uris) = attached(0, false);
    let _reader = connect(&cluster, 0, &uris);
    cluster.world.run_for(20 * SECOND);
    let other = another_host();
    assert!(can_write(&cluster, &unchecked(&cluster, 1, &uris[0].nqn(), other).unwrap()));
}

#[test]
fn an_nvme_host_that_only_reads_keeps_no_other_from_writing_after_a_failover_either() {
    for (has_shut_down, restarted) in [(false, Controller(0)), (false, Gateway(0)), (true, Controller(0))] {
        let (cluster, _, uris) = attached(0, false);
        let connect_writer = || unchecked(&cluster, 0, &uris[0].nqn(), another_host()).unwrap();
        let writer = connect_writer();
        assert!(can_write(&cluster, &writer));
        if has_shut_down {
            shut_down(&cluster, writer)
        } else {
            drop(writer)
        }
        let reader = connect(&cluster, 0, &uris);
        cluster.world.run_for(50 * SECOND);
        cluster.restart(restarted);
        let _reader = if restarted == Gateway(0) { connect(&cluster, 0, &uris) } else { reader };
        cluster.world.run_for(5 * SECOND);
        assert!(can_write(&cluster, &connect_writer()), "the reader has the disk");
    }
}

#[test]
fn an_nvme_host_takes_over_from_one_that_has_crashed_and_still_seems_to_be_connected() {
    for gateway in [0, 1] {
        let (cluster, volume, uris) = attached(0, false);
        let (crashing, address, nqn) = (cluster.world.start("h1"), Gateway(0).nvme_address(), uris[0].nqn());
        let first = cluster
            .wait("a path", Path::connect(&crashing.host(), &address, &nqn, Options::default()))
            .unwrap();
        assert!(can_write(&cluster, &first));
        cluster.world.isolate("h1");
        give_up_absent_hosts(&cluster, &volume);
        let other = another_host();
        assert!(can_write(&cluster, &unchecked(&cluster, gateway, &nqn, other).unwrap()));
    }
}

#[test]
fn an_nvme_host_keeps_its_attachment_while_it_is_between_connections() {
    for case in 0..16 {
        let [shared, rests, fails_over, restarts] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let (cluster, _, uris) = attached(case, shared);
        let first = connect(&cluster, 0, &uris);
        cluster.world.run_for(u32::from(rests) * 20 * SECOND);
        assert!(can_write(&cluster, &first));
        if restarts {
            cluster.restart(Gateway(0));
        }
        drop(first);
        if fails_over {
            cluster.restart(Controller(0));
        }
        let back_at = cluster.world.host().now() + 15 * SECOND;
        let second = unchecked(&cluster, 1, &uris[0].nqn(), another_host()).unwrap();
        let mut write =
            pin!(async { while second.write(0, vec![2; BLOCK as usize].into()).await.is_err() {} });
        let has_written =
            cluster.world.try_block_on(back_at - cluster.world.host().now(), &mut write).is_some();
        assert!(!has_written, "the first host has lost its disk in case {case}");
        let first = connect(&cluster, 0, &uris);
        assert!(can_write(&cluster, &first) && !can_write(&cluster, &second), "in case {case}");
    }
}

#[test]
fn an_nvme_host_keeps_its_attachment_however_long_its_gateway_is_silent() {
    for (shared, silent_for) in [(false, 0), (false, 120), (true, 0), (true, 120)] {
        let (cluster, _, uris) = attached(0, shared);
        let first = connect(&cluster, 0, &uris);
        assert!(can_write(&cluster, &first));
        cluster.process(Gateway(0)).pause();
        cluster.world.run_for(silent_for * SECOND);
        let second = unchecked(&cluster, 1, &uris[0].nqn(), another_host()).unwrap();
        assert!(!can_write(&cluster, &second), "the first host has lost its disk");
        cluster.process(Gateway(0)).resume();
        cluster.world.run_for(10 * SECOND);
        assert!(can_write(&cluster, &connect(&cluster, 0, &uris)));
    }
}

#[test]
fn a_host_that_returns_after_it_has_been_taken_for_crashed_does_not_write_beside_its_successor() {
    let (cluster, _, uris) = attached(0, false);
    assert!(can_write(&cluster, &connect(&cluster, 0, &uris)));
    cluster.world.run_for(SECOND);
    let second = unchecked(&cluster, 1, &uris[0].nqn(), another_host()).unwrap();
    assert!(can_write(&cluster, &second));
    assert!(!can_write(&cluster, &connect(&cluster, 0, &uris)));
    assert!(can_write(&cluster, &second));
}

#[test]
fn two_hosts_with_one_nqn_do_not_both_write() {
    for (shared, gateway) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let (cluster, _, uris) = attached(0, shared);
        let (hosts, nqn) = (["h0", "h1"].map(|name| cluster.world.start(name)), uris[0].nqn());
        let [first, second] = [0, 1].map(|nth| {
            let (host, options) = (hosts[nth].host(), Options { host_id: nth as u128, ..patient() });
            [0, 1].map(|it| {
                cluster
                    .wait("a path", Path::connect(&host, &Gateway(it).nvme_address(), &nqn, options))
                    .unwrap()
            })
        });
        assert!(can_write(&cluster, &first[0]));
        assert!(!can_write(&cluster, &second[gateway]), "both have written");
        assert!(first.iter().all(|path| can_write(&cluster, path)));
    }
}

/// Linux before 6.5 draws an identifier for each path unless it is given one.
#[test]
fn a_host_changes_paths_and_reboots_whatever_identifiers_it_draws() {
    let (cluster, _, uris) = attached(0, false);
    let (crashing, nqn) = (cluster.world.start("h1"), uris[0].nqn());
    let paths = [0, 1].map(|it| {
        let options = Options { host_id: it as u128, ..Options::default() };
        cluster
            .wait("a path", Path::connect(&crashing.host(), &Gateway(it).nvme_address(), &nqn, options))
            .unwrap()
    });
    assert!([0, 1, 0].into_iter().all(|it| can_write(&cluster, &paths[it])));
    cluster.world.isolate("h1");
    assert!(can_write(&cluster, &unchecked(&cluster, 0, &nqn, Options { host_id: 7, ..patient() }).unwrap()));
}

#[test]
fn a_second_host_that_only_rests_does_not_get_the_disk_by_being_back_first() {
    for (shared, away_for) in [(false, 8), (false, 60), (true, 8), (true, 60)] {
        let (cluster, _, uris) = attached(0, shared);
        assert!(can_write(&cluster, &connect(&cluster, 0, &uris)));
        cluster.restart(Gateway(0));
        let _second = unchecked(&cluster, 0, &uris[0].nqn(), another_host()).unwrap();
        cluster.world.run_for(away_for * SECOND);
        assert!(can_write(&cluster, &connect(&cluster, 0, &uris)), "the first host has lost its disk");
    }
}

#[test]
fn an_nvme_host_keeps_its_attachment_however_long_it_is_away() {
    let (cluster, _, uris) = attached(0, false);
    assert!(can_write(&cluster, &connect(&cluster, 0, &uris)));
    cluster.world.run_for(SECOND);
    let second = from_another_machine(&cluster, &uris[0].nqn());
    can_write(&cluster, &second);
    assert!(can_write(&cluster, &connect(&cluster, 0, &uris)), "the first host has lost its disk");
}

#[test]
fn a_host_that_follows_one_which_has_vanished_waits_for_an_operator_and_status_says_so() {
    for shared in [false, true] {
        let (cluster, volume, uris) = attached(0, shared);
        let [first, standby] = [0, 1].map(|gateway| connect(&cluster, gateway, &uris));
        assert!(can_write(&cluster, &first));
        shut_down(&cluster, standby);
        drop(first);
        let second = from_another_machine(&cluster, &uris[0].nqn());
        for _ in 0..4 {
            let outcome = cluster.wait("a write", second.write(0, vec![2; BLOCK as usize].into()));
            assert_eq!(outcome, Err(HostError::Failed(Status::PATH_ERROR)));
        }
        assert!(cluster.status().warnings.iter().any(|it| it.to_string().contains("evict disk --all")));
        give_up_absent_hosts(&cluster, &volume);
        assert!(can_write(&cluster, &second));
    }
}

#[test]
fn a_host_that_removes_one_path_while_its_other_gateway_stalls_has_not_left() {
    for stall in [2, 60] {
        let (cluster, _, uris) = attached(0, false);
        let [first, standby] = [0, 1].map(|gateway| connect(&cluster, gateway, &uris));
        assert!(can_write(&cluster, &first));
        cluster.process(Gateway(0)).pause();
        shut_down(&cluster, standby);
        cluster.world.run_for(stall * SECOND);
        cluster.process(Gateway(0)).resume();
        cluster.world.run_for(10 * SECOND);
        drop(first);
        let second = from_another_machine(&cluster, &uris[0].nqn());
        assert!(!can_write(&cluster, &second), "the first host has lost its disk");
    }
}

#[test]
fn a_host_that_has_come_back_after_a_shutdown_is_awaited_again() {
    let (cluster, _, uris) = attached(0, false);
    let first = connect(&cluster, 0, &uris);
    assert!(can_write(&cluster, &first));
    shut_down(&cluster, first);
    drop(connect(&cluster, 0, &uris));
    assert!(!can_write(&cluster, &from_another_machine(&cluster, &uris[0].nqn())));
}

#[test]
fn a_host_that_reboots_with_a_new_nqn_gets_its_disk_back_unaided() {
    for has_written in [false, true] {
        let (cluster, _, uris) = attached(0, false);
        let before = connect(&cluster, 0, &uris);
        assert!(!has_written || can_write(&cluster, &before));
        cluster.world.run_for(10 * SECOND);
        drop(before);
        cluster.restart(Controller(0));
        assert!(can_write(&cluster, &unchecked(&cluster, 0, &uris[0].nqn(), another_host()).unwrap()));
    }
}

// It looks just like that host.
#[test]
#[should_panic(expected = "the first host has lost its disk")]
fn an_nvme_host_that_is_away_keeps_its_attachment_from_another_with_its_address() {
    let (cluster, _, uris) = attached(0, false);
    assert!(can_write(&cluster, &connect(&cluster, 0, &uris)));
    let second = unchecked(&cluster, 0, &uris[0].nqn(), another_host()).unwrap();
    assert!(!can_write(&cluster, &second), "the first host has lost its disk");
}

// They look just like one host that has two addresses.
#[test]
#[should_panic(expected = "both have written")]
fn two_hosts_with_one_nqn_and_one_identifier_do_not_both_write() {
    let (cluster, _, uris) = attached(0, false);
    let (hosts, address) = (["h0", "h1"].map(|name| cluster.world.start(name)), Gateway(0).nvme_address());
    let paths = hosts.each_ref().map(|it| {
        cluster.wait("a path", Path::connect(&it.host(), &address, &uris[0].nqn(), patient())).unwrap()
    });
    assert!(!paths.iter().all(|it| can_write(&cluster, it)), "both have written");
}

// They look just like one host that draws an identifier for each path.
#[test]
#[should_panic(expected = "both have written")]
fn two_hosts_with_one_nqn_and_no_gateway_in_common_do_not_both_write() {
    let (cluster, _, uris) = attached(0, false);
    let hosts = [0, 1].map(|it| {
        unchecked(&cluster, it, &uris[0].nqn(), Options { host_id: it as u128, ..patient() }).unwrap()
    });
    assert!(!hosts.iter().all(|it| can_write(&cluster, it)), "both have written");
}

#[test]
fn a_host_that_left_long_ago_does_not_hold_up_its_successor_at_a_fault() {
    for (shared, failed) in [(false, Gateway(1)), (true, Gateway(1)), (false, Controller(0))] {
        let (cluster, volume, uris) = attached(0, shared);
        assert!(can_write(&cluster, &connect(&cluster, 0, &uris)));
        give_up_absent_hosts(&cluster, &volume);
        cluster.world.run_for(2 * SECOND);
        let paths = [0, 1].map(|it| unchecked(&cluster, it, &uris[0].nqn(), another_host()).unwrap());
        cluster.world.run_for(60 * SECOND);
        cluster.process(failed).crash();
        assert!(can_write(&cluster, &paths[0]), "{failed} has failed");
    }
}

#[test]
fn a_host_with_a_new_nqn_gets_no_error_while_a_gateway_of_its_former_self_is_away() {
    let (cluster, _, uris) = attached(0, false);
    assert!(can_write(&cluster, &connect(&cluster, 0, &uris)));
    cluster.process(Gateway(0)).crash();
    let path = unchecked(&cluster, 1, &uris[0].nqn(), another_host()).unwrap();
    for _ in 0..4 {
        let outcome = cluster.wait("a write", path.write(0, vec![2; BLOCK as usize].into()));
        assert_eq!(outcome, Err(HostError::Failed(Status::PATH_ERROR)));
    }
    cluster.ensure_running(Gateway(0));
    cluster.world.run_for(40 * SECOND);
    assert!(can_write(&cluster, &path));
}
