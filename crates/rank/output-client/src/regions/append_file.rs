//! The output files that may stay open at a cut, because their descriptors have no state.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::Path;

use super::held_files;

/// An output file that may stay open across checkpoint calls. Every write goes to its end.
///
/// It has no buffer and no position, so a restore continues it exactly. Do not give it a buffer,
/// such as a `BufWriter`, that outlives a step.
#[derive(Debug)]
pub struct AppendFile(File);

impl AppendFile {
    /// Opens `path` for appending, and creates it if it does not exist.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let file = File::options().append(true).create(true).open(path)?;
        held_files::add_append_file(file.as_raw_fd());
        Ok(Self(file))
    }
}

impl Write for AppendFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for AppendFile {
    fn drop(&mut self) {
        held_files::remove_descriptor(self.0.as_raw_fd());
    }
}
