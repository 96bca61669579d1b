//! Detects sequential readers, and decides what to read ahead of them. It does no I/O.

use std::ops::Range;
use std::time::Duration;

use smallvec::SmallVec;
use weir_host::Instant;

/// The most streams that are tracked at once in one volume.
const MAX_STREAMS: usize = 4;
/// A stream counts as sequential once it is this long, and has had at least [`MIN_STREAM_REQUESTS`] requests.
const MIN_STREAM_BLOCKS: u64 = 128;
const MIN_STREAM_REQUESTS: u32 = 4;
/// A stream's pace is what it has read in the current period and the one before. No more than that is read ahead of it.
const PERIOD: Duration = Duration::from_millis(500);
/// A short or slow stream gets narrow windows. They have few runs, since each may be a seek that other clients queue behind.
const NARROW_BLOCKS: u64 = 256;
const NARROW_RUNS: usize = 16;
/// Any other gets several wide ones, so that each spindle finds its next read waiting, and need not seek for it.
const WIDE_BLOCKS: (u64, u64) = (1024, 4096);
const WIDE_WINDOWS: u64 = 4;
/// A volume that is backed up keeps its recent writes together in aligned zones of this size. So a reader that keeps
/// waiting for spindles gets a zone in each window.
pub const ZONE_BLOCKS: u64 = 8192;
/// The first of these is enough for a stream from flash. It grows to the second while the reader waits for spindles.
const MOST_AHEAD_BLOCKS: (u64, u64) = (6144, 24576);
/// A reader that jumps within this time of being far read ahead of is likely to be as fast where it lands.
const JUMPS_WITHIN: Duration = Duration::from_millis(50);
const AHEAD_AFTER_JUMP_BLOCKS: u64 = 2048;
/// The first window begins this far ahead. It takes as long as the slowest of its seeks, so the reader should not
/// wait for it at once, least of all for blocks that are on flash.
const HEAD_START_BLOCKS: u64 = 128;
const KEPT_FOR: Duration = Duration::from_secs(4);

/// How a window is to be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stride {
    /// How far ahead of the reader the window begins.
    pub blocks_ahead: u64,
    pub is_wide: bool,
}

impl Stride {
    pub fn most_runs(self) -> usize {
        if self.is_wide { usize::MAX } else { NARROW_RUNS }
    }
}

/// The sequential readers of one volume. `W` is a handle to a window of blocks that is being read ahead.
pub struct Streams<W> {
    /// The stream that was most recently continued is last.
    streams: Vec<Stream<W>>,
}

struct Stream<W> {
    blocks: Range<u64>,
    requests: u32,
    continued_at: Instant,
    period_began: Instant,
    /// The blocks at which the last period and the current one began.
    period_starts: [u64; 2],
    least_ahead: u64,
    most_ahead: u64,
    /// The windows, in order. Each is dropped once the stream has passed it.
    windows: Vec<(Range<u64>, W)>,
}

/// The windows that together hold all of a read, each with the blocks that it supplies. It is empty if they
/// do not hold all.
pub type ReadAheadHits<W> = SmallVec<[(Range<u64>, W); 2]>;

impl<W> Default for Streams<W> {
    fn default() -> Self {
        Self { streams: Vec::new() }
    }
}

impl<W: Clone> Streams<W> {
    /// Tracks a read, and returns None unless it is part of a sequential stream. Calls `read_ahead` for each
    /// further window that is due.
    pub fn follow(
        &mut self,
        blocks: &Range<u64>,
        now: Instant,
        mut read_ahead: impl FnMut(Range<u64>, Stride) -> Option<W>,
    ) -> Option<ReadAheadHits<W>> {
        let Some(found) = self.streams.iter().position(|stream| stream.is_continued_by(blocks)) else {
            let has_jumped = self.streams.last().is_some_and(|last| last.has_just_been_fast(now));
            if self.streams.len() == MAX_STREAMS {
                // Random reads replace each other, so that they do not push out the sequential streams among
                // them.
                let victim = self.streams.iter().position(|stream| stream.requests == 1).unwrap_or(0);
                self.streams.remove(victim);
            }
            let least_ahead = if has_jumped { AHEAD_AFTER_JUMP_BLOCKS } else { 0 };
            self.streams.push(Stream::starting_with(blocks.clone(), least_ahead, now));
            return None;
        };
        self.streams[found..].rotate_left(1);
        let stream = self.streams.last_mut().expect("one was found");
        let next_start = blocks.end - (stream.blocks.end - blocks.start);
        stream.continue_to(blocks.end, now);
        if stream.requests < MIN_STREAM_REQUESTS || stream.length() < MIN_STREAM_BLOCKS {
            return None;
        }
        let claim = stream.claim(blocks, next_start);
        let mut open = |stream: &Stream<W>, may_be_zone| {
            let (next, stride) = stream.window_due_after(blocks, may_be_zone)?;
            Some((next.clone(), read_ahead(next, stride)?))
        };
        // Among many streams there may be no memory for a whole zone.
        while let Some(window) = open(stream, true).or_else(|| open(stream, false)) {
            stream.windows.push(window);
        }
        Some(claim)
    }

