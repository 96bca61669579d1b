//! Takes the secrets out of a record, and puts them back. They are the keys of extents, credits, volumes, buckets and remotes, and attachments' tokens, keys and passwords.

use weir_core::compat;
use weir_host::bucket::Address;
use weir_wire::types::Extent;
use weir_wire::types::writers::AttachmentId;

use super::{
    CreditRecord, Key, KeyRecord, Locked, RemoteRecord, SingleUseRecord, TargetRecord, UsesRecord,
    VolumeRecord,
};

/// Returns the record after `change` has been shown each of its secrets, in a fixed order. It is None if there are none.
fn with_secrets_changed(key: &[u8], value: &[u8], mut change: impl FnMut(&mut [u8])) -> Option<Vec<u8>> {
    match Key::read(key).ok()? {
        Key::Extent(_) => {
            let mut extent: Extent = compat::decode(value).ok()?;
            let mut secret = *extent.key.get()?;
            change(&mut secret.0);
            extent.key = extent.key.map(|_| secret);
            Some(compat::encode(&extent))
        }
        // It is wrapped already, but a copy that a node has kept must not outlast a purge for whoever has the root key.
        Key::VolumeKey(_) => {
            let mut record: KeyRecord = compat::decode(value).ok()?;
            change(&mut record.wrapped.bytes);
            Some(compat::encode(&record))
        }
        Key::Credit(_) => {
            let mut record: CreditRecord = compat::decode(value).ok()?;
            change(&mut record.credit.key.as_mut()?.0);
            Some(compat::encode(&record))
        }
        Key::Volume(_) => {
            let mut volume: VolumeRecord = compat::decode(value).ok()?;
            volume.writers.tokens_mut().next()?;
            volume.writers.tokens_mut().for_each(|token| change_token(token, &mut change));
            let keys = volume.writers.attachments.all_mut().filter_map(|it| it.nvme_key.get_mut());
            keys.for_each(|key| change(&mut key.0));
            let passwords = volume.writers.attachments.all_mut().filter_map(|it| it.nvme_password.get_mut());
            passwords.for_each(|password| change(&mut password.0));
            Some(compat::encode(&volume))
        }
        Key::Uses(_) => {
            let mut record: UsesRecord = compat::decode(value).ok()?;
            record.uses.iter().find(|it| it.user.id.attachment.is_some())?;
            let tokens = record.uses.iter_mut().filter_map(|it| it.user.id.attachment.as_mut());
            tokens.for_each(|token| change_token(token, &mut change));
            Some(compat::encode(&record))
        }
        Key::Use(..) => {
            let mut record: SingleUseRecord = compat::decode(value).ok()?;
            change_token(record.one.user.id.attachment.as_mut()?, &mut change);
            Some(compat::encode(&record))
        }
        Key::Target(_) => {
            let mut record: TargetRecord = compat::decode(value).ok()?;
            let Locked::Clear(target) = &mut record.target else { return None };
            change(&mut target.key.0);
            if let Address::S3 { access, .. } = &mut target.address {
                change(&mut access.secret);
            }
            Some(compat::encode(&record))
        }
        Key::Remote(_) => {
            let mut record: RemoteRecord = compat::decode(value).ok()?;
            let Locked::Clear(remote) = &mut record.remote else { return None };
            change(&mut remote.credentials.as_mut()?.key);
            Some(compat::encode(&record))
        }
        _ => None,
    }
}

fn change_token(token: &mut AttachmentId, change: impl FnOnce(&mut [u8])) {
    let mut secret = token.0.to_le_bytes();
    change(&mut secret);
    token.0 = u64::from_le_bytes(secret);
}

/// Returns the record with zeros for its secrets, and those laid end to end, unless it has none.
pub fn take_secrets(key: &[u8], value: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
    let mut secrets = Vec::new();
    let take = |secret: &mut [u8]| secrets.extend(secret.iter_mut().map(std::mem::take));
    Some((with_secrets_changed(key, value, take)?, secrets))
}

/// Undoes [`take_secrets`]. Returns None if the two do not belong together.
pub fn put_secrets(key: &[u8], blanked: &[u8], mut secrets: &[u8]) -> Option<Vec<u8>> {
    let mut are_enough = true;
    let put = |secret: &mut [u8]| are_enough &= std::io::Read::read_exact(&mut secrets, secret).is_ok();
    with_secrets_changed(key, blanked, put).filter(|_| are_enough && secrets.is_empty())
}
