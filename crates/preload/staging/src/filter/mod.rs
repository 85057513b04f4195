//! The seccomp filters that stop every change of a file which this library has not seen. The design
//! and its alternatives are in `journal/system-call-filter.md`.
//!
//! The first filters are installed while the loader relocates this library. The code on that path calls
//! no function of glibc, and uses neither `errno` nor the thread's state.

/// Makes a system call that the filter allows, which is unsafe. Returns the kernel's result.
macro_rules! call_kernel {
    ($number:expr $(, $argument:expr)* $(,)?) => {
        $crate::filter::call_through_filter($number, &pack_arguments!($($argument),*))
    };
}

mod assembler;
mod call_sites;
mod generated_code;
mod handle_symbols;
mod inline_calls;
mod installation;
mod libc_entries;
mod memory_map;
mod programs;
mod signals;
mod stacks;

use core::arch::asm;
use core::ffi::{CStr, c_int, c_long};
use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicI32, AtomicU8};

use respare_interpose::{Errno, export};

pub(crate) use self::call_sites::{check_loaded_sites, trap_inline_writes};
pub(crate) use self::generated_code::{check_memory_call, trap_libc_code, with_address_layout};
pub(crate) use self::handle_symbols::redirect_handle_symbols;
pub(crate) use self::programs::is_filtered_call;
pub(crate) use self::signals::unblock_filter_signal;
pub(crate) use self::stacks::call_with_large_stack;
use crate::Result;
use crate::agent::{add_remedy, refuse_process};
use crate::kernel::Arguments;

/// The filters allow a call that has this in the unused half of an argument.
const PASS_MARK: u32 = 0x9e5b_a7e1;
/// The `si_errno` of a `SIGSYS` from these filters.
const FILTER_SIGNAL_CODE: c_int = 0x7273;
const AUDIT_ARCH_X86_64: u32 = 0xc000_003e;
/// The upper 32 bits of `WINDOW` in `respare-image-abi` are `1 << WINDOW_SHIFT` and up to twice that.
const WINDOW_SHIFT: u32 = 11;
/// The upper 32 bits of the addresses at which the kernel loads a position-independent executable that
/// has a loader: from `ELF_ET_DYN_BASE` on, with up to 32 random bits of the page number. Its code runs
/// only after the handler is installed. The loader, libc and static executables lie elsewhere.
const EXECUTABLE_RANGE: core::ops::Range<u32> = 0x5555..0x6556;

/// Clears the registers afterwards, so that no later call carries the mark by accident.
///
/// # Safety
/// `arguments` must be valid for the system call `number`.
unsafe fn call_unmarked(mut number: c_long, arguments: &Arguments) -> c_long {
    // SAFETY: the caller guarantees it, and the operands name all registers that change.
    unsafe {
        asm!("syscall", "xor r8d, r8d", "xor r9d, r9d", inout("rax") number, in("rdi") arguments[0],
            in("rsi") arguments[1], in("rdx") arguments[2], in("r10") arguments[3],
            inout("r8") arguments[4] => _, inout("r9") arguments[5] => _,
            out("rcx") _, out("r11") _, options(nostack));
    }
    number
}

/// Makes a system call that the filter allows. Returns the kernel's result.
///
/// # Safety
/// `arguments` must be valid for the system call `number`.
#[inline(never)]
pub(crate) unsafe fn call_through_filter(number: c_long, arguments: &Arguments) -> c_long {
    // The kernel reads at most 32 bits of the descriptor of `mmap`, and of the sixth argument of the
    // other filtered calls.
    let mut arguments = *arguments;
    let marked = &mut arguments[if number == libc::SYS_mmap { 4 } else { 5 }];
    *marked = (u64::from(PASS_MARK) << 32 | u64::from(*marked as u32)) as c_long;
    // SAFETY: the caller guarantees it.
    unsafe { call_unmarked(number, &arguments) }
}

/// Converts the kernel's result.
fn check_status(status: c_long) -> Result<c_long> {
    if status < 0 { Err(Errno(-status as c_int)) } else { Ok(status) }
}

/// Returns the previous value. `u32::MAX` changes nothing.
fn set_personality(personality: u32) -> u32 {
    // SAFETY: the call takes no pointer.
    unsafe { call_kernel!(libc::SYS_personality, personality) as u32 }
}

/// With randomized addresses there are no images, and any library can lie in the window.
fn has_fixed_addresses() -> bool {
    set_personality(u32::MAX) & libc::ADDR_NO_RANDOMIZE as u32 != 0
}

