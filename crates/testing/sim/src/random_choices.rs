//! The kinds of random choice that the simulator makes.

use std::time::Duration;

use rand::Rng;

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
