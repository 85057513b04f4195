//! Makes the second dynamic loader map libraries inside the window.
//!
//! The loader has a private `mmap`, so each of its system calls is redirected to a trampoline. That
//! passes the next unused address of a region as the hint, which the kernel follows.

use std::arch::global_asm;
use std::io;

use libc::{PROT_EXEC, PROT_READ, PROT_WRITE};
use respare_image_abi::system_call::{check_result, invoke, map_unused_range};
use respare_image_abi::{
    LIBRARY_REGION, LOADER_TRAMPOLINE_ADDRESS, PAGE_BYTES, patch_function_entries,
};

/// `mov eax, SYS_mmap` and `syscall`.
const SYSTEM_CALL: [u8; 7] = [0xb8, libc::SYS_mmap as u8, 0, 0, 0, 0x0f, 0x05];
const TRAMPOLINE_BYTES: usize = 128;
/// glibc has one call until 2.38, and two since 2.39.
const MAX_SITE_COUNT: usize = PAGE_BYTES / TRAMPOLINE_BYTES;
/// The distance between two hints leaves room for the kernel's alignment to huge pages.
const ALIGNMENT: usize = 2 << 20;

// A page of trampolines. The page after it starts with the next hint, and has the address at which
// to continue 8 bytes after each trampoline's offset.
global_asm!(
    ".pushsection .rodata",
    ".balign {length}",
    ".globl respare_loader_trampolines",
    ".hidden respare_loader_trampolines",
    "respare_loader_trampolines:",
    "2:",
    ".rept {count}",
    "4: lea rsp, [rsp - 128]",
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
    "jmp [rip + 4b + {page} + 8]",
    ".balign {length}",
    ".endr",
    ".popsection",
    fixed = const libc::MAP_FIXED,
    alignment = const ALIGNMENT,
    page = const PAGE_BYTES,
    number = const libc::SYS_mmap,
    length = const TRAMPOLINE_BYTES,
    count = const MAX_SITE_COUNT,
);

unsafe extern "C" {
    safe static respare_loader_trampolines: [u8; PAGE_BYTES];
}

/// Redirects the system calls in `code`, the mapped code segment of a loader that has not started.
pub(crate) fn redirect_mappings(code: *const [u8]) -> io::Result<()> {
    // SAFETY: the segment is readable, and nothing changes it during the search.
    let offsets = memchr::memmem::find_iter(unsafe { &*code }, &SYSTEM_CALL);
    let start = LOADER_TRAMPOLINE_ADDRESS;
    let sites = offsets.map(|offset| code.addr() + offset);
    let patches = Vec::from_iter(sites.zip((start..).step_by(TRAMPOLINE_BYTES)));
    if !(1..=MAX_SITE_COUNT).contains(&patches.len()) {
        let count = patches.len();
        return Err(io::Error::other(format!(
            "its dynamic loader has {count} mmap calls; expected 1 to {MAX_SITE_COUNT}"
        )));
    }
    map_unused_range(start, 2 * PAGE_BYTES, PROT_READ | PROT_WRITE)?;
    // SAFETY: the pages were mapped above. A trampoline has the effect of the two instructions.
    unsafe {
        (start as *mut [u8; PAGE_BYTES]).write(respare_loader_trampolines);
        ((start + PAGE_BYTES) as *mut usize).write(LIBRARY_REGION.start);
        for (site, trampoline) in &patches {
            ((trampoline + PAGE_BYTES + 8) as *mut usize).write(site + SYSTEM_CALL.len());
        }
        check_result(invoke(
            libc::SYS_mprotect,
            [start, PAGE_BYTES, (PROT_READ | PROT_EXEC) as usize],
        ))?;
        patch_function_entries(&patches)
    }
}
