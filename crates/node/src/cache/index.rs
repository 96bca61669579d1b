//! Which slots are in which berths of the cache file. It lives in memory only.
//!
//! A run costs eight bytes and a berth one bit, which is what lets 16 MiB for each TB of a node index all of its
//! flash in granules of 32 KiB. Shorter runs reach the limit on memory before they fill the file.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::Rng;
use smallvec::SmallVec;
use weir_core::PieceId;

use super::ranks::Ranks;
use super::run::{Key, MAX_RUN_SLOTS, Run, WINDOW_SLOTS};
use super::vacancies::Vacancies;
use super::window::Window;

/// What a window costs beyond its runs, with half a chunk unused, counted in runs.
const WINDOW_WEIGHT: u32 = 28;

pub struct Index {
    /// An empty window is in `vacant` and not in `positions`.
    windows: Vec<Window>,
    positions: BTreeMap<Key, u32>,
    vacant: Vec<u32>,
    /// How many runs each window has.
    ranks: Ranks,
    runs: u32,
    max_weight: u32,
    free: Vacancies,
}

impl Index {
    /// It is full at the memory of `max_weight` runs.
    pub fn new(berths: u32, max_weight: u32) -> Self {
        let (windows, positions, vacant, ranks, runs) = Default::default();
        Self { windows, positions, vacant, ranks, runs, max_weight, free: Vacancies::new(berths) }
    }

    pub fn free_berths(&self) -> u32 {
        self.free.total()
    }

    pub fn is_full(&self) -> bool {
        self.weight() >= self.max_weight
    }

    /// How many runs must go for it to be within its memory.
    pub fn excess(&self) -> u32 {
        self.weight().saturating_sub(self.max_weight)
    }

    /// All are located before any is fetched, so that the processor waits for their memory side by side.
    pub fn draw<const RUNS: usize>(&self, rng: &mut impl Rng) -> Option<[Run; RUNS]> {
        let locate = |_| self.ranks.locate(rng.random_range(0..self.runs));
        let places = (self.runs > 0).then(|| std::array::from_fn(locate))?;
        Some(places.map(|(window, nth)| self.windows[window].get(nth)))
    }

    /// The run that has a slot, once `change` has seen to its heat or its filling.
    pub fn update(&mut self, piece: PieceId, index: u32, change: impl FnOnce(&mut Run)) -> Option<Run> {
        let window = &mut self.windows[*self.positions.get(&Window::key_for((piece, index)))? as usize];
        let nth = window.position(index)?;
        let mut run = window.get(nth);
        change(&mut run);
        window.set(nth, run);
        Some(run)
    }

    /// The runs that have any of `slots`, in order.
    pub fn overlapping(&self, piece: PieceId, slots: Range<u32>) -> SmallVec<[Run; 4]> {
        let windows = self.windows_of(piece, &slots).map(|(_, position)| &self.windows[position]);
        windows.flat_map(|window| window.overlapping(&slots).map(|nth| window.get(nth))).collect()
    }

    /// Finds berths for as many of `like`'s slots as lie together. There must be a free one.
    pub fn place(&mut self, like: Run) -> Run {
        let slots = u32::from(like.slots).min(MAX_RUN_SLOTS).min(WINDOW_SLOTS - like.first % WINDOW_SLOTS);
        let berths = self.free.take(slots).expect("room was made");
        let run = Run { berth: berths.start, slots: berths.len() as u8, ..like };
        let position = self.open_window(Window::key_for(run.key()));
        self.windows[position].insert(run);
        self.count(position, 1);
        run
    }

    /// Frees the berths of `slots`. A run that has others too is cut down, or in two if there is memory for both.
    pub fn remove(&mut self, piece: PieceId, slots: Range<u32>) {
        for (key, position) in self.windows_of(piece, &slots).collect::<SmallVec<[_; 4]>>() {
            let (is_full, window) = (self.is_full(), &mut self.windows[position]);
            let found = window.overlapping(&slots);
            // What is left of runs takes their positions, and the rest of those go.
            let (mut unused, mut added) = (found.clone(), 0);
            for nth in found {
                let run = window.get(nth);
                let end = if is_full && run.first < slots.start { u32::MAX } else { slots.end };
                let freed = run.within(slots.start..end);
                self.free.give_back(freed.berth..freed.berth + u32::from(freed.slots));
                let sides = [run.within(0..slots.start), run.within(end..u32::MAX)];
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
            if window.is_empty() {
                self.positions.remove(&key);
                self.vacant.push(position as u32);
            }
            self.count(position, added - unused.len() as i32);
        }
    }

    fn weight(&self) -> u32 {
        self.runs + self.positions.len() as u32 * WINDOW_WEIGHT
    }

    fn windows_of(&self, piece: PieceId, slots: &Range<u32>) -> impl Iterator<Item = (Key, usize)> {
        let keys = Window::key_for((piece, slots.start))..(piece, slots.end);
        let windows = (!slots.is_empty()).then(|| self.positions.range(keys));
        windows.into_iter().flatten().map(|(&key, &position)| (key, position as usize))
    }

    fn open_window(&mut self, key: Key) -> usize {
        *self.positions.entry(key).or_insert_with(|| match self.vacant.pop() {
            Some(position) => {
                self.windows[position as usize] = Window::new(key);
                position
            }
            None => {
                self.windows.push(Window::new(key));
                self.ranks.push_empty_bin();
                self.windows.len() as u32 - 1
            }
        }) as usize
    }

    fn count(&mut self, position: usize, runs: i32) {
        if runs != 0 {
            self.ranks.add(position, runs);
            self.runs = self.runs.wrapping_add_signed(runs);
        }
    }
}
