//! Writes events to the event log, and the important ones as progress lines to stderr.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use bytesize::ByteSize;
use respare_publisher::error::{is_disk_full, is_outage_error};
use respare_publisher::nfs::is_on_nfs;
use respare_publisher::shared_log::append_exclusively;
use respare_types::event::{Event, EventRecord, Role};
use respare_types::{Epoch, JobId, NodeId};

use crate::run::JobHistory;

/// Saved epochs are shown at most this often.
const EPOCH_PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
const MAX_BACKLOG_BYTES: usize = 16 << 20;

pub struct EventWriter {
    file: Option<File>,
    /// That of `file`, if other NFS clients may append to it.
    shared_path: Option<PathBuf>,
    /// The lines that an outage of the file system has kept from `file`.
    backlog: Vec<u8>,
    started_at: Instant,
    epoch_shown_at: Option<Instant>,
    /// Whether the initial roles, which are not shown, have been assigned.
    has_started: bool,
    /// The last epoch whose `epoch_saved` event was written.
    pub saved_epoch: Option<Epoch>,
    /// Present while more events are about to follow.
    deferred_lines: Option<String>,
    hosts: BTreeMap<NodeId, String>,
    /// Present in `respare run`, which gets all events of its job.
    pub history: Option<JobHistory>,
}

impl EventWriter {
    /// Opens a log that the agents of a job can share.
    pub fn open_shared(path: Option<&Path>) -> anyhow::Result<Self> {
        let writer = Self::open(path)?;
        let shared_path = path.and_then(|path| path.canonicalize().ok());
        Ok(Self {
            shared_path: shared_path.filter(|path| path.is_file() && is_on_nfs(path)),
            ..writer
        })
    }

    /// Opens the log for appending.
    pub fn open(path: Option<&Path>) -> anyhow::Result<Self> {
        let open_file = |path: &Path| {
            path.parent()
                .map_or(Ok(()), std::fs::create_dir_all)
                .and_then(|()| File::options().create(true).append(true).open(path))
                .with_context(|| format!("cannot open --events {}", path.display()))
        };
        let file = path.map(open_file).transpose()?;
        Ok(Self {
            file,
            shared_path: None,
            backlog: Vec::new(),
            started_at: Instant::now(),
            epoch_shown_at: None,
            has_started: false,
            saved_epoch: None,
            deferred_lines: None,
            hosts: BTreeMap::new(),
            history: None,
        })
    }

    /// Removes the events of an earlier job.
    pub fn truncate_log(&self) -> anyhow::Result<()> {
        match &self.file {
            Some(file) if file.metadata()?.is_file() => Ok(file.set_len(0)?),
            _ => Ok(()),
        }
    }

    /// While `has_more_events`, the lines of a log on NFS are collected, since each append takes a lock.
    pub fn set_deferring(&mut self, has_more_events: bool) {
        if has_more_events && self.shared_path.is_some() {
            self.deferred_lines.get_or_insert_default();
        } else if let Some(lines) = self.deferred_lines.take().filter(|lines| !lines.is_empty()) {
            self.append_line(&lines);
        }
    }

    pub fn write_event(&mut self, record: &EventRecord) {
        self.log_event(record);
        self.print_progress(&record.event);
    }

    /// Like [`Self::write_event`], without the progress line.
    pub fn log_event(&mut self, record: &EventRecord) {
        match &record.event {
            Event::EpochSaved { epoch, .. } => {
                self.saved_epoch = self.saved_epoch.max(Some(*epoch))
            }
            Event::HostIdentified { node, host } => _ = self.hosts.insert(*node, host.clone()),
            _ => {}
        }
        self.history.iter_mut().for_each(|history| history.add_record(record));
        let line = serde_json::to_string(record).expect("an event is serializable") + "\n";
        match &mut self.deferred_lines {
            Some(lines) => *lines += &line,
            None => self.append_line(&line),
        }
    }

    fn print_progress(&mut self, event: &Event) {
        if self.update_visibility(event)
            && let Some(mut progress) = describe_event(event, &self.hosts)
        {
            if let (Event::JobFinished { .. }, Some(history)) = (event, &mut self.history) {
                progress.extend(history.describe_failures().map(|text| format!("; {text}")));
            }
            crate::console::print_diagnostic(&format!(
                "[{:7.2} s] {progress}",
                self.started_at.elapsed().as_secs_f64()
            ));
        }
    }

    fn append_line(&mut self, line: &str) {
        let Some(file) = &mut self.file else { return };
        self.backlog.extend(line.as_bytes());
        let result = match &self.shared_path {
            Some(path) => append_exclusively(file, path, &self.backlog),
            None => write_backlog(file, &mut self.backlog),
        };
        match result {
            Ok(()) => self.backlog.clear(),
            Err(error)
                if (is_outage_error(&error) || is_disk_full(error.kind()))
                    && self.backlog.len() < MAX_BACKLOG_BYTES => {}
            Err(error) => {
                crate::console::print_diagnostic(&format!(
                    "the event log ends here, and the job continues: {error}"
                ));
                self.file = None;
            }
        }
    }

    /// Returns whether `event` is shown, given the events before it.
    fn update_visibility(&mut self, event: &Event) -> bool {
        self.has_started |= follows_initial_roles(event);
        match event {
            Event::EpochSaved { .. } => {
                self.epoch_shown_at.take_if(|time| time.elapsed() >= EPOCH_PROGRESS_INTERVAL);
                let is_due = self.epoch_shown_at.is_none();
                self.epoch_shown_at.get_or_insert_with(Instant::now);
                is_due
            }
            Event::CoordinatorElected { .. } | Event::RoleAssigned { .. } => self.has_started,
            _ => true,
        }
    }
}

