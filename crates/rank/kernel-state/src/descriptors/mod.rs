//! The application's descriptors: numbers refer to open file descriptions, and those to objects.

mod directory;
mod events;
mod file;
mod generated_file;
mod huge_page_file;
mod locks;
mod mappings;
mod name_service;
mod pipe;
mod scratch;
mod socket;
mod stdin;
mod temporary;

use std::collections::HashMap;
use std::ffi::OsString;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use respare_image_abi::placeholders::{RESERVED_NUMBERS, open_placeholder};
use respare_image_abi::{FileId, InodeChange};
use respare_output_client::stdin::is_job_stdin;
use rustix::fs::{FileType, OFlags, SeekFrom, Stat, fcntl_getfl, fcntl_setfl};
use rustix::io::DupFlags;
use serde::{Deserialize, Serialize};

use self::directory::Directory;
use self::events::EventObject;
use self::file::NamedFile;
pub use self::file::SavedPath;
use self::huge_page_file::HugePageFile;
use self::locks::Lock;
use self::mappings::SavedMapping;
pub use self::mappings::{PrivateMapping, SharedMapping};
use self::name_service::NameServiceLink;
pub use self::name_service::SSSD_CACHE_DIRECTORY;
use self::pipe::Pipe;
use self::scratch::{RestoredFiles, ScratchFile, ScratchTable};
use self::socket::SocketPair;
use self::stdin::Stdin;
use self::temporary::TemporaryEntry;
use crate::error::{Context, Error, Obstacle};
use crate::locations::Locations;
use crate::ownership::{
    ExclusiveAccess, borrow_descriptor, close_descriptor, install_descriptor, open_directly,
};
use crate::proc_file::ProcFile;
use crate::ranks::RankGroup;
use crate::{FileUses, run_with_listed_memory_files};

/// The flags of a description that `open` takes and that last.
const LASTING_FLAGS: OFlags = OFlags::ACCMODE
    .union(OFlags::APPEND)
    .union(OFlags::NONBLOCK)
    .union(OFlags::SYNC)
    .union(OFlags::DIRECT)
    .union(OFlags::NOATIME)
    .union(OFlags::PATH);

/// One of the application's descriptors at a cut.
struct OpenDescriptor {
    number: RawFd,
    status: Stat,
    /// The target of its link in `/proc/self/fd`.
    path: PathBuf,
    /// Its file in `/proc/self/fdinfo`.
    details: ProcFile,
    flags: OFlags,
    offset: u64,
}

impl OpenDescriptor {
    fn inspect(number: RawFd, status: Stat) -> io::Result<Self> {
        let path = rustix::fs::readlink(format!("/proc/self/fd/{number}"), Vec::new())?;
        let path = OsString::from_vec(path.into_bytes()).into();
        let details = ProcFile::read(format!("/proc/self/fdinfo/{number}"))?;
        let flags = OFlags::from_bits_retain(details.get_number("flags", 8)? as u32);
        Ok(Self { number, status, path, flags, offset: details.get_number("pos", 10)?, details })
    }

    fn get_inode(&self) -> FileId {
        get_file_id(&self.status)
    }

    fn get_type(&self) -> FileType {
        FileType::from_raw_mode(self.status.st_mode)
    }

    fn is_readable(&self) -> bool {
        !self.flags.intersects(OFlags::WRONLY | OFlags::PATH)
    }

    fn is_writable(&self) -> bool {
        self.flags.intersects(OFlags::WRONLY | OFlags::RDWR)
    }

    /// `kind` is a noun phrase. The obstacle is transient, since the program may close it.
    fn refuse(&self, kind: &str) -> Obstacle {
        let (number, path) = (self.number, self.path.display());
        Obstacle::transient(format!("holds descriptor {number} ({path}), {kind}"))
    }

