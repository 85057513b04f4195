//! Lists the executable mappings of files, without a function of glibc.

use respare_interpose::{ByteString, PATH_MAX, TextBuffer, parse_number};

use super::check_status;
use crate::Result;
use crate::call_state::ActiveCall;

#[derive(Clone, Copy)]
pub(super) struct CodeMapping {
    pub(super) start: u64,
    pub(super) end: u64,
    offset: u64,
    inode: u64,
    pub(super) is_readable: bool,
    pub(super) is_writable: bool,
}

impl CodeMapping {
    /// Parses a line of /proc/self/maps, if it describes a private executable mapping of a file. It
    /// also returns the file's name.
    fn parse_line(line: &[u8]) -> Option<(Self, &[u8])> {
        let mut fields = line.splitn(5, |&byte| byte == b' ');
        let range = fields.next()?;
        let &[read_flag, write_flag, b'x', b'p'] = fields.next()? else { return None };
        let (start, rest) = parse_number(range, 16);
        let (offset, _) = parse_number(fields.next()?, 16);
        let (inode, path) = parse_number(fields.nth(1)?, 10);
        let (end, _) = parse_number(rest.get(1..)?, 16);
        let mapping = Self {
            start,
            end,
            offset,
            inode,
            is_readable: read_flag == b'r',
            is_writable: write_flag == b'w',
        };
        (inode != 0).then(|| (mapping, path.get_file_name()))
    }

    pub(super) fn contains_range(&self, other: &Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    /// Returns whether `other` maps a part of the same bytes at the same addresses.
    pub(super) fn contains_mapping(&self, other: &Self) -> bool {
        self.contains_range(other)
            && self.inode == other.inode
            && self.start.wrapping_sub(self.offset) == other.start.wrapping_sub(other.offset)
    }
}

/// Its buffers are too large for the stack of the loader's caller. Zeros are a valid value.
pub(super) struct MapReader {
    block: [u8; 4096],
    line: TextBuffer<{ PATH_MAX + 128 }>,
}

impl MapReader {
    /// Calls `visit` with each mapping and its file's name, in the order of their addresses.
    pub(super) fn visit_mappings(
        &mut self,
        mut visit: impl FnMut(CodeMapping, &[u8]),
    ) -> Result<()> {
        // An image cannot hold this descriptor.
        let _call = ActiveCall::begin();
        let flags = libc::O_RDONLY | libc::O_CLOEXEC;
        // SAFETY: the path is a string.
        let file = check_status(unsafe {
            call_kernel!(libc::SYS_openat, libc::AT_FDCWD, c"/proc/self/maps".as_ptr(), flags)
        })?;
        self.line.clear();
        let result = loop {
            // SAFETY: the call gets the length of the block.
            let result = check_status(unsafe {
                call_kernel!(libc::SYS_read, file, self.block.as_mut_ptr(), self.block.len())
            });
            let Ok(length @ 1..) = result else { break result };
            for part in self.block[..length as usize].split_inclusive(|&byte| byte == b'\n') {
                // Only the end of a very long path can be lost.
                let _ = self.line.append_text(part);
                if part.ends_with(b"\n") {
                    if let Some((mapping, name)) = CodeMapping::parse_line(&self.line) {
                        visit(mapping, name);
                    }
                    self.line.clear();
                }
            }
        };
        // SAFETY: this function owns the descriptor.
        unsafe { call_kernel!(libc::SYS_close, file) };
        result.map(drop)
    }
}
