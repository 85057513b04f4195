//! Renews the ranks' [`Lease`] from the agent's control thread, whose silence gets the node fenced.
//!
//! That thread must never wait for the supervisor's, so they share no lock.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use respare_rank_ipc::{Lease, SharedControlBlock};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixListener;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::sleep;

/// Follows the name of the output service's socket; `respare-staging-preload` has the same suffix.
pub(crate) const SOCKET_SUFFIX: &str = "-lease";
/// A process that has asked does not learn of an earlier end of the lease.
const MAX_GRANT_TIME: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_nanos(Lease::POLL_INTERVAL.tv_nsec as u64);

/// The part of the supervisor's thread.
pub(crate) struct LeaseRegistry {
    pub node_lease: Arc<Lease>,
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
    is_withheld: AtomicBool,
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
        is_withheld: AtomicBool::new(false),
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

    /// Answers each process that is about to change a file, once the lease is valid, with the current
    /// time and the deadline. The children of a rank have no control block.
    pub fn serve_processes(&self, listener: UnixListener) -> impl Future<Output = ()> + use<> {
        let lease = self.node_lease.clone();
        async move {
            loop {
                let Ok((mut socket, _)) = listener.accept().await else {
                    sleep(POLL_INTERVAL).await;
                    continue;
                };
                while lease.has_expired(Lease::read_clock()) {
                    sleep(POLL_INTERVAL).await;
                }
                let now = Lease::read_clock();
                let deadline =
                    lease.get_deadline().unwrap_or(Duration::MAX).min(now + MAX_GRANT_TIME);
                let times = [now, deadline].map(|time| (time.as_nanos() as u64).to_ne_bytes());
                // The process may have been killed.
                let _ = socket.write_all(times.as_flattened()).await;
            }
        }
    }
}

impl LeaseRenewer {
    /// Ends the leases and their renewals, or resumes the renewals.
    pub fn withhold_leases(&self, is_withheld: bool) {
        self.is_withheld.store(is_withheld, Relaxed);
        if is_withheld && self.active_at.is_some() {
            self.node_lease.renew_for(Duration::ZERO);
            let ranks = self.ranks.iter().flat_map(Weak::upgrade);
            ranks.for_each(|control| control.lease.copy_deadline(&self.node_lease));
        }
    }

    pub fn renew_leases(&mut self, now: Instant) {
        if self.active_at.replace(now).is_some_and(|active_at| now - active_at >= self.duration)
            || self.is_withheld.load(Relaxed)
        {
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

        renewer.withhold_leases(true);
        assert!(control.lease.has_expired(Lease::read_clock()));
        renewer.renew_leases(start + 6 * HOUR);
        assert!(control.lease.has_expired(Lease::read_clock()));
        renewer.withhold_leases(false);
        renewer.renew_leases(start + 7 * HOUR);
        assert!(!control.lease.has_expired(Lease::read_clock()));
    }
}
