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
/// A stream's rate is sampled over this many blocks. One that reads them within [`FAST_SAMPLE_TIME`], which
/// is 320 MiB/s, is not waiting for seeks.
const SAMPLE_BLOCKS: u64 = 4096;
const FAST_SAMPLE_TIME: Duration = Duration::from_millis(50);
/// The first window begins this far ahead. It takes as long as the slowest of its seeks, so the reader should not
/// wait for it at once, least of all for blocks that are on flash.
const HEAD_START_BLOCKS: u64 = 128;
const KEPT_FOR: Duration = Duration::from_secs(2);

/// How much is read ahead of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stride {
    /// The blocks in one window.
    blocks: u64,
    /// Another window is opened whenever fewer blocks lie ahead than half of those that the stream has read,
    /// within these bounds.
    least_ahead: u64,
    most_ahead: u64,
    pub most_runs: usize,
}

impl Stride {
    /// A slow stream gets few runs, since each may be a seek that other clients queue behind.
    const SLOW: Self = Self { blocks: 256, least_ahead: 256, most_ahead: 256, most_runs: 16 };
    /// A fast stream gets large windows, because waking a dozen nodes for each request is what holds it back.
    /// It gets several at once, because one node supplies its part of a volume more slowly than a client can
    /// take it.
    const FAST: Self = Self { blocks: 1024, least_ahead: 2048, most_ahead: 6144, most_runs: usize::MAX };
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
    /// When and at which block the current sample of the rate began.
    sample_start: (Instant, u64),
    stride: Stride,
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
    /// Tracks a read, and returns None unless it is part of a sequential stream. Calls `read_ahead` if a
    /// further window is due.
    pub fn follow(
        &mut self,
        blocks: &Range<u64>,
        now: Instant,
        read_ahead: impl FnOnce(Range<u64>, Stride) -> Option<W>,
    ) -> Option<ReadAheadHits<W>> {
        let Some(found) = self.streams.iter().position(|stream| stream.is_continued_by(blocks)) else {
            // A reader that has been fast, and now jumps, is likely to be as fast where it lands.
            let has_jumped = self.streams.last().is_some_and(|last| last.has_just_been_fast(now));
            if self.streams.len() == MAX_STREAMS {
                // Random reads replace each other, so that they do not push out the sequential streams among
                // them.
                let victim = self.streams.iter().position(|stream| stream.requests == 1).unwrap_or(0);
                self.streams.remove(victim);
            }
            let stride = if has_jumped { Stride::FAST } else { Stride::SLOW };
            self.streams.push(Stream::starting_with(blocks.clone(), stride, now));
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
        if let Some(next) = stream.window_due_after(blocks) {
            stream.windows.extend(read_ahead(next.clone(), stream.stride).map(|window| (next, window)));
        }
        Some(claim)
    }

    /// Drops what was read ahead of streams that have stopped.
    pub fn expire(&mut self, now: Instant) {
        let stopped = self.streams.iter_mut().filter(|stream| now - stream.continued_at >= KEPT_FOR);
        stopped.for_each(|stream| stream.windows.clear());
    }
}

impl<W: Clone> Stream<W> {
    fn starting_with(blocks: Range<u64>, stride: Stride, now: Instant) -> Self {
        let sample_start = (now, blocks.start);
        Self { blocks, requests: 1, continued_at: now, sample_start, stride, windows: Vec::new() }
    }

    fn length(&self) -> u64 {
        self.blocks.end - self.blocks.start
    }

    /// Whether the stream has just been fast. A stride that it only took over from an earlier stream does not
    /// count.
    fn has_just_been_fast(&self, now: Instant) -> bool {
        self.stride == Stride::FAST
            && self.length() > SAMPLE_BLOCKS
            && now - self.continued_at < FAST_SAMPLE_TIME
    }

    /// Whether a read continues the stream. On a disk whose partitions are not aligned, each request begins
    /// in the block in which the last one ended.
    fn is_continued_by(&self, blocks: &Range<u64>) -> bool {
        blocks.contains(&self.blocks.end) && self.blocks.end - blocks.start <= 1
    }

    fn continue_to(&mut self, end: u64, now: Instant) {
        (self.blocks.end, self.requests, self.continued_at) = (end, self.requests.saturating_add(1), now);
        if end - self.sample_start.1 >= SAMPLE_BLOCKS {
            let is_fast = now - self.sample_start.0 < FAST_SAMPLE_TIME;
            self.stride = if is_fast { Stride::FAST } else { Stride::SLOW };
            self.sample_start = (now, end);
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

    fn window_due_after(&self, blocks: &Range<u64>) -> Option<Range<u64>> {
        let from = self.windows.last().map_or(blocks.end + HEAD_START_BLOCKS, |(held, _)| held.end);
        let needs_help = blocks.end - blocks.start < self.stride.blocks / 2;
        let ahead = (self.length() / 2).clamp(self.stride.least_ahead, self.stride.most_ahead);
        (needs_help && from < blocks.end + ahead).then(|| from..from + self.stride.blocks)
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
    fn large_requests_are_read_ahead_of_only_while_they_come_fast() {
        assert_eq!(read_sequentially(256, Duration::from_millis(6)), (Vec::new(), 0));
        assert_eq!(read_sequentially(256, Duration::from_millis(1)).1, 183);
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
