//! Files and devices that a restore opens by their path.

use std::ffi::{CString, OsStr};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fmt, fs, io};

use respare_output_client::open_files::{MAX_SMALL_FILE_BYTES, is_hidden_by_nfs};
use respare_rank_ipc::{ReferencedFile, file_time};
use rustix::fs::{FileType, OFlags, Stat, major, minor};
use serde::{Deserialize, Serialize};

use super::locks::{self, Lock};
use super::script::SavedScript;
use super::{Description, OpenDescriptor, generated_file};
use crate::error::{Context, Obstacle, check_result};
use crate::locations::{Location, Locations};

/// The minor numbers of null, zero, full, random and urandom, whose major number is 1.
const STATELESS_DEVICES: [u32; 5] = [3, 5, 7, 8, 9];

/// A path that need not be UTF-8.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedPath(#[serde(with = "serde_bytes")] Vec<u8>);

impl SavedPath {
    pub fn new(path: &Path) -> Self {
        Self(path.as_os_str().as_bytes().into())
    }

    pub fn as_path(&self) -> &Path {
        Path::new(OsStr::from_bytes(&self.0))
    }

    /// Opens what the program sees at the path. Staging maps any generation's directory to the
    /// current one.
    pub fn open_staged(&self, flags: OFlags) -> io::Result<OwnedFd> {
        let (path, flags) = (CString::new(self.0.clone())?, (flags | OFlags::CLOEXEC).bits());
        // SAFETY: `path` is terminated, and a successful call returns a new descriptor.
        unsafe {
            let number = check_result(libc::open(path.as_ptr(), flags as i32, 0o666))?;
            Ok(OwnedFd::from_raw_fd(number))
        }
    }

    /// Opens the path without staging, which hides an input that the program has removed.
    pub fn open_directly(&self, flags: OFlags) -> io::Result<OwnedFd> {
        crate::ownership::open_directly(self.as_path(), flags)
    }

    pub fn add_to_error(&self, error: io::Error) -> io::Error {
        io::Error::new(error.kind(), format!("{}: {error}", self.as_path().display()))
    }
}

