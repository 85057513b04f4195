//! The supervisor of a worker's ranks. It asserts the command order of `respare_types::ranks`.

use std::collections::VecDeque;
use std::time::Duration;

use respare_protocol::Input;
use respare_types::event::Outcome;
use respare_types::ranks::{
    CheckpointMode, Cut, FreeMemory, MessageCount, RankCommand, RankEvent, RankFailureKind,
    SnapshotSummary,
};
use respare_types::writes::WriteProbe;
use respare_types::{Epoch, Incarnation, Rank, Step};

use super::agent::get_host_index;
use super::host_faults::HostFault;
use super::program::Defect;
use super::ranks::{Ranks, Receipt, Stage};
use super::shard::{ShardHandle, WorkerContent};
use crate::checker::Checker;
use crate::simulation::{AgentEvent, Context, Event, Simulation};
use crate::{HostIndex, Mark, Time};

enum SnapshotStage {
    /// Ranks run up to the call limit, or up to the cut.
    Waiting,
    Sealing {
        ends_at: Time,
    },
    Refused,
    Ready(ShardHandle),
    Committing {
        shard: ShardHandle,
        ends_at: Time,
        stop_requested: bool,
    },
}

struct Snapshot {
    epoch: Epoch,
    /// The call limit, and then the call of the cut.
    call: u64,
    cut: Option<Cut>,
    stage: SnapshotStage,
}

impl Snapshot {
    fn is_blocking(&self) -> bool {
        matches!(self.cut, Some(Cut::AtCall { mode: CheckpointMode::Blocking, .. }))
    }

    fn is_holding_ranks(&self) -> bool {
        self.is_blocking() || matches!(self.cut, None | Some(Cut::AtCall { wait: true, .. }))
    }
}

#[derive(Default)]
pub struct Supervisor {
    incarnation: Incarnation,
    /// With the earliest time at which each one is executed.
    commands: VecDeque<(RankCommand<ShardHandle>, Time)>,
    events: Vec<RankEvent<ShardHandle>>,
    /// The arrival time of the last event, which later events must not precede.
    last_event_at: Time,
    pub ranks: Option<Ranks>,
    is_first_call_held: bool,
    snapshot: Option<Snapshot>,
    /// The call up to which this generation's output belongs to saved epochs.
    saved_call: u64,
    sealed_step: Option<u64>,
    /// With the time at which each one ends.
    publications: VecDeque<(Epoch, WorkerContent, Time)>,
}

impl Supervisor {
    fn get_host(&self) -> HostIndex {
        get_host_index(self.incarnation)
    }

    /// Returns the time at which a new operation ends, and schedules a poll for it.
    fn start_operation(&self, context: &mut Context) -> Time {
        let ends_at = context.choose_completion_time();
        context.schedule_event(ends_at, Event::Agent(self.incarnation, AgentEvent::PollSupervisor));
        ends_at
    }

