//! Predicts the pages that the rank will not write before its next cut. A holder keeps those.
//!
//! A wrong prediction costs memory and never a result, because the kernel copies a shared page before a
//! write or a pin. journal/packed-images.md has the design.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use respare_coding::{PAGE_BYTES, PackingIndex, compute_checksum};

use super::maps::PageMap;
use super::{AddressSpace, Backing};

/// A write to one part of a huge page would copy the shared part too.
const BLOCK_BYTES: usize = 2 << 20;
const BLOCK_PAGE_COUNT: usize = BLOCK_BYTES / PAGE_BYTES;
/// A block that packs better saves little, and a write to it would cost its whole length.
const MIN_PACKED_BLOCK_BYTES: usize = BLOCK_BYTES / 4;
/// A restore holds the shared pages beside the whole packed image, which fits if they are at most half.
const MAX_SHARE_DIVISOR: usize = 2;

/// The history of one aligned block of private memory. Times are the rank's run time.
struct BlockHistory {
    checksum: u64,
    changed_at: Duration,
    observed_at: Duration,
    /// Twice the longest time for which it has stayed unchanged before a change.
    required_time: Duration,
    /// Whether the latest cut has chosen it.
    is_shared: bool,
    /// Whether the holder of the saved epoch has it.
    is_held: bool,
}

impl BlockHistory {
    fn new(checksum: u64, now: Duration) -> Self {
        Self {
            checksum,
            changed_at: now,
            observed_at: now,
            required_time: Duration::ZERO,
            is_shared: false,
            is_held: false,
        }
    }

    fn record_checksum(&mut self, checksum: u64, now: Duration) {
        if self.checksum != checksum {
            let required_time = self.required_time.max(2 * (self.observed_at - self.changed_at));
            *self = Self { required_time, ..Self::new(checksum, now) };
        }
        self.observed_at = now;
    }

    fn exclude_permanently(&mut self) {
        self.required_time = Duration::MAX;
        (self.is_shared, self.is_held) = (false, false);
    }

    /// A shared block stays so when `min_unchanged_time` grows, since the state may not fit without it.
    fn is_stable(&self, min_unchanged_time: Duration) -> bool {
        self.is_shared
            || self.observed_at - self.changed_at > min_unchanged_time.max(self.required_time)
    }
}

#[derive(Default)]
pub(crate) struct WritePredictor {
    /// By address.
    blocks: HashMap<usize, BlockHistory>,
    /// The time outside cuts.
    run_time: Duration,
    resumed_at: Option<Instant>,
}

impl AddressSpace {
    /// Returns the address and the first page index of each block that a fork would copy on a write.
    fn iterate_blocks(&self) -> impl Iterator<Item = (usize, usize)> {
        let blocks = self.iterate_indexed_extents().flat_map(|(page_index, extent)| {
            let starts = extent.start.next_multiple_of(BLOCK_BYTES)
                ..extent.end.saturating_sub(BLOCK_BYTES - 1);
            starts
                .step_by(BLOCK_BYTES)
                .map(move |start| (start, page_index + (start - extent.start) / PAGE_BYTES))
        });
        blocks.filter(|&(start, _)| {
            let mapping = &self.mappings[self.mappings.partition_point(|it| it.range.end <= start)];
            mapping.backing == Backing::Zeros
                && !mapping.is_shared
                && start + BLOCK_BYTES <= mapping.range.end
        })
    }

    fn iterate_indexed_extents(&self) -> impl Iterator<Item = (usize, &Range<usize>)> {
        self.extents.iter().scan(0, |page_count, extent| {
            *page_count += extent.len() / PAGE_BYTES;
            Some((*page_count - extent.len() / PAGE_BYTES, extent))
        })
    }

    /// Returns the addresses of the shared pages of `index`, block by block.
    pub fn list_shared_blocks(&self, index: &PackingIndex) -> Vec<Range<usize>> {
        let is_shared =
            |page_index| index.get_shared_pages().iter().any(|pages| pages.contains(&page_index));
        let blocks = self.iterate_blocks().filter(|&(_, page_index)| is_shared(page_index));
        blocks.map(|(start, _)| start..start + BLOCK_BYTES).collect()
    }
}

