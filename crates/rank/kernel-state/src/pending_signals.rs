//! The signals that are pending for the process. A cut blocks all signals, so those of a periodic
//! timer usually are.
//!
//! The kernel shows a signal's sender and value only to the thread that dequeues it. So a cut
//! dequeues every signal, and then queues it again in the same way as a restore.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use respare_image_abi::signal_action::{SIGNALS, SUSPENSION_SIGNAL, SignalAction};
use respare_image_abi::system_call::{check_result, get_process_id, get_thread_id, invoke};
use serde::{Deserialize, Serialize};

use crate::error::{Context, Obstacle};
use crate::proc_file::{ProcFile, list_thread_ids};
use crate::timers::Timers;

/// The indexes of `si_signo`, `si_code`, `si_timerid` and `si_overrun` in a [`SignalInformation`].
const NUMBER_INDEX: usize = 0;
const CODE_INDEX: usize = 2;
const TIMER_ID_INDEX: usize = 4;
const OVERRUN_INDEX: usize = 5;
/// That of `si_pid`, for a signal from a process.
const SENDER_INDEX: usize = 4;

/// The default action of these does not end the process.
const HARMLESS_SIGNALS: [i32; 8] = {
    use libc::{SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH};
    [SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH]
};
/// The handlers of these print a backtrace and end the process.
const CRASH_SIGNALS: [i32; 5] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGABRT, libc::SIGILL, libc::SIGFPE];

/// The kernel's `siginfo_t`.
#[repr(transparent)]
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct SignalInformation([i32; 32]);

impl SignalInformation {
    fn dequeue(signal: i32) -> Option<Self> {
        let (mut information, mask) = (Self::default(), 1u64 << (signal - 1));
        let timeout = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        let (mask, timeout) = (&raw const mask as usize, &raw const timeout as usize);
        let arguments = [mask, &raw mut information as usize, timeout, size_of::<u64>()];
        // SAFETY: the kernel writes only to `information`.
        (unsafe { invoke(libc::SYS_rt_sigtimedwait, arguments) } > 0).then_some(information)
    }

    fn enqueue(&self) -> io::Result<()> {
        // The signal goes to the process. Only with its own id may a thread name any sender.
        let (thread_id, signal) = (get_thread_id() as usize, self.0[NUMBER_INDEX] as usize);
        let arguments = [thread_id, signal, &raw const *self as usize];
        // SAFETY: the kernel only reads `self`.
        check_result(unsafe { invoke(libc::SYS_rt_sigqueueinfo, arguments) }).map(drop)
    }

    /// Returns whether another process has sent the signal, and it ends this one unless the program blocks it.
    fn may_be_fatal(&self) -> bool {
        let signal = self.0[NUMBER_INDEX];
        [libc::SI_USER, libc::SI_QUEUE].contains(&self.0[CODE_INDEX])
            && self.0[SENDER_INDEX] != get_process_id()
            && match SignalAction::read(signal).handler {
                libc::SIG_DFL => !HARMLESS_SIGNALS.contains(&signal),
                libc::SIG_IGN => false,
                _ => CRASH_SIGNALS.contains(&signal),
            }
    }

    fn get_timer_id(&self) -> Option<i32> {
        (self.0[CODE_INDEX] == libc::SI_TIMER).then_some(self.0[TIMER_ID_INDEX])
    }
}

/// Removes `signal` if it is pending.
pub fn discard_signal(signal: i32) {
    SignalInformation::dequeue(signal);
}

/// The timers and the pending signals of one instant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignalSources {
    timers: Timers,
    /// Signals with the same number are in the order of their delivery.
    signals: Vec<SignalInformation>,
}

impl SignalSources {
    /// All signals must be blocked in all threads.
    pub fn capture(lower_timer_ids: &[i32]) -> Result<Self, Obstacle> {
        check_thread_signals()?;
        let mut sources = Self { timers: Timers::capture(lower_timer_ids)?, signals: Vec::new() };
        // The signal of a timer that expires between the two reads would be saved twice, or never.
        let result = loop {
            let armed_count = sources.timers.count_armed();
            sources.dequeue_signals();
            match sources.timers.update_schedules() {
                Ok(()) if sources.timers.count_armed() < armed_count => {}
                result => break result,
            }
        };
        sources.enqueue_signals().context("queue its pending signals again")?;
        result.context("read its timers")?;
        Ok(sources)
    }

