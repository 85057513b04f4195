//! The entries that add, assign and fence nodes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use respare_types::event::{Event, Role};
use respare_types::{Incarnation, LaunchId, Layout, NodeId, Rank};

use super::neighbors::StripeHosts;
use super::{JobState, Member, Phase, Slot, Stripe};
use crate::entry::{Candidate, FenceReason, Removal};
use crate::placement::Placement;

impl JobState {
    pub(super) fn admit_candidate(&mut self, candidate: &Candidate, events: &mut Vec<Event>) {
        let Candidate { peer, node, host_name, domain, launch } = candidate.clone();
        if self.members.contains_key(&peer.incarnation)
            || self.fenced.contains_key(&peer.incarnation)
        {
            return;
        }
        let node = node.unwrap_or(self.counters.next_node);
        let launch = launch.unwrap_or(self.launch);
        // Any new node of this launch answers the oldest request; a fenced node that returns answers none.
        // A reassigned request comes last, so that it is still open if it fails.
        let requests = self.spare_requests.keys().copied();
        if node >= self.counters.next_node
            && launch == self.launch
            && let Some(request) = requests.min_by_key(|it| self.reassigned_requests.contains(it))
        {
            self.spare_requests.remove(&request);
            self.counters.failed_request_count = 0;
        }
        self.counters.next_node = self.counters.next_node.max(NodeId(node.0 + 1));
        let member = Member {
            peer,
            node,
            host_name,
            domain,
            role: Role::Spare,
            stripe: None,
            is_draining: launch != self.launch && !self.is_launch_waiting(launch),
            launch,
        };
        self.members.insert(peer.incarnation, member);
        self.refusals.forget_address(peer.address);
        self.hosts.record_join(peer.address.ip());
        self.announce_role(peer.incarnation, events);
    }

    pub(super) fn place_members(&mut self, placement: &Placement<Incarnation>) {
        let mut placed = placement.stripes.iter().flatten().chain(&placement.extra_voters);
        if !placed.all(|incarnation| self.members.contains_key(incarnation)) {
            return;
        }
        self.phase = Phase::Electing;
        for (stripe_index, holders) in (0..).zip(&placement.stripes) {
            let workers = self.config.layout.get_stripe_workers(stripe_index);
            let intact_since = Some(self.index);
            let create_slot =
                |&holder| Slot { holder: Some(holder), intact_since, lost_node: None };
            self.stripes.push(Stripe {
                first_worker_index: workers.start,
                worker_count: workers.len() as u32,
                slots: holders.iter().map(create_slot).collect(),
                digest: 0,
                pieces: None,
                open_pieces: None,
                warning: None,
                repair: None,
                speculation: None,
                is_degraded: false,
            });
            for (shard_index, &holder) in holders.iter().enumerate() {
                let role = if shard_index < workers.len() { Role::Worker } else { Role::Parity };
                self.assign_role(holder, role, stripe_index, &mut Vec::new());
            }
        }
        for &voter in &placement.extra_voters {
            self.extra_voters.push(Some(voter));
            self.assign_role(voter, Role::Voter, 0, &mut Vec::new());
        }
        self.record_initial_groups();
    }

    /// Returns to `Phase::Forming`. No node holds anything yet, so any number of them can be lost.
    fn revoke_placement(&mut self) {
        self.phase = Phase::Forming;
        self.stripes.clear();
        if self.config.is_stripe_width_automatic {
            self.config.layout.stripe_width = *Layout::AUTOMATIC_STRIPE_WIDTHS.end();
        }
        self.extra_voters.clear();
        for member in self.members.values_mut() {
            (member.role, member.stripe) = (Role::Spare, None);
        }
    }

    /// Returns whether `incarnation` can leave without lowering the protection for long.
    pub(crate) fn can_drain(&self, incarnation: Incarnation) -> bool {
        self.phase == Phase::Running
            && self.get_stripe_of(incarnation).is_none_or(|stripe| {
                !stripe.is_degraded
                    && self.can_lose(stripe, |holder| holder == incarnation)
                    && self.get_available_spares().next().is_some()
            })
    }

