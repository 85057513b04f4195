//! Starts the processes of the ranks.

use std::fs::File;
use std::io;
use std::path::Path;
use std::process::Command;

use respare_rank_ipc::process_tree::LaunchSettings;
use respare_rank_ipc::{RankIdentity, environment};
use respare_types::environment::EnvironmentChanges;
use respare_types::ranks::{RankEvent, RankFailure, RankFailureKind};
use rustix::process::{Pid, Resource, Rlimit, WaitId, WaitIdOptions, getrlimit, waitid};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::net::unix::pipe;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::descendants::{compute_tag, lower_hard_limit};
use crate::event_loop::{Context, Input, ProcessInput};
use crate::generation::Worker;
use crate::rank::{LocalRank, RankProcess};
use crate::refusal::{RefusalCheck, wait_for_exit};
use crate::spawn::{Child, ChildCommand};

/// A longer line of stderr is split.
const MAX_LINE_BYTES: u64 = 16 << 10;

impl Worker {
    pub(crate) fn launch_missing_processes(&mut self) {
        if self.trees.is_undecided() {
            return;
        }
        if self.can_launch && self.ranks.iter().any(LocalRank::needs_process) {
            self.count_direct_signals();
        }
        if self.can_launch
            && let Err(error) = self.try_launch_missing_processes()
        {
            self.report_launch_error(&error);
            self.can_launch = false;
        }
    }

    /// Returns whether `failure` is the abort of a rank whose wrapper has been killed, while the report of that
    /// exit is still on its way. That report rolls the job back, whereas the abort would end it.
    pub(crate) fn is_caused_by_killed_wrapper(&self, failure: &RankFailure) -> bool {
        let process = self.find_index(failure.rank).and_then(|it| self.ranks[it].process.as_ref());
        let wrapper = process.filter(|it| it.get_rank_pid() != it.pid && it.exit_status.is_none());
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let is_killed = |pid| match waitid(WaitId::Pid(pid), options) {
            Ok(status) => status.and_then(|it| it.terminating_signal()) == Some(libc::SIGKILL),
            // It is reaped, and its status decides.
            Err(_) => true,
        };
        failure.kind == RankFailureKind::Errored
            && failure.ending.is_some()
            && wrapper.and_then(|it| Pid::from_raw(it.pid as i32)).is_some_and(is_killed)
    }

