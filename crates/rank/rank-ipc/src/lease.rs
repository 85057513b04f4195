//! Suspends a rank whose agent has been silent for so long that a successor may be running.
//!
//! The rank waits inside a call of MPI or a checkpoint call, which may take any time. Unlike SIGSTOP, that
//! has no effect that the program can observe, so it needs no rollback. See journal/rank-lease.md.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::time::{Duration, Instant};

use rustix::thread::nanosleep;
use rustix::time::{ClockId, Timespec, clock_gettime};

#[repr(C)]
#[derive(Debug, Default)]
pub struct Lease {
    /// On the clock of [`Lease::read_clock`], or 0 if the agent grants no leases.
    deadline_nanoseconds: AtomicU64,
    /// On the same clock. An earlier time shows that the clock has stepped back.
    granted_nanoseconds: AtomicU64,
}

impl Lease {
    /// How often a suspended rank looks for a renewal.
    pub const POLL_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };

    /// Returns `CLOCK_REALTIME_COARSE`, which needs no system call. Unlike the monotonic clocks, it is
    /// the same in all time namespaces. The next renewal corrects for a step of it.
    #[inline]
    pub fn read_clock() -> Duration {
        let time = clock_gettime(ClockId::RealtimeCoarse);
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }

    pub fn renew_until(&self, deadline: Instant) {
        // In this order, a pause between the two readings shortens the lease.
        let now = Self::read_clock();
        let deadline = (now + deadline.saturating_duration_since(Instant::now())).as_nanos();
        self.granted_nanoseconds.store(now.as_nanos() as u64, Relaxed);
        self.deadline_nanoseconds.store(deadline.try_into().unwrap_or(u64::MAX), Relaxed);
    }

    pub fn copy_deadline(&self, source: &Self) {
        self.granted_nanoseconds.store(source.granted_nanoseconds.load(Relaxed), Relaxed);
        self.deadline_nanoseconds.store(source.deadline_nanoseconds.load(Relaxed), Relaxed);
    }

    /// Returns `None` if the agent grants no leases.
    pub fn get_deadline(&self) -> Option<Duration> {
        Some(Duration::from_nanos(self.deadline_nanoseconds.load(Relaxed)))
            .filter(|deadline| !deadline.is_zero())
    }

    /// A clock that has stepped back ends the lease until the next renewal.
    #[inline]
    pub fn has_expired(&self, read_clock: impl FnOnce() -> Duration) -> bool {
        // A renewal after the reading of the clock must not look like a step.
        let granted_at = self.granted_nanoseconds.load(Acquire);
        let now = read_clock().as_nanos() as u64;
        if now < granted_at {
            self.deadline_nanoseconds.store(1, Relaxed);
        }
        (1..=now).contains(&self.deadline_nanoseconds.load(Relaxed))
    }

    /// For a rank with regions.
    #[inline]
    pub fn wait_until_valid(&self) {
        while self.has_expired(Self::read_clock) {
            let _ = nanosleep(&Self::POLL_INTERVAL);
        }
    }
}
