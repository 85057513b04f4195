//! Ends a job whose output becomes complete although no quorum is left to log that.

use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use respare_protocol::state::EpochPurpose;
use respare_protocol::{Input, JobState};
use respare_publisher::completion::{is_worker_complete, mark_worker_complete};
use respare_publisher::directory::OutputDirectory;
use respare_shard::run_in_background;
use respare_types::event::Outcome;
use respare_types::ranks::RankEvent;
use respare_types::{Epoch, JobId};

use crate::config::AgentConfig;
use crate::inbox::{Inbox, Received};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// What an agent that has given up knows of the final epoch.
pub(crate) struct FinalPublication {
    pub job: JobId,
    /// The job's outcome once the output is complete.
    pub outcome: Outcome,
    epoch: Epoch,
    /// By worker index.
    worker_addresses: Vec<SocketAddr>,
}

impl FinalPublication {
    /// Includes an open final epoch, whose commit this node may have missed.
    pub fn find(state: &JobState) -> Option<Self> {
        let open = state.open.filter(|open| open.purpose == EpochPurpose::Final);
        let saved = state.get_saved_epoch().filter(|_| state.is_finished());
        let addresses = state.get_workers().map(|worker| state.members[&worker].peer.address);
        Some(Self {
            epoch: saved.or(open.map(|open| open.epoch))?,
            job: state.job,
            outcome: state.get_program_outcome(),
            worker_addresses: addresses.collect(),
        })
    }

    /// Returns whether every worker has published, and waits for those whose agents still listen.
    /// This agent's own listener must refuse connections.
    pub fn wait_until_complete(&self, config: &AgentConfig) -> bool {
        let directory = OutputDirectory::new(&config.output_directory, self.job);
        let deadline = Instant::now() + config.job.unrecoverable_timeout;
        (0..config.job.layout.get_worker_count()).all(|index| {
            let is_listening = || {
                self.worker_addresses.get(index as usize).is_some_and(|address| {
                    TcpStream::connect_timeout(address, config.job.failure_timeout).is_ok()
                })
            };
            while !is_worker_complete(&directory, self.epoch, index) {
                // A worker writes its marker before it closes its listener.
                if Instant::now() >= deadline || !is_listening() {
                    return is_worker_complete(&directory, self.epoch, index);
                }
                std::thread::sleep(POLL_INTERVAL);
            }
            true
        })
    }
}

/// Records that this worker has published the final `epoch`, and only then tells the state machine.
pub(crate) fn record_final_publication(
    config: &AgentConfig,
    inbox: Inbox,
    job: JobId,
    worker_index: u32,
    epoch: Epoch,
) {
    let directory = OutputDirectory::new(&config.output_directory, job);
    run_in_background(move || {
        // The job may have ended meanwhile, and with a coordinator it needs no marker.
        mark_worker_complete(&directory, epoch, worker_index)
            .unwrap_or_else(|error| tracing::debug!("{error}"));
        inbox.deliver_input(Received::Input(Input::Rank(RankEvent::Published { epoch })));
    });
}
