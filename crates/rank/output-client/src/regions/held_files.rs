//! The staged files that stay open across cuts: each `AppendFile`, and a redirected stdout or stderr.
//!
//! A repeated initialization opens such a file under its first name, and a rollback in place leaves
//! it under its last one. A cut therefore saves the names that have changed, and a restore reopens
//! each descriptor under the name that it had at the cut.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::{env, fs, io, process};

use respare_types::Generation;
use rustix::fs::{FileType, OFlags, fcntl_getfl, fcntl_setfl, fstat};
use rustix::io::{FdFlags, fcntl_getfd};
use serde::{Deserialize, Serialize};

use crate::open_files::{OpenFile, list_descriptors, parse_path};
use crate::protocol::LAUNCH_DIRECTORY_VARIABLE;

/// Identifies a held file in every process of a rank.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum FileKey {
    Stream(RawFd),
    /// The index separates the files that `create_state` has opened under one name, and then renamed.
    /// It is `None` for a later file of such a name, which could be any of their successors.
    InitialName(OsString, Option<usize>),
}

struct HeldFile {
    key: FileKey,
    /// The name at `AppendFile::open`, or that of a stream at the first checkpoint call.
    initial_name: OsString,
}

static HELD_FILES: Mutex<BTreeMap<RawFd, HeldFile>> = Mutex::new(BTreeMap::new());

/// The initial names that several files have had at the end of `create_state`.
static REUSED_NAMES: OnceLock<BTreeSet<OsString>> = OnceLock::new();
/// The saved name of a stream that the program has closed, or has redirected there.
const DISCARDED_STREAM: &str = "/dev/null";
/// The saved name of a stream that the program has pointed back at the agent's stdout pipe.
const STDOUT_PIPE_STREAM: &str = "/dev/stdout";
/// A path in `/proc` that leads to that pipe.
static STDOUT_PIPE_PATH: OnceLock<PathBuf> = OnceLock::new();

/// The saved name of a stream that leads to the stderr with which the process has started.
const FIRST_STDERR_STREAM: &str = "/dev/stderr";
/// The device and inode of that, if it is a pipe.
static FIRST_STDERR_ID: OnceLock<(u64, u64)> = OnceLock::new();

/// The program can redirect its stderr before its first call of the API.
#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = record_first_stderr;

extern "C" fn record_first_stderr() {
    find_pipe_id(libc::STDERR_FILENO).map(|id| FIRST_STDERR_ID.set(id));
}

fn find_pipe_id(number: RawFd) -> Option<(u64, u64)> {
    // SAFETY: the call fails if the descriptor is closed.
    let status = fstat(unsafe { BorrowedFd::borrow_raw(number) }).ok()?;
    (FileType::from_raw_mode(status.st_mode) == FileType::Fifo)
        .then_some((status.st_dev, status.st_ino))
}

fn is_first_stderr(number: RawFd) -> bool {
    FIRST_STDERR_ID.get().is_some_and(|&id| find_pipe_id(number) == Some(id))
}

/// Duplicates the descriptor that the repeated initialization has kept, as the first one did.
fn duplicate_first_stderr() -> io::Result<File> {
    let mut numbers = list_descriptors(process::id())?.into_iter().map(|it| it.number);
    let number = numbers.find(|&number| is_first_stderr(number)).ok_or_else(|| {
        io::Error::other("a step had redirected a stream to the first stderr, of which the repeated initialization has kept no descriptor")
    })?;
    // SAFETY: the call fails if another thread has closed the descriptor.
    unsafe { BorrowedFd::borrow_raw(number) }.try_clone_to_owned().map(File::from)
}

fn lock_held_files() -> MutexGuard<'static, BTreeMap<RawFd, HeldFile>> {
    HELD_FILES.lock().unwrap_or_else(PoisonError::into_inner)
}

fn find_staged_file(number: RawFd) -> Option<OpenFile> {
    let path = fs::read_link(format!("/proc/self/fd/{number}")).ok()?;
    parse_path(path.as_os_str().as_encoded_bytes(), Some(number), true)
}

pub(super) fn add_append_file(number: RawFd) {
    if let Some(file) = find_staged_file(number) {
        let initial_name = file.name.into_os_string();
        let is_reused = REUSED_NAMES.get().is_some_and(|names| names.contains(&initial_name));
        let key = FileKey::InitialName(initial_name.clone(), (!is_reused).then_some(0));
        lock_held_files().insert(number, HeldFile { key, initial_name });
    }
}

/// Call it after `create_state`, which leaves the same files under the same names in every process.
pub fn number_initial_files() {
    let mut held_files = lock_held_files();
    let mut current_names = BTreeMap::<OsString, BTreeSet<_>>::new();
    let get_name = |number| find_staged_file(number).map(|file| file.name);
    for (&number, file) in held_files.iter() {
        current_names.entry(file.initial_name.clone()).or_default().insert(get_name(number));
    }
    for (&number, file) in held_files.iter_mut() {
        let name = get_name(number);
        let index = current_names[&file.initial_name].iter().position(|other| *other == name);
        file.key = FileKey::InitialName(file.initial_name.clone(), index);
    }
    current_names.retain(|_, names| names.len() > 1);
    REUSED_NAMES.get_or_init(|| current_names.into_keys().collect());
}

pub(super) fn remove_descriptor(number: RawFd) {
    lock_held_files().remove(&number);
}

pub(super) fn contains_descriptor(number: RawFd) -> bool {
    lock_held_files().contains_key(&number)
}

pub(super) fn is_staged_descriptor(number: RawFd) -> bool {
    contains_descriptor(number) && find_staged_file(number).is_some()
}

