//! Follows the program's descriptors from their opening to their closing, and moves them to other files.

pub(crate) mod stdin;

use core::ffi::{CStr, c_int};

use libc::{O_ACCMODE, O_NONBLOCK, O_RDONLY, SEEK_CUR, SEEK_SET};
use respare_interpose::{ByteString, Errno, SavedErrno, parse_number};

use crate::agent::{CallKind, Message, resolve_call};
use crate::buffers::allocate_path;
use crate::call_state::ForwardedCall;
use crate::environment::has_agent;
use crate::file_locks::{replace_locked_descriptor, transfer_listing_lock};
use crate::identity::{self, FileId};
use crate::kernel::{self, OwnedDescriptor, check_result};
use crate::locations::is_staging_path;
use crate::programs::with_stack_array;
use crate::writes::appends;
use crate::{Result, failures, reads};

/// Marks a protected input. It has no effect on reads, and children and images keep it.
pub(crate) const INPUT_FLAG: c_int = libc::O_DSYNC;

/// Makes `descriptor` one of `path` with `open_flags`, at the same offset.
pub(crate) fn move_descriptor(descriptor: c_int, path: &CStr, open_flags: c_int) -> Result<()> {
    let copy = OwnedDescriptor::open_path(path, open_flags)?;
    let offset = kernel::seek_descriptor(descriptor, 0, SEEK_CUR);
    check_result(kernel::seek_descriptor(copy.get_number(), offset, SEEK_SET))?;
    replace_locked_descriptor(descriptor, copy.get_number())
}

/// Duplicates share their status flags, and `O_NONBLOCK` has no effect on a regular file.
fn is_duplicate(descriptor: c_int, other: c_int) -> bool {
    let flags = kernel::read_status_flags(descriptor);
    let other_flags = kernel::read_status_flags(other);
    kernel::set_status_flags(descriptor, flags ^ O_NONBLOCK);
    let is_shared = kernel::read_status_flags(other) != other_flags;
    kernel::set_status_flags(descriptor, flags);
    is_shared
}

/// Moves `readers` to `path`. Duplicates keep sharing their offset and their locks.
pub(crate) fn move_readers(
    readers: impl ExactSizeIterator<Item = c_int>,
    path: &CStr,
    staged_id: FileId,
) -> Result<()> {
    with_stack_array(readers.len(), readers, |mut rest| {
        while let Some(&mut first) = rest.split_off_first_mut() {
            let mut duplicate_count = 0;
            for index in 0..rest.len() {
                if is_duplicate(first, rest[index]) {
                    rest.swap(duplicate_count, index);
                    duplicate_count += 1;
                }
            }
            move_descriptor(first, path, O_RDONLY)?;
            identity::keep_identity(first, Some(staged_id));
            for &mut duplicate in rest.split_off_mut(..duplicate_count).unwrap_or_default() {
                replace_locked_descriptor(duplicate, first)?;
                identity::keep_identity(duplicate, Some(staged_id));
            }
        }
        Ok(())
    })
}

/// Moves the listing `descriptor`, which is at its start, to the private view `path`. Its duplicates move too,
/// so that they still share one lock.
pub(crate) fn move_locked_listing(descriptor: c_int, path: &CStr, staged_id: FileId) -> Result<()> {
    let copy = OwnedDescriptor::open_path(path, O_RDONLY)?;
    let read_id = |number| kernel::read_status(number).map(|it| (it.st_dev, it.st_ino)).ok();
    let move_to_copy = |number| {
        replace_locked_descriptor(number, copy.get_number())
            .map(|()| identity::keep_identity(number, Some(staged_id)))
    };
    transfer_listing_lock(descriptor, copy.get_number())?;
    let (id, mut result) = (read_id(descriptor), Ok(()));
    visit_descriptors(|other| {
        if other != descriptor && read_id(other) == id && is_duplicate(descriptor, other) {
            result = result.and(move_to_copy(other));
        }
    });
    move_to_copy(descriptor).and(result)
}

