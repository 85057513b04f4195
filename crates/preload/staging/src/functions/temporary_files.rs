//! Creates files and directories with random names. glibc's own functions make internal calls.

use core::ffi::{CStr, c_char, c_int};
use core::ptr;

use libc::{O_ACCMODE, O_CREAT, O_EXCL, O_RDWR};
use respare_interpose::{Errno, export, get_errno};

use super::names::mkdir;
use super::opening::open;

const PLACEHOLDER: &[u8; 6] = b"XXXXXX";
const MAX_ATTEMPT_COUNT: u32 = 100;

/// Calls `create` with random letters in place of the "XXXXXX" that precedes the last `suffix_length`
/// bytes of `pattern`, until the name is new.
///
/// # Safety
/// `pattern` must be a writable string.
unsafe fn create_temporary(
    pattern: *mut c_char,
    suffix_length: c_int,
    create: impl Fn() -> c_int,
) -> c_int {
    // SAFETY: the caller passes a string.
    let name = unsafe { CStr::from_ptr(pattern) }.to_bytes();
    let end = usize::try_from(suffix_length).ok().and_then(|length| name.len().checked_sub(length));
    let Some(start) = end.and_then(|end| name[..end].strip_suffix(PLACEHOLDER)).map(<[u8]>::len)
    else {
        return Errno(libc::EINVAL).report_failure();
    };
    for _ in 0..MAX_ATTEMPT_COUNT {
        let mut random_bytes = *PLACEHOLDER;
        // SAFETY: the call gets the length of the array.
        if unsafe { libc::getrandom(random_bytes.as_mut_ptr().cast(), random_bytes.len(), 0) } < 0 {
            break;
        }
        // SAFETY: the placeholder has the same length.
        unsafe {
            pattern.add(start).cast::<[u8; 6]>().write(random_bytes.map(|byte| b'a' + byte % 26))
        };
        let result = create();
        if result >= 0 || get_errno() != libc::EEXIST {
            return result;
        }
    }
    -1
}

/// # Safety
/// As for [`create_temporary`].
unsafe fn create_file(pattern: *mut c_char, suffix_length: c_int, flags: c_int) -> c_int {
    let flags = (flags & !O_ACCMODE) | O_RDWR | O_CREAT | O_EXCL;
    // SAFETY: the caller guarantees it.
    unsafe { create_temporary(pattern, suffix_length, || open(pattern, flags, 0o600)) }
}

export! {
    fn mkstemp | mkstemp64(pattern: *mut c_char) -> c_int = create_file(pattern, 0, 0);
    fn mkostemp | mkostemp64(pattern: *mut c_char, flags: c_int) -> c_int = create_file(pattern, 0, flags);
    fn mkstemps | mkstemps64(pattern: *mut c_char, suffix_length: c_int) -> c_int =
        create_file(pattern, suffix_length, 0);
    fn mkostemps | mkostemps64(pattern: *mut c_char, suffix_length: c_int, flags: c_int) -> c_int =
        create_file(pattern, suffix_length, flags);
    fn mkdtemp(pattern: *mut c_char) -> *mut c_char =
        if create_temporary(pattern, 0, || mkdir(pattern, 0o700)) == 0 { pattern } else { ptr::null_mut() };
}
