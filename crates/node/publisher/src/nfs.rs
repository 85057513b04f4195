//! Gives current answers on an NFS mount, whose client caches names, attributes and data.
//!
//! The client trusts a cached name for as long as it sees no change in the directory's `ctime`.
//! Fetching that attribute is not enough, because two changes can fall into one tick of the
//! server's clock, which may last a second. So this module uses requests that reach the server:
//!
//! | Cached | Bypassed by |
//! |---|---|
//! | The file that a name refers to | The lookup for an exclusive creation |
//! | The absence of a name | A listing, read after its cached pages are dropped |
//! | Attributes | `AT_STATX_FORCE_SYNC` |
//! | The permission to search a directory, and so its existence | A change of its owner to the same user |
//! | Data | `POSIX_FADV_DONTNEED` |
//!
//! A server that restarts can execute a request twice. The creation of a unique name therefore tolerates
//! `EEXIST`, and a removal `ENOENT`.
//!
//! On any other file system these functions send no such requests.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::IntoRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, chown};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{LazyLock, Mutex, PoisonError, mpsc};
use std::thread;
use std::time::{Duration, Instant};

pub use respare_output_client::open_files::is_hidden_by_nfs as is_hidden_name;
use rustix::fs::{
    Advice, AtFlags, CWD, Dir, OFlags, Statx, StatxFlags, fadvise, fcntl_setfl, statx,
};
use rustix::io::Errno;

use crate::change_time::ChangeTime;
use crate::error::{IoTolerance, Result};

/// Bounds the memory of `LISTINGS`.
const MAX_LISTING_COUNT: usize = 4096;

const MAX_STALE_ATTEMPT_COUNT: u32 = 8;
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(1);

/// Whether this process has an output directory on NFS.
static IS_USED: AtomicBool = AtomicBool::new(false);
static LISTINGS: LazyLock<Mutex<HashMap<PathBuf, Listing>>> = LazyLock::new(Mutex::default);

thread_local! {
    static SNAPSHOT_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
}

struct Listing {
    names: HashSet<OsString>,
    start_time: Instant,
    change_time: ChangeTime,
}

/// Returns whether `path`, or its nearest ancestor that exists, is on NFS.
pub fn is_on_nfs(path: &Path) -> bool {
    let path = std::path::absolute(path).unwrap_or_default();
    let status = path.ancestors().find_map(|ancestor| rustix::fs::statfs(ancestor).ok());
    status.is_some_and(|status| status.f_type == rustix::fs::NFS_SUPER_MAGIC)
}

/// Activates this module if `path` is on NFS.
pub fn detect_mount(path: &Path) {
    if is_on_nfs(path) {
        IS_USED.store(true, Relaxed);
    }
}

pub fn is_used() -> bool {
    IS_USED.load(Relaxed)
}

/// Runs `work`, in which this thread need not see names that other hosts create meanwhile. It then
/// lists each directory at most once for all absent names.
pub fn run_in_snapshot<T>(work: impl FnOnce() -> T) -> T {
    let previous = SNAPSHOT_TIME.replace(Some(Instant::now()));
    let result = work();
    SNAPSHOT_TIME.set(previous);
    result
}

/// Makes this host see the server's current entry at `path`, with its attributes, or its absence.
pub fn refresh_entry(path: &Path) -> io::Result<()> {
    if is_used() { fetch_entry(path).map(drop) } else { Ok(()) }
}

/// Calls `operation` on the server's current entry at `path`. `ESTALE` says that another host has
/// removed or replaced what this one has looked up, not that `path` is absent, so it tries again.
pub fn use_current_entry<T>(path: &Path, operation: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let attempt = || refresh_entry(path).and_then(|()| operation());
    for _ in 1..MAX_STALE_ATTEMPT_COUNT {
        match attempt() {
            Err(error) if error.kind() == ErrorKind::StaleNetworkFileHandle => {}
            result => return result,
        }
    }
    attempt()
}

/// Renames `source`, also if a restarted server executes the request again, and then misses `source`.
pub fn rename_entry(source: &Path, target: &Path) -> io::Result<()> {
    rename_after(source, target, || Ok(()))
}

/// Like [`rename_entry`]. If another host has removed the directory of `source` before the system call
/// starts, no request about `target` is sent.
pub(crate) fn rename_from_live_directory(source: &Path, target: &Path) -> io::Result<()> {
    rename_after(source, target, || expire_permissions(source.parent().unwrap_or(source)))
}

