//! What `core` needs in a library without `std`.

use core::ffi::c_int;
use core::panic::PanicInfo;

/// Defines the panic handler, and private versions of the functions that the compiler calls. Those of
/// libc may be absent, or be replaced by a sanitizer that the loader has not relocated yet.
///
/// It has an effect only in the build of `respare-preload-build`, which hides these symbols.
#[macro_export]
macro_rules! define_runtime {
    () => {
        #[cfg(panic = "abort")]
        mod runtime {
            use core::ffi::c_int;

            use $crate::runtime;

            #[panic_handler]
            fn handle_panic(information: &core::panic::PanicInfo) -> ! {
                runtime::crash_process(information)
            }

            $crate::export! {
                fn memcpy | memmove(target: *mut u8, source: *const u8, length: usize) -> *mut u8 =
                    runtime::move_bytes(target, source, length);
                fn memset(target: *mut u8, value: c_int, length: usize) -> *mut u8 =
                    runtime::fill_bytes(target, value as u8, length);
                fn memcmp | bcmp(first: *const u8, second: *const u8, length: usize) -> c_int =
                    runtime::compare_bytes(first, second, length);
                fn strlen(text: *const u8) -> usize = runtime::measure_text(text);
                fn rust_eh_personality() -> c_int = runtime::CONTINUE_UNWINDING;
            }
        }
    };
}

/// `_URC_CONTINUE_UNWIND`
pub const CONTINUE_UNWINDING: c_int = 8;

/// Ends the process with a fault, since it may be in any state. The job then rolls back.
pub fn crash_process(information: &PanicInfo) -> ! {
    #[cfg(target_arch = "x86_64")]
    if let Some(location) = information.location() {
        let mut message = crate::TextBuffer::<256>::new();
        let _ = message.append_format(format_args!("respare: internal error at {location}\n"));
        // SAFETY: the system call only reads the message, and `ud2` never returns.
        unsafe {
            core::arch::asm!("syscall", "ud2", in("rax") libc::SYS_write, in("rdi") libc::STDERR_FILENO,
                in("rsi") message.as_ptr(), in("rdx") message.len(), options(noreturn));
        }
    }
    let _ = information;
    loop {
        // SAFETY: no memory is mapped at this address, so the volatile write only faults.
        unsafe { core::ptr::dangling_mut::<u8>().write_volatile(0) };
    }
}

// The accesses below are volatile, so that the compiler does not turn a loop into a call of itself.

/// # Safety
/// As for `memmove`.
#[inline]
pub unsafe fn move_bytes(target: *mut u8, source: *const u8, length: usize) -> *mut u8 {
    // SAFETY: the caller passes two ranges of `length` bytes.
    let copy_byte = |index| unsafe { target.add(index).write(source.add(index).read_volatile()) };
    if target.addr().wrapping_sub(source.addr()) < length {
        (0..length).rev().for_each(copy_byte);
    } else {
        (0..length).for_each(copy_byte);
    }
    target
}

/// # Safety
/// As for `memset`.
#[inline]
pub unsafe fn fill_bytes(target: *mut u8, value: u8, length: usize) -> *mut u8 {
    // SAFETY: the caller passes a range of `length` bytes.
    (0..length).for_each(|index| unsafe { target.add(index).write_volatile(value) });
    target
}

/// # Safety
/// As for `memcmp`.
#[inline]
pub unsafe fn compare_bytes(first: *const u8, second: *const u8, length: usize) -> c_int {
    // SAFETY: the caller passes two ranges of `length` bytes.
    let read_byte =
        |bytes: *const u8, index| c_int::from(unsafe { bytes.add(index).read_volatile() });
    let mut differences =
        (0..length).map(|index| read_byte(first, index) - read_byte(second, index));
    differences.find(|&difference| difference != 0).unwrap_or(0)
}

/// # Safety
/// As for `strlen`.
#[inline]
pub unsafe fn measure_text(text: *const u8) -> usize {
    let mut length = 0;
    // SAFETY: the caller passes a string, and the loop ends at its terminator.
    while unsafe { text.add(length).read_volatile() } != 0 {
        length += 1;
    }
    length
}
