//! Well-known policies, for comparison. Each is one cache of 32 KiB lines for the whole cluster, and is told which
//! block it holds, so it loses nothing to unequal nodes or to a log. None prefetches or reads ahead.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use weir_cache::volume::GRANULE_BLOCKS;

use crate::{Load, Score};

/// A volume and a granule of it.
type Line = (u32, u64);

trait Policy {
    fn contains(&self, line: Line) -> bool;
    fn access(&mut self, line: Line);
}

pub fn run_all(load: &Load, cache_blocks: u64) -> Vec<(String, Score)> {
    let (room, mut scores) = ((cache_blocks / GRANULE_BLOCKS) as usize, Vec::new());
    for keeps_writes in [false, true] {
        let policies: [(_, Box<dyn Policy>); 4] = [
            ("LRU", Box::new(Lru { room, ..Lru::default() })),
            ("ARC", Box::new(Arc { room, ..Arc::default() })),
            ("S3-FIFO", Box::new(S3Fifo { room, ..S3Fifo::default() })),
            ("W-TinyLFU", Box::new(TinyLfu::new(room))),
        ];
        for (name, mut policy) in policies
            .into_iter()
            .filter(|_| !keeps_writes || load.requests.iter().any(|request| request.is_write))
        {
            let name = format!("{name}{}", if keeps_writes { ", with writes" } else { "" });
            scores.push((name, run(load, &mut *policy, keeps_writes)));
        }
    }
    scores
}

fn run(load: &Load, policy: &mut dyn Policy, keeps_writes: bool) -> Score {
    let mut score = Score::default();
    for (nth, request) in
        load.requests.iter().enumerate().filter(|(_, request)| keeps_writes || !request.is_write)
    {
        let mut missed_blocks = 0;
        for granule in request.blocks.start / GRANULE_BLOCKS..request.blocks.end.div_ceil(GRANULE_BLOCKS) {
            missed_blocks += if policy.contains((request.volume, granule)) { 0 } else { GRANULE_BLOCKS };
            policy.access((request.volume, granule));
        }
        if nth >= load.first_counted {
            score.promoted_blocks += missed_blocks;
            if !request.is_write {
                let access = (missed_blocks > 0).then_some(missed_blocks as u32);
                score.count_read(request.blocks.end - request.blocks.start, access.as_slice());
            }
        }
    }
    score
}

/// Lines in the order in which they were pushed.
#[derive(Default)]
struct Queue {
    places: FxHashMap<Line, u64>,
    order: BTreeMap<u64, Line>,
    next_place: u64,
}

impl Queue {
    fn len(&self) -> usize {
        self.places.len()
    }

    fn contains(&self, line: Line) -> bool {
        self.places.contains_key(&line)
    }

    fn remove(&mut self, line: Line) -> bool {
        self.places.remove(&line).is_some_and(|place| self.order.remove(&place).is_some())
    }

    fn push(&mut self, line: Line) {
        self.remove(line);
        self.next_place += 1;
        self.places.insert(line, self.next_place);
        self.order.insert(self.next_place, line);
    }

    fn oldest(&self) -> Option<Line> {
        self.order.values().next().copied()
    }

    fn pop(&mut self) -> Option<Line> {
        self.oldest().inspect(|&line| assert!(self.remove(line)))
    }

    fn pop_beyond(&mut self, room: usize) -> Option<Line> {
        if self.len() > room { self.pop() } else { None }
    }
}

#[derive(Default)]
struct Lru {
    room: usize,
    lines: Queue,
}

impl Policy for Lru {
    fn contains(&self, line: Line) -> bool {
        self.lines.contains(line)
    }

    fn access(&mut self, line: Line) {
        self.lines.push(line);
        self.lines.pop_beyond(self.room);
    }
}

/// Megiddo and Modha, FAST 2003. Each pair is for lines that were used once, and more than once.
#[derive(Default)]
struct Arc {
    room: usize,
    cached: [Queue; 2],
    ghosts: [Queue; 2],
    room_for_once: usize,
}

impl Policy for Arc {
    fn contains(&self, line: Line) -> bool {
        self.cached.iter().any(|queue| queue.contains(line))
    }

