//! The changes after which a volume's data is rewritten in the background: a new policy, and flattening.

use std::time::Duration;

use serde::Serialize;
use weir_commands::guarded::VolumeChange;
use weir_commands::snapshots::FlattenVolume;
use weir_commands::volumes::ChangePolicy;
use weir_core::{FlashClass, Policy, PolicyError};
use weir_wire::types::VolumeInfo;
use weir_wire::{AdminError, refusal};

use crate::sighting::seen;
use crate::{Client, Named, Progress, Result, Wait};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// What is left out stays as it is.
#[derive(Clone, Copy, Debug, Default)]
pub struct NewStorage<'a> {
    pub copies: Option<u8>,
    pub stripe: Option<&'a str>,
    pub compresses: Option<bool>,
    pub flash: Option<FlashClass>,
}

#[derive(Debug, Serialize)]
pub struct Converting {
    pub name: String,
    #[serde(skip)]
    pub policy: Policy,
    pub copies: u8,
    pub stripe: Option<String>,
    pub compress: bool,
    pub flash: FlashClass,
    /// About how much has yet to be brought to flash, or taken off it.
    pub flash_left_bytes: u64,
    /// The data that does not have the new policy yet.
    pub converting_bytes: u64,
}

#[derive(Debug, Serialize)]
pub struct Flattening {
    pub name: String,
    pub flattening: bool,
    pub left_bytes: u64,
}

/// Returns the policy of so many copies and a stripe such as `4+2` or `none`, which by default suits the copies.
pub fn policy_of(copies: u8, stripe: Option<&str>) -> Result<Policy> {
    let policy = || match stripe {
        None => Policy::with_usual_stripe(copies),
        Some("none") => Policy::new(copies, None),
        Some(stripe) => Policy::new(copies, Some(stripe.parse()?)),
    };
    policy().map_err(invalid)
}

fn invalid(why: PolicyError) -> AdminError {
    refusal!(InvalidPolicy, "{why}")
}

fn changed(present: Policy, copies: Option<u8>, stripe: Option<&str>) -> Result<Policy> {
    let copies = copies.unwrap_or(present.copies());
    if stripe.is_none() && present != policy_of(present.copies(), None)? {
        return Policy::new(copies, present.stripe()).map_err(invalid);
    }
    policy_of(copies, stripe)
}

impl Client {
    /// What is left out stays as it is, but the usual stripe follows the number of copies.
    pub async fn change_policy(
        &self,
        volume: &Named,
        copies: Option<u8>,
        stripe: Option<&str>,
        wait: Wait<'_>,
    ) -> Result<Converting> {
        let plan = |info: &mut VolumeInfo| {
            info.policy = changed(info.policy, copies, stripe)?;
            Ok(VolumeChange::Policy(ChangePolicy {
                name: info.name.clone(),
                policy: info.policy,
                seen: seen([info.id]),
            }))
        };
        let (cell, info) = self.change_settings(volume, copies.is_none() || stripe.is_none(), plan).await?;
        let (name, policy) = (info.name.clone(), info.policy);
        let mut progress = Progress::default();
        let (converting_bytes, flash_left_bytes) = loop {
            let now = cell.describe_again(&info).await.map_err(AdminError::in_part)?;
            if now.info.policy != policy {
                return Err(
                    refusal!(Overtaken, "'{name}' has been given {} meanwhile", now.info.policy).volume(name)
                );
            }
            if now.info.flash != info.flash {
                let class = now.info.flash_class();
                return Err(
                    refusal!(Overtaken, "'{name}' has been given flash {class} meanwhile").volume(name)
                );
            }
            let left = (now.converting_bytes, now.flash.get().map_or(0, |it| it.left_bytes));
            let Some(tell) = wait.filter(|_| left != (0, 0)) else { break left };
            tell(progress.note_left(left.0 + left.1));
            self.host().sleep(POLL_INTERVAL).await;
        };
        let stripe = policy.stripe().map(|stripe| stripe.to_string());
        Ok(Converting {
            name,
            policy,
            copies: policy.copies(),
            stripe,
            compress: info.compresses(),
            flash: info.flash_class(),
            flash_left_bytes,
            converting_bytes,
        })
    }

    /// Flash and compression are changed first, since the policy may be waited for. If that is refused, they stay changed.
    pub async fn change_storage(
        &self,
        volume: &Named,
        new: NewStorage<'_>,
        wait: Wait<'_>,
    ) -> Result<Converting> {
        let NewStorage { copies, stripe, compresses, flash } = new;
        if compresses.is_none() && flash.is_none() {
            return self.change_policy(volume, copies, stripe, wait).await;
        }
        let volume = self.volume(volume).await?;
        changed(volume.policy, copies, stripe)?;
        if let Some(class) = flash {
            self.set_flash_class(&volume.named(), class).await?;
        }
        if let Some(is_on) = compresses {
            let set = self.set_compression(&volume.named(), is_on).await;
            set.map_err(|why| if flash.is_some() { why.in_part() } else { why })?;
        }
        self.change_policy(&volume.named(), copies, stripe, wait).await.map_err(AdminError::in_part)
    }

    /// Gives a clone its own copy of all that it shares with snapshots.
    pub async fn flatten_volume(&self, volume: &Named, wait: Wait<'_>) -> Result<Flattening> {
        let (name, (cell, before)) = (volume.name.clone(), self.describe(volume).await?);
        cell.order(&FlattenVolume { name: name.clone(), cancel: false, seen: seen([before.info.id]) })
            .await?;
        let mut progress = Progress { done_bytes: 0, total_bytes: before.inherited_bytes };
        loop {
            let now = cell.describe_again(&before.info).await.map_err(AdminError::in_part)?;
            let flattening = now.info.is_flattening;
            // A snapshot that is taken meanwhile adds to what is shared.
            if !flattening && now.inherited_bytes > 0 && now.snapshots <= before.snapshots {
                return Err(refusal!(Overtaken, "flattening '{name}' has been cancelled").volume(name));
            }
            let left_bytes = if flattening { now.inherited_bytes } else { 0 };
            let Some(tell) = wait.filter(|_| flattening) else {
                return Ok(Flattening { name, flattening, left_bytes });
            };
            tell(progress.note_left(left_bytes));
            self.host().sleep(POLL_INTERVAL).await;
        }
    }

    /// What has been copied stays copied.
    pub async fn stop_flattening(&self, volume: &Named) -> Result<Flattening> {
        let (name, (cell, before)) = (volume.name.clone(), self.describe(volume).await?);
        cell.order(&FlattenVolume { name: name.clone(), cancel: true, seen: seen([before.info.id]) }).await?;
        Ok(Flattening { name, flattening: false, left_bytes: before.inherited_bytes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_left_out_stays_as_it_is_but_the_usual_stripe_follows_the_copies() {
        let change = |(copies, stripe), new_copies, new_stripe| {
            let policy = changed(policy_of(copies, Some(stripe)).unwrap(), new_copies, new_stripe);
            policy.map_or_else(|error| error.to_string(), |policy| policy.to_string())
        };
        assert_eq!(change((2, "4+1"), Some(3), None), "3 copies, then 4+2");
        assert_eq!(change((2, "none"), Some(3), None), "3 copies");
        assert_eq!(change((3, "8+2"), Some(2), None), "2 copies, then 8+2");
        assert_eq!(change((3, "4+2"), None, Some("none")), "3 copies");
        assert!(change((2, "8+1"), Some(3), None).contains("survives only 1"));
    }
}