fn get_upper_half(address: u64) -> u32 {
    (address >> 32) as u32
}

/// Returns the first address after `address` that has other upper 32 bits.
fn find_next_boundary(address: u64) -> u64 {
    (address | u64::from(u32::MAX)).saturating_add(1)
}

fn is_in_window(address: u64) -> bool {
    get_upper_half(address) >> WINDOW_SHIFT == 1 && has_fixed_addresses()
}

/// Returns whether code at `address` needs no filter of its own.
fn is_decided_by_first_filter(address: u64) -> bool {
    EXECUTABLE_RANGE.contains(&get_upper_half(address)) || is_in_window(address)
}

/// Returns whether this is the copy that serves MPI under images, whose code the filter exempts.
fn is_lower_half() -> bool {
    const UNKNOWN: u8 = 2;
    static IS_LOWER_HALF: AtomicU8 = AtomicU8::new(UNKNOWN);
    if IS_LOWER_HALF.load(Relaxed) == UNKNOWN {
        IS_LOWER_HALF.store(is_in_window(&raw const IS_LOWER_HALF as u64).into(), Relaxed);
    }
    IS_LOWER_HALF.load(Relaxed) != 0
}

/// Ends the job. `start` describes what has failed with `error`.
#[cold]
fn report_failure(start: &str, error: Errno) {
    // SAFETY: `strerror` returns a string.
    let description = unsafe { CStr::from_ptr(libc::strerror(error.0)) };
    refuse_process(start, description.to_bytes(), add_remedy!("; "));
}

/// Keeps the first error until it can be reported.
struct FirstError(AtomicI32);

impl FirstError {
    const fn new() -> Self {
        Self(AtomicI32::new(0))
    }

    fn record_result<T>(&self, result: Result<T>) {
        if let Err(error) = result {
            let _ = self.0.compare_exchange(0, error.0, Relaxed, Relaxed);
        }
    }

    fn find_error(&self) -> Option<Errno> {
        Some(Errno(self.0.load(Relaxed))).filter(|error| error.0 != 0)
    }
}

static INSTALLATION_ERROR: FirstError = FirstError::new();

export! {
    // `c/support.c` calls it before the constructors of all libraries, any of which can meet an
    // inherited filter.
    fn start_filter() -> () = if !is_lower_half() {
        disable_huge_pages();
        signals::install_filter_handler();
        unblock_filter_signal();
        inline_calls::record_thread_pointer();
        match installation::install_first_filter() {
            Ok(()) => call_sites::trap_initial_sites(),
            error => INSTALLATION_ERROR.record_result(error),
        }
    };
}

/// Call it before the first use of this library's tables. They are sparse, and a huge page would add 2 MiB to the
/// process and to each copy of its image.
fn disable_huge_pages() {
    const PAGE_BYTES: usize = 4096;
    let (start, end): (usize, usize);
    // SAFETY: the linker defines both symbols. They are hidden, since those of the program would preempt them.
    unsafe {
        core::arch::asm!(
            ".hidden __bss_start, _end",
            "lea {}, [rip + __bss_start]",
            "lea {}, [rip + _end]",
            out(reg) start,
            out(reg) end,
            options(nomem, nostack, pure, preserves_flags),
        );
    }
    let start = start.next_multiple_of(PAGE_BYTES);
    let size = end.saturating_sub(start);
    // SAFETY: the advice changes no content.
    unsafe { call_kernel!(libc::SYS_madvise, start, size, libc::MADV_NOHUGEPAGE) };
}

/// Call it from the constructor.
pub(crate) fn finish_setup() {
    // SAFETY: `c/support.c` defines it, so that the linker keeps the call of `start_filter`.
    unsafe extern "C" {
        safe fn require_filter_start();
    }
    require_filter_start();
    let error = INSTALLATION_ERROR.find_error();
    if let Some(error) = error {
        report_failure("cannot install the seccomp filter that guards staging: ", error);
    }
    if !is_lower_half() {
        libc_entries::redirect_libc_entries();
        if error.is_none() {
            call_sites::check_initial_sites();
        }
    }
    signals::resolve_functions();
    // An older glibc lacks some of the names.
    // SAFETY: the call has no preconditions.
    unsafe { libc::dlerror() };
}

/// Installs the handler and the filters of an image in the process that has restored it.
pub(crate) fn restore_filters() {
    signals::install_filter_handler();
    call_sites::restore_site_filters();
}
