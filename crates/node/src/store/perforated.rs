//! A file with a hole of one page after each MiB.
//!
//! A file system that discards what is deleted does so one extent at a time, and the device may do nothing else
//! meanwhile. Deleting one node's files would thus hold up the syncs of every other node on that disk. Holes take no
//! room, and they keep the extents short.

use std::io;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use futures::future::LocalBoxFuture;
use weir_host::disk::{File, Write};

use crate::format::PAGE_BYTES;

const STRETCH_BYTES: u64 = 1 << 20;
const HOLE_BYTES: u64 = PAGE_BYTES as u64;

/// Its offsets leave the holes out.
pub struct Perforated(pub Rc<dyn File>);

impl File for Perforated {
    fn read(&self, offset: u64, bytes: usize) -> LocalBoxFuture<'_, io::Result<BytesMut>> {
        match bytes <= room_at(offset) {
            true => self.0.read(place_of(offset), bytes),
            false => self.read_each(vec![(offset, bytes)]),
        }
    }

    fn read_each(&self, ranges: Vec<(u64, usize)>) -> LocalBoxFuture<'_, io::Result<BytesMut>> {
        self.0.read_each(ranges.into_iter().flat_map(|(offset, bytes)| cut_range(offset, bytes)).collect())
    }

    fn write(&self, offset: u64, parts: Vec<Bytes>) -> LocalBoxFuture<'_, io::Result<()>> {
        self.write_each(vec![(offset, parts)])
    }

    fn write_each(&self, writes: Vec<Write>) -> LocalBoxFuture<'_, io::Result<()>> {
        self.0.write_each(writes.into_iter().flat_map(cut_write).collect())
    }

    fn sync(&self) -> LocalBoxFuture<'_, io::Result<()>> {
        self.0.sync()
    }

    fn discard(&self, offset: u64, bytes: u64) -> LocalBoxFuture<'_, io::Result<()>> {
        self.0.discard(place_of(offset), place_of(offset + bytes) - place_of(offset))
    }
}

fn place_of(offset: u64) -> u64 {
    offset + offset / STRETCH_BYTES * HOLE_BYTES
}

/// Before the next hole.
fn room_at(offset: u64) -> usize {
    (STRETCH_BYTES - offset % STRETCH_BYTES) as usize
}

fn cut_range(mut offset: u64, mut bytes: usize) -> impl Iterator<Item = (u64, usize)> {
    std::iter::from_fn(move || {
        let (place, taken) = (place_of(offset), bytes.min(room_at(offset)));
        (offset, bytes) = (offset + taken as u64, bytes - taken);
        (taken > 0).then_some((place, taken))
    })
}

fn cut_write((offset, mut parts): Write) -> impl Iterator<Item = Write> {
    let cuts = cut_range(offset, parts.iter().map(Bytes::len).sum());
    cuts.map(move |(place, bytes)| (place, take_front(&mut parts, bytes)))
}

fn take_front(parts: &mut Vec<Bytes>, mut bytes: usize) -> Vec<Bytes> {
    for (nth, part) in parts.iter_mut().enumerate() {
        if part.len() > bytes {
            let start = part.split_to(bytes);
            return parts.drain(..nth).chain([start]).collect();
        }
        bytes -= part.len();
    }
    std::mem::take(parts)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn bytes_lie_at_their_released_places_and_no_write_touches_a_hole() {
        let places: Vec<_> = cut_range(MIB as u64 - 10, MIB + 30).collect();
        assert_eq!(places, [(1_048_566, 10), (1_052_672, MIB), (2_105_344, 20)]);

        let bytes: Bytes = (0..3 * MIB).map(|at| (at % 251) as u8).collect();
        for (offset, part_bytes) in [(0, MIB), (MIB - 1, 4112), (4096, 3 * MIB), (5 * MIB, 4096)] {
            let parts = bytes.chunks(part_bytes).map(|part| bytes.slice_ref(part)).collect();
            let writes = cut_write((offset as u64, parts)).map(|(at, parts)| (at, parts.concat()));
            let (places, written): (Vec<_>, Vec<_>) =
                writes.map(|(at, data)| ((at, data.len()), data)).unzip();
            assert_eq!(places, cut_range(offset as u64, bytes.len()).collect::<Vec<_>>());
            assert_eq!(written.concat(), bytes);
        }
    }
}
