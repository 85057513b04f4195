//! Collects what the agents report to `respare run`, wherever they run.

use std::collections::HashSet;
use std::net::TcpListener;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use super::stderr_writers::{StderrWriter, wait_for_writers};
use respare_agent::AgentExit;
use respare_job_control::Cluster;
use respare_net::Secret;
use respare_publisher::read_complete_outcome;
use respare_types::event::{Event, EventRecord, Outcome};
use respare_types::{JobId, LaunchId};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use super::arguments::RunArguments;
use super::predecessor;
use super::printer::PrinterInput;
use super::signal_relay::{JobContact, SignalRelay, WaitingLaunch};
use super::stdout_journal::JournalFiles;
use super::take_over::{TakeOver, is_superseded, wait_until_superseded};
use crate::events::{EventWriter, create_job_record};
use crate::job_directory::list_unfinished_jobs;
use crate::link::{AgentMessage, LinkServer, StdoutHandler};
use crate::message_spool::{SpoolReader, get_spool_directory};
use crate::options::JobOptions;

const SUCCESSOR_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// With the exit timeout, the time in which a launcher that is alive passes its stdout on.
const STDOUT_STATE_TIMEOUT: Duration = Duration::from_secs(15);

pub enum Ending {
    Finished(Outcome),
    Interrupted(i32),
    /// A later launch has the job. The files are those of this one.
    Superseded(JobId, JournalFiles),
    /// The job has ended before this launch could take it over.
    MissedJob,
    /// The job continues on the nodes of other Slurm jobs, although this one has got the signal.
    Detached(i32),
}

/// What is known when no agent is left.
pub struct JobResult {
    pub ending: Ending,
    /// The job that has claimed the output directory, if this launch has to finish it.
    pub job: Option<JobId>,
    /// The outcome that the job has if all of its output is published.
    pub final_outcome: Option<Outcome>,
}

pub enum Observation {
    /// This launch has the job, after this many earlier ones.
    Acquired(JobId, usize),
    Interrupted(i32),
    /// The job has ended, and its agents have had their time to exit.
    ExitTimeout,
    /// Something else has changed.
    Progress,
}

pub struct JobObserver<'a> {
    arguments: &'a RunArguments,
    options: &'a JobOptions,
    events: &'a mut EventWriter,
    /// The links have weak references, so that the printer ends with this observer.
    stdout: Arc<std::sync::mpsc::Sender<PrinterInput>>,
    secret: Secret,
    /// `None` once the agents are being killed, so that the queue closes after the last message.
    message_sender: Option<mpsc::UnboundedSender<AgentMessage>>,
    messages: mpsc::UnboundedReceiver<AgentMessage>,
    pub links: LinkServer,
    /// Exists once the job has claimed its directory.
    pub spool: Option<Rc<SpoolReader>>,
    pub signal_relay: SignalRelay,
    written_sequences: HashSet<u64>,
    pub job: Option<JobId>,
    /// Present with `--take-over`.
    launch: Option<LaunchId>,
    /// The number of earlier launches, once this one has the job.
    pub launch_index: Option<usize>,
    is_superseded: bool,
    /// The coordinator's decision.
    pub outcome: Option<Outcome>,
    final_outcome: Option<Outcome>,
    /// The view of the first agent that stopped without a decision.
    fallback_outcome: Option<Outcome>,
    /// Whether a replacement or a fenced agent has stopped because it found no member of the job.
    is_job_unreachable: bool,
    /// Whether an agent has exited with an error of its own.
    pub has_agent_failed: bool,
    pub has_drained_node: bool,
    /// For the report if no agent survives.
    pub cluster: Cluster,
    exit_deadline: Option<Instant>,
}

