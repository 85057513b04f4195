//! Counts the point-to-point messages of a program whose snapshot is its regions, so that the
//! coordinator refuses a cut that a message crosses. The rank itself refuses one that a collective or
//! one-sided operation crosses. See journal/messages-under-regions.md.

mod calls;
#[cfg(target_arch = "x86_64")]
mod entries;
mod finalization;
mod groups;
mod hooks;
mod imports;
mod late_objects;
mod ledger;
mod redirection;
mod scope;
#[cfg(target_arch = "x86_64")]
mod static_library;

use std::ffi::CStr;
use std::io;

pub(crate) use self::calls::{STANDARD_COMM_WORLD, find_mpi_symbol, is_standard_library};
pub(crate) use self::ledger::list_message_counts;
use crate::dumpable_flag::{PRCTL_NAME, find_prctl_hook};

/// Redirects the calls of all current and later objects to the MPI library, and to `prctl`. It
/// can be called again.
pub(crate) fn install_hooks() -> io::Result<()> {
    // The hooks must outlive a `dlclose` of this library.
    scope::pin_object(install_hooks as *const () as usize);
    #[cfg(target_arch = "x86_64")]
    static_library::hook_library()?;
    late_objects::start_observing_objects()?;
    imports::list_object_paths().iter().try_for_each(|path| prepare_object(path))
}

fn prepare_object(object_path: &CStr) -> io::Result<()> {
    for import in imports::list_imports(|path| path == object_path) {
        // The hook would call itself through a public stub.
        if import.name == PRCTL_NAME
            && !import.is_defined
            && let Some(address) = find_prctl_hook()
        {
            // SAFETY: the hook takes the parameters of `prctl`.
            unsafe { import.word.write(address) }?;
        }
    }
    redirection::hook_library(object_path)?;
    redirection::exempt_component(object_path)
}