    /// Tests by changing a flag, because `kcmp` is optional in the kernel and in containers.
    fn shares_description(&self, other: &Self) -> io::Result<bool> {
        let flags = self.flags - OFlags::CLOEXEC;
        if flags != other.flags - OFlags::CLOEXEC || flags.contains(OFlags::PATH) {
            return Ok(false);
        }
        // A seekable file ignores O_NONBLOCK, and any other ignores O_APPEND.
        let is_seekable = matches!(self.get_type(), FileType::RegularFile | FileType::Directory);
        let flag = if is_seekable { OFlags::NONBLOCK } else { OFlags::APPEND };
        fcntl_setfl(self, flags ^ flag)?;
        let other_flags = fcntl_getfl(other);
        fcntl_setfl(self, flags)?;
        Ok(other_flags?.contains(flag) != flags.contains(flag))
    }
}

impl AsFd for OpenDescriptor {
    fn as_fd(&self) -> BorrowedFd<'_> {
        borrow_descriptor(self.number)
    }
}

/// What decides how a descriptor or a mapping is saved.
struct CaptureContext<'a> {
    descriptors: &'a [OpenDescriptor],
    temporary_paths: &'a [PathBuf],
    locations: &'a Locations,
}

/// Opens a new description of the object of `descriptor`.
fn reopen_descriptor(descriptor: impl AsFd, flags: OFlags) -> io::Result<OwnedFd> {
    let path = format!("/proc/self/fd/{}", descriptor.as_fd().as_raw_fd());
    open_directly(path.as_ref(), flags)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Object {
    /// The pipe to the agent: 0 for stdout, 1 for stderr.
    Stream(usize),
    Stdin(Stdin),
    File(NamedFile),
    /// The index among the scratch files.
    ScratchFile(usize),
    Directory(Directory),
    Pipe(Pipe),
    SocketPair(SocketPair),
    Event(EventObject),
    HugePageFile(HugePageFile),
    NameService(NameServiceLink),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Description {
    /// Each number, and whether `exec` closes it.
    numbers: Vec<(RawFd, bool)>,
    file_id: FileId,
    flags: u32,
    offset: u64,
    locks: Vec<Lock>,
}

impl Description {
    fn get_flags(&self) -> OFlags {
        OFlags::from_bits_retain(self.flags)
    }

    fn get_descriptor(&self) -> BorrowedFd<'static> {
        borrow_descriptor(self.numbers[0].0)
    }

    /// Makes the numbers refer to `source`, and sets its flags.
    fn install(&self, source: impl AsFd) -> io::Result<()> {
        if !self.get_flags().contains(OFlags::PATH) {
            fcntl_setfl(&source, self.get_flags())?;
        }
        self.numbers.iter().try_for_each(|&(number, closes_on_exec)| {
            let flags = if closes_on_exec { DupFlags::CLOEXEC } else { DupFlags::empty() };
            install_descriptor(&source, number, flags)
        })
    }

    fn install_at_offset(&self, source: impl AsFd) -> io::Result<()> {
        if rustix::fs::tell(&source).is_ok_and(|offset| offset != self.offset) {
            rustix::fs::seek(&source, SeekFrom::Start(self.offset))?;
        }
        self.install(source)
    }

    /// A wrapper script that has opened the same `file` continues at the program's offset.
    fn install_file(&self, file: OwnedFd, inherited: &InheritedDescriptors) -> io::Result<()> {
        let status = rustix::fs::fstat(&file)?;
        let shared = self.numbers.iter().find_map(|(number, _)| {
            let (shared, shared_status) = inherited.get(number)?;
            let flags = fcntl_getfl(shared).ok()? ^ self.get_flags();
            let is_same = get_file_id(shared_status) == get_file_id(&status);
            (is_same && !flags.intersects(OFlags::ACCMODE | OFlags::PATH)).then_some(shared)
        });
        self.install_at_offset(shared.unwrap_or(&file))
    }
}

fn get_file_id(status: &Stat) -> FileId {
    [status.st_dev, status.st_ino]
}

/// The descriptors that the new process has inherited, by their original numbers.
type InheritedDescriptors = HashMap<RawFd, (OwnedFd, Stat)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenFiles {
    objects: Vec<(Object, Vec<Description>)>,
    mappings: Vec<SavedMapping>,
    temporary_entries: Vec<TemporaryEntry>,
    scratch_files: Vec<ScratchFile>,
    /// Whether any rank has scratch files, so that all restore them together.
    is_collective: bool,
}

impl OpenFiles {
    /// All ranks call it or [`Self::skip_capture`] at each cut.
    pub fn capture(
        files: &FileUses<'_>,
        locations: &Locations,
        ranks: RankGroup<'_>,
    ) -> Result<Self, Obstacle> {
        let mut listing = Self::list_files(files, locations, ranks);
        let has_scratch_files = listing.as_ref().is_ok_and(|(open_files, table)| {
            !table.is_empty() || !open_files.temporary_entries.is_empty()
        });
        if !ranks.is_any_set(has_scratch_files) {
            return listing.map(|(open_files, _)| open_files);
        }
        // Until now, a thread of another rank could change these files.
        if has_scratch_files && ranks.is_connected() {
            listing = Self::list_files(files, locations, ranks);
        }
        let listing = listing.inspect_err(|_| scratch::exchange_nothing(ranks));
        let result = listing.and_then(|(open_files, table)| {
            Ok(Self { scratch_files: table.read_files(ranks)?, is_collective: true, ..open_files })
        });
        // No rank may continue while another still reads a file.
        ranks.wait_for_ranks();
        result
    }

    /// Takes the part in [`Self::capture`] of a rank that saves no image.
    pub fn skip_capture(ranks: RankGroup<'_>) {
        if ranks.is_any_set(false) {
            scratch::exchange_nothing(ranks);
            ranks.wait_for_ranks();
        }
    }

    /// Returns all but the content of the scratch files.
    fn list_files<'a>(
        files: &FileUses<'_>,
        locations: &'a Locations,
        ranks: RankGroup<'_>,
    ) -> Result<(Self, ScratchTable<'a>), Obstacle> {
        let access = ExclusiveAccess::acquire()?;
        let mut table = ScratchTable::new(locations, ranks);
        let mut descriptors = Vec::new();
        for (number, status) in access.list_application_descriptors().context("list descriptors")? {
            let descriptor = OpenDescriptor::inspect(number, status);
            let descriptor = descriptor.context(format_args!("inspect descriptor {number}"))?;
            let unavailable_numbers = access.get_unavailable_numbers();
            if unavailable_numbers.contains(&number) {
                let (first, last) = (unavailable_numbers.start, unavailable_numbers.end - 1);
                return Err(descriptor.refuse(&format!("but MPI needs numbers {first} to {last}")));
            } else if descriptor.flags.contains(OFlags::ASYNC) {
                return Err(descriptor.refuse("which sends signals (O_ASYNC)"));
            }
            descriptors.push(descriptor);
        }
        let temporary_paths = files.temporary_paths;
        let context = CaptureContext { descriptors: &descriptors, temporary_paths, locations };
        let mut objects = Vec::new();
        for group in group_by_object(&descriptors)? {
            let descriptions = capture_descriptions(&group)?;
            let object = capture_object(&group, &descriptions, &context, &mut table)?;
            objects.push((object, descriptions));
        }
        let capture_mapping = |mapping| SavedMapping::capture(mapping, &context, &mut table);
        let mut mappings: Vec<_> =
            files.mappings.iter().map(capture_mapping).collect::<Result<_, _>>()?;
        let capture_private =
            |mapping| SavedMapping::capture_private(mapping, &context, &mut table);
        mappings.extend(files.private_mappings.iter().filter_map(capture_private));
        let temporary_entries = temporary::capture_entries(temporary_paths, &mut table)?;
        let scratch_files = Vec::new();
        Ok((
            Self { objects, mappings, temporary_entries, scratch_files, is_collective: false },
            table,
        ))
    }

    /// Returns the new inodes of the files.
    pub fn restore(
        &self,
        locations: &Locations,
        ranks: RankGroup<'_>,
    ) -> Result<Vec<InodeChange>, Error> {
        let ranks = RankGroup(ranks.0.filter(|_| self.is_collective));
        let inherited = self.occupy_numbers().context("restore the descriptor numbers")?;
        let mut scratch_files = run_with_listed_memory_files(|| {
            temporary::restore_entries(&self.temporary_entries)?;
            RestoredFiles::create(&self.scratch_files, &inherited)
        })?;
        ranks.wait_for_ranks();
        run_with_listed_memory_files(|| temporary::announce_files(&self.temporary_entries));
        scratch_files.open_held_files(ranks)?;
        for (object, descriptions) in &self.objects {
            let number = descriptions[0].numbers[0].0;
            restore_object(object, descriptions, &inherited, &scratch_files, locations)
                .context(format_args!("restore descriptor {number}"))?;
        }
        self.mappings.iter().try_for_each(|mapping| mapping.restore(&scratch_files))?;
        ranks.wait_for_ranks();
        let mut inode_changes = scratch_files.finish()?;
        inode_changes
            .extend(self.list_inode_changes().context("inspect the restored descriptors")?);
        // Closing any descriptor of a file releases the POSIX locks on it.
        drop(inherited);
        for (object, descriptions) in &self.objects {
            let number = descriptions[0].numbers[0].0;
            if let Object::Event(event) = object {
                event
                    .restore_targets(descriptions[0].get_descriptor())
                    .context(format_args!("restore the epoll set of descriptor {number}"))?;
            }
            for description in descriptions {
                locks::restore_locks(description.get_descriptor(), &description.locks)
                    .context(format_args!("restore a lock of descriptor {number}"))?;
            }
        }
        Ok(inode_changes)
    }

    fn list_inode_changes(&self) -> io::Result<Vec<InodeChange>> {
        let descriptions = self.objects.iter().flat_map(|(_, descriptions)| descriptions);
        let find_change = |description: &Description| {
            let status = rustix::fs::fstat(description.get_descriptor())?;
            Ok(InodeChange { old: description.file_id, new: get_file_id(&status) })
        };
        descriptions.map(find_change).collect()
    }

    /// Opens all saved numbers, so that no temporary descriptor takes one, and closes the others.
    fn occupy_numbers(&self) -> io::Result<InheritedDescriptors> {
        let access = ExclusiveAccess::acquire().map_err(io::Error::other)?;
        let descriptions = self.objects.iter().flat_map(|(_, descriptions)| descriptions);
        let numbers = descriptions.flat_map(|description| &description.numbers);
        let numbers: std::collections::BTreeSet<_> = numbers.map(|&(number, _)| number).collect();
        let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
        let limit = rustix::process::Rlimit { current: limit.maximum, ..limit };
        rustix::process::setrlimit(rustix::process::Resource::Nofile, limit)?;
        let current: HashMap<_, _> = access.list_application_descriptors()?.into_iter().collect();
        let open_numbers = crate::proc_file::list_descriptor_numbers(RESERVED_NUMBERS)?;
        let placeholder = open_placeholder()?;
        for &number in numbers.iter().filter(|number| !current.contains_key(number)) {
            if open_numbers.binary_search(&number).is_ok() {
                return Err(io::Error::other(format!("MPI has taken the number {number}")));
            } else if number != placeholder.as_raw_fd() {
                install_descriptor(&placeholder, number, DupFlags::CLOEXEC)?;
            }
        }
        if numbers.contains(&placeholder.as_raw_fd()) {
            std::mem::forget(placeholder);
        }
        let mut inherited = HashMap::new();
        for (&number, &status) in &current {
            inherited.insert(number, (borrow_descriptor(number).try_clone_to_owned()?, status));
        }
        current.into_keys().filter(|number| !numbers.contains(number)).for_each(close_descriptor);
        Ok(inherited)
    }
}