/// Removes from `backlog` what it has written, which a full disk can end within a line.
fn write_backlog(file: &mut File, backlog: &mut Vec<u8>) -> std::io::Result<()> {
    while !backlog.is_empty() {
        match file.write(backlog) {
            Ok(0) => return Err(ErrorKind::WriteZero.into()),
            Ok(count) => _ = backlog.drain(..count),
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

pub fn create_job_record(job: JobId, command: &[OsString]) -> EventRecord {
    let event = Event::JobIdentified {
        job: job.to_string(),
        command: command.iter().map(|word| word.to_string_lossy().into_owned()).collect(),
        slurm_job: respare_slurm::read_job_id(),
    };
    EventRecord::create_now(event, None)
}

/// Returns whether `event` shows that the initial roles have been announced.
pub fn follows_initial_roles(event: &Event) -> bool {
    matches!(event, Event::VotersChanged { .. } | Event::NodeFenced { .. } | Event::JobStarted)
}

/// Returns consecutive `ranks` as `4-7`, or `None` if there are none.
pub fn format_rank_range(ranks: &[impl std::fmt::Display]) -> Option<String> {
    match ranks {
        [] => None,
        [rank] => Some(rank.to_string()),
        [first, .., last] => Some(format!("{first}-{last}")),
    }
}

/// Returns the progress line of `event`, if it has one.
pub fn describe_event(event: &Event, hosts: &BTreeMap<NodeId, String>) -> Option<String> {
    let name_node = |node: &NodeId| match hosts.get(node) {
        Some(host) => format!("node {node} on {host}"),
        None => format!("node {node}"),
    };
    Some(match event {
        Event::JobStarted => "all ranks are computing".to_owned(),
        Event::EpochSaved {
            epoch, step, state_bytes, stall_seconds, save_seconds, mode, ..
        } => {
            format!(
                "saved epoch {epoch} at step {step}: {} in {save_seconds:.3} s, stall {stall_seconds:.3} s, {mode} mode",
                ByteSize(*state_bytes)
            )
        }
        Event::NoWorkSaved => "WARNING: the program has ended before any checkpoint saved its work; a failure would have started it again".to_owned(),
        Event::SignalForwarded { signal } => {
            format!("sending {} to the ranks", crate::signals::format_signal(*signal))
        }
        Event::CoordinatorElected { node } => {
            format!("{} is the coordinator", name_node(node))
        }
        Event::RoleAssigned { node, role, stripe, ranks } => {
            match (format_rank_range(ranks), stripe) {
                (Some(range), _) if ranks.len() == 1 => {
                    format!("{} takes over rank {range}", name_node(node))
                }
                (Some(range), _) => format!("{} takes over ranks {range}", name_node(node)),
                (None, Some(stripe)) => {
                    format!("{} becomes a {role} node of stripe {stripe}", name_node(node))
                }
                (None, None) if *role == Role::Voter => format!("{} now only votes", name_node(node)),
                (None, None) => format!("{} joined as a spare", name_node(node)),
            }
        }
        Event::NodeFenced { node, reason } => format!("{} is fenced: {reason}", name_node(node)),
        Event::ShardLost { node, stripe } => {
            format!("{} lost its shard of stripe {stripe}; rebuilding it", name_node(node))
        }
        Event::RankLost { rank, reason } => format!("rank {rank} {reason}"),
        Event::RecoveryStarted { generation, epoch: Some(epoch), step: Some(step) } => {
            format!("generation {generation} resumes from epoch {epoch}, step {step}")
        }
        Event::RecoveryStarted { generation, .. } => {
            format!("generation {generation} starts from the beginning")
        }
        Event::RecoveryCompleted { rebuild_seconds, .. } => {
            format!("recovered: all ranks are computing (rebuild {rebuild_seconds:.3} s)")
        }
        Event::RedundancyRestored { stripe } => {
            format!("stripe {stripe} has full redundancy again")
        }
        Event::ProtectionReduced { stripe, reason } => {
            format!("WARNING: stripe {stripe} has reduced protection: {reason}")
        }
        Event::SpareRequested { request } => format!("requesting a spare (request {request})"),
        Event::SpareRequestFailed { request, reason } => {
            format!("WARNING: request {request} for a spare has failed: {reason}")
        }
        Event::SlowNodeDetected { node, reason } => format!("draining {}: {reason}", name_node(node)),
        Event::OutageDetected { reason, timeout_seconds, .. } => {
            let limit = timeout_seconds.map(|seconds| format!("; the job stops if this outage lasts {seconds} s"));
            format!("WARNING: waiting for {reason}{}", limit.unwrap_or_default())
        }
        Event::HandoverCancelled { reason } => format!("the handover is cancelled: {reason}"),
        Event::JobTakenOver { copy_seconds } => format!("this command has taken the job over (copy {copy_seconds:.3} s)"),
        Event::FinishCommandEnded { exit_status } if *exit_status != 0 => format!("WARNING: --on-finish has failed with status {exit_status}"),
        Event::OutageEnded { .. } => "the outage has ended".to_owned(),
        Event::AgentStopped { node, status, .. } => {
            format!("{} stopped on its own: {status}", name_node(node))
        }
        Event::JobFinished { status, .. } => format!("job finished: {status}"),
        _ => return None,
    })
}
