//! Follows the locks that local processes hold on working copies and listings.
//!
//! No call announces that a lock's last descriptor is closed, so a thread polls `/proc`.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::ops::Range;
use std::os::fd::RawFd;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use respare_output_client::file_lock::Lock;
use respare_output_client::open_files::{STAGING_MARKER, list_descriptors, parse_path};
use respare_publisher::error::{OutputError, Result};
use respare_publisher::name::OutputName;
use respare_types::{Epoch, Rank};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use super::deferred::{DeferredRelease, EpochRequester, EpochRequests};
use super::proxy::Proxy;
use super::retained::RetainedProxies;
use super::waits::LockWaits;
use crate::client::read_status_field;

/// The interval doubles after each poll, and starts again with each request.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The kernel's device and inode numbers.
pub type FileId = (u32, u32, u64);
type Entries = HashMap<FileId, TableEntry>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProcessDescriptor {
    pub process_id: u32,
    pub number: RawFd,
}

impl ProcessDescriptor {
    /// Lists those in a staging directory; none if the process has exited.
    pub fn list_staged(process_id: u32) -> impl Iterator<Item = Self> {
        let descriptors = list_descriptors(process_id).into_iter().flatten();
        descriptors
            .filter(|descriptor| descriptor.path.to_string_lossy().contains(STAGING_MARKER))
            .map(move |descriptor| Self { process_id, number: descriptor.number })
    }

    pub fn get_link(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", self.process_id, self.number).into()
    }

    /// Returns `None` if the descriptor is closed.
    pub fn read_file_id(&self) -> Option<FileId> {
        let file = statx(CWD, self.get_link(), AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
        Some((file.stx_dev_major, file.stx_dev_minor, file.stx_ino))
    }

    pub fn read_locks(&self) -> Vec<Lock> {
        let path = format!("/proc/{}/fdinfo/{}", self.process_id, self.number);
        let text = fs::read_to_string(path).unwrap_or_default();
        text.lines().filter_map(|line| Lock::parse(line.strip_prefix("lock:")?)).collect()
    }
}

/// An exiting process loses its memory before its descriptors.
pub fn has_exited(&process_id: &u32) -> bool {
    read_status_field(process_id, "VmSize:").is_none()
}

/// The locks on one working copy or listing.
#[derive(Default)]
pub struct TableEntry {
    pub descriptors: BTreeSet<ProcessDescriptor>,
    /// The processes that may have duplicates of `descriptors`.
    pub process_ids: BTreeSet<u32>,
    /// The ranks of those processes that have run while a lock was held.
    pub rank_process_ids: BTreeSet<u32>,
    pub proxy: Option<Proxy>,
    pub release: DeferredRelease,
    /// Those whose locks have lasted until a rank's exit. They stay until its files are published.
    final_proxies: Vec<Proxy>,
}

impl TableEntry {
    /// Gives the proxy the locks that the kernel lists, except those with a conflict. Returns whether there are any.
    pub fn update_locks(&mut self, file_id: FileId) -> bool {
        let is_open = |descriptor: &ProcessDescriptor| descriptor.read_file_id() == Some(file_id);
        let read_locks = |descriptor: ProcessDescriptor| (descriptor, descriptor.read_locks());
        let mut listings = Vec::from_iter(self.descriptors.iter().copied().map(read_locks));
        let has_closed_descriptor = !self.descriptors.iter().all(is_open);
        if has_closed_descriptor {
            let descriptors =
                self.process_ids.iter().copied().flat_map(ProcessDescriptor::list_staged);
            listings = descriptors.filter(is_open).map(read_locks).collect();
        }
        listings.retain(|(_, locks)| !locks.is_empty());
        self.descriptors = listings.iter().map(|(descriptor, _)| *descriptor).collect();
        let locks = Vec::from_iter(listings.into_iter().flat_map(|(_, locks)| locks));
        if has_closed_descriptor
            && locks.is_empty()
            && self.rank_process_ids.iter().any(has_exited)
            && let Some(mut proxy) = self.proxy.take()
        {
            proxy.retain_whole_file_locks();
            proxy.release_within_job();
            self.final_proxies.push(proxy);
        }
        if !locks.is_empty() {
            self.release.record_lock();
        } else if self.release.is_pending() || !self.rank_process_ids.iter().any(has_exited) {
            self.release.record_release(self.proxy.as_ref().and_then(Proxy::inspect_locked_file));
            if self.release.is_pending() {
                return true;
            }
        } else {
            self.release.cancel();
        }
        if let Some(proxy) = &mut self.proxy {
            proxy.retain_locks(&locks);
            for &lock in &locks {
                // After a conflict, the next update tries again.
                let _ = proxy.acquire_lock(lock);
            }
        }
        self.release.confirm_release();
        !locks.is_empty() || !self.final_proxies.is_empty()
    }
}

/// Dropping it releases all locks.
#[derive(Default)]
pub struct LockTable {
    entries: Arc<Mutex<Entries>>,
    waits: Arc<Mutex<LockWaits>>,
    pub(super) retained_proxies: RefCell<RetainedProxies>,
    /// The local ranks of a resumed generation that have not announced a restored image.
    pub(super) unrestored_ranks: BTreeSet<Rank>,
    /// The polling thread ends with it.
    poll_sender: Option<SyncSender<()>>,
    /// The epoch whose publication ends all locks.
    final_epoch: Option<Epoch>,
    epoch_requester: Option<EpochRequester>,
}

fn lock_entries(entries: &Mutex<Entries>) -> MutexGuard<'_, Entries> {
    entries.lock().expect("no holder of the lock table panics")
}

