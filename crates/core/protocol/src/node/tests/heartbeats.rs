//! The spacing of the reports of a member that is polled no more often than it asks for.

use super::group::Group;
use super::*;

#[test]
fn an_input_just_before_a_heartbeat_does_not_postpone_it() {
    let mut config = create_config();
    (config.job.layout.spare_count, config.job.expected_node_count) = (1, 6);
    let mut group = Group::new(6, |_| config.clone());
    (0..500).for_each(|_| group.advance_nodes(6, |_, _| true));
    let voters = group.nodes[0].get_state().unwrap().voters.clone();
    let index = (0..6).find(|&index| !voters.contains(&get_peer(index).incarnation)).unwrap();
    let node = &mut group.nodes[index as usize];
    let heartbeat_interval = config.job.get_heartbeat_interval();
    let input_interval = heartbeat_interval - Duration::from_millis(1);
    let is_heartbeat = |message: &Message| {
        matches!(
            message,
            Message::Member { message: MemberMessage::Report { is_heartbeat: true, .. }, .. }
        )
    };
    let (mut now, mut sent_at) = (group.now, group.now);
    for _ in 0..20 {
        now += node.get_poll_interval().min(input_interval);
        assert!(now - sent_at <= heartbeat_interval, "no heartbeat for {:?}", now - sent_at);
        let (job, message) = (node.get_state().unwrap().job, MemberMessage::Ping);
        let message = Message::Member { job, message };
        node.handle_input(now, Input::Message { sender: get_peer(0), message });
        if list_messages(&node.poll_actions(now), 0).any(is_heartbeat) {
            sent_at = now;
        }
    }
}
