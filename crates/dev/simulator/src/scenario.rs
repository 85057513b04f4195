//! The random parameters of one schedule. Each schedule enables only some kinds of faults and
//! triggers, which reaches deep states more often than a uniform mixture does.

use std::time::Duration;

use fastrand::Rng;
use respare_protocol::{CheckpointInterval, JobConfig};
use respare_types::Layout;
use respare_types::ranks::{CheckpointMode, RankFailureKind};
use strum::IntoEnumIterator;

use crate::injector::FaultKind;
use crate::model::host_faults::HostFault;
use crate::model::links::LinkRates;
use crate::model::program::{Defect, Program};
use crate::model::writes::{MAX_POSTPONEMENT, WritePattern};
use crate::{Mark, TIMEOUT, Time};

/// The seeds that are multiples of this have 1,024 nodes.
const LARGEST_JOB_PERIOD: u64 = 20_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Profile {
    /// Only delays, clock skew, requests and pauses of the whole job. No node may be fenced.
    FaultFree,
    /// A fault is injected only if its stripe then has at most m failures.
    WithinTolerance,
    /// Any number of nodes pause or are cut off, for less than the unrecoverable timeout in total.
    Transient,
    Unrestricted,
}

/// The part of a job on which the faults concentrate. Its races are rare in a general schedule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Focus {
    Everything,
    Start,
    /// The same with 17 to 80 workers, whose updates are relayed.
    LargeStart,
    /// Constant short partitions, which keep the agents apart for about the unrecoverable timeout.
    PartitionedStart,
    End,
    /// Faults during the handover of a drained node.
    Drain,
    /// Faults while later launches take the job over, and cancellations of those.
    TakeOver,
    /// The same with steps of up to 20 failure timeouts.
    LongStepTakeOver,
    /// Hosts with their own addresses, whose replacements bring a stripe's members together.
    Neighbors,
    /// Starts without a shared directory, with enough late agents for a second group.
    SecondGroup,
    /// Signals and changes of the leader, while each commit opens the next epoch.
    Signals,
    /// Killed ranks and agents, whose peers exit with an error.
    DeadPeer,
    /// Long jobs, whose voters compact their logs.
    Compaction,
    /// Long pauses of uncoupled ranks that cannot be replaced, which leave them far apart.
    LongCatchUp,
    /// Faults of MPI's network, the file system and the ranks, on one live host or on all.
    Outages,
    /// Long jobs with more losses than spares, whose requested nodes come late or never.
    NoSpares,
    /// Programs that write restarts for several intervals, a slow history, or one endless file.
    LargeWrites,
    /// Transfers that last for up to 300 failure timeouts, over links of unequal rates.
    LongTransfers,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub(crate) job: JobConfig,
    pub(crate) program: Program,
    pub(crate) profile: Profile,
    /// The hosts beyond `job.expected_node_count` join late.
    pub(crate) host_count: usize,
    /// The hosts of each later launch. They are the last ones.
    pub(crate) launches: Vec<std::ops::Range<usize>>,
    /// Whether the nodes have a spare command, which starts the hosts that join late.
    pub(crate) has_spare_command: bool,
    /// The longest time until a requested host starts.
    pub(crate) max_queue_time: Time,
    pub(crate) seed_count: usize,
    pub(crate) domain_count: Option<usize>,
    /// Whether agents bring their node numbers, as under `respare run`.
    pub(crate) has_node_numbers: bool,
    pub(crate) has_shared_file_system: bool,
    pub(crate) serializes_messages: bool,
    pub(crate) start_spread: Time,
    pub(crate) max_clock_skew: f64,
    /// The longest delay of a message, or between the threads of an agent.
    pub(crate) max_latency: Time,
    /// The longest copy, transfer or publication.
    pub(crate) max_operation_time: Time,
    /// If present, these determine the time of a transfer instead.
    pub(crate) link_rates: Option<LinkRates>,
    pub(crate) scrub_interval: Option<Time>,
    pub(crate) fault_kinds: Vec<FaultKind>,
    pub(crate) fault_count: u32,
    /// Whether consecutive partitions can cut a host off for the whole unrecoverable timeout.
    pub(crate) has_constant_partitions: bool,
    /// Whether the agents probe their ports and the file system.
    pub(crate) has_host_faults: bool,
    /// Whether each host has its own IP address.
    pub(crate) has_host_addresses: bool,
    /// Whether a step is longer than the failure timeout.
    pub(crate) has_long_steps: bool,
    pub(crate) write_pattern: Option<WritePattern>,
    /// No fault starts after this time.
    pub(crate) fault_deadline: Time,
    pub(crate) mean_fault_interval: Time,
    pub(crate) triggers: Vec<Mark>,
}

