//! The entry points that only `include/respare.f90` uses.

use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicBool, Ordering};

use rank_library::Error;

use crate::boundary::{catch_errors, with_session};

/// The members with which Fortran 2018 (18.5.3) requires every `CFI_cdesc_t` to begin.
#[repr(C)]
pub struct ArrayDescriptor {
    address: *mut c_void,
    element_bytes: usize,
}

/// The rest of a `CFI_cdesc_t`, as gfortran and flang define it.
#[repr(C)]
struct DescriptorTail {
    _version: c_int,
    rank: u8,
    dimensions: [Dimension; 0],
}

#[repr(C)]
struct Dimension {
    _lower_bound: isize,
    /// -1 in the last dimension of an assumed-size array.
    extent: i64,
    stride_bytes: i64,
}

/// Whether the compiler of the module has described the arguments of the probe correctly.
static HAS_VALID_DESCRIPTORS: AtomicBool = AtomicBool::new(false);

/// # Safety
/// `array` is followed by a [`DescriptorTail`] and its dimensions, of which there are `rank`.
unsafe fn read_dimensions<'a>(array: *const ArrayDescriptor) -> &'a [Dimension] {
    // SAFETY: guaranteed by the caller.
    unsafe {
        let tail = array.add(1).cast::<DescriptorTail>();
        std::slice::from_raw_parts((&raw const (*tail).dimensions).cast(), (*tail).rank.into())
    }
}

/// Receives the expression "probe name", and one 4-byte component of a 3 by 5 array of 8-byte
/// elements. gfortran 8 passes another structure and a copy, and gfortran 9 a wrong length.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn respare_fortran_probe_descriptors(
    name: &ArrayDescriptor,
    array: *const ArrayDescriptor,
) {
    // SAFETY: any descriptor of an array of rank 2 is as long as a `CFI_cdesc_t` with that rank, and
    // the dimensions are read only if the rank is 2.
    let is_valid = unsafe {
        name.element_bytes == "probe name".len()
            && (*array).element_bytes == 4
            && (*array.add(1).cast::<DescriptorTail>()).rank == 2
            && (read_dimensions(array).iter())
                .map(|dimension| (dimension.extent, dimension.stride_bytes))
                .eq([(3, 8), (5, 24)])
    };
    HAS_VALID_DESCRIPTORS.store(is_valid, Ordering::Relaxed);
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn respare_fortran_protect_descriptor(
    name: &ArrayDescriptor,
    array: *const ArrayDescriptor,
) -> c_int {
    if !HAS_VALID_DESCRIPTORS.load(Ordering::Relaxed) {
        return with_session("respare_protect", |session| match session.saves_regions() {
            false => Ok(0),
            true => Err(Error::Usage(
                "this Fortran compiler does not pass correct C descriptors; use --snapshot image, \
                 or compile with gfortran 12, flang 19 or a later version"
                    .into(),
            )),
        });
    }
    // SAFETY: the probe has verified the layout.
    let (dimensions, array) = unsafe { (read_dimensions(array), &*array) };
    let (mut element_count, mut is_contiguous) = (1_i64, true);
    for (index, &Dimension { extent, stride_bytes, .. }) in dimensions.iter().enumerate() {
        is_contiguous &=
            extent == 1 || stride_bytes == element_count.saturating_mul(array.element_bytes as i64);
        // gfortran gives an empty section a negative extent.
        element_count =
            element_count.saturating_mul(if extent == -1 && index + 1 == dimensions.len() {
                -1
            } else {
                extent.max(0)
            });
    }
    // SAFETY: both descriptors are valid.
    unsafe { respare_fortran_protect(name, array, element_count, is_contiguous) }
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
        Err(_) => {
            "is an assumed-size array, or an empty one like a(5:3), which gfortran describes alike; \
             pass a section whose upper bound is at least its lower bound minus 1"
        }
        Ok(2..) if !is_contiguous => "is not contiguous; protect the whole array",
        Ok(element_count) => {
            let name = [name, &[0]].concat();
            let size = element_count.saturating_mul(array.element_bytes);
            // SAFETY: `name` is a C string, and the region is the program's contiguous array.
            return unsafe { crate::respare_protect(name.as_ptr().cast(), array.address, size) };
        }
    };
    with_session("respare_protect", |session| {
        // An image ignores registrations. An unprotected run checks them as regions would.
        if !session.saves_regions() && !session.is_unprotected() {
            return Ok(0);
        }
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
