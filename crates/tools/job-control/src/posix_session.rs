//! A child process in a POSIX session of its own.
//!
//! The session id identifies all descendants, also orphaned ones. Every signal is checked against
//! it, so a reused pid is never signalled.

use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, ExitStatus};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{self, Pid, Signal, WaitId, WaitIdOptions};

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The time that a dropped session has to exit after SIGTERM.
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(5);

/// [`poll_until`] calls it with each timeout that expires, before the caller ends any process.
pub static TIMEOUT_HOOK: OnceLock<fn(Duration)> = OnceLock::new();

/// Calls `poll` every millisecond until it returns a value. Returns `None` after `timeout`.
pub fn poll_until<T>(
    timeout: Duration,
    mut poll: impl FnMut() -> Result<Option<T>>,
) -> Result<Option<T>> {
    let start = Instant::now();
    loop {
        let is_expired = start.elapsed() >= timeout;
        if let Some(value) = poll()? {
            return Ok(Some(value));
        }
        if is_expired {
            TIMEOUT_HOOK.get().inspect(|hook| hook(timeout));
            return Ok(None);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Dropping it ends every process of the session.
pub struct PosixSession {
    /// Not reaped before the drop, which reserves the session id.
    leader: Child,
}

impl PosixSession {
    /// Starts `command`. It receives SIGTERM if the calling thread ends first.
    pub fn start(command: &mut Command) -> Result<Self> {
        let enter_session = || {
            process::setsid()?;
            Ok(process::set_parent_process_death_signal(Some(Signal::TERM))?)
        };
        // SAFETY: the closure makes two system calls and neither allocates nor locks.
        let leader = unsafe { command.pre_exec(enter_session) }.spawn();
        Ok(Self { leader: leader.with_context(|| format!("cannot start {command:?}"))? })
    }

    pub fn get_pid(&self) -> u32 {
        self.leader.id()
    }

    /// Returns the exit status of the started process, once it has exited.
    pub fn get_exit_status(&self) -> Result<Option<ExitStatus>> {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let status = process::waitid(WaitId::Pid(Pid::from_child(&self.leader)), options)?;
        Ok(status.and_then(|status| {
            let code = status.exit_status().map(|code| code << 8);
            code.or(status.terminating_signal()).map(ExitStatus::from_raw)
        }))
    }

    /// Returns whether `pid` is a live process of this session.
    pub fn contains_process(&self, pid: u32) -> bool {
        let stat = procfs::process::Process::new(pid as i32).and_then(|process| process.stat());
        // The state is that of the main thread, and `waitid` reports an exit only after the last thread's.
        stat.is_ok_and(|stat| {
            stat.session as u32 == self.get_pid() && (stat.state != 'Z' || stat.num_threads > 1)
        })
    }

    /// Returns the pids of the live processes of this session.
    pub fn list_processes(&self) -> Vec<u32> {
        let entries = std::fs::read_dir("/proc").into_iter().flatten().flatten();
        let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        pids.filter(|&pid| self.contains_process(pid)).collect()
    }

    pub fn signal_process(&self, pid: u32, signal: Signal) -> Result<()> {
        Ok(process::kill_process(self.check_membership(pid)?, signal)?)
    }

    /// Signals the process group that `pid` leads.
    pub fn signal_group(&self, pid: u32, signal: Signal) -> Result<()> {
        Ok(process::kill_process_group(self.check_membership(pid)?, signal)?)
    }

    fn check_membership(&self, pid: u32) -> Result<Pid> {
        ensure!(self.contains_process(pid), "pid {pid} is not a live process of this job");
        Pid::from_raw(pid as i32).context("pid 0 is not a process")
    }

    fn signal_all(&self, signal: Signal) -> usize {
        let pids = self.list_processes();
        pids.into_iter().filter(|&pid| self.signal_process(pid, signal).is_ok()).count()
    }
}

impl Drop for PosixSession {
    fn drop(&mut self) {
        // SIGTERM comes first, so that the job can remove its shared memory.
        if self.signal_process(self.get_pid(), Signal::TERM).is_ok() {
            self.signal_all(Signal::CONT);
            let _ = poll_until(TERMINATION_TIMEOUT, || self.get_exit_status());
        }
        let kill_all = || Ok((self.signal_all(Signal::KILL) == 0).then_some(()));
        let _ = poll_until(TERMINATION_TIMEOUT, kill_all);
        let _ = self.leader.try_wait();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_and_ends_orphans_and_refuses_foreign_pids() {
        let session =
            PosixSession::start(Command::new("sh").args(["-c", "sleep 600 & exit 3"])).unwrap();
        let status = poll_until(Duration::from_secs(60), || session.get_exit_status()).unwrap();
        assert_eq!(status.unwrap().code(), Some(3));
        let [orphan] = session.list_processes()[..] else { panic!("expected one orphan") };
        assert!(session.signal_process(std::process::id(), Signal::CONT).is_err());
        drop(session);
        let stat = procfs::process::Process::new(orphan as i32).and_then(|process| process.stat());
        assert!(stat.is_err() || stat.unwrap().state == 'Z');
    }

    #[test]
    fn process_is_live_until_its_last_thread_has_exited() {
        let script = "import ctypes, signal, threading
threading.Thread(target=signal.pause).start()
ctypes.CDLL(None).pthread_exit(0)";
        let session = PosixSession::start(Command::new("python3").args(["-c", script])).unwrap();
        let process = procfs::process::Process::new(session.get_pid() as i32).unwrap();
        let check_state = || Ok((process.stat()?.state == 'Z').then_some(()));
        assert!(poll_until(Duration::from_secs(60), check_state).unwrap().is_some());
        assert_eq!(session.get_exit_status().unwrap(), None);
        assert_eq!(session.list_processes(), [session.get_pid()]);
    }
}