pub(crate) fn choose_value<T: Copy>(random: &mut Rng, values: &[T]) -> T {
    values[random.usize(..values.len())]
}

/// Returns a time up to `maximum` whose order of magnitude is about uniform over a factor of 64.
pub(crate) fn choose_time(random: &mut Rng, maximum: Time) -> Time {
    let limit = maximum >> random.u32(..6);
    random.u64(limit / 2..=limit)
}

impl Scenario {
    pub fn generate(seed: u64, focus: Focus) -> Self {
        let random = &mut Rng::with_seed(seed);
        let layout = generate_layout(random, seed, focus);
        let profile = match random.u32(..20) {
            0 => Profile::FaultFree,
            1..=12 => Profile::WithinTolerance,
            13..=15 => Profile::Transient,
            _ => Profile::Unrestricted,
        };
        let mut job = generate_job(random, layout);
        let mut program = generate_program(random, layout);
        // A long job has many failures in a row, and enough entries for the voters to compact their logs.
        let is_long = (random.u32(..400) == 0
            || matches!(focus, Focus::Compaction | Focus::LongCatchUp))
            && job.expected_node_count < 16;
        if is_long {
            job.checkpoint_interval =
                CheckpointInterval::Fixed(Duration::from_micros(TIMEOUT / 10));
            program.step_count = 500;
        }
        let node_count = job.expected_node_count as usize;
        let run_time = program.step_count * program.step_time * 2;
        let fault_deadline = match profile {
            Profile::Transient => job.unrecoverable_timeout.as_micros() as Time / 3,
            _ => run_time * 2 + 20 * TIMEOUT,
        };
        let mut fault_kinds: Vec<_> =
            FaultKind::iter().filter(|kind| kind.is_allowed(profile)).collect();
        random.shuffle(&mut fault_kinds);
        fault_kinds.truncate(choose_value(random, &[1, 2, 3, 4, 6, usize::MAX]));
        let trigger_count = Mark::RanksExited as usize + 1;
        let mut triggers: Vec<_> = Mark::iter().take(trigger_count).collect();
        random.shuffle(&mut triggers);
        triggers.truncate(random.usize(..if is_long { 2 } else { 8 }));
        let has_spare_command = random.u32(..4) == 0;
        let late_counts = if has_spare_command { [0, 1, 2, 3, 4] } else { [0, 0, 0, 1, 2] };
        let host_count = node_count + choose_value(random, &late_counts);
        let scenario = Self {
            has_spare_command,
            max_queue_time: 8 * TIMEOUT,
            profile,
            host_count,
            seed_count: choose_value(random, &[1, 2, 3, node_count]).min(node_count),
            domain_count: (random.u32(..4) == 0).then(|| random.usize(1..=node_count)),
            has_node_numbers: random.bool(),
            has_shared_file_system: random.u32(..4) != 0,
            serializes_messages: node_count < 32 && random.u32(..32) == 0,
            start_spread: choose_time(random, 3 * TIMEOUT),
            max_clock_skew: choose_value(random, &[0.0, 0.001, 0.1]),
            max_latency: choose_time(random, TIMEOUT / 32),
            max_operation_time: choose_time(random, 2 * TIMEOUT),
            link_rates: None,
            scrub_interval: random.bool().then(|| random.u64(TIMEOUT..8 * TIMEOUT)),
            fault_kinds,
            fault_count: if is_long { 100 } else { choose_value(random, &[1, 2, 3, 5, 8, 16]) },
            fault_deadline,
            has_constant_partitions: focus == Focus::PartitionedStart,
            launches: Vec::new(),
            has_host_faults: focus == Focus::Outages,
            has_host_addresses: focus == Focus::Neighbors,
            has_long_steps: false,
            write_pattern: None,
            mean_fault_interval: TIMEOUT / 4
                + choose_time(random, (2 * run_time).min(24 * TIMEOUT)),
            triggers,
            job,
            program,
        };
        scenario.apply_focus(focus, random)
    }