impl<'a> JobObserver<'a> {
    /// The agents that are no children of this process connect to `listener`.
    pub fn start(
        arguments: &'a RunArguments,
        events: &'a mut EventWriter,
        stdout: std::sync::mpsc::Sender<PrinterInput>,
        secret: Secret,
        listener: TcpListener,
        take_over: Option<&TakeOver>,
    ) -> anyhow::Result<Self> {
        let (options, launch) = (&arguments.job, take_over.map(|it| it.launch));
        let mut signal_relay = SignalRelay::start(options.failure_timeout)?;
        signal_relay.waiting_launch = take_over.map(|it| WaitingLaunch {
            launch: it.launch,
            secret: secret.clone(),
            addresses: watch::Sender::new(it.addresses.clone()),
        });
        let (message_sender, messages) = mpsc::unbounded_channel();
        let stdout = Arc::new(stdout);
        let link_stdout = Arc::downgrade(&stdout);
        let stdout_handler = StdoutHandler {
            store_update: Arc::new(move |update, acknowledger| {
                // The printer stops early if stdout is closed.
                let _ =
                    link_stdout.upgrade()?.send(PrinterInput::Update(update, Some(acknowledger)));
                Some(())
            }),
            timeout: options.failure_timeout / 2,
        };
        Ok(Self {
            arguments,
            options,
            events,
            stdout,
            links: LinkServer::start(listener, secret.clone(), &message_sender, stdout_handler)?,
            spool: None,
            signal_relay,
            secret,
            message_sender: Some(message_sender),
            messages,
            written_sequences: HashSet::new(),
            job: None,
            launch,
            launch_index: launch.is_none().then_some(0),
            is_superseded: false,
            outcome: None,
            final_outcome: None,
            fallback_outcome: None,
            is_job_unreachable: false,
            has_agent_failed: false,
            has_drained_node: false,
            cluster: Cluster::default(),
            exit_deadline: None,
        })
    }

    pub fn get_message_sender(&self) -> mpsc::UnboundedSender<AgentMessage> {
        self.message_sender.clone().expect("agents start only while the job runs")
    }

    pub fn write_event(&mut self, event: Event) {
        self.cluster.apply_event(&event);
        self.events.write_event(&EventRecord::create_now(event, None));
    }

    /// Returns whether the coordinator has ended the job, or an agent has given it up.
    pub fn has_outcome(&self) -> bool {
        self.outcome.is_some() || self.fallback_outcome.is_some() || self.is_job_unreachable
    }

    /// Returns the time that agents get to exit. After a failure they save the unpublished logs.
    pub fn get_exit_timeout(&self) -> Duration {
        self.options.failure_timeout * 3 + Duration::from_secs(1)
    }

    /// Calls [`wait_for_writers`], unless a signal ends this command first.
    pub async fn wait_for_stderr(&mut self, writers: Vec<StderrWriter>, idle_timeout: Duration) {
        tokio::select! {
            () = wait_for_writers(writers, idle_timeout) => {}
            _ = self.signal_relay.wait_for_interruption() => {}
        }
    }

    /// It can be cancelled.
    pub async fn observe_job(&mut self) -> anyhow::Result<Observation> {
        let deadline = self.exit_deadline;
        Ok(tokio::select! {
            Some(message) = self.messages.recv() => {
                self.events.set_deferring(!self.messages.is_empty());
                self.handle_message(message)?
            }
            number = self.signal_relay.wait_for_interruption() => Observation::Interrupted(number),
            () = self.links.wait_until_unlinked(), if self.links.has_links() => Observation::Progress,
            () = sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => {
                Observation::ExitTimeout
            }
        })
    }

