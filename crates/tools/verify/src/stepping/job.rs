//! Takes the coordinator's part in one run, so that snapshots and restores fall on the scheduled calls.

use std::io;
use std::net::Ipv4Addr;
use std::sync::mpsc::{Receiver, channel};

use respare_net::{Dialer, Secret};
use respare_shard::BufferPool;
use respare_supervisor::{SharedShard, Supervisor, SupervisorConfig};
use respare_types::event::Outcome;
use respare_types::ranks::{
    CheckpointMode, Cut, GenerationPlan, MemoryShortage, RankCommand, RankEvent, ResumePoint,
};
use respare_types::{Epoch, Generation, Step};

use super::observation::Observation;
use super::run::Run;
use super::schedule::Schedule;
use crate::RunError;

pub struct Job {
    supervisor: Supervisor,
    events: Receiver<RankEvent<SharedShard>>,
    plan: GenerationPlan,
    epoch: Epoch,
    /// The call of the program that is call 0 of this generation.
    first_call: u64,
    has_exited: bool,
    saved_shard: Option<SharedShard>,
}

impl Job {
    pub fn spawn(config: SupervisorConfig, pool: BufferPool) -> io::Result<Self> {
        // A single node has nobody to dial, and does not listen.
        let dialer = Dialer::new(Secret::from_bytes(b"unused"), (Ipv4Addr::LOCALHOST, 0).into());
        let plan = GenerationPlan {
            environment_changes: Default::default(),
            generation: Generation(0),
            worker_index: 0,
            workers: vec![dialer.get_local_peer()],
            resume: None,
            undone_time: Default::default(),
            hold_first_call: true,
            shared_file_system: true,
        };
        let (sender, events) = channel();
        let on_event = move |event| drop(sender.send(event));
        let supervisor = Supervisor::spawn(config, pool, dialer, on_event)?;
        Ok(Self {
            supervisor,
            events,
            plan,
            epoch: Epoch(0),
            first_call: 0,
            has_exited: false,
            saved_shard: None,
        })
    }

    /// Records the observations in `run`, and ends the program.
    pub fn run_schedule(mut self, schedule: &Schedule, run: &mut Run) -> Result<(), RunError> {
        let result = self.follow_schedule(schedule, run);
        self.supervisor.shut_down(result.is_ok());
        result
    }

    fn follow_schedule(&mut self, schedule: &Schedule, run: &mut Run) -> Result<(), RunError> {
        self.supervisor.send(RankCommand::StartGeneration(self.plan.clone()));
        for &call in &schedule.snapshot_calls {
            run.observations.push(Observation::new(call, false, &*self.save_call(call)?)?);
            if schedule.restore_calls.contains(&call) {
                run.restore_steps.push(self.restore_call(call));
                run.observations.push(Observation::new(call, true, &*self.save_call(call)?)?);
            }
        }
        if schedule.ends_early {
            return Ok(());
        }
        // An epoch that no rank reaches lets them run to the end.
        self.request_snapshot(u64::MAX / 2)?;
        self.wait_for(|event| matches!(event, RankEvent::SnapshotRefused { .. }).then_some(()))?;
        self.supervisor.send(RankCommand::DiscardSnapshot { epoch: self.epoch });
        if !self.has_exited {
            self.wait_for(|event| matches!(event, RankEvent::Exited { .. }).then_some(()))?;
        }
        run.call_count = self.first_call + self.open_epoch()?.0;
        self.supervisor.send(RankCommand::DiscardSnapshot { epoch: self.epoch });
        self.epoch.0 += 1;
        self.supervisor.send(RankCommand::TakeSnapshot { epoch: self.epoch, cut: Cut::Final });
        self.finish_epoch().map(drop)
    }

    /// Returns the earliest call for the new epoch, and whether background mode fits.
    fn open_epoch(&mut self) -> Result<(u64, bool), RunError> {
        self.epoch.0 += 1;
        self.supervisor.send(RankCommand::HoldRanks { epoch: self.epoch, interval: None });
        self.wait_for(|event| match event {
            RankEvent::CallLimit { call, background_fits, .. } => Some((call, background_fits)),
            _ => None,
        })
    }

