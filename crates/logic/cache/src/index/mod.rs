//! The cache's index, which maps slots of pieces to their addresses on flash.
//!
//! A run costs eight bytes and a slot one bit, which is what lets 16 MiB for each TB of a node index all of its
//! flash in granules of 32 KiB. Shorter runs reach the limit on memory before they fill the flash.

mod chunked;
mod fenwick;
mod free_slots;
mod positions;
mod window;

use std::ops::Range;

use fenwick::Fenwick;
use free_slots::FreeSlots;
use positions::Positions;
use rand::Rng;
use smallvec::SmallVec;
use weir_core::PieceId;
use window::Window;

use crate::run::{Key, MAX_RUN_SLOTS, Origin, Run, WINDOW_SLOTS};

/// What a window costs beyond its runs, with half a chunk unused, counted in runs.
const WINDOW_WEIGHT: u32 = 32;

pub type Runs = SmallVec<[Run; 2]>;

pub struct Index {
    /// An empty window is listed in `vacant`, and not in `positions`.
    windows: Vec<Window>,
    positions: Positions,
    vacant: Vec<u32>,
    /// How many runs each window has.
    counts: Fenwick,
    runs: u32,
    max_weight: u32,
    free: FreeSlots,
}

impl Index {
    /// Makes an index that is full when it takes the memory of `max_weight` runs.
    pub fn new(slots: u32, max_weight: u32) -> Self {
        Self {
            windows: Vec::new(),
            positions: Positions::default(),
            vacant: Vec::new(),
            counts: Fenwick::default(),
            runs: 0,
            max_weight,
            free: FreeSlots::new(slots),
        }
    }

    pub fn free_slots(&self) -> u32 {
        self.free.total()
    }

    pub fn is_free(&self, address: u32) -> bool {
        self.free.are_free(address, 1)
    }

    /// How many more slots it has both the flash and the memory for, if they come in whole granules.
    pub fn room(&self) -> u32 {
        self.free.total().min(self.max_weight.saturating_sub(self.weight()).saturating_mul(MAX_RUN_SLOTS))
    }

    /// Draws runs at random. All are located before any is fetched, so that the processor waits for their memory
    /// side by side.
    pub fn draw<const RUNS: usize>(&self, rng: &mut impl Rng) -> Option<[Run; RUNS]> {
        let locate = |_| self.counts.locate(rng.random_range(0..self.runs));
        let places = (self.runs > 0).then(|| std::array::from_fn(locate))?;
        Some(places.map(|(window, nth)| self.windows[window].get(nth)))
    }

    /// Returns the runs that have any of `slots`, in order.
    pub fn overlapping(&self, piece: PieceId, slots: Range<u32>) -> Runs {
        let windows = self.positions.overlapping(piece, &slots).map(|(_, position)| &self.windows[position]);
        windows.flat_map(|window| window.overlapping(&slots).map(|nth| window.get(nth))).collect()
    }

    /// Applies `change` to each run that has any of `slots`. It must leave their slots and addresses alone.
    pub fn update(&mut self, piece: PieceId, slots: Range<u32>, mut change: impl FnMut(&mut Run)) {
        for (_, position) in self.positions.overlapping(piece, &slots) {
            let window = &mut self.windows[position];
            for nth in window.overlapping(&slots) {
                let mut run = window.get(nth);
                change(&mut run);
                window.set(nth, run);
            }
        }
    }

    /// Every run that ends after `from`, in order.
    pub fn runs_from(&self, from: Key) -> impl Iterator<Item = Run> {
        self.positions.starting_at(Window::key_for(from)).flat_map(move |(key, position)| {
            let window = &self.windows[position];
            let first = if key.0 == from.0 { window.first_ending_after(from.1) } else { 0 };
            (first..window.len()).map(|nth| window.get(nth))
        })
    }

    pub fn count_pieces(&self, from: PieceId) -> impl Iterator<Item = (PieceId, u32)> {
        let counts = self.positions.starting_at((from, 0)).map(|(key, at)| (key.0, self.windows[at].slots));
        let mut counts = counts.peekable();
        std::iter::from_fn(move || {
            let (piece, mut slots) = counts.next()?;
            while let Some((_, more)) = counts.next_if(|&(next, _)| next == piece) {
                slots += more;
            }
            Some((piece, slots))
        })
    }

    pub fn may_keep(&self, piece: PieceId) -> bool {
        self.positions.overlapping(piece, &(0..u32::MAX)).any(|(_, position)| self.windows[position].may_keep)
    }

