//! Compares a member with the job state, and reports its condition to the leader.

use respare_types::event::{LinkSymptom, Role};

use super::Membership;
use crate::coordinator::ReceivedReport;
use crate::message::{MemberMessage, MountFault, Report};
use crate::node::links::verify_links;
use crate::node::{Action, Context, Request};
use crate::state::Phase;

impl<S: Clone> Membership<S> {
    /// Issues the commands that the job state calls for, and reports the result.
    pub(super) fn reconcile_node(&mut self, context: &mut Context<S>) {
        let (own, now) = (context.get_incarnation(), context.clock.now);
        // The job can start without the nodes that have claimed another directory.
        if let Some((token, shared)) = self.output_token.zip(self.replica.state.output_token)
            && token != shared
        {
            return self.handle_claim(context, Ok(token));
        }
        let state = &*self.replica.state;
        if matches!(state.phase, Phase::Claiming | Phase::Running) && !self.is_claim_requested {
            self.is_claim_requested = true;
            context.push_action(Action::ClaimOutput(state.job));
        }
        if state.phase == Phase::Running && self.output_token.is_some() {
            self.participant.issue_commands(context, state);
            self.participant.forward_write_probe(context, self.queries.write_probe);
            self.services.issue_commands(context, state, self.queries);
        } else if state.phase == Phase::Running && state.members[&own].role == Role::Parity {
            // Parity needs no file system, and no epoch opens before its repair.
            self.participant.issue_commands(context, state);
        }
        self.requests.retain(|request| match request {
            Request::Stop => !state.stop_requested,
            Request::Signal(signal) => !state.has_signal(signal),
            Request::Terminate | Request::ConfirmTermination => true,
            Request::CancelLaunch(launch) => state.is_launch_waiting(*launch),
            Request::Drain(node) => {
                state.members.get(node).is_some_and(|member| !member.is_draining)
            }
        });
        let stall = self.participant.get_stall(state, now);
        let silent = self.links.find_unreachable(state, own, stall, &mut self.prober, now);
        let mut unreachable =
            Vec::from_iter(silent.into_iter().map(|peer| (peer, LinkSymptom::UnansweredPings)));
        let damaging = self.participant.list_damaging_peers(state);
        unreachable.extend(damaging.into_iter().map(|peer| (peer, LinkSymptom::DamagedData)));
        if self.lease.is_starved(&context.config, context.clock.real_now) {
            let leader = self.leader.map(|leader| leader.peer.incarnation);
            let leader = leader.filter(|&it| it != own && state.members.contains_key(&it));
            unreachable.extend(leader.map(|leader| (leader, LinkSymptom::LateLeases)));
        }
        let get_drained = |request: &Request| match *request {
            Request::Drain(node) => Some(node),
            _ => None,
        };
        let has_errors = matches!(context.mount_fault, Some(MountFault::Failed { .. }));
        let report = Report {
            is_ready_to_claim: state.is_ready_to_claim(),
            output_token: self.output_token,
            environment_changes: (state.phase == Phase::Claiming)
                .then(|| state.config.environment.list_changes(&context.config.job.environment)),
            seeds: context.own_seeds,
            probe: self.queries.probe,
            unreachable,
            lost_ports: context.lost_ports.iter().map(|port| port.name.clone()).collect(),
            may_need_lost_port: self.ports.update_ports(state, own, &context.lost_ports),
            has_regained_port: self.port_recovery.track_faults(
                &state.config,
                context.lost_ports.len(),
                now,
            ),
            has_regained_mount: self.mount_recovery.track_faults(
                &state.config,
                has_errors.into(),
                now,
            ),
            mount_fault: context.mount_fault.clone(),
            mount_check: self.services.mount_check,
            has_verified_links: verify_links(state, own, &mut self.prober, now),
            stop_requested: self.requests.contains(&Request::Stop),
            signal: self.requests.iter().find_map(|request| match *request {
                Request::Signal(signal) => Some(signal),
                _ => None,
            }),
            is_terminating: self.requests.contains(&Request::Terminate),
            has_direct_termination: self.requests.contains(&Request::ConfirmTermination),
            drain_requests: self.requests.iter().filter_map(get_drained).collect(),
            cancelled_launch: self.requests.iter().find_map(|request| match *request {
                Request::CancelLaunch(launch) => Some(launch),
                _ => None,
            }),
            speed: self.services.speed.clone(),
            has_steady_ranks: context.has_steady_ranks,
            memory_budget_bytes: context.config.memory_budget_bytes,
            stop_signal: context.config.stop_signal,
            spare_timeout: context.config.spare_timeout,
            failed_spare_requests: self.services.list_failed_requests(),
            fault: context.fault.clone(),
            ..self.participant.create_report(state, own, self.queries)
        };
        self.send_report(context, report);
    }

    fn send_report(&mut self, context: &mut Context<S>, report: Report) {
        let (state, now) = (&self.replica.state, context.clock.now);
        let Some(leader) = self.leader else { return };
        let is_heartbeat =
            self.heartbeat_timer.take_due(now, state.config.get_heartbeat_interval());
        self.is_idle &= !is_heartbeat;
        let is_requested = std::mem::take(&mut self.is_report_requested);
        // A missing shard counts only if the report is as new as the slot.
        let is_outdated =
            self.sent_report.0 != state.index && !report.missing_shard_indexes.is_empty();
        if !is_heartbeat && !is_requested && !is_outdated && report == self.sent_report.1 {
            return;
        }
        self.report_sequence += 1;
        self.sent_report = (state.index, report.clone());
        let (sequence, applied_index) = (self.report_sequence, state.index);
        let sent_at = context.clock.real_now;
        if leader.peer != context.config.peer {
            let hears_leader = now - self.leader_heard_at < state.config.failure_timeout;
            let report = Box::new(report);
            let message = MemberMessage::Report {
                sequence,
                sent_at,
                applied_index,
                is_heartbeat,
                hears_leader,
                report,
            };
            context.send_to_member(state.job, leader.peer, message);
        } else if let Some(voter) = &mut self.voter {
            voter.record_report(
                context,
                leader.peer.incarnation,
                ReceivedReport { sequence, applied_index, report },
                sent_at,
                true,
            );
        }
    }
}
