//! The segments of a packed stream that need no storage, because a holder process has their pages.

use std::ops::Range;

use super::PackingIndex;
use crate::SEGMENT_BYTES;

/// The two halves of a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageSelection {
    /// The shared pages, and a few of their neighbors.
    Shared,
    /// All others. They need no shared segment.
    Unshared,
}

impl PackingIndex {
    /// `pages` are sorted, disjoint and not adjacent.
    pub fn set_shared_pages(&mut self, pages: Vec<Range<usize>>) {
        self.shared_pages = pages;
    }

    pub fn get_shared_pages(&self) -> &[Range<usize>] {
        &self.shared_pages
    }

    /// Returns the length of the records of `pages`, to within one segment.
    pub fn estimate_packed_bytes(&self, pages: Range<usize>) -> usize {
        let count_segments = |end| self.starts.partition_point(|start| start.page_index < end);
        (count_segments(pages.end) - count_segments(pages.start)) * SEGMENT_BYTES
    }

    /// Returns the first range of shared pages that ends after `page_index`.
    fn find_shared_pages(&self, page_index: usize) -> Option<&Range<usize>> {
        self.shared_pages.get(self.shared_pages.partition_point(|pages| pages.end <= page_index))
    }

    /// Returns whether the segment depends only on shared pages.
    pub fn is_segment_shared(&self, index: usize) -> bool {
        let [first, last] = [index, index + 1].map(|index| self.get_start(index).page_index);
        self.find_shared_pages(first).is_some_and(|pages| pages.start <= first && last < pages.end)
    }

    pub fn iterate_shared_segments(&self) -> impl Iterator<Item = usize> {
        (0..self.starts.len()).filter(|&index| self.is_segment_shared(index))
    }

    pub fn count_shared_bytes(&self) -> usize {
        self.iterate_shared_segments().count() * SEGMENT_BYTES
    }

    /// Returns the runs of the first `segment_count` segments for which `is_segment_shared` equals
    /// `is_shared`, in bytes.
    pub fn list_byte_ranges(&self, segment_count: usize, is_shared: bool) -> Vec<Range<usize>> {
        let mut ranges = Vec::<Range<usize>>::new();
        for index in (0..segment_count).filter(|&index| self.is_segment_shared(index) == is_shared)
        {
            match ranges.last_mut() {
                Some(last) if last.end == index * SEGMENT_BYTES => last.end += SEGMENT_BYTES,
                _ => ranges.push(index * SEGMENT_BYTES..(index + 1) * SEGMENT_BYTES),
            }
        }
        ranges
    }

    /// Classifies the records from the start of segment `index` to that of the next. They can begin in
    /// the previous segment, which is shared only if the first of them is.
    pub(super) fn select_records(&self, index: usize) -> PageSelection {
        let [first, end] = [index, index + 1].map(|index| self.get_start(index).page_index);
        match self.find_shared_pages(first) {
            Some(pages) if pages.start < end => PageSelection::Shared,
            _ => PageSelection::Unshared,
        }
    }
}
