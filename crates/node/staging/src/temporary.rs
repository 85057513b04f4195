//! Lists the paths that a rank changes in temporary directories, so that its image can hold them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{fs, io};

use respare_output_client::maps::iterate_entries;
use respare_output_client::open_files::list_descriptors;
use respare_output_client::protocol::{PathCall, RESTORED_FILE_PREFIX, TEMPORARY_LIST_BYTES};
use respare_publisher::error::{IoContext, IoTolerance, Result};
use respare_types::Epoch;

use crate::append_log::{AppendLogs, LogStart, invalidate_logs, is_append_open};
use crate::cache_entries;
use crate::disk_space::get_available_bytes;
use crate::location::{LocatedCall, Location, Policy, UnstagedDirectories};
use crate::path_calls::is_write_open;
use crate::path_status::is_absent;
use crate::readers::tolerate_exit;
use crate::undo_log::UndoLog;

/// How many removed paths stay listed, apart from those that the undo log would bring back.
const MAX_ABSENT_COUNT: usize = 256;

/// The undo log always keeps this much content for a rank's changes before it saves images.
const MIN_EARLY_UNDO_BYTES: u64 = 4 << 20;
/// It keeps more in up to this fraction of the available space. A script that removes an earlier job's
/// large files must get their space.
const AVAILABLE_SPACE_DIVISOR: u64 = 8;
/// The limit for a call that discards the content, which a repeated call rarely needs.
const MAX_DISCARDED_UNDO_BYTES: u64 = 256 << 20;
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
    /// The last epoch that `cache_entries` has for it.
    cache_epoch: Option<Epoch>,
    /// The last epoch of a change other than an append.
    rewrite_epoch: Option<Epoch>,
    /// The length of the file at the rank's last cut.
    cut_length: Option<u64>,
    /// The number of the rank's last call on it.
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
    /// Whether the rank itself makes the call, after the point at which its image replaces a new process.
    pub is_rank_call: bool,
    pub undo_log: Option<UndoLog>,
    /// No rollback goes to an earlier epoch.
    pub published_epoch: Epoch,
    pub append_logs: AppendLogs,
    /// The files that the rank held for appending at its last cut, until they have the logs of that epoch.
    held_append_paths: Vec<PathBuf>,
    /// Whether the rank has continued after a cut or a restore.
    has_continued: bool,
    /// Whether the call that is being recorded leaves the bytes that the file has had since the last cut.
    is_append_call: bool,
    changes: BTreeMap<PathBuf, Change>,
    /// The paths outside caches that the rank has changed since its last cut.
    recent_paths: BTreeSet<PathBuf>,
    call_count: u64,
    early_undo_bytes: u64,
    /// Whether the call that is being recorded opens a file to append to it or to update it.
    is_update_call: bool,
    /// The size of `changes` after the last pruning.
    pruned_count: usize,
}

pub fn find_temporary_path(location: &Location) -> Option<&Path> {
    match location {
        Location::Unstaged(path, Policy::Temporary) => Some(path),
        _ => None,
    }
}

pub fn is_restored_file(path: &Path) -> bool {
    path.file_name().unwrap_or_default().as_bytes().starts_with(RESTORED_FILE_PREFIX.as_bytes())
}

fn read_length(path: &Path) -> u64 {
    path.symlink_metadata().map_or(0, |entry| entry.len())
}