    /// Fences `removals`, fills every vacancy that can be filled, and plans the rebuilds. Rolls back
    /// if a worker changed. The removal of a node that the job cannot lose is ignored.
    pub(super) fn reconfigure(
        &mut self,
        removals: &[Removal],
        silent_spares: &[Incarnation],
        events: &mut Vec<Event>,
    ) {
        let is_placed = |removal: &Removal| self.get_stripe_of(removal.incarnation).is_some();
        if self.phase == Phase::Electing && removals.iter().any(is_placed) {
            self.revoke_placement();
        }
        let previous_workers: Vec<Incarnation> = self.get_workers().collect();
        let mut changed_stripes: BTreeSet<usize> =
            removals.iter().filter_map(|removal| self.fence_member(removal, events)).collect();
        // Workers come first, in all stripes: the job cannot continue without them.
        for stripe_index in 0..self.stripes.len() {
            while self.fill_slot(stripe_index, Role::Worker, silent_spares, events) {
                changed_stripes.insert(stripe_index);
            }
        }
        for stripe_index in 0..self.stripes.len() {
            while let Some(position) = self.find_vacancy(stripe_index, Role::Worker)
                && let Some((node, former_stripe)) = self.take_parity_node(silent_spares)
            {
                self.stripes[stripe_index].slots[position].holder = Some(node);
                self.assign_role(node, Role::Worker, stripe_index as u32, events);
                changed_stripes.extend([stripe_index, former_stripe]);
            }
        }
        assert_eq!(self.get_workers().count(), previous_workers.len(), "a worker has no node");
        while let Some(stripe_index) = self.find_weakest_stripe()
            && self.fill_slot(stripe_index, Role::Parity, silent_spares, events)
        {
            changed_stripes.insert(stripe_index);
        }
        while let Some(index) = self.extra_voters.iter().position(Option::is_none)
            && let Some(spare) = self.choose_spare(0, silent_spares)
        {
            self.extra_voters[index] = Some(spare);
            self.assign_role(spare, Role::Voter, 0, events);
        }
        for stripe_index in changed_stripes {
            self.restart_repair(stripe_index, events);
            self.announce_protection(stripe_index, events);
        }
        if self.phase == Phase::Running
            && !self.is_finished()
            && !self.get_workers().eq(previous_workers)
        {
            let is_failure = removals.iter().any(|removal| removal.reason != FenceReason::Drained);
            self.counters.failure_count += u32::from(is_failure);
            self.roll_back(events);
        }
    }

    /// Returns the first of the stripes with the most vacant parity slots, which is nearest to a loss.
    fn find_weakest_stripe(&self) -> Option<usize> {
        let count_vacancies =
            |stripe: &Stripe| (stripe.count_missing_rows(), stripe.get_vacant_rows().count());
        (0..self.stripes.len()).min_by_key(|&index| Reverse(count_vacancies(&self.stripes[index])))
    }

    /// Returns the index of the stripe that lost a shard holder.
    fn fence_member(&mut self, removal: &Removal, events: &mut Vec<Event>) -> Option<usize> {
        let Removal { incarnation, ref reason } = *removal;
        let stripe = self.get_stripe_of(incarnation);
        if stripe.is_some_and(|stripe| !self.can_lose(stripe, |holder| holder == incarnation)) {
            return None;
        }
        // An earlier removal of the same entry can depend on this node as its replacement.
        if !self.can_replace(|node| node == incarnation) {
            return None;
        }
        if let FenceReason::FailingRanks(failure) = reason {
            self.record_rank_failure(failure, events);
            self.rank_failures.replaced_workers.extend(self.get_worker_index(incarnation));
        }
        let is_slow = matches!(reason, FenceReason::Slow(_));
        self.slow_slots.extend(self.find_slot(incarnation).filter(|_| is_slow));
        let member = self.members.remove(&incarnation)?;
        if matches!(reason, FenceReason::Faulty(_) | FenceReason::FailingRanks(_)) {
            self.faulty_nodes.insert(member.node);
        }
        // A job that has yet to start may need the node.
        let is_final = member.is_draining && self.phase == Phase::Running;
        self.fenced.insert(incarnation, is_final || is_slow || *reason == FenceReason::Drained);
        self.launches_with_fenced_nodes.insert(member.launch);
        if let FenceReason::BrokenLinks { nodes, evidence } = reason {
            self.broken_links.insert(member.node, nodes.clone());
            events.extend(evidence.iter().copied().map(Event::LinkBroken));
        }
        self.counters.fault_count += u32::from(matches!(reason, FenceReason::Faulty(_)));
        events.push(Event::NodeFenced { node: member.node, reason: reason.describe() });
        // A voter can have become a worker of another stripe.
        if self.phase == Phase::Running && self.voters.contains(&incarnation) {
            self.stripes[0].is_degraded = true;
        }

        let stripe_index = member.stripe? as usize;
        let stripe = &mut self.stripes[stripe_index];
        stripe.is_degraded = true;
        stripe.vacate_slots(incarnation, member.node);
        for voter in &mut self.extra_voters {
            voter.take_if(|voter| *voter == incarnation);
        }
        (member.role != Role::Voter).then_some(stripe_index)
    }

