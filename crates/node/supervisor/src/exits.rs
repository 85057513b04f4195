//! Classifies the end of a rank's process.

use std::ffi::CStr;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use respare_rank_ipc::ControlBlock;
use respare_types::ranks::{RankFailure, RankFailureKind};

use crate::direct_signals::FORWARDED_SIGNALS;
use crate::event_loop::ProcessInput;
use crate::generation::Worker;
use crate::program_end::find_abort_code;
use crate::rank::{RankProcess, Stage};

/// A shell exits with this status if SIGKILL ended its command.
const SHELL_STATUS_AFTER_SIGKILL: i32 = 128 + libc::SIGKILL;
/// A shell or the dynamic loader exits with these if it cannot execute the program.
const LAUNCH_FAILURE_STATUSES: [i32; 2] = [126, 127];

const UNKNOWN_SIGNAL_DESCRIPTION: &str =
    "ended inside its wrapper without calling exit, probably by a signal";

/// Returns whether SIGKILL has caused `failure`, or can have without the wrapper telling so.
pub fn may_be_kill(failure: &RankFailure) -> bool {
    failure.kind == RankFailureKind::Killed
        || failure.kind == RankFailureKind::Crashed
            && failure.description.starts_with(UNKNOWN_SIGNAL_DESCRIPTION)
}

/// Returns whether `process` has exited because it could not execute the program.
pub(crate) fn is_launch_failure(process: &RankProcess) -> bool {
    let code = process.exit_status.and_then(|status| status.code());
    process.session.is_none() && code.is_some_and(|code| LAUNCH_FAILURE_STATUSES.contains(&code))
}

impl Worker {
    pub(crate) fn handle_process_end(&mut self, index: usize, input: &ProcessInput) {
        self.count_direct_signals();
        // That can have replaced the process.
        if self.ranks[index].process.is_none() {
            return;
        }
        let process = self.ranks[index].process.as_mut().expect("the input is from this process");
        process.record_end(input);
        let is_wrapped = process.get_rank_pid() != process.pid;
        let is_exiting = process.get_control().is_some_and(ControlBlock::is_exiting);
        match process.exit_status {
            // The socket can still hold `Finalizing`, so an exit waits for its end.
            Some(status) if status.signal().is_some() || !process.is_connected() => {
                process.kill();
                self.classify_exit(index);
            }
            Some(_) => process.kill(),
            // A wrapper can hide the status of the rank, or run on for a long time.
            None if is_wrapped && !is_exiting => self.report_signal_behind_wrapper(index),
            None => {}
        }
        self.report_wrapper_status(index);
    }

    /// Repeats the report of `pending_failure` with the wrapper's exit status, once that is known.
    fn report_wrapper_status(&mut self, index: usize) {
        let rank = &mut self.ranks[index];
        // After `KillRanks` the job has its exit status, and the supervisor kills the wrapper.
        if self.kill_deadline.is_none()
            && let Some(status) = rank.process.as_ref().and_then(|process| process.exit_status)
            && let Some(mut failure) = rank.pending_failure.take()
            && let Some(ending) = &mut failure.ending
        {
            ending.exit_status = get_job_exit_status(Some(status)) as u8;
            ending.is_status_pending = false;
            self.emit_failure(failure);
        }
    }

