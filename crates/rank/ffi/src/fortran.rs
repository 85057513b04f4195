//! The entry points that only `include/respare.f90` uses.

use std::ffi::{c_int, c_void};

use rank_library::Error;

use crate::boundary::catch_errors;

/// The members with which Fortran 2018 (18.5.3) requires every `CFI_cdesc_t` to begin.
#[repr(C)]
pub struct ArrayDescriptor {
    address: *mut c_void,
    element_bytes: usize,
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn respare_fortran_protect(
    name: &ArrayDescriptor,
    array: &ArrayDescriptor,
    element_count: i64,
    is_contiguous: bool,
) -> c_int {
    let name: &[u8] = match name.element_bytes {
        0 => &[],
        // SAFETY: the descriptor of a string holds its address and its length.
        length => unsafe { std::slice::from_raw_parts(name.address.cast(), length) },
    };
    let name = name.trim_ascii_end();
    let problem = match usize::try_from(element_count) {
        Err(_) => "is an assumed-size array; pass a section with an upper bound",
        Ok(2..) if !is_contiguous => "is not contiguous; protect the whole array",
        Ok(element_count) => {
            let name = [name, &[0]].concat();
            let size = element_count.saturating_mul(array.element_bytes);
            // SAFETY: `name` is a C string, and the region is the program's contiguous array.
            return unsafe { crate::respare_protect(name.as_ptr().cast(), array.address, size) };
        }
    };
    catch_errors("respare_protect", || {
        Err(Error::Usage(format!("region {:?} {problem}", String::from_utf8_lossy(name))))
    })
}

/// Programs that were compiled with the module of release 0.1 link this symbol.
#[unsafe(no_mangle)]
pub extern "C" fn respare_fortran_note_compiler(_is_gfortran: bool) {}

/// Records that a result does not fit the Fortran variable that receives it.
#[unsafe(no_mangle)]
pub extern "C" fn respare_fortran_reject_step(step: u64) -> c_int {
    catch_errors("respare_restore", || {
        Err(Error::Usage(format!("step {step} does not fit a 32-bit integer; use integer(int64)")))
    })
}
