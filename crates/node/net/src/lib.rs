//! Authenticated TCP connections between agents. One listening port serves every component.

#![forbid(unsafe_code)]

mod endpoint;
pub mod exchange;
pub mod frame;
mod handshake;
mod keepalive;
pub mod runtime;

use respare_types::{Generation, Peer, Rank};
use serde::{Deserialize, Serialize};

pub use endpoint::{Dialer, Endpoint, bind_listener};
pub use handshake::{ConnectError, PROTOCOL_VERSION, Secret};
pub use keepalive::enable_keepalive;

/// The component that a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Service {
    /// Messages between node state machines.
    Control,
    /// Requests of an operator's command.
    Admin,
    /// A timed exchange of bytes that measures a link.
    SpeedProbe,
    /// The data plane.
    Transfer,
    /// A channel of the built-in communicator.
    Rank { generation: Generation, source: Rank, destination: Rank },
    /// An exchange between the supervisors of two workers.
    Worker { generation: Generation, source_worker_index: u32 },
    /// Requests for the node's time, by which the data planes align their slices.
    Clock,
    /// An exchange of datagrams on the hosts' other networks.
    LossProbe,
    /// A request for the time by which the copies of a signal are matched.
    SignalClock,
    /// An operator's request for the details of the node's host, or a rank's latest stdout.
    Inspection,
    /// A measurement of the loss and the rate of the networks that the ranks use.
    LinkProbe,
}

/// An incoming connection that has passed the handshake.
#[derive(Debug)]
pub struct Accepted {
    pub peer: Peer,
    pub service: Service,
    /// In nonblocking mode, with `TCP_NODELAY` set.
    pub stream: std::net::TcpStream,
}
