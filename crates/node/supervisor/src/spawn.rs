//! Starts a child process without `fork`.
//!
//! `fork` copies the agent's page tables while it holds the lock on the agent's memory map, and
//! `posix_spawn` cannot set limits, priority or a parent death signal. So the child shares the
//! agent's memory until `exec`, as it does inside `posix_spawn`.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ffi::{CStr, CString, OsStr, c_char, c_int, c_void};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Command, ExitStatus};
use std::{io, mem, ptr};

use respare_rank_ipc::process_tree::LaunchSettings;
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::path::DecInt;
use rustix::process::{self, Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions, WaitOptions};
use rustix::stdio::{dup2_stderr, dup2_stdin, dup2_stdout};
use rustix::thread::{CpuSet, sched_setaffinity};
use tokio::signal::unix::{SignalKind, signal};

/// Without the copy of the arguments that `execvpe` makes for a script.
const STACK_BYTES: usize = 64 << 10;
const MAX_PID_DIGIT_COUNT: usize = 10;

/// The description of a child. The kernel kills it when the thread that started it ends.
pub struct ChildCommand {
    /// Only its program, its arguments, its directory and its changes to the environment are used.
    pub command: Command,
    /// The file that is executed in place of the program of `command`.
    pub executable: Option<std::path::PathBuf>,
    /// `executable` has been removed or renamed, and no file has the program's path.
    pub is_program_removed: bool,
    /// `None` inherits the agent's, like `stdout` and `stderr`.
    pub stdin: Option<OwnedFd>,
    pub stdout: Option<OwnedFd>,
    pub stderr: Option<OwnedFd>,
    /// The child gets them under the same numbers.
    pub inherited_descriptors: Vec<OwnedFd>,
    /// Relative to the calling thread.
    pub niceness: i32,
    /// The child's `oom_score_adj`, if the kernel permits it.
    pub oom_score_adjustment: Option<i16>,
    pub limits: Vec<(Resource, Rlimit)>,
    pub cpus: Option<CpuSet>,
    pub blocked_signals: &'static [c_int],
    /// Whether the child leaves the agent's process group.
    pub has_own_process_group: bool,
    /// The variable that is set to the child's process id.
    pub pid_variable: Option<&'static str>,
    pub refusal: Option<crate::refusal::RefusalCheck>,
}

/// The payload of the `io::Error` of a child that has not executed its program.
#[derive(Debug)]
pub(crate) struct ExecError {
    description: String,
    pub cause: io::Error,
}

impl std::fmt::Display for ExecError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}: {}", self.description, self.cause)
    }
}

impl std::error::Error for ExecError {}

/// What the child reads and writes in the agent's memory.
struct ChildState<'a> {
    description: &'a ChildCommand,
    executable: &'a CString,
    directory: Option<&'a CStr>,
    arguments: &'a [*const c_char],
    variables: &'a [*const c_char],
    /// The zeroed bytes for the value of `pid_variable`, within an entry of `variables`.
    pid_digits: &'a [Cell<u8>],
    parent_pid: Pid,
    error: Option<io::Error>,
}

/// Keeps the descriptors that this process has inherited from its children, apart from stdio.
pub(crate) fn hide_inherited_descriptors() -> io::Result<()> {
    let descriptors = procfs::process::Process::myself().and_then(|process| process.fd());
    for descriptor in descriptors.map_err(io::Error::other)?.flatten() {
        if descriptor.fd > libc::STDERR_FILENO {
            // SAFETY: the call takes integers, and the flag suits any descriptor with that number.
            unsafe { libc::fcntl(descriptor.fd, libc::F_SETFD, libc::FD_CLOEXEC) };
        }
    }
    Ok(())
}

fn list_pointers(strings: &[CString]) -> Vec<*const c_char> {
    strings.iter().map(|string| string.as_ptr()).chain([ptr::null()]).collect()
}

impl ChildCommand {
    pub(crate) fn new(command: Command) -> Self {
        let (stdin, stdout, stderr, inherited_descriptors) = Default::default();
        let (niceness, limits, cpus, blocked_signals) = Default::default();
        Self {
            command,
            pid_variable: None,
            refusal: None,
            executable: None,
            is_program_removed: false,
            has_own_process_group: false,
            stdin,
            stdout,
            stderr,
            inherited_descriptors,
            niceness,
            oom_score_adjustment: None,
            limits,
            cpus,
            blocked_signals,
        }
    }

    fn list_variables(&self) -> io::Result<Vec<CString>> {
        let mut variables: BTreeMap<_, _> = std::env::vars_os().collect();
        for (name, value) in self.command.get_envs() {
            match value {
                Some(value) => variables.insert(name.into(), value.into()),
                None => variables.remove(name),
            };
        }
        variables.retain(|name, _| self.pid_variable.is_none_or(|other| name != other));
        let entries =
            variables.iter().map(|(name, value)| [name.as_bytes(), value.as_bytes()].join(&b'='));
        Ok(entries.map(CString::new).collect::<Result<_, _>>()?)
    }

