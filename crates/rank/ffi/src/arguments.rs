//! Checked conversions of C arguments.

use std::ffi::{CStr, c_char};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::ptr::NonNull;

use rank_library::{Error, Result};

pub(crate) fn require_pointer<T>(parameter: &str, pointer: Option<T>) -> Result<T> {
    pointer.ok_or_else(|| Error::Usage(format!("{parameter} is a null pointer")))
}

/// # Safety
/// `name` is null or a C string that outlives the result.
pub(crate) unsafe fn read_name<'a>(name: *const c_char) -> Result<&'a str> {
    let name = require_pointer("name", NonNull::new(name.cast_mut()))?;
    // SAFETY: guaranteed by the caller.
    let name = unsafe { CStr::from_ptr(name.as_ptr()) };
    if name.is_empty() {
        return Err(Error::Usage("name is empty".into()));
    }
    name.to_str().map_err(|_| Error::Usage(format!("name {name:?} is not valid UTF-8")))
}

/// The caller's buffer for a path.
pub(crate) struct PathBuffer {
    address: NonNull<u8>,
    capacity: usize,
}

impl PathBuffer {
    /// # Safety
    /// `address` is null or points to `capacity` writable bytes that outlive the result.
    pub unsafe fn new(address: *mut c_char, capacity: usize) -> Result<Self> {
        Ok(Self { address: require_pointer("path", NonNull::new(address.cast()))?, capacity })
    }

    pub fn store_path(self, path: &Path) -> Result<()> {
        let bytes = path.as_os_str().as_bytes();
        if bytes.len() >= self.capacity {
            return Err(Error::Usage(format!(
                "the path needs {} bytes with its terminator, but the buffer has {}; use \
                 RESPARE_MAX_PATH",
                bytes.len() + 1,
                self.capacity
            )));
        }
        // SAFETY: the buffer has room for the path and the terminator, and is not part of `path`.
        unsafe {
            self.address.as_ptr().copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
            self.address.add(bytes.len()).write(0);
        }
        Ok(())
    }
}
