//! The tree along which collective operations send.

/// One member's position in the binomial tree over `0..member_count`, whose root is 0. Every
/// subtree is a contiguous range that starts at its root.
#[derive(Clone, Copy)]
pub(crate) struct BinomialTree {
    index: u32,
    member_count: u32,
}

impl BinomialTree {
    pub fn new(index: u32, member_count: u32) -> Self {
        Self { index, member_count }
    }

    pub fn get_parent(self) -> Option<u32> {
        (self.index != 0).then(|| self.index & (self.index - 1))
    }

    /// Returns the children in ascending order.
    pub fn get_children(self) -> impl DoubleEndedIterator<Item = u32> {
        let child_count = self.get_subtree_size().next_power_of_two().ilog2();
        (0..child_count).map(move |level| self.index + (1 << level))
    }

    pub fn get_subtree_size(self) -> u32 {
        let remaining_count = self.member_count - self.index;
        self.get_parent().map_or(remaining_count, |parent| remaining_count.min(self.index - parent))
    }
}
