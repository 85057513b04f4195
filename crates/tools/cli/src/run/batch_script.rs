//! Gives the program the time after the end of its batch script that it has under `srun`.
//!
//! slurmstepd kills every process of the batch step as soon as it has reaped the script's shell, which
//! dies of the SIGTERM of `scancel` or of the time limit. A parent cannot reap a process that another
//! process traces, so a tracer keeps the shell's zombie until every `respare run` has exited.

use std::fs::File;
use std::io;
use std::process::{ExitCode, Stdio};
use std::time::Duration;
use std::{mem, ptr, thread};

use anyhow::ensure;
use procfs::process::Process;
use respare_slurm::SiteConfig;

pub const TRACER_SUBCOMMAND: &str = "trace-batch-script";
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the process that runs the batch script, if it is this process, or an ancestor of it or of its proxy.
pub fn find_batch_script() -> Option<Process> {
    let script_pid = respare_slurm::read_batch_script_pid()?;
    let get_parent = |process: &Process| Process::new(process.stat().ok()?.ppid).ok();
    let first = super::launcher_step::PROXY_PID.map_or_else(Process::myself, Process::new);
    std::iter::successors(first.ok(), get_parent).find(|process| process.pid == script_pid)
}

pub fn wait_for_exit(process: &Process) {
    // Another error, such as EMFILE, says nothing about the process.
    let is_absent = |error| matches!(error, procfs::ProcError::NotFound(_));
    while !process.stat().map_or_else(is_absent, |stat| stat.state == 'Z') {
        thread::sleep(POLL_INTERVAL);
    }
}

/// Each `respare run` of the script has a shared lock on this directory.
fn open_lock(script_pid: i32) -> io::Result<File> {
    File::open(format!("/proc/{script_pid}"))
}

/// Shows that a `respare run` of the script has work left, which a cancellation of the Slurm job would end.
pub struct LauncherLock(File);

impl LauncherLock {
    pub fn acquire(script_pid: i32) -> io::Result<Self> {
        let file = File::open(format!("/proc/{script_pid}/task"))?;
        file.lock_shared().map(|()| Self(file))
    }

    /// Releases this lock, and returns once no other command of the script holds one.
    pub fn wait_for_other_launchers(&self) -> io::Result<()> {
        self.0.unlock().and_then(|()| self.0.lock()).and_then(|()| self.0.unlock())
    }
}

/// Keeps Slurm from ending the batch step while the returned file is open, for at most `KillWait`
/// after the script's exit. Call it before this process becomes a subreaper.
pub fn hold_batch_step(script_pid: i32) -> anyhow::Result<File> {
    let lock = open_lock(script_pid)?;
    lock.lock_shared()?;
    let mut command = crate::executables::create_own_command()?;
    command.args([TRACER_SUBCOMMAND, &script_pid.to_string()]).stdin(Stdio::null());
    let error = command.stderr(Stdio::null()).output()?.stdout;
    ensure!(error.is_empty(), "{}", String::from_utf8_lossy(&error).trim());
    Ok(lock)
}

/// Starts the tracer in the background. It closes stdout when it is ready, or prints its error there.
pub fn run_tracer(script_pid: i32) -> anyhow::Result<ExitCode> {
    // SAFETY: zeros are a valid `sigset_t`, and the pointers are to a local. Nothing in this process
    // owns a descriptor above 2; the script's pipes must not stay open in it.
    unsafe {
        let mut signals = mem::zeroed();
        libc::sigfillset(&mut signals);
        libc::sigprocmask(libc::SIG_BLOCK, &signals, ptr::null_mut());
        let descriptors = Vec::from_iter(Process::myself()?.fd()?.flatten());
        descriptors.iter().filter(|entry| entry.fd > 2).for_each(|entry| _ = libc::close(entry.fd));
    }
    if crate::detached::fork_process()?.is_none()
        && let Err(error) = trace_script(script_pid)
    {
        println!("{error:#}");
    }
    Ok(ExitCode::SUCCESS)
}

fn trace_script(script_pid: i32) -> anyhow::Result<()> {
    let (lock, script) = (open_lock(script_pid)?, Process::new(script_pid)?);
    thread::spawn(move || {
        let _ = lock.lock();
        std::process::exit(0);
    });
    let is_traced = || script.status().is_ok_and(|status| status.tracerpid != 0);
    let was_traced = is_traced();
    let mut is_attached = match send_trace_request(libc::PTRACE_SEIZE, script_pid, 0) {
        Err(error) if !was_traced && !is_traced() => return Err(error.into()),
        result => result.is_ok(),
    };
    rustix::stdio::dup2_stdout(io::stderr())?;
    // The tracer of another `respare run` may be about to exit.
    while !is_attached {
        thread::sleep(POLL_INTERVAL);
        is_attached =
            script.is_alive() && send_trace_request(libc::PTRACE_SEIZE, script_pid, 0).is_ok();
    }
    while let Some(status) = wait_for_trap(script_pid)? {
        let (request, signal) = match (status >> 8, status & 0xff) {
            (0, signal) => (libc::PTRACE_CONT, signal),
            (_, libc::SIGTRAP) => (libc::PTRACE_CONT, 0),
            // A group-stop lasts until SIGCONT.
            _ => (libc::PTRACE_LISTEN, 0),
        };
        // It fails if the script has been killed meanwhile.
        let _ = send_trace_request(request, script_pid, signal);
    }
    thread::sleep(SiteConfig::query_controller().unwrap_or_default().get_kill_delay());
    Ok(())
}

fn send_trace_request(request: libc::c_uint, pid: i32, signal: i32) -> io::Result<()> {
    // SAFETY: these requests take no pointer.
    match unsafe { libc::ptrace(request, pid, 0usize, signal as usize) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}

/// Returns the event and the signal of the next stop of `pid`, or `None` if it has become a zombie.
fn wait_for_trap(pid: i32) -> io::Result<Option<i32>> {
    let options = libc::WEXITED | libc::WSTOPPED | libc::WNOWAIT;
    // SAFETY: zeros are a valid `siginfo_t`, whose status a successful call sets.
    unsafe {
        let mut information: libc::siginfo_t = mem::zeroed();
        if libc::waitid(libc::P_PID, pid as libc::id_t, &mut information, options) == -1 {
            return Err(io::Error::last_os_error());
        }
        Ok((information.si_code == libc::CLD_TRAPPED).then(|| information.si_status()))
    }
}
