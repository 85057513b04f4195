//! Checks that two incarnations of a worker never hold exclusive leases at once.

use std::collections::BTreeMap;

use respare_types::Incarnation;

use super::{Checker, has_started};
use crate::model::agent::Host;
use crate::{HostIndex, Time};

/// By worker index, the last node with an exclusive lease, and the time at which that ends. The ranks
/// keep it after a crash of their agent.
#[derive(Default)]
pub struct LeaseHolders(BTreeMap<u32, (Incarnation, Time)>);

impl Checker<'_> {
    pub fn check_lease(&mut self, host: &Host, host_index: HostIndex, now: Time) {
        let agent = host.agent.as_ref().expect("the host runs an agent");
        let (own, lease) = (agent.peer.incarnation, agent.node.get_lease());
        let state = agent.node.get_state().filter(|state| has_started(state));
        let Some(index) = state.and_then(|state| state.get_worker_index(own)) else { return };
        let ends_at =
            agent.started_at + (lease.expires_at.as_micros() as f64 / host.clock_rate) as Time;
        if !lease.is_exclusive || ends_at <= now {
            return;
        }
        if let Some((previous, previous_end)) = self.lease_holders.0.insert(index, (own, ends_at)) {
            assert!(
                previous == own || previous_end <= now,
                "P4: host {host_index} has the lease of worker {index}, which {previous} has until {previous_end}"
            );
        }
    }
}
