//! Changes the attributes of files. A descriptor can refer to an input or a published file, so calls on
//! descriptors are made on the working copy instead.

use core::ffi::c_int;

use libc::{AT_FDCWD, gid_t, mode_t, uid_t};
use respare_interpose::{ReturnValue, declare_next, interpose};

use super::stage_call;
use crate::agent::CallKind::{ChangeAttributes, ChangeExtendedAttribute};
use crate::agent::{Message, PathCall, forward_descriptor};
use crate::call_state::ForwardedCall;
use crate::failures::check_path_call;
use crate::{Opaque, Text};

const CHANGE: PathCall = ChangeAttributes.with_flags(0);
const CHANGE_LINK: PathCall = ChangeAttributes.with_flags(libc::AT_SYMLINK_NOFOLLOW);

declare_next! {
    static NEXT_CHMOD = fn chmod(Text, mode_t) -> c_int;
    static NEXT_CHOWN = fn chown(Text, uid_t, gid_t) -> c_int;
    static NEXT_UTIMES = fn utimes(Text, Opaque) -> c_int;
    static NEXT_UTIMENSAT = fn utimensat(c_int, Text, Opaque, c_int) -> c_int;
    static NEXT_SETXATTR = fn setxattr(Text, Text, Opaque, usize, c_int) -> c_int;
    static NEXT_REMOVEXATTR = fn removexattr(Text, Text) -> c_int;
}

/// Calls `change` with the path of the working copy of `descriptor`, if it has one.
#[inline(never)]
pub(crate) fn stage_descriptor<T: ReturnValue>(
    call: PathCall,
    descriptor: c_int,
    change: impl FnOnce(Option<Text>) -> T,
) -> T {
    let _call = ForwardedCall::begin();
    match forward_descriptor(&mut Message::new(), call, descriptor) {
        Ok(path) => check_path_call(call, path, || change(path.map(|path| path.as_ptr()))),
        Err(error) => error.report_failure(),
    }
}

/// Returns whether a call of the `chown` family changes anything, for which the caller must own the file.
pub(crate) fn changes_ownership(user: uid_t, group: gid_t) -> bool {
    user != uid_t::MAX || group != gid_t::MAX
}

/// Returns whether the `times` of `utimensat` need the file's owner, as all do but "now" or "omit" for both.
///
/// # Safety
/// `times` must be null, or point to two values.
pub(crate) unsafe fn has_explicit_times(times: Opaque) -> bool {
    // SAFETY: the caller guarantees it.
    let times = unsafe { times.cast::<[libc::timespec; 2]>().as_ref() };
    times.is_some_and(|[access, modification]| {
        access.tv_nsec != modification.tv_nsec
            || !matches!(access.tv_nsec, libc::UTIME_NOW | libc::UTIME_OMIT)
    })
}

interpose! {
    fn chmod(path: Text, mode: mode_t) -> c_int =
        |next| stage_call(CHANGE.mark_mode_change(), path, |path| next(path, mode));
    fn lchmod(path: Text, mode: mode_t) -> c_int =
        |next| stage_call(CHANGE_LINK.mark_mode_change(), path, |path| next(path, mode));
    fn fchmodat(at: c_int, path: Text, mode: mode_t, flags: c_int) -> c_int = |next| {
        let call = ChangeAttributes.at_directory(at, flags).mark_mode_change();
        stage_call(call, path, |path| next(at, path, mode, flags))
    };
    fn chown(path: Text, user: uid_t, group: gid_t) -> c_int = |next| {
        let call = CHANGE.require_owner(changes_ownership(user, group));
        stage_call(call, path, |path| next(path, user, group))
    };
    fn lchown(path: Text, user: uid_t, group: gid_t) -> c_int = |next| {
        let call = CHANGE_LINK.require_owner(changes_ownership(user, group));
        stage_call(call, path, |path| next(path, user, group))
    };
    fn fchownat(at: c_int, path: Text, user: uid_t, group: gid_t, flags: c_int) -> c_int = |next| {
        let call = ChangeAttributes.at_directory(at, flags);
        let call = call.require_owner(changes_ownership(user, group));
        stage_call(call, path, |path| next(at, path, user, group, flags))
    };
    fn utime | utimes(path: Text, times: Opaque) -> c_int =
        |next| stage_call(CHANGE.require_owner(!times.is_null()), path, |path| next(path, times));
    fn lutimes(path: Text, times: Opaque) -> c_int =
        |next| stage_call(CHANGE_LINK.require_owner(!times.is_null()), path, |path| next(path, times));
    fn futimesat(at: c_int, path: Text, times: Opaque) -> c_int = |next| {
        let call = ChangeAttributes.at_directory(at, 0).require_owner(!times.is_null());
        stage_call(call, path, |path| next(at, path, times))
    };
    fn utimensat(at: c_int, path: Text, times: Opaque, flags: c_int) -> c_int = |next| {
        let call = ChangeAttributes.at_directory(at, flags).require_owner(has_explicit_times(times));
        stage_call(call, path, |path| next(at, path, times, flags))
    };
    fn setxattr | lsetxattr(path: Text, key: Text, value: Opaque, size: usize, flags: c_int) -> c_int =
        |next| stage_call(ChangeExtendedAttribute, path, |path| next(path, key, value, size, flags));
    fn removexattr | lremovexattr(path: Text, key: Text) -> c_int =
        |next| stage_call(ChangeExtendedAttribute, path, |path| next(path, key));

    fn fchmod(file: c_int, mode: mode_t) -> c_int =
        |next| stage_descriptor(CHANGE.mark_mode_change(), file, |path| match path {
            Some(path) => NEXT_CHMOD.get_function()(path, mode),
            None => next(file, mode),
        });
    fn fchown(file: c_int, user: uid_t, group: gid_t) -> c_int =
        |next| stage_descriptor(CHANGE.require_owner(changes_ownership(user, group)), file, |path| match path {
            Some(path) => NEXT_CHOWN.get_function()(path, user, group),
            None => next(file, user, group),
        });
    fn futimes(file: c_int, times: Opaque) -> c_int =
        |next| stage_descriptor(CHANGE.require_owner(!times.is_null()), file, |path| match path {
            Some(path) => NEXT_UTIMES.get_function()(path, times),
            None => next(file, times),
        });
    fn futimens(file: c_int, times: Opaque) -> c_int =
        |next| stage_descriptor(CHANGE.require_owner(has_explicit_times(times)), file, |path| match path {
            Some(path) => NEXT_UTIMENSAT.get_function()(AT_FDCWD, path, times, 0),
            None => next(file, times),
        });
    fn fsetxattr(file: c_int, key: Text, value: Opaque, size: usize, flags: c_int) -> c_int =
        |next| stage_descriptor(ChangeExtendedAttribute.into(), file, |path| match path {
            Some(path) => NEXT_SETXATTR.get_function()(path, key, value, size, flags),
            None => next(file, key, value, size, flags),
        });
    fn fremovexattr(file: c_int, key: Text) -> c_int =
        |next| stage_descriptor(ChangeExtendedAttribute.into(), file, |path| match path {
            Some(path) => NEXT_REMOVEXATTR.get_function()(path, key),
            None => next(file, key),
        });
}
