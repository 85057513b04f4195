//! System calls that use neither libc nor thread-local storage, and so work in both halves.

use std::arch::asm;
use std::io;
use std::ptr::null;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

/// Returns the kernel's result, which is the negated error number after a failure.
///
/// # Safety
/// As for the system call.
#[inline]
pub unsafe fn invoke<const N: usize>(number: libc::c_long, arguments: [usize; N]) -> isize {
    let get = |index: usize| arguments.get(index).copied().unwrap_or(0);
    let result;
    // SAFETY: these are the registers of the kernel's calling convention.
    unsafe {
        asm!(
            "syscall",
            inlateout("rax") number as isize => result,
            in("rdi") get(0), in("rsi") get(1), in("rdx") get(2),
            in("r10") get(3), in("r8") get(4), in("r9") get(5),
            lateout("rcx") _, lateout("r11") _,
            options(nostack),
        );
    }
    result
}

/// Converts a result of [`invoke`].
pub fn check_result(result: isize) -> io::Result<usize> {
    match result {
        -4095..0 => Err(io::Error::from_raw_os_error(-result as i32)),
        _ => Ok(result as usize),
    }
}

pub fn get_process_id() -> i32 {
    // SAFETY: the call has no arguments.
    unsafe { invoke(libc::SYS_getpid, []) as i32 }
}

pub fn get_thread_id() -> i32 {
    // SAFETY: the call has no arguments.
    unsafe { invoke(libc::SYS_gettid, []) as i32 }
}

/// Maps private zeros at `start`, or fails if any page of the range is in use.
pub fn map_unused_range(start: usize, length: usize, protection: i32) -> io::Result<()> {
    let flags =
        libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | libc::MAP_FIXED_NOREPLACE;
    let arguments = [start, length, protection as usize, flags as usize, usize::MAX];
    // SAFETY: the call replaces no mapping.
    check_result(unsafe { invoke(libc::SYS_mmap, arguments) }).map(drop)
}

/// Sleeps while `word` has the value `expected`. It can return early.
pub fn wait_for_change(word: &AtomicU32, expected: u32, timeout: Option<Duration>) {
    let timeout = timeout.map(|timeout| libc::timespec {
        tv_sec: timeout.as_secs() as i64,
        tv_nsec: timeout.subsec_nanos().into(),
    });
    let timeout = timeout.as_ref().map_or(null(), std::ptr::from_ref);
    let operation = (libc::FUTEX_WAIT | libc::FUTEX_PRIVATE_FLAG) as usize;
    let arguments = [word.as_ptr() as usize, operation, expected as usize, timeout as usize];
    // SAFETY: the kernel only reads `word` and `timeout`.
    unsafe { invoke(libc::SYS_futex, arguments) };
}

/// Ends every [`wait_for_change`] on `word`.
pub fn wake_waiters(word: &AtomicU32) {
    let operation = (libc::FUTEX_WAKE | libc::FUTEX_PRIVATE_FLAG) as usize;
    // SAFETY: the call accesses no memory.
    unsafe { invoke(libc::SYS_futex, [word.as_ptr() as usize, operation, i32::MAX as usize]) };
}
