//! What a volume's clients show of where its guest runs.
//!
//! A disk that is not written stays attached at the source of a migration that has succeeded, so its guest may be on
//! any attachment. That one has no client proves nothing, since a guest may be between connections. An attachment is
//! therefore ended for a migration's sake only while the guest is seen on another.

use crate::types::writers::{Attachment, Attachments, ClientList, OpenClient};

/// Whether a client at `gateway` may be using `attachment`, or else the plain URI. Before version 10 a gateway does not
/// say which one a client uses.
fn may_use((gateway, client): &(String, OpenClient), attachment: Option<&Attachment>) -> bool {
    match client.attachment.get() {
        Some(&used) => used == attachment.map(|attachment| attachment.id),
        None => attachment.is_none_or(|attachment| attachment.rank_of(gateway).is_some()),
    }
}

impl ClientList {
    pub fn is_any_on(&self, attachment: &Attachment) -> bool {
        self.clients.iter().any(|client| may_use(client, Some(attachment)))
    }
}

impl Attachments {
    /// Whether the guest is seen on something older than `target`, as it is after a migration that has failed.
    pub fn is_source_connected(&self, target: &Attachment, list: &ClientList) -> bool {
        let earlier = self.successors.iter().take_while(|successor| successor.id != target.id);
        let sources = Vec::from_iter(earlier.map(Some).chain([self.holder.as_ref()]));
        list.clients.iter().any(|listed @ (_, client)| {
            // Any other client may be a mere reader of the plain URI, such as a backup.
            let is_a_guest = client.is_writer || matches!(client.attachment.get(), Some(Some(_)));
            sources.iter().any(|&source| may_use(listed, source)) && (is_a_guest || !list.is_any_on(target))
        })
    }

    /// Returns the oldest migration that has no client, if the guest is seen on another attachment.
    pub fn oldest_deserted(&self, list: &ClientList) -> Option<&Attachment> {
        let is_guest_seen = self.all().any(|attachment| list.is_any_on(attachment));
        let is_unheard = |target: &Attachment| target.gateways().any(|it| list.silent_gateways.contains(it));
        let oldest = self.successors.iter().find(|target| !list.is_any_on(target) && !is_unheard(target))?;
        (is_guest_seen || self.is_source_connected(oldest, list)).then_some(oldest)
    }
}

#[cfg(test)]
mod tests {
    use weir_core::compat::Added;
    use weir_core::{CellId, VolumeId};

    use super::*;
    use crate::types::writers::AttachmentId;

    /// Attachment 0 is the holder, and 1 and 2 are migrations. Each is at the gateway of its number.
    fn attachments() -> Attachments {
        let at = |nth| Attachment::at(AttachmentId(nth), format!("g{nth}"), String::new(), false);
        Attachments { holder: Some(at(0)), successors: vec![at(1), at(2)], ..Attachments::default() }
    }

    fn clients_on(attachments: &[u64], says_which: bool) -> ClientList {
        let client = |&nth: &u64| {
            let used = Added::always(Some(AttachmentId(nth)));
            let client = OpenClient {
                volume: VolumeId { cell: CellId(0), serial: 1 },
                name: String::new(),
                is_writer: false,
                fencing_token: None,
                tenant: None,
                open_for: None,
                attachment: if says_which { used } else { Added::default() },
            };
            (format!("g{nth}"), client)
        };
        ClientList { clients: attachments.iter().map(client).collect(), ..ClientList::default() }
    }

    #[test]
    fn a_migration_may_be_aborted_only_while_an_older_attachment_has_a_client() {
        let all = attachments();
        // Where the clients are, and whether each migration may be aborted: at version 10, and at version 9.
        for (connected, expected) in [
            (&[][..], [[false, false], [false, false]]),
            (&[0], [[true, true], [true, true]]),
            (&[1], [[false, true], [false, true]]),
            (&[2], [[false, false], [false, false]]),
            (&[1, 2], [[false, true], [false, false]]),
            (&[1, 3], [[false, true], [false, true]]),
        ] {
            let found = [true, false].map(|says_which| {
                let list = clients_on(connected, says_which);
                [0, 1].map(|nth| all.is_source_connected(&all.successors[nth], &list))
            });
            assert_eq!(found, expected, "with clients on {connected:?}");
        }
    }

    #[test]
    fn a_migration_is_deserted_only_if_its_gateway_answers_and_the_guest_is_seen_elsewhere() {
        let deserted = |list: ClientList| attachments().oldest_deserted(&list).map(|oldest| oldest.id.0);
        assert_eq!(deserted(clients_on(&[], true)), None);
        assert_eq!(deserted(clients_on(&[1], true)), Some(2));
        assert_eq!(deserted(clients_on(&[2], true)), Some(1));
        assert_eq!(
            deserted(ClientList { silent_gateways: vec!["g1".into()], ..clients_on(&[2], true) }),
            None
        );
    }
}
