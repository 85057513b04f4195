//! A full disk can shorten a write without an error, and with free blocks left, as XFS and quotas do. The program
//! can ignore the count, so the rest is written, which either succeeds or gives the error.

use core::ffi::c_int;

use libc::{iovec, off_t};
use respare_interpose::SavedErrno;

use super::{NO_OFFSET, log_write_attempt, read_offset};
use crate::deferred_errors::is_staged_writer;
use crate::kernel;
use crate::system_calls::call_kernel_directly;

/// Linux shortens every longer write.
const MAX_WRITE_BYTES: usize = 0x7fff_f000;

/// A write at or beyond `RLIMIT_FSIZE` would raise `SIGXFSZ`.
fn has_reached_size_limit(position: off_t) -> bool {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: the call writes only `limit`.
    unsafe { call_unstaged!(libc::SYS_prlimit64, 0, libc::RLIMIT_FSIZE, 0, &raw mut limit) };
    position as u64 >= limit.rlim_cur
}

/// Continues a write of `parts` at `offset` after its first `written_count` bytes. Returns the total count.
#[cold]
#[inline(never)]
pub(super) fn complete_write(
    descriptor: c_int,
    offset: off_t,
    parts: &[iovec],
    mut written_count: usize,
) -> usize {
    let _errno = SavedErrno::save();
    if !is_staged_writer(descriptor) || !kernel::is_regular_file(descriptor) {
        return written_count;
    }
    let mut part_start = 0;
    for part in parts {
        let part_end = (part_start + part.iov_len).min(MAX_WRITE_BYTES);
        while written_count < part_end {
            let (number, rest_offset, position) = match offset {
                NO_OFFSET => (libc::SYS_write, NO_OFFSET, read_offset(descriptor)),
                _ => {
                    let position = offset + written_count as off_t;
                    (libc::SYS_pwrite64, position, position)
                }
            };
            if has_reached_size_limit(position) {
                return written_count;
            }
            let rest = iovec {
                iov_base: part.iov_base.wrapping_byte_add(written_count - part_start),
                iov_len: part_end - written_count,
            };
            let arguments = pack_arguments!(descriptor, rest.iov_base, rest.iov_len, rest_offset);
            // SAFETY: the call only reads bytes that the program has passed.
            let write = || unsafe { call_kernel_directly(number, &arguments) as isize };
            match log_write_attempt(descriptor, rest_offset, Some(&[rest]), &write) {
                (count @ 1.., _) => written_count += count as usize,
                _ => return written_count,
            }
        }
        part_start = part_end;
    }
    written_count
}
