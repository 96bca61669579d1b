//! Which failure domain holds for a cell.
//!
//! It is recorded, so a controller whose flag has been forgotten cannot lower it. A flag that asks for a wider one raises
//! it, if the cell can keep its pieces apart at that level.
//!
//! A cell that is begun with no flag goes by machine, and takes nodes without that label too. Such a node is a machine of
//! its own, unless it joins at the address of a member.

use std::collections::BTreeSet;
use weir_wire::{Warning, warning};

use crate::records::Records;
use crate::{Config, FailureDomain};

pub fn recorded(records: &Records) -> Option<FailureDomain> {
    records.cell.as_ref()?.failure_domain.get().copied()
}

/// Returns the level for a term of this controller, and a warning if that is less than it has asked for. The widest extent
/// has `most_pieces`.
pub fn choose(config: &Config, records: &Records, most_pieces: usize) -> (FailureDomain, Option<Warning>) {
    let usual = if records.cell.is_none() { FailureDomain::Machine } else { FailureDomain::Node };
    let wanted = config.failure_domain.or(recorded(records)).unwrap_or(usual);
    match recorded(records) {
        Some(level) if level > wanted && !config.may_lower_failure_domain => (level, None),
        Some(level) if level < wanted => match check_can_raise(records, wanted, most_pieces) {
            Ok(()) => (wanted, None),
            Err(why) => {
                let (name, level_name, wanted) = (&config.name, level.name(), wanted.name());
                let warning = warning!(
                    FailureDomainNotRaised,
                    "{name} was started with --failure-domain {wanted}, but pieces are still kept apart only by \
                     {level_name}, because {why}. Mend that and restart {name}, or change its flag."
                );
                (level, Some(warning))
            }
        },
        _ => (wanted, None),
    }
}

/// Whether a term of this controller would raise the recorded level. It then takes over, so that a cell which was begun or
/// upgraded under a controller without the flag does not wait for a failover.
pub fn would_raise(config: &Config, records: &Records, most_pieces: usize) -> bool {
    recorded(records).is_some_and(|level| choose(config, records, most_pieces).0 > level)
}

/// Otherwise nodes would be shut out, or lost pieces would have nowhere to go.
fn check_can_raise(records: &Records, level: FailureDomain, most_pieces: usize) -> Result<(), String> {
    let mut domains = BTreeSet::new();
    for node in records.nodes.values().filter(|node| !node.forgotten) {
        let unlabelled = || format!("{} has no {} label", node.profile.name, level.name());
        domains.insert(level.label_of(&node.profile).ok_or_else(unlabelled)?);
    }
    let copies = records.volumes.values().map(|volume| usize::from(volume.info.policy.copies())).max();
    match copies.map(|copies| copies.max(most_pieces)) {
        Some(pieces) if domains.len() <= pieces => Err(format!(
            "extents of {pieces} pieces need {} failure domains, and there would be {}",
            pieces + 1,
            domains.len()
        )),
        _ => Ok(()),
    }
}
