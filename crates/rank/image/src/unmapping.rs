//! Tells the lower half which addresses have lost their pages.
//!
//! MPI caches the registrations of buffers with the network adapter, and watches its libc for the
//! calls that make them stale. The application calls another libc. Its calls are therefore recorded
//! here, in any context, and repeated to the lower half before the next call into it. MPI can learn
//! of a new buffer at such an address only through that call.

use std::ffi::{CStr, c_int, c_long};
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32, AtomicU64, AtomicUsize};

use respare_image_abi::system_call::{check_result, invoke};
use respare_image_abi::{
    ALIAS_REGION, PAGE_BYTES, WINDOW, find_jump_target, patch_function_entries, thread_pointer,
};

use crate::reserved_addresses::{check_mapping, filter_hint};

const SLOT_COUNT: usize = 256;
/// A slot holds a number of pages in these bits, and the number of the first page above them.
const COUNT_BITS: u32 = 29;
const USER_ADDRESS_END: usize = (1 << 47) - PAGE_BYTES;
/// The addresses at which the application can have a buffer.
const APPLICATION_RANGES: [Range<usize>; 3] =
    [PAGE_BYTES..WINDOW.start, ALIAS_REGION, WINDOW.end..USER_ADDRESS_END];
const MADV_GUARD_INSTALL: c_int = 102;
const DISCARDING_ADVICE: [c_int; 5] = [
    libc::MADV_DONTNEED,
    libc::MADV_DONTNEED_LOCKED,
    libc::MADV_FREE,
    libc::MADV_REMOVE,
    MADV_GUARD_INSTALL,
];

static LOG: UnmappingLog = UnmappingLog::new();
/// The address of glibc's `__curbrk`.
static HEAP_END_VARIABLE: AtomicUsize = AtomicUsize::new(0);
/// The address of `sbrk`, and its first bytes once it is redirected. Until then, both refer to 0.
static SBRK_ENTRY: AtomicPtr<u64> = AtomicPtr::new(SBRK_CODE.as_ptr());
static SBRK_CODE: AtomicU64 = AtomicU64::new(0);
/// The function to which the staging library has redirected `mmap`, or 0.
static STAGED_MAP_FUNCTION: AtomicUsize = AtomicUsize::new(0);

/// Recording takes no lock and allocates nothing, because `free` and signal handlers do it.
struct UnmappingLog {
    /// How many records no complete delivery has covered.
    pending_count: AtomicU32,
    /// Whether a range has found no slot, so that every address counts as unmapped.
    has_overflowed: AtomicBool,
    /// The thread pointer of the thread that delivers, or 0.
    delivering_thread: AtomicUsize,
    slots: [AtomicU64; SLOT_COUNT],
}

impl UnmappingLog {
    const fn new() -> Self {
        Self {
            pending_count: AtomicU32::new(0),
            has_overflowed: AtomicBool::new(false),
            delivering_thread: AtomicUsize::new(0),
            slots: [const { AtomicU64::new(0) }; _],
        }
    }

    fn record_range(&self, start: usize, length: usize) {
        let (first_page, page_count) = (start / PAGE_BYTES, length.div_ceil(PAGE_BYTES));
        let value = (first_page << COUNT_BITS | page_count) as u64;
        let store_in = |slot: &AtomicU64| match slot.load(SeqCst) {
            0 => slot.compare_exchange(0, value, SeqCst, SeqCst).is_ok(),
            other => other == value,
        };
        let is_stored = start < USER_ADDRESS_END
            && page_count < 1 << COUNT_BITS
            && !self.has_overflowed.load(SeqCst)
            && (page_count == 0 || self.slots.iter().any(store_in));
        if !is_stored {
            self.has_overflowed.store(true, SeqCst);
        }
        // The count saturates in a program that makes no MPI call for a long time.
        let _ = self.pending_count.fetch_update(SeqCst, SeqCst, |count| count.checked_add(1));
    }