    /// Returns a vacant slot of `role`. The parity rows that the workers hold come last.
    fn find_vacancy(&self, stripe_index: usize, role: Role) -> Option<usize> {
        let stripe = &self.stripes[stripe_index];
        if role == Role::Worker {
            return stripe.get_worker_slots().iter().position(|slot| slot.holder.is_none());
        }
        let row = stripe.get_vacant_rows().min_by_key(|&row| stripe.is_row_on_workers(row))?;
        Some(row as usize)
    }

    /// Assigns a node to a vacant slot of `role`, and returns whether it did.
    fn fill_slot(
        &mut self,
        stripe_index: usize,
        role: Role,
        silent_spares: &[Incarnation],
        events: &mut Vec<Event>,
    ) -> bool {
        let Some(position) = self.find_vacancy(stripe_index, role) else { return false };
        // The probes miss some faults, so a node that has had one comes last even if it reports none.
        let is_faulty = |node: &Incarnation| {
            let was_faulty = self.faulty_nodes.contains(&self.members[node].node);
            (was_faulty, was_faulty && silent_spares.contains(node))
        };
        // Without a spare a parity node becomes the worker, preferably one that holds nothing yet.
        let choose_parity_node = || {
            let candidates = self.get_parity_nodes(&self.stripes[stripe_index]);
            candidates
                .min_by_key(|(node, slot)| (is_faulty(node), slot.intact_since.is_some()))
                .map(|(node, _)| node)
        };
        let spare = self.choose_spare(stripe_index, silent_spares);
        let parity_node = (role == Role::Worker).then(choose_parity_node).flatten();
        let Some(holder) = spare.into_iter().chain(parity_node).min_by_key(is_faulty) else {
            return false;
        };
        self.stripes[stripe_index].slots[position].holder = Some(holder);
        self.assign_role(holder, role, stripe_index as u32, events);
        true
    }

    /// Returns the spare of the stripe's speculation, or else one that shares a failure domain, or
    /// neighboring hosts, with the fewest members of the stripe. Spares that work for other stripes come after those, and
    /// then those that were faulty. A launch that waits to take over can be cancelled, so its spares are last.
    pub(crate) fn choose_spare(
        &self,
        stripe_index: usize,
        silent_spares: &[Incarnation],
    ) -> Option<Incarnation> {
        let domain_sizes = self.count_domain_members(stripe_index);
        let hosts = StripeHosts::new(self, stripe_index);
        let launches = self.list_assignable_launches(stripe_index);
        let spares = self.get_spares().filter(|spare| launches.contains(&spare.launch));
        let spare = spares.min_by_key(|spare| {
            let domain_size = spare.domain.as_deref().and_then(|domain| domain_sizes.get(domain));
            let working_stripe = self.get_working_stripe_index(spare.peer.incarnation);
            (
                silent_spares.contains(&spare.peer.incarnation),
                spare.launch != self.launch,
                working_stripe != Some(stripe_index),
                self.faulty_nodes.contains(&spare.node),
                working_stripe.is_some(),
                domain_size.copied(),
                hosts.as_ref().map(|it| it.count_fatal_groups(None, Some(spare.peer.incarnation))),
                spare.node,
            )
        });
        spare.map(|spare| spare.peer.incarnation)
    }

