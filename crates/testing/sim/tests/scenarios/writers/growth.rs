//! No path of an NVMe host tells an older size than another has told.

use weir_nvme::Status;
use weir_nvme::host::HostError;
use weir_sim::Machine::{Controller, Gateway};

use super::nvme::{attached, grow, patient, unchecked};
use crate::SECOND;

const BLOCK: u32 = 4096;

#[test]
fn a_gateway_that_has_missed_a_growth_does_not_tell_the_old_size_under_any_lease() {
    for (seed, outage) in (0..6).map(|seed| (seed, [0, 1, 15][seed as usize % 3] * SECOND)) {
        let (cluster, _, uris) = attached(seed, false);
        let paths = [0, 1].map(|gateway| unchecked(&cluster, gateway, &uris[0].nqn(), patient()).unwrap());
        let ([first, standby], new_bytes) = (&paths, u64::from(128 * BLOCK));
        cluster.world.run_for(5 * SECOND);
        cluster.partition(Gateway(1), Controller(0));
        grow(&cluster, 128);
        cluster.wait_until("the first path's new size", || first.size_bytes() == new_bytes);
        cluster.process(Controller(0)).crash();
        cluster.world.run_for(outage);

        let asked = futures::future::join(standby.read(u64::from(100 * BLOCK), BLOCK), standby.rescan());
        let (read, size) = cluster.wait("a read and a scan", asked);
        let unsure = Some(HostError::Failed(Status::PATH_ERROR));
        assert_eq!((&read.err(), &size.err()), (&unsure, &unsure), "seed {seed}");
        cluster.heal();
        cluster.wait_until("the standby's new size", || standby.size_bytes() == new_bytes);
    }
}
