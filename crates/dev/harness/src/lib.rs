//! Tests the promises of respare on real processes, from outside.
//!
//! A [`Trial`] injects faults into a job and records a [`history::History`]; [`checker`] compares
//! that record with the promises. A [`Scenario`] is a trial of the scriptable [`workload`].

pub mod checker;
mod corruption;
pub mod frames;
pub mod history;
pub mod network;
pub mod restart_chain;
mod sampler;
mod scenario;
mod shared_memory;
pub mod soak;
mod trial;
pub mod workload;

pub use scenario::{Scenario, Setup};
pub use trial::{TIMEOUT, Trial};
