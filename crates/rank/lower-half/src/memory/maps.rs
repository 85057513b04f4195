//! Finds the mappings of the process, and the pages of each that hold data.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use respare_image_abi::system_call::{check_result, invoke};
use respare_image_abi::{PAGE_BYTES, WINDOW, find_readable_prefix};
pub(super) use respare_output_client::maps::{MapsEntry, iterate_entries};

use super::{HUGE_PAGE_BYTES, subtract_ranges};

const PAGE_IS_PRESENT_OR_SWAPPED: u64 = 3 << 62;
const PAGE_IS_FILE_BACKED: u64 = 1 << 61;
const PAGE_IS_SWAPPED: u64 = 1 << 62;
const PAGE_IS_EXCLUSIVE: u64 = 1 << 56;
const PAGE_IS_GUARD: u64 = 1 << 58;
/// These releases have `MADV_GUARD_INSTALL`, and show its pages only as swapped.
const RELEASES_WITHOUT_GUARD_FLAG: [&[u8]; 2] = [b"6.13.", b"6.14."];
const PAGES_PER_READ: usize = 8192;
/// A smaller shared anonymous mapping is saved whole.
const MIN_SPARSE_BYTES: usize = 1 << 20;

pub(super) fn read_proc_file(name: &str) -> io::Result<Vec<u8>> {
    let mut text = Vec::with_capacity(1 << 16);
    File::open(Path::new("/proc/self").join(name))?.read_to_end(&mut text).map(|_| text)
}

/// Returns the files that the lower half has mapped privately, such as its libraries.
pub(crate) fn list_lower_files() -> io::Result<Vec<PathBuf>> {
    let maps = read_proc_file("maps")?;
    let entries = iterate_entries(&maps).filter(|entry| {
        WINDOW.contains(&entry.range.start) && entry.name.starts_with(b"/") && !entry.is_shared
    });
    Ok(entries.map(|entry| entry.get_path().into()).collect())
}

/// The content of `/proc/self/smaps`, for which the kernel walks all page tables.
pub(super) struct MappingStatistics(Vec<u8>);

impl MappingStatistics {
    pub fn read() -> io::Result<Self> {
        read_proc_file("smaps").map(Self)
    }

    /// Returns the value of `key`, such as `Swap:`, for the mapping that contains `address`.
    pub fn get_bytes(&self, address: usize, key: &str) -> io::Result<usize> {
        let is_header =
            |line| MapsEntry::parse(line).is_some_and(|entry| entry.range.contains(&address));
        let mut lines = self.0.split(|&byte| byte == b'\n').skip_while(|&line| !is_header(line));
        let text = lines.find_map(|line| line.strip_prefix(key.as_bytes())?.strip_suffix(b"kB"));
        let kibibytes =
            text.and_then(|text| str::from_utf8(text).ok()?.trim().parse::<usize>().ok());
        let error = || io::Error::other(format!("smaps has no {key} for address {address:#x}"));
        Ok(kibibytes.ok_or_else(error)? << 10)
    }
}

fn append_page(extents: &mut Vec<Range<usize>>, page: usize) {
    match extents.last_mut() {
        Some(last) if last.end == page => last.end += PAGE_BYTES,
        _ => extents.push(page..page + PAGE_BYTES),
    }
}

/// Returns the pages of `range` that are in memory, even if only another process has touched them.
pub(super) fn list_resident_pages(range: Range<usize>) -> io::Result<Vec<Range<usize>>> {
    let (mut extents, mut flags) = (Vec::new(), vec![0u8; PAGES_PER_READ]);
    for start in range.clone().step_by(PAGES_PER_READ * PAGE_BYTES) {
        let length = (PAGES_PER_READ * PAGE_BYTES).min(range.end - start);
        // SAFETY: the kernel writes one byte for each page.
        check_result(unsafe {
            invoke(libc::SYS_mincore, [start, length, flags.as_mut_ptr() as _])
        })?;
        let pages = (start..start + length).step_by(PAGE_BYTES).zip(&flags);
        pages
            .filter(|(_, flag)| *flag & 1 == 1)
            .for_each(|(page, _)| append_page(&mut extents, page));
    }
    Ok(extents)
}

/// Returns the pages of a shared anonymous mapping that may hold data.
pub(super) fn list_shared_pages(range: &Range<usize>) -> io::Result<Vec<Range<usize>>> {
    if range.len() >= MIN_SPARSE_BYTES {
        let pages = list_resident_pages(range.clone())?;
        // No process uses the mapping now, so a page that has left the memory is still in swap.
        let is_complete = rustix::system::sysinfo().totalswap == 0
            || pages == [range.clone()]
            || MappingStatistics::read()?.get_bytes(range.start, "Swap:")? == 0;
        if is_complete {
            return Ok(pages);
        }
    }
    Ok(vec![find_readable_prefix(range)?])
}

#[derive(Default)]
pub(super) struct PageRanges {
    /// The pages that the process has touched, and that no file holds.
    pub private_pages: Vec<Range<usize>>,
    /// The pages of `MADV_GUARD_INSTALL`. They have no content, and an access is a SIGSEGV.
    pub guard_pages: Vec<Range<usize>>,
    /// The private pages that have another mapping: in a fork, or as the kernel's page of zeros.
    aliased_pages: Vec<Range<usize>>,
}

