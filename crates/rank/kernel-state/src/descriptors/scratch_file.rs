//! Files whose content is part of the image: those without a name, and those of one node.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

use bytesize::ByteSize;
use respare_output_client::protocol::RESTORED_FILE_PREFIX;
use rustix::buffer::spare_capacity;
use rustix::fs::{MemfdFlags, Mode, OFlags, SealFlags, Timespec, Timestamps};
use serde::{Deserialize, Serialize};

use super::file::{FileVersion, SavedPath, is_linked};
use super::locks::{self, Lock};
use super::{Description, OpenDescriptor, reopen_descriptor};
use crate::error::{Context, Obstacle};
use crate::locations::{Location, Locations};

/// Every cut copies the whole content.
const MAX_CONTENT_SIZE: ByteSize = ByteSize::gib(4);
/// The kernel takes the times of files from a coarse clock.
const MAX_TIMESTAMP_LAG: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Placement {
    Memory {
        name: SavedPath,
        seals: u32,
    },
    /// The former directory, if the file was in a temporary one.
    Unlinked(Option<SavedPath>),
    /// With `is_shareable` the rank does not change the file, and other ranks can have it open.
    Named {
        path: SavedPath,
        is_shareable: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScratchFile {
    placement: Placement,
    mode: u32,
    version: FileVersion,
    #[serde(with = "serde_bytes")]
    content: Vec<u8>,
}

fn read_content(file: impl AsFd, size_bytes: usize) -> io::Result<Vec<u8>> {
    let mut content = Vec::new();
    content.try_reserve_exact(size_bytes)?;
    while content.len() < size_bytes {
        let offset = content.len() as u64;
        if rustix::io::pread(&file, spare_capacity(&mut content), offset)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(content)
}

impl ScratchFile {
    /// `group` has one inode.
    pub fn capture(
        group: &[&OpenDescriptor],
        locks: &[&Lock],
        locations: &Locations,
    ) -> Result<Self, Obstacle> {
        let first = group[0];
        let location = locations.classify_path(&first.path);
        let version = FileVersion::new(&first.status);
        if version.size_bytes > MAX_CONTENT_SIZE.as_u64() {
            return Err(first.refuse(&format!(
                "a scratch file of more than {MAX_CONTENT_SIZE}; give it a name in the launch \
                 directory"
            )));
        }
        let size_bytes = version.size_bytes as usize;
        let reader = group.iter().find(|descriptor| {
            descriptor.is_readable() && !descriptor.flags.contains(OFlags::DIRECT)
        });
        let content = match reader {
            Some(reader) => read_content(reader, size_bytes),
            // Closing the second descriptor would release them.
            None if !locks.is_empty() => {
                return Err(first.refuse("a locked write-only scratch file"));
            }
            None => reopen_descriptor(first, OFlags::RDONLY)
                .and_then(|reader| read_content(reader, size_bytes)),
        };
        let content = content.context(format_args!("read {}", first.path.display()))?;
        let is_named = is_linked(first) && !matches!(location, Location::Output { .. });
        // Fortran opens even its inputs for writing.
        let is_input = is_named
            && locks.is_empty()
            && version.get_modification_time() + MAX_TIMESTAMP_LAG < locations.first_start_time;
        let writer = group.iter().find(|descriptor| descriptor.is_writable());
        if writer.is_some_and(|writer| !is_input && locks::has_other_holder(writer, locks)) {
            return Err(first.refuse("a scratch file that another process also writes"));
        }
        let placement = if is_named {
            let is_shareable = is_input || writer.is_none() && locks.is_empty();
            Placement::Named { path: SavedPath::new(&first.path), is_shareable }
        } else if let Some(name) = parse_memory_file_name(&first.path) {
            let seals = rustix::fs::fcntl_get_seals(first).context("read the seals of a memfd")?;
            Placement::Memory { name: SavedPath::new(name), seals: seals.bits() }
        } else {
            let is_local = location == Location::NodeLocal;
            Placement::Unlinked(first.path.parent().filter(|_| is_local).map(SavedPath::new))
        };
        Ok(Self { placement, mode: first.status.st_mode & 0o7777, version, content })
    }

    pub fn restore(&self, descriptions: &[Description]) -> io::Result<()> {
        let file = self.create()?;
        for description in descriptions {
            description.install_at_offset(reopen_descriptor(&file, description.get_flags())?)?;
        }
        self.restore_attributes(&file)
    }

    fn create(&self) -> io::Result<File> {
        let mut file = match &self.placement {
            Placement::Memory { name, .. } => {
                let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
                rustix::fs::memfd_create(name.as_path(), flags)?.into()
            }
            Placement::Unlinked(directory) => {
                let directory = directory.as_ref().map(SavedPath::as_path);
                directory
                    .filter(|path| path.is_dir())
                    .map_or_else(tempfile::tempfile, tempfile::tempfile_in)?
            }
            Placement::Named { path, is_shareable } => {
                return self
                    .create_named(path, *is_shareable)
                    .map_err(|error| path.add_to_error(error));
            }
        };
        file.write_all(&self.content)?;
        Ok(file)
    }

    /// Replaces the inode, which a paused rank of an earlier generation can still write.
    fn create_named(&self, path: &SavedPath, is_shareable: bool) -> io::Result<File> {
        let open_equal_file = || {
            let file =
                File::from(path.open_directly(OFlags::RDONLY).ok().filter(|_| is_shareable)?);
            let is_equal = FileVersion::new(&rustix::fs::fstat(&file).ok()?) == self.version
                && read_content(&file, self.content.len()).ok()? == self.content;
            is_equal.then_some(file)
        };
        if let Some(file) = open_equal_file() {
            return Ok(file);
        }
        let directory = path.as_path().parent().unwrap_or(Path::new("/"));
        fs::create_dir_all(directory)?;
        let mut file = tempfile::NamedTempFile::with_prefix_in(RESTORED_FILE_PREFIX, directory)?;
        file.write_all(&self.content)?;
        if is_shareable {
            self.restore_attributes(file.as_file())?;
        }
        match file.persist_noclobber(path.as_path()) {
            Ok(file) => Ok(file),
            Err(error) => {
                open_equal_file().map_or_else(|| Ok(error.file.persist(path.as_path())?), Ok)
            }
        }
    }

    fn restore_attributes(&self, file: &File) -> io::Result<()> {
        let status = rustix::fs::fstat(file)?;
        if FileVersion::new(&status) != self.version {
            let (tv_sec, tv_nsec) = self.version.modification_time;
            let time = Timespec { tv_sec, tv_nsec };
            rustix::fs::futimens(file, &Timestamps { last_access: time, last_modification: time })?;
        }
        if status.st_mode & 0o7777 != self.mode {
            rustix::fs::fchmod(file, Mode::from_raw_mode(self.mode))?;
        }
        if let Placement::Memory { seals, .. } = self.placement {
            rustix::fs::fcntl_add_seals(file, SealFlags::from_bits_retain(seals))?;
        }
        Ok(())
    }
}

fn parse_memory_file_name(path: &Path) -> Option<&Path> {
    let name = path.as_os_str().as_bytes().strip_prefix(b"/memfd:")?.strip_suffix(b" (deleted)")?;
    Some(Path::new(std::ffi::OsStr::from_bytes(name)))
}
