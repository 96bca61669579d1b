//! As much of a cluster as bears on its caches: unequal nodes, a log for each volume, journals, and the encoding of
//! cold extents. It has no cleaner and no queues, and a promotion takes no time.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_cache::volume::{
    Counted, Locality, ReadCounts, Streams, heat_to_write, is_bulk, prefetches_for, promotion_for,
};
use weir_cache::{Cache, Reserved, Wanted};
use weir_core::{Heat, PieceId, Promotion, VolumeId};
use weir_host::Instant;

use crate::{Load, Request, Score};

const NODES_TB: [u64; 16] = [48, 48, 48, 48, 48, 32, 24, 24, 16, 16, 12, 12, 8, 8, 4, 4];
const EXTENT_SLOTS: u32 = 256;
const DATA_PIECES: u32 = 4;
const UNIT_SLOTS: u32 = EXTENT_SLOTS / DATA_PIECES;
const ENCODE_AFTER: Duration = Duration::from_secs(10);
const HALF_LIFE: Duration = Duration::from_secs(60);
/// A journal is a fifth of the cache and half full, and a third of what it holds are copies that are read.
const CACHE_SLOTS_PER_JOURNALED_SLOT: u64 = 30;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Location {
    extent: usize,
    slot: u32,
}

struct Extent {
    /// The one copy that is read, or the data pieces of a stripe. Each with its node.
    pieces: Vec<(PieceId, usize)>,
    slots: u32,
    /// The heat of the last slots, which are still in the journal.
    journaled: Vec<Heat>,
}

struct Node {
    cache: Cache,
    /// The extents that have slots in the journal, oldest first.
    journal: VecDeque<usize>,
    journaled_slots: u64,
    journal_room: u64,
}

#[derive(Default)]
struct Volume {
    map: Vec<Option<Location>>,
    open_extent: Option<usize>,
    locality: Locality,
    streams: Streams<()>,
}

struct Cluster {
    nodes: Vec<Node>,
    volumes: Vec<Volume>,
    extents: Vec<Extent>,
    /// The extents that are still copies, and when each was opened.
    unencoded: VecDeque<(usize, Instant)>,
    counts: ReadCounts,
    now: Instant,
    rng: SmallRng,
    score: Score,
}

pub fn run(load: &Load, cache_blocks: u64) -> Score {
    let mut cluster = Cluster::new(load, cache_blocks);
    for first in (0..load.volume_blocks).step_by(EXTENT_SLOTS as usize) {
        (0..load.volumes).for_each(|volume| cluster.write(volume, first..first + u64::from(EXTENT_SLOTS)));
    }
    cluster.pass(ENCODE_AFTER);
    for (nth, Request { volume, is_write, blocks }) in load.requests.iter().enumerate() {
        if nth == load.first_counted {
            cluster.score = Score::default();
        }
        cluster.pass(load.gap);
        if *is_write { cluster.write(*volume, blocks.clone()) } else { cluster.read(*volume, blocks.clone()) }
    }
    cluster.score
}

fn id_of(volume: u32) -> VolumeId {
    VolumeId { serial: volume.into(), ..VolumeId::default() }
}

impl Cluster {
    fn new(load: &Load, cache_blocks: u64) -> Self {
        let node = |tb: u64| {
            let slots = cache_blocks * tb / NODES_TB.iter().sum::<u64>();
            let cache = Cache::new(slots as u32, SmallRng::seed_from_u64(tb));
            let journal_room = slots / CACHE_SLOTS_PER_JOURNALED_SLOT;
            Node { cache, journal: VecDeque::new(), journaled_slots: 0, journal_room }
        };
        let volume = |_| Volume { map: vec![None; load.volume_blocks as usize], ..Volume::default() };
        Self {
            nodes: NODES_TB.map(node).into(),
            volumes: (0..load.volumes).map(volume).collect(),
            extents: Vec::new(),
            unencoded: VecDeque::new(),
            counts: ReadCounts::new(1 << 20),
            now: Instant(0),
            rng: SmallRng::seed_from_u64(1),
            score: Score::default(),
        }
    }

    fn pass(&mut self, time: Duration) {
        self.now += time;
        self.counts.age(time.div_duration_f64(HALF_LIFE));
        while let Some((extent, _)) =
            self.unencoded.pop_front_if(|(_, opened)| self.now - *opened >= ENCODE_AFTER)
        {
            self.encode(extent);
        }
    }

