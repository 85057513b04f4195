//! The public summary of a job's state, as JSON and as a table.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use bytesize::ByteSize;
use respare_agent::inspection::HostDetails;
use respare_protocol::state::Phase;
use respare_types::event::{OutageCause, Role};
use respare_types::ranks::CheckpointMode;
use respare_types::{Epoch, Generation, NodeId, Step};
use serde::Serialize;

use super::connection::JobView;
use crate::table::{format_seconds, format_table};

#[derive(Serialize)]
pub struct Status {
    pub job: String,
    pub phase: &'static str,
    pub waiting: Option<WaitStatus>,
    pub generation: Generation,
    pub coordinator: Option<NodeId>,
    pub saved: Option<SavedStatus>,
    pub postponed: Option<PostponementStatus>,
    pub saved_epoch_count: u64,
    pub rollback_count: u32,
    pub fenced_node_count: usize,
    /// Of the fenced nodes, those that have left after a drain or a take-over.
    #[serde(skip)]
    drained_node_count: usize,
    pub spare_count: usize,
    pub interval_seconds: Option<f64>,
    pub stripes: Vec<StripeStatus>,
    pub nodes: Vec<NodeStatus>,
}

#[derive(Serialize)]
pub struct WaitStatus {
    pub cause: String,
    pub reason: String,
    pub elapsed_seconds: u64,
    /// The time until the job stops; `None` is no limit.
    pub remaining_seconds: Option<u64>,
}

impl WaitStatus {
    fn format_line(&self) -> String {
        let format_time = |seconds| humantime::format_duration(Duration::from_secs(seconds));
        let limit = self.remaining_seconds.map_or("no limit".to_owned(), |seconds| {
            format!("the job stops in {}", format_time(seconds))
        });
        format!("for {} ({} so far; {limit})", self.reason, format_time(self.elapsed_seconds))
    }
}

#[derive(Serialize)]
pub struct PostponementStatus {
    pub unsealed_bytes: u64,
    pub max_seconds: u64,
}

impl PostponementStatus {
    fn format_line(&self) -> String {
        let limit = humantime::format_duration(Duration::from_secs(self.max_seconds));
        format!("the next epoch waits for the end of a large write, for at most {limit}")
    }
}

#[derive(Serialize)]
pub struct SavedStatus {
    pub epoch: Epoch,
    pub step: Step,
    pub mode: CheckpointMode,
    pub state_bytes: u64,
    pub stall_seconds: f64,
    pub save_seconds: f64,
}

#[derive(Serialize)]
pub struct StripeStatus {
    pub stripe: usize,
    pub worker_count: u32,
    /// The further failures that the stripe survives now.
    pub tolerated_failure_count: usize,
    pub is_rebuilding: bool,
}

#[derive(Serialize)]
pub struct NodeStatus {
    pub node: NodeId,
    pub role: Role,
    pub stripe: Option<u32>,
    pub ranks: Vec<u32>,
    pub host: String,
    pub address: SocketAddr,
    pub slurm_job: Option<u32>,
    /// `None` if the node has not answered.
    pub available_memory_bytes: Option<u64>,
    pub failure_domain: Option<String>,
    pub is_voter: bool,
    pub is_draining: bool,
    pub outage: Option<OutageCause>,
}

impl Status {
    pub fn from_view(JobView { state, leader, wait, .. }: &JobView) -> Self {
        let layout = state.config.layout;
        let get_outage = |node| {
            state.outage.as_ref().filter(|it| it.nodes.contains(&node)).map(|outage| outage.cause)
        };
        let is_unreachable = |node| get_outage(node) == Some(OutageCause::UnreachableNodes);
        let stripes = state.stripes.iter().enumerate().map(|(index, stripe)| StripeStatus {
            stripe: index,
            worker_count: stripe.worker_count,
            tolerated_failure_count: stripe.count_tolerated_losses(is_unreachable),
            is_rebuilding: stripe.repair.is_some(),
        });
        let nodes = state.members.iter().map(|(&incarnation, member)| NodeStatus {
            node: member.node,
            role: member.role,
            stripe: member.stripe,
            ranks: state
                .get_worker_index(incarnation)
                .into_iter()
                .flat_map(|index| layout.get_worker_ranks(index))
                .collect(),
            host: member.host_name.clone(),
            address: member.peer.address,
            slurm_job: None,
            available_memory_bytes: None,
            failure_domain: member.domain.clone(),
            is_voter: state.voters.contains(&incarnation),
            is_draining: member.is_draining,
            outage: get_outage(incarnation),
        });
        let mut nodes: Vec<_> = nodes.collect();
        nodes.sort_by_key(|node| node.node);
        Self {
            job: state.job.to_string(),
            phase: match state.phase {
                Phase::Ended(_) => "ended",
                Phase::Running if wait.is_some() => "waiting",
                Phase::Running if state.is_finished() => "publishing",
                Phase::Running if state.recovery.is_none() => "running",
                Phase::Running if state.generation.0 > 0 => "recovering",
                _ => "starting",
            },
            waiting: wait.as_ref().map(|wait| WaitStatus {
                cause: wait.cause.clone(),
                reason: wait.reason.clone(),
                elapsed_seconds: wait.elapsed.as_secs(),
                remaining_seconds: wait.timeout.map(|it| it.saturating_sub(wait.elapsed).as_secs()),
            }),
            generation: state.generation,
            coordinator: leader
                .and_then(|leader| Some(state.members.get(&leader.incarnation)?.node)),
            saved: state.saved.map(|saved| SavedStatus {
                epoch: saved.epoch,
                step: saved.step,
                mode: saved.statistics.mode,
                state_bytes: saved.statistics.state_bytes,
                stall_seconds: saved.statistics.stall.as_secs_f64(),
                save_seconds: saved.statistics.save_time.as_secs_f64(),
            }),
            postponed: state.postponement.map(|postponement| PostponementStatus {
                unsealed_bytes: postponement.unsealed_bytes,
                max_seconds: postponement.max_wait.as_secs(),
            }),
            saved_epoch_count: state.counters.saved_epoch_count,
            rollback_count: state.counters.failure_count,
            fenced_node_count: state.fenced.len(),
            drained_node_count: state.fenced.values().filter(|&&is_drained| is_drained).count(),
            spare_count: state.get_available_spares().count(),
            interval_seconds: state
                .get_checkpoint_interval(state.run_time)
                .map(|interval| interval.as_secs_f64()),
            stripes: stripes.collect(),
            nodes,
        }
    }