fn has_append_flag(process_id: u32, descriptor: i32) -> bool {
    let details = fs::read_to_string(format!("/proc/{process_id}/fdinfo/{descriptor}"));
    let flags = details.iter().flat_map(|it| it.lines()).find_map(|it| it.strip_prefix("flags:"));
    flags.and_then(|it| i32::from_str_radix(it.trim(), 8).ok()).unwrap_or(0) & libc::O_APPEND != 0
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
        self.is_update_call = matches!(call, PathCall::Open { flags, .. }
            if *flags as i32 & libc::O_TRUNC == 0 && *flags as i32 & (libc::O_RDWR | libc::O_APPEND) != 0);
        self.is_append_call = is_append_open(call) || source.is_some_and(is_restored_file);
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
        if let Some(source) = source.filter(|_| matches!(call, PathCall::Link { .. })) {
            self.undo_log.iter().try_for_each(|log| log.add_cache_change(source, LAST_EPOCH))?;
            self.record_rewrite(source, LAST_EPOCH)?;
        }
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

    /// Returns whether `call` can create or write `path`. `mkdir -p` does not create MPI's directory.
    pub fn may_create_path(&self, call: &PathCall, path: &Path) -> bool {
        match call {
            PathCall::Open { flags, .. } => {
                (is_write_open(*flags as i32) || *flags as i32 & libc::O_CREAT != 0)
                    && !path.is_dir()
            }
            PathCall::MakeDirectory { .. } => {
                is_absent(path) || self.undo_log.as_ref().is_some_and(|log| log.has_entry(path))
            }
            PathCall::Rename { .. } | PathCall::Link { .. } | PathCall::MakeSymbolicLink { .. } => {
                true
            }
            _ => false,
        }
    }

    fn record_change(&mut self, path: &Path) -> Result<()> {
        if is_restored_file(path) {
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
            rewrite_epoch: None,
            cut_length: None,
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
            let total_bytes = self.early_undo_bytes + length;
            if length == 0
                || total_bytes <= MIN_EARLY_UNDO_BYTES
                || (self.is_update_call || total_bytes <= MAX_DISCARDED_UNDO_BYTES)
                    && total_bytes <= get_available_bytes(path) / AVAILABLE_SPACE_DIVISOR
            {
                self.early_undo_bytes = total_bytes;
                change.has_undo_entry = undo_log.add_entry(path)?;
            } else if self.is_update_call {
                change.has_undo_entry = undo_log.add_uncopied_file(path)?;
            }
        }
        // A repeated wrapper script needs the original.
        let is_repeated = is_before_images && !self.is_rank_call;
        if is_repeated || !self.is_append_call {
            self.record_rewrite(
                path,
                if is_repeated { LAST_EPOCH } else { self.get_last_epoch() },
            )?;
        }
        self.record_cache_change(path, if is_repeated { LAST_EPOCH } else { self.cut_epoch })
    }

    /// Returns the epoch of the last cut that the rank has passed or resumed.
    fn get_last_epoch(&self) -> Epoch {
        self.undo_log.iter().map(|log| log.resumed_epoch).fold(self.cut_epoch, Epoch::max)
    }

    fn find_undo_entry(&self, path: &Path) -> Option<PathBuf> {
        self.undo_log.as_ref()?.find_entry_path(path).filter(|entry_path| entry_path.exists())
    }

    fn record_rewrite(&mut self, path: &Path, epoch: Epoch) -> Result<()> {
        if self.changes.get(path).is_none_or(|change| change.rewrite_epoch < Some(epoch))
            && let Some(entry_path) = self.find_undo_entry(path)
        {
            cache_entries::add_rewrite(&entry_path, epoch).context("record a change of", path)?;
            self.changes.entry(path.into()).and_modify(|it| it.rewrite_epoch = Some(epoch));
            // A rollback to `epoch` or before now restores the whole file.
            let directory = cache_entries::get_append_logs_path(&entry_path);
            if !directory.is_symlink() {
                invalidate_logs(&directory, |it| it <= epoch).context("truncate", &directory)?;
            }
        }
        Ok(())
    }

    /// Runs after [`Self::record_call`] if `process_id` opens `path` to append to it. `respare verify` reads
    /// the logs in `verify_directory`.
    pub fn start_append_log(
        &mut self,
        path: &Path,
        mut process_id: Option<u32>,
        verify_directory: Option<PathBuf>,
    ) -> io::Result<()> {
        let Some(undo_log) = &self.undo_log else { return Ok(()) };
        let has_verify_directory = verify_directory.is_some();
        let directory = match (self.find_undo_entry(path), verify_directory) {
            (None, None) => return Ok(()),
            (None, Some(directory)) => directory,
            (Some(entry_path), verify_directory) => {
                let directory = cache_entries::get_append_logs_path(&entry_path);
                if let Some(target) = verify_directory {
                    fs::create_dir_all(directory.parent().unwrap_or(&directory))?;
                    symlink(target, &directory).tolerate(io::ErrorKind::AlreadyExists)?;
                }
                // The last generation has shown that the rank's writes are recorded.
                let marker =
                    cache_entries::get_shared_marker_path(&entry_path, undo_log.resumed_epoch);
                process_id.take_if(|_| self.is_rank_call && marker.exists());
                directory
            }
        };
        let epoch = self.get_last_epoch();
        let is_read_by_verify = has_verify_directory || directory.is_symlink();
        let is_rewritten = self.changes.get(path).is_some_and(|it| it.rewrite_epoch >= Some(epoch));
        let link_directory =
            undo_log.create_link_directory().ok().filter(|_| is_read_by_verify || !is_rewritten);
        let cut_length = self.changes.get_mut(path).and_then(|change| change.cut_length.take());
        let start = LogStart {
            directory: &directory,
            link_directory: link_directory.as_deref(),
            is_read_by_verify,
            epoch,
            file_length: cut_length.unwrap_or_else(|| read_length(path)),
        };
        self.append_logs.select_log(path, &start, process_id)
    }

    /// Runs after a cut or a restore, before the rank `process_id` continues.
    pub fn start_held_append_logs(&mut self, process_id: u32) -> Result<()> {
        // The first call can follow a restore, which opens and maps files without a call on their paths.
        if !std::mem::replace(&mut self.has_continued, true) {
            self.record_held_files(process_id)?;
        }
        for path in std::mem::take(&mut self.held_append_paths) {
            let process_id = (!self.append_logs.has_recorded_write(&path)).then_some(process_id);
            self.start_append_log(&path, process_id, None).context("log the appends to", &path)?;
        }
        self.append_logs.remove_expired_logs(self.published_epoch);
        Ok(())
    }

    fn record_cache_change(&mut self, path: &Path, epoch: Epoch) -> Result<()> {
        if let Some((undo_log, change)) = self.undo_log.as_ref().zip(self.changes.get_mut(path))
            && change.cache_epoch < Some(epoch)
        {
            if epoch == LAST_EPOCH || self.is_imaged && undo_log.is_in_cache(path) {
                undo_log.add_cache_change(path, epoch)?;
                change.cache_epoch = Some(epoch);
            } else if self.recent_paths.insert(path.into())
                && let Some(entry_path) = undo_log.find_entry_path(path)
            {
                cache_entries::remove_revision(&entry_path).context("record a change of", path)?;
            }
        }
        Ok(())
    }

    /// A file that `process_id` holds open or maps can change without a call on its path.
    fn record_held_files(&mut self, process_id: u32) -> Result<()> {
        self.held_append_paths.clear();
        let descriptors = tolerate_exit(list_descriptors(process_id), process_id)?;
        let writers = descriptors.iter().filter(|descriptor| descriptor.is_writable);
        let maps = tolerate_exit(fs::read(format!("/proc/{process_id}/maps")), process_id)?;
        let mapped_paths = iterate_entries(&maps).filter(|it| it.is_shared).map(|it| it.get_path());
        let writers = writers.map(|descriptor| (&*descriptor.path, Some(descriptor.number)));
        for (path, descriptor) in writers.chain(mapped_paths.map(|path| (path, None))) {
            self.record_cache_change(path, LAST_EPOCH)?;
            if self.changes.contains_key(path)
                && descriptor.is_some_and(|number| has_append_flag(process_id, number))
            {
                self.held_append_paths.push(path.into());
            } else {
                self.record_rewrite(path, LAST_EPOCH)?;
            }
        }
        Ok(())
    }

    /// Runs at a cut.
    pub fn record_held_cache_files(&mut self, process_id: u32) -> Result<()> {
        if self.changes.is_empty() {
            return Ok(());
        }
        self.changes.iter_mut().for_each(|(path, it)| it.cut_length = Some(read_length(path)));
        self.record_held_files(process_id)?;
        for path in std::mem::take(&mut self.recent_paths) {
            if let Some(entry_path) =
                self.undo_log.as_ref().and_then(|log| log.find_entry_path(&path))
            {
                cache_entries::record_revision(&entry_path, &path, self.get_last_epoch())
                    .context("record the revision of", &path)?;
            }
        }
        Ok(())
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

    /// Lists the paths below `directory` that the rank's processes have changed, if they have created it.
    pub fn list_paths_in_new_directory(&self, directory: &Path) -> Vec<&PathBuf> {
        let is_new = self.changes.get(directory).is_some_and(|change| change.is_new);
        self.iterate_paths_after(directory)
            .take_while(|path| is_new && path.starts_with(directory))
            .collect()
    }

    pub fn iterate_paths_after(&self, start: &Path) -> impl Iterator<Item = &PathBuf> {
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
            if let Some(undo_log) = self.undo_log.as_ref().filter(|_| is_pruned) {
                self.append_logs.forget_path(path, &undo_log.get_link_directory());
                if change.has_undo_entry {
                    undo_log.remove_entry(path);
                }
            }
            !is_pruned
        });
        self.recent_paths.retain(|path| self.changes.contains_key(path));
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
