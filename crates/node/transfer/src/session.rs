//! One transfer on one node: opens the streams, agrees on the plan, and runs the lanes.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{OptionFuture, try_join_all};
use futures::try_join;
use respare_coding::SEGMENT_BYTES;
use respare_shard::{BufferPool, Shard};
use respare_types::transfer::{Pace, TransferError, TransferRequest, combine_manifest_digests};
use tokio::sync::SetOnce;
use tokio::task::{JoinError, JoinSet};

use crate::clock::JobClock;
use crate::connections::Connections;
use crate::destination::Destination;
use crate::engine::Resources;
use crate::lane::{LaneStreams, run_lane};
use crate::layout::ShardLayout;
use crate::lent_cpus::LentCpus;
use crate::link_monitor::monitor_links;
use crate::pacing::{Pacing, SendRate};
use crate::plan::{BLOCK_SEGMENTS, Plan};
use crate::roles::{LocalSource, Roles, is_copy};
use crate::stream::Result;
use crate::survey::{Survey, survey_segments};
use crate::traffic_meter::TrafficMeter;
use crate::wire::{Introduction, Opening, Outline, StreamKey};

/// The socket buffers of one lane in each direction. The kernel doubles it for its own overhead.
const MAX_LANE_BUFFER_BYTES: usize = 8 << 20;
/// A wide stripe gets more, so that each stream holds two blocks.
const PREFERRED_STREAM_BUFFER_BYTES: usize = 2 * BLOCK_SEGMENTS * SEGMENT_BYTES;
const MIN_STREAM_BUFFER_BYTES: usize = 64 << 10;

pub struct Session {
    pub roles: Roles,
    pub connections: Arc<Connections>,
    pub pace: Pace,
    pub can_replace_source: bool,
    pub pacing: Option<Pacing>,
    pub send_rate: SendRate,
    pub meter: TrafficMeter,
    pub clock: JobClock,
    /// The CPUs to which a source deals out its sliced lanes.
    pub lane_cpus: Vec<usize>,
    pub lent_cpus: Arc<LentCpus>,
    pub stream_buffer_bytes: usize,
    /// The budget of one lane. The minimum of `stream_buffer_bytes` can exceed it in a wide stripe.
    pub lane_buffer_bytes: usize,
}

pub struct Completion {
    pub shard: Option<Arc<Shard>>,
    pub pieces: Vec<Arc<Shard>>,
    pub stripe_digest: u64,
    pub changed_bytes: u64,
    pub duration: Duration,
}

