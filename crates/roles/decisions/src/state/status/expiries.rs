//! Warnings about certificates that are due for renewal, from what each process has reported.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::Expiry;
use weir_host::Instant;
use weir_wire::control::ReportExpiries;
use weir_wire::{Warning, WarningCode};

use super::warnings::list;

/// Reports are repeated far more often. But a process whose certificate has expired can say no more, and the warning
/// should then still explain why it is missing.
const KEPT_FOR: Duration = Duration::from_secs(3600);
const MAX_REPORTS: usize = 4096;
const MAX_NAME_BYTES: usize = 256;

#[derive(Default)]
pub struct Expiries {
    by_reporter: BTreeMap<String, (Instant, Vec<Expiry>)>,
}

impl Expiries {
    pub fn note_report(&mut self, now: Instant, ReportExpiries { name, mut due }: ReportExpiries) {
        self.by_reporter.retain(|reporter, (at, _)| *reporter != name && now - *at < KEPT_FOR);
        due.truncate(ReportExpiries::MAX_DUE);
        due.retain(|expiry| expiry.holder.len() <= MAX_NAME_BYTES);
        if !due.is_empty() && name.len() <= MAX_NAME_BYTES && self.by_reporter.len() < MAX_REPORTS {
            self.by_reporter.insert(name, (now, due));
        }
    }

    pub(super) fn due(&self, now: Instant) -> impl Iterator<Item = Expiry> {
        let recent = self.by_reporter.values().filter(move |(at, _)| now - *at < KEPT_FOR);
        recent.flat_map(move |(at, due)| {
            let passed = (now - *at).as_secs().cast_signed();
            due.iter()
                .map(move |it| Expiry { seconds_left: it.seconds_left.saturating_sub(passed), ..it.clone() })
        })
    }

    /// Returns one for the authority and one for all others, however many have reported them.
    pub(super) fn warnings(&self, now: Instant) -> impl Iterator<Item = Warning> {
        let groups: (Vec<_>, Vec<_>) = self.due(now).partition(|expiry| expiry.holder == Expiry::AUTHORITY);
        <[_; 2]>::from(groups).into_iter().filter_map(|group| {
            let first = group.iter().min_by_key(|expiry| expiry.seconds_left)?;
            let others =
                list(group.iter().map(|it| it.holder.as_str()).filter(|&holder| holder != first.holder));
            Some(Warning::new(WarningCode::CertificateDue, first.warning(&others.to_string())))
        })
    }
}
