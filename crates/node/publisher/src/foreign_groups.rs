//! A *foreign* group is one that the user cannot give to a file, since the user is no member or it is not
//! mapped in this user namespace. A working copy then has a default group instead, which must not be published:
//! an existing file keeps its inode, and a new entry of a setgid directory is created below that directory.

use std::collections::BTreeMap;
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Mutex, PoisonError};

use rustix::fs::{Access, access};

use crate::attributes::{Attributes, change_group};
use crate::directory::{OutputDirectory, generate_unique_name};

/// Whether each group that has been tried is foreign.
static FOREIGN_GROUPS: Mutex<BTreeMap<u32, bool>> = Mutex::new(BTreeMap::new());

impl OutputDirectory {
    fn is_default_group(&self, group_id: u32) -> io::Result<bool> {
        Ok(group_id == rustix::process::getegid().as_raw()
            || group_id == self.staging.metadata()?.gid())
    }

    /// A file server can have its own list of the user's groups, so this tries it.
    fn is_foreign_group(&self, group_id: u32) -> io::Result<bool> {
        let mut groups = FOREIGN_GROUPS.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(&is_foreign) = groups.get(&group_id) {
            return Ok(is_foreign);
        } else if self.is_default_group(group_id)? {
            return Ok(false);
        }
        let probe = self.staging.join(generate_unique_name("probe"));
        let is_changed = change_group(&File::create_new(&probe)?, group_id)?;
        std::fs::remove_file(probe)?;
        Ok(*groups.entry(group_id).or_insert(!is_changed))
    }

    /// Returns `attributes` with the group of `entry`, if that is foreign and they have a default group.
    pub(crate) fn keep_foreign_group(
        &self,
        attributes: Attributes,
        entry: &Metadata,
    ) -> io::Result<Attributes> {
        if attributes.group_id == entry.gid()
            || !self.is_default_group(attributes.group_id)?
            || !self.is_foreign_group(entry.gid())?
        {
            return Ok(attributes);
        }
        let inherited_mode = if entry.is_dir() { entry.mode() & libc::S_ISGID } else { 0 };
        Ok(Attributes {
            group_id: entry.gid(),
            mode: attributes.mode | inherited_mode,
            ..attributes
        })
    }

    /// Returns whether the user can create entries in `directory`, and these inherit a foreign group.
    pub(crate) fn passes_foreign_group(&self, directory: &Path) -> io::Result<bool> {
        let metadata = directory.metadata().ok().filter(|it| it.mode() & libc::S_ISGID != 0);
        let Some(metadata) = metadata else { return Ok(false) };
        Ok(self.is_foreign_group(metadata.gid())? && access(directory, Access::WRITE_OK).is_ok())
    }
}
