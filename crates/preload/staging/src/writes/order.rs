//! Tells the agent between which two tickets this process writes to a working copy, and lets it save
//! the bytes that the process overwrites; see staging's `journal.rs`.

use core::cell::Cell;
use core::ffi::c_int;
use core::ops::Range;
use core::sync::atomic::AtomicBool;
use core::sync::atomic::Ordering::{Acquire, Release};

use libc::{STATX_INO, STATX_MODE, STATX_NLINK, STATX_SIZE, STATX_TYPE};
use respare_interpose::{ByteString, SavedErrno, TextBuffer};

use crate::agent::{Message, Operation};
use crate::buffers::allocate_path;
use crate::call_state::ForwardedCall;
use crate::environment::{OUTSIDE_FLAG_PATH, has_agent};
use crate::kernel::{self, has_type};
use crate::lease::wait_for_write_lease;
use crate::locations::split_staging_path;

const MAX_OVERWRITE_COUNT: u64 = 256;
const MAX_OVERWRITTEN_BYTES: u64 = 4 << 20;

/// The writes to one file since the last ticket. A slot that another file has taken costs a report.
#[derive(Clone, Copy, Default)]
struct Interval {
    inode: u64,
    counter_inode: u64,
    ticket: u64,
    /// The length of the file before these writes.
    length: u64,
    overwrite_count: u64,
    overwritten_bytes: u64,
    /// On `CLOCK_MONOTONIC`, when `ticket` was read.
    read_time: u64,
    valid_nanoseconds: u64,
}

struct Slot {
    is_locked: AtomicBool,
    interval: Cell<Interval>,
}

// SAFETY: only the holder of `is_locked` uses `interval`.
unsafe impl Sync for Slot {}

// SAFETY: a slot consists of a boolean and of integers.
static SLOTS: [Slot; 256] = unsafe { core::mem::zeroed() };

impl Slot {
    /// Calls `access`, unless another thread or an interrupted call holds the slot.
    fn try_access<T>(&self, access: impl FnOnce(&Cell<Interval>) -> T) -> Option<T> {
        (!self.is_locked.swap(true, Acquire)).then(|| {
            let result = access(&self.interval);
            self.is_locked.store(false, Release);
            result
        })
    }
}

/// Returns in nanoseconds how long a reading of the counter with `mode` is valid; see staging's
/// `ticket_delay.rs`.
fn decode_delay(mode: libc::mode_t) -> u64 {
    let get_bit = |mask, shift: u32| u32::from(mode & mask != 0) << shift;
    let level = get_bit(libc::S_IXUSR, 0) | get_bit(libc::S_IXGRP, 1) | get_bit(libc::S_IXOTH, 2);
    level.checked_sub(1).map_or(0, |shift| 1_000_000 << shift)
}

/// Reads the ticket counter of the generation, if `descriptor` is that of a working copy.
#[inline(never)]
fn read_counter(descriptor: c_int) -> Option<libc::statx> {
    let mut path = allocate_path();
    kernel::read_descriptor_path(descriptor, &mut path);
    let (_, rest) = split_staging_path(&path)?.1.split_before(b'/');
    let (name, rest) = rest.strip_prefix(b"/")?.split_before(b'/');
    let mut generation = TextBuffer::<256>::new();
    generation.append_text(name).ok().filter(|()| rest.starts_with(b"/files/"))?;
    // The flag is in the job's own staging directory, which is not that of every working copy.
    let (staging_directory, _) = OUTSIDE_FLAG_PATH.get_bytes().split_file_name();
    path.assign_parts(&[staging_directory, &generation, b"/tickets"])
        .ok()
        .filter(|()| staging_directory.len() > 1)?;
    let mask = STATX_MODE | STATX_INO | STATX_SIZE;
    kernel::read_extended_status(libc::AT_FDCWD, path.as_c_str(), libc::AT_STATX_FORCE_SYNC, mask)
        .ok()
}

/// `fields` are the integers of `WriteReport` in `protocol.rs`.
#[inline(never)]
fn send_write_report(descriptor: c_int, fields: [u64; 6]) {
    let _call = ForwardedCall::begin();
    let mut path = allocate_path();
    kernel::read_descriptor_path(descriptor, &mut path);
    Message::new().send_report(Operation::ReportWrite, Some(&path), &fields);
}

#[inline(never)]
fn report_change(descriptor: c_int, range: Range<u64>, can_append: bool) -> Option<()> {
    let _errno = SavedErrno::save();
    // The length is read first, so that it includes no write that follows a later ticket.
    let file =
        kernel::read_cached_status(descriptor, STATX_TYPE | STATX_NLINK | STATX_INO | STATX_SIZE)
            .ok()?;
    if !has_type(file.stx_mode, libc::S_IFREG) || file.stx_nlink == 0 {
        return None;
    }
    let slot = &SLOTS[file.stx_ino as usize % SLOTS.len()];
    let mut interval = slot.try_access(Cell::get).unwrap_or_default();

    let now = kernel::read_program_clock(libc::CLOCK_MONOTONIC).unwrap_or(0);
    let mut is_first = interval.inode != file.stx_ino;
    if is_first || now.wrapping_sub(interval.read_time) >= interval.valid_nanoseconds {
        let counter = read_counter(descriptor)?;
        is_first |=
            interval.counter_inode != counter.stx_ino || interval.ticket != counter.stx_size;
        if is_first {
            interval = Interval {
                inode: file.stx_ino,
                counter_inode: counter.stx_ino,
                ticket: counter.stx_size,
                length: file.stx_size,
                ..Interval::default()
            };
        }
        interval.read_time = now;
        interval.valid_nanoseconds = decode_delay(counter.stx_mode.into());
    }

    let mut length = range.end.min(interval.length).min(file.stx_size).saturating_sub(range.start);
    if length != 0
        && (interval.overwritten_bytes > MAX_OVERWRITTEN_BYTES
            || (can_append && kernel::read_status_flags(descriptor) & libc::O_APPEND != 0))
    {
        length = 0;
    }
    if length != 0 {
        interval.overwritten_bytes += length;
        interval.overwrite_count += 1;
        // One report of a length that the agent cannot save ends the reports of this interval.
        if interval.overwrite_count > MAX_OVERWRITE_COUNT
            || interval.overwritten_bytes > MAX_OVERWRITTEN_BYTES
        {
            length = u64::MAX;
            interval.overwritten_bytes = u64::MAX;
        }
    }
    if is_first || length != 0 {
        send_write_report(
            descriptor,
            [interval.ticket, is_first.into(), interval.length, range.start, length, file.stx_ino],
        );
    }
    slot.try_access(|cell| cell.set(interval))
}

/// Call it before the bytes in `range` change. With `can_append`, the call obeys `O_APPEND`.
pub(super) fn report_write(descriptor: c_int, range: Range<u64>, can_append: bool) {
    if has_agent() {
        report_change(descriptor, range, can_append);
    }
    wait_for_write_lease(descriptor);
}
