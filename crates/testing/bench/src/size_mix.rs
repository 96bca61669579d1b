//! The sizes of requests, each with its weight.

use std::str::FromStr;

use rand::distr::weighted::WeightedIndex;
use weir_core::size::Size;
use weir_nbd::MAX_PAYLOAD_BYTES;

use crate::pattern::BLOCK_BYTES;

#[derive(Clone, Debug)]
pub struct SizeMix {
    pub blocks: Vec<usize>,
    pub weights: WeightedIndex<u32>,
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
