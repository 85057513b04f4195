//! Keeps the user's files in temporary and unprotected directories as they were before `respare verify`.
//!
//! The directory that holds the output directories of the runs has a link `originals` to a *store*. An
//! agent saves a path there before its first change, and `verify` restores it after each run.
//!
//! ```text
//! KEY/path          a link to the changed path
//!     original      the file, link or directory that it was
//!     link          for a FIFO, a socket or a removed hard link, a link to the path of one that keeps its inode
//!     identity      the numbers of the inode that it was
//!     after-ID      what a restore has replaced, since another process may have written part of it
//!     before-ID     the `original` of a run after which another process's writes have stayed
//!     appends/      the logs of what the run has written; see `append_log.rs`
//!     rewritten     exists if the run has changed the path in another way
//!     restored      exists from a restore until a run changes the path again
//! inode-ID          a link to the `original` of a file that had several names
//! saved-ID          exists for each inode that has an `original`
//! created-KEY       exists for each name that a run has created on a file system without birth times
//! ```

mod interception;

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileTypeExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;

use respare_coding::compute_checksum;
use respare_output_client::private_directories::create_private_directories;
use respare_output_client::protocol::PathCall;
use respare_publisher::attributes::{copy_file, open_for_reading, open_handle, reopen_handle};
use respare_publisher::directory::{
    HIDDEN_DIRECTORY, generate_unique_name, list_directory, read_marker, remove_file_if_present,
    remove_tree_if_present,
};
use respare_publisher::error::{IoContext, IoTolerance, Result};
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use rustix::fs::{CWD, FileType, Mode, mknodat};

use crate::append_log::{
    are_logs_unused, is_append_open, list_logs, may_open_input, parse_records, read_logs,
    remove_logs,
};
use crate::location::{LocatedCall, Location, Policy};
use crate::other_jobs::is_exclusive_creation;
use crate::path_calls::is_write_open;
use crate::path_status::{find_entry, may_be_writable};
use crate::readers::compare_content;
use crate::temporary::is_restored_file;
use crate::undo_log::run_with_writable_parent;
use crate::workspace::{Layer, Workspace};
use crate::write_reversal::{Reversal, revert_writes};

const STORE_LINK_NAME: &str = "originals";
const PATH_NAME: &str = "path";
const ORIGINAL_NAME: &str = "original";
const LINK_NAME: &str = "link";
const IDENTITY_NAME: &str = "identity";
const APPEND_LOGS_NAME: &str = "appends";
const REWRITTEN_NAME: &str = "rewritten";
const RESTORED_NAME: &str = "restored";
const EARLIER_PREFIX: &str = "before";
const REPLACED_PREFIX: &str = "after";
/// At least one tick of the clock from which the kernel takes file times.
const FILE_CLOCK_TICK: Duration = Duration::from_millis(20);

/// The store of one `respare verify`.
pub struct Originals {
    link: PathBuf,
    /// It exists once it has an entry.
    pub store: PathBuf,
}

fn get_change_time(entry: &Metadata) -> (i64, i64) {
    (entry.ctime(), entry.ctime_nsec())
}

fn format_identity(entry: &Metadata) -> String {
    format!("{:?}", (entry.dev(), entry.ino(), entry.created().ok()))
}

/// Removes the name `path`, and keeps its entry `current` in the directory `saved`.
fn displace_entry(saved: &Path, path: &Path, current: &Metadata) -> io::Result<()> {
    let replaced = saved.join(generate_unique_name(REPLACED_PREFIX));
    if !current.is_dir() {
        copy_entry(path, &replaced).and_then(|()| fs::remove_file(path))
    } else {
        // A directory on another file system, or a read-only one, cannot change its parent.
        fs::rename(path, &replaced).or_else(|_| {
            let sibling = path.with_file_name(generate_unique_name("respare-replaced"));
            fs::rename(path, &sibling).and_then(|()| symlink(sibling, replaced))
        })
    }
}

