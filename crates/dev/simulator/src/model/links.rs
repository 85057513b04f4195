//! Links that limit the transfers, which then last for up to hundreds of failure timeouts.

use std::collections::BTreeMap;

use fastrand::Rng;
use respare_protocol::JobState;
use respare_protocol::state::EpochPurpose;
use respare_types::transfer::TransferRequest;
use respare_types::{Incarnation, TransferId};

use super::agent::get_host_index;
use super::shard::ShardHandle;
use crate::simulation::Simulation;
use crate::{HostIndex, Mark, TIMEOUT, Time};

/// The slowest healthy link has this fraction of the fastest one's rate.
const MIN_RATE_FRACTION: f64 = 1.0 / 3.0;

#[derive(Clone, Debug)]
pub struct LinkRates {
    /// The size of every shard of ranks, whatever the model stores.
    pub shard_bytes: u64,
    /// By host, in bytes per failure timeout.
    rates: Vec<f64>,
}

impl LinkRates {
    pub fn generate(random: &mut Rng, host_count: usize) -> Self {
        let max_rate = [30e6, 100e6][random.usize(..2)];
        let timeout_count = random.u32(5..=100);
        let choose_rate = |_| max_rate * MIN_RATE_FRACTION.powf(random.f64());
        Self {
            shard_bytes: (max_rate * f64::from(timeout_count)) as u64,
            rates: (0..host_count).map(choose_rate).collect(),
        }
    }

    /// Returns the rate of a pipeline through all `hosts`.
    pub fn get_common_rate(&self, hosts: impl Iterator<Item = HostIndex>) -> f64 {
        hosts.map(|host| self.rates[host]).fold(f64::INFINITY, f64::min)
    }

    pub fn get_max_transfer_time(&self) -> Time {
        let rate = self.get_common_rate(0..self.rates.len());
        (self.shard_bytes as f64 / rate * TIMEOUT as f64) as Time
    }
}

/// The time after which each participant of a transfer looks at its progress again.
pub const FLOW_POLL_INTERVAL: Time = TIMEOUT / 3;

/// The payload that the transfers have moved.
#[derive(Default)]
pub struct Flows {
    /// By transfer and first source: the bytes per node, and when they last grew.
    flows: BTreeMap<(TransferId, Incarnation), (f64, Time)>,
}

impl Flows {
    /// Records that all participants run and are connected, and returns the bytes per node.
    pub fn advance_flow(&mut self, key: (TransferId, Incarnation), rate: f64, now: Time) -> u64 {
        let (bytes, advanced_at) = self.flows.entry(key).or_insert((0.0, now));
        let elapsed = (now - std::mem::replace(advanced_at, now)).min(FLOW_POLL_INTERVAL);
        *bytes += rate * elapsed as f64 / TIMEOUT as f64;
        *bytes as u64
    }
}

impl Simulation<'_> {
    /// Returns whether `request` of `host` moves the state of ranks over links with a limited rate.
    pub fn is_limited_by_links(
        &self,
        host: HostIndex,
        request: &TransferRequest<ShardHandle>,
    ) -> bool {
        let state = self.hosts[host].agent.as_ref().and_then(|agent| agent.node.get_state());
        let is_final = |state: &JobState| {
            let open = state.open.filter(|open| open.epoch == request.epoch);
            state.is_finished() || open.is_some_and(|open| open.purpose == EpochPurpose::Final)
        };
        self.context.scenario.link_rates.is_some() && !state.is_some_and(is_final)
    }

    /// Advances `request`, whose participants all run. Returns whether its payload has arrived.
    pub fn move_payload(
        &mut self,
        host: HostIndex,
        request: &TransferRequest<ShardHandle>,
    ) -> bool {
        let links = self.context.scenario.link_rates.as_ref().expect("the links have rates");
        let participants = request.sources.iter().chain(&request.destinations);
        let rate =
            links.get_common_rate(participants.map(|it| get_host_index(it.peer.incarnation)));
        let (key, now) = ((request.id, request.sources[0].peer.incarnation), self.context.now);
        let moved_bytes = self.network.flows.advance_flow(key, rate, now);
        self.checker.payload_moved_at = Some(now);
        let is_complete = moved_bytes >= links.shard_bytes;
        if is_complete && links.shard_bytes as f64 / rate >= 100.0 {
            self.context.record_mark(Mark::LongTransferCompleted, host);
        }
        is_complete
    }
}