    /// Returns the launches whose spares can get a role in the stripe. The cancellation of a waiting launch
    /// must be a tolerated failure, unless that launch can take the job over once the vacancies are filled.
    fn list_assignable_launches(&self, stripe_index: usize) -> BTreeSet<LaunchId> {
        let incoming_count = self.members.values().filter(|member| {
            member.launch != self.launch && member.stripe == Some(stripe_index as u32)
        });
        let is_tolerated = incoming_count.count() < self.config.layout.parity_count as usize;
        let mut launches = BTreeSet::from_iter(self.get_spares().map(|spare| spare.launch));
        launches.retain(|&launch| {
            let spares = self.get_spares().filter(|spare| spare.launch == launch);
            let departing = self.members.values().filter(|member| {
                member.launch != launch && matches!(member.role, Role::Worker | Role::Voter)
            });
            launch == self.launch || is_tolerated || spares.count() > departing.count()
        });
        launches
    }

    /// Returns the number of members of the stripe in each labelled failure domain.
    pub fn count_domain_members(&self, stripe_index: usize) -> BTreeMap<&str, u32> {
        let mut sizes = BTreeMap::new();
        let members =
            self.members.values().filter(|member| member.stripe == Some(stripe_index as u32));
        for domain in members.filter_map(|member| member.domain.as_deref()) {
            *sizes.entry(domain).or_default() += 1;
        }
        sizes
    }

    /// Plans the stripe's repair again from the shards that are intact now.
    pub(super) fn restart_repair(&mut self, stripe_index: usize, events: &mut Vec<Event>) {
        self.abort_epoch("a stripe changed", events);
        let id = self.allocate_transfer();
        let unreachable = self.list_unreachable_members();
        let stripe = &mut self.stripes[stripe_index];
        stripe.is_degraded = true;
        stripe.release_promoted_parity();
        stripe.plan_repair(id, 0, &unreachable);
        stripe.adopt_speculation();
    }

    pub(super) fn assign_role(
        &mut self,
        incarnation: Incarnation,
        role: Role,
        stripe: u32,
        events: &mut Vec<Event>,
    ) {
        let member = self.members.get_mut(&incarnation).expect("only members are assigned");
        (member.role, member.stripe) = (role, Some(stripe));
        self.announce_role(incarnation, events);
    }

    fn announce_role(&self, incarnation: Incarnation, events: &mut Vec<Event>) {
        if self.phase != Phase::Running {
            return;
        }
        let Member { node, role, stripe, .. } = self.members[&incarnation];
        let ranks = self.get_worker_index(incarnation).into_iter();
        let ranks = ranks.flat_map(|index| self.config.layout.get_worker_ranks(index));
        events.push(Event::RoleAssigned { node, role, stripe, ranks: ranks.map(Rank).collect() });
    }

    pub fn get_worker_index(&self, incarnation: Incarnation) -> Option<u32> {
        let stripe = self.get_stripe_of(incarnation)?;
        Some(stripe.first_worker_index + stripe.get_worker_shard_index(incarnation)?)
    }

    pub(super) fn announce_roles(&mut self, events: &mut Vec<Event>) {
        let mut members: Vec<&Member> = self.members.values().collect();
        members.sort_by_key(|member| member.node);
        members.iter().for_each(|member| self.announce_role(member.peer.incarnation, events));
        events.push(self.describe_voters());
        (0..self.stripes.len())
            .for_each(|stripe_index| self.announce_protection(stripe_index, events));
    }

    fn announce_protection(&mut self, stripe_index: usize, events: &mut Vec<Event>) {
        if self.phase != Phase::Running {
            return;
        }
        let stripe = stripe_index as u32;
        self.announce_missing_parity(stripe_index, events);
        let missing_count = self.stripes[stripe_index].count_missing_rows() as u32;
        let parity_count = self.config.layout.parity_count - missing_count;
        let warning = self.describe_neighbors(stripe_index);
        events.extend(warning.map(|reason| Event::ProtectionReduced { stripe, reason }));
        let domain_sizes = self.count_domain_members(stripe_index);
        let largest =
            domain_sizes.iter().max_by_key(|&(_, size)| size).filter(|&(_, &size)| size > 1);
        if let Some((domain, size)) = largest {
            let reason = format!(
                "{size} of its members share the failure domain {domain:?}, so it survives the loss of \
                 {parity_count} nodes but of only {} whole domains",
                parity_count / size
            );
            events.push(Event::ProtectionReduced { stripe, reason });
        }
    }
}
