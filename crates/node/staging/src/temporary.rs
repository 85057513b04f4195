//! Lists the paths that a rank changes in temporary directories, so that its image can hold them.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Bound;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use respare_output_client::open_files::list_descriptors;
use respare_output_client::protocol::{PathCall, RESTORED_FILE_PREFIX, TEMPORARY_LIST_BYTES};
use respare_publisher::error::Result;
use respare_types::Epoch;

use crate::location::{LocatedCall, Location, Policy, UnstagedDirectories};
use crate::path_calls::is_write_open;
use crate::path_status::is_absent;
use crate::readers::tolerate_exit;
use crate::undo_log::UndoLog;

/// How many removed paths stay listed, apart from those that the undo log would bring back.
const MAX_ABSENT_COUNT: usize = 256;

/// The most content that the undo log keeps for a rank's changes before it saves images. A script that
/// removes an earlier job's large files must get their space.
const MAX_EARLY_UNDO_BYTES: u64 = 4 << 20;
/// No resumed epoch follows it.
const LAST_EPOCH: Epoch = Epoch(u64::MAX);

#[derive(Clone, Copy)]
struct Change {
    /// Whether the path did not exist before the rank's first change.
    is_new: bool,
    is_before_images: bool,
    /// Whether a repeated wrapper script can bring the path back, so that its absence must stay listed.
    is_repeated: bool,
    has_undo_entry: bool,
    /// For a file in a cache, the last epoch that `cache_entries` has for it.
    cache_epoch: Option<Epoch>,
    /// The numbers of the rank's first and last call on it.
    first_call_index: u64,
    call_index: u64,
}

#[derive(Default)]
pub struct TemporaryPaths {
    /// Whether the rank saves images, and thus these paths.
    pub is_imaged: bool,
    /// Whether the rank was launched for images, and has not chosen regions.
    pub may_use_images: bool,
    /// The last cut that the rank has passed.
    pub cut_epoch: Epoch,
    pub undo_log: Option<UndoLog>,
    changes: BTreeMap<PathBuf, Change>,
    call_count: u64,
    early_undo_bytes: u64,
    /// The size of `changes` after the last pruning.
    pruned_count: usize,
}

pub fn find_temporary_path(location: &Location) -> Option<&Path> {
    match location {
        Location::Unstaged(path, Policy::Temporary) => Some(path),
        _ => None,
    }
}

impl TemporaryPaths {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    /// Runs before the rank makes `call`.
    pub fn record_call(
        &mut self,
        call: &PathCall,
        LocatedCall { source, target }: &LocatedCall,
        directories: &UnstagedDirectories,
    ) -> Result<()> {
        let source = source.as_ref().and_then(|end| directories.find_saved_path(&end.location));
        let target = directories.find_saved_path(&target.location);
        let is_change = match call {
            PathCall::Open { flags, .. } => {
                let is_file = |path: &Path| path.metadata().map_or(true, |entry| entry.is_file());
                (is_write_open(*flags as i32) || *flags as i32 & libc::O_CREAT != 0)
                    && target.is_some_and(is_file)
            }
            PathCall::MakeDirectory { .. } => target.is_some_and(|path| self.is_new(path)),
            PathCall::Rename { .. } => {
                source.map_or(Ok(()), |source| self.record_rename(source, target))?;
                true
            }
            PathCall::ChangeAttributes { .. }
            | PathCall::RemoveFile { .. }
            | PathCall::RemoveDirectory { .. }
            | PathCall::MakeSymbolicLink { .. }
            | PathCall::Link { .. } => true,
            _ => false,
        };
        target.filter(|_| is_change).map_or(Ok(()), |path| self.record_change(path))?;
        if self.changes.len() > 2 * self.pruned_count + 4 * MAX_ABSENT_COUNT {
            self.prune_absent_paths();
        }
        Ok(())
    }

    /// The scripts of all ranks that ask for one new directory count as its creators.
    fn is_new(&self, path: &Path) -> bool {
        let undo_log = self.undo_log.as_ref().filter(|_| !self.is_imaged && self.may_use_images);
        is_absent(path) || undo_log.is_some_and(|log| path.is_dir() && log.was_absent(path))
    }

    fn record_change(&mut self, path: &Path) -> Result<()> {
        let name = path.file_name().unwrap_or_default();
        if name.as_bytes().starts_with(RESTORED_FILE_PREFIX.as_bytes()) {
            return Ok(());
        }
        self.call_count += 1;
        let is_before_images = !self.is_imaged;
        let change = self.changes.get(path).copied().unwrap_or_else(|| Change {
            is_new: self.is_new(path),
            is_before_images,
            is_repeated: is_before_images,
            has_undo_entry: false,
            cache_epoch: None,
            first_call_index: self.call_count,
            call_index: 0,
        });
        let change = self.changes.entry(path.into()).or_insert(change);
        change.call_index = self.call_count;
        if let Some(undo_log) =
            self.undo_log.as_ref().filter(|_| self.is_imaged || self.may_use_images)
            && !change.has_undo_entry
        {
            let entry = is_before_images.then(|| path.symlink_metadata().ok()).flatten();
            let length = entry.filter(|entry| entry.is_file()).map_or(0, |entry| entry.len());
            if self.early_undo_bytes + length <= MAX_EARLY_UNDO_BYTES {
                self.early_undo_bytes += length;
                change.has_undo_entry = undo_log.add_entry(path)?;
            }
        }
        // A repeated wrapper script needs the original.
        self.record_cache_change(path, if is_before_images { LAST_EPOCH } else { self.cut_epoch })
    }

