//! Lists the paths that a rank changes in temporary directories, so that its image can hold them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::{fs, io};

use respare_output_client::maps::iterate_entries;
use respare_output_client::open_files::{list_descriptors, list_writable_paths};
use respare_output_client::protocol::{
    PathCall, REORDERED_ENTRY_PREFIX, RESTORED_FILE_PREFIX, TEMPORARY_LIST_BYTES,
};
use respare_publisher::error::{IoContext, IoTolerance, OutputError, Result};
use respare_types::{Epoch, Generation};

use crate::append_log::{AppendLogs, LogStart, Opener, invalidate_logs, is_append_open};
use crate::cache_entries;
use crate::disk_space::get_available_bytes;
use crate::inode_history::InodeHistory;
use crate::location::{LocatedCall, Location, Policy, UnstagedDirectories};
use crate::path_calls::{is_change, is_write_open};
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
/// Beyond this much content, a removed file is kept by a link if possible.
const MAX_REMOVED_COPY_BYTES: u64 = 256 << 20;
/// This file among the links to the logs tells the preloaded library that writes without `O_APPEND` can have one.
const OVERWRITES_MARKER: &str = "overwrites";
const MPI_LIBRARY_PREFIXES: [&str; 3] = ["libmpi", "libopen-pal", "libpmix"];
/// No resumed epoch follows it.
const LAST_EPOCH: Epoch = Epoch(u64::MAX);

#[derive(Clone, Copy)]
struct Change {
    /// Whether the path did not exist before the rank's first change.
    is_new: bool,
    /// Whether that change has removed or truncated it.
    is_discarded: bool,
    /// Whether a process has opened it since it has a history, so that its overwrites need a log.
    logs_overwrites: bool,
    has_undo_entry: bool,
    /// The last epoch that `cache_entries` has for it.
    cache_epoch: Option<Epoch>,
    /// The last epoch of a change other than an append.
    rewrite_epoch: Option<Epoch>,
    /// The length of the file at the rank's last cut.
    cut_length: Option<u64>,
    /// The number of the rank's last call on it.
    call_index: u64,
    /// Whether that call removes it. After any other, an absent path can be about to appear.
    is_removed: bool,
}

/// A descriptor or a shared mapping through which a process can write a changed path after a cut.
struct HeldFile {
    path: PathBuf,
    process_id: u32,
    access: HeldAccess,
}

#[derive(Clone, Copy, PartialEq)]
enum HeldAccess {
    Append { offset: u64 },
    Overwrite,
    Unlogged,
}

/// What a call does to the content of an existing file.
#[derive(Clone, Copy, Default, PartialEq)]
enum CallEffect {
    #[default]
    Other,
    /// It opens the file to append to it or to update it.
    Update,
    Truncate,
    Unlink,
}

impl CallEffect {
    fn from_call(call: &PathCall) -> Self {
        match *call {
            PathCall::Open { flags, .. } if flags as i32 & libc::O_TRUNC != 0 => Self::Truncate,
            PathCall::Open { flags, .. } if flags as i32 & (libc::O_RDWR | libc::O_APPEND) != 0 => {
                Self::Update
            }
            PathCall::RemoveFile { .. } => Self::Unlink,
            _ => Self::Other,
        }
    }
}

