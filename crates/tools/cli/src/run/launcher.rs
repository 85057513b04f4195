//! Starts the agents of a local cluster, collects what they report, and ends all their processes.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use anyhow::Context;
use respare_agent::AgentExit;
use respare_job_control::Cluster;
use respare_net::frame::{read_frame, write_frame};
use respare_net::{Secret, bind_listener};
use respare_publisher::StdoutUpdate;
use respare_types::event::{Event, EventRecord, Outcome};
use respare_types::{JobId, NodeId};
use rustix::process::{self, Pid, Signal, WaitOptions};
use tokio::io::BufReader;
use tokio::net::UnixStream;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::arguments::RunArguments;
use super::cleanup::Cleanup;
use super::local_agent::{AgentMessage, Assignment, LOCAL_AGENT_SUBCOMMAND};
use super::signal_relay::{JobContact, SignalRelay};
use crate::events::{EventWriter, create_job_record};
use crate::host::{HostLoad, divide_host};
use crate::options::{NodeSettings, Program};
use crate::stdin::{Scope, Spool};

/// The first nodes, any of which can bootstrap the job.
const SEED_COUNT: u32 = 3;
/// The live nodes through which a replacement finds the job.
const KNOWN_ADDRESS_COUNT: usize = 8;

pub enum Ending {
    Finished(Outcome),
    Interrupted(i32),
}

struct LocalAgent {
    node: NodeId,
    address: SocketAddr,
    failure_domain: Option<String>,
    is_stopped: bool,
}

pub struct Launcher<'a> {
    arguments: &'a RunArguments,
    events: &'a mut EventWriter,
    stdout: std::sync::mpsc::Sender<StdoutUpdate>,
    /// The settings that all agents have in common.
    settings: NodeSettings,
    cleanup: Cleanup,
    agents: HashMap<Pid, LocalAgent>,
    next_node: NodeId,
    /// `None` once the agents are being killed, so that the queue closes after the last message.
    message_sender: Option<mpsc::UnboundedSender<AgentMessage>>,
    messages: mpsc::UnboundedReceiver<AgentMessage>,
    written_sequences: HashSet<u64>,
    job: Option<JobId>,
    /// The coordinator's decision.
    outcome: Option<Outcome>,
    /// The outcome that the job has if all of its output is published.
    final_outcome: Option<Outcome>,
    /// The view of the first agent that stopped without a decision.
    fallback_outcome: Option<Outcome>,
    /// Whether a replacement or a fenced agent has stopped because it found no member of the job.
    is_job_unreachable: bool,
    /// Whether an agent has exited with an error of its own.
    has_agent_failed: bool,
    /// For the report if no agent survives.
    cluster: Cluster,
    signal_relay: SignalRelay,
}

impl<'a> Launcher<'a> {
    pub fn new(
        arguments: &'a RunArguments,
        program: Program,
        events: &'a mut EventWriter,
        stdout: std::sync::mpsc::Sender<StdoutUpdate>,
    ) -> anyhow::Result<Self> {
        let layout = arguments.get_layout();
        let spare_count = layout.spare_count + layout.get_extra_voter_count();
        let load = HostLoad {
            rank_count: layout.rank_count,
            member_count: layout.get_member_count(),
            spare_count,
        };
        let resources = divide_host(&arguments.job, &load)?;
        let ram_directory = arguments.job.create_ram_directory()?;
        let settings = NodeSettings {
            secret: Secret::generate_text().into_bytes(),
            address: (Ipv4Addr::LOCALHOST, 0).into(),
            seeds: Vec::new(),
            known_addresses: Vec::new(),
            node: None,
            failure_domain: None,
            expected_node_count: load.member_count + spare_count,
            ram_directory: ram_directory.path().to_owned(),
            resources,
            program,
            stdin: Spool::from_stdin(ram_directory.path(), Scope::Job)
                .context("cannot copy stdin")?,
        };
        // The ranks of a dead agent become children of this process, which reaps them.
        process::set_child_subreaper(Some(process::getpid()))?;
        let (message_sender, messages) = mpsc::unbounded_channel();
        Ok(Self {
            arguments,
            events,
            stdout,
            settings,
            cleanup: Cleanup::spawn(ram_directory)?,
            agents: HashMap::new(),
            next_node: NodeId(0),
            message_sender: Some(message_sender),
            messages,
            written_sequences: HashSet::new(),
            job: None,
            outcome: None,
            final_outcome: None,
            fallback_outcome: None,
            is_job_unreachable: false,
            has_agent_failed: false,
            cluster: Cluster::default(),
            signal_relay: SignalRelay::start(arguments.job.failure_timeout)?,
        })
    }