    fn access(&mut self, line: Line) {
        let [once, often] = self.ghosts.each_ref().map(Queue::len);
        let is_known = if self.ghosts[0].remove(line) {
            self.room_for_once = self.room.min(self.room_for_once + (often / once).max(1));
            true
        } else if self.ghosts[1].remove(line) {
            self.room_for_once = self.room_for_once.saturating_sub((once / often).max(1));
            true
        } else {
            self.cached.iter_mut().any(|queue| queue.remove(line))
        };
        if self.cached[0].len() + self.cached[1].len() >= self.room {
            let from = usize::from(self.cached[0].len() <= self.room_for_once && self.cached[1].len() > 0);
            self.cached[from].pop().into_iter().for_each(|victim| self.ghosts[from].push(victim));
        }
        self.cached[usize::from(is_known)].push(line);
        self.ghosts[0].pop_beyond(self.room - self.cached[0].len());
        self.ghosts[1].pop_beyond(self.room - self.ghosts[0].len());
    }
}

/// Yang et al., SOSP 2023.
#[derive(Default)]
struct S3Fifo {
    room: usize,
    small: Queue,
    main: Queue,
    ghosts: Queue,
    hits: FxHashMap<Line, u8>,
}

impl Policy for S3Fifo {
    fn contains(&self, line: Line) -> bool {
        self.hits.contains_key(&line)
    }

    fn access(&mut self, line: Line) {
        if let Some(hits) = self.hits.get_mut(&line) {
            *hits = 3.min(*hits + 1);
            return;
        }
        while self.hits.len() >= self.room {
            let is_from_small = self.small.len() > self.room / 10;
            let oldest =
                if is_from_small { self.small.pop() } else { self.main.pop() }.expect("the cache is full");
            let hits = self.hits.remove(&oldest).expect("it was cached");
            if hits > 0 {
                self.hits.insert(oldest, if is_from_small { 0 } else { hits - 1 });
                self.main.push(oldest);
            } else if is_from_small {
                self.ghosts.push(oldest);
                self.ghosts.pop_beyond(self.room * 9 / 10);
            }
        }
        if self.ghosts.remove(line) {
            self.main.push(line)
        } else {
            self.small.push(line)
        }
        self.hits.insert(line, 0);
    }
}

/// Einziger et al., 2017, with exact counts, and with the hill climbing of 2018 to size its window.
#[derive(Default)]
struct TinyLfu {
    room: usize,
    window: Queue,
    probation: Queue,
    protected: Queue,
    counts: FxHashMap<Line, u8>,
    window_room: usize,
    step: isize,
    accesses: usize,
    /// The hits in this period of climbing, and in the one before.
    hits: (usize, usize),
}

impl TinyLfu {
    fn new(room: usize) -> Self {
        Self { room, window_room: room / 100, step: room as isize / 16, ..Self::default() }
    }

    fn count_of(&self, line: Line) -> u8 {
        self.counts.get(&line).copied().unwrap_or(0)
    }

    fn note_access(&mut self, line: Line) {
        self.counts.insert(line, 15.min(self.count_of(line) + 1));
        self.hits.0 += usize::from(self.contains(line));
        self.accesses += 1;
        if self.accesses.is_multiple_of(10 * self.room) {
            self.counts.values_mut().for_each(|count| *count /= 2);
        }
        // The paper climbs once in ten cache sizes, which is longer than a short trace.
        if self.accesses.is_multiple_of(self.room) {
            self.step *= if self.hits.0 < self.hits.1 { -1 } else { 1 };
            self.window_room = self.window_room.saturating_add_signed(self.step).clamp(1, self.room * 4 / 5);
            self.hits = (0, self.hits.0);
        }
    }
}

impl Policy for TinyLfu {
    fn contains(&self, line: Line) -> bool {
        [&self.window, &self.probation, &self.protected].iter().any(|queue| queue.contains(line))
    }

    fn access(&mut self, line: Line) {
        self.note_access(line);
        if self.probation.remove(line) || self.protected.contains(line) {
            self.protected.push(line);
        } else {
            self.window.push(line);
        }
        while let Some(demoted) = self.protected.pop_beyond((self.room - self.window_room) * 4 / 5) {
            self.probation.push(demoted);
        }
        let is_overfull =
            |lfu: &Self| lfu.window.len() + lfu.probation.len() + lfu.protected.len() > lfu.room;
        while let Some(candidate) = self.window.pop_beyond(self.window_room) {
            let victim = self.probation.oldest();
            self.probation.push(candidate);
            if is_overfull(self)
                && victim.is_some_and(|victim| self.count_of(candidate) <= self.count_of(victim))
            {
                self.probation.remove(candidate);
            }
        }
        if is_overfull(self) {
            self.probation.pop();
        }
    }
}
