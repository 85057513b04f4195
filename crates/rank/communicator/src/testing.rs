//! Communicators for the threads of one process, to test a program without a cluster.

use std::io;
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use respare_types::Rank;
use rustix::event::{EventfdFlags, eventfd};

use crate::{Channel, ChannelProvider, ChannelSocket, Communicator};

struct Mailbox {
    channels: Mutex<Vec<Channel>>,
    event_fd: OwnedFd,
}

impl Mailbox {
    fn wake_rank(&self) {
        rustix::io::write(&self.event_fd, &1_u64.to_ne_bytes()).expect("the counter is not full");
    }
}

/// Connects ranks of the same node by socket pairs, and others by loopback TCP.
pub struct ThreadCluster {
    ranks_per_node: u32,
    mailboxes: Vec<Mailbox>,
    is_interrupted: AtomicBool,
}

impl ThreadCluster {
    pub fn create(rank_count: u32, ranks_per_node: u32) -> io::Result<Arc<Self>> {
        let create_mailbox = |_| {
            let event_fd = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
            Ok(Mailbox { channels: Mutex::default(), event_fd })
        };
        let mailboxes = (0..rank_count).map(create_mailbox).collect::<io::Result<_>>()?;
        Ok(Arc::new(Self { ranks_per_node, mailboxes, is_interrupted: AtomicBool::new(false) }))
    }

    /// Returns the communicator of `rank`.
    ///
    /// # Panics
    /// If `rank` does not exist or the process has too many open files.
    pub fn create_communicator(self: &Arc<Self>, rank: Rank) -> Communicator {
        let provider = Box::new(ThreadProvider { cluster: Arc::clone(self), rank });
        Communicator::new(rank, self.mailboxes.len() as u32, provider).expect("a valid rank")
    }

    /// Hands `channel` to `rank`, as if one of its two ranks had requested it.
    pub fn deliver_channel(&self, rank: Rank, channel: Channel) {
        let mailbox = &self.mailboxes[rank.0 as usize];
        mailbox.channels.lock().expect("no holder panics").push(channel);
        mailbox.wake_rank();
    }

    /// Interrupts all ranks, as a rollback does.
    pub fn interrupt_ranks(&self) {
        self.is_interrupted.store(true, Ordering::SeqCst);
        self.mailboxes.iter().for_each(Mailbox::wake_rank);
    }

    /// Calls `run_rank` for every rank on its own thread, and returns the results in rank order.
    /// The channels stay open until all ranks have returned.
    ///
    /// # Panics
    /// If `run_rank` panics. The other ranks are then interrupted.
    pub fn run_ranks<R: Send>(
        self: &Arc<Self>,
        run_rank: impl Fn(&mut Communicator) -> R + Sync,
    ) -> Vec<R> {
        let ranks = (0..self.mailboxes.len() as u32).map(Rank);
        let mut communicators: Vec<_> = ranks.map(|rank| self.create_communicator(rank)).collect();
        let run_guarded = |communicator| {
            let _guard = PanicGuard(self);
            run_rank(communicator)
        };
        std::thread::scope(|scope| {
            let spawn_rank = |communicator| scope.spawn(|| run_guarded(communicator));
            let threads: Vec<_> = communicators.iter_mut().map(spawn_rank).collect();
            threads.into_iter().map(|thread| thread.join().expect("a rank panicked")).collect()
        })
    }
}

struct PanicGuard<'a>(&'a ThreadCluster);

impl Drop for PanicGuard<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.interrupt_ranks();
        }
    }
}

/// Returns both ends of a loopback TCP connection.
pub fn create_tcp_pair() -> io::Result<(TcpStream, TcpStream)> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let client = TcpStream::connect(listener.local_addr()?)?;
    Ok((client, listener.accept()?.0))
}

struct ThreadProvider {
    cluster: Arc<ThreadCluster>,
    rank: Rank,
}

impl ThreadProvider {
    fn get_mailbox(&self) -> &Mailbox {
        &self.cluster.mailboxes[self.rank.0 as usize]
    }
}

impl ChannelProvider for ThreadProvider {
    fn request_channel(&mut self, peer: Rank) -> io::Result<()> {
        let ranks_per_node = self.cluster.ranks_per_node;
        let [local, remote] = if self.rank.0 / ranks_per_node == peer.0 / ranks_per_node {
            <[_; 2]>::from(UnixStream::pair()?).map(ChannelSocket::Unix)
        } else {
            <[_; 2]>::from(create_tcp_pair()?).map(ChannelSocket::Tcp)
        };
        self.cluster.deliver_channel(self.rank, Channel { peer, socket: local });
        self.cluster.deliver_channel(peer, Channel { peer: self.rank, socket: remote });
        Ok(())
    }

    fn take_channels(&mut self) -> io::Result<Vec<Channel>> {
        let mailbox = self.get_mailbox();
        // The only possible error is EAGAIN: the counter is 0 already.
        let _ = rustix::io::read(&mailbox.event_fd, &mut [0; 8]);
        Ok(std::mem::take(&mut mailbox.channels.lock().expect("no holder panics")))
    }

    fn get_poll_fd(&self) -> BorrowedFd<'_> {
        self.get_mailbox().event_fd.as_fd()
    }

    fn is_interrupted(&self) -> bool {
        self.cluster.is_interrupted.load(Ordering::SeqCst)
    }
}
