//! Orders each signal from the supervisor before or after the image of a rank.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;

const OPEN: u8 = 0;
const SENDING: u8 = 1;
const CLOSED: u8 = 2;

/// A lock in shared memory. The rank holds it from before it reads its pending signals.
#[repr(transparent)]
#[derive(Debug, Default)]
pub struct SignalGate(AtomicU8);

impl SignalGate {
    /// For the rank: waits for a signal that is being sent.
    pub fn close(&self) {
        while self.0.compare_exchange(OPEN, CLOSED, SeqCst, SeqCst) == Err(SENDING) {
            rustix::thread::sched_yield();
        }
    }

    /// For the rank. It has no effect in a restored process, whose gate is a new one.
    pub fn open(&self) {
        let _ = self.0.compare_exchange(CLOSED, OPEN, SeqCst, SeqCst);
    }

    pub fn is_closed(&self) -> bool {
        self.0.load(SeqCst) == CLOSED
    }

    /// For the supervisor: returns whether it has called `send_signal`.
    pub fn run_if_open(&self, send_signal: impl FnOnce()) -> bool {
        let is_open = self.0.compare_exchange(OPEN, SENDING, SeqCst, SeqCst).is_ok();
        if is_open {
            send_signal();
            self.0.store(OPEN, SeqCst);
        }
        is_open
    }
}
