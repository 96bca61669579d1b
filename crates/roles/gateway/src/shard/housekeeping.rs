//! A shard's periodic work. It has one slow timer, so that an idle volume needs none of its own.

use std::cmp::Reverse;
use std::rc::Rc;
use std::time::Duration;

use weir_engine::map::{Memory, PAGE_MEMORY_BYTES, Part, STEPS_PER_ROUND};
use weir_engine::scheduler::Class;
use weir_engine::volume::Volume;

use super::Shard;
use super::cells::notice_returns;
use super::map_cache::Usage;
use super::traffic::Traffic;

const TICK: Duration = Duration::from_millis(250);
const TICKS_PER_SECOND: u64 = 4;
/// A checkpoint holds a second copy of its pages, so only one in this many is asked for in a tick.
const CHANGED_PAGES_PER_STORED: usize = 4;
/// A byte of a bitmap serves 64 times as many blocks as a byte of a page, so bitmaps may take up to a third of the cache.
const PAGE_BYTES_PER_BITMAP_BYTE: u64 = 2;
/// A connection is closed when it has not been used between two checks, which are this many ticks apart.
const TICKS_PER_IDLE_CHECK: u64 = 240;
/// A full batch of invalidations goes at once. The rest are a few slots for each node, and not worth a call in every tick.
const TICKS_PER_INVALIDATION: u64 = 4;
/// This is enough to end a round, forget what was used, evict the leaves, and then evict their index pages.
const MAX_CLOCK_STEPS: usize = 4 * STEPS_PER_ROUND;

pub async fn run_housekeeping(shard: Rc<Shard>) {
    let (host, routes) = (&shard.host, &shard.routes);
    routes.resources.spare_pages.renew(0, shard.map_cache.most_bytes(Usage::default()));
    let mut working_time = host.working_time();
    for tick in 1.. {
        host.sleep(TICK).await;
        let cells = shard.all_cells();
        if tick % TICKS_PER_IDLE_CHECK == 0 {
            cells.iter().for_each(|cell| cell.nodes.close_idle_links());
            routes.close_idle_links();
            routes.resources.descriptions.forget_old(host.now());
        }
        routes.resources.read_cache.expire(host.now());
        if tick % TICKS_PER_SECOND == 0 {
            cells.iter().for_each(|cell| cell.nodes.review_reach(cell.is_controller_prompt()));
            routes.all().iter().for_each(|route| route.give_back_if_cut_off());
        }
        shard.add_to_totals();
        let half_life = cells.iter().map(|cell| cell.settings().heat_half_life).min();
        routes
            .resources
            .read_counts
            .borrow_mut()
            .age(TICK.div_duration_f64(half_life.unwrap_or(Duration::MAX)));
        let volumes = routes.owned();
        volumes.iter().for_each(|volume| volume.tick());
        volumes.iter().for_each(|volume| routes.give_back_if_needless(volume));
        for route in routes.all() {
            route.keep_owner_known();
            route.keep_writers_ready();
            route.give_way_if_need_be();
        }
        for cell in &cells {
            if tick % TICKS_PER_INVALIDATION == 0 {
                cell.nodes.send_invalidations();
            }
            cell.nodes.review_lateness(TICK);
            notice_returns(routes, cell);
        }
        shard.flood_control.review(volumes.iter().map(|volume| &*volume.meter), host.now());
        volumes.iter().for_each(|volume| volume.reader.pause_read_ahead(volume.meter.is_limited()));
        let traffic = Traffic::of(volumes.iter().map(|volume| volume.take_request_count()));
        host.note_streams(traffic.streams);
        let before = std::mem::replace(&mut working_time, host.working_time());
        let worked = working_time - before;
        routes.resources.scheduler.set_thread_busy(traffic.keeps_thread_busy(worked.div_duration_f32(TICK)));
        routes.resources.scheduler.review_cores(TICK, traffic.has_clients());

        let (bitmaps, indexes) = (&routes.resources.bitmaps, &routes.resources.indexes);
        let resident_bytes = volumes.iter().map(|volume| volume.resident_bytes()).sum::<u64>()
            + bitmaps.memory_bytes()
            + indexes.memory_bytes();
        let evictable_bytes = memory_of(&volumes).total();
        let most_bytes = shard.map_cache.most_bytes(Usage { resident_bytes, evictable_bytes });
        routes.resources.spare_pages.renew(evictable_bytes, most_bytes);
        bitmaps.shrink_to(most_bytes / PAGE_BYTES_PER_BITMAP_BYTE);
        // A cold block needs its entry in an index as much as that in the map, and the two are about as large.
        indexes.shrink_to(most_bytes, &routes.resources.read_counts.borrow());
        if evictable_bytes > most_bytes {
            shrink_maps(&volumes, most_bytes);
            store_changed_pages(&volumes, most_bytes);
        }
        // What is left over is changed pages, which only checkpoints can make evictable.
        let is_backlogged = memory_of(&volumes).total() > most_bytes + most_bytes / 2;
        routes.resources.scheduler.set_backlogged(Class::Metadata, is_backlogged);
    }
}

fn memory_of(volumes: &[Rc<Volume>]) -> Memory {
    volumes.iter().fold(Memory::default(), |sum, volume| sum + volume.map.borrow().memory())
}

/// Evicts until the maps fit. Each part may keep an equal share, so the leaves of scans, writes and cleaning push out
/// neither the index pages nor the locations of hot blocks.
fn shrink_maps(volumes: &[Rc<Volume>], most_bytes: u64) {
    for _ in 0..MAX_CLOCK_STEPS {
        let memory = memory_of(volumes);
        if memory.total() <= most_bytes {
            return;
        }
        let is_too_large = |&part: &Part| {
            // A burst of leaves takes many steps to evict, in which excerpts that fit would lose all their marks.
            memory[part] > most_bytes / Part::ALL.len() as u64
                && (part != Part::Excerpts || memory[part] >= memory[Part::Leaves])
        };
        for part in Part::ALL.into_iter().filter(is_too_large) {
            volumes.iter().for_each(|volume| volume.map.evict_for_room(part));
        }
    }
}

/// Asks for checkpoints once changed pages, which cannot be evicted, take three quarters of the room for leaves.
fn store_changed_pages(volumes: &[Rc<Volume>], most_bytes: u64) {
    let changed = |volume: &Volume| volume.map.borrow().changed_pages();
    let (all_changed, memory) = (volumes.iter().map(|it| changed(it)).sum::<usize>(), memory_of(volumes));
    let for_leaves = most_bytes.saturating_sub(memory.total() - memory[Part::Leaves]);
    let for_leaves = for_leaves.max(most_bytes / Part::ALL.len() as u64);
    if memory.total() <= most_bytes && all_changed as u64 * PAGE_MEMORY_BYTES <= for_leaves / 4 * 3 {
        return;
    }
    let mut wanted = all_changed.div_ceil(CHANGED_PAGES_PER_STORED);
    let mut fullest_first: Vec<_> = volumes.iter().collect();
    fullest_first.sort_by_key(|volume| Reverse(changed(volume)));
    for volume in fullest_first {
        if wanted == 0 {
            return;
        }
        volume.checkpointer.request();
        wanted = wanted.saturating_sub(changed(volume));
    }
}
