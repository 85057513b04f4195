//! Staging directories on the other file systems to which the program's paths lead.
//!
//! Each is `ANCHOR/.respare-JOB/.respare/staging-JOB`, where `ANCHOR` is a directory of that file
//! system. It has the layout of the job's own staging directory, which holds a link to it.

use std::ffi::OsStr;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::directory::{
    HIDDEN_DIRECTORY, OutputDirectory, create_private_directory, is_absent, list_directory,
    list_generations, read_marker, remove_tree_if_present,
};
use crate::error::{IoContext, IoTolerance, Result};
use crate::file_system::check_operations;

const REMOTE_DIRECTORY: &str = "remote";
/// It has a link to the mount point for each link in [`REMOTE_DIRECTORY`]. Earlier releases write none.
const MOUNT_POINTS_DIRECTORY: &str = "remote-mount-points";
/// It has a link for each anchor that has passed [`check_operations`]. An outage can interrupt that test.
const TESTED_DIRECTORY: &str = "remote-tested";

/// Links and renames work only between paths for which this is equal. It is valid on one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct MountId(u64, u64);

/// Returns the mount of `path`, or of its nearest ancestor that exists.
pub fn find_mount(path: &Path) -> Result<MountId> {
    match (fs::metadata(path), path.parent()) {
        (Err(error), Some(parent))
            if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
        {
            find_mount(parent)
        }
        (result, _) => {
            // Before Linux 5.8 the id is 0, and only the device tells.
            let status = statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID);
            let device = result.context("inspect", path)?.dev();
            Ok(MountId(device, status.map_or(0, |status| status.stx_mnt_id)))
        }
    }
}

fn is_mount_point(path: &Path) -> Result<bool> {
    path.parent().map_or(Ok(true), |parent| Ok(find_mount(path)? != find_mount(parent)?))
}

fn find_mount_point(path: &Path) -> Result<&Path> {
    match path.parent() {
        Some(parent) if !is_mount_point(path)? => find_mount_point(parent),
        _ => Ok(path),
    }
}

fn compute_anchor_key(anchor: &Path) -> String {
    blake3::hash(anchor.as_os_str().as_encoded_bytes()).to_hex()[..32].into()
}

/// Returns `path`, or its nearest ancestor that is a directory and no link.
pub(crate) fn find_real_directory(path: &Path) -> &Path {
    path.ancestors().find(|path| path.is_dir() && !path.is_symlink()).unwrap_or(path)
}

