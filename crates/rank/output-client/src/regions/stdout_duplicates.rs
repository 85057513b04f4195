//! Discards what a restart writer prints through other descriptors of the stdout pipe than the standard streams.

use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};

use rustix::fs::{MemfdFlags, Stat, fstat, memfd_create};
use rustix::io::{DupFlags, FdFlags, dup3, fcntl_dupfd_cloexec, fcntl_getfd};

use crate::open_files::list_descriptors;

pub(super) struct SuspendedDuplicates {
    /// Of the file to which they lead meanwhile. Unlike `/dev/null`, it shows whether a number has been reused.
    sink_status: Stat,
    /// Each number with its original file.
    originals: Vec<(RawFd, OwnedFd)>,
}

/// Returns the descriptor `number` if it leads to the file with `status`.
fn find_descriptor(number: RawFd, status: &Stat) -> Option<ManuallyDrop<OwnedFd>> {
    // SAFETY: the descriptor is never closed, and a closed number only makes `fstat` fail.
    let descriptor = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(number) });
    let other = fstat(&*descriptor).ok()?;
    ((other.st_dev, other.st_ino) == (status.st_dev, status.st_ino)).then_some(descriptor)
}

fn redirect_descriptor(descriptor: &mut OwnedFd, file: &OwnedFd) -> io::Result<()> {
    let is_closed_on_exec = fcntl_getfd(&*descriptor)?.contains(FdFlags::CLOEXEC);
    let flags = if is_closed_on_exec { DupFlags::CLOEXEC } else { DupFlags::empty() };
    Ok(dup3(file, descriptor, flags)?)
}

impl SuspendedDuplicates {
    /// `pipe` is the client's own descriptor, which stays.
    pub fn suspend_descriptors(pipe: BorrowedFd<'_>) -> io::Result<Self> {
        let pipe_status = fstat(pipe)?;
        let descriptors = list_descriptors(std::process::id())?;
        let duplicates = Vec::from_iter(descriptors.iter().filter_map(|it| {
            (it.is_writable && it.number > libc::STDERR_FILENO && it.number != pipe.as_raw_fd())
                .then(|| find_descriptor(it.number, &pipe_status))?
        }));
        let sink = memfd_create(c"respare-discarded-stdout", MemfdFlags::CLOEXEC)?;
        let mut originals = Vec::new();
        for mut duplicate in duplicates {
            originals.push((duplicate.as_raw_fd(), fcntl_dupfd_cloexec(&*duplicate, 3)?));
            redirect_descriptor(&mut duplicate, &sink)?;
        }
        Ok(Self { sink_status: fstat(sink)?, originals })
    }

    /// Skips the descriptors that the writer has closed or redirected.
    pub fn resume_descriptors(self) -> io::Result<()> {
        self.originals.iter().try_for_each(|(number, original)| {
            find_descriptor(*number, &self.sink_status)
                .map_or(Ok(()), |mut descriptor| redirect_descriptor(&mut descriptor, original))
        })
    }
}
