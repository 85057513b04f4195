//! Sends the updates of a large group down a tree until the job is established.
//!
//! The list of members and the placement grow with the job, so a leader that sent them to every
//! member would send a quadratic number of bytes. The tree needs no repair: a member that is still
//! behind after a heartbeat interval gets its update from the leader.

use std::collections::VecDeque;
use std::time::Duration;

use respare_types::{Incarnation, Peer};

use super::Context;
use crate::JobState;
use crate::message::{MemberMessage, Message, Relay};

/// The most nodes to which one node passes an update.
const RELAY_FANOUT: usize = 16;

impl JobState {
    pub(crate) fn is_relayed(&self) -> bool {
        !self.is_established() && self.members.len() > RELAY_FANOUT + 1
    }
}

/// Sends `relay` to the first of each share of its recipients, with the rest of that share.
pub(super) fn forward_relay<S>(context: &mut Context<S>, relay: &Relay) {
    for share in relay.recipients.chunks(relay.recipients.len().div_ceil(RELAY_FANOUT).max(1)) {
        let (update, recipients) = (relay.update.clone(), share[1..].to_vec());
        context.send_message(share[0], Message::Relay(Relay { update, recipients, ..*relay }));
    }
}

/// Passes a relay on, and returns it as the leader's own message. Returns any other one unchanged.
pub(super) fn unwrap_relay<S>(
    context: &mut Context<S>,
    sender: Peer,
    message: Message,
) -> (Peer, Message) {
    let Message::Relay(relay) = message else { return (sender, message) };
    forward_relay(context, &relay);
    let Relay { job, leader, update, .. } = relay;
    (leader, Message::Member { job, message: MemberMessage::Update(update) })
}

/// The leader's record of the updates that may still be on their way.
#[derive(Default)]
pub(super) struct RecentRelays(VecDeque<RecentRelay>);

struct RecentRelay {
    expires_at: Duration,
    /// The index that the earlier members had been sent before.
    previous_index: u64,
    /// Sorted.
    new_members: Vec<Incarnation>,
}

impl RecentRelays {
    pub fn record_relay(
        &mut self,
        state: &JobState,
        previous_index: u64,
        new_members: Vec<Incarnation>,
        now: Duration,
    ) {
        self.0.retain(|relay| now < relay.expires_at);
        let expires_at = now + state.config.get_heartbeat_interval();
        self.0.push_back(RecentRelay { expires_at, previous_index, new_members });
    }

    /// Returns whether recent relays carry the next entry that `member` lacks after `applied_index`.
    pub fn is_on_its_way(&self, member: Incarnation, applied_index: u64, now: Duration) -> bool {
        self.0.iter().filter(|relay| now < relay.expires_at).any(|relay| {
            relay.previous_index == applied_index
                || relay.new_members.binary_search(&member).is_ok()
        })
    }
}
