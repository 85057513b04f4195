//! Notices the signals that reach the ranks without the supervisor.
//!
//! Depending on the site, Slurm signals only the agent, its process group or all of its descendants.
//! A probe process is a sibling of the ranks, and therefore gets what they get. It blocks those
//! signals, so `/proc` shows them at once, even if the probe is never scheduled.

use std::fs::File;
use std::io::{self, PipeWriter, Write};
use std::iter::repeat_n;
use std::process::Command;
use std::sync::atomic::Ordering;
use std::time::Instant;

use libc::{
    SIGALRM, SIGHUP, SIGINT, SIGPWR, SIGQUIT, SIGTERM, SIGURG, SIGUSR1, SIGUSR2, SIGVTALRM, SIGXCPU,
};
use respare_types::ranks::RankFailureKind;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

use crate::generation::Worker;
use crate::queued_signals::list_queued_signals;
use crate::signals::{contains_signal, get_handled_mask, read_status};
use crate::spawn::ChildCommand;
use crate::termination_sender::detect_merged_termination;

const STANDARD_SIGNALS: [i32; 11] = [
    SIGTERM, SIGUSR1, SIGUSR2, SIGHUP, SIGINT, SIGQUIT, SIGALRM, SIGXCPU, SIGURG, SIGPWR, SIGVTALRM,
];
/// `SIGRTMIN` of glibc, which reserves the kernel's first two real-time signals. `SIGRTMAX` is 64.
const FIRST_REAL_TIME_SIGNAL: i32 = 34;
const REAL_TIME_SIGNAL_COUNT: usize = 31;

/// A scheduler can send these to a rank before its agent has forwarded them.
pub const FORWARDED_SIGNALS: [i32; STANDARD_SIGNALS.len() + REAL_TIME_SIGNAL_COUNT] = {
    let (mut numbers, mut index) = ([0; _], 0);
    while index < numbers.len() {
        numbers[index] = match index.checked_sub(STANDARD_SIGNALS.len()) {
            Some(offset) => FIRST_REAL_TIME_SIGNAL + offset as i32,
            None => STANDARD_SIGNALS[index],
        };
        index += 1;
    }
    numbers
};

/// The probe gives itself this name, so that neither `killall tee` nor `pkill respare` matches it.
const PROBE_NAME: &[u8] = b"signal-probe";

/// A process that waits for the end of its stdin.
pub(crate) struct SignalProbe {
    pid: Pid,
    _stdin: PipeWriter,
}

impl SignalProbe {
    pub fn start() -> io::Result<Self> {
        Self::start_process(false)
    }

    /// No `kill 0` of a rank reaches this probe.
    pub fn start_outside_process_group() -> io::Result<Self> {
        Self::start_process(true)
    }

    fn start_process(has_own_process_group: bool) -> io::Result<Self> {
        let start_program = |program| {
            let (reader, mut writer) = io::pipe()?;
            writer.write_all(PROBE_NAME)?;
            let mut child = ChildCommand::new(Command::new(program));
            child.command.arg("/proc/self/comm").env_remove("LD_PRELOAD");
            child.stdin = Some(reader.into());
            child.stdout = Some(File::create("/dev/null")?.into());
            child.blocked_signals = &FORWARDED_SIGNALS;
            child.has_own_process_group = has_own_process_group;
            io::Result::Ok(Self { pid: child.spawn()?.pid, _stdin: writer })
        };
        start_program("/usr/bin/tee").or_else(|_| start_program("tee"))
    }

    pub fn has_pending_signal(&self, number: i32) -> bool {
        self.read_pending_mask().is_some_and(|mask| contains_signal(mask, number))
    }

    /// Returns `None` if the process has died.
    fn read_pending_mask(&self) -> Option<u64> {
        let status = read_status(self.pid.as_raw_pid() as u32)?;
        (!status.state.starts_with('Z')).then_some(status.shdpnd)
    }

    /// Returns how many copies of the real-time signal `number` are pending, or `None` if ptrace is denied.
    fn count_queued_copies(&self, number: i32) -> Option<usize> {
        Some(list_queued_signals(self.pid).ok()?.iter().filter(|&&it| it == number).count())
    }

