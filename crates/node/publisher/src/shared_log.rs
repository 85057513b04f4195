//! Appends to a file that several NFS clients extend, each of which would write at its cached length.
//!
//! The lock is a link beside the file, since a server keeps the `fcntl` lock of a host that has crashed.
//! Its target is `TOKEN/BYTE_COUNT`, with the length of the holder's write. That write can reach the server after the
//! holder has lost the lock, so whoever takes the lock from it first skips as many bytes with spaces.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, StatxFlags, statx};

use crate::directory::{generate_unique_name, read_marker};
use crate::error::is_disk_full;
use crate::nfs;

/// A holder that keeps the lock for longer has crashed or is paused.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Bounds the effect of a damaged lock.
const MAX_RESERVED_BYTES: usize = 64 << 20;

struct Lock {
    target: PathBuf,
    /// The bytes at the end of the file that earlier holders may still write.
    reserved_bytes: usize,
}

/// Makes `lock_path` a link that reserves `byte_count` bytes. Returns `None` if its directory cannot be written.
fn acquire_lock(lock_path: &Path, byte_count: usize) -> Option<Lock> {
    let token = generate_unique_name("holder");
    let create_lock = |path: &Path, reserved_bytes: usize| {
        let target = Path::new(&token).join((reserved_bytes + byte_count).to_string());
        nfs::use_current_entry(path, || symlink(&target, path))
            .map(|()| Lock { target, reserved_bytes })
    };
    let (mut holder, mut holder_start_time, mut attempt_index) = (None, Instant::now(), 0);
    loop {
        match create_lock(lock_path, 0) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            result => return result.ok(),
        }
        let current_holder = read_marker(lock_path).ok().flatten();
        if current_holder != holder {
            (holder, holder_start_time, attempt_index) = (current_holder, Instant::now(), 0);
        } else if holder_start_time.elapsed() > HOLDER_TIMEOUT {
            // The lock of an earlier release has no count.
            let count = current_holder?.file_name().and_then(|text| text.to_str()?.parse().ok());
            // Only the waiter that creates this link may replace the lock. If that one crashes, the
            // others time out again and use the next `attempt_index`.
            let temporary = lock_path.with_extension(format!("respare-{attempt_index}"));
            match create_lock(&temporary, count.unwrap_or(0).min(MAX_RESERVED_BYTES)) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => attempt_index += 1,
                Err(_) => return None,
                // Another waiter's rename has freed the name of the link.
                Ok(_) if read_marker(lock_path).ok().flatten() != holder => {
                    let _ = fs::remove_file(&temporary);
                }
                Ok(lock) => {
                    // After a removal, another writer could take the lock without knowing of the reservation.
                    let result = nfs::rename_entry(&temporary, lock_path);
                    let result = result.inspect_err(|_| drop(fs::remove_file(&temporary)));
                    return result.ok().map(|()| lock);
                }
            }
            holder_start_time = Instant::now();
        }
        thread::sleep(MAX_RETRY_DELAY.mul_f64(rand::random()));
    }
}

/// Appends `bytes` to `file`, which is `path` on NFS and has `O_APPEND`. On a full disk, it tries to remove the
/// part that it has written.
pub fn append_exclusively(mut file: &File, path: &Path, bytes: &[u8]) -> io::Result<()> {
    nfs::detect_mount(path);
    let lock_name = format!(".{}.respare-lock", path.file_name().unwrap_or_default().display());
    let lock_path = path.with_file_name(lock_name);
    let lock = acquire_lock(&lock_path, bytes.len());
    let padding = vec![b' '; lock.as_ref().map_or(0, |lock| lock.reserved_bytes)];
    let result = statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, StatxFlags::SIZE)
        .map_err(io::Error::from)
        .and_then(|status| {
            nfs::drop_cached_data(file)?;
            let result =
                file.write_all(&[&padding, bytes].concat()).and_then(|()| nfs::flush_writes(file));
            // A full disk fails at once. After an outage, the lock can be another writer's.
            if lock.is_some() && result.as_ref().is_err_and(|error| is_disk_full(error.kind())) {
                let _ = file.set_len(status.stx_size);
            }
            result
        });
    if lock.is_some_and(|lock| read_marker(&lock_path).is_ok_and(|it| it == Some(lock.target))) {
        // The next writer removes a lock that remains.
        let _ = fs::remove_file(&lock_path);
    }
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lock_is_replaced_after_crash_of_elected_waiter() {
        let directory = tempfile::tempdir().unwrap();
        let lock_path = directory.path().join(".events.respare-lock");
        symlink("holder/7", &lock_path).unwrap();
        symlink("waiter/9", directory.path().join(".events.respare-0")).unwrap();
        let start_time = Instant::now();
        let lock = acquire_lock(&lock_path, 3).unwrap();
        assert!(start_time.elapsed() > 2 * HOLDER_TIMEOUT);
        assert_eq!((lock.reserved_bytes, lock.target), (7, fs::read_link(&lock_path).unwrap()));
    }
}
