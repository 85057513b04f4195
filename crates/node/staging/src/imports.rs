//! Undoes, at a rollback, the renames of unstaged files to staged names. The working copy would be the
//! only copy of such a file, and is discarded with its generation.
//!
//! ```text
//! imports/generation-G/ID/file    a copy, until an epoch with the rename is published
//!     source                      a link to the old path; it is made last
//!     created                     if the job created that file: the last epoch that was sealed before
//!     linked                      if the job has then made the old path a symbolic link
//!     sealed                      the first epoch with the rename
//! generation-G/created/KEY        `created` of a path in an unprotected directory, which another node can rename
//! ```

use std::collections::HashMap;
use std::fs::Metadata;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use respare_coding::compute_checksum;
use respare_output_client::protocol::PathCall;
use respare_publisher::attributes::copy_file;
use respare_publisher::directory::{
    find_metadata, generate_unique_name, is_absent, list_directory, list_generations, read_marker,
    read_number_marker, remove_file_if_present, remove_tree_if_present, rename_path,
};
use respare_publisher::error::{IoContext, IoTolerance, Result};
use respare_publisher::revision::Revision;
use respare_types::{Epoch, Generation};
use rustix::fs::Timespec;

use crate::directory_times::set_modification_time;
use crate::location::{LocatedCall, Location};
use crate::workspace::Workspace;

const IMPORTS_DIRECTORY: &str = "imports";
const CREATIONS_DIRECTORY: &str = "created";
const FILE_NAME: &str = "file";
const SOURCE_NAME: &str = "source";
const CREATED_NAME: &str = "created";
const LINKED_NAME: &str = "linked";
const SEALED_NAME: &str = "sealed";

/// One worker's renames in the current generation.
#[derive(Default)]
pub struct Imports {
    pub generation: Generation,
    pub last_sealed_epoch: Epoch,
    published_epoch: Epoch,
    /// The unstaged files that local ranks have created, with `last_sealed_epoch` at that time.
    created_paths: HashMap<PathBuf, Epoch>,
    /// The directory of each rename, and its epoch once it is sealed.
    entries: Vec<(PathBuf, Option<Epoch>)>,
    /// The directory of the last rename of each old path of a directory.
    entries_by_source: HashMap<PathBuf, PathBuf>,
}

/// Undoes the renames of `entries`, in that order. Several workers may do so at once.
fn undo_imports(entries: &[PathBuf], epoch: Epoch) -> Result<()> {
    // No copy may return through a link that the job has left in its place.
    for entry in entries.iter().filter(|entry| !is_absent(&entry.join(LINKED_NAME))) {
        if let Some(source) = find_undone_source(entry, epoch)?.filter(|it| it.is_symlink()) {
            let result = std::fs::remove_file(&source).tolerate(ErrorKind::IsADirectory);
            result.tolerate(ErrorKind::NotFound).context("remove", &source)?;
        }
    }
    let mut directories = Vec::new();
    for entry in entries {
        match undo_import(entry, epoch)? {
            Some(directory) => directories.push((entry, directory)),
            None => remove_import(entry)?,
        }
    }
    // The return of an entry changes its parent's time. Of several directories with one path, the first counts.
    for (entry, (path, copy)) in directories.into_iter().rev() {
        let time = Timespec { tv_sec: copy.mtime(), tv_nsec: copy.mtime_nsec() };
        match set_modification_time(&path, time) {
            // The directory can be another user's, or another process has removed it.
            Err(error)
                if matches!(
                    error.get_io_kind(),
                    Some(ErrorKind::PermissionDenied | ErrorKind::NotFound)
                ) => {}
            result => result?,
        }
        remove_import(entry)?;
    }
    Ok(())
}

/// Returns the old path of `entry`, unless a restore of `epoch` has the rename or repeats the creation.
fn find_undone_source(entry: &Path, epoch: Epoch) -> Result<Option<PathBuf>> {
    let read_epoch = |name| read_number_marker(&entry.join(name)).map(|number| number.map(Epoch));
    let is_obsolete = read_epoch(SEALED_NAME)?.is_some_and(|sealed| sealed <= epoch)
        || read_epoch(CREATED_NAME)?.is_some_and(|created| created >= epoch);
    Ok(read_marker(&entry.join(SOURCE_NAME))?.filter(|_| !is_obsolete))
}

