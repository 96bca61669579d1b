//! Mirrors at the limits of room, caps and quotas.

use weir_commands::mirrors::MirrorChange::{Demote, Force};
use weir_commands::snapshots::CreateSnapshots;
use weir_commands::tenants::{SetQuota, SetTenant, TenantQuota};
use weir_commands::volumes::CapVolume;
use weir_sim::Machine::Mover;
use weir_sim::Shape;
use weir_sim::mirrors::{EAST, Pair, WEST};
use weir_wire::types::usage::Caps;
use weir_wire::{ErrorCode, WarningCode};

use super::parts::{FAIL_BACK, PROMOTE};
use super::{MIB, check_is_exact, mirrored, shape, try_change, write};
use crate::{SECOND, plain_client};

fn pair_with_a_small_primary() -> Pair {
    let sized = |mebibytes| Shape { movers: 1, ..Shape::of_mebibytes(&[mebibytes; 5]) };
    let sites = Pair::sites(0, [sized(32), sized(128)]);
    let disks = vec![sites[EAST].create("a", 64 * MIB)];
    let pair = Pair::new(sites, disks);
    (0..32).for_each(|nth| write(&pair, &pair.disks[0], nth * MIB / 4, MIB / 4));
    check_is_exact(&pair);
    pair
}

/// A neighbour writes until it is refused.
fn fill_primary(pair: &Pair) {
    let east = &pair.sites[EAST];
    east.create("neighbour", 128 * MIB);
    let neighbour = plain_client(&east.cluster, 0, "neighbour");
    for at in (0..).step_by(MIB as usize / 4) {
        let mut data = vec![0; MIB as usize / 4];
        rand::RngCore::fill_bytes(&mut pair.host(EAST).rng(), &mut data);
        if pair.wait("a write", neighbour.write(at, data.into())).is_err() {
            return;
        }
    }
}

#[test]
fn a_full_site_switches_over_and_fails_back() {
    for is_orderly in [true, false] {
        let pair = pair_with_a_small_primary();
        let east = &pair.sites[EAST];
        fill_primary(&pair);
        let (names, seen) = (vec!["a@own".into()], Default::default());
        let take = CreateSnapshots { request: 1, names, together: false, unix_seconds: 0, seen };
        assert_eq!(east.cluster.ask(&take).unwrap_err().code, ErrorCode::NoSpace);
        let steps =
            if is_orderly { [(EAST, Demote), (WEST, PROMOTE)] } else { [(WEST, Force), (EAST, FAIL_BACK)] };
        steps.into_iter().for_each(|(site, change)| try_change(&pair, site, change).unwrap());
        assert!(pair.wait("a read", pair.read_volumes(WEST)) == pair.present_state());
    }
}

#[test]
fn a_full_cell_takes_a_stalled_mirror_s_snapshot_from_a_reader_that_hangs() {
    let pair = pair_with_a_small_primary();
    let east = &pair.sites[EAST].cluster;
    pair.sites[WEST].cluster.process(Mover(0)).pause();
    east.world.run_for(70 * SECOND);
    let snapshots = || pair.wait("a list", pair.snapshots(EAST));
    let reader = plain_client(east, 0, &snapshots()[0]);
    fill_primary(&pair);
    east.wait_until("the snapshot to go", || snapshots().is_empty());
    assert!(pair.wait("a read", reader.read(0, 4096)).is_err());
}

#[test]
fn a_guest_that_writes_at_its_cap_does_not_outrun_its_mirror() {
    let pair = mirrored();
    let east = &pair.sites[EAST].cluster;
    let caps = Caps { ops_per_second: 20.try_into().ok(), ..Caps::default() };
    east.ask(&CapVolume { name: "a".into(), caps, seen: Default::default() }).unwrap();
    for nth in 0..1200 {
        write(&pair, &pair.disks[0], nth * 7919 % 320 * (128 << 10), 4096);
        assert!(nth % 100 != 0 || !pair.wait("a report", pair.report(WEST)).is_overdue, "after {nth} writes");
    }
}

#[test]
fn a_standby_does_not_outgrow_its_tenant_s_quota() {
    let sites = Pair::sites(0, [shape(), shape()]);
    let disks = vec![sites[EAST].create("a", MIB)];
    let give = SetTenant { name: "a".into(), tenant: Some("red".into()), seen: Default::default() };
    sites[EAST].cluster.ask(&give).unwrap();
    let pair = Pair::new(sites, disks);
    let west = &pair.sites[WEST].cluster;
    let allow = |bytes| {
        let quota = TenantQuota { size_bytes: Some(bytes), ..Default::default() };
        west.ask(&SetQuota { tenant: "red".into(), quota }).unwrap()
    };
    allow(8 * MIB);
    check_is_exact(&pair);
    pair.sites[EAST].grow(&pair.disks[0], 15 * MIB);
    pair.note_state();
    west.world.run_for(20 * SECOND);
    assert_eq!(west.volumes()[0].info.size_bytes, MIB);
    assert!(west.status().warning(WarningCode::MirrorOverdue).unwrap().message.contains("quota"));
    allow(16 * MIB);
    check_is_exact(&pair);
}
