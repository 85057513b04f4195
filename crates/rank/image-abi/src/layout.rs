//! The addresses of the lower half.

use std::ops::Range;

pub const PAGE_BYTES: usize = 4096;
const GIB: usize = 1 << 30;
const TIB: usize = 1 << 40;

/// Holds the lower half. It is below the kernel's `mmap_base`, from which mappings grow upwards.
pub const WINDOW: Range<usize> = 8 * TIB..16 * TIB;

/// Holds the vDSO of a process that has continued under another kernel.
pub const VDSO_REGION: Range<usize> = WINDOW.start - TIB..WINDOW.start;

/// The load address of the second dynamic loader.
pub const LOADER_ADDRESS: usize = WINDOW.start;
pub const LOADER_TRAMPOLINE_ADDRESS: usize = WINDOW.start + GIB / 4;
/// The address of the control block, which is the same in every generation.
pub const CONTROL_BLOCK_ADDRESS: usize = WINDOW.start + GIB / 2;
/// The stack on which the lower half starts. It keeps its arguments and environment.
pub const START_STACK: Range<usize> = WINDOW.start + GIB - (8 << 20)..WINDOW.start + GIB;
/// The stack on which an image is saved or restored.
pub const IMAGE_STACK: Range<usize> = WINDOW.start + 2 * GIB - (8 << 20)..WINDOW.start + 2 * GIB;
/// Replaces the `brk` heap, which belongs to the upper half.
pub const HEAP_REGION: Range<usize> = WINDOW.start + TIB..WINDOW.start + 2 * TIB;
/// For the addresses at which the application sees memory of the lower half.
pub const ALIAS_REGION: Range<usize> = WINDOW.start + 2 * TIB..WINDOW.start + 3 * TIB;
/// For the `mmap` calls of the lower libc.
pub const MAPPING_REGION: Range<usize> = WINDOW.start + 3 * TIB..WINDOW.start + 7 * TIB;
/// For the mappings of the second dynamic loader.
pub const LIBRARY_REGION: Range<usize> = MAPPING_REGION.end..WINDOW.end;
