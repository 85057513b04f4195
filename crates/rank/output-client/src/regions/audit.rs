//! Finds kernel state that a snapshot of regions would lose.
//!
//! An open file counts as state whatever its offset, because a library can keep the real position
//! and unwritten bytes in memory that is not registered.

use std::ffi::c_int;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::{fs, io, process};

use rustix::fs::FileType;
use rustix::io::Errno;
use rustix::process::{WaitId, WaitIdOptions, waitid};

use super::held_files;
use crate::open_files::{Descriptor, list_descriptors, list_open_files, parse_path};
use crate::symbols::find_function;
use crate::{OutputClient, stdin};

/// The start of the paths of anonymous memory, and of the databases that glibc's name service holds
/// open.
const LIBRARY_PATH_PREFIXES: [&str; 3] = ["/memfd:", "/var/lib/sss/", "/var/db/nscd/"];

pub(super) struct Audit {
    /// Rust's `File` has no position of its own, so it has no state at offset 0.
    is_rust_api: bool,
    /// The working directory at the first checkpoint call, which a restore reaches again.
    working_directory: PathBuf,
    /// That of the job's stdin at the first checkpoint call, which a restore reaches again.
    stdin_position: u64,
}

/// Returns the name of a staged file, or else `path`.
fn get_program_path(path: &Path) -> PathBuf {
    parse_path(path.as_os_str().as_bytes(), None, false).map_or(path.into(), |file| file.name)
}

pub(super) fn has_child_process() -> bool {
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    !matches!(waitid(WaitId::All, options), Err(Errno::CHILD))
}

/// Returns `false` if only other processes, or opens of `/dev/stdin`, have read descriptor 0.
fn may_have_buffered_stdin() -> bool {
    unsafe extern "C" {
        #[link_name = "stdin"]
        static STDIN_STREAM: *mut libc::FILE;
        fn fwide(stream: *mut libc::FILE, mode: c_int) -> c_int;
    }
    // SAFETY: the library that stages files defines the function with this signature. It misses the reads of a
    // wide stream, whose orientation `fwide` only returns.
    unsafe {
        let has_read = find_function::<extern "C" fn() -> c_int>(c"respare_staging_has_read_stdin");
        has_read.is_none_or(|has_read| has_read() != 0) || fwide(STDIN_STREAM, 0) > 0
    }
}

/// Returns the type and the offset of a descriptor, which another thread may have closed.
fn inspect_descriptor(descriptor: &Descriptor) -> Option<(FileType, i64)> {
    // SAFETY: all zeros is a valid `stat`, which `fstat` fills. `lseek` changes nothing.
    unsafe {
        let mut status: libc::stat = std::mem::zeroed();
        (libc::syscall(libc::SYS_fstat, descriptor.number, &raw mut status) == 0).then(|| {
            let offset = libc::lseek(descriptor.number, 0, libc::SEEK_CUR);
            (FileType::from_raw_mode(status.st_mode), offset)
        })
    }
}

impl Audit {
    pub fn record_initial_state(is_rust_api: bool) -> io::Result<Self> {
        let stdin_position =
            stdin::is_job_stdin(io::stdin()).then(|| stdin::get_position(io::stdin()));
        let stdin_position = stdin_position.and_then(Result::ok).unwrap_or(0);
        Ok(Self {
            is_rust_api,
            working_directory: fs::read_link("/proc/self/cwd")?,
            stdin_position,
        })
    }

    /// Returns the state and its remedy, which complete "rank N ...".
    pub fn find_obstacle(&self, client: &OutputClient) -> io::Result<Option<String>> {
        let obstacle = match self.find_process_state()? {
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

    fn find_file_state(&self, client: &OutputClient) -> io::Result<Option<(String, &'static str)>> {
        let mut paths = Vec::new();
        for descriptor in list_descriptors(process::id())? {
            let Some((file_type, offset)) = inspect_descriptor(&descriptor) else { continue };
            let is_stdin = descriptor.number == libc::STDIN_FILENO;
            let is_in_use = || match stdin::is_job_stdin(io::stdin()) {
                true => {
                    stdin::get_position(io::stdin()).ok() != Some(self.stdin_position)
                        || self.stdin_position > 0 && may_have_buffered_stdin()
                }
                false => file_type == FileType::Fifo || offset > 0,
            };
            if is_stdin && is_in_use() {
                let remedy = match self.is_rust_api {
                    true => "redirect it from a file, and read all of it in create_state",
                    false => "read a named file instead, and close it before the first call",
                };
                return Ok(Some(("has a position in stdin".into(), remedy)));
            }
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
