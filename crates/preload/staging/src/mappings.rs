//! A mapping through a read-only descriptor keeps the original of a file that gets a working copy.
//! The agent checks the mappings that exist at a cut, and this has it check those that end earlier.

use core::ffi::c_int;
use core::ops::Range;
use core::sync::atomic::Ordering::SeqCst;
use core::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};

use libc::{MAP_FAILED, off_t};
use respare_interpose::{declare_next, export, get_errno, interpose};

use crate::agent::{Operation, send_short_report};
use crate::call_state::ForwardedCall;
use crate::{Opaque, failures, libraries, locations, writes};

/// A start of 0 marks an unused entry.
struct RecordedRange {
    start: AtomicUsize,
    end: AtomicUsize,
}

static RANGES: [RecordedRange; 128] =
    [const { RecordedRange { start: AtomicUsize::new(0), end: AtomicUsize::new(0) } }; _];
/// Includes the mappings that have found no entry. Those stay counted.
static RANGE_COUNT: AtomicU32 = AtomicU32::new(0);
static HAS_OVERFLOWED: AtomicBool = AtomicBool::new(false);

// An allocator can map memory before the constructor has looked these up, also within `dlsym`.
declare_next! {
    static NEXT_MMAP = fn mmap(Opaque, usize, c_int, c_int, c_int, off_t) -> Opaque;
    static NEXT_MUNMAP = fn munmap(Opaque, usize) -> c_int;
    static NEXT_EXIT = fn _exit(c_int);
}

fn record_read_only_mapping(range: Range<usize>) {
    RANGE_COUNT.fetch_add(1, SeqCst);
    match RANGES
        .iter()
        .find(|entry| entry.start.compare_exchange(0, range.start, SeqCst, SeqCst).is_ok())
    {
        Some(entry) => entry.end.store(range.end, SeqCst),
        None => HAS_OVERFLOWED.store(true, SeqCst),
    }
}

/// Lets the agent check that no mapping of this process has missed a write.
fn check_mappings() {
    let _call = ForwardedCall::begin();
    send_short_report(Operation::CheckMappings, &[]);
}

pub(crate) fn check_read_only_mappings() {
    if RANGE_COUNT.load(SeqCst) != 0 {
        check_mappings();
    }
}

/// Returns whether a recorded mapping overlaps `range`, and drops those that lie within it.
fn remove_ranges(range: Range<usize>) -> bool {
    let mut overlaps = HAS_OVERFLOWED.load(SeqCst);
    for entry in RANGES.iter().take_while(|_| RANGE_COUNT.load(SeqCst) != 0) {
        let start = entry.start.load(SeqCst);
        let end = entry.end.load(SeqCst);
        if start == 0 || start >= range.end || end <= range.start {
            continue;
        }
        overlaps = true;
        if range.start <= start && end <= range.end {
            entry.end.store(0, SeqCst);
            entry.start.store(0, SeqCst);
            RANGE_COUNT.fetch_sub(1, SeqCst);
        }
    }
    overlaps
}

interpose! {
    fn msync(address: Opaque, size: usize, flags: c_int) -> c_int = |next| {
        let result = next(address, size, flags);
        if result < 0 {
            let start = address.addr() as u64;
            failures::check_failed_sync(start..start.saturating_add(size as u64));
        }
        result
    };
}

export! {
    fn mmap(
        address: Opaque, size: usize, protection: c_int, flags: c_int, file: c_int, offset: off_t
    ) -> Opaque = {
        let access_mode = writes::log_mapping(flags, file);
        let result = match NEXT_MMAP.get_cached_function() {
            Some(next) => next(address, size, protection, flags, file, offset),
            None => call_unstaged!(libc::SYS_mmap, address, size, protection, flags, file, offset) as Opaque,
        };
        if result == MAP_FAILED && get_errno() == libc::EACCES {
            failures::check_failed_change(file);
        }
        let may_miss_writes = || match access_mode {
            Some(libc::O_RDWR) => locations::is_in_staging(file),
            mode => mode == Some(libc::O_RDONLY),
        };
        if result != MAP_FAILED && may_miss_writes() {
            record_read_only_mapping(result.addr()..result.addr() + size);
        }
        result
    };

    fn mmap64(
        address: Opaque, size: usize, protection: c_int, flags: c_int, file: c_int, offset: off_t
    ) -> Opaque =
        mmap(address, size, protection, flags, file, offset);

    fn munmap(address: Opaque, size: usize) -> c_int = {
        if remove_ranges(address.addr()..address.addr().wrapping_add(size)) {
            check_mappings();
        }
        match NEXT_MUNMAP.get_cached_function() {
            Some(next) => next(address, size),
            None => call_unstaged!(libc::SYS_munmap, address, size) as c_int,
        }
    };

    // It runs no destructors.
    fn _exit | _Exit(status: c_int) -> () = {
        crate::deferred_errors::check_deferred_errors(|_| true);
        check_read_only_mappings();
        libraries::check_new_libraries();
        NEXT_EXIT.get_function()(status)
    };
}
