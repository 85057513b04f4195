//! One node of a job. The agent connects the state machine of `respare_protocol` to sockets, the
//! supervisor of the ranks and the data plane.

pub mod addresses;
pub mod admin;
mod claim;
mod completion;
mod components;
mod config;
mod control;
pub mod diagnostics;
pub mod earlier_job;
mod ending;
mod event_queue;
mod inbox;
mod incarnation;
pub mod inspection;
mod link_events;
mod link_probe;
mod local_peers;
mod loss_probe;
mod memory_kills;
mod mount_probe;
mod outcome_notice;
mod payload_sampler;
mod port_usage;
mod ports;
mod priority;
mod process;
mod restore_check;
mod scrub;
pub mod signal_clock;
pub mod signals;
mod speed_probe;
mod stderr_spool;
mod timers;
mod waiting;

use std::io;
use std::net::TcpListener;

use respare_net::{Dialer, Endpoint};
use respare_protocol::Termination;
use respare_types::event::Outcome;

pub use config::{AgentConfig, HostResources, Reporter, SpareProvider};
use incarnation::{Exit, History, run_incarnation};
pub use priority::compute_rank_niceness;
pub use respare_supervisor::ChildCommand;

/// Why an agent stops.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum AgentExit {
    /// The coordinator ended the job.
    JobEnded(Outcome),
    /// This agent stopped on its own view; the job may be running without it.
    GaveUp(Outcome),
    Drained,
    /// It is drained because the job has been taken over from its launch, which has this index.
    Superseded(usize),
    /// This agent left the job because of this fault of its node.
    Faulty(String),
    /// It received this signal.
    Interrupted(i32),
}

/// Runs a node until its job ends. After a fence it rejoins on `listener` as a new incarnation.
/// From then on, a panic in any thread kills the process.
pub fn run_agent(config: &AgentConfig, listener: &TcpListener) -> io::Result<AgentExit> {
    process::prepare_process();
    respare_shard::raise_resource_limits()?;
    let exit = run_incarnations(config, listener);
    diagnostics::flush_diagnostics();
    exit
}

fn run_incarnations(config: &AgentConfig, listener: &TcpListener) -> io::Result<AgentExit> {
    let mut history = History::new(config)?;
    respare_supervisor::record_termination_senders()?;
    signals::record_signal_senders(config.forwarded_signals)?;
    let mut signal_receiver = None;
    loop {
        // Dropping the runtime closes every connection of the incarnation.
        let runtime = respare_net::runtime::build_with_permanent_threads(
            tokio::runtime::Builder::new_current_thread().enable_all(),
        )?;
        let dialer = Dialer::new(config.secret.clone(), config.address);
        let endpoint = Endpoint::new(listener.try_clone()?, dialer);
        let exit =
            runtime.block_on(run_incarnation(config, endpoint, &mut history, &mut signal_receiver));
        runtime.shutdown_background();
        return Ok(match exit? {
            Exit::Terminated(Termination::Fenced | Termination::Dissolved(None)) => continue,
            Exit::Terminated(Termination::Dissolved(Some(successor))) => {
                (history.job, history.known_addresses) = successor.get_contact();
                continue;
            }
            Exit::Terminated(Termination::Ended { outcome, .. }) => {
                ending::announce_outcome(config, &history, &outcome);
                if let Some(job) = history.supervised_job {
                    // The leader redials a closed connection, and must be refused.
                    rustix::net::shutdown(listener, rustix::net::Shutdown::Read)?;
                    if let Some(fault) = mount_probe::find_hung_mount(config, job) {
                        return Ok(AgentExit::Faulty(fault));
                    }
                    if !outcome.has_complete_output() {
                        ending::commit_saved_plans(config, &history);
                    }
                    history.finishing_error =
                        ending::finish_output_after_leader(config, job, &outcome);
                }
                AgentExit::JobEnded(ending::confirm_outcome(outcome, history.finishing_error))
            }
            Exit::Terminated(Termination::GaveUp(_))
                if addresses::follow_moved_voters(config, &mut history) =>
            {
                continue;
            }
            Exit::Terminated(Termination::GaveUp(outcome)) => {
                rustix::net::shutdown(listener, rustix::net::Shutdown::Read)?;
                if let Some(exit) = ending::finish_after_announcement(config, &history) {
                    return Ok(exit);
                }
                let exit = match history.final_publication.take() {
                    Some(publication) => {
                        ending::finish_without_quorum(config, publication, outcome)
                    }
                    None => AgentExit::GaveUp(outcome),
                };
                if let AgentExit::GaveUp(Outcome::Unrecoverable(_)) = exit {
                    ending::publish_without_quorum(config, &history);
                }
                exit
            }
            Exit::Terminated(Termination::Drained) => {
                history.retired_launch_index.map_or(AgentExit::Drained, AgentExit::Superseded)
            }
            Exit::Terminated(Termination::Faulty(fault)) => AgentExit::Faulty(fault),
            Exit::Interrupted(signal) => {
                ending::complete_interrupted_publication(config, &history);
                AgentExit::Interrupted(signal)
            }
        });
    }
}
