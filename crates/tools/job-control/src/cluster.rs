//! The state of a job's nodes, as its events describe it.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use respare_types::{Epoch, Generation, Step};

use crate::{Event, NodeId, Rank, Role};

#[derive(Clone, Debug, Default)]
pub struct Cluster {
    pub nodes: BTreeMap<NodeId, Node>,
    /// The latest process of each rank.
    pub ranks: BTreeMap<Rank, RankProcess>,
    pub leader: Option<NodeId>,
    pub voters: Vec<NodeId>,
    pub generation: Generation,
    pub saved: Option<(Epoch, Step)>,
}

#[derive(Clone, Debug, Default)]
pub struct Node {
    /// The agent's pid, which is also the id of the node's process group.
    pub pid: Option<u32>,
    pub address: Option<SocketAddr>,
    /// `None` before the first assignment, and between fencing and rejoining.
    pub role: Option<Role>,
    pub stripe: Option<u32>,
    pub ranks: Vec<Rank>,
}

#[derive(Clone, Copy, Debug)]
pub struct RankProcess {
    pub node: NodeId,
    pub pid: u32,
    /// The generation in which the process started.
    pub generation: Generation,
}

impl Cluster {
    pub fn apply_event(&mut self, event: &Event) {
        match event {
            Event::NodeStarted { node, pid, address } => {
                let node = self.nodes.entry(*node).or_default();
                (node.pid, node.address) = (Some(*pid), Some(*address));
            }
            Event::RoleAssigned { node, role, stripe, ranks } => {
                let node = self.nodes.entry(*node).or_default();
                (node.role, node.stripe, node.ranks) = (Some(*role), *stripe, ranks.clone());
            }
            Event::NodeFenced { node, .. } => {
                self.leader.take_if(|leader| leader == node);
                let node = self.nodes.entry(*node).or_default();
                (node.role, node.stripe, node.ranks) = (None, None, Vec::new());
            }
            // A node that was paused can report a process of an earlier generation late.
            &Event::RankStarted { rank, node, pid, generation }
                if self.ranks.get(&rank).is_none_or(|process| process.generation <= generation) =>
            {
                self.ranks.insert(rank, RankProcess { node, pid, generation });
            }
            Event::CoordinatorElected { node } => self.leader = Some(*node),
            Event::VotersChanged { nodes } => self.voters.clone_from(nodes),
            Event::EpochSaved { epoch, step, .. } => self.saved = Some((*epoch, *step)),
            // The log of a command that has taken the job over lacks the earlier `epoch_saved` events.
            &Event::RecoveryStarted { generation, epoch, step } => {
                self.generation = generation;
                self.saved = self.saved.or(epoch.zip(step));
            }
            _ => {}
        }
    }

    /// Returns the nodes that satisfy `predicate`, ordered by first rank and then by node number.
    pub fn list_nodes(&self, predicate: impl Fn(&Node) -> bool) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self.nodes.iter().filter(|(_, node)| predicate(node)).collect();
        nodes.sort_by_key(|(_, node)| node.ranks.first().map_or(u32::MAX, |rank| rank.0));
        nodes.into_iter().map(|(id, _)| *id).collect()
    }

    pub fn list_workers(&self, stripe: u32) -> Vec<NodeId> {
        self.list_nodes(|node| node.role == Some(Role::Worker) && node.stripe == Some(stripe))
    }

    pub fn list_parity_nodes(&self, stripe: u32) -> Vec<NodeId> {
        self.list_nodes(|node| node.role == Some(Role::Parity) && node.stripe == Some(stripe))
    }

    /// Returns the nodes whose failure counts against `stripe`, workers first.
    pub fn list_members(&self, stripe: u32) -> Vec<NodeId> {
        self.list_nodes(|node| node.get_failure_stripe() == Some(stripe))
    }

    pub fn list_spares(&self) -> Vec<NodeId> {
        self.list_nodes(|node| node.role == Some(Role::Spare))
    }

    /// Returns the worker to which `rank` is assigned.
    pub fn find_worker(&self, rank: Rank) -> Option<NodeId> {
        self.list_nodes(|node| node.ranks.contains(&rank)).first().copied()
    }
}

impl Node {
    /// Returns the stripe against which a failure of this node counts.
    pub fn get_failure_stripe(&self) -> Option<u32> {
        match self.role? {
            Role::Voter => Some(0),
            _ => self.stripe,
        }
    }
}
