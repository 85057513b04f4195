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

/// Returns the length of `path`, and the seconds and nanoseconds of its modification time.
pub fn read_file_version(path: &std::ffi::CStr) -> Option<[i64; 3]> {
    // SAFETY: zeros are a valid value, and the call writes only to it.
    unsafe {
        let mut status: libc::stat = std::mem::zeroed();
        let result = invoke(libc::SYS_stat, [path.as_ptr() as usize, &raw mut status as usize]);
        (result == 0).then_some([status.st_size, status.st_mtime, status.st_mtime_nsec])
    }
}

/// Returns the soft and the hard limit of `resource` for a process. A `process_id` of 0 is the caller.
pub fn read_limit(process_id: i32, resource: u32) -> io::Result<[u64; 2]> {
    let mut limits = [0; 2];
    let arguments = [process_id as usize, resource as usize, 0, &raw mut limits as usize];
    // SAFETY: the call writes only to `limits`.
    check_result(unsafe { invoke(libc::SYS_prlimit64, arguments) }).map(|_| limits)
}

/// The present hard limit bounds both `limits`, as it would in a new job.
pub fn write_limit(resource: u32, limits: [u64; 2]) -> io::Result<()> {
    let [_, hard_limit] = read_limit(0, resource)?;
    let limits = limits.map(|limit| limit.min(hard_limit));
    let arguments = [0, resource as usize, &raw const limits as usize, 0];
    // SAFETY: the call only reads `limits`.
    check_result(unsafe { invoke(libc::SYS_prlimit64, arguments) }).map(drop)
}

/// Gives the supervisor time to end the generation, and then ends the process as it would.
pub fn wait_for_kill() -> ! {
    const KILL_TIMEOUT: Duration = Duration::from_secs(2);
    wait_for_change(&AtomicU32::new(0), 0, Some(KILL_TIMEOUT));
    loop {
        // SAFETY: the call accesses no memory.
        unsafe { invoke(libc::SYS_kill, [get_process_id() as usize, libc::SIGKILL as usize]) };
    }
}