    fn record_cache_change(&mut self, path: &Path, epoch: Epoch) -> Result<()> {
        if let Some((undo_log, change)) = self.undo_log.as_ref().zip(self.changes.get_mut(path))
            && change.cache_epoch < Some(epoch)
            && undo_log.is_in_cache(path)
        {
            undo_log.add_cache_change(path, epoch)?;
            change.cache_epoch = Some(epoch);
        }
        Ok(())
    }

    /// Runs at a cut. A file that the rank holds open can then change without a call on its path.
    pub fn record_held_cache_files(&mut self, process_id: u32) -> Result<()> {
        if self.changes.values().all(|change| change.cache_epoch.is_none()) {
            return Ok(());
        }
        let descriptors = tolerate_exit(list_descriptors(process_id), process_id)?;
        let mut writers = descriptors.iter().filter(|descriptor| descriptor.is_writable);
        writers.try_for_each(|descriptor| self.record_cache_change(&descriptor.path, LAST_EPOCH))
    }

    /// Answers `Operation::ListKeptPaths`.
    pub fn encode_kept_paths(&self, start_index: usize) -> Vec<u8> {
        let paths = self.undo_log.as_ref().map(UndoLog::list_kept_paths);
        encode_paths(paths.iter().flatten().skip(start_index))
    }

    /// A directory moves with all its entries, also those that the rank has not changed.
    fn record_rename(&mut self, source: &Path, target: Option<&Path>) -> Result<()> {
        self.record_change(source)?;
        if let Some(target) = target {
            self.record_change(target)?;
            // A restore renames what the repeated script has created under a new name.
            let is_repeated =
                self.changes.get(source).is_some_and(|change| change.is_before_images);
            self.changes
                .entry(target.into())
                .and_modify(|change| change.is_repeated |= is_repeated);
        }
        if source.symlink_metadata().is_ok_and(|entry| entry.is_dir()) {
            for entry in fs::read_dir(source).into_iter().flatten().flatten() {
                let target = target.map(|target| target.join(entry.file_name()));
                self.record_rename(&entry.path(), target.as_deref())?;
            }
        }
        Ok(())
    }

    fn iterate_paths_after(&self, start: &Path) -> impl Iterator<Item = &PathBuf> {
        self.changes
            .range::<Path, _>((Bound::Excluded(start), Bound::Unbounded))
            .map(|entry| entry.0)
    }

    fn prune_absent_paths(&mut self) {
        let absent_changes = self.changes.iter().filter(|(path, change)| {
            !change.is_repeated && (change.is_new || !change.has_undo_entry) && is_absent(path)
        });
        let mut call_indices: Vec<_> =
            absent_changes.map(|(_, change)| change.call_index).collect();
        call_indices.sort_unstable();
        call_indices.truncate(call_indices.len().saturating_sub(MAX_ABSENT_COUNT));
        self.changes.retain(|path, change| {
            let is_pruned = call_indices.binary_search(&change.call_index).is_ok();
            if let Some(undo_log) = &self.undo_log
                && is_pruned
                && change.has_undo_entry
            {
                undo_log.remove_entry(path);
            }
            !is_pruned
        });
        self.pruned_count = self.changes.len();
    }

    /// Answers `Operation::ListTemporaryPaths`.
    pub fn encode_paths_after(&mut self, start: &Path) -> Vec<u8> {
        self.is_imaged = true;
        if self.changes.len() > self.pruned_count + MAX_ABSENT_COUNT {
            self.prune_absent_paths();
        }
        encode_paths(self.iterate_paths_after(start))
    }

    /// Answers `Operation::ListCreatedPaths`.
    pub fn encode_created_paths(&self, start_index: usize) -> Vec<u8> {
        let mut changes = Vec::from_iter(&self.changes);
        changes.retain(|(_, change)| change.is_new && change.is_before_images);
        changes.sort_unstable_by_key(|(_, change)| change.first_call_index);
        encode_paths(changes.into_iter().skip(start_index).map(|(path, _)| path))
    }

    /// Answers `Operation::AnnounceRegions`. Such a rank can roll back in place, and keeps its files.
    pub fn discard_undo_entries(&mut self) {
        self.may_use_images = false;
        for (path, change) in &mut self.changes {
            if std::mem::take(&mut change.has_undo_entry) {
                self.undo_log.iter().for_each(|undo_log| undo_log.remove_entry(path));
            }
        }
    }
}

/// Encodes as many of `paths` as fit into a reply.
fn encode_paths<'a>(mut paths: impl Iterator<Item = &'a PathBuf>) -> Vec<u8> {
    let mut bytes = Vec::new();
    while bytes.len() < TEMPORARY_LIST_BYTES
        && let Some(path) = paths.next()
    {
        bytes.extend(path.as_os_str().as_bytes().iter().chain(&[0]));
    }
    bytes
}
