//! The agents that a forming job has refused, which explain why it waits for more.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

/// Further reasons are not recorded.
const MAX_REASON_COUNT: usize = 8;
const MAX_NAMED_HOST_COUNT: usize = 8;

/// By reason, the host names and addresses of the agents.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Refusals(BTreeMap<String, BTreeSet<(String, SocketAddr)>>);

impl Refusals {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn record_agent(&mut self, reason: &str, host_name: &str, address: SocketAddr) {
        if self.0.len() < MAX_REASON_COUNT || self.0.contains_key(reason) {
            self.0.entry(reason.to_owned()).or_default().insert((host_name.to_owned(), address));
        }
    }

    pub(super) fn merge_with(&mut self, other: &Self) {
        for (reason, agents) in &other.0 {
            agents.iter().for_each(|(host, address)| self.record_agent(reason, host, *address));
        }
    }

    /// Forgets the agent at `address`, whose successor has been admitted.
    pub(super) fn forget_address(&mut self, address: SocketAddr) {
        self.0.retain(|_, agents| {
            agents.retain(|&(_, refused)| refused != address);
            !agents.is_empty()
        });
    }

    /// Returns a clause for each reason, to be appended to a sentence.
    pub fn describe_agents(&self) -> String {
        let clauses = self.0.iter().map(|(reason, agents)| {
            let hosts = BTreeSet::from_iter(agents.iter().map(|(host, _)| host));
            let names = hosts.iter().take(MAX_NAMED_HOST_COUNT);
            let mut names =
                Vec::from_iter(names.map(|it| it.escape_debug().to_string())).join(", ");
            if hosts.len() > MAX_NAMED_HOST_COUNT {
                names += &format!(" and {} more hosts", hosts.len() - MAX_NAMED_HOST_COUNT);
            }
            format!("; {} refused on {names}, each because {reason}", agents.len())
        });
        clauses.collect()
    }
}
