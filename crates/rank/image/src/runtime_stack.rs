//! Stacks for the work of a cut and of a restore. The program's own stack can be almost full.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use respare_image_abi::WINDOW;
use respare_image_abi::context::call_with_context;
use respare_image_abi::signal_action::replace_signal_mask;
use respare_image_abi::system_call::{check_result, invoke};

/// For the thread that takes the cut, which calls the MPI library.
pub(crate) const CUT_STACK_BYTES: usize = 8 << 20;
pub(crate) const SUSPENSION_STACK_BYTES: usize = 128 << 10;
/// The stacks lie above the lower half, where they are part of the image and displace none of the
/// program's mappings. The unmapped rest of each slot stops an overflow.
const SLOT_BYTES: usize = 2 * CUT_STACK_BYTES;
const SLOT_COUNT: usize = 1 << 16;
/// Keeps the top of a stack out of a transparent huge page, all of which an image would hold.
const SLOT_OFFSET_BYTES: usize = 1 << 20;

static NEXT_SLOT_INDEX: AtomicUsize = AtomicUsize::new(0);

/// Runs `operation` on a new stack of `stack_bytes`, or on the current one if a limit on the
/// process's memory denies that. It is safe in a signal handler.
pub(crate) fn run_on_runtime_stack(stack_bytes: usize, mut operation: impl FnMut()) {
    let slot_index = NEXT_SLOT_INDEX.fetch_add(1, Relaxed) % SLOT_COUNT;
    let hint = WINDOW.end + slot_index * SLOT_BYTES + SLOT_OFFSET_BYTES;
    let protection = (libc::PROT_READ | libc::PROT_WRITE) as usize;
    let flags = (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE) as usize;
    // SAFETY: the mapping replaces none, and only this call uses it.
    unsafe {
        let result = invoke(libc::SYS_mmap, [hint, stack_bytes, protection, flags, usize::MAX]);
        let Ok(start) = check_result(result) else { return operation() };
        // The kernel tells by the stack pointer whether the alternate stack is in use. It would start a handler at the
        // top, over the frames of the one that has called this function.
        let signal_stack = find_used_signal_stack();
        let mut mask = signal_stack.map(|_| replace_signal_mask(u64::MAX));
        call_with_context(Some(start + stack_bytes), |_| {
            signal_stack.inspect(|&stack| set_signal_stack(stack, libc::SS_DISABLE));
            mask.map(replace_signal_mask);
            operation();
            mask = mask.map(|_| replace_signal_mask(u64::MAX));
            signal_stack.inspect(|&stack| set_signal_stack(stack, 0));
            0
        });
        mask.map(replace_signal_mask);
        invoke(libc::SYS_munmap, [start, stack_bytes]);
    }
}

/// Returns the alternate signal stack if the calling thread runs on it.
fn find_used_signal_stack() -> Option<libc::stack_t> {
    let mut stack = libc::stack_t { ss_sp: std::ptr::null_mut(), ss_flags: 0, ss_size: 0 };
    // SAFETY: the kernel writes only to `stack`.
    unsafe { invoke(libc::SYS_sigaltstack, [0, &raw mut stack as usize]) };
    (stack.ss_flags & libc::SS_ONSTACK != 0).then_some(stack)
}

fn set_signal_stack(stack: libc::stack_t, ss_flags: i32) {
    let stack = libc::stack_t { ss_flags, ..stack };
    // SAFETY: the program has provided this stack.
    unsafe { invoke(libc::SYS_sigaltstack, [&raw const stack as usize, 0]) };
}
