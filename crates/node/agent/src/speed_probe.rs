//! Measures this node's processors and its link with work that is the same on every node.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use procfs::FromRead;
use procfs::process::{Process, Schedstat};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use respare_net::{Dialer, Service};
use respare_protocol::{Speed, SpeedProbe};
use respare_types::{Peer, Rank};
use rustix::time::{ClockId, clock_gettime};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::link_probe::measure_networks;
use crate::timers::find_job_period;

pub(crate) const EXCHANGE_BYTES: u64 = Speed::EXCHANGE_BYTES;
/// One computation takes about 0.2 ms. The first ones let an idle CPU raise its clock rate.
const ITERATION_COUNT: u64 = 100_000;
const COMPUTATION_COUNT: usize = 16;
const STOP_SAMPLE_COUNT: u32 = 32;
/// In `SpeedProbe::timeout`s, of which a round has 4.
const MAX_SAMPLE_AGE_FACTOR: u32 = 8;
const MAX_TIMER_SLACK: Duration = Duration::from_millis(5);

/// The times for which a rank's process had run, and had waited for a CPU, at `time`.
#[derive(Clone, Copy)]
struct Sample {
    time: Instant,
    run_time: Duration,
    wait_time: Duration,
}

#[derive(Default)]
pub(crate) struct SpeedProber {
    pub rank_pids: BTreeMap<Rank, u32>,
    /// The last sample of each pid.
    samples: Arc<Mutex<BTreeMap<u32, Sample>>>,
}

impl SpeedProber {
    /// Returns `None` if its thread fails.
    pub fn measure_speed(
        &self,
        probe: SpeedProbe,
        dialer: Dialer,
    ) -> impl Future<Output = Option<Speed>> + use<> {
        let (pids, samples) =
            (Vec::from_iter(self.rank_pids.values().copied()), self.samples.clone());
        async move {
            let sampling_time = 2 * probe.timeout;
            let measure = move || {
                let compute_time = measure_computation();
                let sample = || sample_ranks(&pids, &mut samples.lock().expect("no holder panics"));
                let mut speeds = sample();
                // Ranks that spin while they wait for messages are all equally busy, so waiting counts twice.
                let get_load = |(_, speed): &&(u32, Speed)| speed.run_time + speed.wait_time * 2;
                let idlest_pid = speeds.iter().min_by_key(get_load).map(|&(pid, _)| pid);
                let stopped_percent = measure_stops(idlest_pid, sampling_time);
                // The time of omitted rounds would hide a contention that has just begun.
                if speeds
                    .iter()
                    .any(|(_, speed)| speed.elapsed_time > MAX_SAMPLE_AGE_FACTOR * probe.timeout)
                {
                    speeds = sample();
                }
                let busiest = speeds.iter().max_by_key(get_load).map(|(_, speed)| speed.clone());
                Speed { compute_time, stopped_percent, ..busiest.unwrap_or_default() }
            };
            let (sender, receiver) = tokio::sync::oneshot::channel();
            respare_shard::run_in_background(move || _ = sender.send(measure()));
            let (link_time, networks) =
                tokio::join!(measure_link(&dialer, &probe), measure_networks(&dialer, &probe));
            // A failed connection is the concern of the failure detector.
            let networks = networks.unwrap_or_default();
            let speed = Speed { link_time, networks, ..receiver.await.ok()? };
            tracing::debug!(?speed, "measured");
            Some(speed)
        }
    }
}

async fn measure_link(dialer: &Dialer, probe: &SpeedProbe) -> Option<Duration> {
    let mut times = Vec::new();
    // Nodes on one host have no link.
    let own_ip = dialer.get_local_peer().address.ip();
    let is_remote = |ip: std::net::IpAddr| !ip.is_loopback() && ip != own_ip;
    for &peer in probe.peers.iter().filter(|peer| is_remote(peer.address.ip())) {
        let result = timeout(probe.timeout, measure_exchange(dialer, peer)).await;
        times.extend(result.map_or(Some(probe.timeout), Result::ok));
    }
    times.into_iter().min()
}

/// Returns the time for which this thread has waited for a CPU.
fn read_wait_time() -> Option<Duration> {
    let statistics = Schedstat::from_file("/proc/thread-self/schedstat").ok()?;
    Some(Duration::from_nanos(statistics.run_delay))
}

fn measure_wait_since(initial_wait_time: Option<Duration>) -> Option<Duration> {
    read_wait_time()?.checked_sub(initial_wait_time?)
}

