//! Where glibc's entries are not redirected, the child of `posix_spawn` uses its paths with internal
//! calls. They are therefore staged in advance. If staging refuses one, the spawn fails.

use core::ffi::{CStr, c_int};

use libc::{O_ACCMODE, O_CREAT, O_SYNC, mode_t};
use respare_interpose::interpose;

use crate::agent::{CallKind, Message, Outcome, PathCall, forward_call};
use crate::call_state::ForwardedCall;
use crate::descriptors::INPUT_FLAG;
use crate::{Opaque, Text};

/// `add` gets the path, and whether it is that of a protected input.
fn add_action(call: PathCall, path: &CStr, add: impl FnOnce(Text, bool) -> c_int) -> c_int {
    let _call = ForwardedCall::begin();
    let mut message = Message::new();
    match forward_call(&mut message, call, path) {
        Ok(Outcome::Proceed) => add(message.select_path(path.as_ptr()), message.is_input),
        _ => add(c"".as_ptr(), false),
    }
}

interpose! {
    fn posix_spawn_file_actions_addopen(
        actions: Opaque, file: c_int, path: Text, flags: c_int, mode: mode_t
    ) -> c_int =
        |next| add_action(CallKind::Open.with_flags(flags), CStr::from_ptr(path), |path, is_input| {
            let input_flags = (flags & !(O_ACCMODE | O_CREAT | O_SYNC)) | INPUT_FLAG;
            next(actions, file, path, if is_input { input_flags } else { flags }, mode)
        });

    fn posix_spawn_file_actions_addchdir_np(actions: Opaque, path: Text) -> c_int =
        |next| add_action(CallKind::ChangeDirectory.into(), CStr::from_ptr(path), |path, _| {
            next(actions, path)
        });
}
