//! Stages paths outside the launch directory, each on the file system to which it leads.
//!
//! Such a name is the absolute path. Its working copy is in `files/.respare/root/`. The first directory
//! of another file system on its way is a symbolic link into a staging directory there, so all nodes
//! agree on the location by creating that one link.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use respare_publisher::directory::{is_present, read_marker};
use respare_publisher::error::{IoContext, Result};
use respare_publisher::file_system::check_shared_directory;
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::remote::has_anchor_entry;
use respare_publisher::remote::{MountId, find_mount};
use rustix::fs::{Access as Permission, access};
use rustix::io::Errno;

use crate::location::{Location, Policy};
use crate::path_status::{is_writable, tolerate_unreachable};
use crate::workspace::{Entry, Layer, Workspace};

/// They are never staged, so reading them needs no request. The preloaded `locations.rs` has the same list.
const INSTALLATION_DIRECTORIES: [&str; 12] = [
    "/bin",
    "/etc",
    "/lib",
    "/lib32",
    "/lib64",
    "/sbin",
    "/usr/bin",
    "/usr/include",
    "/usr/lib",
    "/usr/lib64",
    "/usr/sbin",
    "/usr/share",
];

pub fn is_installed(path: &Path) -> bool {
    INSTALLATION_DIRECTORIES.iter().any(|directory| path.starts_with(directory))
}

/// How a call uses one component of its path.
#[derive(Clone, Copy)]
pub struct ComponentUse {
    pub is_last: bool,
    pub is_change: bool,
    pub is_open: bool,
    /// Whether a link among the program's own files has led here.
    pub follows_staged_link: bool,
}

impl Workspace {
    /// Returns the location of `path`, which has `policy` unless it is staged.
    pub fn classify_outside_path(
        &self,
        path: PathBuf,
        policy: Policy,
        usage: ComponentUse,
    ) -> Result<Location> {
        let is_stageable = policy != Policy::Unprotected
            && self.launch_directory.is_some()
            && self.is_shared_file_system
            && !path.starts_with(&self.directory.root)
            && !is_installed(&path);
        // The program takes the target of a link in its own directory for part of its results.
        let policy = if policy == Policy::Temporary && usage.follows_staged_link {
            Policy::ReadOnly
        } else {
            policy
        };
        match OutputName::from_path(&path).filter(|name| is_stageable && name.is_outside()) {
            Some(name) if self.is_outside_name_staged(&name, policy, usage)? => {
                Ok(Location::Staged { name, is_in_output_directory: false })
            }
            _ => {
                // An earlier generation may have published it from another host.
                if is_stageable && policy == Policy::ReadOnly {
                    nfs::refresh_entry(&path).context("inspect", &path)?;
                }
                Ok(Location::Unstaged(path, policy))
            }
        }
    }

    fn is_outside_name_staged(
        &self,
        name: &OutputName,
        policy: Policy,
        usage: ComponentUse,
    ) -> Result<bool> {
        let Some(parent) = name.get_parent() else { return Ok(false) };
        let is_result = usage.is_last && policy == Policy::ReadOnly;
        // A file is published by a rename, which needs a writable directory.
        if is_result && usage.is_change {
            let path = parent.as_path();
            let result = access(path, Permission::WRITE_OK);
            if result == Err(Errno::NOENT)
                || tolerate_unreachable(result.map_err(Into::into))
                    .context("inspect", path)?
                    .is_some()
            {
                return Ok(true);
            }
        }
        if is_result && !usage.is_change && self.has_initial_view(name)? {
            return Ok(true);
        }
        // The kernel would list a remote staging directory, and find a removed directory that holds one.
        let published = self.directory.get_published_path(name);
        if usage.is_last
            && published.is_dir()
            && (is_present(&published.join(self.directory.get_anchor_entry_name()))
                || usage.is_open && is_result && has_anchor_entry(&published))
            && !published.is_symlink()
            || read_marker(&self.directory.get_tombstone_path(name))?.is_some()
        {
            return Ok(true);
        }
        if self.find_staged(&parent)?.is_none() {
            return Ok(false);
        }
        Ok(match self.find_staged(name)? {
            // The listing of a temporary directory includes the files that a link has staged there.
            Some(entry) => {
                is_result
                    || !entry.metadata.is_dir()
                    || usage.is_last
                        && !self.unstaged_directories.contains_temporary_root(name.as_path())
                    || !self.has_original_directory(name)?
            }
            None => {
                is_result && !usage.is_change
                    || self.read_whiteout(name)?.is_some()
                    || !self.has_original_directory(&parent)?
            }
        })
    }

