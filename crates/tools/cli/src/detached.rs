//! Runs the `srun` of `--mpi-launcher` outside the agent's process tree and process group.
//!
//! Slurm can send SIGTERM to all descendants of an agent. `srun` would then kill its step, and with
//! it the ranks' process manager, while the ranks write their restart.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitCode, ExitStatus};
use std::{mem, ptr, thread};

use rustix::process::{Pid, Signal, WaitOptions, getpid, kill_process, setpgid, waitpid};

/// Runs `command`, and ends as it does. The command gets `signal` when this process dies, whose own
/// dispositions `set_up_signals` changes after the command has inherited them. The process must have one thread.
pub fn run_detached(
    command: Command,
    signal: Signal,
    set_up_signals: fn(),
) -> io::Result<ExitCode> {
    let (mut stream, monitor_stream) = UnixStream::pair()?;
    let Some(child) = fork_process()? else {
        drop(stream);
        setpgid(None, None)?;
        if fork_process()?.is_none() {
            monitor_command(command, monitor_stream, signal)?;
        }
        std::process::exit(0);
    };
    drop(monitor_stream);
    set_up_signals();
    waitpid(Some(child), WaitOptions::empty())?;
    let mut bytes = [0; 4];
    stream.read_exact(&mut bytes)?;
    let code = ExitStatus::from_raw(i32::from_ne_bytes(bytes)).code();
    // The agent recovers from a launcher that a signal has ended.
    if code.is_none() {
        kill_process(getpid(), Signal::KILL)?;
    }
    Ok(ExitCode::from(code.unwrap_or(1) as u8))
}

/// Returns `None` in the child. The process must have one thread.
pub fn fork_process() -> io::Result<Option<Pid>> {
    // SAFETY: the process has one thread.
    match unsafe { libc::fork() } {
        -1 => Err(io::Error::last_os_error()),
        pid => Ok(Pid::from_raw(pid)),
    }
}

/// Writes the wait status of `command` to `stream`, and sends the command `signal` at the stream's end.
fn monitor_command(mut command: Command, mut stream: UnixStream, signal: Signal) -> io::Result<()> {
    let mut child = command.spawn()?;
    let (pid, mut reader) = (Pid::from_child(&child), stream.try_clone()?);
    thread::spawn(move || {
        let _ = reader.read(&mut [0]);
        let _ = kill_process(pid, signal);
    });
    // The reader of the status may have died.
    let _ = stream.write_all(&child.wait()?.into_raw().to_ne_bytes());
    Ok(())
}

/// Discards the signals that are meant for the ranks, and exits at one that the parent sends.
pub fn watch_parent_termination() {
    // SAFETY: zeros are a valid `sigset_t` and `siginfo_t`, and the pointers are to locals.
    unsafe {
        let mut signals = mem::zeroed();
        for number in respare_supervisor::FORWARDED_SIGNALS {
            libc::sigaddset(&mut signals, number);
        }
        libc::sigprocmask(libc::SIG_BLOCK, &signals, ptr::null_mut());
        thread::spawn(move || {
            let mut information: libc::siginfo_t = mem::zeroed();
            while libc::sigwaitinfo(&signals, &mut information) < 0
                || information.si_pid() != libc::getppid()
            {}
            libc::_exit(128 + information.si_signo);
        });
    }
}