/// Returns the percentage of random instants within `duration` at which the process `pid` was stopped,
/// or the whole host. The latter delays a timer by more than its thread has waited for a CPU.
fn measure_stops(pid: Option<u32>, duration: Duration) -> u32 {
    let rank = pid.and_then(|pid| Process::new(pid as i32).ok());
    let spacing = duration / STOP_SAMPLE_COUNT;
    let (first_period_index, started_at) = find_job_period(spacing);
    let (mut stopped_count, mut stopped_until) = (0, started_at);
    for index in 0..STOP_SAMPLE_COUNT {
        // All nodes draw the same instants, so that a coupled program is delayed once by each.
        let fraction = StdRng::seed_from_u64(first_period_index + u64::from(index)).random();
        let instant = started_at + spacing * index + spacing.mul_f64(fraction);
        let initial_wait_time = read_wait_time();
        if let Some(delay) = instant.checked_duration_since(Instant::now()) {
            std::thread::sleep(delay);
            let woken_at = Instant::now();
            stopped_until =
                measure_wait_since(initial_wait_time).map_or(instant, |time| woken_at - time);
        }
        let is_rank_stopped = rank.iter().flat_map(Process::stat).any(|status| status.state == 'T');
        stopped_count += u32::from(is_rank_stopped || stopped_until > instant + MAX_TIMER_SLACK);
    }
    100 * stopped_count / STOP_SAMPLE_COUNT
}

/// Times a chain of dependent instructions, which another thread on the same core barely slows.
fn measure_computation() -> Duration {
    let get_cpu_time =
        || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is not negative");
    let times = (0..COMPUTATION_COUNT).map(|_| {
        let start = get_cpu_time();
        black_box((0..ITERATION_COUNT).fold(black_box(1u64), |value, index| {
            (value ^ index).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(17)
        }));
        get_cpu_time() - start
    });
    times.min().unwrap_or_default()
}

/// Returns the scheduler's times for each of `pids` since `samples`, and replaces those.
fn sample_ranks(pids: &[u32], samples: &mut BTreeMap<u32, Sample>) -> Vec<(u32, Speed)> {
    let read_sample = |&pid: &u32| {
        let statistics = Process::new(pid as i32).ok()?.schedstat().ok()?;
        let [run_time, wait_time] =
            [statistics.sum_exec_runtime, statistics.run_delay].map(Duration::from_nanos);
        Some((pid, Sample { time: Instant::now(), run_time, wait_time }))
    };
    let previous = std::mem::replace(samples, pids.iter().filter_map(read_sample).collect());
    let differences = samples.iter().filter_map(|(pid, last)| {
        let first = previous.get(pid)?;
        let speed = Speed {
            run_time: last.run_time.checked_sub(first.run_time)?,
            wait_time: last.wait_time.checked_sub(first.wait_time)?,
            elapsed_time: last.time - first.time,
            ..Speed::default()
        };
        Some((*pid, speed))
    });
    differences.collect()
}

async fn measure_exchange(dialer: &Dialer, peer: Peer) -> io::Result<Duration> {
    let mut stream = dialer.connect(peer, Service::SpeedProbe).await.map_err(io::Error::other)?;
    time_exchange(&mut stream).await
}

/// The time for which this thread waits for a CPU depends on the ranks, so it does not count.
pub(crate) async fn time_exchange(mut stream: &mut TcpStream) -> io::Result<Duration> {
    let (started_at, initial_wait_time) = (Instant::now(), read_wait_time());
    copy_exchange_bytes(tokio::io::repeat(0), &mut stream).await?;
    copy_exchange_bytes(&mut stream, tokio::io::sink()).await?;
    Ok(started_at
        .elapsed()
        .saturating_sub(measure_wait_since(initial_wait_time).unwrap_or_default()))
}

pub(crate) async fn serve_exchange(stream: std::net::TcpStream) -> io::Result<()> {
    let mut stream = TcpStream::from_std(stream)?;
    copy_exchange_bytes(&mut stream, tokio::io::sink()).await?;
    copy_exchange_bytes(tokio::io::repeat(0), &mut stream).await
}

async fn copy_exchange_bytes(
    source: impl AsyncRead + Unpin,
    mut destination: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let mut source = tokio::io::BufReader::with_capacity(64 << 10, source.take(EXCHANGE_BYTES));
    match tokio::io::copy_buf(&mut source, &mut destination).await? {
        EXCHANGE_BYTES => Ok(()),
        _ => Err(io::ErrorKind::UnexpectedEof.into()),
    }
}