/// Groups the descriptors of each inode, and those of both ends of a socket pair.
fn group_by_object(descriptors: &[OpenDescriptor]) -> Result<Vec<Vec<&OpenDescriptor>>, Obstacle> {
    let mut groups: Vec<Vec<&OpenDescriptor>> = Vec::new();
    let mut group_indices = HashMap::new();
    for descriptor in descriptors {
        let [device, mut inode] = descriptor.get_inode();
        if descriptor.get_type() == FileType::Socket
            && NameServiceLink::recognize(descriptor).is_none()
        {
            inode = inode.min(socket::find_peer_inode(descriptor)?);
        } else if events::is_event_object(descriptor) {
            // All of these share one inode.
            let is_same = |other: &&OpenDescriptor| {
                other.path == descriptor.path
                    && other.shares_description(descriptor).unwrap_or(true)
            };
            inode = descriptors.iter().find(is_same).unwrap_or(descriptor).number as u64;
        }
        let index = *group_indices.entry((device, inode)).or_insert(groups.len());
        groups.resize_with(groups.len().max(index + 1), Vec::new);
        groups[index].push(descriptor);
    }
    Ok(groups)
}

fn capture_descriptions(group: &[&OpenDescriptor]) -> Result<Vec<Description>, Obstacle> {
    let mut descriptions: Vec<(&OpenDescriptor, Description)> = Vec::new();
    'descriptors: for &descriptor in group {
        let entry = (descriptor.number, descriptor.flags.contains(OFlags::CLOEXEC));
        for (first, description) in &mut descriptions {
            if first.shares_description(descriptor).context("compare two descriptors")? {
                description.numbers.push(entry);
                continue 'descriptors;
            }
        }
        let description = Description {
            numbers: vec![entry],
            file_id: descriptor.get_inode(),
            flags: (descriptor.flags & LASTING_FLAGS).bits(),
            offset: descriptor.offset,
            locks: locks::capture_locks(descriptor)?,
        };
        descriptions.push((descriptor, description));
    }
    Ok(descriptions.into_iter().map(|(_, description)| description).collect())
}

