//! Counts the failures of each stripe, to decide whether the job is allowed to stop.

use std::collections::BTreeSet;
use std::ops::Range;

use respare_protocol::JobState;
use respare_types::event::Role;
use respare_types::{Epoch, Incarnation};

use super::neighbors::was_relocated;
use super::shards::ShardChecker;
use crate::model::agent::{Host, get_host_index};
use crate::{HostIndex, NEVER, TIMEOUT, Time};

/// A fault still counts for this long after its end, since the decision to fence can be under way.
const SETTLING_TIME: Time = 2 * TIMEOUT;

#[derive(Clone, Debug)]
pub enum Impairment {
    Crash(Incarnation),
    NodeFault(Incarnation),
    /// The hosts are paused or cut off.
    Hosts(Vec<HostIndex>),
    /// One failure in each stripe that has an end of the link.
    Link(HostIndex, HostIndex),
    Shard(Incarnation, Epoch),
    /// Any node can be suspected, but none has failed.
    Network,
}

impl Impairment {
    fn can_pass(&self) -> bool {
        matches!(self, Self::Hosts(_) | Self::Link(..) | Self::Network)
    }
}

#[derive(Default)]
pub struct Tolerance {
    /// With the time at which each one ends.
    pub impairments: Vec<(Impairment, Time)>,
    /// The time at which each of `impairments` has started.
    pub start_times: Vec<Time>,
    /// Whether any stripe has ever had more than m failures.
    pub is_exceeded: bool,
    /// Whether those failures allow the job to stop. Failures that all end in time do not.
    pub may_stop: bool,
    /// Whether a second group was complete, and has competed for the output directory.
    pub has_competing_job: bool,
    /// By stripe and position: the members that were lost since `redundancy_restored`.
    unrestored: BTreeSet<(usize, usize)>,
    /// The voters before the last handover.
    previous_voters: BTreeSet<Incarnation>,
}

/// Returns the holders of a stripe by position: its slots, and in stripe 0 the extra voters.
fn get_positions(state: &JobState, stripe: usize) -> impl Iterator<Item = Option<Incarnation>> {
    let extra_voters = state.extra_voters.iter().copied().filter(move |_| stripe == 0);
    state.stripes[stripe].slots.iter().map(|slot| slot.holder).chain(extra_voters)
}

/// Counts the extra rows that a stripe has both in the saved epoch and in one that can be saved next.
fn count_extra_rows(state: &JobState, stripe: usize) -> usize {
    let stripe = &state.stripes[stripe];
    let is_encoding = state.open.is_some_and(|open| open.cut.is_some());
    let is_held = |row: &u32| {
        let is_planned = stripe.open_pieces.as_ref().is_some_and(|it| it.rows.contains(row));
        stripe.is_row_on_workers(*row) && (is_planned || !is_encoding)
    };
    stripe.get_extra_rows().filter(is_held).count()
}

impl Tolerance {
    /// Returns whether a fault can have made `incarnation` look failed.
    pub fn was_impaired(&self, incarnation: Incarnation) -> bool {
        self.was_impaired_since(incarnation, 0)
    }

    /// Returns whether such a fault has lasted until `time` or longer.
    pub fn was_impaired_since(&self, incarnation: Incarnation, time: Time) -> bool {
        let host = get_host_index(incarnation);
        let mut impairments = self.impairments.iter().filter(|&&(_, ends_at)| ends_at >= time);
        impairments.any(|(impairment, _)| match impairment {
            Impairment::Crash(node) | Impairment::NodeFault(node) => *node == incarnation,
            Impairment::Hosts(hosts) => hosts.contains(&host),
            Impairment::Link(first, second) => [first, second].contains(&&host),
            Impairment::Shard(..) => false,
            Impairment::Network => true,
        })
    }

