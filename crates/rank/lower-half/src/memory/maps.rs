//! Reads `/proc/self/maps` and `/proc/self/pagemap` without allocating per line, since every cut
//! waits for that.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use respare_image_abi::PAGE_BYTES;

const PAGE_IS_PRESENT_OR_SWAPPED: u64 = 3 << 62;
const PAGE_IS_FILE_BACKED: u64 = 1 << 61;
const PAGES_PER_READ: usize = 8192;

/// One line of `/proc/self/maps`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct MapsEntry<'a> {
    pub range: Range<usize>,
    pub protection: i32,
    pub is_shared: bool,
    pub offset: u64,
    pub inode: u64,
    /// A path, a name in brackets, or nothing.
    pub name: &'a [u8],
}

impl<'a> MapsEntry<'a> {
    pub fn parse(line: &'a [u8]) -> Option<Self> {
        let mut fields = line.splitn(6, |&byte| byte == b' ');
        let mut take_field = || str::from_utf8(fields.next()?).ok();
        let parse_address = |text| usize::from_str_radix(text, 16).ok();
        let (start, end) = take_field()?.split_once('-')?;
        let range = parse_address(start)?..parse_address(end)?;
        let [read, write, execute, sharing] = *take_field()?.as_bytes() else { return None };
        let offset = u64::from_str_radix(take_field()?, 16).ok()?;
        let inode = take_field().and(take_field())?.parse().ok()?;
        let flags =
            [(read, libc::PROT_READ), (write, libc::PROT_WRITE), (execute, libc::PROT_EXEC)];
        let protection =
            flags.iter().filter(|(letter, _)| *letter != b'-').map(|flag| flag.1).sum();
        let name = fields.next().unwrap_or_default().trim_ascii_start();
        Some(Self { range, protection, is_shared: sharing == b's', offset, inode, name })
    }

    pub fn get_path(&self) -> &'a Path {
        OsStr::from_bytes(self.name).as_ref()
    }

    /// Returns whether every process gets this mapping from the kernel.
    pub fn is_kernel_mapping(&self) -> bool {
        self.name.starts_with(b"[v") || self.name == b"[uprobes]"
    }
}

pub(super) fn read_proc_file(name: &str) -> io::Result<Vec<u8>> {
    let mut text = Vec::with_capacity(1 << 16);
    File::open(Path::new("/proc/self").join(name))?.read_to_end(&mut text).map(|_| text)
}

pub(super) fn iterate_entries(maps: &[u8]) -> impl Iterator<Item = MapsEntry<'_>> {
    let lines = maps.split(|&byte| byte == b'\n').filter(|line| !line.is_empty());
    lines.map(|line| MapsEntry::parse(line).expect("the kernel writes well-formed lines"))
}

/// Returns the mappings that have no private page, in memory or in swap.
pub(super) fn list_untouched_mappings() -> io::Result<Vec<Range<usize>>> {
    let mut ranges = Vec::new();
    let mut is_untouched = false;
    for line in read_proc_file("smaps")?.split(|&byte| byte == b'\n') {
        if let Some(entry) = MapsEntry::parse(line) {
            ranges.push(entry.range);
            is_untouched = true;
        } else if (line.starts_with(b"Anonymous:") || line.starts_with(b"Swap:"))
            && !line.ends_with(b" 0 kB")
            && std::mem::take(&mut is_untouched)
        {
            ranges.pop();
        }
    }
    Ok(ranges)
}

pub(super) struct PageMap {
    file: File,
    entries: Vec<u8>,
}

impl PageMap {
    pub fn open() -> io::Result<Self> {
        Ok(Self { file: File::open("/proc/self/pagemap")?, entries: vec![0; 8 * PAGES_PER_READ] })
    }

    /// Returns the pages of `range` that the process has touched, and that no file holds.
    pub fn list_private_pages(&mut self, range: Range<usize>) -> io::Result<Vec<Range<usize>>> {
        let mut extents = Vec::<Range<usize>>::new();
        for start in range.clone().step_by(PAGES_PER_READ * PAGE_BYTES) {
            let page_count = PAGES_PER_READ.min((range.end - start) / PAGE_BYTES);
            let entries = &mut self.entries[..8 * page_count];
            self.file.read_exact_at(entries, (start / PAGE_BYTES * 8) as u64)?;
            let entries = entries.as_chunks().0.iter().copied().map(u64::from_ne_bytes);
            for (entry, page) in entries.zip((start..).step_by(PAGE_BYTES)) {
                if entry & PAGE_IS_PRESENT_OR_SWAPPED != 0 && entry & PAGE_IS_FILE_BACKED == 0 {
                    match extents.last_mut() {
                        Some(last) if last.end == page => last.end += PAGE_BYTES,
                        _ => extents.push(page..page + PAGE_BYTES),
                    }
                }
            }
        }
        Ok(extents)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_names_with_spaces_and_lines_without_one() {
        let entry = MapsEntry::parse(b"1000-3000 r-xs 00002000 fe:00 42      /a b (deleted)");
        let expected = MapsEntry {
            range: 0x1000..0x3000,
            protection: libc::PROT_READ | libc::PROT_EXEC,
            is_shared: true,
            offset: 0x2000,
            inode: 42,
            name: b"/a b (deleted)",
        };
        assert_eq!(entry, Some(expected));
        assert_eq!(MapsEntry::parse(b"1000-3000 ---p 00000000 00:00 0 ").unwrap().name, b"");
        assert_eq!(MapsEntry::parse(b"Anonymous:     4 kB"), None);
    }

    #[test]
    fn lists_only_the_touched_pages() {
        let start = 1 << 41;
        let protection = libc::PROT_READ | libc::PROT_WRITE;
        respare_image_abi::system_call::map_unused_range(start, 8 * PAGE_BYTES, protection)
            .unwrap();
        let range = start..start + 8 * PAGE_BYTES;
        assert!(list_untouched_mappings().unwrap().contains(&range));
        let get_page = |index| start + index * PAGE_BYTES;
        for index in [1, 2, 7] {
            // SAFETY: the page was mapped above.
            unsafe { (get_page(index) as *mut u8).write_volatile(1) };
        }
        assert!(!list_untouched_mappings().unwrap().contains(&range));
        let extents = PageMap::open().unwrap().list_private_pages(range).unwrap();
        assert_eq!(extents, [get_page(1)..get_page(3), get_page(7)..get_page(8)]);
    }
}
