//! Links the upper half's runtime into the library that the agent preloads into every rank.

#![cfg(target_arch = "x86_64")]

use std::alloc::{GlobalAlloc, Layout};

use dlmalloc::GlobalDlmalloc;
use respare_image::CriticalSection;
use respare_mpi_wrappers as _;
use respare_rank_ipc::ImageFunctions;

/// The runtime allocates while other threads are suspended, possibly inside `malloc`. Its own heap
/// also keeps the addresses of the application's allocations independent of where cuts fall.
struct RuntimeAllocator;

// SAFETY: every method forwards to one allocator. No thread is suspended while it holds its lock.
unsafe impl GlobalAlloc for RuntimeAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let _section = CriticalSection::enter();
        // SAFETY: the caller's obligation is the same.
        unsafe { GlobalDlmalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let _section = CriticalSection::enter();
        // SAFETY: the caller's obligation is the same.
        unsafe { GlobalDlmalloc.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: RuntimeAllocator = RuntimeAllocator;

#[unsafe(no_mangle)]
static RESPARE_IMAGE_FUNCTIONS: ImageFunctions = respare_image::checkpoint_calls::FUNCTIONS;

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = initialize_process;

#[used]
#[unsafe(link_section = ".fini_array")]
static DESTRUCTOR: extern "C" fn() = finish_process;

extern "C" fn initialize_process() {
    respare_image::initialize_process();
}

extern "C" fn finish_process() {
    respare_image::finish_process();
}
