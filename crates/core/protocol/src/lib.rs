//! The control plane of respare as state machines without sockets, threads or a clock.
//!
//! Every node holds a replica of one [`JobState`], which changes only by applying [`Entry`] values
//! that Raft has committed. Both directions are level-triggered, so lost, repeated and reordered
//! messages and a change of leader need no special handling:
//!
//! - a [`Node`] compares the job state with what it holds, issues the missing commands, and
//!   sends the leader a [`Report`] of its whole condition;
//! - the leader's coordinator compares the job state with the latest reports, and proposes the next
//!   entry.

#![forbid(unsafe_code)]

mod config;
mod consensus;
mod coordinator;
mod entry;
mod fingerprint;
mod message;
mod node;
pub mod placement;
mod prober;
mod seeds;
pub mod state;

pub use config::{CheckpointInterval, JobConfig, NodeConfig};
pub use entry::Entry;
pub use fingerprint::Fingerprint;
pub use message::{LostPort, MountFault, NetworkSample};
pub use message::{MemberMessage, Message, Report, Speed};
pub use node::{Action, AddressFailure, Input, Lease, Node, Request, SpeedProbe, Termination};
pub use seeds::{SeedSet, get_bootstrap_seed_limit};
pub use state::JobState;
