//! The entries that start and end an outage: a fault that no replacement cures, so that the job waits.

use std::collections::BTreeSet;
use std::time::Duration;

use respare_types::event::{Event, OutageCause};
use respare_types::{Generation, Incarnation};
use serde::{Deserialize, Serialize};

use super::{JobState, Member};

/// The most nodes that a description names.
const MAX_NAMED_NODE_COUNT: usize = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outage {
    pub cause: OutageCause,
    /// The affected nodes. Some may have been fenced since.
    pub nodes: BTreeSet<Incarnation>,
    /// The error of the file system on one of them.
    pub error: Option<String>,
    /// The log index of its start, which identifies it.
    pub start_index: u64,
    pub start_generation: Generation,
    /// `Counters::progress_count` at its start.
    pub start_progress_count: u64,
}

impl JobState {
    pub fn get_outage_cause(&self) -> Option<OutageCause> {
        self.outage.as_ref().map(|outage| outage.cause)
    }

    /// Returns whether the ranks have completed a restart during the current outage of a network.
    pub(crate) fn has_restarted_without_network(&self) -> bool {
        self.outage.as_ref().is_some_and(|outage| {
            outage.cause == OutageCause::Network
                && outage.start_generation != self.generation
                && self.recovery.is_none()
        })
    }

    /// Returns how long the current outage may last. A hard mount that does not answer also makes a
    /// plain run wait without a limit.
    pub fn get_outage_timeout(&self) -> Option<Duration> {
        let timeout = self.config.unrecoverable_timeout;
        match self.get_outage_cause()? {
            OutageCause::UnreachableNodes if self.is_awaiting_replacement() => None,
            OutageCause::UnreachableNodes | OutageCause::Network => Some(timeout),
            OutageCause::FileSystemErrors => {
                Some(timeout.saturating_sub(self.counters.file_system_wait_time))
            }
            OutageCause::UnresponsiveFileSystem => None,
        }
    }

    /// Returns the members that the current outage affects, in the order of their numbers.
    pub fn list_outage_members(&self) -> Vec<&Member> {
        let nodes = self.outage.iter().flat_map(|outage| &outage.nodes);
        let mut members = Vec::from_iter(nodes.filter_map(|node| self.members.get(node)));
        members.sort_by_key(|member| member.node);
        members
    }

    /// Names the first few members of `nodes` with their hosts.
    pub(crate) fn describe_nodes(&self, nodes: impl IntoIterator<Item = Incarnation>) -> String {
        let mut members =
            Vec::from_iter(nodes.into_iter().flat_map(|node| self.members.get(&node)));
        members.sort_by_key(|member| member.node);
        let named = members.iter().take(MAX_NAMED_NODE_COUNT);
        let named = named.map(|it| format!("node {} on {}", it.node, it.host_name.escape_debug()));
        let mut nodes = Vec::from_iter(named).join(", ");
        if members.len() > MAX_NAMED_NODE_COUNT {
            nodes += &format!(" and {} more", members.len() - MAX_NAMED_NODE_COUNT);
        }
        nodes
    }

    /// Completes "waiting for ...".
    pub fn describe_outage(&self) -> Option<String> {
        let nodes = self.describe_nodes(self.outage.as_ref()?.nodes.iter().copied());
        Some(match self.get_outage_cause()? {
            OutageCause::UnreachableNodes if self.is_awaiting_replacement() => {
                format!("a requested node, for up to --spare-timeout, to replace {nodes}")
            }
            OutageCause::UnreachableNodes => {
                format!("unreachable nodes that the parity cannot replace: {nodes}")
            }
            OutageCause::Network => format!("a network that is down for {nodes}"),
            OutageCause::FileSystemErrors => {
                let error = self.outage.as_ref()?.error.as_deref().unwrap_or_default();
                format!("the shared file system, which fails for {nodes}: {error}")
            }
            OutageCause::UnresponsiveFileSystem => {
                format!("the shared file system, which does not answer {nodes}")
            }
        })
    }

    pub(super) fn record_outage(
        &mut self,
        cause: OutageCause,
        nodes: &BTreeSet<Incarnation>,
        error: Option<String>,
        events: &mut Vec<Event>,
    ) {
        let outage = self.outage.get_or_insert(Outage {
            cause,
            nodes: BTreeSet::new(),
            error: None,
            start_index: self.index,
            start_generation: self.generation,
            start_progress_count: self.counters.progress_count,
        });
        assert_eq!(outage.cause, cause, "an outage ends before the next one starts");
        outage.nodes.clone_from(nodes);
        outage.error = error;
        events.push(Event::OutageDetected {
            cause,
            nodes: self.list_outage_members().iter().map(|member| member.node).collect(),
            reason: self.describe_outage().expect("the outage is recorded"),
            timeout_seconds: self.get_outage_timeout().map(|timeout| timeout.as_secs_f64()),
        });
        if cause.has_disturbed_ranks() {
            self.abort_epoch("an outage has disturbed the ranks", events);
        }
    }

    pub(super) fn end_outage(
        &mut self,
        rolls_back: bool,
        duration: Duration,
        events: &mut Vec<Event>,
    ) {
        let Some(Outage { cause, .. }) = self.outage.take() else { return };
        events.push(Event::OutageEnded { cause });
        if cause == OutageCause::FileSystemErrors {
            self.counters.file_system_wait_time += duration;
        }
        if rolls_back && !self.is_finished() {
            self.counters.interruption_count += 1;
            self.counters.failure_count += 1;
            self.roll_back(events);
        }
    }
}