    fn add_host_faults(mut self, random: &mut Rng) -> Self {
        use FaultKind::*;
        use HostFault::*;
        self.profile = Profile::WithinTolerance;
        self.job.unrecoverable_timeout = Duration::from_micros(100 * TIMEOUT);
        let outages = [LostPort, FileSystemErrors, WriteErrors, UnresponsiveFileSystem];
        let fault = choose_value(random, &outages);
        self.fault_kinds = match random.u32(..8) {
            0 => {
                // The supervisor delays the report of a crash that a dead peer has caused.
                self.program
                    .reaction_to_dead_peer
                    .take_if(|kind| *kind == RankFailureKind::Crashed);
                vec![FaultyHost(CrashingRanks)]
            }
            1 => vec![FaultyHost(fault)],
            2 => vec![PermanentOutage(choose_value(random, &outages[..3]))],
            _ => {
                self.fault_kinds.retain(|kind| *kind != CrashRank);
                self.fault_kinds.truncate(random.usize(..4));
                self.fault_kinds.extend(outages.map(Outage));
                self.fault_deadline += 60 * TIMEOUT;
                self.triggers.push(Mark::OutageEnded);
                return self;
            }
        };
        self.fault_count = 1;
        self
    }

    fn add_launches(mut self, random: &mut Rng) -> Self {
        use FaultKind::*;
        use Mark::*;
        self.program.step_count = random.u64(60..120);
        self.fault_deadline += 20 * TIMEOUT;
        for _ in 0..if self.host_count < 32 { 3 } else { 0 } {
            let start = self.host_count;
            self.host_count += self.job.get_required_node_count() as usize + random.usize(..3);
            self.launches.push(start..self.host_count);
        }
        self.fault_kinds =
            vec![Crash, PowerLoss, Pause, Partition, ResetTransfer, KillRank, FlipBit];
        self.fault_kinds.extend([Drain, CancelLaunch]);
        self.fault_kinds.extend([StartLaunch; 6]);
        (self.profile, self.fault_count) = (Profile::WithinTolerance, random.u32(2..10));
        (self.has_shared_file_system, self.mean_fault_interval) = (true, 2 * TIMEOUT);
        self.triggers =
            vec![HandoverStarted, LearnerAdded, VoterPromoted, VoterRemoved, JobTakenOver];
        self
    }

    pub(crate) fn get_spare_timeout(&self) -> Duration {
        Duration::from_micros(self.max_queue_time / 4 * 5)
    }

    fn exhaust_spares(mut self, random: &mut Rng) -> Self {
        self.profile = choose_value(random, &[Profile::WithinTolerance, Profile::Unrestricted]);
        self.fault_kinds.truncate(random.usize(..4));
        self.fault_kinds.extend([FaultKind::Crash, FaultKind::PowerLoss]);
        self.program.step_count = random.u64(60..120);
        self.fault_count = random.u32(4..24);
        self.fault_deadline = 100 * TIMEOUT;
        self.mean_fault_interval = random.u64(2 * TIMEOUT..8 * TIMEOUT);
        self.triggers.truncate(1);
        self.triggers.push(Mark::RedundancyRestored);
        self.has_spare_command = random.u32(..4) != 0;
        self.max_queue_time = 120 * TIMEOUT;
        self.host_count += if self.has_spare_command { 12 } else { 0 };
        self.job.min_extra_node_count = choose_value(random, &[0, 0, 0, 0, 1, 2]);
        self.job.stop_signal = random.bool().then_some(10);
        self
    }

    /// Returns the longest time of a transfer over healthy links with a limited rate.
    pub(crate) fn get_max_link_time(&self) -> Time {
        self.link_rates.as_ref().map_or(0, LinkRates::get_max_transfer_time)
    }

    fn limit_links(mut self, random: &mut Rng) -> Self {
        self.link_rates = Some(LinkRates::generate(random, self.host_count));
        let link_time = self.get_max_link_time();
        self.job.checkpoint_interval = CheckpointInterval::Fixed(Duration::from_micros(link_time));
        self.program.step_time = random.u64(TIMEOUT / 2..2 * TIMEOUT);
        self.program.step_count = random.u64(link_time..3 * link_time) / self.program.step_time;
        self.program.defect = None;
        self.profile = choose_value(random, &[Profile::FaultFree, Profile::WithinTolerance]);
        self.fault_kinds = FaultKind::iter().filter(|kind| kind.is_allowed(self.profile)).collect();
        self.fault_kinds.retain(|&kind| kind != FaultKind::SlowNode);
        self.fault_count = random.u32(..4);
        self.job.slow_node_timeout = Some(Duration::from_micros(100 * TIMEOUT));
        // The probes of slower links all time out.
        let can_probe = self.link_rates.as_ref().is_some_and(|links| links.get_min_rate() >= 10e6);
        let Layout { parity_count, spare_count, .. } = self.job.layout;
        if can_probe && parity_count > 0 && spare_count > 0 && random.u32(..3) == 0 {
            (self.profile, self.fault_count) = (Profile::WithinTolerance, 1);
            (self.fault_kinds, self.triggers) = (vec![FaultKind::SlowLink], Vec::new());
        }
        (self.fault_deadline, self.mean_fault_interval) = (4 * link_time, link_time);
        self
    }

