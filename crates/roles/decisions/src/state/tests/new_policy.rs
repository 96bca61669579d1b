//! When a change of policy counts as being in force.

use weir_commands::volumes::ChangePolicy;
use weir_wire::control::{Notification, Purpose, Release};

use super::rig::*;

#[test]
fn an_owner_whose_cleaner_goes_on_under_the_old_policy_must_give_the_volume_up() {
    let mut rig = Rig::new(&[64; 5]);
    let (session, owned @ Owned { volume, epoch }) = rig.attach(copies(2));
    rig.open(owned, Purpose::Cleaning { cold: false }).unwrap();
    let change = ChangePolicy { name: "v".into(), policy: copies(3), seen: Default::default() };
    rig.cell.change_policy(change.clone()).unwrap();
    rig.flush();
    rig.fail_over_without_grace_period();
    rig.cell.change_policy(change).unwrap();
    rig.run(5.0);
    assert!(!rig.cell.is_policy_in_force(volume));
    let told = &rig.gateways[&session].1;
    assert!(told.iter().any(|told| matches!(told, Notification::HandOver(id, _) if *id == volume)));

    rig.cell.release(Release { volume, epoch });
    assert!(rig.cell.is_policy_in_force(volume));
    rig.take_over(session, volume, None);
    assert!(rig.cell.is_policy_in_force(volume) && rig.cell.extents.is_empty());
}
