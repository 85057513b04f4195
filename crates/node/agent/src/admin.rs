//! Requests of an operator's command. Any member of the job answers them.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use respare_net::frame::{read_frame, write_frame};
use respare_net::{ConnectError, Dialer, Secret, Service};
use respare_protocol::JobState;
use respare_types::signal::JobSignal;
use respare_types::{LaunchId, NodeId, Peer};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminRequest {
    Status,
    Stop,
    Signal(JobSignal),
    Drain(NodeId),
    CancelLaunch(LaunchId),
    /// The agent first stores the job's versions of the code files that have been replaced.
    Program,
    /// A worker asks for an epoch that opens after this request.
    Checkpoint,
}

impl AdminRequest {
    /// Returns whether `state` shows the stop or the signal that this requests, or decides a cancellation.
    pub fn is_logged(&self, state: &JobState) -> bool {
        match self {
            Self::Stop => state.stop_requested,
            Self::Signal(signal) => state.has_signal(signal),
            Self::CancelLaunch(launch) => !state.is_launch_waiting(*launch),
            Self::Status | Self::Program | Self::Checkpoint | Self::Drain(_) => false,
        }
    }
}

/// The answering node's view when the request arrived.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdminResponse {
    /// `None` while the agent has not joined a job.
    pub state: Option<JobState>,
    pub leader: Option<Peer>,
    pub wait: Option<Wait>,
    /// The last epoch of which this worker has published its part.
    pub published: Option<respare_types::Epoch>,
    /// `AgentConfig::program_description`, for `AdminRequest::Program`.
    pub program: Vec<u8>,
}

/// What keeps a job that has started from running.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wait {
    /// An `OutageCause`, or `no_coordinator`.
    pub cause: String,
    /// Completes "waiting for ...".
    pub reason: String,
    pub elapsed: Duration,
    /// The value of `elapsed` at which the job stops.
    pub timeout: Option<Duration>,
}

/// Sends `request` to the agent on `address`.
pub async fn send_request(
    secret: &Secret,
    address: SocketAddr,
    request: AdminRequest,
) -> Result<AdminResponse, ConnectError> {
    let dialer = Dialer::new(secret.clone(), (Ipv4Addr::UNSPECIFIED, 0).into());
    let (mut stream, _) = dialer.connect_address(address, Service::Admin).await?;
    write_frame(&mut stream, &request).await?;
    Ok(read_frame(&mut stream).await?)
}
