//! Lets working directories and directory descriptors follow their directories through renames.
//!
//! The kernel's path of such a handle keeps the old name, since a rename moves only the entries. Each
//! rename is therefore logged in `generation-G/renames/INDEX`. A worker reads the new entries before it
//! serves a call, so all handles that its processes then have are older than those renames.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use respare_output_client::open_files::{DELETED_SUFFIX, list_descriptors};
use respare_output_client::protocol::{PathCall, ProgramPath};
use respare_publisher::directory::{
    generate_unique_name, remove_file_if_present, remove_tree_if_present, rename_path,
    report_damage,
};
use respare_publisher::error::{IoContext, IoTolerance, Result};
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::record::encode;
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};
use rustix::io::Errno;

use crate::client::Client;
use crate::location::VIEW_PREFIX;
use crate::path_calls::is_write_open;
use crate::timeline::Clients;
use crate::workspace::Workspace;

const LOG_DIRECTORY: &str = "renames";

/// The major and minor device number, and the inode number.
pub type DirectoryId = (u32, u32, u64);
/// The source and the target.
pub type DirectoryRename = (OutputName, OutputName);

struct MovedDirectory {
    name: OutputName,
    /// Keeps a local file system from reusing the inode number. `None` if a file server has removed it.
    handle: Option<File>,
    /// Where a listing was moved, so that no later `open` gets it.
    moved_view: Option<PathBuf>,
}

#[derive(Default)]
pub struct DirectoryHandles {
    /// Of the first log entry that this worker has not read.
    next_index: u64,
    /// The entries that it has written since the last round.
    own_entries: Vec<PathBuf>,
    /// The renamed directories that local processes hold.
    moved_directories: HashMap<DirectoryId, MovedDirectory>,
}

/// Returns `None` if `link` leads to no directory, or its process has closed it. Asks no file server.
pub fn find_directory_id(link: &Path) -> Option<DirectoryId> {
    let status =
        statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE | StatxFlags::INO).ok()?;
    let is_directory = FileType::from_raw_mode(status.stx_mode.into()).is_dir();
    is_directory.then_some((status.stx_dev_major, status.stx_dev_minor, status.stx_ino))
}

pub fn get_handle_link(process_id: u32, descriptor: Option<u32>) -> PathBuf {
    let name = descriptor.map_or("cwd".into(), |number| format!("fd/{number}"));
    format!("/proc/{process_id}/{name}").into()
}

/// Returns the new name of `name` if it is `source` or below that.
fn apply_rename(name: &OutputName, source: &OutputName, target: &OutputName) -> Option<OutputName> {
    let rest = name.as_path().strip_prefix(source.as_path()).ok()?;
    OutputName::from_path(&target.as_path().join(rest))
}

/// Returns the last name of `name` if any of `renames` concerns it.
pub fn apply_renames(name: &OutputName, renames: &[DirectoryRename]) -> Option<OutputName> {
    renames.iter().fold(None, |new_name, (source, target)| {
        apply_rename(new_name.as_ref().unwrap_or(name), source, target).or(new_name)
    })
}

impl DirectoryHandles {
    /// Returns the new name of the directory to which `link` leads.
    pub fn find_new_name(&self, link: &Path) -> Option<&OutputName> {
        if self.moved_directories.is_empty() {
            return None;
        }
        let moved = self.moved_directories.get(&find_directory_id(link)?)?;
        // A file server can give the number of a removed directory to a new one.
        let flags = AtFlags::STATX_FORCE_SYNC | AtFlags::EMPTY_PATH;
        let is_stale =
            |result: rustix::io::Result<_>| matches!(result, Err(Errno::STALE | Errno::NOENT));
        let is_reused = moved
            .handle
            .as_ref()
            .is_none_or(|handle| is_stale(statx(handle, "", flags, StatxFlags::NLINK)))
            && !is_stale(statx(CWD, link, flags, StatxFlags::NLINK));
        (!is_reused).then_some(&moved.name)
    }
}

impl Workspace {
    fn get_log_entry_path(&self, index: u64) -> PathBuf {
        self.root.join(LOG_DIRECTORY).join(index.to_string())
    }

    /// Tells all workers that the directory `source` is now `target`.
    pub fn log_directory_rename(&mut self, source: &OutputName, target: &OutputName) -> Result<()> {
        let temporary = self.root.join(LOG_DIRECTORY).join(generate_unique_name("entry"));
        self.directory.create_staging_parents(&temporary)?;
        nfs::write_file(&temporary, encode(&(source, target))).context("write", &temporary)?;
        for index in self.directory_handles.next_index.. {
            let path = self.get_log_entry_path(index);
            let result = fs::hard_link(&temporary, &path).tolerate(ErrorKind::AlreadyExists);
            if result.context("create", &path)?.is_some() {
                self.directory_handles.own_entries.push(path);
                break;
            }
        }
        remove_file_if_present(&temporary)
    }

