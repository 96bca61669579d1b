use weir_commands::tenants::SetTenant;
use weir_commands::volumes::{AttachMode, AttachmentChange, ChangeAttachments, CreateVolumes};
use weir_core::SessionId;
use weir_core::compat::Added;
use weir_core::size::{GIB, TIB};
use weir_wire::ErrorCode;
use weir_wire::control::{
    Claim, Claimed, Cursor, Lookup, Notification, Opened, Purpose, Refusal, Release, Renew,
};
use weir_wire::types::writers::{Attachment, AttachmentId, ConnectionId};

use super::rig::*;

fn connect(rig: &mut Rig) -> Option<ConnectionId> {
    rig.cell
        .lookup(&Lookup::of("v"))
        .map(|found| ConnectionId { fencing_token: found.fencing_token, attachment: None })
}

fn claim_held(rig: &mut Rig, session: SessionId, owned: Owned, writer: Option<ConnectionId>) -> Claimed {
    let claim = Claim {
        session,
        volume: owned.volume,
        held: Some(owned.epoch),
        seen: None,
        writer,
        claimant: Default::default(),
    };
    let claimed = rig.cell.claim(claim).unwrap();
    rig.flush();
    claimed
}

fn release(rig: &mut Rig, Owned { volume, epoch }: Owned) {
    rig.cell.release(Release { volume, epoch });
}

#[test]
fn a_volume_is_taken_only_after_the_lease_and_the_old_owner_can_then_change_nothing() {
    let mut rig = Rig::new(&[64; 3]);
    let (old, owned) = rig.attach(copies(2));
    let (extent, _) = rig.open(owned, Purpose::Writes).unwrap();
    let (new, fencing_token) = (rig.join("g1"), connect(&mut rig));
    rig.gateways.remove(&old);
    rig.run(6.3);
    assert!(matches!(rig.claim(new, owned.volume, fencing_token), Claimed::Wait));
    rig.run(0.2);
    rig.take_over(new, owned.volume, fencing_token);

    assert_eq!(rig.renew(old), Err(Refusal::SessionEnded));
    assert_eq!(rig.seal(owned, extent.number, 1), Err(Refusal::NotOwner));
    let (commit, open) = (rig.commit_call(owned, vec![]), rig.open_call(owned, Purpose::Writes));
    assert_eq!(rig.cell.commit(commit), Err(Refusal::NotOwner));
    assert_eq!(rig.cell.open(open).unwrap_err(), Refusal::NotOwner);
}

/// The owner's last renewal was just now. Its volume is kept for the whole lease, and for at most `extra` more.
fn assert_lease_is_waited_out(rig: &mut Rig, owned: Owned, failovers: &[u32], extra: f64) {
    rig.gateways.clear();
    let new = rig.join("g1");
    rig.flush();
    for tick in 0..64 {
        if failovers.contains(&tick) {
            rig.fail_over();
        }
        rig.run(0.1);
        assert!(
            matches!(rig.claim(new, owned.volume, None), Claimed::Elsewhere { .. }),
            "after {tick} ticks"
        );
    }
    rig.run(extra);
    rig.take_over(new, owned.volume, None);
}

#[test]
fn a_new_controller_waits_out_all_that_may_be_left_of_a_lease_whenever_it_takes_over() {
    for tick in 0..64 {
        let mut rig = Rig::new(&[64; 3]);
        let (_, owned) = rig.attach(copies(2));
        assert_lease_is_waited_out(&mut rig, owned, &[tick], if tick == 0 { 0.1 } else { 1.0 });
    }
}

#[test]
fn a_new_controller_waits_a_whole_lease_for_a_gateway_that_was_silent_and_has_renewed_since() {
    for failovers in [0, 1] {
        let mut rig = Rig::new(&[64; 3]);
        let (old, owned) = rig.attach(copies(2));
        rig.gateways.clear();
        rig.run(20.0);
        (0..failovers).for_each(|_| rig.fail_over());
        rig.renew(old).unwrap();
        rig.flush();
        assert_lease_is_waited_out(&mut rig, owned, &[0], 0.1);
    }
}