/// Runs `request`, with a result in `pool`. After an error or a drop of the future, the caller shuts
/// down `lanes`.
pub async fn run_transfer(
    resources: &Resources,
    pool: &BufferPool,
    max_encoding_rate: Option<NonZeroU64>,
    request: &TransferRequest<Arc<Shard>>,
    lanes: &mut JoinSet<Result<()>>,
) -> Result<Completion> {
    let requested_at = Instant::now();
    let connections = Arc::clone(&resources.connections);
    let roles = Roles::new(request, connections.get_local_peer())?;
    connections
        .retain_peers(&roles.participants.iter().map(|entry| entry.peer).collect::<Vec<_>>());
    let pacing = Pacing::choose(
        request.pace,
        request.expected_digest.is_none(),
        roles.is_on_one_address(),
        max_encoding_rate,
        &resources.send_rate,
    );
    let config = &resources.config;
    let thread_count =
        pacing.as_ref().map_or(config.thread_count, |_| config.sliced_thread_count).max(1);
    let lane_buffer_bytes = MAX_LANE_BUFFER_BYTES
        .max(roles.source_count * PREFERRED_STREAM_BUFFER_BYTES)
        .min(config.socket_buffer_bytes / thread_count);
    let stream_buffer_bytes = MIN_STREAM_BUFFER_BYTES.max(lane_buffer_bytes / roles.source_count);
    let is_sliced_source = pacing.is_some() && roles.source.is_some();
    let lane_cpus =
        if is_sliced_source { resources.cpu_selector.select_cpus() } else { Vec::new() };
    let clock = config.clock.clone();
    let session = Arc::new(Session {
        roles,
        connections,
        pace: request.pace,
        can_replace_source: request.can_replace_source,
        pacing,
        send_rate: resources.send_rate.clone(),
        meter: TrafficMeter::default(),
        clock,
        lane_cpus,
        lent_cpus: Arc::clone(&resources.lent_cpus),
        lane_buffer_bytes,
        stream_buffer_bytes,
    });
    let roles = &session.roles;

    let outlines = roles.source.iter().flat_map(|source| source.outlines.clone()).collect();
    let survey = roles.source.as_ref().map(|source| survey_source(resources, source, lanes));
    let survey = OptionFuture::from(survey).await.transpose()?.unwrap_or_default();
    let changed_bytes =
        roles.source.as_ref().map_or(0, |source| survey.count_changed_bytes(&source.shard));
    let surveyed = requested_at.elapsed();
    let introduction = Introduction { thread_count, is_sliced: is_sliced_source, outlines, survey };
    let (mut first_streams, mut introductions) = session.open_lane(0, introduction).await?;
    let started_at = Instant::now();
    let surveys = introductions.values_mut().map(|entry| std::mem::take(&mut entry.survey));
    let surveys: Vec<_> = surveys.collect();
    let is_incremental = agree_on_base(roles, &surveys, &mut first_streams).await?;
    let max_lane_count = introductions.values().map(|entry| entry.thread_count).min().unwrap_or(1);
    // Slices cost the program more if their blocks are short.
    let needs_short_pipeline =
        !roles.is_on_one_address() && !introductions.values().any(|entry| entry.is_sliced);
    let worker_count = match is_copy(request) {
        true => introductions[&0].outlines.len().max(1),
        false => roles.source_count,
    };
    let outlines = collect_outlines(introductions, worker_count)?;
    let stripe_digest = combine_manifest_digests(outlines.iter().map(|(_, entry)| entry.digest));
    check_stripe_digest(request, stripe_digest)?;
    let plan = Arc::new(Plan::new(
        list_layouts(roles, &outlines)?,
        &surveys,
        is_incremental,
        max_lane_count,
        needs_short_pipeline,
    ));
    drop(surveys);
    let planned = requested_at.elapsed();
    let allocation = roles.destination.map(|position| {
        let (layout, worker_index) =
            (plan.get_layout(position).clone(), roles.get_worker_index(position));
        resources.allocate(pool, move |pool| {
            Destination::allocate(pool, position, &layout, worker_index, outlines).map(Arc::new)
        })
    });
    let destination = OptionFuture::from(allocation).await.transpose()?;
    let allocated = requested_at.elapsed();

    let mut first_streams = Some(first_streams);
    for (index, runtime) in (0..plan.get_lane_count()).zip(resources.runtimes.iter().cycle()) {
        let (session, plan) = (Arc::clone(&session), Arc::clone(&plan));
        let (streams, destination) = (first_streams.take(), destination.clone());
        let lane = async move {
            let streams = match streams {
                Some(streams) => streams,
                None => session.open_lane(index, Introduction::default()).await?.0,
            };
            tracing::debug!(index, connected = ?requested_at.elapsed(), "a lane starts");
            run_lane(&session, &plan, index, streams, destination).await
        };
        lanes.spawn_on(lane, runtime);
    }
    let lanes_ended = SetOnce::new();
    let lane_results = async {
        join_tasks(lanes).await?;
        lanes_ended.set(()).expect("it is set only here");
        Ok(())
    };
    // A lane's error comes first, because it names the cause.
    try_join!(lane_results, monitor_links(&session, &plan, &lanes_ended))?;
    let destination = destination.map(|shared| Arc::into_inner(shared).expect("all lanes ended"));
    let shard = destination.map(Destination::finish).transpose()?.map(Arc::new);
    tracing::debug!(
        is_rebuild = request.expected_digest.is_some(),
        is_destination = shard.is_some(),
        ?surveyed,
        connected = ?(started_at - requested_at),
        ?planned,
        ?allocated,
        completed = ?requested_at.elapsed(),
        "transfer {} has ended", request.id
    );
    let duration = started_at.elapsed();
    Ok(Completion { shard, pieces: Vec::new(), stripe_digest, changed_bytes, duration })
}

pub fn check_stripe_digest(request: &TransferRequest<Arc<Shard>>, digest: u64) -> Result<()> {
    match request.expected_digest.filter(|&expected| expected != digest) {
        None => Ok(()),
        Some(expected) => Err(TransferError::Interrupted(format!(
            "the sources' stripe digest is {digest:016x}, but epoch {} was saved with \
             {expected:016x}",
            request.epoch
        ))),
    }
}

/// Surveys a share of the segments on each thread.
async fn survey_source(
    resources: &Resources,
    source: &LocalSource,
    tasks: &mut JoinSet<Result<()>>,
) -> Result<Survey> {
    let base = source.base.as_ref().map(|base| &base.shard);
    let base_count = base.map_or(0, |base| base.layout.get_segment_count());
    let segment_count = source.shard.layout.get_segment_count().max(base_count);
    let mut receivers = Vec::new();
    for (indexes, runtime) in resources.divide_segments(segment_count) {
        let share = survey_segments(Arc::clone(&source.shard), base.cloned(), indexes);
        let (sender, receiver) = tokio::sync::oneshot::channel();
        receivers.push(receiver);
        let task = async move {
            let _ = sender.send(share.await.map_err(|_| TransferError::LocalShardCorrupt)?);
            Ok(())
        };
        tasks.spawn_on(task, runtime);
    }
    join_tasks(tasks).await?;
    let mut survey =
        Survey { base_digest: base.map(|base| base.shard.get_digest()), runs: Vec::new() };
    for receiver in receivers {
        survey.append_states(&receiver.await.expect("every task has succeeded"));
    }
    Ok(survey)
}

