//! Hands the inodes that a restore has changed to `respare-staging-preload`, which every
//! rank preloads.

use std::ffi::c_int;
use std::sync::OnceLock;

use respare_image_abi::InodeChange;

type ApplyFunction = unsafe extern "C" fn(*const InodeChange, usize) -> c_int;

static APPLY_FUNCTION: OnceLock<ApplyFunction> = OnceLock::new();

/// Returns `None` if the library is not loaded.
pub fn find_library() -> Option<()> {
    // SAFETY: the library defines the function with this type, and is never unloaded.
    let function: Option<ApplyFunction> = unsafe {
        std::mem::transmute(libc::dlsym(
            libc::RTLD_DEFAULT,
            c"respare_apply_inode_changes".as_ptr(),
        ))
    };
    APPLY_FUNCTION.set(function?).ok()
}

/// The other threads must be suspended.
pub fn apply_changes(changes: &[InodeChange]) {
    let apply = APPLY_FUNCTION.get().expect("no image is saved without it");
    // SAFETY: the function only reads `changes`.
    if unsafe { apply(changes.as_ptr(), changes.len()) } != 0 {
        crate::process::fail_restore("has no memory for its inode numbers");
    }
}