fn compute_block_checksum(start: usize) -> u64 {
    // SAFETY: the block is in an extent, so it is readable, and no thread of the upper half runs.
    compute_checksum(unsafe { std::slice::from_raw_parts(start as *const u8, BLOCK_BYTES) })
}

impl WritePredictor {
    pub fn pause_clock(&mut self) {
        self.run_time += self.resumed_at.take().map_or(Duration::ZERO, |time| time.elapsed());
    }

    pub fn resume_clock(&mut self) {
        self.resumed_at = Some(Instant::now());
    }

    /// Starts the history of a restored rank from the `blocks` that its image has shared.
    pub fn inherit_blocks(&mut self, blocks: &[Range<usize>]) {
        let histories = blocks.iter().map(|block| {
            let history = BlockHistory::new(compute_block_checksum(block.start), self.run_time);
            (block.start, BlockHistory { is_shared: true, is_held: true, ..history })
        });
        self.blocks = histories.collect();
    }

    /// Call it when an epoch is saved. `has_holder` says whether that has the result of `choose_shared_pages`.
    pub fn record_commit(&mut self, has_holder: bool) {
        self.blocks
            .values_mut()
            .for_each(|history| history.is_held = has_holder && history.is_shared);
    }

    /// Excludes the blocks that were written since the saved epoch's holder started, even with the same bytes.
    fn exclude_copied_blocks(&mut self) -> io::Result<()> {
        let (mut page_map, mut copied, mut has_holder) = (PageMap::open()?, Vec::new(), false);
        for (&start, history) in &mut self.blocks {
            if history.is_held {
                match page_map.has_exclusive_page(start..start + BLOCK_BYTES)? {
                    true => copied.push(history),
                    false => has_holder = true,
                }
            }
        }
        // A holder that has been killed leaves all its pages exclusive.
        if has_holder {
            copied.into_iter().for_each(BlockHistory::exclude_permanently);
        }
        Ok(())
    }

    /// Records the present cut, and returns the indexes of the pages to share.
    pub fn choose_shared_pages(
        &mut self,
        space: &AddressSpace,
        index: &PackingIndex,
        min_unchanged_time: Duration,
    ) -> io::Result<Vec<Range<usize>>> {
        self.exclude_copied_blocks()?;
        let (now, mut old_blocks) = (self.run_time, std::mem::take(&mut self.blocks));
        let mut free_count = index.get_unpacked_bytes() / MAX_SHARE_DIVISOR / BLOCK_BYTES;
        let mut shared_pages = Vec::<Range<usize>>::new();
        for (start, page_index) in space.iterate_blocks() {
            let checksum = compute_block_checksum(start);
            let mut history = old_blocks.remove(&start).unwrap_or(BlockHistory::new(checksum, now));
            history.record_checksum(checksum, now);
            let pages = page_index..page_index + BLOCK_PAGE_COUNT;
            history.is_shared = free_count > 0
                && history.is_stable(min_unchanged_time)
                && index.estimate_packed_bytes(pages.clone()) >= MIN_PACKED_BLOCK_BYTES;
            if history.is_shared {
                free_count -= 1;
                match shared_pages.last_mut() {
                    Some(last) if last.end == pages.start => last.end = pages.end,
                    _ => shared_pages.push(pages),
                }
            }
            self.blocks.insert(start, history);
        }
        Ok(shared_pages)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn block_that_changes_periodically_is_stable_only_before_its_first_change() {
        let (mut history, min_time) =
            (BlockHistory::new(0, Duration::ZERO), Duration::from_millis(500));
        let stable_seconds = (1..40).filter(|&second| {
            history.record_checksum(second / 4, Duration::from_secs(second));
            history.is_stable(min_time)
        });
        assert_eq!(Vec::from_iter(stable_seconds), [1, 2, 3]);
        history.record_checksum(9, Duration::from_secs(43));
        assert!(history.is_stable(min_time) && !history.is_stable(Duration::from_secs(60)));
        history.is_shared = true;
        assert!(history.is_stable(Duration::from_secs(60)));
        history.exclude_permanently();
        assert!(!history.is_stable(min_time));
    }
}
