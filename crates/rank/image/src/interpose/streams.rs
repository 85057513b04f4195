//! The reads and writes of stdio, which glibc makes through a table of its own and not through
//! `read` and `write`. They continue after a suspension like those.

use std::ffi::{CStr, c_void};
use std::fs::OpenOptions;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;

use libc::{FILE, POLLIN, POLLOUT};

use super::sockets::{retry_transfer, transfer_all};

/// The entries of glibc's `struct _IO_jump_t`, in which that for writing follows that for reading.
const TABLE_LENGTH: usize = 21;
/// The bit of a stream's first field that `ferror` tests.
const ERROR_FLAG: i32 = 0x20;

type Transfer = unsafe extern "C" fn(*mut FILE, *mut c_void, isize) -> isize;

/// The previous entries for reading and writing, for streams of bytes and of wide characters.
static NEXT_FUNCTIONS: [OnceLock<[Transfer; 2]>; 2] = [const { OnceLock::new() }; _];

fn get_next_functions(table_index: usize) -> [Transfer; 2] {
    *NEXT_FUNCTIONS[table_index].get().expect("they are stored before the table is changed")
}

unsafe extern "C" fn read_stream<const TABLE: usize>(
    stream: *mut FILE,
    data: *mut c_void,
    size: isize,
) -> isize {
    let [read, _] = get_next_functions(TABLE);
    // SAFETY: glibc passes valid arguments.
    unsafe { retry_transfer(libc::fileno(stream), POLLIN, || read(stream, data, size)) }
}

/// glibc's function returns the bytes that it has written, and sets the flag if that is not all.
unsafe extern "C" fn write_stream<const TABLE: usize>(
    stream: *mut FILE,
    data: *mut c_void,
    size: isize,
) -> isize {
    let ([_, write], flags) = (get_next_functions(TABLE), stream.cast::<i32>());
    // SAFETY: glibc passes valid arguments, and has locked the stream.
    unsafe {
        let earlier_error = *flags & ERROR_FLAG;
        let write_part = |data, size: usize| {
            *flags = *flags & !ERROR_FLAG | earlier_error;
            Some(write(stream, data, size as isize))
                .filter(|&count| count > 0 || size == 0)
                .unwrap_or(-1)
        };
        let count =
            transfer_all(libc::fileno(stream), POLLOUT, data, size as usize, write_part).max(0);
        *flags |= if count < size { ERROR_FLAG } else { 0 };
        count
    }
}

/// Returns the address of the entry for reading in the table `name`.
fn find_entries(name: &CStr) -> Option<*const [Transfer; 2]> {
    // SAFETY: the symbol is a table of that many words.
    unsafe {
        let table = libc::dlsym(libc::RTLD_NEXT, name.as_ptr()).cast::<[usize; TABLE_LENGTH]>();
        let read = libc::dlsym(libc::RTLD_NEXT, c"_IO_file_read".as_ptr()) as usize;
        let index = table.as_ref()?.iter().position(|&entry| entry == read && read != 0)?;
        Some(table.cast::<usize>().add(index).cast())
    }
}

/// Returns `None` if a table is not as expected.
pub fn replace_transfers() -> Option<()> {
    let replacements: [(&CStr, [Transfer; 2]); 2] = [
        (c"_IO_file_jumps", [read_stream::<0>, write_stream::<0>]),
        (c"_IO_wfile_jumps", [read_stream::<1>, write_stream::<1>]),
    ];
    // The tables are read-only.
    let memory = OpenOptions::new().write(true).open("/proc/self/mem").ok()?;
    for ((name, functions), next_functions) in replacements.into_iter().zip(&NEXT_FUNCTIONS) {
        let entries = find_entries(name)?;
        // SAFETY: both entries are functions of this type.
        next_functions.set(unsafe { *entries }).ok()?;
        let bytes = functions.map(|function| (function as usize).to_ne_bytes());
        memory.write_all_at(bytes.as_flattened(), entries as u64).ok()?;
    }
    Some(())
}
