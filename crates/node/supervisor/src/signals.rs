//! Sends the job's signals to the local ranks.
//!
//! Each generation is told of every signal of the job. A rank gets the n-th signal with a number
//! unless it has already received n of them: in its snapshot, or directly from a scheduler.

use std::cell::OnceCell;
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use procfs::process::{Process, Status};
use respare_shard::{Part, PartLabel, Shard};
use respare_types::Rank;
use respare_types::signal::{BROADCAST_WINDOW, SignalDelivery};

use crate::event_loop::TaskResult;
use crate::generation::Worker;
use crate::rank::{LocalRank, RankProcess};
use crate::wrapper_signals::{list_inner_shells, signal_wrapper};

/// A scheduler that signals an agent and its ranks does both within this time.
const NODE_BROADCAST_WINDOW: Duration = Duration::from_millis(250);
/// How often a rank is checked whose previous signal is still pending.
const PENDING_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The longest wait for a SIGTERM handler that a job's only worker has never seen. It leaves two thirds of Slurm's
/// default `KillWait` for the publication.
const UNKNOWN_HANDLER_TIMEOUT: Duration = Duration::from_secs(10);

/// A mask with this many of the 64 signals stands for all that can be blocked.
const FULL_MASK_COUNT: u32 = 48;

/// By signal number.
pub(crate) type SignalCounts = BTreeMap<i32, u32>;

/// The signals of one worker in one generation.
#[derive(Default)]
pub(crate) struct WorkerSignals {
    pub logged_counts: SignalCounts,
    /// When the agent last received each signal.
    pub agent_times: BTreeMap<i32, Instant>,
    /// Whether the ranks have received a SIGTERM that the supervisor has not sent.
    pub has_direct_termination: bool,
    /// Whether the job's SIGTERM is no stop request.
    has_urgent_termination: bool,
    next_poll_at: Option<Instant>,
    /// That of the previous generation, if this node had one.
    earlier_checkpoint_interval: Duration,
}

impl WorkerSignals {
    /// Returns whether the sender of a SIGTERM can follow it with SIGKILL. A stop request has no such deadline.
    pub fn may_precede_kill(&self) -> bool {
        self.has_urgent_termination || self.agent_times.contains_key(&libc::SIGTERM)
    }
}

#[derive(Clone, Copy)]
struct WaitingSignal {
    number: i32,
    /// The position among the job's signals with this number, from 1.
    ordinal: u32,
    handler_timeout: Duration,
    is_repeated: bool,
    is_urgent: bool,
    /// The time of the command, if a scheduler may still send the signal to the rank.
    broadcast_at: Option<Instant>,
}

/// The signals of one rank in one generation.
#[derive(Default)]
pub(crate) struct RankSignals {
    /// The signals that the rank has received in its timeline.
    pub received_counts: SignalCounts,
    waiting: VecDeque<WaitingSignal>,
    /// Since when each signal has been pending.
    pending_times: BTreeMap<i32, Instant>,
    computing_since: Option<Instant>,
    /// The signals that the rank is known not to have handled at the end of any earlier generation.
    earlier_unhandled_mask: u64,
    /// The same for the end of this generation. It is empty if the rank has died before.
    final_unhandled_mask: u64,
    /// Whether a snapshot of regions, or the end of a generation, has found SIGTERM handled.
    has_had_termination_handler: bool,
    /// A signal that the rank was sent without having a handler.
    pub fatal_signal: Option<i32>,
}

impl RankSignals {
    pub fn has_waiting_signal(&self) -> bool {
        !self.waiting.is_empty()
    }
}

/// What an epoch saves of one rank's signals.
pub(crate) struct SavedSignals {
    rank: Rank,
    /// The signals whose effect the snapshot holds.
    received_counts: SignalCounts,
    has_had_termination_handler: bool,
}

enum Attempt {
    /// The rank has got the signal, or never will.
    Finished,
    /// Signals with other numbers may overtake it.
    AwaitingHandler,
    /// The kernel would merge it with its predecessor.
    Pending,
    Delayed,
}

pub(crate) fn read_status(pid: u32) -> Option<Status> {
    Process::new(pid as i32).and_then(|process| process.status()).ok()
}

pub(crate) fn contains_signal(mask: u64, number: i32) -> bool {
    mask >> (number - 1) & 1 != 0
}

pub(crate) fn get_handled_mask(status: &Status) -> u64 {
    status.sigcgt | status.sigblk | status.sigign
}