/// Call it after an open of `path` or of the path in `message` has returned `descriptor`, which can be -1.
pub(crate) fn track_open(descriptor: c_int, message: &Message, path: &CStr) {
    identity::keep_identity(descriptor, message.get_payload().map(|_| message.identity.id));
    if !stdin::share_position(descriptor, path) && message.is_input && descriptor >= 0 {
        // If this fails, the agent still notices a change at the next cut.
        let _ =
            move_descriptor(descriptor, message.get_path().unwrap_or(path), O_RDONLY | INPUT_FLAG);
    }
}

/// Returns `duplicate`, which has just been made of `descriptor`, or is -1.
pub(crate) fn track_duplicate(descriptor: c_int, duplicate: c_int) -> c_int {
    // After vfork, this changes the state of the parent's descriptor, which may need the watch.
    reads::watch_reads(duplicate, true);
    stdin::note_duplicate(descriptor);
    appends::record_duplicate(duplicate);
    identity::copy_identity(descriptor, duplicate);
    duplicate
}

#[inline(never)]
fn report_file_close(descriptor: c_int, is_writable: bool) {
    let mut path = allocate_path();
    kernel::read_descriptor_path(descriptor, &mut path);
    // The writers of working copies, and the readers of other files. A publisher moves the files
    // that it removes to temporary paths in the staging directory.
    match (is_writable, is_staging_path(&path)) {
        (true, true) => report_path(CallKind::CloseWriter, 0, path.as_c_str()),
        (true, false) => {}
        (false, true) if !path.contains_text(b"/temporary-") => {}
        (false, _) => report_path(CallKind::CloseReader, 0, path.as_c_str()),
    }
}

/// Tells the agent of an event of a descriptor that has `path`.
#[inline(never)]
pub(crate) fn report_path(kind: CallKind, flags: c_int, path: &CStr) {
    let _call = ForwardedCall::begin();
    let _ = resolve_call(&mut Message::new(), kind.with_flags(flags), path);
}

/// Lets the agent check that `descriptor`, if it reads an input, has missed no write, and record when
/// a working copy is complete. Returns whether it is a regular file that is open for writing.
pub(crate) fn report_close(descriptor: c_int) -> bool {
    identity::drop_identity(descriptor);
    if !has_agent() {
        return false;
    }
    let _errno = SavedErrno::save();
    let flags = kernel::read_status_flags(descriptor);
    let is_file = flags & libc::O_PATH == 0 && kernel::is_regular_file(descriptor);
    let is_writable = flags & O_ACCMODE != O_RDONLY;
    if is_file {
        report_file_close(descriptor, is_writable);
    }
    is_file && is_writable
}

/// Returns the result of `close`, which closes `descriptor`, and can return the error of an earlier write.
pub(crate) fn close_file(descriptor: c_int, close: impl FnOnce() -> c_int) -> c_int {
    #[inline(never)]
    fn close_writable_file(descriptor: c_int, close: impl FnOnce() -> c_int) -> c_int {
        let mut path = allocate_path();
        kernel::read_descriptor_path(descriptor, &mut path);
        let errno = SavedErrno::save();
        let inode = kernel::read_status(descriptor).ok().map(|status| status.st_ino);
        drop(errno);
        let result = close();
        if result != 0 {
            failures::check_failed_close(path.as_c_str(), inode, Errno::get_last());
        }
        result
    }
    let close = || {
        appends::record_close(descriptor);
        close()
    };
    if report_close(descriptor) { close_writable_file(descriptor, close) } else { close() }
}

/// Calls `visit` for each open descriptor. It allocates nothing, so it can run after `vfork`.
pub(crate) fn visit_descriptors(mut visit: impl FnMut(c_int)) {
    kernel::visit_names(c"/proc/self/fd", |name| visit(parse_number(name, 10).0 as c_int));
}

/// Call it when the process ends.
pub(crate) fn report_open_files() {
    visit_descriptors(|descriptor| {
        report_close(descriptor);
        appends::record_close(descriptor);
    });
}
