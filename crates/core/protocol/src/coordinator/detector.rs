//! Decides which nodes are fenced, and when a stripe is lost for good.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use respare_types::Incarnation;
use respare_types::event::{BrokenLink, LinkSymptom, Role};

use super::overload::OverloadMonitor;
use super::payload::PayloadMonitor;
use super::reconnection::GracePeriod;
use super::{ReceivedReport, View};
use crate::entry::{Entry, FenceReason, Removal};
use crate::state::Phase;
use crate::{JobConfig, JobState};

/// In timeouts: the silence that counts as a failure of an agent whose process is known to run.
const STARVATION_FACTOR: u32 = 15;
/// The same for any other agent, while a transfer fills the queues of the leader.
const CONGESTION_FACTOR: u32 = 4;
/// In timeouts: how long after the last payload a message can still wait for a retransmission. The agent
/// gives a connection attempt up after this time.
const BACKOFF_FACTOR: u32 = 4;

#[derive(Default)]
struct Liveness {
    heard_at: Duration,
    /// When the member was last silent for the suspicion timeout.
    suspected_at: Option<Duration>,
    /// When its process was last seen running during that silence.
    running_at: Option<Duration>,
    /// For each voter that cannot reach the member either, the time of its last confirmation.
    confirmations: BTreeMap<Incarnation, Duration>,
}

type Link = (Incarnation, Incarnation);

/// An observer, its peer, and what it has observed.
type Observation = (Incarnation, Incarnation, LinkSymptom);

#[derive(Default)]
pub(crate) struct Detector {
    members: BTreeMap<Incarnation, Liveness>,
    /// For each broken link, since when both of its ends have been alive.
    broken_links: BTreeMap<Link, Duration>,
    /// The ends of broken links that have stayed, each with the end that was chosen instead.
    retained_link_ends: BTreeMap<Incarnation, Incarnation>,
    /// For each stripe, since when it has had more unreachable members than it can lose.
    blocked_stripes: BTreeMap<usize, Duration>,
    /// For each stripe, when that was last the case.
    last_blocked_at: BTreeMap<usize, Duration>,
    /// As of the last decision.
    suspects: BTreeSet<Incarnation>,
    /// Since when each member has been a suspect, an end of a broken link, or faulty without a replacement.
    unreachable_since: BTreeMap<Incarnation, Duration>,
    pub(super) payload: PayloadMonitor,
    overload: OverloadMonitor,
    grace_period: GracePeriod,
    /// The failure timeout, extended under overload.
    timeout: Duration,
}

impl Detector {
    /// Starts the term of a leader that has last heard `predecessor` at `heard_at`.
    pub fn record_election(
        &mut self,
        state: &JobState,
        (predecessor, heard_at): (Incarnation, Duration),
        now: Duration,
    ) {
        self.members.entry(predecessor).or_default().heard_at = heard_at;
        if state.is_established() {
            self.grace_period.record_return(&state.config, heard_at, now);
        }
    }

    pub fn record_heard(&mut self, config: &JobConfig, incarnation: Incarnation, time: Duration) {
        let liveness = self.members.entry(incarnation).or_default();
        if liveness.suspected_at.is_some_and(|suspected_at| suspected_at > liveness.heard_at) {
            self.overload.record_return(incarnation, time, time - liveness.heard_at);
            self.grace_period.record_return(config, liveness.heard_at, time);
        }
        liveness.heard_at = time;
        liveness.running_at = None;
        liveness.confirmations.clear();
    }

    pub fn record_running(&mut self, suspect: Incarnation, now: Duration) {
        self.members.entry(suspect).and_modify(|liveness| liveness.running_at = Some(now));
    }

    /// Returns whether `suspect` has been silent for its timeout.
    fn has_timed_out(&self, view: View, suspect: Incarnation) -> bool {
        let Liveness { heard_at, running_at, .. } = self.members[&suspect];
        let is_running = running_at.is_some_and(|time| view.now - time < self.timeout);
        let factor =
            if is_running { STARVATION_FACTOR } else { self.get_payload_factor(view, suspect) };
        view.now - heard_at >= self.timeout * factor
    }