/// Returns the parts that save `ranks`. Ranks without signals and handlers need none.
pub(crate) fn create_signal_parts<'a>(
    ranks: impl Iterator<Item = &'a SavedSignals> + Clone,
) -> Vec<Part> {
    let counts = Vec::from_iter(ranks.clone().flat_map(|saved| {
        saved.received_counts.iter().map(|(&number, &count)| (saved.rank, number, count))
    }));
    let handling_ranks = ranks.filter(|saved| saved.has_had_termination_handler);
    let handling_ranks = Vec::from_iter(handling_ranks.map(|saved| saved.rank));
    let labels = [
        (!counts.is_empty()).then_some(PartLabel::SignalCounts(counts)),
        (!handling_ranks.is_empty()).then_some(PartLabel::TerminationHandlers(handling_ranks)),
    ];
    labels.into_iter().flatten().map(|label| Part::from_bytes(label, Vec::new())).collect()
}

/// Signals the rank, and each of its wrapper scripts that has a trap. A script without one would die.
fn send_signal(process: &RankProcess, number: i32) {
    let rank_pid = process.get_rank_pid();
    let inner_shells = list_inner_shells(process.pid, rank_pid, number);
    if process.session.is_none() || process.is_connected() {
        // SAFETY: the call takes integers. It fails if the process has just exited.
        unsafe { libc::kill(rank_pid as i32, number) };
    }
    if process.pid != rank_pid {
        for pid in [process.pid].into_iter().chain(inner_shells) {
            signal_wrapper(pid, number);
        }
    }
}

impl LocalRank {
    pub(crate) fn uses_api(&self) -> bool {
        let control = self.process.as_ref().and_then(RankProcess::get_control);
        self.is_initialized()
            && (!self.uses_images || control.is_some_and(|control| control.has_stop_flag()))
    }

    /// Returns `None` if the process has exited.
    fn read_handled_mask(&mut self) -> Option<u64> {
        let process = self.process.as_ref().filter(|process| process.exit_status.is_none())?;
        let mask = get_handled_mask(&read_status(process.get_rank_pid())?);
        self.signals.has_had_termination_handler |= contains_signal(mask, libc::SIGTERM);
        Some(mask)
    }

    /// Call it with the snapshot. An image holds its handlers itself.
    pub(crate) fn save_signals(&mut self) -> SavedSignals {
        if !self.uses_images && !self.signals.has_had_termination_handler {
            self.read_handled_mask();
        }
        SavedSignals {
            rank: self.rank,
            received_counts: self.signals.received_counts.clone(),
            has_had_termination_handler: !self.uses_images
                && self.signals.has_had_termination_handler,
        }
    }

    /// `status` caches that of the process.
    fn try_signal(
        &mut self,
        signal: WaitingSignal,
        phase: DeliveryPhase,
        status: &OnceCell<Option<Status>>,
    ) -> Attempt {
        let WaitingSignal { number, handler_timeout, .. } = signal;
        let Some(process) = self.process.as_ref().filter(|process| process.exit_status.is_none())
        else {
            return if self.is_finalized() { Attempt::Finished } else { Attempt::Delayed };
        };
        let status = status.get_or_init(|| read_status(process.get_rank_pid()));
        let has_signal = |get_mask: fn(&Status) -> u64| {
            status.as_ref().is_some_and(|status| contains_signal(get_mask(status), number))
        };
        let (control, is_initialized) = (process.get_control(), self.is_initialized());
        // A restore replaces the handlers, and `MPI_Init` can install one for a moment.
        let has_own_handlers = is_initialized
            || !phase.is_resuming && control.is_some_and(|control| !control.is_waiting());
        // A program can block a signal for `sigwait`, but the cut of an image blocks all of them.
        // A rank can still be in its cut or its restore when no epoch is open.
        let blocks_all =
            status.as_ref().is_some_and(|status| status.sigblk.count_ones() >= FULL_MASK_COUNT);
        let is_mask_own =
            is_initialized && !(self.uses_images && (phase.is_in_epoch || blocks_all));
        let is_caught = has_own_handlers && has_signal(|status| status.sigcgt);
        let is_handled = is_caught || is_mask_own && has_signal(|status| status.sigblk);
        let is_ignored = has_signal(|status| status.sigign);
        // An urgent signal cannot wait for a handler that the rank did not have before the rollback either.
        let handler_timeout = match signal.is_urgent && !signal.is_repeated {
            true if phase.may_have_lost_handler(number) => {
                handler_timeout.min(phase.repetition_timeout)
            }
            true => phase.pending_timeout,
            false => handler_timeout,
        };
        let has_timed_out =
            self.signals.computing_since.is_some_and(|time| time.elapsed() >= handler_timeout);
        let is_urgent = signal.is_urgent && phase.is_first_generation;
        if !is_handled {
            if phase.may_have_lost_handler(number) && !has_timed_out && !is_urgent {
                return Attempt::AwaitingHandler;
            }
            if self.uses_api() && number == libc::SIGUSR1 && !is_ignored {
                // The program sees the stop flag instead.
                return Attempt::Finished;
            }
            if !(self.uses_api() || has_timed_out || is_urgent) {
                return Attempt::AwaitingHandler;
            }
        }
        if has_signal(|status| status.shdpnd) {
            let since = self.signals.pending_times.entry(number).or_insert_with(Instant::now);
            // A program that keeps a signal blocked gets it once under `mpiexec` too.
            if since.elapsed() < phase.pending_timeout {
                return Attempt::Pending;
            }
        } else {
            self.signals.pending_times.remove(&number);
        }
        let send = || send_signal(process, number);
        match control.filter(|_| phase.is_before_snapshot) {
            Some(control) if !control.signal_gate.run_if_open(send) => return Attempt::Delayed,
            Some(_) => {}
            None => send(),
        }
        if !is_handled && !is_ignored {
            self.signals.fatal_signal = Some(number);
        }
        Attempt::Finished
    }

