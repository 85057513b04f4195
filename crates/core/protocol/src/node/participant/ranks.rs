//! The commands to the supervisor of a worker's ranks, and its events.

use std::time::Duration;

use respare_types::event::{Event, OutageCause};
use respare_types::ranks::{
    GenerationPlan, RankCommand, RankEvent, RankFailure, RankFailureKind, ResumePoint,
};
use respare_types::writes::WriteProbe;
use respare_types::{Epoch, Rank};

use super::{Participant, Snapshot, SnapshotStage};
use crate::JobState;
use crate::message::{EpochProgress, RanksReport};
use crate::node::{Action, Context};

/// In failure timeouts: how long the ranks get to free their memory for a rebuild.
const MEMORY_RELEASE_FACTOR: u32 = 5;

impl<S: Clone> Participant<S> {
    /// Asks for a rollback if the ranks hold memory that the rebuild of their shard lacks. Returns whether a
    /// later attempt can have more.
    pub(super) fn release_memory_for_rebuild(&mut self, context: &Context<S>) -> bool {
        let now = context.clock.now;
        let holds_state = self.awaited_restore.is_none();
        if let Some(ranks) = self.ranks.as_mut().filter(|ranks| holds_state && !ranks.has_exited) {
            self.rebuild_shortage_at = Some(now);
            ranks.failure.get_or_insert(RankFailure {
                rank: self.first_rank,
                kind: RankFailureKind::Interrupted,
                description: "has left too little memory for the rebuild of its node's shard"
                    .into(),
                ending: None,
            });
        }
        let timeout = MEMORY_RELEASE_FACTOR * context.config.job.failure_timeout;
        self.rebuild_shortage_at.is_some_and(|time| now - time < timeout)
    }

    /// Tells the supervisor what the log has decided about its epoch.
    pub(super) fn end_snapshot(&mut self, context: &mut Context<S>, state: &JobState) {
        let Some(snapshot) = &mut self.snapshot else { return };
        let epoch = snapshot.epoch;
        let is_read = self.transfer.as_ref().is_some_and(|transfer| transfer.plan.epoch == epoch);
        if snapshot.stage == SnapshotStage::Committing
            || is_read
            || state.open.is_some_and(|open| open.epoch == epoch)
        {
            return;
        }
        let command = match state.saved.filter(|saved| saved.epoch == epoch) {
            Some(saved) => {
                snapshot.stage = SnapshotStage::Committing;
                self.shards.remove(&(epoch, snapshot.shard_index));
                RankCommand::CommitSnapshot { epoch, stop_requested: saved.stop_requested }
            }
            None => {
                self.snapshot = None;
                RankCommand::DiscardSnapshot { epoch }
            }
        };
        context.push_action(Action::Rank(command));
    }

    /// Publishes the saved epoch, starts the current generation and supplies its shard.
    pub(super) fn command_generation(
        &mut self,
        context: &mut Context<S>,
        state: &JobState,
        worker_index: u32,
        shard_index: u32,
    ) {
        let generation = state.generation;
        let shared_file_system = state.output_token.is_some();
        let saved_shard = state
            .get_saved_epoch()
            .and_then(|epoch| Some((epoch, self.shards.get(&(epoch, shard_index))?)));
        // A node that cannot start its supervisor or its ranks would leave the job as faulty.
        let is_outage = state.get_outage_cause() == Some(OutageCause::FileSystemErrors);
        // The outage lasts until every publication succeeds, and the others can depend on this one.
        if let Some((epoch, shard)) = saved_shard
            && !(is_outage && context.mount_fault.is_some())
            && self.requested_publication.replace(epoch) != Some(epoch)
        {
            let shard = shard.clone();
            context.push_action(Action::Rank(RankCommand::Publish {
                epoch,
                worker_index,
                shared_file_system,
                shard,
            }));
        }
        if is_outage {
            return;
        }
        if !state.is_finished()
            && self.ranks.as_ref().is_none_or(|ranks| ranks.generation != generation)
        {
            if state.has_memory_kill() {
                let is_kill_recent = state.rank_failures.has_recent_memory_kill;
                context.push_action(Action::Rank(RankCommand::MinimizeMemory { is_kill_recent }));
            }
            let hold_first_call = (state.saved.is_none() || state.needs_smaller_snapshots())
                && state.get_checkpoint_interval(Duration::ZERO).is_some();
            self.ranks = Some(RanksReport {
                generation,
                is_first_call_held: hold_first_call,
                ..RanksReport::default()
            });
            self.resumed_epoch = state.get_saved_epoch();
            self.awaited_restore = self.resumed_epoch;
            self.first_rank = Rank(state.config.layout.get_worker_ranks(worker_index).start);
            self.signal_count = 0;
            self.lost_time =
                self.saved_since.map_or(Duration::ZERO, |(_, time)| context.clock.now - time);
            if !self.has_seen_save {
                self.lost_time = self.lost_time.max(state.get_unsaved_interval());
            }
            let mut environment = (*state.config.environment).clone();
            if let Some(changes) = state.worker_environments.get(&worker_index) {
                environment.apply_changes(changes);
            }
            let mut environment_changes = context.config.job.environment.list_changes(&environment);
            // An earlier incarnation of this process can have set another worker's.
            environment_changes.umask = environment.umask;
            context.push_action(Action::Rank(RankCommand::StartGeneration(GenerationPlan {
                environment_changes,
                generation,
                worker_index,
                workers: state.get_workers().map(|worker| state.members[&worker].peer).collect(),
                resume: state.saved.map(|saved| ResumePoint {
                    mean_snapshot_bytes: estimate_snapshot_bytes(state, worker_index),
                    epoch: saved.epoch,
                    step: saved.step,
                    snapshot: saved.statistics.snapshot,
                    stop_requested: saved.stop_requested,
                }),
                undone_time: self.lost_time
                    + state.saved.map_or(Duration::ZERO, |saved| saved.statistics.save_time),
                hold_first_call,
                shared_file_system,
            })));
        }
        if let Some((epoch, shard)) = saved_shard
            && self.awaited_restore.take_if(|awaited| *awaited == epoch).is_some()
        {
            context.push_action(Action::Rank(RankCommand::Restore {
                generation,
                shard: shard.clone(),
            }));
        }
        if let Some(ending) = state.program_failure.as_ref().and_then(|failure| failure.ending)
            && self
                .ranks
                .as_ref()
                .is_some_and(|ranks| ranks.generation == generation && !ranks.has_exited)
            && self.killed_generation.replace(generation) != Some(generation)
        {
            let waits_for_finalized = ending.has_finalized;
            context.push_action(Action::Rank(RankCommand::KillRanks { waits_for_finalized }));
        }
    }

