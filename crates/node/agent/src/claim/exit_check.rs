//! Tells the exit of an agent from a firewall that refuses connections to it.
//!
//! A live agent holds a lock in the job's directory, whose offset follows from its address. The job ends at
//! once only after repeated refusals, so the first one needs no test, and starts a recovery without delay.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use respare_types::{Incarnation, Peer};
use tokio::sync::{Semaphore, oneshot};

pub(crate) fn compute_lock_key(address: SocketAddr) -> u64 {
    let mut hasher = DefaultHasher::new();
    (address.ip().to_canonical(), address.port()).hash(&mut hasher);
    hasher.finish()
}

#[derive(Clone)]
pub(crate) struct ExitCheck {
    /// It blocks while the file system does.
    is_key_locked: Arc<dyn Fn(u64) -> bool + Send + Sync>,
    refusing_peers: Arc<Mutex<HashSet<Incarnation>>>,
    /// One permit, so that a file system that does not answer blocks only one thread.
    permits: Arc<Semaphore>,
}

impl ExitCheck {
    pub fn new(is_key_locked: impl Fn(u64) -> bool + Send + Sync + 'static) -> Self {
        let (refusing_peers, permits) = (Arc::default(), Arc::new(Semaphore::new(1)));
        Self { is_key_locked: Arc::new(is_key_locked), refusing_peers, permits }
    }

    /// Returns whether a refused connection to `peer` counts as a sign of its exit.
    pub async fn may_have_exited(&self, peer: Peer, timeout: Duration) -> bool {
        if self.refusing_peers.lock().expect("no holder panics").insert(peer.incarnation) {
            return true;
        }
        let test_lock = async {
            let permit = Arc::clone(&self.permits).acquire_owned().await.ok()?;
            let ((sender, result), is_key_locked) =
                (oneshot::channel(), self.is_key_locked.clone());
            // Nobody joins the thread, since the call can block for ever.
            let thread = std::thread::Builder::new().spawn(move || {
                let _ = sender.send(is_key_locked(compute_lock_key(peer.address)));
                drop(permit);
            });
            thread.ok()?;
            result.await.ok()
        };
        tokio::time::timeout(timeout, test_lock).await == Ok(Some(false))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(600);

    fn create_peer(port: u16) -> Peer {
        Peer { incarnation: Incarnation(port.into()), address: ([10, 0, 0, 1], port).into() }
    }

    #[tokio::test]
    async fn repeated_refusals_count_only_without_the_lock_of_the_peer() {
        let (live, dead) = (create_peer(1), create_peer(2));
        let check = ExitCheck::new(move |key| key == compute_lock_key(live.address));
        for (peer, expected) in [(live, true), (dead, true), (live, false), (dead, true)] {
            assert_eq!(check.may_have_exited(peer, TIMEOUT).await, expected);
        }
    }

    #[tokio::test]
    async fn blocked_file_system_proves_no_exit() {
        let check = ExitCheck::new(|_| {
            std::thread::sleep(TIMEOUT);
            false
        });
        for expected in [true, false, false] {
            let result = check.may_have_exited(create_peer(1), Duration::from_millis(10)).await;
            assert_eq!(result, expected);
        }
    }
}