#[test]
fn a_controller_that_was_paused_for_longer_than_a_lease_listens_before_it_deposes_anyone() {
    let mut rig = Rig::new(&[64; 3]);
    let (old, owned) = rig.attach(copies(2));
    let new = rig.join("g1");
    rig.cell.advance(rig.cell.cx.now + 3 * weir_wire::types::LEASE, rig.store.metadata_version);
    rig.cell.tick();
    assert!(matches!(rig.claim(new, owned.volume, None), Claimed::Elsewhere { .. }));
    assert_eq!(rig.renew(old), Ok(()));
}

#[test]
fn a_gateway_that_was_cut_off_keeps_the_volumes_that_nobody_asked_for() {
    let mut rig = Rig::new(&[64; 3]);
    let (session, owned) = rig.attach(copies(2));
    rig.gateways.clear();
    rig.run(60.0);
    assert_eq!(rig.renew(session), Ok(()));
    assert!(matches!(claim_held(&mut rig, session, owned, None), Claimed::Kept));
}

#[test]
fn a_rolled_back_store_hands_no_old_checkpoint_to_a_gateway_that_knows_better() {
    let mut rig = Rig::new(&[64; 3]);
    let (session, owned) = rig.attach(copies(2));
    let backup = rig.store.clone();
    rig.write(owned, 1);
    let seen = Some(std::mem::replace(&mut rig.store, backup).metadata_version);
    rig.fail_over();
    let claim =
        Claim { session, volume: owned.volume, held: None, writer: None, seen, claimant: Default::default() };
    assert_eq!(rig.cell.claim(claim).unwrap_err(), Refusal::StaleStore);
}

/// Half of the nodes are lost, one by one. After a blackout, all of the others return but one.
fn is_granted_after_losses_and_a_blackout(nodes: usize) -> bool {
    let mut rig = Rig::new(&vec![64; nodes]);
    rig.cell.cx.config.after_blackout = weir_core::AfterBlackout::GoOn;
    let (session, owned) = rig.attach(copies(2));
    for node in 0..nodes / 2 {
        rig.kill(node);
        rig.run(60.0);
    }
    (nodes / 2..nodes).for_each(|node| rig.kill(node));
    rig.fail_over();
    rig.run(60.0);
    assert!(matches!(rig.claim(session, owned.volume, None), Claimed::Wait));
    (nodes / 2..nodes - 1).for_each(|node| rig.restart(node));
    rig.run(1.0);
    matches!(rig.claim(session, owned.volume, None), Claimed::Granted(_))
}

#[test]
fn nodes_whose_loss_a_quorum_has_saved_hold_up_no_grant_but_one_must_have_spoken() {
    assert!(is_granted_after_losses_and_a_blackout(8));
}

#[test]
fn a_cell_that_has_shrunk_to_three_waits_for_one_node_after_a_blackout_as_one_does_that_has_always_had_three()
{
    assert!(!is_granted_after_losses_and_a_blackout(6));
}

/// They may have come back and taken writes, in a history that the store has lost.
#[test]
fn nodes_whose_loss_no_quorum_has_saved_are_waited_for() {
    let mut rig = Rig::new(&[64; 4]);
    rig.cell.cx.config.after_blackout = weir_core::AfterBlackout::GoOn;
    let (session, owned) = rig.attach(copies(2));
    (0..4).for_each(|node| rig.kill(node));
    rig.run(60.0);
    rig.fail_over();
    for node in 0..3 {
        rig.run(60.0);
        assert!(matches!(rig.claim(session, owned.volume, None), Claimed::Wait));
        rig.restart(node);
    }
    rig.hear_nodes();
    assert!(matches!(rig.claim(session, owned.volume, None), Claimed::Granted(_)));
}

#[test]
fn a_node_that_came_back_empty_stays_unheard_through_failovers_until_it_is_forgotten() {
    let mut rig = Rig::new(&[64; 3]);
    let (session, owned) = rig.attach(copies(2));
    rig.kill(0);
    rig.wipe(1);
    for _ in 0..2 {
        rig.fail_over();
        rig.run(60.0);
        assert!(matches!(rig.claim(session, owned.volume, None), Claimed::Wait));
        assert!(rig.warns("Start n0,") && rig.warns("the former disks of n1"));
    }
    assert_eq!(rig.cell.forget_node("n2", false).unwrap_err().code, ErrorCode::NodeRunning);
    ["n0", "n1"].into_iter().for_each(|name| rig.cell.forget_node(name, false).unwrap());
    rig.run(1.0);
    assert!(matches!(rig.claim(session, owned.volume, None), Claimed::Granted(_)));
}

