//! Makes the changes of one epoch to the published files, while it holds the publishing lock.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsStr;
use std::fs::{self, File, Metadata, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use respare_coding::compute_checksum;

use crate::appends::{Appender, report_growth};
use crate::attributes::{Attributes, copy_file, open_for_reading, open_handle};
use crate::directory::{
    OWNER_PERMISSIONS, OutputDirectory, find_metadata, list_directory, remove_file_if_present,
    rename_path, report_damage, sync_path,
};
use crate::error::{IoContext, IoTolerance, Result};
use crate::identity::publish_identities;
use crate::name::OutputName;
use crate::nfs;
use crate::order::{FileTime, Step, order_changes};
use crate::parallel::{SYNCS_PER_THREAD, process_slices};
use crate::publisher::reach_fault_point;
use crate::publishing_lock::PublishingLock;
use crate::record::{Change, ChangeKind, Content, Extent, Storage};

pub struct ChangeWriter<'a> {
    directory: &'a OutputDirectory,
    lock: &'a PublishingLock,
    /// If the job may have been dead for long: the time after which a file is another writer's work.
    saved_at: Option<FileTime>,
    checked_directories: BTreeSet<OutputName>,
    unsynced_paths: BTreeSet<PathBuf>,
    /// The complete files that wait for their rename, by name.
    prepared_paths: HashMap<&'a OutputName, PathBuf>,
}

fn get_modification_time(metadata: &Metadata) -> FileTime {
    (metadata.mtime(), metadata.mtime_nsec())
}

impl<'a> ChangeWriter<'a> {
    pub fn new(
        directory: &'a OutputDirectory,
        lock: &'a PublishingLock,
        saved_at: Option<FileTime>,
    ) -> Self {
        let (checked_directories, unsynced_paths, prepared_paths) = Default::default();
        Self { directory, lock, saved_at, checked_directories, unsynced_paths, prepared_paths }
    }

    /// Does all work that has no order first, so that the files change within a short time.
    pub fn apply_changes(mut self, changes: &'a [Change]) -> Result<()> {
        let prepared_paths = process_slices(changes, SYNCS_PER_THREAD, |changes| {
            let mut paths = Vec::new();
            for Change { name, kind, .. } in changes {
                let ChangeKind::Replace { content, attributes } = kind else { continue };
                let path = self.directory.get_published_path(name);
                let temporary = self.lock.generate_temporary_path(&path)?;
                self.write_file(content, attributes, &temporary).context("write", &path)?;
                paths.push((name, temporary));
            }
            Ok(paths)
        })?;
        self.prepared_paths.extend(prepared_paths.into_iter().flatten());
        publish_identities(self.directory, self.lock, changes)?;
        for step in order_changes(changes) {
            match step {
                Step::Apply(change) => self.apply_change(change)?,
                Step::RemoveOldFile(change) => self.remove_old_file(change)?,
            }
        }
        let paths = Vec::from_iter(self.unsynced_paths);
        let sync_paths = |paths: &[PathBuf]| {
            paths.iter().try_for_each(|path| match sync_path(path) {
                // A later step has removed the directory.
                Err(error) if error.get_io_kind() == Some(ErrorKind::NotFound) => Ok(()),
                result => result,
            })
        };
        process_slices(&paths, SYNCS_PER_THREAD, sync_paths).map(drop)
    }

    /// Returns whether another writer has changed the file at `path` since the job stopped.
    fn is_superseded(&self, path: &Path) -> Result<bool> {
        let Some(saved_at) = self.saved_at else { return Ok(false) };
        let Some(metadata) = find_metadata(path)?.filter(|metadata| !metadata.is_dir()) else {
            return Ok(false);
        };
        // A time in the future was set, and says nothing.
        let time = get_modification_time(&metadata);
        Ok(saved_at < time && time <= (metadata.ctime(), metadata.ctime_nsec()))
    }