    /// Applies `change` to each of a piece's runs, after which none may be kept.
    pub fn stop_keeping(&mut self, piece: PieceId, change: impl FnMut(&mut Run)) {
        self.update(piece, 0..u32::MAX, change);
        for (_, position) in self.positions.overlapping(piece, &(0..u32::MAX)) {
            self.windows[position].may_keep = false;
        }
    }

    /// Finds an address for as many of `like`'s slots as fit together. There must be a free slot.
    pub fn place(&mut self, like: Run) -> Run {
        let slots = like.slots.min(MAX_RUN_SLOTS).min(WINDOW_SLOTS - like.first % WINDOW_SLOTS);
        let taken = self.free.take(slots).expect("room was made");
        let run = Run { address: taken.start, slots: taken.end - taken.start, ..like };
        let position = self.open_window(Window::key_for(run.key()));
        self.windows[position].insert(run);
        self.windows[position].slots += run.slots;
        self.count(position, 1);
        run
    }

    /// Puts saved runs back at their addresses, except for any whose address is taken. They are in order, in one
    /// window, and after every run that is here. [`Self::end_restoring`] must be called before [`Self::place`].
    pub fn restore(&mut self, runs: &[Run]) {
        self.free.fetch_ahead(runs.iter().map(|run| run.address));
        let (mut window, mut added) = (None, 0);
        for &run in runs {
            if self.weight() < self.max_weight && self.free.claim(run.address, run.slots) {
                let position = *window.get_or_insert_with(|| self.open_window(Window::key_for(run.key())));
                self.windows[position].push(run);
                self.windows[position].slots += run.slots;
                added += 1;
            }
        }
        window.inspect(|&position| self.count(position, added));
    }

    pub fn end_restoring(&mut self) {
        self.free.rebuild_tree();
    }

    /// Frees `slots`. A run that has others too is cut down, or cut in two. If there is no memory for two, it is
    /// left whole: then it is the index that is full and not flash, and a dead slot does no harm.
    pub fn remove(&mut self, piece: PieceId, slots: Range<u32>) {
        for (key, position) in self.positions.overlapping(piece, &slots).collect::<SmallVec<[_; 4]>>() {
            let (is_full, window) = (self.weight() >= self.max_weight, &mut self.windows[position]);
            let found = window.overlapping(&slots);
            let surrounds = |run: Run| run.first < slots.start && slots.end < run.end();
            if is_full && found.clone().any(|nth| surrounds(window.get(nth))) {
                continue;
            }
            // What is left of the runs takes their positions, and the rest of those positions go.
            let (mut unused, mut added) = (found.clone(), 0);
            for nth in found {
                let run = window.get(nth);
                let freed = run.within(slots.clone());
                self.free.give_back(freed.address..freed.address + freed.slots);
                window.slots -= freed.slots;
                let sides = [run.within(0..slots.start), run.within(slots.end..u32::MAX)];
                for left in sides.into_iter().filter(|left| left.slots > 0) {
                    if let Some(nth) = unused.next() {
                        window.set(nth, left);
                    } else {
                        window.insert(left);
                        added += 1;
                    }
                }
            }
            window.remove(unused.clone());
            if window.len() == 0 {
                self.positions.remove(key);
                self.vacant.push(position as u32);
            }
            self.count(position, added - unused.len() as i32);
        }
    }

    /// Cuts a run of this origin in two before the slot `at`, if there is memory for that.
    pub fn split(&mut self, piece: PieceId, at: u32, origin: Origin) {
        let Some((_, position)) = self.positions.overlapping(piece, &(at..at + 1)).next() else { return };
        let (is_full, window) = (self.weight() >= self.max_weight, &mut self.windows[position]);
        let Some(nth) = window.overlapping(&(at..at + 1)).next() else { return };
        let run = window.get(nth);
        if !is_full && run.origin == origin && run.first < at {
            window.set(nth, run.within(0..at));
            window.insert(run.within(at..u32::MAX));
            self.count(position, 1);
        }
    }

    fn weight(&self) -> u32 {
        self.runs + self.positions.len() as u32 * WINDOW_WEIGHT
    }

    fn open_window(&mut self, key: Key) -> usize {
        self.positions.get_or_insert_with(key, || match self.vacant.pop() {
            Some(position) => {
                self.windows[position as usize] = Window::new(key);
                position
            }
            None => {
                self.windows.push(Window::new(key));
                self.counts.push_empty_bin();
                self.windows.len() as u32 - 1
            }
        })
    }

    fn count(&mut self, position: usize, runs: i32) {
        if runs != 0 {
            self.counts.add(position, runs);
            self.runs = self.runs.checked_add_signed(runs).expect("only runs that were counted are removed");
        }
    }
}