    /// Returns what the child will start with, except for its id.
    pub(crate) fn describe_settings(&self) -> io::Result<LaunchSettings> {
        let cpus = self.cpus.map_or_else(|| rustix::thread::sched_getaffinity(None), Ok)?;
        let statuses = self.inherited_descriptors.iter().flat_map(rustix::fs::fstat);
        Ok(LaunchSettings {
            launcher_file_ids: statuses.map(|status| [status.st_dev, status.st_ino]).collect(),
            process_id: 0,
            agent_id: process::getpid().as_raw_pid(),
            variables: self.list_variables()?,
            host_name: rustix::system::uname().nodename().to_bytes().into(),
            cpus: (0..CpuSet::MAX_CPU).filter(|&cpu| cpus.is_set(cpu)).collect(),
        })
    }

    /// Returns once the child has executed the program. Call it within a tokio runtime.
    pub(crate) fn spawn(self) -> io::Result<Child> {
        let words = [self.command.get_program()].into_iter().chain(self.command.get_args());
        let arguments =
            words.map(OsStr::as_bytes).map(CString::new).collect::<Result<Vec<_>, _>>()?;
        let convert_path = |path: &Path| CString::new(path.as_os_str().as_bytes());
        let executable = self.executable.as_deref().map(convert_path).transpose()?;
        let directory = self.command.get_current_dir().map(convert_path).transpose()?;
        let variables = self.list_variables()?;
        let mut variable_pointers = list_pointers(&variables);
        let mut pid_entry = format!("{}=", self.pid_variable.unwrap_or_default()).into_bytes();
        let value_offset = pid_entry.len();
        pid_entry.resize(value_offset + MAX_PID_DIGIT_COUNT + 1, 0);
        let pid_entry = Cell::from_mut(&mut *pid_entry).as_slice_of_cells();
        if self.pid_variable.is_some() {
            variable_pointers.insert(0, pid_entry.as_ptr().cast());
        }
        let exits = signal(SignalKind::child())?;
        let mut state = ChildState {
            description: &self,
            executable: executable.as_ref().unwrap_or(&arguments[0]),
            directory: directory.as_deref(),
            arguments: &list_pointers(&arguments),
            variables: &variable_pointers,
            pid_digits: &pid_entry[value_offset..],
            parent_pid: process::getpid(),
            error: None,
        };
        let stack_bytes = STACK_BYTES + size_of_val(state.arguments);
        let mut stack = Vec::<u128>::with_capacity(stack_bytes / size_of::<u128>());
        let flags = libc::CLONE_VM | libc::CLONE_VFORK | libc::SIGCHLD;
        // SAFETY: this thread is suspended until the child executes or exits, so `state` and `stack`
        // outlive their use. Signals are blocked, so no handler of the agent runs in the child.
        let result = unsafe {
            let (mut all_signals, mut previous_signals) = mem::zeroed();
            libc::sigfillset(&mut all_signals);
            libc::pthread_sigmask(libc::SIG_SETMASK, &all_signals, &mut previous_signals);
            let stack_top = stack.spare_capacity_mut().as_mut_ptr_range().end;
            let pid = libc::clone(run_child, stack_top.cast(), flags, (&raw mut state).cast());
            let result = if pid < 0 { Err(io::Error::last_os_error()) } else { Ok(pid) };
            libc::pthread_sigmask(libc::SIG_SETMASK, &previous_signals, ptr::null_mut());
            result
        };
        let pid = Pid::from_raw(result?).expect("the parent gets a positive pid");
        if let Some(error) = state.error {
            let _ = process::waitpid(Some(pid), WaitOptions::empty());
            let program = self.command.get_program();
            let location = directory.map(|path| format!(" in {path:?}")).unwrap_or_default();
            let description = format!("cannot execute {program:?}{location}");
            return Err(io::Error::new(error.kind(), ExecError { description, cause: error }));
        }
        Ok(Child { pid, exits })
    }
}

extern "C" fn run_child(state: *mut c_void) -> c_int {
    // SAFETY: `spawn` passes its `ChildState`, and does not run meanwhile.
    let state = unsafe { &mut *state.cast::<ChildState>() };
    let Err(error) = execute_program(state);
    state.error = Some(error);
    127
}

