//! Records the path of each inotify watch, since the kernel reports only its inode.

use std::ffi::{CStr, CString, OsStr, c_char, c_int};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::sync::{Mutex, MutexGuard};

use respare_image_abi::WatchedPath;

use crate::CriticalSection;

/// No thread is suspended while it holds the lock.
static WATCHED_PATHS: Mutex<Vec<WatchedPath>> = Mutex::new(Vec::new());

fn lock_watched_paths() -> MutexGuard<'static, Vec<WatchedPath>> {
    WATCHED_PATHS.lock().expect("no holder panics")
}

/// The result can have watches that the kernel has removed.
pub fn list_watched_paths() -> Vec<WatchedPath> {
    lock_watched_paths().clone()
}

fn set_watched_path(instance: c_int, watch_id: c_int, path: Option<&CStr>) {
    let (_section, saved_errno) = (CriticalSection::enter(), errno::errno());
    let path = path.and_then(|path| std::path::absolute(OsStr::from_bytes(path.to_bytes())).ok());
    let path = path.and_then(|path| CString::new(path.into_os_string().into_vec()).ok());
    let mut paths = lock_watched_paths();
    paths.retain(|other| (other.instance, other.watch_id) != (instance, watch_id));
    paths.extend(path.map(|path| WatchedPath { instance, watch_id, path }));
    errno::set_errno(saved_errno);
}

interpose! {
    fn inotify_add_watch(instance: c_int, path: *const c_char, mask: u32) -> c_int = |next| {
        let watch_id = next(instance, path, mask);
        if watch_id >= 0 {
            set_watched_path(instance, watch_id, Some(CStr::from_ptr(path)));
        }
        watch_id
    };

    fn inotify_rm_watch(instance: c_int, watch_id: c_int) -> c_int = |next| {
        set_watched_path(instance, watch_id, None);
        next(instance, watch_id)
    };
}
