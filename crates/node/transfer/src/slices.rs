//! Runs a lane in short slices that begin at the same times on all CPUs of all nodes.
//!
//! Every step of a coupled program waits for its most delayed rank. If all ranks are interrupted
//! together and equally long, the program loses the time of one lane, and not the sum of many.
//! The clock decides only when a lane runs, never what it computes.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Mutex, MutexGuard};
use std::task::Poll;
use std::time::{Duration, Instant};

use crate::clock::JobClock;
use crate::pacing::{LanePacing, SliceSchedule};

/// The time limit of a slice, relative to the mean time of the recent ones. The limit moves the
/// rest of a long slice into the next short one, which evens out the lanes.
const TIME_LIMIT_FACTOR: f64 = 1.1;
/// The mean covers about this many slices.
const MEAN_SLICE_COUNT: u32 = 32;
/// The least time limit, as a fraction of the greatest.
const MIN_TIME_FRACTION: f64 = 0.25;
/// A thread that has missed this many slices in a row makes up for them. Linux 6.6 to 6.11 lets a
/// waking thread wait for some milliseconds.
const MIN_MISSED_SLICE_COUNT: u32 = 2;
const MAX_MISSED_SLICE_COUNT: u32 = 7;

/// What a lane sends. Results take precedence, or the inputs would run ahead until every socket
/// buffer is full.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Traffic {
    Inputs,
    Results,
}

pub struct Slicer {
    pacing: LanePacing,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    slice_index: u64,
    /// `None` is no limit.
    deadline: Option<Instant>,
    /// That of the current slice; `None` on a node that only receives.
    quota_bytes: Option<f64>,
    /// The unused quota; negative after a packet that has exceeded it.
    credit_bytes: f64,
    sent_bytes: f64,
    is_result_waiting: bool,
    has_progressed: bool,
}

impl State {
    fn has_time(&self) -> bool {
        self.deadline.is_none_or(|deadline| Instant::now() < deadline)
    }
}

impl Slicer {
    pub fn new(pacing: LanePacing) -> Self {
        Self { pacing, state: Mutex::default() }
    }

    pub fn get_quota_bytes(&self) -> Option<f64> {
        self.lock_state().quota_bytes
    }

    pub fn get_pacing(&self) -> &LanePacing {
        &self.pacing
    }

    pub fn get_sent_fraction(&self) -> f64 {
        self.lock_state().sent_bytes / self.pacing.get_lane_bytes()
    }

    /// Begins a slice of one poll on a lent CPU. It may send one packet if `has_credit` is true.
    pub fn begin_grant(&self, deadline: Instant, has_credit: bool) {
        let mut state = self.lock_state();
        state.slice_index += 1;
        state.quota_bytes = Some(f64::INFINITY);
        (state.credit_bytes, state.deadline) = (f64::from(u8::from(has_credit)), Some(deadline));
    }

    /// Returns whether that poll has progressed, and the bytes that it has sent.
    pub fn end_grant(&self) -> (bool, f64) {
        let mut state = self.lock_state();
        (
            std::mem::take(&mut state.has_progressed),
            (-std::mem::take(&mut state.credit_bytes)).max(0.0),
        )
    }

    /// Polls `work` in every slice, and blocks this thread in between, so that no arriving packet
    /// wakes it. `work` must poll all its parts each time, since those that wait here set no waker.
    pub async fn run_in_slices<T>(&self, clock: &JobClock, work: impl Future<Output = T>) -> T {
        let (mut work, mut mean_time) = (pin!(work), self.pacing.compute_schedule().max_time);
        loop {
            let schedule @ SliceSchedule { max_time, quota_bytes, .. } =
                self.pacing.compute_schedule();
            let (started_at, period_count) = Self::sleep_until_slice(schedule, clock);
            let time_limit = mean_time.mul_f64(TIME_LIMIT_FACTOR);
            let time_limit = time_limit.clamp(max_time.mul_f64(MIN_TIME_FRACTION), max_time);
            {
                let mut state = self.lock_state();
                state.slice_index += 1;
                state.quota_bytes = quota_bytes;
                state.credit_bytes = state.credit_bytes.min(0.0)
                    + quota_bytes.unwrap_or(f64::INFINITY) * f64::from(period_count);
                state.deadline = quota_bytes.map(|_| started_at + time_limit * period_count);
            }
            loop {
                // Lets the runtime read which sockets are ready.
                tokio::task::yield_now().await;
                if let Poll::Ready(result) = futures::poll!(&mut work) {
                    return result;
                }
                let mut state = self.lock_state();
                if !std::mem::take(&mut state.has_progressed) || !state.has_time() {
                    break;
                }
            }
            // A longer slice was preempted.
            let time = (started_at.elapsed() / period_count).min(2 * time_limit);
            mean_time = (mean_time * (MEAN_SLICE_COUNT - 1) + time) / MEAN_SLICE_COUNT;
        }
    }

    /// Returns the start of the next slice, and the number of periods for which it works. The start
    /// is the common one, so that a thread that wakes a little late still ends with the others.
    fn sleep_until_slice(schedule: SliceSchedule, clock: &JobClock) -> (Instant, u32) {
        let period = schedule.period;
        let phase = clock.read_nanoseconds() % period.as_nanos();
        let delay = period - Duration::from_nanos(phase as u64);
        let planned_start = Instant::now() + delay;
        std::thread::sleep(delay);
        match (planned_start.elapsed().as_nanos() / period.as_nanos()) as u32 {
            0 if planned_start.elapsed() < schedule.max_time => (planned_start, 1),
            missed_count if missed_count < MIN_MISSED_SLICE_COUNT => (Instant::now(), 1),
            missed_count => (Instant::now(), missed_count.min(MAX_MISSED_SLICE_COUNT) + 1),
        }
    }

    /// Waits until a slice has time left for one more operation.
    pub async fn wait_for_time(&self) {
        self.wait_until(|_| true).await
    }

    /// Like `wait_for_time`, and takes `length` bytes from the quota.
    pub async fn wait_for_quota(&self, traffic: Traffic, length: usize) {
        self.lock_state().is_result_waiting |= traffic == Traffic::Results;
        self.wait_until(|state| {
            state.credit_bytes > 0.0 && (traffic == Traffic::Results || !state.is_result_waiting)
        })
        .await;
        let mut state = self.lock_state();
        state.credit_bytes -= length as f64;
        state.sent_bytes += length as f64;
        state.is_result_waiting = false;
    }

    /// Like `wait_for_time`, in a later slice.
    pub async fn wait_for_next_slice(&self) {
        let slice_index = self.lock_state().slice_index;
        self.wait_until(|state| state.slice_index != slice_index).await
    }

    async fn wait_until(&self, is_satisfied: impl Fn(&State) -> bool) {
        poll_fn(|_| {
            let mut state = self.lock_state();
            // The first operation of a poll has no limit, so that every slice makes progress.
            let is_ready = is_satisfied(&state) && (!state.has_progressed || state.has_time());
            state.has_progressed |= is_ready;
            if is_ready { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}