    fn handle_message(&mut self, message: AgentMessage) -> anyhow::Result<Observation> {
        match message {
            AgentMessage::Event(json) => self.handle_event(&serde_json::from_str(&json)?),
            // The printer stops early if stdout is closed.
            AgentMessage::Stdout(update) => {
                drop(self.stdout.send(PrinterInput::Update(update, None)))
            }
            AgentMessage::Claimed(job) if self.job.replace(job).is_none() => {
                if let Some(attempt) = &self.arguments.attempt {
                    let worker_count = self.options.get_layout().get_worker_count();
                    attempt.record_job(job, &self.options.output_directory, worker_count)?;
                }
                self.events.write_event(&create_job_record(job, &self.options.command));
                let directory = get_spool_directory(&self.options.output_directory, job);
                let sender = self.message_sender.as_ref().map(mpsc::UnboundedSender::downgrade);
                self.spool = sender.map(|sender| Rc::new(SpoolReader::start(directory, sender)));
                if let Some(launch_index) = self.launch_index {
                    return Ok(self.acquire_job(job, launch_index));
                }
            }
            AgentMessage::TookOver(launch, launch_index)
                if Some(launch) == self.launch && self.launch_index.is_none() =>
            {
                self.launch_index = Some(launch_index);
                if let Some(job) = self.job {
                    return Ok(self.acquire_job(job, launch_index));
                }
            }
            // The spool also has the messages that an earlier launcher has missed.
            AgentMessage::Exit(AgentExit::Superseded(index))
                if Some(index) != self.launch_index => {}
            AgentMessage::Superseded | AgentMessage::Exit(AgentExit::Superseded(_)) => {
                if !std::mem::replace(&mut self.is_superseded, true)
                    && let Some((job, launch_index)) = self.job.zip(self.launch_index)
                {
                    predecessor::confirm_hand_over(
                        &self.options.output_directory,
                        job,
                        launch_index,
                    );
                }
                self.exit_deadline.get_or_insert(Instant::now() + self.options.failure_timeout);
            }
            AgentMessage::FinalOutcome(outcome) => self.final_outcome = Some(outcome),
            AgentMessage::Exit(AgentExit::JobEnded(outcome)) => {
                self.outcome = Some(outcome);
                let deadline = Instant::now() + self.get_exit_timeout();
                self.exit_deadline.get_or_insert(deadline);
            }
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
            AgentMessage::Exit(AgentExit::Drained) => self.has_drained_node = true,
            AgentMessage::Claimed(_) | AgentMessage::Exit(_) | AgentMessage::TookOver(..) => {}
        }
        Ok(Observation::Progress)
    }

    fn acquire_job(&mut self, job: JobId, launch_index: usize) -> Observation {
        let directory = self.options.output_directory.clone();
        let files = JournalFiles::new(&directory, job, launch_index);
        let timeout = STDOUT_STATE_TIMEOUT + self.get_exit_timeout();
        let _ = self.stdout.send(PrinterInput::Resume { files, timeout });
        self.update_contact();
        if let Some(previous_index) = launch_index.checked_sub(1) {
            let (options, timeout) = (self.options.clone(), self.get_exit_timeout());
            std::thread::spawn(move || {
                predecessor::end_lost_launch(&options, job, previous_index, timeout)
            });
        }
        let sender = self.message_sender.as_ref().map(mpsc::UnboundedSender::downgrade);
        // The exit of the agents is no substitute, since one can be paused. The file system can block.
        std::thread::spawn(move || {
            while !is_superseded(&directory, job, launch_index) {
                std::thread::sleep(SUCCESSOR_POLL_INTERVAL);
            }
            sender?.upgrade()?.send(AgentMessage::Superseded).ok()
        });
        Observation::Acquired(job, launch_index)
    }

    fn handle_event(&mut self, record: &EventRecord) {
        let is_new = record.sequence.is_none_or(|sequence| self.written_sequences.insert(sequence));
        // `job_finished` is written last, when stdout is complete.
        if !is_new || matches!(record.event, Event::JobFinished { .. }) {
            return;
        }
        self.cluster.apply_event(&record.event);
        self.events.write_event(record);
        if let Some(job) = self.job.filter(|_| self.arguments.node.run_id.is_some()) {
            super::record_stop_request(&self.options.output_directory, job, &record.event);
        }
        // The voters that this command has found at its start can be replaced while it waits.
        if let (Event::NodeStarted { address, .. }, Some(waiting)) =
            (&record.event, &self.signal_relay.waiting_launch)
        {
            let limit = 2 * self.options.get_layout().get_voter_count() as usize;
            waiting.addresses.send_modify(|addresses| {
                addresses.extend((addresses.len() < limit).then_some(*address))
            });
        }
        // A voter can report its address after the coordinator has named it.
        if matches!(record.event, Event::VotersChanged { .. } | Event::NodeStarted { .. }) {
            self.update_contact();
        }
    }

