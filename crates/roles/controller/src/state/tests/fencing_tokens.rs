//! A later connection always gets a higher fencing token.

use weir_wire::control::Lookup;

use super::rig::*;

#[test]
fn tokens_rise_through_a_failover_however_many_were_issued() {
    let mut rig = Rig::new(&[64; 4]);
    rig.attach(copies(2));
    let token = |rig: &mut Rig| rig.cell.lookup(&Lookup::of("v")).map(|found| found.fencing_token);
    rig.cell.volumes.skip_fencing_tokens(u32::MAX.into());
    let earlier = (0..100).filter_map(|_| token(&mut rig)).max();
    rig.flush();
    rig.fail_over();
    let later = token(&mut rig).unwrap();
    assert!(Some(later) > earlier, "a later connection has a lower token: {later:?} after {earlier:?}");
}
