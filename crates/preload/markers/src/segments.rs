//! Writes a marker file before a rank creates a shared memory segment, and removes the marker with
//! the segment. A kill at any point therefore leaves no segment that the process manager's
//! `cleanup.rs` cannot find.
//!
//! The agent renames the marker directory before it reads it. A rank that is still running then
//! belongs to a generation that has ended, and kills itself instead of creating a segment.

use core::ffi::{CStr, c_char, c_int};
use core::{mem, ptr};

use libc::{IPC_CREAT, IPC_EXCL, IPC_RMID, O_CREAT, O_EXCL, key_t, mode_t, pid_t, shmid_ds};
use respare_interpose::{
    ByteString, Errno, PathBuffer, SavedErrno, TextBuffer, declare_next, export, get_errno,
    get_variable, interpose,
};

// These names are shared with `cleanup.rs`.
const DIRECTORY_VARIABLE: &CStr = c"RESPARE_SEGMENT_MARKER_DIRECTORY";
const SEGMENT_DIRECTORY: &[u8] = b"/dev/shm/";
const FILE_SUFFIX: &[u8] = b".shared-memory-marker";
const SYSTEM_V_SUFFIX: &[u8] = b".system-v-marker";

declare_next! {
    static NEXT_UNLINK = fn unlink(*const c_char) -> c_int;
    static NEXT_MKSTEMP = fn mkstemp(*mut c_char) -> c_int;
    static NEXT_SHMGET = fn shmget(key_t, usize, c_int) -> c_int;
    static NEXT_SHMCTL = fn shmctl(c_int, c_int, *mut shmid_ds) -> c_int;
}

#[derive(Clone, Copy)]
enum MarkerOperation {
    Create,
    Remove,
}

fn remove_file(path: &CStr) -> c_int {
    // SAFETY: `path` is a string.
    unsafe { NEXT_UNLINK.get_function()(path.as_ptr()) }
}

fn is_present(path: &CStr) -> bool {
    // SAFETY: `path` is a string.
    unsafe { libc::access(path.as_ptr(), libc::F_OK) == 0 }
}

fn kill_process() {
    // SAFETY: the call takes no pointer.
    unsafe { libc::raise(libc::SIGKILL) };
}

/// Returns whether `path` now holds the path of a marker.
fn format_marker_path(path: &mut PathBuffer, name: &[u8], suffix: &[u8]) -> bool {
    get_variable(DIRECTORY_VARIABLE).is_some_and(|directory| {
        path.assign_parts(&[directory.to_bytes(), b"/", name, suffix]).is_ok()
    })
}

fn has_generation_ended() -> bool {
    let _errno = SavedErrno::save();
    get_variable(DIRECTORY_VARIABLE)
        .is_some_and(|directory| !is_present(directory) && get_errno() == libc::ENOENT)
}

/// A failure does not fail the rank's own call.
#[inline(never)]
fn update_marker(operation: MarkerOperation, name: &[u8], suffix: &[u8]) {
    let _errno = SavedErrno::save();
    let mut path = PathBuffer::new();
    if !format_marker_path(&mut path, name, suffix) {
        return;
    }
    match operation {
        MarkerOperation::Remove => _ = remove_file(path.as_c_str()),
        MarkerOperation::Create => {
            if !create_empty_file(path.as_c_str()) && has_generation_ended() {
                kill_process();
            }
        }
    }
}

pub(crate) fn create_empty_file(path: &CStr) -> bool {
    // SAFETY: `path` is a string.
    unsafe { libc::mknod(path.as_ptr(), libc::S_IFREG | 0o600, 0) == 0 }
}

/// Call it after creating `path`, whose marker the agent may have read before the file existed.
fn remove_late_file(path: &CStr) {
    if has_generation_ended() {
        remove_file(path);
        kill_process();
    }
}

/// The name includes the creator's pid, because another process can choose the same key.
fn update_system_v_marker(operation: MarkerOperation, key: key_t, creator: pid_t) {
    let name = TextBuffer::<32>::format_text(format_args!("{key}_{creator}"));
    update_marker(operation, &name, SYSTEM_V_SUFFIX);
}

/// Returns the file name in `path` if the file is directly in [`SEGMENT_DIRECTORY`].
fn find_segment_name(path: &[u8]) -> Option<&[u8]> {
    path.strip_prefix(SEGMENT_DIRECTORY).filter(|name| !name.contains(&b'/'))
}

/// UCX, libfabric and MPICH 5 create their segments here. One that exists is not this rank's.
fn open_segment(name: &CStr, flags: c_int, open: impl Fn(c_int) -> c_int) -> c_int {
    let file_name = name.to_bytes().skip_bytes(b"/");
    let mut path = PathBuffer::new();
    if flags & O_CREAT == 0
        || path.assign_parts(&[SEGMENT_DIRECTORY, file_name]).is_err()
        || find_segment_name(&path).is_none()
    {
        return open(flags);
    }
    // All Open MPI jobs of a host probe the same names, so an existing segment can be removed at any
    // moment. No call that can create it may precede the marker.
    if flags & O_EXCL == 0 {
        let descriptor = open(flags & !O_CREAT);
        if descriptor >= 0 || get_errno() != libc::ENOENT {
            return descriptor;
        }
    } else if is_present(path.as_c_str()) {
        return Errno(libc::EEXIST).report_failure();
    }
    update_marker(MarkerOperation::Create, file_name, FILE_SUFFIX);
    let descriptor = open(flags);
    if descriptor >= 0 {
        remove_late_file(path.as_c_str());
    }
    descriptor
}

