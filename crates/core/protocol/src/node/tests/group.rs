//! Nodes that exchange their messages in steps of 10 ms.

use super::*;

const STEP: Duration = Duration::from_millis(10);

pub struct Group {
    pub nodes: Vec<Node<()>>,
    pub now: Duration,
}

impl Group {
    pub fn new(node_count: u32, create_config: impl Fn(u32) -> NodeConfig) -> Self {
        let create_node = |index| {
            Node::new(NodeConfig {
                peer: get_peer(index),
                node: Some(NodeId(index)),
                ..create_config(index)
            })
        };
        Self { nodes: (0..node_count).map(create_node).collect(), now: Duration::ZERO }
    }

    /// Polls the first `running_count` nodes. `is_delivered` takes a sender's and a receiver's index.
    pub fn advance_nodes(&mut self, running_count: usize, is_delivered: fn(usize, usize) -> bool) {
        self.now += STEP;
        for index in 0..running_count {
            for action in self.nodes[index].poll_actions(self.now) {
                if let Action::Send { peer: Peer { address, .. }, message }
                | Action::SendToAddress { address, message } = action
                    && let receiver = usize::from(address.port())
                    && receiver < running_count
                    && is_delivered(index, receiver)
                {
                    let input = Input::Message { sender: get_peer(index as u32), message };
                    self.nodes[receiver].handle_input(self.now, input);
                }
            }
        }
    }
}
