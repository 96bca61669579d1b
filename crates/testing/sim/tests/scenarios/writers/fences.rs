//! A client whose right has ended neither reads nor writes, and a gateway without a lease vouches for nothing.

use futures::FutureExt;
use futures::future::join_all;
use weir_nvme::Status;
use weir_nvme::host::{Controller as Path, HostError};
use weir_sim::Machine::{Controller, Gateway};
use weir_sim::{Cluster, Uri};
use weir_wire::admin::{AttachMode, CapVolume, EvictClients, ListClients};
use weir_wire::usage::Caps;
use weir_wire::writers::Whom;

use super::nvme::{attach, attached, grow, patient, unchecked};
use crate::SECOND;

const BLOCK: u32 = 4096;

fn connect(cluster: &Cluster, gateway: usize, uris: &[Uri]) -> Path {
    unchecked(cluster, gateway, &uris[0].nqn(), patient()).unwrap()
}

/// A write that is sent back is tried again.
fn can_write(cluster: &Cluster, path: &Path) -> bool {
    (0..3).any(|_| cluster.wait("a write", path.write(0, vec![1; BLOCK as usize].into())).is_ok())
}

/// It looks only after a wait, since a read would fence the log.
#[test]
fn writes_that_wait_for_a_cap_do_not_land_once_their_attachment_has_ended() {
    const RATE: u32 = 2;
    let (cluster, volume, uris) = attached(0, false);
    let caps = Caps { ops_per_second: 2.try_into().ok(), ..Caps::default() };
    cluster.ask(&CapVolume { name: "disk".into(), caps, seen: Default::default() }).unwrap();
    let (old, host) = (connect(&cluster, 0, &uris), cluster.world.host());
    assert!(can_write(&cluster, &old));
    let began = host.now();
    let writes = (0..64).map(|block| old.write(u64::from(block * BLOCK), vec![7; BLOCK as usize].into()));
    let mut writes = join_all(writes).boxed_local();
    assert!(cluster.wait("a second", host.timeout(SECOND, &mut writes)).is_err());
    (0..3).for_each(|gateway| cluster.partition(Gateway(gateway), Controller(0)));
    let uris = attach(&cluster, &volume, &[2], AttachMode::Force);
    let allowed = ((host.now() - began + 2 * SECOND) * RATE).as_secs() as usize;
    cluster.world.run_for(40 * SECOND);
    cluster.heal();
    cluster.world.run_for(5 * SECOND);

    let data = cluster.wait("a read", connect(&cluster, 2, &uris).read(0, 64 * BLOCK)).unwrap();
    let landed = data.chunks(BLOCK as usize).filter(|block| block[0] == 7).count();
    assert!((1..=allowed).contains(&landed) && allowed < 40, "{landed} have landed, and {allowed} may have");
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
        crate::cut_off(&cluster, Controller(0));
        cluster.world.run_for(15 * SECOND);

        let read = cluster.wait("a read", cluster.world.host().timeout(20 * SECOND, second.read(0, BLOCK)));
        assert!(!matches!(read, Ok(Ok(_))), "the target is at g{gateway}");
    }
}

#[test]
fn an_eviction_finds_a_host_whose_session_has_been_reopened_since_it_was_listed() {
    for shared in [false, true] {
        let (cluster, volume, uris) = attached(0, shared);
        let paths = [0, 1].map(|gateway| connect(&cluster, gateway, &uris));
        let volumes = vec![cluster.report_on(&volume).info.id];
        let listed = cluster.ask(&ListClients { volumes: volumes.clone() }).clients;
        assert!(paths.iter().all(|path| can_write(&cluster, path)));
        let whom = Whom::Connections(listed.iter().filter_map(|(_, client)| client.fencing_token).collect());
        cluster.ask(&EvictClients { volumes, whom });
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
