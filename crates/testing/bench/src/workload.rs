//! Draws random requests.

use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use weir_core::size::Size;

use crate::Args;
use crate::pattern::BLOCK_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Read,
    Write,
}

#[derive(Clone, Debug)]
pub struct Request {
    pub kind: Kind,
    /// The blocks, counted from the start of the lane.
    pub blocks: Range<usize>,
}

/// The blocks at which requests may start, and how popular each is.
struct Starts {
    blocks: usize,
    ranks: Zipf<f64>,
    /// Blocks of neighbouring rank lie this far apart, so that the hot ones are spread out.
    stride: usize,
}

impl Starts {
    fn new(blocks: usize, skew: f64) -> Self {
        let golden_section = (blocks as f64 * 0.618) as usize;
        // With no common factor, each block has exactly one rank.
        let stride = (golden_section..).find(|&stride| gcd(stride, blocks) == 1).expect("primes never end");
        let ranks = Zipf::new(blocks as f64, skew).expect("there are blocks, and the exponent was checked");
        Self { blocks, ranks, stride }
    }

    fn draw(&self, rng: &mut SmallRng) -> usize {
        rng.sample(self.ranks) as usize * self.stride % self.blocks
    }
}

pub struct Workload<'a> {
    args: &'a Args,
    blocks: usize,
    of_reads: Starts,
    of_writes: Starts,
    pub rng: SmallRng,
}

impl<'a> Workload<'a> {
    pub fn new(args: &'a Args, lane: usize, blocks: usize) -> Self {
        let read_blocks = args.read_span.map_or(blocks, |Size(bytes)| bytes as usize / BLOCK_BYTES);
        Self {
            args,
            blocks,
            of_reads: Starts::new(read_blocks.clamp(1, blocks), args.skew),
            of_writes: Starts::new(blocks, args.skew),
            rng: SmallRng::seed_from_u64(args.seed.rotate_left(32) ^ lane as u64),
        }
    }

    pub fn draw(&mut self) -> Request {
        let kind = if self.rng.random_ratio(self.args.reads, 100) { Kind::Read } else { Kind::Write };
        let length = self.args.sizes.blocks[self.rng.sample(&self.args.sizes.weights)];
        let starts = if kind == Kind::Read { &self.of_reads } else { &self.of_writes };
        let start = starts.draw(&mut self.rng).min(self.blocks - length);
        Request { kind, blocks: start..start + length }
    }
}

fn gcd(a: usize, b: usize) -> usize {
    if b == 0 { a } else { gcd(b, a % b) }
}

#[cfg(test)]
mod tests {
    use clap::{Args as _, FromArgMatches};

    use super::*;

    #[test]
    fn reads_keep_to_the_read_span_and_writes_do_not() {
        let words = ["bench", "disk", "--read-span", "40KiB", "--skew", "0"];
        let matches = Args::augment_args(clap::Command::new("bench")).get_matches_from(words);
        let args = Args::from_arg_matches(&matches).unwrap();
        let mut workload = Workload::new(&args, 0, 20);
        let requests = Vec::from_iter((0..10_000).map(|_| workload.draw()));
        let end_of = |kind| requests.iter().filter(|it| it.kind == kind).map(|it| it.blocks.end).max();
        assert_eq!([Kind::Read, Kind::Write].map(end_of), [Some(10), Some(20)]);
    }
}
