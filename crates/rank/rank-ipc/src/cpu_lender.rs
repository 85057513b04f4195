//! Lends the CPU of a rank that waits in MPI to a *helper* thread of its agent, in short *grants*. The helper
//! encodes a checkpoint meanwhile. See journal/encoding-in-waits.md.
//!
//! The rank's side uses no libc and no thread-local storage, so both halves of an image can call it. Nothing
//! here affects a result, and a rank never waits for more than `GRANT_TIMEOUT`.

use std::arch::x86_64::__rdtscp;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::Duration;

use rustix::thread::futex::{self, Flags, Timespec};

// The values of `CpuLender::owner`.
const NO_HELPER: u32 = 0;
const RANK_RUNS: u32 = 1;
const HELPER_RUNS: u32 = 2;
const CLOSED: u32 = 3;

/// Of the time-stamp counter, which runs at 2 to 3.5 GHz. No limit below needs more accuracy.
const TICKS_PER_MICROSECOND: u64 = 2600;
/// A shorter wait is for the latency of a message, and a grant would delay the program.
const MIN_IDLE_TICKS: u64 = 1000 * TICKS_PER_MICROSECOND;
/// A *phase* is a computation of at least this length. Its imbalance shows in the next waits.
const MIN_PHASE_TICKS: u64 = 1500 * TICKS_PER_MICROSECOND;
const PHASE_WAIT_COUNT: u32 = 2;
/// Replaces `MIN_IDLE_TICKS` in those waits.
const MIN_PHASE_IDLE_TICKS: u64 = 50 * TICKS_PER_MICROSECOND;
/// A longer poll has sent or received something.
const MAX_IDLE_POLL_TICKS: u64 = 8 * TICKS_PER_MICROSECOND;
/// A rank polls MPI this often between two grants.
const MIN_POLL_COUNT: u32 = 3;
/// A grant lasts for this fraction of the idle time, within the two limits.
const GRANT_DIVISOR: u64 = 32;
const MIN_GRANT_MICROSECONDS: u64 = 20;
const MAX_GRANT_MICROSECONDS: u64 = 100;
/// The pause after a grant in which the helper has found no work.
const EMPTY_GRANT_PAUSE_TICKS: u64 = 150 * TICKS_PER_MICROSECOND;
/// Longer than a scheduler tick, so that the wait does not reprogram the CPU's timer.
const GRANT_TIMEOUT: Timespec = Timespec { tv_sec: 0, tv_nsec: 20_000_000 };
/// Linux keeps the CPU's number in these bits of `IA32_TSC_AUX`.
const CPU_MASK: u32 = 0xfff;

#[derive(Clone, Copy, Debug)]
pub struct Grant {
    pub cpu: usize,
    pub duration: Duration,
}

/// Times are in ticks of the time-stamp counter. Only the rank's main thread uses those.
#[repr(C)]
#[derive(Debug, Default)]
pub struct CpuLender {
    owner: AtomicU32,
    is_requested: AtomicBool,
    was_grant_empty: AtomicBool,
    /// Whether the rank is in a wait that has begun since the request.
    is_waiting: AtomicBool,
    /// Whether that wait is a loop of the wrappers, and no blocking call of the library.
    is_polling: AtomicBool,
    grant_cpu: AtomicU32,
    grant_microseconds: AtomicU32,
    /// Since the last grant or activity.
    poll_count: AtomicU32,
    /// The waits that have ended since the last phase.
    wait_count: AtomicU32,
    wait_ended_at: AtomicU64,
    polled_at: AtomicU64,
    active_at: AtomicU64,
    paused_until: AtomicU64,
}

/// Returns the time-stamp counter and the current CPU.
fn read_ticks() -> (u64, u32) {
    let mut auxiliary = 0;
    // SAFETY: the instruction writes only `auxiliary`.
    let ticks = unsafe { __rdtscp(&mut auxiliary) };
    (ticks, auxiliary & CPU_MASK)
}

/// The rank's side.
impl CpuLender {
    /// Follows an unsuccessful poll in a loop of the wrappers, or precedes a blocking call.
    #[inline]
    pub fn continue_wait(&self) {
        if self.is_requested.load(Relaxed) {
            self.record_wait();
        }
    }

    /// For the library's progress loop.
    #[inline]
    pub fn continue_blocking_call(&self) {
        if self.is_waiting.load(Relaxed)
            && !self.is_polling.load(Relaxed)
            && self.is_requested.load(Relaxed)
        {
            self.offer_cpu();
        }
    }

    #[inline]
    pub fn end_wait(&self) {
        if self.is_waiting.load(Relaxed) {
            self.record_end(read_ticks().0);
        }
    }

    #[cold]
    fn record_wait(&self) {
        if self.is_waiting.load(Relaxed) {
            self.is_polling.store(true, Relaxed);
            self.offer_cpu();
        } else {
            self.record_start(read_ticks().0);
        }
    }

    fn record_start(&self, now: u64) {
        self.is_waiting.store(true, Relaxed);
        self.is_polling.store(false, Relaxed);
        self.polled_at.store(now, Relaxed);
        self.active_at.store(now, Relaxed);
        self.poll_count.store(0, Relaxed);
        if now.saturating_sub(self.wait_ended_at.load(Relaxed)) >= MIN_PHASE_TICKS {
            self.wait_count.store(0, Relaxed);
        }
    }

    fn record_end(&self, now: u64) {
        self.is_waiting.store(false, Relaxed);
        self.wait_ended_at.store(now, Relaxed);
        self.wait_count.store(self.wait_count.load(Relaxed).saturating_add(1), Relaxed);
    }