/// Moves the copy in `entry` back if a restore of `epoch` needs that. For a directory, it returns the path
/// and the metadata of the copy.
fn undo_import(entry: &Path, epoch: Epoch) -> Result<Option<(PathBuf, Metadata)>> {
    let file = entry.join(FILE_NAME);
    if let Some(source) = find_undone_source(entry, epoch)?
        && let Some(copy) = find_metadata(&file)?
    {
        let target = match find_metadata(&source)? {
            other if copy.is_dir() && other.as_ref().is_none_or(|other| other.is_dir()) => {
                std::fs::create_dir_all(&source).context("create", &source)?;
                // The directory can be another user's.
                let result = std::fs::set_permissions(&source, copy.permissions());
                result.tolerate(ErrorKind::PermissionDenied).context("create", &source)?;
                return Ok(Some((source, copy)));
            }
            None => Some(source),
            // The node has failed before the rename.
            Some(other) if Revision::from_metadata(&copy).matches(&other) => None,
            Some(_) if copy.is_symlink() && file.read_link().ok() == source.read_link().ok() => {
                None
            }
            Some(_) => {
                let target = source.with_added_extension(generate_unique_name("displaced"));
                tracing::warn!(
                    "a rollback undoes the rename of {}, which exists again; the earlier file is {}",
                    source.display(),
                    target.display()
                );
                Some(target)
            }
        };
        if let Some(target) = target {
            let parent = target.parent().unwrap_or(&target);
            std::fs::create_dir_all(parent).context("create", parent)?;
            match rename_path(&file, &target) {
                Err(error)
                    if error.get_io_kind() == Some(ErrorKind::NotFound) && is_absent(&file) => {}
                result => result?,
            }
        }
    }
    Ok(None)
}

/// Makes a durable copy of the file, link or empty directory `source`.
fn copy_import(source: &Path, target: &Path) -> Result<()> {
    let result = match source.read_link() {
        Ok(value) => std::os::unix::fs::symlink(value, target),
        Err(_) if source.is_dir() => std::fs::create_dir(target)
            .and_then(|()| std::fs::set_permissions(target, source.metadata()?.permissions())),
        Err(_) => copy_file(source, target).and_then(|copy| copy.sync_all()),
    };
    result.context("copy", source)
}

fn remove_import(entry: &Path) -> Result<()> {
    // Without its markers, another worker would move the copy back.
    remove_tree_if_present(&entry.join(FILE_NAME)).and_then(|()| remove_tree_if_present(entry))
}

impl Workspace {
    /// Call it before the ranks of `generation` resume `epoch`.
    pub fn undo_earlier_imports(&mut self, generation: Generation, epoch: Epoch) -> Result<()> {
        self.imports = Some(Imports { generation, last_sealed_epoch: epoch, ..Imports::default() });
        self.undo_earlier_memberships(generation, epoch)?;
        let directories = list_generations(&self.directory.staging.join(IMPORTS_DIRECTORY))?;
        for (_, directory) in directories.iter().filter(|(earlier, _)| *earlier < generation) {
            undo_imports(&list_directory(directory)?, epoch)?;
        }
        Ok(())
    }

    fn get_creation_marker_path(&self, path: &Path) -> PathBuf {
        let key = compute_checksum(path.as_os_str().as_encoded_bytes());
        self.root.join(CREATIONS_DIRECTORY).join(format!("{key:016x}"))
    }

    /// Returns the epoch after whose seal any node has created `path`, and forgets it.
    fn take_shared_creation(&self, path: &Path) -> Result<Option<Epoch>> {
        let marker = self.get_creation_marker_path(path);
        let epoch = read_number_marker(&marker)?;
        epoch.map(|epoch| remove_file_if_present(&marker).map(|()| Epoch(epoch))).transpose()
    }

    /// Tells the other nodes what `call` creates in an unprotected directory. The undo log covers the other ones.
    fn share_creation(&self, call: &PathCall, located: &LocatedCall) -> Result<()> {
        let find_path = |location| {
            let directories = &self.unstaged_directories;
            directories
                .find_user_path(location)
                .filter(|_| directories.find_saved_path(location).is_none())
        };
        let imports = self.imports.as_ref().filter(|_| self.is_shared_file_system);
        let Some((imports, path)) = imports.zip(find_path(&located.target.location)) else {
            return Ok(());
        };
        let epoch = match call {
            PathCall::Open { flags, .. }
                if *flags as i32 & libc::O_CREAT != 0 && is_absent(path) =>
            {
                Some(imports.last_sealed_epoch)
            }
            PathCall::MakeDirectory { .. } | PathCall::MakeSymbolicLink { .. }
                if is_absent(path) =>
            {
                Some(imports.last_sealed_epoch)
            }
            PathCall::RemoveFile { .. } | PathCall::RemoveDirectory { .. } => None,
            PathCall::Rename { .. } => {
                let source = located.source.as_ref().and_then(|it| find_path(&it.location));
                source.map_or(Ok(None), |source| self.take_shared_creation(source))?
            }
            _ => return Ok(()),
        };
        let marker = self.get_creation_marker_path(path);
        match epoch {
            Some(epoch) => self.swap_marker(&marker, epoch.to_string().as_ref()),
            None => remove_file_if_present(&marker),
        }
    }