fn is_special_file(entry: &Metadata) -> bool {
    entry.file_type().is_fifo() || entry.file_type().is_socket()
}

/// Keeps the inode of the FIFO or socket `path`, so that its listener can get its name back.
fn keep_special_file(saved: &Path, path: &Path) -> io::Result<()> {
    let name = generate_unique_name(HIDDEN_DIRECTORY);
    let mut links = [saved.join(&name), path.with_file_name(&name)].into_iter();
    // Without a link, the restore makes a new inode.
    let link = links.find(|link| fs::hard_link(path, link).is_ok());
    link.map_or(Ok(()), |link| symlink(link, saved.join(LINK_NAME)))
}

/// Creates the absent `path` as the directory `saved` has it.
fn create_entry(saved: &Path, path: &Path) -> io::Result<()> {
    match saved.join(LINK_NAME).read_link().and_then(|link| fs::hard_link(link, path)) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            copy_entry(&saved.join(ORIGINAL_NAME), path)
        }
        result => result,
    }
}

/// Copies the file or link `source`, or only the type and mode of another entry.
fn copy_entry(source: &Path, target: &Path) -> io::Result<()> {
    let entry = source.symlink_metadata()?;
    if entry.is_symlink() {
        symlink(source.read_link()?, target)
    } else if entry.is_dir() {
        fs::create_dir(target).and_then(|()| fs::set_permissions(target, entry.permissions()))
    } else if !entry.is_file() {
        mknodat(CWD, target, FileType::from_raw_mode(entry.mode()), Mode::RUSR, entry.rdev())?;
        fs::set_permissions(target, entry.permissions())
    } else {
        copy_file(source, target).map(drop)
    }
}

/// Removes from `path` what the run has written, if the logs have all its changes and another process has
/// written too. Returns whether it has.
fn remove_own_writes(saved: &Path, path: &Path, writer: &File) -> io::Result<bool> {
    let (original, file) = (open_for_reading(&saved.join(ORIGINAL_NAME))?, open_for_reading(path)?);
    if saved.join(REWRITTEN_NAME).try_exists()? || file.metadata()?.nlink() > 1 {
        return Ok(false);
    }
    let logs = read_logs(&list_logs(&saved.join(APPEND_LOGS_NAME), |_| true)?);
    let writes = logs.as_deref().and_then(parse_records);
    writes
        .map_or(Ok(false), |it| Ok(revert_writes(it, &original, &file, writer)? == Reversal::Done))
}

/// Takes what another process has made of `path` since its last restore as the new original.
fn refresh_original(saved: &Path, path: &Path) -> io::Result<()> {
    let lock = File::open(saved)?;
    lock.lock()?;
    let (marker, original) = (saved.join(RESTORED_NAME), saved.join(ORIGINAL_NAME));
    if !marker.try_exists()? {
        return Ok(());
    }
    // The run can have changed a file through another name already.
    if original.symlink_metadata()?.is_file()
        && let Some(entry) = find_entry(path)?.filter(|it| it.is_file() && it.nlink() == 1)
    {
        nfs::write_file(saved.join(IDENTITY_NAME), format_identity(&entry))?;
        let temporary = tempfile::tempdir_in(saved.parent().unwrap_or(saved))?;
        let copy = temporary.path().join(ORIGINAL_NAME);
        copy_entry(path, &copy).and_then(|()| fs::rename(copy, original))?;
    }
    fs::remove_file(marker)
}

/// Returns whether the run has only opened `path`, so that any change is another process's.
fn is_only_opened(saved: &Path, path: &Path) -> io::Result<bool> {
    Ok(are_logs_unused(&list_logs(&saved.join(APPEND_LOGS_NAME), |_| true)?)
        && !saved.join(REWRITTEN_NAME).try_exists()?
        && find_entry(path)?.is_none_or(|entry| entry.nlink() == 1))
}

