//! Finds the name that has the inode of a rank's descriptor or mapping. The path in `/proc` can be outdated: a
//! host does not learn that another one has renamed a file, and after a failed lookup it shows a file as deleted.
//! It also retains published files, since a server of NFS 3 frees a file that only other hosts hold open.
//!
//! The marker `generation-G/renamed/INODE` has the last name of a renamed working copy or retained file, or
//! the absolute path at which a working copy has left the staged names.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use respare_output_client::open_files::{
    DELETED_SUFFIX, GENERATION_PREFIX, parse_path, strip_deleted_suffix,
};
use respare_publisher::directory::{
    find_metadata, generate_unique_name, read_marker, remove_file_if_present,
};
use respare_publisher::error::{OutputError, Result};
use respare_publisher::file_system::is_shareable;
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::publishing_lock::{TEMPORARY_PREFIX, is_temporary_path};
use respare_types::Rank;

use crate::rounds::{Usage, Usages, add_usage};
use crate::timeline::Clients;
use crate::workspace::{Entry, Workspace};

const RENAMED_DIRECTORY: &str = "renamed";

impl Workspace {
    fn get_renamed_marker_path(&self, inode: u64) -> PathBuf {
        self.root.join(RENAMED_DIRECTORY).join(inode.to_string())
    }

    /// Returns whether another host can rename a working copy, which this host's kernel would not follow.
    fn may_miss_renames(&self) -> Result<bool> {
        if nfs::is_used() || !self.is_shared_file_system {
            return Ok(nfs::is_used());
        }
        let cache = &self.journal_writer.is_staging_shareable;
        match cache.get() {
            Some(&result) => Ok(result),
            None => is_shareable(&self.directory.staging).map(|it| *cache.get_or_init(|| it)),
        }
    }

    /// Returns whether the kernel's `path` of an open working copy needs no lookup.
    fn is_path_current(&self, path: &[u8]) -> Result<bool> {
        Ok(!path.ends_with(DELETED_SUFFIX) && !self.may_miss_renames()?)
    }

    fn write_renamed_marker(&self, inode: u64, target: &Path) -> Result<()> {
        if self.may_miss_renames()? {
            self.replace_marker(&self.get_renamed_marker_path(inode), target)?;
        }
        Ok(())
    }

    /// Call it before the working copy with `inode` is renamed to `target`, a name or an unstaged path.
    pub fn record_rename(&mut self, inode: u64, target: &Path) -> Result<()> {
        self.journal_writer.has_new_renames = true;
        self.write_renamed_marker(inode, target)
    }

    /// Call it once no process holds the working copy `entry`.
    pub fn remove_renamed_marker(&self, entry: &Entry) -> Result<()> {
        if self.may_miss_renames()? {
            remove_file_if_present(&self.get_renamed_marker_path(entry.metadata.ino()))?;
        }
        Ok(())
    }

    /// Returns the name in `path`, if this host shows that path for a working copy of this generation.
    pub fn parse_held_path(&self, path: &[u8]) -> Option<OutputName> {
        let file = parse_path(strip_deleted_suffix(path), None, false)?;
        let is_current = self.root.ends_with(format!("{GENERATION_PREFIX}{}", file.generation));
        OutputName::from_path(&file.name).filter(|_| is_current)
    }

    /// Returns the working copy with `inode`, which this host knows as `old_name`, unless it was removed.
    fn find_held_copy(
        &self,
        old_name: &OutputName,
        inode: u64,
    ) -> Result<Option<(OutputName, Entry)>> {
        let find_copy = |name: OutputName| {
            let entry = self.find_staged(&name)?.filter(|entry| entry.metadata.ino() == inode);
            Ok(entry.map(|entry| (name, entry)))
        };
        if let Some(copy) = find_copy(old_name.clone())? {
            return Ok(Some(copy));
        }
        let new_name = read_marker(&self.get_renamed_marker_path(inode))?;
        new_name.as_deref().and_then(OutputName::from_path).map_or(Ok(None), find_copy)
    }

    /// Returns the name of the working copy with `inode`, for which this host shows `path`. It is `None` if
    /// that is no working copy of this generation, or no longer one.
    pub fn find_held_name(&self, path: &[u8], inode: u64) -> Result<Option<OutputName>> {
        let Some(old_name) = self.parse_held_path(path) else { return Ok(None) };
        if self.is_path_current(path)? {
            return Ok(Some(old_name));
        }
        Ok(self.find_held_copy(&old_name, inode)?.map(|(name, _)| name))
    }

