//! Renames a directory, or links a file, between a staged and an unstaged directory.

use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

use respare_output_client::protocol::PathCall;
use respare_publisher::attributes::{copy_file, copy_inherited_attributes};
use respare_publisher::directory::{list_directory, read_marker};
use respare_publisher::error::{IoContext, Result, refuse};
use respare_publisher::name::OutputName;
use respare_publisher::order::NameEvent;
use respare_publisher::remote::find_mount;
use rustix::fs::{Access, access};

use crate::directory_times::set_modification_time;
use crate::location::{LocatedCall, Location, ResolvedPath};
use crate::workspace::Workspace;

fn is_real_directory(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|entry| entry.is_dir())
}

impl Location {
    /// An unstaged path gives the absolute name that it would have if it were staged.
    fn convert_to_name(&self) -> Result<OutputName> {
        match self {
            Self::Staged { name, .. } => Ok(name.clone()),
            Self::Unstaged(path, _) => OutputName::from_path(path).ok_or(refuse(libc::EINVAL)),
        }
    }

    fn join_child(&self, child: &OsString) -> Result<Self> {
        let path = self.convert_to_name()?.as_path().join(child);
        Ok(match *self {
            Self::Staged { is_in_output_directory, .. } => Self::Staged {
                name: OutputName::from_path(&path).ok_or(refuse(libc::EINVAL))?,
                is_in_output_directory,
            },
            Self::Unstaged(_, policy) => Self::Unstaged(path, policy),
        })
    }
}

impl Workspace {
    /// Returns the names in the directory `location`; none if it is no readable directory.
    fn list_child_names(&self, location: &Location) -> Result<Vec<OsString>> {
        let paths = match location {
            Location::Staged { name, .. }
                if self.find_entry(name)?.is_some_and(|entry| entry.metadata.is_dir()) =>
            {
                self.list_entries(name)?.iter().map(|(child, _)| child.as_path().into()).collect()
            }
            Location::Unstaged(path, _)
                if is_real_directory(path) && access(path, Access::READ_OK).is_ok() =>
            {
                list_directory(path)?
            }
            _ => Vec::new(),
        };
        Ok(paths.iter().filter_map(|path| Some(path.file_name()?.into())).collect())
    }

    /// Returns the old and the new location of each entry below `source`, a directory before its entries.
    fn list_descendants(
        &self,
        source: &Location,
        target: &Location,
    ) -> Result<Vec<(Location, Location)>> {
        let mut moves = Vec::new();
        for child in self.list_child_names(source)? {
            let (source, target) = (source.join_child(&child)?, target.join_child(&child)?);
            let descendants = self.list_descendants(&source, &target)?;
            moves.extend([(source, target)].into_iter().chain(descendants));
        }
        Ok(moves)
    }

    /// Returns the rename of each entry that `call` moves between a staged and an unstaged directory
    /// together with its source.
    pub fn list_implied_renames(
        &self,
        call: &PathCall,
        LocatedCall { source, target }: &LocatedCall,
    ) -> Result<Vec<LocatedCall>> {
        let moves = match (call, source) {
            (PathCall::Rename { .. }, Some(source))
                if source.location.get_name().xor(target.location.get_name()).is_some() =>
            {
                self.list_descendants(&source.location, &target.location)?
            }
            _ => Vec::new(),
        };
        let resolve = |location| ResolvedPath { location, entry: None, is_redirected: false };
        let locate = |(old, new)| LocatedCall { source: Some(resolve(old)), target: resolve(new) };
        Ok(moves.into_iter().map(locate).collect())
    }

    /// Returns whether the entry at `location` can be moved, and for a directory, its entries one by one.
    fn is_transferable(&self, location: &Location) -> Result<bool> {
        Ok(match location {
            Location::Staged { name, .. } => {
                !name.is_root() && self.find_entry(name)?.is_some_and(|it| !it.is_special_file())
            }
            Location::Unstaged(path, _) => {
                path.is_symlink()
                    || path.is_file() && access(path, Access::READ_OK).is_ok()
                    || path.is_dir()
                        && access(path, Access::READ_OK | Access::WRITE_OK | Access::EXEC_OK).is_ok()
                        && find_mount(path)? == find_mount(&path.join(".."))?
                        // A link can have led the program there, which stages its files.
                        && self.find_staged(&location.convert_to_name()?)?.is_none()
            }
        })
    }