#[derive(Default)]
pub struct TemporaryPaths {
    /// Whether the rank saves images, and thus these paths.
    pub is_imaged: bool,
    /// Whether the rank was launched for images, and has not chosen regions.
    pub may_use_images: bool,
    /// Whether the rank has announced regions.
    uses_regions: bool,
    /// The paths that such a rank has created and not removed, each with the last cut before that.
    creation_epochs: BTreeMap<PathBuf, Epoch>,
    /// The last cut that the rank has passed.
    pub cut_epoch: Epoch,
    /// Whether the rank itself makes the call, after the point at which its image replaces a new process.
    pub is_rank_call: bool,
    pub undo_log: Option<UndoLog>,
    /// No rollback goes to an earlier epoch.
    pub published_epoch: Epoch,
    pub append_logs: AppendLogs,
    /// Whether the call that is being recorded changes no bytes without a record.
    is_logged_call: bool,
    /// The processes that have opened a file with a history, and so record all their overwrites.
    overwriter_ids: BTreeSet<u32>,
    /// Until then, a restored rank holds only the descriptors of its image.
    has_finished_cut: bool,
    changes: BTreeMap<PathBuf, Change>,
    /// The paths outside caches that the rank has changed since its last cut.
    recent_paths: BTreeSet<PathBuf>,
    call_count: u64,
    /// The value of `call_count` at the end of the last cut.
    cut_call_count: u64,
    early_undo_bytes: u64,
    /// That of the call that is being recorded.
    call_effect: CallEffect,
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

fn is_reordered_entry(path: &Path) -> bool {
    path.file_name().unwrap_or_default().as_bytes().starts_with(REORDERED_ENTRY_PREFIX.as_bytes())
}

fn read_length(path: &Path) -> u64 {
    path.symlink_metadata().map_or(0, |entry| entry.len())
}

/// Returns `None` for a descriptor without `O_APPEND`.
fn read_append_offset(process_id: u32, descriptor: i32) -> Option<u64> {
    let details = fs::read_to_string(format!("/proc/{process_id}/fdinfo/{descriptor}")).ok()?;
    let get_field = |name| details.lines().find_map(|it| Some(it.strip_prefix(name)?.trim()));
    let flags = i32::from_str_radix(get_field("flags:")?, 8).ok()?;
    get_field("pos:")?.parse().ok().filter(|_| flags & libc::O_APPEND != 0)
}

/// Returns whether `call` opens a file to overwrite parts of it. `truncate` arrives with only `O_WRONLY`.
fn is_overwrite_open(call: &PathCall) -> bool {
    matches!(*call, PathCall::Open { flags, .. } if flags as i32 != libc::O_WRONLY
        && flags as i32 & (libc::O_APPEND | libc::O_TRUNC) == 0
        && is_write_open(flags as i32))
}

/// Returns whether no MPI makes `call` on the root of a session. Such a root is a directory, a socket, a segment,
/// which needs read access for its mapping, or a contact file of PMIx.
fn is_foreign_to_mpi(call: &PathCall) -> bool {
    let PathCall::Open { path, flags, .. } = call else { return false };
    let name = path.path.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
    *flags as i32 & libc::O_ACCMODE == libc::O_WRONLY && !name.starts_with(b"pmix")
}

impl TemporaryPaths {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    /// Calls [`UndoLog::lock_generation`] for each path that `call` can change.
    pub fn lock_generation(
        &self,
        call: &PathCall,
        LocatedCall { source, target }: &LocatedCall,
        directories: &UnstagedDirectories,
        generation: Generation,
    ) -> Result<Vec<fs::File>> {
        let may_change = is_change(call)
            || matches!(call, PathCall::ChangeAttributes { .. })
            || matches!(call, PathCall::Open { flags, .. } if *flags as i32 & libc::O_CREAT != 0);
        let Some(undo_log) = self.undo_log.as_ref().filter(|_| may_change) else {
            return Ok(Vec::new());
        };
        let paths = source
            .iter()
            .chain([target])
            .filter_map(|it| directories.find_saved_path(&it.location));
        paths.filter_map(|path| undo_log.lock_generation(path, generation).transpose()).collect()
    }

