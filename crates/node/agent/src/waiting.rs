//! Tells the user what an agent waits for, and bounds the wait for the start of the job.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use respare_protocol::Node;
use respare_protocol::state::Phase;
use respare_shard::{Shard, run_in_background};
use respare_types::JobId;
use respare_types::event::Outcome;

use crate::admin::Wait;
use crate::config::AgentConfig;

/// A shorter wait is normal, and so is one of this many failure timeouts.
const MIN_NOTICE_DELAY: Duration = Duration::from_secs(5);
const NOTICE_DELAY_FACTOR: u32 = 3;
const MIN_STAGE_NOTICE_DELAY: Duration = Duration::from_secs(10);
const STAGE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// In failure timeouts: the least time for which the protocol looks for a job.
const MIN_SEARCH_FACTOR: u32 = 12;

/// It outlives the incarnations, because a group that dissolves starts its own timeouts again.
pub(crate) struct WaitMonitor {
    polled_at: Instant,
    /// The time of the current wait, without the time in which this process was suspended.
    waiting_time: Duration,
    /// The `waiting_time` of the latest notice.
    notice_time: Duration,
    max_member_count: usize,
    has_started: bool,
    /// The `start_index` of the current outage, and when this agent has learned of it.
    outage: Option<(u64, Instant)>,
    stage_monitor: StageMonitor,
    end_probe: EndProbe,
}

/// Looks for the job's end in the shared output directory, since no member may be left to report it.
#[derive(Default)]
struct EndProbe {
    job: Option<JobId>,
    /// A probe that is in progress, and may be blocked, holds another reference.
    has_ended: Arc<AtomicBool>,
    time_since_probe: Duration,
}

impl EndProbe {
    /// Call it while the agent has no leader. Returns whether the job has ended.
    fn poll_marker(&mut self, config: &AgentConfig, elapsed: Duration) -> bool {
        self.time_since_probe += elapsed;
        if self.time_since_probe >= 2 * config.job.failure_timeout
            && Arc::strong_count(&self.has_ended) == 1
            && let Some(job) = self.job.or(config.take_over.map(|(job, _)| job))
        {
            self.time_since_probe = Duration::ZERO;
            let (directory, has_ended) = (config.output_directory.clone(), self.has_ended.clone());
            run_in_background(move || {
                has_ended.fetch_or(respare_publisher::has_job_ended(&directory, job), Relaxed);
            });
        }
        self.has_ended.load(Relaxed)
    }
}

/// On the leader, reports a long start or recovery at doubling intervals.
#[derive(Default)]
struct StageMonitor {
    /// Like `WaitMonitor::waiting_time`, as are the next two.
    time_since_check: Duration,
    pending_time: Duration,
    notice_time: Duration,
}

impl StageMonitor {
    fn poll_stage(&mut self, node: &Node<Arc<Shard>>, elapsed: Duration) {
        self.time_since_check += elapsed;
        if self.time_since_check < STAGE_CHECK_INTERVAL {
            return;
        }
        self.pending_time += std::mem::take(&mut self.time_since_check);
        let Some((stage, state)) = node.describe_pending_stage().zip(node.get_state()) else {
            return *self = Self::default();
        };
        if self.pending_time >= MIN_STAGE_NOTICE_DELAY.max(2 * self.notice_time) {
            self.notice_time = self.pending_time;
            let activity = if state.generation.0 > 0 { "recovery" } else { "start" };
            let seconds = self.pending_time.as_secs();
            let notice = format!("respare: after {seconds} s, the {activity} waits for {stage}\n");
            crate::diagnostics::queue_text(notice.into_bytes());
        }
    }
}

/// Completes "waiting for ...".
fn describe_wait(config: &AgentConfig, node: &Node<Arc<Shard>>) -> String {
    let Some(state) = node.get_state() else {
        let addresses = config.seeds.iter().chain(&config.known_addresses);
        let mut addresses = Vec::from_iter(addresses.take(8).map(ToString::to_string));
        addresses.dedup();
        return format!("a job with a coordinator to answer at {}", addresses.join(", "));
    };
    let (count, required_count) = (state.members.len(), state.config.get_required_node_count());
    if state.phase == Phase::Forming && count < required_count as usize {
        return format!(
            "more agents: {count} of the {required_count} that the job needs have joined{}",
            state.refusals.describe_agents()
        );
    }
    let voters = Vec::from_iter(state.get_voter_peers().map(|peer| {
        format!("{} on {}", peer.address, state.members[&peer.incarnation].host_name.escape_debug())
    }));
    format!(
        "a coordinator, which needs {} of the {} voters (at {})",
        state.voters.len() / 2 + 1,
        state.voters.len(),
        voters.join(", ")
    )
}

