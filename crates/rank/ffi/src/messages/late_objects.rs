//! Prepares each object that is loaded later, before its constructors run.
//!
//! The preloaded library reports these objects; see `preload/staging/c/object_initialization.c`.

use std::ffi::c_void;
use std::sync::atomic::{AtomicUsize, Ordering};

use respare_output_client::symbols::find_symbol;

use super::imports::find_object_path;

pub(super) fn start_observing_objects() {
    if let Some(variable) = find_symbol(c"respare_object_observer") {
        // SAFETY: the variable is an atomic pointer, and its library is never unloaded.
        let observer = unsafe { variable.cast::<AtomicUsize>().as_ref() };
        observer.store(observe_object as *const () as usize, Ordering::Release);
    }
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