    /// A node is chosen in proportion to its size.
    fn new_piece(&mut self) -> (PieceId, usize) {
        let weight = |&node: &usize| NODES_TB[node];
        let nodes: Vec<_> = (0..NODES_TB.len()).collect();
        (PieceId(self.rng.random()), *nodes.choose_weighted(&mut self.rng, weight).expect("there are nodes"))
    }

    /// The piece that a slot is read from, its node, and the slot's index in it.
    fn place_of(&self, Location { extent, slot }: Location) -> (PieceId, usize, u32) {
        let pieces = &self.extents[extent].pieces;
        let unit_slots = EXTENT_SLOTS / pieces.len() as u32;
        let (piece, node) = pieces[(slot / unit_slots) as usize];
        (piece, node, slot % unit_slots)
    }

    fn fill(&mut self, node: usize, reserved: Reserved) {
        for run in reserved {
            self.score.promoted_blocks += u64::from(run.slots);
            self.nodes[node].cache.filled(run, true);
        }
    }

    fn write(&mut self, volume: u32, blocks: Range<u64>) {
        for block in blocks.clone() {
            let extent = self.extent_for(volume as usize);
            let heat = self.volumes[volume as usize].locality.heat_of(&self.counts, id_of(volume), block);
            let Extent { pieces, slots, journaled } = &mut self.extents[extent];
            let (node, new) = (&mut self.nodes[pieces[0].1], Location { extent, slot: *slots });
            if journaled.is_empty() {
                node.journal.push_back(extent);
            }
            journaled.push(heat_to_write(heat, &blocks));
            *slots += 1;
            node.journaled_slots += 1;
            if node.journaled_slots > node.journal_room {
                let oldest = node.journal[0];
                self.destage(oldest);
            }
            if let Some(old) = self.volumes[volume as usize].map[block as usize].replace(new) {
                let (piece, node, at) = self.place_of(old);
                self.nodes[node].cache.forget(piece, at..at + 1);
                self.journal_entry(old).into_iter().for_each(|heat| *heat = Heat::COLD);
            }
        }
    }

    fn extent_for(&mut self, volume: usize) -> usize {
        let has_room = |extent: &Extent| extent.slots < EXTENT_SLOTS && extent.pieces.len() == 1;
        if let Some(extent) =
            self.volumes[volume].open_extent.filter(|&extent| has_room(&self.extents[extent]))
        {
            return extent;
        }
        let pieces = vec![self.new_piece()];
        self.unencoded.push_back((self.extents.len(), self.now));
        self.extents.push(Extent { pieces, slots: 0, journaled: Vec::new() });
        *self.volumes[volume].open_extent.insert(self.extents.len() - 1)
    }

    fn journal_entry(&mut self, at: Location) -> Option<&mut Heat> {
        let Extent { slots, journaled, .. } = &mut self.extents[at.extent];
        let nth = at.slot.checked_sub(*slots - journaled.len() as u32)?;
        journaled.get_mut(nth as usize)
    }

    fn destage(&mut self, extent: usize) {
        let Extent { pieces, slots, journaled } = &mut self.extents[extent];
        let ((piece, node), heat) = (pieces[0], std::mem::take(journaled));
        let Node { cache, journal, journaled_slots, .. } = &mut self.nodes[node];
        journal.retain(|&other| other != extent);
        *journaled_slots -= heat.len() as u64;
        let reserved = cache.offer(piece, *slots - heat.len() as u32, &heat);
        self.fill(node, reserved);
    }

    fn encode(&mut self, extent: usize) {
        self.destage(extent);
        let (copy, node) = self.extents[extent].pieces[0];
        let mut heat = vec![Heat::COLD; EXTENT_SLOTS as usize];
        self.nodes[node].cache.list_heat(copy).into_iter().for_each(|(at, taken)| heat[at as usize] = taken);
        self.nodes[node].cache.demote(copy);
        self.extents[extent].pieces = (0..DATA_PIECES).map(|_| self.new_piece()).collect();
        for ((piece, node), heat) in
            self.extents[extent].pieces.clone().into_iter().zip(heat.chunks(UNIT_SLOTS as usize))
        {
            let reserved = self.nodes[node].cache.offer(piece, 0, heat);
            self.fill(node, reserved);
        }
        self.nodes[node].cache.forget(copy, 0..u32::MAX);
    }

