//! Stacks for the work of a cut and of a restore. The program's own stack can be almost full.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use respare_image_abi::WINDOW;
use respare_image_abi::context::call_with_context;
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
        let start = check_result(result).ok();
        call_with_context(start.map(|start| start + stack_bytes), |_| {
            operation();
            0
        });
        start.inspect(|&start| _ = invoke(libc::SYS_munmap, [start, stack_bytes]));
    }
}