    /// Runs before the rank makes `call`. Returns whether that opens a file whose overwrites need a log.
    pub fn record_call(
        &mut self,
        call: &PathCall,
        LocatedCall { source, target }: &LocatedCall,
        directories: &UnstagedDirectories,
    ) -> Result<bool> {
        let unstaged_source = source.as_ref().and_then(|end| match &end.location {
            Location::Unstaged(path, _) => Some(&**path),
            Location::Staged { .. } => None,
        });
        let source = source.as_ref().and_then(|end| directories.find_saved_path(&end.location));
        let is_temporary = find_temporary_path(&target.location).is_some();
        let target = directories.find_saved_path(&target.location);
        self.call_effect = CallEffect::from_call(call);
        let is_change = match call {
            PathCall::Open { flags, .. } => {
                let is_file = |path: &Path| path.metadata().map_or(true, |entry| entry.is_file());
                (is_write_open(*flags as i32) || *flags as i32 & libc::O_CREAT != 0)
                    && target.is_some_and(is_file)
            }
            PathCall::MakeDirectory { .. } => target.is_some_and(|path| self.is_new(path)),
            PathCall::Rename { .. }
            | PathCall::ChangeAttributes { .. }
            | PathCall::RemoveFile { .. }
            | PathCall::RemoveDirectory { .. }
            | PathCall::MakeSymbolicLink { .. }
            | PathCall::Link { .. } => true,
            _ => false,
        };
        let target = target.filter(|_| is_change);
        if let (PathCall::Rename { .. }, Some(source), Some(target)) = (call, source, target)
            && (is_reordered_entry(source) || is_reordered_entry(target))
        {
            let undo_log = self.undo_log.as_ref().filter(|_| is_reordered_entry(target));
            undo_log.map_or(Ok(()), |log| log.add_reordered_entry(source, target))?;
            return Ok(false);
        }
        // This call fails with `ENOTDIR`. The entries of `source` would be recorded through the link.
        if let (PathCall::Rename { flags, .. }, Some(source), Some(target)) = (call, source, target)
            && flags & libc::RENAME_EXCHANGE == 0
            && target.is_symlink()
            && source.symlink_metadata().is_ok_and(|entry| entry.is_dir())
        {
            return Ok(false);
        }
        // No image would overwrite the change, and this rank is about to be killed.
        if !is_append_open(call)
            && self.undo_log.iter().zip(target).any(|(log, path)| log.is_kept_by_successor(path))
        {
            return Err(OutputError::Locked);
        }
        if self.uses_regions {
            return self
                .record_creation(call, source, target.filter(|_| is_temporary))
                .map(|()| false);
        }
        let is_restore = source.is_some_and(is_restored_file);
        let has_history = match target.filter(|_| !is_restore) {
            Some(path) => self
                .update_history(call, unstaged_source, path)
                .context("record a change of", path)?,
            None => false,
        };
        let logs_overwrites = has_history && is_overwrite_open(call);
        self.is_logged_call = is_append_open(call)
            || is_restore
            || logs_overwrites
            || has_history && !matches!(call, PathCall::Open { .. } | PathCall::RemoveFile { .. });
        if let PathCall::Rename { flags, .. } = call {
            self.record_rename(source, target)?;
            if flags & libc::RENAME_EXCHANGE != 0 {
                self.record_rename(target, source)?;
            }
        } else if let Some(source) = source.filter(|_| !has_history) {
            self.undo_log.iter().try_for_each(|log| log.add_cache_change(source, LAST_EPOCH))?;
            self.record_rewrite(source, LAST_EPOCH)?;
        }
        if let Some(path) = target {
            let is_removal =
                matches!(call, PathCall::RemoveFile { .. } | PathCall::RemoveDirectory { .. });
            self.record_change(path, is_removal)?;
            self.changes.entry(path.into()).and_modify(|it| it.logs_overwrites |= logs_overwrites);
        }
        if self.changes.len() > 2 * self.pruned_count + 4 * MAX_ABSENT_COUNT {
            self.prune_absent_paths(0);
        }
        Ok(logs_overwrites)
    }

    /// Returns the history of the file at `path`. If the job has not used that path yet, it starts one, in
    /// the part of the undo log that covers `saved_path`.
    fn find_history(&self, path: &Path, saved_path: &Path) -> io::Result<Option<InodeHistory>> {
        let undo_log = self.undo_log.as_ref().filter(|_| self.is_imaged || self.may_use_images);
        let file =
            path.symlink_metadata().ok().filter(|it| it.is_file() && !is_restored_file(path));
        let Some((undo_log, file)) = undo_log.zip(file) else { return Ok(None) };
        // Another agent starts a history before it adds the entry.
        let has_entry = undo_log.has_entry(path);
        match undo_log.find_history(&file) {
            None if !has_entry => undo_log.start_history(saved_path, &file),
            history => Ok(history),
        }
    }

    /// Runs before `call` changes `path`. Returns whether the file has a history, unless `call` is a rename.
    fn update_history(
        &self,
        call: &PathCall,
        source: Option<&Path>,
        path: &Path,
    ) -> io::Result<bool> {
        let is_link_change = match call {
            PathCall::Link { .. } | PathCall::RemoveFile { .. } => true,
            PathCall::Open { .. } | PathCall::ChangeAttributes { .. } => false,
            _ => return Ok(false),
        };
        let Some(history) = self.find_history(source.unwrap_or(path), path)? else {
            return Ok(false);
        };
        if !is_link_change {
            history.add_name(path)?;
            history.add_version(path, self.get_last_epoch(), self.published_epoch)?;
        } else if matches!(call, PathCall::Link { .. }) {
            source.map_or(Ok(()), |source| history.add_name(source))?;
            history.add_link_change(path, self.get_last_epoch())?;
        } else {
            self.record_name_removal(&history, path)?;
        }
        Ok(true)
    }

    fn record_name_removal(&self, history: &InodeHistory, path: &Path) -> io::Result<()> {
        match path.symlink_metadata().is_ok_and(|file| file.nlink() == 1) {
            true => history.remove_history(),
            false => history.add_link_change(path, self.get_last_epoch()),
        }
    }

