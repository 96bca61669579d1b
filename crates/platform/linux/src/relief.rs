//! Decides what a loop leaves to other threads. `journal/one-busy-volume.md` and `journal/turns.md` have the figures.
//!
//! One volume is served by one thread, which spends half of its time sending and waking the receivers. So a gateway's loop
//! that is full has its [crew](crate::crew) do all its sends, and receive and check all but short messages. The volume's map and
//! order stay on the loop. That pays only if a hand-off needs no wake-up, so the crew must linger between jobs. Both happen only
//! while the [`Load`] leaves cores spare. While cores are short, a gateway's loop that is not full keeps even large transfers to itself.
//! With few streams it does so only once the machine is full, since each of them waits for its own copies to be sent in turn.
//! A node's never does, since they are mostly background work, and all of its clients would wait.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use weir_host::MAX_INLINE_BYTES;

use crate::crew::{self, Lane};
use crate::load::Load;
use crate::pacing::MANY_STREAMS;

/// A loop is full if it works for this share of the time. Once it sends nothing itself, a smaller share means the same.
const FULL_ABOVE: f32 = 0.8;
const STILL_FULL_ABOVE: f32 = 0.5;
/// A crew that lingers takes a job for what it costs to copy this much.
const MAX_INLINE_BYTES_WHILE_RELIEVED: usize = 32 << 10;
/// The other thread would first have to wait for a core.
const MAX_INLINE_BYTES_WHILE_CORES_ARE_SHORT: usize = 2 << 20;
/// Any client's request that arrives meanwhile waits for this.
const MAX_INLINE_BYTES_BEHIND: usize = 128 << 10;
const CREW_LINGERS_FOR: Duration = Duration::from_micros(500);
/// Most calls to nodes are no larger than this, and must not wait behind a client's answers.
const SHORT_SEND_BYTES: usize = 16 << 10;

static IS_A_GATEWAY: AtomicBool = AtomicBool::new(false);

thread_local! {
    static CORES_ARE_SHORT: Cell<bool> = const { Cell::new(false) };
    static KEEPS_LARGE_TRANSFERS: Cell<bool> = const { Cell::new(false) };
    static IS_IN_BACKGROUND: Cell<bool> = const { Cell::new(false) };
    static IS_FULL: Cell<bool> = const { Cell::new(false) };
    static IS_RELIEVED: Cell<bool> = const { Cell::new(false) };
    static IS_SHARING: Cell<bool> = const { Cell::new(false) };
    static IS_WORKING_BEHIND: Cell<bool> = const { Cell::new(false) };
    /// Each socket has at most one job in these.
    static SHORT_SENDS: Lane = Lane::default();
    static LONGER_SENDS: Lane = Lane::default();
}

/// Lets the loops of this process hand off their small sends when they are full. A node lends whole connections instead.
pub fn tune_for_a_gateway() {
    IS_A_GATEWAY.store(true, Ordering::Relaxed);
}

/// Says that no client waits for the calling loop.
pub fn note_background() {
    IS_IN_BACKGROUND.set(true);
}

pub fn cores_are_short() -> bool {
    CORES_ARE_SHORT.get()
}

pub fn most_inline_bytes() -> usize {
    if IS_IN_BACKGROUND.get() && (cores_are_short() || !IS_FULL.get()) {
        return usize::MAX;
    }
    match (IS_RELIEVED.get() || IS_SHARING.get(), KEEPS_LARGE_TRANSFERS.get()) {
        (true, _) => MAX_INLINE_BYTES_WHILE_RELIEVED,
        _ if IS_WORKING_BEHIND.get() => MAX_INLINE_BYTES_BEHIND,
        (false, true) => MAX_INLINE_BYTES_WHILE_CORES_ARE_SHORT,
        (false, false) => MAX_INLINE_BYTES,
    }
}

/// Says whether the calling loop's next task is one that no client waits for.
pub fn note_work_behind(is_behind: bool) {
    IS_WORKING_BEHIND.set(is_behind);
}

/// Whether it is worth a hand-off to move this many bytes.
pub fn is_large(bytes: usize) -> bool {
    bytes > most_inline_bytes()
}