impl WaitMonitor {
    pub fn new() -> Self {
        Self {
            polled_at: Instant::now(),
            waiting_time: Duration::ZERO,
            notice_time: Duration::ZERO,
            max_member_count: 0,
            has_started: false,
            outage: None,
            stage_monitor: StageMonitor::default(),
            end_probe: EndProbe::default(),
        }
    }

    pub fn find_wait(&self, config: &AgentConfig, node: &Node<Arc<Shard>>) -> Option<Wait> {
        let state = node.get_state().filter(|state| state.phase == Phase::Running)?;
        if self.waiting_time >= config.job.failure_timeout {
            return Some(Wait {
                cause: "no_coordinator".to_owned(),
                reason: describe_wait(config, node),
                elapsed: self.waiting_time,
                timeout: Some(config.job.unrecoverable_timeout),
            });
        }
        Some(Wait {
            cause: state.get_outage_cause()?.to_string(),
            reason: state.describe_outage()?,
            elapsed: self.outage.map_or(Duration::ZERO, |(_, time)| time.elapsed()),
            timeout: state.get_outage_timeout(),
        })
    }

    /// Prints a notice at doubling intervals. Returns an outcome if the job has ended without this
    /// agent, or has not started long after the protocol's own timeouts.
    pub fn poll_wait(&mut self, config: &AgentConfig, node: &Node<Arc<Shard>>) -> Option<Outcome> {
        let failure_timeout = config.job.failure_timeout;
        let elapsed = std::mem::replace(&mut self.polled_at, Instant::now()).elapsed();
        self.stage_monitor.poll_stage(node, elapsed.min(failure_timeout));
        let state = node.get_state();
        let is_established = state.is_some_and(|state| state.is_established());
        self.has_started |= is_established;
        if let Some(state) = state.filter(|state| state.output_token.is_some()) {
            self.end_probe.job = Some(state.job);
        }
        let timeout = match self.has_started {
            true => config.job.unrecoverable_timeout,
            false => config.job.start_timeout,
        };
        self.outage = state.and_then(|state| state.outage.as_ref()).map(|outage| {
            let known = self.outage.filter(|&(index, _)| index == outage.start_index);
            known.unwrap_or((outage.start_index, self.polled_at))
        });
        let member_count = state.map_or(0, |state| state.members.len());
        let has_ended = state.is_some_and(|state| matches!(state.phase, Phase::Ended(_)));
        if has_ended
            || is_established && node.has_live_leader()
            || member_count > self.max_member_count
        {
            self.max_member_count = self.max_member_count.max(member_count);
            (self.waiting_time, self.notice_time) = (Duration::ZERO, Duration::ZERO);
            self.end_probe.time_since_probe = Duration::ZERO;
            return None;
        }
        if self.end_probe.poll_marker(config, elapsed.min(failure_timeout)) {
            return Some(Outcome::describe_unreachable_job());
        }
        self.waiting_time += elapsed.min(failure_timeout);
        let delay = (NOTICE_DELAY_FACTOR * failure_timeout).max(MIN_NOTICE_DELAY).min(timeout / 2);
        if self.waiting_time >= delay.max(2 * self.notice_time) {
            self.notice_time = self.waiting_time;
            let notice = format!(
                "respare: waiting for {}; this agent gives up after --unrecoverable-timeout \
                 ({timeout:?})\n",
                describe_wait(config, node)
            );
            crate::diagnostics::queue_text(notice.into_bytes());
        }
        let start_timeout = 2 * timeout.max(MIN_SEARCH_FACTOR * failure_timeout);
        (!self.has_started && self.waiting_time >= start_timeout).then(|| {
            Outcome::Misconfigured(format!(
                "the job has not started within {start_timeout:?}, and this agent still waits for \
                 {}; check that all agents can reach each other's --listen addresses",
                describe_wait(config, node)
            ))
        })
    }
}
