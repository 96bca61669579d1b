//! Who is let in, and who keeps the next version from being switched on. A real test switches it on.

use weir_core::compat::VERSION;
use weir_wire::control::Join;
use weir_wire::upgrade::SwitchOn;

use super::rig::{Rig, copies};
use crate::records::{Key, Records, put};

const NEXT: u8 = VERSION + 1;

/// Leaves the cell as it is before `weir upgrade finish`.
pub(super) fn go_back_one_version(rig: &mut Rig) {
    let mut records = Records::default();
    rig.store.records.iter().for_each(|(key, value)| records.apply(key, Some(value)).unwrap());
    let mut cell = records.cell.unwrap();
    cell.cluster_version = Default::default();
    let (key, value) = put(Key::Cell, &cell);
    rig.store.records.insert(key.into(), value.unwrap());
    rig.fail_over();
    rig.run(0.2);
}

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

/// A controller of version 8 stops at a key that it does not know, even if that is only deleted.
#[test]
fn the_end_of_a_use_leaves_no_trace_in_the_store_before_version_9() {
    let mut rig = Rig::new(&[64; 3]);
    go_back_one_version(&mut rig);
    rig.attach(copies(2));
    rig.flush();
    let (name, address, software) = ("g0".to_owned(), "g0".to_owned(), Default::default());
    let (client_address, succession) = Default::default();
    rig.cell.join(Join { software, name, address, client_address, seen: None, succession }).unwrap();
    let changes = rig.cell.take_effects().changes;
    assert!(changes.iter().all(|(key, _)| !key.starts_with("u/")), "{changes:?}");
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
