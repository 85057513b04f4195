//! Keeps XPMEM's attachments inside the window. MPI attaches other ranks' memory with an `ioctl`,
//! and the driver creates the mapping, by default among those of the application.

use std::ffi::c_int;

use respare_image_abi::PAGE_BYTES;
use respare_image_abi::system_call::invoke;

use crate::confinement::find_unused_range;

/// The type and the number of `XPMEM_CMD_ATTACH`. Its higher bits differ between drivers.
const ATTACH_COMMAND: u16 = (b'x' as u16) << 8 | 5;
const DEVICE_PATH: &[u8] = b"/dev/xpmem";

/// The start of `struct xpmem_cmd_attach`.
#[repr(C)]
struct AttachRequest {
    permit_id: i64,
    offset: i64,
    length: usize,
    /// 0 lets the driver choose. The driver stores the result here.
    address: usize,
}

/// Makes the system call `ioctl`, and returns the kernel's result.
///
/// # Safety
/// As for the system call.
pub(crate) unsafe fn control_device(descriptor: c_int, command: usize, argument: usize) -> isize {
    let is_device = || {
        let path = rustix::fs::readlink(format!("/proc/self/fd/{descriptor}"), Vec::new());
        path.is_ok_and(|path| path.as_bytes() == DEVICE_PATH)
    };
    // SAFETY: the caller vouches for the arguments, and this command of the device takes a request.
    unsafe {
        let call_driver = |argument| invoke(libc::SYS_ioctl, [descriptor as _, command, argument]);
        match command as u16 == ATTACH_COMMAND && argument != 0 && is_device() {
            true => attach_in_window(argument as _, |request| call_driver(request as usize)),
            false => call_driver(argument),
        }
    }
}

/// # Safety
/// `request` is valid.
unsafe fn attach_in_window(
    request: *mut AttachRequest,
    call_driver: impl FnOnce(*mut AttachRequest) -> isize,
) -> isize {
    // SAFETY: the caller's obligation is the same.
    unsafe {
        if (*request).address == 0 {
            // The driver adds the segment's offset in its first page to the length.
            match find_unused_range((*request).length.saturating_add(PAGE_BYTES)) {
                error @ ..0 => return error,
                start => (*request).address = start as usize,
            }
        }
    }
    call_driver(request)
}

#[cfg(test)]
mod tests {
    use respare_image_abi::WINDOW;
    use respare_image_abi::system_call::map_unused_range;

    use super::*;

    const SEGMENT_OFFSET: usize = 24;

    /// Acts as the driver does for a segment that starts at `SEGMENT_OFFSET` in a page, but fails
    /// where the driver would replace a mapping.
    fn attach_segment(request: *mut AttachRequest) -> isize {
        // SAFETY: the test passes its own request.
        let request = unsafe { &mut *request };
        assert_eq!(request.address % PAGE_BYTES, 0);
        let length = request.length.next_multiple_of(PAGE_BYTES) + SEGMENT_OFFSET;
        map_unused_range(request.address, length, libc::PROT_READ).unwrap();
        request.address += SEGMENT_OFFSET;
        0
    }

    #[test]
    fn attachments_get_disjoint_ranges_of_the_window() {
        for length in [1, 2 << 20, 2 << 20, (4 << 20) - 1, 1 << 30] {
            let mut request = AttachRequest { permit_id: 1, offset: 0, length, address: 0 };
            // SAFETY: the request is valid.
            assert_eq!(unsafe { attach_in_window(&mut request, attach_segment) }, 0);
            let AttachRequest { address, .. } = request;
            assert!(WINDOW.contains(&address) && WINDOW.contains(&(address + length)));
        }
    }
}