    /// Runs before a rank makes `call`.
    pub fn record_unstaged_creation(
        &mut self,
        call: &PathCall,
        located: &LocatedCall,
    ) -> Result<()> {
        self.share_creation(call, located)?;
        let (Some(imports), Location::Unstaged(path, _)) =
            (&mut self.imports, &located.target.location)
        else {
            return Ok(());
        };
        match (call, located.source.as_ref().map(|source| &source.location)) {
            (PathCall::Open { flags, .. }, _)
                if *flags as i32 & libc::O_CREAT != 0 && is_absent(path) =>
            {
                imports.created_paths.insert(path.clone(), imports.last_sealed_epoch);
            }
            (PathCall::MakeDirectory { .. } | PathCall::MakeSymbolicLink { .. }, _)
                if is_absent(path) =>
            {
                imports.created_paths.insert(path.clone(), imports.last_sealed_epoch);
            }
            (PathCall::RemoveFile { .. } | PathCall::RemoveDirectory { .. }, _) => {
                imports.created_paths.remove(path);
            }
            (PathCall::Rename { .. }, source) => {
                imports.created_paths.remove(path);
                if let Some(Location::Unstaged(source, _)) = source
                    && let Some(epoch) = imports.created_paths.remove(source)
                {
                    imports.created_paths.insert(path.clone(), epoch);
                }
            }
            _ => {}
        }
        match imports.entries_by_source.get(path).map(|entry| entry.join(LINKED_NAME)) {
            Some(marker)
                if matches!(call, PathCall::MakeSymbolicLink { .. }) && is_absent(path) =>
            {
                self.create_marker(&marker, path)
            }
            _ => Ok(()),
        }
    }

    /// Renames the unstaged file `source` to the working copy `target`.
    pub fn import_file(&mut self, source: &Path, target: &Path) -> Result<()> {
        let needs_copy = self.needs_import_copy(source);
        match self.save_import(source, None)? {
            true if needs_copy => {
                let copy = self.root.join(generate_unique_name("copy"));
                copy_import(source, &copy).and_then(|()| self.move_file(&copy, target))?;
                std::fs::remove_file(source).context("remove", source)
            }
            true => rename_path(source, target),
            false => copy_import(source, target),
        }
    }

    /// Removes the unstaged directory `source`, which had `modification_time` before its entries were imported.
    pub fn remove_imported_directory(
        &mut self,
        source: &Path,
        modification_time: Timespec,
    ) -> Result<()> {
        match self.save_import(source, Some(modification_time))? {
            true => std::fs::remove_dir(source).context("remove", source),
            false => Ok(()),
        }
    }

    /// Lets a rollback bring `source` back. Returns `false` if the rollback of this generation has begun.
    fn save_import(&mut self, source: &Path, modification_time: Option<Timespec>) -> Result<bool> {
        let shared_epoch = self.take_shared_creation(source)?;
        let Some(imports) = &mut self.imports else { return Ok(false) };
        let created_epoch = imports.created_paths.remove(source).max(shared_epoch);
        // No epoch lies between its creation and its rename.
        if created_epoch == Some(imports.last_sealed_epoch) {
            return Ok(true);
        }
        // Of several files with one old path, the first gets it back.
        let ticket = self.histories.current_stamp.unwrap_or_default().ticket;
        let directory = self.directory.staging.join(IMPORTS_DIRECTORY);
        let directory = directory.join(self.root.file_name().unwrap_or_default());
        let entry = directory.join(generate_unique_name(&format!("{ticket:020}")));
        imports.entries.push((entry.clone(), None));
        // Of two workers that undo the rename of a file, one could remove what the other has moved back.
        if modification_time.is_some() {
            imports.entries_by_source.insert(source.into(), entry.clone());
        }
        if let Some(epoch) = created_epoch {
            self.create_marker(&entry.join(CREATED_NAME), epoch.to_string())?;
        }
        self.directory.create_staging_directory(&entry)?;
        let copy = entry.join(FILE_NAME);
        copy_import(source, &copy)?;
        modification_time.map_or(Ok(()), |time| set_modification_time(&copy, time))?;
        self.create_marker(&entry.join(SOURCE_NAME), source).map(|()| true)
    }

    /// Assigns the renames since the last seal to `epoch`, or undoes them if it is `None`, as it is after
    /// a repeated initialization.
    pub fn seal_imports(&mut self, epoch: Option<Epoch>) -> Result<()> {
        let Some(imports) = &mut self.imports else { return Ok(()) };
        imports.last_sealed_epoch = epoch.unwrap_or(imports.last_sealed_epoch);
        let (last_epoch, mut paths) = (imports.last_sealed_epoch, Vec::new());
        for (path, sealed) in imports.entries.iter_mut().filter(|(_, sealed)| sealed.is_none()) {
            *sealed = Some(last_epoch);
            paths.push(path.clone());
        }
        let Some(epoch) = epoch else { return undo_imports(&paths, last_epoch) };
        paths
            .iter()
            .try_for_each(|path| self.create_marker(&path.join(SEALED_NAME), epoch.to_string()))
    }

    /// Removes what no rollback needs once `published_epoch` is published.
    pub fn release_imports(&mut self, published_epoch: Epoch) {
        let Some(imports) = &mut self.imports else { return };
        if std::mem::replace(&mut imports.published_epoch, published_epoch) == published_epoch {
            return;
        }
        imports.created_paths.retain(|_, epoch| *epoch >= published_epoch);
        // After an error, the next call tries again.
        imports.entries.retain(|(path, sealed)| {
            sealed.is_none_or(|epoch| epoch > published_epoch) || remove_import(path).is_err()
        });
        imports.entries_by_source.retain(|_, entry| !is_absent(entry));
    }
}
