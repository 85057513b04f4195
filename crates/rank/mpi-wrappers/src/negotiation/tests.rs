//! Runs the negotiation against a model of MPI, with random programs, delays and interleavings.

use std::collections::{BTreeMap, VecDeque};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const TICK: Duration = Duration::from_micros(200);
/// A cut is requested this long after the previous negotiation has ended on all ranks.
const CUT_INTERVAL: Duration = Duration::from_millis(20);
/// Exceeded only by a deadlock: the programs take about a second without cuts.
const RUN_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug)]
enum Instruction {
    /// Returns once all members have begun it.
    Barrier(usize),
    /// The first member returns at once, and the others once it has begun.
    Broadcast(usize),
    /// Like `Barrier`, but the rank serves cuts meanwhile, and counts it when it is complete.
    WaitForMembers(usize),
    StartNonblocking(usize),
    WaitForNonblocking,
    Send(usize),
    Receive(usize),
    /// A dependency that MPI does not see, such as a file.
    SetFlag(usize),
    WaitForFlag(usize),
    Compute(Duration),
}

#[derive(Default)]
struct ModelRank {
    negotiator: Negotiator,
    program: VecDeque<Instruction>,
    /// The handle of its sequence, by communicator.
    sequences: BTreeMap<usize, Handle>,
    counts: BTreeMap<usize, u64>,
    /// The communicator and the count of each nonblocking collective that is not waited for.
    nonblocking: Vec<(usize, u64)>,
    is_in_blocking_collective: bool,
    /// The count that its latest `WaitForMembers` reaches, by communicator.
    awaited_counts: BTreeMap<usize, u64>,
    busy_until: Duration,
    request_seen_at: Option<Duration>,
    /// The counts at each cut, or `None` for a declined one.
    decisions: Vec<Option<BTreeMap<usize, u64>>>,
    /// With their times of arrival, by sender.
    inbox: BTreeMap<usize, VecDeque<(Duration, Message)>>,
}

struct Model {
    random: StdRng,
    now: Duration,
    communicators: Vec<Vec<i32>>,
    ranks: Vec<ModelRank>,
    /// The identifiers of the messages that were sent, and of the flags that were set.
    signals: Vec<bool>,
    /// The longest time for which a request has been open on rank 0.
    max_cut_delay: Duration,
}