    /// Draws the conclusion from the exit status of the launched process.
    pub(crate) fn classify_exit(&mut self, index: usize) {
        let process = self.ranks[index].process.as_ref().expect("the rank has a process");
        let signal = process.exit_status.and_then(|status| status.signal());
        let direct_signal = signal.filter(|&number| {
            FORWARDED_SIGNALS.contains(&number) && !self.is_signal_premature(index, number)
        });
        let rank = &mut self.ranks[index];
        let process = rank.process.as_ref().expect("the rank has a process");
        let status = process.exit_status.expect("the process has exited");
        let is_wrapped = process.get_rank_pid() != process.pid;
        let is_exiting = process.get_control().is_some_and(ControlBlock::is_exiting);
        let (kind, description) = match (status.code(), status.signal()) {
            _ if rank.stage == Stage::Exited => return,
            (_, Some(libc::SIGKILL)) => (RankFailureKind::Killed, "was killed by SIGKILL".into()),
            (_, Some(signal))
                if direct_signal.is_some() || rank.signals.fatal_signal == Some(signal) =>
            {
                (RankFailureKind::Signaled(signal), describe_signal(signal))
            }
            (_, Some(signal)) => (RankFailureKind::Crashed, describe_signal(signal)),
            (Some(SHELL_STATUS_AFTER_SIGKILL), _) if !is_exiting => {
                (RankFailureKind::Killed, "was killed by SIGKILL inside its wrapper".into())
            }
            // The program has run before, so this node lacks one of its files, or cannot read it now.
            (Some(code), _) if is_launch_failure(process) && self.plan.resume.is_some() => {
                rank.stage = Stage::Failed;
                let rank = rank.rank;
                return self.report_launch_exit(rank, code);
            }
            _ if is_wrapped && !is_exiting && !process.is_connected() => {
                return self.report_signal_behind_wrapper(index);
            }
            (Some(0), _) if rank.stage == Stage::Finalized => return rank.stage = Stage::Exited,
            (Some(0), _) if find_abort_code(rank).is_some_and(|code| code as u8 == 0) => {
                return self.report_program_abort(index, 0);
            }
            (Some(0), _) if process.session.is_none() => {
                let description = "exited without initializing respare; the program must call \
                                   MPI_Init of a shared MPI library with images enabled, \
                                   respare_init, or respare::run";
                (RankFailureKind::Errored, description.into())
            }
            (Some(0), _) if rank.uses_images => {
                let description = "exited with status 0 without finalizing; it must call \
                                   respare_finalize after respare_init, and otherwise MPI_Finalize";
                (RankFailureKind::Errored, description.into())
            }
            (Some(0), _) => {
                (RankFailureKind::Errored, "exited with status 0 without finalizing respare".into())
            }
            (code, _) => {
                (RankFailureKind::Errored, format!("exited with status {}", code.unwrap_or(-1)))
            }
        };
        self.fail_program(index, kind, get_job_exit_status(Some(status)), description);
    }

    pub(crate) fn report_signal_behind_wrapper(&mut self, index: usize) {
        if let Some(signal) = self.ranks[index].signals.fatal_signal {
            return self.fail_program(
                index,
                RankFailureKind::Signaled(signal),
                128 + signal,
                describe_signal(signal),
            );
        }
        let status = self.ranks[index].process.as_ref().and_then(|process| process.exit_status);
        self.fail_program(
            index,
            RankFailureKind::Crashed,
            get_job_exit_status(status),
            UNKNOWN_SIGNAL_DESCRIPTION.into(),
        );
    }
}

/// Returns the exit status of a job whose failed rank has ended with `status`, if that is known.
fn get_job_exit_status(status: Option<ExitStatus>) -> i32 {
    let signal_status = status.and_then(|status| Some(128 + status.signal()?));
    signal_status.or(status.and_then(|status| status.code())).filter(|&code| code != 0).unwrap_or(1)
}

fn describe_signal(signal: i32) -> String {
    // SAFETY: `strsignal` returns a terminated string that is valid until this thread's next call.
    let name = unsafe { CStr::from_ptr(libc::strsignal(signal)) }.to_string_lossy();
    let cause = match signal {
        libc::SIGSYS => {
            "; the seccomp filter that guards staging does that to a thread which uses a file with \
             a direct system call while it blocks SIGSYS; leave SIGSYS unblocked, or pass \
             --no-stage-relative-paths to run without the protection of files"
        }
        _ => "",
    };
    format!("was terminated by signal {signal} ({name}){cause}")
}