    /// Returns when every earlier record has been passed to some thread's `deliver`.
    fn deliver_ranges(&self, mut deliver: impl FnMut(Range<usize>)) {
        let thread = thread_pointer::get();
        while let Err(other) = self.delivering_thread.compare_exchange(0, thread, Acquire, Relaxed)
        {
            // A signal handler that ends the process has interrupted the delivery.
            if other == thread {
                return;
            }
            // SAFETY: the call has no arguments.
            unsafe { invoke(libc::SYS_sched_yield, []) };
        }
        let count = self.pending_count.load(SeqCst);
        if self.has_overflowed.swap(false, SeqCst) {
            APPLICATION_RANGES.into_iter().for_each(&mut deliver);
        }
        for slot in self.slots.iter().filter(|slot| slot.load(SeqCst) != 0) {
            let value = slot.swap(0, SeqCst) as usize;
            let start = (value >> COUNT_BITS) * PAGE_BYTES;
            deliver(start..start + value % (1 << COUNT_BITS) * PAGE_BYTES);
        }
        self.pending_count.fetch_sub(count, SeqCst);
        self.delivering_thread.store(0, Release);
    }
}

/// A library that the application loads later can redirect libc's functions again. Its replacements
/// call `syscall`, except for the `sbrk` of UCX 1.13.
#[inline(always)]
fn is_heap_unwatched() -> bool {
    // SAFETY: the pointer refers to a static variable, or to code of libc.
    unsafe { SBRK_ENTRY.load(Relaxed).read_unaligned() != SBRK_CODE.load(Relaxed) }
}

#[inline(always)]
pub(crate) fn has_pending_ranges() -> bool {
    LOG.pending_count.load(Acquire) != 0 || is_heap_unwatched()
}

/// The calling thread is in a critical section, and has a thread pointer of the lower half.
#[cold]
pub(crate) fn deliver_pending_ranges() {
    if is_heap_unwatched() {
        LOG.record_range(0, usize::MAX);
    }
    LOG.deliver_ranges(|range| crate::lower::get_lower_half().report_unmapping(range));
}

/// Records the pages that a system call will take away. It must precede the call, after which
/// another thread can map the addresses again.
#[inline]
pub(crate) fn record_system_call(number: c_long, arguments: [usize; 6]) {
    let [address, length, third, fourth, fifth, _] = arguments;
    match number {
        // `MAP_FIXED_NOREPLACE` is often a probe that fails.
        libc::SYS_mmap if fourth as c_int & libc::MAP_FIXED_NOREPLACE == 0 => {
            check_mapping(address, length)
        }
        libc::SYS_mremap if fourth as c_int & libc::MREMAP_FIXED != 0 => {
            check_mapping(fifth, third)
        }
        _ => {}
    }
    match number {
        libc::SYS_munmap => LOG.record_range(address, length),
        libc::SYS_mmap if fourth as c_int & libc::MAP_FIXED != 0 => {
            LOG.record_range(address, length)
        }
        libc::SYS_madvise if DISCARDING_ADVICE.contains(&(third as c_int)) => {
            LOG.record_range(address, length);
        }
        libc::SYS_mremap => {
            LOG.record_range(address, length);
            if fourth as c_int & libc::MREMAP_FIXED != 0 {
                LOG.record_range(fifth, third);
            }
        }
        libc::SYS_brk if address != 0 => {
            // SAFETY: with this argument the call only returns the end of the heap.
            let heap_end = unsafe { invoke(libc::SYS_brk, [0]) } as usize;
            let start = address.next_multiple_of(PAGE_BYTES);
            if start < heap_end {
                LOG.record_range(start, heap_end - start);
            }
        }
        // The arguments do not show the length of a segment.
        libc::SYS_shmdt => LOG.record_range(0, usize::MAX),
        libc::SYS_shmat if third as c_int & libc::SHM_REMAP != 0 => LOG.record_range(0, usize::MAX),
        _ => {}
    }
}

