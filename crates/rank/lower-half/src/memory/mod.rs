//! The upper half's address space: what an image records of it, and how it is rebuilt.

mod anonymous_region;
mod capture;
mod file_copy;
mod file_tail;
mod holder;
mod mapped_file;
mod maps;
mod name_service;
mod page_reserve;
mod process_layout;
mod restore;
mod shared_zeros;
mod sharing;

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub(crate) use capture::{CapturedMemory, capture_memory};
pub(crate) use holder::start_holder;
pub(crate) use mapped_file::{FileCatalog, find_held_path, is_scratch_file};
pub(crate) use maps::list_lower_files;
pub(crate) use page_reserve::PageReserve;
pub(crate) use restore::MemoryRestorer;
pub(crate) use sharing::WritePredictor;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Everything but the bytes.
#[derive(Serialize, Deserialize)]
pub(crate) struct AddressSpace {
    /// In the order of their addresses.
    mappings: Vec<SavedMapping>,
    files: Vec<mapped_file::MappedFile>,
    /// The pages whose bytes the image holds, in its order.
    pub extents: Vec<Range<usize>>,
    layout: process_layout::ProcessLayout,
}

impl AddressSpace {
    pub fn list_files(&self) -> impl Iterator<Item = respare_rank_ipc::ReferencedFile> {
        self.files.iter().filter_map(mapped_file::MappedFile::describe_reference)
    }
}

#[derive(Serialize, Deserialize)]
struct SavedMapping {
    range: Range<usize>,
    protection: i32,
    is_shared: bool,
    backing: Backing,
    /// The part of `range` that is in `extents`.
    saved_bytes: usize,
    /// The pages of `MADV_GUARD_INSTALL`.
    guard_pages: Vec<Range<usize>>,
    /// With `Backing::FileCopy`, the pages that the process has modified.
    modified_pages: Vec<Range<usize>>,
    /// With `Backing::FileCopy`, what the file holds at the addresses of `modified_pages`.
    hidden_pages: file_tail::SparsePages,
    /// With `Backing::FileCopy` or `Backing::SharedZeros`, the rest of the file.
    tail: file_tail::FileTail,
}

/// What a page holds unless it is in an extent.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Backing {
    Zeros,
    /// Zeros, in a mapping that grows downwards.
    Stack,
    /// Zeros, in a shared anonymous object that no other process has. See [`shared_zeros`].
    SharedZeros {
        inode: u64,
        offset: u64,
    },
    /// Zeros, in pages of hugetlbfs where the host has enough of them.
    HugePages {
        page_bytes: usize,
    },
    /// Nothing, since the image holds all of this private mapping of a file. See [`file_copy`].
    FileCopy,
    /// See [`name_service`].
    InvalidCache,
    File {
        index: usize,
        offset: u64,
    },
}

/// Returns the parts of `range` that are in none of `holes`, which are sorted by their starts.
fn subtract_ranges(range: Range<usize>, holes: &[Range<usize>]) -> Vec<Range<usize>> {
    let (mut parts, mut start) = (Vec::new(), range.start);
    for hole in holes.iter().take_while(|hole| hole.start < range.end) {
        if hole.start > start {
            parts.push(start..hole.start);
        }
        start = start.max(hole.end);
    }
    parts.extend((start < range.end).then_some(start..range.end));
    parts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subtraction_handles_overlapping_and_outlying_holes() {
        assert_eq!(subtract_ranges(10..50, &[0..12, 20..30, 22..25, 48..60]), [12..20, 30..48]);
        assert_eq!(subtract_ranges(10..50, &[0..5, 20..20, 50..60]), [10..20, 20..50]);
        assert_eq!(subtract_ranges(10..50, &[0..20, 20..70]), []);
    }
}