    /// Returns the microseconds of the grant that is due after this poll.
    fn record_poll(&self, now: u64) -> Option<u64> {
        let is_active = now.saturating_sub(self.polled_at.load(Relaxed)) > MAX_IDLE_POLL_TICKS;
        let poll_count =
            if is_active { 0 } else { self.poll_count.load(Relaxed).saturating_add(1) };
        self.polled_at.store(now, Relaxed);
        self.poll_count.store(poll_count, Relaxed);
        if is_active {
            self.active_at.store(now, Relaxed);
        }
        let follows_phase = self.wait_count.load(Relaxed) < PHASE_WAIT_COUNT;
        let idle_ticks = now.saturating_sub(self.active_at.load(Relaxed));
        let is_due = poll_count >= MIN_POLL_COUNT
            && now >= self.paused_until.load(Relaxed)
            && idle_ticks >= if follows_phase { MIN_PHASE_IDLE_TICKS } else { MIN_IDLE_TICKS };
        let microseconds = idle_ticks / (GRANT_DIVISOR * TICKS_PER_MICROSECOND);
        is_due.then(|| microseconds.clamp(MIN_GRANT_MICROSECONDS, MAX_GRANT_MICROSECONDS))
    }

    #[cold]
    fn offer_cpu(&self) {
        let (now, cpu) = read_ticks();
        let Some(microseconds) = self.record_poll(now) else { return };
        self.grant_cpu.store(cpu, Relaxed);
        self.grant_microseconds.store(microseconds as u32, Relaxed);
        if self.owner.compare_exchange(RANK_RUNS, HELPER_RUNS, Release, Relaxed).is_err() {
            return;
        }
        self.wake_other_side();
        if self.owner.load(Acquire) == HELPER_RUNS {
            // After a signal or the timeout, the rank continues beside the helper.
            let _ = futex::wait(&self.owner, Flags::empty(), HELPER_RUNS, Some(&GRANT_TIMEOUT));
        }
        let (now, _) = read_ticks();
        self.polled_at.store(now, Relaxed);
        self.poll_count.store(0, Relaxed);
        if self.was_grant_empty.load(Relaxed) {
            self.paused_until.store(now + EMPTY_GRANT_PAUSE_TICKS, Relaxed);
        }
    }

    fn wake_other_side(&self) {
        let _ = futex::wake(&self.owner, Flags::empty(), 2);
    }
}

/// The agent's side.
impl CpuLender {
    /// Returns whether the caller has become the only helper of this rank, until `close`.
    pub fn claim_helper(&self) -> bool {
        self.owner.compare_exchange(NO_HELPER, RANK_RUNS, Relaxed, Relaxed).is_ok()
    }

    pub fn set_requested(&self, is_requested: bool) {
        self.is_requested.store(is_requested, Relaxed);
    }

    /// Releases the rank, and ends its helper.
    pub fn close(&self) {
        self.owner.store(CLOSED, Release);
        self.wake_other_side();
    }

    /// Returns `None` once the helper must end.
    pub fn wait_for_grant(&self) -> Option<Grant> {
        loop {
            match self.owner.load(Acquire) {
                RANK_RUNS => _ = futex::wait(&self.owner, Flags::empty(), RANK_RUNS, None),
                HELPER_RUNS => break,
                _ => return None,
            }
        }
        let microseconds = MAX_GRANT_MICROSECONDS.min(self.grant_microseconds.load(Relaxed).into());
        Some(Grant {
            cpu: self.grant_cpu.load(Relaxed) as usize,
            duration: Duration::from_micros(microseconds),
        })
    }

    pub fn end_grant(&self, has_worked: bool) {
        self.was_grant_empty.store(!has_worked, Relaxed);
        let _ = self.owner.compare_exchange(HELPER_RUNS, RANK_RUNS, Release, Relaxed);
        self.wake_other_side();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Computes for `phase_microseconds`, and then polls once per `poll_microseconds` for 2 ms. Returns the
    /// microseconds until the first grant is due.
    fn run_wait(
        lender: &CpuLender,
        phase_microseconds: u64,
        poll_microseconds: usize,
    ) -> Option<u64> {
        let start = lender.wait_ended_at.load(Relaxed) + phase_microseconds * TICKS_PER_MICROSECOND;
        let get_time = |microseconds| start + microseconds * TICKS_PER_MICROSECOND;
        lender.record_start(start);
        let delay = (0..2000)
            .step_by(poll_microseconds)
            .find(|&it| lender.record_poll(get_time(it)).is_some());
        lender.record_end(get_time(2000));
        delay
    }

    #[test]
    fn only_the_first_waits_after_a_phase_lend_early() {
        let lender = CpuLender::default();
        let delays = [2000, 100, 100, 1400, 1500].map(|phase| run_wait(&lender, phase, 1));
        assert_eq!(delays, [50, 50, 1000, 1000, 50].map(Some));
    }

    #[test]
    fn rank_that_transfers_a_message_lends_nothing() {
        assert_eq!(run_wait(&CpuLender::default(), 2000, 10), None);
    }

    #[test]
    fn rank_continues_if_its_helper_never_returns_the_cpu() {
        let lender = CpuLender::default();
        assert!(lender.claim_helper() && !lender.claim_helper());
        lender.set_requested(true);
        while lender.owner.load(Relaxed) == RANK_RUNS {
            lender.continue_wait();
        }
        (0..1000).for_each(|_| lender.continue_wait());
        assert!(lender.wait_for_grant().is_some());
        lender.close();
        lender.end_grant(true);
        assert!(lender.wait_for_grant().is_none());
    }
}
