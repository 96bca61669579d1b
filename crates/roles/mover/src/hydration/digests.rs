//! The checksums by which an import knows its source. The cell stores them, so none of this may change.

use std::ops::Range;
use std::pin::pin;

use aws_lc_rs::digest::{SHA256, digest};
use futures::{StreamExt, TryStreamExt, stream};
use weir_commands::shipments::Setback;
use weir_commands::shipments::hydration::Digest;

use super::foreign::Disk;
use crate::mover::Result;

const KIB: u64 = 1 << 10;
const SECTOR_BYTES: u64 = 512;
/// This holds a table of partitions, or any common superblock.
const START_BYTES: u64 = 128 * KIB;
/// LVM's first volume begins here, within its partition.
const INNER_START: u64 = 1024 * KIB;
const MOST_PARTITIONS: usize = 16;
const SCATTERED_SAMPLES: u64 = 48;
const SCATTERED_BYTES: u64 = 32 * KIB;
const SAMPLES_AT_ONCE: usize = 16;
const MOST_UNREADABLE_SAMPLES: usize = 8;

/// Only zeros have this.
pub const ZEROS: Digest = 0;

pub fn of_bytes(data: &[u8]) -> Digest {
    if data.chunks(4096).all(|it| it == &[0; 4096][..it.len()]) {
        return ZEROS;
    }
    let sum = digest(&SHA256, data);
    Digest::from_le_bytes(*sum.as_ref().first_chunk().expect("it has 32 bytes")).max(1)
}

pub fn of_parts(parts: &[Digest]) -> Digest {
    of_bytes(&Vec::from_iter(parts.iter().flat_map(|it| it.to_le_bytes())))
}

/// Reads a few MiB: where disks say who they are and when they were last used, and some places in between.
///
/// A bad sector costs only its own sample. With too many of those, too little is left to know the disk by.
pub async fn of_samples(disk: &Disk<'_>) -> Result<Vec<Option<Digest>>> {
    let read = async |place| match disk.read(place).await {
        Err(damage @ Setback::Final(_)) if !disk.is_rejected() => Ok(Err(damage)),
        outcome => outcome.map(Ok),
    };
    let head = read(0..START_BYTES).await?;
    let places = stream::iter(places_of_samples(head.as_deref().unwrap_or_default(), disk.size_bytes));
    let mut all = vec![head.map(|data| of_bytes(&data))];
    let others = places.map(async |it| read(it).await.map(|found| found.map(|data| of_bytes(&data))));
    let mut others = pin!(others.buffered(SAMPLES_AT_ONCE));
    while let Some(found) = others.try_next().await? {
        all.push(found);
        if let Some(damage) = all.iter().filter_map(|it| it.as_ref().err()).nth(MOST_UNREADABLE_SAMPLES) {
            return Err(damage.clone());
        }
    }
    Ok(all.into_iter().map(Result::ok).collect())
}

/// The partitions come last, so that the others keep their order if the table cannot be read.
fn places_of_samples(head: &[u8], size_bytes: u64) -> Vec<Range<u64>> {
    let partitions = partitions_in(head).into_iter().filter(|&it| it > 0 && it < size_bytes);
    let starts = partitions.take(MOST_PARTITIONS).flat_map(|it| [it, it.saturating_add(INNER_START)]);
    let last = size_bytes.saturating_sub(START_BYTES) / SECTOR_BYTES * SECTOR_BYTES;
    let step = (size_bytes / (SCATTERED_SAMPLES + 1)).next_multiple_of(4 * KIB).max(START_BYTES);
    let scattered = (1..=SCATTERED_SAMPLES).map(|nth| (nth * step, SCATTERED_BYTES));
    let all = scattered.chain([INNER_START, last].into_iter().chain(starts).map(|it| (it, START_BYTES)));
    all.map(|(start, bytes)| start..start.saturating_add(bytes)).collect()
}

/// Returns where they begin, by a GPT or else an MBR. Whatever a guest has written here only chooses places of its own disk.
fn partitions_in(head: &[u8]) -> Vec<u64> {
    let is_gpt = |sector: &usize| head.get(*sector..).is_some_and(|it| it.starts_with(b"EFI PART"));
    if let Some(sector) = [512, 4096].into_iter().find(is_gpt) {
        let entries = head.get(2 * sector..).unwrap_or_default().chunks_exact(128).take(128);
        let firsts = entries.filter_map(|it| Some(u64::from_le_bytes(*it[32..].first_chunk()?)));
        return firsts.map(|it| it.saturating_mul(sector as u64)).collect();
    }
    let table = head.get(446..512).filter(|it| it.ends_with(b"\x55\xaa")).unwrap_or_default();
    let firsts = table.chunks_exact(16).filter_map(|it| Some(u32::from_le_bytes(*it[8..].first_chunk()?)));
    firsts.map(|it| u64::from(it) * SECTOR_BYTES).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_superblock_of_each_partition_is_among_the_samples() {
        let (mut mbr, mut gpt) = (vec![0; 4096], vec![0; 4096]);
        mbr[510..512].copy_from_slice(b"\x55\xaa");
        mbr[470..474].copy_from_slice(&227_328u32.to_le_bytes());
        gpt[512..520].copy_from_slice(b"EFI PART");
        gpt[1056..1064].copy_from_slice(&u64::MAX.to_le_bytes());
        gpt[1184..1192].copy_from_slice(&227_328u64.to_le_bytes());
        let has_it = |head: &[u8]| {
            places_of_samples(head, 1 << 40).iter().any(|it| it.contains(&(227_328 * 512 + 1024)))
        };
        assert_eq!([&mbr[..], &gpt, &gpt[..600], &[]].map(has_it), [true, true, false, false]);
    }

    #[test]
    fn a_digest_is_the_start_of_sha_256_unless_it_is_of_zeros() {
        assert_eq!(of_bytes(b"abc").to_le_bytes(), [0xba, 0x78, 0x16, 0xbf]);
        assert_eq!([of_bytes(&[0; 5000]), of_parts(&[ZEROS; 3])], [ZEROS; 2]);
    }
}
