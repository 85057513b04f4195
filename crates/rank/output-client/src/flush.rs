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
    python: Option<PythonRuntime>,
    flushes_all_c_streams: bool,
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
        Self { cpp_streams: streams.collect(), python: None, flushes_all_c_streams: false }
    }

    /// Also flushes Python's streams and all C streams, of which any can lead to stdout. That is for
    /// regions, whose cuts flush these buffers at steps that differ between runs.
    pub(crate) fn find_all_streams() -> Self {
        Self {
            python: PythonRuntime::find_functions(),
            flushes_all_c_streams: true,
            ..Self::find_streams()
        }
    }

    /// Makes no system call if the buffers are empty.
    #[inline]
    pub fn flush_stdout(&self) -> io::Result<()> {
        self.python.as_ref().inspect(|python| python.flush_streams());
        // SAFETY: a null stream means all streams. glibc never frees `stdout`, even after `fclose`.
        unsafe {
            if self.flushes_all_c_streams {
                libc::fflush(ptr::null_mut());
            } else if __fpending(stdout) != 0 {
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
    PythonRuntime::find_functions().inspect(PythonRuntime::flush_streams);
    // SAFETY: a null stream means all streams.
    unsafe { libc::fflush(ptr::null_mut()) };
}

/// Functions of Python's C API.
struct PythonRuntime {
    is_initialized: extern "C" fn() -> c_int,
    acquire_lock: extern "C" fn() -> c_int,
    release_lock: extern "C" fn(c_int),
    get_sys_attribute: extern "C" fn(*const c_char) -> *mut c_void,
    call_method:
        unsafe extern "C" fn(*mut c_void, *const c_char, *const c_char, ...) -> *mut c_void,
    release_object: extern "C" fn(*mut c_void),
    clear_error: extern "C" fn(),
}

impl PythonRuntime {
    fn find_functions() -> Option<Self> {
        // SAFETY: the fields have the signatures of these functions.
        unsafe {
            Some(Self {
                is_initialized: find_function(c"Py_IsInitialized")?,
                acquire_lock: find_function(c"PyGILState_Ensure")?,
                release_lock: find_function(c"PyGILState_Release")?,
                get_sys_attribute: find_function(c"PySys_GetObject")?,
                call_method: find_function(c"PyObject_CallMethod")?,
                release_object: find_function(c"Py_DecRef")?,
                clear_error: find_function(c"PyErr_Clear")?,
            })
        }
    }

    /// A stream can be absent or closed. After a failed write it keeps its bytes, so that the
    /// program's own next flush gets the error.
    fn flush_streams(&self) {
        if (self.is_initialized)() == 0 {
            return;
        }
        let lock = (self.acquire_lock)();
        for name in [c"stdout", c"stderr"] {
            let stream = (self.get_sys_attribute)(name.as_ptr());
            // SAFETY: a null format means no argument. Both functions accept a null object.
            (self.release_object)(unsafe {
                (self.call_method)(stream, c"flush".as_ptr(), ptr::null())
            });
            (self.clear_error)();
        }
        (self.release_lock)(lock);
    }
}
