//! Proves that `sigreturn` restores the registers of a signal frame.
//!
//! If the kernel rejects the extended state of a frame, for example because its size does not fit the
//! thread, it clears those registers and reports no error. So a restored thread first returns from a
//! copy of its frame to this module, which compares the registers with the frame.

use std::arch::asm;
use std::mem::offset_of;

use libc::{REG_EFL, REG_RAX, REG_RDI, REG_RDX, REG_RIP, REG_RSI, REG_RSP, ucontext_t};
use respare_image_abi::system_call::invoke;

use crate::register_area::{RegisterArea, find_difference};

/// The kernel's `struct _fpx_sw_bytes`, at this offset in the area of a frame.
const DESCRIPTION_OFFSET: usize = 464;
const DESCRIPTION_MAGIC: u32 = 0x4650_5853;
/// It follows the area.
const END_MAGIC: u32 = 0x4650_5845;
/// The kernel's `ucontext_t` ends after the first word of glibc's signal mask.
const KERNEL_CONTEXT_BYTES: usize = offset_of!(ucontext_t, uc_sigmask) + 8;

#[repr(C)]
#[derive(Clone, Copy)]
struct Description {
    magic: u32,
    extended_bytes: u32,
    component_mask: u64,
    area_bytes: u32,
}

/// Returns the number of a component of the processor's state that `sigreturn` would not restore from
/// `frame`. All signals must be blocked.
///
/// # Safety
/// `frame` is the context of a signal handler of the calling thread, possibly from an image.
pub(crate) unsafe fn find_lost_component(frame: *const ucontext_t) -> Option<u32> {
    // SAFETY: the kernel has written the context, and an area of at least 512 bytes.
    unsafe {
        let saved_area = (*frame).uc_mcontext.fpregs.cast::<u8>();
        let description = saved_area.add(DESCRIPTION_OFFSET).cast::<Description>().read();
        // The processor has no extended state.
        if description.magic != DESCRIPTION_MAGIC {
            return None;
        }
        let mut context: ucontext_t = std::mem::zeroed();
        (&raw mut context).cast::<u8>().copy_from(frame.cast(), KERNEL_CONTEXT_BYTES);
        let component_mask = description.component_mask as u32;
        let loaded_area = load_context(context, component_mask);
        let saved_area = std::slice::from_raw_parts(saved_area, description.area_bytes as usize);
        find_difference(saved_area, loaded_area.get_bytes(), component_mask)
    }
}

/// Like [`find_lost_component`], for a frame that holds `area` and declares `area_bytes`.
pub(crate) fn find_lost_component_of(mut area: RegisterArea, area_bytes: usize) -> Option<u32> {
    let component_mask = area.get_component_mask().into();
    let (extended_bytes, magic) = (area_bytes as u32 + 4, DESCRIPTION_MAGIC);
    let description =
        Description { magic, extended_bytes, component_mask, area_bytes: area_bytes as u32 };
    let bytes = area.extend_to(area_bytes + 4);
    bytes[area_bytes..][..4].copy_from_slice(&END_MAGIC.to_ne_bytes());
    // SAFETY: the description lies in unused bytes of the area, and the context is as a handler's.
    unsafe {
        bytes.as_mut_ptr().add(DESCRIPTION_OFFSET).cast::<Description>().write(description);
        let mut context: ucontext_t = std::mem::zeroed();
        invoke(libc::SYS_sigaltstack, [0, &raw mut context.uc_stack as usize]);
        let (code_segment, stack_segment): (i64, i64);
        asm!("mov {:e}, cs", "mov {:e}, ss", out(reg) code_segment, out(reg) stack_segment);
        context.uc_mcontext.gregs[libc::REG_CSGSFS as usize] = code_segment | stack_segment << 48;
        context.uc_mcontext.fpregs = bytes.as_mut_ptr().cast();
        find_lost_component(&raw const context)
    }
}

/// Returns the components that `sigreturn` loads from `context`. The thread keeps its registers.
unsafe fn load_context(mut context: ucontext_t, component_mask: u32) -> RegisterArea {
    let [mut own_area, mut loaded_area] = [component_mask; 2].map(RegisterArea::create);
    let own_address = own_area.get_address();
    for (register, value) in [
        (REG_RAX, component_mask as usize),
        (REG_RDX, 0),
        (REG_RDI, loaded_area.get_address()),
        (REG_RSI, own_address),
        (REG_EFL, 0),
    ] {
        context.uc_mcontext.gregs[register as usize] = value as i64;
    }
    const REGISTERS_OFFSET: usize = offset_of!(ucontext_t, uc_mcontext.gregs);
    // SAFETY: the context continues at the label, on this stack, and with all signals blocked.
    unsafe {
        (&raw mut context.uc_sigmask).cast::<u64>().write(u64::MAX);
        asm!(
            "push rbx",
            "push rbp",
            "xsave64 [rsi]",
            "mov [rdi + {stack_offset}], rsp",
            "lea rax, [rip + 2f]",
            "mov [rdi + {instruction_offset}], rax",
            "mov rsp, rdi",
            "mov eax, {number}",
            "syscall",
            "2:",
            "xsave64 [rdi]",
            "xrstor64 [rsi]",
            "pop rbp",
            "pop rbx",
            stack_offset = const REGISTERS_OFFSET + 8 * REG_RSP as usize,
            instruction_offset = const REGISTERS_OFFSET + 8 * REG_RIP as usize,
            number = const libc::SYS_rt_sigreturn,
            in("rdi") &raw mut context, in("rsi") own_address, in("eax") component_mask, in("edx") 0,
            out("r12") _, out("r13") _, out("r14") _, out("r15") _,
            clobber_abi("C"),
        );
    }
    loaded_area
}

#[cfg(test)]
mod tests {
    use respare_image_abi::signal_action::replace_signal_mask;

    use super::*;
    use crate::register_area::{AVX, get_enabled_area_bytes};

    /// To a thread that has not used the tiles, a frame that holds them is too large in the same way.
    #[test]
    fn oversized_frame_loses_the_upper_halves_of_the_vector_registers() {
        if !is_x86_feature_detected!("avx") {
            return;
        }
        let previous_mask = replace_signal_mask(u64::MAX);
        let create_area = || RegisterArea::create_with_pattern(1 << AVX);
        let area_bytes = create_area().get_bytes().len();
        assert_eq!(find_lost_component_of(create_area(), area_bytes), None);
        assert_eq!(find_lost_component_of(create_area(), get_enabled_area_bytes() + 64), Some(AVX));
        replace_signal_mask(previous_mask);
    }
}
