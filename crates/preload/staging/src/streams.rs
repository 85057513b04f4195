//! Replaces the functions with which glibc's streams read, write and seek.

use core::ffi::{CStr, c_int};
use core::slice;

use crate::kernel::OwnedDescriptor;
use crate::system_calls::{Caller, call_for};
use crate::{Opaque, Result};

/// The start of glibc's `FILE`, which is part of its ABI.
#[repr(C)]
pub(crate) struct Stream {
    flags: c_int,
    pointers: [Opaque; 13],
    pub(crate) descriptor: c_int,
}

/// Returns a descriptor that writes to the process's memory whatever its protection.
pub(crate) fn open_own_memory() -> Result<OwnedDescriptor> {
    OwnedDescriptor::open_path(c"/proc/self/mem", libc::O_WRONLY)
}

/// Streams make their calls through a read-only table of glibc. If this fails, their writes are noticed
/// like any other that is not logged.
///
/// # Safety
/// `replacement` must have the signature of `function`.
pub(crate) unsafe fn replace_stream_function(function: usize, replacement: *const ()) {
    const TABLE_NAMES: [&CStr; 2] = [c"_IO_file_jumps", c"_IO_wfile_jumps"];
    const TABLE_LENGTH: usize = 21;
    let Ok(memory) = open_own_memory() else { return };
    for name in TABLE_NAMES {
        // SAFETY: `name` is a string.
        let table = unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr()) };
        if table.is_null() {
            continue;
        }
        // SAFETY: glibc's tables have this length.
        let entries = unsafe { slice::from_raw_parts(table.cast::<usize>(), TABLE_LENGTH) };
        for entry in entries.iter().filter(|&&entry| entry == function) {
            let arguments = pack_arguments!(
                memory.get_number(),
                &raw const replacement,
                size_of::<usize>(),
                &raw const *entry
            );
            // SAFETY: the write replaces one function with another of the same signature.
            unsafe { call_for(Caller::Syscall, libc::SYS_pwrite64, arguments) };
        }
    }
}
