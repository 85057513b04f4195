//! A restore orders a directory on tmpfs by renaming each entry away and back. That changes nothing, unless
//! the rank is killed between the two calls.
//!
//! The marker `reordered-G-KEY` links to `ENTRY/TEMPORARY_NAME` for the last such entry of one rank.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::Path;

use respare_publisher::error::{IoContext, IoTolerance, Result};
use respare_types::Generation;

use super::{RootLink, UndoLog, create_log_directory};
use crate::path_status::find_entry;

const MARKER_PREFIX: &str = "reordered-";

impl UndoLog {
    /// Runs before a restore renames `path` to its sibling `temporary`.
    pub fn add_reordered_entry(&self, path: &Path, temporary: &Path) -> Result<()> {
        let Some(entry_path) = self.find_entry_path(temporary) else { return Ok(()) };
        let entry_name = entry_path.file_name().unwrap_or_default().display();
        let marker = entry_path.with_file_name(format!("{MARKER_PREFIX}{entry_name}"));
        create_log_directory(entry_path.parent().expect("an entry lies in a directory"))
            .and_then(|()| fs::remove_file(&marker).tolerate(ErrorKind::NotFound))
            .and_then(|_| symlink(path.join(temporary.file_name().unwrap_or_default()), &marker))
            .context("record the rename of", path)
    }

    /// Gives their names back to the entries that earlier generations have recorded in `directory`.
    pub(super) fn finish_reorderings(&self, directory: &Path, link: &RootLink) -> io::Result<()> {
        let mut markers = Vec::new();
        for entry in fs::read_dir(directory)? {
            let marker = entry?.path();
            let name = marker.file_name().unwrap_or_default().to_string_lossy();
            let generation =
                name.strip_prefix(MARKER_PREFIX).and_then(|it| it.split_once('-')?.0.parse().ok());
            if generation.is_some_and(|generation| Generation(generation) < self.generation)
                && let Some(value) = marker.read_link().tolerate(ErrorKind::NotFound)?
            {
                markers.push((value, marker));
            }
        }
        // Another rank can have renamed an ancestor of an entry away, and that precedes it.
        markers.sort();
        for (value, marker) in markers {
            let path = link.get_path(value.parent().unwrap_or(&value));
            let temporary = path.with_file_name(value.file_name().unwrap_or_default());
            if find_entry(&temporary)?.is_some() && find_entry(&path)?.is_none() {
                fs::rename(temporary, path)?;
            }
            fs::remove_file(link.get_path(&marker))?;
        }
        Ok(())
    }
}
