//! Inspects, creates, removes and renames names.

use core::ffi::{c_int, c_long};

use libc::{AT_FDCWD, AT_SYMLINK_NOFOLLOW, mode_t};
use respare_interpose::{borrow_text, export, get_errno, interpose};

use super::stage_call;
use crate::agent::CallKind::{self, *};
use crate::agent::{Outcome, PathCall, forward_pair};
use crate::call_state::StagedPaths;
use crate::{Opaque, Text};

/// # Safety
/// Both paths must be null or strings.
unsafe fn stage_pair(
    kind: CallKind,
    (source_at, source): (c_int, Text),
    (target_at, target): (c_int, Text),
    flags: c_int,
    proceed: impl FnOnce() -> c_int,
) -> c_int {
    // SAFETY: the caller guarantees it.
    let (source, target) = unsafe { (borrow_text(source), borrow_text(target)) };
    match forward_pair(kind, (source_at, source), (target_at, target), flags) {
        Ok(Outcome::Proceed) => {
            let _paths = StagedPaths::begin();
            proceed()
        }
        Ok(Outcome::Done) if kind == CallKind::Link => {
            crate::identity::record_link((source_at, source), (target_at, target));
            0
        }
        Ok(Outcome::Done) => 0,
        Err(error) => error.report_failure(),
    }
}

interpose! {
    fn statfs | statfs64 | statvfs | statvfs64(path: Text, result: Opaque) -> c_int =
        |next| stage_call(Inspect, path, |path| next(path, result));
    fn access | eaccess | euidaccess(path: Text, mode: c_int) -> c_int =
        |next| stage_call(Inspect, path, |path| next(path, mode));
    fn faccessat(at: c_int, path: Text, mode: c_int, flags: c_int) -> c_int =
        |next| stage_call(Inspect.at_directory(at, flags), path, |path| next(at, path, mode, flags));
    fn readlink | llistxattr(path: Text, result: Opaque, size: usize) -> isize =
        |next| stage_call(PathCall::INSPECT_LINK, path, |path| next(path, result, size));
    fn readlinkat(at: c_int, path: Text, result: Opaque, size: usize) -> isize = |next| {
        let call = Inspect.at_directory(at, AT_SYMLINK_NOFOLLOW);
        stage_call(call, path, |path| next(at, path, result, size))
    };
    fn getxattr(path: Text, key: Text, result: Opaque, size: usize) -> isize =
        |next| stage_call(Inspect, path, |path| next(path, key, result, size));
    fn lgetxattr(path: Text, key: Text, result: Opaque, size: usize) -> isize =
        |next| stage_call(PathCall::INSPECT_LINK, path, |path| next(path, key, result, size));
    fn listxattr(path: Text, result: Opaque, size: usize) -> isize =
        |next| stage_call(Inspect, path, |path| next(path, result, size));
    fn pathconf(path: Text, key: c_int) -> c_long =
        |next| stage_call(Inspect, path, |path| next(path, key));

    fn chdir(path: Text) -> c_int = |next| stage_call(ChangeDirectory, path, |path| next(path));
    fn mkdir(path: Text, mode: mode_t) -> c_int =
        |next| stage_call(MakeDirectory, path, |path| next(path, mode));
    fn mkdirat(at: c_int, path: Text, mode: mode_t) -> c_int =
        |next| stage_call(MakeDirectory.at_directory(at, 0), path, |path| next(at, path, mode));
    fn symlink(value: Text, path: Text) -> c_int =
        |next| stage_call(MakeSymbolicLink, path, |path| next(value, path));
    fn symlinkat(value: Text, at: c_int, path: Text) -> c_int =
        |next| stage_call(MakeSymbolicLink.at_directory(at, 0), path, |path| next(value, at, path));
    fn rmdir(path: Text) -> c_int = |next| stage_call(RemoveDirectory, path, |path| next(path));
    fn unlink(path: Text) -> c_int = |next| stage_call(RemoveFile, path, |path| next(path));
    fn unlinkat(at: c_int, path: Text, flags: c_int) -> c_int =
        |next| match CallKind::select_removal(flags) {
            Ok(kind) => stage_call(kind.at_directory(at, 0), path, |path| next(at, path, flags)),
            Err(error) => error.report_failure(),
        };

    fn rename(source: Text, target: Text) -> c_int =
        |next| stage_pair(Rename, (AT_FDCWD, source), (AT_FDCWD, target), 0, || next(source, target));
    fn renameat(source_at: c_int, source: Text, target_at: c_int, target: Text) -> c_int = |next| {
        let proceed = || next(source_at, source, target_at, target);
        stage_pair(Rename, (source_at, source), (target_at, target), 0, proceed)
    };
    fn renameat2(
        source_at: c_int, source: Text, target_at: c_int, target: Text, flags: c_int
    ) -> c_int = |next| {
        let proceed = || next(source_at, source, target_at, target, flags);
        stage_pair(Rename, (source_at, source), (target_at, target), flags, proceed)
    };
    fn link(source: Text, target: Text) -> c_int =
        |next| stage_pair(Link, (AT_FDCWD, source), (AT_FDCWD, target), 0, || next(source, target));
    fn linkat(
        source_at: c_int, source: Text, target_at: c_int, target: Text, flags: c_int
    ) -> c_int = |next| {
        let proceed = || next(source_at, source, target_at, target, flags);
        stage_pair(Link, (source_at, source), (target_at, target), flags, proceed)
    };
}

export! {
    // glibc's makes internal calls.
    fn remove(path: Text) -> c_int = match unlink(path) {
        0 => 0,
        _ if get_errno() == libc::EISDIR => rmdir(path),
        _ => -1,
    };
}