    /// A path is `None` if images do not save it.
    fn rename_in_histories(&self, source: Option<&Path>, target: Option<&Path>) -> io::Result<()> {
        if let Some(target) = target.filter(|_| !source.is_some_and(is_restored_file))
            && let Some(history) = self.find_history(target, target)?
        {
            self.record_name_removal(&history, target)?;
        }
        let Some(source) = source else { return Ok(()) };
        match (self.find_history(source, source)?, target) {
            (Some(history), Some(target)) => [source, target]
                .into_iter()
                .try_for_each(|path| history.add_link_change(path, self.get_last_epoch())),
            (Some(history), None) => self.record_name_removal(&history, source),
            (None, _) => Ok(()),
        }
    }

    /// The scripts of all ranks that ask for one new directory count as its creators.
    fn is_new(&self, path: &Path) -> bool {
        let undo_log = self.undo_log.as_ref().filter(|_| !self.is_imaged && self.may_use_images);
        is_absent(path) || undo_log.is_some_and(|log| path.is_dir() && log.was_absent(path))
    }

    /// Returns whether `call`, which does not come from a rank's lower half, cannot be that of an MPI library. A
    /// child can start an MPI of its own, and a wrapper script can prepare a directory for the rank's.
    pub fn is_program_call(&self, call: &PathCall, process_id: u32) -> bool {
        let is_mpi_library = |path: &Path| {
            let name = path.file_name().unwrap_or_default().as_bytes();
            MPI_LIBRARY_PREFIXES.iter().any(|prefix| name.starts_with(prefix.as_bytes()))
        };
        let lacks_mpi =
            |maps: Vec<u8>| !iterate_entries(&maps).any(|it| is_mpi_library(it.get_path()));
        // No MPI appends to the root of a session.
        is_append_open(call)
            || is_foreign_to_mpi(call)
            || self.is_imaged && self.is_rank_call
            || (self.is_imaged || self.may_use_images && matches!(call, PathCall::Open { .. }))
                && fs::read(format!("/proc/{process_id}/maps")).is_ok_and(lacks_mpi)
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

    fn record_change(&mut self, path: &Path, is_removal: bool) -> Result<()> {
        if is_restored_file(path) {
            return Ok(());
        }
        self.call_count += 1;
        let is_before_images = !self.is_imaged;
        let change = self.changes.get(path).copied().unwrap_or_else(|| Change {
            is_new: self.is_new(path),
            is_discarded: is_removal || self.call_effect == CallEffect::Truncate,
            logs_overwrites: false,
            has_undo_entry: false,
            cache_epoch: None,
            rewrite_epoch: None,
            cut_length: None,
            call_index: 0,
            is_removed: false,
        });
        let change = self.changes.entry(path.into()).or_insert(change);
        (change.call_index, change.is_removed) = (self.call_count, is_removal);
        if let Some(undo_log) = &self.undo_log
            && (self.is_imaged
                || self.may_use_images
                || change.is_new
                || change.is_discarded && !undo_log.is_huge_page_path(path))
            && !change.has_undo_entry
        {
            let entry = is_before_images.then(|| path.symlink_metadata().ok()).flatten();
            let length = entry.filter(|entry| entry.is_file()).map_or(0, |entry| entry.len());
            let total_bytes = self.early_undo_bytes + length;
            if length == 0
                || total_bytes <= MIN_EARLY_UNDO_BYTES
                || total_bytes <= get_available_bytes(path) / AVAILABLE_SPACE_DIVISOR
            {
                let may_link = self.call_effect == CallEffect::Unlink
                    && length > 0
                    && total_bytes > MAX_REMOVED_COPY_BYTES;
                self.early_undo_bytes = total_bytes;
                change.has_undo_entry =
                    may_link && undo_log.add_linked_file(path)? || undo_log.add_entry(path)?;
            } else if self.call_effect == CallEffect::Update {
                change.has_undo_entry = undo_log.add_uncopied_file(path)?;
            }
        }
        if !self.is_logged_call {
            self.record_rewrite(path, self.get_last_epoch())?;
        }
        self.record_cache_change(path, self.cut_epoch)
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

    /// Runs after [`Self::record_call`] if `opener` opens `path` to append to it or to overwrite it.
    /// `respare verify` reads the logs in `verify_directory`.
    pub fn start_append_log(
        &mut self,
        path: &Path,
        mut opener: Option<Opener>,
        verify_directory: Option<PathBuf>,
    ) -> io::Result<()> {
        let Some(undo_log) = &self.undo_log else { return Ok(()) };
        let opener_id = if let Some(Opener::New(id)) = opener { Some(id) } else { None };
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
                opener.take_if(|_| self.is_rank_call && marker.exists());
                directory
            }
        };
        let epoch = self.get_last_epoch();
        let is_read_by_verify = has_verify_directory || directory.is_symlink();
        let is_rewritten = self.changes.get(path).is_some_and(|it| it.rewrite_epoch >= Some(epoch));
        let link_directory = undo_log.create_link_directory().ok();
        let cut_length = self.changes.get_mut(path).and_then(|change| change.cut_length.take());
        let start = LogStart {
            directory: &directory,
            link_directory: link_directory
                .as_deref()
                .filter(|_| is_read_by_verify || !is_rewritten),
            is_read_by_verify,
            epoch,
            file_length: cut_length.unwrap_or_else(|| read_length(path)),
        };
        if let Some(directory) = &link_directory
            && self.changes.get(path).is_some_and(|change| change.logs_overwrites)
        {
            fs::write(directory.join(OVERWRITES_MARKER), "")?;
            self.overwriter_ids.extend(opener_id);
        }
        self.append_logs.select_log(path, &start, opener)
    }

