//! A snapshot that is read from the address space of a waiting rank, for blocking mode.

use std::io;
use std::ops::Range;

/// The concatenation of `header` and address ranges of another process.
#[derive(Debug)]
pub struct LiveMemory {
    pid: u32,
    header: Vec<u8>,
    /// Each nonempty address range, after the offset at which it ends in the concatenation.
    ranges: Vec<(usize, Range<usize>)>,
}

impl LiveMemory {
    /// This process needs ptrace access to `pid`, which a parent has by default.
    pub fn new(pid: u32, header: Vec<u8>, ranges: impl IntoIterator<Item = Range<usize>>) -> Self {
        let ranges = ranges.into_iter().filter(|range| !range.is_empty());
        let ranges = ranges.scan(header.len(), |end_offset, range| {
            *end_offset += range.len();
            Some((*end_offset, range))
        });
        Self { pid, ranges: ranges.collect(), header }
    }

    pub fn get_length(&self) -> usize {
        self.ranges.last().map_or(self.header.len(), |(end_offset, _)| *end_offset)
    }

    pub(crate) fn read_exact_at(&self, mut output: &mut [u8], mut offset: usize) -> io::Result<()> {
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
