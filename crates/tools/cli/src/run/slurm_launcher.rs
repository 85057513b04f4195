//! Starts one agent on each node of a Slurm allocation.

use std::io::PipeWriter;
use std::os::unix::net::UnixDatagram;
use std::os::unix::process::CommandExt;
use std::process::{ExitCode, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::{LocalBoxFuture, join_all, try_join_all};
use respare_agent::signals::watch_signals;
use respare_scheduler::NodePool;
use respare_slurm::Allocation;
use respare_supervisor::FORWARDED_SIGNALS;
use rustix::process::{
    Pid, Resource, Signal, kill_process, set_parent_process_death_signal, setrlimit,
};
use tokio::process::{Child, Command};
use tokio::sync::broadcast;
use tokio::time::timeout;

use super::arguments::RunArguments;
use super::scheduler::{AgentLaunch, Scheduler};
use super::stderr_writers::StderrWriter;
use crate::console::print_diagnostic;
use crate::script_environment::DESCRIPTOR_LIMIT;

pub const SRUN_ERROR: &str = "cannot run srun; add Slurm's commands to PATH";
/// `srun` would wait for a dead node until Slurm sets it DOWN.
const SRUN_TERMINATION_TIMEOUT: Duration = Duration::from_secs(5);

pub struct SlurmSteps {
    allocation: Allocation,
    steps: Vec<Child>,
    /// `None` if the agents share one step.
    reservation: Option<Vec<UnixDatagram>>,
    /// Keeps the stdin of the steps open. It exists from the first start on.
    stdin_writer: Option<PipeWriter>,
}

impl SlurmSteps {
    /// Returns `None` outside a Slurm job of several nodes.
    pub fn find_allocation() -> anyhow::Result<Option<Self>> {
        Ok(Allocation::from_environment(2)?.map(|allocation| Self {
            allocation,
            steps: Vec::new(),
            reservation: None,
            stdin_writer: None,
        }))
    }

    fn start_steps(&mut self, launch: &AgentLaunch) -> anyhow::Result<()> {
        let restore_limit = raise_descriptor_limit()?;
        if self.stdin_writer.is_none() {
            super::report_export_restriction();
            super::report_start_on_hosts(launch.arguments, self.allocation.get_node_count());
            self.reservation = match launch.arguments.node.step_per_node {
                true => Some(Vec::new()),
                false => reserve_steps(&self.allocation),
            };
        }
        let (stdin_reader, stdin_writer) = std::io::pipe()?;
        (self.steps, self.stdin_writer) = (Vec::new(), Some(stdin_writer));
        for mut command in self.allocation.create_agent_steps(
            &launch.agent_arguments,
            launch.stdin_file,
            self.reservation.is_some(),
        )? {
            command.stdin(stdin_reader.try_clone()?);
            restore_limit(&mut command);
            self.steps.push(Command::from(command).spawn().context(SRUN_ERROR)?);
        }
        Ok(())
    }
}

impl Scheduler for SlurmSteps {
    fn prepare_nodes(&mut self, arguments: &RunArguments) -> anyhow::Result<()> {
        ensure!(
            arguments.node.hosts.remote_start.is_none(),
            "--remote-start is not possible in a Slurm allocation, where srun starts the agents"
        );
        if arguments.node.spares_on_demand {
            super::spare_jobs::check_options(&arguments.job)?;
        }
        exclude_failed_nodes(&mut self.allocation)
    }

    fn get_node_pool(&self) -> NodePool {
        self.allocation.get_node_pool()
    }

    /// Spares can replace all agents of this Slurm job, whose time limit still ends the program.
    fn has_time_limit_watchers(&self, arguments: &RunArguments) -> bool {
        arguments.job.spare_requests.spare_command.is_none()
    }

    fn start_agents<'a>(
        &'a mut self,
        launch: &'a AgentLaunch,
    ) -> LocalBoxFuture<'a, anyhow::Result<()>> {
        Box::pin(async { self.start_steps(launch) })
    }

    fn wait_for_agents(&mut self) -> LocalBoxFuture<'_, bool> {
        Box::pin(async {
            let statuses = join_all(self.steps.iter_mut().map(Child::wait)).await;
            statuses.iter().flatten().any(|status| !status.success())
        })
    }

    /// `srun` kills a step that it cannot launch on a node which has crashed since the probe.
    fn exclude_failed_launch(&mut self) -> anyhow::Result<bool> {
        let node_count = self.allocation.get_node_count();
        if self.reservation.is_none() {
            self.allocation.warnings.clear();
            exclude_failed_nodes(&mut self.allocation)?;
        }
        Ok(self.allocation.get_node_count() < node_count)
    }

    fn create_host_command(&self, host: &str) -> anyhow::Result<std::process::Command> {
        let step = self.allocation.create_node_step(host, "respare-command");
        step.with_context(|| format!("the allocation has no node {host}"))
    }

    fn list_stderr_writers(&self) -> Vec<StderrWriter> {
        self.steps.iter().filter_map(|step| Some(StderrWriter::Srun(step.id()? as i32))).collect()
    }

    fn end_agents(&mut self, exit_timeout: Duration) -> LocalBoxFuture<'_, ()> {
        Box::pin(async move {
            for (delay, signal) in
                [(exit_timeout, Signal::TERM), (SRUN_TERMINATION_TIMEOUT, Signal::KILL)]
            {
                let _ = timeout(delay, self.wait_for_agents()).await;
                self.steps.iter().for_each(|step| signal_step(step, signal));
            }
        })
    }
}

