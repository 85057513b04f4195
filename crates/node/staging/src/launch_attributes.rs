//! Stages the attributes of the launch directory itself. Its working copy has them only once the program
//! has changed one, which the marker `KEY.attributes` says.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use respare_output_client::protocol::{DirectoryTimes, Reply};
use respare_publisher::claim::read_claim_time;
use respare_publisher::directory::{read_marker, remove_file_if_present};
use respare_publisher::error::{IoContext, Result};
use respare_publisher::name::OutputName;

use crate::directory_times::encode_directory_times;
use crate::path_calls::reply_with_path;
use crate::rounds::Usages;
use crate::workspace::Workspace;

impl Workspace {
    fn get_launch_marker_path(&self) -> PathBuf {
        self.get_marker_path(&OutputName::default(), "attributes")
    }

    fn has_launch_attributes(&self) -> Result<bool> {
        Ok(read_marker(&self.get_launch_marker_path())?.is_some())
    }

    fn copy_launch_attributes(&self) -> Result<()> {
        let root = OutputName::default();
        self.stage_directory(&root)?;
        let original = self.find_input(&root)?.or(self.find_published(&root)?);
        original.map_or(Ok(()), |it| self.reset_directory_attributes(&root, &it))
    }

    fn has_separate_output(&self) -> bool {
        self.directory.root == self.directory.state_root
    }

    /// Returns whether the program sees attributes of the launch directory that are never published.
    pub fn has_separate_launch_attributes(&self) -> Result<bool> {
        Ok(self.has_separate_output() && self.has_launch_attributes()?)
    }

    /// Call it before the attributes of `root` change. Returns whether they are saved; those of `/` are
    /// the user's.
    pub fn prepare_launch_attributes(&self, root: &OutputName) -> Result<bool> {
        if root.is_outside() || !self.is_shared_file_system {
            return Ok(false);
        }
        self.run_locked(root, || {
            if !self.has_launch_attributes()? {
                self.copy_launch_attributes()?;
            }
            self.create_marker(&self.get_launch_marker_path(), "true")
        })?;
        Ok(true)
    }

    /// Returns whether an earlier generation has made the launch directory read-only, and this one has
    /// no copy of its attributes.
    pub fn was_launch_directory_read_only(&self) -> Result<bool> {
        Ok(self.find_read_only_mode(&OutputName::default())?.is_some()
            && !self.has_launch_attributes()?)
    }

    /// Answers an inspection of the launch directory, if the program has changed its attributes.
    pub fn inspect_launch_attributes(&self, is_in_output_directory: bool) -> Result<Option<Reply>> {
        let name = OutputName::default();
        let has_saved_mode = match self.has_separate_output() {
            true if is_in_output_directory => return Ok(None),
            true => self.read_directory_attributes(&name)?.is_some(),
            false => self.was_launch_directory_read_only()?,
        };
        if has_saved_mode && self.prepare_launch_attributes(&name)? {
            self.restore_directory_mode(&name)?;
        }
        if !self.has_launch_attributes()? {
            return Ok(None);
        }
        let root = self.get_launch_directory();
        let metadata = root.metadata().context("inspect", root)?;
        let path = self.get_staged_path(&name);
        Ok(Some(Reply::Identified {
            device: metadata.dev(),
            inode: metadata.ino(),
            link_count: self.count_launch_directory_links(&metadata, &path),
            times: self.find_newer_launch_times(&metadata, &path)?,
            reply: Box::new(reply_with_path(path)),
        }))
    }

    /// Returns the link count of the `published` launch directory, with the new subdirectories of its
    /// working copy `copy_path`.
    fn count_launch_directory_links(&self, published: &Metadata, copy_path: &Path) -> u64 {
        // Some file systems, such as Btrfs, do not count subdirectories.
        if published.nlink() <= 2 {
            return published.nlink();
        }
        // The program does not see `HIDDEN_DIRECTORY`.
        let mut link_count = published.nlink() - u64::from(!self.has_separate_output());
        for entry in fs::read_dir(copy_path).into_iter().flatten().flatten() {
            let is_new_directory = entry.file_type().is_ok_and(|it| it.is_dir())
                && !self.get_launch_directory().join(entry.file_name()).is_dir();
            link_count += u64::from(is_new_directory);
        }
        link_count
    }

    /// Returns the times of the `published` launch directory if it has changed after its working copy
    /// `copy_path`, unless the program has given that a time outside the job's duration.
    fn find_newer_launch_times(
        &self,
        published: &Metadata,
        copy_path: &Path,
    ) -> Result<Option<DirectoryTimes>> {
        let copy = copy_path.metadata().context("inspect", copy_path)?;
        let change_time = (copy.ctime(), copy.ctime_nsec());
        let is_newer = (published.mtime(), published.mtime_nsec()) > change_time
            && (read_claim_time(&self.directory)?..=change_time)
                .contains(&(copy.mtime(), copy.mtime_nsec()));
        Ok(is_newer.then(|| encode_directory_times(published)))
    }

    /// Undoes such a change by a repeated initialization, which has used `usages`.
    pub fn reset_launch_attributes(&self, usages: &Usages) -> Result<()> {
        if usages.contains_key(&OutputName::default()) && self.has_launch_attributes()? {
            self.copy_launch_attributes()?;
            remove_file_if_present(&self.get_launch_marker_path())?;
        }
        Ok(())
    }
}
