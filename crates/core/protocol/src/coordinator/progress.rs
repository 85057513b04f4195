//! Says what a start or a recovery waits for.

use respare_types::Incarnation;

use super::Coordinator;
use crate::JobState;
use crate::message::RanksReport;
use crate::state::{Phase, Stripe};

impl Coordinator {
    /// Completes "waits for ..." with the earliest stage that some node has not completed.
    pub fn describe_pending_stage(&self, state: &JobState) -> Option<String> {
        let describe_stage = |stage: &str, nodes: Vec<Incarnation>| {
            (!nodes.is_empty()).then(|| format!("{stage} on {}", state.describe_nodes(nodes)))
        };
        if state.phase == Phase::Claiming {
            let is_pending = |&node: &Incarnation| {
                self.get_report(node).is_none_or(|report| report.output_token.is_none())
            };
            let nodes = state.members.keys().copied().filter(is_pending).collect();
            return describe_stage("the claim of the output directory", nodes);
        }
        // An outage has its own notice.
        if state.phase != Phase::Running
            || state.is_finished()
            || state.program_failure.is_some()
            || state.outage.is_some()
        {
            return None;
        }
        let list_workers_without = |is_complete: fn(&RanksReport) -> bool| {
            let reports = state.get_workers().zip(self.get_ranks_reports(state));
            let pending = reports
                .filter(|(_, ranks)| !ranks.is_some_and(|it| it.is_computing || is_complete(it)));
            pending.map(|(worker, _)| worker).collect()
        };
        let slots = state.stripes.iter().flat_map(Stripe::get_worker_slots);
        let rebuilding = slots.filter(|slot| slot.intact_since.is_none());
        describe_stage(
            "the rebuild of the saved state",
            rebuilding.flat_map(|it| it.holder).collect(),
        )
        .or_else(|| {
            let workers = list_workers_without(|ranks| ranks.is_connected);
            describe_stage("ranks to start and call MPI_Init or respare_init", workers)
        })
        .or_else(|| describe_stage("ranks to initialize", list_workers_without(|_| false)))
    }
}
