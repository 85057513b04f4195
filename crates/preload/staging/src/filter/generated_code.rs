//! Has the kernel trap the path lookups of memory that the program makes executable.
//!
//! Such code can change at any time, so these filters name ranges instead of sites. A child inherits
//! them, and has other code there: they therefore trap only calls that take a path, which glibc makes
//! through redirected entries. The number of filters is limited, so each range is larger than the
//! earlier ones.

use core::arch::naked_asm;
use core::ffi::{c_int, c_long};
use core::ops::Range;
use core::sync::atomic::Ordering::SeqCst;
use core::sync::atomic::{AtomicU64, AtomicUsize};

use respare_interpose::{Errno, declare_next, export, interpose};

use super::installation::install_site_filters;
use super::programs::{Site, TrappedCalls};
use super::{
    find_next_boundary, is_decided_by_first_filter, is_lower_half, report_failure, set_personality,
};
use crate::agent::{add_remedy, refuse_process};
use crate::call_state::ActiveCall;
use crate::kernel::Arguments;
use crate::system_calls::{call_kernel_directly, make_unstaged_call};
use crate::{Opaque, Result};

const PAGE_SHIFT: usize = 12;
const MAX_ALIGNMENT_SHIFT: usize = 32;
const RANGES_PER_ALIGNMENT: usize = 2;

/// A lock could be held at a fork or a signal, so an entry is claimed first, and counts once its
/// end is set.
struct RangeList {
    count: AtomicUsize,
    starts_and_ends: [[AtomicU64; 2]; 256],
}

static EXEMPT_RANGES: RangeList = RangeList::new();
static TRAPPED_RANGES: RangeList = RangeList::new();

impl RangeList {
    const fn new() -> Self {
        Self {
            count: AtomicUsize::new(0),
            starts_and_ends: [const { [const { AtomicU64::new(0) }; _] }; _],
        }
    }

    fn list_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.starts_and_ends.iter().take(self.count.load(SeqCst)).filter_map(|[start, end]| {
            let end = end.load(SeqCst);
            (end != 0).then(|| start.load(SeqCst)..end)
        })
    }

    fn find_range(&self, address: u64) -> Option<Range<u64>> {
        self.list_ranges().find(|range| range.contains(&address))
    }

    fn append_range(&self, range: Range<u64>) -> Result<()> {
        let [start, end] =
            self.starts_and_ends.get(self.count.fetch_add(1, SeqCst)).ok_or(Errno(libc::ENOMEM))?;
        start.store(range.start, SeqCst);
        end.store(range.end, SeqCst);
        Ok(())
    }
}

/// Returns an address in libc's code.
pub(super) fn get_libc_address() -> u64 {
    libc::gnu_get_libc_version as *const () as u64
}

pub(super) fn record_exempt_code(range: Range<u64>) {
    if EXEMPT_RANGES.find_range(range.start).is_none_or(|known| known.end < range.end) {
        let _ = EXEMPT_RANGES.append_range(range);
    }
}

fn check_result(result: Result<()>) {
    if let Err(error) = result {
        report_failure(
            "cannot install the seccomp filter for the system calls of generated code: ",
            error,
        );
    }
}

/// The filter sees the address that follows an instruction, and `end` can have another upper half.
fn install_range_filter(Range { start, end }: Range<u64>, calls: TrappedCalls) {
    check_result(install_site_filters(
        &[Site { first: start + 1, last: end - 1 }, Site { first: end, last: end }],
        calls,
    ));
}

pub(super) fn install_range_filters(calls: TrappedCalls) {
    TRAPPED_RANGES.list_ranges().for_each(|range| install_range_filter(range, calls));
}

fn add_trapped_range(range: Range<u64>) {
    // An image must hold the range of each filter.
    let _call = ActiveCall::begin();
    install_range_filter(range.clone(), TrappedCalls::Paths);
    check_result(TRAPPED_RANGES.append_range(range));
}

/// Traps an aligned range that holds `address`, reaches `limit` if it can, and has no exempt code.
/// Returns its end.
fn trap_aligned_range(address: u64, limit: u64) -> u64 {
    let shift = PAGE_SHIFT + TRAPPED_RANGES.count.load(SeqCst) / RANGES_PER_ALIGNMENT;
    let alignment = 1 << shift.min(MAX_ALIGNMENT_SHIFT);
    let mut start = address - address % alignment;
    let mut end = limit.next_multiple_of(alignment).min(find_next_boundary(address));
    for exempt in EXEMPT_RANGES.list_ranges() {
        if exempt.end <= address {
            start = start.max(exempt.end);
        }
        if exempt.start > address {
            end = end.min(exempt.start);
        }
    }
    add_trapped_range(start..end);
    end
}

pub(super) fn trap_generated_code(range: Range<u64>) {
    let mut address = range.start;
    while address < range.end && !is_lower_half() {
        address = match TRAPPED_RANGES
            .find_range(address)
            .or_else(|| EXEMPT_RANGES.find_range(address))
        {
            Some(known) => known.end,
            None if is_decided_by_first_filter(address) => find_next_boundary(address),
            None => trap_aligned_range(address, range.end),
        };
    }
}

