//! The pages that a process has freed with `MADV_FREE`. The kernel can replace them with zeros at any time.

use std::io;
use std::ops::Range;

use rustix::buffer::spare_capacity;
use rustix::fs::{Mode, OFlags};

use crate::maps::MapsEntry;

const READ_BYTES: usize = 64 << 10;

/// Returns the content of `/proc/self/smaps`, for which the kernel walks all page tables.
fn read_mapping_statistics() -> io::Result<Vec<u8>> {
    let file = rustix::fs::open(c"/proc/self/smaps", OFlags::CLOEXEC, Mode::empty())?;
    let mut text = Vec::with_capacity(READ_BYTES);
    while rustix::io::retry_on_intr(|| rustix::io::read(&file, spare_capacity(&mut text)))? > 0 {
        text.reserve(READ_BYTES);
    }
    Ok(text)
}

/// Returns the mappings in `statistics` that have such pages.
fn list_lazy_mappings(statistics: &[u8]) -> Vec<Range<usize>> {
    let (mut ranges, mut entry) = (Vec::new(), None);
    for line in statistics.split(|&byte| byte == b'\n') {
        match line.strip_prefix(b"LazyFree:").map(<[u8]>::trim_ascii) {
            None => entry = MapsEntry::parse(line).or(entry),
            Some(b"0 kB") => {}
            Some(_) => ranges.extend(entry.take().map(|entry| entry.range)),
        }
    }
    ranges
}

/// Makes the kernel replace these pages now, so that the memory keeps its content afterwards.
///
/// No unprivileged interface identifies the pages within a mapping. `MADV_PAGEOUT` discards exactly those,
/// and keeps the content of the others. After an error, the agent's verification of the live memory remains.
pub fn discard_lazily_freed_pages() {
    for range in list_lazy_mappings(&read_mapping_statistics().unwrap_or_default()) {
        // SAFETY: the advice changes only bytes that the process has given up.
        unsafe { libc::syscall(libc::SYS_madvise, range.start, range.len(), libc::MADV_PAGEOUT) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_only_the_mappings_with_lazily_freed_pages() {
        let statistics = b"1000-3000 rw-p 00000000 00:00 0 \nRss:   8 kB\nLazyFree:     0 kB\n\
            5000-19000 rw-p 00000000 00:00 0   [heap]\nRss:  80 kB\nLazyFree:    40 kB\n\
            20000-21000 r--p 00000000 08:01 7   /file\nLazyFree:     0 kB\n";
        assert_eq!(list_lazy_mappings(statistics), [Range { start: 0x5000, end: 0x19000 }]);
    }
}