    /// Runs the job. Returns when no process of it is left, with the job that claimed the output
    /// and the outcome that its ranks have given it.
    pub async fn run_cluster(mut self) -> anyhow::Result<(Ending, Option<JobId>, Option<Outcome>)> {
        let interruption = self.supervise_agents().await;
        self.message_sender = None;
        self.kill_processes()?;
        while let Some(message) = self.messages.recv().await {
            self.handle_message(message)?;
        }
        let lost = || {
            let nodes = self.cluster.list_members(0);
            if nodes.is_empty() && self.has_agent_failed {
                return Outcome::Misconfigured(
                    "the agents cannot start; their errors are above".into(),
                );
            }
            let parity_count = self.arguments.job.layout.parity;
            let cause = match self.is_job_unreachable {
                true => "no member of the job answers",
                false => "every node of the job has died",
            };
            Outcome::describe_loss(0, &nodes, parity_count, cause, self.cluster.saved)
        };
        let ending = match (self.outcome.take(), interruption?) {
            (Some(outcome), _) => Ending::Finished(outcome),
            (None, Some(signal)) => Ending::Interrupted(signal),
            (None, None) => Ending::Finished(self.fallback_outcome.take().unwrap_or_else(lost)),
        };
        Ok((ending, self.job, self.final_outcome))
    }

    /// Returns once the job has ended, with the signal that interrupted it, if any.
    async fn supervise_agents(&mut self) -> anyhow::Result<Option<i32>> {
        let mut child_signals = signal(SignalKind::child())?;
        self.start_agents().await?;
        let mut exit_deadline = None;
        loop {
            tokio::select! {
                Some(message) = self.messages.recv() => self.handle_message(message)?,
                _ = child_signals.recv() => self.reap_children().await?,
                number = self.signal_relay.wait_for_interruption() => return Ok(Some(number)),
                () = sleep_until(exit_deadline.unwrap_or_else(Instant::now)), if exit_deadline.is_some() => return Ok(None),
            }
            // A suspended job waits, unless its running agents have all given up.
            let has_outcome = self.outcome.is_some()
                || self.fallback_outcome.is_some()
                || self.is_job_unreachable;
            if self
                .agents
                .values()
                .all(|agent| agent.is_stopped && (has_outcome || self.is_fenced(agent.node)))
                || self.outcome == Some(Outcome::Succeeded)
            {
                return Ok(None);
            }
            // After a failure the agents get time to save the unpublished logs.
            if self.outcome.is_some() {
                exit_deadline.get_or_insert(
                    Instant::now()
                        + self.arguments.job.failure_timeout * 3
                        + Duration::from_secs(1),
                );
            }
        }
    }

    /// Returns whether `node` has lost its role, so that its return cannot save the job.
    fn is_fenced(&self, node: NodeId) -> bool {
        let has_started = !self.cluster.voters.is_empty();
        has_started && self.cluster.nodes.get(&node).is_some_and(|node| node.role.is_none())
    }

    async fn start_agents(&mut self) -> anyhow::Result<()> {
        let node_count = self.settings.expected_node_count;
        let layout = self.arguments.get_layout();
        crate::console::print_diagnostic(&format!(
            "starting {} ranks on {node_count} nodes: {} workers, {} parity nodes in {} stripes, {} spares",
            layout.rank_count,
            layout.get_worker_count(),
            layout.get_stripe_count() * layout.parity_count,
            layout.get_stripe_count(),
            layout.spare_count,
        ));
        let seed_listeners =
            (0..node_count.min(SEED_COUNT)).map(|_| bind_listener(self.settings.address));
        let seed_listeners = seed_listeners.collect::<io::Result<Vec<_>>>()?;
        self.settings.seeds =
            seed_listeners.iter().map(TcpListener::local_addr).collect::<io::Result<_>>()?;
        let mut seed_listeners = seed_listeners.into_iter();
        for index in 0..node_count {
            let failure_domain =
                self.arguments.nodes_per_domain.map(|count| format!("domain-{}", index / count));
            self.start_agent(seed_listeners.next(), Vec::new(), failure_domain).await?;
        }
        Ok(())
    }

    async fn start_agent(
        &mut self,
        listener: Option<TcpListener>,
        known_addresses: Vec<SocketAddr>,
        failure_domain: Option<String>,
    ) -> anyhow::Result<()> {
        let node = self.next_node;
        self.next_node.0 += 1;
        let spawn_process = || -> io::Result<_> {
            let listener = listener.map_or_else(|| bind_listener(self.settings.address), Ok)?;
            let address = listener.local_addr()?;
            let (socket, agent_socket) = std::os::unix::net::UnixStream::pair()?;
            socket.set_nonblocking(true)?;
            let mut command = Command::new(std::env::current_exe()?);
            command.arg(LOCAL_AGENT_SUBCOMMAND).process_group(0);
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
            LocalAgent { node, address, failure_domain: failure_domain.clone(), is_stopped: false },
        );
        let event = Event::NodeStarted { node, pid: pid.as_raw_pid() as u32, address };
        self.cluster.apply_event(&event);
        self.events.write_event(&EventRecord::create_now(event, None));

        let settings = NodeSettings {
            address,
            known_addresses,
            node: Some(node),
            failure_domain,
            ..self.settings.clone()
        };
        let assignment: Assignment = (self.arguments.job.clone(), settings);
        let sender = self.message_sender.clone().expect("agents start only while the job runs");
        tokio::spawn(async move {
            write_frame(&mut socket, &assignment).await.ok()?;
            let mut socket = BufReader::new(socket);
            while sender.send(read_frame(&mut socket).await.ok()?).is_ok() {}
            Some(())
        });
        tokio::task::yield_now().await;
        Ok(())
    }