impl Model {
    /// Communicator 0 has all ranks.
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let rank_count = random.random_range(1..=20);
        let mut communicators = vec![Vec::from_iter(0..rank_count)];
        communicators.extend((0..4).map(|_| (0..rank_count).filter(|_| random.random()).collect()));
        communicators.retain(|members| !members.is_empty());
        let ranks = (0..rank_count).map(|rank| ModelRank {
            negotiator: Negotiator::new(rank, rank_count, Duration::ZERO),
            ..ModelRank::default()
        });
        let mut model = Self {
            ranks: ranks.collect(),
            random,
            now: Duration::ZERO,
            communicators: Vec::new(),
            signals: Vec::new(),
            max_cut_delay: Duration::ZERO,
        };
        communicators.into_iter().for_each(|members| model.add_communicator(members));
        model
    }

    fn add_communicator(&mut self, members: Vec<i32>) {
        let id = self.communicators.len();
        for (own_index, &member) in members.iter().enumerate() {
            let rank = &mut self.ranks[member as usize];
            let handle = rank.negotiator.sequences.insert(id as u64, members[..].into(), own_index);
            rank.sequences.insert(id, handle);
        }
        self.communicators.push(members);
    }

    fn add_collective(&mut self, communicator: usize, instruction: Instruction) {
        for &member in &self.communicators[communicator] {
            self.ranks[member as usize].program.push_back(instruction);
        }
    }

    /// Each rank gets its part of one serial order of operations, so the program cannot deadlock.
    fn generate_program(&mut self, first_communicator: usize, has_flags: bool) {
        use Instruction::*;
        for _ in 0..1500 {
            let communicator =
                self.random.random_range(first_communicator..=self.communicators.len());
            let [sender, receiver] =
                [(); 2].map(|()| self.random.random_range(0..self.ranks.len()));
            let (kind, signal) = (self.random.random_range(0..100), self.signals.len());
            match kind {
                0..45 if communicator < self.communicators.len() => {
                    let kinds = [Barrier, Broadcast, StartNonblocking];
                    self.add_collective(communicator, kinds[kind / 15](communicator));
                }
                0..75 => {
                    self.signals.push(false);
                    let is_flag = has_flags && kind % 10 == 0;
                    self.ranks[sender].program.push_back(if is_flag {
                        SetFlag(signal)
                    } else {
                        Send(signal)
                    });
                    self.ranks[receiver].program.push_back(if is_flag {
                        WaitForFlag(signal)
                    } else {
                        Receive(signal)
                    });
                }
                75..85 => self.ranks[sender].program.push_back(WaitForNonblocking),
                _ => self.ranks[sender]
                    .program
                    .push_back(Compute(TICK * self.random.random_range(1..20))),
            }
        }
    }

    fn get_count(&self, rank: i32, communicator: usize) -> u64 {
        self.ranks[rank as usize].counts.get(&communicator).copied().unwrap_or(0)
    }

    fn is_begun_by_all(&self, (communicator, count): (usize, u64)) -> bool {
        self.communicators[communicator]
            .iter()
            .all(|&member| self.get_count(member, communicator) >= count)
    }

    fn has_incomplete_nonblocking(&self, index: usize) -> bool {
        !self.ranks[index].nonblocking.iter().all(|&collective| self.is_begun_by_all(collective))
    }

    fn send_outbox(&mut self, index: usize) {
        for (receiver, message) in std::mem::take(&mut self.ranks[index].negotiator.outbox) {
            let arrival = self.now + TICK * self.random.random_range(0..3);
            self.ranks[receiver as usize]
                .inbox
                .entry(index)
                .or_default()
                .push_back((arrival, message));
        }
    }

    /// Does what a wrapper does on entry. Returns whether the call can proceed.
    fn serve_cut(&mut self, index: usize, is_at_collective: bool) -> bool {
        let (now, is_in_collective) = (self.now, self.has_incomplete_nonblocking(index));
        let rank = &mut self.ranks[index];
        if rank.request_seen_at.is_none_or(|time| time > now) {
            return true;
        }
        for queue in rank.inbox.values_mut() {
            while rank.negotiator.accepts_messages()
                && let Some((_, message)) = queue.pop_front_if(|(arrival, _)| *arrival <= now)
            {
                rank.negotiator.receive(message, now);
            }
        }
        let activity = Activity { is_at_collective, is_in_collective };
        let action = rank.negotiator.advance(now, activity, || 0);
        if let Action::Finish(decision) = action {
            let is_cut = matches!(decision, Decision::Cut(_));
            assert!(!is_cut || !is_in_collective, "rank {index} is cut inside a collective");
            rank.decisions.push(is_cut.then(|| rank.counts.clone()));
            rank.request_seen_at = None;
        }
        self.send_outbox(index);
        matches!(action, Action::Continue | Action::Finish(_))
    }

    fn count_collective(&mut self, index: usize, communicator: usize) {
        let rank = &mut self.ranks[index];
        rank.negotiator.count_collective(rank.sequences[&communicator]);
        *rank.counts.entry(communicator).or_default() += 1;
        self.send_outbox(index);
    }

    /// Returns whether the instruction is complete.
    fn execute(&mut self, index: usize, instruction: Instruction) -> bool {
        use Instruction::*;
        match instruction {
            Barrier(communicator) | Broadcast(communicator) | StartNonblocking(communicator) => {
                if !self.ranks[index].is_in_blocking_collective {
                    if !self.serve_cut(index, true) {
                        return false;
                    }
                    self.count_collective(index, communicator);
                }
                let count = self.get_count(index as i32, communicator);
                let is_complete = match instruction {
                    Barrier(_) => self.is_begun_by_all((communicator, count)),
                    Broadcast(_) => {
                        self.get_count(self.communicators[communicator][0], communicator) >= count
                    }
                    _ => {
                        self.ranks[index].nonblocking.push((communicator, count));
                        true
                    }
                };
                self.ranks[index].is_in_blocking_collective = !is_complete;
                return is_complete;
            }
            WaitForMembers(communicator) => {
                let count = self.get_count(index as i32, communicator) + 1;
                let has_begun =
                    |rank: &ModelRank| rank.awaited_counts.get(&communicator) >= Some(&count);
                if !self.serve_cut(index, !has_begun(&self.ranks[index])) {
                    return false;
                }
                self.ranks[index].awaited_counts.insert(communicator, count);
                let members = &self.communicators[communicator];
                if !members.iter().all(|&member| has_begun(&self.ranks[member as usize])) {
                    return false;
                }
                self.count_collective(index, communicator);
            }
            WaitForNonblocking | Send(_) | Receive(_) if !self.serve_cut(index, false) => {
                return false;
            }
            WaitForNonblocking if self.has_incomplete_nonblocking(index) => return false,
            WaitForNonblocking => self.ranks[index].nonblocking.clear(),
            Send(signal) | SetFlag(signal) => self.signals[signal] = true,
            Receive(signal) | WaitForFlag(signal) => return self.signals[signal],
            Compute(duration) => self.ranks[index].busy_until = self.now + duration,
        }
        true
    }

    fn step_rank(&mut self, index: usize) {
        match self.ranks[index].program.front().copied() {
            _ if self.ranks[index].busy_until > self.now => {}
            // The rank waits in `MPI_Finalize`.
            None => _ = self.serve_cut(index, false),
            Some(instruction) if self.execute(index, instruction) => {
                _ = self.ranks[index].program.pop_front()
            }
            Some(_) => {}
        }
    }

    /// Runs the program to its end, checks each cut, and returns the numbers of cuts and of declines.
    fn run(&mut self) -> (usize, usize) {
        while self.ranks.iter().any(|rank| !rank.program.is_empty()) {
            assert!(self.now < RUN_TIMEOUT, "the program has not ended");
            if self.ranks.iter().all(|rank| rank.request_seen_at.is_none()) {
                for rank in &mut self.ranks {
                    rank.request_seen_at =
                        Some(self.now + CUT_INTERVAL + TICK * self.random.random_range(0..30));
                }
            }
            for _ in 0..self.ranks.len() {
                let index = self.random.random_range(0..self.ranks.len());
                self.step_rank(index);
            }
            self.now += TICK;
            let delay = self.ranks[0].request_seen_at.map(|time| self.now.saturating_sub(time));
            self.max_cut_delay = self.max_cut_delay.max(delay.unwrap_or_default());
        }
        let decision_count = self.ranks.iter().map(|rank| rank.decisions.len()).min().unwrap();
        let cut_count = (0..decision_count).filter(|&index| self.check_decision(index)).count();
        (cut_count, decision_count - cut_count)
    }

    /// Returns whether the decision was a cut.
    fn check_decision(&self, index: usize) -> bool {
        let is_cut = self.ranks[0].decisions[index].is_some();
        assert!(self.ranks.iter().all(|rank| rank.decisions[index].is_some() == is_cut));
        for (communicator, members) in self.communicators.iter().enumerate() {
            let get_count = |&member: &i32| {
                self.ranks[member as usize].decisions[index].as_ref()?.get(&communicator)
            };
            let counts = Vec::from_iter(members.iter().map(get_count));
            assert!(
                counts.iter().all(|count| *count == counts[0]),
                "cut {index} has counts {counts:?}"
            );
        }
        is_cut
    }
}

