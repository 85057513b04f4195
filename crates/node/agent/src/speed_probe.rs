//! Measures this node's processors and its link with work that is the same on every node.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use respare_net::{Dialer, Service};
use respare_protocol::{Speed, SpeedProbe};
use respare_types::{Peer, Rank};
use rustix::time::{ClockId, clock_gettime};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;

/// The bytes of an exchange in each direction.
const EXCHANGE_BYTES: u64 = 4 << 20;
/// One computation takes about 0.2 ms. The first ones let an idle CPU raise its clock rate.
const ITERATION_COUNT: u64 = 100_000;
const COMPUTATION_COUNT: usize = 16;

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
            let measure = move || Speed {
                compute_time: measure_computation(),
                ..sample_ranks(&pids, &mut samples.lock().expect("no holder panics"))
            };
            let (sender, receiver) = tokio::sync::oneshot::channel();
            respare_shard::run_in_background(move || _ = sender.send(measure()));
            let mut speed = receiver.await.ok()?;
            // Nodes on loopback have no link.
            for &peer in probe.peers.iter().filter(|peer| !peer.address.ip().is_loopback()) {
                let result = timeout(probe.timeout, measure_exchange(&dialer, peer)).await;
                // A failed connection is the concern of the failure detector.
                let time = result.map_or(Some(probe.timeout), Result::ok);
                speed.link_time = speed.link_time.into_iter().chain(time).min();
            }
            Some(speed)
        }
    }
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

/// Returns the scheduler's times for the busiest of `pids` since `samples`, and replaces those.
fn sample_ranks(pids: &[u32], samples: &mut BTreeMap<u32, Sample>) -> Speed {
    let read_sample = |&pid: &u32| {
        let statistics = procfs::process::Process::new(pid as i32).ok()?.schedstat().ok()?;
        let [run_time, wait_time] =
            [statistics.sum_exec_runtime, statistics.run_delay].map(Duration::from_nanos);
        Some((pid, Sample { time: Instant::now(), run_time, wait_time }))
    };
    let previous = std::mem::replace(samples, pids.iter().filter_map(read_sample).collect());
    let differences = samples.iter().filter_map(|(pid, last)| {
        let first = previous.get(pid)?;
        Some(Speed {
            run_time: last.run_time.checked_sub(first.run_time)?,
            wait_time: last.wait_time.checked_sub(first.wait_time)?,
            elapsed_time: last.time - first.time,
            ..Speed::default()
        })
    });
    // Ranks that spin while they wait for messages are all equally busy, so waiting counts twice.
    differences.max_by_key(|speed| speed.run_time + speed.wait_time * 2).unwrap_or_default()
}

async fn measure_exchange(dialer: &Dialer, peer: Peer) -> io::Result<Duration> {
    let mut stream = dialer.connect(peer, Service::SpeedProbe).await.map_err(io::Error::other)?;
    let started_at = Instant::now();
    copy_exchange_bytes(tokio::io::repeat(0), &mut stream).await?;
    copy_exchange_bytes(&mut stream, tokio::io::sink()).await?;
    Ok(started_at.elapsed())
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
