//! The file through which this process starts its own build again.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::OnceLock;

pub const EXECUTABLE_LINK: &str = "/proc/self/exe";

/// A copy of the executable in RAM, if that is on a network file system.
pub static EXECUTABLE_COPY: OnceLock<File> = OnceLock::new();

/// Prefers the original, since a host can forbid the execution of the copy. The original is stale once another
/// NFS client has replaced it.
pub fn find_own_executable() -> PathBuf {
    match EXECUTABLE_COPY.get().filter(|_| File::open(EXECUTABLE_LINK).is_err()) {
        Some(copy) => format!("/proc/{}/fd/{}", std::process::id(), copy.as_raw_fd()).into(),
        None => EXECUTABLE_LINK.into(),
    }
}
