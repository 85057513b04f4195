//! Runs code on a stack of its own.

use core::arch::naked_asm;
use core::ffi::c_int;

use super::check_status;
use super::signals::{block_other_signals, read_signal_mask, set_signal_mask};
use crate::Result;

const STACK_SIZE: usize = 256 << 10;

/// Private memory that no replaced function knows of.
pub(super) struct Mapping {
    start: *mut u8,
    size: usize,
}

impl Mapping {
    pub(super) fn create(size: usize, flags: c_int) -> Result<Self> {
        let flags = flags | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
        // SAFETY: the call creates a new mapping.
        let start = check_status(unsafe {
            call_kernel!(libc::SYS_mmap, 0, size, libc::PROT_READ | libc::PROT_WRITE, flags, -1)
        })?;
        Ok(Self { start: start as *mut u8, size })
    }

    pub(super) fn get_start(&self) -> *mut u8 {
        self.start
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: this value owns the mapping.
        unsafe { call_kernel!(libc::SYS_munmap, self.start, self.size) };
    }
}

type Closure<'a> = &'a mut dyn FnMut();

/// # Safety
/// `top` must be the aligned end of an unused stack.
#[unsafe(naked)]
unsafe extern "C" fn call_on_stack(
    closure: &mut Closure,
    function: extern "C" fn(&mut Closure),
    top: *mut u8,
) {
    naked_asm!(
        ".cfi_startproc",
        "push rbp",
        ".cfi_def_cfa_offset 16",
        ".cfi_offset rbp, -16",
        "mov rbp, rsp",
        ".cfi_def_cfa_register rbp",
        "mov rsp, rdx",
        "call rsi",
        "leave",
        ".cfi_def_cfa rsp, 8",
        "ret",
        ".cfi_endproc",
    )
}

/// Calls `function` on a stack of its own, with all other signals blocked, and leaves them blocked.
/// Fails if there is no memory.
pub(super) fn call_on_new_stack<T>(function: impl FnOnce() -> T) -> Result<T> {
    extern "C" fn call_closure(closure: &mut Closure) {
        closure();
    }
    block_other_signals();
    let stack = Mapping::create(STACK_SIZE, libc::MAP_STACK)?;
    let mut function = Some(function);
    let mut result = None;
    let mut closure: Closure = &mut || result = function.take().map(|function| function());
    // SAFETY: the mapping is new, and its end is aligned to a page.
    unsafe { call_on_stack(&mut closure, call_closure, stack.start.add(STACK_SIZE)) };
    Ok(result.expect("the closure has run"))
}

/// Like [`call_on_new_stack`], but restores the signal mask.
pub(crate) fn call_with_large_stack<T>(function: impl FnOnce() -> T) -> Result<T> {
    let mask = read_signal_mask();
    let result = call_on_new_stack(function);
    set_signal_mask(mask);
    result
}
