//! Replaces the functions of the lower libc that would map memory outside the window, or take the
//! application's heap or signal handlers.

use std::ffi::{CStr, c_int, c_long};
use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use libc::{MAP_FIXED, MAP_FIXED_NOREPLACE, MREMAP_FIXED, MREMAP_MAYMOVE};
use respare_image_abi::system_call::{invoke, map_unused_range};
use respare_image_abi::{HEAP_REGION, MAPPING_REGION, PAGE_BYTES, WINDOW, patch_function_entries};

const HUGE_PAGE_BYTES: usize = 2 << 20;
const NO_MEMORY: isize = -libc::ENOMEM as isize;

static HEAP_END: AtomicUsize = AtomicUsize::new(HEAP_REGION.start);
static MAPPED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Must run before the first `malloc`.
pub extern "C" fn redirect_heap() {
    let patch = (libc::sbrk as *const () as usize, move_heap_end as *const () as usize);
    // SAFETY: the signatures agree, and the process runs only this thread.
    unsafe {
        if patch_function_entries(&[patch]).is_err() {
            let message =
                "respare: images need to change code in memory, which this host forbids\n";
            libc::write(2, message.as_ptr().cast(), message.len());
            libc::_exit(2);
        }
    }
}

pub(crate) fn confine_libc() -> io::Result<()> {
    let replacements: [(&CStr, *const ()); 6] = [
        (c"mmap", map_memory as _),
        (c"mremap", remap_memory as _),
        (c"shmat", attach_segment as _),
        (c"ioctl", control_device as _),
        (c"syscall", make_system_call as _),
        (c"sigaction", ignore_signal_action as _),
    ];
    let mut patches = Vec::new();
    // SAFETY: the signatures agree, and no other thread runs. Before glibc 2.34, libpthread has
    // its own `sigaction`.
    unsafe {
        for library in [c"libc.so.6", c"libpthread.so.0"] {
            let library = libc::dlopen(library.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
            for (name, target) in replacements.into_iter().filter(|_| !library.is_null()) {
                patches.push((libc::dlsym(library, name.as_ptr()) as usize, target as usize));
            }
        }
        patch_function_entries(&patches)
    }
}

/// Returns whether the staging library's filter denies this half the system call `brk`.
pub(crate) fn is_heap_protected() -> bool {
    // SAFETY: without the filter, the kernel ignores an address below the heap.
    unsafe { invoke(libc::SYS_brk, [1]) == NO_MEMORY }
}

/// Converts the result of a system call to libc's convention.
fn store_error(result: isize) -> isize {
    if (-4095..0).contains(&result) {
        errno::set_errno(errno::Errno(-result as c_int));
        return -1;
    }
    result
}

/// Replaces `sbrk`, which `malloc` calls under its lock.
extern "C" fn move_heap_end(increment: isize) -> isize {
    let old_end = HEAP_END.load(Relaxed);
    let new_end = old_end.wrapping_add_signed(increment);
    let [old_page, new_page] = [old_end, new_end].map(|end| end.next_multiple_of(PAGE_BYTES));
    let protection = libc::PROT_READ | libc::PROT_WRITE;
    if !HEAP_REGION.contains(&new_end)
        || new_page > old_page
            && map_unused_range(old_page, new_page - old_page, protection).is_err()
    {
        return store_error(NO_MEMORY);
    }
    if new_page < old_page {
        // SAFETY: `malloc` has given up these pages. MPI's hooks in libc must see the call.
        unsafe { libc::munmap(new_page as _, old_page - new_page) };
    }
    HEAP_END.store(new_end, Relaxed);
    old_end as isize
}

/// Calls `map_at` with consecutive addresses of the region, until it finds one that is unused.
fn map_in_window(length: usize, mut map_at: impl FnMut(usize) -> isize) -> isize {
    if length > MAPPING_REGION.len() / 4 {
        return NO_MEMORY;
    }
    // Mappings of huge pages must be aligned to them.
    let step = length.max(1).next_multiple_of(HUGE_PAGE_BYTES);
    for _ in 0..MAPPING_REGION.len() / step {
        let start =
            MAPPING_REGION.start + MAPPED_BYTES.fetch_add(step, Relaxed) % MAPPING_REGION.len();
        if start + step <= MAPPING_REGION.end
            && let result = map_at(start)
            && result != -libc::EEXIST as isize
        {
            return result;
        }
    }
    NO_MEMORY
}

fn reserve_range(length: usize) -> isize {
    map_in_window(length, |start| match map_unused_range(start, length, 0) {
        Ok(()) => start as isize,
        Err(error) => -error.raw_os_error().unwrap_or(libc::ENOMEM) as isize,
    })
}

/// Returns the start of an unmapped range, which other calls get only after all other addresses of
/// the region, or a negated error number.
pub(crate) fn find_unused_range(length: usize) -> isize {
    let start = reserve_range(length);
    if start >= 0 {
        // SAFETY: the range is the reservation.
        unsafe { invoke(libc::SYS_munmap, [start as usize, length]) };
    }
    start
}

/// Reserves `length` bytes of the window, which `replace_at` must then replace.
fn replace_in_window(length: usize, replace_at: impl FnOnce(usize) -> isize) -> isize {
    let start = reserve_range(length);
    if start < 0 {
        return start;
    }
    let result = replace_at(start as usize);
    if result < 0 {
        // SAFETY: the range is the reservation.
        unsafe { invoke(libc::SYS_munmap, [start as usize, length]) };
    }
    result
}

unsafe extern "C" fn map_memory(
    address: usize,
    length: usize,
    protection: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: usize,
) -> isize {
    let map_at = |start, flags: c_int| {
        let (protection, descriptor) = (protection as usize, descriptor as usize);
        // SAFETY: only the caller's own `MAP_FIXED` replaces a mapping.
        unsafe {
            invoke(libc::SYS_mmap, [start, length, protection, flags as _, descriptor, offset])
        }
    };
    let is_fixed = flags & (MAP_FIXED | MAP_FIXED_NOREPLACE) != 0;
    let mut result = NO_MEMORY;
    if WINDOW.contains(&address) {
        result = map_at(address, if is_fixed { flags } else { flags | MAP_FIXED_NOREPLACE });
    }
    if result < 0 && !is_fixed {
        result = map_in_window(length, |start| map_at(start, flags | MAP_FIXED_NOREPLACE));
    }
    store_error(result)
}

unsafe extern "C" fn remap_memory(
    address: usize,
    old_length: usize,
    length: usize,
    flags: c_int,
    target: usize,
) -> isize {
    // SAFETY: the caller owns the old range and a fixed target. Any other target is a reservation.
    let remap_to = |target, flags: c_int| unsafe {
        invoke(libc::SYS_mremap, [address, old_length, length, flags as usize, target])
    };
    let may_move = flags & (MREMAP_MAYMOVE | MREMAP_FIXED) == MREMAP_MAYMOVE
        && (length > old_length || flags != MREMAP_MAYMOVE);
    store_error(match may_move {
        true => replace_in_window(length, |target| remap_to(target, flags | MREMAP_FIXED)),
        false => remap_to(target, flags),
    })
}

unsafe extern "C" fn attach_segment(identifier: c_int, address: usize, flags: c_int) -> isize {
    // SAFETY: zeros are a valid status, and only a reservation is replaced.
    unsafe {
        let attach_at =
            |start, flags| invoke(libc::SYS_shmat, [identifier as _, start, flags as _]);
        let mut status: libc::shmid_ds = std::mem::zeroed();
        store_error(match address {
            0 if libc::shmctl(identifier, libc::IPC_STAT, &mut status) < 0 => return -1,
            0 => replace_in_window(status.shm_segsz, |start| {
                attach_at(start, flags | libc::SHM_REMAP)
            }),
            _ if WINDOW.contains(&address) => attach_at(address, flags),
            _ => NO_MEMORY,
        })
    }
}

unsafe extern "C" fn control_device(descriptor: c_int, command: usize, argument: usize) -> isize {
    // SAFETY: the caller vouches for the arguments.
    store_error(unsafe { crate::xpmem::control_device(descriptor, command, argument) })
}

/// Replaces `syscall`, through which UCX and Open MPI map memory.
unsafe extern "C" fn make_system_call(
    number: c_long,
    first: usize,
    second: usize,
    third: usize,
    fourth: usize,
    fifth: usize,
    sixth: usize,
) -> isize {
    // SAFETY: the caller vouches for the arguments.
    unsafe {
        match number {
            libc::SYS_mmap => map_memory(first, second, third as _, fourth as _, fifth as _, sixth),
            libc::SYS_mremap => remap_memory(first, second, third, fourth as _, fifth),
            libc::SYS_shmat => attach_segment(first as _, second, third as _),
            libc::SYS_ioctl => control_device(first as _, second, third),
            libc::SYS_brk => HEAP_END.load(Relaxed) as isize,
            _ => store_error(respare_kernel_state::invoke_and_record(
                number,
                [first, second, third, fourth, fifth, sixth],
            )),
        }
    }
}

/// Replaces `sigaction`. MPI libraries install handlers only to print backtraces.
extern "C" fn ignore_signal_action(
    _signal: c_int,
    _new: usize,
    old: Option<&mut std::mem::MaybeUninit<libc::sigaction>>,
) -> c_int {
    if let Some(old) = old {
        *old = std::mem::MaybeUninit::zeroed();
    }
    0
}
