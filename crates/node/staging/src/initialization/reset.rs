//! Ends a repeated initialization: the generation then sees the files of the epoch that it resumes.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;

use respare_publisher::directory::remove_tree_if_present;
use respare_publisher::error::{IoContext, Result};
use respare_publisher::name::OutputName;

use crate::rounds::Usages;
use crate::sealer::reset_names;
use crate::workspace::{Access, Entry, Workspace};

impl Workspace {
    /// Call it once all workers have reset their names, for which they need writable directories.
    pub fn finish_repetition(&mut self) -> Result<()> {
        self.initialization.is_repeating = false;
        for name in std::mem::take(&mut self.initialization.changed_directories) {
            if let Some(mode) = self.find_read_only_mode(&name)?
                && let Some(entry) = self.find_staged(&name)?.filter(|it| it.metadata.is_dir())
            {
                fs::set_permissions(&entry.path, Permissions::from_mode(mode))
                    .context("change", &entry.path)?;
                self.remove_directory_mode(&name)?;
            }
        }
        Ok(())
    }

    /// Runs before the reset's round.
    pub fn record_changed_directories(&mut self) {
        let names = self.accesses.keys().cloned();
        let names =
            names.flat_map(|name| std::iter::successors(Some(name), OutputName::get_parent));
        self.initialization.changed_directories = names.filter(|name| !name.is_root()).collect();
    }

    /// Undoes what the repeated initialization did to `usages`, the names that this worker owns.
    pub fn reset_initialization(&mut self, mut usages: Usages) -> Result<()> {
        self.initialization.is_repeating = false;
        let mut removed_directories = BTreeSet::new();
        for (name, usage) in usages.iter_mut().filter(|(_, usage)| usage.access != Access::Read) {
            let is_directory = self.find_staged(name)?.is_some_and(|entry| entry.metadata.is_dir());
            let directory = if is_directory { Some(name.clone()) } else { name.get_parent() };
            if let Some(directory) = self.find_removed_ancestor(directory)? {
                // The owner of another entry may be removing the directory.
                usage.is_open = false;
                removed_directories.insert(directory);
            } else if let Some(lower) = self.find_lower_directory(name)? {
                usage.is_open &= is_directory;
                if is_directory && !name.is_root() {
                    self.reset_directory_attributes(name, &lower)?;
                }
            }
        }
        reset_names(self, &usages)?;
        for name in removed_directories {
            match remove_tree_if_present(&self.get_staged_path(&name)) {
                // On NFS, a removed file that is still open stays under a hidden name.
                Err(error) if error.get_io_kind() == Some(ErrorKind::DirectoryNotEmpty) => {}
                result => result?,
            }
        }
        Ok(())
    }

    fn find_lower_directory(&self, name: &OutputName) -> Result<Option<Entry>> {
        Ok(self.find_lower(name)?.filter(|entry| entry.metadata.is_dir()))
    }

    /// Returns the outermost of `directory` and its ancestors that the first initialization knew, and
    /// that the resumed epoch lacks.
    fn find_removed_ancestor(&self, directory: Option<OutputName>) -> Result<Option<OutputName>> {
        let Some(record) = &self.initialization.record else { return Ok(None) };
        let mut removed = None;
        for name in std::iter::successors(directory, OutputName::get_parent) {
            if name.is_root() || self.find_lower_directory(&name)?.is_some() {
                break;
            } else if record.read_state(&name)?.is_some() {
                removed = Some(name);
            }
        }
        Ok(removed)
    }
}