fn exclude_failed_nodes(allocation: &mut Allocation) -> anyhow::Result<()> {
    for warning in &allocation.warnings {
        print_diagnostic(&format!("WARNING: {warning}"));
    }
    for name in allocation.exclude_failed_nodes().context(SRUN_ERROR)? {
        print_diagnostic(&format!("WARNING: srun starts no task on {name}, so the job omits it"));
    }
    Ok(())
}

/// Warns if the agents must share one step. Keep the result while the steps run.
fn reserve_steps(allocation: &Allocation) -> Option<Vec<UnixDatagram>> {
    let cause = match allocation.reserve_step_per_node() {
        Ok(Some(reservation)) => return Some(reservation),
        Ok(None) => {
            "SwitchType, SrunPortRange, MaxStepCount or `ulimit -u` allows no step per node".into()
        }
        Err(error) => format!("{error:#}"),
    };
    print_diagnostic(&format!(
        "WARNING: all agents share one step, which Slurm ends if a node reboots within SlurmdTimeout: {cause}"
    ));
    None
}

/// Raises this process's limit, since each node costs it three descriptors. Returns the function that
/// gives an `srun` the former limit, which that passes on to the ranks.
fn raise_descriptor_limit() -> std::io::Result<impl Fn(&mut std::process::Command)> {
    crate::host::raise_descriptor_limit()?;
    let limit = *DESCRIPTOR_LIMIT.get().expect("the limit has been raised");
    Ok(move |command: &mut std::process::Command| {
        // SAFETY: the closure makes one system call.
        unsafe { command.pre_exec(move || Ok(setrlimit(Resource::Nofile, limit)?)) };
    })
}

/// Runs the agents that join a running job. Like one `srun`, it passes signals on to all of them, and
/// has the highest of their exit statuses.
pub fn run_spares(has_ranks_per_node: bool) -> anyhow::Result<ExitCode> {
    let allocation = Allocation::from_environment(1)?;
    let mut allocation = allocation
        .context("--join needs a Slurm allocation; elsewhere use `respare agent --join`")?;
    ensure!(has_ranks_per_node, "--join needs the --ranks-per-node of the running job");
    exclude_failed_nodes(&mut allocation)?;
    let agent = Vec::from_iter(["agent".into()].into_iter().chain(std::env::args_os().skip(2)));
    let restore_limit = raise_descriptor_limit()?;
    let reservation = reserve_steps(&allocation);
    let mut commands = allocation.create_agent_steps(&agent, None, reservation.is_some())?;
    commands.iter_mut().for_each(restore_limit);
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (signals, _) = broadcast::channel(FORWARDED_SIGNALS.len());
        let steps = Vec::from_iter(
            commands.into_iter().map(|command| run_spare_step(command, signals.subscribe())),
        );
        watch_signals(FORWARDED_SIGNALS, move |number| _ = signals.send(number))?;
        let statuses = try_join_all(steps).await.context(SRUN_ERROR)?;
        Ok(statuses.into_iter().max().unwrap_or(0).into())
    })
}

/// Runs the `srun` of `command`, sends it `signals`, and returns its exit status.
async fn run_spare_step(
    mut command: std::process::Command,
    mut signals: broadcast::Receiver<i32>,
) -> std::io::Result<u8> {
    command.stdin(Stdio::null());
    // SAFETY: the closure makes one system call.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
    let mut step = Command::from(command).spawn()?;
    loop {
        tokio::select! {
            status = step.wait() => return Ok(status?.code().unwrap_or(1) as u8),
            number = signals.recv() => {
                number.ok().and_then(Signal::from_named_raw).inspect(|&signal| signal_step(&step, signal));
            }
        }
    }
}

fn signal_step(step: &Child, signal: Signal) {
    // A child that has been reaped has no id.
    if let Some(pid) = step.id().and_then(|id| Pid::from_raw(id as i32)) {
        let _ = kill_process(pid, signal);
    }
}
