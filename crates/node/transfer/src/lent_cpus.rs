//! Runs the lanes of an encoding on the CPUs that waiting ranks lend. Each rank has a helper thread, which polls
//! any lane of the node, since the slowest rank never waits. See journal/encoding-in-waits.md.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, RwLock, Weak};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use respare_rank_ipc::SharedControlBlock;
use rustix::thread::CpuSet;
use tokio::sync::SetOnce;

use crate::clock::JobClock;
use crate::lane_thread::ThreadBinding;
use crate::slices::Slicer;
use crate::stream::Result;

const POISONED: &str = "no holder panics";
/// A larger burst would queue before the link, and the kernel would transmit it while the ranks compute.
const MAX_BURST_BYTES: f64 = 300e3;
/// The same limit for a slow link.
const MAX_BURST_SECONDS: f64 = 0.003;
/// A lane gives up the waits if it has sent less than this fraction of the share of its timeout that has passed.
const MIN_PROGRESS_FRACTION: f64 = 0.4;
const MIN_CHECK_COUNT: u32 = 8;
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A program can compute for this long without a wait, and still have enough of them.
const MAX_INITIAL_TIME: Duration = Duration::from_secs(4);

type Work = BoxFuture<'static, Result<()>>;

struct SharedLane {
    slicer: Arc<Slicer>,
    /// `None` once it is complete, or has returned to the lane's own thread.
    work: Mutex<Option<Work>>,
    result: SetOnce<Result<()>>,
}

/// Limits the node's helpers together to the rate of its slices.
struct TokenBucket {
    credit_bytes: f64,
    updated_at: Instant,
}

impl Default for TokenBucket {
    fn default() -> Self {
        Self { credit_bytes: 0.0, updated_at: Instant::now() }
    }
}

impl TokenBucket {
    /// Returns whether any credit is left at `now`.
    fn refill_credit(&mut self, bytes_per_second: f64, now: Instant) -> bool {
        let elapsed = now.saturating_duration_since(self.updated_at);
        self.updated_at += elapsed;
        self.credit_bytes = MAX_BURST_BYTES
            .min(MAX_BURST_SECONDS * bytes_per_second)
            .min(self.credit_bytes + elapsed.as_secs_f64() * bytes_per_second);
        self.credit_bytes > 0.0
    }
}

/// The helpers of a node, and the lanes that they serve.
#[derive(Default)]
pub struct LentCpus {
    ranks: Mutex<Vec<Weak<SharedControlBlock>>>,
    lanes: RwLock<Vec<Arc<SharedLane>>>,
    next_lane_index: AtomicUsize,
    bucket: Mutex<TokenBucket>,
}

/// Dropping it ends every access of the helpers to the lane.
struct Registration<'a> {
    cpus: &'a Arc<LentCpus>,
    lane: Arc<SharedLane>,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.cpus.change_lanes(|lanes| lanes.retain(|lane| !Arc::ptr_eq(lane, &self.lane)));
    }
}

fn is_on_schedule(elapsed: Duration, timeout: Duration, sent_fraction: f64) -> bool {
    elapsed < MAX_INITIAL_TIME.min(timeout / MIN_CHECK_COUNT)
        || elapsed < timeout
            && sent_fraction >= MIN_PROGRESS_FRACTION * elapsed.div_duration_f64(timeout)
}

impl LentCpus {
    /// For the control thread, which waits for no helper here.
    pub fn set_ranks(&self, ranks: Vec<Weak<SharedControlBlock>>) {
        let previous = std::mem::replace(&mut *self.ranks.lock().expect(POISONED), ranks);
        previous.iter().flat_map(Weak::upgrade).for_each(|it| it.cpu_lender.set_requested(false));
    }

    pub fn has_ranks(&self) -> bool {
        !self.ranks.lock().expect(POISONED).is_empty()
    }

    /// The ranks lend their CPUs while there is a lane. It waits for the running grants.
    fn change_lanes(self: &Arc<Self>, change: impl FnOnce(&mut Vec<Arc<SharedLane>>)) {
        let mut lanes = self.lanes.write().expect(POISONED);
        change(&mut lanes);
        let controls = {
            let ranks = self.ranks.lock().expect(POISONED);
            let controls = ranks.iter().flat_map(Weak::upgrade);
            Vec::from_iter(controls.inspect(|it| it.cpu_lender.set_requested(!lanes.is_empty())))
        };
        drop(lanes);
        for control in controls {
            if control.cpu_lender.claim_helper() {
                let (cpus, helper_control) = (Arc::clone(self), Arc::clone(&control));
                let builder = std::thread::Builder::new().name("respare-lent".into());
                if let Err(error) = builder.spawn(move || cpus.serve_grants(&helper_control)) {
                    tracing::debug!("cannot start the helper thread of a rank: {error}");
                    control.cpu_lender.close();
                }
            }
        }
    }

