//! Recreates the scratch files of all ranks, so that ranks which shared an inode do so again.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::os::unix::fs::FileExt;

use respare_image_abi::system_call::{check_result, invoke};
use respare_image_abi::{FileId, InodeChange};
use rustix::fs::{MemfdFlags, Mode, OFlags, SealFlags, Timespec, Timestamps};
use serde::{Deserialize, Serialize};

use super::content::read_bytes;
use super::{Content, InodeKey, Placement, ScratchFile, SparseBytes};
use crate::descriptors::file::{FileVersion, SavedPath};
use crate::descriptors::temporary::EntryOpener;
use crate::descriptors::{get_file_id, reopen_descriptor};
use crate::error::{Context, Error};
use crate::ownership::open_directly;
use crate::ranks::{RankGroup, get_host_id};

/// The permissions that a file has while a restore opens it. A descriptor keeps its access after
/// the file's mode has stopped granting it.
const OWNER_ACCESS: u32 = 0o600;

/// Where the other ranks find the files that one has restored for them.
#[derive(Serialize, Deserialize)]
struct Offer {
    host_id: u64,
    process_id: i32,
    files: Vec<(InodeKey, RawFd, FileId)>,
}

/// The scratch files of a rank during its restore.
pub struct RestoredFiles<'a> {
    files: &'a [ScratchFile],
    /// For each held file a descriptor with `O_PATH`, which any process of the user can reopen.
    handles: Vec<Option<OwnedFd>>,
}

fn read_file_id(file: &OwnedFd) -> io::Result<FileId> {
    Ok(get_file_id(&rustix::fs::fstat(file)?))
}

fn change_mode(handle: &OwnedFd, mode: u32) -> io::Result<()> {
    if rustix::fs::fstat(handle)?.st_mode & 0o7777 != mode {
        let path = format!("/proc/self/fd/{}", handle.as_raw_fd());
        rustix::fs::chmod(path, Mode::from_raw_mode(mode))?;
    }
    Ok(())
}

impl<'a> RestoredFiles<'a> {
    /// Creates the files whose content this rank has saved. Staging sees its calls on names, so the agent
    /// lists them again.
    pub fn create(files: &'a [ScratchFile], opener: &EntryOpener<'_>) -> Result<Self, Error> {
        let create_file = |file: &ScratchFile| file.create(opener).context(file.describe_action());
        let handles = files.iter().map(create_file).collect::<Result<_, _>>()?;
        Ok(Self { files, handles })
    }

    /// Opens the held files. All ranks must have created theirs.
    pub fn open_held_files(
        &mut self,
        ranks: RankGroup<'_>,
        opener: &EntryOpener<'_>,
    ) -> Result<(), Error> {
        let process_id = rustix::process::getpid().as_raw_pid();
        let mut offer = Offer { host_id: get_host_id(), process_id, files: Vec::new() };
        for (file, handle) in self.files.iter().zip(&mut self.handles) {
            let mut open_own_file = || {
                if let (Content::Bytes(content), Some(name)) = (&file.content, file.names.first())
                    && (file.is_held || file.has_dependents)
                {
                    *handle = Some(file.open_named(name, content, opener)?);
                }
                if let Some(handle) = handle.as_ref().filter(|_| file.has_dependents) {
                    offer.files.push((file.key, handle.as_raw_fd(), read_file_id(handle)?));
                }
                io::Result::Ok(())
            };
            open_own_file().context(file.describe_action())?;
        }
        let offers = ranks.gather_values(offer);
        for (file, handle) in self.files.iter().zip(&mut self.handles) {
            if let Content::OtherRank(index) = file.content {
                *handle =
                    Some(file.accept_offer(&offers[index], index).context(file.describe_action())?);
            }
        }
        Ok(())
    }

    /// Opens a new description of the file at `index`. Returns `None` if no image holds its content.
    pub fn open_file(&self, index: usize, flags: OFlags) -> io::Result<Option<OwnedFd>> {
        let Some(handle) = &self.handles[index] else { return Ok(None) };
        match reopen_descriptor(handle, flags) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                change_mode(handle, self.files[index].mode | OWNER_ACCESS)?;
                reopen_descriptor(handle, flags).map(Some)
            }
            result => result.map(Some),
        }
    }

    /// Sets the modes and seals, and returns the new inodes. All ranks must have opened and mapped
    /// their files.
    pub fn finish(self) -> Result<Vec<InodeChange>, Error> {
        let mut changes = Vec::new();
        for (file, handle) in self.files.iter().zip(self.handles) {
            changes.extend(file.finish(handle).context(file.describe_action())?);
        }
        Ok(changes)
    }
}

impl ScratchFile {
    fn describe_action(&self) -> String {
        match self.names.first() {
            Some(name) => format!("restore the scratch file {}", name.as_path().display()),
            None => "restore a scratch file without a name".into(),
        }
    }

    /// Returns the handle of a file without a name.
    fn create(&self, opener: &EntryOpener<'_>) -> io::Result<Option<OwnedFd>> {
        let Content::Bytes(content) = &self.content else { return Ok(None) };
        let mut file = match (&self.names[..], &self.placement) {
            _ if self.is_kept => return Ok(None),
            // See `open_named`.
            ([first, ..], _) if self.is_unlisted && first.open_directly(OFlags::PATH).is_ok() => {
                return Ok(None);
            }
            ([first, others @ ..], _) => {
                self.create_named(first, content, opener)?;
                others.iter().try_for_each(|name| create_link(first, name, opener))?;
                return Ok(None);
            }
            ([], Placement::Memory { name, .. }) => {
                let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
                rustix::fs::memfd_create(name.as_path(), flags)?.into()
            }
            ([], Placement::Directory(_)) => self.create_unlinked_file()?,
        };
        self.fill_file(&mut file, content)?;
        // The kernel refuses this seal once a mapping exists, and the others would prevent one.
        self.add_seals(&file, SealFlags::WRITE)?;
        reopen_descriptor(file, OFlags::PATH).map(Some)
    }

