//! Starts the processes of the ranks.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitStatus, Stdio};

use respare_rank_ipc::{RankIdentity, environment};
use respare_types::ranks::RankEvent;
use rustix::process::{
    Resource, Rlimit, Signal, getpid, getppid, getrlimit, set_parent_process_death_signal,
    setrlimit,
};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::net::unix::pipe;
use tokio::process::Child;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::descendants::compute_tag;
use crate::event_loop::{Context, Input, ProcessInput};
use crate::generation::Worker;
use crate::rank::{RankProcess, Stage};

/// A longer line of stderr is split.
const MAX_LINE_BYTES: u64 = 16 << 10;

impl Worker {
    pub(crate) fn launch_missing_processes(&mut self) {
        if self.can_launch
            && let Err(error) = self.try_launch_missing_processes()
        {
            let program = &self.context.config.program;
            self.context.emit_node_fault(format!("cannot execute {program:?}: {error}"));
            self.can_launch = false;
        }
    }

    fn try_launch_missing_processes(&mut self) -> io::Result<()> {
        let (context, generation) = (&self.context, self.plan.generation);
        let (resumed_kind, needs_launch) =
            (self.plan.resume.map(|resume| resume.snapshot), self.resumes_images());
        for rank in self.ranks.iter_mut().filter(|rank| !needs_launch || rank.launch.is_some()) {
            if rank.stage == Stage::Launching && rank.process.is_none() {
                let identity = RankIdentity { rank: rank.rank, launch_generation: generation };
                let mut command = build_command(context, identity);
                context.configure_images(&mut command, resumed_kind, rank.launch.as_ref())?;
                if let Some(manager) = &self.process_manager {
                    manager.borrow_mut().configure_rank(rank.rank, &mut command);
                }
                context.output.borrow_mut().configure_rank(rank.rank, &mut command)?;
                let (stderr_writer, stderr) = pipe::pipe()?;
                let stderr_inode = rustix::fs::fstat(&stderr)?.st_ino;
                command.env(environment::STDERR_INODE, stderr_inode.to_string());
                command.stderr(stderr_writer.into_blocking_fd()?);
                let child = tokio::process::Command::from(command).spawn()?;
                let mut process =
                    watch_process(context, identity, child, stderr, &mut self.stderr_tasks);
                let pid = process.pid;
                process.process_manager = self
                    .process_manager
                    .clone()
                    .inspect(|manager| manager.borrow().add_rank_process(pid));
                context.emit_event(RankEvent::RankStarted { generation, rank: identity.rank, pid });
                rank.process = Some(process);
            }
        }
        Ok(())
    }
}

/// Returns the command of a rank, without the settings of MPI and of the output.
fn build_command(context: &Context, identity: RankIdentity) -> Command {
    let config = &context.config;
    let mut command = Command::new(&config.program);
    command
        .args(&config.arguments)
        .env(environment::SOCKET, &context.socket_name)
        .env(environment::RANK, identity.rank.to_string())
        .env(environment::RANK_COUNT, config.layout.rank_count.to_string())
        .env(environment::GENERATION, identity.launch_generation.to_string())
        .stdin(Stdio::null());
    let (agent_pid, niceness) = (getpid(), config.rank_niceness);
    let open_file_limit = config
        .open_file_limit
        .map(|limit| Rlimit { current: Some(limit), ..getrlimit(Resource::Nofile) });
    let tag = compute_tag(&context.socket_name, identity);
    let prepare_child = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() != Some(agent_pid) {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        if niceness != 0 {
            rustix::process::nice(niceness)?;
        }
        open_file_limit.map_or(Ok(()), |limit| setrlimit(Resource::Nofile, limit))?;
        setrlimit(Resource::Locks, tag)?;
        reset_signals();
        Ok(())
    };
    // SAFETY: the closure makes only async-signal-safe calls and does not allocate.
    unsafe { command.pre_exec(prepare_child) };
    if let Some(configure_rank) = &config.configure_rank {
        configure_rank(identity.rank, &mut command);
    }
    command
}

/// Ignored and blocked signals survive `exec`. Under `nohup` SIGHUP stays ignored, because a shell
/// sends it to the whole process group of the agent.
fn reset_signals() {
    // SAFETY: the calls are async-signal-safe, and zeros are a valid signal set.
    unsafe {
        for signal in (1..=libc::SIGRTMAX()).filter(|&signal| signal != libc::SIGHUP) {
            libc::signal(signal, libc::SIG_DFL);
        }
        let mut signals = std::mem::zeroed();
        libc::sigemptyset(&mut signals);
        libc::sigprocmask(libc::SIG_SETMASK, &signals, std::ptr::null_mut());
    }
}

/// Starts the tasks that report the exit of `child` and forward its stderr.
fn watch_process(
    context: &Context,
    identity: RankIdentity,
    mut child: Child,
    stderr: pipe::Receiver,
    stderr_tasks: &mut JoinSet<()>,
) -> RankProcess {
    let pid = child.id().expect("the child has not been awaited");
    let (kill_sender, kill_receiver) = oneshot::channel::<()>();
    let process = RankProcess::new(identity, pid, kill_sender);
    let (sink, generation) = (context.config.stderr_sink.clone(), process.generation.clone());
    stderr_tasks.spawn(read_lines(stderr, move |line| {
        sink(format!("[rank {}, generation {}] {line}", identity.rank, generation.get()));
    }));
    let inputs = context.inputs.clone();
    tokio::spawn(async move {
        tokio::select! {
            _ = child.wait() => {}
            _ = kill_receiver => drop(child.start_kill()),
        }
        let status: ExitStatus = child.wait().await.expect("only this task reaps the child");
        inputs.send(Input::Process(identity, ProcessInput::Exited(status)));
    });
    process
}

async fn read_lines(stderr: pipe::Receiver, on_line: impl Fn(&str)) {
    let mut reader = BufReader::with_capacity(1024, stderr);
    let mut line = Vec::new();
    while let Ok(1..) = (&mut reader).take(MAX_LINE_BYTES).read_until(b'\n', &mut line).await {
        on_line(String::from_utf8_lossy(&line).trim_end_matches(['\r', '\n']));
        line.clear();
    }
}
