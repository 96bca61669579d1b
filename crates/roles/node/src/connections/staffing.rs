//! Decides how many threads borrow connections. It does no I/O.

/// The node's own thread lends its connections when it is busier than this.
const FULL_ABOVE: f32 = 0.8;
/// A thread is given up once the others would be no busier than this without it. The gap keeps the number steady.
const ENOUGH_BELOW: f32 = 0.65;
/// With less traffic than this, in bytes a second, something else is keeping the node's thread busy.
const LEAST_TRAFFIC: f32 = 250e6;

/// The load over one window. A share of 1 is one thread that always has work, even if its machine's host withholds its core at times.
#[derive(Clone, Copy)]
pub struct Usage {
    pub own_share: f32,
    pub borrowers_share: f32,
    pub traffic: f32,
    pub cores_are_short: bool,
}

impl Usage {
    /// Returns how many borrowers should follow on these. Their number changes by one at a time.
    pub fn borrowers_after(self, borrowers: usize, most: usize) -> usize {
        let Self { own_share, borrowers_share, traffic, cores_are_short } = self;
        let (is_full, can_spare_one) = match borrowers {
            0 => (own_share > FULL_ABOVE && traffic >= LEAST_TRAFFIC, false),
            1 => (borrowers_share > FULL_ABOVE, own_share + borrowers_share < FULL_ABOVE),
            _ => (
                borrowers_share > FULL_ABOVE * borrowers as f32,
                borrowers_share < ENOUGH_BELOW * (borrowers - 1) as f32,
            ),
        };
        if can_spare_one || traffic < LEAST_TRAFFIC / 2.0 {
            borrowers.saturating_sub(1)
        } else {
            most.min(borrowers + usize::from(is_full && !cores_are_short))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number on which it settles under a load that takes this many cores, two thirds of them for sockets.
    fn settled(from: usize, cores: f32, traffic: f32, cores_are_short: bool) -> usize {
        let next = |borrowers: usize| {
            let borrowers_share = (cores * 2.0 / 3.0).min(borrowers as f32);
            let own_share = (cores - borrowers_share).min(1.0);
            Usage { own_share, borrowers_share, traffic, cores_are_short }.borrowers_after(borrowers, 4)
        };
        let last = (0..10).fold(from, |borrowers, _| next(borrowers));
        assert_eq!(next(last), last);
        last
    }

    #[test]
    fn threads_come_and_go_with_the_load() {
        let loads = [0.5, 1.0, 1.5, 3.0, 9.0];
        assert_eq!(loads.map(|cores| settled(0, cores, 1e9, false)), [0, 1, 2, 3, 4]);
        assert_eq!(loads.map(|cores| settled(4, cores, 1e9, false)), [0, 2, 2, 4, 4]);
    }

    #[test]
    fn a_slow_core_gets_help_with_the_traffic_that_fills_it() {
        assert_eq!(settled(0, 1.0, 400e6, false), 1);
    }

    #[test]
    fn no_thread_is_added_on_a_full_machine_or_kept_for_other_work() {
        assert_eq!(
            [settled(0, 3.0, 1e9, true), settled(0, 3.0, 1e6, false), settled(4, 3.0, 1e6, false)],
            [0; 3]
        );
    }
}
