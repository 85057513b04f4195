//! Suspends a rank whose agent has been silent for so long that a successor may be running.
//!
//! The rank waits inside a call of MPI or a checkpoint call, which may take any time. Unlike SIGSTOP, that
//! has no effect that the program can observe, so it needs no rollback. See journal/rank-lease.md.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::thread::nanosleep;
use rustix::time::{ClockId, Timespec, clock_gettime};

#[repr(C)]
#[derive(Debug, Default)]
pub struct Lease {
    /// On the clock of [`Lease::read_clock`], or 0 if the agent grants no leases.
    deadline_nanoseconds: AtomicU64,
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

    /// Makes the lease expire after `duration`.
    pub fn renew_for(&self, duration: Duration) {
        let deadline = Self::read_clock().saturating_add(duration).as_nanos();
        self.deadline_nanoseconds.store(deadline.try_into().unwrap_or(u64::MAX), Relaxed);
    }

    pub fn copy_deadline(&self, source: &Self) {
        self.deadline_nanoseconds.store(source.deadline_nanoseconds.load(Relaxed), Relaxed);
    }

    /// Returns `None` if the agent grants no leases.
    pub fn get_deadline(&self) -> Option<Duration> {
        Some(Duration::from_nanos(self.deadline_nanoseconds.load(Relaxed)))
            .filter(|deadline| !deadline.is_zero())
    }

    #[inline]
    pub fn has_expired(&self, now: Duration) -> bool {
        (1..=now.as_nanos() as u64).contains(&self.deadline_nanoseconds.load(Relaxed))
    }

    /// For a rank with regions.
    #[inline]
    pub fn wait_until_valid(&self) {
        while self.has_expired(Self::read_clock()) {
            let _ = nanosleep(&Self::POLL_INTERVAL);
        }
    }
}
