//! A volume's redundancy policy, and the redundancy scheme of one extent.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Geometry, MalformedStripe, Stripe};

/// New data gets `copies` copies. Once it is write-cold it becomes a `stripe`, if there is one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "(u8, Option<Stripe>)", into = "(u8, Option<Stripe>)")]
pub struct Policy {
    copies: u8,
    stripe: Option<Stripe>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PolicyError {
    #[error("a volume has 2 or 3 copies, not {0}")]
    Copies(u8),
    #[error(transparent)]
    Stripe(#[from] MalformedStripe),
    #[error("{copies} copies survive {} failures, but a {stripe} stripe survives only {}", copies - 1, stripe.parity())]
    WeakStripe { copies: u8, stripe: Stripe },
}

impl Policy {
    pub const COPIES: [u8; 2] = [2, 3];

    pub fn new(copies: u8, stripe: Option<Stripe>) -> Result<Self, PolicyError> {
        let stripe = stripe.map(Stripe::in_usual_units);
        match stripe {
            _ if !Self::COPIES.contains(&copies) => Err(PolicyError::Copies(copies)),
            Some(stripe) if stripe.parity() < usize::from(copies) - 1 => {
                Err(PolicyError::WeakStripe { copies, stripe })
            }
            _ => Ok(Self { copies, stripe }),
        }
    }

    /// Returns 2 copies and then 4+1, or 3 copies and then 4+2.
    pub fn with_usual_stripe(copies: u8) -> Result<Self, PolicyError> {
        Self::new(copies, None)?;
        Self::new(copies, Some(Stripe::new(4, copies - 1)?))
    }

    /// Returns the position of the policy's number of copies in [`Self::COPIES`].
    pub fn rank(self) -> usize {
        usize::from(self.copies() > Self::COPIES[0])
    }

    /// Whether an extent may stay in this scheme.
    pub fn allows(self, scheme: Scheme) -> bool {
        match scheme {
            Scheme::Copies(copies) => copies == self.copies,
            Scheme::Stripe(stripe) => Some(stripe.in_usual_units()) == self.stripe,
        }
    }

    /// Returns a policy that survives as many failures as either does, both while data is new and once it is cold. It
    /// differs from this one no more than it must.
    pub fn strengthened_by(self, other: Self) -> Self {
        let survived_when_cold =
            |policy: Self| policy.stripe.map_or(usize::from(policy.copies) - 1, Stripe::parity);
        let stripe =
            if survived_when_cold(other) > survived_when_cold(self) { other.stripe } else { self.stripe };
        Self { copies: self.copies.max(other.copies), stripe }
    }

    pub fn copies(self) -> u8 {
        self.copies
    }

    pub fn stripe(self) -> Option<Stripe> {
        self.stripe
    }
}

impl TryFrom<(u8, Option<Stripe>)> for Policy {
    type Error = PolicyError;

    fn try_from((copies, stripe): (u8, Option<Stripe>)) -> Result<Self, PolicyError> {
        Self::new(copies, stripe)
    }
}

impl From<Policy> for (u8, Option<Stripe>) {
    fn from(policy: Policy) -> Self {
        (policy.copies, policy.stripe)
    }
}

impl fmt::Display for Policy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} copies", self.copies)?;
        self.stripe.map_or(Ok(()), |stripe| write!(f, ", then {stripe}"))
    }
}

/// A set of policies that have stripes. It has a word for each number of copies, with a bit for each shape of stripe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripedPolicies([u64; 2]);

impl StripedPolicies {
    pub fn contains(self, policy: Policy) -> bool {
        self.0[policy.rank()] & Self::bit_of(policy) != 0
    }

    fn bit_of(policy: Policy) -> u64 {
        let place = |it: Stripe| (it.data() - 1) * usize::from(Stripe::MAX_PARITY) + it.parity() - 1;
        policy.stripe.map_or(0, |stripe| 1 << place(stripe))
    }
}

impl FromIterator<Policy> for StripedPolicies {
    fn from_iter<I: IntoIterator<Item = Policy>>(policies: I) -> Self {
        let mut set = Self::default();
        policies.into_iter().for_each(|policy| set.0[policy.rank()] |= Self::bit_of(policy));
        set
    }
}

/// The form that one extent has now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Scheme {
    Copies(u8),
    Stripe(Stripe),
}

impl Scheme {
    /// The number of pieces.
    pub fn width(self) -> usize {
        match self {
            Scheme::Copies(copies) => copies.into(),
            Scheme::Stripe(stripe) => stripe.width(),
        }
    }

    /// The number of pieces that it takes to have all the data.
    pub fn data_pieces(self) -> usize {
        match self {
            Scheme::Copies(_) => 1,
            Scheme::Stripe(stripe) => stripe.data(),
        }
    }

    /// The length of every piece of an extent that has `slots` slots.
    pub fn piece_slots(self, slots: u32) -> u32 {
        match self {
            Scheme::Copies(_) => slots,
            Scheme::Stripe(stripe) => Geometry::new(stripe, slots).piece_slots(),
        }
    }

    /// Returns the raw bytes that are stored for each byte of data.
    pub fn expansion(self) -> f64 {
        self.width() as f64 / self.data_pieces() as f64
    }
}

/// Prints `3` or `4+2`, as in status and plans.
impl fmt::Display for Scheme {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Scheme::Copies(copies) => copies.fmt(f),
            Scheme::Stripe(stripe) => stripe.fmt(f),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_policies_together_are_as_strong_as_each_and_are_a_valid_policy() {
        let stripes = ["none", "4+1", "4+2", "8+2", "8+3"].map(|stripe| stripe.parse().ok());
        let valid =
            Policy::COPIES.iter().flat_map(|&copies| stripes.map(|stripe| Policy::new(copies, stripe)));
        let all = Vec::from_iter(valid.flatten());
        let strength = |policy: Policy| {
            [policy.copies().into(), policy.stripe().map_or(policy.copies().into(), |s| s.parity() + 1)]
        };
        for (&one, &other) in all.iter().flat_map(|one| all.iter().map(move |other| (one, other))) {
            let both = one.strengthened_by(other);
            assert_eq!(Policy::new(both.copies(), both.stripe()), Ok(both));
            assert_eq!(strength(both), [0, 1].map(|nth| strength(one)[nth].max(strength(other)[nth])));
        }
    }

    #[test]
    fn a_set_of_policies_tells_each_from_all_the_others() {
        let stripes = (0..32).flat_map(|data| (0..32).flat_map(move |parity| Stripe::new(data, parity)));
        let policies = stripes.flat_map(|it| Policy::COPIES.map(|copies| Policy::new(copies, Some(it))));
        let all = Vec::from_iter(policies.flatten());
        for &one in &all {
            let set = StripedPolicies::from_iter([one]);
            assert!(all.iter().all(|&other| set.contains(other) == (other == one)), "{one}");
        }
    }

    #[test]
    fn a_stripe_weaker_than_the_copies_is_refused_with_the_reason() {
        let refusal = Policy::new(3, Some("4+1".parse().unwrap())).unwrap_err();
        assert_eq!(refusal.to_string(), "3 copies survive 2 failures, but a 4+1 stripe survives only 1");
    }
}