#[test]
fn nodes_that_do_not_return_from_a_power_cut_hold_up_grants_until_they_are_forgotten() {
    let mut rig = Rig::new(&[64; 8]);
    let (session, owned) = rig.attach(copies(3));
    (0..3).for_each(|node| rig.kill(node));
    (3..8).for_each(|node| rig.restart(node));
    rig.fail_over();
    rig.run(900.0);
    assert!(matches!(rig.claim(session, owned.volume, None), Claimed::Wait));
    ["n0", "n1", "n2"].into_iter().for_each(|name| rig.cell.forget_node(name, false).unwrap());
    rig.run(1.0);
    assert!(matches!(rig.claim(session, owned.volume, None), Claimed::Granted(_)));
}

#[test]
fn nodes_that_were_drained_and_switched_off_hold_up_no_grant_beyond_the_grace_period() {
    let mut rig = Rig::new(&[64; 7]);
    let (session, owned) = rig.attach(copies(2));
    for node in 0..2 {
        rig.cell.drain_node(&format!("n{node}")).unwrap();
        rig.run(1.0);
    }
    (0..2).for_each(|node| rig.kill(node));
    rig.fail_over_without_grace_period();
    rig.hear_nodes();
    assert!(matches!(rig.claim(session, owned.volume, None), Claimed::Granted(_)));
}

#[test]
fn a_live_owner_hands_over_and_the_volume_is_kept_for_the_writer_that_asked() {
    let mut rig = Rig::new(&[64; 3]);
    let (old, owned) = rig.attach(copies(2));
    let (new, fencing_token) = (rig.join("g1"), connect(&mut rig));
    assert!(matches!(rig.claim(new, owned.volume, fencing_token), Claimed::Wait));
    rig.renew(old).unwrap();
    assert!(matches!(rig.gateways[&old].1[..], [Notification::HandOver(_, epoch)] if epoch == owned.epoch));
    release(&mut rig, owned);
    assert!(matches!(rig.claim(old, owned.volume, None), Claimed::Wait));
    let taken = rig.take_over(new, owned.volume, fencing_token);
    release(&mut rig, owned);
    assert!(matches!(claim_held(&mut rig, new, taken, fencing_token), Claimed::Kept));
}

#[test]
fn once_a_newer_connection_has_written_older_ones_never_write_again() {
    let mut rig = Rig::new(&[64; 3]);
    let (first, owned) = rig.attach(copies(2));
    let second = rig.join("g1");
    let [oldest, older, outdated] = [(); 3].map(|()| connect(&mut rig));
    assert!(matches!(claim_held(&mut rig, first, owned, older), Claimed::Kept));
    rig.fail_over_without_grace_period();
    rig.run(0.1);
    assert!(matches!(rig.claim(second, owned.volume, oldest), Claimed::Refused(_)));
    assert!(matches!(rig.claim(second, owned.volume, outdated), Claimed::Refused(_)));

    let [middle, newer] = [(); 2].map(|()| connect(&mut rig));
    release(&mut rig, owned);
    let owned = rig.take_over(second, owned.volume, newer);
    assert!(matches!(claim_held(&mut rig, second, owned, middle), Claimed::Refused(_)));
    assert!(matches!(rig.claim(first, owned.volume, older), Claimed::Refused(_)));

    // That holds even after the volume has come back to its gateway.
    let newest = connect(&mut rig);
    assert!(newest.unwrap().fencing_token > newer.unwrap().fencing_token);
    release(&mut rig, owned);
    let owned = rig.take_over(first, owned.volume, newest);
    assert!(matches!(claim_held(&mut rig, first, owned, older), Claimed::Refused(_)));
}

