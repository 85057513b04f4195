//! Plain data shared by the crates of respare. This crate performs no I/O.

#![forbid(unsafe_code)]

pub mod environment;
pub mod event;
mod identifiers;
pub mod interval;
mod layout;
pub mod locality;
pub mod pieces;
pub mod ranks;
pub mod signal;
pub mod transfer;
pub mod writes;

pub use identifiers::{
    Epoch, Generation, Incarnation, JobId, LaunchId, NodeId, Peer, Rank, Step, TransferId,
};
pub use layout::{Layout, LayoutError, RankGroup};