    /// Returns the timeouts for which transfers can delay the reports of a healthy `node`.
    fn get_payload_factor(&self, View { state, leader, now, .. }: View, node: Incarnation) -> u32 {
        let is_recent = |time: Option<Duration>| time.is_some_and(|it| now - it < self.timeout);
        if is_recent(self.payload.get_node_time(state, node)) {
            STARVATION_FACTOR
        } else if is_recent(self.payload.get_stripe_time(state, leader)) {
            CONGESTION_FACTOR
        } else {
            1
        }
    }

    /// Returns the time since the stripe of either end of `link` last moved payload.
    fn get_payload_idle_time(&self, view: View, (first, second): Link) -> Option<Duration> {
        let times = [first, second].map(|end| self.payload.get_stripe_time(view.state, end));
        Some(view.now - times.into_iter().max()??)
    }

    pub fn record_confirmation(&mut self, suspect: Incarnation, voter: Incarnation, now: Duration) {
        if let Some(liveness) = self.members.get_mut(&suspect) {
            liveness.confirmations.insert(voter, now);
        }
    }

    /// Starts the silence of new members, and forgets fenced ones.
    pub fn update_members(&mut self, state: &JobState, now: Duration) {
        self.members.retain(|incarnation, _| state.members.contains_key(incarnation));
        for &incarnation in state.members.keys() {
            self.members
                .entry(incarnation)
                .or_insert(Liveness { heard_at: now, ..Liveness::default() });
        }
    }

    /// Returns the members that have been silent for the suspicion timeout or refuse connections.
    pub fn find_suspects(&mut self, view: View) -> BTreeSet<Incarnation> {
        let timeout = view.state.config.get_suspicion_timeout();
        let mut suspects = BTreeSet::new();
        for (&incarnation, liveness) in &mut self.members {
            let is_gone = view.prober.is_gone(incarnation);
            if incarnation != view.leader && (is_gone || view.now - liveness.heard_at >= timeout) {
                liveness.suspected_at = Some(view.now);
                suspects.insert(incarnation);
            }
        }
        suspects
    }

    pub fn get_suspects(&self) -> &BTreeSet<Incarnation> {
        &self.suspects
    }

    pub(super) fn is_overloaded(&self, config: &JobConfig) -> bool {
        self.timeout > config.failure_timeout
    }

    pub(super) fn decide_fence(
        &mut self,
        view: View,
        reports: &BTreeMap<Incarnation, ReceivedReport>,
    ) -> Option<Entry> {
        let state = view.state;
        self.timeout = self.overload.compute_timeout(state.config.failure_timeout, view.now);
        let suspects = self.find_suspects(view);
        self.suspects.clone_from(&suspects);
        let mut removals = Vec::new();
        let faulty_nodes = list_unreplaced_faulty_nodes(state, reports);
        let mut blocked_stripes = BTreeSet::from_iter(
            faulty_nodes.iter().filter_map(|node| Some(state.members[node].stripe? as usize)),
        );
        let is_lost_extra_node =
            |node| suspects.contains(&node) && state.members[&node].role != Role::Worker;
        for &incarnation in &suspects {
            let Some(reason) = self.confirm_failure(view, incarnation) else { continue };
            // Another stripe gives up a parity node only once its own failures of that moment are known.
            let needs_other_stripe = state.is_established()
                && state.get_stripe_of(incarnation).is_some_and(|stripe| {
                    state.needs_other_stripe(stripe, |holder| view.prober.is_gone(holder))
                });
            let heard_at = self.members[&incarnation].heard_at;
            if needs_other_stripe && view.now - heard_at < self.timeout {
                continue;
            }
            // If more nodes are silent than the stripe can lose, each of them may be the one whose
            // return saves the job, so only those that have exited are fenced.
            let is_lost = |holder| match reason {
                FenceReason::Exited if !needs_other_stripe => view.prober.is_gone(holder),
                _ => suspects.contains(&holder),
            };
            match state.members[&incarnation].stripe.map(|stripe| stripe as usize) {
                // While the job waits for several workers, each node that joins rebuilds one of them.
                Some(_)
                    if removals.is_empty()
                        && state.count_unreplaced_members() > 0
                        && suspects == state.list_unreachable_members()
                        && state.has_quorum_without(is_lost)
                        && state.can_replace(|node| {
                            node == incarnation || is_lost_extra_node(node)
                        }) =>
                {
                    removals.push(Removal { incarnation, reason })
                }
                Some(stripe) if !state.can_lose(&state.stripes[stripe], is_lost) => {
                    blocked_stripes.insert(stripe);
                }
                // A fenced voter stops voting at once, before the log can remove it from the group.
                _ if state.voters.contains(&incarnation) && !state.has_quorum_without(is_lost) => {}
                // A new leader suspects only its predecessor at first. The others may be lost too.
                Some(stripe)
                    if reason == FenceReason::Silent
                        && !state.can_lose(&state.stripes[stripe], |holder| {
                            is_lost(holder) || !reports.contains_key(&holder)
                        }) => {}
                // Nodes that were cut off together return together, a moment apart.
                Some(stripe)
                    if reason == FenceReason::Silent && self.was_blocked_recently(stripe, view) => {
                }
                _ if reason == FenceReason::Silent
                    && self.grace_period.is_pending(heard_at, view.now) => {}
                _ => removals.push(Removal { incarnation, reason }),
            }
        }
        if removals.is_empty() {
            removals.extend(self.choose_link_end(view, reports, &suspects, &mut blocked_stripes));
        }
        self.last_blocked_at.extend(blocked_stripes.iter().map(|&stripe| (stripe, view.now)));
        let link_ends = self.broken_links.keys().flat_map(|&(first, second)| [first, second]);
        let nodes = suspects.iter().copied().chain(link_ends).chain(faulty_nodes);
        let get_start = |node| *self.unreachable_since.get(&node).unwrap_or(&view.now);
        self.unreachable_since = nodes.map(|node| (node, get_start(node))).collect();
        if let Some(end) = self.decide_loss(view, reports, &blocked_stripes) {
            return Some(end);
        }
        let silent_spares = Vec::from_iter(suspects);
        (!removals.is_empty()).then_some(Entry::Fence { removals, silent_spares })
    }

