//! The rank processes of one worker in one generation.

use respare_types::Rank;
use respare_types::ranks::{
    GenerationPlan, ProgramEnding, RankEvent, RankFailure, RankFailureKind,
};

use super::program::{Defect, Program};
use super::shard::{ShardHandle, WorkerContent};
use crate::simulation::Context;
use crate::{Scenario, TIMEOUT, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Restoring,
    Initializing,
    InCheckpointCall,
    Exchanging,
    Finalized,
    Exited,
    Dead,
}

/// The result of waiting for a neighbor's value.
#[derive(Clone, Copy)]
pub enum Receipt {
    Value(u64),
    Pending,
    PeerDead,
    /// The network of MPI is down between the two hosts.
    LinkDown,
}

pub struct RankProcess {
    pub rank: u32,
    pub stage: Stage,
    /// The value at each checkpoint call of this generation. Each but the first is a line of output.
    pub values: Vec<u64>,
    /// The number of calls that the rank has left. It then sends that call's value.
    pub passed_call_count: u64,
}

pub struct Ranks {
    pub plan: GenerationPlan,
    pub processes: Vec<RankProcess>,
    /// The step of call 0.
    pub first_step: u64,
    /// The call at which the program learns that it should stop.
    pub stop_call: Option<u64>,
    /// The signals that these ranks have received in this timeline.
    pub signal_count: usize,
    /// The `SendSignal` commands of this generation.
    pub signal_command_count: usize,
    has_reported_computing: bool,
    progressed_at: Time,
    is_stalled: bool,
}

type Events = Vec<RankEvent<ShardHandle>>;

impl Ranks {
    pub fn new(scenario: &Scenario, plan: GenerationPlan, now: Time) -> Self {
        let create_process = |rank| {
            let (stage, values) = match plan.resume {
                Some(_) => (Stage::Restoring, Vec::new()),
                None => (Stage::Initializing, vec![Program::get_initial_value(rank)]),
            };
            RankProcess { rank, stage, values, passed_call_count: 0 }
        };
        let ranks = scenario.job.layout.get_worker_ranks(plan.worker_index);
        Self {
            processes: ranks.map(create_process).collect(),
            first_step: plan.resume.map_or(0, |resume| resume.step.0),
            stop_call: plan.resume.filter(|resume| resume.stop_requested).map(|_| 0),
            signal_count: 0,
            signal_command_count: 0,
            has_reported_computing: false,
            progressed_at: now,
            is_stalled: false,
            plan,
        }
    }

    pub fn restore_state(&mut self, content: &WorkerContent) {
        let expected = (self.processes[0].rank, self.first_step);
        assert_eq!((content.first_rank, content.step), expected, "P2: Restore has a wrong shard");
        if self.is_any_in(&[Stage::Restoring]) {
            self.signal_count = self.signal_count.max(content.signal_count);
        }
        for (process, &value) in self.processes.iter_mut().zip(&content.values) {
            if process.stage == Stage::Restoring {
                (process.stage, process.values) = (Stage::Initializing, vec![value]);
            }
        }
    }

    pub fn is_any_in(&self, stages: &[Stage]) -> bool {
        self.processes.iter().any(|process| stages.contains(&process.stage))
    }

    pub fn have_exited(&self) -> bool {
        self.processes.iter().all(|process| process.stage == Stage::Exited)
    }

    /// Returns the first call that no local rank has passed.
    pub fn get_call_limit(&self) -> u64 {
        self.processes.iter().map(|process| process.passed_call_count).max().unwrap_or(0)
    }

    /// Returns what the local `rank` has sent after `call`.
    pub fn read_sent_value(&self, rank: u32, call: u64) -> Receipt {
        let process = &self.processes[(rank - self.processes[0].rank) as usize];
        match process.stage {
            _ if process.passed_call_count > call => Receipt::Value(process.values[call as usize]),
            Stage::Dead => Receipt::PeerDead,
            _ => Receipt::Pending,
        }
    }

    pub fn fail_process(&mut self, index: usize, kind: RankFailureKind, events: &mut Events) {
        // A failure that the supervisor or the process manager reports has no exit status.
        self.end_process(index, kind, self.processes[index].rank % 4 != 1, events);
    }

    pub fn describe_output_failure(&self) -> RankEvent<ShardHandle> {
        let (rank, kind) = (Rank(self.processes[0].rank), RankFailureKind::OutputFailed);
        let failure = RankFailure { rank, kind, description: "got EIO".to_owned(), ending: None };
        RankEvent::RankFailed { generation: self.plan.generation, failure }
    }

    /// Crashes a rank that computes, unless one is dead already.
    pub fn crash_computing_process(&mut self, events: &mut Events) {
        let index = self.processes.iter().position(|process| process.stage == Stage::Exchanging);
        if let Some(index) = index.filter(|_| !self.is_any_in(&[Stage::Dead])) {
            self.end_process(index, RankFailureKind::Crashed, true, events);
        }
    }

    fn end_process(
        &mut self,
        index: usize,
        kind: RankFailureKind,
        has_exit_status: bool,
        events: &mut Events,
    ) {
        self.processes[index].stage = Stage::Dead;
        let rank = Rank(self.processes[index].rank);
        let ending = has_exit_status.then_some(ProgramEnding::from_exit_status(42));
        let failure = RankFailure { rank, kind, description: format!("was {kind:?}"), ending };
        events.push(RankEvent::RankFailed { generation: self.plan.generation, failure });
    }

    pub fn kill_processes(&mut self, events: &mut Events) {
        if !self.have_exited() {
            self.processes.iter_mut().for_each(|process| process.stage = Stage::Exited);
            events.push(RankEvent::Exited { generation: self.plan.generation });
        }
    }

