//! Prepares each object that is loaded later, before its constructors run.
//!
//! The preloaded library reports these objects; see `preload/staging/c/object_initialization.c`.

use std::ffi::{CStr, c_void};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};

use respare_output_client::symbols::find_symbol;

use super::imports::{find_object_path, list_definitions};

/// The function through which the preloaded library learns of an object.
pub(super) const NOTIFICATION_NAME: &str = "__gmon_start__";

pub(super) fn start_observing_objects() -> io::Result<()> {
    let Some(variable) = find_symbol(c"respare_object_observer") else { return Ok(()) };
    // SAFETY: the variable is an atomic pointer, and its library is never unloaded.
    let observer = unsafe { variable.cast::<AtomicUsize>().as_ref() };
    observer.store(observe_object as *const () as usize, Ordering::Release);
    let find_definition = |object_path: &CStr| {
        let definitions = list_definitions(|path| path == object_path);
        definitions.into_iter().find(|definition| definition.name == NOTIFICATION_NAME)
    };
    // An executable that is linked with -pg has its own definition, which it calls directly.
    if let Some(own_definition) = find_definition(c"")
        && let Some(preload_path) = find_object_path(variable.addr().get())
        && let Some(preloaded_definition) = find_definition(&preload_path)
    {
        // SAFETY: neither function has a parameter, and the executable is never unloaded.
        unsafe { own_definition.redirect(preloaded_definition.address) }?;
    }
    Ok(())
}

/// Runs in `_init` of the object that contains `code_address`, which the loader serializes.
///
/// It opens no other new object, since that would run its constructors too early.
extern "C" fn observe_object(code_address: *const c_void) {
    let Some(path) = find_object_path(code_address as usize) else { return };
    if let Err(error) = super::prepare_object(&path) {
        rank_library::raw::refuse_program(&format!(
            "has loaded {path:?}, whose MPI messages cannot be counted: {error}"
        ));
    }
}
