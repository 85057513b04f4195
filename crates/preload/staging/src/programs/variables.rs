//! Gives a child the agent's variables of this generation. The program may have cleared its
//! environment, or copied it before a restore.

use core::ffi::CStr;

use respare_interpose::ByteString;

use super::stack_array::{with_stack_array, with_string_list};
use crate::environment::{PRELOAD_PREFIX, StringList, has_agent, list_agent_entries};
use crate::writes::note_unlogged_writes;

pub(crate) fn is_agent_library(path: &[u8]) -> bool {
    path.starts_with(b"/proc/")
}

fn is_preload_entry(entry: &CStr) -> bool {
    entry.to_bytes().starts_with(PRELOAD_PREFIX)
}

/// Yields the preloaded libraries of `entries` that are, or are not, the agent's.
fn list_libraries<'a>(
    mut entries: impl Iterator<Item = &'a CStr>,
    selects_agent_libraries: bool,
) -> impl Iterator<Item = &'a [u8]> + Clone {
    let list =
        entries.find_map(|entry| entry.to_bytes().strip_prefix(PRELOAD_PREFIX)).unwrap_or_default();
    list.split(|byte| b" :".contains(byte))
        .filter(move |path| !path.is_empty() && is_agent_library(path) == selects_agent_libraries)
}

fn is_agent_variable(entry: &CStr) -> bool {
    let (name, rest) = entry.to_bytes().split_before(b'=');
    !rest.is_empty() && list_agent_entries().any(|own| own.to_bytes().split_before(b'=').0 == name)
}

/// Returns whether `variables` has the agent's variables and libraries of this generation.
pub(super) fn is_environment_complete(variables: StringList) -> bool {
    list_agent_entries()
        .all(|own| is_preload_entry(own) || variables.list_strings().any(|entry| entry == own))
        && list_libraries(variables.list_strings(), true)
            .eq(list_libraries(list_agent_entries(), true))
}

/// Calls `function` with an `LD_PRELOAD` entry that has the program's libraries and then the agent's.
fn with_preload_entry<R>(variables: StringList, function: impl FnOnce(&CStr) -> R) -> R {
    let libraries = list_libraries(variables.list_strings(), false)
        .chain(list_libraries(list_agent_entries(), true));
    let bytes = PRELOAD_PREFIX
        .iter()
        .chain(libraries.flat_map(|path| b" ".iter().chain(path)))
        .chain(b"\0")
        .copied();
    with_stack_array(bytes.clone().count(), bytes, |entry| {
        function(CStr::from_bytes_until_nul(entry).unwrap_or_default())
    })
}

/// Calls `start` with the environment that a child with `variables` must get.
pub(super) fn with_complete_environment<R>(
    variables: StringList,
    start: impl FnOnce(StringList) -> R,
) -> R {
    if !has_agent() {
        return start(variables);
    }
    // The child inherits descriptors. After `vfork`, this reaches the log of its parent.
    note_unlogged_writes();
    with_preload_entry(variables, |preload_entry| {
        let own_entries = list_agent_entries()
            .map(|entry| if is_preload_entry(entry) { preload_entry } else { entry });
        with_string_list(
            variables.list_strings().filter(|entry| !is_agent_variable(entry)).chain(own_entries),
            start,
        )
    })
}

/// `system` and `popen` start their shell with an internal call, which only the redirected entry of
/// `execve` sees. Without that, `environ` must be complete.
pub(crate) fn prepare_shell() {
    note_unlogged_writes();
    let variables = crate::environment::get_environment();
    if cfg!(target_arch = "x86_64") || !has_agent() || is_environment_complete(variables) {
        return;
    }
    with_preload_entry(variables, |entry| {
        // SAFETY: `setenv` copies its strings.
        unsafe { libc::setenv(c"LD_PRELOAD".as_ptr(), entry[PRELOAD_PREFIX.len()..].as_ptr(), 1) };
    });
    for entry in list_agent_entries().filter(|entry| !is_preload_entry(entry)) {
        // SAFETY: the entry is never freed, and glibc does not change it.
        unsafe { libc::putenv(entry.as_ptr().cast_mut()) };
    }
}
