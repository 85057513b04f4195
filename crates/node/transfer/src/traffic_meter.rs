//! Counts the bytes that have passed a node's link in one transfer, in each direction.

use std::collections::BTreeSet;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;

/// The totals of one node.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// The start and the end of the measurement, since the node's meter was created.
    pub time: Duration,
    pub end_time: Duration,
    /// Sent and acknowledged. A receiver can delay that until it reads.
    pub delivered_bytes: u64,
    /// Received, whether read or not.
    pub arrived_bytes: u64,
}

pub struct TrafficMeter {
    created_at: Instant,
    pub outgoing: Arc<SocketGroup>,
    pub incoming: Arc<SocketGroup>,
}

impl Default for TrafficMeter {
    fn default() -> Self {
        Self { created_at: Instant::now(), outgoing: Arc::default(), incoming: Arc::default() }
    }
}

impl TrafficMeter {
    /// Makes one system call per socket.
    pub fn measure_traffic(&self) -> Traffic {
        let time = self.created_at.elapsed();
        // Each count precedes its queues, so that a concurrent call lowers the result.
        let (written_bytes, read_bytes) =
            (self.outgoing.get_copied_bytes(), self.incoming.get_copied_bytes());
        let unacknowledged_bytes = self.outgoing.measure_queues(libc::TIOCOUTQ);
        let arrived_bytes = read_bytes + self.incoming.measure_queues(libc::FIONREAD);
        let delivered_bytes = written_bytes.saturating_sub(unacknowledged_bytes);
        Traffic { time, end_time: self.created_at.elapsed(), delivered_bytes, arrived_bytes }
    }
}

/// The streams of one direction.
#[derive(Default)]
pub struct SocketGroup {
    /// By all writes or reads.
    copied_bytes: AtomicU64,
    sockets: Mutex<BTreeSet<RawFd>>,
}

impl SocketGroup {
    pub fn add_socket(self: &Arc<Self>, socket: &TcpStream) -> MeteredSocket {
        self.lock_sockets().insert(socket.as_raw_fd());
        MeteredSocket { group: Arc::clone(self), socket: socket.as_raw_fd() }
    }

    pub fn get_copied_bytes(&self) -> u64 {
        self.copied_bytes.load(Ordering::Relaxed)
    }

    fn measure_queues(&self, request: libc::Ioctl) -> u64 {
        let measure_queue = |&socket: &RawFd| {
            let mut length: libc::c_int = 0;
            // SAFETY: both requests of `measure_traffic` write one `int`, or fail.
            unsafe { libc::ioctl(socket, request, &raw mut length) };
            length.max(0) as u64
        };
        self.lock_sockets().iter().map(measure_queue).sum()
    }

    fn lock_sockets(&self) -> MutexGuard<'_, BTreeSet<RawFd>> {
        self.sockets.lock().expect("no holder panics")
    }
}

/// Keeps a socket in its group. Drop it before the socket.
pub struct MeteredSocket {
    group: Arc<SocketGroup>,
    socket: RawFd,
}

impl MeteredSocket {
    pub fn record_copy(&self, length: usize) {
        self.group.copied_bytes.fetch_add(length as u64, Ordering::Relaxed);
    }
}

impl Drop for MeteredSocket {
    fn drop(&mut self) {
        self.group.lock_sockets().remove(&self.socket);
    }
}