    /// Sends the waiting signals in their order. Returns whether one waits for its predecessor.
    fn send_waiting_signals(
        &mut self,
        phase: DeliveryPhase,
        agent_times: &BTreeMap<i32, Instant>,
    ) -> bool {
        // With two readings, a signal could overtake one whose handler was installed before its own.
        let (mut index, mut unhandled_numbers, mut status) = (0, Vec::new(), OnceCell::new());
        while let Some(&signal) = self.signals.waiting.get(index) {
            let number = signal.number;
            let may_arrive_directly = |time: Instant| {
                let has_passed_node = agent_times.get(&number).is_some_and(|&agent_time| {
                    agent_time + BROADCAST_WINDOW > time
                        && agent_time.elapsed() >= NODE_BROADCAST_WINDOW
                });
                time.elapsed() < BROADCAST_WINDOW && !has_passed_node
            };
            let attempt = if self.signals.received_counts.get(&number) >= Some(&signal.ordinal) {
                Attempt::Finished
            } else if unhandled_numbers.contains(&number) {
                index += 1;
                continue;
            } else if signal.broadcast_at.is_some_and(may_arrive_directly) {
                Attempt::Delayed
            } else {
                self.try_signal(signal, phase, &status)
            };
            match attempt {
                Attempt::Finished => {
                    let count = self.signals.received_counts.entry(number).or_default();
                    *count = signal.ordinal.max(*count);
                    self.signals.waiting.remove(index);
                    (index, unhandled_numbers, status) = Default::default();
                }
                Attempt::AwaitingHandler => unhandled_numbers.push(number),
                Attempt::Pending => return true,
                Attempt::Delayed => break,
            }
        }
        false
    }
}

#[derive(Clone, Copy)]
struct DeliveryPhase {
    is_first_generation: bool,
    is_resuming: bool,
    is_in_epoch: bool,
    is_before_snapshot: bool,
    pending_timeout: Duration,
    /// For SIGTERM. It is `Duration::MAX` if a restore of regions has dropped a handler, which each process
    /// installs at a time of its own.
    repetition_timeout: Duration,
    earlier_unhandled_mask: u64,
}

impl DeliveryPhase {
    fn may_have_lost_handler(self, number: i32) -> bool {
        !contains_signal(self.earlier_unhandled_mask, number)
    }
}

impl Worker {
    /// Call it before the processes of the generation are killed.
    pub(crate) fn record_unhandled_signals(&mut self) {
        if self.kill_deadline.is_some() {
            return;
        }
        for rank in &mut self.ranks {
            if let Some(mask) = rank.read_handled_mask() {
                rank.signals.final_unhandled_mask = !mask;
            }
        }
    }

    pub(crate) fn inherit_unhandled_signals(&mut self, previous: &mut Self) {
        previous.record_unhandled_signals();
        self.signals.earlier_checkpoint_interval = (previous.checkpoints.sharing)
            .checkpoint_interval
            .unwrap_or(previous.signals.earlier_checkpoint_interval);
        for (rank, old_rank) in self.ranks.iter_mut().zip(&previous.ranks) {
            rank.signals.earlier_unhandled_mask = old_rank.signals.final_unhandled_mask
                & previous.get_earlier_unhandled_mask(old_rank);
            rank.signals.has_had_termination_handler = old_rank.signals.has_had_termination_handler;
        }
    }

    fn get_earlier_unhandled_mask(&self, rank: &LocalRank) -> u64 {
        if self.plan.generation.0 == 0 { u64::MAX } else { rank.signals.earlier_unhandled_mask }
    }

    /// Returns whether a rollback may have undone the rank's handler for signal `number`.
    pub(crate) fn may_have_lost_handler(&self, index: usize, number: i32) -> bool {
        !contains_signal(self.get_earlier_unhandled_mask(&self.ranks[index]), number)
    }

