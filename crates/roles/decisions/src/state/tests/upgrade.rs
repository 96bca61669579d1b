//! Who is let in, and who keeps the next version from being switched on. A real test switches it on.

use weir_commands::upgrade::SwitchOn;
use weir_core::compat::{self, ClusterVersion, VERSION};

use super::rig::Rig;
use crate::records::{CellRecord, Key, RecordError, Records};

const NEXT: u8 = VERSION + 1;

fn refusal(rig: &mut Rig) -> String {
    rig.cell.switch_on(SwitchOn { version: NEXT, cell: None }).unwrap_err().message
}

#[test]
fn a_node_that_is_away_is_remembered_to_be_behind_through_a_failover_until_it_is_forgotten() {
    let mut rig = Rig::new(&[64; 5]);
    rig.join("g0");
    for node in 1..5 {
        rig.nodes[node].beat.profile.software.version = NEXT;
        rig.restart(node);
    }
    rig.kill(0);
    rig.run(1.0);
    rig.fail_over();
    rig.run(10.0);
    let behind = format!(
        "controller c0 (version {VERSION}), node n0 (version {VERSION}, away), gateway g0 (version {VERSION})."
    );
    assert!(refusal(&mut rig).contains(&behind), "{}", refusal(&mut rig));

    rig.cell.forget_node("n0", false).unwrap();
    assert!(!refusal(&mut rig).contains("n0"));
    assert_eq!(rig.cell.status().upgrade.cluster_version.get(), VERSION);
}

#[test]
fn a_node_that_is_too_old_or_too_new_is_refused_with_both_numbers_and_status_says_so() {
    let mut rig = Rig::new(&[64; 3]);
    for version in [VERSION - 1, VERSION + 2] {
        let mut beat = rig.nodes[0].beat.clone();
        beat.profile.software.version = version;
        let why = rig.cell.heartbeat(beat).unwrap_err().to_string();
        assert!([version, VERSION].iter().all(|number| why.contains(&format!("version {number}"))), "{why}");
        assert!(rig.warns(&why));
    }
}

#[test]
fn a_store_or_a_backup_that_is_three_versions_behind_is_refused_with_the_step_to_take() {
    let rig = Rig::new(&[64; 3]);
    let mut records = Records::default();
    rig.store.records.iter().for_each(|(key, value)| records.apply(key, Some(value)).unwrap());
    records.cell.as_mut().unwrap().cluster_version = (VERSION - 3).try_into().unwrap();
    let why = records.check_release().unwrap_err().to_string();
    assert!(why.contains(&format!("install a release that has version {}", VERSION - 2)), "{why}");
}

#[test]
fn no_record_of_a_later_format_may_be_written_before_the_switch() {
    let mut rig = Rig::before_upgrade(&[64; 4]);
    rig.run(1.0);
    let [old, new] = [ClusterVersion::default(), ClusterVersion::OF_THIS_RELEASE]
        .map(|cluster_version| compat::encode(&CellRecord { cluster_version, ..CellRecord::default() }));
    let check = |value| rig.cell.check_storable([(&b"cell"[..], Some(value))].into_iter());
    assert_eq!((check(&old), check(&new)), (Ok(()), Err(RecordError::TooEarly(Key::Cell))));
}
