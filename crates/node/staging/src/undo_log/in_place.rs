//! Applies the histories of inodes. A file that this restores needs neither its entries nor its image.

use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{env, fs};

use procfs::process::{Process, all_processes};
use respare_output_client::open_files::{list_descriptors, list_writable_paths};
use respare_output_client::private_directories::create_private_directories;
use respare_output_client::protocol::{RESTORED_FILE_PREFIX, SOCKET_VARIABLE};
use respare_publisher::error::IoTolerance;
use respare_publisher::file_system::is_shareable;
use respare_publisher::other_writers::has_writer;

use super::displaced_versions::{DisplacedVersions, Displacement};
use super::{Original, RootLink, UndoLog, read_entry, run_with_writable_parent, write_entry};
use crate::append_log::{fence_log, list_logs, parse_records, read_logs};
use crate::cache_entries;
use crate::inode_history::{ForeignWrites, InodeHistory};
use crate::path_status::has_symbolic_link_ancestor;

/// The total time for killed processes to close their files, and again for the search of hard links.
const UNDO_TIMEOUT: Duration = Duration::from_secs(3);
const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Returns whether `process` can be an agent, or a process that one has started.
fn may_belong_to_job(process: &Process) -> bool {
    process.exe().ok() == env::current_exe().ok()
        || process.environ().map_or(true, |variables| {
            variables.is_empty() || variables.keys().any(|name| name == SOCKET_VARIABLE)
        })
}

/// Lists the processes with a writable descriptor of the file at `path`, as far as this user may inspect them.
fn list_writers(path: &Path) -> Vec<Process> {
    let read_identity = |path: &Path| path.metadata().ok().map(|file| (file.dev(), file.ino()));
    let identity = read_identity(path);
    let is_writer = |process: &Process| {
        list_descriptors(process.pid as u32).into_iter().flatten().any(|descriptor| {
            let link = format!("/proc/{}/fd/{}", process.pid, descriptor.number);
            descriptor.is_writable && read_identity(link.as_ref()) == identity
        })
    };
    all_processes().into_iter().flatten().flatten().filter(is_writer).collect()
}

/// Returns whether a process of the job may write the file at `path`, or `None` if that cannot be told.
fn has_job_writer(path: &Path) -> Option<bool> {
    match has_writer(path) {
        Some(false) => Some(false),
        Some(true) => {
            let writers = list_writers(path);
            Some(writers.is_empty() || writers.iter().any(may_belong_to_job))
        }
        None if is_shareable(path).unwrap_or(true) => None,
        // The kernel tells only the file's owner, but this user can inspect all processes of the job.
        None => {
            let maps_file = |process: Process| {
                may_belong_to_job(&process)
                    && list_writable_paths(process.pid as u32)
                        .is_ok_and(|paths| paths.iter().any(|other| other == path))
            };
            let is_foreign = path.metadata().ok()?.uid() != rustix::process::geteuid().as_raw();
            let mut processes = all_processes().ok().filter(|_| is_foreign)?.flatten();
            Some(list_writers(path).iter().any(may_belong_to_job) || processes.any(maps_file))
        }
    }
}

/// Returns `false` if a process of the lost generation, such as a paused rank, may still write the file at `path`.
fn wait_for_lost_writers(path: &Path, deadline: Instant) -> bool {
    loop {
        match has_job_writer(path) {
            Some(true) if Instant::now() < deadline => std::thread::sleep(CLOSE_POLL_INTERVAL),
            answer => return answer == Some(false),
        }
    }
}

enum Reversion {
    /// `is_logged` tells whether each process that held the file at the resumed cut has recorded its writes.
    InPlace {
        is_logged: bool,
    },
    NeedsNewInode,
}

/// Applies the histories in one directory of an undo log.
pub(super) struct InPlaceUndo<'a> {
    log: &'a UndoLog,
    link: &'a RootLink,
    directory: &'a Path,
    /// Each is set at its first use.
    close_deadline: Option<Instant>,
    search_deadline: Option<Instant>,
    /// The files whose restore can affect other processes or hard links.
    inexact_paths: Vec<PathBuf>,
    displaced_versions: DisplacedVersions<'a>,
}

