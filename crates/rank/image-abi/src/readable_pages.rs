//! Finds the end of a mapped file without a descriptor.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use crate::PAGE_BYTES;

/// Returns the pages of a mapping up to the end of its file. An access to a later one is a SIGBUS.
pub fn find_readable_prefix(range: &Range<usize>) -> io::Result<Range<usize>> {
    let memory = File::open("/proc/self/mem")?;
    let (mut readable_count, mut page_count) = (0, range.len() / PAGE_BYTES);
    while readable_count < page_count {
        let index = (readable_count + page_count) / 2;
        match memory.read_at(&mut [0], (range.start + index * PAGE_BYTES) as u64) {
            Ok(1) => readable_count = index + 1,
            _ => page_count = index,
        }
    }
    Ok(range.start..range.start + readable_count * PAGE_BYTES)
}
