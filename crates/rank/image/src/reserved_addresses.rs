//! Keeps the application's mappings out of the addresses that an image does not hold.

use std::ffi::c_int;

use respare_image_abi::{ALIAS_REGION, VDSO_REGION, WINDOW};

const FIXED_FLAGS: c_int = libc::MAP_FIXED | libc::MAP_FIXED_NOREPLACE;

fn is_reserved(start: usize, length: usize) -> bool {
    start != 0 && start < WINDOW.end && start.saturating_add(length) > VDSO_REGION.start
}

/// Returns the address to pass to `mmap`. The kernel may ignore any hint.
pub(crate) fn filter_hint(address: usize, length: usize, flags: c_int) -> usize {
    if flags & FIXED_FLAGS == 0 && is_reserved(address, length) { 0 } else { address }
}

/// Refuses all later cuts if the application has got these addresses.
pub(crate) fn check_mapping(start: usize, length: usize) {
    if is_reserved(start, length) && !ALIAS_REGION.contains(&start) {
        crate::interpose::record_obstacle(
            "has mapped memory at a fixed address between 7 and 16 TiB, which images reserve",
        );
    }
}
