//! A shard's periodic work. It has one slow timer, so that an idle volume needs none of its own.

use std::cmp::Reverse;
use std::rc::Rc;
use std::time::Duration;

use super::Shard;
use super::cells::notice_returns;
use super::map_cache::Usage;
use super::traffic::Traffic;
use crate::map::PAGE_MEMORY_BYTES;
use crate::scheduler::Class;
use crate::volume::Volume;

const TICK: Duration = Duration::from_millis(250);
/// A checkpoint holds a second copy of its pages, so only one in this many is asked for in a tick.
const CHANGED_PAGES_PER_STORED: usize = 4;
/// A byte of a bitmap serves 64 times as many blocks as a byte of a page, so bitmaps may take up to a third of the cache.
const PAGE_BYTES_PER_BITMAP_BYTE: u64 = 2;
/// A connection is closed when it has not been used between two checks, which are this many ticks apart.
const TICKS_PER_IDLE_CHECK: u64 = 240;
const TICKS_PER_EXPIRY: u64 = 4;

pub async fn run_housekeeping(shard: Rc<Shard>) {
    let (host, routes, mut hand) = (&shard.host, &shard.routes, 0);
    routes.resources.spare_pages.renew(0, shard.map_cache.most_pages(Usage::default()));
    let mut working_time = host.working_time();
    for tick in 1.. {
        host.sleep(TICK).await;
        let cells = shard.all_cells();
        if tick % TICKS_PER_IDLE_CHECK == 0 {
            cells.iter().for_each(|cell| cell.nodes.close_idle_links());
            routes.close_idle_links();
            routes.resources.descriptions.forget_old(host.now());
        }
        if tick % TICKS_PER_EXPIRY == 0 {
            routes.resources.read_cache.expire(host.now());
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
        for cell in &cells {
            cell.nodes.send_invalidations();
            cell.nodes.review_lateness(TICK);
            notice_returns(routes, cell);
        }
        shard.flood_control.review(volumes.iter().map(|volume| &volume.meter), host.now());
        let traffic = Traffic::of(volumes.iter().map(|volume| volume.take_request_count()));
        host.note_streams(traffic.streams);
        let before = std::mem::replace(&mut working_time, host.working_time());
        let worked = working_time - before;
        routes.resources.scheduler.set_thread_busy(traffic.keeps_thread_busy(worked.div_duration_f32(TICK)));

        let bitmaps = &routes.resources.bitmaps;
        let resident_bytes =
            volumes.iter().map(|volume| volume.resident_bytes()).sum::<u64>() + bitmaps.memory_bytes();
        let most_pages =
            shard.map_cache.most_pages(Usage { resident_bytes, pages: pages_of(&volumes) as u64 });
        routes.resources.spare_pages.renew(pages_of(&volumes) as u64, most_pages);
        bitmaps.shrink_to(most_pages * PAGE_MEMORY_BYTES / PAGE_BYTES_PER_BITMAP_BYTE);
        shrink_maps(&volumes, most_pages, &mut hand);
        // What is left over is changed pages, which only checkpoints can make evictable.
        let is_backlogged = pages_of(&volumes) as u64 > most_pages + most_pages / 2;
        routes.resources.scheduler.set_backlogged(Class::Metadata, is_backlogged);
    }
}

fn pages_of(volumes: &[Rc<Volume>]) -> usize {
    volumes.iter().map(|volume| volume.map.borrow().pages_in_memory()).sum()
}

/// Evicts pages with the clock algorithm, over the volumes. The first pass forgets what was used, and the second
/// evicts.
fn shrink_maps(volumes: &[Rc<Volume>], most_pages: u64, hand: &mut usize) {
    let mut pages = pages_of(volumes);
    for _ in 0..2 * volumes.len() {
        if pages as u64 <= most_pages {
            return;
        }
        *hand = (*hand + 1) % volumes.len();
        pages -= volumes[*hand].map.evict_for_room();
    }
    // What is left has changed, and can go only once it is stored.
    let changed = |volume: &Volume| volume.map.borrow().changed_pages();
    let mut wanted =
        volumes.iter().map(|volume| changed(volume)).sum::<usize>().div_ceil(CHANGED_PAGES_PER_STORED);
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
