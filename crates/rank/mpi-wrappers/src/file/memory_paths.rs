//! Tells the agent of the files that MPI-IO changes in memory directories. The lower half hides its
//! calls there, since they also create MPI's own segments.

use std::ffi::{CStr, OsStr};
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, absolute};

const MEMORY_DIRECTORIES: [&str; 2] = ["/dev/shm", "/run"];

/// Call it before MPI changes the file `name`, which can have a prefix such as `ufs:`.
pub fn announce_change(name: &CStr) {
    let bytes = name.to_bytes();
    for bytes in [bytes].into_iter().chain(bytes.splitn(2, |&byte| byte == b':').skip(1)) {
        let Ok(path) = absolute(Path::new(OsStr::from_bytes(bytes))) else { continue };
        let resolved = path.ancestors().take(2).find_map(|path| path.canonicalize().ok());
        if resolved.is_some_and(|path| MEMORY_DIRECTORIES.iter().any(|it| path.starts_with(it))) {
            // The agent records this call, which the kernel then refuses.
            let _ = File::options().write(true).custom_flags(libc::O_DIRECTORY).open(path);
        }
    }
}
