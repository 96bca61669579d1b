//! How well a standby could lead, compared with the others.

/// How well a standby would serve, compared with the leader. Two controllers must not each be better than the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fitness {
    /// The standby is worse placed. It takes over only from a leader that has stopped, and not from one that it merely
    /// cannot reach.
    Worse,
    Equal,
    Better,
    /// It is better, and nobody at all reaches the leader directly. That is not for being busy.
    FarBetter,
}