/// Returns whether every destination holds the parity of the sources' base shards. Each source
/// decides that from the same digests, and tells the destinations.
async fn agree_on_base(
    roles: &Roles,
    surveys: &[Survey],
    streams: &mut LaneStreams,
) -> Result<bool> {
    let own_digest =
        roles.destination_base.as_ref().map(|base| base.shard.shard.get_stripe_digest());
    for stream in &mut streams.results {
        stream.write_message(&own_digest).await?;
    }
    let digests: Option<Vec<_>> = surveys.iter().map(|survey| survey.base_digest).collect();
    let stripe_digest = digests.map(combine_manifest_digests);
    let mut is_incremental = stripe_digest.is_some();
    for stream in &mut streams.to_destinations {
        is_incremental &= stream.read_message::<Option<u64>>().await? == stripe_digest;
    }
    for stream in &mut streams.to_destinations {
        stream.write_message(&is_incremental).await?;
    }
    for stream in &mut streams.results {
        is_incremental &= stream.read_message::<bool>().await?;
    }
    Ok(is_incremental)
}

/// Waits for all `tasks`, or for the first that fails.
pub async fn join_tasks(tasks: &mut JoinSet<Result<()>>) -> Result<()> {
    while let Some(result) = tasks.join_next().await {
        result.map_err(convert_join_error)??;
    }
    Ok(())
}

pub fn convert_join_error(error: JoinError) -> TransferError {
    TransferError::Interrupted(format!("a data-plane task failed: {error}"))
}

/// Returns the outlines by worker index, each with the position of its sender.
fn collect_outlines(
    introductions: BTreeMap<usize, Introduction>,
    worker_count: usize,
) -> Result<Vec<(usize, Outline)>> {
    let mut outlines = Vec::new();
    for (sender, introduction) in introductions {
        outlines.extend(introduction.outlines.into_iter().map(|outline| (sender, outline)));
    }
    outlines.sort_by_key(|(_, outline)| outline.worker_index);
    if !outlines.iter().map(|(_, outline)| outline.worker_index).eq(0..worker_count) {
        let message = format!("the sources did not outline each of {worker_count} workers once");
        return Err(TransferError::Interrupted(message));
    }
    Ok(outlines)
}

/// Returns the layouts by position.
fn list_layouts(roles: &Roles, outlines: &[(usize, Outline)]) -> Result<Vec<ShardLayout>> {
    let workers: Vec<_> = outlines.iter().map(|(_, outline)| outline.build_layout()).collect();
    let parity = ShardLayout::for_parity(&workers);
    let layouts: Vec<_> = (0..roles.participants.len())
        .map(|position| roles.get_worker_index(position).map_or(&parity, |index| &workers[index]))
        .cloned()
        .collect();
    match &roles.source {
        Some(source) if !source.shard.layout.has_same_segments(&layouts[source.position]) => {
            Err(TransferError::LocalShardCorrupt)
        }
        _ => Ok(layouts),
    }
}

impl Session {
    /// Opens all local streams of `lane`, and returns them with each source's introduction.
    async fn open_lane(
        &self,
        lane: usize,
        introduction: Introduction,
    ) -> Result<(LaneStreams, BTreeMap<usize, Introduction>)> {
        let Self { roles, connections, .. } = self;
        let buffer_bytes = self.stream_buffer_bytes;
        let transfer_fingerprint = roles.fingerprint;
        let source = roles.source.as_ref().map(|source| source.position);
        let open_outgoing = |receivers: std::ops::Range<usize>| {
            let pairs = receivers.filter_map(|receiver| Some((source?, receiver)));
            try_join_all(pairs.filter(|(from, to)| from != to).map(|(sender, receiver)| {
                let key = StreamKey { transfer_fingerprint, lane, sender, receiver };
                let opening = Opening { key, introduction: introduction.clone() };
                connections.open_outgoing(roles.participants[receiver], opening, buffer_bytes)
            }))
        };
        let open_incoming = |receiver: Option<usize>| {
            let pairs = (0..roles.source_count).filter_map(|sender| Some((sender, receiver?)));
            try_join_all(pairs.filter(|(from, to)| from != to).map(|(sender, receiver)| {
                let key = StreamKey { transfer_fingerprint, lane, sender, receiver };
                connections.open_incoming(roles.participants[sender], key, buffer_bytes)
            }))
        };
        let (to_reducers, to_destinations, inputs, results) = try_join!(
            open_outgoing(0..roles.source_count),
            open_outgoing(roles.get_destinations()),
            open_incoming(source),
            open_incoming(roles.destination),
        )?;
        let mut introductions = BTreeMap::from_iter(source.map(|source| (source, introduction)));
        let [inputs, results] = [inputs, results].map(|arrivals| {
            let streams = arrivals.into_iter().map(|(stream, introduction)| {
                introductions.insert(stream.position, introduction);
                stream
            });
            streams.collect()
        });
        Ok((LaneStreams { to_reducers, to_destinations, inputs, results }, introductions))
    }
}
