//! The signals that are forwarded to the ranks, or that end a job or an agent in an orderly way.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicI32, AtomicU32, Ordering};
use std::sync::{Arc, LazyLock, Mutex};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use libc::{SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGXCPU};
use respare_protocol::JobConfig;
use respare_types::signal::{Burst, JobSignal};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::watch;

/// The signals that are only forwarded.
pub const USER_SIGNALS: [i32; 2] = [SIGUSR1, SIGUSR2];

/// The longest time between two calls of [`StallDetector::record_activity`] in an idle event loop. The next
/// heartbeat of an idle job arrives earlier.
pub const MAX_IDLE_TIME: Duration =
    JobConfig::MAX_IDLE_HEARTBEAT_INTERVAL.saturating_add(Duration::from_millis(125));
const MIN_STALL_TIME: Duration = Duration::from_secs(1);

static INTERRUPTION: LazyLock<watch::Sender<bool>> = LazyLock::new(Default::default);

/// For each signal number, the process that has last sent it to this agent.
static SENDER_PIDS: [AtomicI32; 65] = [const { AtomicI32::new(0) }; _];

/// Call it before [`watch_signals`], and only in an agent: Slurm can signal `respare run` alone.
pub(crate) fn record_signal_senders(numbers: &[i32]) -> io::Result<()> {
    for &number in numbers {
        let sender_pid = &SENDER_PIDS[number as usize];
        // SAFETY: the handler only stores an atomic. Without a sender, `si_pid` is another integer.
        unsafe {
            signal_hook_registry::register_sigaction(number, |information| {
                sender_pid.store(information.si_pid(), Ordering::SeqCst)
            })
        }?;
    }
    Ok(())
}

fn is_last_sender_slurm(number: i32) -> bool {
    let sender_pid = SENDER_PIDS[number as usize].load(Ordering::SeqCst);
    std::fs::read(format!("/proc/{sender_pid}/comm")).is_ok_and(|name| name == b"slurmstepd\n")
}

/// Ends the agent of this process as SIGINT does where it is not forwarded.
pub fn interrupt_agent() {
    INTERRUPTION.send_replace(true);
}

pub(crate) async fn wait_for_interruption() {
    let _ = INTERRUPTION.subscribe().wait_for(|&is_interrupted| is_interrupted).await;
}

/// Notices that this process has been paused, so that a signal can be older than it seems.
pub struct StallDetector {
    active_at: Instant,
    /// The start and the end of the last stall.
    stall: Option<(Instant, Instant)>,
}

impl Default for StallDetector {
    fn default() -> Self {
        Self { active_at: Instant::now(), stall: None }
    }
}

impl StallDetector {
    pub fn record_activity(&mut self) {
        let now = Instant::now();
        if now - self.active_at > MIN_STALL_TIME {
            self.stall = Some((self.active_at, now));
        }
        self.active_at = now;
    }

    /// Returns how long a signal that is received now can have been pending.
    pub fn measure_max_delay(&mut self) -> Duration {
        self.record_activity();
        let stall = self.stall.filter(|(_, end)| end.elapsed() < MIN_STALL_TIME);
        stall.map_or(Duration::ZERO, |(start, _)| start.elapsed())
    }
}

/// Returns the signal for the ranks, for one that this process has just received. SIGUSR1 also sets
/// the stop flag. With `is_broadcast`, its sender may signal the ranks too.
pub fn create_job_signal(number: i32, is_broadcast: bool, max_delay: Duration) -> JobSignal {
    static RECEIVER: LazyLock<u64> = LazyLock::new(rand::random);
    static LAST_SIGNALS: Mutex<BTreeMap<i32, JobSignal>> = Mutex::new(BTreeMap::new());
    let mut last_signals = LAST_SIGNALS.lock().unwrap();
    let received_at = crate::signal_clock::read_job_time();
    let earliest_time = received_at.saturating_sub(max_delay);
    let first_burst = Burst { started_at: earliest_time, earlier_count: 0 };
    let signal = JobSignal {
        number,
        receiver: *RECEIVER,
        received_at,
        max_delay,
        requests_stop: number == SIGUSR1,
        is_broadcast,
        needs_quorum: false,
        burst: last_signals
            .get(&number)
            .map_or(first_burst, |last| last.extend_burst(earliest_time)),
        slurm_index: is_last_sender_slurm(number)
            .then(|| JobSignal::compute_slurm_index(last_signals.get(&number), received_at)),
    };
    last_signals.insert(number, signal);
    signal
}

