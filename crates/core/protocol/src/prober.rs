//! Pings chosen peers, and remembers which are silent and which are known to be gone.

use std::collections::BTreeMap;
use std::time::Duration;

use respare_types::{Incarnation, Peer};

use crate::MemberMessage;

/// More than a jumbo frame. A switch port with a smaller MTU than the hosts' passes only small packets.
const LARGE_PING_BYTES: usize = 9216;

struct Target {
    /// Whether the pings are large.
    tests_link: bool,
    peer: Peer,
    expires_at: Duration,
    next_ping_at: Duration,
    silent_since: Duration,
    has_answered: bool,
}

pub(crate) struct Prober {
    ping_interval: Duration,
    targets: BTreeMap<Incarnation, Target>,
    /// For each peer whose host refused a connection, the times of the first and last refusal.
    refusals: BTreeMap<Incarnation, (Duration, Duration)>,
}

impl Prober {
    pub fn new(ping_interval: Duration) -> Self {
        Self { ping_interval, targets: BTreeMap::new(), refusals: BTreeMap::new() }
    }

    /// Pings `peer` periodically. The caller repeats this call for as long as it needs the result.
    pub fn watch_peer(&mut self, peer: Peer, now: Duration) {
        let expires_at = now + self.ping_interval * 3;
        let target = Target {
            tests_link: false,
            peer,
            expires_at,
            next_ping_at: now,
            silent_since: now,
            has_answered: false,
        };
        self.targets.entry(peer.incarnation).or_insert(target).expires_at = expires_at;
    }

    /// Like `watch_peer`, with pings that need a link on which data can flow.
    pub fn watch_link(&mut self, peer: Peer, now: Duration) {
        self.watch_peer(peer, now);
        self.targets.entry(peer.incarnation).and_modify(|target| target.tests_link = true);
    }

    /// Disregards the earlier answers of a peer in `has_answered`.
    pub fn require_answer(&mut self, incarnation: Incarnation) {
        self.targets.entry(incarnation).and_modify(|target| target.has_answered = false);
    }

    /// Returns the pings to send now.
    pub fn take_due_pings(&mut self, now: Duration) -> Vec<(Peer, MemberMessage)> {
        self.targets.retain(|_, target| now < target.expires_at);
        let due = self.targets.values_mut().filter(|target| target.next_ping_at <= now);
        due.map(|target| {
            target.next_ping_at = now + self.ping_interval;
            match target.tests_link {
                true => (target.peer, MemberMessage::LargePing(vec![0; LARGE_PING_BYTES])),
                false => (target.peer, MemberMessage::Ping),
            }
        })
        .collect()
    }

    /// Records an answer, which proves that the link works in both directions.
    pub fn record_pong(&mut self, incarnation: Incarnation, now: Duration) {
        if let Some(target) = self.targets.get_mut(&incarnation) {
            (target.silent_since, target.has_answered) = (now, true);
        }
    }

    pub fn record_alive(&mut self, incarnation: Incarnation) {
        self.refusals.remove(&incarnation);
    }

    pub fn record_gone(&mut self, incarnation: Incarnation, now: Duration) {
        self.refusals.entry(incarnation).or_insert((now, now)).1 = now;
    }

    /// Disregards in `has_exited` how long the refusals have lasted so far.
    pub fn restart_refusals(&mut self) {
        self.refusals.values_mut().for_each(|(first, last)| *first = *last);
    }

    /// Forgets the refusals that were not repeated, since a firewall may have caused them.
    pub fn retain_gone(&mut self, now: Duration, is_member: impl Fn(Incarnation) -> bool) {
        let timeout = self.ping_interval * 3;
        self.refusals
            .retain(|&incarnation, (_, last)| is_member(incarnation) && now - *last < timeout);
    }

    /// Returns for how long a watched peer has not answered.
    pub fn get_silence(&self, incarnation: Incarnation, now: Duration) -> Duration {
        self.targets.get(&incarnation).map_or(Duration::ZERO, |target| now - target.silent_since)
    }

    pub fn has_answered(&self, incarnation: Incarnation) -> bool {
        self.targets.get(&incarnation).is_some_and(|target| target.has_answered)
    }

    /// Returns whether a connection to a peer was refused lately, and it has sent nothing since.
    pub fn is_gone(&self, incarnation: Incarnation) -> bool {
        self.refusals.contains_key(&incarnation)
    }

    /// Returns whether the refusals have lasted for two ping intervals, half the failure timeout.
    pub fn has_exited(&self, incarnation: Incarnation) -> bool {
        self.refusals
            .get(&incarnation)
            .is_some_and(|&(first, last)| last - first >= self.ping_interval * 2)
    }
}
