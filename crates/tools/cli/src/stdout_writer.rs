//! Writes the ranks' text to this process's stdout. A regular file gets each byte once, also after a full
//! disk or an outage of its file system.

use std::fs::File;
use std::io::{self, ErrorKind, Seek, SeekFrom, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use respare_publisher::BlockingWriter;
use respare_publisher::error::{IoTolerance, is_disk_full, is_outage_error};
use rustix::fs::{OFlags, fcntl_getfl};

use crate::console::print_diagnostic;

pub const RETRY_DELAY: Duration = Duration::from_millis(250);

pub fn is_temporary_error(error: &io::Error) -> bool {
    is_outage_error(error) || is_disk_full(error.kind())
}

/// Repeats `operation` after a temporary error, for the last time once `may_retry` is false. Its
/// argument tells whether it has failed before.
pub fn retry_during_outage<T>(
    may_retry: impl Fn() -> bool,
    mut operation: impl FnMut(bool) -> io::Result<T>,
) -> io::Result<T> {
    let mut has_failed = false;
    loop {
        let is_last_attempt = !may_retry();
        match operation(has_failed) {
            Err(error) if is_temporary_error(&error) && !is_last_attempt => {
                if !std::mem::replace(&mut has_failed, true) {
                    print_diagnostic(&format!("WARNING: stdout is delayed: {error}"));
                }
                std::thread::sleep(RETRY_DELAY);
            }
            result => return result,
        }
    }
}

pub struct StdoutWriter {
    stream: File,
    is_regular_file: bool,
    /// Another open file description of a regular file. It does not append, and a writer that shares
    /// `stream`, such as stderr, cannot consume its deferred errors.
    private_file: Option<File>,
}

impl StdoutWriter {
    pub fn open() -> io::Result<Self> {
        let stream = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let is_regular_file = stream.metadata()?.is_file();
        let reopen_file = || File::options().write(true).open("/proc/self/fd/1").ok();
        let private_file = is_regular_file.then(reopen_file).flatten();
        Ok(Self { stream, is_regular_file, private_file })
    }

    /// Returns once `bytes` are in the pipe or on the disk.
    pub fn write_text(&mut self, bytes: &[u8], may_retry: impl Fn() -> bool) -> io::Result<()> {
        if !self.is_regular_file {
            return BlockingWriter(&self.stream).write_all(bytes);
        }
        let (mut remaining_bytes, mut parts) = (bytes, Vec::new());
        retry_during_outage(may_retry, |has_failed| {
            while !remaining_bytes.is_empty() {
                let (offset, length) = self.write_part(remaining_bytes)?;
                parts.push((offset, &remaining_bytes[..length]));
                remaining_bytes = &remaining_bytes[length..];
            }
            // NFS accepts a write, reports its failure at a later call, and then drops its data.
            for &(offset, part) in parts.iter().filter(|_| has_failed) {
                let target = self.private_file.as_ref().zip(offset);
                let (file, offset) = target.ok_or_else(|| {
                    io::Error::other("a write has failed, and its offset is unknown")
                })?;
                file.write_all_at(part, offset)?;
            }
            let file = self.private_file.as_ref().unwrap_or(&self.stream);
            file.sync_data().tolerate(ErrorKind::InvalidInput).map(drop)
        })
    }

    /// Writes a prefix of `bytes`. Returns its offset unless another process has written meanwhile, and
    /// its length.
    fn write_part(&self, bytes: &[u8]) -> io::Result<(Option<u64>, usize)> {
        let mut stream = &self.stream;
        let is_appending = fcntl_getfl(stream)?.contains(OFlags::APPEND);
        let start = stream.seek(if is_appending { SeekFrom::End(0) } else { SeekFrom::Current(0) });
        let length = rustix::io::retry_on_intr(|| rustix::io::write(stream, bytes))?;
        let end = stream.stream_position().ok();
        Ok((start.ok().filter(|start| Some(start + length as u64) == end), length))
    }
}
