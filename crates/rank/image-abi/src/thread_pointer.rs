//! The FS base register, which selects the thread-local storage of one half.

use std::arch::asm;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::system_call::invoke;

const ARCH_SET_FS: usize = 0x1002;
const HWCAP2_FSGSBASE: u64 = 2;

static HAS_WRITE_INSTRUCTION: AtomicBool = AtomicBool::new(false);

/// Lets [`set`] use `wrfsbase` where the kernel allows it, which Linux does from 5.9 on.
pub fn detect_write_instruction() {
    // SAFETY: the function only reads the auxiliary vector.
    let capabilities = unsafe { libc::getauxval(libc::AT_HWCAP2) };
    HAS_WRITE_INSTRUCTION.store(capabilities & HWCAP2_FSGSBASE != 0, Relaxed);
}

#[inline(always)]
pub fn get() -> usize {
    let pointer;
    // SAFETY: the x86-64 ABI stores the thread pointer at offset 0 of the block that it points to.
    unsafe { asm!("mov {}, fs:0", out(reg) pointer, options(nostack, preserves_flags)) };
    pointer
}

/// # Safety
/// No other thread uses `pointer`, and until the next call this thread accesses only the
/// thread-local storage of the half that `pointer` belongs to.
#[inline(always)]
pub unsafe fn set(pointer: usize) {
    // SAFETY: the caller's obligation covers the effect.
    unsafe {
        if HAS_WRITE_INSTRUCTION.load(Relaxed) {
            asm!("wrfsbase {}", in(reg) pointer, options(nostack, preserves_flags));
        } else {
            invoke(libc::SYS_arch_prctl, [ARCH_SET_FS, pointer]);
        }
    }
}