/// Returns whether a redirected stream is no longer a staged file, so that its number can be in other use.
pub(super) fn has_released_stream() -> bool {
    let mut numbers = [libc::STDOUT_FILENO, libc::STDERR_FILENO].into_iter();
    numbers.any(|number| contains_descriptor(number) && find_staged_file(number).is_none())
}

/// The number of a closed stream goes to the next socket or memfd, also to one of respare or MPI.
fn is_discarded_stream(number: RawFd) -> bool {
    let path = fs::read_link(format!("/proc/self/fd/{number}")).unwrap_or(DISCARDED_STREAM.into());
    let path = path.to_string_lossy();
    path == DISCARDED_STREAM || ["socket:", "/memfd:"].iter().any(|prefix| path.starts_with(prefix))
}

/// `pipe` must stay open.
pub(super) fn set_stdout_pipe(pipe: BorrowedFd) {
    STDOUT_PIPE_PATH.get_or_init(|| format!("/proc/self/fd/{}", pipe.as_raw_fd()).into());
}

/// Returns the saved name of a stream that is no staged file, if a restore can reproduce it.
fn find_unstaged_stream_name(number: RawFd) -> Option<&'static str> {
    if is_discarded_stream(number) {
        return Some(DISCARDED_STREAM);
    } else if is_first_stderr(number) {
        return Some(FIRST_STDERR_STREAM);
    }
    let target = fs::read_link(format!("/proc/self/fd/{number}")).ok()?;
    (target == fs::read_link(STDOUT_PIPE_PATH.get()?).ok()?).then_some(STDOUT_PIPE_STREAM)
}

/// Sets `O_APPEND` on a stdout or stderr that is a staged file. `freopen` and `dup2` clear it.
pub(super) fn set_append_flag_on_streams() -> io::Result<()> {
    for descriptor in [io::stdout().as_fd(), io::stderr().as_fd()] {
        if find_staged_file(descriptor.as_raw_fd()).is_some() {
            fcntl_setfl(descriptor, fcntl_getfl(descriptor)? | OFlags::APPEND)?;
        }
    }
    Ok(())
}

/// Holds stdout and stderr if the initialization of `generation` has redirected them to staged files.
pub(super) fn adopt_redirected_streams(generation: Generation) -> io::Result<()> {
    for number in [libc::STDOUT_FILENO, libc::STDERR_FILENO] {
        if let Some(file) = find_staged_file(number).filter(|it| it.generation == generation.0) {
            let file = HeldFile { key: FileKey::Stream(number), initial_name: file.name.into() };
            lock_held_files().insert(number, file);
        }
    }
    set_append_flag_on_streams()
}

/// Returns the current names, or a state that completes "rank N ..." and its remedy.
fn list_current_names() -> Result<BTreeMap<FileKey, OsString>, (String, &'static str)> {
    let mut names = BTreeMap::new();
    for (&number, HeldFile { key, initial_name }) in lock_held_files().iter() {
        let find_stream_name = || match key {
            FileKey::Stream(_) => find_unstaged_stream_name(number).map(PathBuf::from),
            FileKey::InitialName(..) => None,
        };
        let name = find_staged_file(number).map(|file| file.name);
        let Some(name) = name.or_else(find_stream_name) else {
            let state = format!("has removed {initial_name:?} or redirected descriptor {number}");
            return Err((state, "keep that descriptor on an output file"));
        };
        if matches!(key, FileKey::InitialName(_, None))
            || names.insert(key.clone(), name.clone().into()).is_some_and(|other| other != name)
        {
            let state = format!("holds two files that it has opened as {initial_name:?}");
            return Err((state, "drop the AppendFile of the renamed one"));
        }
    }
    Ok(names)
}

/// Returns a state of the held files that no restore could reproduce, and its remedy.
pub(super) fn find_unrestorable_state() -> Option<(String, &'static str)> {
    list_current_names().err()
}

/// Encodes the names of the held files that differ from their initial ones, for a snapshot. The
/// result is empty if there is none, or if the audit will refuse the cut.
pub fn encode_changed_names() -> Vec<u8> {
    let mut names = list_current_names().unwrap_or_default();
    for file in lock_held_files().values() {
        if names.get(&file.key) == Some(&file.initial_name) {
            names.remove(&file.key);
        }
    }
    match names.is_empty() {
        true => Vec::new(),
        false => postcard::to_stdvec(&names).expect("names are serializable"),
    }
}

/// Moves the descriptors to the working copies of `generation` that have the names of the resumed
/// cut, at which [`encode_changed_names`] has returned `changed_names`.
pub(super) fn reopen_in_generation(generation: Generation, changed_names: &[u8]) -> io::Result<()> {
    let changed_names: BTreeMap<FileKey, OsString> = match changed_names {
        [] => BTreeMap::new(),
        bytes => postcard::from_bytes(bytes).map_err(io::Error::other)?,
    };
    let launch_directory =
        PathBuf::from(env::var_os(LAUNCH_DIRECTORY_VARIABLE).unwrap_or_default());
    for (&number, file) in lock_held_files().iter() {
        let is_current = find_staged_file(number).is_some_and(|it| it.generation == generation.0);
        let name = match changed_names.get(&file.key) {
            Some(name) => name,
            None if is_current => continue,
            None => &file.initial_name,
        };
        let pipe_path = STDOUT_PIPE_PATH.get().filter(|_| name == STDOUT_PIPE_STREAM);
        let path = pipe_path.cloned().unwrap_or_else(|| launch_directory.join(name));
        let replacement = match name == FIRST_STDERR_STREAM {
            true => duplicate_first_stderr()?,
            false => File::options().append(true).create(true).open(path)?,
        };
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
    Ok(())
}