/// Runs in the child, so it makes only system calls and does not allocate.
fn execute_program(state: &ChildState) -> io::Result<Infallible> {
    let description = state.description;
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if process::getppid() != Some(state.parent_pid) {
        return Err(io::ErrorKind::BrokenPipe.into());
    }
    if description.has_own_process_group {
        process::setpgid(None, None)?;
    }
    let pid = DecInt::new(process::getpid().as_raw_pid());
    state.pid_digits.iter().zip(pid.as_bytes()).for_each(|(byte, &digit)| byte.set(digit));
    state.directory.into_iter().try_for_each(process::chdir)?;
    description.stdin.iter().try_for_each(dup2_stdin)?;
    description.stdout.iter().try_for_each(dup2_stdout)?;
    description.stderr.iter().try_for_each(dup2_stderr)?;
    for descriptor in &description.inherited_descriptors {
        fcntl_setfd(descriptor, FdFlags::empty())?;
    }
    for &(resource, limit) in &description.limits {
        process::setrlimit(resource, limit)?;
    }
    description.cpus.iter().try_for_each(|cpus| sched_setaffinity(None, cpus))?;
    if let Some(adjustment) = description.oom_score_adjustment
        && let Ok(file) = rustix::fs::open(
            c"/proc/self/oom_score_adj",
            rustix::fs::OFlags::WRONLY,
            rustix::fs::Mode::empty(),
        )
    {
        // A child of `vfork` has its own value, although it shares the memory.
        let _ = rustix::io::write(file, DecInt::new(adjustment).as_bytes());
    }
    if description.niceness != 0 {
        process::nice(description.niceness)?;
    }
    // SAFETY: the child has its own signal dispositions, zeros are a valid signal set, and both
    // arrays are null-terminated arrays of C strings.
    unsafe {
        // Ignored and blocked signals survive `exec`. Under `nohup` SIGHUP stays ignored, because
        // a shell sends it to the whole process group of the agent.
        for number in 1..=libc::SIGRTMAX() {
            let previous_handler = libc::signal(number, libc::SIG_IGN);
            if !(number == libc::SIGHUP && previous_handler == libc::SIG_IGN) {
                // `signal` refuses the two numbers of glibc, which `posix_spawn` leaves ignored.
                let (default_action, mask_bytes) = ([0u64; 4], size_of::<u64>());
                libc::syscall(libc::SYS_rt_sigaction, number, &default_action, 0usize, mask_bytes);
            }
        }
        let mut mask = mem::zeroed();
        description
            .blocked_signals
            .iter()
            .for_each(|&number| _ = libc::sigaddset(&mut mask, number));
        libc::sigprocmask(libc::SIG_SETMASK, &mask, ptr::null_mut());
        libc::execvpe(
            state.executable.as_ptr(),
            state.arguments.as_ptr(),
            state.variables.as_ptr(),
        );
    }
    Err(io::Error::last_os_error())
}

/// A child that nobody has reaped, so its pid cannot be reused.
pub(crate) struct Child {
    pub pid: Pid,
    exits: tokio::signal::unix::Signal,
}

impl Child {
    /// Reaps the child, and kills it first if `kill_request` completes before it exits.
    pub async fn wait(mut self, kill_request: impl Future) -> ExitStatus {
        let (mut kill_request, mut is_killed) = (std::pin::pin!(kill_request), false);
        loop {
            // Another thread traces a static tool, and `waitpid` would take its stops.
            let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
            let event = process::waitid(WaitId::Pid(self.pid), options);
            if event.expect("only this task reaps the child").is_some_and(|it| !it.trapped())
                && let Ok(Some((_, status))) = process::waitpid(Some(self.pid), WaitOptions::NOHANG)
            {
                return ExitStatus::from_raw(status.as_raw());
            }
            tokio::select! {
                _ = self.exits.recv() => {}
                _ = &mut kill_request, if !is_killed => {
                    is_killed = true;
                    let _ = process::kill_process(self.pid, Signal::KILL);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::fd::AsRawFd;

    use super::*;

    #[tokio::test]
    async fn child_gets_its_settings_and_only_the_listed_descriptors() {
        let (mut reader, writer) = io::pipe().unwrap();
        let (inherited, private) = (writer.try_clone().unwrap(), writer.try_clone().unwrap());
        let script = format!(
            "kill -USR1 $$; echo $VALUE ${{HOME-unset}} $(ulimit -Sn); echo inherited >&{}; \
             [ -e /proc/$$/fd/{} ] || exit 3",
            inherited.as_raw_fd(),
            private.as_raw_fd()
        );
        let mut child = ChildCommand::new(Command::new("bash"));
        child.command.args(["-c", &script]).env("VALUE", "a=b").env_remove("HOME");
        (child.stdout, child.inherited_descriptors) = (Some(writer.into()), vec![inherited.into()]);
        child.limits.push((Resource::Nofile, Rlimit { current: Some(500), maximum: Some(500) }));
        child.blocked_signals = &[libc::SIGUSR1];
        let status = child.spawn().unwrap().wait(std::future::pending::<()>()).await;
        drop(private);
        let mut output = String::new();
        reader.read_to_string(&mut output).unwrap();
        assert_eq!((status.code(), &*output), (Some(3), "a=b unset 500\ninherited\n"));
    }

    #[tokio::test]
    async fn missing_program_is_an_error() {
        let error = ChildCommand::new(Command::new("/nonexistent")).spawn().err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::NotFound);
    }
}
