//! Lets a descriptor of a working copy read what another process has since written to the original.

use core::ffi::c_int;
use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicBool, AtomicI32, AtomicU8, AtomicU64};

use libc::off_t;
use respare_interpose::{ByteString, PathBuffer, SavedErrno, declare_next, interpose};

use crate::Opaque;
use crate::agent::{CallKind, Message, forward_call};
use crate::buffers::allocate_path;
use crate::call_state::ForwardedCall;
use crate::environment::{LAUNCH_DIRECTORY, OUTPUT_DIRECTORY};
use crate::kernel::{self, NANOSECONDS_PER_SECOND};
use crate::locations::split_staging_path;
use crate::streams::{Stream, replace_stream_function};

/// The original is inspected at most this often, which bounds the cost of many small reads.
const INSPECTION_INTERVAL_NANOSECONDS: u64 = 50_000;

#[repr(u8)]
enum WatchState {
    /// This library has not opened or duplicated the descriptor, and it has not been read.
    Unknown,
    Ignored,
    Unchecked,
    Watched,
}

/// By descriptor number.
static STATES: [AtomicU8; 1 << 16] = [const { AtomicU8::new(WatchState::Unknown as u8) }; _];

/// Whether the program has read descriptor 0, or has duplicated it. The `fstat` of gfortran and Python does not count.
pub(crate) static HAS_USED_STDIN: AtomicBool = AtomicBool::new(false);

struct Watch {
    descriptor: AtomicI32,
    inspection_time: AtomicU64,
    request_time: AtomicU64,
    original_hash: AtomicU64,
}

/// A cache by descriptor number. A descriptor whose entry another has taken is inspected again.
static WATCHES: [Watch; 1024] = [const {
    Watch {
        descriptor: AtomicI32::new(0),
        inspection_time: AtomicU64::new(0),
        request_time: AtomicU64::new(0),
        original_hash: AtomicU64::new(0),
    }
}; _];

declare_next! {
    static NEXT_UNDERFLOW = fn _IO_file_underflow(*mut Stream) -> c_int;
}

/// Sets whether reads through `descriptor` first look for an edit of its original.
pub(crate) fn watch_reads(descriptor: c_int, is_watched: bool) {
    if let Some(state) = STATES.get(descriptor as usize) {
        state.store(
            if is_watched { WatchState::Unchecked } else { WatchState::Ignored } as u8,
            Relaxed,
        );
    }
}