/// Makes the next path resolution through `directory` ask the server, and fail if it was removed. Unlike a
/// check in a call of its own, that also holds for a process that is stopped in between.
pub(crate) fn expire_permissions(directory: &Path) -> io::Result<()> {
    if !is_used() {
        return Ok(());
    }
    match chown(directory, Some(directory.metadata()?.uid()), None) {
        // A server that cannot map the user's id refuses the request.
        Err(error)
            if matches!(
                error.kind(),
                ErrorKind::PermissionDenied | ErrorKind::InvalidInput | ErrorKind::Unsupported
            ) =>
        {
            Ok(())
        }
        result => result,
    }
}

/// Calls `prepare` directly before each attempt.
fn rename_after(
    source: &Path,
    target: &Path,
    prepare: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    let read_inode =
        |path: &Path| is_used().then(|| path.symlink_metadata().ok())?.map(|entry| entry.ino());
    use_current_entry(source, || {
        refresh_entry(target)?;
        let inode = read_inode(source);
        prepare()?;
        fs::rename(source, target).or_else(|error| {
            let is_renamed = error.kind() == ErrorKind::NotFound
                && inode.is_some()
                && fetch_entry(target)?
                && read_inode(target) == inode;
            if is_renamed { Ok(()) } else { Err(error) }
        })
    })
}

/// Runs `remove`, which removes files in `directory`. An NFS 4 server delays that for its lease time if a
/// crashed host has read them, so after [`REMOVAL_TIMEOUT`] it continues in the background.
pub(crate) fn run_removal(
    directory: &Path,
    remove: impl FnOnce() -> Result<()> + Send + 'static,
) -> Result<()> {
    if !is_used() {
        return remove();
    }
    let (sender, receiver) = mpsc::channel();
    let (work_sender, work_receiver) = mpsc::channel::<Box<dyn FnOnce() -> Result<()> + Send>>();
    let run = move || drop(work_receiver.recv().map(|remove| sender.send(remove())));
    if let Err(error) = thread::Builder::new().name("publisher".into()).spawn(run) {
        tracing::debug!(
            "cannot start a thread to remove files in {}: {error}",
            directory.display()
        );
        return remove();
    }
    work_sender.send(Box::new(remove)).expect("the thread waits for its work");
    receiver.recv_timeout(REMOVAL_TIMEOUT).unwrap_or(Ok(()))
}

/// Makes this host read the data of `file` from the server again.
pub fn drop_cached_data(file: &File) -> io::Result<()> {
    if is_used() {
        fadvise(file, 0, None, Advice::DontNeed)?;
    }
    Ok(())
}

/// Keeps the reads of `file` out of the page cache. A client extends a write to the whole page if that is
/// cached, and so would overwrite what other hosts have written there since.
pub fn bypass_page_cache(file: &File) -> io::Result<()> {
    if is_used() && rustix::fs::fstatfs(file)?.f_type == rustix::fs::NFS_SUPER_MAGIC {
        // NFS requires no alignment.
        fcntl_setfl(file, OFlags::DIRECT)?;
    }
    Ok(())
}

/// Sends this host's writes to `file` to the server, and returns the errors that only it detects. It
/// leaves no page cached. On another file system it returns the errors that `close` reports.
pub fn flush_writes(file: &File) -> io::Result<()> {
    if is_used() {
        return file.sync_data().and_then(|()| drop_cached_data(file));
    }
    close_file(file.try_clone()?)
}