    /// Sends the new signals to the current generation. They must not wait for an open epoch, whose
    /// cut can in turn wait for a rank that needs the signal.
    pub(super) fn send_signals(&mut self, context: &mut Context<S>, state: &JobState) {
        if self.ranks.as_ref().is_none_or(|ranks| ranks.generation != state.generation) {
            return;
        }
        while !state.is_finished() && self.signal_count < state.signals.len() {
            let command = state.create_signal_command(self.signal_count, self.lost_time);
            context.push_action(Action::Rank(command));
            self.signal_count += 1;
        }
    }

    pub fn forward_write_probe(&mut self, context: &mut Context<S>, probe: Option<WriteProbe>) {
        if let Some(probe) = probe.filter(|probe| probe.id > self.last_write_probe)
            && self.ranks.as_ref().is_some_and(|ranks| ranks.write_sample.is_some())
        {
            self.last_write_probe = probe.id;
            context.push_action(Action::Rank(RankCommand::ProbeWrites(probe)));
        }
    }

    pub(super) fn start_snapshot(
        &mut self,
        context: &mut Context<S>,
        state: &JobState,
        shard_index: u32,
    ) {
        let Some(open) = state.open else { return };
        let epoch = open.epoch;
        // A snapshot holds only the output since the saved epoch, whose publication can still fail.
        let is_idle = self.snapshot.is_none()
            && self.transfer.is_none()
            && self.published >= state.get_saved_epoch();
        if is_idle && epoch > self.last_snapshot_epoch {
            self.last_snapshot_epoch = epoch;
            self.ranks.iter_mut().for_each(|ranks| ranks.is_first_call_held = false);
            let stage = SnapshotStage::Holding;
            self.snapshot = Some(Snapshot {
                epoch,
                shard_index,
                stage,
                summary: None,
                message_counts: Vec::new(),
            });
            if open.cut.is_none() {
                let interval = state.get_checkpoint_interval(state.run_time);
                context.push_action(Action::Rank(RankCommand::HoldRanks { epoch, interval }));
            }
        }
        if let Some((snapshot, cut)) = self.snapshot.as_mut().zip(open.cut)
            && (snapshot.epoch, snapshot.stage) == (epoch, SnapshotStage::Holding)
        {
            snapshot.stage = SnapshotStage::Taking;
            context.push_action(Action::Rank(RankCommand::TakeSnapshot { epoch, cut }));
        }
    }

