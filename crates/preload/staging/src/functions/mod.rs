//! Replaces the functions of glibc that take a path or change a descriptor.

mod attributes;
mod children;
mod listings;
mod names;
mod opening;
mod paths;
mod temporary_files;
mod tree_walk;

use respare_interpose::{ReturnValue, borrow_text};

pub(crate) use self::attributes::{changes_ownership, has_explicit_times, stage_descriptor};
#[cfg(target_arch = "x86_64")]
pub(crate) use self::listings::scandir;
pub(crate) use self::listings::{inspect_directory, is_attribute_query};
pub(crate) use self::paths::read_working_directory;
#[cfg(target_arch = "x86_64")]
pub(crate) use self::tree_walk::{EntryKind, Visitor, walk_if_staged};
use crate::Text;
use crate::agent::{Message, Outcome, PathCall, forward_call};
use crate::call_state::{ForwardedCall, call_with_cleanup};
use crate::failures::check_path_call;

/// Stages `call` on `path`. Unless the agent has performed or refused it, `proceed` must make it on the
/// path that it gets.
///
/// # Safety
/// `path` must be null or a string.
pub(crate) unsafe fn stage_with_message<T: ReturnValue>(
    call: impl Into<PathCall>,
    path: Text,
    proceed: impl FnOnce(Text, &Message) -> T,
) -> T {
    let call = call.into();
    // SAFETY: the caller guarantees it.
    let program_path = unsafe { borrow_text(path) }.unwrap_or_default();
    call_with_cleanup((Message::new(), ForwardedCall::begin()), |(message, forwarded_call)| {
        match forward_call(message, call, program_path) {
            Ok(Outcome::Proceed) => check_path_call(call, message.get_path(), || {
                forwarded_call.run_interruptibly(|| proceed(message.select_path(path), message))
            }),
            Ok(Outcome::Done) => T::ZERO,
            Err(error) => error.report_failure(),
        }
    })
}

/// # Safety
/// As for [`stage_with_message`].
unsafe fn stage_call<T: ReturnValue>(
    call: impl Into<PathCall>,
    path: Text,
    proceed: impl FnOnce(Text) -> T,
) -> T {
    // SAFETY: the caller guarantees it.
    unsafe { stage_with_message(call, path, |path, _| proceed(path)) }
}
