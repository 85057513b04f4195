//! Lets the next launch find out whether a lost launcher has completed its last write to stdout.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::PathBuf;

use respare_publisher::attributes::open_for_reading;
use serde::{Deserialize, Serialize};

/// The most that stderr can have added to the same file between the record and the write.
const MAX_GAP_BYTES: u64 = 64 << 10;

/// A write to a regular file that is about to begin.
#[derive(Serialize, Deserialize)]
pub struct LastWrite {
    /// The offset of its text in the merged text.
    pub printed_bytes: u64,
    pub length: u64,
    digest: [u8; 32],
    path: PathBuf,
    /// The length of the file before the write.
    file_bytes: u64,
}

impl LastWrite {
    /// `link_path` is the entry of the descriptor in `/proc`. Returns `None` unless that is a regular file.
    pub fn describe(link_path: &str, printed_bytes: u64, text: &[u8]) -> Option<Self> {
        let file_bytes = std::fs::metadata(link_path).ok().filter(|it| it.is_file())?.len();
        let path = std::fs::read_link(link_path).ok().filter(|path| path.to_str().is_some())?;
        let (length, digest) = (text.len() as u64, blake3::hash(text).into());
        Some(Self { printed_bytes, length, digest, path, file_bytes })
    }

    /// Returns whether the file has the whole text, at its former end or at the start of a later line.
    pub fn is_complete(&self) -> io::Result<bool> {
        if !self.path.metadata()?.is_file() {
            return Ok(false);
        }
        let (mut file, mut bytes): (File, _) = (open_for_reading(&self.path)?, Vec::new());
        file.seek(SeekFrom::Start(self.file_bytes))?;
        file.take(MAX_GAP_BYTES + self.length).read_to_end(&mut bytes)?;
        let mut candidates = bytes.windows(self.length as usize).enumerate();
        Ok(candidates.any(|(start, text)| {
            (start == 0 || bytes[start - 1] == b'\n') && blake3::hash(text) == self.digest
        }))
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn only_a_whole_text_after_the_record_counts() -> io::Result<()> {
        for (written, expected) in [
            ("", false),
            ("step 1\n", false),
            ("respare: saved\n", false),
            ("step 1\nstep 2\n", true),
            ("respare: saved\nstep 1\nstep 2\nrespare: saved\n", true),
        ] {
            let (mut file, text) = (tempfile::NamedTempFile::new()?, b"step 1\nstep 2\n");
            file.write_all(text)?;
            let link_path = format!("/proc/self/fd/{}", file.as_raw_fd());
            let write = LastWrite::describe(&link_path, 14, text).expect("the file is regular");
            file.write_all(written.as_bytes())?;
            assert_eq!(write.is_complete()?, expected, "{written:?}");
        }
        Ok(())
    }
}