    /// Renames the directory `source` to `target`, of which one is staged. All that can be refused comes
    /// before the first change.
    pub fn transfer_directory(&mut self, source: &Location, target: &Location) -> Result<()> {
        let (source_name, target_name) = (source.convert_to_name()?, target.convert_to_name()?);
        let root = self.get_launch_directory();
        let source_path = root.join(source_name.as_path());
        if root.join(target_name.as_path()).starts_with(&source_path) {
            return Err(refuse(libc::EINVAL));
        } else if [root, &self.directory.root].iter().any(|root| root.starts_with(&source_path)) {
            return Err(refuse(libc::EBUSY));
        } else if !self.list_child_names(target)?.is_empty() {
            return Err(refuse(libc::ENOTEMPTY));
        }
        let moves = self.list_descendants(source, target)?;
        for location in moves.iter().map(|(old, _)| old).chain([source]) {
            if !self.is_transferable(location)? {
                return Err(refuse(libc::EXDEV));
            }
        }
        source.get_name().map_or(Ok(()), |name| self.prepare_tree_move(name))?;
        match target {
            Location::Staged { name, .. } if self.find_entry(name)?.is_some() => {
                self.remove_entry(name, true)?
            }
            Location::Unstaged(path, _) if is_real_directory(path) => {
                fs::remove_dir(path).context("remove", path)?
            }
            _ => {}
        }
        self.transfer_tree(source, target)?;
        self.log_directory_rename(&source_name, &target_name)
    }

    fn transfer_tree(&mut self, source: &Location, target: &Location) -> Result<()> {
        let (old_path, mode) = match source {
            Location::Staged { name, .. }
                if self.find_entry(name)?.is_some_and(|entry| entry.metadata.is_dir()) =>
            {
                (self.stage_directory(name)?, self.take_directory_mode(name)?)
            }
            Location::Unstaged(path, _) if is_real_directory(path) => {
                (path.clone(), path.metadata().context("inspect", path)?.permissions().mode())
            }
            _ => {
                self.move_entry(source, target, false)?;
                return target.get_name().map_or(Ok(()), |name| self.record_unsealed_copy(name));
            }
        };
        let modification_time = self.read_modification_time(source.get_name(), &old_path)?;
        let path = match target {
            Location::Staged { name, .. } => {
                let path = self.create_entry(name, true, NameEvent::Replace)?;
                self.replace_identity(name, None).map(|()| path)?
            }
            Location::Unstaged(path, _) => path.clone(),
        };
        fs::create_dir(&path).context("create", &path)?;
        copy_inherited_attributes(&old_path, &path);
        for child in self.list_child_names(source)? {
            self.transfer_tree(&source.join_child(&child)?, &target.join_child(&child)?)?;
        }
        set_modification_time(&path, modification_time)?;
        fs::set_permissions(&path, Permissions::from_mode(mode)).context("create", &path)?;
        match source.get_name() {
            Some(name) => self.remove_entry(name, true),
            None => self.remove_imported_directory(&old_path, modification_time),
        }
    }

    /// Gives the unstaged `target` a copy of the staged `source`, as a link between staged names does.
    pub fn link_staged_file(&self, source: &OutputName, target: &Path) -> Result<()> {
        let entry = self.find_entry(source)?.ok_or(refuse(libc::ENOENT))?;
        if self.find_parent_mount(source)? != find_mount(target)? || entry.is_special_file() {
            return Err(refuse(libc::EXDEV));
        } else if entry.metadata.is_dir() {
            return Err(refuse(libc::EPERM));
        }
        let entry = self.find_linked_content(source, entry)?;
        let result = match entry.metadata.is_symlink() {
            true => symlink(read_marker(&entry.path)?.unwrap_or_default(), target),
            false => {
                File::create_new(target).and_then(|_| copy_file(&entry.path, target)).map(drop)
            }
        };
        result.context("create", target)
    }
}
