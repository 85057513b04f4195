//! Models of everything around the protocol.

pub mod agent;
pub mod data_plane;
pub mod host_faults;
mod launches;
pub mod links;
pub mod network;
pub mod pieces;
pub mod program;
pub mod ranks;
pub mod services;
pub mod shard;
pub mod supervisor;
pub mod writes;
