//! A snapshot that is read from the address space of a waiting rank, for blocking mode.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use respare_coding::{PAGE_BYTES, PackingIndex, Page};

/// The pages that are read at once, and packed while they are in the cache.
const BATCH_PAGE_COUNT: usize = 64;

thread_local! {
    static PAGE_BATCH: RefCell<Vec<Page>> = RefCell::new(vec![[0; PAGE_BYTES]; BATCH_PAGE_COUNT]);
}

/// The concatenation of `header` and address ranges of another process.
#[derive(Debug)]
pub struct LiveMemory {
    pid: u32,
    header: Vec<u8>,
    /// Each nonempty address range, after the offset at which it ends in the concatenation.
    ranges: Vec<(usize, Range<usize>)>,
    /// Describes the pages at the start of the concatenation, which are read in their packed form.
    packing: PackingIndex,
    /// `/proc/PID/mem`, if that replaces `process_vm_readv`.
    memory_file: Option<File>,
}

impl LiveMemory {
    /// This process needs ptrace access to `pid`, which a parent has by default.
    pub fn new(pid: u32, header: Vec<u8>, ranges: impl IntoIterator<Item = Range<usize>>) -> Self {
        let ranges = ranges.into_iter().filter(|range| !range.is_empty());
        let ranges = ranges.scan(header.len(), |end_offset, range| {
            *end_offset += range.len();
            Some((*end_offset, range))
        });
        Self {
            pid,
            ranges: ranges.collect(),
            header,
            packing: PackingIndex::default(),
            memory_file: None,
        }
    }

    /// Replaces the leading pages by the packed stream that `packing` describes.
    pub fn with_packing(self, packing: PackingIndex) -> Self {
        Self { packing, ..self }
    }

    /// Makes reads slower, but leaves pages shared with a holder. `process_vm_readv` pins each page, and
    /// the kernel copies a shared page before it pins it.
    pub fn open_memory_file(&mut self) -> io::Result<()> {
        self.memory_file = Some(File::open(format!("/proc/{}/mem", self.pid))?);
        Ok(())
    }

    pub fn get_packing(&self) -> &PackingIndex {
        &self.packing
    }

    pub fn get_length(&self) -> usize {
        let length = self.ranges.last().map_or(self.header.len(), |(end_offset, _)| *end_offset);
        length - self.packing.get_unpacked_bytes() + self.packing.get_packed_bytes()
    }

    pub(crate) fn read_exact_at(&self, output: &mut [u8], offset: usize) -> io::Result<()> {
        let (mut packer, rest) = self.packing.create_packer(offset, output);
        let indexes = packer.page_indexes.clone();
        for first_index in indexes.clone().step_by(BATCH_PAGE_COUNT) {
            PAGE_BATCH.with_borrow_mut(|batch| {
                let pages = &mut batch[..BATCH_PAGE_COUNT.min(indexes.end - first_index)];
                self.read_unpacked_at(pages.as_flattened_mut(), first_index * PAGE_BYTES)?;
                pages.iter().for_each(|page| packer.add_page(page));
                io::Result::Ok(())
            })?;
        }
        let rest_offset = offset.saturating_sub(self.packing.get_packed_bytes());
        self.read_unpacked_at(rest, self.packing.get_unpacked_bytes() + rest_offset)
    }

    fn read_unpacked_at(&self, mut output: &mut [u8], mut offset: usize) -> io::Result<()> {
        let header = self.header.get(offset..).unwrap_or_default();
        let mut read_bytes = header.len().min(output.len());
        output[..read_bytes].copy_from_slice(&header[..read_bytes]);
        while read_bytes < output.len() {
            output = &mut output[read_bytes..];
            offset += read_bytes;
            read_bytes = self.read_ranges_at(output, offset)?;
        }
        Ok(())
    }

    /// Reads at least one byte. `offset` is not inside the header.
    fn read_ranges_at(&self, output: &mut [u8], offset: usize) -> io::Result<usize> {
        let first_index = self.ranges.partition_point(|(end_offset, _)| *end_offset <= offset);
        let remote: Vec<_> = self.ranges[first_index..]
            .iter()
            .take_while(|(end_offset, range)| end_offset - range.len() < offset + output.len())
            .take(libc::UIO_MAXIOV as usize)
            .map(|(end_offset, range)| {
                // The kernel pins every page of a range, also those beyond the end of `output`.
                let start = range.end - range.len().min(end_offset - offset);
                let end = range.end - end_offset.saturating_sub(offset + output.len());
                libc::iovec { iov_base: start as *mut _, iov_len: end - start }
            })
            .collect();
        if let (Some(file), Some(first)) = (&self.memory_file, remote.first()) {
            file.read_exact_at(&mut output[..first.iov_len], first.iov_base as u64)?;
            return Ok(first.iov_len);
        }
        let local = libc::iovec { iov_base: output.as_mut_ptr().cast(), iov_len: output.len() };
        // SAFETY: the kernel writes only to `output`, and checks the remote addresses itself.
        let result = unsafe {
            libc::process_vm_readv(self.pid as _, &local, 1, remote.as_ptr(), remote.len() as _, 0)
        };
        match result {
            ..0 => Err(io::Error::last_os_error()),
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            read_bytes => Ok(read_bytes as usize),
        }
    }
}
