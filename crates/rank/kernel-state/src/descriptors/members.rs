//! The descriptors and the shared mappings of a rank's members.
//!
//! During a cut and a restore, the rank holds a duplicate of each. One table therefore has both ends of
//! every pipe in the tree, and knows which processes share an open file description.

use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;

use respare_image_abi::system_call::{get_process_id, invoke};
use respare_image_abi::{FileId, WatchedPath};
use respare_output_client::file_lock::LockKind;
use respare_rank_ipc::process_tree::{receive_message, send_message};
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

use super::events::EventObject;
use super::inotify::capture_watches;
use super::locks::{self, Lock};
use super::scratch::read_through_mapping;
use super::terminal::is_full_terminal;
use super::{OpenDescriptor, SharedMapping, get_file_id};
use crate::error::{Context, Obstacle};
use crate::ownership::{ExclusiveAccess, borrow_descriptor, close_descriptor, forget_number};

/// What a duplicate in another process does not show.
#[derive(Serialize, Deserialize)]
pub struct MemberDescriptor {
    pub number: RawFd,
    pub closes_on_exec: bool,
    pub file_id: FileId,
    posix_locks: Vec<Lock>,
    /// The targets of an epoll set or an inotify instance are the member's, so the rank gets no duplicate.
    own_object: Option<EventObject>,
    is_nonblocking: bool,
}

fn list_posix_locks(descriptor: &OpenDescriptor) -> Result<Vec<Lock>, Obstacle> {
    let locks = locks::capture_locks(descriptor)?.into_iter();
    Ok(locks.filter(|lock| lock.kind == LockKind::Posix).collect())
}

impl MemberDescriptor {
    /// `numbers` are all descriptors of this process.
    pub fn capture_all(
        numbers: impl Iterator<Item = RawFd>,
        watched_paths: &[WatchedPath],
    ) -> Result<Vec<Self>, Obstacle> {
        let inspect =
            |number| OpenDescriptor::inspect(number, rustix::fs::fstat(borrow_descriptor(number))?);
        let descriptors: Vec<_> =
            numbers.map(inspect).collect::<io::Result<_>>().context("inspect its descriptors")?;
        let capture_descriptor = |descriptor: &OpenDescriptor| {
            let own_object = match descriptor.path.to_str() {
                Some("anon_inode:[eventpoll]") => {
                    Some(EventObject::capture(descriptor, &descriptors)?)
                }
                Some("anon_inode:inotify") => Some(EventObject::Inotify(capture_watches(
                    descriptor,
                    &descriptors,
                    watched_paths,
                )?)),
                _ => None,
            };
            let is_duplicate = |other: &OpenDescriptor| {
                other.number < descriptor.number
                    && other.path == descriptor.path
                    && other.shares_description(descriptor).unwrap_or(true)
            };
            if own_object.is_some() && descriptors.iter().any(is_duplicate) {
                return Err(descriptor.refuse("a duplicate of another descriptor"));
            }
            Ok(Self {
                number: descriptor.number,
                closes_on_exec: descriptor.flags.contains(OFlags::CLOEXEC),
                file_id: descriptor.get_inode(),
                posix_locks: list_posix_locks(descriptor)?,
                own_object,
                is_nonblocking: descriptor.flags.contains(OFlags::NONBLOCK),
            })
        };
        descriptors.iter().map(capture_descriptor).collect()
    }

    pub fn is_saved_by_rank(&self) -> bool {
        self.own_object.is_none()
    }

    /// Returns the new object, unless the rank restores it.
    pub fn create_own_object(&self) -> io::Result<Option<OwnedFd>> {
        let Some(object) = &self.own_object else { return Ok(None) };
        let descriptor = object.create()?;
        rustix::io::ioctl_fionbio(&descriptor, self.is_nonblocking)?;
        Ok(Some(descriptor))
    }

    /// Call it once the rank has captured the duplicates.
    pub fn finish_capture(&self) -> io::Result<()> {
        self.own_object
            .iter()
            .try_for_each(|set| set.discard_repeated_events(borrow_descriptor(self.number)))
    }

    /// Call it once all descriptors have their numbers.
    pub fn finish_restore(&self) -> io::Result<()> {
        self.own_object
            .iter()
            .try_for_each(|set| set.restore_targets(borrow_descriptor(self.number)))?;
        locks::restore_locks(borrow_descriptor(self.number), &self.posix_locks)
    }
}

/// A member that has a shared mapping.
#[derive(Clone, Copy)]
pub struct MappingHolder {
    /// Its index among the members that have an image.
    pub index: usize,
    /// The rank's socket to it, which stays open until the end of the cut.
    link: RawFd,
}

impl MappingHolder {
    /// Gets the result of [`read_through_mapping`] from [`serve_mapping_reads`].
    pub fn read_mapping(self, start: usize, offset: usize) -> io::Result<Option<Vec<u8>>> {
        let link = borrow_descriptor(self.link);
        send_message(link, &(start, offset), None)?;
        let (reply, _) = receive_message::<Result<Option<usize>, String>>(link)?;
        let Some(size_bytes) = reply.map_err(io::Error::other)? else { return Ok(None) };
        let mut content = vec![0; size_bytes];
        UnixStream::from(link.try_clone_to_owned()?).read_exact(&mut content)?;
        Ok(Some(content))
    }
}