    fn apply_focus(mut self, focus: Focus, random: &mut Rng) -> Self {
        use FaultKind::{Crash, Partition, Pause, PowerLoss};
        use Mark::*;
        self.triggers = match focus {
            Focus::Everything | Focus::Compaction => return self,
            Focus::LongCatchUp => {
                (self.profile, self.fault_kinds) = (Profile::Unrestricted, vec![Pause]);
                self.program.is_coupled = false;
                self.job.layout.parity_count = 0;
                self.job.unrecoverable_timeout = Duration::from_micros(100 * TIMEOUT);
                return self;
            }
            Focus::LargeWrites => {
                use WritePattern::*;
                self.write_pattern =
                    Some(choose_value(random, &[Restarts, Restarts, History, Endless]));
                self.has_shared_file_system = true;
                self.program.step_count = random.u64(120..200);
                self.job.mean_time_between_failures =
                    Some(Duration::from_micros(4 * MAX_POSTPONEMENT));
                self.fault_deadline += 20 * TIMEOUT * u64::from(self.profile != Profile::Transient);
                self.triggers.push(EpochPostponed);
                return self;
            }
            Focus::Outages => return self.add_host_faults(random),
            Focus::NoSpares => return self.exhaust_spares(random),
            Focus::LongTransfers => return self.limit_links(random),
            Focus::Start | Focus::LargeStart | Focus::SecondGroup => {
                vec![NodesPlaced, LearnerAdded, VoterPromoted, JobEstablished]
            }
            Focus::Signals => {
                // A check of the mounts would separate the commit from the next opening.
                self.has_shared_file_system = false;
                self.job.checkpoint_interval = CheckpointInterval::Fixed(Duration::ZERO);
                (self.profile, self.fault_count) = (Profile::WithinTolerance, 12);
                self.fault_kinds = vec![FaultKind::Stop, Pause, Partition];
                self.triggers = vec![EpochOpened, EpochSaved, SpeculationStarted];
                return self;
            }
            Focus::DeadPeer => {
                self.program.is_coupled = true;
                self.program.reaction_to_dead_peer = Some(RankFailureKind::Errored);
                (self.profile, self.fault_kinds) =
                    (Profile::WithinTolerance, vec![Crash, FaultKind::KillRank]);
                return self;
            }
            Focus::PartitionedStart => {
                (self.profile, self.fault_kinds) = (Profile::WithinTolerance, vec![Partition]);
                (self.fault_count, self.mean_fault_interval) = (100, TIMEOUT / 2);
                self.fault_deadline = self.job.unrecoverable_timeout.as_micros() as Time;
                return self;
            }
            Focus::Drain => {
                self.fault_kinds = vec![Crash, PowerLoss, Pause, Partition];
                self.fault_kinds.extend([FaultKind::Drain; 4]);
                (self.profile, self.fault_count) = (Profile::WithinTolerance, 8);
                self.triggers = vec![HandoverStarted, LearnerAdded, VoterPromoted, VoterRemoved];
                return self;
            }
            Focus::Neighbors => {
                self.fault_kinds.extend([Crash, PowerLoss]);
                (self.profile, self.fault_count) = (Profile::WithinTolerance, 8);
                (self.domain_count, self.program.step_count) = (None, random.u64(40..80));
                self.triggers = vec![HandoverStarted, VoterPromoted, MemberRelocated];
                return self;
            }
            Focus::TakeOver => return self.add_launches(random),
            Focus::LongStepTakeOver => {
                self = self.add_launches(random);
                self.program.step_count = random.u64(8..24);
                self.program.step_time = TIMEOUT + choose_time(random, 19 * TIMEOUT);
                self.fault_deadline += 4 * self.program.step_time;
                self.has_long_steps = true;
                return self;
            }
            Focus::End => vec![RanksFinished, JobEnded],
        };
        self.profile = Profile::WithinTolerance;
        self.fault_kinds = vec![Crash, PowerLoss, Pause, Partition];
        self.fault_count = random.u32(1..=6);
        self.mean_fault_interval = self.fault_deadline * 16;
        self.program.step_count = self.program.step_count.min(3);
        if focus == Focus::SecondGroup {
            self.profile = Profile::Unrestricted;
            self.host_count *= 2;
            self.fault_deadline = self.fault_deadline.min(40 * TIMEOUT);
            (self.has_shared_file_system, self.has_spare_command) = (false, false);
        } else {
            self.seed_count = self.seed_count.min(random.usize(1..=2));
        }
        self
    }
}