    /// Returns whether no partition has separated `hosts` during some `duration` within `times`.
    pub fn had_contact(&self, hosts: [HostIndex; 2], duration: Time, times: Range<Time>) -> bool {
        let mut clear_since = times.start;
        for ((impairment, ends_at), &starts_at) in self.impairments.iter().zip(&self.start_times) {
            if matches!(impairment, Impairment::Hosts(impaired) if impaired.contains(&hosts[0]) != impaired.contains(&hosts[1]))
                && starts_at < clear_since + duration
            {
                clear_since = clear_since.max(*ends_at);
            }
        }
        clear_since + duration <= times.end
    }

    pub fn has_permanent_impairment(&self) -> bool {
        self.impairments.iter().any(|&(_, ends_at)| ends_at == NEVER)
    }

    pub fn record_transition(&mut self, previous: Option<&JobState>, state: &JobState) {
        let previous = previous.filter(|previous| previous.is_established());
        if !state.previous_voters.is_empty() {
            self.previous_voters.clone_from(&state.previous_voters);
        }
        self.unrestored
            .retain(|&(stripe, _)| previous.is_some() && state.stripes[stripe].is_degraded);
        for (index, stripe) in
            state.stripes.iter().enumerate().filter(|(_, stripe)| stripe.is_degraded)
        {
            let pairs =
                get_positions(previous.unwrap_or(state), index).zip(get_positions(state, index));
            let pairs = pairs
                .enumerate()
                .filter(|(position, _)| !stripe.get_extra_rows().contains(&(*position as u32)));
            for (position, (old_holder, holder)) in pairs {
                // A row on the workers is intact. Only its node's vote can be lost.
                let has_left = old_holder.is_some_and(|old| {
                    state.members.get(&old).is_none_or(|member| member.stripe != Some(index as u32))
                });
                let member_count = state.members.values().filter(|it| it.stripe == Some(0)).count();
                let lacks_voter = index == 0
                    && old_holder != holder
                    && (member_count < state.config.layout.get_voter_count() as usize
                        || old_holder.is_some_and(|old| state.voters.contains(&old)));
                if stripe.is_row_on_workers(position as u32) && !has_left && !lacks_voter {
                    continue;
                }
                let is_lost =
                    stripe.slots.get(position).is_some_and(|slot| slot.intact_since.is_none());
                // A drained node that has handed over its shard is no failure.
                let is_handed_over = position < stripe.slots.len()
                    && old_holder.is_some_and(|old| {
                        state.fenced.get(&old) == Some(&true)
                            || previous.is_some_and(|it| was_relocated(it, state, old))
                    });
                if is_lost || holder.is_none() || holder != old_holder && !is_handed_over {
                    self.unrestored.insert((index, position));
                }
                // A parity node has finished its move to a worker's slot. The failure now counts in the slot that it left.
                let worker_position = old_holder
                    .filter(|_| holder != old_holder && position >= stripe.worker_count as usize)
                    .and_then(|moved| stripe.get_worker_shard_index(moved));
                if let Some(worker_position) = worker_position.map(|position| position as usize)
                    && stripe.slots[worker_position].intact_since.is_some()
                {
                    self.unrestored.remove(&(index, worker_position));
                }
            }
        }
    }

    /// Returns whether pauses and faults of the network have followed each other for `duration`, up to `now`.
    pub fn has_continuous_fault(&self, duration: Time, now: Time) -> bool {
        let faults = self.impairments.iter().zip(&self.start_times);
        let faults = faults.filter(|((impairment, _), _)| impairment.can_pass());
        let mut period = 0..0;
        faults.map(|(&(_, ends_at), &starts_at)| starts_at..ends_at.min(now)).any(|times| {
            period = match times.start > period.end + SETTLING_TIME {
                true => times,
                false => period.start..period.end.max(times.end),
            };
            period.end + SETTLING_TIME >= period.start + duration
        })
    }