/// Unlike a drop, it returns the error of an earlier write that the file system reports only now.
pub fn close_file(file: File) -> io::Result<()> {
    // SAFETY: nothing else owns the descriptor.
    match unsafe { libc::close(file.into_raw_fd()) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Writes `bytes` to `file`, and calls [`close_file`].
pub fn write_and_close(mut file: File, bytes: impl AsRef<[u8]>) -> io::Result<()> {
    io::Write::write_all(&mut file, bytes.as_ref())?;
    close_file(file)
}

/// Like `fs::write`, which ignores the errors of [`close_file`].
pub fn write_file(path: impl AsRef<Path>, bytes: impl AsRef<[u8]>) -> io::Result<()> {
    write_and_close(File::create(path)?, bytes)
}

fn fetch_attributes(path: &Path, flags: AtFlags) -> io::Result<Option<Statx>> {
    match statx(CWD, path, flags | AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS) {
        Err(Errno::NOENT | Errno::NOTDIR | Errno::STALE) => Ok(None),
        result => Ok(Some(result?)),
    }
}

fn revalidate_name(path: &Path) {
    // A link to a directory always fails, but only after its new name is looked up on the server.
    let _ = fs::hard_link("/", path);
}

/// Returns whether `path` exists.
fn fetch_entry(path: &Path) -> io::Result<bool> {
    // A cached file or link stays valid after another host has renamed it, and has given its name to a
    // directory. A staged directory is renamed by creating another, so its handle becomes stale.
    for ancestor in Vec::from_iter(path.ancestors().skip(1)).into_iter().rev() {
        let cached = statx(
            CWD,
            ancestor,
            AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_DONT_SYNC,
            StatxFlags::TYPE,
        );
        if cached.is_ok_and(|cached| u32::from(cached.stx_mode) & libc::S_IFMT != libc::S_IFDIR) {
            revalidate_name(ancestor);
        }
    }
    revalidate_name(path);
    let is_found =
        || fetch_attributes(path, AtFlags::SYMLINK_NOFOLLOW).map(|found| found.is_some());
    if is_found()? {
        return Ok(true);
    }
    let Some((parent, name)) = path.parent().zip(path.file_name()) else { return Ok(false) };
    let parent = if parent.as_os_str().is_empty() { Path::new(".") } else { parent };
    if !is_listed(parent, name, SNAPSHOT_TIME.get())? {
        return Ok(false);
    }
    let fetch_parent_time = || {
        let attributes = fetch_attributes(parent, AtFlags::empty());
        attributes.map(|found| found.map(|it| (it.stx_ctime.tv_sec, it.stx_ctime.tv_nsec)))
    };
    // A listed name that is not found has usually been removed since. The absence is stale only if both
    // recur while the directory keeps its time.
    for _ in 0..MAX_STALE_ATTEMPT_COUNT {
        let parent_time = fetch_parent_time()?;
        if is_found()? {
            return Ok(true);
        } else if !is_listed(parent, name, None)? {
            return Ok(false);
        } else if fetch_parent_time()? == parent_time {
            break;
        }
    }
    // A creation that the server refuses makes the client forget the absence. It succeeds only if
    // another host has just removed the name. Unlike `unlink`, `rmdir` then cannot hit that host's next file.
    if !is_found()? && fs::DirBuilder::new().mode(0o0).create(path).is_ok() {
        fs::remove_dir(path).tolerate(ErrorKind::NotFound)?;
    }
    is_found()
}

/// Returns whether `directory` has the entry `name` now, or had it at some time after `since`.
fn is_listed(directory: &Path, name: &OsStr, since: Option<Instant>) -> io::Result<bool> {
    let lock_listings = || LISTINGS.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some((listing, since)) = lock_listings().get(directory).zip(since)
        && listing.start_time >= since
    {
        return Ok(listing.names.contains(name));
    }
    let start_time = Instant::now();
    let mut attributes = fetch_attributes(directory, AtFlags::empty())?;
    if attributes.is_none() && fetch_entry(directory)? {
        attributes = fetch_attributes(directory, AtFlags::empty())?;
    }
    let Some(attributes) = attributes else { return Ok(false) };
    let mut change_time = ChangeTime::from_attributes(&attributes);
    if let Some(listing) = lock_listings().get_mut(directory)
        && change_time.follow(&listing.change_time)
    {
        listing.start_time = start_time;
        return Ok(listing.names.contains(name));
    }
    let names = match read_names(directory) {
        // The caller's own operation on the path follows, and reports what persists.
        Err(error)
            if matches!(
                error.kind(),
                ErrorKind::NotFound
                    | ErrorKind::NotADirectory
                    | ErrorKind::StaleNetworkFileHandle
                    | ErrorKind::PermissionDenied
            ) =>
        {
            return Ok(false);
        }
        result => result?,
    };
    let is_listed = names.contains(name);
    let mut listings = lock_listings();
    if listings.len() == MAX_LISTING_COUNT {
        listings.clear();
    }
    listings.insert(directory.into(), Listing { names, start_time, change_time });
    Ok(is_listed)
}

/// Returns the names that the server has in `directory`.
pub fn read_names(directory: &Path) -> io::Result<HashSet<OsString>> {
    let file = File::options().read(true).custom_flags(libc::O_DIRECTORY).open(directory)?;
    drop_cached_data(&file)?;
    let mut names = HashSet::new();
    for entry in Dir::new(file)? {
        names.insert(OsStr::from_bytes(entry?.file_name().to_bytes()).to_owned());
    }
    names.retain(|name| name != "." && name != "..");
    Ok(names)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stale_handle_is_retried_and_never_taken_for_absence() {
        let find_entry = |stale_count: u32| {
            let attempt_count = Cell::new(0);
            let operation = || match attempt_count.replace(attempt_count.get() + 1) < stale_count {
                true => Err(Errno::STALE.into()),
                false => Ok(7),
            };
            use_current_entry(Path::new("entry"), operation).tolerate(ErrorKind::NotFound)
        };
        assert_eq!(find_entry(MAX_STALE_ATTEMPT_COUNT - 1).unwrap(), Some(7));
        assert_eq!(find_entry(u32::MAX).unwrap_err().kind(), ErrorKind::StaleNetworkFileHandle);
    }
}