/// Returns the signals with which terminals and batch systems end a process. Apart from SIGINT and
/// SIGTERM, it omits those that this process ignores, as it does SIGHUP under `nohup`.
pub fn list_termination_signals() -> impl Iterator<Item = i32> {
    let optional_signals = [SIGHUP, SIGQUIT, SIGXCPU].into_iter();
    optional_signals.filter(|&number| !is_ignored(number)).chain([SIGINT, SIGTERM])
}

fn is_ignored(number: i32) -> bool {
    // SAFETY: zeros are a valid `sigaction`, and with a null action the call only fills `current`.
    unsafe {
        let mut current: libc::sigaction = std::mem::zeroed();
        libc::sigaction(number, std::ptr::null(), &mut current);
        current.sa_sigaction == libc::SIG_IGN
    }
}

/// A stream that does not merge real-time signals, which the kernel queues.
struct CountedStream {
    number: i32,
    stream: Signal,
    /// The real-time signals that `poll_signal` has yet to report.
    pending_count: Option<Arc<AtomicU32>>,
}

impl CountedStream {
    fn new(number: i32) -> io::Result<Self> {
        let pending_count = (number >= libc::SIGRTMIN()).then(Arc::<AtomicU32>::default);
        // This handler must precede that of the stream.
        if let Some(count) = pending_count.clone() {
            let increment_count = move || _ = count.fetch_add(1, Ordering::SeqCst);
            // SAFETY: the handler only changes an atomic.
            unsafe { signal_hook_registry::register(number, increment_count) }?;
        }
        Ok(Self { number, stream: signal(SignalKind::from_raw(number))?, pending_count })
    }

    /// Returns whether it has taken a signal.
    fn poll_signal(&mut self, context: &mut Context) -> bool {
        let Some(count) = &self.pending_count else {
            return self.stream.poll_recv(context).is_ready();
        };
        while let Poll::Ready(Some(())) = self.stream.poll_recv(context) {}
        count.fetch_update(Ordering::SeqCst, Ordering::SeqCst, |count| count.checked_sub(1)).is_ok()
    }
}

/// Receives signals in successive runtimes. One that arrives between two of them stays pending.
pub(crate) struct SignalReceiver(Vec<CountedStream>);

impl SignalReceiver {
    /// Call it within a runtime.
    pub fn new(numbers: impl IntoIterator<Item = i32>) -> io::Result<Self> {
        let streams = BTreeSet::from_iter(numbers).into_iter().map(CountedStream::new);
        streams.collect::<io::Result<_>>().map(Self)
    }

    /// It can be cancelled.
    pub async fn receive_signal(&mut self) -> i32 {
        std::future::poll_fn(|context| {
            let ready =
                self.0.iter_mut().find_map(|it| it.poll_signal(context).then_some(it.number));
            ready.map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }
}

/// Calls `on_signal` from the current runtime with each of `numbers` that the process receives.
pub fn watch_signals(
    numbers: impl IntoIterator<Item = i32>,
    on_signal: impl Fn(i32) + Clone + Send + 'static,
) -> io::Result<()> {
    for number in BTreeSet::from_iter(numbers) {
        let (mut receiver, on_signal) = (SignalReceiver::new([number])?, on_signal.clone());
        tokio::spawn(async move {
            loop {
                let number = receiver.receive_signal().await;
                on_signal(number);
            }
        });
    }
    Ok(())
}
