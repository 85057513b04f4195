//! Postpones the cuts in MPI calls while a file from `respare_get_output_path` is open.
//!
//! The program may keep it open until its next checkpoint call, but every epoch removes it.

use std::sync::Once;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use respare_output_client::open_files::{is_segment_path, list_descriptors};

/// Whether the program has asked for a path since its last checkpoint call.
static HAS_VALID_PATH: AtomicBool = AtomicBool::new(false);

#[inline]
pub(crate) fn set_has_valid_path(value: bool) {
    HAS_VALID_PATH.store(value, Relaxed);
}

/// Returns what refuses a cut for now, which completes "rank N ...". Call it before the suspension.
pub(crate) fn find_obstacle() -> Option<&'static str> {
    let is_open = HAS_VALID_PATH.load(Relaxed)
        && list_descriptors(std::process::id()).map_or(true, |descriptors| {
            descriptors.iter().any(|descriptor| is_segment_path(&descriptor.path))
        });
    is_open.then_some("holds a file from respare_get_output_path open; close it in each step")
}

/// Returns whether a rank that has made no checkpoint call for `age` still counts as initializing.
pub(crate) fn prolongs_initialization(age: Duration) -> bool {
    static CHECKED_SECONDS: AtomicU64 = AtomicU64::new(0);
    static WARNING: Once = Once::new();
    if CHECKED_SECONDS.swap(age.as_secs(), Relaxed) == age.as_secs() {
        return true;
    }
    let warn = |obstacle: &&str| {
        WARNING.call_once(|| {
            eprintln!("respare: WARNING: no epoch is saved while this rank {obstacle}")
        });
    };
    find_obstacle().inspect(warn).is_some()
}
