//! The expiry of a certificate, and the warning that is given before it.

use std::fmt;

use serde::{Deserialize, Serialize};

const HOUR: i64 = 3600;
const DAY: i64 = 24 * HOUR;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    /// An [`Identity`](crate::Identity) in words, or [`Self::AUTHORITY`].
    pub holder: String,
    /// This is negative once the certificate has expired.
    pub seconds_left: i64,
    /// Whether it is time to renew the certificate.
    pub is_due: bool,
}

impl Expiry {
    pub const AUTHORITY: &str = "the authority";

    /// A certificate is due in its last 30 days. One that is issued for less than 90 is due in its last third.
    pub fn new(holder: String, lifetime_seconds: i64, seconds_left: i64) -> Self {
        Self { holder, seconds_left, is_due: seconds_left < (lifetime_seconds / 3).min(30 * DAY) }
    }

    /// Returns a warning that says when the certificate expires, which `others` are due as well, and what to
    /// do about it.
    pub fn warning(&self, others: &str) -> String {
        let also = if others.is_empty() { String::new() } else { format!(" Also due: {others}.") };
        let remedy = match self.holder.as_str() {
            Self::AUTHORITY => "Change the authority, as docs/guide/security.md describes",
            _ => {
                "Renew with `weir ca issue --renew`, and copy the new files over the old. No process of Weir needs a restart"
            }
        };
        format!("The certificate of {} {self}.{also} {remedy}.", self.holder)
    }
}

/// Rounds down, so that nobody counts on time that is not there.
impl fmt::Display for Expiry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.seconds_left {
            ..=0 => write!(f, "has expired"),
            left if left < 2 * HOUR => write!(f, "expires in {} min", left / 60),
            left if left < 2 * DAY => write!(f, "expires in {} hours", left / HOUR),
            left => write!(f, "expires in {} days", left / DAY),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_certificate_is_due_in_its_last_month_unless_it_was_issued_for_a_short_time() {
        let is_due =
            |lifetime_days, days_left| Expiry::new("".into(), lifetime_days * DAY, days_left * DAY).is_due;
        assert_eq!(
            [is_due(730, 31), is_due(730, 29), is_due(9, 4), is_due(9, 2)],
            [false, true, false, true]
        );
    }
}
