//! Draws random requests.

use std::ops::Range;
use std::str::FromStr;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use weir_core::size::Size;
use weir_nbd::MAX_PAYLOAD_BYTES;

use crate::Args;
use crate::pattern::BLOCK_BYTES;

#[derive(Clone, Debug)]
pub struct SizeMix {
    blocks: Vec<usize>,
    weights: WeightedIndex<u32>,
}

impl SizeMix {
    pub fn most_blocks(&self) -> usize {
        self.blocks.iter().copied().max().unwrap_or(0)
    }
}

impl FromStr for SizeMix {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let entry = |entry: &str| {
            let (size, weight) = entry.split_once(':').unwrap_or((entry, "1"));
            let Size(bytes) = size.parse::<Size>().map_err(|error| error.to_string())?;
            if !(1..=MAX_PAYLOAD_BYTES.into()).contains(&bytes) || bytes % BLOCK_BYTES as u64 != 0 {
                return Err(format!("{size} is not a multiple of 4KiB from 4KiB to 32MiB"));
            }
            let weight = weight.parse::<u32>().map_err(|_| format!("'{weight}' is not a whole number"))?;
            Ok((bytes as usize / BLOCK_BYTES, weight))
        };
        let (blocks, weights): (_, Vec<_>) = text.split(',').map(entry).collect::<Result<_, _>>()?;
        Ok(Self { blocks, weights: WeightedIndex::new(weights).map_err(|error| error.to_string())? })
    }
}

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

pub struct Workload<'a> {
    args: &'a Args,
    blocks: usize,
    ranks: Zipf<f64>,
    /// Blocks of neighbouring rank lie this far apart, so that the hot ones are spread over the lane.
    stride: usize,
    pub rng: SmallRng,
}

impl<'a> Workload<'a> {
    pub fn new(args: &'a Args, lane: usize, blocks: usize) -> Self {
        let golden_section = (blocks as f64 * 0.618) as usize;
        // With no common factor, each block has exactly one rank.
        let stride = (golden_section..).find(|&stride| gcd(stride, blocks) == 1).expect("primes never end");
        let ranks =
            Zipf::new(blocks as f64, args.skew).expect("there are blocks, and the exponent was checked");
        Self {
            args,
            blocks,
            ranks,
            stride,
            rng: SmallRng::seed_from_u64(args.seed.rotate_left(32) ^ lane as u64),
        }
    }

    pub fn draw(&mut self) -> Request {
        let kind = if self.rng.random_ratio(self.args.reads, 100) { Kind::Read } else { Kind::Write };
        let length = self.args.sizes.blocks[self.rng.sample(&self.args.sizes.weights)];
        let rank = self.rng.sample(self.ranks) as usize;
        let start = (rank * self.stride % self.blocks).min(self.blocks - length);
        Request { kind, blocks: start..start + length }
    }
}

fn gcd(a: usize, b: usize) -> usize {
    if b == 0 { a } else { gcd(b, a % b) }
}