impl<'a> InPlaceUndo<'a> {
    pub fn apply_histories(
        log: &'a UndoLog,
        directory: &'a Path,
        link: &'a RootLink,
    ) -> io::Result<()> {
        let mut undo = Self {
            log,
            link,
            directory,
            close_deadline: None,
            search_deadline: None,
            inexact_paths: Vec::new(),
            displaced_versions: DisplacedVersions::new(directory, link),
        };
        for history in InodeHistory::list_histories(&link.get_path(directory))?.iter().rev() {
            if history.generation < log.generation {
                undo.apply_history(history)?;
                history.remove_history()?;
            }
        }
        if let Some((first, others)) = undo.inexact_paths.split_first() {
            tracing::warn!(
                "the rollback restores all of {} and of {} more temporary files that the job has not \
                 created, so it can undo another process's writes or split their hard links; pass a \
                 directory that the job shares to --unprotected-directory",
                first.display(),
                others.len()
            );
        }
        Ok(())
    }

    fn apply_history(&mut self, history: &InodeHistory) -> io::Result<()> {
        let epoch = self.log.resumed_epoch;
        let old_log = UndoLog { generation: history.generation, ..self.log.clone() };
        let names = history.list_names(epoch)?;
        // A rank with regions has removed its entries.
        let Some(first_name) = names.keys().find(|name| old_log.has_entry(name)) else {
            return Ok(());
        };
        let version = history.find_version(epoch)?;
        let saved_names = Vec::from_iter(names.iter().filter(|it| *it.1).map(|it| it.0));
        let mut path = names.keys().find(|name| history.is_inode_at(name)).cloned();
        if path.is_none() && (version.is_some() || !saved_names.is_empty()) {
            let launch_directory = env::current_dir().unwrap_or_default();
            let parents = [first_name, self.directory].into_iter().flat_map(Path::parent);
            let deadline = self.search_deadline.get_or_insert(Instant::now() + UNDO_TIMEOUT);
            let directories = Vec::from_iter(parents.chain([&*launch_directory]));
            path = history.search_other_name(&directories, *deadline);
        }
        let deadline = *self.close_deadline.get_or_insert(Instant::now() + UNDO_TIMEOUT);
        let entries = Vec::from_iter(names.keys().flat_map(|name| old_log.find_entry_path(name)));
        let mut is_truncated = false;
        if let Some((saved, path)) = version.as_ref().zip(path.as_ref())
            && InodeHistory::has_uncopied_change(saved, path)?
        {
            let logs = self.fence_writes(path, &entries, deadline)?;
            let logs = logs.filter(|_| wait_for_lost_writers(path, deadline));
            let writes = logs.as_deref().and_then(parse_records);
            InodeHistory::truncate_appends(saved, &self.link.get_path(path), writes)?;
            is_truncated = true;
        }
        let version = version.filter(|_| !is_truncated);
        let is_revertible = |path: &PathBuf| {
            version.as_ref().is_none_or(|it| it.exists()) && wait_for_lost_writers(path, deadline)
        };
        let Some(path) = path.filter(is_revertible) else {
            self.inexact_paths.extend(version.map(|_| first_name.clone()));
            return Ok(());
        };
        let has_one_name = saved_names == [&path] && path.metadata()?.nlink() == 1;
        let reversion = match version {
            Some(version) => {
                self.revert_content(&version, &path, has_one_name, &entries, deadline)?
            }
            None => Reversion::InPlace { is_logged: is_truncated },
        };
        // In a generation between the two, the rank can have changed another host's file.
        if let Reversion::InPlace { is_logged } = reversion
            && history.generation.0 + 1 == self.log.generation.0
        {
            for name in saved_names {
                self.keep_name(&old_log, history, &path, name, is_logged)?;
            }
        }
        Ok(())
    }

    fn has_only_logged_writes(&self, entries: &[PathBuf]) -> bool {
        entries.iter().all(|it| cache_entries::has_only_logged_writes(it, self.log.resumed_epoch))
    }