/// Whether enough of a large message has arrived to be worth a hand-off.
pub fn is_large_part(arrived_bytes: usize) -> bool {
    arrived_bytes > most_inline_bytes() / 4
}

/// Whether the calling loop should leave a send of this size to its crew.
pub fn hands_off(bytes: usize) -> bool {
    is_large(bytes) || IS_RELIEVED.get()
}

/// Has the crew do a `job` that sends about this many `bytes`.
pub fn hand_off(bytes: usize, job: impl FnOnce() + Send + 'static) {
    if bytes > MAX_INLINE_BYTES {
        return crew::run(job);
    }
    if bytes > SHORT_SEND_BYTES { &LONGER_SENDS } else { &SHORT_SENDS }.with(|lane| lane.push(job));
}

/// Begins or ends the relief of the calling loop.
pub fn relieve(is_relieved: bool) {
    IS_RELIEVED.set(is_relieved);
    crew::linger_for(if is_relieved { CREW_LINGERS_FOR } else { Duration::ZERO });
}

/// Does the same for a loop whose role has found it full, and has moved its connections itself.
pub fn share_work(is_sharing: bool) {
    if IS_SHARING.replace(is_sharing) != is_sharing {
        crew::linger_for(if is_sharing { CREW_LINGERS_FOR / 10 } else { Duration::ZERO });
    }
}

/// Decides for the calling loop. `working` is the share of its time in which it had work, and `all_streams` are the process's.
pub fn review(working: f32, has_crowd: bool, all_streams: usize, load: Load) {
    CORES_ARE_SHORT.set(load.leaves_no_room_for_threads());
    IS_FULL.set(working > FULL_ABOVE);
    let would_queue = load.shortage() >= 1.0 || cores_are_short() && all_streams >= MANY_STREAMS;
    KEEPS_LARGE_TRANSFERS.set(would_queue && !IS_FULL.get() && IS_A_GATEWAY.load(Ordering::Relaxed));
    // A loop with a crowd needs no relief, because some of its volumes can move to another.
    let (was_relieved, working) = (IS_RELIEVED.get(), if has_crowd { 0.0 } else { working });
    if IS_A_GATEWAY.load(Ordering::Relaxed) && deserves_relief(was_relieved, working, load) != was_relieved {
        relieve(!was_relieved);
    }
}

fn deserves_relief(is_relieved: bool, working: f32, load: Load) -> bool {
    working > if is_relieved { STILL_FULL_ABOVE } else { FULL_ABOVE } && load.leaves_cores_spare()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_full_loop_on_a_mostly_idle_machine_is_relieved() {
        assert!(deserves_relief(false, 0.95, Load(0.2)));
        assert!(!deserves_relief(false, 0.6, Load(0.2)) && !deserves_relief(false, 0.95, Load::UNKNOWN));
    }

    #[test]
    fn only_a_loop_with_time_to_spare_keeps_large_transfers_and_only_while_cores_are_short() {
        tune_for_a_gateway();
        let keeps = |working, load| {
            review(working, true, MANY_STREAMS, Load(load));
            !is_large(2 * MAX_INLINE_BYTES)
        };
        assert_eq!([keeps(0.5, 0.9), keeps(0.95, 0.9), keeps(0.5, 0.3)], [true, false, false]);
    }

    #[test]
    fn a_few_streams_have_their_large_transfers_handed_off_until_the_machine_is_full() {
        tune_for_a_gateway();
        let keeps = |streams, load| {
            review(0.5, false, streams, Load(load));
            !is_large(2 * MAX_INLINE_BYTES)
        };
        assert_eq!([keeps(1, 0.7), keeps(1, 0.9), keeps(14, 0.7)], [false, true, true]);
    }

    #[test]
    fn relief_outlasts_its_own_effects_but_not_the_load_or_the_idle_cores() {
        assert!(deserves_relief(true, 0.6, Load(0.3)));
        assert!(!deserves_relief(true, 0.3, Load(0.2)) && !deserves_relief(true, 1.0, Load(0.7)));
    }
}