/// Returns whether `name` is that of the entry with a remote staging directory of any job.
pub fn is_anchor_entry_name(name: &OsStr) -> bool {
    let job = name.to_str().and_then(|name| name.strip_prefix(HIDDEN_DIRECTORY)?.strip_prefix('-'));
    job.is_some_and(|job| job.len() == 16 && job.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

/// Returns `false` also if `directory` cannot be listed, since the program cannot list it either.
pub fn has_anchor_entry(directory: &Path) -> bool {
    let mut entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.any(|entry| is_anchor_entry_name(&entry.file_name()))
}

impl OutputDirectory {
    /// Returns the name of the entry that holds a remote staging directory.
    pub fn get_anchor_entry_name(&self) -> String {
        format!("{HIDDEN_DIRECTORY}-{}", self.job_id)
    }

    /// Splits `path` into the staging directory of this job that contains it, and the rest.
    pub fn split_staging_path<'a>(&self, path: &'a Path) -> Option<(&'a Path, &'a Path)> {
        let is_staging = |ancestor: &&Path| ancestor.file_name() == self.staging.file_name();
        let staging = path.ancestors().find(is_staging)?;
        Some((staging, path.strip_prefix(staging).ok()?))
    }

    /// Returns the staging directory in the directory `anchor`, which this creates if needed.
    pub fn create_remote_staging(&self, anchor: &Path) -> Result<PathBuf> {
        let anchor = &std::path::absolute(anchor).context("resolve", anchor)?;
        let entry = anchor.join(self.get_anchor_entry_name());
        let staging =
            entry.join(HIDDEN_DIRECTORY).join(self.staging.file_name().unwrap_or_default());
        let key = compute_anchor_key(anchor);
        let marker = self.staging.join(MOUNT_POINTS_DIRECTORY).join(&key);
        self.create_staging_parents(&marker)?;
        let result = symlink(find_mount_point(anchor)?, &marker);
        result.tolerate(ErrorKind::AlreadyExists).context("create", &marker)?;
        let marker = self.staging.join(REMOTE_DIRECTORY).join(&key);
        // The marker comes first: it fails after the job's end, which removes what it names.
        self.create_staging_parents(&marker)?;
        let result = symlink(&staging, &marker).tolerate(ErrorKind::AlreadyExists);
        result.context("create", &marker)?;
        create_private_directory(&entry).and_then(|()| create_private_directory(&staging))?;
        // The job has ended while this node was paused, so nobody else would remove `entry`.
        if is_absent(&marker) {
            staging.ancestors().take(3).for_each(|path| drop(fs::remove_dir(path)));
            return Err(ErrorKind::NotFound.into()).context("create", &staging);
        }
        let marker = self.staging.join(TESTED_DIRECTORY).join(key);
        if read_marker(&marker)?.is_none() {
            check_operations(&staging, anchor)?;
            self.create_staging_parents(&marker)?;
            symlink(anchor, &marker)
                .tolerate(ErrorKind::AlreadyExists)
                .context("create", &marker)?;
        }
        Ok(staging)
    }

    /// Returns a staging directory on the mount of the directory `path`.
    pub fn find_or_create_staging(&self, path: &Path) -> Result<PathBuf> {
        let mount = find_mount(path)?;
        for staging in [self.staging.clone()].into_iter().chain(self.list_remote_stagings()?) {
            match find_mount(&staging) {
                Ok(other) if other == mount => return Ok(staging),
                Err(error) if error.is_outage() => return Err(error),
                _ => {}
            }
        }
        self.create_remote_staging(find_real_directory(path))
    }

    /// Omits those that the user has moved or removed with their anchors.
    pub fn list_remote_stagings(&self) -> Result<Vec<PathBuf>> {
        let mut stagings = Vec::new();
        for staging in list_linked_stagings(&self.staging)? {
            if !is_absent(&staging) || self.has_mount(&staging)? != Some(true) {
                stagings.push(staging);
            }
        }
        Ok(stagings)
    }

    /// Returns whether this host has mounted the file system of the remote `staging`, if that is known.
    fn has_mount(&self, staging: &Path) -> Result<Option<bool>> {
        let key = compute_anchor_key(staging.ancestors().nth(3).unwrap_or(staging));
        let mount_point = read_marker(&self.staging.join(MOUNT_POINTS_DIRECTORY).join(key))?;
        mount_point.map(|path| is_mount_point(&path)).transpose()
    }

    /// Returns one of `remote_stagings` whose file system this host has unmounted.
    pub fn find_unmounted_staging<'a>(
        &self,
        remote_stagings: &'a [PathBuf],
    ) -> Result<Option<&'a PathBuf>> {
        for staging in remote_stagings {
            if is_absent(staging) && self.has_mount(staging)? == Some(false) {
                return Ok(Some(staging));
            }
        }
        Ok(None)
    }
}

pub(crate) fn list_linked_stagings(staging: &Path) -> Result<Vec<PathBuf>> {
    let markers = list_directory(&staging.join(REMOTE_DIRECTORY))?;
    markers.iter().filter_map(|marker| read_marker(marker).transpose()).collect()
}

/// Removes the remote staging directories of the job whose own one is `retired`. With
/// `keeps_files`, those of the last generation stay, since `.respare/unpublished` links to them.
pub(crate) fn remove_remote_stagings(retired: &Path, keeps_files: bool) -> Result<()> {
    let last_generation = list_generations(retired)?.into_iter().max().filter(|_| keeps_files);
    // Another caller has finished with `retired`, and has decided what stays.
    if keeps_files && last_generation.is_none() {
        return Ok(());
    }
    let kept_name = last_generation.as_ref().and_then(|(_, path)| path.file_name());
    for staging in list_linked_stagings(retired)? {
        let mut paths = list_directory(&staging)?;
        match paths.iter().position(|path| path.file_name() == kept_name) {
            Some(index) => drop(paths.swap_remove(index)),
            None => paths = Vec::from_iter(staging.ancestors().nth(2).map(Into::into)),
        }
        // A file that a paused process holds open on NFS keeps its directory; that fails no job.
        let result = paths.iter().try_for_each(|path| remove_tree_if_present(path));
        result.unwrap_or_else(|error| tracing::warn!("{error}"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use respare_types::JobId;
    use respare_types::event::Outcome;

    use super::*;

    #[test]
    fn fenced_node_recreates_no_remote_staging_directory() {
        let (root, anchor) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        crate::claim_output_directory(root.path(), JobId(1), false).unwrap();
        let directory = OutputDirectory::new(root.path(), JobId(1));
        let staging = directory.create_remote_staging(anchor.path()).unwrap();
        crate::mark_job_finished(root.path(), JobId(1), &Outcome::Succeeded).unwrap();
        assert!(directory.create_staging_directory(&staging.join("generation-0/files")).is_err());
        assert!(directory.create_remote_staging(anchor.path()).is_err());
        assert!(list_directory(anchor.path()).unwrap().is_empty());
    }
}
