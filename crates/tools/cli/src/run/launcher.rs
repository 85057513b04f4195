//! Starts the agents of a local cluster, and ends all their processes.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::sync::LazyLock;

use anyhow::Context;
use respare_net::frame::{read_frame, write_frame};
use respare_net::{Secret, bind_listener};
use respare_types::event::{Event, Outcome, Role};
use respare_types::{JobId, NodeId};
use rustix::process::{self, Pid, Signal, WaitId, WaitIdOptions, WaitOptions};
use tokio::io::BufReader;
use tokio::net::UnixStream;
use tokio::signal::unix::{SignalKind, signal};

use super::arguments::RunArguments;
use super::cleanup::{Cleanup, LAUNCH_VARIABLE};
use super::local_agent::{Assignment, LOCAL_AGENT_SUBCOMMAND};
use super::observer::{JobObserver, JobResult, Observation};
use super::printer::PrinterInput;
use super::scheduler::BatchJob;
use super::signal_step::Variables;
use super::stderr_writers::{StderrWriter, find_stderr_thread};
use super::take_over::TakeOver;
use crate::agent::NodeOptions;
use crate::events::EventWriter;
use crate::host::{HostLoad, check_take_over_limit, divide_host};
use crate::options::NodeSettings;
use crate::program::Program;
use crate::stdin::{Scope, Spool};
use crate::take_over::{write_launcher_address, write_until_success};

/// The first nodes, any of which can bootstrap the job.
const SEED_COUNT: u32 = 3;
/// The live nodes through which a replacement finds the job.
const KNOWN_ADDRESS_COUNT: usize = 8;

const EXIT_POLL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(5);

struct LocalAgent {
    address: SocketAddr,
    failure_domain: Option<String>,
    is_stopped: bool,
}

pub struct Launcher<'a> {
    arguments: &'a RunArguments,
    observer: JobObserver<'a>,
    /// The settings that all agents have in common.
    settings: NodeSettings,
    cleanup: Cleanup,
    agents: HashMap<Pid, LocalAgent>,
    started_count: u32,
    /// The agents' environment, if Slurm has prepared one.
    task_variables: Option<Variables>,
}

impl<'a> Launcher<'a> {
    pub fn new(
        arguments: &'a RunArguments,
        program: Program,
        events: &'a mut EventWriter,
        stdout: std::sync::mpsc::Sender<PrinterInput>,
        take_over: Option<&TakeOver>,
        job_variables: Option<Variables>,
    ) -> anyhow::Result<Self> {
        let layout = arguments.get_layout();
        let spare_count = layout.spare_count + layout.get_extra_voter_count();
        let load = HostLoad {
            rank_count: layout.rank_count,
            member_count: layout.get_member_count(),
            spare_count,
        };
        if take_over.is_some() {
            check_take_over_limit(&layout)?;
        }
        let resources = divide_host(&arguments.job, &load)?;
        let temporary_directory = arguments.job.create_ram_directory()?;
        let ram_directory = temporary_directory.path().to_owned();
        let cleanup = Cleanup::spawn(temporary_directory)?;
        let stdin = match take_over {
            Some(_) => Spool::take_over(&ram_directory, &arguments.job.output_directory),
            None => Spool::from_stdin(&ram_directory, Scope::Job),
        };
        let settings = NodeSettings {
            secret: take_over
                .map_or_else(|| Secret::generate_text().into_bytes(), |it| it.secret.clone()),
            take_over: take_over.map(|it| (it.job, it.launch)),
            address: (choose_listen_ip(arguments), 0).into(),
            seeds: Vec::new(),
            known_addresses: take_over.map(|it| it.addresses.clone()).unwrap_or_default(),
            node: None,
            failure_domain: None,
            expected_node_count: load.member_count + spare_count,
            ram_directory: ram_directory.clone(),
            resources,
            program,
            stdin: stdin.context("cannot copy stdin")?,
            job_variables,
        };
        // The ranks of a dead agent become children of this process, which reaps them.
        process::set_child_subreaper(Some(process::getpid()))?;
        let (secret, listener) =
            (Secret::from_bytes(&settings.secret), bind_listener(settings.address)?);
        let observer = JobObserver::start(arguments, events, stdout, secret, listener, take_over)?;
        let NodeOptions { stop_margin, .. } = arguments.node;
        let stop_signal = arguments.job.stop_signal;
        let has_default_margin = |job: &BatchJob| stop_signal.is_some() || job.has_commands();
        if let Some(batch_job) = BatchJob::from_environment()
            && stop_margin.map_or_else(|| has_default_margin(&batch_job), |it| !it.is_zero())
        {
            observer.signal_relay.watch_time_limit(batch_job, stop_margin, stop_signal);
        }
        Ok(Self {
            arguments,
            observer,
            settings,
            cleanup,
            agents: HashMap::new(),
            started_count: 0,
            task_variables: None,
        })
    }