#[test]
fn a_successor_gets_the_checkpoint_and_the_log_but_not_the_cleaners_unfinished_work() {
    let mut rig = Rig::new(&[64; 3]);
    let (session, owned) = rig.attach(copies(2));
    let (log, _) = rig.open(owned, Purpose::Writes).unwrap();
    let (cleaned, _) = rig.open(owned, Purpose::Cleaning { cold: false }).unwrap();
    let (early, late) = (rig.commit_call(owned, vec![]), rig.commit_call(owned, vec![log.number]));
    rig.cell.commit(late.clone()).unwrap();
    rig.flush();
    rig.fail_over_without_grace_period();
    rig.cell.commit(early).unwrap();
    rig.take_over(session, owned.volume, None);
    rig.fail_over_without_grace_period();

    rig.hear_nodes();
    let Claimed::Granted(attachment) = rig.claim(session, owned.volume, None) else { panic!("not granted") };
    assert_eq!((attachment.checkpoint, attachment.extents), (late.checkpoint, vec![log]));
    assert!(attachment.next_extent > cleaned.number);
    rig.run(1.0);
    rig.assert_at_rest();
}

#[test]
fn a_repeated_open_returns_the_same_extent_and_a_late_one_opens_nothing() {
    let mut rig = Rig::new(&[64; 3]);
    let (_, owned) = rig.attach(copies(2));
    let (late, open) = (rig.open_call(owned, Purpose::Writes), rig.open_call(owned, Purpose::Writes));
    let layouts = [open.clone(), open.clone()].map(|call| match rig.cell.open(call) {
        Ok(Opened::Extent { extent, .. }) => extent.layout,
        other => panic!("{other:?}"),
    });
    assert_eq!(layouts[0], layouts[1]);
    assert!(matches!(rig.seal(owned, open.number, SLOTS + 1), Err(Refusal::Invalid(_))));
    rig.seal(owned, open.number, 0).unwrap();
    rig.fail_over();
    for call in [late, open] {
        assert!(matches!(rig.cell.open(call), Ok(Opened::Wait { .. })));
    }
}

#[test]
fn a_dead_gateways_volume_with_an_open_extent_is_offered_for_adoption_after_the_lease() {
    let mut rig = Rig::new(&[64; 3]);
    let (dead, owned) = rig.attach(copies(2));
    let idle = rig.create("idle", copies(2)).unwrap();
    rig.take_over(dead, idle, None);
    rig.open(owned, Purpose::Writes).unwrap();
    let live = rig.join("g1");
    rig.gateways.remove(&dead);
    rig.run(6.0);
    assert!(rig.gateways[&live].1.is_empty());
    rig.run(2.0);
    assert!(matches!(&rig.gateways[&live].1[..], [Notification::Adopt(info)] if info.id == owned.volume));
}

#[test]
fn bad_volumes_get_clear_errors_and_a_repeated_call_is_no_clash() {
    let mut rig = Rig::new(&[64; 3]);
    let mut create = |request, names: &[&str], size_bytes, count| {
        let names = names.iter().map(|name| name.to_string()).collect();
        rig.cell.create_volumes(CreateVolumes {
            tenant: None,
            cell: None,
            request,
            names,
            size_bytes,
            policy: copies(count),
            shared: false,
            stays_uncompressed: Default::default(),
            flash: Default::default(),
            filled_by: Default::default(),
        })
    };
    assert_eq!(create(1, &["a", "b"], GIB, 2), Ok(()));
    assert_eq!(create(1, &["a", "b"], GIB, 2), Ok(()));
    for (names, size_bytes, count, complaint) in [
        (&["c", "b"][..], GIB, 2, "volume 'b' exists"),
        (&["c", "c"], GIB, 2, "named twice"),
        (&["c/d"], GIB, 2, "not a volume name"),
        (&["c"], 1000, 2, "multiple of 512"),
        (&["c"], 65 * TIB, 2, "up to 64.0 TiB"),
        (&["c"], GIB, 3, "3 copies need 4 failure domains"),
    ] {
        assert!(create(2, names, size_bytes, count).unwrap_err().message.contains(complaint), "{complaint}");
    }
    assert!(rig.cell.delete_volumes(&["a".into(), "c".into()]).is_err());
    assert_eq!(rig.cell.volumes.names(), ["a", "b"]);
}

#[test]
fn a_tenant_s_lookup_of_another_s_volume_finds_nothing_and_is_no_use_of_it() {
    let mut rig = Rig::new(&[64; 3]);
    let volume = rig.create("v", copies(2)).unwrap();
    rig.cell
        .set_tenant(&SetTenant { name: "v".into(), tenant: Some("red".into()), seen: Default::default() })
        .unwrap();
    let session = rig.join("g0");
    for (tenant, is_its_own) in [("blue", false), ("red", true)] {
        let session = Added::always(session);
        let found = rig.cell.lookup(&Lookup { tenant: Some(tenant.into()), session, ..Lookup::of("v") });
        assert_eq!(
            (found.is_some(), rig.cell.check_unused(&[volume], "").is_err()),
            (is_its_own, is_its_own)
        );
    }
}

