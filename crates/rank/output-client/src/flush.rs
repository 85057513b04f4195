//! Flushes the program's output buffers through the public interfaces of its language runtimes.
//!
//! Call these functions only from a library that shares the program's libc.

use std::ffi::{c_char, c_int, c_void};
use std::io::{self, Write};
use std::ptr;

use crate::symbols::{find_function, find_symbol};

unsafe extern "C" {
    static stdout: *mut libc::FILE;
    fn __fpending(stream: *mut libc::FILE) -> usize;
}

/// A `std::ostream` with static storage, and its `flush` method.
struct CppStream {
    address: usize,
    flush: extern "C" fn(usize) -> usize,
}

/// Flushes the stdout of C, C++ and Rust. libgfortran does not buffer a pipe, and the Fortran
/// module flushes the unit of other compilers.
pub struct StdoutFlusher {
    cpp_streams: Vec<CppStream>,
}

impl StdoutFlusher {
    /// Finds `std::cout` and `std::wcout` of libstdc++. Those of libc++ have no buffer.
    pub fn find_streams() -> Self {
        let names = [
            (c"_ZSt4cout", c"_ZNSo5flushEv"),
            (c"_ZSt5wcout", c"_ZNSt13basic_ostreamIwSt11char_traitsIwEE5flushEv"),
        ];
        let streams = names.into_iter().filter_map(|(stream, flush)| {
            let address = find_symbol(stream)?.expose_provenance().get();
            // SAFETY: the method takes and returns the address of the stream.
            Some(CppStream { address, flush: unsafe { find_function(flush) }? })
        });
        Self { cpp_streams: streams.collect() }
    }

    /// Makes no system call if the buffers are empty.
    #[inline]
    pub fn flush_stdout(&self) -> io::Result<()> {
        // SAFETY: glibc never frees `stdout`, even after `fclose`.
        unsafe {
            if __fpending(stdout) != 0 {
                libc::fflush(stdout);
            }
        }
        for stream in &self.cpp_streams {
            // The object is all zeros until the first `std::ios_base::Init` constructs it.
            // SAFETY: it has static storage, and starts with a pointer.
            if unsafe { *ptr::with_exposed_provenance::<usize>(stream.address) } != 0 {
                (stream.flush)(stream.address);
            }
        }
        io::stdout().flush()
    }
}

/// Flushes all C streams, gfortran's units with a number from 0, and Python's stdout and stderr. A
/// failed write leaves the stream's error flag set, for the program to see.
pub fn flush_all_streams() {
    // SAFETY: this is the signature of the `FLUSH` intrinsic, whose null argument means all units.
    let flush_units =
        unsafe { find_function::<extern "C" fn(*const c_int)>(c"_gfortran_flush_i4") };
    flush_units.inspect(|flush_units| flush_units(ptr::null()));
    flush_python_streams();
    // SAFETY: a null stream means all streams.
    unsafe { libc::fflush(ptr::null_mut()) };
}

fn flush_python_streams() -> Option<()> {
    // SAFETY: these are the signatures in Python's C API.
    let (is_initialized, acquire_lock, run_code, release_lock) = unsafe {
        (
            find_function::<extern "C" fn() -> c_int>(c"Py_IsInitialized")?,
            find_function::<extern "C" fn() -> c_int>(c"PyGILState_Ensure")?,
            find_function::<extern "C" fn(*const c_char, *mut c_void) -> c_int>(
                c"PyRun_SimpleStringFlags",
            )?,
            find_function::<extern "C" fn(c_int)>(c"PyGILState_Release")?,
        )
    };
    (is_initialized() != 0).then(|| {
        let lock = acquire_lock();
        let code = c"__import__('sys').stdout.flush(), __import__('sys').stderr.flush()";
        run_code(code.as_ptr(), ptr::null_mut());
        release_lock(lock);
    })
}