    fn execute_command(&mut self, context: &mut Context, command: RankCommand<ShardHandle>) {
        let host = self.get_host();
        match command {
            RankCommand::StartGeneration(plan) => {
                assert!(self.snapshot.is_none(), "contract: StartGeneration during an epoch");
                context.record_mark(Mark::GenerationStarted, host);
                (self.is_first_call_held, self.saved_call) = (plan.hold_first_call, 0);
                let previous = self.ranks.replace(Ranks::new(context.scenario, plan, context.now));
                self.events.extend(previous.map(|_| RankEvent::Progressing));
                self.sealed_step = None;
                self.report_writes(context, None);
            }
            RankCommand::Restore { generation, shard } => {
                let ranks = self.ranks.as_mut().expect("contract: Restore without ranks");
                assert_eq!(generation, ranks.plan.generation, "contract: Restore's generation");
                let epoch =
                    ranks.plan.resume.expect("contract: Restore without a resume point").epoch;
                context.record_mark(Mark::RestoreStarted, host);
                match shard.read_verified() {
                    Some(bytes) => ranks.restore_state(&WorkerContent::decode_bytes(&bytes)),
                    None => {
                        context.record_mark(Mark::RestoreFailedChecksum, host);
                        self.events.push(RankEvent::ShardLost { epoch });
                    }
                }
            }
            RankCommand::MinimizeMemory { .. } => {}
            RankCommand::ProbeWrites(probe) => self.report_writes(context, Some(probe)),
            RankCommand::KillRanks { .. } => {
                assert!(self.snapshot.is_none(), "contract: KillRanks during an epoch");
                let ranks = self.ranks.as_mut().expect("contract: KillRanks without ranks");
                ranks.kill_processes(&mut self.events);
            }
            RankCommand::SendSignal(_) => {
                let ranks = self.ranks.as_mut().expect("contract: SendSignal without ranks");
                ranks.signal_command_count += 1;
                ranks.signal_count = ranks.signal_count.max(ranks.signal_command_count);
            }
            RankCommand::HoldRanks { epoch, .. } => {
                assert!(self.snapshot.is_none(), "contract: HoldRanks during an epoch");
                let call = self
                    .ranks
                    .as_ref()
                    .expect("contract: HoldRanks without ranks")
                    .get_call_limit();
                self.snapshot =
                    Some(Snapshot { epoch, call, cut: None, stage: SnapshotStage::Waiting });
                context.record_mark(Mark::RanksHeld, host);
                let background_fits = context.random.u32(..8) != 0;
                let free_memory = compute_free_memory(context.scenario.program.step_count, epoch);
                self.events.push(RankEvent::CallLimit {
                    epoch,
                    call,
                    background_fits,
                    free_memory,
                });
            }
            RankCommand::TakeSnapshot { epoch, cut } => self.take_snapshot(epoch, cut),
            RankCommand::CommitSnapshot { epoch, stop_requested } => {
                let snapshot = self.snapshot.take().filter(|snapshot| snapshot.epoch == epoch);
                let mut snapshot = snapshot.expect("contract: CommitSnapshot of another epoch");
                let SnapshotStage::Ready(shard) = snapshot.stage else {
                    panic!("P1: CommitSnapshot before SnapshotReady");
                };
                context.record_mark(Mark::CommitStarted, host);
                let ends_at = self.start_operation(context);
                snapshot.stage = SnapshotStage::Committing { shard, ends_at, stop_requested };
                self.snapshot = Some(snapshot);
            }
            RankCommand::DiscardSnapshot { epoch } => {
                let snapshot = self.snapshot.take().filter(|snapshot| snapshot.epoch == epoch);
                let stage = snapshot.expect("contract: DiscardSnapshot of another epoch").stage;
                let is_committing = matches!(stage, SnapshotStage::Committing { .. });
                assert!(!is_committing, "contract: DiscardSnapshot after CommitSnapshot");
                self.is_first_call_held = false;
            }
            RankCommand::Publish { epoch, shard, .. } => match shard.read_verified() {
                Some(bytes) => {
                    context.record_mark(Mark::PublishingStarted, host);
                    let ends_at = self.start_operation(context);
                    self.publications.push_back((
                        epoch,
                        WorkerContent::decode_bytes(&bytes),
                        ends_at,
                    ));
                }
                None => self.events.push(RankEvent::ShardLost { epoch }),
            },
        }
    }

    fn report_writes(&mut self, context: &Context, probe: Option<WriteProbe>) {
        let Some(pattern) = context.scenario.write_pattern else { return };
        let ranks = self.ranks.as_ref().expect("contract: ProbeWrites without ranks");
        let step = ranks.first_step + ranks.get_call_limit();
        let steps = self.sealed_step.unwrap_or(ranks.first_step).min(step)..step;
        let sample =
            probe.map(|probe| pattern.create_sample(&context.scenario.program, steps, probe));
        let (generation, sample) = (ranks.plan.generation, sample.unwrap_or_default());
        self.events.push(RankEvent::WritesSampled { generation, sample });
    }

    fn take_snapshot(&mut self, epoch: Epoch, cut: Cut) {
        let ranks = self.ranks.as_ref().expect("contract: TakeSnapshot without ranks");
        let held = self.snapshot.as_ref().map(|snapshot| (snapshot.epoch, snapshot.cut));
        let call = match cut {
            Cut::AtCall { call, .. } => {
                assert_eq!(held, Some((epoch, None)), "contract: TakeSnapshot without HoldRanks");
                assert!(call >= ranks.get_call_limit(), "contract: a rank has passed the cut");
                call
            }
            Cut::Final => {
                assert!(held.is_none() && ranks.have_exited(), "contract: an early final epoch");
                // Killed ranks are at different steps.
                let lengths = ranks.processes.iter().map(|process| process.values.len() as u64);
                lengths.min().expect("a worker has a rank").saturating_sub(1)
            }
        };
        self.is_first_call_held = false;
        self.snapshot =
            Some(Snapshot { epoch, call, cut: Some(cut), stage: SnapshotStage::Waiting });
    }