    fn try_launch_missing_processes(&mut self) -> io::Result<()> {
        let (context, generation) = (&self.context, self.plan.generation);
        let (resumed_kind, needs_launch) =
            (self.plan.resume.map(|resume| resume.snapshot), self.resumes_images());
        for rank in self.ranks.iter_mut().filter(|rank| !needs_launch || rank.launch.is_some()) {
            if rank.needs_process() {
                let identity = RankIdentity { rank: rank.rank, launch_generation: generation };
                let mut child = build_command(context, identity, &self.plan.environment_changes)?;
                let needs_launch = needs_launch || rank.tree.image.is_some();
                // An image has its own copy of a replaced program.
                child.executable.take_if(|_| needs_launch && !child.is_program_removed);
                let command = &mut child.command;
                let has_own_directory = command.get_current_dir().is_some();
                // An image has its own working directory, and the program may have removed the first one.
                if needs_launch && command.get_current_dir().is_some_and(|path| !path.is_dir()) {
                    command.current_dir(".");
                }
                let launch = rank.launch.as_ref().map(|record| &*record.tree);
                let launch = rank.tree.image.as_ref().map(|image| &image.launch).or(launch);
                let has_wrappers = || self.trees.has_wrappers(&context.config);
                let launch_file =
                    context.configure_images(command, resumed_kind, launch, has_wrappers)?;
                if let Some(manager) = &self.process_manager {
                    child.inherited_descriptors =
                        manager.borrow_mut().configure_rank(rank.rank, command);
                }
                let program = Path::new(command.get_program());
                // The agent has inspected the program in its own directory, not in the `-wdir` of --mpi-launcher.
                if !has_own_directory
                    && command.get_current_dir().is_some()
                    && program.components().count() > 1
                {
                    child.executable.get_or_insert(std::path::absolute(program)?);
                }
                child.inherited_descriptors.extend(launch_file);
                let stdout = context.output.borrow_mut().configure_rank(rank.rank, command)?;
                let stdout_inode = rustix::fs::fstat(&stdout)?.st_ino;
                child.stdout = Some(stdout);
                let (stderr_writer, stderr) = pipe::pipe()?;
                let stderr_inode = rustix::fs::fstat(&stderr)?.st_ino;
                command.env(environment::STDERR_INODE, stderr_inode.to_string());
                child.stderr = Some(stderr_writer.into_blocking_fd()?);
                let settings = child.describe_settings()?;
                let (refusal, child) = (child.refusal.take(), child.spawn()?);
                let mut process = watch_process(
                    context,
                    identity,
                    child,
                    refusal,
                    stderr,
                    &mut self.stderr_tasks,
                );
                let pid = process.pid;
                process.stream_inodes = [stdout_inode, stderr_inode];
                process.settings = LaunchSettings { process_id: pid as i32, ..settings };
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
fn build_command(
    context: &Context,
    identity: RankIdentity,
    environment_changes: &EnvironmentChanges,
) -> io::Result<ChildCommand> {
    let config = &context.config;
    let mut applications = config.mpi.applications.iter();
    let application = applications.find(|application| application.ranks.contains(&identity.rank.0));
    let (program, arguments) = application
        .map_or((&config.program, &config.arguments), |application| {
            (&application.program, &application.arguments)
        });
    let mut command = Command::new(program);
    environment_changes.configure_command(&mut command);
    command
        .args(arguments)
        .env(environment::SOCKET, &context.socket_name)
        .env(environment::RANK, identity.rank.to_string())
        .env(environment::RANK_COUNT, config.layout.rank_count.to_string())
        .env(environment::GENERATION, identity.launch_generation.to_string());
    // Staging rejects what a fenced rank writes anywhere else.
    if !config.unprotected_directories.is_empty() {
        command.env(crate::lease::SUFFIX_VARIABLE, crate::lease::SOCKET_SUFFIX);
    }
    let mut child = ChildCommand::new(command);
    child.stdin = Some(File::open("/dev/null")?.into());
    child.niceness = config.rank_niceness;
    child.oom_score_adjustment = crate::budget::choose_rank_oom_adjustment();
    let tag = compute_tag(&context.socket_name, identity);
    let has_filter = config.launch_directory.is_some();
    child.limits.push((Resource::Locks, if has_filter { tag } else { lower_hard_limit(tag) }));
    child.limits.extend(respare_shard::get_original_limits());
    if let current @ Some(_) = config.open_file_limit {
        child.limits.push((Resource::Nofile, Rlimit { current, ..getrlimit(Resource::Nofile) }));
    }
    if let Some(configure_rank) = &config.configure_rank {
        configure_rank(identity.rank, &mut child);
    }
    if let Some(application) = application {
        if let Some(directory) = &application.working_directory {
            child.command.current_dir(directory).env("PWD", std::path::absolute(directory)?);
        }
        child.command.envs(application.variables.iter().cloned());
    }
    Ok(child)
}

/// Starts the tasks that report the exit of `child` and forward its stderr.
fn watch_process(
    context: &Context,
    identity: RankIdentity,
    child: Child,
    refusal: Option<RefusalCheck>,
    stderr: pipe::Receiver,
    stderr_tasks: &mut JoinSet<()>,
) -> RankProcess {
    let pid = child.pid.as_raw_pid() as u32;
    let (kill_sender, kill_receiver) = oneshot::channel::<()>();
    let process = RankProcess::new(identity, pid, kill_sender);
    let (sink, generation) = (context.config.stderr_sink.clone(), process.generation.clone());
    // The step timeouts of all workers would count a rank's wait for the reader.
    let may_wait = context.config.step_timeout.is_none();
    stderr_tasks.spawn(read_lines(stderr, may_wait, move |line| {
        sink(format!("[rank {}, generation {}] {line}", identity.rank, generation.get()));
    }));
    let (inputs, emit_event) = (context.inputs.clone(), context.on_event.clone());
    tokio::spawn(async move {
        let report = |outcome| emit_event(RankEvent::Fatal(outcome));
        let status = wait_for_exit(child.wait(kill_receiver), identity.rank, refusal, report).await;
        inputs.send(Input::Process(identity, ProcessInput::Exited(status)));
    });
    process
}

async fn read_lines(stderr: pipe::Receiver, may_wait: bool, on_line: impl Fn(&str)) {
    let mut reader = BufReader::with_capacity(1024, stderr);
    let mut line = Vec::new();
    while let Ok(1..) = (&mut reader).take(MAX_LINE_BYTES).read_until(b'\n', &mut line).await {
        on_line(String::from_utf8_lossy(&line).trim_end_matches(['\r', '\n']));
        line.clear();
        if may_wait {
            crate::stderr_backlog::wait_for_capacity(reader.get_ref()).await;
        }
    }
}