    /// Returns whether a lower layer has the directory `name`, and the program has not removed it.
    fn has_original_directory(&self, name: &OutputName) -> Result<bool> {
        Ok(self.read_whiteout(name)?.is_none()
            && self.find_lower(name)?.is_some_and(|entry| entry.metadata.is_dir()))
    }

    /// Makes the ranks of all nodes ask their agents before they read an outside path.
    pub fn set_outside_flag(&self) -> Result<()> {
        let path = self.directory.get_outside_flag_path();
        let result = nfs::use_current_entry(&path, || File::options().write(true).open(&path));
        result.and_then(|file| file.set_len(1)).context("write", &path)
    }

    /// Fails if the other hosts of the job may not see the outside directory `name`.
    pub fn check_outside_directory(&self, name: &OutputName) -> Result<()> {
        let path = name.as_path().ancestors().find(|path| name.is_outside() && path.exists());
        path.map_or(Ok(()), |path| check_shared_directory(&self.directory, path))
    }

    /// Returns the mount on which a plain run has the directory that holds `name`.
    pub fn find_parent_mount(&self, name: &OutputName) -> Result<MountId> {
        find_mount(
            &self.get_launch_directory().join(name.get_parent().unwrap_or_default().as_path()),
        )
    }

    fn get_relative_staged_path(&self, name: &OutputName) -> PathBuf {
        let path = self.get_staged_path(name);
        path.strip_prefix(&self.directory.staging).unwrap_or(&path).into()
    }

    /// Returns whether `path` is the working copy of the directory `name` on another file system.
    pub fn is_remote_directory(&self, name: &OutputName, path: &Path) -> bool {
        self.directory
            .split_staging_path(path)
            .is_some_and(|(_, rest)| rest == self.get_relative_staged_path(name))
    }

    /// Creates the working copy of the directory `entry` on its own file system, unless `staged_parent`
    /// is there. The outermost directory that the user owns gets the staging directory, or else the one
    /// that `is_used`.
    pub fn create_remote_directory(
        &self,
        name: &OutputName,
        entry: &Entry,
        staged_parent: &Path,
        is_used: bool,
    ) -> Result<Option<PathBuf>> {
        let is_anchor = entry.layer == Layer::Published
            && (is_used || entry.metadata.uid() == rustix::process::geteuid().as_raw())
            && find_mount(&entry.path)? != find_mount(staged_parent)?
            && is_writable(&entry.path).context("inspect", &entry.path)?
            && check_shared_directory(&self.directory, &entry.path).is_ok();
        if !is_anchor {
            return Ok(None);
        }
        let path = self
            .directory
            .create_remote_staging(&entry.path)?
            .join(self.get_relative_staged_path(name));
        self.directory.create_staging_directory(&path).map(|()| Some(path))
    }

    /// Returns the staging directory in which the working copy `path` is, or would be created.
    pub fn find_staging_directory(&self, path: &Path) -> Result<PathBuf> {
        let parent = path.parent().unwrap_or(path).canonicalize().context("resolve", path)?;
        let staging = self.directory.split_staging_path(&parent).map(|(staging, _)| staging);
        Ok(staging.unwrap_or(&self.directory.staging).into())
    }
}