    /// Returns whether a partition has refused connections, which no model tells from an exit.
    pub fn has_refusing_partition(&self) -> bool {
        let mut faults = self.impairments.iter().zip(&self.start_times);
        faults.any(
            |(fault, &starts_at)| matches!(*fault, (Impairment::Network, end) if end == starts_at),
        )
    }

    /// Returns the same account without the faults that can pass.
    pub fn heal_passing_faults(&self) -> Self {
        let lasting = self.impairments.iter().filter(|(impairment, _)| !impairment.can_pass());
        Self {
            impairments: lasting.cloned().collect(),
            unrestored: self.unrestored.clone(),
            previous_voters: self.previous_voters.clone(),
            ..Self::default()
        }
    }

    /// Returns whether a stripe has more than m failures, or the job too few nodes for its ranks,
    /// counting `additional` too. Nodes that the protocol itself has fenced count only together with
    /// a fault that it does not know of.
    pub fn would_exceed(
        &self,
        state: &JobState,
        hosts: &[Host],
        shards: &ShardChecker,
        additional: Option<&Impairment>,
        now: Time,
    ) -> bool {
        let active = self.impairments.iter().filter(|(impairment, ends_at)| {
            now < ends_at + SETTLING_TIME && !matches!(impairment, Impairment::Shard(..))
        });
        let active = Vec::from_iter(active.map(|(impairment, _)| impairment).chain(additional));
        let epochs = [state.get_saved_epoch(), state.open.map(|open| open.epoch)];
        let has_node_failed = |holder: Incarnation| {
            let host = get_host_index(holder);
            hosts[host].find_agent(holder).is_none()
                || active.iter().any(|impairment| match impairment {
                    Impairment::Crash(node) | Impairment::NodeFault(node) => *node == holder,
                    Impairment::Hosts(hosts) => hosts.contains(&host),
                    Impairment::Shard(..) | Impairment::Link(..) | Impairment::Network => false,
                })
        };
        let has_failed = |holder: Incarnation, position: usize| {
            has_node_failed(holder)
                || epochs
                    .iter()
                    .flatten()
                    .any(|&epoch| shards.is_damaged(holder, epoch, position as u32))
                || matches!(additional, Some(&Impairment::Shard(node, _)) if node == holder)
        };
        let link_count = active.iter().filter(|it| matches!(it, Impairment::Link(..))).count();
        let assigned =
            state.members.values().filter(|it| matches!(it.role, Role::Worker | Role::Parity));
        let usable = assigned.chain(state.get_available_spares());
        let usable_count = usable.filter(|it| !has_node_failed(it.peer.incarnation)).count();
        if state.is_established() && usable_count < state.get_workers().count() + link_count {
            return true;
        }
        // Until the outgoing voters are released, the previous voters tolerate m failures of their own.
        let voters = self.previous_voters.iter().filter(|_| !state.outgoing_voters.is_empty());
        let fault_count =
            voters.clone().filter(|&&voter| has_node_failed(voter)).count() + link_count;
        if !state.outgoing_voters.is_empty() && 2 * fault_count >= voters.count() {
            return true;
        }
        (0..state.stripes.len()).any(|stripe| {
            let (mut fault_count, mut unrestored_count) = (0, 0);
            let mut healthy_hosts = Vec::new();
            for (position, holder) in get_positions(state, stripe).enumerate() {
                if holder.is_some_and(|holder| has_failed(holder, position)) {
                    fault_count += 1;
                } else if self.unrestored.contains(&(stripe, position)) {
                    unrestored_count += 1;
                } else {
                    healthy_hosts.extend(holder.map(get_host_index));
                }
            }
            let touches_stripe = |impairment: &&&Impairment| {
                matches!(impairment, Impairment::Link(first, second) if healthy_hosts.contains(first) || healthy_hosts.contains(second))
            };
            fault_count += active.iter().filter(touches_stripe).count();
            let row_count = state.config.layout.parity_count as usize + count_extra_rows(state, stripe);
            fault_count > 0 && fault_count + unrestored_count > row_count
        })
    }
}
