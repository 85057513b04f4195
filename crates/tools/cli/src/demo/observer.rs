//! Follows a job's events, kills its nodes and prints the stages of each recovery.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use respare_job_control::{
    Cluster, Event, EventRecord, Job, JobResult, NodeId, Role, Signal, poll_until,
};

use crate::events::describe_event;

/// The limit for each recovery, and for the rest of the run.
const TIMEOUT: Duration = Duration::from_secs(180);

pub struct Observer<'a> {
    job: Job,
    is_interrupted: &'a AtomicBool,
    handled_event_count: usize,
    /// The Unix time of the latest kill.
    kill_time: Option<f64>,
    /// Killed nodes that the coordinator has not fenced yet.
    unfenced_nodes: BTreeSet<NodeId>,
    is_degraded: bool,
    /// Whether an epoch after step 0 has been saved with full redundancy since the latest failure.
    is_protected: bool,
}

impl<'a> Observer<'a> {
    pub fn new(job: Job, is_interrupted: &'a AtomicBool) -> Self {
        Self {
            job,
            is_interrupted,
            handled_event_count: 0,
            kill_time: None,
            unfenced_nodes: BTreeSet::new(),
            is_degraded: false,
            is_protected: false,
        }
    }

    pub fn get_cluster(&self) -> &Cluster {
        self.job.get_cluster()
    }

    /// Sends SIGKILL to the agents and ranks of `nodes`.
    pub fn kill_nodes(&mut self, nodes: &[NodeId]) -> Result<()> {
        let time = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs_f64();
        (self.kill_time, self.is_protected) = (Some(time), false);
        self.unfenced_nodes.extend(nodes);
        self.job.signal_nodes(nodes, Signal::KILL)?;
        for node in nodes {
            let state = &self.get_cluster().nodes[node];
            let role = match state.ranks.first() {
                Some(rank) => format!("the worker of rank {rank}"),
                None => format!("a {} node", state.role.unwrap_or(Role::Spare)),
            };
            self.print_line(time, &format!("SIGKILL to node {node}, {role}"));
        }
        Ok(())
    }

    /// Returns false if the job exits first.
    pub fn wait_until_protected(&mut self) -> Result<bool> {
        self.wait_until(|observer| observer.is_protected)
    }

    pub fn wait_for_exit(mut self) -> Result<JobResult> {
        self.wait_until(|_| false)?;
        self.job.wait(TIMEOUT)
    }

    fn wait_until(&mut self, is_done: fn(&Self) -> bool) -> Result<bool> {
        let outcome = poll_until(TIMEOUT, || {
            ensure!(!self.is_interrupted.load(Ordering::Relaxed), "interrupted");
            let has_exited = self.job.get_session().get_exit_status()?.is_some();
            let records = self.job.read_events()?[self.handled_event_count..].to_vec();
            self.handled_event_count += records.len();
            records.iter().for_each(|record| self.handle_event(record));
            Ok((has_exited || is_done(self)).then_some(!has_exited))
        })?;
        outcome.with_context(|| format!("timeout after {TIMEOUT:?}:\n{}", self.job.read_stderr()))
    }

    fn handle_event(&mut self, record: &EventRecord) {
        let is_shown = match &record.event {
            Event::NodeFenced { node, .. } => {
                self.unfenced_nodes.remove(node);
                (self.is_degraded, self.is_protected) = (true, false);
                true
            }
            Event::RedundancyRestored { .. } => {
                self.is_degraded = false;
                true
            }
            Event::EpochSaved { step, .. } => {
                let is_protected =
                    step.0 > 0 && !self.is_degraded && self.unfenced_nodes.is_empty();
                !std::mem::replace(&mut self.is_protected, is_protected) && is_protected
            }
            Event::JobFinished { .. } => false,
            _ => self.kill_time.is_some(),
        };
        if is_shown && let Some(text) = describe_event(&record.event, &Default::default()) {
            self.print_line(record.time, &text);
        }
    }

    fn print_line(&self, time: f64, text: &str) {
        match self.kill_time {
            Some(kill_time) => println!("  {:5.0} ms  {text}", (time - kill_time).max(0.0) * 1e3),
            None => println!("  {text}"),
        }
    }
}
