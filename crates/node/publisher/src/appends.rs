//! Extends a published file without overwriting what another writer has appended to it.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{OFlags, fcntl_setfl};

use crate::attributes::reopen_handle;
use crate::directory::report_damage;
use crate::error::{IoContext, OutputError, Result};

/// Returns the error for the published file `path`, to which another writer has appended.
pub fn report_growth(path: &Path, expected_length: u64, length: u64) -> OutputError {
    let reason = format!(
        "it has grown from {expected_length} to {length} bytes while the program writes it too; give each job its own file"
    );
    report_damage(path, reason)
}

pub(crate) struct Appender<'a> {
    path: &'a Path,
    handle: &'a File,
    /// Has `O_APPEND`.
    file: File,
    /// The length of the file before the first call of [`Self::append_bytes`].
    initial_length: u64,
}

impl<'a> Appender<'a> {
    pub fn open(path: &'a Path, handle: &'a File) -> Result<Self> {
        let open = || {
            let file = reopen_handle(handle, true)?;
            fcntl_setfl(&file, OFlags::APPEND)?;
            Ok(Self { path, handle, initial_length: file.metadata()?.len(), file })
        };
        open().context("open the published file", path)
    }

    pub fn get_initial_length(&self) -> u64 {
        self.initial_length
    }

    /// Appends `bytes`, which belong at `offset`, except those that an earlier attempt has written.
    /// Returns `false` if the file has another writer's bytes there.
    pub fn append_bytes(&mut self, offset: u64, bytes: &[u8]) -> Result<bool> {
        let old_count = self.initial_length.saturating_sub(offset).min(bytes.len() as u64);
        let (old_bytes, new_bytes) = bytes.split_at(old_count as usize);
        let mut append = || {
            if !old_bytes.is_empty() && !self.complete_bytes(offset, old_bytes)? {
                return Ok(false);
            }
            self.file.write_all(new_bytes)?;
            Ok(new_bytes.is_empty() || self.file.stream_position()? == offset + bytes.len() as u64)
        };
        append().context("append to", self.path)
    }

    /// Like [`Self::append_bytes`] for `zeros`, which take no space.
    pub fn append_hole(&mut self, offset: u64, zeros: &[u8]) -> Result<bool> {
        let append = || {
            let (length, end) = (self.file.metadata()?.len(), offset + zeros.len() as u64);
            if length != offset.max(self.initial_length) {
                return Ok(false);
            } else if length < end {
                self.file.set_len(end)?;
            }
            let mut actual = vec![0; zeros.len()];
            reopen_handle(self.handle, false)?.read_exact_at(&mut actual, offset)?;
            io::Result::Ok(actual == zeros)
        };
        append().context("append to", self.path)
    }

    /// Returns whether the file has `bytes` at `offset`, after filling the holes that an NFS client
    /// leaves when it fails with unwritten pages. It writes equal bytes too, since after a failed sync
    /// only the page cache may have them.
    fn complete_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<bool> {
        let mut actual = vec![0; bytes.len()];
        reopen_handle(self.handle, false)?.read_exact_at(&mut actual, offset)?;
        let is_own = actual.iter().zip(bytes).all(|(actual, byte)| actual == byte || *actual == 0);
        if is_own {
            reopen_handle(self.handle, true)?.write_all_at(bytes, offset)?;
        }
        Ok(is_own)
    }

    /// Returns the file without `O_APPEND`, for writes at offsets.
    pub fn into_file(self) -> Result<File> {
        let result = fcntl_setfl(&self.file, OFlags::empty()).map_err(io::Error::from);
        result.context("write", self.path).map(|()| self.file)
    }
}
