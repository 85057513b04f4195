//! Renews the ranks' [`Lease`] from the agent's control thread, whose silence gets the node fenced.
//!
//! That thread must never wait for the supervisor's, so they share no lock.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use respare_rank_ipc::{Lease, SharedControlBlock};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

/// The part of the supervisor's thread.
pub(crate) struct LeaseRegistry {
    node_lease: Arc<Lease>,
    new_ranks: UnboundedSender<Weak<SharedControlBlock>>,
}

/// The part of the control thread.
pub(crate) struct LeaseRenewer {
    node_lease: Arc<Lease>,
    new_ranks: UnboundedReceiver<Weak<SharedControlBlock>>,
    ranks: Vec<Weak<SharedControlBlock>>,
    duration: Duration,
    /// The delay of the first renewal after an expiry, in which a fenced node learns of its fence.
    renewal_delay: Duration,
    active_at: Option<Instant>,
    renewable_at: Option<Instant>,
}

pub(crate) fn create_lease(
    failure_timeout: Duration,
    renewal_delay: Duration,
) -> (LeaseRegistry, LeaseRenewer) {
    let node_lease = Arc::<Lease>::default();
    let (sender, receiver) = unbounded_channel();
    let renewer = LeaseRenewer {
        node_lease: node_lease.clone(),
        new_ranks: receiver,
        ranks: Vec::new(),
        // The leader counts the timeout from the node's last report, which can be a quarter of it old.
        duration: failure_timeout - failure_timeout / 4,
        renewal_delay,
        active_at: None,
        renewable_at: None,
    };
    (LeaseRegistry { node_lease, new_ranks: sender }, renewer)
}

impl LeaseRegistry {
    pub fn add_rank(&self, control: SharedControlBlock) -> Arc<SharedControlBlock> {
        let control = Arc::new(control);
        // The renewer is dropped only after the supervisor's thread has ended.
        let _ = self.new_ranks.send(Arc::downgrade(&control));
        control.lease.copy_deadline(&self.node_lease);
        control
    }
}

impl LeaseRenewer {
    pub fn renew_leases(&mut self, now: Instant) {
        if self.active_at.replace(now).is_some_and(|active_at| now - active_at >= self.duration) {
            self.renewable_at = Some(now + self.renewal_delay);
        }
        if self.renewable_at.is_none_or(|renewable_at| now >= renewable_at) {
            self.node_lease.renew_for(self.duration);
        }
        self.ranks.extend(std::iter::from_fn(|| self.new_ranks.try_recv().ok()));
        self.ranks.retain(|control| {
            control
                .upgrade()
                .inspect(|control| control.lease.copy_deadline(&self.node_lease))
                .is_some()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lease_is_renewed_only_after_the_delay_that_follows_an_expiry() {
        const HOUR: Duration = Duration::from_secs(3600);
        let (registry, mut renewer) = create_lease(4 * HOUR, HOUR);
        let add_rank = || registry.add_rank(SharedControlBlock::create().unwrap().0);
        assert!(
            !add_rank().lease.has_expired(Lease::read_clock()),
            "`respare verify` grants no lease"
        );
        let start = Instant::now();
        renewer.renew_leases(start);
        assert!(renewer.ranks.is_empty());

        renewer.node_lease.renew_for(Duration::ZERO);
        let control = add_rank();
        assert!(control.lease.has_expired(Lease::read_clock()));
        renewer.renew_leases(start + 3 * HOUR);
        assert!(control.lease.has_expired(Lease::read_clock()));
        renewer.renew_leases(start + 4 * HOUR);
        assert!(!control.lease.has_expired(Lease::read_clock()));
    }
}
