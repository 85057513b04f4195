//! The tile registers of Intel AMX.
//!
//! Linux grants them to a process on request, and enlarges a thread's register buffer and signal
//! frames at its first use of them. A new process has neither. `sigreturn` from a frame that is
//! larger than the thread's buffer restores only the x87 and SSE registers, and clears the others
//! without an error. So each restored thread uses the tiles once before it leaves its handler.

use std::arch::asm;
use std::arch::x86_64::__cpuid_count;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use respare_image_abi::system_call::{check_result, invoke};

const ARCH_GET_XCOMP_PERM: usize = 0x1022;
const ARCH_REQ_XCOMP_PERM: usize = 0x1023;
/// The numbers of the components of an XSAVE area.
const TILE_CONFIGURATION: u32 = 17;
const TILE_DATA: u32 = 18;
const XSAVE_CPUID_LEAF: u32 = 0xd;
const BLOCK_BYTES: usize = 64;
/// The index of the block whose first word lists the components that are not in their initial state.
const HEADER_INDEX: usize = 8;

/// Whether the process could use the tiles at the latest cut.
static IS_PERMITTED: AtomicBool = AtomicBool::new(false);

#[repr(C, align(64))]
#[derive(Clone, Copy)]
struct Block([u64; BLOCK_BYTES / 8]);

/// Components of the processor's state, in the standard format of `xsave`.
pub(crate) struct RegisterArea {
    blocks: Vec<Block>,
    component_mask: u32,
}

impl RegisterArea {
    /// Returns the initial state of the components, of which the last ends the area.
    fn create(component_mask: u32) -> Self {
        let layout = __cpuid_count(XSAVE_CPUID_LEAF, component_mask.ilog2());
        let block_count = ((layout.ebx + layout.eax) as usize).div_ceil(BLOCK_BYTES);
        Self { blocks: vec![Block([0; _]); block_count.max(HEADER_INDEX + 1)], component_mask }
    }

    #[inline(always)]
    fn save_registers(&mut self) {
        // SAFETY: the area is aligned, and has room for the components.
        unsafe {
            asm!(
                "xsave64 [{}]",
                in(reg) self.blocks.as_mut_ptr(), in("eax") self.component_mask, in("edx") 0,
            );
        }
    }

    /// Loads the calling thread's registers.
    #[inline(always)]
    pub fn load_registers(&self) {
        // SAFETY: the header is valid, and compiled code keeps no value in these components.
        unsafe {
            asm!(
                "xrstor64 [{}]",
                in(reg) self.blocks.as_ptr(), in("eax") self.component_mask, in("edx") 0,
            );
        }
    }

    /// Loads zeros, which counts as a use of the components, and then their initial state.
    fn use_components(component_mask: u32) {
        let mut area = Self::create(component_mask);
        for header in [component_mask, 0] {
            area.blocks[HEADER_INDEX].0[0] = header.into();
            area.load_registers();
        }
    }
}

/// Records the permission, and returns the tiles of the calling thread if the process has it. The
/// other threads must be suspended; the kernel has saved their tiles in their signal frames.
pub(crate) fn capture_tiles() -> Option<RegisterArea> {
    let mut permitted_mask = 0u64;
    // SAFETY: the kernel writes only to `permitted_mask`. Before Linux 5.16 the call fails.
    unsafe {
        invoke(libc::SYS_arch_prctl, [ARCH_GET_XCOMP_PERM, &raw mut permitted_mask as usize])
    };
    let is_permitted = permitted_mask >> TILE_DATA & 1 == 1;
    IS_PERMITTED.store(is_permitted, Relaxed);
    is_permitted.then(|| {
        let mut area = RegisterArea::create(1 << TILE_CONFIGURATION | 1 << TILE_DATA);
        area.save_registers();
        area
    })
}

/// Requests the permission that the saved process had. It uses no thread-local storage.
pub(crate) fn restore_permission() -> io::Result<()> {
    if !IS_PERMITTED.load(Relaxed) {
        return Ok(());
    }
    let no_stack = libc::stack_t { ss_sp: 0 as _, ss_flags: libc::SS_DISABLE, ss_size: 0 };
    // SAFETY: the kernel only reads `no_stack`.
    unsafe {
        // The kernel refuses the request while a thread has a small alternate stack. The thread
        // gets its saved one afterwards.
        invoke(libc::SYS_sigaltstack, [&raw const no_stack as usize, 0]);
        let arguments = [ARCH_REQ_XCOMP_PERM, TILE_DATA as usize];
        check_result(invoke(libc::SYS_arch_prctl, arguments)).map(drop)
    }
}

/// Makes the kernel accept signal frames with tiles from the calling thread, which is restored.
pub(crate) fn enable_tiles() {
    if IS_PERMITTED.load(Relaxed) {
        RegisterArea::use_components(1 << TILE_DATA);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The mask registers of AVX-512 stand in for the tiles, which few processors have.
    #[test]
    fn area_restores_a_component_and_its_first_use_leaves_the_initial_state() {
        const MASK_REGISTERS: u32 = 1 << 5;
        assert!(capture_tiles().is_none(), "the test has not requested the permission");
        if !is_x86_feature_detected!("avx512f") {
            return;
        }
        let read_register = || {
            let value: u32;
            // SAFETY: the processor has the instruction.
            unsafe { asm!("kmovw {:e}, k7", out(reg) value) };
            value
        };
        let mut area = RegisterArea::create(MASK_REGISTERS);
        // SAFETY: the processor has the instruction, and `k7` is not preserved across calls.
        unsafe { asm!("kmovw k7, {:e}", in(reg) 0x1234) };
        area.save_registers();
        RegisterArea::use_components(MASK_REGISTERS);
        assert_eq!(read_register(), 0);
        area.load_registers();
        assert_eq!(read_register(), 0x1234);
    }
}
