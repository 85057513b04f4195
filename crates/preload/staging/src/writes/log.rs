//! The log of the blocks that this process has changed. Staging's `write_log.rs` reads it from this
//! process's memory, and explains why a write that bypasses it is noticed.

use core::ffi::c_int;
use core::ops::Range;
use core::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use core::sync::atomic::{AtomicBool, AtomicU64};

use respare_interpose::SavedErrno;

use crate::agent::{Operation, send_short_report};
use crate::kernel::{self, has_type};

const BLOCK_SHIFT: u32 = 16;
const ENTRY_CAPACITY: usize = 16384;
const OPEN_ENTRY_COUNT: usize = 16;
const MAX_SPIN_COUNT: u32 = 10_000;
const LOG_MAGIC: u64 = u64::from_le_bytes(*b"writelog");

#[repr(C)]
struct Entry {
    inode: AtomicU64,
    first_block: AtomicU64,
    last_block: AtomicU64,
    write_count: AtomicU64,
}

#[repr(C)]
struct WriteLog {
    magic: AtomicU64,
    /// The bytes of all completed writes, to any kind of descriptor.
    byte_count: AtomicU64,
    /// The writes in progress.
    active_count: AtomicU64,
    /// The events after which files may have changed anywhere.
    unlogged_count: AtomicU64,
    entry_count: AtomicU64,
    /// A ring. The last [`OPEN_ENTRY_COUNT`] entries can still grow at their ends.
    entries: [Entry; ENTRY_CAPACITY],
}

// SAFETY: it consists of integers.
static LOG: WriteLog = unsafe { core::mem::zeroed() };

pub(crate) fn announce_write_log(is_restored: bool) {
    LOG.magic.store(LOG_MAGIC, SeqCst);
    send_short_report(Operation::AnnounceWriteLog, &[&raw const LOG as u64, is_restored.into()]);
}

pub(crate) extern "C" fn note_unlogged_writes() {
    LOG.unlogged_count.fetch_add(1, SeqCst);
}

pub(super) fn count_written_bytes(byte_count: u64) {
    LOG.byte_count.fetch_add(byte_count, SeqCst);
}

/// Makes a reading of the log invalid while it exists.
#[must_use]
pub(super) struct ActiveWrite(());

impl ActiveWrite {
    pub(super) fn begin() -> Self {
        LOG.active_count.fetch_add(1, SeqCst);
        Self(())
    }
}

impl Drop for ActiveWrite {
    fn drop(&mut self) {
        LOG.active_count.fetch_sub(1, SeqCst);
    }
}

/// Makes every later reading of the log invalid.
pub(crate) fn disable_write_log() {
    core::mem::forget(ActiveWrite::begin());
}

fn add_entry(inode: u64, first_block: u64, last_block: u64) {
    let count = LOG.entry_count.load(Relaxed) as usize;
    let get_entry = |index: usize| &LOG.entries[index % ENTRY_CAPACITY];
    let open_entry = (0..count).rev().take(OPEN_ENTRY_COUNT).map(get_entry).find(|entry| {
        entry.inode.load(Relaxed) == inode
            && first_block.wrapping_sub(entry.last_block.load(Relaxed)) <= 1
    });
    if let Some(entry) = open_entry {
        entry.last_block.store(last_block, Relaxed);
        entry.write_count.store(entry.write_count.load(Relaxed) + 1, Relaxed);
        return;
    }
    let entry = get_entry(count);
    entry.inode.store(inode, Relaxed);
    entry.first_block.store(first_block, Relaxed);
    entry.last_block.store(last_block, Relaxed);
    entry.write_count.store(1, Relaxed);
    LOG.entry_count.store(count as u64 + 1, Release);
}

/// Logs a change of the bytes in `range`.
#[inline(never)]
pub(super) fn log_range(descriptor: c_int, range: Range<u64>) {
    static IS_LOCKED: AtomicBool = AtomicBool::new(false);
    let _errno = SavedErrno::save();
    match kernel::read_cached_status(descriptor, libc::STATX_TYPE | libc::STATX_INO) {
        Ok(status) if !has_type(status.stx_mode, libc::S_IFREG) => {}
        // A signal handler can have interrupted the holder of the lock.
        Ok(status) if (0..MAX_SPIN_COUNT).any(|_| !IS_LOCKED.swap(true, Acquire)) => {
            add_entry(
                status.stx_ino,
                range.start >> BLOCK_SHIFT,
                range.end.wrapping_sub(1) >> BLOCK_SHIFT,
            );
            IS_LOCKED.store(false, Release);
        }
        _ => note_unlogged_writes(),
    }
}