/// Gives `path` the inode of the regular file that [`Originals::keep_linked_inode`] has kept, and removes that link.
fn restore_linked_inode(saved: &Path, path: &Path) -> io::Result<()> {
    let link = saved.join(LINK_NAME).read_link().tolerate(ErrorKind::NotFound)?;
    let Some(link) = link.filter(|link| link.is_file()) else { return Ok(()) };
    let identity = format_identity(&link.symlink_metadata()?);
    let current = find_entry(path)?;
    if current.as_ref().is_none_or(|it| format_identity(it) != identity) {
        current.map_or(Ok(()), |current| displace_entry(saved, path, &current))?;
        create_private_directories(path.parent().unwrap_or(path))?;
        fs::hard_link(&link, path)?;
    }
    fs::remove_file(link).and_then(|()| fs::remove_file(saved.join(LINK_NAME)))
}

/// Gives `path` the state that the directory `saved` has for it.
fn restore_entry(saved: &Path, path: &Path) -> io::Result<()> {
    let source = saved.join(ORIGINAL_NAME);
    let original = source.symlink_metadata()?;
    let Some(current) = find_entry(path)? else {
        create_private_directories(path.parent().unwrap_or(path))?;
        return create_entry(saved, path);
    };
    if is_special_file(&original)
        && is_special_file(&current)
        && fs::read_to_string(saved.join(IDENTITY_NAME))? != format_identity(&current)
    {
        return fs::remove_file(path).and_then(|()| create_entry(saved, path));
    }
    // A write to it would change another file too.
    let is_foreign_link = current.is_file()
        && current.nlink() > 1
        && fs::read_to_string(saved.join(IDENTITY_NAME))? != format_identity(&current);
    if original.is_file() && current.is_file() && !is_foreign_link {
        let is_equal = original.len() == current.len()
            && compare_content(open_for_reading(&source)?, open_for_reading(path)?)?;
        if !is_equal || original.modified()? != current.modified()? {
            copy_entry(path, &saved.join(generate_unique_name(REPLACED_PREFIX)))?;
            // The file keeps its inode, and so its owner, hard links and open descriptors.
            let mut file = reopen_handle(&open_handle(path)?, true)?;
            if remove_own_writes(saved, path, &file)? {
                // The next run replaces `source`.
                copy_entry(&source, &saved.join(generate_unique_name(EARLIER_PREFIX)))?;
            } else {
                let length = io::copy(&mut open_for_reading(&source)?, &mut file)?;
                file.set_len(length).and_then(|()| file.sync_all())?;
                // Only its owner can set the time of a file.
                file.set_modified(original.modified()?).tolerate(ErrorKind::PermissionDenied)?;
            }
        }
    } else if is_foreign_link
        || original.file_type() != current.file_type()
        || original.is_symlink() && source.read_link()? != path.read_link()?
    {
        displace_entry(saved, path, &current)?;
        return create_entry(saved, path);
    }
    match original.mode() == current.mode() {
        true => Ok(()),
        false => fs::set_permissions(path, original.permissions()),
    }
}

impl Originals {
    /// Protects the files that exist now from the runs whose output directories are in `directory`.
    pub fn create(directory: &Path) -> Result<Self> {
        let link = directory.join(STORE_LINK_NAME);
        let store = std::env::temp_dir().join(generate_unique_name("respare-originals"));
        let store = std::path::absolute(&store).context("resolve", &store)?;
        symlink(&store, &link).context("create", &link)?;
        std::thread::sleep(FILE_CLOCK_TICK);
        Ok(Self { link, store })
    }

    /// Returns the store that [`Self::create`] has made for `directory`.
    pub fn find(directory: &Path) -> Result<Option<Self>> {
        let link = directory.join(STORE_LINK_NAME);
        let store = link.read_link().tolerate(ErrorKind::NotFound).context("read", &link)?;
        Ok(store.map(|store| Self { link, store }))
    }

    fn get_entry_path(&self, path: &Path) -> PathBuf {
        self.store.join(format!("{:016x}", compute_checksum(path.as_os_str().as_encoded_bytes())))
    }

