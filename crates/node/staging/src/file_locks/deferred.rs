//! Delays the release of a lock until the changes that it has guarded are published.
//!
//! An epoch that is sealed while the program holds an exclusive lock publishes half of a critical section. The
//! next holder outside the job must see the rest too, so the agent keeps its lock, and requests an epoch.
//!
//! If the program has not waited for its lock, the next holder may not wait either, and can start at a ready marker
//! in the middle of the publication. So the publisher ends that release directly after the file's last step. HDF5
//! takes such a lock on every file, which would cost an epoch each, so that of a changed HDF5 file is not kept.

use std::fs::{self, File, Metadata};
use std::os::unix::fs::{FileExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use respare_publisher::deferred_locks::get_published_marker_path;
use respare_publisher::directory::{is_present, remove_file_if_present};
use respare_publisher::revision::Revision;
use respare_types::Epoch;

/// Without a seal in this time after its request, the job may itself be waiting for the next holder.
const SEAL_TIMEOUT: Duration = Duration::from_secs(15);
/// A requested epoch can be sealed in the next critical section, so this bounds their cost.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_secs(60);

const HDF5_SIGNATURE: [u8; 8] = *b"\x89HDF\r\n\x1a\n";

pub type EpochRequester = Arc<dyn Fn() + Send + Sync>;

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    /// No epoch has been sealed since the program took the lock.
    #[default]
    Unsealed,
    Held,
    Released,
    Requested(Instant),
    Sealed(Epoch),
}

/// The state of the lock on one working copy or listing.
#[derive(Default)]
pub struct DeferredRelease {
    state: State,
    /// Whether the program has taken the lock with a call that waits.
    pub is_blocking: bool,
    /// `None` for a directory.
    pub copy_path: Option<PathBuf>,
    /// Of the marker with which another agent of the job asks for the lock.
    pub request_path: PathBuf,
    /// Of the marker in [`respare_publisher::deferred_locks`]; `None` for a directory.
    pub marker_path: Option<PathBuf>,
    /// Whether the release waits only for the last step of its own file.
    ends_with_file: bool,
    marker: Option<Marker>,
}

/// Dropping it tells the publisher that it need not wait.
struct Marker(PathBuf);

impl Marker {
    fn create(path: &Path, epoch: Epoch) -> Option<Self> {
        // An agent that has failed can have left one.
        remove_file_if_present(path).ok()?;
        symlink(epoch.to_string(), path).ok().map(|()| Self(path.into()))
    }
}

impl Drop for Marker {
    fn drop(&mut self) {
        // After an error, the publisher waits for its timeout.
        _ = remove_file_if_present(&self.0);
        _ = remove_file_if_present(&get_published_marker_path(&self.0));
    }
}

fn is_hdf5_file(path: &Path) -> bool {
    let mut bytes = [0; HDF5_SIGNATURE.len()];
    File::open(path).and_then(|file| file.read_exact_at(&mut bytes, 0)).is_ok()
        && bytes == HDF5_SIGNATURE
}

impl DeferredRelease {
    pub fn is_pending(&self) -> bool {
        !matches!(self.state, State::Unsealed | State::Held)
    }

    /// Call it while the program has a lock. A program that locks in a loop must not starve the others.
    pub fn record_lock(&mut self) {
        if self.is_pending() {
            self.cancel();
        }
    }

    pub fn cancel(&mut self) {
        self.state = State::Unsealed;
    }

    pub fn record_seal(&mut self, epoch: Epoch) {
        self.state = match self.state {
            State::Unsealed | State::Held => State::Held,
            State::Released | State::Requested(_) => {
                let path = self.marker_path.as_ref().filter(|_| self.ends_with_file);
                self.marker = path.and_then(|path| Marker::create(path, epoch));
                State::Sealed(epoch)
            }
            sealed @ State::Sealed(_) => sealed,
        };
    }

    /// Call it once the changes up to `epoch` are published.
    pub fn record_publication(&mut self, epoch: Epoch) {
        if matches!(self.state, State::Sealed(sealed) if sealed <= epoch) {
            self.cancel();
        }
    }

    /// Call it while the program has no lock. `published` is the file that the agent has locked exclusively.
    pub fn record_release(&mut self, published: Option<Metadata>) {
        let may_keep_lock = |file: Metadata| {
            let is_changed = |path: &&Path| {
                fs::metadata(path).is_ok_and(|it| !Revision::from_metadata(&it).matches(&file))
            };
            let changed_copy =
                self.copy_path.as_deref().filter(|_| !self.is_blocking).filter(is_changed);
            self.ends_with_file = changed_copy.is_some();
            !changed_copy.is_some_and(is_hdf5_file)
        };
        self.state = match self.state {
            State::Held
                if published.is_some_and(may_keep_lock)
                    && remove_file_if_present(&self.request_path).is_ok() =>
            {
                State::Released
            }
            State::Unsealed | State::Held => State::Unsealed,
            State::Requested(time) if time.elapsed() > SEAL_TIMEOUT => State::Unsealed,
            _ if is_present(&self.request_path) => State::Unsealed,
            _ if self.marker.as_ref().is_some_and(|marker| !is_present(&marker.0)) => {
                State::Unsealed
            }
            state => state,
        };
    }

    /// Call it once the proxy has only the program's locks.
    pub fn confirm_release(&mut self) {
        self.marker = None;
    }
}

/// Requests the epochs that end deferred releases.
pub struct EpochRequests {
    requester: EpochRequester,
    last_time: Option<Instant>,
}

impl EpochRequests {
    pub fn new(requester: EpochRequester) -> Self {
        Self { requester, last_time: None }
    }

    pub fn request_epoch<'a>(&mut self, releases: impl Iterator<Item = &'a mut DeferredRelease>) {
        let mut releases = releases.filter(|release| release.state == State::Released).peekable();
        if releases.peek().is_some()
            && self.last_time.is_none_or(|time| time.elapsed() > MIN_REQUEST_INTERVAL)
        {
            let now = *self.last_time.insert(Instant::now());
            releases.for_each(|release| release.state = State::Requested(now));
            (self.requester)();
        }
    }
}
