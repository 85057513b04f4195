//! Replaces functions of UCX for MPICH. Every host preloads the library, because an image refers to it.

#![no_std]

mod errors;
mod progress;

use core::ffi::{CStr, c_void};
use core::ptr;
use core::sync::atomic::AtomicPtr;
use core::sync::atomic::Ordering::Relaxed;

respare_interpose::define_runtime!();

/// A function of UCX, which the program can load at any time.
struct UcxFunction {
    name: &'static CStr,
    address: AtomicPtr<c_void>,
}

impl UcxFunction {
    const fn new(name: &'static CStr) -> Self {
        Self { name, address: AtomicPtr::new(ptr::null_mut()) }
    }

    fn find_address(&self) -> *mut c_void {
        // SAFETY: the name is a string.
        let address = unsafe { libc::dlsym(libc::RTLD_NEXT, self.name.as_ptr()) };
        if !address.is_null() {
            return address;
        }
        // A library that was loaded with `RTLD_LOCAL` is not in the scope of `RTLD_NEXT`.
        // SAFETY: the names are strings, and the calls load nothing.
        unsafe { libc::dlsym(open_loaded_library(c"libucp.so.0".as_ptr()), self.name.as_ptr()) }
    }

    /// # Safety
    /// `R` must be the result type of the function, and `argument` must be valid for it.
    unsafe fn call_with<R>(&self, argument: *mut c_void) -> R {
        let mut address = self.address.load(Relaxed);
        if address.is_null() {
            address = self.find_address();
            assert!(!address.is_null(), "UCX lacks a function that the program calls");
            self.address.store(address, Relaxed);
        }
        // SAFETY: the caller guarantees the signature.
        unsafe {
            core::mem::transmute::<*mut c_void, unsafe extern "C" fn(*mut c_void) -> R>(address)(
                argument,
            )
        }
    }
}

/// # Safety
/// `name` must be a string.
unsafe fn open_loaded_library(name: *const core::ffi::c_char) -> *mut c_void {
    // SAFETY: the caller passes a string, and the call loads nothing.
    unsafe { libc::dlopen(name, libc::RTLD_LAZY | libc::RTLD_NOLOAD) }
}
