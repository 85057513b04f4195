//! The interface between `librespare` and the preloaded image runtime, which are built separately.

use std::ffi::{CStr, c_char, c_int};

use crate::LINK_VERSION;

const IMAGE_FUNCTIONS_SYMBOL: &CStr = c"RESPARE_IMAGE_FUNCTIONS";

#[repr(C)]
pub struct ImageFunctions {
    /// The runtime's [`LINK_VERSION`]. It is the first field in all versions.
    pub version: u32,
    /// Announces that the program can make checkpoint calls.
    pub record_library: extern "C" fn(),
    /// Leaves the snapshots to the caller. Returns `false` if the process already uses images.
    pub disable_images: extern "C" fn() -> bool,
    /// Returns whether the rank's snapshots are images. Only then may the rest be called.
    pub initialize: extern "C" fn() -> bool,
    pub checkpoint: extern "C" fn(step: u64),
    pub is_stop_requested: extern "C" fn() -> bool,
    /// Stores a path and returns 0, or stores a message and returns an error number. `length` is
    /// the capacity of `text` before the call, and the stored length after it.
    pub get_output_path: unsafe extern "C" fn(
        name: *const c_char,
        mode: c_int,
        is_shared: bool,
        text: *mut u8,
        length: &mut usize,
    ) -> c_int,
    pub finalize: extern "C" fn(),
}

impl ImageFunctions {
    /// Returns `None` unless a runtime of this version is preloaded.
    pub fn find() -> Option<&'static Self> {
        // SAFETY: the runtime is never unloaded, and its table starts with its version.
        unsafe {
            let table = libc::dlsym(libc::RTLD_DEFAULT, IMAGE_FUNCTIONS_SYMBOL.as_ptr());
            (*table.cast::<u32>().as_ref()? == LINK_VERSION).then(|| &*table.cast::<Self>())
        }
    }
}
