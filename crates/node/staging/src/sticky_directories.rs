//! Applies the sticky bit of a directory, whose working copy belongs to the job's user.

use std::os::unix::fs::MetadataExt;

use respare_publisher::error::{Result, refuse};
use respare_publisher::name::OutputName;

use crate::workspace::Workspace;

impl Workspace {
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
