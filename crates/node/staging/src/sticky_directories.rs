//! Applies the sticky bit of a directory and the owner of an entry, whose working copies belong to the job's user.

use std::os::unix::fs::MetadataExt;

use respare_publisher::error::{IoContext, Result, refuse};
use respare_publisher::name::OutputName;

use crate::workspace::Workspace;

impl Workspace {
    /// Fails as the kernel does if only the owner of `name` may make a change, and that is another user.
    pub fn check_owner(&self, name: &OutputName) -> Result<()> {
        let user_id = rustix::process::geteuid();
        let Some(entry) = self.find_lower(name)?.filter(|_| !user_id.is_root()) else {
            return Ok(());
        };
        // A file server can give this user's files another owner.
        let is_own_id = |id| {
            self.stage_directory(&name.get_parent().unwrap_or_default())?;
            let staging = self.find_staging_directory(&self.get_staged_path(name))?;
            Result::Ok(id == staging.metadata().context("inspect", &staging)?.uid())
        };
        if entry.metadata.uid() != user_id.as_raw()
            && !self.has_new_identity(name)?
            && !is_own_id(entry.metadata.uid())?
        {
            return Err(refuse(libc::EPERM));
        }
        Ok(())
    }

    /// Fails as the kernel does if the program may not remove, rename or replace the existing `name`.
    pub fn check_sticky_bit(&self, name: &OutputName) -> Result<()> {
        let user_id = rustix::process::geteuid();
        if user_id.is_root() {
            return Ok(());
        }
        let find_foreign_entry = |name: &OutputName| {
            let entry = self.find_lower(name)?.filter(|it| it.metadata.uid() != user_id.as_raw());
            Result::Ok(entry.map(|entry| entry.metadata))
        };
        let parent = find_foreign_entry(&name.get_parent().unwrap_or_default())?;
        if parent.is_some_and(|parent| parent.mode() & libc::S_ISVTX != 0)
            && find_foreign_entry(name)?.is_some()
            && !self.has_new_identity(name)?
        {
            return Err(refuse(libc::EPERM));
        }
        Ok(())
    }
}
