//! What a member does for the coordinator besides holding a shard: it requests spares, checks its
//! mount and measures its own speed.

use std::collections::BTreeMap;

use respare_types::Epoch;

use super::{Action, Context, SpeedProbe};
use crate::JobState;
use crate::message::{Queries, Speed};
use crate::state::Stripe;

/// With two peers, one slow peer does not make this node look slow.
const PROBED_PEER_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct Services {
    /// The open requests whose command this node has started, each with its error.
    spare_requests: BTreeMap<u32, Option<String>>,
    last_speed_probe: Option<(u64, u32)>,
    pub speed: Option<((u64, u32), Speed)>,
    requested_mount_check: Option<Epoch>,
    pub mount_check: Option<Epoch>,
}

impl Services {
    pub fn issue_commands<S>(
        &mut self,
        context: &mut Context<S>,
        state: &JobState,
        queries: Queries,
    ) {
        let own = context.get_incarnation();
        self.spare_requests.retain(|request, _| state.spare_requests.contains_key(request));
        for (&request, &requester) in &state.spare_requests {
            if requester == own && !self.spare_requests.contains_key(&request) {
                self.spare_requests.insert(request, None);
                context.push_action(Action::RequestSpare { job: state.job, request });
            }
        }
        if queries.mount_check > self.requested_mount_check
            && let Some((epoch, _)) = queries.mount_check.zip(state.get_worker_index(own))
        {
            self.requested_mount_check = Some(epoch);
            context.push_action(Action::CheckMount(epoch));
        }
        if queries.speed_probe > self.last_speed_probe
            && let Some((id, timeout)) =
                queries.speed_probe.zip(state.config.get_speed_probe_timeout())
        {
            self.last_speed_probe = Some(id);
            let holders = Vec::from_iter(state.stripes.iter().flat_map(Stripe::get_holders));
            let Some(index) = holders.iter().position(|&holder| holder == own) else { return };
            // The peers change with each round, and every node serves as many as it asks.
            let others = holders[index + 1..].iter().chain(&holders[..index]).cycle();
            let other_count = holders.len() - 1;
            let peers = others.skip((id.1 as usize * PROBED_PEER_COUNT) % other_count.max(1));
            let peers = peers.take(PROBED_PEER_COUNT.min(other_count));
            let peers = peers.map(|peer| state.members[peer].peer).collect();
            context.push_action(Action::MeasureSpeed(SpeedProbe { id, peers, timeout }));
        }
    }

    pub fn record_failed_request(&mut self, request: u32, reason: String) {
        self.spare_requests.entry(request).and_modify(|error| *error = Some(reason));
    }

    pub fn list_failed_requests(&self) -> Vec<(u32, String)> {
        let requests = self.spare_requests.iter();
        requests.filter_map(|(&request, error)| Some((request, error.clone()?))).collect()
    }
}