    /// Returns the number of each signal that has arrived since the previous call.
    fn take_signals(&mut self) -> io::Result<Vec<i32>> {
        let first_mask = self.read_pending_mask();
        if first_mask == Some(0) {
            return Ok(Vec::new());
        }
        // No other process can clear a pending signal. The next call reports one that both have.
        let previous = std::mem::replace(self, Self::start()?);
        let last_mask = previous.read_pending_mask().unwrap_or(0);
        let mask = first_mask.unwrap_or(0) | last_mask & !self.read_pending_mask().unwrap_or(0);
        let count_copies = |number| {
            (number >= FIRST_REAL_TIME_SIGNAL).then_some(())?;
            let count = previous.count_queued_copies(number)?;
            Some(count.saturating_sub(self.count_queued_copies(number)?).max(1))
        };
        let numbers = FORWARDED_SIGNALS.into_iter().filter(|&number| contains_signal(mask, number));
        Ok(numbers.flat_map(|number| repeat_n(number, count_copies(number).unwrap_or(1))).collect())
    }
}

impl Drop for SignalProbe {
    fn drop(&mut self) {
        let _ = kill_process(self.pid, Signal::KILL);
        let _ = waitpid(Some(self.pid), WaitOptions::empty());
    }
}

impl Worker {
    pub(crate) fn record_agent_signal(&mut self, number: i32) {
        self.signals.agent_times.insert(number, Instant::now());
        self.count_direct_signals();
    }

    fn start_signal_probes(&mut self) -> io::Result<()> {
        self.shutdown_probe = Some(SignalProbe::start_outside_process_group()?);
        self.signal_probe = Some(SignalProbe::start()?);
        Ok(())
    }

    /// Counts the signals since the previous call as received by the present processes. Call it
    /// before a process is launched or has resumed, and before and after the snapshots.
    pub(crate) fn count_direct_signals(&mut self) {
        let numbers = match &mut self.signal_probe {
            Some(probe) => probe.take_signals(),
            None => self.start_signal_probes().map(|()| Vec::new()),
        };
        self.shutdown_probe.iter().for_each(detect_merged_termination);
        let numbers = numbers.unwrap_or_else(|error| {
            self.context.emit_node_fault(format!("cannot watch for the ranks' signals: {error}"));
            Vec::new()
        });
        for number in numbers {
            if number == SIGTERM {
                self.context.has_direct_termination.store(true, Ordering::Relaxed);
                self.signals.has_direct_termination = true;
            }
            (0..self.ranks.len()).for_each(|index| self.count_direct_signal(index, number));
            if self.has_begun_snapshots() {
                self.refuse_snapshot(format!("the ranks received signal {number} in their cut"));
            }
        }
    }

    fn count_direct_signal(&mut self, index: usize, number: i32) {
        let is_final = !self.is_signal_premature(index, number);
        let rank = &mut self.ranks[index];
        let Some(process) = rank.process.as_ref().filter(|process| process.exit_status.is_none())
        else {
            return;
        };
        let status = read_status(process.get_rank_pid());
        let is_handled =
            status.is_some_and(|status| contains_signal(get_handled_mask(&status), number));
        if is_final && !is_handled {
            rank.signals.fatal_signal = Some(number);
        }
        let description = if self.plan.resume.is_some() && !rank.is_initialized() {
            // It is unknown whether the restore has overwritten the effect.
            format!("received signal {number} while it was being restored")
        } else if !is_final && !is_handled && !rank.is_finalized() {
            format!("received signal {number} before it had a handler")
        } else {
            return *rank.signals.received_counts.entry(number).or_default() += 1;
        };
        self.fail_rank(index, RankFailureKind::Interrupted, description);
    }

    /// Returns whether a rank that dies of a direct signal might have survived the forwarded one,
    /// which a rollback then sends.
    pub(crate) fn is_signal_premature(&self, index: usize, number: i32) -> bool {
        self.may_have_lost_handler(index, number) && !self.has_repeated_undone_work(index, number)
            || number == SIGUSR1 && self.ranks[index].uses_api()
    }

    /// Returns whether the ranks have had a SIGTERM that may be meant for this node alone. No epoch
    /// may save its effect, until the agent has learned that and left.
    pub(crate) fn has_unconfirmed_termination(&self) -> bool {
        self.signals.has_direct_termination
            && !crate::is_termination_from_rank()
            && !self.signals.logged_counts.contains_key(&SIGTERM)
    }
}
