//! Puts figures into words.

use std::fmt::Display;
use std::time::Duration;

pub use weir_admin::phrase::some_of;

/// Returns text such as `1 node` or `8 nodes`.
pub fn count<N: Display>(number: N, noun: &str) -> String {
    let number = number.to_string();
    format!("{number} {noun}{}", if number == "1" { "" } else { "s" })
}

pub fn share(part: u64, whole: u64) -> f64 {
    part as f64 / whole.max(1) as f64
}

pub fn percent(share: f64) -> String {
    format!("{:.0}%", share * 100.0)
}

/// Formats a time limit. It is rounded up, since it is used for promises.
pub fn within(seconds: u64) -> String {
    let rounded = if seconds > 600 { seconds.div_ceil(60).saturating_mul(60) } else { seconds };
    humantime::format_duration(Duration::from_secs(rounded)).to_string()
}

/// Returns text such as `42s`, `17m`, `5h 3m` or `12d 4h`.
pub fn age(seconds: u64) -> String {
    let (minutes, hours, days) = (seconds / 60, seconds / 3600, seconds / 86_400);
    match (minutes, hours, days) {
        (0, ..) => format!("{seconds}s"),
        (_, 0, _) => format!("{minutes}m"),
        (.., 0) => format!("{hours}h {}m", minutes % 60),
        _ => format!("{days}d {}h", hours % 24),
    }
}
