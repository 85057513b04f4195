//! Races that are too rare for the simulator's fixed schedules, played message by message.

mod admission;
mod deposed_leader;
mod group;
mod heartbeats;
mod idle_job;
mod live_faults;
mod network_outage;
mod parity_transfer;
mod starved_peer;

use respare_types::event::Outcome;
use respare_types::{Layout, NodeId};

use super::*;
use crate::entry::{Candidate, Entry, FenceReason, Removal};
use crate::message::{JoinRequest, Queries, Update};
use crate::placement::place_nodes;
use crate::state::Phase;
use crate::{CheckpointInterval, Fingerprint, JobConfig};

const TIMEOUT: Duration = Duration::from_secs(1);

fn create_candidate(index: u32) -> Candidate {
    let address = ([127, 0, 0, 1], index as u16).into();
    let peer = Peer { incarnation: Incarnation(100 + u64::from(index)), address };
    Candidate {
        peer,
        node: Some(NodeId(index)),
        host_name: "host".into(),
        domain: None,
        launch: None,
    }
}

fn get_peer(index: u32) -> Peer {
    create_candidate(index).peer
}

/// Returns the configuration of node 0, the only seed of a job of 3 workers and 2 parity nodes.
fn create_config() -> NodeConfig {
    let layout = Layout {
        rank_count: 3,
        ranks_per_node: 1,
        rank_groups: Default::default(),
        stripe_width: 3,
        parity_count: 2,
        spare_count: 0,
    };
    NodeConfig {
        job: JobConfig {
            layout,
            is_stripe_width_automatic: false,
            checkpoint_interval: CheckpointInterval::Auto,
            checkpoint_mode: None,
            mean_time_between_failures: None,
            failure_timeout: TIMEOUT,
            unrecoverable_timeout: TIMEOUT * 60,
            start_timeout: TIMEOUT * 60,
            slow_node_timeout: None,
            expected_node_count: 5,
            min_extra_node_count: 0,
            stop_signal: None,
            processor_variables: Vec::new(),
            rank_localities: Default::default(),
            environment: Default::default(),
        },
        fingerprint: Fingerprint::default(),
        peer: get_peer(0),
        node: Some(NodeId(0)),
        host_name: "host".into(),
        domain: None,
        seeds: vec![get_peer(0).address],
        known_addresses: Vec::new(),
        previous_job: None,
        launch: None,
        bootstrap_error: None,
        memory_budget_bytes: u64::MAX,
        stop_signal: None,
        spare_timeout: None,
        needs_exclusive_lease: false,
        cpu_cost_factor: 0.0,
    }
}

/// Returns the leader of a group that has admitted the nodes below `member_count`, in `phase`.
fn create_leader(member_count: u32, phase: Phase) -> Node<()> {
    let mut state = JobState::bootstrap(create_config().job, create_candidate(0), 0);
    state.apply_entry(&Entry::Admit((1..member_count).map(create_candidate).collect()));
    (state.index, state.phase) = (JobState::INITIAL_INDEX, phase);
    let mut node = Node::new(create_config());
    node.stage = Stage::Member(Box::new(Membership::new(&node.context, state, None)));
    assert_eq!(find_termination(node.poll_actions(Duration::ZERO)), None);
    assert!(node.is_leader());
    node
}

fn deliver_message(node: &mut Node<()>, sender: u32, message: Message) -> Vec<Action<()>> {
    node.handle_input(Duration::ZERO, Input::Message { sender: get_peer(sender), message });
    node.poll_actions(Duration::ZERO)
}

fn find_termination(mut actions: Vec<Action<()>>) -> Option<Termination> {
    match actions.pop()? {
        Action::Terminate(termination) => Some(termination),
        _ => None,
    }
}

fn list_messages(actions: &[Action<()>], recipient: u32) -> impl Iterator<Item = &Message> {
    actions.iter().filter_map(move |action| match action {
        Action::Send { peer, message } if *peer == get_peer(recipient) => Some(message),
        _ => None,
    })
}