    pub(super) fn create_unlinked_file(&self) -> io::Result<File> {
        match &self.placement {
            Placement::Directory(Some(path)) if path.as_path().is_dir() => {
                tempfile::tempfile_in(path.as_path())
            }
            _ => tempfile::tempfile(),
        }
    }

    /// Adds those of its seals that are in `mask`.
    fn add_seals(&self, file: impl AsFd, mask: SealFlags) -> io::Result<()> {
        if let Placement::Memory { seals, .. } = self.placement
            && let seals = SealFlags::from_bits_retain(seals) & mask
            && !seals.is_empty()
        {
            rustix::fs::fcntl_add_seals(reopen_descriptor(file, OFlags::RDWR)?, seals)?;
        }
        Ok(())
    }

    pub(super) fn fill_file(&self, file: &mut File, content: &SparseBytes) -> io::Result<()> {
        let mut start = 0;
        for hole in &content.holes {
            file.write_all_at(&content.bytes[start..hole.start], start as u64)?;
            start = hole.end;
        }
        file.write_all_at(&content.bytes[start..], start as u64)?;
        file.set_len(content.bytes.len() as u64)?;
        let (tv_sec, tv_nsec) = self.version.modification_time;
        let time = Timespec { tv_sec, tv_nsec };
        rustix::fs::futimens(&file, &Timestamps { last_access: time, last_modification: time })?;
        Ok(rustix::fs::fchmod(file, Mode::from_raw_mode(self.mode))?)
    }

    /// The agent does not see this call, so its undo log keeps no copy of `file`.
    pub(super) fn set_time_directly(&self, file: &OwnedFd) -> io::Result<()> {
        let (tv_sec, tv_nsec) = self.version.modification_time;
        let times = [libc::timespec { tv_sec, tv_nsec }; 2];
        let arguments = [file.as_raw_fd() as usize, 0, times.as_ptr() as usize, 0];
        // SAFETY: the kernel only reads `times`.
        check_result(unsafe { invoke(libc::SYS_utimensat, arguments) }).map(drop)
    }

    /// Other ranks can do the same for `path` meanwhile, with equal `content`.
    fn create_named(
        &self,
        path: &SavedPath,
        content: &SparseBytes,
        opener: &EntryOpener<'_>,
    ) -> io::Result<()> {
        let handle = opener.create_entry_parent(path.as_path())?;
        let is_equal = |file: OwnedFd| {
            let status = rustix::fs::fstat(&file).ok()?;
            let version = FileVersion::new(&status);
            let has_content = status.st_mode & 0o7777 == self.mode
                && status.st_size as usize == content.bytes.len()
                && read_bytes(&file, content.bytes.len()).ok()? == content.bytes;
            // Each host's copy of an input has its own time. A replacement would take its space twice more.
            Some(has_content && (version == self.version || self.set_time_directly(&file).is_ok()))
        };
        let has_equal_file = || {
            !self.needs_new_inode
                && handle.open_directly(OFlags::RDONLY).ok().and_then(is_equal) == Some(true)
        };
        if has_equal_file() {
            return Ok(());
        }
        let mut file = handle.create_sibling_file()?;
        self.fill_file(file.as_file_mut(), content)?;
        match handle.rename_sibling(&mut file, false) {
            Err(_) if !has_equal_file() => handle.rename_sibling(&mut file, true),
            _ => Ok(()),
        }
    }

    /// `offer` is that of the rank with `rank_index`, which has saved the file.
    fn accept_offer(&self, offer: &Offer, rank_index: usize) -> io::Result<OwnedFd> {
        let offered = offer.files.iter().find(|(key, ..)| *key == self.key);
        let handle =
            offered.filter(|_| offer.host_id == get_host_id()).and_then(|&(_, number, id)| {
                let link = format!("/proc/{}/fd/{number}", offer.process_id);
                let paths = self.names.iter().map(SavedPath::as_path).chain([link.as_ref()]);
                let mut handles = paths.flat_map(|path| open_directly(path, OFlags::PATH));
                handles.find(|handle| read_file_id(handle).is_ok_and(|other_id| other_id == id))
            });
        handle.ok_or_else(|| {
            io::Error::other(format!(
                "it is shared with rank {rank_index}, which is now on another host or in another \
                 container"
            ))
        })
    }

    fn finish(&self, handle: Option<OwnedFd>) -> io::Result<Option<InodeChange>> {
        let status = match (&handle, self.names.first()) {
            (Some(handle), _) => rustix::fs::fstat(handle)?,
            (None, Some(name)) => rustix::fs::stat(name.as_path())?,
            (None, None) => return Ok(None),
        };
        if let (Some(handle), Content::Bytes(_)) = (&handle, &self.content) {
            self.add_seals(handle, SealFlags::all())?;
            change_mode(handle, self.mode)?;
        }
        let new = get_file_id(&status);
        Ok(self.device.map(|device| InodeChange { old: [device, self.key.1], new }))
    }
}

fn create_link(source: &SavedPath, name: &SavedPath, opener: &EntryOpener<'_>) -> io::Result<()> {
    let source = opener.open_entry(source.as_path())?;
    let handle = opener.create_entry_parent(name.as_path())?;
    if source.find_status().map(|it| it.st_ino) != handle.find_status().map(|it| it.st_ino) {
        handle.rename_sibling(&mut handle.create_sibling_link(&source)?, true)?;
    }
    Ok(())
}
