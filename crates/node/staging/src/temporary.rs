//! Lists the paths that a rank changes in temporary directories, so that its image can hold them.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Bound;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use respare_output_client::protocol::{PathCall, RESTORED_FILE_PREFIX, TEMPORARY_LIST_BYTES};

use crate::location::{LocatedCall, Location, Policy};
use crate::path_calls::is_write_open;

/// How many removed paths stay listed. A restore removes them again, if a lost node shares the
/// directory with its successor.
const MAX_ABSENT_COUNT: usize = 256;

#[derive(Clone, Copy)]
struct Change {
    /// Whether the path did not exist before the rank's first change.
    is_new: bool,
    /// The number of the rank's last call on it.
    call_index: u64,
}

#[derive(Default)]
pub struct TemporaryPaths {
    /// Whether the rank saves images, and thus these paths.
    pub is_imaged: bool,
    changes: BTreeMap<PathBuf, Change>,
    call_count: u64,
    /// The size of `changes` after the last pruning.
    pruned_count: usize,
}

pub fn find_temporary_path(location: &Location) -> Option<&Path> {
    match location {
        Location::Unstaged(path, Policy::Temporary) => Some(path),
        _ => None,
    }
}

fn is_absent(path: &Path) -> bool {
    path.symlink_metadata().is_err()
}

impl TemporaryPaths {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    /// Runs before the rank makes `call`.
    pub fn record_call(&mut self, call: &PathCall, LocatedCall { source, target }: &LocatedCall) {
        let target = find_temporary_path(&target.location);
        let is_change = match call {
            PathCall::Open { flags, .. } => {
                let is_file = |path: &Path| path.metadata().map_or(true, |entry| entry.is_file());
                (is_write_open(*flags as i32) || *flags as i32 & libc::O_CREAT != 0)
                    && target.is_some_and(is_file)
            }
            PathCall::MakeDirectory { .. } => target.is_some_and(is_absent),
            PathCall::Rename { .. } => {
                let source = source.as_ref().and_then(|end| find_temporary_path(&end.location));
                source.inspect(|source| self.record_rename(source, target));
                true
            }
            PathCall::ChangeAttributes { .. }
            | PathCall::RemoveFile { .. }
            | PathCall::RemoveDirectory { .. }
            | PathCall::MakeSymbolicLink { .. }
            | PathCall::Link { .. } => true,
            _ => false,
        };
        target.filter(|_| is_change).inspect(|path| self.record_change(path));
        if self.changes.len() > 2 * self.pruned_count + 4 * MAX_ABSENT_COUNT {
            self.prune_absent_paths();
        }
    }

    fn record_change(&mut self, path: &Path) {
        let name = path.file_name().unwrap_or_default();
        if name.as_bytes().starts_with(RESTORED_FILE_PREFIX.as_bytes()) {
            return;
        }
        self.call_count += 1;
        let is_new = self.changes.get(path).map_or_else(|| is_absent(path), |change| change.is_new);
        self.changes.insert(path.into(), Change { is_new, call_index: self.call_count });
    }

    fn record_rename(&mut self, source: &Path, target: Option<&Path>) {
        self.record_change(source);
        let Some(target) = target else { return };
        let paths =
            self.iterate_paths_after(source).map_while(|path| path.strip_prefix(source).ok());
        let moved_paths: Vec<_> = paths.map(|name| target.join(name)).collect();
        moved_paths.iter().for_each(|path| self.record_change(path));
    }

    fn iterate_paths_after(&self, start: &Path) -> impl Iterator<Item = &PathBuf> {
        self.changes
            .range::<Path, _>((Bound::Excluded(start), Bound::Unbounded))
            .map(|entry| entry.0)
    }

    fn prune_absent_paths(&mut self) {
        let absent_changes = self.changes.iter().filter(|(path, _)| is_absent(path));
        let mut call_indices: Vec<_> =
            absent_changes.map(|(_, change)| change.call_index).collect();
        call_indices.sort_unstable();
        call_indices.truncate(call_indices.len().saturating_sub(MAX_ABSENT_COUNT));
        self.changes.retain(|_, change| call_indices.binary_search(&change.call_index).is_err());
        self.pruned_count = self.changes.len();
    }

    /// Answers `Operation::ListTemporaryPaths`.
    pub fn encode_paths_after(&mut self, start: &Path) -> Vec<u8> {
        self.is_imaged = true;
        if self.changes.len() > self.pruned_count + MAX_ABSENT_COUNT {
            self.prune_absent_paths();
        }
        let mut bytes = Vec::new();
        for path in self.iterate_paths_after(start) {
            if bytes.len() < TEMPORARY_LIST_BYTES {
                bytes.extend(path.as_os_str().as_bytes().iter().chain(&[0]));
            }
        }
        bytes
    }

    /// Removes what a rank of a lost generation has created. Its image holds what existed at the cut.
    pub fn remove_new_paths(&mut self) {
        if self.is_imaged {
            let changes = std::mem::take(&mut self.changes).into_iter().rev();
            for (path, _) in changes.filter(|(_, change)| change.is_new) {
                let _ = fs::remove_file(&path).or_else(|_| fs::remove_dir(&path));
            }
        }
    }
}