/// Returns the announcement of a group that node 9 leads. The group of node 0 is job 100.
fn create_announcement(job: u64, is_established: bool) -> Announcement {
    Announcement {
        job: JobId(job),
        is_established,
        bootstrap_seed_index: 0,
        leader: Some(get_peer(9)),
    }
}

fn create_join(index: u32, fingerprint: Fingerprint) -> Message {
    Message::Join(JoinRequest {
        candidate: create_candidate(index),
        fingerprint,
        previous_job: None,
        heard_leader: Some(get_peer(0).incarnation),
        seed_index: Some(0),
    })
}

#[test]
fn a_superior_group_answers_an_announcement() {
    let message = Message::Announce(create_announcement(101, false));
    let actions = deliver_message(&mut create_leader(1, Phase::Forming), 9, message);
    let is_answer =
        |message: &Message| matches!(message, Message::Announce(own) if own.job.0 == 100);
    assert!(list_messages(&actions, 9).any(is_answer));
}

#[test]
fn an_inferior_group_follows_its_successor() {
    for successor in [create_announcement(99, false), create_announcement(101, true)] {
        let mut leader = create_leader(2, Phase::Forming);
        let actions = deliver_message(&mut leader, 9, Message::Announce(successor));
        let is_forwarded =
            |message: &Message| matches!(message, Message::Announce(it) if *it == successor);
        assert!(list_messages(&actions, 1).any(is_forwarded));
        assert_eq!(find_termination(actions), Some(Termination::Dissolved(Some(successor))));
    }
}

#[test]
fn a_seed_that_has_heard_of_a_started_job_bootstraps_no_second_one() {
    for is_established in [false, true] {
        let mut node = Node::new(create_config());
        deliver_message(&mut node, 9, Message::Announce(create_announcement(101, is_established)));
        deliver_message(&mut node, 0, create_join(0, Fingerprint::default()));
        (0..100).for_each(|tick| drop(node.poll_actions(TIMEOUT / 20 * tick)));
        assert_eq!(node.get_state().is_none(), is_established);
    }
}

#[test]
fn a_spare_that_joins_as_the_leader_dies_leaves_its_own_group() {
    let (state, entries, queries) = (None, Vec::new(), Queries::default());
    let lease = Lease::default();
    let update =
        MemberMessage::Update(Update { term: 2, state, first_index: 9, entries, queries, lease });
    let message = Message::Member { job: JobId(101), message: update };
    let actions = deliver_message(&mut create_leader(1, Phase::Forming), 9, message);
    assert_eq!(find_termination(actions), Some(Termination::Dissolved(None)));
}

#[test]
fn a_leader_that_its_predecessor_dismisses_still_tells_the_members() {
    let mut leader = create_leader(3, Phase::Ended(Outcome::Succeeded));
    let create_message = |message| Message::Member { job: JobId(100), message };
    let dismissal = create_message(MemberMessage::Dismiss(Outcome::Succeeded));
    assert_eq!(find_termination(deliver_message(&mut leader, 1, dismissal)), None);
    let actions = deliver_message(&mut leader, 2, create_message(MemberMessage::Ping));
    let is_dismissal = |message: &Message| {
        matches!(message, Message::Member { message: MemberMessage::Dismiss(_), .. })
    };
    assert!(list_messages(&actions, 2).any(is_dismissal));
}

#[test]
fn an_agent_on_a_different_host_is_refused() {
    let host = [("vDSO".to_owned(), "1f2e".to_owned())].into();
    let mut leader = create_leader(1, Phase::Forming);
    let actions = deliver_message(
        &mut leader,
        1,
        create_join(1, Fingerprint { host, ..Fingerprint::default() }),
    );
    let is_refusal = |message: &Message| matches!(message, Message::Refuse { reason } if reason.contains("vDSO"));
    assert!(list_messages(&actions, 1).any(is_refusal));
    assert_eq!(leader.get_state().unwrap().members.len(), 1);
}