/// Runs in a member until the rank closes `link`. Only a process that maps a file without a name can read it.
pub fn serve_mapping_reads(mut link: &UnixStream) -> io::Result<()> {
    loop {
        let ((start, offset), _) = receive_message(link)?;
        let content = read_through_mapping(start, offset).map_err(|error| error.to_string());
        send_message(link, &content.as_ref().map(|it| it.as_ref().map(Vec::len)), None)?;
        link.write_all(&content.ok().flatten().unwrap_or_default())?;
    }
}

/// The rank's duplicates. They count as the application's descriptors until `self` is dropped.
#[derive(Default)]
pub struct MemberFiles {
    /// Each number, and a text that replaces "holds descriptor N" in an obstacle.
    holders: Vec<(RawFd, String)>,
    pub(super) mappings: Vec<(MappingHolder, SharedMapping)>,
}

impl MemberFiles {
    /// Takes over the `numbers` that a restore has given the rank.
    pub fn from_restored(numbers: impl Iterator<Item = RawFd>) -> Self {
        Self {
            holders: numbers.map(|number| (number, String::new())).collect(),
            mappings: Vec::new(),
        }
    }

    /// Call it before the rank receives the `descriptors` of the member `process_id`. Closing one of a locked file would
    /// release the rank's locks, so for each of those it returns the rank's own number of the same description.
    pub fn find_own_numbers(
        process_id: i32,
        descriptors: &[(RawFd, FileId)],
    ) -> Result<Vec<Option<RawFd>>, Obstacle> {
        const KCMP_FILE: usize = 0;
        let own_descriptors = ExclusiveAccess::acquire()?.list_application_descriptors();
        let mut files = own_descriptors.context("list descriptors")?;
        files.retain(|(_, status)| status.st_mode & libc::S_IFMT == libc::S_IFREG);
        let find_own_number = |&(member_number, file_id): &(RawFd, FileId)| {
            let mut candidates = files.iter().filter(|(_, status)| get_file_id(status) == file_id);
            let is_same_description = |&&(number, _): &&(RawFd, _)| {
                let [own_id, member_id] = [get_process_id(), process_id].map(|id| id as usize);
                let arguments =
                    [own_id, member_id, KCMP_FILE, number as usize, member_number as usize];
                // SAFETY: the call accesses no memory.
                unsafe { invoke(libc::SYS_kcmp, arguments) == 0 }
            };
            for &(number, status) in candidates.clone() {
                let descriptor =
                    OpenDescriptor::inspect(number, status).context("inspect a lock")?;
                if !list_posix_locks(&descriptor)?.is_empty() {
                    let problem = "with a POSIX lock, while its wrapper script holds that file";
                    let (number, _) = candidates
                        .find(is_same_description)
                        .ok_or_else(|| descriptor.refuse(problem))?;
                    return Ok(Some(*number));
                }
            }
            Ok(None)
        };
        descriptors.iter().map(find_own_number).collect()
    }

    /// Returns the number of `descriptor`.
    pub fn add_descriptor(&mut self, descriptor: OwnedFd, holder: String) -> RawFd {
        let number = descriptor.into_raw_fd();
        forget_number(number);
        self.holders.push((number, holder));
        number
    }

    /// `index` counts the members that have an image. `link` must stay open while `self` exists.
    pub fn add_mappings(&mut self, index: usize, link: &UnixStream, mappings: Vec<SharedMapping>) {
        let holder = MappingHolder { index, link: link.as_raw_fd() };
        self.mappings.extend(mappings.into_iter().map(|mapping| (holder, mapping)));
    }

    /// Returns whether a member must read from its pseudoterminal before a cut can save that.
    pub fn has_full_terminal(&self) -> bool {
        let is_full = |&(number, _): &(RawFd, _)| is_full_terminal(borrow_descriptor(number));
        // The capture of the terminal reports an error.
        self.holders.iter().flat_map(is_full).any(|is_full| is_full)
    }

    pub fn has_mapping(&self, inode: u64) -> bool {
        self.mappings.iter().any(|(_, mapping)| mapping.inode == inode)
    }

    /// `number` is a member's, or a result of [`Self::find_own_numbers`].
    pub fn get_descriptor(&self, number: RawFd) -> BorrowedFd<'_> {
        borrow_descriptor(number)
    }

    pub(super) fn find_holder(&self, number: RawFd) -> Option<&str> {
        self.holders.iter().find(|(other, _)| *other == number).map(|(_, holder)| &**holder)
    }
}

impl Drop for MemberFiles {
    /// Staging must not see these calls, since no file is closed for the application.
    fn drop(&mut self) {
        self.holders.iter().for_each(|&(number, _)| close_descriptor(number));
    }
}