    /// Runs the job. Returns when no process of it is left.
    pub async fn run_cluster(mut self) -> anyhow::Result<JobResult> {
        let interruption = self.supervise_agents().await;
        if matches!(interruption, Ok(Some(_))) && self.observer.job.is_some() {
            self.interrupt_local_agents().await;
        }
        if matches!(interruption, Ok(None)) {
            let (writers, timeout) =
                (self.list_stderr_writers(), self.arguments.job.failure_timeout);
            self.observer.wait_for_stderr(writers, timeout).await;
        }
        self.observer.links.interrupt_agents(self.arguments.job.failure_timeout).await;
        self.kill_processes()?;
        self.observer.conclude_job(interruption).await
    }

    /// Lists the running agents that may have the ranks' stderr in their queues.
    fn list_stderr_writers(&self) -> Vec<StderrWriter> {
        let nodes = self.observer.cluster.nodes.values();
        let workers = nodes.filter(|node| matches!(node.role, Some(Role::Worker)));
        let addresses = HashSet::<SocketAddr>::from_iter(workers.filter_map(|node| node.address));
        let agents = self.agents.iter().map(|(pid, agent)| (pid.as_raw_pid(), agent));
        let writers = agents.filter(|&(pid, agent)| {
            !agent.is_stopped
                && (addresses.contains(&agent.address) || find_stderr_thread(pid).is_some())
        });
        writers.map(|(pid, _)| StderrWriter::Agent(pid)).collect()
    }

    /// Lets the agents save the stdout that only they have.
    async fn interrupt_local_agents(&mut self) {
        let agents = self.agents.iter().filter(|(_, agent)| !agent.is_stopped);
        let pids = Vec::from_iter(agents.map(|(&pid, _)| pid));
        self.observer.links.send_interruption();
        // Each agent has the signal before it can take the exit of another for a failure.
        for signal in [Signal::STOP, Signal::INT, Signal::CONT] {
            pids.iter().for_each(|&pid| _ = process::kill_process(pid, signal));
        }
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let is_running = |&pid| matches!(process::waitid(WaitId::Pid(pid), options), Ok(None));
        let exits = tokio::time::timeout(self.observer.get_exit_timeout(), async {
            while pids.iter().any(is_running) {
                tokio::time::sleep(EXIT_POLL_INTERVAL).await;
            }
        });
        let _ = exits.await;
    }

    /// Returns once the job has ended, with the signal that interrupted it, if any.
    async fn supervise_agents(&mut self) -> anyhow::Result<Option<i32>> {
        let mut child_signals = signal(SignalKind::child())?;
        if !self.arguments.local && respare_slurm::is_single_node_script() {
            let relay = &mut self.observer.signal_relay;
            let variables = relay.watch_step_signals()?;
            self.task_variables = tokio::select! {
                variables = variables => variables.filter(|_| respare_slurm::is_on_allocated_node()),
                number = relay.wait_for_interruption() => return Ok(Some(number)),
            };
            if self.task_variables.is_some() {
                super::report_export_restriction();
            }
        }
        self.start_agents().await?;
        let merged_termination = self.observer.signal_relay.merged_termination.clone();
        while !self.is_job_over() {
            tokio::select! {
                // The agents stay, as at Slurm's time limit, and no longer wait for the ranks' busy processes.
                () = merged_termination.notified() => {
                    self.agents.keys().for_each(|&pid| _ = process::kill_process(pid, Signal::TERM));
                }
                _ = child_signals.recv() => self.reap_children().await?,
                observation = self.observer.observe_job() => match observation? {
                    Observation::Acquired(job, launch_index) => self.write_join_files(job, launch_index)?,
                    Observation::Interrupted(number) => return Ok(Some(number)),
                    Observation::ExitTimeout => break,
                    Observation::Progress => {}
                }
            }
        }
        Ok(None)
    }

    fn is_job_over(&self) -> bool {
        // A suspended job waits, unless its running agents have all given up.
        let has_outcome = self.observer.has_outcome();
        let is_useless =
            |agent: &LocalAgent| agent.is_stopped && (has_outcome || self.is_fenced(agent.address));
        !self.observer.links.has_links()
            && (self.agents.values().all(is_useless)
                || self.observer.outcome == Some(Outcome::Succeeded))
    }

