//! Passes the node's [`Lease`] on to its ranks, from the agent's control thread.
//!
//! That thread must never wait for the supervisor's, so they share no lock.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use respare_rank_ipc::{Lease, SharedControlBlock};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixListener;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::sleep;

/// Follows the name of the output service's socket.
pub(crate) const SOCKET_SUFFIX: &str = "-lease";
/// Gives `respare-staging-preload` that suffix, if changes of files need the lease.
pub(crate) const SUFFIX_VARIABLE: &str = "RESPARE_LEASE_SUFFIX";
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
}

pub(crate) fn create_lease() -> (LeaseRegistry, LeaseRenewer) {
    let node_lease = Arc::<Lease>::default();
    let (sender, new_ranks) = unbounded_channel();
    let renewer = LeaseRenewer { node_lease: node_lease.clone(), new_ranks, ranks: Vec::new() };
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

    /// Returns whether the ranks may be waiting for a renewal, so that no timeout applies to them.
    pub fn has_expired(&self) -> bool {
        self.node_lease.has_expired(Lease::read_clock)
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
                while lease.has_expired(Lease::read_clock) {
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
    /// Returns the control blocks as of the last renewal.
    pub fn get_ranks(&self) -> &[Weak<SharedControlBlock>] {
        &self.ranks
    }

    pub fn renew_leases(&mut self, deadline: Instant) {
        self.node_lease.renew_until(deadline);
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

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn ranks_have_the_deadline_of_the_last_renewal() {
        let (registry, mut renewer) = create_lease();
        let add_rank = || registry.add_rank(SharedControlBlock::create().unwrap().0);
        assert!(
            !add_rank().lease.has_expired(Lease::read_clock),
            "`respare verify` grants no lease"
        );
        renewer.renew_leases(Instant::now());
        assert!(renewer.ranks.is_empty());

        let control = add_rank();
        assert!(control.lease.has_expired(Lease::read_clock));
        renewer.renew_leases(Instant::now() + HOUR);
        assert!(!control.lease.has_expired(Lease::read_clock));
        assert!(control.lease.has_expired(|| Lease::read_clock() + HOUR));
        renewer.renew_leases(Instant::now());
        assert!(control.lease.has_expired(Lease::read_clock));
    }

    #[test]
    fn backward_step_of_the_clock_ends_the_lease_until_the_next_renewal() {
        let lease = Lease::default();
        lease.renew_until(Instant::now() + HOUR);
        assert!(lease.has_expired(|| Lease::read_clock() - HOUR));
        assert!(lease.has_expired(Lease::read_clock));
        lease.renew_until(Instant::now() + HOUR);
        assert!(!lease.has_expired(Lease::read_clock));
    }
}
