//! A deterministic simulator around the production [`respare_protocol::Node`].
//!
//! A seed determines a [`Scenario`] and every later random choice. The modules in `model` replace
//! the agent, the network, the supervisor and the data plane. The injector causes faults, and the
//! checker panics when a promise is violated.

#![forbid(unsafe_code)]

mod checker;
mod coverage;
mod injector;
mod load;
mod model;
mod runner;
mod scenario;
mod simulation;

pub use coverage::{Coverage, Mark};
pub use load::{Load, measure_loads, replace_workers};
pub use runner::{Summary, Violation, run_schedule, run_schedules};
pub use scenario::{Focus, Scenario};

/// Simulated time in microseconds.
type Time = u64;

/// The failure timeout of every simulated job. All other times are chosen relative to it.
const TIMEOUT: Time = 1_000_000;

/// The time at which a permanent fault ends.
const NEVER: Time = Time::MAX / 2;

/// The index of a simulated machine. It runs one agent at a time.
type HostIndex = usize;