    fn is_unreachable(&self, node: Incarnation) -> bool {
        self.unreachable_since.contains_key(&node)
    }

    /// Returns the unreachable members of the stripes that have had too many of them for `duration`.
    pub(super) fn find_awaited_nodes(
        &self,
        view: View,
        duration: Duration,
    ) -> BTreeSet<Incarnation> {
        let stripes =
            self.blocked_stripes.iter().filter(|&(_, &since)| view.now - since >= duration);
        let holders = stripes.flat_map(|(&stripe, _)| view.state.stripes[stripe].get_holders());
        holders.filter(|&holder| self.is_unreachable(holder)).collect()
    }

    fn was_blocked_recently(&self, stripe: usize, view: View) -> bool {
        self.last_blocked_at
            .get(&stripe)
            .is_some_and(|&time| view.now - time < view.state.config.failure_timeout)
    }

    /// Returns why `suspect` counts as failed, if it does.
    fn confirm_failure(&self, view: View, suspect: Incarnation) -> Option<FenceReason> {
        if view.prober.is_gone(suspect) {
            return Some(FenceReason::Exited);
        }
        let config = &view.state.config;
        let liveness = &self.members[&suspect];
        let is_recent = |&&time: &&Duration| view.now - time < config.get_suspicion_timeout();
        let confirmation_count = 1 + liveness.confirmations.values().filter(is_recent).count();
        let is_confirmed = 2 * confirmation_count > view.state.voters.len();
        (is_confirmed && self.has_timed_out(view, suspect)).then_some(FenceReason::Silent)
    }

    /// Returns the observations of members that are both alive, but cannot reach each other.
    fn collect_broken_links(
        &self,
        view: View,
        reports: &BTreeMap<Incarnation, ReceivedReport>,
        suspects: &BTreeSet<Incarnation>,
    ) -> Vec<Observation> {
        // The reports do not say since when a link is broken.
        if self.grace_period.is_pending(Duration::ZERO, view.now) {
            return Vec::new();
        }
        let timeout = self.timeout;
        let is_steady = |incarnation: &Incarnation| {
            self.members.get(incarnation).is_some_and(|liveness| {
                liveness.suspected_at.is_none_or(|time| view.now - time >= timeout)
            })
        };
        let reported = reports.iter().flat_map(|(&reporter, received)| {
            let observations = received.report.unreachable.iter();
            observations.map(move |&(target, symptom)| (reporter, target, symptom))
        });
        let is_congested = |link| {
            self.get_payload_idle_time(view, link).is_some_and(|it| it < BACKOFF_FACTOR * timeout)
        };
        let reported = reported.filter(|&(reporter, target, symptom)| {
            is_steady(&reporter)
                && is_steady(&target)
                && (symptom == LinkSymptom::DamagedData || !is_congested((reporter, target)))
        });
        // The voters still reach such a suspect, so only its link to the leader is broken.
        let unconfirmed = suspects.iter().filter(|&&suspect| {
            let silence = view.now - self.members[&suspect].heard_at;
            self.has_timed_out(view, suspect)
                && self.confirm_failure(view, suspect).is_none()
                && (!is_congested((view.leader, suspect)) || silence >= STARVATION_FACTOR * timeout)
        });
        let missing = unconfirmed.map(|&it| (view.leader, it, LinkSymptom::MissingReports));
        reported.chain(missing).collect()
    }

