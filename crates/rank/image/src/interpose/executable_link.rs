//! Keeps the target of `/proc/self/exe`. A restored process has its parent's executable if its own is a file
//! that only the restore brings back.

use std::ffi::{CStr, c_char};
use std::sync::OnceLock;

const LINK_PATH: &CStr = c"/proc/self/exe";

static FIRST_TARGET: OnceLock<Vec<u8>> = OnceLock::new();

/// Runs before each cut.
pub fn save_target() {
    FIRST_TARGET.get_or_init(|| {
        rustix::fs::readlink(LINK_PATH, Vec::new()).unwrap_or_default().into_bytes()
    });
}

interpose! {
    fn readlink(path: *const c_char, buffer: *mut u8, capacity: usize) -> isize = |next| {
        let is_restored_link =
            super::get_restore_count() > 0 && !path.is_null() && CStr::from_ptr(path) == LINK_PATH;
        match FIRST_TARGET.get().filter(|_| is_restored_link) {
            Some(target) => {
                let length = target.len().min(capacity);
                buffer.copy_from_nonoverlapping(target.as_ptr(), length);
                length as isize
            }
            None => next(path, buffer, capacity),
        }
    };
}