    fn request_snapshot(&mut self, call: u64) -> Result<(), RunError> {
        let mode = if self.open_epoch()?.1 {
            CheckpointMode::Background
        } else {
            CheckpointMode::Blocking
        };
        let cut =
            Cut::AtCall { call: call - self.first_call, mode, wait: true, requests_stop: false };
        self.supervisor.send(RankCommand::TakeSnapshot { epoch: self.epoch, cut });
        Ok(())
    }

    fn save_call(&mut self, call: u64) -> Result<SharedShard, RunError> {
        self.request_snapshot(call)?;
        self.finish_epoch()
    }

    /// Saves and publishes the open epoch.
    fn finish_epoch(&mut self) -> Result<SharedShard, RunError> {
        let epoch = self.epoch;
        let message_counts = self.wait_for(|event| match event {
            RankEvent::SnapshotReady { message_counts, .. } => Some(Ok(message_counts)),
            RankEvent::SnapshotRefused { reason, .. } => Some(Err(reason)),
            _ => None,
        })?;
        let create_failure = |message| RunError::Ended(Outcome::Failed(message));
        let message_counts = message_counts.map_err(|reason| {
            create_failure(format!(
                "a checkpoint call that the first run made was not saved: {reason}"
            ))
        })?;
        if message_counts.iter().map(|count| count.balance).sum::<i64>() != 0 {
            return Err(create_failure("a message is in flight across a checkpoint call".into()));
        }
        self.saved_shard = None;
        self.supervisor.send(RankCommand::CommitSnapshot { epoch, stop_requested: false });
        let shard = self.wait_for(|event| match event {
            RankEvent::SnapshotCommitted { shard, .. } => Some(shard),
            _ => None,
        })?;
        self.saved_shard = Some(shard.clone());
        self.supervisor.send(RankCommand::Publish {
            epoch,
            worker_index: 0,
            shared_file_system: true,
            shard: shard.clone(),
        });
        self.wait_for(|event| matches!(event, RankEvent::Published { .. }).then_some(()))?;
        Ok(shard)
    }

    /// Relaunches the ranks from the epoch that was just saved at `call`, and returns its step.
    fn restore_call(&mut self, call: u64) -> Step {
        let shard = self.saved_shard.clone().expect("an epoch is saved");
        let step = shard.get_step();
        (self.first_call, self.has_exited) = (call, false);
        self.plan.generation.0 += 1;
        self.plan.resume = Some(ResumePoint {
            mean_snapshot_bytes: 0,
            epoch: self.epoch,
            step,
            snapshot: Default::default(),
            stop_requested: false,
        });
        self.supervisor.send(RankCommand::StartGeneration(self.plan.clone()));
        self.supervisor.send(RankCommand::Restore { generation: self.plan.generation, shard });
        step
    }

    /// Skips events until `match_event` has a result or the program fails.
    fn wait_for<T>(
        &mut self,
        match_event: impl Fn(RankEvent<SharedShard>) -> Option<T>,
    ) -> Result<T, RunError> {
        loop {
            let event = self.events.recv()?;
            match event {
                RankEvent::Exited { generation } | RankEvent::RankFailed { generation, .. }
                    if generation != self.plan.generation =>
                {
                    continue;
                }
                RankEvent::Exited { .. } => self.has_exited = true,
                RankEvent::RankFailed { failure, .. } => {
                    let message = format!("rank {} {}", failure.rank, failure.description);
                    return Err(RunError::Ended(Outcome::Failed(message)));
                }
                RankEvent::ShardLost { .. } => {
                    let message = "a rank died or a region changed during a checkpoint call";
                    return Err(RunError::Ended(Outcome::Failed(message.into())));
                }
                RankEvent::NodeFault(reason)
                | RankEvent::MemoryExceeded(MemoryShortage { reason, .. }) => {
                    return Err(RunError::Ended(Outcome::Misconfigured(reason)));
                }
                RankEvent::Fatal(outcome) => return Err(RunError::Ended(outcome)),
                _ => {}
            }
            if let Some(value) = match_event(event) {
                return Ok(value);
            }
        }
    }
}