    /// Saves `path`, and with `is_recursive` all below it.
    fn save_path(&self, path: &Path, is_recursive: bool, is_logged: bool) -> io::Result<()> {
        self.copy_original(path, is_recursive)?;
        let saved = self.get_entry_path(path);
        if saved.exists() {
            refresh_original(&saved, path)?;
            if !is_logged {
                File::create(saved.join(REWRITTEN_NAME))?;
            }
        }
        Ok(())
    }

    fn get_creation_marker_path(&self, path: &Path) -> PathBuf {
        let key = self.get_entry_path(path);
        self.store.join(format!("created-{}", key.file_name().unwrap_or_default().display()))
    }

    /// Runs before a call that can create `path`.
    fn record_creation(&self, path: &Path) -> io::Result<()> {
        let parent = find_entry(path.parent().unwrap_or(path))?;
        if parent.is_some_and(|parent| parent.created().is_err()) && find_entry(path)?.is_none() {
            create_private_directories(&self.store)?;
            File::create(self.get_creation_marker_path(path))?;
        }
        Ok(())
    }

    /// Returns whether `entry`, which is at `path`, was created after the store. Without birth times, only what a
    /// run has created or renamed counts.
    fn is_newer_than_store(&self, path: &Path, entry: &Metadata) -> io::Result<bool> {
        let link = self.link.symlink_metadata()?;
        let is_older = match entry.created() {
            Ok(time) => time <= link.modified()?,
            Err(_) => !path.ancestors().any(|it| self.get_creation_marker_path(it).exists()),
        };
        Ok(get_change_time(entry) > get_change_time(&link) && !is_older)
    }

    fn copy_original(&self, path: &Path, is_recursive: bool) -> io::Result<()> {
        let Some(entry) = find_entry(path)? else { return Ok(()) };
        if is_recursive && entry.is_dir() {
            let children = path.read_dir().tolerate(ErrorKind::PermissionDenied);
            for child in children.tolerate(ErrorKind::NotFound)?.flatten().into_iter().flatten() {
                self.save_path(&child?.path(), true, false)?;
            }
        }
        let saved = self.get_entry_path(path);
        // A change through another name has made such a file newer than the store.
        let inode_key = format_identity(&entry);
        let inode_checksum = compute_checksum(inode_key.as_bytes());
        let inode_link = self.store.join(format!("inode-{inode_checksum}"));
        // Any other name of a saved inode that had one name is the program's own.
        let inode_marker = self.store.join(format!("saved-{inode_checksum}"));
        let linked_original = inode_link.read_link().ok().filter(|_| !entry.is_dir());
        if (self.is_newer_than_store(path, &entry)? || inode_marker.try_exists()?)
            && linked_original.is_none()
            || !(entry.is_file() || entry.is_dir() || entry.is_symlink() || is_special_file(&entry))
            || !(may_be_writable(path) || path.parent().is_some_and(may_be_writable))
            || saved.exists()
        {
            return Ok(());
        }
        create_private_directories(&self.store)?;
        let temporary = tempfile::tempdir_in(&self.store)?;
        let result = copy_entry(
            linked_original.as_deref().unwrap_or(path),
            &temporary.path().join(ORIGINAL_NAME),
        )
        .and_then(|()| nfs::write_file(temporary.path().join(IDENTITY_NAME), &inode_key))
        .and_then(|()| symlink(path, temporary.path().join(PATH_NAME)))
        .and_then(|()| fs::rename(temporary.path(), &saved));
        // Another agent has been first, and its rank may have changed `path` during the copy.
        if !saved.exists() {
            return result;
        } else if is_special_file(&entry) {
            result.map_or(Ok(()), |()| keep_special_file(&saved, path))?;
        } else if !entry.is_dir() && entry.nlink() > 1 {
            symlink(saved.join(ORIGINAL_NAME), inode_link).tolerate(ErrorKind::AlreadyExists)?;
        }
        File::create(inode_marker).map(drop)
    }