#[test]
fn a_detach_waits_through_a_failover_until_its_gateway_has_disconnected_the_host_or_has_no_session() {
    for answers in [true, false] {
        let mut rig = Rig::new(&[1024; 4]);
        rig.cell.cx.config.checks_jobs = true;
        let ([own, other], volume) =
            (["g0", "g1"].map(|name| rig.join(name)), rig.create("v", copies(2)).unwrap());
        let attachment = Attachment::at(AttachmentId(1), "g0".into(), "".into(), false);
        rig.gateways.clear();
        let changes = [AttachmentChange::Attach(attachment, AttachMode::Exclusive), AttachmentChange::Detach];
        for (revision, change) in (0..).zip(changes) {
            rig.cell.change_attachments(&ChangeAttachments { volume, revision, change }).unwrap();
        }
        rig.flush();
        rig.fail_over();
        rig.renew(other).unwrap();
        rig.run(1.0);
        assert!(!rig.cell.is_fenced(volume));
        match answers {
            true => rig.renew(own).unwrap(),
            false => rig.run(15.0),
        }
        assert!(rig.cell.is_fenced(volume));
        assert_eq!(rig.cell.sessions.contains_key(&own), answers);
    }
}

#[test]
fn a_detach_that_was_decided_on_attachments_which_the_store_has_lost_is_refused() {
    let writers = crate::records::Writers::default();
    for (revision, is_done) in [(0, true), (1, false)] {
        assert_eq!(writers.changed(&AttachmentChange::Detach, revision, Default::default()).is_ok(), is_done);
        assert_eq!(writers.changed_while_shared(&AttachmentChange::Detach, revision).is_ok(), is_done);
    }
}

#[test]
fn a_tenure_outlasts_a_failover_and_many_leases_but_only_for_the_same_claimant() {
    let mut rig = Rig::new(&[64; 5]);
    let (session, volume) = (rig.join("g0"), rig.create("v", copies(3)).unwrap());
    let tenure_of = |rig: &mut Rig, claimant| {
        rig.run(12.0);
        let claimant = Added::always(claimant);
        let claimed =
            rig.cell.claim(Claim { session, volume, held: None, seen: None, writer: None, claimant });
        let Ok(Claimed::Granted(grant)) = claimed else { panic!("{claimed:?}") };
        rig.flush();
        (*grant.tenure_began.get().unwrap(), grant.epoch)
    };
    let (began, first) = tenure_of(&mut rig, 1);
    rig.fail_over();
    assert_eq!((began, tenure_of(&mut rig, 1).0), (first, first));
    let (began, epoch) = tenure_of(&mut rig, 2);
    assert_eq!(began, epoch);
}

/// A store that is recovered twice from the same copy gives out one number twice.
#[test]
fn a_cursor_from_a_lost_term_of_the_same_number_confirms_nothing_and_hides_no_node() {
    let mut rig = Rig::new(&[64; 5]);
    let (session, owned) = rig.attach(copies(3));
    let (number, lost) = (rig.cell.cx.term, rig.renewal_call(session).cursor.unwrap());
    rig.fail_over();
    rig.cell.cx.term = number;
    rig.hear_nodes();
    rig.cell.sessions.tell(&mut rig.cell.cx, session, Notification::HandOver(owned.volume, owned.epoch));

    let cursor = Some(Cursor { notifications: 100, nodes: rig.cell.nodes.version(), ..lost });
    let lease = rig.cell.renew(Renew { cursor, ..rig.renewal_call(session) }).unwrap();
    let renewal = rig.cell.renewal(session, cursor, Default::default(), lease).unwrap();
    let is_told = renewal.notifications.iter().any(|it| matches!(it, Notification::HandOver(..)));
    assert_eq!((is_told, renewal.nodes.is_some()), (true, true));
    assert_ne!(renewal.cursor.term, lost.term, "the gateway must know that it may have missed news");
}
