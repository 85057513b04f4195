//! Changes a temporary entry through a descriptor of its directory, so that a symbolic link which another process
//! creates after the check of the ancestors cannot redirect the change. Staging sees the calls that change an entry.

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use respare_output_client::protocol::RESTORED_FILE_PREFIX;
use rustix::fs::{self, AtFlags, FileType, Mode, OFlags, RenameFlags, Stat};
use rustix::io::Errno;
use tempfile::NamedTempFile;

use super::get_file_id;
use crate::ownership::open_directly;

pub struct EntryHandle {
    directory: OwnedFd,
    directory_path: PathBuf,
    name: OsString,
}

impl EntryHandle {
    /// Follows the symbolic links among the ancestors of `path`.
    pub fn open(path: &Path) -> io::Result<Self> {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(ErrorKind::InvalidInput)?;
        let directory = open_directly(parent, OFlags::PATH | OFlags::DIRECTORY)?;
        Ok(Self { directory, directory_path: parent.into(), name: name.into() })
    }

    /// Returns whether the path of the directory still leads to it.
    pub fn is_current(&self) -> io::Result<bool> {
        let current = open_directly(&self.directory_path, OFlags::PATH | OFlags::DIRECTORY)?;
        Ok(get_file_id(&fs::fstat(current)?) == get_file_id(&fs::fstat(&self.directory)?))
    }

    /// Opens the entry without staging.
    pub fn open_directly(&self, flags: OFlags) -> io::Result<OwnedFd> {
        let directory = format!("/proc/self/fd/{}", self.directory.as_raw_fd());
        open_directly(&Path::new(&directory).join(&self.name), flags)
    }

    pub fn find_status(&self) -> Option<Stat> {
        fs::statat(&self.directory, &self.name, AtFlags::SYMLINK_NOFOLLOW).ok()
    }

    pub fn find_type(&self) -> Option<FileType> {
        self.find_status().map(|status| FileType::from_raw_mode(status.st_mode))
    }

    pub fn remove_file(&self) -> io::Result<()> {
        Ok(fs::unlinkat(&self.directory, &self.name, AtFlags::empty())?)
    }

    pub fn remove_directory(&self) -> io::Result<()> {
        Ok(fs::unlinkat(&self.directory, &self.name, AtFlags::REMOVEDIR)?)
    }

    pub fn set_mode(&self, mode: u32) -> io::Result<()> {
        Ok(fs::chmodat(&self.directory, &self.name, Mode::from_raw_mode(mode), AtFlags::empty())?)
    }

    pub fn create_directory(&self, mode: u32) -> io::Result<()> {
        Ok(fs::mkdirat(&self.directory, &self.name, Mode::from_raw_mode(mode))?)
    }

    pub fn create_symbolic_link(&self, target: &Path) -> io::Result<()> {
        Ok(fs::symlinkat(target, &self.directory, &self.name)?)
    }

    /// `mode` includes the file type.
    pub fn create_special_file(&self, mode: u32) -> io::Result<()> {
        let (file_type, mode) = (FileType::from_raw_mode(mode), Mode::from_raw_mode(mode));
        Ok(fs::mknodat(&self.directory, &self.name, file_type, mode, 0)?)
    }

    pub fn create_hard_link(&self, source: &Self) -> io::Result<()> {
        self.link_name(source, self.name.as_ref())
    }

    fn link_name(&self, source: &Self, name: &Path) -> io::Result<()> {
        Ok(fs::linkat(&source.directory, &source.name, &self.directory, name, AtFlags::empty())?)
    }

    /// Calls `create` with a new name in the directory.
    fn create_sibling<T>(
        &self,
        create: impl Fn(&Path) -> io::Result<T>,
    ) -> io::Result<NamedTempFile<T>> {
        let create = |path: &Path| create(path.file_name().unwrap_or_default().as_ref());
        tempfile::Builder::new().prefix(RESTORED_FILE_PREFIX).make_in(&self.directory_path, create)
    }

    /// Creates an empty file for [`Self::rename_sibling`].
    pub fn create_sibling_file(&self) -> io::Result<NamedTempFile> {
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        self.create_sibling(|name| {
            Ok(fs::openat(&self.directory, name, flags, Mode::RUSR | Mode::WUSR)?.into())
        })
    }

    /// Creates a hard link to `source` for [`Self::rename_sibling`].
    pub fn create_sibling_link(&self, source: &Self) -> io::Result<NamedTempFile<()>> {
        self.create_sibling(|name| self.link_name(source, name))
    }

    /// Gives `sibling` the name of the entry. Without `may_replace`, it fails if the entry exists.
    pub fn rename_sibling<T>(
        &self,
        sibling: &mut NamedTempFile<T>,
        may_replace: bool,
    ) -> io::Result<()> {
        let (directory, name) = (&self.directory, sibling.path().file_name().unwrap_or_default());
        if may_replace {
            fs::renameat(directory, name, directory, &self.name)?;
        } else {
            match fs::renameat_with(directory, name, directory, &self.name, RenameFlags::NOREPLACE)
            {
                // NFS lacks that flag. The drop of `sibling` removes its first name.
                Err(Errno::INVAL | Errno::NOSYS) => {
                    return Ok(fs::linkat(
                        directory,
                        name,
                        directory,
                        &self.name,
                        AtFlags::empty(),
                    )?);
                }
                result => result?,
            }
        }
        sibling.disable_cleanup(true);
        Ok(())
    }
}