    pub fn handle_rank_event(
        &mut self,
        context: &mut Context<S>,
        state: &JobState,
        event: RankEvent<S>,
    ) {
        let own = context.get_incarnation();
        let current_generation = self.ranks.as_ref().map(|ranks| ranks.generation);
        let current_epoch = self.snapshot.as_ref().map(|snapshot| snapshot.epoch);
        match (event, &mut self.ranks, &mut self.snapshot) {
            (RankEvent::RankStarted { generation, rank, pid }, ..) => {
                if let Some(member) = state.members.get(&own) {
                    let event = Event::RankStarted { rank, node: member.node, pid, generation };
                    context.push_action(Action::Emit { event, sequence: None });
                }
            }
            (RankEvent::Connected { generation }, Some(ranks), _) => {
                ranks.is_connected |= current_generation == Some(generation)
            }
            (RankEvent::Computing { generation }, Some(ranks), _) => {
                ranks.is_computing |= current_generation == Some(generation)
            }
            // The answer to a test can follow that to a later probe.
            (RankEvent::WritesSampled { generation, sample }, Some(ranks), _)
                if ranks.generation == generation
                    && ranks.write_sample.is_none_or(|last| last.probe_id < sample.probe_id) =>
            {
                ranks.write_sample = Some(sample)
            }
            (RankEvent::Finalizing { generation }, Some(ranks), _) => {
                ranks.is_finalizing |= current_generation == Some(generation)
            }
            (RankEvent::Exited { generation }, Some(ranks), _)
                if ranks.generation == generation =>
            {
                ranks.has_exited = true;
                ranks.failure.take_if(|_| self.killed_generation == Some(generation));
            }
            (RankEvent::RankFailed { generation, failure }, Some(ranks), _)
                if ranks.generation == generation
                    && ranks.failure.as_ref().is_none_or(|first| {
                        failure.kind < first.kind || failure.completes_report(first)
                    }) =>
            {
                ranks.failure = Some(failure);
            }
            (RankEvent::CallLimit { epoch, call, background_fits, free_memory }, ..)
                if current_epoch == Some(epoch) =>
            {
                self.epoch_progress =
                    Some((epoch, EpochProgress::Held { call, background_fits, free_memory }));
            }
            (RankEvent::SnapshotRefused { epoch, reason }, ..) if current_epoch == Some(epoch) => {
                self.epoch_progress = Some((epoch, EpochProgress::Refused(reason)));
            }
            (
                RankEvent::SnapshotReady { epoch, shard, summary, message_counts },
                _,
                Some(snapshot),
            ) if snapshot.epoch == epoch => {
                self.shards.insert((epoch, snapshot.shard_index), shard);
                self.memory_shortage = None;
                (snapshot.summary, snapshot.message_counts) =
                    (Some((summary, context.clock.real_now)), message_counts);
                self.epoch_progress =
                    Some((epoch, EpochProgress::Encoding { state_bytes: summary.state_bytes }));
            }
            (RankEvent::SnapshotCommitted { epoch, shard }, _, Some(snapshot))
                if snapshot.epoch == epoch =>
            {
                self.shards.insert((epoch, snapshot.shard_index), shard);
                (self.snapshot, self.memory_shortage) = (None, None);
            }
            (RankEvent::ShardLost { epoch }, ..) => {
                let snapshot = self.snapshot.take_if(|snapshot| {
                    (snapshot.epoch, snapshot.stage) == (epoch, SnapshotStage::Committing)
                });
                self.memory_shortage.take_if(|_| snapshot.is_some());
                let shard_index =
                    state.get_stripe_of(own).and_then(|stripe| stripe.get_worker_shard_index(own));
                // The report can concern the predecessor of a shard that is rebuilt by now. If the
                // new one is corrupt too, the repeated command reports it again.
                let is_outdated = self.dropped_epoch.take() == Some(epoch);
                if let Some(shard_index) = shard_index.filter(|_| !is_outdated) {
                    self.drop_shard(epoch, shard_index);
                }
                self.requested_publication
                    .take_if(|requested| *requested == epoch && self.published != Some(epoch));
                self.awaited_restore =
                    self.awaited_restore.or(self.resumed_epoch.filter(|&resumed| resumed == epoch));
            }
            (RankEvent::Published { epoch }, ..) => {
                self.published = self.published.max(Some(epoch));
                self.publication_error = None;
            }
            (RankEvent::PublicationFailed(error), ..) => self.publication_error = Some(error),
            (RankEvent::Stalled { worker_indexes }, ..) => {
                self.stalled_rank_peers = Some(worker_indexes)
            }
            (RankEvent::FrameDamaged { sender }, ..) => self.damage_senders.push(sender),
            (RankEvent::Progressing, ..) => self.stalled_rank_peers = None,
            (RankEvent::EpochRequested, ..) => {
                self.requested_epoch = Some(Epoch(state.counters.last_epoch.0 + 1))
            }
            (RankEvent::MemoryExceeded(shortage), ..) => self.memory_shortage = Some(shortage),
            (RankEvent::Fatal(outcome), ..) => self.fatal = self.fatal.take().or(Some(outcome)),
            _ => {}
        }
    }
}

/// Returns `ResumePoint::mean_snapshot_bytes`. A worker with many ranks can have much smaller ones than the job's mean, so
/// their sum is limited to a state that some worker is known to have held.
fn estimate_snapshot_bytes(state: &JobState, worker_index: u32) -> u64 {
    let (Some(saved), layout) = (state.saved, state.config.layout) else { return 0 };
    let (state_bytes, worker_count) = (saved.statistics.state_bytes, state.get_workers().count());
    let node_bytes = saved.statistics.max_node_state_bytes.max(state_bytes / worker_count as u64);
    let local_rank_count = layout.get_worker_ranks(worker_index).len();
    (state_bytes / u64::from(layout.rank_count)).min(node_bytes / local_rank_count as u64)
}