/// Serializes a `PathBuf` as a [`SavedPath`].
pub mod path_bytes {
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(path: &Path, serializer: S) -> Result<S::Ok, S::Error> {
        SavedPath::new(path).serialize(serializer)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<PathBuf, D::Error> {
        SavedPath::deserialize(deserializer).map(|path| path.as_path().into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileVersion {
    pub size_bytes: u64,
    /// Seconds and nanoseconds.
    pub modification_time: (i64, i64),
}

impl FileVersion {
    pub fn new(status: &Stat) -> Self {
        let modification_time = (status.st_mtime, status.st_mtime_nsec as i64);
        Self { size_bytes: status.st_size as u64, modification_time }
    }

    pub fn get_modification_time(&self) -> SystemTime {
        let (seconds, nanoseconds) = self.modification_time;
        file_time::convert_timespec(seconds, nanoseconds as u32)
    }
}

impl fmt::Display for FileVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (size_bytes, (seconds, nanoseconds)) = (self.size_bytes, self.modification_time);
        write!(formatter, "{size_bytes} bytes and modification time {seconds}.{nanoseconds:09}")
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Origin {
    /// Staging restores its content. With `needs_working_copy` a reader must see later writes, or
    /// a lock needs an inode that no earlier generation has open.
    Output {
        needs_working_copy: bool,
    },
    Input(FileVersion),
    /// Like an input, but staging decides whether a restored reader gets a working copy.
    LargeOutput(FileVersion),
    Unprotected,
    /// A device, or a file of `/proc` or `/sys`. The offset in a text is at its start or end.
    Generated {
        is_text: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamedFile {
    path: SavedPath,
    origin: Origin,
    script: Option<SavedScript>,
}

pub fn is_stateless_device(descriptor: &OpenDescriptor) -> bool {
    let device = descriptor.status.st_rdev;
    descriptor.get_type() == FileType::CharacterDevice
        && major(device) == 1
        && STATELESS_DEVICES.contains(&minor(device))
}

/// Returns whether the kernel's path of `descriptor` still leads to it.
pub fn is_linked(descriptor: &OpenDescriptor) -> bool {
    is_path_linked(&descriptor.path, descriptor.status.st_ino)
}

pub fn is_path_linked(path: &Path, inode: u64) -> bool {
    let name = path.file_name().unwrap_or_default().as_bytes();
    let has_same_inode = |status: Stat| status.st_ino == inode;
    !is_hidden_by_nfs(path)
        && (!name.ends_with(b" (deleted)") || rustix::fs::stat(path).is_ok_and(has_same_inode))
}

/// Returns the path of a file of `/proc` or `/sys` that has the same meaning in another process.
pub fn translate_generated_path(descriptor: &OpenDescriptor) -> Result<PathBuf, Obstacle> {
    let own_directory = format!("/proc/{}", rustix::process::getpid().as_raw_pid());
    let is_process_id = |name: &OsStr| name.as_bytes().iter().all(u8::is_ascii_digit);
    match descriptor.path.strip_prefix(own_directory) {
        Ok(name) if !name.iter().any(is_process_id) => Ok(Path::new("/proc/self").join(name)),
        Err(_) if !descriptor.path.iter().nth(2).is_some_and(is_process_id) => {
            Ok(descriptor.path.clone())
        }
        _ => Err(descriptor.refuse("which belongs to a thread or to another process")),
    }
}

/// See `ProcessAudit::describe_input`.
pub fn describe_input(path: &Path, locations: &Locations) -> Result<Vec<ReferencedFile>, Obstacle> {
    // Closing another kind of descriptor would release the application's POSIX locks.
    let file = SavedPath::new(path).open_staged(OFlags::PATH).context("open an input")?;
    let status = rustix::fs::fstat(&file).context("inspect an input")?;
    let descriptor =
        OpenDescriptor::inspect(file.as_raw_fd(), status).context("inspect an input")?;
    if descriptor.get_type() != FileType::RegularFile {
        return Ok(Vec::new());
    }
    let file = NamedFile::capture(&[&descriptor], &[], locations)?;
    let Some(input) = file.and_then(|file| file.describe_input()) else { return Ok(Vec::new()) };
    // The user can replace a symbolic link in `path`, unless only staging shows it.
    let alias = ReferencedFile { path: path.into(), ..input.clone() };
    let has_alias = alias != input && path.is_absolute() && alias.is_unchanged();
    Ok([input].into_iter().chain(has_alias.then_some(alias)).collect())
}

impl NamedFile {
    /// Returns `None` if the image must hold the content. `group` has one inode.
    pub fn capture(
        group: &[&OpenDescriptor],
        locks: &[&Lock],
        locations: &Locations,
    ) -> Result<Option<Self>, Obstacle> {
        let first = group[0];
        let mut path = SavedPath::new(&first.path);
        // If not, the program has replaced or removed the file, and that is not published yet.
        let is_visible = || {
            let metadata = fs::metadata(&first.path);
            metadata.is_ok_and(|entry| [entry.dev(), entry.ino()] == first.get_inode())
        };
        let version = FileVersion::new(&first.status);
        let origin = match locations.classify_path(&first.path) {
            _ if is_stateless_device(first) => Origin::Generated { is_text: false },
            _ if !is_linked(first) => return Ok(None),
            Location::NodeLocal => return Ok(None),
            Location::Output { is_published } => {
                if is_published && !is_visible() {
                    return Ok(None);
                }
                let needs_working_copy = !is_published || !locks.is_empty();
                if needs_working_copy
                    || !locations.is_older_than_job(version.get_modification_time())
                {
                    // Where files are published in the launch directory, this is how an input appears.
                    let origin =
                        match !needs_working_copy && first.get_type() == FileType::RegularFile {
                            true if version.size_bytes > MAX_SMALL_FILE_BYTES => {
                                Origin::LargeOutput(version)
                            }
                            true => Origin::Input(version),
                            false => Origin::Output { needs_working_copy },
                        };
                    return Self::attach_script(path, origin, group).map(Some);
                }
                Origin::Input(version)
            }
            Location::Input if locations.is_published_in_place(&first.path) && !is_visible() => {
                return Ok(None);
            }
            Location::Input => Origin::Input(version),
            Location::Unprotected => Origin::Unprotected,
            Location::Generated => {
                path = SavedPath::new(&translate_generated_path(first)?);
                Origin::Generated { is_text: generated_file::check_offsets(group)? }
            }
        };
        locks::check_shared(group, locks)?;
        Self::attach_script(path, origin, group).map(Some)
    }

    fn attach_script(
        path: SavedPath,
        origin: Origin,
        group: &[&OpenDescriptor],
    ) -> Result<Self, Obstacle> {
        let script = match origin {
            Origin::Input(_) => SavedScript::capture(group).context("read a script")?,
            _ => None,
        };
        Ok(Self { path, origin, script })
    }

    /// Returns a file of the output directory that only a mapping refers to.
    pub fn from_output_path(path: &Path) -> Self {
        Self {
            path: SavedPath::new(path),
            origin: Origin::Output { needs_working_copy: true },
            script: None,
        }
    }

    /// Makes an input that has changed since the cut refer to the result of `find_first_version`. A shell
    /// keeps its script open, and reads the rest after the program.
    pub fn redirect_edited_script(
        &mut self,
        find_first_version: impl Fn(&Path) -> Option<PathBuf>,
    ) {
        let (Origin::Input(saved_version), None) = (&self.origin, &self.script) else { return };
        let saved_version = *saved_version;
        let read_version = |path: &SavedPath| {
            Some(FileVersion::new(&rustix::fs::fstat(path.open_directly(OFlags::PATH).ok()?).ok()?))
        };
        if read_version(&self.path) != Some(saved_version)
            && let Some(path) =
                find_first_version(self.path.as_path()).map(|it| SavedPath::new(&it))
            && let Some(version) =
                read_version(&path).filter(|it| it.size_bytes == saved_version.size_bytes)
        {
            *self = Self { path, origin: Origin::Input(version), script: None };
        }
    }

    pub fn restore(&self, descriptions: &[Description]) -> io::Result<()> {
        let restore_description = |description: &Description| {
            let file = self.open(description.get_flags()).or_else(|error| {
                self.script.as_ref().ok_or(error)?.open_copy(description.get_flags())
            })?;
            if matches!(self.origin, Origin::Generated { is_text: true }) && description.offset != 0
            {
                if !description.get_flags().contains(OFlags::WRONLY) {
                    generated_file::skip_text(&file)?;
                }
                return description.install(file);
            }
            description.install_at_offset(file)
        };
        let result = descriptions.iter().try_for_each(restore_description);
        result.map_err(|error| self.path.add_to_error(error))
    }

    /// Returns `None` unless [`Self::open`] needs a certain version.
    pub fn describe_input(&self) -> Option<ReferencedFile> {
        let (Origin::Input(version) | Origin::LargeOutput(version)) = self.origin else {
            return None;
        };
        Some(ReferencedFile {
            path: self.path.as_path().into(),
            size_bytes: version.size_bytes,
            modified_at: version.get_modification_time(),
        })
    }

    pub fn open(&self, flags: OFlags) -> io::Result<OwnedFd> {
        let is_writable = flags.intersects(OFlags::WRONLY | OFlags::RDWR);
        match self.origin {
            Origin::Output { needs_working_copy } => {
                if needs_working_copy && !is_writable {
                    self.open_despite_mode(OFlags::RDWR)?;
                }
                self.open_despite_mode(flags)
            }
            Origin::Input(saved_version) | Origin::LargeOutput(saved_version) => {
                let file = match self.origin {
                    Origin::Input(_) => self.path.open_directly(flags)?,
                    _ => self.path.open_staged(flags)?,
                };
                let version = FileVersion::new(&rustix::fs::fstat(&file)?);
                if version != saved_version {
                    return Err(io::Error::other(format!(
                        "this input had {saved_version} at the checkpoint, and now has {version}"
                    )));
                }
                Ok(file)
            }
            Origin::Unprotected if is_writable => self.path.open_staged(flags | OFlags::CREATE),
            Origin::Unprotected | Origin::Generated { .. } => self.path.open_directly(flags),
        }
    }

    /// A descriptor keeps its access after the file's mode has stopped granting it.
    fn open_despite_mode(&self, flags: OFlags) -> io::Result<OwnedFd> {
        match self.path.open_staged(flags) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                let path = self.path.as_path();
                let permissions = fs::metadata(path)?.permissions();
                fs::set_permissions(path, fs::Permissions::from_mode(permissions.mode() | 0o600))?;
                let file = self.path.open_staged(flags);
                fs::set_permissions(path, permissions).and(file)
            }
            result => result,
        }
    }
}