    fn read(&mut self, volume: u32, blocks: Range<u64>) {
        let (state, mut window) = (&mut self.volumes[volume as usize], None);
        let end = state.map.len() as u64;
        let open = |ahead: Range<u64>, _| {
            window.get_or_insert(ahead.clone()).end = ahead.end.min(end);
            Some(())
        };
        let accesses = match state.streams.follow(&blocks, self.now, open) {
            // A reader that keeps up with read-ahead waits for about one window in two.
            Some(claim) if !claim.is_empty() => window
                .filter(|_| self.rng.random())
                .map_or(Vec::new(), |ahead| self.fetch(volume, ahead, None)),
            Some(_) if is_bulk(&blocks) => self.fetch(volume, blocks.clone(), None),
            _ => {
                let counted = state.locality.count_read(&mut self.counts, id_of(volume), &blocks, self.now);
                let accesses = self.fetch(volume, blocks.clone(), Some(counted == Counted::Repeat));
                if counted == Counted::First {
                    self.prefetch_elsewhere(volume, &blocks);
                }
                accesses
            }
        };
        self.score.count_read(blocks.end - blocks.start, &accesses);
    }

    fn prefetch_elsewhere(&mut self, volume: u32, blocks: &Range<u64>) {
        let Some(stretch) = self.volumes[volume as usize].locality.claim_stretch(blocks, self.now) else {
            return;
        };
        let place_of = |block: u64| {
            let location = (*self.volumes[volume as usize].map.get(block as usize)?)?;
            let (piece, node, at) = self.place_of(location);
            Some(((piece, node, self.destaged_slots(location.extent)), at))
        };
        let (read, _) = place_of(blocks.end - 1).expect("the volume was filled");
        for found in prefetches_for(stretch, read, place_of) {
            let (piece, node, destaged) = found.piece;
            let reserved = self.nodes[node].cache.prefetch(piece, found.first, found.after, 0..destaged);
            self.fill(node, reserved);
        }
    }

    /// How many slots of each of an extent's pieces have left the journal.
    fn destaged_slots(&self, extent: usize) -> u32 {
        let Extent { slots, journaled, pieces } = &self.extents[extent];
        if pieces.len() == 1 { slots - journaled.len() as u32 } else { UNIT_SLOTS }
    }

    /// Returns the size of each access to a spindle. Unless it is known whether the read `is_repeat`, nothing is promoted.
    fn fetch(&mut self, volume: u32, mut blocks: Range<u64>, is_repeat: Option<bool>) -> Vec<u32> {
        let mut accesses: Vec<(PieceId, u32)> = Vec::new();
        while !blocks.is_empty() {
            let state = &self.volumes[volume as usize];
            let location_of = |block: u64| *state.map.get(block as usize)?;
            let first = location_of(blocks.start).expect("the volume was filled");
            let (piece, node, at) = self.place_of(first);
            let slot_of = |block| {
                let (other, _, at) = self.place_of(location_of(block)?);
                (other == piece).then_some(at)
            };
            let count =
                blocks.clone().zip(at..).take_while(|&(block, at)| slot_of(block) == Some(at)).count() as u32;
            let (run, slots) = (blocks.start..blocks.start + u64::from(count), at..at + count);
            blocks.start = run.end;
            let promotion = is_repeat.map(|is_repeat| {
                let heat = state.locality.heat_of(&self.counts, id_of(volume), run.start);
                let bare = Promotion { is_repeat, ..Promotion::alone(heat) };
                promotion_for(bare, run, at, &state.locality, slot_of)
            });

            let destaged = self.destaged_slots(first.extent);
            let cache = &mut self.nodes[node].cache;
            let found = match &promotion {
                Some(promotion) => cache.read(piece, slots.clone(), promotion),
                None => cache.find(piece, slots.clone()),
            };
            let cached: u32 = found.iter().map(|run| run.within(slots.clone()).slots).sum();
            let on_spindle = slots.start..slots.end.min(destaged);
            if cached < on_spindle.len() as u32 {
                let reserved = promotion.map(|promotion| {
                    cache.promote(
                        piece,
                        &Wanted::new(&on_spindle, &promotion, &(0..destaged)),
                        promotion.heat,
                    )
                });
                let reserved = reserved.unwrap_or_default();
                let size = slots.end - reserved.first().map_or(slots.start, |run| run.first.min(slots.start));
                match accesses.iter_mut().find(|(other, _)| *other == piece) {
                    Some((_, shared)) => *shared += size,
                    None => accesses.push((piece, size)),
                }
                self.fill(node, reserved);
            }
            for (slot, promotion) in (first.slot..first.slot + count).zip(promotion.iter().cycle()) {
                self.journal_entry(Location { slot, ..first })
                    .into_iter()
                    .for_each(|heat| *heat = promotion.heat);
            }
        }
        accesses.into_iter().map(|(_, size)| size).collect()
    }
}
