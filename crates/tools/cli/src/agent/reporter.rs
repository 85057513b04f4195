//! Where `respare agent` sends its events and its stdout.

use crate::events::{EventWriter, create_job_record};
use crate::link::{AgentMessage, LauncherLink};
use crate::message_spool::get_spool_directory;
use crate::stdin::Spool;
use crate::stdout_writer::StdoutWriter;
use crate::take_over::{write_launcher_address, write_until_success};
use anyhow::Context;
use respare_agent::Reporter;
use respare_publisher::{StdoutUpdate, check_output_directory, get_staged_logs_path};
use respare_slurm::{SlurmStep, lifetime};
use respare_types::event::{Event, EventRecord, Outcome};
use respare_types::{JobId, LaunchId, NodeId};
use std::io::ErrorKind;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

/// Writes this node's events to the log, and the published stdout of its ranks to stdout, unless the
/// job's launcher takes them.
pub struct DirectReporter {
    pub link: Option<LauncherLink>,
    /// `None` with a link, and after an error.
    pub stdout: Mutex<Option<StdoutWriter>>,
    /// How long a write to stdout waits for space or for its file system.
    pub stdout_timeout: Duration,
    pub has_stdout_failed: AtomicBool,
    pub own_ip: IpAddr,
    pub events: Mutex<EventWriter>,
    pub host_name: String,
    pub command: Vec<std::ffi::OsString>,
    pub output_directory: PathBuf,
    pub allow_continuation: bool,
    /// Whether this agent is among those that start the job together, or take it over.
    pub is_part_of_launch: bool,
    pub has_run_id: bool,
    /// The step of this agent, if it is part of a launch.
    pub owner_step: Option<SlurmStep>,
    /// Present with `--take-over`.
    pub launch: Option<LaunchId>,
    pub generated_secret: Option<Vec<u8>>,
    /// `None` if this agent has its stdin from the output directory.
    pub stdin: Option<Spool>,
    pub job: OnceLock<JobId>,
    pub node: OnceLock<NodeId>,
    /// Only the coordinator reports the end of the job.
    pub has_reported_end: AtomicBool,
}

impl DirectReporter {
    pub fn send_to_launcher(&self, message: &AgentMessage) -> bool {
        self.link.as_ref().is_some_and(|link| link.send_message(message))
    }

    /// The agent cannot know whether the job continues, so it reports only on its own node.
    pub fn report_interruption(&self, signal: i32) {
        if let Some(&node) = self.node.get() {
            let event = Outcome::describe_interruption(signal).to_agent_event(node);
            self.report_event(EventRecord::create_now(event, None));
        }
    }

    fn record_launch(&self, job: JobId, launch_index: usize) {
        if !self.is_part_of_launch {
            return;
        }
        let (step, directory) = (self.owner_step.clone(), self.output_directory.clone());
        let mut address = self.link.as_ref().map(|link| link.address);
        // The launcher is then on this host, and listens on every interface.
        address.iter_mut().filter(|it| it.ip().is_loopback()).for_each(|it| it.set_ip(self.own_ip));
        write_until_success(move || {
            step.iter()
                .try_for_each(|it| lifetime::record_owner(&directory, job, launch_index, it))?;
            address.map_or(Ok(()), |it| write_launcher_address(&directory, job, launch_index, it))
        });
    }

    pub fn print_unpublished_path(&self) {
        let logs = self.job.get().map(|&job| get_staged_logs_path(&self.output_directory, job));
        if let Some(logs) = logs.filter(|logs| logs.exists()) {
            crate::console::print_diagnostic(&format!(
                "the ranks' unpublished stdout is in {}",
                logs.display()
            ));
        }
    }
}

impl Reporter for DirectReporter {
    fn report_event(&self, record: EventRecord) {
        // A group that never got the output directory must not write into the log of the job that has it.
        if self.job.get().is_none()
            && matches!(record.event, Event::JobFinished { .. })
            && check_output_directory(&self.output_directory, self.allow_continuation).is_err()
        {
            return;
        }
        if let Event::NodeStarted { node, .. } = record.event {
            let _ = self.node.set(node);
            let event = Event::HostIdentified { node, host: self.host_name.clone() };
            self.report_event(EventRecord::create_now(event, None));
        }
        self.has_reported_end
            .fetch_or(matches!(record.event, Event::JobFinished { .. }), Ordering::Relaxed);
        let is_delivered = self.send_to_launcher(&AgentMessage::from_event(&record));
        if let Some(&job) = self.job.get()
            && (self.has_run_id || self.link.is_some() && !is_delivered)
        {
            crate::run::record_stop_request(&self.output_directory, job, &record.event);
        }
        if !is_delivered {
            let mut events = self.events.lock().expect("no writer panics");
            // A launcher that is only late prints the event to the same stderr.
            match self.is_part_of_launch
                && self.link.as_ref().is_some_and(|it| !it.is_launcher_gone())
            {
                true => events.log_event(&record),
                false => events.write_event(&record),
            }
        }
    }

    fn report_stdout(&self, update: StdoutUpdate) {
        // Without the launcher, stdout can lead to its dead host.
        if let Some(link) = &self.link {
            link.send_message(&AgentMessage::Stdout(update));
            return;
        }
        let text = Vec::from_iter(update.chunks.into_iter().flat_map(|chunk| chunk.bytes));
        let stdout = &mut *self.stdout.lock().expect("no writer panics");
        let Some(writer) = stdout.as_mut().filter(|_| !text.is_empty()) else { return };
        let started_at = Instant::now();
        if let Err(error) = writer.write_text(&text, || started_at.elapsed() < self.stdout_timeout)
        {
            // Later text would hide the gap. A reader that has left has seen enough, as `head` has.
            *stdout = None;
            if error.kind() != ErrorKind::BrokenPipe {
                self.has_stdout_failed.store(true, Ordering::Relaxed);
                crate::console::print_diagnostic(&format!(
                    "WARNING: cannot write to stdout: {error}; the output directory has the ranks' logs"
                ));
            }
        }
    }

    fn report_final_outcome(&self, outcome: &Outcome) {
        let message = AgentMessage::FinalOutcome(outcome.clone());
        self.link.iter().for_each(|link| drop(link.queue_message(&message)));
    }

    fn report_take_over(&self, job: JobId, launch_index: usize) {
        self.record_launch(job, launch_index);
        let launch = self.launch.expect("only an agent with --launch takes a job over");
        self.send_to_launcher(&AgentMessage::TookOver(launch, launch_index));
    }

    fn report_claim(&self, job: JobId) {
        let directory = &self.output_directory;
        self.link.iter().for_each(|link| link.open_spool(&get_spool_directory(directory, job)));
        if self.job.set(job).is_ok() && !self.send_to_launcher(&AgentMessage::Claimed(job)) {
            self.report_event(create_job_record(job, &self.command));
        }
        if self.launch.is_none() {
            self.record_launch(job, 0);
        }
        if let Some(stdin) = &self.stdin {
            warn_on_error(stdin.save_for_joining_agents(directory).context("cannot save stdin"));
        }
        if let Some(secret) = &self.generated_secret {
            warn_on_error(crate::secret::write_private_file(
                &crate::secret::get_secret_path(directory),
                secret,
            ));
        }
    }
}

pub fn warn_on_error(result: anyhow::Result<()>) {
    result.unwrap_or_else(|error| tracing::warn!("{error:#}"));
}
