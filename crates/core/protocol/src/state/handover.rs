//! Moves the roles of departing nodes to spares, so that a departure does not count as a failure.
//!
//! Each node copies its shard of the saved epoch to its successor. No role or vote changes until one
//! entry replaces all of them. A drain moves the draining nodes, and a take-over all
//! nodes of the current launch. See journal/take-over.md.

use std::collections::BTreeMap;
use std::time::Duration;

use respare_types::event::{Event, Role};
use respare_types::{Incarnation, LaunchId, Peer, TransferId};
use serde::{Deserialize, Serialize};

use super::{JobState, Member, Phase, Stripe};
use crate::entry::{FenceReason, Removal, VoterChange};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Handover {
    pub id: TransferId,
    /// The launch that has the job afterwards.
    pub launch: LaunchId,
    /// By departing node. In a take-over, a parity node can lack a successor.
    pub successors: BTreeMap<Incarnation, Incarnation>,
}

impl Stripe {
    /// Returns whether the workers would hold parity of the next epoch too.
    pub(crate) fn keeps_pieces(&self) -> bool {
        self.pieces.is_some() && self.get_vacant_rows().next().is_some()
    }
}

impl JobState {
    pub fn has_handover(&self) -> bool {
        self.handover.is_some()
    }

    /// Returns the departing node and its successor, if `node` is one of them.
    pub fn find_handover_pair(&self, node: Incarnation) -> Option<(Incarnation, Incarnation)> {
        let mut pairs = self.handover.as_ref()?.successors.iter().map(|(&old, &new)| (old, new));
        pairs.find(|&(old, new)| node == old || node == new)
    }

    /// Returns whether `node` belongs to a launch that waits to take the job over.
    pub fn is_incoming(&self, node: Incarnation) -> bool {
        self.members.get(&node).is_some_and(|member| member.launch != self.launch)
    }

    /// Returns whether `launch` has never had the job, and can still get it.
    pub fn is_launch_waiting(&self, launch: LaunchId) -> bool {
        launch != self.launch
            && !self.retired_launches.contains(&launch)
            && !self.cancelled_launches.contains(&launch)
    }

    /// Returns whether `member` leaves with the completion of the current handover.
    pub(crate) fn is_departing(&self, member: &Member) -> bool {
        self.handover.as_ref().is_some_and(|handover| {
            handover.successors.contains_key(&member.peer.incarnation)
                || handover.launch != self.launch && member.launch == self.launch
        })
    }

    /// Returns whether the voter or learner `voter` is neither in stripe 0 nor about to join it.
    pub(crate) fn is_misplaced_voter(&self, voter: Incarnation) -> bool {
        self.phase == Phase::Running
            && self.members.get(&voter).is_some_and(|member| member.stripe != Some(0))
            && self.find_handover_pair(voter).is_none()
    }

    /// Returns `None` unless `node` must leave, and otherwise whether it must not rejoin.
    pub(crate) fn get_fence(&self, node: Incarnation) -> Option<bool> {
        self.fenced.get(&node).copied().filter(|_| !self.outgoing_voters.contains_key(&node))
    }

    /// Returns the peer of a member or an outgoing voter.
    pub(crate) fn find_peer(&self, node: Incarnation) -> Option<Peer> {
        let member = self.members.get(&node).map(|member| member.peer);
        member.or_else(|| self.outgoing_voters.get(&node).copied())
    }

    /// Returns whether every worker has its shard, and no other transfer is planned.
    pub(crate) fn can_hand_over(&self) -> bool {
        let is_idle = |stripe: &Stripe| {
            stripe.repair.is_none()
                && stripe.speculation.is_none()
                && stripe.get_worker_slots().iter().all(|slot| slot.intact_since.is_some())
        };
        self.phase == Phase::Running
            && !self.is_finished()
            && self.program_failure.is_none()
            && self.open.is_none_or(|open| open.cut.is_none())
            && self.stripes.iter().all(is_idle)
    }

    /// Returns whether workers hold parity of the saved epoch, which a handover does not copy.
    pub(crate) fn has_pieces(&self) -> bool {
        self.stripes.iter().any(|stripe| stripe.pieces.is_some())
    }

