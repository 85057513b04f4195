//! Lists directories. A descriptor of a staged directory refers to a listing, which the agent updates
//! on request.

use core::ffi::{CStr, c_int, c_long, c_ulong};

use libc::{DIR, O_RDONLY};
use respare_interpose::{SavedErrno, interpose};

use super::stage_call;
use crate::agent::CallKind::{Inspect, Open};
use crate::agent::{Message, Outcome, forward_call};
use crate::buffers::allocate_path;
use crate::call_state::ForwardedCall;
use crate::descriptors::{move_descriptor, move_locked_listing};
use crate::file_locks::has_locks;
use crate::identity::{FileId, keep_identity, stat_link, stat_target};
use crate::kernel::OwnedDescriptor;
use crate::locations::is_in_staging;
use crate::{Opaque, Text, kernel};

/// As in staging's `listings.rs`.
const PRIVATE_VIEW_FLAG: c_int = libc::O_ASYNC;

/// Returns the view of the directory `descriptor`, for an `open` with `flags`.
fn request_view(message: &mut Message, descriptor: c_int, flags: c_int) -> Option<(&CStr, FileId)> {
    let outcome = forward_call(message, Open.at_directory(descriptor, flags), c".");
    let path = message.get_path().filter(|path| path.to_bytes().starts_with(b"/"));
    path.filter(|_| outcome == Ok(Outcome::Proceed)).map(|path| (path, message.identity.id))
}

#[inline(never)]
fn has_path(descriptor: c_int, path: &CStr) -> bool {
    let mut own_path = allocate_path();
    kernel::read_descriptor_path(descriptor, &mut own_path);
    path == own_path.as_c_str()
}

/// Call it before `descriptor` is read from its start. A renamed directory has another listing.
#[inline(never)]
fn update_listing(descriptor: c_int) {
    let _call = ForwardedCall::begin();
    let mut message = Message::new();
    let view = request_view(&mut message, descriptor, O_RDONLY);
    let Some((path, id)) = view.filter(|(path, _)| !has_path(descriptor, path)) else { return };
    if !has_locks(descriptor) {
        if move_descriptor(descriptor, path, O_RDONLY).is_ok() {
            keep_identity(descriptor, Some(id));
        }
    } else if let Some((path, id)) = request_view(&mut message, descriptor, PRIVATE_VIEW_FLAG) {
        let _ = move_locked_listing(descriptor, path, id);
    }
}

fn prepare_listing(descriptor: c_int) {
    let _errno = SavedErrno::save();
    if is_in_staging(descriptor) && kernel::seek_descriptor(descriptor, 0, libc::SEEK_CUR) == 0 {
        update_listing(descriptor);
    }
}

/// Calls `inspect` with a descriptor of the directory for which `descriptor` stands, since a listing is in RAM.
#[inline(never)]
pub(crate) fn inspect_directory<T>(descriptor: c_int, inspect: impl FnOnce(c_int) -> T) -> T {
    let saved_errno = SavedErrno::save();
    if !kernel::read_status(descriptor).is_ok_and(|it| kernel::has_type(it.st_mode, libc::S_IFDIR))
        || !is_in_staging(descriptor)
    {
        drop(saved_errno);
        return inspect(descriptor);
    }
    let _call = ForwardedCall::begin();
    let mut message = Message::new();
    let outcome = forward_call(&mut message, Inspect.at_directory(descriptor, 0), c".");
    let path = outcome.ok().and_then(|_| message.get_path());
    let open = |flags| OwnedDescriptor::open_path(path?, flags).ok();
    let directory = open(kernel::read_status_flags(descriptor) & libc::O_PATH);
    let directory = directory.or_else(|| open(libc::O_PATH));
    drop(saved_errno);
    inspect(directory.as_ref().map_or(descriptor, OwnedDescriptor::get_number))
}

/// Returns whether `request` of `ioctl` only reads attributes of a file, as `FS_IOC_GETFLAGS` and
/// `FS_IOC_FSGETXATTR` do.
pub(crate) fn is_attribute_query(request: c_ulong) -> bool {
    const DIRECTION_MASK: c_ulong = 0xe000_0000;
    request & DIRECTION_MASK == libc::FS_IOC_GETFLAGS & DIRECTION_MASK
        && matches!((request >> 8) as u8, b'f' | b'X')
}

type StatusFunction = unsafe extern "C" fn(Text, *mut libc::stat) -> c_int;

/// The functions with which `glob` lists directories if it gets `GLOB_ALTDIRFUNC`.
#[repr(C)]
struct DirectoryFunctions {
    close: unsafe extern "C" fn(*mut DIR) -> c_int,
    read: unsafe extern "C" fn(*mut DIR) -> *mut libc::dirent64,
    open: unsafe extern "C" fn(Text) -> *mut DIR,
    inspect_link: StatusFunction,
    inspect_target: StatusFunction,
}

/// `glob_t` and `glob64_t`
#[repr(C)]
pub(crate) struct Matches {
    other_fields: [usize; 4],
    functions: DirectoryFunctions,
}

interpose! {
    fn opendir(path: Text) -> *mut DIR = |next| stage_call(Open, path, |path| next(path));
    fn scandir | scandir64(path: Text, list: Opaque, filter: Opaque, compare: Opaque) -> c_int =
        |next| stage_call(Open, path, |path| next(path, list, filter, compare));
    fn scandirat | scandirat64(
        at: c_int, path: Text, list: Opaque, filter: Opaque, compare: Opaque
    ) -> c_int =
        |next| stage_call(Open.at_directory(at, O_RDONLY), path, |path| {
            next(at, path, list, filter, compare)
        });

    fn fdopendir(descriptor: c_int) -> *mut DIR = |next| {
        prepare_listing(descriptor);
        next(descriptor)
    };
    fn rewinddir(stream: *mut DIR) -> () = |next| {
        next(stream);
        prepare_listing(libc::dirfd(stream));
    };
    fn seekdir(stream: *mut DIR, position: c_long) -> () = |next| {
        next(stream, position);
        if position == 0 {
            prepare_listing(libc::dirfd(stream));
        }
    };

    fn fstatfs | fstatfs64 | fstatvfs | fstatvfs64(descriptor: c_int, result: Opaque) -> c_int =
        |next| inspect_directory(descriptor, |descriptor| next(descriptor, result));
    fn fpathconf(descriptor: c_int, key: c_int) -> c_long =
        |next| inspect_directory(descriptor, |descriptor| next(descriptor, key));
    fn fgetxattr(descriptor: c_int, key: Text, result: Opaque, size: usize) -> isize =
        |next| inspect_directory(descriptor, |descriptor| next(descriptor, key, result, size));
    fn flistxattr(descriptor: c_int, result: Opaque, size: usize) -> isize =
        |next| inspect_directory(descriptor, |descriptor| next(descriptor, result, size));

    fn glob | glob64(
        pattern: Text, flags: c_int, on_error: Opaque, result: *mut Matches
    ) -> c_int = |next| {
        if flags & libc::GLOB_ALTDIRFUNC == 0 {
            (*result).functions = DirectoryFunctions {
                close: libc::closedir,
                read: libc::readdir64,
                open: opendir,
                inspect_link: stat_link,
                inspect_target: stat_target,
            };
        }
        next(pattern, flags | libc::GLOB_ALTDIRFUNC, on_error, result)
    };
}
