//! Makes the second dynamic loader map libraries inside the window.
//!
//! The loader has a private `mmap`, so its system call is redirected to a trampoline. That passes
//! the next unused address of a region as the hint, which the kernel follows.

use std::arch::global_asm;
use std::io;

use libc::{PROT_EXEC, PROT_READ, PROT_WRITE};
use respare_image_abi::system_call::{check_result, invoke, map_unused_range};
use respare_image_abi::{
    LIBRARY_REGION, LOADER_TRAMPOLINE_ADDRESS, PAGE_BYTES, patch_function_entries,
};

/// `mov eax, SYS_mmap` and `syscall`.
const SYSTEM_CALL: [u8; 7] = [0xb8, libc::SYS_mmap as u8, 0, 0, 0, 0x0f, 0x05];
const TRAMPOLINE_BYTES: usize = 96;
/// The distance between two hints leaves room for the kernel's alignment to huge pages.
const ALIGNMENT: usize = 2 << 20;

// The page after the trampoline holds the next hint, and the address at which to continue.
global_asm!(
    ".pushsection .rodata",
    ".globl respare_loader_trampoline",
    ".hidden respare_loader_trampoline",
    "respare_loader_trampoline:",
    "2: lea rsp, [rsp - 128]",
    "push rdi",
    "test r10d, {fixed}",
    "jnz 3f",
    "lea rdi, [rsi + 2 * {alignment}]",
    "and rdi, -{alignment}",
    "lock xadd [rip + 2b + {page}], rdi",
    "3: mov eax, {number}",
    "syscall",
    "pop rdi",
    "lea rsp, [rsp + 128]",
    "jmp [rip + 2b + {page} + 8]",
    ".zero {length}",
    ".popsection",
    fixed = const libc::MAP_FIXED,
    alignment = const ALIGNMENT,
    page = const PAGE_BYTES,
    number = const libc::SYS_mmap,
    length = const TRAMPOLINE_BYTES,
);

unsafe extern "C" {
    safe static respare_loader_trampoline: [u8; TRAMPOLINE_BYTES];
}

/// Redirects the system call in `code`, the mapped code segment of a loader that has not started.
pub(crate) fn redirect_mappings(code: *const [u8]) -> io::Result<()> {
    // SAFETY: the segment is readable, and nothing changes it during the search.
    let offsets: Vec<_> = memchr::memmem::find_iter(unsafe { &*code }, &SYSTEM_CALL).collect();
    let [offset] = offsets[..] else {
        let count = offsets.len();
        return Err(io::Error::other(format!(
            "its dynamic loader has {count} mmap calls; expected 1"
        )));
    };
    let (site, start) = (code.addr() + offset, LOADER_TRAMPOLINE_ADDRESS);
    map_unused_range(start, 2 * PAGE_BYTES, PROT_READ | PROT_WRITE)?;
    // SAFETY: the pages were mapped above. The trampoline has the effect of the two instructions.
    unsafe {
        (start as *mut [u8; TRAMPOLINE_BYTES]).write(respare_loader_trampoline);
        ((start + PAGE_BYTES) as *mut [usize; 2])
            .write([LIBRARY_REGION.start, site + SYSTEM_CALL.len()]);
        check_result(invoke(
            libc::SYS_mprotect,
            [start, PAGE_BYTES, (PROT_READ | PROT_EXEC) as usize],
        ))?;
        patch_function_entries(&[(site, start)])
    }
}
