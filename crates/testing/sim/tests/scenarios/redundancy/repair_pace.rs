//! Repair keeps its bound however busy clients are, and leaves them most of the disks. A scrub ends too.

use std::time::Duration;

use futures::future::join_all;
use weir_commands::admin::StartScrub;
use weir_core::Policy;
use weir_sim::{Cluster, RebuildTrial, Shape};

use crate::{SECOND, plain_client, replicated};

/// What status adds to every bound for noticing, planning and retrying.
const SLACK: Duration = Duration::from_secs(5);

#[test]
fn saturated_spindles_leave_repair_its_bound_and_clients_nearly_half() {
    for policy in [Policy::new(2, None), Policy::with_usual_stripe(3)].map(Result::unwrap) {
        let figures =
            RebuildTrial { policy, nodes: 7, spindles: 1, user_mib: 384, readers: 48, pause: Duration::ZERO }
                .run();
        let [before, during] = figures.reads_per_second;
        assert!(figures.took + SLACK <= figures.bound && during > 0.45 * before, "{policy}: {figures:?}");
    }
}

#[test]
fn status_says_what_keeps_the_spindles_busy() {
    let cluster = Cluster::new(1, Shape { flash_bytes: 1 << 20, ..Shape::of_mebibytes(&[128; 4]) });
    let busiest_cause = || {
        let load = cluster.status().nodes[0].load;
        let shares = load.spindle_shares.get().unwrap().by_name();
        assert!(
            (shares.iter().map(|it| it.1).sum::<f32>() - load.spindle_busy_share).abs() < 0.02,
            "{load:?}"
        );
        shares
            .into_iter()
            .max_by(|one, other| one.1.total_cmp(&other.1))
            .filter(|it| it.1 > 0.0)
            .map(|it| it.0)
    };
    cluster.attach(&replicated(&cluster, 3, 8192), 0).write(0..8192);
    cluster.wait_until("destaging to show", || busiest_cause() == Some("destaging"));
    cluster.world.run_for(60 * SECOND);
    cluster.tell(StartScrub);
    cluster.wait_until("the scrub to show", || busiest_cause() == Some("scrub"));
}

#[test]
fn a_scrub_of_small_pieces_ends_in_two_minutes_while_clients_keep_the_spindles_busy() {
    let shape = Shape { max_extent_slots: 4, ..Shape::of_mebibytes(&[128; 4]) };
    scrub_beside_busy_clients(shape, 120);
}

/// It reads everything twice, with only its share of the spindles.
#[test]
fn a_scrub_that_also_compares_copies_ends_while_clients_keep_the_spindles_busy() {
    scrub_beside_busy_clients(
        Shape { checks_jobs: true, max_extent_slots: 64, ..Shape::of_mebibytes(&[128; 4]) },
        24,
    );
}

fn scrub_beside_busy_clients(shape: Shape, seconds: u32) {
    const BLOCKS: u32 = 12_288;
    let cluster = Cluster::new(1, Shape { flash_bytes: 1 << 20, ..shape });
    cluster.attach(&replicated(&cluster, 2, BLOCKS), 0).write(0..BLOCKS);
    cluster.world.run_for(60 * SECOND);
    cluster.scrub();

    let (host, client) = (cluster.world.host(), plain_client(&cluster, 0, "disk"));
    let read = async |_| loop {
        client.read(host.random() % u64::from(BLOCKS) * 4096, 4096).await.unwrap();
        host.sleep(SECOND / 20).await;
    };
    let pass = cluster.ask(&StartScrub);
    cluster.world.try_block_on(seconds * SECOND, join_all((0..64).map(read)));
    assert!(
        cluster.status().scrub.finished_pass >= pass,
        "the scrub has not ended: {:?}",
        cluster.status().scrub
    );
}
