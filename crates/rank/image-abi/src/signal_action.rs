//! Signal dispositions and masks as the kernel has them, including the signals that glibc hides.

use std::ops::RangeInclusive;

use crate::system_call::invoke;

pub const SIGNALS: RangeInclusive<i32> = 1..=64;
/// glibc's `SIGSETXID`, with which a cut suspends threads.
pub const SUSPENSION_SIGNAL: i32 = 33;
const MASK_BYTES: usize = size_of::<u64>();

/// The kernel's `struct sigaction`.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SignalAction {
    pub handler: usize,
    pub flags: u64,
    pub restorer: usize,
    pub mask: u64,
}

impl SignalAction {
    pub fn read(signal: i32) -> Self {
        let mut action = Self::default();
        let arguments = [signal as usize, 0, &raw mut action as usize, MASK_BYTES];
        // SAFETY: the kernel writes only to `action`.
        unsafe { invoke(libc::SYS_rt_sigaction, arguments) };
        action
    }

    /// Returns the result of the system call.
    ///
    /// # Safety
    /// `handler` and `restorer` are valid while the action is installed.
    pub unsafe fn install(&self, signal: i32) -> isize {
        let arguments = [signal as usize, &raw const *self as usize, 0, MASK_BYTES];
        // SAFETY: the kernel only reads `self`; the caller vouches for its functions.
        unsafe { invoke(libc::SYS_rt_sigaction, arguments) }
    }

    pub fn has_handler(&self) -> bool {
        self.handler > libc::SIG_IGN
    }
}

/// Sets the calling thread's signal mask, and returns the previous one.
pub fn replace_signal_mask(mask: u64) -> u64 {
    let mut previous = 0;
    let (new, old) = (&raw const mask as usize, &raw mut previous as usize);
    // SAFETY: the kernel reads `mask` and writes `previous`.
    unsafe { invoke(libc::SYS_rt_sigprocmask, [libc::SIG_SETMASK as usize, new, old, MASK_BYTES]) };
    previous
}