    /// Lets most ranks do one step. No rank passes `held_call`.
    pub fn advance_processes(
        &mut self,
        context: &mut Context,
        held_call: Option<u64>,
        receive_remote: impl Fn(u32, u64) -> Receipt,
        events: &mut Events,
    ) {
        let (program, generation) = (&context.scenario.program, self.plan.generation);
        for index in 0..self.processes.len() {
            let process = &mut self.processes[index];
            let before = (process.stage, process.passed_call_count);
            match process.stage {
                _ if context.random.u32(..8) == 0 => continue,
                Stage::Initializing => self.enter_call(program, index, events),
                Stage::Exchanging => self.compute_step(program, index, &receive_remote, events),
                Stage::Finalized => {
                    process.stage = Stage::Exited;
                    events.extend(self.have_exited().then_some(RankEvent::Exited { generation }));
                }
                _ => {}
            }
            self.leave_call(index, held_call, events);
            let process = &self.processes[index];
            if before != (process.stage, process.passed_call_count) {
                self.progressed_at = context.now;
            }
        }
        self.report_stall(context, events);
    }

    /// Lets the ranks that a cut has released leave their call before their next turn.
    pub fn leave_released_calls(&mut self, held_call: Option<u64>, events: &mut Events) {
        (0..self.processes.len()).for_each(|index| self.leave_call(index, held_call, events));
    }

    fn leave_call(&mut self, index: usize, held_call: Option<u64>, events: &mut Events) {
        let process = &mut self.processes[index];
        let call = process.passed_call_count;
        if process.stage == Stage::InCheckpointCall && held_call != Some(call) {
            process.passed_call_count += 1;
            process.stage = Stage::Exchanging;
            if self.stop_call == Some(call) {
                process.stage = Stage::Finalized;
                events.push(RankEvent::Finalizing { generation: self.plan.generation });
            }
        }
    }

    fn enter_call(&mut self, program: &Program, index: usize, events: &mut Events) {
        let (process, generation) = (&mut self.processes[index], self.plan.generation);
        process.stage = Stage::InCheckpointCall;
        if self.first_step + process.passed_call_count == program.step_count {
            process.stage = Stage::Finalized;
            events.push(RankEvent::Finalizing { generation });
        }
        let has_called = |process: &RankProcess| {
            process.passed_call_count > 0
                || ![Stage::Restoring, Stage::Initializing, Stage::Dead].contains(&process.stage)
        };
        if !self.has_reported_computing && self.processes.iter().all(has_called) {
            self.has_reported_computing = true;
            events.push(RankEvent::Computing { generation });
        }
    }

    fn compute_step(
        &mut self,
        program: &Program,
        index: usize,
        receive_remote: impl Fn(u32, u64) -> Receipt,
        events: &mut Events,
    ) {
        let (rank, call) =
            (self.processes[index].rank, self.processes[index].passed_call_count - 1);
        if let Some(Defect::Fails { rank: failing_rank, step, kind }) = program.defect
            && (failing_rank, step) == (rank, self.first_step + call)
        {
            return self.fail_process(index, kind, events);
        }
        let receipts = program.get_neighbors(rank).map(|neighbor| {
            match self.processes.iter().any(|process| process.rank == neighbor) {
                true => self.read_sent_value(neighbor, call),
                false => receive_remote(neighbor, call),
            }
        });
        match (receipts, program.reaction_to_dead_peer) {
            ([Receipt::Value(left), Receipt::Value(right)], _) => {
                let values = &mut self.processes[index].values;
                values.push(Program::compute_value(values[call as usize], [left, right]));
                self.enter_call(program, index, events);
            }
            // One library aborts at once, and another waits until the hang detector reports it.
            ([Receipt::LinkDown, _] | [_, Receipt::LinkDown], reaction)
                if reaction.is_some() || self.is_stalled =>
            {
                self.fail_process(index, RankFailureKind::Crashed, events)
            }
            ([Receipt::PeerDead, _] | [_, Receipt::PeerDead], Some(kind)) => {
                self.fail_process(index, kind, events)
            }
            _ => {}
        }
    }

    fn report_stall(&mut self, context: &Context, events: &mut Events) {
        let is_stalled = context.now - self.progressed_at >= TIMEOUT && !self.have_exited();
        if std::mem::replace(&mut self.is_stalled, is_stalled) == is_stalled {
            return;
        }
        let Scenario { program, job, .. } = context.scenario;
        let neighbors =
            self.processes.iter().flat_map(|process| program.get_neighbors(process.rank));
        // The supervisor does not see the messages of an MPI program.
        let worker_indexes = neighbors
            .filter(|_| program.reaction_to_dead_peer.is_none())
            .map(|rank| job.layout.get_worker_index(Rank(rank)))
            .collect();
        events.push(if is_stalled {
            RankEvent::Stalled { worker_indexes }
        } else {
            RankEvent::Progressing
        });
    }

    /// Returns the state at `call`, and the output since `first_output_call`.
    pub fn capture_content(&self, first_output_call: u64, call: u64) -> WorkerContent {
        let lines = first_output_call as usize + 1..call as usize + 1;
        WorkerContent {
            first_rank: self.processes[0].rank,
            step: self.first_step + call,
            values: self.processes.iter().map(|process| process.values[call as usize]).collect(),
            signal_count: self.signal_count,
            first_output_step: self.first_step + first_output_call,
            output: self
                .processes
                .iter()
                .map(|process| process.values[lines.clone()].to_vec())
                .collect(),
        }
    }
}