    fn describe_link(
        &self,
        view: View,
        reports: &BTreeMap<Incarnation, ReceivedReport>,
        observation @ (observer, peer, symptom): Observation,
    ) -> BrokenLink {
        let link = get_link(observation);
        let payload = reports.get(&observer).and_then(|it| it.report.payload.as_ref());
        BrokenLink {
            observer: view.state.members[&observer].node,
            peer: view.state.members[&peer].node,
            symptom,
            broken_seconds: (view.now - self.broken_links[&link]).as_secs_f64(),
            payload_idle_seconds: self.get_payload_idle_time(view, link).map(|it| it.as_secs_f64()),
            verified_bytes: payload.map_or(0, |payload| payload.verified_bytes),
        }
    }

    /// Returns the end of a lasting broken link that has the most broken links and can be lost.
    fn choose_link_end(
        &mut self,
        view: View,
        reports: &BTreeMap<Incarnation, ReceivedReport>,
        suspects: &BTreeSet<Incarnation>,
        blocked_stripes: &mut BTreeSet<usize>,
    ) -> Option<Removal> {
        let View { state, now, leader, .. } = view;
        let observations = self.collect_broken_links(view, reports, suspects);
        let links = BTreeSet::from_iter(observations.iter().copied().map(get_link));
        self.broken_links.retain(|link, _| links.contains(link));
        let mut neighbors = BTreeMap::<Incarnation, Vec<Incarnation>>::new();
        let mut candidates = BTreeSet::new();
        for (first, second) in links {
            neighbors.entry(first).or_default().push(second);
            neighbors.entry(second).or_default().push(first);
            let since = *self.broken_links.entry((first, second)).or_insert(now);
            if now - since >= self.timeout {
                candidates.extend([first, second]);
            }
        }
        let can_fence = |&candidate: &Incarnation| {
            // If the leader goes, its successor can reach the nodes that it cannot.
            let is_lost = |node| {
                node == candidate
                    || suspects.contains(&node) && !neighbors[&candidate].contains(&node)
            };
            state.has_quorum_without(is_lost)
                && state
                    .get_stripe_of(candidate)
                    .is_none_or(|stripe| state.can_lose(stripe, is_lost))
        };
        let chosen = candidates.iter().copied().filter(can_fence).min_by_key(|candidate| {
            let member = &state.members[candidate];
            let link_count = neighbors[candidate].len();
            (
                Reverse(link_count),
                // If a node's link to the replacement of its peer breaks too, the fault is probably its own.
                !self
                    .retained_link_ends
                    .get(candidate)
                    .is_some_and(|it| state.fenced.contains_key(it)),
                *candidate == leader,
                member.role == Role::Worker,
                Reverse(member.node),
            )
        });
        let Some(incarnation) = chosen else {
            let stripes = candidates.iter().filter_map(|candidate| state.members[candidate].stripe);
            blocked_stripes.extend(stripes.map(|stripe| stripe as usize));
            return None;
        };
        self.retained_link_ends.extend(neighbors[&incarnation].iter().map(|&it| (it, incarnation)));
        let nodes = neighbors[&incarnation].iter().map(|neighbor| state.members[neighbor].node);
        let evidence = observations.into_iter().filter(|it| [it.0, it.1].contains(&incarnation));
        let evidence = evidence.map(|it| self.describe_link(view, reports, it)).collect();
        let reason = FenceReason::BrokenLinks { nodes: nodes.collect(), evidence };
        Some(Removal { incarnation, reason })
    }

