//! Keeps the members of a stripe apart on hosts that have no failure-domain labels.
//!
//! Neighboring hosts have neighboring addresses. The stripes start on them in turn, so that the job
//! survives the loss of m neighbors for each stripe. Replacements disturb that order.

use std::net::IpAddr;

use respare_types::Incarnation;
use serde::{Deserialize, Serialize};

use super::{JobState, Member};

/// A host that has joined more often than this keeps failing, and no role moves to it.
const MAX_JOIN_COUNT: u32 = 2;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HostHistory {
    /// Every address that a member has had, in order, with the number of those members.
    join_counts: Vec<(IpAddr, u32)>,
    /// For each stripe, its fatal groups at the start. Stripes of unequal widths have some.
    initial_group_counts: Vec<usize>,
}

impl HostHistory {
    pub(super) fn record_join(&mut self, address: IpAddr) {
        match self.find_position(address) {
            Ok(position) => self.join_counts[position].1 += 1,
            Err(position) => self.join_counts.insert(position, (address, 1)),
        }
    }

    fn find_position(&self, address: IpAddr) -> Result<usize, usize> {
        self.join_counts.binary_search_by_key(&address, |&(other, _)| other)
    }
}

/// The positions of one stripe's shard holders among all hosts.
pub(super) struct StripeHosts<'a> {
    state: &'a JobState,
    /// Sorted.
    positions: Vec<usize>,
}

impl<'a> StripeHosts<'a> {
    /// Returns `None` if the order cannot matter, or if labels or shared hosts make it meaningless.
    pub fn new(state: &'a JobState, stripe_index: usize) -> Option<Self> {
        if state.stripes.len() < 2
            || state.config.layout.parity_count == 0
            || state.hosts.join_counts.len() < state.members.len()
            || state.members.values().any(|member| member.domain.is_some())
        {
            return None;
        }
        let holders = state.stripes[stripe_index].get_holders();
        let mut positions = Vec::from_iter(holders.map(|holder| state.get_host_position(holder)));
        positions.sort_unstable();
        positions.dedup();
        Some(Self { state, positions })
    }

    /// Counts the groups of m + 1 consecutive holders that one tolerated loss of neighbors would take,
    /// after `removed` has left the stripe and `added` has joined it.
    pub fn count_fatal_groups(
        &self,
        removed: Option<Incarnation>,
        added: Option<Incarnation>,
    ) -> usize {
        let removed = removed.map(|node| self.state.get_host_position(node));
        let mut positions = self.positions.clone();
        positions.retain(|&position| Some(position) != removed);
        if let Some(added) = added.map(|node| self.state.get_host_position(node)) {
            positions.insert(positions.partition_point(|&position| position < added), added);
        }
        let row_count = self.state.config.layout.get_row_count() as usize;
        let neighbor_count = self.state.count_tolerated_neighbors();
        let is_fatal = |group: &&[usize]| group[row_count] - group[0] < neighbor_count;
        positions.windows(row_count + 1).filter(is_fatal).count()
    }
}

impl JobState {
    fn get_host_position(&self, node: Incarnation) -> usize {
        let address = self.members[&node].peer.address.ip();
        self.hosts.find_position(address).expect("every admission is recorded")
    }

    fn count_tolerated_neighbors(&self) -> usize {
        self.stripes.len() * self.config.layout.get_row_count() as usize
    }

    pub(super) fn record_initial_groups(&mut self) {
        let count_groups = |index| {
            StripeHosts::new(self, index).map_or(usize::MAX, |it| it.count_fatal_groups(None, None))
        };
        self.hosts.initial_group_counts = (0..self.stripes.len()).map(count_groups).collect();
    }

    /// Returns the hosts of stripe `index`, if it has more fatal groups than at the start.
    fn find_concentrated_hosts(&self, index: usize) -> Option<StripeHosts<'_>> {
        let initial_count = self.hosts.initial_group_counts[index];
        StripeHosts::new(self, index).filter(|it| it.count_fatal_groups(None, None) > initial_count)
    }

    /// Returns a member, and the spare on which its role would leave its stripe the fewest fatal
    /// groups, if that is fewer than now. A parity node is preferred, since no rank restarts for it.
    pub(crate) fn find_relocation(&self) -> Option<(Incarnation, Incarnation)> {
        let is_reliable = |spare: &&Member| {
            let position = self.get_host_position(spare.peer.incarnation);
            self.hosts.join_counts[position].1 <= MAX_JOIN_COUNT
                && !self.faulty_nodes.contains(&spare.node)
        };
        let spares = Vec::from_iter(self.get_available_spares().filter(is_reliable));
        self.stripes.iter().enumerate().find_map(|(index, stripe)| {
            let hosts = self.find_concentrated_hosts(index)?;
            let moves = stripe.get_holders().flat_map(|holder| {
                spares.iter().map(move |spare| (holder, spare.peer.incarnation))
            });
            let rated_moves = moves.map(|(holder, spare)| {
                let new_count = hosts.count_fatal_groups(Some(holder), Some(spare));
                (new_count, stripe.get_worker_shard_index(holder).is_some(), (holder, spare))
            });
            let (new_count, _, best_move) = rated_moves.min()?;
            (new_count < hosts.count_fatal_groups(None, None)).then_some(best_move)
        })
    }

    /// Returns whether `member` departs in the current handover only to rejoin as a spare.
    pub fn is_relocating(&self, member: &Member) -> bool {
        !member.is_draining
            && self.handover.as_ref().is_some_and(|handover| {
                handover.launch == self.launch
                    && handover.successors.contains_key(&member.peer.incarnation)
            })
    }

    /// Returns a warning if stripe `index` survives the loss of fewer neighbors than at the start.
    pub(super) fn describe_neighbors(&self, index: usize) -> Option<String> {
        self.find_concentrated_hosts(index).map(|_| {
            format!(
                "more than {} of its members are among {} neighboring hosts, until one of them can \
                 be drained to a spare elsewhere",
                self.config.layout.get_row_count(),
                self.count_tolerated_neighbors()
            )
        })
    }
}