    /// Returns the time in which a computing rank installs again a handler for signal `number` that a rollback has
    /// undone.
    fn get_repetition_timeout(&self, index: usize, number: i32) -> Duration {
        let mut repetition_time =
            2 * self.plan.undone_time.max(self.signals.earlier_checkpoint_interval);
        // With several workers, the survivors know whether the undone work had a handler, and end the job if not.
        if number == libc::SIGTERM
            && self.plan.workers.len() == 1
            && !self.ranks[index].signals.has_had_termination_handler
        {
            repetition_time = repetition_time.min(UNKNOWN_HANDLER_TIMEOUT);
        }
        self.context.config.failure_timeout + repetition_time
    }

    pub(crate) fn has_repeated_undone_work(&self, index: usize, number: i32) -> bool {
        let timeout = self.get_repetition_timeout(index, number);
        self.ranks[index].signals.computing_since.is_some_and(|time| time.elapsed() >= timeout)
    }

    pub(crate) fn restore_signal_counts(&mut self, shard: &Shard) {
        for part in shard.get_parts() {
            let label = &part.get_manifest().label;
            if let PartLabel::TerminationHandlers(ranks) = label {
                for rank in &mut self.ranks {
                    rank.signals.has_had_termination_handler |= ranks.contains(&rank.rank);
                }
            }
            let PartLabel::SignalCounts(counts) = label else { continue };
            for &(rank, number, saved_count) in counts {
                let index = self.find_index(rank).expect("the shard is that of this worker");
                let count = self.ranks[index].signals.received_counts.entry(number).or_default();
                *count = saved_count.max(*count);
            }
        }
    }

    /// A spare knows no earlier handlers, so its ranks always get `undone_time`.
    pub(crate) fn queue_signal(&mut self, delivery: SignalDelivery) {
        let SignalDelivery {
            number,
            handler_timeout,
            undone_time,
            is_repeated,
            is_broadcast,
            is_urgent,
        } = delivery;
        self.signals.has_urgent_termination |= is_urgent;
        let count = self.signals.logged_counts.entry(number).or_default();
        *count += 1;
        let (ordinal, broadcast_at) = (*count, is_broadcast.then(Instant::now));
        for index in 0..self.ranks.len() {
            let handler_timeout = match self.may_have_lost_handler(index, number) {
                true => handler_timeout + undone_time,
                false => handler_timeout,
            };
            let waiting = &mut self.ranks[index].signals.waiting;
            // While an earlier signal may still get its handler, so may this one.
            let earlier_timeout = waiting.back().map(|signal| signal.handler_timeout);
            let handler_timeout = handler_timeout.max(earlier_timeout.unwrap_or_default());
            waiting.push_back(WaitingSignal {
                number,
                ordinal,
                handler_timeout,
                is_repeated,
                is_urgent,
                broadcast_at,
            });
        }
    }

    pub(crate) fn send_waiting_signals(&mut self) {
        if self.ranks.iter().any(|rank| rank.signals.has_waiting_signal()) {
            self.count_direct_signals();
        }
        let mut has_pending_signal = false;
        for index in 0..self.ranks.len() {
            let has_dropped_handler = self.plan.resume.is_some()
                && !self.resumes_images()
                && self.ranks[index].signals.has_had_termination_handler;
            let phase = DeliveryPhase {
                is_first_generation: self.plan.generation.0 == 0,
                is_resuming: self.plan.resume.is_some(),
                is_in_epoch: self.is_in_epoch(),
                is_before_snapshot: self.is_before_snapshot(index),
                pending_timeout: self.context.config.failure_timeout,
                repetition_timeout: match has_dropped_handler {
                    true => Duration::MAX,
                    false => self.get_repetition_timeout(index, libc::SIGTERM),
                },
                earlier_unhandled_mask: self.get_earlier_unhandled_mask(&self.ranks[index]),
            };
            // It would be unknown whether the snapshot holds the effect of the signal.
            let is_held = self.is_taking_snapshot(index);
            let rank = &mut self.ranks[index];
            if rank.is_initialized() {
                rank.signals.computing_since.get_or_insert_with(Instant::now);
            }
            if is_held {
                rank.signals.pending_times.clear();
            } else {
                has_pending_signal |= rank.send_waiting_signals(phase, &self.signals.agent_times);
            }
        }
        let now = Instant::now();
        if has_pending_signal && self.signals.next_poll_at.is_none_or(|time| time <= now) {
            let time = *self.signals.next_poll_at.insert(now + PENDING_POLL_INTERVAL);
            self.spawn_task(async move {
                tokio::time::sleep_until(time.into()).await;
                TaskResult::Finished
            });
        }
    }
}
