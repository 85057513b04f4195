//! Lists the scratch files of a rank at a cut.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use respare_image_abi::FileId;
use rustix::fs::{OFlags, Stat};

use super::content::Source;
use super::{Content, InodeKey, Placement, ScratchFile, sharing};
use crate::descriptors::file::{FileVersion, SavedPath, is_linked, is_path_linked};
use crate::descriptors::locks::{self, Lock};
use crate::descriptors::members::MappingHolder;
use crate::descriptors::{OpenDescriptor, SharedMapping};
use crate::error::{Context, Obstacle};
use crate::locations::{Location, Locations};
use crate::ranks::RankGroup;

/// A scratch file whose content is not read yet.
pub(super) struct ListedFile {
    pub file: ScratchFile,
    /// The first path that the kernel has shown for it.
    pub path: SavedPath,
    pub source: Source,
    pub link_count: u64,
    /// Whether it has a name, and the job has not changed it.
    pub is_input: bool,
    pub is_writable: bool,
    pub is_locked: bool,
}

impl ListedFile {
    /// Fortran opens even its inputs for writing.
    pub fn is_changing(&self) -> bool {
        self.is_locked || self.is_writable && !self.is_input
    }

    /// Returns whether the rank only reads a file that a daemon can have passed to it.
    pub fn is_possibly_foreign(&self) -> bool {
        let path = self.path.as_path();
        matches!(self.source, Source::Mapping { .. })
            && !self.is_writable
            && (path.starts_with("/run") || parse_memory_file_name(path).is_some())
    }

    pub fn refuse(&self, kind: &str) -> Obstacle {
        Obstacle::transient(format!("holds {}, {kind}", self.path.as_path().display()))
    }
}

/// The `add` methods return the index of the file.
pub struct ScratchTable<'a> {
    files: Vec<ListedFile>,
    indices: HashMap<InodeKey, usize>,
    /// The FIFOs that have or had a name, and whose bytes the rank saves.
    pipes: Vec<(FileId, PathBuf)>,
    locations: &'a Locations,
    /// Whether the rank can ask the others which files they hold.
    is_connected: bool,
}