    /// Fails unless the program has removed the file with `inode`, which `rank` can write through `path`, and
    /// for which [`Self::find_held_name`] has found no name. No seal and no image would have those writes.
    pub fn check_nameless_writer(&self, path: &[u8], inode: u64, rank: Rank) -> Result<()> {
        if let Some(name) = self.parse_held_path(path)
            && let Some(target) = read_marker(&self.get_renamed_marker_path(inode))?
            && target.is_absolute()
            && find_metadata(&target)?.is_some_and(|file| file.ino() == inode)
        {
            return Err(OutputError::Other(format!(
                "rank {rank} holds \"{name}\" open for writing while another host moves it to an \
                 unstaged directory, or removes one of its hard links; close the file first"
            )));
        }
        Ok(())
    }

    /// Answers `Operation::FindHeldPath`.
    pub fn find_held_path(&self, path: &[u8], inode: u64) -> Result<Vec<u8>> {
        let Some(old_name) = self.parse_held_path(path) else { return Ok(path.into()) };
        if self.is_path_current(path)? {
            return Ok(path.into());
        }
        Ok(match self.find_held_copy(&old_name, inode)? {
            None => [strip_deleted_suffix(path), DELETED_SUFFIX].concat(),
            Some((name, _)) if name == old_name => strip_deleted_suffix(path).into(),
            Some((_, entry)) => entry.path.into_os_string().into_vec(),
        })
    }

    /// Adds to `usages` the published files that local ranks read.
    pub fn add_held_files(&self, clients: &Clients, usages: &mut Usages) -> Result<()> {
        let mut files = BTreeSet::new();
        for client in clients.values().filter(|_| nfs::is_used() && self.is_shared_file_system) {
            files.extend(client.list_held_files()?);
        }
        for (path, inode) in files {
            if let Some(name) = self.find_published_name(path.as_os_str().as_bytes(), inode)? {
                add_usage(usages, name, Usage { held_inodes: [inode].into(), ..Usage::default() });
            }
        }
        Ok(())
    }

    fn find_published_name(&self, path: &[u8], inode: u64) -> Result<Option<OutputName>> {
        let path = Path::new(OsStr::from_bytes(strip_deleted_suffix(path)));
        // This host has moved a retained file.
        if is_temporary_path(path) && self.parse_held_path(path.as_os_str().as_bytes()).is_none() {
            let name = read_marker(&self.get_renamed_marker_path(inode))?;
            return Ok(name.as_deref().and_then(OutputName::from_path));
        }
        let is_published = path.is_absolute()
            && self.directory.split_staging_path(path).is_none()
            && path.parent().is_some_and(nfs::is_on_nfs);
        let name = OutputName::from_path(path.strip_prefix(&self.directory.root).unwrap_or(path));
        Ok(name.filter(|_| is_published))
    }
}

/// Links to the published files that the program has removed or replaced, and that a rank still reads.
#[derive(Default)]
pub struct RetainedFiles(HashMap<(OutputName, u64), PathBuf>);

impl RetainedFiles {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Call it at each seal, with the `usages` of all workers.
    pub fn update_links(&mut self, workspace: &Workspace, usages: &Usages) -> Result<()> {
        let is_held = |(name, inode): &(OutputName, u64)| {
            usages.get(name).is_some_and(|usage| usage.held_inodes.contains(inode))
        };
        let directory = &workspace.directory;
        for ((name, inode), link) in self.0.extract_if(|key, _| !is_held(key)) {
            remove_file_if_present(&directory.get_retention_marker_path(&name, inode))?;
            remove_file_if_present(&link)?;
        }
        for (name, _) in
            usages.iter().filter(|(_, it)| it.history.is_unlinked && !it.held_inodes.is_empty())
        {
            let published =
                workspace.find_published(name)?.filter(|entry| entry.metadata.is_file());
            let Some(Entry { path, metadata, .. }) = published else { continue };
            let key = (name.clone(), metadata.ino());
            if !is_held(&key) || self.0.contains_key(&key) {
                continue;
            }
            let staging = directory.find_or_create_staging(path.parent().unwrap_or(&path))?;
            let link = staging.join(generate_unique_name(TEMPORARY_PREFIX));
            // The user may lack the permission to link another user's file. The publisher then moves it.
            if fs::hard_link(&path, &link).is_err() {
                let marker = directory.get_retention_marker_path(name, metadata.ino());
                workspace.replace_marker(&marker, &link)?;
                workspace.write_renamed_marker(metadata.ino(), name.as_path())?;
            }
            self.0.insert(key, link);
        }
        Ok(())
    }
}
