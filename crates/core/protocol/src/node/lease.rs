//! The lease under which a worker's ranks act. Only a leader's answer to a report extends it.
//!
//! A lease counts from the earlier of two times: the sending of that report, and the sending of the last
//! Raft message that a quorum has answered. So it ends before this leader can fence the node for its
//! silence, and within the failure timeout of any later election. All times are on the unadjusted
//! clocks, since a pause must use the lease up. See journal/rank-lease.md.

use std::collections::BTreeMap;
use std::time::Duration;

use respare_types::Incarnation;
use respare_types::event::Role;
use serde::{Deserialize, Serialize};

use crate::{JobConfig, JobState, NodeConfig};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// On the clock of the node that holds it.
    pub expires_at: Duration,
    /// Whether the node is a worker, and the leases of its predecessors have ended. A fence for a refused
    /// connection, a broken link or a drain does not wait for that.
    pub is_exclusive: bool,
}

/// In failure timeouts: how long grants can arrive too late until the link to the leader counts as broken.
const STARVATION_FACTOR: u32 = 2;

/// A member's part.
#[derive(Default)]
pub(super) struct HeldLease {
    pub lease: Lease,
    /// The arrivals of the first and the last extension, in a series without a gap of the failure timeout.
    extended_at: (Duration, Duration),
    /// The last arrival of an extension that has left the ranks time to run, or the start of that series.
    usable_at: Duration,
}

impl HeldLease {
    /// Every grant is valid by itself, so their order and their leader do not matter.
    pub fn add_grant(&mut self, config: &JobConfig, grant: Lease, now: Duration) {
        self.lease.is_exclusive |= grant.is_exclusive;
        if grant.expires_at <= self.lease.expires_at {
            return;
        }
        self.lease.expires_at = grant.expires_at;
        let is_first = now - self.extended_at.1 >= config.failure_timeout;
        self.extended_at = (if is_first { now } else { self.extended_at.0 }, now);
        if is_first || grant.expires_at >= now + config.failure_timeout / 8 {
            self.usable_at = now;
        }
    }

    /// Staging rejects what a fenced rank writes, so most jobs need no exclusive lease. Their ranks also run
    /// while extensions keep arriving, however late. Those that have waited through a pause do not count.
    pub fn get_deadline(&self, config: &NodeConfig) -> Duration {
        let (timeout, (first, last)) = (config.job.failure_timeout, self.extended_at);
        match config.needs_exclusive_lease {
            true if !self.lease.is_exclusive => Duration::ZERO,
            false if last - first >= timeout / 8 => {
                self.lease.expires_at.max(last + timeout * 3 / 4)
            }
            _ => self.lease.expires_at,
        }
    }

    /// Returns whether the leader's answers keep arriving too late for the ranks to run.
    pub fn is_starved(&self, config: &NodeConfig, now: Duration) -> bool {
        let (timeout, last) = (config.job.failure_timeout, self.extended_at.1);
        config.needs_exclusive_lease
            && now - last < timeout
            && last - self.usable_at >= STARVATION_FACTOR * timeout
    }
}

fn get_lease_duration(config: &JobConfig) -> Duration {
    config.failure_timeout * 9 / 10
}

/// Returns the time after which a lease has ended, even if its holder's clock is a fifth slower.
fn get_expiry_delay(config: &JobConfig) -> Duration {
    get_lease_duration(config) * 5 / 4
}

#[derive(Default)]
struct Holder {
    is_worker: bool,
    /// When its last report was sent, on its own clock, and when that has arrived.
    report_times: Option<(Duration, Duration)>,
}

/// The leader's part.
pub(super) struct LeaseGrantor {
    /// Earlier leaders have had no quorum since then.
    elected_at: Duration,
    /// The last time at which no later leader existed.
    confirmed_at: Duration,
    /// The members in the state of `index`.
    holders: BTreeMap<Incarnation, Holder>,
    index: u64,
    /// When the leases of all fenced nodes end.
    exclusive_at: Duration,
}

impl LeaseGrantor {
    pub fn new(state: &JobState, now: Duration) -> Self {
        let delay = get_expiry_delay(&state.config);
        Self {
            elected_at: now,
            confirmed_at: Duration::ZERO,
            holders: BTreeMap::new(),
            index: 0,
            exclusive_at: if state.fenced.is_empty() { Duration::ZERO } else { now + delay },
        }
    }

    /// `state` must have no entry of a later term, whose leader can have granted leases too.
    pub fn update_holders(&mut self, state: &JobState, confirmed_at: Duration) {
        self.confirmed_at = self.confirmed_at.max(confirmed_at);
        if std::mem::replace(&mut self.index, state.index) == state.index {
            return;
        }
        let is_fenced = |node: &Incarnation, _: &mut Holder| !state.members.contains_key(node);
        for (_, holder) in self.holders.extract_if(.., is_fenced) {
            let granted_at = holder.report_times.map_or(self.elected_at, |(_, time)| time);
            self.exclusive_at = self.exclusive_at.max(granted_at + get_expiry_delay(&state.config));
        }
        for (&node, member) in &state.members {
            self.holders.entry(node).or_default().is_worker =
                state.is_established() && member.role == Role::Worker;
        }
    }

    /// Call it only for a report that also ends the sender's silence.
    pub fn record_report(&mut self, sender: Incarnation, sent_at: Duration, now: Duration) {
        self.holders.entry(sender).and_modify(|holder| {
            holder.report_times = holder.report_times.max(Some((sent_at, now)))
        });
    }

    pub fn grant_lease(&self, config: &JobConfig, node: Incarnation, now: Duration) -> Lease {
        let Some(holder) = self.holders.get(&node) else { return Lease::default() };
        let expires_at = holder.report_times.map(|(sent_at, received_at)| {
            let unconfirmed_time = received_at.saturating_sub(self.confirmed_at);
            (sent_at + get_lease_duration(config)).saturating_sub(unconfirmed_time)
        });
        Lease {
            expires_at: expires_at.unwrap_or_default(),
            is_exclusive: holder.is_worker && now >= self.exclusive_at,
        }
    }
}
