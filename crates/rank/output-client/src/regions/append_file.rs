//! The output files that may stay open at a cut, because their descriptors have no state.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{env, fs, process};

use respare_types::Generation;
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use rustix::io::{FdFlags, fcntl_getfd};

use crate::open_files::{list_open_files, parse_path};
use crate::protocol::LAUNCH_DIRECTORY_VARIABLE;

/// The descriptors of every [`AppendFile`], and of a stdout or stderr that is a staged file.
static DESCRIPTORS: Mutex<BTreeSet<RawFd>> = Mutex::new(BTreeSet::new());

pub(super) fn lock_descriptors() -> MutexGuard<'static, BTreeSet<RawFd>> {
    DESCRIPTORS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// An output file that may stay open across checkpoint calls. Every write goes to its end.
///
/// It has no buffer and no position, so a restore continues it exactly. Do not give it a buffer,
/// such as a `BufWriter`, that outlives a step.
#[derive(Debug)]
pub struct AppendFile(File);

impl AppendFile {
    /// Opens `path` for appending, and creates it if it does not exist.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let file = File::options().append(true).create(true).open(path)?;
        lock_descriptors().insert(file.as_raw_fd());
        Ok(Self(file))
    }
}

impl Write for AppendFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for AppendFile {
    fn drop(&mut self) {
        lock_descriptors().remove(&self.0.as_raw_fd());
    }
}

/// Makes stdout and stderr append if a wrapper script has redirected them to staged files.
pub(super) fn adopt_redirected_streams() -> io::Result<()> {
    for descriptor in [io::stdout().as_fd(), io::stderr().as_fd()] {
        let target = fs::read_link(format!("/proc/self/fd/{}", descriptor.as_raw_fd()));
        if target
            .is_ok_and(|path| parse_path(path.as_os_str().as_encoded_bytes(), None, true).is_some())
        {
            fcntl_setfl(descriptor, fcntl_getfl(descriptor)? | OFlags::APPEND)?;
            lock_descriptors().insert(descriptor.as_raw_fd());
        }
    }
    Ok(())
}

/// After a rollback in place, moves the descriptors to the working copies of `generation`.
pub(super) fn reopen_in_generation(generation: Generation) -> io::Result<()> {
    let descriptors = lock_descriptors();
    if descriptors.is_empty() {
        return Ok(());
    }
    let launch_directory =
        PathBuf::from(env::var_os(LAUNCH_DIRECTORY_VARIABLE).unwrap_or_default());
    for file in list_open_files(process::id())? {
        if let Some(number) = file.descriptor.filter(|number| descriptors.contains(number))
            && file.generation != generation.0
        {
            let path = launch_directory.join(&file.name);
            let replacement = File::options().append(true).create(true).open(path)?;
            // SAFETY: the lock keeps the descriptor open, and `dup3` replaces it atomically.
            let result = unsafe {
                let closes_on_exec =
                    fcntl_getfd(BorrowedFd::borrow_raw(number))?.contains(FdFlags::CLOEXEC);
                let flags = if closes_on_exec { libc::O_CLOEXEC } else { 0 };
                libc::dup3(replacement.as_raw_fd(), number, flags)
            };
            if result < 0 {
                return Err(io::Error::last_os_error());
            }
        }
    }
    Ok(())
}
