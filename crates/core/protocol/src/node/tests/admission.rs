//! Which nodes get roles, and when an agent stops looking for its job.

use std::collections::BTreeMap;

use respare_types::event::Role;

use super::*;

/// Returns a job of 3 workers and 2 parity nodes, without spares.
fn create_running_job() -> JobState {
    let mut state = create_leader(5, Phase::Forming).get_state().unwrap().clone();
    let nodes = Vec::from_iter(state.members.keys().map(|&incarnation| (incarnation, None)));
    let placement = place_nodes(&state.config.layout, &nodes).unwrap();
    state.apply_entry(&Entry::Place { stripe_width: 3, placement });
    state.phase = Phase::Running;
    state
}

#[test]
fn a_waiting_launch_gets_more_than_m_roles_only_once_it_can_take_the_job_over() {
    let mut state = create_running_job();
    let count_roles = |state: &JobState| {
        let incoming = state.members.values().filter(|member| member.launch != state.launch);
        incoming.filter(|member| member.role != Role::Spare).count()
    };
    let admit_node = |state: &mut JobState, index| {
        let candidate = Candidate { launch: Some(LaunchId(1)), ..create_candidate(index) };
        state.apply_entry(&Entry::Admit(vec![candidate]));
    };
    (5..8).for_each(|index| admit_node(&mut state, index));
    for index in [3, 4, 0] {
        let incarnation = state.stripes[0].slots[index].holder.unwrap();
        let removals = vec![Removal { incarnation, reason: FenceReason::Exited }];
        state.apply_entry(&Entry::Fence { removals, silent_spares: Vec::new() });
        while let Some(id) = state.stripes[0].repair.as_ref().map(|repair| repair.id) {
            state.apply_entry(&Entry::CompleteRepair { stripe: 0, id, duration: Duration::ZERO });
        }
    }
    assert_eq!((state.fenced.len(), count_roles(&state)), (3, 2));
    (8..10).for_each(|index| admit_node(&mut state, index));
    assert_eq!(count_roles(&state), 3);
}

#[test]
fn a_new_node_answers_a_reassigned_request_last() {
    let (mut state, requester) = (create_running_job(), get_peer(0).incarnation);
    for request in [1, 1, 2] {
        state.apply_entry(&Entry::RequestSpare { request, requester });
    }
    state.apply_entry(&Entry::Admit(vec![create_candidate(5)]));
    assert_eq!(state.spare_requests, BTreeMap::from([(1, requester)]));
}

#[test]
fn an_agent_that_must_not_bootstrap_gives_up_early_only_if_no_voter_is_silent() {
    for is_refused in [true, false] {
        let address = get_peer(7).address;
        let mut config = NodeConfig { seeds: vec![address], ..create_config() };
        config.bootstrap_error = Some("a job is running".into());
        config.job.start_timeout = 100 * TIMEOUT;
        let mut node = Node::<()>::new(config);
        if is_refused {
            let failure = AddressFailure::Refused;
            node.handle_input(Duration::ZERO, Input::AddressFailed { address, failure });
        }
        let mut times = (0..3000).map(|index| TIMEOUT * index / 20);
        let exit_time = times.find(|&time| find_termination(node.poll_actions(time)).is_some());
        assert_eq!(exit_time, Some(TIMEOUT * if is_refused { 3 } else { 100 }));
    }
}

#[test]
fn late_grants_let_the_ranks_run_or_count_as_a_broken_link() {
    for needs_exclusive_lease in [false, true] {
        let config = NodeConfig { needs_exclusive_lease, ..create_config() };
        let mut held = lease::HeldLease::default();
        for index in 0..12 {
            let now = TIMEOUT * (40 + index) / 4;
            held.add_grant(&config.job, Lease { expires_at: now, is_exclusive: true }, now);
            assert_eq!(held.get_deadline(&config) > now, !needs_exclusive_lease && index > 0);
            assert_eq!(held.is_starved(&config, now), needs_exclusive_lease && index >= 8);
        }
    }
}