    /// Signals reach the job only from the launch that has it.
    fn update_contact(&self) {
        if let Some(launch_index) = self.launch_index
            && !self.cluster.voters.is_empty()
        {
            let voters = self.cluster.voters.iter().filter_map(|node| self.cluster.nodes.get(node));
            let addresses = voters.filter_map(|voter| voter.address).collect();
            self.signal_relay.set_contact(JobContact {
                secret: self.secret.clone(),
                addresses,
                launch_index,
            });
        }
    }

    /// Call it when no agent is left, with the signal that has interrupted the job, if any.
    pub async fn conclude_job(
        mut self,
        interruption: anyhow::Result<Option<i32>>,
    ) -> anyhow::Result<JobResult> {
        let had_outcome = self.outcome.is_some();
        self.events.set_deferring(false);
        if let Some(spool) = self.spool.take() {
            spool.read_messages().await;
        }
        self.message_sender = None;
        while let Some(message) = self.messages.recv().await {
            self.handle_message(message)?;
        }
        if let Some(ending) =
            self.find_ending_without_job(interruption.as_ref().ok().copied().flatten())
        {
            interruption?;
            return Ok(JobResult { ending, job: None, final_outcome: None });
        }
        // The nodes can be lost after they have recorded the outcome, and before they report it.
        let read_outcome = || read_complete_outcome(&self.options.output_directory, self.job?);
        let ending = match (self.outcome.take().or_else(read_outcome), interruption?) {
            // The last agents can take the interruption of the others for their loss.
            (Some(Outcome::Unrecoverable(_)), Some(signal)) if !had_outcome => {
                Ending::Interrupted(signal)
            }
            (Some(outcome), _) => Ending::Finished(outcome),
            (None, Some(signal)) => Ending::Interrupted(signal),
            (None, None) => Ending::Finished(
                self.fallback_outcome.take().unwrap_or_else(|| self.describe_loss()),
            ),
        };
        Ok(JobResult { ending, job: self.job, final_outcome: self.final_outcome })
    }

    /// Returns how this command ends if the job is not its to finish.
    fn find_ending_without_job(&mut self, signal: Option<i32>) -> Option<Ending> {
        let directory = &self.options.output_directory;
        let Some(launch_index) = self.launch_index else {
            let is_running =
                || !list_unfinished_jobs(Some(directory)).is_ok_and(|jobs| jobs.is_empty());
            return Some(match signal.or(self.signal_relay.cancellation_signal) {
                Some(signal) => Ending::Interrupted(signal),
                None if self.outcome.is_some() || !is_running() => Ending::MissedJob,
                None => Ending::Finished(self.fallback_outcome.take().unwrap_or_else(|| {
                    Outcome::Misconfigured(
                        "the agents have ended before they could take the job over".into(),
                    )
                })),
            });
        };
        let job = self.job?;
        let timeout = signal.map_or(self.options.get_start_timeout(), |_| self.get_exit_timeout());
        if self.is_superseded
            || self.outcome.is_none()
                && wait_until_superseded(directory, job, launch_index, timeout)
        {
            let files = JournalFiles::new(directory, job, launch_index);
            let _ = self.stdout.send(PrinterInput::Suspend);
            predecessor::confirm_hand_over(directory, job, launch_index);
            predecessor::withdraw_spare_jobs(self.options, predecessor::Requester::ThisLaunch);
            self.write_event(Event::JobHandedOver);
            return Some(Ending::Superseded(job, files));
        }
        signal
            .filter(|_| self.signal_relay.is_detached && !self.has_outcome())
            .map(Ending::Detached)
    }

    fn describe_loss(&self) -> Outcome {
        let nodes = self.cluster.list_members(0);
        if nodes.is_empty() && self.has_agent_failed {
            return Outcome::Misconfigured(
                "the agents cannot start; their errors are above".into(),
            );
        }
        let cause = match self.is_job_unreachable {
            true => "no member of the job answers",
            false => "every node of the job has died",
        };
        Outcome::describe_loss(
            0,
            &nodes,
            self.options.get_layout().get_row_count(),
            cause,
            self.cluster.saved,
        )
    }
}
