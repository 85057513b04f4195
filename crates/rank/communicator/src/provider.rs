//! The source of channels, which the rank library implements.

use std::io;
use std::net::TcpStream;
use std::os::fd::BorrowedFd;
use std::os::unix::net::UnixStream;

use respare_types::Rank;

/// One end of a bidirectional connection to `peer`.
#[derive(Debug)]
pub struct Channel {
    pub peer: Rank,
    pub socket: ChannelSocket,
}

#[derive(Debug)]
pub enum ChannelSocket {
    /// The peer is on another node.
    Tcp(TcpStream),
    /// One end of a `SOCK_STREAM` socket pair; the peer is on the same node.
    Unix(UnixStream),
}

/// Supplies the channels of one generation. No method blocks on another rank.
pub trait ChannelProvider: Send {
    /// Asks for a channel to `peer`, at most once per peer. Both ranks later obtain one end from
    /// `take_channels`. If both ask, both obtain two channels, in any order.
    fn request_channel(&mut self, peer: Rank) -> io::Result<()>;

    /// Returns the channels delivered since the last call, and consumes whatever makes
    /// `get_poll_fd` readable. The communicator calls it before every sleep.
    fn take_channels(&mut self) -> io::Result<Vec<Channel>>;

    /// Returns a descriptor that becomes readable at a delivery and at an interruption.
    fn get_poll_fd(&self) -> BorrowedFd<'_>;

    /// Returns whether this generation has ended. Called in every operation and while spinning.
    fn is_interrupted(&self) -> bool;
}
