//! The hosts of a job: host lists, host files, the layouts that fit them, and what respare needs under PBS.

#![forbid(unsafe_code)]

pub mod host_file;
pub mod host_list;
mod node_pool;
pub mod pbs;

pub use node_pool::NodePool;