/// Replaces a function whose arguments are those of the system call `NUMBER`.
unsafe extern "C" fn replace_function<const NUMBER: c_long>(
    first: usize,
    second: usize,
    third: usize,
    fourth: usize,
    fifth: usize,
    sixth: usize,
) -> isize {
    type Function = unsafe extern "C" fn(usize, usize, usize, usize, usize, usize) -> isize;
    let first =
        if NUMBER == libc::SYS_mmap { filter_hint(first, second, fourth as c_int) } else { first };
    record_system_call(NUMBER, [first, second, third, fourth, fifth, sixth]);
    // SAFETY: the caller vouches for the arguments, and the staged function has those of `mmap`.
    let result = unsafe {
        match STAGED_MAP_FUNCTION.load(Relaxed) {
            address @ 1.. if NUMBER == libc::SYS_mmap => {
                let map_memory = std::mem::transmute::<usize, Function>(address);
                map_memory(first, second, third, fourth, fifth, sixth)
            }
            _ => libc::syscall(NUMBER, first, second, third, fourth, fifth, sixth) as isize,
        }
    };
    if NUMBER == libc::SYS_mmap {
        check_mapping(result as usize, second);
    }
    result
}

/// Replaces pages of the lower half by anonymous memory with the further `flags`. Through libc, that would count
/// as the application's mapping at a reserved address.
///
/// # Safety
/// Nothing may need the content of the pages.
pub unsafe fn replace_lower_pages(address: usize, length: usize, flags: c_int) -> io::Result<()> {
    LOG.record_range(address, length);
    let protection = libc::PROT_READ | libc::PROT_WRITE;
    let flags = flags | libc::MAP_ANONYMOUS | libc::MAP_FIXED;
    let arguments = [address, length, protection as usize, flags as usize, usize::MAX];
    // SAFETY: the caller guarantees it.
    check_result(unsafe { invoke(libc::SYS_mmap, arguments) }).map(drop)
}

/// Replaces `brk`.
unsafe extern "C" fn move_heap_end(address: usize) -> c_int {
    // SAFETY: the caller vouches for the address, and glibc's own function updates the variable too.
    let heap_end = unsafe {
        let heap_end = replace_function::<{ libc::SYS_brk }>(address, 0, 0, 0, 0, 0) as usize;
        (HEAP_END_VARIABLE.load(Relaxed) as *mut usize).write(heap_end);
        heap_end
    };
    if heap_end < address {
        errno::set_errno(errno::Errno(libc::ENOMEM));
        return -1;
    }
    0
}

/// Replaces `sbrk`. glibc's calls `brk`, but UCX may have replaced it.
unsafe extern "C" fn add_to_heap_end(increment: isize) -> isize {
    // SAFETY: the first call only returns the end of the heap, and the caller vouches for the new one.
    unsafe {
        let old_end = match (HEAP_END_VARIABLE.load(Relaxed) as *const usize).read() {
            0 => invoke(libc::SYS_brk, [0]) as usize,
            known_end => known_end,
        };
        let new_end = old_end.checked_add_signed(increment).unwrap_or(usize::MAX);
        if increment != 0 && move_heap_end(new_end) < 0 { -1 } else { old_end as isize }
    }
}

