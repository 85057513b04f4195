//! Writes the ranks' text to this process's stdout. A regular file gets each byte once, also after a full
//! disk or an outage of its file system.

use std::fs::File;
use std::io::{self, ErrorKind, Seek, SeekFrom, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use respare_publisher::BlockingWriter;
use respare_publisher::error::{IoTolerance, is_disk_full, is_outage_error};
use respare_publisher::nfs::is_on_nfs;
use rustix::fs::{OFlags, fcntl_getfl};

use crate::console::print_diagnostic;

pub const STDOUT_PATH: &str = "/proc/self/fd/1";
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

fn reopen_stdout() -> io::Result<File> {
    File::options().write(true).open(STDOUT_PATH)
}

pub struct StdoutWriter {
    stream: File,
    is_regular_file: bool,
    is_on_nfs: bool,
    /// Another open file description of a regular file. It does not append, and a writer that shares
    /// `stream`, such as stderr, cannot consume its deferred errors.
    private_file: Option<File>,
    /// After an error of `write_text`, the length of the prefix that the file certainly has.
    pub stored_prefix_bytes: usize,
}

impl StdoutWriter {
    pub fn open() -> io::Result<Self> {
        let stream = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let is_regular_file = stream.metadata()?.is_file();
        let private_file = is_regular_file.then(reopen_stdout).and_then(Result::ok);
        let is_on_nfs = is_regular_file && is_on_nfs(STDOUT_PATH.as_ref());
        Ok(Self { stream, is_regular_file, is_on_nfs, private_file, stored_prefix_bytes: 0 })
    }

    /// Returns once `bytes` are in the pipe or on the disk.
    pub fn write_text(&mut self, bytes: &[u8], may_retry: impl Fn() -> bool) -> io::Result<()> {
        if !self.is_regular_file {
            return BlockingWriter(&self.stream).write_all(bytes);
        }
        let (mut remaining_bytes, mut parts, mut has_sync_failed) = (bytes, Vec::new(), false);
        let result = retry_during_outage(may_retry, |has_failed| {
            // NFS accepts a write, reports its failure at any later call, and then drops its data.
            let may_lack_parts = has_sync_failed || has_failed && self.is_on_nfs;
            if may_lack_parts && !self.rewrite_parts(&parts)? {
                (remaining_bytes, parts) = (bytes, Vec::new());
            }
            while !remaining_bytes.is_empty() {
                let (offset, length) = self.write_part(remaining_bytes)?;
                parts.push((offset, &remaining_bytes[..length]));
                remaining_bytes = &remaining_bytes[length..];
            }
            let result = self.sync_file();
            has_sync_failed |= result.is_err();
            result
        });
        let is_prefix_stored =
            result.is_err() && !has_sync_failed && !self.is_on_nfs && self.sync_file().is_ok();
        self.stored_prefix_bytes =
            if is_prefix_stored { bytes.len() - remaining_bytes.len() } else { 0 };
        result
    }

    fn sync_file(&self) -> io::Result<()> {
        // A file system can keep a deferred error for the description that has written.
        let files = self.private_file.iter().chain([&self.stream]);
        let results = files.map(|file| file.sync_data().tolerate(ErrorKind::InvalidInput));
        Vec::from_iter(results).into_iter().try_for_each(|it| it.map(drop))
    }

    /// Writes `parts` again at their offsets. Returns false if the file ends before one of them, since
    /// the user has emptied it.
    fn rewrite_parts(&self, parts: &[(Option<u64>, &[u8])]) -> io::Result<bool> {
        for &(offset, part) in parts {
            let offset = offset
                .ok_or_else(|| io::Error::other("a write has failed, and its offset is unknown"))?;
            // An outage can have failed the first attempt to open it.
            let file = match &self.private_file {
                Some(file) => file,
                None => &reopen_stdout()?,
            };
            if file.metadata()?.len() < offset {
                return Ok(false);
            }
            file.write_all_at(part, offset)?;
        }
        Ok(true)
    }

    /// Writes a prefix of `bytes`. Returns its offset unless another process has written meanwhile, and
    /// its length.
    fn write_part(&self, bytes: &[u8]) -> io::Result<(Option<u64>, usize)> {
        let mut stream = &self.stream;
        let is_appending = fcntl_getfl(stream)?.contains(OFlags::APPEND);
        let start = stream.seek(if is_appending { SeekFrom::End(0) } else { SeekFrom::Current(0) });
        let start = match start {
            Err(error) if is_temporary_error(&error) => return Err(error),
            result => result.ok(),
        };
        let length = rustix::io::retry_on_intr(|| rustix::io::write(stream, bytes))?;
        let end = stream.stream_position().ok();
        Ok((start.filter(|start| Some(start + length as u64) == end), length))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dropped_parts_are_written_again_unless_the_file_was_emptied() -> io::Result<()> {
        let file = tempfile::NamedTempFile::new()?;
        let writer = StdoutWriter {
            stream: File::options().append(true).open(&file)?,
            is_regular_file: true,
            is_on_nfs: true,
            private_file: Some(file.reopen()?),
            stored_prefix_bytes: 0,
        };
        let write_part =
            |bytes: &'static [u8]| Ok::<_, io::Error>((writer.write_part(bytes)?.0, bytes));
        let parts = [write_part(b"synced ")?, write_part(b"first ")?, write_part(b"second")?];
        for (length, is_rewritten, expected) in [(7, true, "synced first second"), (0, false, "")] {
            file.as_file().set_len(length)?;
            assert_eq!(writer.rewrite_parts(&parts[1..])?, is_rewritten);
            assert_eq!(std::fs::read_to_string(&file)?, expected);
        }
        Ok(())
    }
}