    fn get_held_call(&self) -> Option<u64> {
        let snapshot = self.snapshot.as_ref().filter(|snapshot| snapshot.is_holding_ranks());
        self.is_first_call_held.then_some(0).or(snapshot.map(|snapshot| snapshot.call))
    }

    fn advance_snapshot(&mut self, context: &mut Context, checker: &mut Checker) {
        let Some(mut snapshot) = self.snapshot.take() else { return };
        let (&Snapshot { epoch, call, cut, .. }, host) = (&snapshot, self.get_host());
        let ranks = self.ranks.as_mut().expect("an epoch has ranks");
        match snapshot.stage {
            SnapshotStage::Waiting if cut.is_some() => {
                let mut late_stages = ranks.processes.iter().filter_map(|process| {
                    let is_in_call = u64::from(process.stage == Stage::InCheckpointCall);
                    (process.passed_call_count + is_in_call <= call).then_some(process.stage)
                });
                if cut == Some(Cut::Final) || late_stages.clone().next().is_none() {
                    snapshot.stage =
                        SnapshotStage::Sealing { ends_at: self.start_operation(context) };
                } else if late_stages.any(|stage| matches!(stage, Stage::Finalized | Stage::Exited))
                {
                    context.record_mark(Mark::SnapshotRefused, host);
                    snapshot.stage = SnapshotStage::Refused;
                    let reason = "a rank finalized before the cut".to_owned();
                    self.events.push(RankEvent::SnapshotRefused { epoch, reason });
                }
            }
            // Sealing follows the publications that were requested before it.
            SnapshotStage::Sealing { ends_at }
                if context.now >= ends_at
                    && self.publications.is_empty()
                    && !(snapshot.is_blocking() && ranks.is_any_in(&[Stage::Dead])) =>
            {
                let content = ranks.capture_content(self.saved_call, call);
                self.sealed_step = Some(content.step);
                let shard = content.encode_shard();
                checker.shards.record_shard(self.incarnation, epoch, None, &shard);
                context.record_mark(Mark::SnapshotReady, host);
                self.events.push(describe_snapshot(context, &snapshot, &content, shard.clone()));
                snapshot.stage = SnapshotStage::Ready(shard);
            }
            SnapshotStage::Committing { ref shard, ends_at, stop_requested }
                if context.now >= ends_at =>
            {
                if stop_requested && ranks.stop_call.is_none() {
                    assert!(
                        snapshot.is_holding_ranks(),
                        "contract: a stop while ranks do not wait"
                    );
                    ranks.stop_call = Some(call);
                }
                self.saved_call = call;
                let is_lost = snapshot.is_blocking() && shard.read_verified().is_none();
                return self.events.push(match is_lost {
                    true => RankEvent::ShardLost { epoch },
                    false => RankEvent::SnapshotCommitted { epoch, shard: shard.clone() },
                });
            }
            _ => {}
        }
        self.snapshot = Some(snapshot);
    }

    /// Returns the shard that is the live memory of the ranks, with its epoch.
    pub fn get_live_shard(&self) -> Option<(Epoch, &ShardHandle)> {
        let snapshot = self.snapshot.as_ref().filter(|snapshot| snapshot.is_blocking())?;
        match &snapshot.stage {
            SnapshotStage::Ready(shard) | SnapshotStage::Committing { shard, .. } => {
                Some((snapshot.epoch, shard))
            }
            _ => None,
        }
    }

    /// Ends the local rank at `index` modulo their count, and returns whether it was running.
    pub fn fail_rank(&mut self, index: usize, kind: RankFailureKind) -> bool {
        let Some(ranks) = &mut self.ranks else { return false };
        let index = index % ranks.processes.len();
        let is_running = !matches!(ranks.processes[index].stage, Stage::Exited | Stage::Dead);
        if is_running {
            ranks.fail_process(index, kind, &mut self.events);
        }
        is_running
    }
}