    pub fn add_hosts(&mut self, hosts: &BTreeMap<NodeId, HostDetails>) {
        for node in &mut self.nodes {
            let details = hosts.get(&node.node);
            node.slurm_job = details.and_then(|details| details.slurm_job);
            node.available_memory_bytes = details.map(|details| details.available_memory_bytes);
        }
    }

    pub fn format_tables(&self) -> String {
        let format_option = |value: Option<String>| value.unwrap_or_else(|| "-".to_owned());
        let saved = self.saved.as_ref().map(|saved| {
            format!(
                "epoch {} at step {}: {} in {}, stall {}, {} mode",
                saved.epoch,
                saved.step,
                ByteSize(saved.state_bytes),
                format_seconds(saved.save_seconds),
                format_seconds(saved.stall_seconds),
                saved.mode
            )
        });
        let weakest = self.stripes.iter().min_by_key(|stripe| stripe.tolerated_failure_count);
        let protection = weakest.map(|stripe| {
            format!("every stripe survives {} more failures", stripe.tolerated_failure_count)
        });
        let summary = [
            ("Job", format!("{}, {}, generation {}", self.job, self.phase, self.generation)),
            ("Saved", format_option(saved)),
            ("Interval", format_option(self.interval_seconds.map(format_seconds))),
            ("Protection", format_option(protection)),
            ("Spares", self.spare_count.to_string()),
            (
                "Failures",
                format!(
                    "{} nodes fenced, {} rollbacks",
                    self.fenced_node_count - self.drained_node_count,
                    self.rollback_count
                ),
            ),
        ];
        let nodes = self.nodes.iter().map(|node| {
            let is_rebuilding =
                node.stripe.is_some_and(|stripe| self.stripes[stripe as usize].is_rebuilding);
            let outage = node.outage.map(|cause| match cause {
                OutageCause::UnreachableNodes => "UNREACHABLE",
                OutageCause::Network => "NO NETWORK",
                OutageCause::FileSystemErrors | OutageCause::UnresponsiveFileSystem => {
                    "NO FILE SYSTEM"
                }
            });
            let notes = [
                (outage.is_some(), outage.unwrap_or_default()),
                (self.coordinator == Some(node.node), "coordinator"),
                (node.is_voter, "voter"),
                (node.is_draining, "draining"),
                (is_rebuilding, "rebuilding"),
            ];
            vec![
                node.node.to_string(),
                node.role.to_string(),
                format_option(node.stripe.map(|stripe| stripe.to_string())),
                format_option(crate::events::format_rank_range(&node.ranks)),
                node.host.escape_debug().to_string(),
                node.address.to_string(),
                format_option(node.slurm_job.map(|id| id.to_string())),
                format_option(node.available_memory_bytes.map(|bytes| ByteSize(bytes).to_string())),
                format_option(
                    node.failure_domain.as_ref().map(|domain| domain.escape_debug().to_string()),
                ),
                notes
                    .iter()
                    .filter(|(applies, _)| *applies)
                    .map(|(_, note)| *note)
                    .collect::<Vec<_>>()
                    .join(", "),
            ]
        });
        let waiting = self.waiting.as_ref().map(|wait| ("Waiting", wait.format_line()));
        let postponed = self.postponed.as_ref().map(|it| ("Postponed", it.format_line()));
        let summary = summary
            .into_iter()
            .chain(waiting)
            .chain(postponed)
            .map(|(name, value)| vec![name.to_owned(), value]);
        let header = [
            "Node",
            "Role",
            "Stripe",
            "Ranks",
            "Host",
            "Address",
            "Slurm job",
            "Free memory",
            "Domain",
            "Notes",
        ];
        format!("{}\n\n{}", format_table(&[], summary), format_table(&header, nodes))
    }
}
