//! Renames a staged directory, entry by entry. All that can fail or wait comes before the first change.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use respare_publisher::attributes::copy_inherited_attributes;
use respare_publisher::error::{IoContext, Result, refuse};
use respare_publisher::name::OutputName;
use respare_publisher::order::NameEvent;

use crate::directory_times::set_modification_time;
use crate::location::Location;
use crate::path_status::may_be_writable;
use crate::workspace::{Access, Layer, Workspace};

impl Workspace {
    pub fn move_directory(&mut self, source: &OutputName, target: &OutputName) -> Result<()> {
        if target.as_path().starts_with(source.as_path()) {
            return Err(refuse(libc::EINVAL));
        }
        if source.is_root()
            || source.is_outside() && self.directory.root.starts_with(source.as_path())
        {
            return Err(refuse(libc::EBUSY));
        }
        self.prepare_entry_change(source)?;
        self.prepare_entry_change(target)?;
        let is_replacing = self.find_entry(target)?.is_some();
        if is_replacing {
            self.check_removal(target, true)?;
        }
        self.prepare_tree_move(source)?;
        if is_replacing {
            self.remove_entry(target, true)?;
        }
        self.move_tree(source, target)?;
        self.log_directory_rename(source, target)
    }

    /// Does all that can fail before the entries below `name` are moved.
    pub fn prepare_tree_move(&mut self, name: &OutputName) -> Result<()> {
        let mut opened_names = Vec::new();
        self.copy_up_tree(name, &mut opened_names).or_else(|error| {
            opened_names.iter().rev().try_for_each(|name| self.restore_directory_mode(name))?;
            Err(error)
        })
    }

    /// Gives each file below `name` a current working copy. A rename needs no permission there, so this
    /// makes the directories writable, and adds them to `opened_names`.
    fn copy_up_tree(
        &mut self,
        name: &OutputName,
        opened_names: &mut Vec<OutputName>,
    ) -> Result<()> {
        self.refresh_directory_mode(name)?;
        self.add_owner_permissions(name)?;
        opened_names.push(name.clone());
        self.reveal_recreated_entries(name)?;
        let entries = self.list_entries(name)?;
        // The publisher could not remove these entries.
        if let Some(published) = self.find_published(name)?.filter(|_| !entries.is_empty())
            && published.metadata.is_dir()
            && published.metadata.uid() != rustix::process::geteuid().as_raw()
            && !may_be_writable(&published.path)
        {
            return Err(refuse(libc::EACCES));
        }
        for (child, _) in entries {
            self.refresh_entry(&child, self.find_current_entry(&child)?.as_ref(), true)?;
            self.complete_working_copy(&child, u64::MAX)?;
            let Some(entry) = self.find_entry(&child)? else { continue };
            if entry.metadata.is_dir() {
                self.copy_up_tree(&child, opened_names)?;
            } else {
                self.copy_up_for_rename(&child, &entry, true)?;
                if entry.layer != Layer::Staged && entry.metadata.is_file() {
                    self.record_access(&child, Access::Logged)?;
                    self.record_copy(&child, &entry)?;
                }
            }
        }
        Ok(())
    }

    fn move_tree(&mut self, source: &OutputName, target: &OutputName) -> Result<()> {
        let old_path = self.stage_directory(source)?;
        let modification_time = self.read_modification_time(Some(source), &old_path)?;
        let mode = self.take_directory_mode(source)?;
        let path = self.create_entry(target, true, NameEvent::Replace)?;
        self.replace_identity(target, Some(source))?;
        self.directory.create_staging_directory(&path)?;
        copy_inherited_attributes(&old_path, &path);
        for (child, entry) in self.list_entries(source)? {
            let moved = target.as_path().join(child.as_path().file_name().unwrap_or_default());
            let moved = OutputName::from_path(&moved).ok_or(refuse(libc::EINVAL))?;
            if entry.metadata.is_dir() {
                self.move_tree(&child, &moved)?;
                continue;
            }
            self.follow_split_link(&child, &moved)?;
            let [child, moved] =
                [child, moved].map(|name| Location::Staged { name, is_in_output_directory: false });
            self.move_entry(&child, &moved, false)?;
            moved.get_name().map_or(Ok(()), |name| self.record_unsealed_copy(name))?;
        }
        set_modification_time(&path, modification_time)?;
        fs::set_permissions(&path, Permissions::from_mode(mode)).context("create", &path)?;
        self.remove_entry(source, true)
    }
}