    /// Notes that a reader has had to wait as long as a seek for a block that was being read ahead.
    pub fn note_wait_for(&mut self, block: u64) {
        for stream in self.streams.iter_mut().filter(|stream| stream.blocks.contains(&block)) {
            stream.most_ahead = (2 * stream.wanted_ahead()).clamp(stream.most_ahead, MOST_AHEAD_BLOCKS.1);
        }
    }

    /// Drops what was read ahead of streams that have stopped.
    pub fn expire(&mut self, now: Instant) {
        let stopped = self.streams.iter_mut().filter(|stream| now - stream.continued_at >= KEPT_FOR);
        stopped.for_each(|stream| stream.windows.clear());
    }
}

impl<W: Clone> Stream<W> {
    fn starting_with(blocks: Range<u64>, least_ahead: u64, now: Instant) -> Self {
        Self {
            period_starts: [blocks.start; 2],
            blocks,
            requests: 1,
            continued_at: now,
            period_began: now,
            least_ahead,
            most_ahead: MOST_AHEAD_BLOCKS.0,
            windows: Vec::new(),
        }
    }

    fn length(&self) -> u64 {
        self.blocks.end - self.blocks.start
    }

    /// A stream that ends wastes about half as much as it has read, at most.
    fn wanted_ahead(&self) -> u64 {
        let pace = self.blocks.end - self.period_starts[0];
        pace.min(self.length() / 2).clamp(self.least_ahead, self.most_ahead)
    }

    /// What a stream only took over from an earlier one does not count.
    fn has_just_been_fast(&self, now: Instant) -> bool {
        now - self.continued_at < JUMPS_WITHIN && self.wanted_ahead() > AHEAD_AFTER_JUMP_BLOCKS
    }

    /// Whether a read continues the stream. On a disk whose partitions are not aligned, each request begins
    /// in the block in which the last one ended.
    fn is_continued_by(&self, blocks: &Range<u64>) -> bool {
        blocks.contains(&self.blocks.end) && self.blocks.end - blocks.start <= 1
    }

    fn continue_to(&mut self, end: u64, now: Instant) {
        (self.blocks.end, self.requests, self.continued_at) = (end, self.requests.saturating_add(1), now);
        if now - self.period_began >= PERIOD {
            (self.period_began, self.period_starts, self.least_ahead) =
                (now, [self.period_starts[1], end], 0);
        }
    }

    /// Returns the windows for a read, and drops those before `next_start`, where the next read is expected
    /// to begin.
    fn claim(&mut self, blocks: &Range<u64>, next_start: u64) -> ReadAheadHits<W> {
        let share = |(held, window): &(Range<u64>, W)| {
            let share = held.start.max(blocks.start)..held.end.min(blocks.end);
            (!share.is_empty()).then(|| (share, window.clone()))
        };
        let claim: ReadAheadHits<W> = self.windows.iter().filter_map(share).collect();
        self.windows.retain(|(held, _)| held.end > next_start);
        let claimed: u64 = claim.iter().map(|(share, _)| share.end - share.start).sum();
        if claimed == blocks.end - blocks.start { claim } else { ReadAheadHits::new() }
    }

