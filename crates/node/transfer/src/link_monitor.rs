//! Probes the queues between the sources and the last participant of a transfer, its *monitor*.
//!
//! Each source has one stream to the monitor, on which probes and answers alternate. The kernel
//! stamps their arrival, so a round trip does not depend on when a thread runs. Either end sends
//! `None` as its last message, the source first.

use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use futures::future::try_join_all;
use respare_types::transfer::{Pace, TransferError};
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;

use crate::arrival_time;
use crate::plan::Plan;
use crate::rate_control::{RateController, RateEstimate, Sample};
use crate::session::Session;
use crate::slow_source::SlowSourceDetector;
use crate::stream::{Result, Stream};
use crate::traffic_meter::Traffic;
use crate::wire::{Introduction, Opening, StreamKey};

/// In place of a lane's index.
const MONITOR_LANE: usize = usize::MAX;
const RATE_PROBE_INTERVAL: Duration = Duration::from_millis(10);
const TRAFFIC_PROBE_INTERVAL: Duration = Duration::from_millis(40);
/// Nodes can disagree about a transfer's pace, so every transfer has a monitor.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// By so many blocks per lane a slow source must lag.
const MIN_LAG_BLOCK_COUNT: usize = 4;
/// A probe is delayed if it takes this much longer than the fastest one, plus a fraction of that.
const MIN_QUEUEING_DELAY: Duration = Duration::from_micros(300);
const JITTER_FRACTION: f64 = 0.25;
const POISONED: &str = "no holder panics";

#[derive(Serialize, Deserialize)]
struct Probe {
    /// `None` if the monitor does not limit this transfer.
    estimate: Option<RateEstimate>,
    needs_traffic: bool,
}

#[derive(Debug, Serialize, Deserialize)]
struct Answer {
    /// From the arrival of the probe until this answer.
    holding_time: Duration,
    written_bytes: u64,
    traffic: Option<Traffic>,
    proven_rate: f64,
}

/// What the monitor derives from its probes.
enum Purpose {
    None,
    ControlRate(RateController),
    FindSlowSource { detector: SlowSourceDetector, next_search_time: Duration },
}

impl Purpose {
    fn new(session: &Session, plan: &Plan) -> Self {
        let links = plan.list_link_bytes();
        let sources = &links[..session.roles.source_count];
        if matches!(session.pace, Pace::Background | Pace::InWaits(_)) {
            let estimate = session.send_rate.get_estimate();
            Self::ControlRate(RateController::new(estimate, sources, links[links.len() - 1]))
        } else if session.can_replace_source {
            let min_lag_bytes =
                MIN_LAG_BLOCK_COUNT * plan.get_lane_count() * plan.get_block_bytes();
            let planned_bytes = sources.iter().map(|link| link.sent);
            let detector = SlowSourceDetector::new(planned_bytes, min_lag_bytes as u64);
            Self::FindSlowSource { detector, next_search_time: Duration::ZERO }
        } else {
            Self::None
        }
    }

    fn get_probe_interval(&self) -> Duration {
        match self {
            Self::None => IDLE_PROBE_INTERVAL,
            Self::ControlRate(_) => RATE_PROBE_INTERVAL,
            Self::FindSlowSource { .. } => TRAFFIC_PROBE_INTERVAL,
        }
    }

    fn create_probe(&self, position: usize) -> Probe {
        match self {
            Self::None => Probe { estimate: None, needs_traffic: false },
            Self::ControlRate(controller) => Probe {
                estimate: Some(controller.get_estimate()),
                needs_traffic: controller.needs_traffic(position),
            },
            Self::FindSlowSource { .. } => Probe { estimate: None, needs_traffic: true },
        }
    }

    /// `now` counts from the first probes.
    fn record_answer(
        &mut self,
        session: &Session,
        now: Duration,
        position: usize,
        is_delayed: bool,
        Answer { written_bytes, traffic, proven_rate, .. }: Answer,
    ) -> Result<()> {
        match self {
            Self::None => {}
            Self::ControlRate(controller) => {
                controller.record_sample(position, Sample { is_delayed, written_bytes, traffic });
                controller.adjust_rate(now, || session.meter.measure_traffic());
                session.send_rate.set_estimate(controller.get_estimate());
            }
            Self::FindSlowSource { detector, next_search_time } => {
                traffic.inspect(|&traffic| detector.record_traffic(position, traffic, proven_rate));
                if now >= *next_search_time {
                    *next_search_time = now + TRAFFIC_PROBE_INTERVAL / 2;
                    if let Some(position) = detector.find_slow_source() {
                        let peer = session.roles.participants[position].peer;
                        tracing::info!(?now, "the rebuild has a slow source at {}", peer.address);
                        return Err(TransferError::SlowSource(peer));
                    }
                }
            }
        }
        Ok(())
    }
}

