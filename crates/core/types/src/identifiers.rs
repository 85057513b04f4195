//! Newtypes for integer identifiers.

use std::fmt;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

macro_rules! define_identifier {
    ($(#[$attribute:meta])* $name:ident($integer:ty), $format:literal) => {
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        $(#[$attribute])*
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&format!($format, self.0))
            }
        }
    };
}

define_identifier! {
    /// The index of one process of the program, from 0.
    Rank(u32), "{}"
}
define_identifier! {
    /// The public number of a node. It stays the same when a fenced agent rejoins.
    NodeId(u32), "{}"
}
define_identifier! {
    /// One checkpoint attempt, from 1. Numbers only grow and are never reused.
    Epoch(u64), "{}"
}
define_identifier! {
    /// The timeline number, from 0. It grows at every rollback.
    Generation(u64), "{}"
}
define_identifier! {
    /// The program's own step number.
    Step(u64), "{}"
}
define_identifier! {
    /// One attempt to encode or rebuild. Numbers only grow and are never reused within a stripe.
    TransferId(u64), "{}"
}
define_identifier! {
    /// The random, nonzero identifier of one agent between its start and its fencing.
    Incarnation(u64), "{:016x}"
}
define_identifier! {
    /// The identifier of a job: the incarnation of the agent that founded it.
    JobId(u64), "{:016x}"
}
define_identifier! {
    /// The nodes of one `respare run` with their spares: 0, or a random number after `--take-over`.
    LaunchId(u64), "{}"
}

impl JobId {
    /// The length of the first message on each connection to an agent.
    pub const GREETING_BYTES: usize = 28;

    /// Returns the end of that message, by which a process without the secret recognizes a member.
    pub fn get_greeting_tag(self) -> [u8; 4] {
        ((self.0 ^ self.0 >> 32) as u32).to_le_bytes()
    }
}

/// An agent and the address on which it accepts connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    pub incarnation: Incarnation,
    pub address: SocketAddr,
}
