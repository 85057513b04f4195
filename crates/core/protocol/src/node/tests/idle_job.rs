//! The heartbeats of an idle job, with nodes that are polled only for a message or when they ask for it.

use std::collections::VecDeque;

use respare_types::Generation;

use super::group::Group;
use super::*;

const NODE_COUNT: usize = 5;

impl Group {
    fn start_idle_job() -> Self {
        let mut config = create_config();
        config.job.checkpoint_interval = CheckpointInterval::Never;
        let mut group = Self::new(NODE_COUNT as u32, |_| config.clone());
        group.run_partitioned(5 * TIMEOUT, |_, _| true);
        for input in [
            Input::OutputClaimed(Ok(1)),
            Input::Rank(RankEvent::Computing { generation: Generation(0) }),
        ] {
            (0..NODE_COUNT).for_each(|index| group.pass_input(index, input.clone()));
            group.run_partitioned(TIMEOUT, |_, _| true);
        }
        assert!(group.nodes[0].is_leader());
        group
    }

    /// Runs the nodes from `first_index` on, and returns the times at which each was polled.
    fn run_on_demand(
        &mut self,
        duration: Duration,
        first_index: usize,
    ) -> [Vec<Duration>; NODE_COUNT] {
        let (end_time, mut poll_times) =
            (self.now + duration, <[Vec<Duration>; NODE_COUNT]>::default());
        let mut due_times = [self.now; NODE_COUNT];
        while let Some(index) = (first_index..NODE_COUNT).min_by_key(|&index| due_times[index])
            && due_times[index] < end_time
        {
            self.now = due_times[index];
            let mut queue = VecDeque::from([index]);
            while let Some(index) = queue.pop_front() {
                for action in self.nodes[index].poll_actions(self.now) {
                    if let Action::Send { peer, message } = action
                        && let receiver = usize::from(peer.address.port())
                        && receiver >= first_index
                    {
                        self.pass_input(
                            receiver,
                            Input::Message { sender: get_peer(index as u32), message },
                        );
                        queue.push_back(receiver);
                    }
                }
                due_times[index] = self.now + self.nodes[index].get_poll_interval();
                poll_times[index].push(self.now);
            }
        }
        poll_times.iter_mut().for_each(Vec::dedup);
        poll_times
    }
}

#[test]
fn followers_wake_together_once_per_heartbeat_and_keep_their_leases() {
    let mut group = Group::start_idle_job();
    let poll_times = group.run_on_demand(10 * TIMEOUT, 0);
    assert!(poll_times[1].len() <= 41, "{:?}", poll_times[1]);
    for index in 1..NODE_COUNT {
        assert_eq!(poll_times[index], poll_times[1]);
        assert!(group.nodes[index].get_lease().expires_at >= group.now + TIMEOUT * 2 / 5);
    }
}

#[test]
fn silent_leader_is_fenced_one_timeout_after_its_last_heartbeat() {
    let mut group = Group::start_idle_job();
    let heartbeat_time = *group.run_on_demand(TIMEOUT, 0)[1].last().unwrap();
    group.run_on_demand(heartbeat_time + TIMEOUT * 13 / 20 - group.now, 1);
    assert!(group.nodes[1..].iter().any(Node::is_leader));
    group.run_on_demand(heartbeat_time + TIMEOUT * 11 / 10 - group.now, 1);
    assert!(group.nodes[1].get_state().unwrap().fenced.contains_key(&get_peer(0).incarnation));
}