    fn apply_change(&mut self, Change { name, kind, history, .. }: &Change) -> Result<()> {
        let path = self.directory.get_published_path(name);
        let parent = name.get_parent().unwrap_or_default();
        match kind {
            ChangeKind::Patch { content, previous_length, length, attributes } => {
                self.patch_file(name, content, *previous_length, *length, attributes)?;
                self.unsynced_paths.insert(path);
                Ok(())
            }
            _ if self.is_superseded(&path)? => Ok(()),
            ChangeKind::Replace { content, attributes } => {
                self.change_directory(&parent)?;
                let length = content.extents.iter().map(|extent| extent.length).sum();
                if let Some(base_length @ 1..) = history.base_length
                    && let Some(metadata) = find_metadata(&path)?
                    && metadata.len() > base_length
                    && !(self.lock.may_repeat_changes && metadata.len() == length)
                {
                    return self.reject_growth(&path, base_length);
                }
                let is_new_log = history.is_appended && history.base_length == Some(0);
                self.lock.use_temporary_path(&path, self.prepared_paths.get(name), |temporary| {
                    if self.prepared_paths.get(name).is_none_or(|prepared| prepared != temporary) {
                        self.write_file(content, attributes, temporary).context("write", &path)?;
                    }
                    reach_fault_point()?;
                    if is_new_log {
                        // Unlike a rename, a link keeps a file that another writer has just created.
                        let link = || fs::hard_link(temporary, &path);
                        let result =
                            nfs::use_current_entry(&path, link).tolerate(ErrorKind::AlreadyExists);
                        // NFS can report a failure of a link that it has made.
                        let find_inode =
                            |path| find_metadata(path).map(|entry| entry.map(|entry| entry.ino()));
                        if result.context("create", &path)?.is_none()
                            && find_inode(&path)? != find_inode(temporary)?
                        {
                            self.patch_file(name, content, 0, length, attributes)?;
                            sync_path(&path)?;
                        }
                        return remove_file_if_present(temporary);
                    }
                    rename_path(temporary, &path)?;
                    // A rename between two links to one file leaves both.
                    content.get_file_name().map_or(Ok(()), |_| remove_file_if_present(temporary))
                })
            }
            ChangeKind::MakeSymbolicLink { target } => {
                self.change_directory(&parent)?;
                self.lock.write_marker(OsStr::from_bytes(target).as_ref(), &path)
            }
            ChangeKind::Remove { needs_tombstone } => self.remove_entry(name, *needs_tombstone),
            ChangeKind::MakeDirectory { attributes } => {
                self.make_directory(name, Some(attributes.mode))?;
                // The program has made a read-only directory writable.
                if path
                    .metadata()
                    .is_ok_and(|metadata| metadata.mode() & OWNER_PERMISSIONS != OWNER_PERMISSIONS)
                {
                    let permissions = Permissions::from_mode(attributes.mode | OWNER_PERMISSIONS);
                    fs::set_permissions(&path, permissions).context("change", &path)?;
                }
                let marker = self.directory.get_attributes_path(name);
                self.directory.create_staging_parents(&marker)?;
                let value = Path::new(&attributes.format()).join(name.to_staged_path());
                self.lock.write_marker(&value, &marker)?;
                self.lock.remove_entry(&self.directory.get_tombstone_path(name))
            }
        }
    }

    /// Fails because another writer has extended `path` beyond `expected_length`. After the job has
    /// stopped, it only warns, so that the other changes of the epoch are published.
    fn reject_growth(&self, path: &Path, expected_length: u64) -> Result<()> {
        let length = find_metadata(path)?.map_or(0, |metadata| metadata.len());
        let error = report_growth(path, expected_length, length);
        if self.saved_at.is_none() {
            return Err(error);
        }
        let directory = self.directory.state_root.display();
        tracing::warn!("{error}; the job's version of that file stays below {directory}");
        Ok(())
    }

    fn remove_old_file(&mut self, Change { name, kind, .. }: &Change) -> Result<()> {
        let ChangeKind::Replace { attributes, .. } = kind else { return Ok(()) };
        let path = self.directory.get_published_path(name);
        // A predecessor may have published the new file.
        let is_old =
            |metadata: Metadata| Some(get_modification_time(&metadata)) != attributes.modified;
        if find_metadata(&path)?.is_some_and(is_old) && !self.is_superseded(&path)? {
            self.remove_entry(name, false)?;
        }
        Ok(())
    }