fn describe_snapshot(
    context: &Context,
    snapshot: &Snapshot,
    content: &WorkerContent,
    shard: ShardHandle,
) -> RankEvent<ShardHandle> {
    let (is_final, length) = (snapshot.cut == Some(Cut::Final), shard.manifest.length as u64);
    let step = match context.scenario.program.defect {
        Some(Defect::FillsDisk { step }) if content.step >= step => {
            return RankEvent::Fatal(Outcome::Failed("the output disk is full".to_owned()));
        }
        _ if is_final => 0,
        Some(Defect::MiscountsSteps { step }) if content.step >= step && content.first_rank > 0 => {
            content.step + 1
        }
        _ => content.step,
    };
    let links = context.scenario.link_rates.as_ref().filter(|_| !is_final);
    let length = links.map_or(length, |links| links.shard_bytes);
    let summary = SnapshotSummary {
        previous_slowdown: None,
        has_left_barrier: false,
        has_idle_rank: false,
        lacks_stop_flag: false,
        step: Step(step),
        manifest_digest: shard.manifest.checksum,
        state_bytes: length,
        stored_bytes: length,
        max_part_bytes: length,
        snapshot: Default::default(),
        stall: Duration::from_millis(1),
        age: Duration::from_millis(1),
    };
    let mut message_counts = Vec::new();
    if let Some(Defect::LeavesMessageInFlight { rank, step }) = context.scenario.program.defect
        && (content.first_rank..content.first_rank + content.values.len() as u32).contains(&rank)
        && content.step >= step
        && !is_final
    {
        message_counts.push(MessageCount { source: Rank(rank), destination: Rank(0), balance: 1 });
    }
    RankEvent::SnapshotReady { epoch: snapshot.epoch, shard, summary, message_counts }
}

