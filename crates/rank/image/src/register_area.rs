//! Components of the processor's state, in the standard format of `xsave`.

use std::arch::asm;
use std::arch::x86_64::__cpuid_count;
use std::ops::Range;

/// The numbers of components.
pub(crate) const AVX: u32 = 2;
pub(crate) const TILE_CONFIGURATION: u32 = 17;
pub(crate) const TILE_DATA: u32 = 18;
/// The extended components of AVX, AVX-512, AMX and APX. `xsave` writes all their bytes, which are
/// initially zero.
const COMPARED_COMPONENTS: [u32; 7] = [AVX, 5, 6, 7, TILE_CONFIGURATION, TILE_DATA, 19];
/// The x87 and SSE registers.
const LEGACY_MASK: u32 = 0b11;
const XSAVE_CPUID_LEAF: u32 = 0xd;
const BLOCK_BYTES: usize = 64;
/// The header starts with the mask of the components that are not in their initial state.
const HEADER_OFFSET: usize = 512;

#[repr(C, align(64))]
#[derive(Clone, Copy)]
struct Block([u8; BLOCK_BYTES]);

#[derive(Clone)]
pub(crate) struct RegisterArea {
    blocks: Vec<Block>,
    component_mask: u32,
}

fn get_component_range(component: u32) -> Range<usize> {
    let layout = __cpuid_count(XSAVE_CPUID_LEAF, component);
    layout.ebx as usize..(layout.ebx + layout.eax) as usize
}

/// Returns the size of an area with all components that the kernel has enabled.
pub(crate) fn get_enabled_area_bytes() -> usize {
    __cpuid_count(XSAVE_CPUID_LEAF, 0).ebx as usize
}

fn read_header(area: &[u8]) -> u32 {
    u32::from_ne_bytes(std::array::from_fn(|index| area[HEADER_OFFSET + index]))
}

/// Returns the first component of `component_mask` that has other values in two areas.
pub(crate) fn find_difference(first: &[u8], second: &[u8], component_mask: u32) -> Option<u32> {
    let used_mask = (read_header(first) | read_header(second)) & component_mask;
    let mut components = COMPARED_COMPONENTS.into_iter();
    components.find(|&component| {
        let read_byte = |area: &[u8], offset: usize| match read_header(area) >> component & 1 {
            0 => Some(0),
            _ => area.get(offset).copied(),
        };
        used_mask >> component & 1 == 1
            && get_component_range(component)
                .any(|offset| read_byte(first, offset) != read_byte(second, offset))
    })
}

impl RegisterArea {
    /// Returns the initial state of the components.
    pub fn create(component_mask: u32) -> Self {
        let components = (AVX..u32::BITS).filter(|component| component_mask >> component & 1 == 1);
        let ends = components.map(|component| get_component_range(component).end);
        let mut area = Self { blocks: Vec::new(), component_mask };
        area.extend_to(ends.fold(HEADER_OFFSET + BLOCK_BYTES, usize::max));
        area
    }

    /// Returns the thread's x87 and SSE registers, and nonzero values of the other components.
    pub fn create_with_pattern(component_mask: u32) -> Self {
        let mut area = Self::create(component_mask | LEGACY_MASK);
        area.save_registers();
        for component in COMPARED_COMPONENTS {
            if component_mask >> component & 1 == 1 {
                let bytes = &mut area.extend_to(0)[get_component_range(component)];
                if component == TILE_CONFIGURATION {
                    // Palette 1, and 16 rows of 64 bytes in each of the 8 tiles.
                    bytes.fill(0);
                    bytes[0] = 1;
                    (0..8).for_each(|tile| (bytes[16 + 2 * tile], bytes[48 + tile]) = (64, 16));
                } else {
                    (1..=u8::MAX).cycle().zip(bytes).for_each(|(value, byte)| *byte = value);
                }
            }
        }
        area.set_header(read_header(area.get_bytes()) | component_mask);
        area
    }

    pub fn get_component_mask(&self) -> u32 {
        self.component_mask
    }

    pub fn get_address(&mut self) -> usize {
        self.blocks.as_mut_ptr() as usize
    }

    pub fn get_bytes(&self) -> &[u8] {
        // SAFETY: a block consists of bytes.
        unsafe { self.blocks.align_to().1 }
    }

    /// Returns all bytes, of which there are then at least `min_bytes`.
    pub fn extend_to(&mut self, min_bytes: usize) -> &mut [u8] {
        let block_count = self.blocks.len().max(min_bytes.div_ceil(BLOCK_BYTES));
        self.blocks.resize(block_count, Block([0; _]));
        // SAFETY: a block consists of bytes.
        unsafe { self.blocks.align_to_mut().1 }
    }

    fn set_header(&mut self, used_mask: u32) {
        self.extend_to(0)[HEADER_OFFSET..][..4].copy_from_slice(&used_mask.to_ne_bytes());
    }

    #[inline(always)]
    pub fn save_registers(&mut self) {
        // SAFETY: the area is aligned, and has room for the components.
        unsafe {
            asm!(
                "xsave64 [{}]",
                in(reg) self.blocks.as_mut_ptr(), in("eax") self.component_mask, in("edx") 0,
            );
        }
    }

    #[inline(always)]
    fn load_registers(&self) {
        // SAFETY: the header is valid, and compiled code keeps no value in these components.
        unsafe {
            asm!(
                "xrstor64 [{}]",
                in(reg) self.blocks.as_ptr(), in("eax") self.component_mask, in("edx") 0,
            );
        }
    }

    /// Loads the calling thread's registers, and returns a component that then has other values.
    #[inline(always)]
    pub fn load_and_compare(&self) -> Option<u32> {
        let mut loaded_area = Self::create(self.component_mask);
        self.load_registers();
        loaded_area.save_registers();
        find_difference(self.get_bytes(), loaded_area.get_bytes(), self.component_mask)
    }

    /// Loads zeros, which counts as a use of the components, and then their initial state.
    pub fn use_components(component_mask: u32) {
        let mut area = Self::create(component_mask);
        for header in [component_mask, 0] {
            area.set_header(header);
            area.load_registers();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn component_in_its_initial_state_equals_zeros() {
        if !is_x86_feature_detected!("avx") {
            return;
        }
        let pattern = RegisterArea::create_with_pattern(1 << AVX);
        let (mut initial, mut zeros) = (pattern.clone(), RegisterArea::create(1 << AVX));
        initial.set_header(0);
        zeros.set_header(1 << AVX);
        let compare =
            |area: &RegisterArea| find_difference(initial.get_bytes(), area.get_bytes(), u32::MAX);
        assert_eq!([compare(&zeros), compare(&pattern)], [None, Some(AVX)]);
    }

    /// The mask registers of AVX-512 stand in for the tiles, which few processors have.
    #[test]
    fn area_restores_a_component_and_its_first_use_leaves_the_initial_state() {
        const MASK_REGISTERS: u32 = 1 << 5;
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
        assert_eq!(area.load_and_compare(), None);
    }
}