    fn compute_fatal_mask(&self) -> u64 {
        let signals = self.signals.iter().filter(|signal| signal.may_be_fatal());
        signals.fold(0, |mask, signal| mask | 1 << (signal.0[NUMBER_INDEX] - 1))
    }

    /// Refuses an image whose restores could all die of a pending signal that is not among `blocked_signals`.
    pub fn check_fatal_signals(self, blocked_signals: u64) -> Result<Self, Obstacle> {
        match self.compute_fatal_mask() & !blocked_signals {
            0 => Ok(self),
            mask => {
                let signal = mask.trailing_zeros() + 1;
                Err(Obstacle::transient(format!("has signal {signal} pending, which can end it")))
            }
        }
    }

    /// The same for a rank, whose masks the cut does not know. A rank that lives until its next cut blocks the
    /// signal, so each number refuses one cut.
    pub fn check_new_fatal_signals(self) -> Result<Self, Obstacle> {
        static SURVIVED_SIGNALS: AtomicU64 = AtomicU64::new(0);
        let survived_signals = SURVIVED_SIGNALS.fetch_or(self.compute_fatal_mask(), Relaxed);
        self.check_fatal_signals(survived_signals)
    }

    /// All signals must be blocked in all threads.
    pub fn restore(&self) -> Result<(), crate::Error> {
        self.timers.restore()?;
        self.enqueue_signals().context("queue the pending signals")
    }

    fn dequeue_signals(&mut self) {
        let mut mask = 0u64;
        // SAFETY: the kernel writes only to `mask`.
        unsafe { invoke(libc::SYS_rt_sigpending, [&raw mut mask as usize, size_of::<u64>()]) };
        let is_pending = |&signal: &i32| mask >> (signal - 1) & 1 == 1;
        for signal in SIGNALS.filter(is_pending).filter(|&signal| signal != SUSPENSION_SIGNAL) {
            while let Some(information) = SignalInformation::dequeue(signal) {
                let is_same_source = |earlier: &&mut SignalInformation| {
                    earlier.0[NUMBER_INDEX] == signal
                        && earlier.get_timer_id() == information.get_timer_id()
                        && (signal < 32 || information.get_timer_id().is_some())
                };
                // A periodic timer can expire faster than this loop runs.
                let Some(earlier) = self.signals.iter_mut().find(is_same_source) else {
                    self.signals.push(information);
                    continue;
                };
                if information.get_timer_id().is_some() {
                    let count = information.0[OVERRUN_INDEX].saturating_add(1);
                    earlier.0[OVERRUN_INDEX] = earlier.0[OVERRUN_INDEX].saturating_add(count);
                }
                break;
            }
        }
    }

    fn enqueue_signals(&self) -> io::Result<()> {
        for information in &self.signals {
            // A periodic timer must send its own signal, or its next expiry would add a second one.
            let overrun_count = information.0[OVERRUN_INDEX] as u32;
            match information.get_timer_id() {
                Some(id) if self.timers.repeat_expiries(id, overrun_count + 1)? => {}
                _ => information.enqueue()?,
            }
        }
        Ok(())
    }
}

fn check_thread_signals() -> Result<(), Obstacle> {
    let action = "read its pending signals";
    let mut mask = 0;
    for thread_id in list_thread_ids().context(action)? {
        // A thread of MPI can exit at any time.
        if let Ok(status) = ProcFile::read(format!("/proc/self/task/{thread_id}/status")) {
            mask |= status.get_number("SigPnd", 16).context(action)?;
        }
    }
    match mask & !(1 << (SUSPENSION_SIGNAL - 1)) {
        0 => Ok(()),
        mask => {
            let signal = mask.trailing_zeros() + 1;
            Err(Obstacle::transient(format!("has signal {signal} pending for one thread")))
        }
    }
}