/// `mremap` does not tell the protection, so data that lies in a trapped range counts as code.
fn trap_moved_code(source: Range<u64>, target: Range<u64>) {
    if TRAPPED_RANGES
        .list_ranges()
        .any(|range| source.start < range.end && range.start < source.end)
    {
        trap_generated_code(target);
    }
}

fn check_segment_flags(flags: c_int) {
    if flags & libc::SHM_EXEC != 0 {
        let cause = add_remedy!(
            "calls shmat with SHM_EXEC, and the system calls of that code cannot be staged; use mmap, or "
        );
        refuse_process(cause, b"", "");
    }
}

/// Traps the code that a call of `mmap`, `mprotect`, `mremap` or the like has made executable.
/// Returns `result`.
pub(crate) fn check_memory_call(number: c_long, arguments: &Arguments, result: c_long) -> c_long {
    let [address, size, third, ..] = *arguments;
    let create_range = |start: c_long, size: c_long| start as u64..start.wrapping_add(size) as u64;
    match number {
        _ if result == -1 => {}
        libc::SYS_mremap => {
            trap_moved_code(create_range(address, size.max(1)), create_range(result, third))
        }
        libc::SYS_shmat => check_segment_flags(third as c_int),
        _ if third as c_int & libc::PROT_EXEC == 0 => {}
        libc::SYS_mmap => trap_generated_code(create_range(result, size)),
        _ => trap_generated_code(create_range(address, size)),
    }
    result
}

/// With an executable stack, glibc passes `PROT_EXEC` for every thread.
unsafe extern "C" fn protect_memory(
    address: Opaque,
    size: usize,
    protection: c_int,
    caller: u64,
) -> c_int {
    let arguments = pack_arguments!(address, size, protection);
    // SAFETY: the caller keeps the contract of `mprotect`.
    let result = unsafe { call_kernel_directly(libc::SYS_mprotect, &arguments) };
    if EXEMPT_RANGES.find_range(caller).is_none() {
        check_memory_call(libc::SYS_mprotect, &arguments, result);
    }
    result as c_int
}

/// Replaces the entry of glibc's `mprotect`, and passes the return address on.
#[unsafe(naked)]
pub(super) unsafe extern "C" fn enter_mprotect(
    address: Opaque,
    size: usize,
    protection: c_int,
) -> c_int {
    naked_asm!("mov rcx, [rsp]", "jmp {}", sym protect_memory)
}

// UCX and the library for images redirect the entries of `mremap` and `shmat` themselves.
declare_next! {
    static NEXT_MREMAP = fn mremap(Opaque, usize, usize, c_int, Opaque) -> Opaque;
}

// An allocator can call `mremap` before the constructors, also within `dlsym`.
export! {
    fn mremap(source: Opaque, source_size: usize, size: usize, flags: c_int, target: Opaque) -> Opaque = {
        let target = if flags & !libc::MREMAP_MAYMOVE != 0 { target } else { core::ptr::null_mut() };
        let arguments = pack_arguments!(source, source_size, size, flags, target);
        let result = match NEXT_MREMAP.get_cached_function() {
            Some(next) => next(source, source_size, size, flags, target) as c_long,
            None => make_unstaged_call(libc::SYS_mremap, &arguments),
        };
        check_memory_call(libc::SYS_mremap, &arguments, result) as Opaque
    };
}

interpose! {
    fn shmat(segment: c_int, address: Opaque, flags: c_int) -> Opaque = |next| {
        check_segment_flags(flags);
        next(segment, address, flags)
    };
}

/// Traps the lookups of glibc's functions that have no exported entry, such as the one below `nftw`.
pub(crate) fn trap_libc_code() {
    let address = get_libc_address();
    if !is_lower_half()
        && TRAPPED_RANGES.find_range(address).is_none()
        && let Some(code) = EXEMPT_RANGES.find_range(address)
    {
        let boundary = find_next_boundary(code.start);
        if boundary < code.end {
            add_trapped_range(boundary..code.end);
        }
        add_trapped_range(code.start..code.end.min(boundary));
    }
}

/// Keeps the program that `execute` starts out of the trapped ranges. Without randomization, its loader
/// lies at the top of the mappings, where no process has other code. The static `ldconfig` would lie
/// there too, but is larger than the loader, so it gets the other layout.
pub(crate) fn with_address_layout<T>(is_ldconfig: bool, execute: impl FnOnce() -> T) -> T {
    let previous = set_personality(u32::MAX);
    if is_ldconfig {
        set_personality(previous ^ libc::ADDR_COMPAT_LAYOUT as u32);
    } else if TRAPPED_RANGES.count.load(SeqCst) > 0 {
        set_personality(previous | libc::ADDR_NO_RANDOMIZE as u32);
    }
    let result = execute();
    set_personality(previous);
    result
}