    /// Ends the logged writes to the file at `path`. Returns their logs, if these have all writes of the job.
    fn fence_writes(
        &self,
        path: &Path,
        entries: &[PathBuf],
        deadline: Instant,
    ) -> io::Result<Option<Vec<Vec<u8>>>> {
        let (epoch, mut logs) = (self.log.resumed_epoch, Vec::new());
        for entry in entries {
            logs.extend(list_logs(&cache_entries::get_append_logs_path(entry), |it| it >= epoch)?);
        }
        let is_logged = self.has_only_logged_writes(entries);
        logs.iter().try_for_each(|log| fence_log(&self.link.get_path(log)))?;
        wait_for_lost_writers(path, deadline);
        Ok(read_logs(&logs).filter(|_| is_logged))
    }

    /// `entries` are those of the names of the file at `path`.
    fn revert_content(
        &mut self,
        version: &Path,
        path: &Path,
        has_one_name: bool,
        entries: &[PathBuf],
        deadline: Instant,
    ) -> io::Result<Reversion> {
        // Only a logged write can be fenced, so the image restores a file that nobody else needs.
        if !self.has_only_logged_writes(entries) && has_one_name && has_writer(path) == Some(false)
        {
            self.inexact_paths.push(path.into());
            return Ok(Reversion::NeedsNewInode);
        }
        let logs = self.fence_writes(path, entries, deadline)?;
        let writes = logs.as_deref().and_then(parse_records);
        let is_logged = writes.is_some();
        let displaced_version = self.displaced_versions.add_version(path, Displacement::Content);
        match InodeHistory::revert_content(version, &self.link.get_path(path), writes)? {
            ForeignWrites::PossiblyUndone => self.inexact_paths.push(path.into()),
            ForeignWrites::Kept => {
                displaced_version.map_or(Ok(()), fs::remove_dir_all).unwrap_or(())
            }
        }
        Ok(Reversion::InPlace { is_logged })
    }

    /// Makes `name` a link to the file at `path`, and carries it over to the new generation.
    fn keep_name(
        &self,
        old_log: &UndoLog,
        history: &InodeHistory,
        path: &Path,
        name: &Path,
        is_logged: bool,
    ) -> io::Result<()> {
        let entries = old_log.find_entry_path(name).zip(self.log.find_entry_path(name));
        let Some((old_entry, new_entry)) = entries.filter(|(old, _)| old.exists()) else {
            return Ok(());
        };
        let root = old_entry.ancestors().nth(2).expect("an entry lies two levels below its root");
        if name.is_dir() || has_symbolic_link_ancestor(name, root)? {
            return Ok(());
        }
        // The entry of an ancestor can replace that directory.
        for ancestor in name.ancestors().skip(1) {
            let entry = old_log.find_entry_path(ancestor).map(|it| read_entry(&it)).transpose()?;
            let is_directory =
                |it: &Original| matches!(it, Original::Absent | Original::Directory { .. });
            if ancestor.is_file() || entry.flatten().is_some_and(|it| !is_directory(&it.1)) {
                return Ok(());
            }
        }
        if !history.is_inode_at(name) {
            let name = self.link.get_path(name);
            let parent = name.parent().expect("the path lies in a root");
            create_private_directories(parent)?;
            run_with_writable_parent(&name, || {
                let mut builder = tempfile::Builder::new();
                let builder = builder.prefix(RESTORED_FILE_PREFIX);
                Ok(builder.make_in(parent, |link| fs::hard_link(path, link))?.persist(&name)?)
            })?;
        }
        // Another rollback can come before the restored rank uses the file.
        let directory = self.link.get_path(self.directory);
        let new_history = InodeHistory::new(&directory, self.log.generation, &name.metadata()?);
        new_history.add_name(name)?;
        if is_logged {
            new_history.mark_logged_holders()?;
        }
        write_entry(&self.link.get_path(&new_entry), name, true)?;
        cache_entries::keep_path(&self.link.get_path(&old_entry), name, self.log.generation)?;
        self.log.remove_applied_entry(&old_entry, self.link).tolerate(ErrorKind::NotFound).map(drop)
    }
}