    /// A directory that holds files of which the program knows nothing stays, behind a tombstone.
    fn remove_entry(&mut self, name: &OutputName, needs_tombstone: bool) -> Result<()> {
        let path = self.directory.get_published_path(name);
        let metadata = find_metadata(&path)?;
        let is_directory = metadata.as_ref().is_some_and(Metadata::is_dir);
        let is_kept = is_directory && !list_directory(&path)?.is_empty();
        if needs_tombstone || is_kept {
            let tombstone = self.directory.get_tombstone_path(name);
            self.directory.create_staging_parents(&tombstone)?;
            self.lock.write_marker(name.as_path(), &tombstone)?;
        }
        if is_directory {
            self.checked_directories.remove(name);
            self.lock.remove_entry(&self.directory.get_attributes_path(name))?;
        }
        if metadata.is_some() && !is_kept {
            self.change_directory(&name.get_parent().unwrap_or_default())?;
            self.lock.remove_entry(&path)?;
        }
        Ok(())
    }

    /// Prepares the published directory `name` for a change of its entries.
    fn change_directory(&mut self, name: &OutputName) -> Result<()> {
        self.unsynced_paths.insert(self.directory.get_published_path(name));
        self.make_directory(name, None)
    }

    /// Creates the published directory `name` and its ancestors, and refuses symbolic links.
    fn make_directory(&mut self, name: &OutputName, mode: Option<u32>) -> Result<()> {
        let parent = name.get_parent().filter(|_| self.checked_directories.insert(name.clone()));
        let Some(parent) = parent else { return Ok(()) };
        self.make_directory(&parent, None)?;
        let path = self.directory.get_published_path(name);
        match find_metadata(&path)? {
            Some(metadata) if metadata.is_dir() => return Ok(()),
            Some(_) => {
                return Err(report_damage(&path, "expected a directory, not a file or a link"));
            }
            None => self.change_directory(&parent)?,
        }
        self.lock.use_temporary_path(&path, None, |temporary| {
            fs::create_dir(temporary).context("create", temporary)?;
            if let Some(mode) = mode {
                let permissions = Permissions::from_mode(mode | OWNER_PERMISSIONS);
                fs::set_permissions(temporary, permissions).context("create", &path)?;
            }
            reach_fault_point()?;
            // Another job may have created and filled the directory meanwhile.
            fs::rename(temporary, &path)
                .tolerate(ErrorKind::DirectoryNotEmpty)
                .context("create", &path)
        })?;
        find_metadata(&path).map(drop)
    }

    /// Creates the file `path` with the whole `content`, and syncs it.
    fn write_file(
        &self,
        content: &Content,
        attributes: &Attributes,
        path: &Path,
    ) -> std::io::Result<()> {
        let name = match &content.storage {
            Storage::Inline(bytes) => {
                let mut file = File::create_new(path)?;
                file.write_all(bytes)?;
                return attributes.apply(&file).and_then(|()| file.sync_all());
            }
            Storage::File(name) => name,
        };
        // The sealer has given that file its attributes, and synced it.
        let sealed = self.directory.get_sealed_path().join(name.as_path());
        match nfs::use_current_entry(&sealed, || fs::hard_link(&sealed, path)) {
            Err(error) if error.kind() == ErrorKind::CrossesDevices => {
                copy_file(&sealed, path)?.sync_all()
            }
            result => result,
        }
    }