    pub(super) fn start_handover(
        &mut self,
        launch: LaunchId,
        successors: &BTreeMap<Incarnation, Incarnation>,
    ) {
        let id = self.allocate_transfer();
        self.handover = Some(Handover { id, launch, successors: successors.clone() });
    }

    /// Ends the handover if a participant is gone or has another task.
    pub(super) fn end_obsolete_handover(&mut self) {
        let Some(handover) = &self.handover else { return };
        let is_valid = |(old, new)| {
            self.members.get(old).zip(self.members.get(new)).is_some_and(|(old, new)| {
                old.role != Role::Spare && new.role == Role::Spare && !new.is_draining
            })
        };
        if !(self.can_hand_over() && handover.successors.iter().all(is_valid)) {
            self.handover = None;
        }
    }

    /// Replaces the departing nodes, whose shards were copied in `duration`.
    pub(super) fn complete_handover(
        &mut self,
        duration: Duration,
        voter_changes: &[VoterChange],
        events: &mut Vec<Event>,
    ) {
        if !voter_changes.is_empty() {
            self.previous_voters.clone_from(&self.voters);
        }
        let mut outgoing_nodes = Vec::new();
        for &change in voter_changes {
            if let VoterChange::Remove(voter) = change {
                self.outgoing_voters.insert(voter, self.members[&voter].peer);
                outgoing_nodes.push(self.members[&voter].node);
            }
            self.change_voters(change, &mut Vec::new());
        }
        let departing = self.members.values().filter(|member| self.is_departing(member));
        let removals = Vec::from_iter(departing.map(|member| Removal {
            incarnation: member.peer.incarnation,
            reason: match self.is_relocating(member) {
                true => FenceReason::Relocated,
                false => FenceReason::Drained,
            },
        }));
        let Handover { launch, successors, .. } =
            self.handover.take().expect("a leader proposes one entry at a time");
        let has_worker = self.get_workers().any(|worker| successors.contains_key(&worker));
        let is_take_over = launch != self.launch;
        if is_take_over {
            self.retired_launches.push(std::mem::replace(&mut self.launch, launch));
            self.spare_requests.clear();
            self.slow_slots.clear();
            events.push(Event::JobTakenOver { copy_seconds: duration.as_secs_f64() });
        }
        for slot in self.stripes.iter_mut().flat_map(|stripe| &mut stripe.slots) {
            if let Some(&successor) = slot.holder.and_then(|holder| successors.get(&holder)) {
                assert!(slot.intact_since.is_some(), "a lost shard cancels the handover");
                slot.holder = Some(successor);
                slot.mark_intact(self.index);
            }
        }
        for voter in self.extra_voters.iter_mut().flatten() {
            *voter = *successors.get(voter).unwrap_or(voter);
        }
        let first_index = events.len();
        for (node, &successor) in &successors {
            let member = self.members.get_mut(node).expect("a fence cancels the handover");
            let role = std::mem::replace(&mut member.role, Role::Spare);
            let stripe = member.stripe.take().expect("only nodes with a role have successors");
            self.stripes[stripe as usize].is_degraded = true;
            self.assign_role(successor, role, stripe, events);
        }
        self.reconfigure(&removals, &[], events);
        // In the event log, no two nodes have the same ranks.
        events[first_index..].sort_by_key(|event| !matches!(event, Event::NodeFenced { .. }));
        // An operator may turn a drained host off at `node_fenced`, but the job still needs its vote.
        for event in events[first_index..].iter_mut().filter(|_| !is_take_over) {
            if let Event::NodeFenced { node, ref mut reason } = *event
                && outgoing_nodes.contains(&node)
            {
                self.unannounced_fences.push((node, std::mem::take(reason)));
                *event = Event::RoleAssigned {
                    node,
                    role: Role::Voter,
                    stripe: None,
                    ranks: Vec::new(),
                };
            }
        }
        // Otherwise the release of the outgoing voters tells the new launch of its voters.
        if is_take_over && voter_changes.is_empty() {
            events.push(self.describe_voters());
        }
        if has_worker {
            self.roll_back(events);
        }
    }
}