/// Adds the length and the times of the file `name` in `directory` to `hash`.
#[inline(never)]
fn hash_file_status(hash: u64, directory: &[u8], name: &[u8]) -> u64 {
    let mut path = allocate_path();
    let fields = path
        .assign_parts(&[directory, b"/", name])
        .and_then(|()| {
            kernel::read_status_at(libc::AT_FDCWD, path.as_c_str(), libc::AT_SYMLINK_NOFOLLOW)
        })
        .map_or([0; 4], |status| {
            [status.st_size, status.st_mtime_nsec, status.st_ctime, status.st_ctime_nsec]
        });
    fields.into_iter().fold(hash, |hash, field| {
        hash.wrapping_add(field as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    })
}

/// Returns a hash that changes with the input or the published file of the working copy `files/name`.
fn hash_original(name: &[u8]) -> u64 {
    // `OUTSIDE_DIRECTORY` in `open_files.rs` of `respare-output-client`.
    if let Some(path) = name.strip_prefix(b".respare/root/") {
        return hash_file_status(0, b"", path);
    }
    let launch_directory = LAUNCH_DIRECTORY.get_bytes();
    let output_directory = OUTPUT_DIRECTORY.get_bytes();
    let hash = hash_file_status(0, launch_directory, name);
    if output_directory == launch_directory {
        hash
    } else {
        hash_file_status(hash, output_directory, name)
    }
}

#[inline(never)]
fn request_refresh(path: &PathBuffer) {
    let _call = ForwardedCall::begin();
    let _ = forward_call(&mut Message::new(), CallKind::RefreshCopy.into(), path.as_c_str());
}

#[inline(never)]
fn refresh_copy(descriptor: c_int, watch: &Watch, now: u64) {
    const FILES_DIRECTORY: &[u8] = b"/files/";
    let mut path = allocate_path();
    kernel::read_descriptor_path(descriptor, &mut path);
    let rest = split_staging_path(&path).unwrap_or_default().1;
    let Some(index) = rest.find_text(FILES_DIRECTORY) else {
        return watch_reads(descriptor, false);
    };
    let hash = hash_original(&rest[index + FILES_DIRECTORY.len()..]);
    // The agent ignores an edit while the job's own change is being published, so it is asked again.
    if hash != watch.original_hash.load(Relaxed)
        || now.wrapping_sub(watch.request_time.load(Relaxed)) >= NANOSECONDS_PER_SECOND
    {
        request_refresh(&path);
        watch.original_hash.store(hash, Relaxed);
        watch.request_time.store(now, Relaxed);
    }
}

pub(crate) fn prepare_read(descriptor: c_int) {
    let Some(state) = STATES.get(descriptor as usize) else { return };
    let is_in_state = |expected: WatchState| state.load(Relaxed) == expected as u8;
    if is_in_state(WatchState::Ignored) {
        return;
    }
    let _errno = SavedErrno::save();
    let is_first_read = !is_in_state(WatchState::Watched);
    if is_first_read {
        // An unknown descriptor of a working copy must have been inherited.
        let may_be_copy = (!is_in_state(WatchState::Unknown) || kernel::is_inheritable(descriptor))
            && kernel::is_regular_file(descriptor);
        state.store(
            if may_be_copy { WatchState::Watched } else { WatchState::Ignored } as u8,
            Relaxed,
        );
    }
    let watch = &WATCHES[descriptor as usize % WATCHES.len()];
    if is_first_read || watch.descriptor.load(Relaxed) != descriptor {
        watch.descriptor.store(descriptor, Relaxed);
        for field in [&watch.inspection_time, &watch.request_time, &watch.original_hash] {
            field.store(0, Relaxed);
        }
    }
    if is_in_state(WatchState::Watched)
        && let Ok(now) = kernel::read_program_clock(libc::CLOCK_REALTIME)
        && now.wrapping_sub(watch.inspection_time.load(Relaxed)) >= INSPECTION_INTERVAL_NANOSECONDS
    {
        watch.inspection_time.store(now, Relaxed);
        refresh_copy(descriptor, watch, now);
    }
}

/// Returns the result of `read`, which reads from `descriptor`.
pub(crate) fn read_watched<T>(descriptor: c_int, read: impl FnOnce() -> T) -> T {
    if descriptor == libc::STDIN_FILENO {
        HAS_USED_STDIN.store(true, Relaxed);
    }
    prepare_read(descriptor);
    read()
}

interpose! {
    fn read(file: c_int, bytes: Opaque, size: usize) -> isize =
        |next| read_watched(file, || next(file, bytes, size));
    fn __read_chk(file: c_int, bytes: Opaque, size: usize, capacity: usize) -> isize =
        |next| read_watched(file, || next(file, bytes, size, capacity));
    fn pread | pread64(file: c_int, bytes: Opaque, size: usize, offset: off_t) -> isize =
        |next| read_watched(file, || next(file, bytes, size, offset));
    fn readv(file: c_int, parts: Opaque, count: c_int) -> isize =
        |next| read_watched(file, || next(file, parts, count));
    fn preadv | preadv64(file: c_int, parts: Opaque, count: c_int, offset: off_t) -> isize =
        |next| read_watched(file, || next(file, parts, count, offset));
    fn preadv2 | preadv64v2(file: c_int, parts: Opaque, count: c_int, offset: off_t, flags: c_int) -> isize =
        |next| read_watched(file, || next(file, parts, count, offset, flags));
    fn __pread_chk | __pread64_chk(file: c_int, bytes: Opaque, size: usize, offset: off_t, capacity: usize) -> isize =
        |next| read_watched(file, || next(file, bytes, size, offset, capacity));
}

unsafe extern "C" fn fill_stream(stream: *mut Stream) -> c_int {
    // SAFETY: glibc passes a valid stream.
    unsafe { read_watched((*stream).descriptor, || NEXT_UNDERFLOW.get_function()(stream)) }
}

pub(crate) fn start_watching() {
    // SAFETY: both have the same signature.
    unsafe { replace_stream_function(NEXT_UNDERFLOW.get_function() as usize, fill_stream as _) };
}
