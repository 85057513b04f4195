//! Interval timers, which include `alarm`, and the timers of `timer_create`.

use std::io;
use std::mem::zeroed;
use std::ptr::null_mut;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::error::{Context, Error, Obstacle, check_result};
use crate::proc_file::{ProcFile, parse_number};

/// The kernel numbers timers consecutively, so a restore creates and deletes all lower numbers.
const MAX_TIMER_ID: i32 = 1 << 20;
/// How many ids are probed where the kernel has no `/proc/self/timers`.
const PROBED_ID_COUNT: i32 = 64;
/// How the kernel reports `CLOCK_PROCESS_CPUTIME_ID`.
const OWN_PROCESS_CLOCK: i32 = -6;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Schedule {
    /// Zero if the timer is not armed.
    pub remaining: Duration,
    pub interval: Duration,
}

impl Schedule {
    pub fn from_specification(specification: libc::itimerspec) -> Self {
        let convert = |time: libc::timespec| Duration::new(time.tv_sec as u64, time.tv_nsec as u32);
        Self {
            remaining: convert(specification.it_value),
            interval: convert(specification.it_interval),
        }
    }

    pub fn to_specification(self) -> libc::itimerspec {
        let convert = |time: Duration| libc::timespec {
            tv_sec: time.as_secs() as i64,
            tv_nsec: time.subsec_nanos().into(),
        };
        libc::itimerspec { it_value: convert(self.remaining), it_interval: convert(self.interval) }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct PosixTimer {
    id: i32,
    clock: i32,
    /// `None` for `SIGEV_NONE`.
    signal: Option<i32>,
    value: u64,
    schedule: Schedule,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timers {
    /// `ITIMER_REAL`, `ITIMER_VIRTUAL` and `ITIMER_PROF`.
    interval_timers: Vec<Schedule>,
    /// In the order of their ids.
    posix_timers: Vec<PosixTimer>,
}

impl Timers {
    pub fn capture(lower_ids: &[i32]) -> Result<Self, Obstacle> {
        let interval_timers = (0..3).map(read_interval_timer).collect::<io::Result<_>>();
        let interval_timers = interval_timers.context("read its interval timers")?;
        Ok(Self { interval_timers, posix_timers: capture_posix_timers(lower_ids)? })
    }

    /// Reads the schedules again.
    pub fn update_schedules(&mut self) -> io::Result<()> {
        for (kind, schedule) in (0..).zip(&mut self.interval_timers) {
            *schedule = read_interval_timer(kind)?;
        }
        for timer in &mut self.posix_timers {
            timer.schedule = read_posix_schedule(timer.id)?;
        }
        Ok(())
    }

    pub fn count_armed(&self) -> usize {
        let posix_schedules = self.posix_timers.iter().map(|timer| &timer.schedule);
        let schedules = self.interval_timers.iter().chain(posix_schedules);
        schedules.filter(|schedule| !schedule.remaining.is_zero()).count()
    }

    /// Moves the next expiry of the periodic timer `id` back by `count` periods, so that it signals
    /// them at once and keeps its phase. Returns `false` if there is no such timer.
    pub fn repeat_expiries(&self, id: i32, count: u32) -> io::Result<bool> {
        let Some(timer) = self.posix_timers.iter().find(|timer| timer.id == id) else {
            return Ok(false);
        };
        let Schedule { remaining, interval } = timer.schedule;
        if remaining.is_zero() || remaining > interval {
            return Ok(false);
        }
        let mut now = Schedule::default().to_specification();
        // SAFETY: the call writes only to `now`.
        check_result(unsafe { libc::clock_gettime(timer.clock, &mut now.it_value) })?;
        let next_expiry = Schedule::from_specification(now).remaining + remaining;
        // A time of zero would disarm the timer.
        let expiry =
            next_expiry.saturating_sub(interval.saturating_mul(count)).max(Duration::from_nanos(1));
        write_posix_schedule(id, libc::TIMER_ABSTIME, Schedule { remaining: expiry, interval })?;
        Ok(true)
    }

    pub fn restore(&self) -> Result<(), Error> {
        for timer in &self.posix_timers {
            timer.restore().context(format_args!("create timer {}", timer.id))?;
        }
        for (kind, &schedule) in (0..).zip(&self.interval_timers) {
            write_interval_timer(kind, schedule).context("set an interval timer")?;
        }
        Ok(())
    }
}

fn read_interval_timer(kind: i32) -> io::Result<Schedule> {
    // SAFETY: zeros are a valid `itimerval`, and the call writes only to it.
    let timer = unsafe {
        let mut timer: libc::itimerval = zeroed();
        check_result(libc::syscall(libc::SYS_getitimer, kind, &raw mut timer))?;
        timer
    };
    let convert =
        |time: libc::timeval| Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000);
    let (remaining, interval) = (convert(timer.it_value), convert(timer.it_interval));
    // The kernel arms a periodic `ITIMER_REAL` again only when it delivers the signal. A CPU
    // timer has no remainder only if it is disarmed, and then keeps its interval.
    let is_expired = kind == libc::ITIMER_REAL && remaining.is_zero();
    Ok(Schedule { remaining: if is_expired { interval } else { remaining }, interval })
}

fn write_interval_timer(kind: i32, schedule: Schedule) -> io::Result<()> {
    let convert = |time: Duration| libc::timeval {
        tv_sec: time.as_secs() as i64,
        tv_usec: time.subsec_micros().into(),
    };
    let (it_value, it_interval) = (convert(schedule.remaining), convert(schedule.interval));
    let timer = libc::itimerval { it_value, it_interval };
    // SAFETY: the call only reads `timer`.
    let result = unsafe { libc::syscall(libc::SYS_setitimer, kind, &raw const timer, 0usize) };
    check_result(result).map(drop)
}

fn read_posix_schedule(id: i32) -> io::Result<Schedule> {
    let mut specification = Schedule::default().to_specification();
    // SAFETY: the call writes only to `specification`.
    check_result(unsafe { libc::syscall(libc::SYS_timer_gettime, id, &raw mut specification) })?;
    Ok(Schedule::from_specification(specification))
}

fn write_posix_schedule(id: i32, flags: i32, schedule: Schedule) -> io::Result<()> {
    let specification = schedule.to_specification();
    let (new, old) = (&raw const specification, null_mut::<libc::itimerspec>());
    // SAFETY: the call only reads `specification`.
    check_result(unsafe { libc::syscall(libc::SYS_timer_settime, id, flags, new, old) }).map(drop)
}

pub fn list_timer_ids() -> Vec<i32> {
    match ProcFile::read("/proc/self/timers") {
        Ok(list) => list.list_values("ID").filter_map(|id| id.parse().ok()).collect(),
        Err(_) => (0..PROBED_ID_COUNT).filter(|&id| read_posix_schedule(id).is_ok()).collect(),
    }
}

fn capture_posix_timers(lower_ids: &[i32]) -> Result<Vec<PosixTimer>, Obstacle> {
    if list_timer_ids().iter().all(|id| lower_ids.contains(id)) {
        return Ok(Vec::new());
    }
    let refuse_timer = |kind| Obstacle::permanent(format!("has a timer of timer_create {kind}"));
    let list = ProcFile::read("/proc/self/timers")
        .map_err(|_| refuse_timer("that this kernel does not list in /proc/self/timers"))?;
    let entries = (list.list_values("ID").zip(list.list_values("signal")))
        .zip(list.list_values("notify").zip(list.list_values("ClockID")));
    let mut timers = Vec::new();
    for ((id, signal), (notification, clock)) in entries {
        let action = "read its timers";
        let id = parse_number(Some(id), 10).context(action)? as i32;
        let clock: i32 = clock.parse().map_err(io::Error::other).context(action)?;
        if lower_ids.contains(&id) {
            continue;
        } else if notification.contains("/tid.") || clock < 0 && clock != OWN_PROCESS_CLOCK {
            return Err(refuse_timer("that notifies or measures a thread, as SIGEV_THREAD does"));
        } else if id > MAX_TIMER_ID || !lower_ids.is_empty() {
            return Err(refuse_timer("whose id a new process cannot obtain"));
        }
        let mut fields = signal.split('/');
        let signal = parse_number(fields.next(), 10).context(action)? as i32;
        timers.push(PosixTimer {
            id,
            clock,
            signal: (!notification.starts_with("none")).then_some(signal),
            value: parse_number(fields.next(), 16).context(action)?,
            schedule: read_posix_schedule(id).context(action)?,
        });
    }
    timers.sort_by_key(|timer| timer.id);
    Ok(timers)
}

impl PosixTimer {
    fn restore(&self) -> io::Result<()> {
        // SAFETY: zeros are a valid `sigevent`.
        let mut event: libc::sigevent = unsafe { zeroed() };
        event.sigev_notify = self.signal.map_or(libc::SIGEV_NONE, |_| libc::SIGEV_SIGNAL);
        event.sigev_signo = self.signal.unwrap_or(0);
        event.sigev_value.sival_ptr = self.value as _;
        let mut id = -1;
        // SAFETY: the calls read `event`, and write `id`.
        unsafe {
            while id < self.id {
                libc::syscall(libc::SYS_timer_delete, id);
                let number = libc::SYS_timer_create;
                check_result(libc::syscall(number, self.clock, &raw const event, &raw mut id))?;
            }
        }
        if id != self.id {
            return Err(io::Error::other(format!("the next free id is {id}")));
        }
        write_posix_schedule(id, 0, self.schedule)
    }
}
