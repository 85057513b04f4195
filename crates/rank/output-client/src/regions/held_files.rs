//! The staged files that stay open across cuts: each `AppendFile`, and a redirected stdout or stderr.
//!
//! A repeated initialization opens such a file under its first name, and a rollback in place leaves
//! it under its last one. A cut therefore saves the names that have changed, and a restore reopens
//! each descriptor under the name that it had at the cut.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{env, fs, io};

use respare_types::Generation;
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use rustix::io::{FdFlags, fcntl_getfd};
use serde::{Deserialize, Serialize};

use crate::open_files::{OpenFile, parse_path};
use crate::protocol::LAUNCH_DIRECTORY_VARIABLE;

/// Identifies a held file in every process of a rank.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum FileKey {
    Stream(RawFd),
    InitialName(OsString),
}

struct HeldFile {
    key: FileKey,
    /// The name at `AppendFile::open`, or that of a stream at the first checkpoint call.
    initial_name: OsString,
}

static HELD_FILES: Mutex<BTreeMap<RawFd, HeldFile>> = Mutex::new(BTreeMap::new());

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
        let key = FileKey::InitialName(initial_name.clone());
        lock_held_files().insert(number, HeldFile { key, initial_name });
    }
}

pub(super) fn remove_descriptor(number: RawFd) {
    lock_held_files().remove(&number);
}

pub(super) fn contains_descriptor(number: RawFd) -> bool {
    lock_held_files().contains_key(&number)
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
        let Some(OpenFile { name, .. }) = find_staged_file(number) else {
            let state = format!("has removed {initial_name:?} or redirected descriptor {number}");
            return Err((state, "keep that descriptor on an output file"));
        };
        if names.insert(key.clone(), name.clone().into()).is_some_and(|other| other != name) {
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
        let path = launch_directory.join(name);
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
    Ok(())
}