    /// Ends the job if a stripe that cannot be decoded, or lacks a worker, will stay so.
    fn decide_loss(
        &mut self,
        View { state, prober, now, .. }: View,
        reports: &BTreeMap<Incarnation, ReceivedReport>,
        blocked_stripes: &BTreeSet<usize>,
    ) -> Option<Entry> {
        self.blocked_stripes.retain(|stripe, _| blocked_stripes.contains(stripe));
        blocked_stripes.iter().for_each(|&it| _ = self.blocked_stripes.entry(it).or_insert(now));
        // A firewall can also refuse connections, so the refusals must last.
        let has_exited = |holder| prober.has_exited(holder);
        // Such a spare is released once its links work, or lead only to unreachable members.
        let has_withheld_spare = || {
            state.members.iter().any(|(&node, member)| {
                state.broken_links.contains_key(&member.node)
                    && !member.is_draining
                    && !has_exited(node)
            })
        };
        let unreachable_since = &self.unreachable_since;
        self.blocked_stripes.iter().find_map(|(&index, &since)| {
            let (stripe, timeout) = (&state.stripes[index], state.config.unrecoverable_timeout);
            // Each node has its own timer, so that a short fault does not inherit the age of a long one.
            let has_lasted = |duration| {
                move |node| {
                    let start = unreachable_since.get(&node);
                    start.is_some_and(|&start| now - start.max(since) >= duration)
                }
            };
            let lacks_nodes = !state.can_replace(|node| self.is_unreachable(node));
            let request_timeout = find_spare_timeout(reports).filter(|_| lacks_nodes);
            let is_overdue = has_lasted(timeout.max(request_timeout.unwrap_or_default()));
            let mut unreachable = stripe.get_holders().filter(|&node| self.is_unreachable(node));
            let cause = if !state.can_decode(stripe, has_exited) {
                "their agents have exited"
            } else if !can_request_nodes(state, reports)
                && !state.can_lose(stripe, has_exited)
                && !state.can_replace_after_repairs(has_exited)
                && !has_withheld_spare()
            {
                "no node is left for their ranks, and none is requested"
            } else if now - since < timeout
                || state.can_decode(stripe, has_lasted(timeout))
                    && state.can_lose(stripe, is_overdue)
                    && !unreachable.all(is_overdue)
            {
                return None;
            } else if state.count_unreplaced_members() > 0 {
                "no node is left for their ranks, and none has joined in time"
            } else {
                "unreachable for --unrecoverable-timeout"
            };
            let fault =
                stripe.get_holders().find_map(|node| reports.get(&node)?.report.fault.as_ref());
            let cause =
                fault.map_or(cause.to_owned(), |fault| format!("{cause}; one is faulty: {fault}"));
            Some(Entry::End(state.describe_loss(index, |node| self.is_unreachable(node), &cause)))
        })
    }
}

fn get_link((observer, peer, _): Observation) -> Link {
    (observer.min(peer), observer.max(peer))
}

fn find_spare_timeout(reports: &BTreeMap<Incarnation, ReceivedReport>) -> Option<Duration> {
    reports.values().find_map(|received| received.report.spare_timeout)
}

fn can_request_nodes(state: &JobState, reports: &BTreeMap<Incarnation, ReceivedReport>) -> bool {
    find_spare_timeout(reports).is_some() || state.counters.last_spare_request > 0
}

/// Returns the faulty members that stay only until a requested node can replace them.
pub(super) fn list_unreplaced_faulty_nodes(
    state: &JobState,
    reports: &BTreeMap<Incarnation, ReceivedReport>,
) -> BTreeSet<Incarnation> {
    let is_faulty = |node| reports.get(&node).is_some_and(|it| it.report.fault.is_some());
    let lacks_only_nodes = |&node: &Incarnation| {
        state.get_stripe_of(node).is_some_and(|stripe| {
            state.phase == Phase::Running
                && state.can_decode(stripe, is_faulty)
                && !state.can_lose(stripe, is_faulty)
                && can_request_nodes(state, reports)
        })
    };
    let faulty = reports.iter().filter(|(_, received)| received.report.fault.is_some());
    faulty.map(|(&node, _)| node).filter(lacks_only_nodes).collect()
}
