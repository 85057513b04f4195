//! Finds broken links between live nodes. Nothing is probed while ranks and transfers progress.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use respare_types::Incarnation;

use super::PeriodicTimer;
use crate::JobState;
use crate::prober::Prober;

/// The probes that start per heartbeat interval.
const PROBE_BATCH_SIZE: usize = 4;
/// The workers outside the stripe that one round probes. An MPI program can wait on any of them.
const SWEEP_SIZE: usize = 8;

#[derive(Default)]
pub(super) struct LinkMonitor {
    timer: PeriodicTimer,
    queue: VecDeque<Incarnation>,
    /// Nodes that were probed and have not answered yet.
    pending: BTreeSet<Incarnation>,
    sweep_offset: usize,
}

/// What makes no progress on this node.
pub(super) struct Stall<'a> {
    /// Whether the transfer still delivers payload. It then fills the queues, which drop pings on healthy
    /// links too. A broken link stops the whole pipeline, or delays the probes until its end.
    pub is_payload_moving: bool,
    pub is_transfer_stalled: bool,
    /// The other node of the last copy for a handover.
    pub copy_peer: Option<Incarnation>,
    /// If ranks are stalled, the workers with which they are known to communicate.
    pub rank_peers: Option<&'a [u32]>,
}

impl LinkMonitor {
    /// Probes further nodes during a stall, and returns those that do not answer.
    pub fn find_unreachable(
        &mut self,
        state: &JobState,
        own: Incarnation,
        stall: Stall,
        prober: &mut Prober,
        now: Duration,
    ) -> Vec<Incarnation> {
        self.pending
            .retain(|&node| state.members.contains_key(&node) && !prober.has_answered(node));
        if stall.is_payload_moving {
            self.queue.clear();
            self.pending.clear();
        } else if !stall.is_transfer_stalled && stall.rank_peers.is_none() {
            self.queue.clear();
        } else if self.timer.take_due(now, state.config.get_heartbeat_interval()) {
            if self.queue.is_empty() {
                self.plan_round(state, own, stall.rank_peers);
                self.queue.extend(stall.copy_peer);
            }
            for node in self.queue.drain(..self.queue.len().min(PROBE_BATCH_SIZE)) {
                if node != own && state.members.contains_key(&node) && self.pending.insert(node) {
                    prober.require_answer(node);
                }
            }
        }
        self.pending.iter().for_each(|node| prober.watch_link(state.members[node].peer, now));
        let is_silent =
            |&node: &Incarnation| prober.get_silence(node, now) >= state.config.failure_timeout;
        self.pending.iter().copied().filter(is_silent).collect()
    }

    fn plan_round(&mut self, state: &JobState, own: Incarnation, rank_peers: Option<&[u32]>) {
        let mut nodes: BTreeSet<_> =
            state.get_stripe_of(own).into_iter().flat_map(|stripe| stripe.get_holders()).collect();
        if let Some(rank_peers) = rank_peers {
            let workers: Vec<Incarnation> = state.get_workers().collect();
            nodes.extend(rank_peers.iter().filter_map(|&index| workers.get(index as usize)));
            let start = state.get_worker_index(own).unwrap_or(0) as usize + self.sweep_offset;
            nodes.extend((start..start + SWEEP_SIZE).map(|index| workers[index % workers.len()]));
            self.sweep_offset += SWEEP_SIZE;
        }
        // Each node starts after itself, so that the first probes of a stripe cover different links.
        self.queue.extend(nodes.range(own..).chain(nodes.range(..own)));
    }
}

/// Returns whether this spare has reached every node to which its predecessor had a broken link,
/// except those that the whole job cannot reach.
pub(super) fn verify_links(
    state: &JobState,
    own: Incarnation,
    prober: &mut Prober,
    now: Duration,
) -> bool {
    let Some(nodes) = state.broken_links.get(&state.members[&own].node) else { return false };
    let unreachable = state.list_unreachable_members();
    let peers = nodes.iter().filter_map(|&node| Some(state.find_node(node)?.peer));
    let peers = Vec::from_iter(peers.filter(|peer| !unreachable.contains(&peer.incarnation)));
    peers.iter().for_each(|&peer| prober.watch_link(peer, now));
    peers.iter().all(|peer| prober.has_answered(peer.incarnation))
}