    /// Runs before a run removes or replaces the saved `path`. If that has other hard links, the restore joins them again.
    fn keep_linked_inode(&self, path: &Path) -> io::Result<()> {
        let saved = self.get_entry_path(path);
        let Some(entry) = find_entry(path)?.filter(|it| it.is_file() && it.nlink() > 1) else {
            return Ok(());
        };
        let identity =
            fs::read_to_string(saved.join(IDENTITY_NAME)).tolerate(ErrorKind::NotFound)?;
        if identity != Some(format_identity(&entry)) || saved.join(LINK_NAME).is_symlink() {
            return Ok(());
        }
        // The run can list or remove the directories that are nearest to `path`.
        let name = generate_unique_name(HIDDEN_DIRECTORY);
        let ancestors = Vec::from_iter(path.ancestors().skip(1)).into_iter().rev();
        let mut links = [&*saved].into_iter().chain(ancestors).map(|it| it.join(&name));
        let link = links.find(|link| fs::hard_link(path, link).is_ok());
        link.map_or(Ok(()), |link| symlink(link, saved.join(LINK_NAME)))
    }

    /// A change of `path` can make its directory newer than the store, so this saves that too.
    fn save_with_parent(&self, path: &Path, is_recursive: bool, is_logged: bool) -> io::Result<()> {
        self.save_path(path, is_recursive, is_logged)?;
        let parent = path.parent().filter(|_| self.get_entry_path(path).exists());
        parent.map_or(Ok(()), |parent| self.save_path(parent, false, false))
    }

    /// Lists the saved paths, each directory before its entries.
    fn list_paths(&self) -> Result<Vec<PathBuf>> {
        let entries = list_directory(&self.store)?.into_iter();
        let mut paths = Vec::from_iter(entries.filter_map(|saved| {
            // A killed agent leaves an entry with a temporary name.
            saved.join(PATH_NAME).read_link().ok().filter(|path| self.get_entry_path(path) == saved)
        }));
        paths.sort();
        Ok(paths)
    }

    /// Restores `path` from `saved`, but never through a symbolic link, since a saved path is canonical.
    fn restore_path(&self, saved: &Path, path: &Path) -> io::Result<()> {
        if is_only_opened(saved, path)? {
            return Ok(());
        }
        for ancestor in Vec::from_iter(path.ancestors().skip(1)).into_iter().rev() {
            let Some(entry) = find_entry(ancestor)?.filter(|it| !it.is_dir()) else { continue };
            let original = find_entry(&self.get_entry_path(ancestor).join(ORIGINAL_NAME))?;
            // The run has put a directory there, so `path` did not exist before it.
            if original.is_some_and(|original| !original.is_dir()) {
                return Ok(());
            }
            run_with_writable_parent(ancestor, || displace_entry(saved, ancestor, &entry))?;
        }
        run_with_writable_parent(path, || {
            restore_linked_inode(saved, path).and_then(|()| restore_entry(saved, path))
        })
    }

    /// Call it after each run.
    pub fn restore_paths(&self) -> Result<()> {
        let restore = |path: &PathBuf| {
            let saved = self.get_entry_path(path);
            if saved.join(RESTORED_NAME).exists() {
                return Ok(());
            }
            self.restore_path(&saved, path)
                .and_then(|()| File::create(saved.join(RESTORED_NAME)))
                .and_then(|_| remove_logs(&saved.join(APPEND_LOGS_NAME), |_| true))
                .and_then(|()| {
                    fs::remove_file(saved.join(REWRITTEN_NAME)).tolerate(ErrorKind::NotFound)
                })
                .map(drop)
                .context("restore the original in", &saved)
        };
        Vec::from_iter(self.list_paths()?.iter().map(restore)).into_iter().collect()
    }