/// Runs this node's part, until `lanes_ended` is set on all sources.
pub async fn monitor_links(
    session: &Session,
    plan: &Plan,
    lanes_ended: &SetOnce<()>,
) -> Result<()> {
    let roles = &session.roles;
    // The nodes of one host pass no queue.
    if roles.is_on_one_address() {
        return Ok(());
    }
    let monitor = roles.participants.len() - 1;
    let create_key = |sender| StreamKey {
        transfer_fingerprint: roles.fingerprint,
        lane: MONITOR_LANE,
        sender,
        receiver: monitor,
    };
    let (connections, buffer_bytes) = (&session.connections, session.stream_buffer_bytes);
    let answering = async {
        let Some(source) = &roles.source else { return Ok(()) };
        let opening =
            Opening { key: create_key(source.position), introduction: Introduction::default() };
        let remote = roles.participants[monitor];
        let mut stream = connections.open_outgoing(remote, opening, buffer_bytes).await?;
        answer_probes(session, &mut stream, lanes_ended).await?;
        connections.finish_outgoing(stream).await
    };
    let probing = async {
        if roles.participants[monitor].peer != connections.get_local_peer() {
            return Ok(());
        }
        let purpose = &Mutex::new(Purpose::new(session, plan));
        let started_at = Instant::now();
        let probe_position = |position| async move {
            let (remote, key) = (roles.participants[position], create_key(position));
            let (mut stream, _) = connections.open_incoming(remote, key, buffer_bytes).await?;
            probe_source(session, purpose, started_at, &mut stream).await?;
            connections.finish_incoming(stream).await
        };
        try_join_all((0..roles.source_count).map(probe_position)).await.map(drop)
    };
    futures::try_join!(answering, probing).map(drop)
}

async fn answer_probes(
    session: &Session,
    stream: &mut Stream,
    lanes_ended: &SetOnce<()>,
) -> Result<()> {
    set_timestamping(stream, true)?;
    loop {
        let arrival_time = tokio::select! {
            biased;
            _ = lanes_ended.wait() => break,
            arrival_time = wait_for_arrival(stream) => arrival_time?,
        };
        let probe = stream.read_message::<Option<Probe>>().await?;
        let probe = probe.ok_or_else(|| stream.create_error("the probes have ended early"))?;
        if let Some(estimate) = probe.estimate {
            session.send_rate.set_estimate(estimate);
        }
        let written_bytes = session.meter.outgoing.get_copied_bytes();
        let traffic = probe.needs_traffic.then(|| session.meter.measure_traffic());
        let proven_rate = session.send_rate.get_estimate().get_proven_rate();
        let holding_time = arrival_time.elapsed().unwrap_or_default();
        stream
            .write_message(&Some(Answer { holding_time, written_bytes, traffic, proven_rate }))
            .await?;
    }
    stream.write_message(&None::<Answer>).await?;
    while stream.read_message::<Option<Probe>>().await?.is_some() {}
    set_timestamping(stream, false)
}

async fn probe_source(
    session: &Session,
    purpose: &Mutex<Purpose>,
    started_at: Instant,
    stream: &mut Stream,
) -> Result<()> {
    set_timestamping(stream, true)?;
    let mut min_round_trip = Duration::MAX;
    let interval = purpose.lock().expect(POISONED).get_probe_interval();
    loop {
        let probe = purpose.lock().expect(POISONED).create_probe(stream.position);
        let sending_time = SystemTime::now();
        stream.write_message(&Some(probe)).await?;
        let arrival_time = wait_for_arrival(stream).await?;
        let Some(answer) = stream.read_message::<Option<Answer>>().await? else { break };
        // A step of either clock spoils one sample.
        let elapsed = arrival_time.duration_since(sending_time).ok();
        if let Some(round_trip) = elapsed.and_then(|it| it.checked_sub(answer.holding_time)) {
            min_round_trip = min_round_trip.min(round_trip);
            let is_delayed =
                round_trip > min_round_trip.mul_f64(1.0 + JITTER_FRACTION) + MIN_QUEUEING_DELAY;
            tracing::trace!(stream.position, ?round_trip, ?answer, "a probe has returned");
            let (mut purpose, now) = (purpose.lock().expect(POISONED), started_at.elapsed());
            purpose.record_answer(session, now, stream.position, is_delayed, answer)?;
        }
        // All sources share one wake-up. Only a source's last message arrives without a probe.
        let next_tick =
            started_at + interval * (started_at.elapsed().div_duration_f64(interval) as u32 + 1);
        let _ = tokio::time::timeout_at(next_tick.into(), stream.socket.peek(&mut [0])).await;
    }
    stream.write_message(&None::<Probe>).await?;
    set_timestamping(stream, false)
}

fn set_timestamping(stream: &Stream, is_enabled: bool) -> Result<()> {
    let result = arrival_time::set_timestamping(&stream.socket, is_enabled);
    result.map_err(|error| stream.create_error(error))
}

async fn wait_for_arrival(stream: &Stream) -> Result<SystemTime> {
    let result = arrival_time::wait_for_arrival(&stream.socket).await;
    result.map_err(|error| stream.create_error(error))
}