    /// Lists the directories that the processes of `clients` hold, each with a link in `/proc`.
    pub fn list_held_directories<'a>(
        &self,
        clients: impl Iterator<Item = &'a Client>,
    ) -> HashMap<DirectoryId, PathBuf> {
        let mut links = Vec::new();
        for process_id in clients.flat_map(Client::iterate_process_ids) {
            let descriptors = list_descriptors(process_id).into_iter().flatten();
            // The rename of an unstaged directory removes it.
            let descriptors = descriptors.filter(|descriptor| {
                self.is_staging_path(&descriptor.path)
                    || descriptor.path.as_os_str().as_bytes().ends_with(DELETED_SUFFIX)
            });
            let numbers = descriptors.map(|descriptor| Some(descriptor.number as u32));
            links.extend(numbers.chain([None]).map(|number| get_handle_link(process_id, number)));
        }
        links.into_iter().filter_map(|link| Some((find_directory_id(&link)?, link))).collect()
    }

    /// Returns whether `path` starts in a directory that can have been renamed.
    pub fn has_directory_handle(&self, path: &ProgramPath) -> bool {
        !path.base.is_empty() && path.base != self.get_launch_directory().as_os_str().as_bytes()
    }

    /// Returns whether `call` can give a process a handle, or use one that the job can have renamed.
    pub fn concerns_directory_handle(&self, call: &PathCall) -> bool {
        self.has_directory_handle(call.get_path().0)
            || match call {
                PathCall::Open { flags, .. } => !is_write_open(*flags as i32),
                PathCall::ChangeDirectory { .. } => true,
                PathCall::Rename { source, .. } | PathCall::Link { source, .. } => {
                    self.has_directory_handle(source)
                }
                _ => false,
            }
    }

    /// Returns the entries of the log that this worker has not applied.
    fn read_new_renames(&self) -> Result<Vec<DirectoryRename>> {
        let mut renames = Vec::new();
        loop {
            let path =
                self.get_log_entry_path(self.directory_handles.next_index + renames.len() as u64);
            let result = nfs::use_current_entry(&path, || fs::read(&path));
            let Some(bytes) = result.tolerate(ErrorKind::NotFound).context("read", &path)? else {
                return Ok(renames);
            };
            let names = postcard::from_bytes(&bytes);
            renames.push(names.map_err(|_| report_damage(&path, "expected two names"))?);
        }
    }

    /// Applies the renames of all workers to the handles of `clients`.
    pub fn follow_directory_renames(&mut self, clients: &Clients) -> Result<()> {
        let renames = self.read_new_renames()?;
        if renames.is_empty() {
            return Ok(());
        }
        let links = self.list_held_directories(clients.values());
        let mut applied_count = 0;
        let result = renames.iter().try_for_each(|(source, target)| {
            for (&id, link) in &links {
                self.move_handle(id, link, source, target)?;
            }
            applied_count += 1;
            Ok(())
        });
        self.directory_handles.next_index += applied_count as u64;
        self.rename_held_directories(&renames[..applied_count], |id| links.contains_key(id))?;
        result
    }

    fn move_handle(
        &mut self,
        id: DirectoryId,
        link: &Path,
        source: &OutputName,
        target: &OutputName,
    ) -> Result<()> {
        let rename = |name: &OutputName| apply_rename(name, source, target);
        if let Some(name) = self.directory_handles.find_new_name(link) {
            let name = rename(name).unwrap_or_else(|| name.clone());
            self.directory_handles
                .moved_directories
                .entry(id)
                .and_modify(|moved| moved.name = name);
            return Ok(());
        }
        let Ok(kernel_path) = fs::read_link(link) else { return Ok(()) };
        let bytes = kernel_path.as_os_str().as_bytes();
        let path =
            Path::new(OsStr::from_bytes(bytes.strip_suffix(DELETED_SUFFIX).unwrap_or(bytes)));
        let Some(name) = self.find_kernel_path_name(path).as_ref().and_then(rename) else {
            return Ok(());
        };
        let handle = File::options().read(true).custom_flags(libc::O_PATH).open(link).ok();
        let is_view = path == kernel_path && path.starts_with(self.get_views_path());
        let moved_view = is_view.then(|| {
            self.get_views_path()
                .join(generate_unique_name(&format!("moved-{VIEW_PREFIX}{}", self.worker_index)))
        });
        moved_view.as_ref().map_or(Ok(()), |moved_view| rename_path(path, moved_view))?;
        self.directory_handles
            .moved_directories
            .insert(id, MovedDirectory { name, handle, moved_view });
        Ok(())
    }

    /// Returns the current path of the directory in which the calling process starts `path`, if that
    /// directory has been renamed.
    pub fn find_moved_base(&self, path: &ProgramPath) -> Option<PathBuf> {
        if path.base.is_empty() {
            return None;
        }
        let link = get_handle_link(self.journal_writer.process_id, path.base_descriptor);
        let name = self.held_directories.find_new_name(&link);
        let name = name.or_else(|| self.directory_handles.find_new_name(&link))?;
        Some(self.get_launch_directory().join(name.as_path()))
    }

    /// Call it at the end of a round, in which all workers have read the log.
    pub fn release_directory_handles(&mut self, clients: &Clients) -> Result<()> {
        self.directory_handles
            .own_entries
            .drain(..)
            .try_for_each(|path| remove_file_if_present(&path))?;
        self.release_views()?;
        if self.directory_handles.moved_directories.is_empty() {
            return Ok(());
        }
        let held = self.list_held_directories(clients.values());
        let released =
            self.directory_handles.moved_directories.extract_if(|id, _| !held.contains_key(id));
        released
            .filter_map(|(_, moved)| moved.moved_view)
            .try_for_each(|view| remove_tree_if_present(&view))
    }
}