fn generate_layout(random: &mut Rng, seed: u64, focus: Focus) -> Layout {
    if seed.is_multiple_of(LARGEST_JOB_PERIOD) && focus != Focus::LongTransfers {
        let (stripe_width, parity_count, spare_count) = (16, 2, 16);
        return Layout {
            rank_count: 896,
            ranks_per_node: 1,
            rank_groups: Default::default(),
            stripe_width,
            parity_count,
            spare_count,
        };
    }
    let worker_count = match random.u32(..1000) {
        _ if focus == Focus::LargeStart => random.u32(17..=80),
        _ if matches!(focus, Focus::NoSpares | Focus::Neighbors) => random.u32(3..=12),
        _ if focus == Focus::LongTransfers => random.u32(4..=10),
        0 => random.u32(33..=128),
        1..=30 => random.u32(9..=32),
        _ => random.u32(1..=8),
    };
    let ranks_per_node = random.u32(1..=3);
    let mut layout = Layout {
        rank_count: worker_count * ranks_per_node - random.u32(..ranks_per_node),
        ranks_per_node,
        rank_groups: Default::default(),
        stripe_width: choose_value(random, &[1, 2, 3, 4, 4, 8, 64]).max(worker_count.div_ceil(8)),
        parity_count: choose_value(random, &[0, 1, 1, 1, 1, 2, 2, 2, 2, 3]),
        spare_count: choose_value(random, &[0, 1, 1, 2, 2, 4]),
    };
    if focus == Focus::Neighbors {
        layout.stripe_width = worker_count.div_ceil(random.u32(2..=3));
        layout.spare_count += 1;
    }
    if focus == Focus::LongTransfers {
        layout.stripe_width = layout.stripe_width.max(4);
    }
    if focus == Focus::NoSpares {
        layout.stripe_width = layout.stripe_width.max(worker_count.div_ceil(random.u32(1..=3)));
        layout.spare_count /= 4;
    }
    layout.spare_count = layout.spare_count.max(3u32.saturating_sub(layout.get_member_count()));
    layout
}

fn generate_job(random: &mut Rng, layout: Layout) -> JobConfig {
    let modes = [None, Some(CheckpointMode::Background), Some(CheckpointMode::Blocking)];
    let job = JobConfig {
        layout,
        is_stripe_width_automatic: layout.stripe_width == *Layout::AUTOMATIC_STRIPE_WIDTHS.end(),
        slow_node_timeout: random
            .bool()
            .then(|| Duration::from_micros(TIMEOUT * random.u64(1..=4))),
        checkpoint_interval: match random.u32(..16) {
            0 => CheckpointInterval::Never,
            1 => CheckpointInterval::Auto,
            _ => CheckpointInterval::Fixed(Duration::from_micros(
                TIMEOUT / 5 + choose_time(random, 4 * TIMEOUT),
            )),
        },
        checkpoint_mode: choose_value(random, &modes),
        mean_time_between_failures: None,
        failure_timeout: Duration::from_micros(TIMEOUT),
        unrecoverable_timeout: Duration::from_micros(TIMEOUT * random.u64(24..=40)),
        start_timeout: Duration::ZERO,
        expected_node_count: layout.get_member_count()
            + layout.get_extra_voter_count()
            + layout.spare_count,
        min_extra_node_count: 0,
        stop_signal: None,
        processor_variables: Vec::new(),
        rank_localities: Default::default(),
        environment: Default::default(),
    };
    JobConfig { start_timeout: job.unrecoverable_timeout, ..job }
}

fn generate_program(random: &mut Rng, layout: Layout) -> Program {
    let step_count = if random.u32(..32) == 0 { random.u64(..3) } else { random.u64(3..=24) };
    let (rank, step) = (random.u32(..layout.rank_count), random.u64(..=step_count));
    let reactions = [None, None, Some(RankFailureKind::Crashed), Some(RankFailureKind::Errored)];
    Program {
        rank_count: layout.rank_count,
        step_count,
        step_time: random.u64(TIMEOUT / 16..=TIMEOUT / 4),
        is_coupled: random.u32(..8) != 0,
        reaction_to_dead_peer: choose_value(random, &reactions),
        defect: match random.u32(..128) {
            0 => Some(Defect::Fails { rank, step, kind: RankFailureKind::Errored }),
            1 => Some(Defect::Fails { rank, step, kind: RankFailureKind::Crashed }),
            2 => Some(Defect::LeavesMessageInFlight { rank, step }),
            3 => Some(Defect::MiscountsSteps { step }),
            4 => Some(Defect::FillsDisk { step }),
            _ => None,
        },
    }
}