    /// Runs until the supervisor closes the rank's lender.
    fn serve_grants(&self, control: &SharedControlBlock) {
        let mut binding: Option<(usize, ThreadBinding)> = None;
        while let Some(grant) = control.cpu_lender.wait_for_grant() {
            if grant.cpu < CpuSet::MAX_CPU
                && binding.as_ref().is_none_or(|(cpu, _)| *cpu != grant.cpu)
            {
                drop(binding.take());
                binding = Some((grant.cpu, ThreadBinding::bind_to_cpu(grant.cpu)));
            }
            control.cpu_lender.end_grant(self.work_until(Instant::now() + grant.duration));
        }
    }

    /// Returns whether any lane has progressed.
    fn work_until(&self, deadline: Instant) -> bool {
        let Ok(lanes) = self.lanes.try_read() else { return false };
        let first_index = self.next_lane_index.fetch_add(1, Relaxed) % lanes.len().max(1);
        let mut has_progressed = false;
        for lane in lanes[first_index..].iter().chain(&lanes[..first_index]) {
            let Ok(mut work) = lane.work.try_lock() else { continue };
            while Instant::now() < deadline && self.poll_lane(lane, &mut work, deadline) {
                has_progressed = true;
            }
            if Instant::now() >= deadline {
                break;
            }
        }
        has_progressed
    }

    /// Returns whether `work` has progressed, and is incomplete.
    fn poll_lane(&self, lane: &SharedLane, work: &mut Option<Work>, deadline: Instant) -> bool {
        let Some(future) = work else { return false };
        let rate = lane.slicer.get_pacing().compute_node_rate();
        let has_credit = self.bucket.lock().expect(POISONED).refill_credit(rate, Instant::now());
        lane.slicer.begin_grant(deadline, has_credit);
        let poll = future.poll_unpin(&mut Context::from_waker(Waker::noop()));
        let (has_progressed, sent_bytes) = lane.slicer.end_grant();
        self.bucket.lock().expect(POISONED).credit_bytes -= sent_bytes;
        let Poll::Ready(result) = poll else { return has_progressed };
        *work = None;
        lane.result.set(result).expect("the work completes once");
        false
    }

    /// Lets the helpers poll `work` for as long as that can complete it within `timeout`, and then polls it in
    /// slices on `cpu`. The streams of `work` must be polled ones.
    pub async fn run_lane(
        self: &Arc<Self>,
        slicer: &Arc<Slicer>,
        timeout: Duration,
        clock: &JobClock,
        cpu: Option<usize>,
        work: Work,
    ) -> Result<()> {
        let lane = SharedLane {
            slicer: Arc::clone(slicer),
            work: Mutex::new(Some(work)),
            result: SetOnce::new(),
        };
        let registration = Registration { cpus: self, lane: Arc::new(lane) };
        let lane = Arc::clone(&registration.lane);
        self.change_lanes(|lanes| lanes.push(Arc::clone(&lane)));
        let (started_at, interval) =
            (Instant::now(), MAX_CHECK_INTERVAL.min(timeout / MIN_CHECK_COUNT));
        while self.has_ranks()
            && is_on_schedule(started_at.elapsed(), timeout, slicer.get_sent_fraction())
        {
            if let Ok(result) = tokio::time::timeout(interval, lane.result.wait()).await {
                return result.clone();
            }
        }
        drop(registration);
        let (elapsed, sent_fraction) = (started_at.elapsed(), slicer.get_sent_fraction());
        tracing::debug!(?elapsed, ?timeout, sent_fraction, "a lane continues in slices");
        let Some(work) = lane.work.lock().expect(POISONED).take() else {
            return lane.result.wait().await.clone();
        };
        let _binding = cpu.map(ThreadBinding::bind_to_cpu);
        slicer.run_in_slices(clock, work).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lane_leaves_the_waits_early_without_progress_and_always_at_the_timeout() {
        let cases = [(3, 0.0), (4, 0.0), (40, 0.3), (40, 0.2), (60, 0.99)];
        let results = cases.map(|(seconds, fraction)| {
            is_on_schedule(Duration::from_secs(seconds), Duration::from_secs(60), fraction)
        });
        assert_eq!(results, [true, false, true, false, false]);
    }

    #[test]
    fn pause_earns_at_most_one_burst() {
        let mut bucket = TokenBucket::default();
        let now = bucket.updated_at + Duration::from_secs(60);
        assert!(bucket.refill_credit(1e9, now));
        bucket.credit_bytes -= MAX_BURST_BYTES + 50e3;
        assert!(!bucket.refill_credit(1e9, now + Duration::from_micros(40)));
        assert!(bucket.refill_credit(1e9, now + Duration::from_micros(60)));
        bucket.refill_credit(1e7, now + Duration::from_secs(60));
        assert_eq!(bucket.credit_bytes.round(), 30e3);
    }
}
