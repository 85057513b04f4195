//! Sends the job's signals to the local ranks.
//!
//! A signal waits for a rank that is being restored, or that may be about to install its handler.
//! No epoch opens meanwhile, so every snapshot holds the effect of all earlier signals.

use std::time::{Duration, Instant};

use procfs::process::{Process, Status};

use crate::generation::Worker;
use crate::rank::{LocalRank, RankProcess};

/// The signals of one rank in one generation.
#[derive(Default)]
pub(crate) struct RankSignals {
    /// Each number, with its `handler_timeout`.
    waiting: Vec<(i32, Duration)>,
    computing_since: Option<Instant>,
    /// The signals that the rank is known not to have handled at the end of any earlier generation.
    earlier_unhandled_mask: u64,
    /// The same for the end of this generation. It is empty if the rank has died before.
    final_unhandled_mask: u64,
    /// A signal that the rank was sent without having a handler.
    pub fatal_signal: Option<i32>,
}

fn read_status(pid: u32) -> Option<Status> {
    Process::new(pid as i32).and_then(|process| process.status()).ok()
}

/// Returns whether the set that `get_mask` selects from the status of `pid` has signal `number`.
fn has_signal(pid: u32, number: i32, get_mask: impl Fn(&Status) -> u64) -> bool {
    read_status(pid).is_some_and(|status| get_mask(&status) >> (number - 1) & 1 != 0)
}

/// Signals the rank, and its wrapper script if that has a trap. A script without one would die.
fn send_signal(process: &RankProcess, number: i32) {
    let rank_pid = process.get_rank_pid();
    let has_trap =
        process.pid != rank_pid && has_signal(process.pid, number, |status| status.sigcgt);
    let is_running = process.session.is_none() || process.is_connected();
    for pid in is_running.then_some(rank_pid).into_iter().chain(has_trap.then_some(process.pid)) {
        // SAFETY: the call takes integers. It fails if the process has just exited.
        unsafe { libc::kill(pid as i32, number) };
    }
}

impl LocalRank {
    /// Returns whether the rank is done with signal `number`: it has got it, or never will.
    fn try_signal(&mut self, number: i32, handler_timeout: Duration, phase: DeliveryPhase) -> bool {
        let Some(process) = &self.process else { return self.is_finalized() };
        if process.exit_status.is_some() {
            return self.is_finalized();
        }
        let (pid, control) = (process.get_rank_pid(), process.get_control());
        let is_initialized = self.is_initialized();
        // A restore replaces the handlers, and `MPI_Init` can install one for a moment.
        let has_own_handlers = is_initialized
            || !phase.is_resuming && control.is_some_and(|control| !control.is_waiting());
        // A program can block a signal for `sigwait`, but a cut blocks all of them.
        let is_mask_own = is_initialized && !phase.is_in_epoch;
        let get_mask =
            |status: &Status| status.sigcgt | if is_mask_own { status.sigblk } else { 0 };
        let is_handled = has_own_handlers && has_signal(pid, number, get_mask);
        let uses_api = is_initialized
            && (!self.uses_images || control.is_some_and(|control| control.has_stop_flag()));
        let has_timed_out =
            self.signals.computing_since.is_some_and(|time| time.elapsed() >= handler_timeout);
        let is_urgent = number == libc::SIGTERM && phase.is_first_generation;
        if !is_handled {
            if uses_api && number == libc::SIGUSR1 {
                // The program sees the stop flag instead.
                return true;
            }
            if !(uses_api || has_timed_out || is_urgent) {
                return false;
            }
            self.signals.fatal_signal =
                Some(number).filter(|_| !has_signal(pid, number, |status| status.sigign));
        }
        send_signal(process, number);
        true
    }
}

#[derive(Clone, Copy)]
struct DeliveryPhase {
    is_first_generation: bool,
    is_resuming: bool,
    is_in_epoch: bool,
}

impl Worker {
    /// Call it before the processes of the generation are killed.
    pub(crate) fn record_unhandled_signals(&mut self) {
        if self.kill_deadline.is_some() {
            return;
        }
        for rank in &mut self.ranks {
            let process = rank.process.as_ref().filter(|process| process.exit_status.is_none());
            if let Some(status) = process.and_then(|process| read_status(process.get_rank_pid())) {
                rank.signals.final_unhandled_mask =
                    !(status.sigcgt | status.sigblk | status.sigign);
            }
        }
    }

    pub(crate) fn inherit_unhandled_signals(&mut self, previous: &mut Self) {
        previous.record_unhandled_signals();
        for (rank, old_rank) in self.ranks.iter_mut().zip(&previous.ranks) {
            rank.signals.earlier_unhandled_mask = old_rank.signals.final_unhandled_mask
                & previous.get_earlier_unhandled_mask(old_rank);
        }
    }

    fn get_earlier_unhandled_mask(&self, rank: &LocalRank) -> u64 {
        if self.plan.generation.0 == 0 { u64::MAX } else { rank.signals.earlier_unhandled_mask }
    }

    /// A spare knows no earlier handlers, so its ranks always get `undone_time`. A program without
    /// a handler still ends soon, because its ranks on the other workers die.
    pub(crate) fn queue_signal(
        &mut self,
        number: i32,
        handler_timeout: Duration,
        undone_time: Duration,
    ) {
        for index in 0..self.ranks.len() {
            let mask = self.get_earlier_unhandled_mask(&self.ranks[index]);
            let was_unhandled = mask >> (number - 1) & 1 != 0;
            let handler_timeout =
                if was_unhandled { handler_timeout } else { handler_timeout + undone_time };
            let rank = &mut self.ranks[index];
            // While an earlier signal may still get its handler, so may this one.
            let timeouts = rank.signals.waiting.iter().map(|&(_, timeout)| timeout);
            let handler_timeout = timeouts.fold(handler_timeout, Duration::max);
            rank.signals.waiting.push((number, handler_timeout));
        }
    }

    pub(crate) fn send_waiting_signals(&mut self) {
        let phase = DeliveryPhase {
            is_first_generation: self.plan.generation.0 == 0,
            is_resuming: self.plan.resume.is_some(),
            is_in_epoch: self.is_in_epoch(),
        };
        for rank in &mut self.ranks {
            if rank.is_initialized() {
                rank.signals.computing_since.get_or_insert_with(Instant::now);
            }
            let mut waiting = std::mem::take(&mut rank.signals.waiting);
            waiting.retain(|&(number, timeout)| !rank.try_signal(number, timeout, phase));
            rank.signals.waiting = waiting;
        }
    }

    /// Returns why no cut is possible yet, if a signal waits.
    pub(crate) fn describe_waiting_signal(&self) -> Option<String> {
        self.ranks.iter().find_map(|rank| {
            let (number, _) = rank.signals.waiting.first()?;
            Some(format!("rank {} has yet to receive signal {number}", rank.rank))
        })
    }
}