impl PageRanges {
    /// Removes the private pages that the process has only read, which use no memory.
    ///
    /// # Safety
    /// The pages are readable, and nothing writes to them.
    pub unsafe fn omit_unwritten_pages(&mut self) {
        static ZERO_PAGE: [u8; PAGE_BYTES] = [0; _];
        let parts = Vec::from_iter(self.aliased_pages.iter().flat_map(|pages| {
            let blocks = (pages.start / HUGE_PAGE_BYTES..pages.end.div_ceil(HUGE_PAGE_BYTES))
                .map(|index| index * HUGE_PAGE_BYTES);
            blocks.map(|start| pages.start.max(start)..pages.end.min(start + HUGE_PAGE_BYTES))
        }));
        let is_zero = |part: &Range<usize>| {
            // SAFETY: the caller guarantees it.
            let bytes = unsafe { std::slice::from_raw_parts(part.start as *const u8, part.len()) };
            bytes.chunks(PAGE_BYTES).all(|page| page == ZERO_PAGE)
        };
        // A block that a holder shares must stay whole, even if some of its pages are zeros.
        let blocks = parts.chunk_by(|lower, upper| {
            lower.start / HUGE_PAGE_BYTES == upper.start / HUGE_PAGE_BYTES
        });
        let zeros =
            Vec::from_iter(blocks.filter(|parts| parts.iter().all(is_zero)).flatten().cloned());
        let extents = self.private_pages.iter().flat_map(|extent| {
            subtract_ranges(
                extent.clone(),
                &zeros[zeros.partition_point(|it| it.end <= extent.start)..],
            )
        });
        self.private_pages = extents.collect();
    }
}

pub(super) struct PageMap {
    file: File,
    /// `/proc/self/mem`, where only a failed read identifies a guard page.
    memory: Option<File>,
    entries: Vec<u8>,
}

impl PageMap {
    pub fn open() -> io::Result<Self> {
        let system = rustix::system::uname();
        let is_release = |prefix: &&[u8]| system.release().to_bytes().starts_with(prefix);
        let lacks_guard_flag = RELEASES_WITHOUT_GUARD_FLAG.iter().any(is_release);
        Ok(Self {
            file: File::open("/proc/self/pagemap")?,
            memory: lacks_guard_flag.then(|| File::open("/proc/self/mem")).transpose()?,
            entries: vec![0; 8 * PAGES_PER_READ],
        })
    }

    /// Returns whether no other process maps one of the pages in `range`, which has at most `PAGES_PER_READ`.
    pub fn has_exclusive_page(&mut self, range: Range<usize>) -> io::Result<bool> {
        let entries = &mut self.entries[..range.len() / PAGE_BYTES * 8];
        self.file.read_exact_at(entries, (range.start / PAGE_BYTES * 8) as u64)?;
        Ok(entries
            .as_chunks()
            .0
            .iter()
            .any(|&entry| u64::from_ne_bytes(entry) & PAGE_IS_EXCLUSIVE != 0))
    }

    pub fn classify_pages(&mut self, range: Range<usize>) -> io::Result<PageRanges> {
        let mut ranges = PageRanges::default();
        for start in range.clone().step_by(PAGES_PER_READ * PAGE_BYTES) {
            let page_count = PAGES_PER_READ.min((range.end - start) / PAGE_BYTES);
            let entries = &mut self.entries[..8 * page_count];
            self.file.read_exact_at(entries, (start / PAGE_BYTES * 8) as u64)?;
            let entries = entries.as_chunks().0.iter().copied().map(u64::from_ne_bytes);
            for (entry, page) in entries.zip((start..).step_by(PAGE_BYTES)) {
                let is_unreadable = |memory: &File| memory.read_at(&mut [0], page as u64).is_err();
                if entry & PAGE_IS_GUARD != 0
                    || entry & PAGE_IS_SWAPPED != 0
                        && self.memory.as_ref().is_some_and(is_unreadable)
                {
                    append_page(&mut ranges.guard_pages, page);
                } else if entry & PAGE_IS_PRESENT_OR_SWAPPED != 0
                    && entry & PAGE_IS_FILE_BACKED == 0
                {
                    append_page(&mut ranges.private_pages, page);
                    if entry & (PAGE_IS_EXCLUSIVE | PAGE_IS_SWAPPED) == 0 {
                        append_page(&mut ranges.aliased_pages, page);
                    }
                }
            }
        }
        Ok(ranges)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_only_the_touched_pages() {
        let start = 1 << 41;
        let protection = libc::PROT_READ | libc::PROT_WRITE;
        respare_image_abi::system_call::map_unused_range(start, 8 * PAGE_BYTES, protection)
            .unwrap();
        let range = start..start + 8 * PAGE_BYTES;
        let count_bytes =
            || MappingStatistics::read().unwrap().get_bytes(start, "Anonymous:").unwrap();
        assert_eq!(count_bytes(), 0);
        let get_page = |index| start + index * PAGE_BYTES;
        for index in [1, 2, 7] {
            // SAFETY: the page was mapped above.
            unsafe { (get_page(index) as *mut u8).write_volatile(1) };
        }
        assert_eq!(count_bytes(), 3 * PAGE_BYTES);
        let extents = PageMap::open().unwrap().classify_pages(range.clone()).unwrap().private_pages;
        assert_eq!(extents, list_resident_pages(range.clone()).unwrap());
        assert_eq!(extents, [get_page(1)..get_page(3), get_page(7)..get_page(8)]);
        // SAFETY: the pages were mapped above.
        unsafe {
            _ = [0, 3, 4].map(|index| (get_page(index) as *const u8).read_volatile());
            let mut pages = PageMap::open().unwrap().classify_pages(range).unwrap();
            pages.omit_unwritten_pages();
            assert_eq!(pages.private_pages, extents);
        }
    }
}
