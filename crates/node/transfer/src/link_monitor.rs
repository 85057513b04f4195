//! Probes the queues between the sources and the last participant of a transfer, its *monitor*.
//!
//! Each source has one stream to the monitor, on which probes and answers alternate. The kernel
//! stamps their arrival, so a round trip does not depend on when a thread runs. Either end sends
//! `None` as its last message, the source first.

use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use futures::future::try_join_all;
use respare_types::transfer::Pace;
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;

use crate::arrival_time;
use crate::plan::Plan;
use crate::rate_control::{RateController, RateEstimate, Sample};
use crate::session::Session;
use crate::stream::{Result, Stream};
use crate::traffic_meter::Traffic;
use crate::wire::{Introduction, Opening, StreamKey};

/// In place of a lane's index.
const MONITOR_LANE: usize = usize::MAX;
const PROBE_INTERVAL: Duration = Duration::from_millis(10);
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

#[derive(Serialize, Deserialize)]
struct Answer {
    /// From the arrival of the probe until this answer.
    holding_time: Duration,
    written_bytes: u64,
    traffic: Option<Traffic>,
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
        let estimate = session.send_rate.get_estimate();
        let controller = &Mutex::new(RateController::new(
            estimate,
            &plan.list_link_bytes()[..roles.source_count],
            plan.list_link_bytes()[monitor],
        ));
        let started_at = Instant::now();
        let probe_position = |position| async move {
            let (remote, key) = (roles.participants[position], create_key(position));
            let (mut stream, _) = connections.open_incoming(remote, key, buffer_bytes).await?;
            probe_source(session, controller, started_at, &mut stream).await?;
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
        let holding_time = arrival_time.elapsed().unwrap_or_default();
        stream.write_message(&Some(Answer { holding_time, written_bytes, traffic })).await?;
    }
    stream.write_message(&None::<Answer>).await?;
    while stream.read_message::<Option<Probe>>().await?.is_some() {}
    set_timestamping(stream, false)
}

async fn probe_source(
    session: &Session,
    controller: &Mutex<RateController>,
    started_at: Instant,
    stream: &mut Stream,
) -> Result<()> {
    set_timestamping(stream, true)?;
    let mut min_round_trip = Duration::MAX;
    loop {
        let probe = {
            let controller = controller.lock().expect(POISONED);
            let estimate = (session.pace == Pace::Background).then(|| controller.get_estimate());
            estimate.inspect(|&estimate| session.send_rate.set_estimate(estimate));
            let needs_traffic = estimate.is_some() && controller.needs_traffic(stream.position);
            Probe { estimate, needs_traffic }
        };
        let sending_time = SystemTime::now();
        stream.write_message(&Some(probe)).await?;
        let arrival_time = wait_for_arrival(stream).await?;
        let Some(Answer { holding_time, written_bytes, traffic }) = stream.read_message().await?
        else {
            break;
        };
        // A step of either clock spoils one sample.
        let elapsed = arrival_time.duration_since(sending_time).ok();
        if let Some(round_trip) = elapsed.and_then(|elapsed| elapsed.checked_sub(holding_time)) {
            min_round_trip = min_round_trip.min(round_trip);
            let is_delayed =
                round_trip > min_round_trip.mul_f64(1.0 + JITTER_FRACTION) + MIN_QUEUEING_DELAY;
            let sample = Sample { is_delayed, written_bytes, traffic };
            tracing::trace!(stream.position, ?round_trip, ?sample, "a probe has returned");
            let mut controller = controller.lock().expect(POISONED);
            controller.record_sample(stream.position, sample);
            controller.adjust_rate(started_at.elapsed(), || session.meter.measure_traffic());
        }
        // All sources share one wake-up. Only a source's last message arrives without a probe.
        let tick_count = started_at.elapsed().div_duration_f64(PROBE_INTERVAL) as u32 + 1;
        let next_tick = started_at + PROBE_INTERVAL * tick_count;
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