impl Simulation<'_> {
    pub fn queue_rank_command(&mut self, host: HostIndex, command: RankCommand<ShardHandle>) {
        let agent = self.hosts[host].agent.as_mut().expect("the host runs an agent");
        let incarnation = agent.peer.incarnation;
        let time = match self.context.random.u32(..8) {
            0 => self.context.choose_completion_time(),
            _ => self.context.choose_arrival_time(),
        };
        let supervisor = agent.supervisor.get_or_insert_with(|| {
            self.context.schedule_event(time, Event::Agent(incarnation, AgentEvent::StepRanks));
            Box::new(Supervisor { incarnation, ..Supervisor::default() })
        });
        supervisor.commands.push_back((command, time));
        self.context.schedule_event(time, Event::Agent(incarnation, AgentEvent::PollSupervisor));
    }

    /// Executes commands and ends operations. With `is_step`, the ranks also compute.
    pub fn poll_supervisor(&mut self, host: HostIndex, is_step: bool) {
        if self.get_agent(host).is_faulty {
            return;
        }
        let mut supervisor = self.get_agent(host).supervisor.take().expect("it has a supervisor");
        let incarnation = supervisor.incarnation;
        let now = self.context.now;
        while let Some((command, _)) = supervisor.commands.pop_front_if(|(_, time)| *time <= now) {
            supervisor.execute_command(&mut self.context, command);
        }
        if is_step {
            self.step_ranks(&mut supervisor);
        }
        let context = &mut self.context;
        let faults = &self.hosts[host].faults;
        let has_file_system =
            faults.find_mount_fault(now).is_none() && !faults.has_write_errors(now);
        if faults.has_write_errors(now) && !supervisor.publications.is_empty() {
            supervisor.events.push(RankEvent::PublicationFailed("EIO".to_owned()));
        }
        // The other workers wait for worker 0, which matters only if publications can fail.
        let applied_epoch = Some(self.applied_epoch).filter(|_| context.scenario.has_host_faults);
        let is_complete = |(epoch, content, ends_at): &mut (Epoch, WorkerContent, Time)| {
            let is_applied = content.first_rank == 0 || applied_epoch.is_none_or(|it| it >= *epoch);
            has_file_system && is_applied && *ends_at <= now
        };
        while let Some((epoch, content, _)) = supervisor.publications.pop_front_if(is_complete) {
            if content.first_rank == 0 {
                self.applied_epoch = self.applied_epoch.max(epoch);
            }
            self.checker.check_publication(context, incarnation, &content);
            supervisor.events.push(RankEvent::Published { epoch });
        }
        let stage = supervisor.snapshot.as_ref().map(|snapshot| &snapshot.stage);
        if has_file_system || !matches!(stage, Some(SnapshotStage::Sealing { .. })) {
            supervisor.advance_snapshot(context, &mut self.checker);
        } else if faults.has_write_errors(now) {
            let ranks = supervisor.ranks.as_ref().expect("an epoch has ranks");
            supervisor.events.push(ranks.describe_output_failure());
        }
        // With short steps, the wait for the next turn models a rank that wakes up late. With long
        // ones it would exceed the checkpoint interval, so that each epoch holds the rank again.
        let held_call = supervisor.get_held_call();
        if let Some(ranks) = supervisor.ranks.as_mut().filter(|_| context.scenario.has_long_steps) {
            ranks.leave_released_calls(held_call, &mut supervisor.events);
        }
        for event in supervisor.events.drain(..) {
            if let RankEvent::RankFailed { generation, .. } = event {
                self.checker.record_rank_failure(incarnation, generation);
            }
            if matches!(event, RankEvent::Exited { .. }) {
                context.record_mark(Mark::RanksExited, host);
                self.checker.ranks_exited_at = now;
            }
            supervisor.last_event_at = supervisor.last_event_at.max(context.choose_arrival_time());
            context.schedule_input(supervisor.last_event_at, incarnation, Input::Rank(event));
        }
        self.get_agent(host).supervisor = Some(supervisor);
    }

    fn step_ranks(&mut self, supervisor: &mut Supervisor) {
        let Self { context, hosts, network, checker, .. } = self;
        let (scenario, now, host) = (context.scenario, context.now, supervisor.get_host());
        let program = &scenario.program;
        let time = now + context.random.u64(program.step_time / 2..program.get_max_step_time());
        context.schedule_event(time, Event::Agent(supervisor.incarnation, AgentEvent::StepRanks));
        let held_call = supervisor.get_held_call();
        let Some(ranks) = &mut supervisor.ranks else { return };
        let generation = ranks.plan.generation;
        let has_fault = |host: HostIndex, fault| hosts[host].faults.has_fault(fault, now);
        if has_fault(host, HostFault::CrashingRanks) {
            ranks.crash_computing_process(&mut supervisor.events);
        } else if hosts[host].faults.has_write_errors(now) && context.random.u32(..8) == 0 {
            // The agent probes before it reports an error.
            let input = Input::MountProbed(hosts[host].faults.find_mount_fault(now));
            context.schedule_input(now, supervisor.incarnation, input);
            supervisor.events.push(ranks.describe_output_failure());
        }
        let workers = std::mem::take(&mut ranks.plan.workers);
        let receive_remote = |rank, call| {
            let peer =
                workers[scenario.job.layout.get_worker_index(Rank(rank)) as usize].incarnation;
            let peer_host = &hosts[get_host_index(peer)];
            let ends = [host, get_host_index(peer)];
            match peer_host.find_agent(peer) {
                _ if ends.iter().any(|&end| has_fault(end, HostFault::LostPort)) => {
                    Receipt::LinkDown
                }
                _ if !network.are_connected(host, get_host_index(peer), now) => Receipt::Pending,
                None if peer_host.is_powered => Receipt::PeerDead,
                agent => agent
                    .and_then(|agent| agent.supervisor.as_ref()?.ranks.as_ref())
                    .filter(|ranks| ranks.plan.generation == generation)
                    .map_or(Receipt::Pending, |ranks| ranks.read_sent_value(rank, call)),
            }
        };
        ranks.advance_processes(context, held_call, receive_remote, &mut supervisor.events);
        ranks.plan.workers = workers;
        checker.lead.record_progress(ranks, now < checker.get_recovery_deadline());
    }
}

/// A quarter of the programs leave about as much memory as a shard has, and less in some epochs.
fn compute_free_memory(step_count: u64, epoch: Epoch) -> FreeMemory {
    let blocking_bytes = if step_count.is_multiple_of(4) { epoch.0 % 5 * 64 } else { 1 << 30 };
    FreeMemory { background_bytes: blocking_bytes / 2, blocking_bytes }
}
