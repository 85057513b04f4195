//! Saves the part of a file that follows a private mapping, which `mremap` can add to that mapping. No descriptor
//! or name may lead to the file any more, so it is read through the mapping.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use respare_image_abi::system_call::{check_result, invoke};
use respare_image_abi::{PAGE_BYTES, find_readable_prefix};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// The limit on all tails of a process, which every cut reads. A restored mapping without its tail cannot grow.
pub(super) const MAX_TAIL_BYTES: usize = 16 << 20;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct FileTail {
    pub length: usize,
    /// The pages that are not zero, by their offsets from the end of the mapping.
    pub pages: Vec<(usize, ByteBuf)>,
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
        // This file also reads pages with `PROT_NONE`.
        let memory = File::open("/proc/self/mem")?;
        let mut tail = Self { length: readable.len(), pages: Vec::new() };
        let mut page = [0; PAGE_BYTES];
        for offset in (0..tail.length).step_by(PAGE_BYTES) {
            // Another process can truncate the file.
            if memory.read_exact_at(&mut page, (range.start + offset) as u64).is_err() {
                return Ok(Self::default());
            }
            if page != [0; PAGE_BYTES] {
                tail.pages.push((offset, ByteBuf::from(page)));
            }
        }
        Ok(tail)
    }
}
