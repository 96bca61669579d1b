//! Counts for a row of bins, as a Fenwick tree. It finds the nth item of them all, so that one can be drawn fairly.

use std::hint::select_unpredictable;

#[derive(Default)]
pub struct Fenwick {
    /// Counting from one, node `n` sums the `lowest_bit(n)` bins that end with bin `n`.
    sums: Vec<u32>,
}

fn lowest_bit(node: usize) -> usize {
    1 << node.trailing_zeros()
}

impl Fenwick {
    pub fn push_empty_bin(&mut self) {
        let node = self.sums.len() + 1;
        let children = (0..node.trailing_zeros()).map(|level| self.sums[node - (1 << level) - 1]);
        self.sums.push(children.sum());
    }

    pub fn add(&mut self, bin: usize, items: i32) {
        let mut node = bin + 1;
        while let Some(sum) = self.sums.get_mut(node - 1) {
            *sum = sum.checked_add_signed(items).expect("a bin gives up only what it has");
            node += lowest_bit(node);
        }
    }

    /// Returns the bin of the nth item, and its position there.
    pub fn locate(&self, mut nth: u32) -> (usize, usize) {
        let mut bin = 0;
        for level in (0..usize::BITS - self.sums.len().leading_zeros()).rev() {
            let further = bin + (1 << level);
            let sum = self.sums[further.min(self.sums.len()) - 1];
            // Each step is unpredictable. Without branches, the processor works on several draws at once.
            let goes_further = (further <= self.sums.len()) & (sum <= nth);
            bin = select_unpredictable(goes_further, further, bin);
            nth -= select_unpredictable(goes_further, sum, 0);
        }
        (bin, nth as usize)
    }
}
