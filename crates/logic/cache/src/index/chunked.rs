//! A vector kept in chunks of one size.
//!
//! These are most of a node's memory. As plain vectors, of every size and always changing, they left the allocator
//! holding a third more than they used.

use std::ops::{Index, IndexMut, Range};

const CHUNK: usize = 32;

type Chunk<T> = Box<[T; CHUNK]>;

#[derive(Default)]
pub struct Chunked<T> {
    chunks: Vec<Chunk<T>>,
    len: usize,
}

impl<T: Copy + Default> Chunked<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    /// The first position whose item is not `is_before`, as for a slice. It is quickest if that is near `guess`,
    /// because each chunk that it looks at is likely to be a miss in the processor's cache.
    pub fn partition_point(&self, guess: usize, is_before: impl Fn(&T) -> bool) -> usize {
        let ends_before = |chunk: &Chunk<T>| is_before(&chunk[CHUNK - 1]);
        let full = &self.chunks[..self.len / CHUNK];
        let near = (guess / CHUNK).min(full.len());
        let nth = if full.get(near).is_some_and(ends_before) {
            let is_next = !full.get(near + 1).is_some_and(ends_before);
            near + 1 + if is_next { 0 } else { full[near + 1..].partition_point(ends_before) }
        } else if near == 0
            || full.get(near).is_some_and(|chunk| is_before(&chunk[0]))
            || ends_before(&full[near - 1])
        {
            near
        } else {
            full[..near - 1].partition_point(ends_before)
        };
        let used = CHUNK.min(self.len - nth * CHUNK);
        nth * CHUNK + self.chunks.get(nth).map_or(0, |chunk| chunk[..used].partition_point(is_before))
    }

    pub fn push(&mut self, item: T) {
        if self.len.is_multiple_of(CHUNK) {
            self.chunks.push(Box::new([T::default(); CHUNK]));
        }
        self.chunks[self.len / CHUNK][self.len % CHUNK] = item;
        self.len += 1;
    }

    pub fn insert(&mut self, at: usize, item: T) {
        self.push(T::default());
        let (mut carried, mut from) = (item, at % CHUNK);
        for chunk in &mut self.chunks[at / CHUNK..] {
            let last = chunk[CHUNK - 1];
            chunk.copy_within(from..CHUNK - 1, from + 1);
            chunk[from] = carried;
            (carried, from) = (last, 0);
        }
    }

    pub fn remove(&mut self, Range { start: mut to, end: mut from }: Range<usize>) {
        while to < from && from < self.len {
            let count = (CHUNK - to % CHUNK).min(CHUNK - from % CHUNK).min(self.len - from);
            let source = *self.chunks[from / CHUNK];
            self.chunks[to / CHUNK][to % CHUNK..][..count].copy_from_slice(&source[from % CHUNK..][..count]);
            (to, from) = (to + count, from + count);
        }
        self.len -= from - to;
        self.chunks.truncate(self.len.div_ceil(CHUNK));
        self.chunks.shrink_to(2 * self.chunks.len());
    }
}

impl<T> Index<usize> for Chunked<T> {
    type Output = T;

    fn index(&self, at: usize) -> &T {
        &self.chunks[at / CHUNK][at % CHUNK]
    }
}

impl<T> IndexMut<usize> for Chunked<T> {
    fn index_mut(&mut self, at: usize) -> &mut T {
        &mut self.chunks[at / CHUNK][at % CHUNK]
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_chunked_vector_behaves_as_a_plain_one_does() {
        let (mut chunked, mut plain, mut rng) = (Chunked::default(), Vec::new(), SmallRng::seed_from_u64(1));
        for _ in 0..20_000 {
            let item: u16 = rng.random();
            let at = plain.partition_point(|&other| other < item);
            assert_eq!(
                chunked.partition_point(rng.random_range(0..plain.len() + 40), |&other| other < item),
                at
            );
            if rng.random_ratio(1, 30) {
                let end = plain.len().min(at + rng.random_range(0..80));
                chunked.remove(at..end);
                plain.drain(at..end);
            } else {
                chunked.insert(at, item);
                plain.insert(at, item);
            }
            assert!((0..chunked.len()).map(|at| chunked[at]).eq(plain.iter().copied()));
        }
    }
}