    /// Returns whether the node on `address` has lost its role, so that its return cannot save the job.
    fn is_fenced(&self, address: SocketAddr) -> bool {
        let has_started = !self.observer.cluster.voters.is_empty();
        has_started
            && self
                .observer
                .cluster
                .nodes
                .values()
                .rfind(|node| node.address == Some(address))
                .is_some_and(|node| node.role.is_none())
    }

    async fn start_agents(&mut self) -> anyhow::Result<()> {
        let node_count = self.settings.expected_node_count;
        super::report_start(self.arguments, self.arguments.get_layout(), node_count);
        let seed_count = if self.settings.take_over.is_some() { 0 } else { SEED_COUNT };
        let seed_listeners =
            (0..node_count.min(seed_count)).map(|_| bind_listener(self.settings.address));
        let seed_listeners = seed_listeners.collect::<io::Result<Vec<_>>>()?;
        self.settings.seeds =
            seed_listeners.iter().map(TcpListener::local_addr).collect::<io::Result<_>>()?;
        let mut seed_listeners = seed_listeners.into_iter();
        for index in 0..node_count {
            let failure_domain =
                self.arguments.nodes_per_domain.map(|count| format!("domain-{}", index / count));
            self.start_agent(
                seed_listeners.next(),
                self.settings.known_addresses.clone(),
                failure_domain,
            )
            .await?;
        }
        Ok(())
    }

    async fn start_agent(
        &mut self,
        listener: Option<TcpListener>,
        known_addresses: Vec<SocketAddr>,
        failure_domain: Option<String>,
    ) -> anyhow::Result<()> {
        // The coordinator numbers the agents that join.
        let last_node = self.observer.cluster.nodes.keys().next_back();
        let node = last_node.map_or(NodeId(0), |node| NodeId(node.0 + 1));
        self.started_count += 1;
        let spawn_process = || -> io::Result<_> {
            let listener = listener.map_or_else(|| bind_listener(self.settings.address), Ok)?;
            let address = listener.local_addr()?;
            let (socket, agent_socket) = std::os::unix::net::UnixStream::pair()?;
            socket.set_nonblocking(true)?;
            let mut command = crate::executables::create_own_command()?;
            command.arg(LOCAL_AGENT_SUBCOMMAND).process_group(0);
            if let Some(variables) = &self.task_variables {
                command.env_clear().envs(variables.iter().cloned());
            }
            command.env(LAUNCH_VARIABLE, &self.settings.ram_directory);
            let child = command
                .stdin(OwnedFd::from(listener))
                .stdout(OwnedFd::from(agent_socket))
                .spawn()?;
            Ok((Pid::from_child(&child), address, UnixStream::from_std(socket)?))
        };
        let (pid, address, mut socket) =
            spawn_process().with_context(|| format!("cannot start the agent of node {node}"))?;
        self.cleanup.record_group(pid, true);
        self.agents.insert(
            pid,
            LocalAgent { address, failure_domain: failure_domain.clone(), is_stopped: false },
        );
        let event = Event::NodeStarted { node, pid: pid.as_raw_pid() as u32, address };
        // The agents of a take-over get their numbers from the coordinator, and report this event themselves.
        let node = self.settings.take_over.is_none().then_some(node);
        if node.is_some() {
            self.observer.write_event(event);
        }

        let settings = NodeSettings {
            address,
            known_addresses,
            node,
            failure_domain,
            ..self.settings.clone()
        };
        let assignment: Assignment =
            (self.arguments.job.clone(), settings, self.observer.links.address);
        let sender = self.observer.get_message_sender();
        tokio::spawn(async move {
            write_frame(&mut socket, &assignment).await.ok()?;
            let mut socket = BufReader::new(socket);
            while sender.send(read_frame(&mut socket).await.ok()?).is_ok() {}
            Some(())
        });
        tokio::task::yield_now().await;
        Ok(())
    }

    /// Lets the job's owner run `respare status`, and add spares with `respare agent`.
    fn write_join_files(&self, job: JobId, launch_index: usize) -> anyhow::Result<()> {
        let (directory, stdin) =
            (self.arguments.job.output_directory.clone(), self.settings.stdin.clone());
        let address = self.observer.links.address;
        let write_files = move || {
            write_launcher_address(&directory, job, launch_index, address)?;
            Ok(stdin.save_for_joining_agents(&directory)?)
        };
        if launch_index > 0 {
            write_until_success(write_files);
            return Ok(());
        }
        write_files()?;
        let path = crate::secret::get_secret_path(&self.arguments.job.output_directory);
        crate::secret::write_private_file(&path, &self.settings.secret)
    }

