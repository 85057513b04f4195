//! Saves the parts of a file that a private mapping does not show: those behind its end, which `mremap` can add, and
//! those under its modified pages. No descriptor or name may lead to the file any more, so it is read through the mapping.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use respare_image_abi::system_call::{check_result, invoke};
use respare_image_abi::{PAGE_BYTES, find_readable_prefix};
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// The limit on all tails of a process, which every cut reads. A restored mapping without its tail cannot grow.
pub(super) const MAX_TAIL_BYTES: usize = 16 << 20;

/// The pages that are not zero, by their offsets.
pub(super) type SparsePages = Vec<(usize, ByteBuf)>;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct FileTail {
    pub length: usize,
    /// The offsets count from the end of the mapping.
    pub pages: SparsePages,
}

impl FileTail {
    /// The result is empty if the tail exceeds `max_bytes`, or if the kernel does not let the mapping grow.
    ///
    /// # Safety
    /// `mapping_end` ends a private mapping of a file, and no other thread uses that.
    pub unsafe fn capture(mapping_end: usize, max_bytes: usize) -> io::Result<Self> {
        let (last_page, grown_bytes) = (mapping_end - PAGE_BYTES, max_bytes + 2 * PAGE_BYTES);
        // SAFETY: the page returns to its address, where the kernel merges it with the rest of the mapping.
        unsafe {
            let arguments = [last_page, PAGE_BYTES, grown_bytes, libc::MREMAP_MAYMOVE as usize];
            let Ok(address) = check_result(invoke(libc::SYS_mremap, arguments)) else {
                return Ok(Self::default());
            };
            let result = Self::read(address + PAGE_BYTES..address + grown_bytes);
            let flags = match address == last_page {
                true => 0,
                false => (libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED) as usize,
            };
            let arguments = [address, grown_bytes, PAGE_BYTES, flags, last_page];
            check_result(invoke(libc::SYS_mremap, arguments))
                .expect("the kernel can undo the move of one page");
            result
        }
    }

    /// The result is empty unless the file ends within `range`.
    fn read(range: Range<usize>) -> io::Result<Self> {
        let readable = find_readable_prefix(&range)?;
        if readable == range || readable.is_empty() {
            return Ok(Self::default());
        }
        Self::read_extents(readable.clone(), &[readable])
    }

    /// Reads a tail that is mapped at `range`, and has data only in `extents`.
    pub fn read_extents(range: Range<usize>, extents: &[Range<usize>]) -> io::Result<Self> {
        let pages = read_pages(range.start, extents)?;
        Ok(pages.map(|pages| Self { length: range.len(), pages }).unwrap_or_default())
    }
}

/// Returns the pages of `extents` by their offsets from `start`, or `None` if another process has truncated the file.
fn read_pages(start: usize, extents: &[Range<usize>]) -> io::Result<Option<SparsePages>> {
    // This file also reads pages with `PROT_NONE`.
    let memory = File::open("/proc/self/mem")?;
    let (mut pages, mut page) = (Vec::new(), [0; PAGE_BYTES]);
    for address in extents.iter().flat_map(|extent| extent.clone().step_by(PAGE_BYTES)) {
        if memory.read_exact_at(&mut page, address as u64).is_err() {
            return Ok(None);
        }
        if page != [0; PAGE_BYTES] {
            pages.push((address - start, ByteBuf::from(page)));
        }
    }
    Ok(Some(pages))
}

/// Returns the limit on the results of [`capture_hidden_pages`] in a process that can allocate `free_bytes`.
pub(super) fn compute_max_hidden_bytes(free_bytes: usize) -> usize {
    // A cut holds up to five copies of them, and the agent two.
    const MEMORY_FACTOR: usize = 16;
    let is_limited =
        [Resource::As, Resource::Data].iter().any(|&it| getrlimit(it).current.is_some());
    MAX_TAIL_BYTES.max(if is_limited { 0 } else { free_bytes / MEMORY_FACTOR })
}

/// Returns what `modified_pages` would hold after `MADV_DONTNEED`, by their offsets in `mapping`. The result is
/// empty before Linux 5.13.
///
/// # Safety
/// `mapping` is a whole private mapping of a file, and no other thread uses it.
pub(super) unsafe fn capture_hidden_pages(
    mapping: &Range<usize>,
    modified_pages: &[Range<usize>],
) -> io::Result<SparsePages> {
    let (start, length) = (mapping.start, mapping.len());
    let move_pages = |source, flag, destination| {
        let flags = (libc::MREMAP_MAYMOVE | flag) as usize;
        // SAFETY: the pages return to their addresses. Unlike a copy, a move keeps those that a device has pinned.
        check_result(unsafe {
            invoke(libc::SYS_mremap, [source, length, length, flags, destination])
        })
    };
    let Ok(address) = move_pages(start, libc::MREMAP_DONTUNMAP, 0) else { return Ok(Vec::new()) };
    let result = read_pages(start, modified_pages);
    move_pages(address, libc::MREMAP_FIXED, start)
        .expect("the kernel can undo the move of a mapping");
    result.map(Option::unwrap_or_default)
}