fn capture_object(
    group: &[&OpenDescriptor],
    descriptions: &[Description],
    context: &CaptureContext<'_>,
    scratch_table: &mut ScratchTable<'_>,
) -> Result<Object, Obstacle> {
    let (first, locations) = (group[0], context.locations);
    let locks: Vec<_> = descriptions.iter().flat_map(|description| &description.locks).collect();
    if events::is_event_object(first) {
        return EventObject::capture(first, context.descriptors).map(Object::Event);
    } else if let Some(link) = NameServiceLink::recognize(first) {
        return Ok(Object::NameService(link));
    } else if let Some(file) = HugePageFile::capture(first, !locks.is_empty())? {
        return Ok(Object::HugePageFile(file));
    }
    match first.get_type() {
        _ if is_job_stdin(first) => Stdin::capture(first).map(Object::Stdin),
        FileType::RegularFile if context.temporary_paths.contains(&first.path) => {
            scratch_table.add_descriptors(group, &locks).map(Object::ScratchFile)
        }
        FileType::RegularFile | FileType::CharacterDevice => {
            match NamedFile::capture(group, &locks, locations)? {
                Some(file) => Ok(Object::File(file)),
                None => scratch_table.add_descriptors(group, &locks).map(Object::ScratchFile),
            }
        }
        FileType::Directory => Directory::capture(group, &locks, locations).map(Object::Directory),
        FileType::Fifo if first.path.is_absolute() => Err(first.refuse("a named pipe")),
        FileType::Fifo => {
            let inode = Some(first.status.st_ino);
            match locations.stream_inodes.iter().position(|&stream| stream == inode) {
                Some(index) => Ok(Object::Stream(index)),
                None => Pipe::capture(group).map(Object::Pipe),
            }
        }
        FileType::Socket => SocketPair::capture(group).map(Object::SocketPair),
        _ => Err(first.refuse("whose kind cannot be saved")),
    }
}

fn restore_object(
    object: &Object,
    descriptions: &[Description],
    inherited: &InheritedDescriptors,
    scratch_files: &RestoredFiles<'_>,
    locations: &Locations,
) -> io::Result<()> {
    match object {
        Object::Stream(index) => {
            pipe::restore_stream(locations.stream_inodes[*index], descriptions, inherited)
        }
        Object::Stdin(stdin) => stdin.restore(descriptions, inherited),
        Object::File(file) => file.restore(descriptions, inherited),
        Object::ScratchFile(index) => descriptions.iter().try_for_each(|description| {
            let file = scratch_files.open_file(*index, description.get_flags())?;
            description
                .install_file(file.expect("an image holds each open scratch file"), inherited)
        }),
        Object::Directory(directory) => directory.restore(descriptions),
        Object::Pipe(pipe) => pipe.restore(descriptions),
        Object::SocketPair(pair) => pair.restore(descriptions),
        Object::HugePageFile(file) => file.restore(descriptions),
        Object::NameService(link) => {
            descriptions.iter().try_for_each(|description| description.install(link.create()?))
        }
        Object::Event(event) => descriptions[0].install(event.create()?),
    }
}