    async fn reap_children(&mut self) -> anyhow::Result<()> {
        // Other threads wait for the Slurm commands that they have started.
        let options = WaitOptions::from_bits_retain(libc::__WNOTHREAD as u32)
            | WaitOptions::NOHANG
            | WaitOptions::UNTRACED
            | WaitOptions::CONTINUED;
        while let Ok(Some((pid, status))) = process::wait(options) {
            if status.stopped() || status.continued() {
                self.agents.entry(pid).and_modify(|agent| agent.is_stopped = status.stopped());
            } else if let Some(agent) = self.agents.remove(&pid) {
                // The group is empty if the ranks have died with their agent.
                let _ = process::kill_process_group(pid, Signal::KILL);
                self.cleanup.record_group(pid, false);
                self.observer.has_agent_failed |=
                    status.exit_status().is_some_and(|code| code != 0);
                // The job cannot start without all of its nodes, and no node holds anything yet.
                let is_starting = self.observer.job.is_none()
                    && self.started_count < 2 * self.settings.expected_node_count;
                if (self.arguments.replace_nodes || is_starting)
                    && status.signaled()
                    && self.observer.outcome.is_none()
                {
                    let running = self.agents.values().filter(|agent| !agent.is_stopped);
                    let known_addresses =
                        running.take(KNOWN_ADDRESS_COUNT).map(|agent| agent.address).collect();
                    // Only a seed can bootstrap the job. Another process may have taken its port.
                    let is_seed = is_starting && self.settings.seeds.contains(&agent.address);
                    let listener = is_seed.then(|| bind_listener(agent.address).ok()).flatten();
                    match self.start_agent(listener, known_addresses, agent.failure_domain).await {
                        // The running job only has one spare less.
                        Err(error) if !is_starting => tracing::warn!("{error:#}"),
                        result => result?,
                    }
                }
            }
        }
        Ok(())
    }

    /// Kills and reaps every descendant but the cleanup process and [`INHERITED_CHILDREN`].
    fn kill_processes(&mut self) -> io::Result<()> {
        for (pid, _) in self.agents.drain() {
            process::kill_process_group(pid, Signal::KILL)?;
            self.cleanup.record_group(pid, false);
        }
        loop {
            let mut children = list_children()?;
            children.retain(|child| *child != self.cleanup.get_pid() && !is_inherited(*child));
            if children.is_empty() {
                return Ok(());
            }
            children.iter().try_for_each(|&child| process::kill_process(child, Signal::KILL))?;
            children.iter().try_for_each(|&child| {
                process::waitpid(Some(child), WaitOptions::empty()).map(drop)
            })?;
        }
    }
}

/// The agents of a one-node Slurm job listen on the node's address, so that another job can take it over.
fn choose_listen_ip(arguments: &RunArguments) -> IpAddr {
    // A container can have the variables of a Slurm job without its commands.
    let is_slurm_node =
        !arguments.local && respare_slurm::is_single_node_script() && which::which("sinfo").is_ok();
    let ip = is_slurm_node.then(crate::network::find_slurm_ip);
    let ip = ip.and_then(|it| it.inspect_err(|error| tracing::debug!("{error:#}")).ok());
    ip.unwrap_or(Ipv4Addr::LOCALHOST.into())
}

/// Returns whether `child` is one of [`INHERITED_CHILDREN`], or an orphan that they have left. Each agent has
/// its own process group, so no process of the job is in this one's.
fn is_inherited(child: Pid) -> bool {
    INHERITED_CHILDREN.contains(&child)
        || !INHERITED_CHILDREN.is_empty() && process::getpgid(Some(child)) == Ok(process::getpgrp())
}

/// The children from before the `exec` of this program, such as the reader in `exec > >(tee log)`. They
/// are no part of the job. Force it before any child is started.
pub static INHERITED_CHILDREN: LazyLock<Vec<Pid>> =
    LazyLock::new(|| list_children().unwrap_or_default());

fn list_children() -> io::Result<Vec<Pid>> {
    let thread = procfs::process::Process::myself().and_then(|process| process.task_main_thread());
    let children = thread.and_then(|thread| thread.children()).map_err(io::Error::other)?;
    Ok(children.into_iter().filter_map(|pid| Pid::from_raw(pid as i32)).collect())
}
