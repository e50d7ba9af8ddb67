//! Selects the elements of a burst that need a further step, without a branch on each.

/// Distinct indexes below `CAPACITY`, which is a power of two.
pub(crate) struct IndexList<const CAPACITY: usize> {
    indexes: [u8; CAPACITY],
    length: usize,
}

impl<const CAPACITY: usize> Default for IndexList<CAPACITY> {
    #[inline(always)]
    fn default() -> Self {
        const { assert!(CAPACITY.is_power_of_two() && CAPACITY <= 1 << u8::BITS) };
        Self {
            indexes: [0; _],
            length: 0,
        }
    }
}

impl<const CAPACITY: usize> IndexList<CAPACITY> {
    #[inline(always)]
    pub fn push_if(&mut self, index: usize, is_selected: bool) {
        self.indexes[self.length % CAPACITY] = index as u8;
        self.length += usize::from(is_selected);
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    #[inline(always)]
    pub fn iter_indexes(&self) -> impl Iterator<Item = usize> {
        (self.indexes[..self.length.min(CAPACITY)].iter()).map(|&index| usize::from(index) % CAPACITY)
    }

    #[inline(always)]
    pub fn retain_indexes(&mut self, mut is_kept: impl FnMut(usize) -> bool) {
        for position in 0..std::mem::take(&mut self.length).min(CAPACITY) {
            let index = usize::from(self.indexes[position]) % CAPACITY;
            self.push_if(index, is_kept(index));
        }
    }
}