/// MPICH creates its segments here. The random name is that of the marker, which is created first.
///
/// # Safety
/// `pattern` must be a writable string.
unsafe fn create_temporary_file(pattern: *mut c_char) -> c_int {
    let (mut marker_path, mut path) = (PathBuffer::new(), PathBuffer::new());
    loop {
        // SAFETY: the caller passes a string.
        let name = find_segment_name(unsafe { CStr::from_ptr(pattern) }.to_bytes());
        let Some(name) =
            name.filter(|name| format_marker_path(&mut marker_path, name, FILE_SUFFIX))
        else {
            break;
        };
        // SAFETY: the call replaces letters of the string.
        let marker =
            unsafe { libc::mkstemps(marker_path.as_mut_c_pointer(), FILE_SUFFIX.len() as c_int) };
        if marker < 0 {
            if has_generation_ended() {
                kill_process();
            }
            break;
        }
        // SAFETY: this function owns the descriptor.
        unsafe { libc::close(marker) };
        let name = &marker_path.get_file_name()[..name.len()];
        if let Err(error) = path.assign_parts(&[SEGMENT_DIRECTORY, name]) {
            return error.report_failure();
        }
        // SAFETY: `path` is a string.
        let descriptor =
            unsafe { libc::open(path.as_c_pointer(), libc::O_RDWR | O_CREAT | O_EXCL, 0o600) };
        if descriptor >= 0 {
            // SAFETY: `path` has the length of `pattern`.
            unsafe { pattern.copy_from(path.as_c_pointer(), path.len()) };
            remove_late_file(path.as_c_str());
            return descriptor;
        }
        update_marker(MarkerOperation::Remove, name, FILE_SUFFIX);
        if get_errno() != libc::EEXIST {
            return -1;
        }
    }
    // SAFETY: the caller passes a writable string.
    unsafe { NEXT_MKSTEMP.get_function()(pattern) }
}

fn get_system_v_segment(key: key_t, size: usize, flags: c_int) -> c_int {
    // SAFETY: the call takes no pointer.
    unsafe { NEXT_SHMGET.get_function()(key, size, flags) }
}

/// Creates the segment `key`. Fails with `EEXIST` if it exists.
fn create_system_v_segment(key: key_t, size: usize, flags: c_int) -> c_int {
    // SAFETY: the call has no preconditions.
    let process_id = unsafe { libc::getpid() };
    update_system_v_marker(MarkerOperation::Create, key, process_id);
    let identifier = get_system_v_segment(key, size, flags | IPC_CREAT | IPC_EXCL);
    if identifier < 0 {
        update_system_v_marker(MarkerOperation::Remove, key, process_id);
    } else if has_generation_ended() {
        // SAFETY: this command reads no buffer.
        unsafe { NEXT_SHMCTL.get_function()(identifier, IPC_RMID, ptr::null_mut()) };
        kill_process();
    }
    identifier
}

/// Returns the key of the segment that `shmget` must create. The identifier of a private segment is
/// unknown before its creation, so it gets a random key.
fn choose_new_key(mut key: key_t, flags: c_int) -> Option<key_t> {
    let is_new = if key == libc::IPC_PRIVATE {
        // SAFETY: the call writes to `key`.
        unsafe { libc::getrandom((&raw mut key).cast(), size_of::<key_t>(), 0) > 0 }
    } else {
        flags & IPC_CREAT != 0 && get_system_v_segment(key, 0, 0) < 0 && get_errno() == libc::ENOENT
    };
    is_new.then_some(key)
}

fn open_system_v_segment(key: key_t, size: usize, flags: c_int) -> c_int {
    while let Some(new_key) = choose_new_key(key, flags) {
        let identifier = create_system_v_segment(new_key, size, flags);
        if identifier >= 0 || get_errno() != libc::EEXIST {
            return identifier;
        }
    }
    get_system_v_segment(key, size, flags)
}

export! {
    fn mkstemp | mkstemp64(pattern: *mut c_char) -> c_int = create_temporary_file(pattern);
    fn shmget(key: key_t, size: usize, flags: c_int) -> c_int = open_system_v_segment(key, size, flags);
}

interpose! {
    fn shm_open(name: *const c_char, flags: c_int, mode: mode_t) -> c_int =
        |next| open_segment(CStr::from_ptr(name), flags, |flags| next(name, flags, mode));

    fn shm_unlink(name: *const c_char) -> c_int = |next| {
        let result = next(name);
        if result == 0 {
            let name = CStr::from_ptr(name).to_bytes().skip_bytes(b"/");
            update_marker(MarkerOperation::Remove, name, FILE_SUFFIX);
        }
        result
    };

    fn unlink(path: *const c_char) -> c_int = |next| {
        let result = next(path);
        if result == 0 && let Some(name) = find_segment_name(CStr::from_ptr(path).to_bytes()) {
            update_marker(MarkerOperation::Remove, name, FILE_SUFFIX);
        }
        result
    };

    fn shmctl(identifier: c_int, command: c_int, buffer: *mut shmid_ds) -> c_int = |next| {
        let mut status: shmid_ds = mem::zeroed();
        let is_removal = command == IPC_RMID && next(identifier, libc::IPC_STAT, &mut status) == 0;
        let result = next(identifier, command, buffer);
        if is_removal && result == 0 {
            update_system_v_marker(MarkerOperation::Remove, status.shm_perm.__key, status.shm_cpid);
        }
        result
    };
}
