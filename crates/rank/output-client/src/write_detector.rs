//! Learns without a system call that nothing was written to a pipe.
//!
//! A Linux AIO poll request on the empty pipe completes inside the writer's `write` call, into a
//! ring that the kernel maps into this process. See journal/stdout-attribution.md.

use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Acquire;

const IOCB_CMD_POLL: u16 = 5;
/// The size of `struct io_event`, and of the whole `struct aio_ring`.
const EVENT_BYTES: usize = 32;

/// The start of the kernel's `struct aio_ring`, whose address is the context's identifier.
#[repr(C)]
struct RingHeader {
    _identifier: u32,
    capacity: u32,
    head: AtomicU32,
    tail: AtomicU32,
}

/// The context is never destroyed, because `io_destroy` waits for an RCU grace period.
pub struct WriteDetector {
    ring: &'static RingHeader,
    is_armed: bool,
}

impl WriteDetector {
    /// Returns `None` if the system's AIO contexts are exhausted.
    pub fn create() -> Option<Self> {
        let mut context: *const RingHeader = std::ptr::null();
        // SAFETY: `io_setup` writes one pointer to `context`.
        let result = unsafe { libc::syscall(libc::SYS_io_setup, 1usize, &raw mut context) };
        // SAFETY: after a success, `context` points to the ring, which stays mapped until exit.
        (result == 0).then(|| Self { ring: unsafe { &*context }, is_armed: false })
    }

    /// Returns the addresses of the ring, whose header and events fill whole pages.
    pub fn get_address_range(&self) -> Range<usize> {
        let start = std::ptr::from_ref(self.ring).addr();
        start..start + (self.ring.capacity as usize + 1) * EVENT_BYTES
    }

    /// Returns `true` only if no `write` to the pipe has completed since the last `arm`.
    #[inline]
    pub fn is_unwritten(&self) -> bool {
        self.is_armed && self.ring.head.load(Acquire) == self.ring.tail.load(Acquire)
    }

    /// Takes the completed request, if any, and submits a new one for `pipe`, a read end.
    pub fn arm(&mut self, pipe: &File) {
        if self.is_unwritten() {
            return;
        }
        let context: *const RingHeader = self.ring;
        let mut event = [0u64; 4];
        // SAFETY: all zeros is a valid `iocb`. `io_getevents` writes at most one 32-byte event and
        // does not wait, since its minimum count is 0. `io_submit` does not retain `request`.
        self.is_armed = unsafe {
            let mut request: libc::iocb = std::mem::zeroed();
            request.aio_lio_opcode = IOCB_CMD_POLL;
            request.aio_fildes = pipe.as_raw_fd() as u32;
            request.aio_buf = libc::POLLIN as u64;
            let requests = [&raw mut request];
            libc::syscall(libc::SYS_io_getevents, context, 0usize, 1usize, &raw mut event, 0usize);
            libc::syscall(libc::SYS_io_submit, context, 1usize, requests.as_ptr()) == 1
        };
    }
}
