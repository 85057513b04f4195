//! Finds kernel state that a snapshot of regions would lose.
//!
//! An open file counts as state whatever its offset, because a library can keep the real position
//! and unwritten bytes in memory that is not registered.

mod stdin_readers;

use std::os::fd::RawFd;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::{fs, io, process};

use rustix::fs::FileType;
use rustix::io::Errno;
use rustix::process::{WaitId, WaitIdOptions, waitid};

use self::stdin_readers::StdinReaders;
use super::{RegionsOutput, held_files};
use crate::open_files::{list_descriptors, list_open_files, parse_path};
use crate::{OutputClient, stdin};

/// The start of the paths of anonymous memory, and of the databases that glibc's name service holds
/// open.
const LIBRARY_PATH_PREFIXES: [&str; 3] = ["/memfd:", "/var/lib/sss/", "/var/db/nscd/"];

pub(super) struct Audit {
    /// Rust's `File` has no position of its own, so it has no state at offset 0.
    is_rust_api: bool,
    /// The working directory at the first checkpoint call, which a restore reaches again.
    working_directory: PathBuf,
    /// Those at the first checkpoint call, which a restore reaches again.
    stdin_readers: StdinReaders,
}

/// Returns the name of a staged file, or else `path`.
fn get_program_path(path: &Path) -> PathBuf {
    parse_path(path.as_os_str().as_bytes(), None, false).map_or(path.into(), |file| file.name)
}

pub(super) fn has_child_process() -> bool {
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    !matches!(waitid(WaitId::All, options), Err(Errno::CHILD))
}

/// Returns the type and the offset of a descriptor, which another thread may have closed.
fn inspect_descriptor(number: RawFd) -> Option<(FileType, i64)> {
    // SAFETY: all zeros is a valid `stat`, which `fstat` fills. `lseek` changes nothing.
    unsafe {
        let mut status: libc::stat = std::mem::zeroed();
        (libc::syscall(libc::SYS_fstat, number, &raw mut status) == 0).then(|| {
            let offset = libc::lseek(number, 0, libc::SEEK_CUR);
            (FileType::from_raw_mode(status.st_mode), offset)
        })
    }
}

impl Audit {
    pub fn record_initial_state(is_rust_api: bool) -> io::Result<Self> {
        Ok(Self {
            is_rust_api,
            working_directory: fs::read_link("/proc/self/cwd")?,
            stdin_readers: StdinReaders::inspect()?,
        })
    }

    /// Returns the position of `readers` if a snapshot holds it. A rollback in place repeats no initialization.
    fn find_stdin_position(&self, readers: &StdinReaders) -> Option<u64> {
        self.stdin_readers.find_position().filter(|_| !self.is_rust_api)?;
        readers.find_position()
    }

    /// Returns the state and its remedy, which complete "rank N ...".
    pub fn find_obstacle(&self, client: &OutputClient) -> io::Result<Option<String>> {
        let obstacle = match self.find_process_state()?.or(self.find_stdin_state()?) {
            None => self.find_file_state(client)?.or_else(held_files::find_unrestorable_state),
            obstacle => obstacle,
        };
        Ok(obstacle.map(|(state, remedy)| {
            let alternative = if self.is_rust_api { "" } else { ", or use --snapshot image" };
            format!(
                "{state} at a checkpoint call, which a snapshot of regions cannot restore; \
                 {remedy}{alternative}"
            )
        }))
    }

    fn find_process_state(&self) -> io::Result<Option<(String, &'static str)>> {
        let directory = fs::read_link("/proc/self/cwd")?;
        Ok(if has_child_process() {
            Some(("has a child process".into(), "wait for it before each call"))
        } else if directory != self.working_directory {
            let state =
                format!("has changed its working directory to {:?}", get_program_path(&directory));
            Some((state, "change it only before the first call"))
        } else {
            None
        })
    }

    fn find_stdin_state(&self) -> io::Result<Option<(String, &'static str)>> {
        let readers = StdinReaders::inspect()?;
        let is_job_stdin_lost = self.find_stdin_position(&readers).is_none()
            && !readers.is_unmoved(&self.stdin_readers);
        let is_other_stdin_lost = !stdin::is_job_stdin(io::stdin())
            && inspect_descriptor(libc::STDIN_FILENO)
                .is_some_and(|(file_type, offset)| file_type == FileType::Fifo || offset > 0);
        let remedy = match self.is_rust_api {
            true => "redirect it from a file, and read all of it in create_state",
            false => "read a named file instead, and close it before the first call",
        };
        let is_lost = is_job_stdin_lost || is_other_stdin_lost;
        Ok(is_lost.then(|| ("has a position in stdin".into(), remedy)))
    }

    fn find_file_state(&self, client: &OutputClient) -> io::Result<Option<(String, &'static str)>> {
        let mut paths = Vec::new();
        for descriptor in list_descriptors(process::id())? {
            let Some((file_type, offset)) = inspect_descriptor(descriptor.number) else { continue };
            let is_stdin = descriptor.number == libc::STDIN_FILENO;
            let path = descriptor.path.as_os_str().as_bytes();
            let is_staged = parse_path(path, None, false).is_some();
            let is_stateless = match file_type {
                FileType::RegularFile if descriptor.is_writable => {
                    is_staged && held_files::contains_descriptor(descriptor.number)
                }
                FileType::RegularFile => is_stdin || offset == 0 && self.is_rust_api && !is_staged,
                FileType::Directory => offset == 0,
                FileType::Fifo => !path.starts_with(b"/"),
                _ => true,
            };
            let belongs_to_library = !is_staged
                && LIBRARY_PATH_PREFIXES.iter().any(|prefix| path.starts_with(prefix.as_bytes()));
            if !is_stateless && !belongs_to_library {
                paths.push(descriptor.path.into_os_string().into_vec());
            }
        }
        if let Some(path) = client.find_protected_path(paths)? {
            let remedy = match self.is_rust_api {
                true => "close it before each call, or write it through respare::AppendFile",
                false => "close it before each call",
            };
            return Ok(Some((format!("holds {:?} open", get_program_path(&path)), remedy)));
        }
        let files = if client.uses_files() { list_open_files(process::id())? } else { Vec::new() };
        let mapping = files.into_iter().find(|file| file.descriptor.is_none() && file.is_writable);
        Ok(mapping.map(|file| (format!("maps {:?}", file.name), "unmap it before each call")))
    }
}

impl RegionsOutput {
    /// Encodes the position in stdin for a snapshot. The result is empty if a restore needs none, or if the audit
    /// will refuse the cut.
    pub fn encode_stdin_position(&self) -> io::Result<Vec<u8>> {
        let audit = self.audit.as_ref().expect("a cut follows `enter_step`");
        let position = audit.find_stdin_position(&StdinReaders::inspect()?);
        let is_needed =
            |&position: &u64| position > 0 || audit.stdin_readers.find_position() > Some(0);
        Ok(position.filter(is_needed).map_or(Vec::new(), |it| it.to_le_bytes().into()))
    }

    /// Applies a result of [`Self::encode_stdin_position`], directly after the first [`Self::enter_step`].
    pub fn restore_stdin_position(&self, bytes: &[u8]) -> io::Result<()> {
        let audit = self.audit.as_ref().expect("it follows `enter_step`");
        let position = bytes.first_chunk().copied().map(u64::from_le_bytes);
        position.map_or(Ok(()), |position| audit.stdin_readers.restore_position(position))
    }
}