    fn handle_message(&mut self, message: AgentMessage) -> anyhow::Result<()> {
        match message {
            AgentMessage::Event(json) => {
                let record: EventRecord = serde_json::from_str(&json)?;
                let is_new =
                    record.sequence.is_none_or(|sequence| self.written_sequences.insert(sequence));
                // `job_finished` is written last, when stdout is complete.
                if is_new && !matches!(record.event, Event::JobFinished { .. }) {
                    self.cluster.apply_event(&record.event);
                    self.events.write_event(&record);
                    if let Event::VotersChanged { nodes } = &record.event {
                        let voters = nodes.iter().filter_map(|node| self.cluster.nodes.get(node));
                        self.signal_relay.set_contact(JobContact {
                            secret: Secret::from_bytes(&self.settings.secret),
                            addresses: voters.filter_map(|voter| voter.address).collect(),
                        });
                    }
                }
            }
            // The printer stops early if stdout is closed.
            AgentMessage::Stdout(update) => drop(self.stdout.send(update)),
            AgentMessage::Claimed(job) if self.job.replace(job).is_none() => {
                self.events.write_event(&create_job_record(job, &self.arguments.job.command));
                self.write_join_files()?
            }
            AgentMessage::FinalOutcome(outcome) => self.final_outcome = Some(outcome),
            AgentMessage::Exit(AgentExit::JobEnded(outcome)) => self.outcome = Some(outcome),
            // An agent outside the job knows neither the lost nodes nor the saved epoch.
            AgentMessage::Exit(AgentExit::GaveUp(outcome))
                if self.job.is_some()
                    && (matches!(outcome, Outcome::Misconfigured(_))
                        || outcome == Outcome::describe_unreachable_job()) =>
            {
                self.is_job_unreachable = true;
            }
            AgentMessage::Exit(AgentExit::GaveUp(outcome)) => {
                self.fallback_outcome.get_or_insert(outcome);
            }
            AgentMessage::Claimed(_) | AgentMessage::Exit(_) => {}
        }
        Ok(())
    }

    /// Lets the job's owner run `respare status`, and add spares with `respare agent`.
    fn write_join_files(&self) -> anyhow::Result<()> {
        self.settings.stdin.save_for_joining_agents(&self.arguments.job.output_directory)?;
        let path = crate::secret::get_secret_path(&self.arguments.job.output_directory);
        crate::secret::write_private_file(&path, &self.settings.secret)
    }

    async fn reap_children(&mut self) -> anyhow::Result<()> {
        let options = WaitOptions::NOHANG | WaitOptions::UNTRACED | WaitOptions::CONTINUED;
        while let Ok(Some((pid, status))) = process::wait(options) {
            if status.stopped() || status.continued() {
                self.agents.entry(pid).and_modify(|agent| agent.is_stopped = status.stopped());
            } else if let Some(agent) = self.agents.remove(&pid) {
                // The group is empty if the ranks have died with their agent.
                let _ = process::kill_process_group(pid, Signal::KILL);
                self.cleanup.record_group(pid, false);
                self.has_agent_failed |= status.exit_status().is_some_and(|code| code != 0);
                // The job cannot start without all of its nodes, and no node holds anything yet.
                let is_starting =
                    self.job.is_none() && self.next_node.0 < 2 * self.settings.expected_node_count;
                if (self.arguments.replace_nodes || is_starting)
                    && status.signaled()
                    && self.outcome.is_none()
                {
                    let running = self.agents.values().filter(|agent| !agent.is_stopped);
                    let known_addresses =
                        running.take(KNOWN_ADDRESS_COUNT).map(|agent| agent.address).collect();
                    // Only a seed can bootstrap the job. Another process may have taken its port.
                    let is_seed = is_starting && self.settings.seeds.contains(&agent.address);
                    let listener = is_seed.then(|| bind_listener(agent.address).ok()).flatten();
                    self.start_agent(listener, known_addresses, agent.failure_domain).await?;
                }
            }
        }
        Ok(())
    }

    /// Kills and reaps every descendant but the cleanup process.
    fn kill_processes(&mut self) -> io::Result<()> {
        for (pid, _) in self.agents.drain() {
            process::kill_process_group(pid, Signal::KILL)?;
            self.cleanup.record_group(pid, false);
        }
        loop {
            let thread =
                procfs::process::Process::myself().and_then(|process| process.task_main_thread());
            let children = thread.and_then(|thread| thread.children()).map_err(io::Error::other)?;
            let children = children.into_iter().filter_map(|pid| Pid::from_raw(pid as i32));
            let children: Vec<Pid> =
                children.filter(|&child| child != self.cleanup.get_pid()).collect();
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