/// Returns the number of runs that had a cut.
fn run_random_programs(run_count: u64, first_communicator: usize, has_flags: bool) -> usize {
    let cut_counts = (0..run_count).map(|seed| {
        let mut model = Model::new(seed);
        model.generate_program(first_communicator, has_flags);
        let (cut_count, decline_count) = model.run();
        println!(
            "seed {seed}: {} ranks, {cut_count} cuts, {decline_count} declines in {:?}",
            model.ranks.len(),
            model.now
        );
        cut_count
    });
    cut_counts.filter(|&cut_count| cut_count > 0).count()
}

#[test]
fn random_programs_get_consistent_cuts() {
    assert_eq!(run_random_programs(100, 0, false), 100);
}

#[test]
fn programs_without_an_all_rank_collective_get_cuts() {
    assert_eq!(run_random_programs(100, 1, false), 100);
}

#[test]
fn dependencies_outside_mpi_do_not_deadlock() {
    assert!(run_random_programs(100, 0, true) > 0);
}

#[test]
fn collective_that_only_some_ranks_have_begun_is_neither_cut_nor_declined() {
    let mut model = Model::new(1);
    assert!(model.ranks.len() > 1);
    model.signals.push(true);
    for _ in 0..3000 {
        model.ranks[0].program.extend([Instruction::Compute(50 * TICK), Instruction::Receive(0)]);
    }
    model.add_collective(0, Instruction::StartNonblocking(0));
    let (cut_count, decline_count) = model.run();
    assert!(cut_count == 0 && decline_count == 0, "{cut_count} cuts, {decline_count} declines");
}

#[test]
fn sender_is_not_held_for_long_while_its_receivers_wait_for_it() {
    use Instruction::*;
    let delays = (0..40).map(|seed| {
        let mut model = Model::new(seed);
        model.add_communicator(model.communicators[0].clone());
        let broadcasts = [Broadcast(model.communicators.len() - 1); 6];
        for _ in 0..12 {
            for (index, rank) in model.ranks.iter_mut().enumerate() {
                rank.program.push_back(Compute(TICK * model.random.random_range(1..5000)));
                rank.program.extend((index > 0).then_some(WaitForMembers(0)));
                rank.program.extend(broadcasts);
                rank.program.extend((index == 0).then_some(WaitForMembers(0)));
            }
        }
        model.run();
        model.max_cut_delay
    });
    let delays = Vec::from_iter(delays);
    // A step takes up to 1 s, and the cooldowns until a timeout covers that add up to 5.2 s.
    assert!(delays.iter().all(|&delay| delay < Duration::from_secs(10)), "{delays:.1?}");
}

#[test]
fn regular_all_rank_collectives_need_no_timeout() {
    for seed in 0..50 {
        let mut model = Model::new(seed);
        for _ in 0..100 {
            for rank in &mut model.ranks {
                rank.program
                    .push_back(Instruction::Compute(TICK * model.random.random_range(1..50)));
            }
            model.add_collective(0, Instruction::Barrier(0));
        }
        let (cut_count, decline_count) = model.run();
        assert!(cut_count >= 5 && decline_count == 0, "seed {seed}: {cut_count} cuts");
        assert!(
            model.ranks.iter().all(|rank| rank.negotiator.timeout == MIN_TIMEOUT),
            "seed {seed}"
        );
    }
}
