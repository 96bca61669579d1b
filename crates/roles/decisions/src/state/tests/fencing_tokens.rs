//! A later connection always gets a higher fencing token.

use weir_wire::control::{Lookup, ReportClients};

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

#[test]
fn an_answer_to_a_poll_of_a_lost_term_of_the_same_number_counts_for_no_other() {
    let mut rig = Rig::new(&[64; 4]);
    let (session, volume) = (rig.join("g0"), rig.create("v", copies(2)).unwrap());
    let number = rig.cell.cx.term;
    let [lost, poll] = [(); 2].map(|()| {
        rig.flush();
        rig.fail_over();
        rig.run(1.0);
        // The rig makes the next term's nonce from the true number.
        let true_number = std::mem::replace(&mut rig.cell.cx.term, number);
        let poll = rig.cell.begin_client_poll(vec![volume]);
        rig.cell.cx.term = true_number;
        poll
    });
    for (answered, is_answered) in [(lost, false), (poll, true)] {
        rig.cell.note_clients(ReportClients { session, poll: answered, clients: Vec::new() });
        assert_eq!(rig.cell.volumes.is_client_poll_answered(&rig.cell.sessions, poll), is_answered);
    }
}
