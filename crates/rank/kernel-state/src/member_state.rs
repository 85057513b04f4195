//! What the kernel holds for a member alone. Its open files are saved with the rank's, which may share them.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::time::SystemTime;

use respare_image_abi::placeholders::{RESERVED_NUMBERS, duplicate_descriptor};
use respare_image_abi::system_call::write_limit;
use respare_image_abi::{FileId, WatchedPath};
use rustix::io::DupFlags;
use serde::{Deserialize, Serialize};

use crate::descriptors::MemberDescriptor;
use crate::error::{Context, Error, Obstacle};
use crate::locations::Locations;
use crate::ownership::{borrow_descriptor, close_descriptor, install_descriptor};
use crate::pending_signals::SignalSources;
use crate::proc_file::list_descriptor_numbers;
use crate::process::ProcessAttributes;

#[derive(Serialize, Deserialize)]
pub struct MemberState {
    descriptors: Vec<MemberDescriptor>,
    attributes: ProcessAttributes,
    signal_sources: SignalSources,
}

impl MemberState {
    /// Every open descriptor but `link` is the member's.
    pub fn capture(
        link: RawFd,
        watched_paths: &[WatchedPath],
        blocked_signals: u64,
    ) -> Result<Self, Obstacle> {
        let numbers = list_descriptor_numbers(RESERVED_NUMBERS).context("list descriptors")?;
        let numbers = numbers.into_iter().filter(|&number| number != link);
        Ok(Self {
            descriptors: MemberDescriptor::capture_all(numbers, watched_paths)?,
            attributes: ProcessAttributes::capture(
                &Locations::from_environment(SystemTime::now()),
            )?,
            signal_sources: SignalSources::capture(&[])?.check_fatal_signals(blocked_signals)?,
        })
    }

    /// Returns those that the rank saves. Call it only in the process that has captured `self`.
    pub fn iterate_descriptors(&self) -> impl Iterator<Item = (BorrowedFd<'_>, FileId)> {
        let descriptors = self.descriptors.iter().filter(|saved| saved.is_saved_by_rank());
        descriptors.map(|saved| (borrow_descriptor(saved.number), saved.file_id))
    }

    /// Undoes the effects of the rank's inspection. Call it at the end of the cut.
    pub fn finish_capture(&self) {
        // The member then gets an event once more, as epoll permits.
        self.descriptors.iter().for_each(|descriptor| _ = descriptor.finish_capture());
    }

    /// Replaces the state of this process. `receive_descriptor` gives the successor of each result of
    /// [`Self::iterate_descriptors`], if it has one. Returns `link` with another number.
    pub fn restore(
        &self,
        link: UnixStream,
        receive_descriptor: impl Fn(&UnixStream) -> Option<OwnedFd>,
    ) -> Result<UnixStream, Error> {
        let link = self
            .restore_descriptors(link, receive_descriptor)
            .context("restore its descriptors")?;
        self.attributes.restore()?;
        self.signal_sources.restore()?;
        Ok(link)
    }

    fn restore_descriptors(
        &self,
        link: UnixStream,
        receive_descriptor: impl Fn(&UnixStream) -> Option<OwnedFd>,
    ) -> io::Result<UnixStream> {
        write_limit(libc::RLIMIT_NOFILE, [u64::MAX; 2])?;
        let end = self.descriptors.last().map_or(0, |saved| saved.number + 1);
        let move_to_end = |number: RawFd| {
            let result = duplicate_descriptor(borrow_descriptor(number), end);
            close_descriptor(number);
            result
        };
        let link = UnixStream::from(move_to_end(link.into_raw_fd())?);
        let numbers = list_descriptor_numbers(RESERVED_NUMBERS)?.into_iter();
        numbers.filter(|&number| number != link.as_raw_fd()).for_each(close_descriptor);
        for saved in &self.descriptors {
            let Some(source) = saved.create_own_object()?.or_else(|| receive_descriptor(&link))
            else {
                continue;
            };
            let source = move_to_end(source.into_raw_fd())?;
            let flags = if saved.closes_on_exec { DupFlags::CLOEXEC } else { DupFlags::empty() };
            install_descriptor(&source, saved.number, flags)?;
            close_descriptor(source.into_raw_fd());
        }
        // Closing any descriptor of a file releases the POSIX locks on it.
        self.descriptors.iter().try_for_each(MemberDescriptor::finish_restore)?;
        Ok(link)
    }
}