/// Redirects `mmap` of the application's libc, unless it still leads here. It runs before `main` too, for the hints.
pub(crate) fn redirect_mmap() -> io::Result<()> {
    /// The first bytes of the redirected function.
    static MAP_CODE: AtomicU64 = AtomicU64::new(0);
    // SAFETY: the names are strings, and the replacement takes the arguments of `mmap`.
    unsafe {
        let library = libc::dlopen(c"libc.so.6".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        let entry = libc::dlsym(library, c"mmap".as_ptr()).cast::<u64>();
        if entry.read_unaligned() != MAP_CODE.load(Relaxed) {
            STAGED_MAP_FUNCTION.store(find_jump_target(entry as usize).unwrap_or(0), Relaxed);
            let target = replace_function::<{ libc::SYS_mmap }> as *const ();
            patch_function_entries(&[(entry as usize, target as usize)])?;
            MAP_CODE.store(entry.read_unaligned(), Relaxed);
        }
    }
    Ok(())
}

/// Redirects the functions of the application's libc, which also catches the calls of its `free`.
pub(crate) fn watch_libc() -> io::Result<()> {
    redirect_mmap()?;
    let replacements: [(&CStr, *const ()); 7] = [
        (c"munmap", replace_function::<{ libc::SYS_munmap }> as _),
        (c"mremap", replace_function::<{ libc::SYS_mremap }> as _),
        (c"madvise", replace_function::<{ libc::SYS_madvise }> as _),
        (c"shmat", replace_function::<{ libc::SYS_shmat }> as _),
        (c"shmdt", replace_function::<{ libc::SYS_shmdt }> as _),
        (c"brk", move_heap_end as _),
        (c"sbrk", add_to_heap_end as _),
    ];
    // SAFETY: the names are strings, and each replacement takes the arguments of its function.
    unsafe {
        let library = libc::dlopen(c"libc.so.6".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        let find_symbol = |library, name: &CStr| match libc::dlsym(library, name.as_ptr()) as usize
        {
            0 => Err(io::Error::other(format!("its libc lacks {name:?}"))),
            address => Ok(address),
        };
        HEAP_END_VARIABLE.store(find_symbol(libc::RTLD_DEFAULT, c"__curbrk")?, Relaxed);
        let create_patch = |&(name, target)| Ok((find_symbol(library, name)?, target as usize));
        let patches: io::Result<Vec<_>> = replacements.iter().map(create_patch).collect();
        patch_function_entries(&patches?)?;
        let entry = find_symbol(library, c"sbrk")? as *mut u64;
        SBRK_CODE.store(entry.read_unaligned(), Relaxed);
        SBRK_ENTRY.store(entry, Relaxed);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_ranges(log: &UnmappingLog) -> Vec<Range<usize>> {
        let mut ranges = Vec::new();
        log.deliver_ranges(|range| ranges.push(range));
        assert_eq!(log.pending_count.load(Relaxed), 0);
        ranges
    }

    #[test]
    fn repeated_range_is_delivered_once_and_in_whole_pages() {
        let log = UnmappingLog::new();
        let high_address = USER_ADDRESS_END - PAGE_BYTES;
        for _ in 0..2 * SLOT_COUNT {
            log.record_range(0x5000, 0x1001);
            log.record_range(high_address, 1);
        }
        assert_eq!(take_ranges(&log), [0x5000..0x7000, high_address..USER_ADDRESS_END]);
        assert_eq!(take_ranges(&log), []);
    }

    #[test]
    fn range_without_a_slot_invalidates_every_address() {
        let log = UnmappingLog::new();
        (1..=SLOT_COUNT + 1).for_each(|index| log.record_range(index * PAGE_BYTES, 1));
        assert!(take_ranges(&log).starts_with(&APPLICATION_RANGES));
        log.record_range(PAGE_BYTES, PAGE_BYTES << COUNT_BITS);
        assert_eq!(take_ranges(&log), APPLICATION_RANGES);
    }

    #[test]
    fn no_thread_continues_before_its_range_is_delivered() {
        let (log, delivered) = (&UnmappingLog::new(), &[const { AtomicBool::new(false) }; 4]);
        let mark_range =
            |range: Range<usize>| delivered[range.start / PAGE_BYTES].store(true, SeqCst);
        std::thread::scope(|scope| {
            for (index, is_delivered) in delivered.iter().enumerate() {
                scope.spawn(move || {
                    for _ in 0..20_000 {
                        log.record_range(index * PAGE_BYTES, 1);
                        if log.pending_count.load(Acquire) != 0 {
                            log.deliver_ranges(mark_range);
                        }
                        assert!(is_delivered.swap(false, SeqCst));
                    }
                });
            }
        });
    }
}
