//! The kinds of random choice that the simulator makes.

use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use weir_core::{Policy, Stripe};

pub trait RandomChoices: Rng {
    fn one_of<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.random_range(0..N)]
    }

    /// Returns a duration that is as likely to be around a thousandth of `most` as around a tenth, since races come at
    /// every scale.
    fn duration_up_to(&mut self, most: Duration) -> Duration {
        most.mul_f64(10_f64.powf(-3.0 * self.random::<f64>()))
    }
}

impl<R: Rng> RandomChoices for R {}

pub(crate) fn random_policy(copies: u8, domains: usize, rng: &mut SmallRng) -> Policy {
    let stripe = Stripe::new(rng.one_of([2, 2, 3, 4]), copies - 1).ok();
    let stripe = stripe.filter(|stripe| stripe.width() < domains && rng.random_bool(0.8));
    Policy::new(copies, stripe).expect("the stripe is as strong as the copies")
}
