//! Protects a repeated initialization from the user's changes of the files that the first one has read.
//!
//! The first cut stores `KEY.copy` in the initial record. `input_checksums` covers the files above its limits.

use std::io::{Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::Path;

use respare_publisher::attributes::open_for_reading;
use respare_publisher::error::{IoContext, OutputError, Result};
use respare_publisher::name::OutputName;

use super::record::{COPY_SUFFIX, InitialRecord, InitialState, READ_SUFFIX};
use crate::disk_space::get_available_bytes;
use crate::workspace::Entry;

pub const MAX_SMALL_FILE_BYTES: u64 = 1 << 20;
const MAX_SMALL_FILE_COUNT: usize = 256;
/// The limit on the total length of the other files.
const MAX_LARGE_FILE_BYTES: u64 = 256 << 20;
/// These take at most this fraction of the available disk space.
const AVAILABLE_SPACE_DIVISOR: u64 = 16;

/// What one worker has copied.
#[derive(Default)]
pub struct CopyTotals {
    small_file_count: usize,
    large_file_bytes: u64,
    pub uncopied_inputs: Vec<(OutputName, Entry)>,
}

/// Returns the bytes of `range` that the file at `path` has.
pub fn read_range(path: &Path, range: Range<u64>) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let result = open_for_reading(path).and_then(|mut file| {
        file.seek(SeekFrom::Start(range.start))?;
        file.take(range.end - range.start).read_to_end(&mut bytes)
    });
    result.context("read", path).map(|_| bytes)
}

impl InitialRecord {
    /// Copies `entry`, the initial file `name`, if `totals` permit that.
    pub fn keep_input(
        &self,
        name: &OutputName,
        entry: &Entry,
        totals: &mut CopyTotals,
    ) -> Result<()> {
        let length = entry.metadata.len();
        let total_bytes = totals.large_file_bytes + length;
        if length <= MAX_SMALL_FILE_BYTES && totals.small_file_count < MAX_SMALL_FILE_COUNT {
            totals.small_file_count += 1;
        } else if length > MAX_SMALL_FILE_BYTES
            && total_bytes <= MAX_LARGE_FILE_BYTES
            && total_bytes <= get_available_bytes(&self.root) / AVAILABLE_SPACE_DIVISOR
        {
            totals.large_file_bytes = total_bytes;
        } else {
            totals.uncopied_inputs.push((name.clone(), entry.clone()));
            return Ok(());
        }
        self.copy_content(entry, &self.get_path(name, COPY_SUFFIX))
    }

    /// Returns whether another program has at most appended to `name`, which had `length` and now is `entry`.
    fn is_extended(&self, name: &OutputName, entry: &Entry, length: u64) -> Result<bool> {
        Ok(entry.metadata.is_file() && self.compare_checksum(name, entry, length)? == Some(true))
    }

    /// Fails unless `entry`, from [`Self::find_entry`], has the content that `name` had at first.
    pub fn check_content(&self, name: &OutputName, entry: Option<&Entry>) -> Result<()> {
        if let Some(state) = self.find_wrapped_state(name)? {
            return self.check_wrapped_content(name, state, entry);
        }
        let Some(state @ InitialState::Present { revision: Some(revision), .. }) =
            self.read_state(name)?
        else {
            return Ok(());
        };
        let has_content = match entry {
            Some(entry) if entry.path.starts_with(&self.root) => {
                !entry.metadata.is_file() || self.needs_content(name, entry)?
            }
            _ if state.matches(entry) || !self.has_file(name, READ_SUFFIX)? => true,
            Some(entry) => self.is_extended(name, entry, revision.length)?,
            None => false,
        };
        if has_content {
            return Ok(());
        }
        Err(OutputError::Unprotected(format!(
            "\"{name}\" has changed since the initialization first read it, and the job has no copy, \
             so the repeated initialization could compute other values; do not change large inputs \
             while the job runs"
        )))
    }
}
