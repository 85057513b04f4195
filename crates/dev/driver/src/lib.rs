//! Drives a job from outside, as a user would: starts `respare run`, follows its event log, signals
//! its nodes and collects its results. The demo, the benchmark and the tests share this crate.
//!
//! ```no_run
//! use std::time::Duration;
//! use respare_driver::{Event, JobCommand, Signal, get_binary};
//!
//! # fn main() -> anyhow::Result<()> {
//! let timeout = Duration::from_secs(60);
//! let command = JobCommand::new(get_binary("respare"), get_binary("respare-ocean"))
//!     .with_option("--ranks", 4)
//!     .with_arguments(["--steps", "1000"]);
//! let reference = command.clone().with_option("--checkpoint-interval", "never").run(timeout)?;
//!
//! let mut job = command.start()?;
//! job.wait_for_event(timeout, |event| matches!(event, Event::EpochSaved { .. }))?;
//! job.signal_node(job.get_cluster().list_workers(0)[1], Signal::KILL)?;
//! job.wait(timeout)?.check_identical(&reference)
//! # }
//! ```

mod binaries;
mod cluster;
mod event_log;
mod job;
mod mpi;
mod output;
mod session;

pub use binaries::{get_binary, get_binary_directory};
pub use cluster::{Cluster, Node, RankProcess};
pub use event_log::EventLog;
pub use job::{Job, JobCommand, JobResult};
pub use mpi::Mpi;
pub use output::{compare_directories, list_published_files};
pub use respare_types::event::{Event, EventRecord, JobStatus, Role};
pub use respare_types::{NodeId, Rank};
pub use rustix::process::Signal;
pub use session::{Session, poll_until};
