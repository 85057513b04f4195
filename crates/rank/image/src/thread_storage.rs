//! The runtime's thread-local variables in the upper half.
//!
//! Rust's `thread_local!` calls `__tls_get_addr` in a shared library, which can allocate and so
//! must not run in a signal handler. These use the initial-exec model.

use std::arch::{asm, global_asm};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};

/// The fields are atomic because signal handlers read them. They start as zeros.
#[repr(C)]
pub(crate) struct ThreadStorage {
    /// The thread's pointer in the current lower half, or 0.
    pub lower_pointer: AtomicUsize,
    /// The number of open critical sections.
    pub critical_depth: AtomicU32,
    pub suspension_count: AtomicU32,
    /// Whether the thread has loaded the lower half, and is its main thread.
    pub is_lower_main_thread: AtomicBool,
    pub interposition: crate::interpose::ThreadRecord,
}

global_asm!(
    ".pushsection .tbss,\"awT\",@nobits",
    ".balign 8",
    ".globl respare_thread_storage",
    ".hidden respare_thread_storage",
    "respare_thread_storage: .zero {size}",
    ".popsection",
    size = const size_of::<ThreadStorage>(),
);

/// The thread pointer must be that of the upper half. The result must stay in this thread.
#[inline(always)]
pub(crate) fn get_thread_storage() -> &'static ThreadStorage {
    let address: *const ThreadStorage;
    // SAFETY: the sum is the address of this thread's zero-initialized block.
    unsafe {
        asm!(
            "mov {0}, fs:0",
            "add {0}, [rip + respare_thread_storage@GOTTPOFF]",
            out(reg) address,
            options(nostack),
        );
        &*address
    }
}

/// Returns how often the suspension signal has interrupted the calling thread. If it changes during
/// a system call that fails with `EINTR`, the runtime may have caused that.
#[inline]
pub fn get_suspension_count() -> u32 {
    get_thread_storage().suspension_count.load(Relaxed)
}