impl<'a> ScratchTable<'a> {
    pub fn new(locations: &'a Locations, ranks: RankGroup<'_>) -> Self {
        let is_connected = ranks.is_connected();
        Self {
            files: Vec::new(),
            indices: HashMap::new(),
            pipes: Vec::new(),
            locations,
            is_connected,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty() && self.pipes.is_empty()
    }

    pub fn is_connected(&self) -> bool {
        self.is_connected
    }

    /// `status` is `None` if only a mapping refers to the file.
    fn add_file(
        &mut self,
        path: &Path,
        inode: u64,
        status: Option<&Stat>,
        is_named: bool,
        source: Source,
    ) -> usize {
        let memory_name = parse_memory_file_name(path);
        let directory_status =
            path.ancestors().skip(1).find_map(|path| rustix::fs::stat(path).ok());
        let device = directory_status.filter(|_| memory_name.is_none()).map(|status| status.st_dev);
        let key = (device.unwrap_or(0), inode);
        let index = *self.indices.entry(key).or_insert(self.files.len());
        if index == self.files.len() {
            let is_local = self.locations.classify_path(path) == Location::NodeLocal;
            let placement = match memory_name {
                Some(name) => Placement::Memory { name: SavedPath::new(name), seals: 0 },
                None => {
                    Placement::Directory(path.parent().filter(|_| is_local).map(SavedPath::new))
                }
            };
            let file = ScratchFile {
                key,
                device: None,
                names: Vec::new(),
                placement,
                mode: 0o600,
                version: FileVersion { size_bytes: 0, modification_time: (0, 0) },
                is_held: false,
                has_dependents: false,
                needs_new_inode: false,
                has_lock: false,
                is_kept: false,
                is_unlisted: true,
                content: Content::Unneeded,
            };
            self.files.push(ListedFile {
                file,
                path: SavedPath::new(path),
                source: Source::None,
                link_count: 0,
                is_input: false,
                is_writable: false,
                is_locked: false,
            });
        }
        let listed = &mut self.files[index];
        let file = &mut listed.file;
        if let Some(status) = status {
            (file.device, file.mode) = (Some(status.st_dev), status.st_mode & 0o7777);
            (file.version, listed.link_count) = (FileVersion::new(status), status.st_nlink);
        }
        if is_named && file.names.iter().all(|name| name.as_path() != path) {
            file.names.push(SavedPath::new(path));
            listed.is_input =
                self.locations.is_older_than_job(file.version.get_modification_time());
        }
        if source.get_preference() > listed.source.get_preference() {
            listed.source = source;
        }
        index
    }

    /// `group` has one inode.
    pub(in crate::descriptors) fn add_descriptors(
        &mut self,
        group: &[&OpenDescriptor],
        locks: &[&Lock],
        temporary_paths: &[PathBuf],
    ) -> Result<usize, Obstacle> {
        let first = group[0];
        let reader = group.iter().find(|descriptor| {
            descriptor.is_readable() && !descriptor.flags.contains(OFlags::DIRECT)
        });
        // Closing a second descriptor would release the locks.
        if reader.is_none() && !locks.is_empty() {
            return Err(first.refuse("a locked write-only scratch file"));
        }
        let mut index = 0;
        for descriptor in group {
            let (path, status) = (&descriptor.path, &descriptor.status);
            // Elsewhere the name is staged, and the program has replaced or removed this file.
            let is_named = is_linked(descriptor)
                && (temporary_paths.contains(path)
                    || self.locations.classify_path(path) == Location::NodeLocal);
            let number = reader.unwrap_or(&first).number;
            let source = Source::Descriptor { number, is_readable: reader.is_some() };
            index = self.add_file(path, status.st_ino, Some(status), is_named, source);
        }
        let writer = group.iter().find(|descriptor| descriptor.is_writable());
        let listed = &mut self.files[index];
        listed.file.is_held = true;
        listed.is_writable |= writer.is_some();
        listed.is_locked |= !locks.is_empty();
        if let Placement::Memory { seals, .. } = &mut listed.file.placement {
            *seals =
                rustix::fs::fcntl_get_seals(first).context("read the seals of a memfd")?.bits();
        }
        if !self.is_connected
            && !listed.is_input
            && locks::has_other_holder(writer.unwrap_or(&first), locks)
        {
            return Err(first.refuse("a scratch file that it shares while MPI is not initialized"));
        }
        Ok(index)
    }

    /// Makes [`Self::read_files`] refuse the cut if another rank adds the same FIFO.
    pub(in crate::descriptors) fn add_pipe(&mut self, descriptor: &OpenDescriptor) {
        self.pipes.push((descriptor.get_inode(), descriptor.path.clone()));
    }

    /// Adds the regular file at `path`, which the rank has changed.
    pub fn add_changed_name(&mut self, path: &Path, status: &Stat) {
        let index = self.add_name(path, status);
        self.files[index].file.is_unlisted = false;
    }

    /// Adds the regular file at `path`, whose content the caller has not opened.
    fn add_name(&mut self, path: &Path, status: &Stat) -> usize {
        self.add_file(path, status.st_ino, Some(status), true, Source::Path(SavedPath::new(path)))
    }

    pub fn add_mapping(
        &mut self,
        mapping: &SharedMapping,
        is_shared: bool,
        member: Option<MappingHolder>,
    ) -> usize {
        let SharedMapping { ref range, protection, offset, inode, ref path } = *mapping;
        let status = rustix::fs::stat(path).ok().filter(|_| is_path_linked(path, inode));
        let index = match status {
            Some(status) => self.add_name(path, &status),
            None if is_shared => self.add_file(
                path,
                inode,
                None,
                false,
                Source::Mapping { start: range.start, offset, member },
            ),
            None => self.add_file(path, inode, None, false, Source::None),
        };
        self.files[index].file.is_held = true;
        self.files[index].is_writable |= is_shared && protection & libc::PROT_WRITE != 0;
        index
    }

    /// Agrees with the other ranks on who saves each file, and reads the content of this rank's.
    pub fn read_files(mut self, ranks: RankGroup<'_>) -> Result<Vec<ScratchFile>, Obstacle> {
        sharing::assign_owners(&mut self.files, &self.pipes, ranks)?;
        let read_file = |mut listed: ListedFile| {
            if matches!(listed.file.content, Content::Unneeded) {
                listed.file.content = listed.read_content()?;
            }
            Ok(listed.file)
        };
        self.files.into_iter().map(read_file).collect()
    }
}

/// A shared anonymous mapping has a file of the same kind as a memfd.
pub fn parse_memory_file_name(path: &Path) -> Option<&Path> {
    if path == "/dev/zero (deleted)" {
        return Some("zero".as_ref());
    }
    let name = path.as_os_str().as_bytes().strip_prefix(b"/memfd:")?.strip_suffix(b" (deleted)")?;
    Some(Path::new(OsStr::from_bytes(name)))
}
