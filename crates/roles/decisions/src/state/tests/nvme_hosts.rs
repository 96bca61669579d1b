//! Which NVMe host gets an attachment beside gateways of 0.3.0, which report only their clients' addresses.

use weir_commands::volumes::{AttachMode, AttachmentChange, ChangeAttachments};
use weir_core::compat::{Added, Software};
use weir_core::{FencingToken, Policy, SessionId, VolumeId};
use weir_wire::control::{Claim, Join, ReportClients};
use weir_wire::types::nvme_hosts::{OtherHost, Sighting};
use weir_wire::types::writers::{Attachment, AttachmentId, ConnectionId, OpenClient};
use weir_wire::{AdminError, ErrorCode};

use super::rig::Rig;

const ID: AttachmentId = AttachmentId(1);

/// The attachment has been made while its gateway was not running.
fn beside_an_old_gateway() -> (Rig, SessionId, VolumeId) {
    let mut rig = Rig::before_upgrade(&[64; 5]);
    let volume = rig.create("v", Policy::new(3, None).unwrap()).unwrap();
    attach(&mut rig, volume, ID, 0).unwrap();
    let join = Join {
        software: Software { release: "0.3.0".into(), version: 10 },
        name: "old".into(),
        address: "old".into(),
        client_address: String::new(),
        seen: None,
        succession: Default::default(),
    };
    let session = rig.cell.join(join).unwrap();
    rig.renew(session).unwrap();
    (rig, session, volume)
}

fn attach(rig: &mut Rig, volume: VolumeId, id: AttachmentId, revision: u64) -> Result<(), AdminError> {
    let (standbys, portals) = (Added::always(vec!["new".into()]), Added::always(vec![String::new(); 2]));
    let new = Attachment { standbys, portals, ..Attachment::at(id, "old".into(), String::new(), false) };
    rig.cell.change_attachments(&ChangeAttachments {
        volume,
        revision,
        change: AttachmentChange::Attach(new, AttachMode::Force),
    })
}

#[test]
fn no_new_attachment_names_a_gateway_that_cannot_tell_hosts_apart() {
    let (mut rig, _, volume) = beside_an_old_gateway();
    assert_eq!(attach(&mut rig, volume, ID, 0), Ok(()));
    assert_eq!(attach(&mut rig, volume, AttachmentId(2), 1).unwrap_err().code, ErrorCode::NeedsUpgrade);
}

#[test]
fn an_older_attachment_goes_to_the_address_that_writes_through_it_once_its_gateway_has_said_which() {
    let (mut rig, session, volume) = beside_an_old_gateway();
    let connection =
        |token| ConnectionId { fencing_token: FencingToken(u64::MAX / 2 + token), attachment: Some(ID) };
    rig.take_over(session, volume, Some(connection(2)));
    let is_judged = |token| {
        let writer = Some(connection(token));
        let claim = Claim { session, volume, held: None, writer, seen: None, claimant: Default::default() };
        rig.cell.volumes().unjudged_attachment_of(rig.cell.sessions(), &claim).is_some()
    };
    assert_eq!([2, 3].map(is_judged), [false, true]);

    let unanswered = rig.cell.begin_client_poll(vec![volume]);
    assert!(rig.cell.bind_unseen_host((volume, ID), unanswered).is_none());
    let client = |token| OpenClient {
        volume,
        name: format!("a client from 10.1.0.{token}"),
        is_writer: token == 2,
        fencing_token: Some(connection(token).fencing_token),
        tenant: None,
        open_for: None,
        attachment: Added::always(Some(ID)),
    };
    let poll = rig.cell.begin_client_poll(vec![volume]);
    rig.cell.note_clients(ReportClients { session, poll, clients: [1, 2].map(client).into() });
    assert!(rig.cell.bind_unseen_host((volume, ID), poll).is_some());

    rig.flush();
    rig.fail_over();
    let mut admit = |name, gateway| rig.cell.admit_host((volume, ID), &Sighting::of_client(name, gateway));
    assert_eq!(admit("a client from 10.1.0.1", "old"), Err(OtherHost::Address));
    assert_eq!(admit("the NVMe host \"nqn.b\" with the id 1 from 10.1.0.1", "new"), Err(OtherHost::Address));
    assert_eq!(admit("the NVMe host \"nqn.a\" with the id 1 from 10.1.0.2", "new"), Ok(()));
    assert_eq!(admit("the NVMe host \"nqn.b\" with the id 1 from 10.1.0.2", "new"), Err(OtherHost::Nqn));
}