#[test]
fn a_start_that_lacks_agents_names_the_refused_ones_until_they_are_admitted() {
    let mut leader = create_leader(1, Phase::Forming);
    for index in [1, 2, 2, 3] {
        let fingerprint = Fingerprint { program: 7, ..Fingerprint::default() };
        deliver_message(&mut leader, index, create_join(index, fingerprint));
    }
    deliver_message(&mut leader, 3, create_join(3, Fingerprint::default()));
    let mut ticks = (0..4000).map(|tick| leader.poll_actions(TIMEOUT / 20 * tick));
    let termination = format!("{:?}", ticks.find_map(find_termination));
    let expected = "; 2 refused on host, each because its program binary differs from the job's";
    assert!(termination.contains(expected), "{termination}");
}

#[test]
fn a_loss_names_the_dead_workers_and_not_the_promoted_parity_nodes() {
    let mut state = create_leader(5, Phase::Forming).get_state().unwrap().clone();
    let nodes = Vec::from_iter(state.members.keys().map(|&incarnation| (incarnation, None)));
    let placement = place_nodes(&state.config.layout, &nodes).unwrap();
    state.apply_entry(&Entry::Place { stripe_width: 3, placement });
    state.phase = Phase::Running;
    for node in [1, 2] {
        let removal =
            Removal { incarnation: get_peer(node).incarnation, reason: FenceReason::Exited };
        state.apply_entry(&Entry::Fence { removals: vec![removal], silent_spares: Vec::new() });
        let id = state.stripes[0].repair.as_ref().unwrap().id;
        state.apply_entry(&Entry::CompleteRepair { stripe: 0, id, duration: Duration::ZERO });
    }
    let outcome = state.describe_loss(0, |node| node == get_peer(3).incarnation, "killed");
    assert!(format!("{outcome:?}").contains("lost nodes 1, 2, 3 and"), "{outcome:?}");
}

#[test]
fn a_new_node_goes_to_the_stripe_with_the_most_vacancies() {
    let mut state = JobState::bootstrap(create_config().job, create_candidate(0), 0);
    state.config.layout.stripe_width = 2;
    state.apply_entry(&Entry::Admit((1..8).map(create_candidate).collect()));
    let nodes = Vec::from_iter(state.members.keys().map(|&incarnation| (incarnation, None)));
    let placement = place_nodes(&state.config.layout, &nodes).unwrap();
    state.apply_entry(&Entry::Place { stripe_width: 2, placement });
    state.phase = Phase::Running;
    let removals = [(0, 2), (1, 1), (1, 2)].map(|(stripe, slot)| Removal {
        incarnation: state.stripes[stripe].slots[slot].holder.unwrap(),
        reason: FenceReason::Exited,
    });
    state.apply_entry(&Entry::Fence { removals: removals.into(), silent_spares: Vec::new() });
    state.apply_entry(&Entry::Admit(vec![create_candidate(8)]));
    assert_eq!(state.members[&get_peer(8).incarnation].stripe, Some(1));
}

/// One stripe of 32 workers needs 33 nodes. Two, which separate the domains, need 34.
#[test]
fn the_automatic_stripe_width_waits_for_a_late_agent_but_not_for_an_absent_one() {
    for (late_count, expected_stripe_count) in [(1, 2), (0, 1)] {
        let mut group = group::Group::new(34, |index| {
            let mut config = create_config();
            config.job.layout =
                Layout { rank_count: 32, stripe_width: 64, parity_count: 1, ..config.job.layout };
            config.job.is_stripe_width_automatic = true;
            config.job.expected_node_count = 33;
            NodeConfig { domain: Some(format!("blade{}", index / 2)), ..config }
        });
        (0..100).for_each(|_| group.advance_nodes(33, |_, _| true));
        (0..200).for_each(|_| group.advance_nodes(33 + late_count, |_, _| true));
        assert_eq!(group.nodes[0].get_state().unwrap().stripes.len(), expected_stripe_count);
    }
}