    /// Lists the paths of which a restore has replaced a version.
    pub fn list_replaced_paths(&self) -> Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for path in self.list_paths()? {
            let files = list_directory(&self.get_entry_path(&path))?;
            let mut names = files.iter().filter_map(|file| file.file_name()?.to_str());
            if names.any(|name| name.starts_with(REPLACED_PREFIX)) {
                paths.push(path);
            }
        }
        Ok(paths)
    }

    /// Restores the paths a last time. Returns whether the store stays, because it has replaced versions.
    pub fn finish_restoring(&self) -> Result<bool> {
        self.restore_paths()?;
        for path in self.list_paths()? {
            let link = read_marker(&self.get_entry_path(&path).join(LINK_NAME))?;
            link.map_or(Ok(()), |link| remove_file_if_present(&link))?;
        }
        fs::remove_file(&self.link).context("remove", &self.link)?;
        let is_kept = !self.list_replaced_paths()?.is_empty();
        if !is_kept {
            remove_tree_if_present(&self.store)?;
        }
        Ok(is_kept)
    }
}

impl Workspace {
    /// Only the runs of `respare verify` publish outside names elsewhere.
    pub fn is_capturing(&self) -> bool {
        OutputName::from_path("/".as_ref())
            .is_some_and(|root| self.directory.get_published_path(&root) != root.as_path())
    }

    /// Runs before a rank makes `call`. If that opens a saved file to append to it or update it, it returns the directory for the logs.
    pub fn save_originals(
        &self,
        call: &PathCall,
        located: &LocatedCall,
    ) -> Result<Option<PathBuf>> {
        if !self.is_capturing() {
            return Ok(None);
        }
        let find_originals = || Originals::find(&self.directory.state_root.join(".."));
        let may_create = is_exclusive_creation(call)
            || matches!(call, PathCall::Rename { .. })
            || matches!(call, PathCall::Open { flags, .. } if *flags as i32 & libc::O_CREAT != 0);
        if let Some(path) = self.unstaged_directories.find_user_path(&located.target.location)
            && may_create
            && let Some(originals) = find_originals()?
        {
            originals.record_creation(path).context("record the creation of", path)?;
        }
        let source = match call {
            PathCall::Rename { .. } | PathCall::Link { .. } => located.source.as_ref(),
            PathCall::Open { flags, .. } if is_write_open(*flags as i32) => None,
            PathCall::ChangeAttributes { .. }
            | PathCall::RemoveFile { .. }
            | PathCall::RemoveDirectory { .. } => None,
            _ => return Ok(None),
        };
        let has_log = is_append_open(call) || may_open_input(call);
        // An image installs the content that the file had at the cut.
        let is_logged = has_log
            || source.is_some_and(
                |it| matches!(&it.location, Location::Unstaged(path, _) if is_restored_file(path)),
            );
        for end in source.into_iter().chain([&located.target]) {
            let is_opened = matches!(call, PathCall::Open { .. });
            // The kernel removes a socket at once, wherever it is; see `special_files`.
            let socket =
                end.entry.as_ref().filter(|it| it.layer == Layer::Input && it.is_special_file());
            let path = self.unstaged_directories.find_user_path(&end.location);
            let path = match &end.location {
                Location::Unstaged(path, Policy::ReadOnly)
                    if path.symlink_metadata().is_ok_and(|it| is_special_file(&it)) =>
                {
                    Some(&**path)
                }
                _ => path.or(socket.map(|entry| &*entry.path)),
            };
            if let Some(path) = path
                && !(is_opened && path.metadata().is_ok_and(|it| is_special_file(&it)))
                && let Some(originals) = find_originals()?
            {
                originals
                    .save_with_parent(path, source.is_some(), is_logged)
                    .context("keep the original of", path)?;
                if matches!(call, PathCall::Rename { .. } | PathCall::RemoveFile { .. }) {
                    originals.keep_linked_inode(path).context("keep the original of", path)?;
                }
                let saved = originals.get_entry_path(path);
                if has_log && saved.exists() {
                    let directory = saved.join(APPEND_LOGS_NAME);
                    fs::create_dir_all(&directory).context("create", &directory)?;
                    return Ok(Some(directory));
                }
            }
        }
        Ok(None)
    }
}