/// Returns whether an entry remains.
fn update_entries(entries: &mut Entries) -> bool {
    entries.retain(|&file_id, entry| entry.update_locks(file_id));
    !entries.is_empty()
}

fn lock_waits(waits: &Mutex<LockWaits>) -> MutexGuard<'_, LockWaits> {
    waits.lock().expect("no holder of the lock waits panics")
}

/// Releases the locks of exited ranks if they may cause a deadlock. Returns whether a wait is pending.
fn resolve_deadlock(waits: &mut LockWaits, entries: &mut Entries) -> bool {
    waits.poll_timeout();
    if entries.values().any(|entry| !entry.final_proxies.is_empty()) && waits.has_marker() {
        entries.values_mut().for_each(|entry| entry.final_proxies.clear());
    }
    waits.is_pending()
}

impl LockTable {
    pub(super) fn lock_waits(&self) -> MutexGuard<'_, LockWaits> {
        lock_waits(&self.waits)
    }

    pub(super) fn lock_entries(&self) -> MutexGuard<'_, Entries> {
        lock_entries(&self.entries)
    }

    /// Empties the table, and keeps its locks against other processes.
    pub fn start_generation(&mut self, resumed_ranks: Range<u32>, epoch_requester: EpochRequester) {
        let old_table = std::mem::take(self);
        self.epoch_requester = Some(epoch_requester);
        // A job that starts again holds no lock.
        if resumed_ranks.is_empty() {
            return;
        }
        let mut proxies = old_table.retained_proxies.take();
        for (_, entry) in old_table.lock_entries().drain() {
            entry.proxy.into_iter().chain(entry.final_proxies).for_each(|it| proxies.add_proxy(it));
        }
        self.retained_proxies = proxies.into();
        self.unrestored_ranks = resumed_ranks.map(Rank).collect();
    }

    /// Call it when `epoch` is about to be sealed.
    pub fn record_seal(&mut self, epoch: Epoch, is_final: bool) {
        self.final_epoch = is_final.then_some(epoch);
        let mut entries = self.lock_entries();
        update_entries(&mut entries);
        entries.values_mut().for_each(|entry| entry.release.record_seal(epoch));
    }

    /// Lists the working copies on which a local process holds an exclusive lock.
    pub fn list_locked_names(&self) -> BTreeSet<OutputName> {
        let entries = self.lock_entries();
        let descriptors = entries.values().flat_map(|entry| &entry.descriptors);
        let find_name = |descriptor: &ProcessDescriptor| {
            descriptor.read_locks().iter().find(|lock| lock.is_exclusive)?;
            let path = fs::read_link(descriptor.get_link()).ok()?;
            OutputName::from_path(
                &parse_path(path.as_os_str().as_encoded_bytes(), None, false)?.name,
            )
        };
        descriptors.filter_map(find_name).collect()
    }

    /// Releases the locks that have waited for the changes up to `epoch`.
    pub fn release_deferred_locks(&self, epoch: Epoch) {
        let mut entries = self.lock_entries();
        entries.values_mut().for_each(|entry| entry.release.record_publication(epoch));
        update_entries(&mut entries);
    }

    /// Also releases all other locks if `published_epoch` is the job's last.
    pub fn release_published_locks(&self, published_epoch: Epoch) {
        self.release_deferred_locks(published_epoch);
        if self.final_epoch == Some(published_epoch) {
            self.lock_entries().clear();
        }
    }

    /// Releases the locks of the descriptors that were closed since the last poll.
    pub fn update_entries(&self) {
        update_entries(&mut self.lock_entries());
    }

    /// Records that the rank `rank_process_id` has started among `process_ids`, which may hold locks.
    pub fn add_rank(&self, rank_process_id: u32, process_ids: &BTreeSet<u32>) {
        let mut entries = self.lock_entries();
        for entry in
            entries.values_mut().filter(|entry| !entry.process_ids.is_disjoint(process_ids))
        {
            entry.rank_process_ids.insert(rank_process_id);
        }
    }

    /// Call it if a process is about to close a descriptor.
    pub fn shorten_poll_interval(&self) {
        // A full channel has a request already.
        self.poll_sender.iter().for_each(|sender| sender.try_send(()).unwrap_or(()));
    }

    /// Call it after an entry is added.
    pub(super) fn start_polling(&mut self) -> Result<()> {
        if self.poll_sender.is_none() {
            let ((sender, receiver), entries) = (mpsc::sync_channel(1), self.entries.clone());
            let waits = self.waits.clone();
            let mut requests = self.epoch_requester.clone().map(EpochRequests::new);
            let poll_entries = move || {
                let mut interval = Duration::MAX;
                loop {
                    interval = match receiver.recv_timeout(interval) {
                        Err(RecvTimeoutError::Disconnected) => return,
                        Err(RecvTimeoutError::Timeout) => MAX_POLL_INTERVAL.min(2 * interval),
                        Ok(()) => {
                            thread::sleep(MIN_POLL_INTERVAL);
                            MIN_POLL_INTERVAL
                        }
                    };
                    let mut entries = lock_entries(&entries);
                    let is_wait_pending = resolve_deadlock(&mut lock_waits(&waits), &mut entries);
                    if !update_entries(&mut entries) && !is_wait_pending {
                        interval = Duration::MAX;
                    }
                    if let Some(requests) = &mut requests {
                        requests.request_epoch(entries.values_mut().map(|it| &mut it.release));
                    }
                }
            };
            let result = thread::Builder::new().name("file-locks".into()).spawn(poll_entries);
            result.map_err(|error| {
                OutputError::Other(format!("cannot start the thread for file locks: {error}"))
            })?;
            self.poll_sender = Some(sender);
        }
        self.shorten_poll_interval();
        Ok(())
    }
}
