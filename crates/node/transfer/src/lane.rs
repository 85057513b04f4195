//! One lane of a transfer on one node: its senders, its reducer and its receivers of results.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, TryStreamExt};

use crate::destination::Destination;
use crate::lane_thread::ThreadBinding;
use crate::pacing::LanePacing;
use crate::plan::Plan;
use crate::polled_socket::UnpolledReactor;
use crate::reducer::reduce_chunks;
use crate::send_window::SendWindow;
use crate::sender::{send_inputs, send_inputs_in_turn};
use crate::session::Session;
use crate::slices::{Slicer, Traffic};
use crate::stream::{Result, Stream};

type Task<'a> = BoxFuture<'a, Result<()>>;

#[derive(Clone, Copy)]
pub struct Lane<'a> {
    pub session: &'a Session,
    pub plan: &'a Plan,
    pub index: usize,
    /// `None` at full speed.
    pub slicer: Option<&'a Slicer>,
    pub uses_waits: bool,
    /// Limits the senders at full speed and in waits. In slices, the quota does that.
    pub window: &'a SendWindow,
}

/// The local ends of one lane's streams, each list in the order of positions.
pub struct LaneStreams {
    pub to_reducers: Vec<Stream>,
    pub to_destinations: Vec<Stream>,
    pub inputs: Vec<Stream>,
    pub results: Vec<Stream>,
}

impl LaneStreams {
    fn into_polled(self, reactor: &UnpolledReactor) -> Result<Self> {
        let convert = |streams: Vec<Stream>| {
            streams.into_iter().map(|it| it.into_polled(reactor)).collect::<Result<_>>()
        };
        Ok(Self {
            to_reducers: convert(self.to_reducers)?,
            to_destinations: convert(self.to_destinations)?,
            inputs: convert(self.inputs)?,
            results: convert(self.results)?,
        })
    }
}

pub async fn run_lane(
    session: &Arc<Session>,
    plan: &Arc<Plan>,
    index: usize,
    mut streams: LaneStreams,
    destination: Option<Arc<Destination>>,
) -> Result<()> {
    let position = session.roles.source.as_ref().map(|source| source.position);
    let (stream_count, max_bytes) = (streams.to_reducers.len(), session.lane_buffer_bytes);
    let first_index = position.unwrap_or(0) + plan.get_turn_offset(index);
    let window = SendWindow::new(stream_count, first_index, max_bytes);
    // Loopback drops packets only beyond the kernel's `tcp_mem`. If the socket buffers exclude that,
    // the window would only make the senders wait.
    if session.roles.is_on_one_address() && stream_count * session.stream_buffer_bytes <= max_bytes
    {
        window.permit_all_turns();
    }
    for stream in streams.to_reducers.iter_mut().chain(&mut streams.to_destinations) {
        stream.start_metering(&session.meter.outgoing);
    }
    for stream in streams.inputs.iter_mut().chain(&mut streams.results) {
        stream.start_metering(&session.meter.incoming);
    }
    let Some(pacing) = session.pacing.clone() else {
        let lane = Lane { session, plan, index, slicer: None, uses_waits: false, window: &window };
        return FuturesUnordered::from_iter(lane.list_tasks(streams, destination.as_deref()))
            .try_collect()
            .await;
    };
    let slicer = Arc::new(Slicer::new(LanePacing::new(pacing, plan, position, index)));
    for stream in streams.to_reducers.iter_mut().chain(&mut streams.inputs) {
        stream.start_slicing(&slicer, Traffic::Inputs)?;
    }
    for stream in streams.to_destinations.iter_mut().chain(&mut streams.results) {
        stream.start_slicing(&slicer, Traffic::Results)?;
    }
    let cpu = session.lane_cpus.iter().cycle().nth(index).copied();
    let wait_timeout = slicer
        .get_pacing()
        .choose_wait_timeout(session.pace)
        .filter(|_| session.lent_cpus.has_ranks());
    // Without a free descriptor, the lane runs in slices.
    let waits = wait_timeout.and_then(|timeout| Some((timeout, UnpolledReactor::new().ok()?)));
    if let Some((_, reactor)) = &waits {
        streams = streams.into_polled(reactor)?;
    }
    let work = {
        let (session, plan, slicer, uses_waits) =
            (Arc::clone(session), Arc::clone(plan), Arc::clone(&slicer), waits.is_some());
        async move {
            let lane = Lane {
                session: &session,
                plan: &plan,
                index,
                slicer: Some(&slicer),
                uses_waits,
                window: &window,
            };
            join_in_order(lane.list_tasks(streams, destination.as_deref())).await
        }
    };
    if let Some((timeout, _)) = waits {
        return session
            .lent_cpus
            .run_lane(&slicer, timeout, &session.clock, cpu, work.boxed())
            .await;
    }
    let _binding = cpu.map(ThreadBinding::bind_to_cpu);
    slicer.run_in_slices(&session.clock, work).await
}

/// Polls every unfinished task each time, in their order. Ends at the first error.
async fn join_in_order(mut tasks: Vec<Task<'_>>) -> Result<()> {
    poll_fn(|context| {
        let mut result = Ok(());
        tasks.retain_mut(|task| match task.poll_unpin(context) {
            Poll::Ready(task_result) => {
                result = std::mem::replace(&mut result, Ok(())).and(task_result);
                false
            }
            Poll::Pending => true,
        });
        if result.is_ok() && !tasks.is_empty() { Poll::Pending } else { Poll::Ready(result) }
    })
    .await
}

impl Lane<'_> {
    /// Precedes an operation on about one segment.
    pub async fn wait_for_time(&self) {
        if let Some(slicer) = self.slicer {
            slicer.wait_for_time().await;
        }
    }

    /// The senders come first, so that the link is busy while a slice reduces.
    fn list_tasks<'a>(
        &'a self,
        LaneStreams { to_reducers, to_destinations, inputs, results }: LaneStreams,
        destination: Option<&'a Destination>,
    ) -> Vec<Task<'a>> {
        let mut tasks = Vec::new();
        if let Some(source) = &self.session.roles.source {
            match self.slicer {
                Some(_) => tasks.push(send_inputs_in_turn(self, source, to_reducers).boxed()),
                None => tasks.extend(
                    to_reducers.into_iter().map(|stream| send_inputs(self, source, stream).boxed()),
                ),
            }
            tasks.push(reduce_chunks(self, source, inputs, to_destinations).boxed());
        }
        if let Some(destination) = destination {
            let receive_results = |stream| destination.receive_results(self, stream).boxed();
            tasks.extend(results.into_iter().map(receive_results));
            tasks.push(destination.fill_local_segments(self).boxed());
        }
        tasks
    }
}