    fn window_due_after(&self, blocks: &Range<u64>, may_be_zone: bool) -> Option<(Range<u64>, Stride)> {
        let from = self.windows.last().map_or(blocks.end + HEAD_START_BLOCKS, |(held, _)| held.end);
        let wanted = self.wanted_ahead();
        let is_wide = wanted > WIDE_BLOCKS.0;
        let (ahead, size) = match is_wide {
            true if may_be_zone && wanted > ZONE_BLOCKS => (wanted, ZONE_BLOCKS - from % ZONE_BLOCKS),
            true => (wanted, (1u64 << (wanted / WIDE_WINDOWS).ilog2()).clamp(WIDE_BLOCKS.0, WIDE_BLOCKS.1)),
            false => (NARROW_BLOCKS, NARROW_BLOCKS),
        };
        let needs_help = blocks.end - blocks.start < ahead / 2;
        let stride = Stride { blocks_ahead: from - blocks.end, is_wide };
        (needs_help && stride.blocks_ahead < ahead).then_some((from..from + size, stride))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The windows that a sequential reader opens, and how many of its requests they serve.
    fn read_sequentially(request_blocks: u64, between: Duration) -> (Vec<Range<u64>>, usize) {
        let (mut streams, mut windows, mut served) = (Streams::default(), Vec::new(), 0);
        for step in 0..200 {
            let (blocks, now) =
                (step * request_blocks..(step + 1) * request_blocks, Instant(0) + between * step as u32);
            let open = |window: Range<u64>, _| {
                windows.push(window.clone());
                Some(window)
            };
            let claim = streams.follow(&blocks, now, open).unwrap_or_default();
            assert!(
                claim.iter().all(|(share, window)| window.start <= share.start && share.end <= window.end)
            );
            assert!(claim.is_empty() || claim.iter().flat_map(|(share, _)| share.clone()).eq(blocks));
            served += usize::from(!claim.is_empty());
            let stray = 900_000 + step * 7;
            assert!(streams.follow(&(stray..stray + 1), now, |_, _| None).is_none());
        }
        (windows, served)
    }

    #[test]
    fn a_stream_is_noticed_among_random_reads_and_each_block_is_read_ahead_once() {
        let (windows, served) = read_sequentially(17, Duration::from_millis(1));
        assert!(windows.is_sorted_by(|one, next| one.end == next.start));
        assert_eq!((windows[0].start, served), (8 * 17 + HEAD_START_BLOCKS, 184));
    }

    #[test]
    fn a_stream_whose_requests_share_their_first_and_last_blocks_gets_read_ahead() {
        let mut streams = Streams::default();
        let mut is_served = |step: &u64| {
            let claim = streams.follow(&(step * 16..step * 16 + 17), Instant(0), |_, _| Some(()));
            claim.is_some_and(|claim| !claim.is_empty())
        };
        assert_eq!((0..200).filter(|step| is_served(step)).count(), 183);
    }

    #[test]
    fn large_requests_are_read_ahead_of_at_the_pace_of_one_spindle_but_not_if_they_are_rare() {
        assert_eq!(read_sequentially(256, Duration::from_millis(500)), (Vec::new(), 0));
        assert_eq!(read_sequentially(256, Duration::from_millis(14)).1, 190);
    }

    #[test]
    fn read_ahead_grows_while_the_reader_waits_but_not_beyond_its_pace_or_the_bound() {
        let most_ahead = |between_millis: u64, waits: bool| {
            let (mut streams, mut most) = (Streams::default(), 0);
            for step in 0..1000 {
                let now = Instant(0) + Duration::from_millis(step * between_millis);
                streams.follow(&(step * 256..(step + 1) * 256), now, |_, stride| {
                    most = stride.blocks_ahead.max(most);
                    Some(())
                });
                if waits {
                    streams.note_wait_for(step * 256);
                }
            }
            most.div_ceil(256)
        };
        assert_eq!([most_ahead(2, false), most_ahead(2, true), most_ahead(100, true)], [24, 95, 9]);
    }

    #[test]
    fn a_reader_that_keeps_waiting_gets_whole_zones_or_smaller_windows_if_memory_is_short() {
        let last_window = |most_blocks: u64| {
            let (mut streams, mut last) = (Streams::default(), 0..0);
            for step in 0..1000 {
                streams.follow(&(step * 256..(step + 1) * 256), Instant(0), |window, _| {
                    (window.end - window.start <= most_blocks).then(|| last = window)
                });
                streams.note_wait_for(step * 256);
            }
            last
        };
        assert_eq!(last_window(ZONE_BLOCKS), 34 * ZONE_BLOCKS..35 * ZONE_BLOCKS);
        assert!(last_window(ZONE_BLOCKS / 2).start > 1000 * 256);
    }

    #[test]
    fn a_fast_reader_is_read_further_ahead_of_as_it_goes_on_and_again_at_once_after_one_jump() {
        let mut streams = Streams::default();
        let mut most_ahead = |first: u64, requests: u64| {
            let ahead_of = |step: u64| {
                let (blocks, mut ahead) = (first + step * 256..first + (step + 1) * 256, 0);
                streams.follow(&blocks, Instant(0), |window, _| {
                    ahead = window.start - blocks.end;
                    Some(())
                });
                ahead
            };
            (0..requests).map(ahead_of).max().expect("there are requests")
        };
        assert!((5120..6144).contains(&most_ahead(0, 200)));
        assert!((1024..2048).contains(&most_ahead(1 << 20, 8)));
        assert_eq!(most_ahead(2 << 20, 8), 0);
    }
}
