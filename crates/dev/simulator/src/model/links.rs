//! Links that limit the transfers, which then last for up to hundreds of failure timeouts.

use std::collections::BTreeMap;

use fastrand::Rng;
use respare_protocol::state::EpochPurpose;
use respare_protocol::{Input, JobState};
use respare_types::transfer::TransferRequest;
use respare_types::{Incarnation, TransferId};

use super::agent::get_host_index;
use super::services::Slowness;
use super::shard::ShardHandle;
use crate::simulation::Simulation;
use crate::{HostIndex, Mark, TIMEOUT, Time};

/// The slowest healthy link has this fraction of the fastest one's rate.
const MIN_RATE_FRACTION: f64 = 1.0 / 3.0;
/// The link of a host with `Slowness::Link` is slower by this factor.
const SLOW_LINK_FACTOR: f64 = 50.0;

#[derive(Clone, Debug)]
pub struct LinkRates {
    /// The size of every shard of ranks, whatever the model stores.
    pub shard_bytes: u64,
    /// By host, in bytes per failure timeout.
    rates: Vec<f64>,
    /// Whether a transfer fills the queues, so that control messages wait for retransmissions.
    has_full_queues: bool,
}

impl LinkRates {
    pub fn generate(random: &mut Rng, host_count: usize) -> Self {
        // The deadlines assume a rate above the first of these.
        let max_rate = [3e6, 30e6, 100e6][random.usize(..3)];
        let timeout_count = random.u32(5..=100);
        let choose_rate = |_| max_rate * MIN_RATE_FRACTION.powf(random.f64());
        Self {
            shard_bytes: (max_rate * f64::from(timeout_count)) as u64,
            rates: (0..host_count).map(choose_rate).collect(),
            has_full_queues: random.u32(..4) != 0,
        }
    }

    pub fn get_min_rate(&self) -> f64 {
        self.rates.iter().copied().fold(f64::INFINITY, f64::min)
    }

    pub fn get_max_transfer_time(&self) -> Time {
        (self.shard_bytes as f64 / self.get_min_rate() * TIMEOUT as f64) as Time
    }
}

/// The time after which each participant of a transfer looks at its progress again.
pub const FLOW_POLL_INTERVAL: Time = TIMEOUT / 3;

/// Of the polls of a moving transfer, one in this many starts a `Backoff` of the polling host.
const BACKOFF_PERIOD: u32 = 24;
const MAX_BACKOFF_TIME: Time = 3 * TIMEOUT;
/// Fewer senders adapt their rates to a link without lasting loss.
const MIN_INCAST_SOURCE_COUNT: usize = 4;

/// The control connections between a host and `peers` lose their retransmissions in its full queues.
struct Backoff {
    peers: Vec<HostIndex>,
    ends_at: Time,
}

/// The payload that the transfers have moved.
#[derive(Default)]
pub struct Flows {
    /// By transfer and first source: the bytes per node, and when they last grew.
    flows: BTreeMap<(TransferId, Incarnation), (f64, Time)>,
    /// By host, when its transfer last moved payload.
    moved_at: BTreeMap<HostIndex, Time>,
    backoffs: BTreeMap<HostIndex, Backoff>,
}

impl Flows {
    /// Records that all participants run and are connected, and returns the bytes per node.
    pub fn advance_flow(&mut self, key: (TransferId, Incarnation), rate: f64, now: Time) -> u64 {
        let (bytes, advanced_at) = self.flows.entry(key).or_insert((0.0, now));
        let elapsed = (now - std::mem::replace(advanced_at, now)).min(FLOW_POLL_INTERVAL);
        *bytes += rate * elapsed as f64 / TIMEOUT as f64;
        *bytes as u64
    }

    /// Returns whether a control message between `ends` has to wait. The queues drain once the payload stops.
    pub fn is_congested(&self, ends: [HostIndex; 2], now: Time) -> bool {
        [ends, [ends[1], ends[0]]].into_iter().any(|[host, peer]| {
            self.backoffs.get(&host).is_some_and(|backoff| {
                now < backoff.ends_at.min(self.moved_at[&host] + FLOW_POLL_INTERVAL)
                    && backoff.peers.contains(&peer)
            })
        })
    }

    fn fill_queues(&mut self, host: HostIndex, host_count: usize, random: &mut Rng, now: Time) {
        self.moved_at.insert(host, now);
        let is_due = self.backoffs.get(&host).is_none_or(|it| now >= it.ends_at + TIMEOUT);
        if is_due && random.u32(..BACKOFF_PERIOD) == 0 {
            let peer_count = random.usize(1..=host_count);
            let peers = random.choose_multiple(0..host_count, peer_count);
            let ends_at = now + random.u64(..MAX_BACKOFF_TIME);
            self.backoffs.insert(host, Backoff { peers, ends_at });
        }
    }
}

impl Simulation<'_> {
    /// Returns the rate of a pipeline through all `hosts`, if the links have rates.
    pub fn get_common_rate(&self, hosts: impl Iterator<Item = HostIndex>) -> Option<f64> {
        let links = self.context.scenario.link_rates.as_ref()?;
        let rates = hosts.map(|host| match self.hosts[host].slowness {
            Some(Slowness::Link) => links.rates[host] / SLOW_LINK_FACTOR,
            _ => links.rates[host],
        });
        rates.reduce(f64::min)
    }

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
        let scenario = self.context.scenario;
        let links = scenario.link_rates.as_ref().expect("the links have rates");
        let participants = request.sources.iter().chain(&request.destinations);
        let hosts = participants.map(|it| get_host_index(it.peer.incarnation));
        let rate = self.get_common_rate(hosts).expect("the links have rates");
        let (key, now) = ((request.id, request.sources[0].peer.incarnation), self.context.now);
        let moved_bytes = self.network.flows.advance_flow(key, rate, now);
        self.checker.payload_moved_at = Some(now);
        let is_saturated =
            self.get_common_rate([host].into_iter()) <= Some(rate / MIN_RATE_FRACTION);
        if links.has_full_queues && is_saturated && request.sources.len() >= MIN_INCAST_SOURCE_COUNT
        {
            self.network.flows.fill_queues(host, self.hosts.len(), &mut self.context.random, now);
        }
        let is_complete = moved_bytes >= links.shard_bytes;
        let own = self.get_agent(host).peer.incarnation;
        // A source of a copy receives nothing, and a reducer reads only some of its inputs per sample.
        let senders = request.sources.iter().map(|it| it.peer.incarnation).filter(|&it| it != own);
        let senders = Vec::from_iter(senders.filter(|_| self.context.random.u32(..8) != 0));
        if !senders.is_empty() {
            let bytes = rate * FLOW_POLL_INTERVAL as f64 / TIMEOUT as f64 / senders.len() as f64;
            let sample = senders.into_iter().map(|sender| (sender, bytes as u64)).collect();
            self.context.schedule_input(now, own, Input::PayloadVerified(sample));
        }
        if is_complete && links.shard_bytes as f64 / rate >= 100.0 {
            self.context.record_mark(Mark::LongTransferCompleted, host);
        }
        is_complete
    }
}
