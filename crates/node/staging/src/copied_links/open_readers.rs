//! Finds the reads through a descriptor of one member that can have missed a write to another. A seal finds that
//! difference too, unless the program has removed the member before.
//!
//! ```text
//! copied-links/group-G.readers/ID-KEY   the member has been open while another one was open for writing
//! ```

use std::path::{Path, PathBuf};

use respare_publisher::directory::{list_directory, read_marker};
use respare_publisher::error::Result;

use super::{Member, NamedFile, WRITTEN_EXTENSION};
use crate::held_orphans::is_open_for_writing;
use crate::path_calls::is_write_open;
use crate::workspace::{Layer, Workspace};

const READERS_EXTENSION: &str = "readers";
/// Each open inspects all members. Each rank can have its own link of an input, which Fortran opens for writing.
const MAX_MEMBER_COUNT: usize = 32;

fn get_reader_marker_path(group: &Path, file: &NamedFile) -> PathBuf {
    group.with_extension(READERS_EXTENSION).join(file.get_marker_name())
}

impl Workspace {
    fn mark_reader(&self, group: &Path, file: &NamedFile) -> Result<()> {
        self.create_marker(&get_reader_marker_path(group, file), file.get_marker_value())
    }

    /// Runs before the program opens `member` with `flags`.
    pub(super) fn record_open_readers(&self, member: &Member, flags: i32) -> Result<()> {
        let Member { file, group, .. } = member;
        if flags & libc::O_PATH != 0 || list_directory(group)?.len() > MAX_MEMBER_COUNT {
            return Ok(());
        }
        let is_reading = flags & libc::O_ACCMODE != libc::O_WRONLY;
        for other in self.list_members(group)?.iter().filter(|it| !it.file.is_same_member(file)) {
            if is_write_open(flags) && self.is_member_open(&other.file)? {
                self.mark_reader(group, &other.file)?;
            }
            if is_reading
                && is_open_for_writing(&other.file.path, &[self.journal_writer.process_id])?
            {
                self.mark_reader(group, file)?;
            }
        }
        Ok(())
    }

    /// Gives the marker of `member` to `file`, which is that member under its next name.
    pub(super) fn copy_reader_marker(&self, member: &Member, file: &NamedFile) -> Result<()> {
        match read_marker(&get_reader_marker_path(&member.group, &member.file))? {
            Some(_) => self.mark_reader(&member.group, file),
            None => Ok(()),
        }
    }

    /// Fails if `member`, which the program is about to remove, lacks a write that its reader should have seen.
    pub(super) fn check_removed_reader(&self, Member { file, group, .. }: &Member) -> Result<()> {
        if self.initialization.is_repeating
            || read_marker(&get_reader_marker_path(group, file))?.is_none()
        {
            return Ok(());
        }
        for other in self.list_members(&group.with_extension(WRITTEN_EXTENSION))? {
            // A seal has checked the program's own writes to a published file.
            if other.is_written
                && other.file.layer.is_none_or(|layer| layer == Layer::Staged)
                && !other.file.is_same_member(file)
            {
                self.compare_members(&other.file, &group.join(file.get_marker_name()))?;
            }
        }
        Ok(())
    }
}
