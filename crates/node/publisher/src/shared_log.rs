//! Appends to a file that several NFS clients extend, each of which would write at its cached length.
//!
//! The lock is a link beside the file, since a server keeps the `fcntl` lock of a host that has crashed.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, StatxFlags, statx};

use crate::directory::{generate_unique_name, read_marker};
use crate::error::is_disk_full;
use crate::nfs;

/// A holder that keeps the lock for longer has crashed or is paused.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Makes `lock_path` a link to `token`. Returns `false` if its directory cannot be written.
fn acquire_lock(lock_path: &Path, token: &Path) -> bool {
    let (mut holder, mut holder_start_time) = (None, Instant::now());
    loop {
        match nfs::use_current_entry(lock_path, || symlink(token, lock_path)) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            result => return result.is_ok(),
        }
        let current_holder = read_marker(lock_path).ok().flatten();
        if current_holder != holder {
            (holder, holder_start_time) = (current_holder, Instant::now());
        } else if holder_start_time.elapsed() > HOLDER_TIMEOUT
            && (holder.is_none()
                || fs::remove_file(lock_path)
                    .is_err_and(|error| error.kind() != ErrorKind::NotFound))
        {
            return false;
        }
        thread::sleep(MAX_RETRY_DELAY.mul_f64(rand::random()));
    }
}

/// Appends `bytes` to `file`, which is `path` on NFS and has `O_APPEND`. On a full disk, it tries to remove the
/// part that it has written.
pub fn append_exclusively(mut file: &File, path: &Path, bytes: &[u8]) -> io::Result<()> {
    nfs::detect_mount(path);
    let lock_name = format!(".{}.respare-lock", path.file_name().unwrap_or_default().display());
    let (lock_path, token) = (path.with_file_name(lock_name), generate_unique_name("holder"));
    let is_locked = acquire_lock(&lock_path, token.as_ref());
    let result = statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, StatxFlags::SIZE)
        .map_err(io::Error::from)
        .and_then(|status| {
            nfs::drop_cached_data(file)?;
            let result = file.write_all(bytes).and_then(|()| nfs::flush_writes(file));
            // A full disk fails at once. After an outage, the lock can be another writer's.
            if is_locked && result.as_ref().is_err_and(|error| is_disk_full(error.kind())) {
                let _ = file.set_len(status.stx_size);
            }
            result
        });
    if is_locked && read_marker(&lock_path).is_ok_and(|holder| holder == Some(token.into())) {
        // The next writer removes a lock that remains.
        let _ = fs::remove_file(&lock_path);
    }
    result
}