    /// Runs after a cut or a restore, before the rank's processes continue.
    pub fn finish_cut(&mut self, process_ids: &[u32]) -> Result<()> {
        // A restore opens and maps files without a call on their paths.
        for HeldFile { path, process_id, access } in self.record_held_files(process_ids)? {
            if let Some(history) = self.find_history(&path, &path).context("inspect", &path)? {
                let result =
                    history.add_version(&path, self.get_last_epoch(), self.published_epoch);
                result.context("record a change of", &path)?;
            }
            let logs = self.append_logs.summarize_logs(&path);
            let is_recorded = match access {
                HeldAccess::Append { offset } => {
                    logs.has_write || [0, logs.last_seek_offset].contains(&offset)
                }
                HeldAccess::Overwrite => self.overwriter_ids.contains(&process_id),
                HeldAccess::Unlogged => continue,
            };
            let opener = (!is_recorded).then_some(Opener::Holder(process_id));
            self.start_append_log(&path, opener, None).context("log the writes to", &path)?;
        }
        (self.has_finished_cut, self.cut_call_count) = (true, self.call_count);
        self.overwriter_ids.retain(|process_id| process_ids.contains(process_id));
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

    /// A restored holder of `path` still records its overwrites if it has done so before the rollback.
    fn resume_overwrite_log(&mut self, path: &Path, process_id: u32) {
        if !self.has_finished_cut
            && let Some((undo_log, change)) = self.undo_log.as_ref().zip(self.changes.get_mut(path))
            && let Ok(file) = path.symlink_metadata()
            && undo_log.find_history(&file).is_some_and(|history| history.has_logged_holders())
        {
            change.logs_overwrites = true;
            self.overwriter_ids.insert(process_id);
        }
    }

    /// A file that a process holds open or maps can change without a call on its path.
    fn record_held_files(&mut self, process_ids: &[u32]) -> Result<Vec<HeldFile>> {
        let mut files = Vec::new();
        for &process_id in process_ids {
            let descriptors = tolerate_exit(list_descriptors(process_id), process_id)?;
            let writers = descriptors.iter().filter(|descriptor| descriptor.is_writable);
            let maps = tolerate_exit(fs::read(format!("/proc/{process_id}/maps")), process_id)?;
            let mapped_paths =
                iterate_entries(&maps).filter(|it| it.is_shared).map(|it| it.get_path());
            let writers = writers.map(|descriptor| (&*descriptor.path, Some(descriptor.number)));
            for (path, descriptor) in writers.chain(mapped_paths.map(|path| (path, None))) {
                self.resume_overwrite_log(path, process_id);
                let Some(change) = self.changes.get(path) else { continue };
                let access = match descriptor.map(|number| read_append_offset(process_id, number)) {
                    Some(Some(offset)) => HeldAccess::Append { offset },
                    Some(None) if change.logs_overwrites => HeldAccess::Overwrite,
                    _ => HeldAccess::Unlogged,
                };
                self.record_cache_change(path, LAST_EPOCH)?;
                if access == HeldAccess::Unlogged {
                    self.record_rewrite(path, LAST_EPOCH)?;
                }
                files.push(HeldFile { path: path.into(), process_id, access });
            }
        }
        Ok(files)
    }

    /// Runs at a cut.
    pub fn record_held_cache_files(&mut self, process_id: u32) -> Result<()> {
        if self.changes.is_empty() {
            return Ok(());
        }
        self.changes.iter_mut().for_each(|(path, it)| it.cut_length = Some(read_length(path)));
        self.record_held_files(&[process_id])?;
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
    fn record_rename(&mut self, source: Option<&Path>, target: Option<&Path>) -> Result<()> {
        let Some(path) = source.or(target) else { return Ok(()) };
        self.rename_in_histories(source, target).context("record a change of", path)?;
        source.map_or(Ok(()), |path| self.record_change(path, true))?;
        target.map_or(Ok(()), |path| self.record_change(path, false))?;
        if source.is_some() && path.symlink_metadata().is_ok_and(|entry| entry.is_dir()) {
            for entry in fs::read_dir(path).into_iter().flatten().flatten() {
                let target = target.map(|target| target.join(entry.file_name()));
                self.record_rename(Some(&entry.path()), target.as_deref())?;
            }
        }
        Ok(())
    }

    pub fn iterate_paths_after(&self, start: &Path) -> impl Iterator<Item = &PathBuf> {
        self.changes
            .range::<Path, _>((Bound::Excluded(start), Bound::Unbounded))
            .map(|entry| entry.0)
    }

    /// The agent records a call before the kernel makes it. The first `finished_call_count` have returned.
    fn prune_absent_paths(&mut self, finished_call_count: u64) {
        let absent_changes = self.changes.iter().filter(|(path, change)| {
            (change.is_removed || change.call_index <= finished_call_count)
                && (change.is_new || !change.has_undo_entry)
                && is_absent(path)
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
            self.prune_absent_paths(self.cut_call_count);
        }
        encode_paths(self.iterate_paths_after(start))
    }

    /// Answers `Operation::AnnounceRegions`. No snapshot holds the rank's files, so a rollback only undoes the
    /// creations, removals and truncations that the job repeats. A rank that can roll back in place keeps those of its start.
    pub fn switch_to_regions(
        &mut self,
        process_id: u32,
        can_roll_back_in_place: bool,
    ) -> Result<()> {
        self.may_use_images = false;
        self.uses_regions = true;
        let Some(undo_log) = &self.undo_log else { return Ok(()) };
        let held_paths = tolerate_exit(list_writable_paths(process_id), process_id)?;
        for (path, change) in &mut self.changes {
            if let Some(history) =
                path.symlink_metadata().ok().and_then(|it| undo_log.find_history(&it))
            {
                history.remove_history().context("remove the history of", path)?;
            }
            // Other processes can share a file to which the job has only appended.
            let is_created_again = !can_roll_back_in_place
                && (change.is_new || change.is_discarded)
                && change.rewrite_epoch.is_some()
                && !held_paths.contains(path);
            if !is_created_again && std::mem::take(&mut change.has_undo_entry) {
                undo_log.remove_entry(path);
            }
        }
        Ok(())
    }

    /// Replaces the rest of [`Self::record_call`] for a rank with regions.
    fn record_creation(
        &mut self,
        call: &PathCall,
        source: Option<&Path>,
        target: Option<&Path>,
    ) -> Result<()> {
        let Some(undo_log) = &self.undo_log else { return Ok(()) };
        if let (PathCall::Rename { .. }, Some(source)) = (call, source) {
            undo_log.remove_entry(source);
            self.creation_epochs.remove(source);
        }
        let Some(path) = target else { return Ok(()) };
        if is_absent(path) {
            let epoch = self.get_last_epoch();
            if self.may_create_path(call, path) && undo_log.add_creation(path, epoch)? {
                self.creation_epochs.insert(path.into(), epoch);
            }
        } else if !path.is_dir() || matches!(call, PathCall::RemoveDirectory { .. }) {
            // The repeated creation would lack what a saved step has written.
            if matches!(call, PathCall::RemoveFile { .. } | PathCall::RemoveDirectory { .. })
                || undo_log.was_absent(path)
            {
                undo_log.remove_entry(path);
                self.creation_epochs.remove(path);
            }
        }
        Ok(())
    }

    /// Answers `Operation::FindLostCreation` for a rollback to `epoch`.
    pub fn find_creation_since(&self, epoch: Epoch) -> Option<&PathBuf> {
        self.creation_epochs.iter().find(|&(_, &last_cut)| last_cut >= epoch).map(|(path, _)| path)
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
