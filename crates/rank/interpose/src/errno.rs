//! The thread's error number.

use core::ffi::c_int;

#[inline]
pub fn get_errno() -> c_int {
    // SAFETY: libc returns the address of the thread's variable.
    unsafe { *libc::__errno_location() }
}

#[inline]
pub fn set_errno(value: c_int) {
    // SAFETY: libc returns the address of the thread's variable.
    unsafe { *libc::__errno_location() = value }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Errno(pub c_int);

impl Errno {
    pub fn get_last() -> Self {
        Self(get_errno())
    }

    /// Sets `errno`, and returns the value with which a C function reports a failure.
    pub fn report_failure<T: ReturnValue>(self) -> T {
        set_errno(self.0);
        T::FAILURE
    }
}

/// Restores `errno` when it is dropped.
#[must_use]
pub struct SavedErrno(c_int);

impl SavedErrno {
    #[inline]
    pub fn save() -> Self {
        Self(get_errno())
    }
}

impl Drop for SavedErrno {
    #[inline]
    fn drop(&mut self) {
        set_errno(self.0);
    }
}

/// The result of a C function.
pub trait ReturnValue: Copy + PartialEq {
    const FAILURE: Self;
    const ZERO: Self;
}

macro_rules! implement_for_integers {
    ($($type:ty),*) => {$(
        impl ReturnValue for $type {
            const FAILURE: Self = -1;
            const ZERO: Self = 0;
        }
    )*};
}

implement_for_integers!(i32, i64, isize);

impl<T> ReturnValue for *mut T {
    const FAILURE: Self = core::ptr::null_mut();
    const ZERO: Self = core::ptr::null_mut();
}
