//! The periodic work of the control thread. No timer here wakes it: each expires at the wake-up that is nearest
//! to its deadline, which in an idle job is a heartbeat that reaches all nodes at once. See journal/idle-agents.md.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;

use crate::signal_clock::read_job_time;

const MAX_BACKOFF_DELAY: Duration = Duration::from_secs(3600);
/// Shorter delays would make the event loop spin.
const MIN_ALARM_DELAY: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
pub(crate) enum Timer {
    /// Decides whether the ports need a probe for packet loss.
    PortProbe,
    /// Lists the ports although nothing indicates a change.
    PortList,
    /// Decides whether the staging directory needs a probe, and checks that the last one has returned.
    MountProbe,
    /// Closes a control connection that has carried nothing.
    UnusedConnection,
}

impl Timer {
    fn get_period(self, failure_timeout: Duration) -> Duration {
        match self {
            Self::PortProbe => failure_timeout / 2,
            Self::MountProbe => failure_timeout,
            Self::UnusedConnection => 8 * failure_timeout,
            Self::PortList => 15 * failure_timeout,
        }
    }
}

#[derive(Clone)]
pub(crate) struct Timers {
    failure_timeout: Duration,
    /// By deadline. Dropping a sender ends its wait.
    waits: Arc<Mutex<BTreeMap<Instant, Vec<oneshot::Sender<()>>>>>,
}

impl Timers {
    pub fn new(failure_timeout: Duration) -> Self {
        Self { failure_timeout, waits: Arc::default() }
    }

    /// Waits for one period of `timer`, give or take half of the time between two wake-ups.
    pub fn wait_for_period(&self, timer: Timer) -> impl Future<Output = ()> + use<> {
        let deadline = Instant::now() + timer.get_period(self.failure_timeout);
        let (sender, expiry) = oneshot::channel();
        self.waits.lock().expect("no holder panics").entry(deadline).or_default().push(sender);
        async { _ = expiry.await }
    }

    /// For the event loop, before it sleeps for at most `delay`.
    pub fn expire_timers(&self, delay: Duration) {
        let mut waits = self.waits.lock().expect("no holder panics");
        *waits = waits.split_off(&(Instant::now() + delay / 2));
    }
}

/// Spaces out the samples of something that changes mostly at its start.
#[derive(Debug)]
pub(crate) struct Backoff {
    started_at: Instant,
    due_at: Instant,
}

impl Backoff {
    pub fn new(now: Instant) -> Self {
        Self { started_at: now, due_at: now }
    }

    /// Returns whether a sample is due. The next one is then due after half of the age.
    pub fn take_due(&mut self, now: Instant) -> bool {
        let is_due = now >= self.due_at;
        if is_due {
            self.due_at = now + ((now - self.started_at) / 2).min(MAX_BACKOFF_DELAY);
        }
        is_due
    }
}

/// Divides the job's time into periods of `spacing`, which are the same on all nodes. Returns the index of the
/// current one, and its start.
pub(crate) fn find_job_period(spacing: Duration) -> (u64, Instant) {
    let (job_time, spacing) = (read_job_time().as_nanos(), spacing.as_nanos().max(1));
    (
        (job_time / spacing) as u64,
        Instant::now() - Duration::from_nanos((job_time % spacing) as u64),
    )
}

/// A timeout that wakes its thread once. One of tokio wakes the thread early, whenever it moves to a finer level of its wheel.
pub(crate) struct Alarm(AsyncFd<OwnedFd>);

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(
            TimerfdClockId::Monotonic,
            TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK,
        )?;
        // SAFETY: the `AsyncFd` owns the descriptor, which nothing else closes or replaces.
        Ok(Self(unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?))
    }

    /// It can be cancelled.
    pub async fn wait_for_delay(&self, delay: Duration) -> io::Result<()> {
        let it_value = Timespec::try_from(delay.max(MIN_ALARM_DELAY)).map_err(io::Error::other)?;
        // This also discards an earlier expiry.
        timerfd_settime(
            &self.0,
            TimerfdTimerFlags::empty(),
            &Itimerspec { it_interval: Timespec::default(), it_value },
        )?;
        let read_expiry =
            |timer: &OwnedFd| Ok(rustix::io::read(timer, &mut [0; size_of::<u64>()])?);
        self.0.async_io(Interest::READABLE, read_expiry).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn backoff_takes_few_samples() {
        let start = Instant::now();
        let mut backoff = Backoff::new(start);
        let seconds =
            (0..100).filter(|&seconds| backoff.take_due(start + Duration::from_secs(seconds)));
        assert_eq!(Vec::from_iter(seconds), [0, 1, 2, 3, 5, 8, 12, 18, 27, 41, 62, 93]);
    }

    #[test]
    fn timer_expires_at_the_nearest_wakeup() {
        let hour = Duration::from_secs(3600);
        let timers = Timers::new(hour);
        let mut wait = Box::pin(timers.wait_for_period(Timer::MountProbe));
        timers.expire_timers(hour * 3 / 2);
        assert!((&mut wait).now_or_never().is_none());
        timers.expire_timers(hour * 5 / 2);
        assert!(wait.now_or_never().is_some());
    }
}
