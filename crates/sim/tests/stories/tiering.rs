//! What goes to flash, where no node ever stalls.

use weir_sim::{Cluster, Shape};

use crate::{SECOND, replicated};

fn caching(cluster: &Cluster) -> Vec<String> {
    let nodes = cluster.status().nodes.into_iter().filter(|node| node.load.cached_bytes > 0);
    let mut names: Vec<_> = nodes.map(|node| node.name).collect();
    names.sort();
    names
}

/// Gateway i shares a machine with node i, and gateway 4 + i only a rack.
#[test]
fn only_the_copy_beside_a_reader_is_promoted_wherever_the_reader_goes() {
    for seed in 0..8 {
        let cluster = Cluster::new(seed, Shape { gateways: 9, ..Shape::roomy(4) });
        let volume = replicated(&cluster, 3, 4096);
        cluster.attach(&volume, 8).write(0..64);
        let (homes, mut owner) = (cluster.first_homes(), 8);
        cluster.world.run_for(120 * SECOND);
        // What was written is kept by the copy that its writer would read. Gateway 8 shares a rack with node 0.
        let mut expected = vec![format!("n{}", if homes.contains(&0) { 0 } else { homes[0] })];
        assert_eq!(caching(&cluster), expected);

        for reader in [homes[2], 4 + homes[1]] {
            let guest = cluster.attach(&volume, reader);
            cluster.stop_gateway(std::mem::replace(&mut owner, reader));
            (0..100).for_each(|_| guest.verify(0..1));
            cluster.world.run_for(SECOND);
            // The last reader's copy stays until its room is needed.
            expected.push(format!("n{}", reader % 4));
            expected.sort();
            expected.dedup();
            assert_eq!(caching(&cluster), expected, "seed {seed}");
        }
    }
}