    fn patch_file(
        &self,
        name: &OutputName,
        content: &Content,
        previous_length: u64,
        length: u64,
        attributes: &Attributes,
    ) -> Result<()> {
        let path = &self.directory.get_published_path(name);
        reach_fault_point()?;
        let handle = open_handle(path).context("open the published file", path)?;
        let metadata = handle.metadata().context("inspect", path)?;
        if !metadata.is_file() || metadata.len() < previous_length.min(length) {
            let reason =
                format!("expected a file of {previous_length} bytes, found {}", metadata.len());
            return Err(report_damage(path, reason));
        }
        self.lock.write_in_place(name, || {
            let mut appender = Appender::open(path, &handle)?;
            let initial_length = appender.get_initial_length();
            let is_extended = length > previous_length;
            let mut is_sole_writer =
                initial_length <= previous_length || self.lock.may_repeat_changes && is_extended;
            // Appended records precede the header that counts them.
            let is_appended = |extent: &Extent| extent.offset + extent.length > previous_length;
            read_verified(self.directory, path, content, is_appended, |offset, bytes| {
                reach_fault_point()?;
                let old_count = previous_length.saturating_sub(offset);
                is_sole_writer = is_sole_writer
                    && appender.append_bytes(offset + old_count, &bytes[old_count as usize..])?;
                Ok(())
            })?;
            // A change of only the attributes discards no bytes of another writer.
            let is_old = |extent: &Extent| extent.offset < previous_length;
            if !is_sole_writer && (length != previous_length || content.extents.iter().any(is_old))
            {
                return self.reject_growth(path, previous_length);
            }
            let file = appender.into_file()?;
            read_verified(self.directory, path, content, is_old, |offset, bytes| {
                reach_fault_point()?;
                let old_count = (previous_length - offset).min(bytes.len() as u64);
                file.write_all_at(&bytes[..old_count as usize], offset).context("write", path)
            })?;
            reach_fault_point()?;
            let result = if length < previous_length { file.set_len(length) } else { Ok(()) };
            let result = result.and_then(|()| nfs::flush_writes(&file));
            // Only its owner can set the attributes of a file that others may write.
            let result =
                result.and_then(|()| attributes.apply(&file).tolerate(ErrorKind::PermissionDenied));
            result.map(drop).context("write", path)
        })
    }
}

/// Checks the sealed content of the whole files among `changes`. A patch is checked as it is applied.
pub fn verify_files(directory: &OutputDirectory, changes: &[Change]) -> Result<()> {
    let verify_file = |Change { name, kind, .. }: &Change| match kind {
        ChangeKind::Replace { content, .. } => read_verified(
            directory,
            &directory.get_published_path(name),
            content,
            |_| true,
            |_, _| Ok(()),
        ),
        _ => Ok(()),
    };
    process_slices(changes, SYNCS_PER_THREAD, |changes| changes.iter().try_for_each(verify_file))
        .map(drop)
}

/// Passes the selected extents of `content`, the new content of `path`, to `consume` after checking each.
fn read_verified(
    directory: &OutputDirectory,
    path: &Path,
    content: &Content,
    is_selected: impl Fn(&Extent) -> bool,
    mut consume: impl FnMut(u64, &[u8]) -> Result<()>,
) -> Result<()> {
    let report = |reason| report_damage(path, format!("its sealed content {reason}"));
    let open_file = |name| {
        let sealed = directory.get_sealed_path().join(name);
        let file =
            open_for_reading(&sealed).tolerate(ErrorKind::NotFound).context("open", &sealed)?;
        file.ok_or_else(|| report("is missing"))
    };
    let file = content.get_file_name().map(open_file).transpose()?;
    let (mut buffer, mut end) = (Vec::new(), 0);
    for extent in &content.extents {
        let start = end;
        end = start + extent.length as usize;
        let bytes = match (&content.storage, &file) {
            _ if !is_selected(extent) => continue,
            (_, Some(file)) => {
                buffer.resize(extent.length as usize, 0);
                let result = file
                    .read_exact_at(&mut buffer, start as u64)
                    .tolerate(ErrorKind::UnexpectedEof);
                result.context("read the sealed content of", path)?.map(|()| &buffer[..])
            }
            (Storage::Inline(bytes), None) => bytes.get(start..end),
            (Storage::File(_), None) => None,
        };
        let bytes = bytes.filter(|bytes| compute_checksum(bytes) == extent.checksum);
        consume(extent.offset, bytes.ok_or_else(|| report("fails its checksum"))?)?;
    }
    Ok(())
}
