//! `--spares-on-demand`: drains the nodes that Slurm has set to `DRAIN`, and those of a spare job that
//! ends before the main job.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use respare_agent::admin::{AdminRequest, AdminResponse, send_request};
use respare_net::Secret;
use respare_protocol::JobState;
use respare_types::{Incarnation, NodeId};

use crate::SlurmStep;
use crate::command::run_slurm_command;
use crate::lifetime::{compute_default_margin, query_remaining_time, read_owner};
use crate::shared_file::{get_slurm_directory, read_value};

/// In failure timeouts. Only the job's leader queries Slurm.
const QUERY_INTERVAL_FACTOR: u32 = 15;

pub struct DepartureWatcher {
    pub output_directory: PathBuf,
    pub stop_margin: Option<Duration>,
    pub failure_timeout: Duration,
    pub secret: Secret,
    pub address: SocketAddr,
}

/// The Slurm job and the node name of each agent that has been looked up.
type SlurmNodes = BTreeMap<Incarnation, (u32, String)>;

/// Returns the `departing` nodes to drain now. Departing spares are first, or they could get the roles of
/// the others. The job keeps them all while it has no spare that stays.
fn choose_nodes(departing: &BTreeSet<NodeId>, spares: &BTreeSet<NodeId>) -> Vec<NodeId> {
    let staying_count = spares.difference(departing).count();
    let departing_spares = departing.intersection(spares).filter(|_| staying_count > 0);
    departing_spares.chain(departing.difference(spares).take(staying_count)).copied().collect()
}

impl DepartureWatcher {
    fn get_agent_path(&self, address: SocketAddr) -> PathBuf {
        get_slurm_directory(&self.output_directory).join(format!("agent-{address}"))
    }

    fn read_slurm_node(&self, address: SocketAddr) -> Option<(u32, String)> {
        let text = read_value(&self.get_agent_path(address)).ok()?;
        let (slurm_job_id, node_name) = text.strip_suffix('\n')?.split_once(' ')?;
        Some((slurm_job_id.parse().ok()?, node_name.into()))
    }

    /// Records the node of this agent's `step`, and then acts whenever this agent is the leader.
    pub fn watch_nodes(self, step: &SlurmStep) -> anyhow::Result<()> {
        let path = self.get_agent_path(self.address);
        std::fs::write(&path, format!("{} {}\n", step.job_id, step.node_name))
            .with_context(|| format!("cannot write {}", path.display()))?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let send = |request| runtime.block_on(send_request(&self.secret, self.address, request));
        let mut nodes = SlurmNodes::new();
        loop {
            let mut is_draining = false;
            if let Ok(AdminResponse { state: Some(state), leader: Some(leader), .. }) =
                send(AdminRequest::Status)
                && leader.address == self.address
            {
                is_draining = state.members.values().any(|member| member.is_draining);
                let result = if is_draining {
                    Ok(Vec::new())
                } else {
                    self.find_departing_nodes(&state, &mut nodes)
                };
                match result {
                    // The next round repeats a request that is lost.
                    Ok(departing) => {
                        departing.into_iter().for_each(|node| _ = send(AdminRequest::Drain(node)))
                    }
                    Err(error) => {
                        tracing::warn!("cannot read the states of the job's nodes: {error:#}")
                    }
                }
            }
            std::thread::sleep(
                self.failure_timeout * if is_draining { 1 } else { QUERY_INTERVAL_FACTOR },
            );
        }
    }

    fn find_departing_nodes(
        &self,
        state: &JobState,
        nodes: &mut SlurmNodes,
    ) -> anyhow::Result<Vec<NodeId>> {
        // Without parity, no drain is possible.
        if state.config.layout.parity_count == 0 {
            return Ok(Vec::new());
        }
        nodes.retain(|incarnation, _| state.members.contains_key(incarnation));
        for (&incarnation, member) in &state.members {
            if !nodes.contains_key(&incarnation) {
                nodes.extend(
                    self.read_slurm_node(member.peer.address).map(|node| (incarnation, node)),
                );
            }
        }
        let slurm_job_ids = nodes.values().map(|&(slurm_job_id, _)| slurm_job_id).collect();
        let ending_job_ids = self.select_ending_jobs(state, slurm_job_ids)?;
        let arguments = ["--all", "--noheader", "--Node", "--states=drain", "--format=%N"];
        let drained_names = run_slurm_command("sinfo", &arguments)?;
        let drained_names = BTreeSet::from_iter(drained_names.split_whitespace());
        let departing = nodes.iter().filter(|&(&node, (slurm_job_id, name))| {
            !state.is_incoming(node)
                && (ending_job_ids.contains(slurm_job_id) || drained_names.contains(name.as_str()))
        });
        Ok(choose_nodes(
            &departing.map(|(incarnation, _)| state.members[incarnation].node).collect(),
            &state.get_available_spares().map(|member| member.node).collect(),
        ))
    }

    /// Returns those of `slurm_job_ids` that end before the main job, and will soon reach their stop margin.
    fn select_ending_jobs(
        &self,
        state: &JobState,
        mut slurm_job_ids: BTreeSet<u32>,
    ) -> anyhow::Result<BTreeSet<u32>> {
        let Some((main_job_id, _)) = read_owner(&self.output_directory, state.job) else {
            return Ok(BTreeSet::new());
        };
        slurm_job_ids.remove(&main_job_id);
        if slurm_job_ids.is_empty() {
            return Ok(slurm_job_ids);
        }
        let main_remaining =
            query_remaining_time(main_job_id)?.map_or(Duration::MAX, |(remaining, _)| remaining);
        let query_interval = self.failure_timeout * QUERY_INTERVAL_FACTOR;
        // A job that cannot be queried has ended, and the loss of its nodes is handled as a failure.
        slurm_job_ids.retain(|&id| {
            query_remaining_time(id).ok().flatten().is_some_and(|(remaining, limit)| {
                let margin = self.stop_margin.unwrap_or(compute_default_margin(limit));
                remaining + query_interval < main_remaining
                    && remaining < 2 * margin + query_interval
            })
        });
        Ok(slurm_job_ids)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drain_needs_a_spare_that_stays_and_removes_departing_spares_first() {
        let choose = |departing: &[u32], spares: &[u32]| {
            let [departing, spares] =
                [departing, spares].map(|ids| ids.iter().copied().map(NodeId).collect());
            Vec::from_iter(choose_nodes(&departing, &spares).iter().map(|node| node.0))
        };
        assert!(choose(&[], &[5]).is_empty());
        assert!(choose(&[1], &[]).is_empty());
        assert!(choose(&[1, 5], &[5]).is_empty());
        assert_eq!(choose(&[1, 5], &[5, 6]), [5, 1]);
        assert_eq!(choose(&[1, 2, 3], &[6, 7]), [1, 2]);
    }
}
