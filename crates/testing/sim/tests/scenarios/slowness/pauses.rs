//! Flushes and merges wait for a node that pauses, and leave one that has stopped.

use rand::Rng;
use weir_core::Policy;
use weir_core::size::MIB;
use weir_host::Task;
use weir_sim::Machine::Node;
use weir_sim::{Cluster, Shape};
use weir_wire::types::Counters;

use crate::{MILLISECOND, SECOND, plain_client};

const VOLUME_BYTES: u64 = 32 * MIB;

/// Its two volumes are written over and over, and their logs are flushed after a second.
fn busy_cell() -> (Cluster, Vec<Task>) {
    let shape = Shape {
        spindles: 2,
        max_extent_slots: 512,
        flash_bytes: 32 * MIB,
        encode_after: SECOND,
        ..Shape::of_mebibytes(&[256; 10])
    };
    let cluster = Cluster::new(1, shape);
    let write = |nth: usize| {
        let (name, policy) = (format!("v{nth}"), Policy::with_usual_stripe(3).unwrap());
        cluster.create_volume(&name, (VOLUME_BYTES / 4096) as u32, policy, false);
        let (client, host) = (plain_client(&cluster, 0, &name), cluster.world.host());
        cluster.world.host().spawn_scoped(async move {
            loop {
                let mut data = vec![0; MIB as usize / 8];
                host.rng().fill(&mut data[..]);
                let offset = host.random() % (VOLUME_BYTES / data.len() as u64) * data.len() as u64;
                client.write(offset, data.into()).await.unwrap();
                host.sleep(20 * MILLISECOND).await;
            }
        })
    };
    let writers = (0..2).map(write).collect();
    cluster.world.run_for(5 * SECOND);
    (cluster, writers)
}

fn counted_in(cluster: &Cluster, seconds: u32) -> Counters {
    let before = cluster.status().counters;
    cluster.world.run_for(seconds * SECOND);
    cluster.status().counters.since(before)
}

#[test]
fn flushes_and_merges_do_nothing_twice_for_nodes_that_keep_pausing() {
    let (cluster, _writers) = busy_cell();
    let _pauses = [0, 1, 2].map(|node| cluster.stutter(node, 150 * MILLISECOND, 400 * MILLISECOND));
    let counted = counted_in(&cluster, 20);
    let moved = (counted.flushed_bytes + counted.cleaned_bytes) as f64;
    let (read, written) =
        (counted.asked_for_rewriting_bytes as f64 / moved, counted.rewritten_bytes as f64 / moved);
    println!("for each of {moved} bytes, {read:.2} were read and {written:.2} written");
    assert!(moved > counted.client_written_bytes as f64 / 2.0, "{counted:?}");
    assert!(read < 1.2 && written < 1.65, "{counted:?}");
}

#[test]
fn flushes_go_on_without_a_node_that_stays_frozen() {
    let (cluster, _writers) = busy_cell();
    cluster.process(Node(0)).pause();
    cluster.world.run_for(3 * SECOND);
    let counted = counted_in(&cluster, 5);
    assert!(counted.flushed_bytes > counted.client_written_bytes / 2, "{counted:?}");
}
